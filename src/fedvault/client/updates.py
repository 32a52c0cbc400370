"""A member's update before it is signed."""

from dataclasses import dataclass

from msgspec.structs import replace

from fedvault.errors import InvalidInputError
from fedvault.formats.blobs import MAX_SLICE_SEGMENTS, SEGMENT_ELEMENTS
from fedvault.formats.genesis import Genesis
from fedvault.formats.spec import AdapterSpec, Dtype
from fedvault.formats.state import RoundState
from fedvault.shards.fingerprints import (
    combine_slice_hashes,
    compute_fingerprint,
    hash_slices,
    read_payload_shape,
)


def list_version_1_fingerprints(genesis: Genesis, payload: memoryview) -> list[bytes]:
    """Return the fingerprint that `payload` had before the upgrade, if the consortium had version 1."""
    return [compute_fingerprint(payload, len(payload))] if genesis.version == 1 else []


@dataclass(frozen=True, slots=True)
class Origin:
    """What a caller states about an update: its `round_number`, or else the fingerprints of its parent.

    `parent_task` is the task that the parent names. `reference` is signed with the update. No round after
    `max_round` takes the update, even if it has the same parent. `parent_payload` is the caller's copy of the
    parent, if that still has the first fingerprint of `parents`.
    """

    round_number: int | None
    parents: tuple[bytes, ...]
    parent_task: str | None
    reference: str
    max_round: int | None
    parent_payload: memoryview | None = None

    def names_parent_of(self, round_state: RoundState) -> bool:
        return round_state.parent is not None and round_state.parent.fingerprint in self.parents


class NewUpdate:
    """A canonical payload with its hashes. `fingerprints` has `fingerprint`, and any of version 1."""

    def __init__(self, genesis: Genesis, payload: memoryview, origin: Origin) -> None:
        self.payload, self.origin, self.shape = payload, origin, read_payload_shape(payload)
        self.slice_hashes = hash_slices(self.shape, payload)
        self.fingerprint = combine_slice_hashes(self.shape, self.slice_hashes)
        self.fingerprints = (self.fingerprint, *list_version_1_fingerprints(genesis, payload))

    @property
    def has_large_slices(self) -> bool:
        return self.shape.slice_elements == MAX_SLICE_SEGMENTS * SEGMENT_ELEMENTS


def convert_fingerprints(
    genesis: Genesis, spec: AdapterSpec, update: NewUpdate, dtype: Dtype
) -> tuple[bytes, ...]:
    """Return the `fingerprints` of the same values in `dtype`; none if the conversion is lossy."""
    from fedvault.adapters.payload import PayloadLayout
    from fedvault.adapters.reader import build_payload

    if dtype == spec.dtype:
        return update.fingerprints
    try:
        payload = build_payload(PayloadLayout(spec).get_tensors(update.payload), replace(spec, dtype=dtype))
    except InvalidInputError:
        return ()
    return compute_fingerprint(payload), *list_version_1_fingerprints(genesis, payload)
