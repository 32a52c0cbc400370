"""A repaired shard stays while its receipt can commit. The ledger and the replica are the real ones."""

import asyncio
from unittest import mock

import pytest

from fedvault.services.storage import collector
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
