"""The threads on which a client processes the slices of an update."""

import asyncio
import threading
from collections.abc import Callable, Iterable
from typing import Any, TypeVar

from fedvault.runtime.host_resources import count_usable_cores
from fedvault.runtime.loop import FallbackExecutor

T = TypeVar("T")

# With more threads, the kernels mostly wait for the interpreter lock.
MAX_THREAD_COUNT = 4
# Work beside an upload leaves cores to it, and takes less CPU time on fewer threads (journal/2320).
BACKGROUND_THREAD_COUNT = 2

MapFunction = Callable[[Callable[[Any], Any], Iterable[Any]], Iterable[Any]]


class _CancelledKernelError(Exception):
    pass


class KernelThreads:
    """Pools whose threads last as long as the session, so that they keep their scratch arrays."""

    def __init__(self) -> None:
        self._executors = {
            count: FallbackExecutor(min(count_usable_cores(), count), "fedvault-kernel")
            for count in (BACKGROUND_THREAD_COUNT, MAX_THREAD_COUNT)
        }

    def map_items(self, function: Callable[[Any], T], items: Iterable[Any], thread_count: int) -> Iterable[T]:
        return (
            map(function, items) if thread_count == 1 else self._executors[thread_count].map(function, items)
        )

    async def run_kernel(self, kernel: Callable[[MapFunction], T], thread_count: int) -> T:
        """Call `kernel` with a `map` that starts no further item after a cancellation.

        Threads gain nothing if the library calls take under about 50 us, as in the coding of a small slice.
        """
        is_cancelled = threading.Event()

        def map_items(function: Callable[[Any], Any], items: Iterable[Any]) -> Iterable[Any]:
            def process_item(item: Any) -> Any:
                if is_cancelled.is_set():
                    raise _CancelledKernelError
                return function(item)

            return self.map_items(process_item, items, thread_count)

        try:
            return await asyncio.to_thread(kernel, map_items)
        finally:
            is_cancelled.set()

    def close(self) -> None:
        for executor in self._executors.values():
            executor.shutdown(wait=False)
