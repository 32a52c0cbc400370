"""Separates an update's training from the plan's momentum term, in sketches."""

import math

import numpy as np


def estimate_relative_difference(
    earlier: bytes, update: bytes, parent: bytes, previous: bytes, momentum: float
) -> float:
    """Return about the distance of `update` from `earlier`, as a fraction of the training in `earlier`.

    That training started from `parent` + `momentum` (`parent` - `previous`), or from `parent` if that is
    nearer. The distance omits that term's direction, so the same training under another momentum stays a
    copy.
    """
    first, second, origin = (np.frombuffer(item, "<f8") for item in (earlier, update, parent))
    direction, difference = origin - np.frombuffer(previous, "<f8"), first - second
    if squared_norm := np.square(direction).sum():
        difference = difference - direction * ((direction * difference).sum() / squared_norm)
    squared_length = min(np.square(first - origin - factor * direction).sum() for factor in (0.0, momentum))
    if not squared_length:
        return math.inf if difference.any() else 0.0
    return math.sqrt(np.square(difference).sum() / squared_length)
