"""The clipped mean in plain float64. It shares no code with the aggregators, whose result it checks."""

import math
import threading
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import TypeAlias

import numpy as np

from fedvault.adapters.payload import Array
from fedvault.errors import IntegrityError

Tensors: TypeAlias = Mapping[str, Array]

# The aggregators round each term to a multiple of 2**-55, which matters only for results near zero.
ABSOLUTE_TOLERANCE = 1e-13


def compute_clipped_mean(
    parent: Tensors, weights: Mapping[str, int], get_update: Callable[[str], Tensors], thread_count: int = 1
) -> dict[str, Array]:
    """Return the model for the members in `weights`. Each thread holds one update at a time."""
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
    nonzero_norms = sorted(norm for norm in norms.values() if norm)
    bound = 2 * nonzero_norms[(len(nonzero_norms) - 1) // 2] if nonzero_norms else math.inf
    for member, norm in norms.items():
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
