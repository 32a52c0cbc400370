"""A removed member's lost node may follow the ledger exactly while it holds a shard."""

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


@pytest.mark.parametrize(("page_size", "expected_refusal_count"), [(1, 1), (2000, 0)])
def test_access_ends_with_the_last_shard(monkeypatch, page_size, expected_refusal_count):
    monkeypatch.setattr(retired_nodes, "PAGE_SIZE", page_size)
    consortium = Consortium(8)
    ledger = consortium.create_ledger()
    for member, holders in (("member-00", [0, 2, 4]), ("member-01", [0, 2, 4]), ("member-02", [14, 0, 4])):
        consortium.commit(ledger, create_update_on_nodes(consortium, ledger.head, member, holders))
    for node_id in (14, 15):
        consortium.commit(ledger, create_state_record(consortium, ledger.head, node_id, "lost"))
    commit_changes(consortium, ledger, SetState("member-07", "removed"))
    access = retired_nodes.RetiredNodeAccess(ledger)

    def count_refusals(node_id):
        public_key = ledger.head.config.nodes[node_id].endpoint.public_key
        return [access.find_identity(public_key) for _ in range(5)].count(None)

    assert list(map(count_refusals, (0, 14, 15))) == [0, expected_refusal_count, 5]
    entry = get_entry(ledger, 1, "member-02")
    move = create_move(consortium, ledger.head, entry, 0, 6)
    consortium.commit(ledger, create_relocation_record(consortium, ledger.head, entry, move))
    assert count_refusals(14) == 5
