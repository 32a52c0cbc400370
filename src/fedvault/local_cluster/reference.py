"""The clipped mean in plain float64. It shares no code with the aggregators, whose result it checks."""

import math
import threading
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from statistics import median_high, median_low
from typing import TypeAlias

import numpy as np

from fedvault.adapters.payload import Array
from fedvault.errors import IntegrityError

Tensors: TypeAlias = Mapping[str, Array]

# The aggregators round each term to a multiple of 2**-55, which matters only for results near zero.
ABSOLUTE_TOLERANCE = 1e-13


def _compute_bound(size: int, others: list[tuple[float, int]]) -> float:
    """`others` has the nonzero norm and the size of each other input."""
    if not (norms := [norm for norm, _ in others]):
        return math.inf
    predicted: float = median_high(norm * (size / other_size) ** 0.75 for norm, other_size in others)
    return 2 * min(max(predicted, median_low(norms)), 32 * median_high(norms))


def compute_clipped_mean(
    parent: Tensors,
    weights: Mapping[str, int],
    get_update: Callable[[str], Tensors],
    thread_count: int = 1,
    *,
    scales_bounds: bool = False,
) -> dict[str, Array]:
    """Return the model for the members in `weights`. Each thread holds one update at a time.

    With `scales_bounds`, the weights are also the sizes of "scaled_clipped_mean".
    """
    result = {name: tensor.astype(np.float64) for name, tensor in parent.items()}
    total_weight, locks = sum(weights.values()), {name: threading.Lock() for name in result}

    def add_update(member: str, factor: float) -> float:
        squared_norm = 0.0
        for name, tensor in get_update(member).items():
            delta = tensor.astype(np.float64) - parent[name]
            squared_norm += float(np.square(delta).sum())
            delta *= factor * weights[member] / total_weight
            with locks[name]:
                result[name] += delta
        return math.sqrt(squared_norm)

    with ThreadPoolExecutor(thread_count) as executor:
        norms = dict(zip(weights, executor.map(partial(add_update, factor=1.0), weights), strict=True))
    sizes = weights if scales_bounds else dict.fromkeys(weights, 1)
    for member, norm in norms.items():
        others = [(norms[other], sizes[other]) for other in norms if other != member and norms[other]]
        bound = _compute_bound(sizes[member], others)
        if norm > bound:
            add_update(member, bound / norm - 1)
    return result


def check_model(model: Tensors, expected: Tensors) -> None:
    """Raise IntegrityError unless each element is within one float32 spacing of `expected`."""
    if model.keys() != expected.keys():
        raise IntegrityError("the model's tensor names differ from those of the float64 computation")
    for name, values in expected.items():
        errors = np.abs(model[name] - values)
        if not (errors <= np.spacing(np.abs(values).astype(np.float32)) + ABSOLUTE_TOLERANCE).all():
            raise IntegrityError(f"{name} differs from the float64 computation by up to {errors.max():.3g}")
