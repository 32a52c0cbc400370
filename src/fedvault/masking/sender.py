"""A trainer's masking of its update, and the reverse. Neither holds more than a few slices of its own."""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any

import numpy as np
from blake3 import blake3
from msgspec.structs import replace
from numpy.typing import NDArray

from fedvault.aggregation.kernels import Elements
from fedvault.formats.blobs import PayloadShape, get_parts
from fedvault.formats.encoding import Buffer
from fedvault.formats.masking import MAX_ATTEMPT, PROJECTION_BYTES, Masking
from fedvault.formats.spec import build_masked_header
from fedvault.masking.bounds import round_norm
from fedvault.masking.inspection import MapFunction
from fedvault.masking.projection import add_projections, is_within_limit, project_slices
from fedvault.masking.rounds import MaskParameters
from fedvault.masking.scales import Piece, SliceLayout
from fedvault.masking.seeds import (
    compute_challenge,
    derive_salt,
    derive_seeds,
    hash_seeds,
    list_masks,
    negate_masks,
)
from fedvault.masking.streams import Words, add_masks
from fedvault.shards.fingerprints import combine_slice_hashes, hash_slice

_SLICES_PER_TASK = 10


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


def _compute_delta(update: Elements, parent: Elements, pieces: Iterable[Piece]) -> NDArray[np.float64]:
    with np.errstate(all="ignore"):
        delta: NDArray[np.float64] = np.subtract(update, parent, dtype=np.float64)
        for piece in pieces:
            if piece.scale != 1:
                delta[piece.elements] /= piece.scale
    return delta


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
) -> MaskedUpdate:
    """Write the masked payload to `output`, which has `Definition.masked_shape.length` bytes.

    `update` and `parent` are the flat elements, and `secret` is that of the member's pinned decryption key.
    Equal arguments give equal results. Raise InvalidInputError for a non-finite update or another secret.
    """
    header, indexes = build_masked_header(layout.element_count), range(layout.slice_count)
    shape, ranges = (
        PayloadShape(len(header), layout.element_count, 4),
        [*map(layout.locate_elements, indexes)],
    )
    output[: len(header)], words = header, get_words(output, layout.element_count)
    pieces = [layout.list_pieces(index, parent[ranges[index]]) for index in indexes]

    def compute_delta(index: int) -> NDArray[np.float64]:
        return _compute_delta(update[ranges[index]], parent[ranges[index]], pieces[index])

    norm = round_norm(
        math.sqrt(math.fsum(map_function(lambda i: float(np.square(compute_delta(i)).sum()), indexes)))
    )
    clip_factor = parameters.select_clip_factor(member, norm)
    multiplier = parameters.compute_multiplier(member, clip_factor)

    def quantize_slice(index: int) -> Words:
        values = compute_delta(index) * multiplier
        for piece in pieces[index]:
            (np.trunc if piece.is_truncated else np.rint)(values[piece.elements], values[piece.elements])
        return values.astype(np.int32).view(np.uint32)

    words_hash = blake3(
        b"".join(map_function(lambda i: blake3(quantize_slice(i).view(np.uint8).data).digest(), indexes))
    )
    salt = derive_salt(secret, parameters.context, words_hash.digest())
    seeds = derive_seeds(parameters, member, secret, salt)
    masks = list_masks(parameters, member, seeds)

    def mask_slice(index: int) -> bytes:
        add_masks(block := quantize_slice(index), ranges[index].start, masks)
        words[ranges[index]] = block
        return hash_slice(get_parts(output, shape.locate_slice(index)))

    slice_hashes = list(map_function(mask_slice, indexes))
    fingerprint, limit = (
        combine_slice_hashes(shape, slice_hashes),
        parameters.compute_limit(member, norm, clip_factor),
    )

    def project(challenge: bytes, get_slice: Callable[[int], Any]) -> bytes:
        groups = [indexes[start : start + _SLICES_PER_TASK] for start in indexes[::_SLICES_PER_TASK]]
        return add_projections(
            map_function(
                lambda group: project_slices(challenge, ((ranges[i].start, get_slice(i)) for i in group)),
                groups,
            )
        )

    for attempt in range(MAX_ATTEMPT + 1):
        fields = (hash_seeds(seeds),), attempt, bytes(PROJECTION_BYTES), adapter_fingerprint
        masking = Masking(parameters.context, norm, clip_factor, salt, *fields)
        challenge = compute_challenge(member, fingerprint, masking)
        if is_within_limit(project(challenge, quantize_slice), limit):
            masking = replace(masking, projection=project(challenge, lambda index: words[ranges[index]]))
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
        add_masks(block := words[elements].copy(), elements.start, masks)
        delta = block.view(np.int32) / parameters.compute_multiplier(member, 1.0)
        for piece in layout.list_pieces(index, parent[elements]):
            delta[piece.elements] *= piece.scale
        with np.errstate(all="ignore"):
            output[elements] = delta + parent[elements]
