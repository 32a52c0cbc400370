"""The least value of each variance in a model, in masked and in plaintext rounds.

A layer divides by the root of its variance. Without a floor, one input within the round's bound could set a
variance to 0, and so multiply that layer's output by hundreds (journal/2421).
"""

import math
from bisect import bisect_right
from dataclasses import dataclass
from itertools import accumulate

import numpy as np

from fedvault.aggregation.kernels import Elements
from fedvault.formats.model_formats import get_model_format
from fedvault.formats.spec import AdapterSpec

# A variance keeps at least this share of its value in the parent.
MIN_VARIANCE_RATIO = 1 / 16


@dataclass(frozen=True, slots=True)
class VarianceFloors:
    """`ranges` has the start and end of the elements of each nonnegative tensor, in order."""

    ranges: tuple[tuple[int, int], ...] = ()

    @classmethod
    def from_spec(cls, spec: AdapterSpec) -> "VarianceFloors":
        if not (names := set(get_model_format(spec).nonnegative)):
            return cls()
        offsets = [0, *accumulate(math.prod(tensor.shape) for tensor in spec.tensors)]
        indexes = (index for index, tensor in enumerate(spec.tensors) if tensor.name in names)
        return cls(tuple((offsets[index], offsets[index + 1]) for index in indexes))

    def raise_values(self, start: int, parent: Elements, model: Elements) -> None:
        """Raise each variance in `model` to its floor. Both arrays have the elements from `start` on."""
        for first, end in self.ranges[bisect_right(self.ranges, start, key=lambda item: item[1]) :]:
            if first >= start + len(model):
                return
            part = slice(max(first - start, 0), end - start)
            with np.errstate(all="ignore"):
                floors = parent[part] * np.float32(MIN_VARIANCE_RATIO)
                np.copyto(model[part], floors, where=model[part] < floors)


NO_FLOORS = VarianceFloors()
