"""The elements of a payload that may be in a file, in ranges and in another dtype."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from functools import lru_cache
from typing import Any

import numpy as np

from fedvault.adapters.format_inference import map_statistic_names
from fedvault.adapters.payload import Array, PayloadBytes, PayloadLayout
from fedvault.adapters.payload_reader import PayloadReader
from fedvault.formats.model_formats import get_model_format
from fedvault.formats.spec import AdapterSpec

# A block and its temporary arrays fit in the CPU cache.
BLOCK_ELEMENTS = 2**17
# Different trainings change the statistics alike, so these must not dominate a comparison of two updates.
COMPARED_VARIANCE_EXPONENT = 20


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


def _wrap_payload(layout: PayloadLayout, payload: PayloadBytes) -> dict[str, _PayloadTensor]:
    elements = PayloadElements(layout, payload)
    return {
        name: _PayloadTensor(shape, layout.dtype, elements, start) for name, shape, start, _ in layout.ranges
    }


def locate_statistics(spec: AdapterSpec) -> list[range]:
    """Return the indexes of the elements that are running statistics."""
    model_format = get_model_format(spec)
    names = {*model_format.scale_exponents, *model_format.nonnegative}
    return [range(start, end) for name, _, start, end in PayloadLayout(spec).ranges if name in names]


def convert_payload(spec: AdapterSpec, payload: PayloadBytes, dtype: str) -> PayloadReader:
    """Return a payload of `spec` in `dtype`. A read raises InvalidInputError if its conversion is lossy."""
    return PayloadReader(_wrap_payload(PayloadLayout(spec), payload), PayloadLayout(spec, dtype), {})


@lru_cache(maxsize=32)
def compute_rescaling(spec: AdapterSpec) -> dict[str, int]:
    """Return the exponents that replace the scales of `spec` by ones that depend only on the tensors' names.

    Two tasks can give the same tensors other scales, and a home must still recognize its update.
    """
    exponents = Counter[str]()
    for variance, mean in map_statistic_names({tensor.name for tensor in spec.tensors}).items():
        exponents.update({variance: COMPARED_VARIANCE_EXPONENT, mean: COMPARED_VARIANCE_EXPONENT // 2})
    exponents.subtract(get_model_format(spec).scale_exponents)
    return {name: exponent for name, exponent in exponents.items() if exponent}


def rescale_payload(spec: AdapterSpec, payload: PayloadBytes, dtype: str | None = None) -> PayloadReader:
    """Return `payload`, which has `dtype`, in float32 and with the scales of `compute_rescaling`."""
    sources = _wrap_payload(PayloadLayout(spec, dtype), payload)
    return PayloadReader(sources, PayloadLayout(spec, "float32"), compute_rescaling(spec), check_finite=False)
