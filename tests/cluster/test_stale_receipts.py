"""Holders lose their disks between their receipts and the commit, when no repair covers the shards."""

import asyncio
from functools import partial
from pathlib import Path
from unittest import mock

import pytest

from fedvault import Client, UnavailableError
from fedvault.formats.blobs import list_holders
from fedvault.formats.encoding import Tag
from fedvault.formats.repair import EmptyStartRecord
from fedvault.formats.requests import SubmitRecord
from fedvault.formats.round_records import ModelRecord
from fedvault.ledger.budgets import EMPTY_STARTS, SHARED_STARTS
from fedvault.remote.ledger_client import LedgerClient
from fedvault.runtime.tasks import wait_uninterrupted
from fedvault.services.owner_marker import MARKER_NAME
from tests.cluster.harness import TIMEOUT, wait_until
from tests.support.deferred_timeouts import defer_timeouts_to_stage
from tests.support.faulty_servers import count_faults, record_fault, run_faulty, wrap_method
from tests.support.interrupted_submissions import CrashError
from tests.support.saved_updates import assert_update_is_saved
from tests.support.storage import (
    call_endpoint,
    get_gauge,
    get_owner,
    get_shard_root,
    list_shard_copies,
    list_shard_files,
    load_key,
    locate_shards,
    restore_empty_backups,
)

MEMBER = "member-00"
SHARD_COUNT = 6


def replace_disks(cluster, names):
    cluster.wipe(*names)
    cluster.start(*names)


def replace_disks_before_commit(cluster, error=None):
    """Return a patch under which all but one holder lose the member's update. `error` follows the commit."""
    ledger = cluster.get_client(MEMBER).session.ledger
    submit_record = ledger.submit_record

    async def submit_late(record):
        names = [ledger.head.config.nodes[node_id].name for node_id in list_holders(record.receipts)]
        await asyncio.to_thread(restore_empty_backups, cluster, names[1:], keeps_receipts=True)
        proof = await submit_record(record)
        if error:
            raise error
        return proof

    return mock.patch.object(ledger, "submit_record", submit_late)


def assert_readable(cluster, update):
    assert_update_is_saved(cluster, 1, MEMBER, update, timeout=30)


def test_ledger_refuses_receipts_from_before_the_restore_of_their_disks(cluster):
    client = cluster.get_client(MEMBER)
    with mock.patch.object(client.session.ledger, "submit_record", side_effect=CrashError) as submit_record:
        with pytest.raises(CrashError):
            client.submit_update(cluster.create_update(MEMBER, 1), 1, timeout=TIMEOUT)
        (record,) = submit_record.call_args.args
    restore_empty_backups(cluster, cluster.list_names("storage"))
    head = client.run(client.session.ledger.read_barrier(), TIMEOUT)
    request = SubmitRecord(record, head.state.epoch, head.header.height)
    validator = head.config.members_by_name[MEMBER].validator
    with pytest.raises(UnavailableError, match="shard 0 is invalid"):
        call_endpoint(cluster, (MEMBER, "client"), request, object, validator)
    assert not client.get_round(1).updates


def test_sender_that_dies_after_the_commit_leaves_a_readable_update(cluster):
    """Its first record has the receipts of replaced disks."""
    update, ledger = cluster.create_update(MEMBER, 1), cluster.get_client(MEMBER).session.ledger
    submit_record, pending_names = ledger.submit_record, [cluster.list_names("storage")]

    async def submit_and_crash(record):
        if pending_names:
            await wait_uninterrupted(
                asyncio.get_running_loop().run_in_executor(None, replace_disks, cluster, pending_names.pop())
            )
        await submit_record(record)
        raise CrashError

    with mock.patch.object(ledger, "submit_record", submit_and_crash), pytest.raises(CrashError):
        cluster.get_client(MEMBER).submit_update(update, 1, timeout=TIMEOUT)
    assert_readable(cluster, update)


def test_holders_that_restart_before_the_commit_get_only_a_damaged_shard_again(cluster):
    client, update = cluster.get_client(MEMBER), cluster.create_update(MEMBER, 1)
    ledger, pool, records, bodies = client.session.ledger, client.session.pool, [], []
    submit_record, call = ledger.submit_record, pool.call

    def restart_holders(names):
        cluster.stop(*names)
        (path,) = (item for item in list_shard_files(cluster, names[0]) if item.match("1-*-0-0.shard"))
        path.write_bytes(path.read_bytes()[:-5000] + bytes(5000))
        cluster.start(*names)

    async def submit_late(record):
        records.append(record)
        if len(records) == 1:
            names = [ledger.head.config.nodes[node_id].name for node_id in list_holders(record.receipts)]
            await wait_uninterrupted(asyncio.get_running_loop().run_in_executor(None, restart_holders, names))
        return await submit_record(record)

    async def record_call(endpoint, request, *arguments, body=b"", **options):
        if records and len(body):
            bodies.append(request.shard_index)
        return await call(endpoint, request, *arguments, body=body, **options)

    with (
        mock.patch.object(ledger, "submit_record", submit_late),
        mock.patch.object(pool, "call", record_call),
        mock.patch("fedvault.remote.shard_writer.RENEWAL_TIMEOUT_SECONDS", TIMEOUT),
    ):
        client.submit_update(update, 1, timeout=TIMEOUT)
    assert set(bodies) == {0}
    assert_readable(cluster, update)


