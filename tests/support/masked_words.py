"""Masked payloads of any words, and the model that the words of a round's inputs must give."""

from dataclasses import dataclass

import numpy as np
from blake3 import blake3
from msgspec.structs import replace

from fedvault.formats.blobs import PayloadShape, get_parts
from fedvault.formats.masking import MAX_ATTEMPT, PROJECTION_BYTES, SEED_BYTES, Masking
from fedvault.formats.spec import build_masked_header
from fedvault.masking.layout import SliceLayout
from fedvault.masking.projection import is_within_limit, project_slices
from fedvault.masking.seeds import compute_challenge, hash_seeds, list_masks
from fedvault.masking.sender import UpdateMasker, get_words
from fedvault.masking.streams import add_masks
from fedvault.shards.fingerprints import combine_slice_hashes, hash_slices


@dataclass
class MaskedWords:
    """`words` are the unmasked int32 words of `payload`."""

    words: np.ndarray
    payload: bytes
    fingerprint: bytes
    masking: Masking
    seeds: bytes


def mask_update(parameters, member, secret, update, parent, fingerprint, map_function=map, pair_words=None):
    """Return the whole result of a correct sender, without its unmasked words. The payload is writable."""
    masker = UpdateMasker(parameters, member, secret, update, parent, fingerprint, map_function, pair_words)
    shape, layout = masker.shape, SliceLayout(parameters.element_count)
    payload = memoryview(bytearray(shape.length))

    def write_slice(index):
        parts = get_parts(payload, shape.locate_slice(index))
        for output, part in zip(parts, masker.mask_slice(index), strict=True):
            output[:] = part

    list(map_function(write_slice, range(shape.slice_count)))
    fingerprint = combine_slice_hashes(shape, hash_slices(shape, payload))
    words = get_words(payload, shape.element_count)
    masking = masker.add_projection(fingerprint, lambda i: words[layout.locate_elements(i)], map_function)
    return MaskedWords(None, payload, fingerprint, masking, masker.seeds)


def replace_pair_seeds(parameters, seeds, peers, generator):
    """Return `seeds` with random ones for `peers`."""
    seeds = bytearray(seeds)
    for peer in peers:
        start = parameters.indexes[peer] * SEED_BYTES
        seeds[start : start + SEED_BYTES] = generator.bytes(SEED_BYTES)
    return bytes(seeds)


def scale_words(direction, word_norm):
    """Return the int32 words along `direction` whose norm is just below `word_norm`."""
    return np.trunc(direction * (word_norm / np.linalg.norm(direction))).astype(np.int32)


def mask_words(parameters, member, seeds, words, norm, projected_words=None, has_wrong_header=False):
    """Declare `norm`, and the projection of `projected_words`, by default `words`.

    The attempt is the first that a correct inspector approves, or else the last.
    """
    masks, header = np.zeros(len(words), np.uint32), build_masked_header(len(words))
    header = header.swapcase() if has_wrong_header else header
    step = PayloadShape(0, len(words), 4).slice_elements
    for index, start in enumerate(range(0, len(words), step)):
        add_masks(masks[start : start + step], index, list_masks(parameters, member, seeds))
    payload, shape = (
        header + (masks + words.view(np.uint32)).tobytes(),
        PayloadShape(len(header), len(words), 4),
    )
    fingerprint = combine_slice_hashes(shape, hash_slices(shape, payload))
    projected = (words if projected_words is None else projected_words).view(np.uint32)
    clip_factor, digest = parameters.select_clip_factor(member, norm), blake3(payload).digest()
    masking = Masking(
        parameters.context,
        norm,
        clip_factor,
        digest,
        (hash_seeds(seeds),),
        0,
        bytes(PROJECTION_BYTES),
        digest,
    )
    limit = parameters.compute_limit(member, norm, clip_factor)
    # No search of 64 challenges hides words of this norm.
    first_attempt = MAX_ATTEMPT if np.linalg.norm(projected.view(np.int32)) > 1.5 * limit else 0
    for attempt in range(first_attempt, MAX_ATTEMPT + 1):
        masking = replace(masking, attempt=attempt)
        challenge = compute_challenge(member, fingerprint, masking)
        if is_within_limit(project_slices(challenge, [(0, projected)]), limit):
            break
    masking = replace(masking, projection=project_slices(challenge, [(0, masks + projected)]))
    return MaskedWords(words, payload, fingerprint, masking, seeds)


def assert_model_is_mean(model, parent, deltas, weights, step):
    """The flat `model` is `parent` plus the weighted mean of the clipped `deltas`, up to rounding.

    Each sender rounds by at most one `step`, and a code of the model's delta has 15 bits and a sign.
    """
    mean = np.average(np.asarray(deltas, np.float64), axis=0, weights=weights)
    tolerance = len(weights) * step / sum(weights) + np.abs(mean).max() / 30000
    assert tolerance < np.abs(mean).max() / 100, "the tolerance would hide a missing input"
    np.testing.assert_allclose(model, parent + mean, rtol=2e-7, atol=tolerance)
