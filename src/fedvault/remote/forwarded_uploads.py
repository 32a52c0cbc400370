"""An upload that crosses the sender's link once: storage nodes compute the parity, and forward all chunks.

The forwarders are not trusted. The holders verify every chunk against the sender's hash table, and sign their
receipts to the sender, which then sends directly whatever they lack.
"""

from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from itertools import groupby, starmap

from msgspec.structs import replace

from fedvault.errors import FedvaultError
from fedvault.formats.blobs import Receipt
from fedvault.formats.config import Endpoint, StorageNode
from fedvault.formats.encoding import Buffer
from fedvault.formats.requests import StoreShard
from fedvault.formats.storage_requests import ForwardStripes
from fedvault.remote.shard_uploads import PIECE_BYTES, open_upload
from fedvault.remote.stored_shards import run_until_sufficient
from fedvault.remote.transfers import MIN_HOLDER_BYTES_PER_SECOND, Transfers, compute_transfer_timeout
from fedvault.remote.windows import transfer_windows
from fedvault.shards.geometry import Geometry
from fedvault.transfers.scheduler import Job, Source

# Each forwarder connects to every holder.
FORWARDER_COUNT, WINDOWS_IN_FLIGHT = 4, 6
SPARE_FORWARDER_COST = WINDOWS_IN_FLIGHT + 1
# A window's reply also waits for the holders.
FORWARDING_SECONDS = 1.0


class ForwardedUpload:
    """The upload of `request`, with any shard index, to `holders` by shard index.

    `read_range(shard_index, start, end)` returns those bytes of a shard.
    """

    def __init__(
        self,
        transfers: Transfers,
        request: StoreShard,
        holders: Mapping[int, StorageNode],
        read_range: Callable[[int, int, int], Awaitable[Buffer]],
    ) -> None:
        self._transfers, self._request, self._read_range = transfers, request, read_range
        self._blob, self._holders = request.authorization.statement.blob, dict(holders)
        self._geometry = Geometry(self._blob.header)
        self._receipts: dict[int, Receipt] = {}
        self._costs: dict[Endpoint, float] = {}

    async def _open_uploads(self) -> dict[int, set[int]]:
        """Collect receipts, and return the missing stripes of each other holder that answers in time."""
        missing: dict[int, set[int]] = {}

        async def ask_holder(index: int, node: StorageNode) -> None:
            with suppress(FedvaultError):
                request = replace(self._request, shard_index=index, opens_upload=True)
                if isinstance(
                    reply := await open_upload(self._transfers.pool, node.endpoint, request), Receipt
                ):
                    self._receipts[index] = reply
                else:
                    missing[index] = reply

        await run_until_sufficient(
            starmap(ask_holder, self._holders.items()),
            lambda: len(missing) + len(self._receipts) >= self._geometry.data_shards,
        )
        self._holders = {index: node for index, node in self._holders.items() if index in missing}
        return missing

    async def _send_window(self, stripes: range, body: bytes, source: Source) -> None:
        indexes = range(self._geometry.shard_count)
        holders = tuple(self._holders[index].node_id if index in self._holders else None for index in indexes)
        try:
            await self._transfers.pool.call(
                source.peer,
                ForwardStripes(self._blob, holders, stripes.start),
                None,
                body=body,
                timeout=compute_transfer_timeout(0),
                min_byte_rate=MIN_HOLDER_BYTES_PER_SECOND,
            )
        except BaseException:
            # It has failed, or another has overtaken it.
            self._costs[source.peer] = SPARE_FORWARDER_COST**2
            raise
        self._costs[source.peer] = 1

    def _list_forwarders(self, job: Job) -> list[Source]:
        return [
            Source(0, peer, cost)
            for peer, cost in self._costs.items()
            if all(peer != item.peer for item in job.tried)
        ]

    async def run(self, preferred_forwarders: Sequence[Endpoint] = ()) -> dict[int, Receipt]:
        """Return the unverified receipts by shard index. A failure only leaves more to be sent directly."""
        geometry, missing = self._geometry, await self._open_uploads()
        peers = [*dict.fromkeys((*preferred_forwarders, *(node.endpoint for node in self._holders.values())))]
        count = min(len(preferred_forwarders) or FORWARDER_COUNT, FORWARDER_COUNT)
        self._costs = {peer: 1 if index < count else SPARE_FORWARDER_COST for index, peer in enumerate(peers)}

        def is_forwarded(stripe: int) -> bool:
            """Fewer chunks are sent directly with fewer bytes."""
            return sum(stripe in stripes for stripes in missing.values()) > geometry.data_shards

        runs = [[*run] for is_selected, run in groupby(geometry.stripes, is_forwarded) if is_selected]
        max_bytes = PIECE_BYTES // geometry.data_shards
        windows = (
            item for run in runs for item in geometry.split_shard(range(run[0], run[-1] + 1), max_bytes)
        )

        async def send_window(stripes: range) -> None:
            start, end = stripes.start * geometry.chunk_bytes, stripes.stop * geometry.chunk_bytes
            body = b"".join(
                [await self._read_range(index, start, end) for index in range(geometry.data_shards)]
            )
            job = Job(1, len(body), self._list_forwarders, wait_seconds=FORWARDING_SECONDS)
            await self._transfers.fetch_one(job, partial(self._send_window, stripes, body))

        if runs:
            with suppress(FedvaultError):
                await transfer_windows(
                    windows, geometry.plaintext_stripe_bytes, WINDOWS_IN_FLIGHT, send_window
                )
            await self._open_uploads()
        return self._receipts
