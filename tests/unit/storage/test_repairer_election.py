"""When a holder takes over from a repairer that keeps committing the relocations of other blobs."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedvault.formats.blobs import Blob, BlobHeader, Code
from fedvault.formats.repair import RelocationRecord
from fedvault.formats.state import BlobEntry
from fedvault.services.storage.assignments import Assignment
from fedvault.services.storage.repairer import Repairer
from fedvault.services.storage.repairer_election import MAX_TERM_SECONDS, order_repairers
from tests.support.storage_node import create_node

FAULTY_NODE, LOST_NODE, STEP_SECONDS = 2, 4, 30
BLOB = Blob(BlobHeader(1, "member-00", 30_000, Code(2, 1, 4096)), bytes(32))
ENTRY = BlobEntry(0, bytes(32), BLOB, (FAULTY_NODE, 0, LOST_NODE), (0,) * 3)


class Holder:
    """Node 0, whose repair queue is never empty. FAULTY_NODE precedes it, and commits in every step."""

    def __init__(self, directory):
        self.node, self.now = create_node(directory), 0.0
        self.election = Repairer(self.node, lambda: self.now).election
        self.node.database.put_assignment(Assignment(ENTRY, 1, False, 0))

    def set_node_state(self, node_id, state):
        replica = self.node.replica
        owner = replica.config.node_owners[node_id]
        nodes = (
            replace(item, state=state) if item.node_id == node_id else item for item in owner.storage_nodes
        )
        changed = replace(owner, storage_nodes=tuple(nodes))
        members = tuple(changed if item is owner else item for item in replica.config.members)
        replica.config = replace(replica.config, members=members)
        replica.state = replace(replica.state, config_digest=replica.config.digest)
        self.apply_block()

    def apply_block(self, *records):
        for listener in self.node.follower.listeners:
            listener([SimpleNamespace(records=records)])

    def count_elected_steps(self, seconds):
        elected_count = 0
        for _ in range(int(seconds // STEP_SECONDS)):
            self.apply_block(RelocationRecord((), FAULTY_NODE, bytes(64)))
            elected_count += self.election.is_elected(ENTRY)
            self.now += STEP_SECONDS
        return elected_count


@pytest.fixture
def holder(tmp_path):
    return Holder(tmp_path)


def test_members_that_change_their_nodes_in_turn_do_not_extend_the_term(holder):
    holder.set_node_state(LOST_NODE, "lost")
    assert order_repairers(holder.node.replica.config, ENTRY) == [FAULTY_NODE, 0]
    elected_count = 0
    for state in ("draining", "active") * 3:
        for node_id in (3, 5, 7):
            holder.set_node_state(node_id, state)
            elected_count += holder.count_elected_steps(0.75 * MAX_TERM_SECONDS)
    assert elected_count * STEP_SECONDS >= 3 * MAX_TERM_SECONDS


def test_new_loss_gets_a_whole_term(holder):
    """Otherwise every holder would repair each blob."""
    holder.set_node_state(7, "draining")
    assert holder.count_elected_steps(1.5 * MAX_TERM_SECONDS) == 0
    holder.set_node_state(LOST_NODE, "lost")
    assert holder.count_elected_steps(MAX_TERM_SECONDS) == 0
    assert holder.count_elected_steps(STEP_SECONDS) == 1


@pytest.mark.parametrize(("busy_seconds", "idle_seconds"), [(86_400, 0), (60, 1.5 * MAX_TERM_SECONDS)])
def test_node_change_starts_a_term_for_blobs_that_no_node_could_take(holder, busy_seconds, idle_seconds):
    holder.set_node_state(7, "draining")
    holder.set_node_state(LOST_NODE, "lost")
    holder.count_elected_steps(busy_seconds)
    holder.now += idle_seconds
    assert holder.election.is_elected(ENTRY)
    holder.set_node_state(3, "draining")
    assert holder.count_elected_steps(MAX_TERM_SECONDS) == 0
