"""What a masked round pins when it opens, and the public scalars that follow from that."""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from functools import cached_property
from statistics import median_low

from fedvault.aggregation.outcome import list_sizes
from fedvault.aggregation.rules import CLIP_BOUND_RATIO
from fedvault.errors import InvalidInputError
from fedvault.formats.config import Config
from fedvault.formats.definitions import Definition
from fedvault.formats.encoding import Tag, compute_digest
from fedvault.formats.genesis import Genesis
from fedvault.formats.masking import MIN_NORM, SEED_BYTES, DeltaBits, MaskedRound, Masking, RoundNorms
from fedvault.formats.model_formats import get_model_format
from fedvault.formats.state import RoundState
from fedvault.masking.bounds import NORM_BITS, compute_median_bounds, round_norm

# The largest norm of a trainer's unrounded words. The limits of 100 trainers sum to less than 2**31.
MAX_WORD_NORM = 2.0**24
INITIAL_BOUND_RMS = 0.01
# Running statistics reach the values of the data within round 1, whatever the learning rate (journal/2422).
MIN_INITIAL_BOUND_WITH_STATISTICS = 32.0
# Rounding changes words of this root mean square by 3.6%.
FINE_WORD_RMS = 8
MIN_ORDINARY_FACTOR = 0.5
# The inputs' sum may exceed the sum of their limits by this factor, which covers the norm check's slack.
SUM_NORM_RATIO = 2


def get_sizes(round_config: Config) -> dict[str, int]:
    """Return the size of docs/arithmetic.md of each trainer, in the order of their names."""
    names = sorted(round_config.trainers)
    sizes = [1] * len(names) if round_config.rule == "clipped_mean" else list_sizes(round_config, names)
    return dict(zip(names, sizes, strict=True))


def compute_default_initial_bound(definition: Definition) -> float:
    minimum = MIN_INITIAL_BOUND_WITH_STATISTICS if get_model_format(definition.spec).nonnegative else 0.0
    return max(INITIAL_BOUND_RMS * math.sqrt(max(definition.model_shape.element_count, 1)), minimum)


def _update_clip_factors(factors: dict[str, float], norms: RoundNorms, sizes: Mapping[str, int]) -> None:
    bounds = compute_median_bounds(dict(norms.norms), sizes)
    factors.update({name: bounds[name] / norm for name, norm in norms.norms if norm and name in sizes})


def open_masked_round(
    consortium_id: bytes,
    epoch: int,
    log_loss_digest: bytes | None,
    opened: RoundState,
    round_config: Config,
    previous: MaskedRound | None,
    has_model: bool,
) -> MaskedRound:
    """`previous` is the task's preceding round if that was masked. With `has_model`, it made the parent."""
    assert opened.parent is not None
    parent_norms = later_norms = None
    factors: dict[str, float] = {}
    if previous:
        parent_norms, later_norms, decided = (
            previous.parent_norms,
            previous.later_norms,
            previous.decided_norms,
        )
        factors = dict(previous.clip_factors)
        if decided:
            parent_norms, later_norms = (decided, None) if has_model else (parent_norms, decided)
            _update_clip_factors(factors, decided, get_sizes(round_config))
    history = consortium_id, epoch, log_loss_digest, opened.open_height
    pinned = *history, opened.round_id, round_config.digest, opened.parent
    context = compute_digest(Tag.MASK_CONTEXT, (*pinned, later_norms or parent_norms))
    clip_factors = (item for item in factors.items() if item[1] < 1 and item[0] in round_config.trainers)
    return MaskedRound(opened.round_id, context, parent_norms, later_norms, tuple(sorted(clip_factors)))


