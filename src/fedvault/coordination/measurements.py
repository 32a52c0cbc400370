"""Combining the measurements of an input's slices and partitions. Their bounds change no result."""

import math
from collections.abc import Iterable, Sequence

from fedvault.aggregation.outcome import Assessment
from fedvault.formats.aggregator_requests import InputMeasurement
from fedvault.formats.masking import Masking
from fedvault.formats.statements import ExclusionReason
from fedvault.masking.projection import add_projections

# A wrong shape precedes all of these verdicts: every partition sees it in the statement, and reads nothing.
VERDICT_PRECEDENCE: tuple[ExclusionReason, ...] = (
    "corrupt_payload",
    "spec_mismatch",
    "non_finite",
    "out_of_range",
)


def combine_measurements(parts: Iterable[InputMeasurement]) -> InputMeasurement:
    """Each term of the result is the rounded remainder of the exact sum, so equal sums have equal terms."""
    parts = list(parts)
    verdicts = {part.verdict for part in parts}
    for verdict in VERDICT_PRECEDENCE:
        if verdict in verdicts:
            return InputMeasurement(verdict)
    values, terms = [value for part in parts for value in part.square_sum], []
    while term := math.fsum(values):
        terms.append(term)
        values.append(-term)
    return InputMeasurement(None, tuple(terms))


def assess_input(parts: Iterable[InputMeasurement]) -> Assessment:
    total = combine_measurements(parts)
    return Assessment(math.sqrt(math.fsum(total.square_sum)), total.verdict)


def assess_masked_input(parts: Sequence[InputMeasurement], masking: Masking) -> ExclusionReason | None:
    if verdict := combine_measurements(parts).verdict:
        return verdict
    return (
        None
        if add_projections(part.projection for part in parts) == masking.projection
        else "projection_mismatch"
    )
