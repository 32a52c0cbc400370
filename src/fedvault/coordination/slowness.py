"""Whether this machine is so much slower than its neighbors that it resigns (journal/2544)."""

import math
import statistics
from collections.abc import Collection, Mapping

from fedvault.aggregation.partitions import Machine
from fedvault.coordination.standbys import MIN_LAG_FRACTION, SLACK_SECONDS, has_long_takeovers
from fedvault.coordination.timers import Timers
from fedvault.coordination.view import RoundView

# With fewer trainers, the differences between counts are noise.
MIN_TRAINER_COUNT = 16
# A slow machine needs at least this multiple of its median neighbor's time.
SLOWNESS_FACTOR = 2
# It also lacks this fraction of the trainers' updates, or MIN_LAG_FRACTION with long takeovers.
MIN_SHORT_LAG_FRACTION = 1 / 2
# Or it has computed for this long without a result.
MIN_COMPUTE_SECONDS = 0.25


def _list_references(view: RoundView, known: Collection[Machine]) -> list[Machine]:
    """Return one active neighbor of each other organization, or none if this machine may not resign.

    Two liars must be no median, and each of its committees must keep the threshold of other machines.
    """
    others = {item.organization: item for item in sorted(view.active_neighbors.intersection(known))}
    others.pop(view.machine.organization, None)
    may_resign = (
        len(view.round_config.trainers) >= MIN_TRAINER_COUNT
        and len(others) >= 2 * view.threshold - 1
        and view.machine not in view.resigned
        and view.active_partitions
        and all(len(set(item.committee) - view.resigned) > view.threshold for item in view.active_partitions)
    )
    return list(others.values()) if may_resign else []


class SlownessDetector:
    """The comparisons of one machine in one masked round: of its reads, and of its computation."""

    def __init__(self) -> None:
        self._lag_time = self._compute_time = self._median_attestation_time = math.inf

    def has_slow_reads(self, view: RoundView, gains: Mapping[Machine, int], timers: Timers) -> bool:
        """`gains` has the growth of each known machine's count."""
        is_lagging = False
        if not view.is_final and (references := _list_references(view, gains)):
            median, own = (
                statistics.median_low(map(gains.__getitem__, references)),
                gains[view.machine],
            )
            fraction = MIN_LAG_FRACTION if has_long_takeovers(view) else MIN_SHORT_LAG_FRACTION
            min_lag = fraction * len(view.round_config.trainers)
            is_lagging = median >= max(own + min_lag, SLOWNESS_FACTOR * own)
        self._lag_time = min(self._lag_time, timers.now) if is_lagging else math.inf
        return timers.has_reached(self._lag_time + SLACK_SECONDS)

    def has_slow_computation(self, view: RoundView, attesters: Collection[str], timers: Timers) -> bool:
        """Call while this machine computes its first partition. `attesters` have attested any."""
        self._compute_time = min(self._compute_time, timers.now)
        references = _list_references(view, view.neighbors)
        if 2 * sum(item.organization in attesters for item in references) <= len(references):
            return False
        self._median_attestation_time = min(self._median_attestation_time, timers.now)
        seconds = SLOWNESS_FACTOR * (self._median_attestation_time - self._compute_time)
        return timers.has_reached(self._compute_time + max(seconds, MIN_COMPUTE_SECONDS))
