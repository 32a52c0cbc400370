"""The scales of a parent's values, which make the deltas of large and small tensors comparable.

A scale covers a *piece*: the part of one tensor that lies in one slice. So each slice needs no other.
"""

import math
from bisect import bisect_right
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedvault.formats.blobs import PayloadShape
from fedvault.formats.spec import AdapterSpec

# The largest power of two that a float32 represents.
MAX_SCALE_EXPONENT = 127
_GROUP_ELEMENTS = 2**20


class Piece(NamedTuple):
    """`elements` indexes the slice. With `is_truncated`, words round toward zero, so none turns negative."""

    elements: slice
    scale: float
    is_truncated: bool


class SliceRanges:
    """The elements of each slice of a task's models and masked updates."""

    def __init__(self, element_count: int) -> None:
        shape = PayloadShape(0, element_count, 4)
        self.element_count, self.slice_count = shape.element_count, shape.slice_count
        self._slice_elements = shape.slice_elements

    def locate_elements(self, index: int) -> slice:
        start = index * self._slice_elements
        return slice(start, min(start + self._slice_elements, self.element_count))

    def group_indexes(self) -> list[range]:
        """Return the slices in groups that are worth one thread's projection."""
        size = max(_GROUP_ELEMENTS // self._slice_elements, 1)
        return [range(self.slice_count)[start : start + size] for start in range(0, self.slice_count, size)]


class SliceLayout(SliceRanges):
    """The slices, and the tensor boundaries in them."""

    def __init__(self, spec: AdapterSpec) -> None:
        super().__init__(spec.element_count)
        self._tensor_ends = sorted(set(accumulate(math.prod(tensor.shape) for tensor in spec.tensors)))

    def list_pieces(self, index: int, parent: NDArray[np.float32]) -> list[Piece]:
        """`parent` has the elements of the slice. Neighbors with equal scales and rounding form one Piece."""
        elements, ends, pieces = self.locate_elements(index), self._tensor_ends, list[Piece]()
        if not len(parent):
            return pieces
        inner_ends = ends[bisect_right(ends, elements.start) : bisect_right(ends, elements.stop - 1)]
        starts = [0, *(end - elements.start for end in inner_ends)]
        minima, maxima = (reduce.reduceat(parent, starts).tolist() for reduce in (np.minimum, np.maximum))
        for (start, end), minimum, maximum in zip(
            pairwise([*starts, len(parent)]), minima, maxima, strict=True
        ):
            fraction, exponent = math.frexp(max(1.0, maximum, -minimum))
            settings = (
                math.ldexp(1.0, min(exponent - (fraction == 0.5), MAX_SCALE_EXPONENT)),
                minimum >= 0 < maximum,
            )
            if pieces and pieces[-1][1:] == settings:
                start = pieces.pop().elements.start
            pieces.append(Piece(slice(start, end), *settings))
        return pieces
