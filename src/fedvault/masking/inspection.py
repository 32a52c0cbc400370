"""An inspector's check of a masked update's norm, from its seeds and without its payload."""

from collections.abc import Callable, Iterable
from typing import Any, TypeAlias

import numpy as np

from fedvault.errors import InvalidInputError
from fedvault.formats.masking import Masking
from fedvault.masking.projection import add_projections, is_within_limit, project_slices
from fedvault.masking.rounds import MaskParameters
from fedvault.masking.scales import SliceRanges
from fedvault.masking.scratch import get_scratch
from fedvault.masking.seeds import check_seeds, compute_challenge, list_masks, negate_masks
from fedvault.masking.streams import Words, add_masks

# `map`, or the `map` of a thread pool.
MapFunction: TypeAlias = Callable[[Callable[[Any], Any], Iterable[Any]], Iterable[Any]]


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
    masks = negate_masks(list_masks(parameters, member, seeds))
    slices, challenge = SliceRanges(parameters.element_count), compute_challenge(member, fingerprint, masking)

    def expand_slice(index: int) -> tuple[int, Words]:
        elements = slices.locate_elements(index)
        words = get_scratch("words", elements.stop - elements.start, np.uint32)
        words[:] = 0
        add_masks(words, index, masks)
        return elements.start, words

    parts = map_function(
        lambda group: project_slices(challenge, map(expand_slice, group)), slices.group_indexes()
    )
    limit = parameters.compute_limit(member, masking.norm, masking.clip_factor)
    if not is_within_limit(add_projections([masking.projection, *parts]), limit):
        raise InvalidInputError(f"the projection of the update of {member!r} exceeds limit={limit}")
