"""Checks, independent of any framework, that an update was trained from its parent model."""

from collections.abc import Callable, Iterable, Mapping

import numpy as np

from fedvault.adapters.payload import Array, get_dtype
from fedvault.aggregation.kernels import DELTA_LIMIT, measure_update
from fedvault.errors import InvalidInputError, RefusedError

Tensors = Mapping[str, Array]

# Training keeps nearly all of a random offset of its input, and a trainer that ignores the input keeps none.
_MIN_RETAINED_FRACTION = 0.1
# A smaller offset, relative to the parent, would be lost when a trainer rounds its input to bfloat16.
_MIN_RELATIVE_OFFSET = 0.01


class UnchangedUpdateError(InvalidInputError):
    """An update that equals its parent model."""


class RepeatedUpdateError(RefusedError):
    """An update that was refused as a replay. Its round still takes one that is trained further."""


def check_changed(update: Tensors, parent: Tensors) -> None:
    """Raise UnchangedUpdateError if `update` equals `parent`, exactly or rounded to 16 bits."""

    def is_unchanged(name: str) -> bool:
        values = update[name].astype(np.float32, copy=False)
        rounded = (parent[name].astype(get_dtype(dtype)) for dtype in ("float32", "float16", "bfloat16"))
        return any(np.array_equal(values, candidate.astype(np.float32)) for candidate in rounded)

    with np.errstate(all="ignore"):
        if all(map(is_unchanged, update)):
            raise UnchangedUpdateError(
                "the update equals the global model that it starts from, expected the tensors after training"
            )


def check_range(update: Tensors, parent: Tensors) -> None:
    """Raise InvalidInputError if the aggregators would exclude `update` as out_of_range."""
    for name, values in update.items():
        if measure_update(parent[name].ravel(), values.ravel()).out_of_range:
            raise InvalidInputError(
                f"tensor {name} differs from the global model by {DELTA_LIMIT:g} or more, so the update "
                "would be excluded as out_of_range. The training diverged"
            )


def add_momentum(parent: Tensors, previous: Tensors, momentum: float) -> Tensors:
    """Return the weights that training starts from. `previous` is the parent of `parent`."""
    return {
        name: values + np.float32(momentum) * (values - previous[name]) for name, values in parent.items()
    }


def _create_zeros(names: Iterable[str]) -> Tensors:
    return dict.fromkeys(names, np.zeros(()))


def _compute_squared_distance(first: Tensors, second: Tensors) -> float:
    return sum(float(np.square(first[name].astype(np.float64) - second[name]).sum()) for name in first)


def is_nearest_to_parent(update: Tensors, parent: Tensors, earlier_weights: Iterable[Tensors]) -> bool:
    """Return whether `update` is nearer to `parent` than to zero and to each of `earlier_weights`.

    Zero represents an unknown random initialization. False is no proof of a fault: training on the same data
    often leads back toward the previous update.
    """
    zeros = _create_zeros(parent)
    distance = _compute_squared_distance(update, parent)
    return all(distance <= _compute_squared_distance(update, other) for other in (zeros, *earlier_weights))


def check_dependence(train: Callable[[Tensors], Tensors], parent: Tensors, update: Tensors) -> None:
    """Raise InvalidInputError unless `train`, which returned `update` for `parent`, starts from its argument.

    `train` is called once, with a random offset of the update's magnitude added to the tensors of `parent`
    that `update` has changed. `train` need not load the frozen ones. Raises UnchangedUpdateError if it
    returns its argument, which does not show where its training starts.
    """
    generator = np.random.default_rng()
    changed = {name: values for name, values in parent.items() if not np.array_equal(values, update[name])}
    changed = changed or dict(parent)
    element_count = sum(values.size for values in changed.values())
    squared_norm = max(
        _compute_squared_distance(update, parent),
        _MIN_RELATIVE_OFFSET**2 * _compute_squared_distance(changed, _create_zeros(changed)),
    )
    scale = np.float32(np.sqrt(squared_norm / element_count))
    perturbed = dict(parent) | {
        name: values + scale * generator.standard_normal(values.shape, np.float32)
        for name, values in changed.items()
    }
    result = train(perturbed)
    check_changed(result, perturbed)
    retained_fraction = sum(
        float(np.vdot(result[name].astype(np.float64) - update[name], perturbed[name] - parent[name]))
        for name in parent
    ) / _compute_squared_distance(perturbed, parent)
    if retained_fraction < _MIN_RETAINED_FRACTION:
        raise InvalidInputError(
            "the training result does not depend on the parameters that the client receives: it kept "
            f"{retained_fraction:.0%} of a random offset, expected about 100%. Load them before training, "
            "with set_peft_model_state_dict; load_state_dict(strict=False) ignores PEFT's tensor names. "
            "Reset any other copy of the weights to them"
        )
