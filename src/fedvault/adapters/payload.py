"""The canonical payload: a safetensors file with sorted names, one dtype and no metadata."""

import math
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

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


def get_dtype(name: str) -> np.dtype[Any]:
    """Return the little-endian dtype for a key of SAFETENSORS_DTYPES."""
    if name == "bfloat16":
        # This import takes over 0.5 s, so only bfloat16 data pays for it.
        import ml_dtypes

        dtype: np.dtype[Any] = np.dtype(ml_dtypes.bfloat16)
        return dtype
    return np.dtype({"float16": "<f2", "float32": "<f4", "float64": "<f8"}[name])


def allocate_buffer(length: int) -> memoryview:
    """Return an uninitialized writable buffer that starts at a multiple of DATA_ALIGNMENT."""
    buffer = np.empty(length + DATA_ALIGNMENT, np.uint8)
    start = -buffer.ctypes.data % DATA_ALIGNMENT
    return buffer[start : start + length].data


class PayloadLayout:
    """The header and tensor offsets that every payload of `spec` has. Models use `dtype="float32"`."""

    def __init__(self, spec: AdapterSpec, dtype: str | None = None) -> None:
        dtype = dtype or spec.dtype
        self.dtype = get_dtype(dtype)
        self._tensors: list[tuple[str, tuple[int, ...], int, int]] = []
        start = 0
        for tensor in spec.tensors:
            end = start + math.prod(tensor.shape)
            self._tensors.append((tensor.name, tensor.shape, start, end))
            start = end
        self.header = build_payload_header(spec, dtype)
        self.element_count = start
        self.shape = PayloadShape(len(self.header), start, ELEMENT_BYTES[SAFETENSORS_DTYPES[dtype]])
        self.length = self.shape.length

    def matches(self, buffer: Buffer) -> bool:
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
        return {name: elements[start:end].reshape(shape) for name, shape, start, end in self._tensors}
