"""How much a node's repairs read at a time, and the buffers for it.

Reads in flight cannot be recalled when a round begins. Their size follows their latency, so the queues that
repair builds on disks and links drain in a fraction of a second on any hardware (journal/32).
"""

import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from fedvault.runtime.buffers import HUGE_PAGE_BYTES, MIN_POOLED_BYTES, BufferPool
from fedvault.runtime.tasks import ConditionWaiters
from fedvault.services.storage.shard_files import BLOCK_BYTES

# Bytes from each source. Smaller reads cost a fifth more CPU time.
MIN_WINDOW_BYTES = 2**19
# With its alignment to blocks, it fits one huge page on the source.
MAX_WINDOW_BYTES = 2**21 - 2 * BLOCK_BYTES
MAX_CONCURRENT_READERS = 2
TARGET_SECONDS = 0.15
# The nine remote reads of one window can double or halve the next.
STEP_FACTOR = 2 ** (1 / 9)
IDLE_RESET_SECONDS = 2.0


class WindowBuffers(BufferPool):
    """Buffers for repair reads. In the node's main pool they would evict those of the next round.

    There are two capacities, for one source and for all of them, so that a window of any size reuses one.
    Only the pages that have been used are resident.
    """

    def __init__(self, source_count: int) -> None:
        self._window_capacity = source_count * HUGE_PAGE_BYTES
        # The node's own windows, and one more for serving other repairers.
        super().__init__((MAX_CONCURRENT_READERS + 1) * self._window_capacity)

    def allocate(self, size: int) -> memoryview:
        if size < MIN_WINDOW_BYTES // 4:
            return super().allocate(size)
        capacity = self._window_capacity if size > HUGE_PAGE_BYTES else MIN_POOLED_BYTES
        return super().allocate(max(size, capacity))[:size]


class ReadWindow:
    """Converges where the median read takes TARGET_SECONDS, so a few slow sources cannot shrink it."""

    def __init__(self, read_clock: Callable[[], float] = time.monotonic) -> None:
        self._read_clock = read_clock
        self._byte_count: float = MIN_WINDOW_BYTES
        self._last_read_time = float("-inf")
        self._reader_count = 0
        self._waiters = ConditionWaiters()

    def _get_byte_count(self) -> float:
        """The size from before a pause says nothing about the load after it."""
        is_recent = self._read_clock() - self._last_read_time < IDLE_RESET_SECONDS
        return self._byte_count if is_recent else MIN_WINDOW_BYTES

    def record_read(self, seconds: float) -> None:
        factor = STEP_FACTOR if seconds < TARGET_SECONDS else 1 / STEP_FACTOR
        self._byte_count = min(max(self._get_byte_count() * factor, MIN_WINDOW_BYTES), MAX_WINDOW_BYTES)
        self._last_read_time = self._read_clock()
        self._waiters.notify()

    def get_chunk_count(self, chunk_bytes: int) -> int:
        """Return the number of chunks to read from each source next."""
        return max(1, int(self._get_byte_count() // chunk_bytes))

    def _has_free_slot(self) -> bool:
        is_full_size = self._get_byte_count() >= MAX_WINDOW_BYTES
        return self._reader_count < (MAX_CONCURRENT_READERS if is_full_size else 1)

    @asynccontextmanager
    async def hold_reader_slot(self) -> AsyncIterator[None]:
        """Admit one blob's reads at a time, and a second blob's once the window cannot grow."""
        while not self._has_free_slot():
            await self._waiters.wait_until(self._has_free_slot, None)
        self._reader_count += 1
        try:
            yield
        finally:
            self._reader_count -= 1
            self._waiters.notify()
