"""Whether the shards that a node lacks justify its declaration. Validators and the node itself ask that."""

from fedvault.formats.config import Config
from fedvault.formats.state import BlobEntry
from fedvault.formats.storage_requests import BlobName
from fedvault.ledger.placement import count_by_owner
from fedvault.network.pool import ConnectionPool
from fedvault.remote.node_probes import find_confirming_holders

# Blobs whose repair one member can block count only if they have this many different senders.
REQUIRED_SENDER_COUNT = 2


class MissingShards:
    """The blobs whose shard the node `node_id` lacks, and whose other holders could rebuild it."""

    def __init__(self, pool: ConnectionPool, consortium_id: bytes, node_id: int) -> None:
        self._pool, self._consortium_id, self._node_id = pool, consortium_id, node_id
        self.blobs: list[BlobName] = []

    async def add_blob(self, config: Config, entry: BlobEntry) -> bool:
        """Add `entry` if it has enough sources, and return whether the blobs now justify a declaration."""
        header = entry.blob.header
        if any(other.member == header.member for other in self.blobs):
            return False
        sources = await find_confirming_holders(self._pool, self._consortium_id, config, entry, self._node_id)
        if (spare_count := len(sources) - header.code.data_shards) < 0:
            return False
        self.blobs.append(BlobName(header.round_id, header.member))
        counts = count_by_owner(config, sources)
        del counts[config.node_owners[self._node_id].name]
        # A member can confirm its shards here, and still refuse them to the repair.
        return spare_count >= max(counts.values(), default=0) or len(self.blobs) >= REQUIRED_SENDER_COUNT
