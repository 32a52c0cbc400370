"""Reused arrays of each thread. The page faults of a new array cost as much as one pass over it."""

import threading
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

_ALIGNMENT_BYTES = 64
_thread_state = threading.local()

ScalarT = TypeVar("ScalarT", bound=np.generic)


def get_scratch(name: str, count: int, dtype: type[ScalarT]) -> NDArray[ScalarT]:
    """Return `count` uninitialized values, which the thread's next call with `name` overwrites."""
    buffers, length = vars(_thread_state), count * np.dtype(dtype).itemsize
    if name not in buffers or len(buffers[name]) < length:
        buffer = np.empty(length + _ALIGNMENT_BYTES, np.uint8)
        buffers[name] = buffer[-buffer.ctypes.data % _ALIGNMENT_BYTES :]
    values: NDArray[ScalarT] = buffers[name][:length].view(dtype)
    return values
