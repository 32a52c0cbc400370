"""Known issues that need an operator before a shard or a storage node recovers."""

from fedvault.errors import RefusedError
from fedvault.ledger.storage.repair import MAX_FORCED_DEPARTURES_PER_SLOT
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.consortium import Consortium
from tests.support.repair import (
    create_move,
    create_relocation_record,
    create_state_record,
    create_update_on_nodes,
    get_entry,
)


@known_issue
def test_shard_moves_after_its_only_possible_member_has_replaced_many_disks():
    """Only member-00, with nodes 0 and 1, has a slot for shard 0. Those nodes fail in turn."""
    consortium = Consortium(8)
    ledger = consortium.create_ledger()

    def set_state(node_id, state):
        consortium.commit(ledger, create_state_record(consortium, ledger.head, node_id, state))

    consortium.commit(ledger, create_update_on_nodes(consortium, ledger.head, "member-00", (0, 2, 4)))
    for node_id in range(6, 16):
        set_state(node_id, "lost")
    for move_count in range(MAX_FORCED_DEPARTURES_PER_SLOT + 1):
        holder = move_count % 2
        set_state(holder, "lost")
        entry = get_entry(ledger, 1, "member-00")
        move = create_move(consortium, ledger.head, entry, 0, 1 - holder)
        try:
            consortium.commit(ledger, create_relocation_record(consortium, ledger.head, entry, move))
        except RefusedError as error:
            assert move_count == MAX_FORCED_DEPARTURES_PER_SLOT and "may not move" in str(error)
            raise KnownIssueError("the shard stays on its lost node") from error
        set_state(holder, "active")
