"""Known issues of holders that confirm shards which they lack, or which they refuse to a repair."""

import asyncio
from unittest import mock

import pytest

from fedvault.formats.storage_requests import (
    BlobName,
    DamageReport,
    GetRebuildFailure,
    RebuildShard,
    ScanBlobs,
)
from fedvault.ledger.health import scan_blobs
from fedvault.remote import missing_shards
from fedvault.runtime.tasks import wait_at_most
from fedvault.services.storage import restoration
from fedvault.services.storage.assignments import Assignment
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.consortium import Consortium
from tests.support.repair import (
    create_move,
    create_relocation_record,
    create_state_record,
    create_update_on_nodes,
    get_entry,
)
from tests.support.virtual_time import run_in_virtual_time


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
def test_blobs_that_a_stalled_restoration_has_not_reached_get_no_node_declared_lost(store, monkeypatch):
    """Node 2 lacks its shards. Node 4 confirms its own, and stalls the rebuilds of earlier blobs."""
    consortium, ledger = store
    monkeypatch.setattr(missing_shards, "find_confirming_holders", mock.AsyncMock(return_value=[4, 6]))
    monkeypatch.setattr(missing_shards, "find_failed_repairers", mock.AsyncMock(return_value=[]))
    missing = missing_shards.MissingShards(None, consortium.consortium_id, 2)
    entries = [get_entry(ledger, 1, member) for member in ("member-00", "member-01")]
    first, second = (asyncio.run(missing.add_blob(ledger.head.config, entry)) for entry in entries)
    assert not first
    if second:
        raise KnownIssueError("two senders' blobs justify the declaration of a correct node")


@known_issue
def test_rebuild_that_its_holder_cancels_is_no_failure_of_the_repairer(store, monkeypatch):
    """No source stalls, and a rebuild takes 1 s. A reported failure prevents the holder's declaration."""
    _, ledger = store
    entry, holder = get_entry(ledger, 1, "member-00"), mock.Mock(role="storage")
    monkeypatch.setattr(
        restoration, "authorize_rebuild", mock.AsyncMock(return_value=Assignment(entry, 1, False, 0))
    )
    rebuilder = mock.Mock(obtain_shards=lambda *arguments: asyncio.sleep(1, {0: mock.Mock()}))

    async def is_failure_reported(timeout):
        restorer = restoration.Restorer(mock.MagicMock(replica=ledger.head), rebuilder)
        await wait_at_most(
            restorer.answer_request(holder, RebuildShard(entry.blob, DamageReport(0, bytes(64)))), timeout
        )
        await asyncio.sleep(2)
        return restorer.has_rebuild_failed(holder, GetRebuildFailure(entry.blob, 0))

    assert not run_in_virtual_time(is_failure_reported(None))[0]
    if run_in_virtual_time(is_failure_reported(0.1))[0]:
        raise KnownIssueError("the repairer reports a failure although every source answers")
