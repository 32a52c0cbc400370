"""Known issues that need an operator before a shard or a storage node recovers."""

from fedvault.errors import RefusedError
from fedvault.formats.governance import SetState
from fedvault.ledger.repair import MAX_FORCED_DEPARTURES_PER_SLOT
from fedvault.services.validator import retired_nodes
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.consortium import Consortium
from tests.support.governance import commit_changes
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


@known_issue
def test_retired_node_with_a_shard_is_admitted_at_its_first_connection(monkeypatch):
    """Its only shard is beyond the first page of the table of blobs."""
    monkeypatch.setattr(retired_nodes, "PAGE_SIZE", 1)
    consortium = Consortium(8)
    ledger = consortium.create_ledger()
    for member, holders in (("member-00", [0, 2, 4]), ("member-01", [0, 2, 4]), ("member-02", [14, 0, 4])):
        consortium.commit(ledger, create_update_on_nodes(consortium, ledger.head, member, holders))
    consortium.commit(ledger, create_state_record(consortium, ledger.head, 14, "lost"))
    commit_changes(consortium, ledger, SetState("member-07", "removed"))
    access, public_key = (
        retired_nodes.RetiredNodeAccess(ledger),
        ledger.head.config.nodes[14].endpoint.public_key,
    )
    first, second = (access.find_identity(public_key) for _ in range(2))
    assert second
    if first is None:
        raise KnownIssueError("the node needs one connection for each page before its shard")
