"""Limits the BLAS library of a process that fedvault has not started."""

import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from threadpoolctl import threadpool_limits

_lock, _limits, _user_count = threading.Lock(), ExitStack(), 0


@contextmanager
def limit_blas_threads() -> Iterator[None]:
    """Give each BLAS call of the process one thread, until the last concurrent block ends.

    numpy must be loaded. OpenBLAS's threads spin between calls, and many small products from a thread pool
    then take several times as long.
    """
    global _user_count
    with _lock:
        if not _user_count:
            _limits.enter_context(threadpool_limits(1, "blas"))
        _user_count += 1
    try:
        yield
    finally:
        with _lock:
            _user_count -= 1
            if not _user_count:
                _limits.close()
