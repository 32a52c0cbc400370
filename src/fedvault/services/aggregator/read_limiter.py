"""Bounds the reads that share an aggregator's link.

Without a bound, over a hundred flows overflow the link's queue: a quarter of the bytes are sent twice, and
the other traffic of the host stalls (journal/81).
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

MAX_BYTES_IN_FLIGHT = 128 * 10**6
# A read that takes longer stops counting, so that silent holders do not leave the link idle.
STALL_SECONDS = 2.0
STALL_BYTES_PER_SECOND = 60e6


class ReadLimiter:
    def __init__(self, update_bytes: int) -> None:
        self._permits = asyncio.Semaphore(max(2, MAX_BYTES_IN_FLIGHT // update_bytes))
        self._stall_seconds = STALL_SECONDS + update_bytes / STALL_BYTES_PER_SECOND

    @asynccontextmanager
    async def reserve_permit(self) -> AsyncIterator[None]:
        await self._permits.acquire()
        is_released = False

        def release_permit() -> None:
            nonlocal is_released
            if not is_released:
                is_released = True
                self._permits.release()

        timer = asyncio.get_running_loop().call_later(self._stall_seconds, release_permit)
        try:
            yield
        finally:
            timer.cancel()
            release_permit()
