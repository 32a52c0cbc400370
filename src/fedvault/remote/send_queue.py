"""The order in which one upload's shards use the sender's link (journal/38).

All shards at once overflow the link's queue, and the distant ones lose against the near ones and finish
alone on an idle link. So a few are sent at a time, and the longest round trips start first.
"""

import asyncio
from collections.abc import Callable

from fedvault.formats.blobs import Receipt
from fedvault.formats.config import Endpoint
from fedvault.formats.requests import StoreShard
from fedvault.network.pool import ConnectionPool
from fedvault.remote.shard_writer import send_shard

MAX_CONCURRENT_SENDS = 5
# A send that takes longer stops counting, so that a silent node or a slow start does not leave the link idle.
STALL_SECONDS = 0.4
# Smaller shards together fit the link's queue, and waiting would only add round trips.
MIN_QUEUED_BYTES = 2**20


class SendQueue:
    def __init__(self, pool: ConnectionPool) -> None:
        self._pool = pool
        # Each send is an event that is set when it may start. The values are round-trip times.
        self._waiting: dict[asyncio.Event, float] = {}
        self._active: dict[asyncio.Event, asyncio.TimerHandle] = {}

    def _start_sends(self) -> None:
        while self._waiting and len(self._active) < MAX_CONCURRENT_SENDS:
            turn = max(self._waiting, key=self._waiting.__getitem__)
            del self._waiting[turn]
            self._active[turn] = asyncio.get_running_loop().call_later(STALL_SECONDS, self._end_turn, turn)
            turn.set()

    def _end_turn(self, turn: asyncio.Event) -> None:
        self._waiting.pop(turn, None)
        if timer := self._active.pop(turn, None):
            timer.cancel()
            self._start_sends()

    async def send_shard(
        self, endpoint: Endpoint, request: StoreShard, shard: memoryview, on_sent: Callable[[], object]
    ) -> Receipt:
        if len(shard) < MIN_QUEUED_BYTES:
            return await send_shard(self._pool, endpoint, request, shard, on_sent)
        turn = asyncio.Event()

        def handle_sent() -> None:
            self._end_turn(turn)
            on_sent()

        self._waiting[turn] = await self._pool.measure_round_trip(endpoint)
        try:
            # The upload's other sends start in the same iteration of the event loop, and are ranked with it.
            asyncio.get_running_loop().call_soon(self._start_sends)
            await turn.wait()
            return await send_shard(self._pool, endpoint, request, shard, handle_sent)
        finally:
            self._end_turn(turn)
