"""The clipped mean in plain float64. It shares no code with the aggregators, whose result it checks."""

import math
import threading
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from statistics import median_high, median_low
from typing import TypeAlias

import numpy as np

from fedvault.adapters.payload import Array
from fedvault.errors import IntegrityError

Tensors: TypeAlias = Mapping[str, Array]

# The aggregators round each term to a multiple of 2**-55, which matters only for results near zero.
ABSOLUTE_TOLERANCE = 1e-13


def compute_bound(size: int, others: list[tuple[float, int]]) -> float:
    """`others` has the nonzero norm and the size of each other input."""
    if not (norms := [norm for norm, _ in others]):
        return math.inf
    predicted: float = median_high(norm * (size / other_size) ** 0.75 for norm, other_size in others)
    return 2 * min(max(predicted, median_low(norms)), 32 * median_high(norms))


def add_deltas(
    result: dict[str, Array],
    parent: Tensors,
    shares: Mapping[str, float],
    get_update: Callable[[str], Tensors],
    thread_count: int,
) -> dict[str, float]:
    """Add each member's delta times its share to `result`, and return the deltas' norms.

    Each thread holds one update at a time.
    """
    locks = {name: threading.Lock() for name in result}

    def add_delta(member: str) -> float:
        squared_norm = 0.0
        for name, tensor in get_update(member).items():
            delta = tensor.astype(np.float64) - parent[name]
            squared_norm += float(np.square(delta).sum())
            delta *= shares[member]
            with locks[name]:
                result[name] += delta
        return math.sqrt(squared_norm)

    with ThreadPoolExecutor(thread_count) as executor:
        return dict(zip(shares, executor.map(add_delta, shares), strict=True))


def compute_clipped_mean(
    parent: Tensors,
    weights: Mapping[str, int],
    get_update: Callable[[str], Tensors],
    thread_count: int = 1,
    *,
    scales_bounds: bool = False,
) -> dict[str, Array]:
    """Return the model for the members in `weights`.

    With `scales_bounds`, the weights are also the sizes of "scaled_clipped_mean".
    """
    result = {name: tensor.astype(np.float64) for name, tensor in parent.items()}
    total_weight = sum(weights.values())
    shares = {member: weight / total_weight for member, weight in weights.items()}
    norms = add_deltas(result, parent, shares, get_update, thread_count)
    sizes = weights if scales_bounds else dict.fromkeys(weights, 1)
    for member, norm in norms.items():
        others = [(norms[other], sizes[other]) for other in norms if other != member and norms[other]]
        bound = compute_bound(sizes[member], others)
        if norm > bound:
            add_deltas(result, parent, {member: (bound / norm - 1) * shares[member]}, get_update, 1)
    return result


def check_model(
    model: Tensors, expected: Tensors, tolerance: float = ABSOLUTE_TOLERANCE, dither: Tensors | None = None
) -> None:
    """Raise IntegrityError if an element is over `tolerance` and one float32 spacing from `expected`.

    `dither` has a further tolerance for each element.
    """
    if model.keys() != expected.keys():
        raise IntegrityError("the model's tensor names differ from those of the float64 computation")
    for name, values in expected.items():
        errors = np.abs(model[name] - values)
        limits = np.spacing(np.abs(values).astype(np.float32)) + tolerance + (dither[name] if dither else 0)
        if not (errors <= limits).all():
            raise IntegrityError(f"{name} differs from the float64 computation by up to {errors.max():.3g}")
