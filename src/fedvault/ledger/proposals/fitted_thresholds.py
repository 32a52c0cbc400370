"""The thresholds that fit the members and aggregators that a proposal leaves."""

from typing import NamedTuple

from fedvault.formats.config import Config
from fedvault.formats.thresholds import (
    compute_default_min_updates,
    compute_majority,
    compute_min_threshold,
    compute_quorum,
    scale_parameter,
)


class Threshold(NamedTuple):
    """A parameter's value, and the number of organizations of which it is a threshold."""

    value: int
    total: int


def map_thresholds(config: Config) -> dict[str, Threshold]:
    """Return them by field of SetParameters. `min_updates` is that of the task that `config` selects."""
    return {
        "aggregator_threshold": Threshold(config.aggregator_threshold, len(config.aggregators)),
        "governance_threshold": Threshold(config.governance_threshold, len(config.voters)),
        "min_updates": Threshold(config.rounds.min_updates, len(config.trainers)),
    }


def _scale_aggregator_threshold(config: Config, result: Config) -> int:
    """A default follows the count and the setting. Among named aggregators, a majority stays a majority."""
    threshold, count = config.aggregator_threshold, len(result.aggregators)
    old_default, default = (
        (compute_min_threshold if item.members_aggregate else compute_majority)(len(item.aggregators))
        for item in (config, result)
    )
    was_majority = threshold >= compute_majority(len(config.aggregators))
    minimum = default if was_majority else compute_min_threshold(count)
    return default if threshold == old_default else max(min(threshold, count), minimum)


def fit_thresholds(config: Config, result: Config) -> dict[str, int]:
    """Return the values of `map_thresholds(config)`, scaled to the counts of `result`."""
    voter_counts = len(config.voters), len(result.voters)
    trainer_counts = len(config.trainers), len(result.trainers)
    return {
        "aggregator_threshold": _scale_aggregator_threshold(config, result),
        "governance_threshold": scale_parameter(
            config.governance_threshold, *voter_counts, compute_quorum, compute_majority(voter_counts[1])
        ),
        "min_updates": scale_parameter(
            config.rounds.min_updates, *trainer_counts, compute_default_min_updates, result.min_updates_floor
        ),
    }
