"""Checks that a storage node is ready, or that it holds a shard. Storage nodes and validators send them."""

import secrets
from contextlib import suppress
from itertools import compress

from blake3 import blake3

from fedvault.errors import FedvaultError, UnavailableError
from fedvault.formats.config import Config, StorageNode
from fedvault.formats.encoding import encode
from fedvault.formats.requests import GetStatus, Status
from fedvault.formats.state import BlobEntry
from fedvault.formats.storage_requests import ChallengeAnswer, ChallengeShard
from fedvault.network.pool import ConnectionPool
from fedvault.runtime.tasks import gather_all
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import verify_shard, verify_table

# A node has this gauge while it can read no archived shard.
OUTAGE_GAUGE = "has_archive_outage"
# The start of the error for a shard that a node cannot read because of its archive.
ARCHIVE_ERROR_PREFIX = "the node's archive"
PROBES_PER_LOSS_PERIOD = 20
MIN_PROBE_INTERVAL_SECONDS = 0.5
MAX_PROBE_INTERVAL_SECONDS = 60.0
PROBE_TIMEOUT_SECONDS = 10.0
# A correct node reads or syncs a shard at least this fast.
MIN_DISK_BYTES_PER_SECOND = 10**7


def compute_probe_interval(config: Config) -> float:
    interval = config.storage.lost_after_seconds / PROBES_PER_LOSS_PERIOD
    return min(max(interval, MIN_PROBE_INTERVAL_SECONDS), MAX_PROBE_INTERVAL_SECONDS)


def create_challenge_hasher(nonce: bytes, node_id: int) -> blake3:
    """The key includes the answering `node_id`, so a node cannot pass on another node's answer."""
    return blake3(key=blake3(encode((nonce, node_id))).digest())


async def send_challenge(
    pool: ConnectionPool, consortium_id: bytes, node: StorageNode, request: ChallengeShard
) -> bytes:
    """Return the digest with which `node` answers; raise FedvaultError if it fails or sends wrong bytes."""
    chunk = (
        memoryview(bytearray(Geometry(request.blob.header).chunk_bytes)) if request.includes_chunk else None
    )
    disk_seconds = (
        request.stripe_count * Geometry(request.blob.header).chunk_bytes // MIN_DISK_BYTES_PER_SECOND
    )
    answer = await pool.call(
        node.endpoint, request, ChallengeAnswer, into=chunk, timeout=PROBE_TIMEOUT_SECONDS + disk_seconds
    )
    table = verify_table(consortium_id, request.blob, answer.table)
    if chunk is not None:
        verify_shard(table, request.shard_index, range(request.first_stripe, request.first_stripe + 1), chunk)
    return answer.digest


async def probe_node(
    pool: ConnectionPool,
    consortium_id: bytes,
    node: StorageNode,
    entry: BlobEntry | None = None,
    *,
    includes_chunk: bool = False,
) -> Status | None:
    """Raise FedvaultError unless `node` confirms a random chunk of its shard of `entry`; without an entry
    that it holds, unless it is ready. A confirmation can be false, unless it `includes_chunk`.

    Return the node's status if the probe asked for it.
    """
    if entry is None or node.node_id not in entry.holders:
        status = await pool.call(node.endpoint, GetStatus(), Status, timeout=PROBE_TIMEOUT_SECONDS)
        if status.state != "ready":
            raise UnavailableError(f"{node.name} is {status.state}")
        if status.gauges.get("has_unwritable_shards"):
            raise UnavailableError(f"{node.name} lacks shards, and cannot write")
        return status
    stripe = secrets.randbelow(Geometry(entry.blob.header).stripe_count)
    request = ChallengeShard(
        entry.blob, entry.holders.index(node.node_id), stripe, 1, secrets.token_bytes(32), includes_chunk
    )
    await send_challenge(pool, consortium_id, node, request)
    return None


async def find_accepting_nodes(pool: ConnectionPool, nodes: list[StorageNode]) -> list[StorageNode]:
    """Return those of `nodes` whose status shows that they can store an update's shard."""

    async def accepts_shards(node: StorageNode) -> bool:
        with suppress(FedvaultError):
            request = GetStatus(checks_disk=True)
            status: Status = await pool.call(node.endpoint, request, Status, timeout=PROBE_TIMEOUT_SECONDS)
            refuses = (
                status.disk_fault or status.gauges.get("is_full") or status.gauges.get("has_stale_receipts")
            )
            return status.state == "ready" and not refuses
        return False

    return list(compress(nodes, await gather_all(map(accepts_shards, nodes))))


async def find_returning_nodes(pool: ConnectionPool, config: Config) -> list[StorageNode]:
    """Return the lost nodes that are about to reinstate themselves, and will then take an update's shard."""
    return await find_accepting_nodes(
        pool, [node for node in config.nodes.values() if node.is_temporarily_lost]
    )


async def find_confirming_holders(
    pool: ConnectionPool, consortium_id: bytes, config: Config, entry: BlobEntry, excluded_node_id: int
) -> list[int]:
    """Return the other holders of `entry` that pass a challenge: the sources that a repair would have."""
    node_ids = []

    async def probe_holder(node_id: int) -> None:
        with suppress(FedvaultError):
            await probe_node(pool, consortium_id, config.nodes[node_id], entry)
            node_ids.append(node_id)

    await gather_all(probe_holder(node_id) for node_id in entry.holders if node_id != excluded_node_id)
    return node_ids
