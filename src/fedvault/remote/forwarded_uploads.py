"""An upload that crosses the sender's link once: storage nodes compute the parity, and forward all chunks.

The forwarders are not trusted. The holders verify every chunk against the sender's hash table, and sign their
receipts to the sender, which then sends directly whatever they lack.
"""

import asyncio
import math
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine, Mapping, Sequence
from contextlib import suppress
from functools import partial
from itertools import groupby
from typing import Any

from msgspec.structs import replace

from fedvault.errors import FedvaultError, UnavailableError
from fedvault.formats.blobs import Receipt
from fedvault.formats.config import Endpoint, StorageNode
from fedvault.formats.encoding import Buffer
from fedvault.formats.requests import StoreShard
from fedvault.formats.storage_requests import FailedIndexes, ForwardStripes
from fedvault.remote.shard_uploads import PIECE_BYTES, open_upload
from fedvault.remote.stored_shards import GRACE_SECONDS, run_until_sufficient
from fedvault.remote.transfers import MIN_HOLDER_BYTES_PER_SECOND, Transfers, compute_transfer_timeout
from fedvault.remote.windows import transfer_windows
from fedvault.runtime.tasks import cancel_tasks
from fedvault.shards.geometry import Geometry
from fedvault.transfers.scheduler import Job, Source

# Each forwarder connects to every holder.
FORWARDER_COUNT = 4
# A window's reply also waits for the holders, so the other windows must fill the link meanwhile.
WINDOWS_IN_FLIGHT, FORWARDING_SECONDS = 24, 1.0
# Below this rate, each forwarder has one window. More would delay the sessions' echoes, which ends them.
MIN_PIPELINED_BYTE_RATE = 1e6
SPARE_FORWARDER_COST = WINDOWS_IN_FLIGHT + 1
# A forwarder that has failed or was overtaken comes last for this long, which doubles each time.
PENALTY_SECONDS = 5.0
# The same, if it has also answered no other window during the overtaken one.
STALL_PENALTY_SECONDS = 30.0
# For each shard. A forwarder's report of a failed holder may be a lie, and each opening sends the table.
MAX_OPENING_COUNT = 4


