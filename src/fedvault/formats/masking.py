"""What a masked round adds to statements, manifests and the state. docs/masking.md has the rules."""

from typing import Annotated, Literal, TypeAlias

from msgspec import Meta

from fedvault.formats.encoding import Digest, Name, Struct
from fedvault.formats.round_ids import RoundScoped
from fedvault.formats.sizes import divide_rounding_up

MIN_TRAINER_COUNT, MAX_TRAINER_COUNT = 3, 100
SEED_BYTES = 32
PROJECTION_WORDS = 256
PROJECTION_BYTES = 4 * PROJECTION_WORDS
# An inspector learns the share PROJECTION_WORDS / d of the energy of an update with d values: here 11%.
MIN_MASKED_ELEMENT_COUNT = 2240
# The same holds for the values that an update changes, if the inspector knows which: here 25%.
MIN_CHANGED_ELEMENT_COUNT = 1024
MIN_NORM, MAX_NORM = 2.0**-64, 2.0**64
MAX_GROWTH = 4.0
# A correct update fails an attempt with a probability below 0.07.
MAX_ATTEMPT = 63
# The values of a model delta that share one step.
DELTA_ROW_ELEMENTS = 256

DeltaBits: TypeAlias = Literal[8, 16]
MAX_DELTA_BITS: DeltaBits = 16

Norm: TypeAlias = Annotated[float, Meta(ge=0, le=MAX_NORM)]
ClipFactor: TypeAlias = Annotated[float, Meta(gt=0, le=1)]
Projection: TypeAlias = Annotated[bytes, Meta(min_length=PROJECTION_BYTES, max_length=PROJECTION_BYTES)]
# One seed, or one seed's hash, for each of the round's trainers, concatenated in the order of their names.
# The sender's own index has its self seed.
SeedList: TypeAlias = Annotated[bytes, Meta(max_length=SEED_BYTES * MAX_TRAINER_COUNT)]
# The seeds that `masking.seeds.list_released_seeds` names, concatenated in that order.
ReleasedSeeds: TypeAlias = Annotated[bytes, Meta(max_length=SEED_BYTES * MAX_TRAINER_COUNT**2)]


def count_delta_bytes(element_count: int, delta_bits: DeltaBits) -> int:
    return 4 * divide_rounding_up(element_count, DELTA_ROW_ELEMENTS) + delta_bits // 8 * element_count


class Masking(Struct, frozen=True):
    """A sender's claims about its masked update.

    `norm` is that of its delta before `clip_factor`. `seed_hashes` has one list for each group of inspectors,
    of which there is one. Nobody can verify `adapter_fingerprint`, a keyed hash of the unmasked payload.
    """

    context: Digest
    norm: Norm
    clip_factor: ClipFactor
    salt: Digest
    seed_hashes: Annotated[tuple[SeedList, ...], Meta(min_length=1, max_length=1)]
    attempt: Annotated[int, Meta(ge=0, le=MAX_ATTEMPT)]
    projection: Projection
    adapter_fingerprint: Digest


class RoundNorms(Struct, frozen=True):
    """The norms of a decision's inputs and `over_bound` updates, sorted by member, and their growth."""

    norms: Annotated[tuple[tuple[Name, Norm], ...], Meta(max_length=MAX_TRAINER_COUNT)]
    growth: Annotated[float, Meta(ge=1, le=MAX_GROWTH)]


class MaskedRound(RoundScoped, frozen=True):
    """What a masked round pins, besides its config. Round 0 of a task is never masked.

    `parent_norms` are those of the parent's decision, and `later_norms` those of the last later decision with
    `min_updates` norms. `clip_factors` has each trainer whose last listed nonzero norm exceeded its bound,
    sorted by name. `decided_norms` is the baseline that this round's decision gives, if any.
    """

    context: Digest
    parent_norms: RoundNorms | None = None
    later_norms: RoundNorms | None = None
    clip_factors: tuple[tuple[Name, ClipFactor], ...] = ()
    decided_norms: RoundNorms | None = None

    @property
    def baseline(self) -> RoundNorms | None:
        return self.later_norms or self.parent_norms
