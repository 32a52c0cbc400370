"""Refuses a change that an inspector could solve from its projection (journal/2622 and 2628)."""

import math
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from fedvault.errors import InvalidInputError
from fedvault.formats.masking import MIN_CHANGED_ELEMENT_COUNT, PROJECTION_WORDS
from fedvault.masking.dither import is_16_bit_training
from fedvault.masking.sender import ElementReader

# The share of a change's norm that is not in its PROJECTION_WORDS largest values is about the least relative
# error of an inspector's estimate. Below this share, the change is concentrated.
MIN_HIDDEN_SHARE = 0.25
# Weight decay explains a change that is within this fraction of the common multiple of its parent's value.
DECAY_TOLERANCE = 1 / 8
_BLOCK_ELEMENTS = 2**17


def _iterate_changes(update: ElementReader, parent: ElementReader) -> Iterator[NDArray[np.float32]]:
    for start in range(0, len(update), _BLOCK_ELEMENTS):
        block = slice(start, start + _BLOCK_ELEMENTS)
        yield np.subtract(update[block], parent[block], dtype=np.float32)


def _count_decayed_values(update: ElementReader, parent: ElementReader) -> int:
    """Return how many values have only shrunk by a common factor."""
    count = 0
    for index, changes in enumerate(_iterate_changes(update, parent)):
        with np.errstate(all="ignore"):
            ratios = changes / parent[index * _BLOCK_ELEMENTS : (index + 1) * _BLOCK_ELEMENTS]
        if len(ratios := ratios[np.isfinite(ratios) & (ratios < 0)]):
            count += int(np.count_nonzero(np.abs(ratios / np.median(ratios) - 1) <= DECAY_TOLERANCE))
    return count


def _has_only_16_bit_changes(update: ElementReader, parent: ElementReader) -> bool:
    """At the end of a decaying schedule, 16-bit training rounds most of its steps to 0."""
    for start in range(0, len(update), _BLOCK_ELEMENTS):
        values, start_values = (
            item[start : start + _BLOCK_ELEMENTS].astype("f4") for item in (update, parent)
        )
        is_changed = values != start_values
        with np.errstate(all="ignore"):
            if not is_16_bit_training(values[is_changed], start_values[is_changed]):
                return False
    return True


def check_concentration(update: ElementReader, parent: ElementReader) -> str | None:
    """Raise InvalidInputError if training has changed too few values. Return a warning if a few dominate."""
    count, hidden, largest = 0, 0.0, np.zeros(PROJECTION_WORDS)
    with np.errstate(all="ignore"):
        total = sum(float(np.einsum("i,i", item, item)) for item in _iterate_changes(update, parent))
        if not math.isfinite(total):
            # UpdateMasker refuses a non-finite change, with an error that names that cause.
            return None
        for changes in _iterate_changes(update, parent):
            count += int(np.count_nonzero(changes))
            squares = np.square(changes, dtype=np.float64)
            is_candidate = squares > largest.min()
            candidates = np.partition(np.concatenate([largest, squares[is_candidate]]), -PROJECTION_WORDS)
            largest = candidates[-PROJECTION_WORDS:]
            hidden += squares[~is_candidate].sum() + candidates[:-PROJECTION_WORDS].sum()
            if count >= MIN_CHANGED_ELEMENT_COUNT and hidden >= MIN_HIDDEN_SHARE**2 * total:
                return None
    cause = f"changes {count} values of its parent"
    if count >= MIN_CHANGED_ELEMENT_COUNT:
        count -= _count_decayed_values(update, parent)
        cause = f"changes {count} values beyond weight decay"
    if count >= MIN_CHANGED_ELEMENT_COUNT or (total and _has_only_16_bit_changes(update, parent)):
        return (
            f"the update {cause}, and {math.sqrt(hidden / total):.1%} of the change's norm is outside the "
            f"{PROJECTION_WORDS} largest, so an inspector may estimate those from its sums"
        )
    raise InvalidInputError(
        f"the update {cause}, expected {MIN_CHANGED_ELEMENT_COUNT} or more: an inspector sees "
        f"{PROJECTION_WORDS} sums of a masked update, which would reveal so few. Train more parameters, or "
        'use a task with privacy = "plaintext"'
    )