class ForwardedUpload:
    """The upload of `request`, with any shard index, to `holders` by shard index.

    `replace_holder(shard_index)` may put another node into `holders`, and returns whether it has.
    `read_range(shard_index, start, end)` returns those bytes of a shard.
    The stripes are sent from `first_stripe` to the end, and then from 0. `on_forwarded` gets each window that
    a forwarder has confirmed, with its holders.
    """

    def __init__(
        self,
        transfers: Transfers,
        request: StoreShard,
        holders: Mapping[int, StorageNode],
        replace_holder: Callable[[int], bool],
        read_range: Callable[[int, int, int], Awaitable[Buffer]],
        first_stripe: int = 0,
        on_forwarded: Callable[[range, Mapping[int, StorageNode]], None] = lambda stripes, holders: None,
    ) -> None:
        self._transfers, self._request, self._read_range = transfers, request, read_range
        self._holders, self._replace_holder = holders, replace_holder
        self._first_stripe, self._on_forwarded = first_stripe, on_forwarded
        self._blob = request.authorization.statement.blob
        self._geometry = Geometry(self._blob.header)
        # By shard index: the receipts, the other holders' missing stripes, and the holders that get chunks.
        self._receipts: dict[int, Receipt] = {}
        self._missing: dict[int, set[int]] = {}
        self._recipients = dict(holders)
        self._openings: dict[int, asyncio.Task[None]] = {}
        self._opening_counts = Counter[int]()
        # The tasks that end with `run`.
        self._tasks: list[asyncio.Task[None]] = []
        self._sent_windows: set[range] = set()
        self._costs: dict[Endpoint, float] = {}
        self._failure_counts = Counter[Endpoint]()
        self._penalty_end_times: dict[Endpoint, float] = {}
        # By forwarder: its latest reply, and when it was last found stalled.
        self._reply_times: dict[Endpoint, float] = {}
        self._stall_times: dict[Endpoint, float] = {}

    async def _ask_holder(self, index: int) -> None:
        request = replace(self._request, shard_index=index, opens_upload=True)
        reply = await open_upload(self._transfers.pool, self._holders[index].endpoint, request)
        if isinstance(reply, Receipt):
            self._receipts[index] = reply
            self._recipients.pop(index, None)
        else:
            self._missing[index] = reply

    async def _open_shard(self, index: int, is_holder_lost: bool = False) -> None:
        """Open the upload on the shard's holder, or on its replacements. A refusal is not the holder's."""
        while self._opening_counts[index] < MAX_OPENING_COUNT:
            if is_holder_lost:
                self._transfers.record_failure(self._holders[index].endpoint)
                self._missing.pop(index, None)
                if not self._replace_holder(index):
                    break
                self._recipients[index] = self._holders[index]
            self._opening_counts[index] += 1
            try:
                return await self._ask_holder(index)
            except FedvaultError as error:
                if not (is_holder_lost := isinstance(error, UnavailableError)):
                    break
        if index not in self._missing:
            self._recipients.pop(index, None)

    def _start_opening(self, index: int, opening: Coroutine[Any, Any, None]) -> None:
        self._openings[index] = asyncio.create_task(opening)
        self._tasks.append(self._openings[index])

    async def _open_uploads(self) -> None:
        """Return once the windows can start. A holder that is silent until then is replaced beside them."""
        loop, indexes = asyncio.get_running_loop(), list(self._holders)
        start_time = loop.time()
        for index in indexes:
            self._start_opening(index, self._open_shard(index))
        pending = set(self._tasks)
        while pending and len(self._missing) + len(self._receipts) < self._geometry.data_shards:
            _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        if pending:
            # On a slow link, the remaining tables can take as long as the first ones.
            seconds = (loop.time() - start_time) * len(pending) / max(len(indexes) - len(pending), 1)
            await asyncio.wait(pending, timeout=GRACE_SECONDS + seconds)
        for index in indexes:
            if self._openings[index].cancel():
                self._start_opening(index, self._open_shard(index, is_holder_lost=True))

    async def _collect_receipts(self) -> None:
        async def ask_holder(index: int) -> None:
            with suppress(FedvaultError):
                await self._ask_holder(index)

        self._missing.clear()
        await run_until_sufficient(
            map(ask_holder, list(self._recipients)),
            lambda: len(self._missing) + len(self._receipts) >= self._geometry.data_shards,
        )

    def _add_penalty(self, peer: Endpoint, seconds: float, now: float) -> None:
        """A forwarder's concurrent windows count as one failure."""
        end_time = self._penalty_end_times.get(peer, now)
        self._failure_counts[peer] += now >= end_time
        self._penalty_end_times[peer] = max(end_time, now + seconds * 2 ** (self._failure_counts[peer] - 1))

    def _record_stalls(self, address: str, start_time: float, now: float) -> None:
        """The nodes on one port belong to one member, so each that was silent since `start_time` counts."""
        for peer in self._costs:
            if peer.address == address and self._reply_times.get(peer, -math.inf) < start_time:
                self._add_penalty(peer, STALL_PENALTY_SECONDS, now)
                self._stall_times[peer] = now

    async def _send_window(self, stripes: range, body: bytes, is_last: bool, source: Source) -> None:
        peer, recipients = source.peer, dict(self._recipients)
        holders = tuple(
            recipients[index].node_id if index in recipients else None
            for index in range(self._geometry.shard_count)
        )
        start_time = (loop := asyncio.get_running_loop()).time()
        is_hedge = stripes in self._sent_windows
        self._sent_windows.add(stripes)
        try:
            failed_indexes = await self._transfers.pool.call(
                peer,
                ForwardStripes(self._blob, holders, stripes.start, is_last),
                FailedIndexes,
                body=body,
                timeout=compute_transfer_timeout(0),
                min_byte_rate=MIN_HOLDER_BYTES_PER_SECOND,
            )
        except BaseException as error:
            self._add_penalty(peer, PENALTY_SECONDS, loop.time())
            # A hedge has overtaken the window. A cancelled hedge is no evidence against its forwarder.
            if isinstance(error, asyncio.CancelledError) and not is_hedge:
                self._record_stalls(peer.address, start_time, loop.time())
            raise
        self._reply_times[peer] = loop.time()
        # A holder that has restarted needs the table again, and one that is down needs a replacement.
        for index in set(failed_indexes) & recipients.keys():
            if recipients[index] is self._recipients.get(index) and self._openings[index].done():
                self._start_opening(index, self._open_shard(index))

    def _list_forwarders(self, job: Job) -> list[Source]:
        now = asyncio.get_running_loop().time()
        return [
            Source(0, peer, SPARE_FORWARDER_COST**2 if now < self._penalty_end_times.get(peer, 0) else cost)
            for peer, cost in self._costs.items()
            if all(peer != item.peer for item in job.tried)
        ]

    def _plan_windows(self) -> list[range]:
        geometry, windows = self._geometry, list[range]()

        def is_forwarded(stripe: int) -> bool:
            """Fewer chunks are sent directly with fewer bytes."""
            missing = (self._missing.get(index, geometry.stripes) for index in self._recipients)
            return sum(stripe in stripes for stripes in missing) > geometry.data_shards

        for stripes in (geometry.stripes[self._first_stripe :], geometry.stripes[: self._first_stripe]):
            for run in [[*run] for is_selected, run in groupby(stripes, is_forwarded) if is_selected]:
                windows += geometry.split_shard(
                    range(run[0], run[-1] + 1), PIECE_BYTES // geometry.data_shards
                )
        return windows

    async def _forward_windows(self, windows: list[range]) -> None:
        geometry, loop = self._geometry, asyncio.get_running_loop()
        slots, start_time = asyncio.Semaphore(FORWARDER_COUNT), loop.time()
        completed_bytes = 0

        async def send_window(stripes: range) -> None:
            nonlocal completed_bytes
            async with slots:
                await forward_window(stripes)
            completed_bytes += len(stripes) * geometry.plaintext_stripe_bytes
            if completed_bytes > MIN_PIPELINED_BYTE_RATE * (loop.time() - start_time):
                slots.release()

        async def forward_window(stripes: range) -> None:
            start, end = stripes.start * geometry.chunk_bytes, stripes.stop * geometry.chunk_bytes
            body = b"".join(
                [await self._read_range(index, start, end) for index in range(geometry.data_shards)]
            )
            job = Job(1, len(body), self._list_forwarders, wait_seconds=FORWARDING_SECONDS)
            # The scheduler would hedge a stalled forwarder's windows singly, with doubling deadlines.
            job.is_withdrawn = lambda source: (
                job.running[source].start_time < self._stall_times.get(source.peer, -math.inf)
            )
            send = partial(self._send_window, stripes, body, stripes.stop == windows[-1].stop)
            await self._transfers.fetch_one(job, send)
            self._on_forwarded(stripes, self._holders)

        with suppress(FedvaultError):
            await transfer_windows(windows, geometry.plaintext_stripe_bytes, WINDOWS_IN_FLIGHT, send_window)

    async def run(self, preferred_forwarders: Sequence[Endpoint] = ()) -> dict[int, Receipt]:
        """Return the unverified receipts by shard index. A failure only leaves more to be sent directly."""
        try:
            await self._open_uploads()
            holders = (self._holders[index].endpoint for index in sorted(self._missing))
            count = min(len(preferred_forwarders) or FORWARDER_COUNT, FORWARDER_COUNT)
            for rank, peer in enumerate(dict.fromkeys((*preferred_forwarders, *holders))):
                # The other nodes of a gateway's member are the first spares.
                is_preferred = rank < len(preferred_forwarders)
                self._costs[peer] = 1 if rank < count else SPARE_FORWARDER_COST - is_preferred
            if windows := self._plan_windows():
                await self._forward_windows(windows)
        finally:
            await cancel_tasks(self._tasks)
        if windows:
            await self._collect_receipts()
        return self._receipts
