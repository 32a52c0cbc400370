"""Known issues of submissions that are interrupted, or that skip the client's checks."""

import asyncio
from unittest import mock

import pytest

from fedvault import Client, RefusedError, UnavailableError
from fedvault.client.simultaneous_uploads import check_simultaneous_uploads
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT, copy_home
from tests.cluster.task_support import create_task
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.deferred_timeouts import defer_timeouts_to_stage
from tests.support.interrupted_submissions import CrashError, submit_until_reserved
from tests.support.storage import delete_round_shards, locate_shards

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


@known_issue
def test_member_submits_another_update_after_a_third_copy_of_its_home_hides_a_near_copy(cluster, tmp_path):
    """The third copy replaces the first one's registration, so the second reserves its near copy."""
    cluster.run_round().save(tmp_path / "model")
    create_task(cluster, "second", model=tmp_path / "model")
    for name in ("second", "third"):
        copy_home(cluster.get_home(MEMBER), tmp_path / name)
    update, other = (cluster.create_update(MEMBER, seed) for seed in (2, 3))
    near_copy = {name: values * (1 + 2**-20) for name, values in update.items()}

    def submit_update(client, tensors):
        return client.submit_update(tensors, parent=client.get_model(timeout=TIMEOUT), timeout=TIMEOUT)

    def submit_from_copies():
        with pytest.raises(CrashError):
            submit_update(third, other)
        with (
            mock.patch.object(second.session.ledger, "submit_record", side_effect=CrashError),
            pytest.raises((CrashError, RefusedError)),
        ):
            submit_update(second, near_copy)

    async def check_and_interleave(session, *arguments):
        await check_simultaneous_uploads(session, *arguments)
        if session is third.session:
            raise CrashError
        if session is not second.session:
            await asyncio.to_thread(submit_from_copies)

    with (
        Client(tmp_path / "second", task="second") as second,
        Client(tmp_path / "third", task="default") as third,
    ):
        with mock.patch("fedvault.client.submission.check_simultaneous_uploads", check_and_interleave):
            assert submit_update(cluster.get_client(MEMBER, "default"), update).round_number == 2
        with pytest.raises(RefusedError, match="nearly equals"):
            submit_update(second, near_copy)
        try:
            submit_update(second, cluster.create_update(MEMBER, 4))
        except RefusedError as error:
            assert error.code == "conflict"
            raise KnownIssueError("the member misses the round of the second task") from error


@known_issue
def test_own_loops_training_under_another_momentum_is_refused_without_the_previous_model(
    create_cluster, monkeypatch
):
    cluster = create_cluster(plan={"momentum": 0.8})
    previous, parent, client = cluster.run_round(), cluster.run_round(), cluster.get_client(MEMBER)
    update = cluster.create_update(MEMBER, 3, parent)
    with_momentum = {
        name: values + 0.8 * (parent.tensors[name] - previous.tensors[name])
        for name, values in update.items()
    }
    client.submit_update(with_momentum, parent=parent, timeout=TIMEOUT)
    cluster.run_round(cluster.members[1:])
    execute_proposal(cluster, "--rollback", 2)
    delete_round_shards(cluster, 1)
    monkeypatch.setattr("fedvault.client.disclosure.MOMENTUM_READ_TIMEOUT_SECONDS", 2)
    try:
        client.submit_update(update, parent=parent, timeout=TIMEOUT)
    except RefusedError as error:
        assert error.code == "replay"
        return
    raise KnownIssueError("two rounds have certified the same training")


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
