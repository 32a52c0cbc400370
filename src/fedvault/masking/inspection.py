"""An inspector's check of a masked update's norm, from its seeds and without its payload."""

from collections.abc import Callable, Iterable, Iterator
from typing import Any, TypeAlias

import numpy as np

from fedvault.errors import InvalidInputError
from fedvault.formats.masking import Masking
from fedvault.masking.projection import add_projections, is_within_limit, project_slices
from fedvault.masking.rounds import MaskParameters
from fedvault.masking.seeds import check_seeds, compute_challenge, list_masks, negate_masks
from fedvault.masking.streams import BYTES_PER_NONCE, Words, add_masks

# `map`, or the `map` of a thread pool.
MapFunction: TypeAlias = Callable[[Callable[[Any], Any], Iterable[Any]], Iterable[Any]]

_BLOCK_WORDS = BYTES_PER_NONCE // 4
# One call of the mapped function covers this many words.
_TASK_WORDS = 4 * _BLOCK_WORDS


def inspect_update(
    parameters: MaskParameters,
    member: str,
    fingerprint: bytes,
    masking: Masking,
    seeds: bytes,
    map_function: MapFunction = map,
) -> None:
    """Raise InvalidInputError unless the declared projection, unmasked, is within the update's limit."""
    parameters.check_masking(member, masking)
    check_seeds(member, masking, seeds)
    masks, count = negate_masks(list_masks(parameters, member, seeds)), parameters.element_count
    challenge = compute_challenge(member, fingerprint, masking)

    def expand_blocks(first: int) -> Iterator[tuple[int, Words]]:
        for start in range(first, min(first + _TASK_WORDS, count), _BLOCK_WORDS):
            words = np.zeros(min(_BLOCK_WORDS, count - start), np.uint32)
            add_masks(words, start, masks)
            yield start, words

    parts = map_function(
        lambda first: project_slices(challenge, expand_blocks(first)), range(0, count, _TASK_WORDS)
    )
    limit = parameters.compute_limit(member, masking.norm, masking.clip_factor)
    if not is_within_limit(add_projections([masking.projection, *parts]), limit):
        raise InvalidInputError(f"the projection of the update of {member!r} exceeds limit={limit}")
