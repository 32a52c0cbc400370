"""An inspector's check of a masked update's norm, from its seeds and without its payload."""

from collections.abc import Callable, Iterable
from typing import Any, TypeAlias

import numpy as np

from fedvault.errors import InvalidInputError
from fedvault.formats.inspector_requests import ExpansionJob
from fedvault.formats.masking import Masking
from fedvault.masking.layout import SliceLayout
from fedvault.masking.projection import add_projections, is_within_limit, project_slices
from fedvault.masking.rounds import MaskParameters
from fedvault.masking.scratch import get_scratch
from fedvault.masking.seeds import check_seeds, compute_challenge, list_masks, negate_masks
from fedvault.masking.streams import CACHED_CALL_WORDS, Words, add_masks

# `map`, or the `map` of a thread pool.
MapFunction: TypeAlias = Callable[[Callable[[Any], Any], Iterable[Any]], Iterable[Any]]


def project_masks(job: ExpansionJob) -> bytes:
    slices = SliceLayout(job.element_count)

    def expand_slice(index: int) -> tuple[int, Words]:
        elements = slices.locate_elements(index)
        words = get_scratch("words", elements.stop - elements.start, np.uint32)
        words[:] = 0
        add_masks(words, index, job.masks, CACHED_CALL_WORDS)
        return elements.start, words

    return project_slices(job.challenge, map(expand_slice, range(job.first_index, job.end_index)))


def list_inspection_jobs(
    parameters: MaskParameters, member: str, fingerprint: bytes, masking: Masking, seeds: bytes
) -> list[ExpansionJob]:
    """Return the arguments of `project_masks`. Raise InvalidInputError for wrong claims or seeds."""
    parameters.check_masking(member, masking)
    check_seeds(member, masking, seeds)
    masks, count = tuple(negate_masks(list_masks(parameters, member, seeds))), parameters.element_count
    challenge = compute_challenge(member, fingerprint, masking)
    groups = SliceLayout(count).group_indexes()
    return [ExpansionJob(challenge, masks, count, group.start, group.stop) for group in groups]


def check_inspection(
    parameters: MaskParameters, member: str, masking: Masking, job_results: Iterable[bytes]
) -> None:
    """Raise InvalidInputError unless the declared projection, unmasked, is within the update's limit."""
    limit = parameters.compute_limit(member, masking.norm, masking.clip_factor)
    if not is_within_limit(add_projections([masking.projection, *job_results]), limit):
        raise InvalidInputError(f"the projection of the update of {member!r} exceeds limit={limit}")
