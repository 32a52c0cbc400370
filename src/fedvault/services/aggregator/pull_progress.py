"""Whether the holders' pulls of a model's shards advance, which only the holders can see."""

import asyncio
import math
from collections.abc import Coroutine
from contextlib import suppress
from typing import Any

from fedvault.errors import FedvaultError
from fedvault.formats.blobs import Blob, Receipt
from fedvault.formats.config import Endpoint
from fedvault.formats.requests import GetStatus, Status
from fedvault.network.call_progress import MIN_BYTES_PER_SECOND
from fedvault.network.client_connection import create_timeout_error
from fedvault.network.pool import ConnectionPool
from fedvault.remote.node_probes import PROBE_TIMEOUT_SECONDS
from fedvault.remote.transfers import compute_transfer_timeout
from fedvault.runtime.tasks import start_tasks, wait_for_first
from fedvault.shards.geometry import Geometry
from fedvault.transfers.scheduler import Direction, Source

POLL_SECONDS = 1.0
# On a full link, TCP pauses a connection for seconds.
STALL_SECONDS = 10.0
# Every trainer waits for the slowest holder, and a substitute needs about 0.3 s (journal/2562).
MODEL_PULLS = Direction(is_outbound=True, slack_seconds=0.2)
# A holder that is later than the median by less than its shard's transfer at this rate beats a substitute.
SUBSTITUTE_BYTES_PER_SECOND = 60e6


class PullProgress:
    """The pulls of one blob. `timeout` bounds one whose holder only claims to advance."""

    def __init__(self, pool: ConnectionPool, blob: Blob) -> None:
        self._pool, self._geometry = pool, Geometry(blob.header)
        self._stall_timeout = compute_transfer_timeout(self._geometry.shard_bytes)
        self.timeout = self._stall_timeout + self._geometry.shard_bytes / MIN_BYTES_PER_SECOND
        # By holder: when it has last received bytes, or was asked.
        self._progress_times: dict[Endpoint, float] = {}
        self._stored_indexes: set[int] = set()
        # Until when a pull that advances is excused.
        self._hedge_time = math.inf

    def is_excused(self, source: Source) -> bool:
        """While most pulls are unfinished, the aggregators' links limit them, and a duplicate only slows all.

        The tolerated liars hold at most `parity_shards`, so the others end that time with `data_shards`.
        """
        progress_time = self._progress_times.get(source.peer, -math.inf)
        return asyncio.get_running_loop().time() < min(self._hedge_time, progress_time + STALL_SECONDS)

    async def _poll_holder(self, holder: Endpoint) -> None:
        previous_bytes = 0.0
        while True:
            await asyncio.sleep(POLL_SECONDS)
            with suppress(FedvaultError):
                status = await self._pool.call(holder, GetStatus(), Status, timeout=PROBE_TIMEOUT_SECONDS)
                if (byte_count := status.gauges.get("received_bytes_total", 0.0)) > previous_bytes:
                    self._progress_times[holder] = asyncio.get_running_loop().time()
                previous_bytes = byte_count

    async def _fail_when_stalled(self, holder: Endpoint) -> Receipt:
        loop = asyncio.get_running_loop()
        async with start_tasks(self._poll_holder(holder)):
            while (seconds := self._progress_times[holder] + self._stall_timeout - loop.time()) > 1e-3:
                await asyncio.sleep(seconds)
        raise create_timeout_error(holder.address, self._stall_timeout)

    async def watch_pull(
        self, holder: Endpoint, shard_index: int, pull: Coroutine[Any, Any, Receipt]
    ) -> Receipt:
        """Return the result of `pull`; raise UnavailableError once `holder` has long received nothing."""
        loop, geometry = asyncio.get_running_loop(), self._geometry
        self._progress_times[holder] = loop.time()
        receipt = await wait_for_first(pull, self._fail_when_stalled(holder))
        self._stored_indexes.add(shard_index)
        if len(self._stored_indexes) >= min(geometry.shard_count / 2, geometry.data_shards):
            hedge_time = loop.time() + geometry.shard_bytes / SUBSTITUTE_BYTES_PER_SECOND
            self._hedge_time = min(self._hedge_time, hedge_time)
        return receipt
