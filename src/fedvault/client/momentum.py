"""Separates an update's training from the plan's momentum term, in sketches."""

import math

import numpy as np


def estimate_relative_difference(
    earlier: bytes, update: bytes, parent: bytes, previous: bytes, momentum: float
) -> float:
    """Return about the distance of `update` from `earlier`, as a fraction of the training in `earlier`.

    That training started from `parent` + `momentum` (`parent` - `previous`). The distance omits that term's
    direction, so the same training under another momentum stays a copy.
    """
    first, second, origin = (np.frombuffer(item, "<f8") for item in (earlier, update, parent))
    direction, difference = origin - np.frombuffer(previous, "<f8"), first - second
    if squared_norm := np.square(direction).sum():
        difference = difference - direction * ((direction * difference).sum() / squared_norm)
    squared_length = np.square(first - origin - momentum * direction).sum()
    return math.sqrt(np.square(difference).sum() / squared_length) if squared_length else 0.0
