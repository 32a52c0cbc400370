"""Known issues of holders that confirm shards which they lack."""

import asyncio
from unittest import mock

import pytest

from fedvault.errors import UnavailableError
from fedvault.formats.storage_requests import (
    BlobName,
    ScanBlobs,
)
from fedvault.ledger.storage.health import scan_blobs
from fedvault.ledger.storage.placement import rank_nodes
from fedvault.ledger.storage.repair import select_substitute
from fedvault.services.validator import node_check
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.consortium import Consortium, get_key
from tests.support.repair import (
    create_move,
    create_relocation_record,
    create_shard_loss_record,
    create_state_record,
    create_update_on_nodes,
    get_entry,
)


@pytest.fixture
def store():
    """A consortium and its ledger. The updates of round 1 are on nodes 2, 4 and 6, with the code 2+1."""
    consortium = Consortium(4)
    ledger = consortium.create_ledger()
    for member in ledger.head.config.trainers:
        consortium.commit(ledger, create_update_on_nodes(consortium, ledger.head, member, [2, 4, 6]))
    consortium.commit(ledger, consortium.create_close(ledger.head))
    consortium.commit(ledger, consortium.create_model(ledger.head))
    return consortium, ledger


@known_issue
def test_move_without_data_leaves_its_shard_pending(store):
    """The repairer and the new holder collude: the receipt is signed, and no shard is sent."""
    consortium, ledger = store

    def count_pending_shards():
        return scan_blobs(
            ledger.store, ledger.head.config, ScanBlobs(BlobName(1, ""), 0, (), ())
        ).pending_shard_count

    consortium.commit(ledger, create_state_record(consortium, ledger.head, 2, "lost"))
    entry, pending_count = get_entry(ledger, 1, "member-01"), count_pending_shards()
    move = create_move(consortium, ledger.head, entry, 0, 0)
    consortium.commit(ledger, create_relocation_record(consortium, ledger.head, entry, move))
    if count_pending_shards() < pending_count:
        raise KnownIssueError("the blob counts as repaired until a check catches the new holder")


@known_issue
def test_node_that_has_lost_every_shard_to_challenges_gets_no_new_one(store):
    """With one parity shard, any other member can block a restoration."""
    consortium, ledger = store
    for member in ledger.head.config.trainers:
        entry = get_entry(ledger, 1, member)
        consortium.commit(ledger, create_shard_loss_record(consortium, ledger.head, entry, 0))
        assert 2 not in get_entry(ledger, 1, member).holders
    if 2 in rank_nodes(ledger.head.config, ledger.genesis.consortium_id, 2, "member-00"):
        raise KnownIssueError("node 2 is still a candidate for the updates of round 2")


@known_issue
def test_shard_that_fails_its_challenges_moves_to_no_node_that_is_down(store, monkeypatch):
    """Node 2 fails its challenges, and the ledger's first choice is down. Every other node is ready."""
    consortium, ledger = store
    head, name = ledger.head, BlobName(1, "member-01")

    def get_substitute(claim):
        return select_substitute(ledger.genesis.consortium_id, head.config, claim, head.state.period)

    down_id = get_substitute(
        create_shard_loss_record(consortium, head, get_entry(ledger, 1, name.member), 0).claim
    )

    async def probe_node(pool, consortium_id, node, entry, includes_chunk):
        if node.node_id == down_id or (entry and node.node_id == 2):
            raise UnavailableError("the probe failed")

    monkeypatch.setattr(node_check, "probe_node", probe_node)
    monkeypatch.setattr(node_check, "find_confirming_holders", mock.AsyncMock(return_value=[4, 6]))
    check = node_check.NodeCheck(ledger, None, get_key("member-01", "validator").public_key, 2)
    check.add_report(head.config.identities[get_key("member-02", "storage-0").public_key], name)
    for _ in range(2):
        asyncio.run(check.check_shards(1800))
    if get_substitute(check.overdue_claims[name]) == down_id:
        raise KnownIssueError(f"the validator votes for a move to node {down_id}, which is down")
