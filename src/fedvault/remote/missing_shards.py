"""Whether the shards that a node lacks justify its declaration. Validators and the node itself ask that."""

from fedvault.formats.config import Config
from fedvault.formats.state import BlobEntry
from fedvault.formats.storage_requests import BlobName
from fedvault.ledger.placement import count_by_owner
from fedvault.network.pool import ConnectionPool
from fedvault.remote.node_probes import find_confirming_holders


class MissingShards:
    """The blobs whose shard the node `node_id` lacks, and whose other holders could rebuild it."""

    def __init__(self, pool: ConnectionPool, consortium_id: bytes, node_id: int) -> None:
        self._pool, self._consortium_id, self._node_id = pool, consortium_id, node_id
        self.blobs: list[BlobName] = []
        # The members that could each block the repair of all of `blobs`.
        self._blockers: set[str] = set()

    async def add_blob(self, config: Config, entry: BlobEntry) -> bool:
        """Add `entry` if it has enough sources, and return whether the blobs now justify a declaration."""
        header = entry.blob.header
        sources = await find_confirming_holders(self._pool, self._consortium_id, config, entry, self._node_id)
        if (spare_count := len(sources) - header.code.data_shards) < 0:
            return False
        counts = count_by_owner(config, sources)
        del counts[config.node_owners[self._node_id].name]
        # A member can confirm its shards here, and still refuse them to the repair.
        if blockers := {name for name, count in counts.items() if count > spare_count}:
            blockers.add(header.member)
        if self.blobs and blockers >= self._blockers:
            return False
        self._blockers = blockers & self._blockers if self.blobs else blockers
        self.blobs.append(BlobName(header.round_id, header.member))
        return not self._blockers
