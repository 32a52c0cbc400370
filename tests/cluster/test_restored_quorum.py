"""A quorum of an ended epoch restarts from old disks and caches, and no later validator reaches it."""

import asyncio
import shutil
from contextlib import suppress
from unittest import mock

import pytest
from msgspec.structs import replace

from fedvault import Client, UnavailableError
from fedvault.formats.requests import GetEpochProof
from fedvault.network.pool import ConnectionPool
from fedvault.remote.later_epochs import fetch_epoch_proofs
from fedvault.remote.shard_writer import Upload
from fedvault.remote.stored_shards import confirm_shards
from tests.cluster.governance_support import read_head
from tests.cluster.harness import TIMEOUT, wait_until
from tests.support.deferred_timeouts import POLL_SECONDS, defer_timeouts

RESTORED = ("member-00", "member-01", "member-02")


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(4, storage_nodes=1, storage={"data_shards": 2, "parity_shards": 1})


def restore_quorum(cluster, tmp_path, informed_names):
    """End epoch 0, and restore three validators to it. Return once `informed_names` have seen its end."""
    names = [f"{member}-validator" for member in RESTORED]
    other_names = {*cluster.list_names("storage"), *cluster.list_names("aggregator")} - {*informed_names}
    cluster.stop(*names, *other_names)
    for name in names:
        shutil.copytree(cluster.get_data_directory(name), tmp_path / name)
    cluster.start(*names)
    cluster.run_cli("keys", "rotate", "validator", home="member-03")
    height = read_head(cluster).header.height
    wait_until(lambda: all(cluster.get_status(name).height >= height for name in informed_names))

    cluster.kill(*cluster.list_names("validator"))
    for member, name in zip(RESTORED, names, strict=True):
        shutil.rmtree(cluster.get_data_directory(name))
        shutil.copytree(tmp_path / name, cluster.get_data_directory(name))
        cluster.delete_from_home(member, "cache")
    cluster.start(*names)


def assert_not_saved(client, update):
    def is_waiting_for_later_validators(stages):
        return client.session.ledger.verifier.epoch == 1 and "waiting for a quorum" in stages[-1]

    with defer_timeouts(is_waiting_for_later_validators), pytest.raises(UnavailableError) as caught:
        client.submit_update(update, 1, timeout=1)
    assert caught.value.code == "no_quorum"


def replace_epoch_replies(create_reply):
    """Await `create_reply()` instead of each GetEpochProof of this process."""
    call = ConnectionPool.call

    def call_server(pool, endpoint, request, *arguments, **options):
        if isinstance(request, GetEpochProof):
            return create_reply()
        return call(pool, endpoint, request, *arguments, **options)

    return mock.patch.object(ConnectionPool, "call", call_server)


def test_update_is_not_saved_in_an_epoch_whose_end_a_holder_knows(cluster, tmp_path):
    update = cluster.create_update(RESTORED[0], 1)
    restore_quorum(cluster, tmp_path, cluster.list_names("storage"))
    with replace_epoch_replies(asyncio.Future):
        assert_not_saved(cluster.get_client(RESTORED[0]), update)


def delay_upload_until_later_epoch(client):
    """The submission does not wait for the server, so this orders its reply before the commit."""
    complete_upload = Upload.complete

    async def complete_after_reply(*arguments):
        with suppress(TimeoutError):
            async with asyncio.timeout(TIMEOUT / 2):
                while not client.session.ledger.verifier.epoch:
                    await asyncio.sleep(POLL_SECONDS)
        return await complete_upload(*arguments)

    return mock.patch.object(Upload, "complete", complete_after_reply)


def restore_quorum_with_holders(cluster, tmp_path, role):
    """Only one server of `role` knows epoch 1. A node stays `recovering`, and so takes no shard."""
    informed_name = cluster.list_names(role)[-1]
    restore_quorum(cluster, tmp_path, [informed_name])
    if role == "storage":
        wait_until((cluster.get_data_directory(informed_name) / "head").exists)
        cluster.restart(informed_name, wait=False)
        wait_until(lambda: cluster.get_status(informed_name))
    cluster.start(*(f"{member}-storage-0" for member in RESTORED))


@pytest.mark.parametrize("role", ["storage", "aggregator"])
def test_update_is_not_saved_in_an_epoch_whose_end_only_another_server_knows(cluster, tmp_path, role):
    update = cluster.create_update(RESTORED[0], 1)
    restore_quorum_with_holders(cluster, tmp_path, role)
    client = cluster.get_client(RESTORED[0])
    with delay_upload_until_later_epoch(client):
        assert_not_saved(client, update)


def test_update_is_not_saved_if_the_epoch_proof_arrives_after_the_commit(cluster, tmp_path):
    update = cluster.create_update(RESTORED[0], 1)
    restore_quorum_with_holders(cluster, tmp_path, "aggregator")
    client, is_committed = cluster.get_client(RESTORED[0]), asyncio.Event()

    async def fetch_after_commit(*arguments):
        await is_committed.wait()
        await fetch_epoch_proofs(*arguments)

    async def confirm_after_reply(*arguments):
        is_committed.set()
        while not client.session.ledger.verifier.epoch:
            await asyncio.sleep(POLL_SECONDS)
        return await confirm_shards(*arguments)

    with (
        mock.patch("fedvault.client.submitting.submission.fetch_epoch_proofs", fetch_after_commit),
        mock.patch("fedvault.client.submitting.saved_updates.confirm_shards", confirm_after_reply),
    ):
        assert_not_saved(client, update)
    assert is_committed.is_set()


@pytest.mark.parametrize("role", ["storage", "aggregator"])
def test_abandoned_epoch_blocks_submissions_only_until_its_last_server_is_reset(cluster, tmp_path, role):
    """To a client, a chain that the operators have abandoned looks like one that continues elsewhere."""
    update, informed_name = cluster.create_update(RESTORED[0], 1), cluster.list_names(role)[-1]
    restore_quorum_with_holders(cluster, tmp_path, role)
    home = cluster.get_home(RESTORED[0])
    with Client(home) as client, delay_upload_until_later_epoch(client):
        assert_not_saved(client, update)
    cluster.stop(informed_name)
    (cluster.get_data_directory(informed_name) / "head").unlink(missing_ok=True)
    cluster.start(informed_name)
    with Client(home) as client:
        assert client.submit_update(update, 1, timeout=TIMEOUT).round_number == 1
        ledger = client.session.ledger
        client.run(fetch_epoch_proofs(client.session.pool, ledger.head.config, ledger.verifier), TIMEOUT)
        assert ledger.verifier.epoch == 0


def test_silent_servers_and_forged_epoch_proofs_do_not_block_a_submission(cluster):
    cluster.run_cli("keys", "rotate", "validator", home="member-03")
    first, second = map(cluster.get_client, RESTORED[:2])
    for client in (first, second):
        client.get_round(timeout=TIMEOUT)
    (proof,) = first.session.ledger.verifier.epoch_proofs
    forged = replace(proof, commit=replace(proof.commit, header=replace(proof.commit.header, epoch=1)))
    for client, create_reply in (
        (first, mock.Mock(side_effect=asyncio.Future)),
        (second, mock.AsyncMock(return_value=forged)),
    ):
        update = cluster.create_update(client.home.name, 1)
        with replace_epoch_replies(create_reply):
            assert client.submit_update(update, 1, timeout=TIMEOUT).round_number == 1
        assert create_reply.called and client.session.ledger.verifier.epoch == 1
