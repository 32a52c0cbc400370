"""A storage node that starts voids its earlier receipts."""

import pytest
from msgspec.structs import replace

from fedvault.errors import RefusedError, UnavailableError
from fedvault.formats.blobs import list_holders
from fedvault.ledger.budgets import EMPTY_STARTS, SHARED_STARTS
from fedvault.ledger.config_rows import find_config
from fedvault.ledger.transition import DuplicateRecordError
from tests.support.consortium import Consortium
from tests.support.repair import (
    create_empty_start_record,
    create_move,
    create_relocation_record,
    create_state_record,
    create_update_on_nodes,
    get_entry,
)


@pytest.fixture
def store():
    consortium = Consortium(4)
    return consortium, consortium.create_ledger()


def start_empty(consortium, ledger, node_id):
    consortium.commit(ledger, create_empty_start_record(consortium, ledger.head, node_id))


def test_update_needs_receipts_from_after_the_latest_empty_start(store):
    consortium, ledger = store
    for _ in range(2):
        outdated = create_update_on_nodes(consortium, ledger.head, "member-00", [2, 4, 6])
        start_empty(consortium, ledger, 4)
        with pytest.raises(UnavailableError, match="shard 1 is invalid"):
            consortium.commit(ledger, outdated)
    consortium.commit(ledger, create_update_on_nodes(consortium, ledger.head, "member-00", [2, 4, 6]))
    assert get_entry(ledger, 1, "member-00").holders == (2, 4, 6)


def test_model_needs_receipts_from_after_the_latest_empty_start(store):
    consortium, ledger = store
    updates = [consortium.create_update(ledger.head, name) for name in ledger.head.config.trainers]
    consortium.commit(ledger, *updates, consortium.create_close(ledger.head))
    outdated = consortium.create_model(ledger.head)
    start_empty(consortium, ledger, list_holders(outdated.receipts)[0])
    with pytest.raises(UnavailableError, match="shard 0 is invalid"):
        consortium.commit(ledger, outdated)
    consortium.commit(ledger, consortium.create_model(ledger.head))
    assert ledger.head.state.round.number == 2


def test_move_needs_a_receipt_from_after_the_latest_empty_start(store):
    consortium, ledger = store
    consortium.commit(ledger, create_update_on_nodes(consortium, ledger.head, "member-00", [2, 4, 6]))
    consortium.commit(ledger, create_state_record(consortium, ledger.head, 2, "lost"))
    entry = get_entry(ledger, 1, "member-00")
    outdated = create_move(consortium, ledger.head, entry, 0, 0)
    start_empty(consortium, ledger, 0)
    with pytest.raises(RefusedError, match="shard 0 is invalid"):
        consortium.commit(ledger, create_relocation_record(consortium, ledger.head, entry, outdated))
    move = create_move(consortium, ledger.head, entry, 0, 0)
    consortium.commit(ledger, create_relocation_record(consortium, ledger.head, entry, move))
    assert get_entry(ledger, 1, "member-00").holders == (0, 4, 6)


def test_record_changes_only_the_count_and_only_once_with_the_nodes_key(store):
    consortium, ledger = store
    consortium.commit(ledger, create_state_record(consortium, ledger.head, 2, "lost"))
    node, record = ledger.head.config.nodes[2], create_empty_start_record(consortium, ledger.head, 2)
    with pytest.raises(RefusedError, match="signature is invalid"):
        consortium.commit(ledger, replace(record, node_id=3))
    consortium.commit(ledger, record)
    assert ledger.head.config.nodes[2] == replace(node, empty_start_count=1)
    assert find_config(ledger.tables, ledger.head.config.digest) == ledger.head.config
    with pytest.raises(DuplicateRecordError):
        consortium.commit(ledger, record)


def test_budget_limits_a_nodes_empty_starts(store):
    consortium, ledger = store
    # Nodes 2 and 3 have the same owner, and the first leaves the second its reserve.
    for node_id, shared_count in ((2, SHARED_STARTS.capacity), (3, 0)):
        for _ in range(shared_count + EMPTY_STARTS.capacity):
            start_empty(consortium, ledger, node_id)
        with pytest.raises(RefusedError, match=SHARED_STARTS.name):
            start_empty(consortium, ledger, node_id)
    consortium.run_round(ledger)
    start_empty(consortium, ledger, 2)
