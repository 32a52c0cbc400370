"""A trainer's masking of its update, and the reverse. Neither holds more than a few slices of its own."""

import math
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any, Protocol

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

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

# A rounding error above this fraction of the change's norm is measured, and reported to the user.
MAX_ROUNDING_ERROR = 0.1


class ElementReader(Protocol):
    """Flat elements, such as an array."""

    def __getitem__(self, elements: slice, /) -> NDArray[Any]: ...

    def __len__(self) -> int: ...


def get_words(payload: Buffer, element_count: int) -> Words:
    """Return a view of the words of a masked payload."""
    return np.frombuffer(payload, "<u4", element_count, len(payload) - 4 * element_count)


class _Delta:
    """An update's difference from its parent. The arrays are the thread's scratch arrays."""

    def __init__(self, layout: SliceLayout, update: ElementReader, parent: ElementReader) -> None:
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

    def sum_squared_errors(self, multiplier: float, index: int) -> float:
        with np.errstate(under="ignore"):
            values = self._compute_values(index) * multiplier
            return float(np.square(values - np.rint(values)).sum())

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


class UpdateMasker:
    """The masked payload of one update. Equal arguments give equal results.

    `update` and `parent` are the flat elements, and `secret` is that of the member's pinned decryption key.
    Raise InvalidInputError for a non-finite update or another secret.
    `pair_words` is the sum of `list_pair_masks` for any number of the first slices. It only saves time.

    `masking` lacks the attempt and the projection, which depend on the whole payload. Only inspectors may
    get `seeds`. `rounding_error` is relative to the norm, and may be 0 instead of up to MAX_ROUNDING_ERROR.
    """

    def __init__(
        self,
        parameters: MaskParameters,
        member: str,
        secret: bytes,
        update: ElementReader,
        parent: ElementReader,
        adapter_fingerprint: bytes,
        map_function: MapFunction = map,
        pair_words: ElementReader | None = None,
    ) -> None:
        self._member, self._pair_words = member, pair_words
        self.has_pair_words = pair_words is not None and len(pair_words) == parameters.element_count
        self._layout = layout = SliceLayout(parameters.element_count)
        self._header = build_masked_header(layout.element_count)
        self.shape = PayloadShape(len(self._header), layout.element_count, 4)
        delta, context = _Delta(layout, update, parent), parameters.context
        norm = round_norm(math.sqrt(math.fsum(map_function(delta.sum_squares, range(layout.slice_count)))))
        clip_factor = parameters.select_clip_factor(member, norm)
        multiplier = parameters.compute_multiplier(member, clip_factor)
        self.rounding_error = 0.0
        # The expected norm of the errors is at most sqrt(element_count / 12), so most updates skip the pass.
        if 0 < MAX_ROUNDING_ERROR * norm * multiplier < math.sqrt(layout.element_count / 12):
            errors = map_function(partial(delta.sum_squared_errors, multiplier), range(layout.slice_count))
            self.rounding_error = math.sqrt(math.fsum(errors)) / (norm * multiplier)
        self._quantize_slice = partial(delta.quantize_slice, multiplier)
        self._limit = parameters.compute_limit(member, norm, clip_factor)
        salt = derive_salt(secret, context, adapter_fingerprint, norm, clip_factor)
        self.seeds = derive_seeds(parameters, member, secret, salt)
        self._masks = list_masks(parameters, member, self.seeds)
        self._self_mask = self._masks[parameters.indexes[member]]
        fields = (hash_seeds(self.seeds),), 0, bytes(PROJECTION_BYTES), adapter_fingerprint
        self.masking = Masking(context, norm, clip_factor, salt, *fields)

    def mask_slice(self, index: int) -> list[memoryview]:
        """Return the parts of a slice of the masked payload, which the thread's next call overwrites."""
        elements, words = self._layout.locate_elements(index), self._quantize_slice(index)
        if self._pair_words is not None and elements.stop <= len(self._pair_words):
            words += self._pair_words[elements]
            add_masks(words, index, [self._self_mask])
        else:
            add_masks(words, index, self._masks)
        return [words.view(np.uint8).data, *get_parts(self._header, self.shape.locate_slice(index)[1:])]

    def add_projection(
        self, fingerprint: bytes, read_words: Callable[[int], Words], map_function: MapFunction = map
    ) -> Masking:
        """Return the complete claims, given the masked payload's fingerprint and the words of its slices."""

        def project_words(challenge: bytes, read_slice: Callable[[int], Words]) -> bytes:
            def project_group(group: range) -> bytes:
                slices = ((self._layout.locate_elements(index).start, read_slice(index)) for index in group)
                return project_slices(challenge, slices)

            return add_projections(map_function(project_group, self._layout.group_indexes()))

        for attempt in range(MAX_ATTEMPT + 1):
            masking = replace(self.masking, attempt=attempt)
            challenge = compute_challenge(self._member, fingerprint, masking)
            if is_within_limit(project_words(challenge, self._quantize_slice), self._limit):
                return replace(masking, projection=project_words(challenge, read_words))
        raise AssertionError(f"no attempt has a projection within limit={self._limit}")


def open_update(
    parameters: MaskParameters,
    layout: SliceLayout,
    member: str,
    seeds: bytes,
    words: ElementReader,
    parent: ElementReader,
) -> Iterator[NDArray[np.float32]]:
    """Yield each slice of the clipped update that entered the sum, given its masked words and SeedList."""
    masks = negate_masks(list_masks(parameters, member, seeds))
    for index in range(layout.slice_count):
        elements = layout.locate_elements(index)
        add_masks(block := words[elements].copy(), index, masks)
        delta = block.view(np.int32) / parameters.compute_multiplier(member, 1.0)
        with np.errstate(all="ignore"):
            values = (delta + parent[elements]).astype(np.float32)
        yield values
