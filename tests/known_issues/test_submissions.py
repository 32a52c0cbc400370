"""Known issues of submissions that are interrupted, or that skip the client's checks."""

from collections import Counter
from unittest import mock

import pytest

from fedvault import RefusedError, UnavailableError
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT
from tests.cluster.task_support import create_task
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.interrupted_submissions import CrashError, submit_until_reserved
from tests.support.simulated_forwarders import GATEWAY_NODES, measure_gateway_upload
from tests.support.storage import locate_shards

MEMBER = "member-00"


@known_issue
def test_member_that_loses_its_outbox_and_its_shards_submits_another(cluster):
    first, second = (cluster.create_update(MEMBER, seed) for seed in (1, 2))
    submit_until_reserved(cluster, MEMBER, first)
    cluster.delete_from_home(MEMBER, "outbox")
    cluster.wipe(*cluster.list_names("storage"))
    cluster.start()
    try:
        cluster.get_client(MEMBER).submit_update(second, 1, timeout=TIMEOUT)
    except RefusedError as error:
        assert error.code == "conflict"
        raise KnownIssueError("the member misses the round") from error


@known_issue
def test_member_whose_reserved_update_is_revoked_submits_another(cluster):
    """The update's first certificate is in an abandoned round, so it can be revoked before its second."""
    client, parent = cluster.get_client(MEMBER), cluster.get_client().get_model()
    first, second = (cluster.create_update(MEMBER, seed) for seed in (1, 2))
    client.submit_update(first, parent=parent, timeout=TIMEOUT)
    execute_proposal(cluster, "--rollback", 0)
    with (
        mock.patch.object(client.session.ledger, "submit_record", side_effect=CrashError),
        pytest.raises(CrashError),
    ):
        client.submit_update(first, parent=parent, timeout=TIMEOUT)
    cluster.run_cli("revoke", "--round", 1, "--reason", "test", home=MEMBER)
    try:
        client.submit_update(second, parent=parent, timeout=TIMEOUT)
    except RefusedError as error:
        assert error.code == "conflict"
        raise KnownIssueError("the member misses the round") from error


@known_issue
def test_near_copy_that_skips_the_checks_is_not_saved_in_a_second_task(cluster, tmp_path):
    cluster.run_round().save(tmp_path)
    create_task(cluster, "second", model=tmp_path)
    update, first, second = (
        cluster.create_update(MEMBER, 2),
        *(cluster.get_client(MEMBER, task) for task in ("default", "second")),
    )
    first.submit_update(update, parent=first.get_model(timeout=TIMEOUT), timeout=TIMEOUT)
    near_copy = {name: values * (1 + 2**-20) for name, values in update.items()}
    try:
        second.submit_update(
            near_copy, parent=second.get_model(timeout=TIMEOUT), skip_checks=True, timeout=TIMEOUT
        )
    except RefusedError as error:
        assert error.code == "replay"
        return
    raise KnownIssueError("both tasks have certified the same training")


@known_issue
def test_16_bit_update_is_saved_by_round_number_while_the_parents_holders_are_down(create_cluster):
    cluster = create_cluster(storage={"data_shards": 2, "parity_shards": 1})
    parent = cluster.run_round()
    cluster.kill(*locate_shards(cluster, 1))
    update = {
        name: values.astype("float16") for name, values in cluster.create_update(MEMBER, 2, parent).items()
    }
    try:
        cluster.get_client(MEMBER).submit_update(update, 2, timeout=10)
    except UnavailableError as error:
        cluster.get_client(MEMBER).submit_update(update, parent=parent, timeout=TIMEOUT)
        raise KnownIssueError("the submission waits for the parent") from error


@known_issue
def test_forwarder_that_stalls_every_second_window_costs_a_few_seconds():
    window_counts = Counter()

    def is_stalled(endpoint):
        window_counts[endpoint] += 1
        return endpoint.address == GATEWAY_NODES[0].endpoint.address and window_counts[endpoint] % 2

    if (delay := measure_gateway_upload(is_stalled) - measure_gateway_upload()) > 10:
        raise KnownIssueError(f"the upload takes {delay:.0f} s longer")
