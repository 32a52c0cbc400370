"""Refuses a change that an inspector could solve from its projection (journal/2622)."""

import math
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from fedvault.errors import InvalidInputError
from fedvault.formats.masking import MIN_CHANGED_ELEMENT_COUNT, PROJECTION_WORDS
from fedvault.masking.sender import ElementReader

# The least share of a change's norm that is not in its PROJECTION_WORDS largest values. That many sums can
# determine only that many values, so this is about the least relative error of an inspector's estimate.
MIN_HIDDEN_SHARE = 0.25
_BLOCK_ELEMENTS = 2**17


def _iterate_changes(update: ElementReader, parent: ElementReader) -> Iterator[NDArray[np.float32]]:
    for start in range(0, len(update), _BLOCK_ELEMENTS):
        block = slice(start, start + _BLOCK_ELEMENTS)
        yield np.subtract(update[block], parent[block], dtype=np.float32)


def check_concentration(update: ElementReader, parent: ElementReader) -> None:
    """Raise InvalidInputError if too few values change, or if a few have nearly all of the change."""
    count, hidden, largest = 0, 0.0, np.zeros(PROJECTION_WORDS)
    with np.errstate(all="ignore"):
        total = sum(float(np.einsum("i,i", item, item)) for item in _iterate_changes(update, parent))
        if not math.isfinite(total):
            # The masker names that cause.
            return
        for changes in _iterate_changes(update, parent):
            count += int(np.count_nonzero(changes))
            squares = np.square(changes, dtype=np.float64)
            is_candidate = squares > largest.min()
            candidates = np.partition(np.concatenate([largest, squares[is_candidate]]), -PROJECTION_WORDS)
            largest = candidates[-PROJECTION_WORDS:]
            hidden += squares[~is_candidate].sum() + candidates[:-PROJECTION_WORDS].sum()
            if count >= MIN_CHANGED_ELEMENT_COUNT and hidden >= MIN_HIDDEN_SHARE**2 * total:
                return
    if count < MIN_CHANGED_ELEMENT_COUNT:
        cause = f"changes {count} values of its parent, expected {MIN_CHANGED_ELEMENT_COUNT} or more"
    else:
        cause = (
            f"has {math.sqrt(hidden / total):.1%} of its change's norm outside its {PROJECTION_WORDS} "
            f"largest values, expected {MIN_HIDDEN_SHARE:.0%} or more"
        )
    raise InvalidInputError(
        f"the update {cause}: an inspector sees {PROJECTION_WORDS} sums of a masked update, which would "
        "reveal so few. Train more parameters, keep statistics of the data out of the model, or use a task "
        'with privacy = "plaintext"'
    )
