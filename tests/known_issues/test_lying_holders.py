"""Known issues of holders that confirm shards which they lack."""

import pytest

from fedvault.formats.storage_requests import (
    BlobName,
    ScanBlobs,
)
from fedvault.ledger.health import scan_blobs
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.consortium import Consortium
from tests.support.repair import (
    create_move,
    create_relocation_record,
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
