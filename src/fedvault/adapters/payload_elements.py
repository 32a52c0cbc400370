"""The elements of a payload that may be in a file, in ranges and in another dtype."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np

from fedvault.adapters.payload import Array, PayloadBytes, PayloadLayout
from fedvault.adapters.payload_reader import PayloadReader
from fedvault.formats.spec import AdapterSpec

# A block and its temporary arrays fit in the CPU cache.
BLOCK_ELEMENTS = 2**17


class PayloadElements:
    """The flat elements of `payload`, which matches `layout`. A slice is a view if it is in memory."""

    def __init__(self, layout: PayloadLayout, payload: PayloadBytes) -> None:
        self.layout, self._payload = layout, payload

    def __len__(self) -> int:
        return self.layout.element_count

    def __getitem__(self, indexes: slice, /) -> Array:
        header_bytes, dtype = len(self.layout.header), self.layout.dtype
        start, stop = (header_bytes + index * dtype.itemsize for index in indexes.indices(len(self))[:2])
        return np.frombuffer(self._payload[start:stop], dtype)

    def iterate_blocks(self, start: int = 0, end: int | None = None) -> Iterator[Array]:
        end = len(self) if end is None else end
        return (self[first : min(first + BLOCK_ELEMENTS, end)] for first in range(start, end, BLOCK_ELEMENTS))


@dataclass(frozen=True, slots=True)
class _PayloadTensor:
    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    elements: PayloadElements
    offset: int
    location: str = "update"

    def read_elements(self, start: int, target: Array) -> None:
        target[:] = self.elements[self.offset + start : self.offset + start + len(target)]


def convert_payload(spec: AdapterSpec, payload: PayloadBytes, dtype: str) -> PayloadReader:
    """Return a payload of `spec` in `dtype`. A read raises InvalidInputError if its conversion is lossy."""
    elements = PayloadElements(layout := PayloadLayout(spec), payload)
    sources = {
        name: _PayloadTensor(shape, layout.dtype, elements, start) for name, shape, start, _ in layout.ranges
    }
    return PayloadReader(sources, PayloadLayout(spec, dtype), {})
