"""A trainer's masking of its update, and the reverse. Neither holds more than a few slices of its own."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedvault.aggregation.kernels import Elements
from fedvault.formats.blobs import PayloadShape, get_parts
from fedvault.formats.encoding import Buffer
from fedvault.formats.masking import MAX_ATTEMPT, PROJECTION_BYTES, SEED_BYTES, Masking
from fedvault.formats.spec import build_masked_header
from fedvault.masking.bounds import round_norm
from fedvault.masking.inspection import MapFunction
from fedvault.masking.layout import SliceLayout
from fedvault.masking.projection import add_projections, is_within_limit, project_slices
from fedvault.masking.rounds import MaskParameters
from fedvault.masking.scratch import get_scratch
from fedvault.masking.seeds import (
    Mask,
    compute_challenge,
    derive_salt,
    derive_seeds,
    hash_seeds,
    list_masks,
    negate_masks,
)
from fedvault.masking.streams import Words, add_masks
from fedvault.shards.fingerprints import combine_slice_hashes, hash_slice


@dataclass(frozen=True, slots=True)
class MaskedUpdate:
    """The hashes of a masked payload, its public claims, and the SeedList, which only inspectors may get."""

    fingerprint: bytes
    slice_hashes: list[bytes]
    masking: Masking
    seeds: bytes


def get_words(payload: Buffer, element_count: int) -> Words:
    """Return a view of the words of a masked payload."""
    return np.frombuffer(payload, "<u4", element_count, len(payload) - 4 * element_count)


class _Delta:
    """An update's difference from its parent. The arrays are the thread's scratch arrays."""

    def __init__(self, layout: SliceLayout, update: Elements, parent: NDArray[np.float32]) -> None:
        self._layout, self._update, self._parent = layout, update, parent

    def _compute_values(self, index: int) -> NDArray[np.float64]:
        elements = self._layout.locate_elements(index)
        values = get_scratch("delta", elements.stop - elements.start, np.float64)
        np.subtract(self._update[elements], self._parent[elements], values, dtype=np.float64)
        return values

    def sum_squares(self, index: int) -> float:
        with np.errstate(all="ignore"):
            values = self._compute_values(index)
            return float(np.square(values, values).sum())

    def quantize_slice(self, multiplier: float, index: int) -> Words:
        with np.errstate(under="ignore"):
            values = self._compute_values(index)
            np.rint(np.multiply(values, multiplier, values), values)
        words = get_scratch("words", len(values), np.int32)
        np.copyto(words, values, "unsafe")
        return words.view(np.uint32)


def list_pair_masks(parameters: MaskParameters, member: str, secret: bytes) -> list[Mask]:
    """Return the masks of `member` without its self mask, the only one that depends on the update."""
    masks = list_masks(parameters, member, derive_seeds(parameters, member, secret, bytes(SEED_BYTES)))
    del masks[parameters.indexes[member]]
    return masks


def mask_update(
    parameters: MaskParameters,
    layout: SliceLayout,
    member: str,
    secret: bytes,
    update: Elements,
    parent: NDArray[np.float32],
    adapter_fingerprint: bytes,
    output: memoryview,
    map_function: MapFunction = map,
    pair_words: Words | None = None,
) -> MaskedUpdate:
    """Write the masked payload to `output`, which has `Definition.masked_shape.length` bytes.

    `update` and `parent` are the flat elements, and `secret` is that of the member's pinned decryption key.
    Equal arguments give equal results. Raise InvalidInputError for a non-finite update or another secret.
    `pair_words` is the sum of `list_pair_masks` for any number of the first slices. It only saves time.
    """
    header, indexes = build_masked_header(layout.element_count), range(layout.slice_count)
    shape, delta = PayloadShape(len(header), layout.element_count, 4), _Delta(layout, update, parent)
    output[: len(header)], words = header, get_words(output, layout.element_count)
    norm = round_norm(math.sqrt(math.fsum(map_function(delta.sum_squares, indexes))))
    clip_factor = parameters.select_clip_factor(member, norm)
    quantize_slice = partial(delta.quantize_slice, parameters.compute_multiplier(member, clip_factor))

    def get_slice(index: int) -> Words:
        return words[layout.locate_elements(index)]

    def write_slice(index: int) -> bytes:
        get_slice(index)[:] = quantize_slice(index)
        return hash_slice([get_slice(index).view(np.uint8).data])

    def mask_slice(index: int) -> bytes:
        elements, block = layout.locate_elements(index), get_slice(index)
        if pair_words is not None and elements.stop <= len(pair_words):
            block += pair_words[elements]
            add_masks(block, index, [masks[parameters.indexes[member]]])
        else:
            add_masks(block, index, masks)
        return hash_slice(get_parts(output, shape.locate_slice(index)))

    def project_words(read_slice: Callable[[int], Words]) -> bytes:
        def project_group(group: range) -> bytes:
            return project_slices(
                challenge, ((layout.locate_elements(i).start, read_slice(i)) for i in group)
            )

        return add_projections(map_function(project_group, layout.group_indexes()))

    words_hash = hash_slice(map_function(write_slice, indexes))
    salt = derive_salt(secret, parameters.context, words_hash, adapter_fingerprint)
    seeds = derive_seeds(parameters, member, secret, salt)
    masks, limit = list_masks(parameters, member, seeds), parameters.compute_limit(member, norm, clip_factor)
    slice_hashes = list(map_function(mask_slice, indexes))
    fingerprint = combine_slice_hashes(shape, slice_hashes)
    for attempt in range(MAX_ATTEMPT + 1):
        fields = (hash_seeds(seeds),), attempt, bytes(PROJECTION_BYTES), adapter_fingerprint
        masking = Masking(parameters.context, norm, clip_factor, salt, *fields)
        challenge = compute_challenge(member, fingerprint, masking)
        if is_within_limit(project_words(quantize_slice), limit):
            masking = replace(masking, projection=project_words(get_slice))
            return MaskedUpdate(fingerprint, slice_hashes, masking, seeds)
    raise AssertionError(f"no attempt has a projection within limit={limit}")


def open_update(
    parameters: MaskParameters,
    layout: SliceLayout,
    member: str,
    seeds: bytes,
    payload: Buffer,
    parent: NDArray[np.float32],
    output: NDArray[np.float32],
) -> None:
    """Write the clipped update that entered the sum to `output`, given its masked payload and SeedList."""
    words, masks = (
        get_words(payload, layout.element_count),
        negate_masks(list_masks(parameters, member, seeds)),
    )
    for index in range(layout.slice_count):
        elements = layout.locate_elements(index)
        add_masks(block := words[elements].copy(), index, masks)
        delta = block.view(np.int32) / parameters.compute_multiplier(member, 1.0)
        with np.errstate(all="ignore"):
            output[elements] = delta + parent[elements]
