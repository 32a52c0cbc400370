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

MapFunction = Callable[[Callable[[Any], Any], Iterable[Any]], Iterable[Any]]


class _CancelledKernelError(Exception):
    pass


class KernelThreads:
    """A pool whose threads last as long as the session, so that they keep their scratch arrays."""

    def __init__(self) -> None:
        self._executor = FallbackExecutor(min(count_usable_cores(), MAX_THREAD_COUNT), "fedvault-kernel")

    def map_items(self, function: Callable[[Any], T], items: Iterable[Any]) -> Iterable[T]:
        return self._executor.map(function, items)

    async def run_kernel(self, kernel: Callable[[MapFunction], T], *, is_parallel: bool) -> T:
        """Call `kernel` with a `map` that starts no further item after a cancellation.

        Threads gain nothing if the library calls take under about 50 us, as in the coding of a small slice.
        """
        is_cancelled = threading.Event()

        def map_items(function: Callable[[Any], Any], items: Iterable[Any]) -> Iterable[Any]:
            def process_item(item: Any) -> Any:
                if is_cancelled.is_set():
                    raise _CancelledKernelError
                return function(item)

            return (self.map_items if is_parallel else map)(process_item, items)

        try:
            return await asyncio.to_thread(kernel, map_items)
        finally:
            is_cancelled.set()

    def close(self) -> None:
        self._executor.shutdown(wait=False)
