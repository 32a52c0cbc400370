"""A member's update before it is signed."""

import asyncio
from dataclasses import dataclass
from typing import TYPE_CHECKING

from fedvault.errors import InvalidInputError
from fedvault.formats.blobs import MAX_SLICE_SEGMENTS, SEGMENT_ELEMENTS
from fedvault.formats.encoding import Buffer
from fedvault.formats.genesis import Genesis
from fedvault.formats.spec import HEADER_LENGTH_BYTES, AdapterSpec, Dtype
from fedvault.formats.state import RoundState
from fedvault.runtime.spools import Spool
from fedvault.shards.fingerprints import combine_slice_hashes, hash_slice, read_payload_shape

if TYPE_CHECKING:
    from fedvault.adapters.payload import PayloadBytes


def list_version_1_fingerprints(genesis: Genesis, payload: "PayloadBytes") -> list[bytes]:
    """Return the fingerprint that `payload` had before the upgrade, if the consortium had version 1."""
    from fedvault.adapters.payload_files import read_fingerprint

    return [read_fingerprint(payload, len(payload))] if genesis.version == 1 else []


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
    parent_payload: "PayloadBytes | None" = None

    def names_parent_of(self, round_state: RoundState) -> bool:
        return round_state.parent is not None and round_state.parent.fingerprint in self.parents


class NewUpdate:
    """A canonical payload with its hashes. `fingerprints` has `fingerprint`, and any of version 1."""

    def __init__(
        self,
        genesis: Genesis,
        payload: Buffer | Spool,
        origin: Origin,
        slice_hashes: list[bytes] | None = None,
    ) -> None:
        header_bytes = HEADER_LENGTH_BYTES + int.from_bytes(payload[:HEADER_LENGTH_BYTES], "little")
        self.payload, self.origin = payload, origin
        self.shape = read_payload_shape(payload[:header_bytes], len(payload))
        slices = map(self.read_slice, range(self.shape.slice_count))
        self.slice_hashes = slice_hashes or list(map(hash_slice, slices))
        self.fingerprint = combine_slice_hashes(self.shape, self.slice_hashes)
        self.fingerprints = (self.fingerprint, *list_version_1_fingerprints(genesis, payload))
        # By fingerprint: the parents that the submission has read. Several of its steps need them at once.
        self.parent_payloads: dict[bytes, PayloadBytes] = {}
        self.parent_lock = asyncio.Lock()

    def read_slice(self, index: int) -> list[memoryview]:
        return [memoryview(self.payload[part.start : part.stop]) for part in self.shape.locate_slice(index)]

    @property
    def has_large_slices(self) -> bool:
        return self.shape.slice_elements == MAX_SLICE_SEGMENTS * SEGMENT_ELEMENTS


def convert_fingerprints(
    genesis: Genesis, spec: AdapterSpec, update: NewUpdate, dtype: Dtype
) -> tuple[bytes, ...]:
    """Return the `fingerprints` of the same values in `dtype`; none if the conversion is lossy."""
    from fedvault.adapters.payload_elements import convert_payload
    from fedvault.adapters.payload_files import read_fingerprint

    if dtype == spec.dtype:
        return update.fingerprints
    payload = convert_payload(spec, update.payload, dtype)
    try:
        return read_fingerprint(payload, payload.shape), *list_version_1_fingerprints(genesis, payload)
    except InvalidInputError:
        return ()