@dataclass(frozen=True)
class MaskParameters:
    """The public scalars of a masked round. The mappings have every trainer, in the order of their names."""

    masked_round: MaskedRound
    public_keys: Mapping[str, bytes]
    weights: Mapping[str, int]
    sizes: Mapping[str, int]
    element_count: int
    initial_bound: float
    delta_bits: DeltaBits

    @classmethod
    def from_round(
        cls, genesis: Genesis, round_config: Config, masked_round: MaskedRound
    ) -> "MaskParameters":
        sizes, definition = get_sizes(round_config), genesis.get_definition(round_config)
        return cls(
            masked_round,
            {name: round_config.trainers[name].decryption_key for name in sizes},
            {name: round_config.weights[name] for name in sizes},
            sizes,
            definition.model_shape.element_count,
            round_config.rounds.initial_bound or compute_default_initial_bound(definition),
            round_config.rounds.delta_bits,
        )

    @property
    def context(self) -> bytes:
        return self.masked_round.context

    @cached_property
    def indexes(self) -> dict[str, int]:
        """The index of each trainer in a SeedList."""
        return {name: index for index, name in enumerate(self.sizes)}

    @cached_property
    def _median_bounds(self) -> dict[str, float]:
        baseline = self.masked_round.baseline
        return compute_median_bounds(dict(baseline.norms) if baseline else {}, self.sizes)

    @cached_property
    def bounds(self) -> dict[str, float]:
        """A large trainer with an ordinary norm gets an ordinary bound, which keeps `step` fine."""
        baseline = self.masked_round.baseline
        if baseline is None or math.inf in self._median_bounds.values():
            return dict.fromkeys(self.sizes, self.initial_bound)
        norms = dict(baseline.norms)
        median = median_low(norms.values())
        bounds = {
            name: baseline.growth * min(bound, CLIP_BOUND_RATIO * max(norms.get(name, 0.0), median))
            for name, bound in self._median_bounds.items()
        }
        # A trainer without a norm may stay absent, so it gets only what leaves the others a fine step.
        fine_step = min(self.weights.values()) * median / (FINE_WORD_RMS * math.sqrt(self.element_count))
        limit = max(fine_step * MAX_WORD_NORM, *(self.weights[name] * bounds[name] for name in bounds))
        return bounds | {
            name: min(baseline.growth * bound, max(limit / self.weights[name], bounds[name]))
            for name, bound in self._median_bounds.items()
            if name not in norms
        }

    @cached_property
    def step(self) -> float:
        return max(self.weights[name] * bound for name, bound in self.bounds.items()) / MAX_WORD_NORM

    def compute_max_clip_factor(self, member: str, norm: float) -> float:
        return self.bounds[member] / max(self.bounds[member], norm)

    def select_clip_factor(self, member: str, norm: float) -> float:
        """Return the factor that a correct client applies to a delta with the rounded `norm`.

        The last factor keeps a persistent outlier from an exclusion when all norms fall. It at most halves an
        update of ordinary size, because a sum with a negligible input hides the other inputs less.
        """
        ordinary_norm = self._median_bounds[member] / CLIP_BOUND_RATIO
        floor = min(MIN_ORDINARY_FACTOR, ordinary_norm / max(norm, MIN_NORM))
        last_factor = dict(self.masked_round.clip_factors).get(member, 1.0)
        return min(max(last_factor, floor), self.compute_max_clip_factor(member, norm))

    def compute_multiplier(self, member: str, clip_factor: float) -> float:
        return clip_factor * self.weights[member] / self.step

    def compute_limit(self, member: str, norm: float, clip_factor: float) -> int:
        """Return the largest norm of correct words. Rounding adds at most 1/2 to a value, or doubles it."""
        word_norm = norm * self.compute_multiplier(member, clip_factor)
        return math.ceil(word_norm + min(word_norm, math.sqrt(self.element_count) / 2))

    def compute_sum_limit(self, inputs: Mapping[str, Masking]) -> int:
        """Return the largest norm of the unmasked sum of `inputs` that may become a model."""
        limits = (self.compute_limit(name, item.norm, item.clip_factor) for name, item in inputs.items())
        return SUM_NORM_RATIO * sum(limits)

    def compute_mean_step(self, inputs: Mapping[str, Masking]) -> float:
        """Return the change of the model for each unit of the sum of `inputs`."""
        return self.step / sum(self.weights[name] for name in inputs)

    def check_masking(self, member: str, masking: Masking) -> None:
        """Raise InvalidInputError unless the public claims of the trainer `member` fit this round."""
        if masking.context != self.context:
            raise InvalidInputError(f"context={masking.context.hex()}, expected {self.context.hex()}")
        if round_norm(masking.norm) != masking.norm:
            raise InvalidInputError(f"norm={masking.norm}, expected {NORM_BITS} significant bits")
        if masking.clip_factor > (maximum := self.compute_max_clip_factor(member, masking.norm)):
            raise InvalidInputError(f"clip_factor={masking.clip_factor}, expected at most {maximum}")
        if (length := len(masking.seed_hashes[0])) != SEED_BYTES * len(self.sizes):
            raise InvalidInputError(
                f"seed_hashes has {length} bytes, expected {SEED_BYTES * len(self.sizes)}"
            )