def test_lost_shards_are_sent_again_before_the_update_is_saved(cluster):
    update = cluster.create_update(MEMBER, 1)
    with replace_disks_before_commit(cluster):
        cluster.get_client(MEMBER).submit_update(update, 1, timeout=TIMEOUT)
    assert_readable(cluster, update)


def test_retry_that_finds_its_certificate_sends_the_lost_shards(cluster):
    update = cluster.create_update(MEMBER, 1)
    with replace_disks_before_commit(cluster, CrashError), pytest.raises(CrashError):
        cluster.get_client(MEMBER).submit_update(update, 1, timeout=TIMEOUT)
    assert len(list_shard_copies(cluster, get_shard_root(cluster, 1, MEMBER))) < SHARD_COUNT
    cluster.run_cli("keys", "rotate", "submit", "decryption", home=MEMBER)
    with Client(cluster.get_home(MEMBER)) as client:
        client.submit_update(update, 1, timeout=TIMEOUT)
    assert_readable(cluster, update)


def test_update_counts_as_saved_only_while_enough_holders_confirm_it(cluster):
    update, client = cluster.create_update(MEMBER, 1), cluster.get_client(MEMBER)
    certificate, holders = client.submit_update(update, 1, timeout=TIMEOUT), locate_shards(cluster, 1, MEMBER)
    cluster.pause(*holders[:2])
    cluster.kill(*holders[2:4])
    assert client.submit_update(update, 1, timeout=TIMEOUT) == certificate
    cluster.kill(*holders[:2], holders[4])
    with defer_timeouts_to_stage("1 holders confirm"), pytest.raises(UnavailableError):
        client.submit_update(update, 1, timeout=0.1)


def hold_model_records(release_path):
    """Keep each model's record, with its receipts, until `release_path` exists."""

    @wrap_method(LedgerClient, "submit_record")
    async def submit_record(original, ledger, record, *arguments):
        if isinstance(record, ModelRecord):
            record_fault()
            while not Path(release_path).exists():
                await asyncio.sleep(0.05)
        return await original(ledger, record, *arguments)


@pytest.mark.parametrize(
    "lose_shards", [replace_disks, restore_empty_backups, partial(restore_empty_backups, keeps_receipts=True)]
)
def test_holders_pull_the_lost_shards_of_a_model_again(cluster, tmp_path, lose_shards):
    aggregators, parent = cluster.list_names("aggregator"), cluster.get_client().get_model()
    with run_faulty(cluster, hold_model_records, aggregators, tmp_path / "release"):
        for member in cluster.members:
            update = cluster.create_update(member, 1, parent)
            cluster.get_client(member).submit_update(update, parent=parent, timeout=TIMEOUT)
        wait_until(lambda: all(count_faults(cluster, name) for name in aggregators))
        lose_shards(cluster, cluster.list_names("storage"))
        (tmp_path / "release").touch()
        wait_until(lambda: cluster.get_client().get_round().round_number == 2)
        # Unlike `wait_for_model`, this reads from the holders.
        assert len(cluster.get_client().get_model(1, timeout=TIMEOUT).manifest.inputs) == 4


def count_empty_starts(cluster, name):
    client = cluster.get_client()
    head = client.run(client.session.ledger.read_barrier(), TIMEOUT)
    return next(node.empty_start_count for node in head.config.nodes.values() if node.name == name)


def test_node_that_starts_with_shards_but_no_marker_voids_its_receipts(cluster):
    """A node leaves such a directory if its disk is emptied while it runs."""
    name = locate_shards(cluster, 0)[0]
    cluster.kill(name)
    assert list_shard_files(cluster, name)
    (cluster.get_data_directory(name) / MARKER_NAME).unlink()
    cluster.start(name)
    assert count_empty_starts(cluster, name) == 1
    cluster.restart(name)
    assert count_empty_starts(cluster, name) == 2


def test_running_node_voids_its_receipts_when_its_marker_disappears(cluster):
    name = locate_shards(cluster, 0)[0]
    (cluster.get_data_directory(name) / MARKER_NAME).unlink()
    wait_until(lambda: count_empty_starts(cluster, name) == 1)


def test_node_without_empty_starts_restores_its_shards_and_takes_no_new_ones(cluster):
    name, client = locate_shards(cluster, 0)[0], cluster.get_client()
    node_id = next(node.node_id for node in cluster.genesis.config.nodes.values() if node.name == name)
    key = load_key(cluster, get_owner(name), name.removeprefix(f"{get_owner(name)}-"))
    expected_files = list_shard_files(cluster, name)
    cluster.wipe(name)
    for sequence in range(SHARED_STARTS.capacity + EMPTY_STARTS.capacity):
        signature = key.sign(Tag.EMPTY_START, cluster.genesis.consortium_id, (node_id, sequence))
        client.run(
            client.session.ledger.submit_record(EmptyStartRecord(node_id, sequence, signature)), TIMEOUT
        )
    cluster.start(name)
    wait_until(lambda: list_shard_files(cluster, name) == expected_files)
    assert get_gauge(cluster, name, "has_stale_receipts") == 1
    assert not (cluster.get_data_directory(name) / MARKER_NAME).exists()
    cluster.run_round()
    assert not any(name in locate_shards(cluster, 1, member) for member in ("", *cluster.members))
