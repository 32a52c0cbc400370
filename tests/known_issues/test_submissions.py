"""Known issues of submissions that are interrupted, or that skip the client's checks."""

from unittest import mock

import pytest

from fedvault import Client, RefusedError, UnavailableError
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT, copy_home
from tests.cluster.task_support import create_task
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.deferred_timeouts import defer_timeouts_to_stage
from tests.support.interrupted_submissions import CrashError, submit_until_reserved

MEMBER = "member-00"


@known_issue
def test_member_that_loses_its_reserved_adapter_and_its_shards_submits_another(cluster):
    first, second = (cluster.create_update(MEMBER, seed) for seed in (1, 2))
    submit_until_reserved(cluster, MEMBER, first)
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
def test_home_without_a_sketch_submits_while_its_earlier_input_is_unreadable(cluster):
    client, parent = cluster.get_client(MEMBER), cluster.get_client().get_model()
    cluster.run_round()
    execute_proposal(cluster, "--rollback", 0)
    for path in cluster.get_home(MEMBER).glob("training/*/sketch-*"):
        path.unlink()
    update, outage = cluster.create_update(MEMBER, 7, parent), UnavailableError("the holders are down")
    try:
        with (
            mock.patch("fedvault.client.disclosure.fetch_update", side_effect=outage),
            defer_timeouts_to_stage("waiting to compare"),
        ):
            client.submit_update(update, parent=parent, timeout=0.1)
    except UnavailableError as error:
        assert "waiting to compare" in str(error)
        raise KnownIssueError("the submission waits for the holders") from error


@known_issue
def test_member_submits_another_update_after_a_later_task_saves_a_near_copy_of_its_reserved_one(
    cluster, tmp_path
):
    cluster.run_round().save(tmp_path / "model")
    update, client = cluster.create_update(MEMBER, 2), cluster.get_client(MEMBER, "default")
    parent = client.get_model(timeout=TIMEOUT)
    copy_home(cluster.get_home(MEMBER), tmp_path / "home")
    with (
        mock.patch.object(client.session.ledger, "submit_record", side_effect=CrashError),
        pytest.raises(CrashError),
    ):
        client.submit_update(update, parent=parent, timeout=TIMEOUT)
    create_task(cluster, "second", model=tmp_path / "model")
    near_copy = {name: values * (1 + 2**-20) for name, values in update.items()}
    with Client(tmp_path / "home", task="second") as copy:
        copy.submit_update(near_copy, parent=copy.get_model(timeout=TIMEOUT), timeout=TIMEOUT)
    try:
        client.submit_update(cluster.create_update(MEMBER, 3), parent=parent, timeout=TIMEOUT)
    except RefusedError as error:
        assert error.code == "conflict" and "nearly equals" in str(error)
        raise KnownIssueError("the reserved update can be neither submitted nor replaced") from error
