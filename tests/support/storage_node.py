"""A storage node's context in the test's process. It has no connection until a test makes a call."""

from msgspec.structs import replace

from fedvault.formats.signatures import SigningKey
from fedvault.runtime.buffers import BufferPool
from fedvault.services.storage.assignments import AssignmentDatabase
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.replica import LedgerReplica
from fedvault.services.storage.shard_files import ShardFiles
from tests.support.consortium import create_genesis

CURRENT_ROUND = 5


def create_node(directory, round_number=CURRENT_ROUND):
    """Return node 0 of 4 members, in that open round, or at the genesis. It starts no background task."""
    genesis = create_genesis(4)
    files = ShardFiles(directory, genesis.consortium_id, BufferPool(0))
    replica = LedgerReplica(
        genesis, genesis.config.nodes[0].name, AssignmentDatabase(":memory:"), files.get_size
    )
    if round_number:
        replica.state = replace(
            replica.state, round=replace(replica.state.round, round_id=round_number, phase="open")
        )
    return NodeContext("member-00", SigningKey(bytes(32)), replica, files, lambda step: step.close())
