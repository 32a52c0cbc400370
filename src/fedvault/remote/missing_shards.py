"""Whether the shards that a node lacks justify its declaration. Validators and the node itself ask that."""

from contextlib import suppress

from fedvault.errors import FedvaultError
from fedvault.formats.config import Config
from fedvault.formats.state import BlobEntry
from fedvault.formats.storage_requests import BlobName, GetRebuildFailure
from fedvault.ledger.placement import count_by_owner
from fedvault.network.pool import ConnectionPool
from fedvault.remote.node_probes import PROBE_TIMEOUT_SECONDS, find_confirming_holders
from fedvault.runtime.tasks import gather_all

# Blobs whose repair one member can block count only if they have this many different senders.
REQUIRED_SENDER_COUNT = 2


async def find_failed_repairers(
    pool: ConnectionPool, config: Config, entry: BlobEntry, holder_id: int, repairer_ids: list[int]
) -> list[int]:
    """Return the `repairer_ids` that could not rebuild the shard of `holder_id`, and so cannot move it."""
    request, node_ids = GetRebuildFailure(entry.blob, entry.holders.index(holder_id)), []

    async def ask_repairer(node_id: int) -> None:
        with suppress(FedvaultError):
            if await pool.call(config.nodes[node_id].endpoint, request, bool, timeout=PROBE_TIMEOUT_SECONDS):
                node_ids.append(node_id)

    await gather_all(map(ask_repairer, repairer_ids))
    return node_ids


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
        owner = config.node_owners[self._node_id]
        others = [node_id for node_id in sources if config.node_owners[node_id].name != owner.name]
        # A member can confirm its shards here, and still refuse them to the repair.
        can_be_blocked = spare_count < max(count_by_owner(config, others).values(), default=0)
        if can_be_blocked and await find_failed_repairers(self._pool, config, entry, self._node_id, others):
            return False
        self.blobs.append(BlobName(header.round_id, header.member))
        return not can_be_blocked or len(self.blobs) >= REQUIRED_SENDER_COUNT
