"""The transfer of one shard to one storage node: in one request, or in pieces that the node keeps."""

from collections.abc import Awaitable, Callable
from contextlib import suppress
from itertools import compress, groupby

from fedvault.errors import RefusedError, UnavailableError
from fedvault.formats.blobs import Receipt
from fedvault.formats.config import Endpoint
from fedvault.formats.encoding import Buffer
from fedvault.formats.requests import StoreShard
from fedvault.formats.storage_requests import (
    MAX_SHARD_BODY_BYTES,
    StoreRepairedShard,
    StoreShardPiece,
    get_upload_claim,
)
from fedvault.network.pool import ConnectionPool
from fedvault.remote.node_probes import MIN_DISK_BYTES_PER_SECOND
from fedvault.remote.transfers import MIN_HOLDER_BYTES_PER_SECOND, compute_transfer_timeout
from fedvault.runtime.tasks import gather_all
from fedvault.shards.geometry import Geometry

PIECES_IN_FLIGHT = 4
PIECE_BYTES = MAX_SHARD_BODY_BYTES // PIECES_IN_FLIGHT


async def open_upload(
    pool: ConnectionPool, endpoint: Endpoint, request: StoreShard | StoreRepairedShard
) -> Receipt | set[int]:
    """Return the node's unverified receipt, or else the stripes that it lacks; raise FedvaultError."""
    geometry = Geometry(get_upload_claim(request).blob.header)
    timeout = (
        compute_transfer_timeout(geometry.table_bytes) + geometry.shard_bytes / MIN_DISK_BYTES_PER_SECOND
    )
    reply: Receipt | bytes = await pool.call(
        endpoint, request, Receipt | bytes, timeout=timeout, is_idempotent=True
    )
    return reply if isinstance(reply, Receipt) else set(compress(geometry.stripes, reply))


async def upload_shard(
    pool: ConnectionPool,
    endpoint: Endpoint,
    request: StoreShard | StoreRepairedShard,
    read_range: Callable[[int, int], Awaitable[Buffer]],
    on_sent: Callable[[], object] | None = None,
    min_byte_rate: float = MIN_HOLDER_BYTES_PER_SECOND,
) -> Receipt:
    """Return the node's unverified receipt; raise FedvaultError. The node's pieces are not sent again.

    `read_range(start, end)` returns those bytes of the shard. They are whole chunks, and the ranges in use
    have at most MAX_SHARD_BODY_BYTES together. `on_sent` is called when the last byte goes to the network.
    A small shard is sent in one request, unless `request.opens_upload`.
    """
    claim = get_upload_claim(request)
    geometry = Geometry(claim.blob.header)
    timeout = compute_transfer_timeout(min(geometry.shard_bytes, MAX_SHARD_BODY_BYTES))
    opens_upload = isinstance(request, StoreShard) and request.opens_upload
    if geometry.shard_bytes <= MAX_SHARD_BODY_BYTES and not opens_upload:
        body = await read_range(0, geometry.shard_bytes)
        return await pool.call(
            endpoint,
            request,
            Receipt,
            body=body,
            on_sent=on_sent,
            timeout=timeout,
            min_byte_rate=min_byte_rate,
            may_omit_body=isinstance(request, StoreShard),
        )
    disk_seconds = geometry.shard_bytes / MIN_DISK_BYTES_PER_SECOND
    receipts: list[Receipt] = []

    async def send_pieces() -> None:
        for stripes in pieces:
            piece_body = await read_range(
                stripes.start * geometry.chunk_bytes, stripes.stop * geometry.chunk_bytes
            )
            is_last = stripes is missing[-1]
            receipt: Receipt | None = await pool.call(
                endpoint,
                StoreShardPiece(claim, stripes.start),
                Receipt | None,
                body=piece_body,
                on_sent=on_sent if is_last else None,
                timeout=timeout + disk_seconds,
                min_byte_rate=min_byte_rate,
            )
            receipts.extend(filter(None, [receipt]))

    if isinstance(reply := await open_upload(pool, endpoint, request), set):
        runs = [[*run] for is_missing, run in groupby(geometry.stripes, reply.__contains__) if is_missing]
        missing = [
            item for run in runs for item in geometry.split_shard(range(run[0], run[-1] + 1), PIECE_BYTES)
        ]
        pieces = iter(missing)
        # The node may end the upload. The next request shows whether it has the shard, or why it refuses.
        with suppress(RefusedError):
            await gather_all(send_pieces() for _ in range(PIECES_IN_FLIGHT))
        reply = receipts[0] if receipts else await open_upload(pool, endpoint, request)
    elif on_sent:
        on_sent()
    if isinstance(reply, set):
        raise UnavailableError(f"{endpoint.address} has lost the pieces of shard_index={claim.shard_index}")
    return reply
