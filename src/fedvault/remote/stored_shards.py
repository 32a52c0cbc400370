"""Asks storage nodes which shards of a blob they have now. A receipt can be older than its node's disk."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Sequence
from contextlib import suppress
from typing import Any

from fedvault.errors import FedvaultError
from fedvault.formats.blobs import Blob
from fedvault.formats.config import Config, StorageNode
from fedvault.formats.requests import ListShards, ShardListing
from fedvault.ledger.proofs import Verifier
from fedvault.network.pool import ConnectionPool
from fedvault.remote.node_probes import PROBE_TIMEOUT_SECONDS
from fedvault.runtime.tasks import start_tasks
from fedvault.shards.geometry import Geometry

# Once enough nodes have answered, the others get this long, so a faulty one cannot delay the caller further.
GRACE_SECONDS = 1.0
# Each shard that is sent again extends that time at this rate.
RESEND_BYTES_PER_SECOND = 2**22


async def run_until_sufficient(
    calls: Iterable[Coroutine[Any, Any, None]],
    is_sufficient: Callable[[], bool],
    get_grace_seconds: Callable[[], float] = lambda: GRACE_SECONDS,
) -> None:
    """Return once all `calls` have ended, or the grace period after `is_sufficient()` has."""
    loop = asyncio.get_running_loop()
    async with start_tasks(*calls) as tasks:
        pending = set(tasks)
        while pending and not is_sufficient():
            _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        start_time = loop.time()
        while pending and (seconds := start_time + get_grace_seconds() - loop.time()) > 0:
            _, pending = await asyncio.wait(pending, timeout=seconds)


async def list_shards(
    pool: ConnectionPool, node: StorageNode, blob: Blob, verifier: Verifier | None = None
) -> ShardListing:
    request = ListShards(blob, verifier.epoch if verifier else None)
    listing: ShardListing = await pool.call(
        node.endpoint, request, ShardListing, timeout=PROBE_TIMEOUT_SECONDS
    )
    if verifier and listing.epoch_proof:
        verifier.advance_epochs([listing.epoch_proof])
    return listing


async def find_stored_shards(
    pool: ConnectionPool,
    nodes: Iterable[StorageNode],
    blob: Blob,
    is_sufficient: Callable[[dict[int, set[int]]], bool],
    full_nodes: set[int] | None = None,
    partial_indexes: dict[int, set[int]] | None = None,
) -> dict[int, set[int]]:
    """Return, by node id, the shard indexes of `blob` on each of `nodes` that answers.

    The id of each node that lacks the capacity for a shard is added to `full_nodes`. The shards of which a
    node has a part are added to `partial_indexes`.
    """
    indexes: dict[int, set[int]] = {}

    async def ask_node(node: StorageNode) -> None:
        with suppress(FedvaultError):
            listing = await list_shards(pool, node, blob)
            indexes[node.node_id] = set(listing.indexes)
            if partial_indexes is not None:
                partial_indexes[node.node_id] = set(listing.partial_indexes)
            if listing.is_full and full_nodes is not None:
                full_nodes.add(node.node_id)

    await run_until_sufficient(map(ask_node, nodes), lambda: is_sufficient(indexes))
    return indexes


async def is_blob_lost(pool: ConnectionPool, config: Config, blob: Blob, holders: Sequence[int]) -> bool:
    """Return whether too many `holders` deny their shard, or are silent and declared lost."""
    nodes = [config.nodes[node_id] for node_id in holders]
    stored = await find_stored_shards(pool, nodes, blob, lambda _: False)
    lost_count = sum(
        index not in stored[node.node_id] if node.node_id in stored else node.state == "lost"
        for index, node in enumerate(nodes)
    )
    return lost_count > blob.header.code.parity_shards


async def confirm_shards(
    pool: ConnectionPool,
    config: Config,
    blob: Blob,
    holders: Sequence[int],
    send: Callable[[StorageNode, int], Awaitable[object]],
    verifier: Verifier | None = None,
) -> int:
    """Return how many `holders` of a certified blob have their shard, after `send` to each that lacks it.

    Repair covers only certified shards, so only an answer after the commit shows that none was lost before.
    With `data_shards` confirmations, repair restores the shards of the other holders. `verifier` advances if
    a holder proves that its epoch has ended.
    """
    confirmed, missing = set[int](), set[int]()

    async def confirm_shard(shard_index: int, node: StorageNode) -> None:
        with suppress(FedvaultError):
            if shard_index not in (await list_shards(pool, node, blob, verifier)).indexes:
                missing.add(shard_index)
                await send(node, shard_index)
            confirmed.add(shard_index)

    await run_until_sufficient(
        (
            confirm_shard(index, config.nodes[item])
            for index, item in enumerate(holders)
            if item in config.nodes
        ),
        lambda: len(confirmed) >= blob.header.code.data_shards,
        lambda: GRACE_SECONDS + len(missing) * Geometry(blob.header).shard_bytes / RESEND_BYTES_PER_SECOND,
    )
    return len(confirmed)
