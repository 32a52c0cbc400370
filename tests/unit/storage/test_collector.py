"""A repaired shard stays while its receipt can commit. The ledger and the replica are the real ones."""

import asyncio
from unittest import mock

import pytest

from fedvault.services.storage.maintenance import collector
from fedvault.services.storage.maintenance.collector import Collector
from fedvault.services.storage.shard_files import ShardKey
from tests.support.blocks import list_committed_blocks
from tests.support.consortium import Consortium
from tests.support.repair import (
    create_move,
    create_relocation_record,
    create_state_record,
    create_update_on_nodes,
    get_entry,
)
from tests.support.storage_node import create_node
from tests.support.stored_shard import StoredShard


@pytest.mark.parametrize("sender", ["member-02 (repair)", None])
def test_shard_with_a_receipt_for_a_later_generation_is_kept_or_restored(tmp_path, monkeypatch, sender):
    """A lying validator has confirmed the move, and a reinstatement then makes that generation the next.

    A node that has lost its database knows no `sender`, and queues the shard as if its disk had lost it.
    """
    consortium, node = Consortium(4), create_node(tmp_path, round_number=0)
    ledger = consortium.create_ledger()
    for member in ledger.head.config.trainers:
        consortium.commit(ledger, create_update_on_nodes(consortium, ledger.head, member, [2, 4, 6]))
    consortium.commit(ledger, consortium.create_close(ledger.head))
    consortium.commit(ledger, consortium.create_model(ledger.head))
    node.replica.apply_blocks(list_committed_blocks(ledger, 1))
    entry = get_entry(ledger, 1, "member-01")
    key = ShardKey.from_blob(entry.blob, 0, 2)
    node.files.get_path(key).parent.mkdir()
    node.files.get_path(key).touch()
    node.database.add_unassigned(key, 1, sender, 0)
    node.ledger.read_barrier = mock.AsyncMock(return_value=ledger.head)
    node.fetch_entry = mock.AsyncMock(return_value=entry)
    monkeypatch.setattr(collector, "verify_copy", mock.AsyncMock(return_value=True))
    asyncio.run(collector.Collector(node).collect_garbage())
    for state in ("draining", "active", "lost"):
        consortium.commit(ledger, create_state_record(consortium, ledger.head, 2, state))
    move = create_move(consortium, ledger.head, entry, 0, node.node_id)
    consortium.commit(ledger, create_relocation_record(consortium, ledger.head, entry, move))
    node.replica.apply_blocks(list_committed_blocks(ledger, node.replica.header.height + 1))
    assert node.replica.is_assigned((1, "member-01"), key)
    assert node.files.get_path(key).exists() == bool(sender)
    assert sender or key in [item.key for item in node.database.list_repair_queue(None) if item.is_damaged]


def test_copies_of_one_members_invalid_blobs_are_bounded_and_displace_no_other_members(tmp_path, monkeypatch):
    """No holder proves its shard, and no group passes a parity check. Each move has stayed uncommitted."""
    consortium, node = Consortium(4), create_node(tmp_path, round_number=0)
    ledger, entries = consortium.create_ledger(), []
    for round_number in range(1, 7):
        for member in ledger.head.config.trainers:
            consortium.commit(ledger, create_update_on_nodes(consortium, ledger.head, member, [2, 4, 6]))
        consortium.commit(ledger, consortium.create_close(ledger.head))
        consortium.commit(ledger, consortium.create_model(ledger.head))
        entries.append(get_entry(ledger, round_number, "member-01"))
    entries.append(get_entry(ledger, 6, "member-03"))
    for state in ("draining", "active"):
        consortium.commit(ledger, create_state_record(consortium, ledger.head, 2, state))
    node.replica.apply_blocks(list_committed_blocks(ledger, 1))
    paths = []
    for entry in entries:
        paths.append(node.files.get_path(key := ShardKey.from_blob(entry.blob, 0, 1)))
        paths[-1].parent.mkdir(exist_ok=True)
        paths[-1].touch()
        node.database.add_unassigned(key, 1, "member-02 (repair)", 0)
        node.database.put_unassigned_entry(entry)
    monkeypatch.setattr(collector, "MAX_RETAINED_SHARDS_PER_SENDER", 3)
    monkeypatch.setattr(collector, "verify_copy", mock.AsyncMock(return_value=False))
    monkeypatch.setattr(collector, "find_confirming_holders", mock.AsyncMock(return_value=[4, 6]))
    monkeypatch.setattr(collector, "run_parity_check", mock.AsyncMock(return_value={}))
    for _ in range(2):
        asyncio.run(collector.Collector(node).collect_garbage())
        assert sum(path.exists() for path in paths[:-1]) == 3 and paths[-1].exists()
    assert node.database.list_sender_shards("member-02 (repair)", 0) == []


def test_erasure_during_the_check_of_a_file_is_not_postponed(tmp_path):
    stored = StoredShard(tmp_path)
    node, (assignment,) = stored.node, stored.node.database.list_round_range(1, 2)
    node.database.delete_assignment(assignment.position)
    node.database.add_unassigned(assignment.key, stored.path.stat().st_size, None, 0)

    async def commit_erasure(*arguments):
        node.replica.erased_blobs.add(stored.blob)
        node.replica.erased_roots.add(stored.blob.shard_root)
        node.database.expedite_unassigned(stored.blob)

    async def run_two_passes():
        node.fetch_entry, collector = commit_erasure, Collector(node)
        await collector.collect_garbage()
        assert stored.path.exists()
        await collector.collect_garbage()

    asyncio.run(run_two_passes())
    assert not stored.path.exists()
