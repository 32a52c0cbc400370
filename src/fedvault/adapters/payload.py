"""The canonical payload: a safetensors file with sorted names, one dtype and no metadata."""

import math
import os
import weakref
from collections.abc import Iterator
from functools import lru_cache
from pathlib import Path
from typing import Any, Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray

from fedvault.errors import InvalidInputError
from fedvault.formats.blobs import PayloadShape
from fedvault.formats.encoding import Buffer
from fedvault.formats.spec import (
    DATA_ALIGNMENT,
    ELEMENT_BYTES,
    SAFETENSORS_DTYPES,
    AdapterSpec,
    build_payload_header,
)

Array: TypeAlias = NDArray[Any]
TensorRange: TypeAlias = tuple[str, tuple[int, ...], int, int]

PART_BYTES = 2**22


def get_dtype(name: str) -> np.dtype[Any]:
    """Return the little-endian dtype for a key of FILE_DTYPES."""
    if name == "bfloat16":
        # This import takes over 0.5 s, so only bfloat16 data pays for it.
        import ml_dtypes

        dtype: np.dtype[Any] = np.dtype(ml_dtypes.bfloat16)
        return dtype
    return np.dtype(name).newbyteorder("<")


def allocate_buffer(length: int) -> memoryview:
    """Return an uninitialized writable buffer that starts at a multiple of DATA_ALIGNMENT."""
    buffer = np.empty(length + DATA_ALIGNMENT, np.uint8)
    start = -buffer.ctypes.data % DATA_ALIGNMENT
    return buffer[start : start + length].data


class PayloadBytes(Protocol):
    """A payload that is read in ranges: a buffer, a PayloadFile or a PayloadReader."""

    def __len__(self) -> int: ...

    def __getitem__(self, offsets: slice, /) -> Buffer: ...


def iterate_parts(payload: PayloadBytes) -> Iterator[Buffer]:
    return (payload[start : start + PART_BYTES] for start in range(0, len(payload), PART_BYTES))


class PayloadFile:
    """A file that any thread reads in ranges. It stays open as long as this object exists."""

    def __init__(self, path: Path) -> None:
        # Without O_NONBLOCK, opening a FIFO would wait for its writer.
        self.descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
        weakref.finalize(self, os.close, self.descriptor)
        self._status = os.fstat(self.descriptor)

    def __len__(self) -> int:
        return self._status.st_size

    def __getitem__(self, offsets: slice, /) -> memoryview:
        start, stop, _ = offsets.indices(len(self))
        self.read_into(start, output := allocate_buffer(max(stop - start, 0)))
        return output

    def read_into(self, offset: int, output: memoryview) -> None:
        """Fill `output`; raise InvalidInputError if the file has changed since it was opened."""
        while output:
            if (count := os.preadv(self.descriptor, [output], offset)) == 0:
                raise InvalidInputError("the file was truncated while it was read")
            output, offset = output[count:], offset + count
        status = os.fstat(self.descriptor)
        if (status.st_size, status.st_mtime_ns) != (self._status.st_size, self._status.st_mtime_ns):
            raise InvalidInputError("the file changed while it was read. Wait until saving has finished")


@lru_cache(maxsize=8)
def _locate_tensors(spec: AdapterSpec, dtype: str) -> tuple[bytes, tuple[TensorRange, ...]]:
    """Return the header and the ranges. A submission needs them about ten times."""
    ranges, start = [], 0
    for tensor in spec.tensors:
        end = start + math.prod(tensor.shape)
        ranges.append((tensor.name, tensor.shape, start, end))
        start = end
    return build_payload_header(spec, dtype), tuple(ranges)


class PayloadLayout:
    """The header and tensor offsets that every payload of `spec` has. Models use `dtype="float32"`.

    `ranges` has each tensor's name and shape, and the start and end of its elements.
    """

    def __init__(self, spec: AdapterSpec, dtype: str | None = None) -> None:
        dtype = dtype or spec.dtype
        self.dtype = get_dtype(dtype)
        self.header, self.ranges = _locate_tensors(spec, dtype)
        self.element_count = count = self.ranges[-1][3] if self.ranges else 0
        self.shape = PayloadShape(len(self.header), count, ELEMENT_BYTES[SAFETENSORS_DTYPES[dtype]])
        self.length = self.shape.length

    def matches(self, buffer: PayloadBytes) -> bool:
        """Return whether `buffer` has exactly this layout's length and header."""
        return len(buffer) == self.length and bytes(buffer[: len(self.header)]) == self.header

    def create_buffer(self, output: memoryview | None = None) -> memoryview:
        """Return a payload with this header and uninitialized elements: `output`, if its length is exact."""
        buffer = output if output is not None and len(output) == self.length else allocate_buffer(self.length)
        buffer[: len(self.header)] = self.header
        return buffer

    def get_elements(self, buffer: Buffer) -> Array:
        """Return all elements of the payload in `buffer` as one flat view."""
        return np.frombuffer(buffer, self.dtype, self.element_count, len(self.header))

    def get_tensors(self, buffer: Buffer) -> dict[str, Array]:
        """Return a view of each tensor of the payload in `buffer`."""
        elements = self.get_elements(buffer)
        return {name: elements[start:end].reshape(shape) for name, shape, start, end in self.ranges}
