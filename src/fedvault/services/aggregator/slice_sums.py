"""The running sums of one slice of a round's updates."""

from collections.abc import Sequence
from typing import NamedTuple, TypeAlias

import numpy as np

from fedvault.adapters.payload import Array

# An update's member and fingerprint.
UpdateKey: TypeAlias = tuple[str, bytes]


class Term(NamedTuple):
    """A slice of an update, to be added `multiplier` times. `bound` is that of its plaintext measurement."""

    elements: Array
    multiplier: float
    bound: float


def add_masked_terms(sums: Array, terms: Sequence[Term]) -> None:
    """The sums of masked words wrap. Senders apply their own weights, so a multiplier is 1 or -1."""
    for term in terms:
        (np.add if term.multiplier > 0 else np.subtract)(sums, term.elements, sums)
