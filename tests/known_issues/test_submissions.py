"""Known issues of submissions that are interrupted, or that skip the client's checks."""

import asyncio
from contextlib import suppress
from unittest import mock

import pytest

from fedvault import RefusedError, UnavailableError
from fedvault.remote.shard_writer import Upload
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT
from tests.cluster.task_support import create_task
from tests.compatibility.fixture_support import extract_fixture
from tests.compatibility.write_fixture import open_cluster
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.interrupted_submissions import CrashError, submit_until_reserved
from tests.support.storage import get_shard_root, list_shard_copies

MEMBER = "member-00"


@known_issue
def test_ledger_refuses_receipts_from_before_the_loss_of_their_disks(cluster):
    """The sender crashes after the commit, so it neither reports the update as saved nor sends it again."""
    client, nodes = cluster.get_client(MEMBER), cluster.list_names("storage")
    with mock.patch.object(client.session.ledger, "submit_record", side_effect=CrashError) as submit_record:
        with suppress(CrashError):
            client.submit_update(cluster.create_update(MEMBER, 1), 1, timeout=TIMEOUT)
        (record,) = submit_record.call_args.args
    cluster.wipe(*nodes)
    cluster.start(*nodes)
    with suppress(RefusedError, UnavailableError):
        client.run(client.session.ledger.submit_record(record), TIMEOUT)
    if client.get_round(1).updates and not list_shard_copies(cluster, get_shard_root(cluster, 1, MEMBER)):
        raise KnownIssueError("the update is certified, and no node has a shard of it")


@known_issue
def test_ledger_refuses_a_revoked_update_of_release_0_1_under_its_new_fingerprint(tmp_path):
    with open_cluster(extract_fixture("0.1.0", tmp_path) / "cluster") as cluster:
        cluster.start()
        auditor = cluster.get_client()
        assert next(item for item in auditor.get_round(2).updates if item.member == MEMBER).revoked_index
        tensors, parent = auditor.get_update(2, MEMBER).tensors, auditor.get_model()
        with suppress(RefusedError):
            cluster.get_client(MEMBER).submit_update(
                tensors, parent=parent, timeout=TIMEOUT, skip_checks=True
            )
            raise KnownIssueError("the revoked update is certified again")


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
def test_concurrent_near_copies_are_not_saved_in_two_tasks(cluster, tmp_path):
    """The second task's submission starts and ends during the first one's upload."""
    cluster.run_round().save(tmp_path)
    create_task(cluster, "second", model=tmp_path)
    update = cluster.create_update(MEMBER, 2)
    pending_copies = [{name: values * (1 + 2**-20) for name, values in update.items()}]
    clients = {task: cluster.get_client(MEMBER, task) for task in ("default", "second")}
    complete_upload = Upload.complete

    def submit_update(task, tensors):
        clients[task].submit_update(tensors, parent=clients[task].get_model(timeout=TIMEOUT), timeout=TIMEOUT)

    async def submit_copy_and_upload(upload, config):
        if pending_copies:
            await asyncio.to_thread(submit_update, "second", pending_copies.pop())
        return await complete_upload(upload, config)

    try:
        with mock.patch.object(Upload, "complete", submit_copy_and_upload):
            submit_update("default", update)
    except RefusedError as error:
        assert error.code == "replay"
        return
    assert not pending_copies
    raise KnownIssueError("both tasks have certified the same training")
