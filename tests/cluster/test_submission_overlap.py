"""What a masked submission does during its upload, and what is left once the last shard is acknowledged."""

import asyncio
import os
from contextlib import contextmanager
from unittest import mock

import pytest

from fedvault import Client, RefusedError
from fedvault.client.submitting import signed_updates, submission
from fedvault.client.submitting.signed_updates import SignedUpdate
from fedvault.home.signing_log import read_reservation
from fedvault.network.pool import ConnectionPool
from fedvault.remote.shard_writer import Upload
from tests.cluster.harness import TIMEOUT, copy_home
from tests.support.interrupted_submissions import CrashError, list_outbox_files
from tests.support.masked_rounds import MASKED

MEMBER = "member-00"


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(aggregation=MASKED)


@contextmanager
def delay_first_receipt(wait):
    """Each request for shard 0 awaits `wait()` before it returns the node's receipt."""
    send_shard = signed_updates.send_shard

    async def send_and_wait(pool, encoded, authorization, node, index, *arguments, **options):
        receipt = await send_shard(pool, encoded, authorization, node, index, *arguments, **options)
        if index == 0:
            await wait()
        return receipt

    with mock.patch.object(signed_updates, "send_shard", send_and_wait):
        yield


@contextmanager
def delay_receipt_until_reserved(on_reserved):
    is_reserved, reserve = asyncio.Event(), submission.reserve_at_validators

    async def record_reservation(*arguments, is_dry_run):
        result = await reserve(*arguments, is_dry_run=is_dry_run)
        if not is_dry_run:
            on_reserved()
            is_reserved.set()
        return result

    with (
        delay_first_receipt(is_reserved.wait),
        mock.patch.object(submission, "reserve_at_validators", record_reservation),
    ):
        yield


@contextmanager
def record_calls_and_syncs(events):
    call = ConnectionPool.call

    async def record_call(pool, endpoint, request, *arguments, **options):
        events.append(type(request).__name__)
        return await call(pool, endpoint, request, *arguments, **options)

    def wrap_sync(function):
        return lambda descriptor: (events.append("sync"), function(descriptor))

    with (
        mock.patch.object(ConnectionPool, "call", record_call),
        mock.patch("os.fsync", wrap_sync(os.fsync)),
        mock.patch("os.fdatasync", wrap_sync(os.fdatasync)),
    ):
        yield


def test_only_one_sync_the_commit_and_the_confirmation_follow_the_last_receipt(cluster):
    """With the shard's round trip and the commit's two, that makes four."""
    client, events = cluster.get_client(MEMBER), []

    with (
        delay_receipt_until_reserved(events.clear),
        record_calls_and_syncs(events),
    ):
        client.submit_update(cluster.create_update(MEMBER, 1), 1, timeout=TIMEOUT)
    assert events.count("sync") == 1
    # GetHead watches the receipts' validity beside the commit.
    assert [item for item in dict.fromkeys(events) if item != "GetHead"] == [
        "sync",
        "SubmitRecord",
        "ListShards",
    ]


def test_no_sync_and_no_quorum_precedes_the_first_shard(cluster):
    """The first round has created the home's directories. One validator answers the queries."""
    cluster.run_round()
    client, events = cluster.get_client(MEMBER), []
    parent, complete_upload = cluster.get_client().get_model(), Upload.complete

    async def record_upload(upload, config):
        events.append("upload")
        return await complete_upload(upload, config)

    with (
        mock.patch.object(Upload, "complete", record_upload),
        record_calls_and_syncs(events),
    ):
        client.submit_update(cluster.create_update(MEMBER, 2, parent), parent=parent, timeout=TIMEOUT)
    # GetEpochProof runs in the background.
    assert set(events[: events.index("upload")]) <= {"GetHead", "RunQuery", "GetEpochProof"}
    assert {"sync", "ReserveRound", "ReadBarrier"} <= set(events)


def test_update_is_certified_after_a_crash_between_its_reservation_and_its_last_receipt(cluster, tmp_path):
    client, update = cluster.get_client(MEMBER), cluster.create_update(MEMBER, 1)
    copy_home(cluster.get_home(MEMBER), tmp_path / "home")
    complete_upload = Upload.complete
    is_reserved, reserve_round = asyncio.Event(), submission.Submission.reserve_round

    async def record_reservation(*arguments, is_dry_run):
        await reserve_round(*arguments, is_dry_run=is_dry_run)
        if not is_dry_run:
            is_reserved.set()

    async def crash_when_reserved(upload, config):
        async with submission.start_tasks(complete_upload(upload, config)):
            await is_reserved.wait()
            raise CrashError

    with (
        delay_first_receipt(asyncio.Event().wait),
        mock.patch.object(submission.Submission, "reserve_round", record_reservation),
        mock.patch.object(Upload, "complete", crash_when_reserved),
        mock.patch.object(SignedUpdate, "sign_request") as sign_request,
        pytest.raises(CrashError),
    ):
        client.submit_update(update, 1, timeout=TIMEOUT)
    assert not sign_request.called and read_reservation(client.home, 1).stored.holders == ()
    assert len(list_outbox_files(client.home.directory)) == 1
    for home, message in (
        (tmp_path / "home", "has reserved round 1"),
        (client.home.directory, "is now saved"),
    ):
        with Client(home) as restarted, pytest.raises(RefusedError, match=message):
            restarted.submit_update(cluster.create_update(MEMBER, 2), 1, timeout=TIMEOUT)
    assert client.submit_update(update, 1, timeout=TIMEOUT).round_number == 1
    assert len(cluster.run_round(cluster.members[1:]).manifest.inputs) == len(cluster.members)
    assert client.list_evidence() == []


def test_round_is_not_reserved_while_a_shard_is_unsent(cluster):
    client, send_shard = cluster.get_client(MEMBER), signed_updates.send_shard
    is_approved, collect_approvals = asyncio.Event(), SignedUpdate.collect_approvals
    reservations = []

    async def record_approval(signed):
        await collect_approvals(signed)
        is_approved.set()

    async def send_first_shard_last(pool, encoded, authorization, node, index, *arguments, **options):
        if index == 0:
            await is_approved.wait()
            await asyncio.sleep(0.5)
            reservations.append(read_reservation(client.home, 1))
        return await send_shard(pool, encoded, authorization, node, index, *arguments, **options)

    with (
        mock.patch.object(SignedUpdate, "collect_approvals", record_approval),
        mock.patch.object(signed_updates, "send_shard", send_first_shard_last),
    ):
        client.submit_update(cluster.create_update(MEMBER, 1), 1, timeout=TIMEOUT)
    assert reservations[0] is None
