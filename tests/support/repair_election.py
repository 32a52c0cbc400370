"""A holder whose predecessor in the election keeps committing the relocations of other blobs."""

from types import SimpleNamespace

from msgspec.structs import replace

from fedvault.formats.blobs import Blob, BlobHeader, Code
from fedvault.formats.repair import RelocationRecord
from fedvault.formats.state import BlobEntry
from fedvault.services.storage.assignments import Assignment
from fedvault.services.storage.repair.repairer import Repairer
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

    def count_elected_steps(self, seconds, *, is_busy=True):
        """If node 0 `is_busy`, it also commits the relocations of other blobs in every step."""
        elected_count = 0
        for _ in range(int(seconds // STEP_SECONDS)):
            self.apply_block(RelocationRecord((), FAULTY_NODE, bytes(64)))
            if is_busy:
                self.apply_block(RelocationRecord((), 0, bytes(64)))
            elected_count += self.election.is_elected(ENTRY)
            self.now += STEP_SECONDS
        return elected_count
