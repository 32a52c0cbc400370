"""Ranks the inputs of rounds by how much their changes differ from the other inputs' in length and direction.

A score is a reason to examine an update, and no evidence. journal/553-finding-a-poisoned-update.md has the
rates of hits and false alarms behind the constants.
"""

import math
from collections.abc import Mapping, Sequence
from functools import lru_cache
from itertools import chain
from statistics import median

import msgspec
import numpy as np
from msgspec.structs import replace

from fedvault.adapters.payload import Array
from fedvault.aggregation.rules import CLIP_BOUND_RATIO, compute_bounds

# The cosine of two sketches has a standard error of about 1 / sqrt(SKETCH_ELEMENTS), or 0.006.
SKETCH_ELEMENTS = 2**15
MIN_COMPARED_INPUTS = 3
MIN_SUSPECT_SCORE = 4.0
# The spread of a few similar inputs is near zero, and would give any difference a high score.
MIN_AGREEMENT_SPREAD, MIN_LOG_NORM_SPREAD = 0.04, 0.06
# The standard deviation of a normal distribution over its median absolute deviation.
_SPREAD_RATIO = 1.4826


class InputScore(msgspec.Struct, frozen=True):
    """How one input's change from the parent compares with those of its round's other inputs.

    `norm_ratio` is `norm` over the norm that the others predict for a member of its size, and `norm_growth`
    is `norm` over its sender's norm in the previous round, if known. `agreement` is the cosine with the sum
    of the others' directions. `score` combines a high ratio or growth with a low agreement, each in robust
    standard deviations from the round's median. A masked round has only declared norms, and no agreement.
    """

    round: int
    member: str
    score: float
    norm: float
    norm_ratio: float
    norm_growth: float | None
    agreement: float | None
    median_agreement: float | None


class SuspectsReport(msgspec.Struct, frozen=True):
    """The inputs of a range of rounds by decreasing score, divided at MIN_SUSPECT_SCORE.

    `skipped_rounds` have a model, but an erased input or too few changed ones. The scores of
    `masked_rounds` rest only on norms.
    """

    suspects: list[InputScore]
    others: list[InputScore]
    skipped_rounds: list[int]
    masked_rounds: list[int]


@lru_cache(maxsize=1)
def _generate_signs(seed: bytes, count: int) -> Array:
    bits = np.random.default_rng(int.from_bytes(seed)).integers(0, 2, count, np.int8)
    return np.where(bits, np.int8(1), np.int8(-1))


def sketch_change(parent: Array, update: Array, seed: bytes) -> tuple[float, Array]:
    """Return the norm of `update` - `parent`, and a sketch that preserves its products with other changes.

    The sketches of a round share `seed`, which no sender may know in advance.
    """
    signs, sketch, square_sum = _generate_signs(seed, len(parent)), np.zeros(SKETCH_ELEMENTS), 0.0
    for start in range(0, len(parent), SKETCH_ELEMENTS):
        part = slice(start, start + SKETCH_ELEMENTS)
        change = update[part].astype(np.float64) - parent[part]
        square_sum += float(np.square(change).sum())
        sketch[: len(change)] += change * signs[part]
    return math.sqrt(square_sum), sketch


def _normalize_vector(vector: Array) -> Array:
    return vector / (float(np.linalg.norm(vector)) or 1.0)


def _compute_excesses(values: Sequence[float], min_spread: float) -> list[float]:
    """Return by how many robust standard deviations each of `values` exceeds their median, or zero."""
    center = median(values)
    spread = max(_SPREAD_RATIO * median(abs(value - center) for value in values), min_spread)
    return [max(value - center, 0.0) / spread for value in values]


def _compute_ratio_excesses(ratios: Sequence[float | None]) -> list[float]:
    logarithms = [math.log(ratio) for ratio in ratios if ratio]
    excesses = iter(_compute_excesses(logarithms, MIN_LOG_NORM_SPREAD) if logarithms else ())
    return [next(excesses) if ratio else 0.0 for ratio in ratios]


def score_inputs(
    round_number: int,
    changes: Mapping[str, tuple[float, Array | None]],
    sizes: Sequence[int],
    previous: Sequence[InputScore] = (),
) -> list[InputScore]:
    """Score the changed inputs, unless too few are. `changes` is by member, and in the order of `sizes`.

    A masked update has no sketch.
    `previous` is the result for the round before. Unequal members differ more from each other than from that.
    """
    sizes_by_member = {
        member: size for member, size in zip(changes, sizes, strict=True) if changes[member][0]
    }
    if len(sizes_by_member) < MIN_COMPARED_INPUTS:
        return []
    norms, sketches = zip(*(changes[member] for member in sizes_by_member), strict=True)
    bounds = compute_bounds(norms, list(sizes_by_member.values()))
    ratios = [CLIP_BOUND_RATIO * norm / bound for norm, bound in zip(norms, bounds, strict=True)]
    earlier = {item.member: item.norm for item in previous}
    growths = [changes[name][0] / earlier[name] if name in earlier else None for name in sizes_by_member]
    norm_scores = map(max, _compute_ratio_excesses(ratios), _compute_ratio_excesses(growths))
    norm_rows = zip(sizes_by_member, norm_scores, norms, ratios, growths, strict=True)
    scores = [InputScore(round_number, *row, None, None) for row in norm_rows]
    if any(sketch is None for sketch in sketches):
        return scores
    # Each input has the same length in the sum, so a long or heavy one cannot make the others disagree.
    total = sum(map(_normalize_vector, sketches))
    agreements = [float(own @ _normalize_vector(total - own)) for own in map(_normalize_vector, sketches)]
    excesses = _compute_excesses([-value for value in agreements], MIN_AGREEMENT_SPREAD)
    return [
        replace(
            item, score=math.hypot(item.score, excess), agreement=value, median_agreement=median(agreements)
        )
        for item, excess, value in zip(scores, excesses, agreements, strict=True)
    ]


def rank_inputs(
    rounds: Mapping[int, Sequence[InputScore]], masked_rounds: Sequence[int] = ()
) -> SuspectsReport:
    """`rounds` has the result of `score_inputs` for each round."""
    inputs = sorted(chain.from_iterable(rounds.values()), key=lambda item: -item.score)
    count = sum(item.score >= MIN_SUSPECT_SCORE for item in inputs)
    skipped_rounds = [number for number in rounds if not rounds[number]]
    return SuspectsReport(inputs[:count], inputs[count:], skipped_rounds, list(masked_rounds))
