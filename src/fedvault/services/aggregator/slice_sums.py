"""The running sums of one slice of a round's updates."""

from collections.abc import Sequence
from typing import NamedTuple, TypeAlias

import numpy as np

from fedvault.adapters.payload import Array
from fedvault.aggregation import kernels

# An update's member and fingerprint.
UpdateKey: TypeAlias = tuple[str, bytes]


class Term(NamedTuple):
    """A slice of an update, to be added `multiplier` times. `bound` is that of its plaintext measurement."""

    elements: Array
    multiplier: float
    bound: float


class SliceSum:
    """The integer sums of a plaintext round, and the multiplier of each update that they include."""

    dtype: type[np.int64 | np.uint32] = np.int64

    def __init__(self, parent: Array) -> None:
        self._parent = parent
        self.values: Array = np.zeros(len(parent), self.dtype)
        self.multipliers: dict[UpdateKey, float] = {}

    def add_terms(self, terms: Sequence[Term]) -> None:
        kernels.add_measured_updates(self.values, self._parent, terms)


class MaskedSliceSum(SliceSum):
    """The wrapping sums of masked words. Senders apply their own weights, so a multiplier is 1 or -1."""

    dtype = np.uint32

    def add_terms(self, terms: Sequence[Term]) -> None:
        for term in terms:
            (np.add if term.multiplier > 0 else np.subtract)(self.values, term.elements, self.values)
