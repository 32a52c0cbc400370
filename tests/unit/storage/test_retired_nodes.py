"""A removed member's lost node may follow the ledger exactly while it holds a shard."""

import asyncio
from contextlib import suppress

import pytest

from fedvault.formats.governance import SetState
from fedvault.services.validator import retired_nodes
from tests.support.consortium import Consortium
from tests.support.governance import commit_changes
from tests.support.repair import (
    create_move,
    create_relocation_record,
    create_state_record,
    create_update_on_nodes,
    get_entry,
)
from tests.support.virtual_time import run_in_virtual_time


@pytest.mark.parametrize("page_size", [1, 2000])
def test_access_ends_with_the_last_shard(monkeypatch, page_size):
    monkeypatch.setattr(retired_nodes, "PAGE_SIZE", page_size)
    consortium = Consortium(8)
    ledger = consortium.create_ledger()
    for member, holders in (("member-00", [0, 2, 4]), ("member-01", [0, 2, 4]), ("member-02", [14, 0, 4])):
        consortium.commit(ledger, create_update_on_nodes(consortium, ledger.head, member, holders))
    for node_id in (14, 15):
        consortium.commit(ledger, create_state_record(consortium, ledger.head, node_id, "lost"))
    # The consortium id decides the holders of model 0.
    model = get_entry(ledger, 0, "")
    for index in (index for index, node_id in enumerate(model.holders) if node_id in (14, 15)):
        # Members 1 and 7 share a region, so the move keeps the caps.
        move = create_move(consortium, ledger.head, model, index, 2)
        consortium.commit(ledger, create_relocation_record(consortium, ledger.head, model, move))
    commit_changes(consortium, ledger, SetState("member-07", "removed"))
    access = retired_nodes.RetiredNodeAccess(ledger)

    def count_refusals(node_id):
        public_key = ledger.head.config.nodes[node_id].endpoint.public_key
        return [access.find_identity(public_key) for _ in range(5)].count(None)

    assert list(map(count_refusals, (0, 14, 15))) == [0, 0, 5]
    entry = get_entry(ledger, 1, "member-02")
    move = create_move(consortium, ledger.head, entry, 0, 6)
    consortium.commit(ledger, create_relocation_record(consortium, ledger.head, entry, move))
    assert count_refusals(14) == 5


def create_ledger_with_gaps():
    """Node 14 has a shard of the third and the seventh blob, and node 15 one of the sixth."""
    consortium = Consortium(8)
    ledger = consortium.create_ledger()
    for index, holder in enumerate((6, 6, 14, 6, 6, 15, 14)):
        update = create_update_on_nodes(consortium, ledger.head, f"member-0{index}", [holder, 0, 4])
        consortium.commit(ledger, update)
    for node_id in (14, 15):
        consortium.commit(ledger, create_state_record(consortium, ledger.head, node_id, "lost"))
    commit_changes(consortium, ledger, SetState("member-07", "removed"))
    return consortium, ledger


@pytest.mark.parametrize("page_size", [1, 2, 3])
def test_retired_node_with_a_shard_is_admitted_at_its_first_connection(monkeypatch, page_size):
    monkeypatch.setattr(retired_nodes, "PAGE_SIZE", page_size)
    _, ledger = create_ledger_with_gaps()
    access = retired_nodes.RetiredNodeAccess(ledger)
    for node_id in (14, 15):
        assert access.find_identity(ledger.head.config.nodes[node_id].endpoint.public_key)


def test_next_shard_is_found_without_a_connection(monkeypatch):
    monkeypatch.setattr(retired_nodes, "PAGE_SIZE", 1)
    consortium, ledger = create_ledger_with_gaps()
    access, entry = retired_nodes.RetiredNodeAccess(ledger), get_entry(ledger, 1, "member-02")
    move = create_move(consortium, ledger.head, entry, 0, 6)
    consortium.commit(ledger, create_relocation_record(consortium, ledger.head, entry, move))

    async def run_search():
        with suppress(TimeoutError):
            await asyncio.wait_for(access.run(), 10)

    run_in_virtual_time(run_search())
    assert access.find_identity(ledger.head.config.nodes[14].endpoint.public_key)
