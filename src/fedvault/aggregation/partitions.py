"""Which aggregator machines compute which slices (journal/175).

The aggregators form a ring, and a slice's committee is consecutive organizations of it. So membership depends
only on names and regions. Link rates and machine counts decide who is active, and on which machine.
"""

import statistics
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from functools import lru_cache
from itertools import groupby
from typing import NamedTuple

from fedvault.errors import RefusedError
from fedvault.formats.config import Config, Endpoint
from fedvault.formats.genesis import Genesis

# A closed round is overdue after OVERDUE_SECONDS plus this multiple of its predicted transfer time.
OVERDUE_SECONDS, OVERDUE_TRANSFER_FACTOR = 30.0, 3


class Machine(NamedTuple):
    """One process of an organization's aggregator."""

    organization: str
    machine_index: int

    def get_endpoint(self, config: Config) -> Endpoint:
        return config.active_aggregators[self.organization].endpoints[self.machine_index]


@dataclass(frozen=True, slots=True)
class Partition:
    """Consecutive slices with one committee: the active machines, then the standbys in order of takeover."""

    slices: range
    committee: tuple[Machine, ...]

    @property
    def organizations(self) -> set[str]:
        return {machine.organization for machine in self.committee}


class _Organization(NamedTuple):
    region: str
    name: str
    machine_count: int
    total_mbit: int


def compute_committee_size(threshold: int, overdue_count: int = 0) -> int:
    """The first `overdue` record adds `threshold` standbys, and each further one twice as many."""
    return (threshold << overdue_count) + threshold - 1


def _build_ring(organizations: Sequence[_Organization]) -> list[_Organization]:
    """Deal the organizations, largest region first, into arcs that each have at most one of a region."""
    sizes = Counter(item.region for item in organizations)
    ordered = sorted(organizations, key=lambda item: (-sizes[item.region], item))
    arc_count = max(sizes.values())
    return [item for arc in range(arc_count) for item in ordered[arc::arc_count]]


def _list_substitutes(
    ranked: Sequence[_Organization], size: int, present_count: int, absent: Sequence[str]
) -> list[_Organization]:
    """Return those that follow the committee `ranked[:size]`, until `present_count` of all are not absent."""
    substitutes, missing_count = [], present_count - sum(item.name not in absent for item in ranked[:size])
    for item in ranked[size:]:
        if missing_count:
            substitutes.append(item)
            missing_count -= item.name not in absent
    return substitutes


def _balance_load(committees: Sequence[list[_Organization]], threshold: int) -> None:
    """Swap an active member with a standby, in each slice's committee, while that evens the load."""
    loads = Counter(item for committee in committees for item in committee[:threshold])
    is_changed = len(committees[0]) > threshold
    while is_changed:
        is_changed = False
        for committee in committees:
            active = max(committee[:threshold], key=lambda item: loads[item] / item.total_mbit)
            standby = min(committee[threshold:], key=lambda item: (loads[item] + 1) / item.total_mbit)
            if (loads[standby] + 1) * active.total_mbit < loads[active] * standby.total_mbit:
                left, right = committee.index(active), committee.index(standby)
                committee[left], committee[right], is_changed = standby, active, True
                loads.update({active: -1, standby: 1})


@lru_cache(maxsize=64)
def _plan_partitions(
    organizations: tuple[_Organization, ...],
    threshold: int,
    slice_count: int,
    absent: tuple[str, ...],
    overdue_count: int,
) -> tuple[Partition, ...]:
    ring = _build_ring(organizations)
    size = min(len(ring), compute_committee_size(threshold))
    present_count = compute_committee_size(threshold, overdue_count)
    starts = [index * len(ring) // slice_count for index in range(slice_count)]
    committees = [(ring + ring)[start : start + size] for start in starts]
    _balance_load(committees, threshold)
    partitions: list[Partition] = []
    # Sorting makes the slices with the same members and the same active ones consecutive.
    for run_index, ((start, committee), run) in enumerate(
        groupby(sorted(zip(starts, committees, strict=True)))
    ):
        substitutes = tuple(
            Machine(item.name, run_index % item.machine_count)
            for item in _list_substitutes(ring[start:] + ring[:start], size, present_count, absent)
        )
        run_length = len(list(run))
        machines_by_slice = [
            tuple(
                Machine(
                    item.name, (run_index + position * item.machine_count // run_length) % item.machine_count
                )
                for item in committee
            )
            for position in range(run_length)
        ]
        for machines, group in groupby(machines_by_slice):
            first = partitions[-1].slices.stop if partitions else 0
            partitions.append(Partition(range(first, first + len(list(group))), machines + substitutes))
    return tuple(partitions)


def plan_partitions(
    genesis: Genesis, config: Config, absent: tuple[str, ...] = (), overdue_count: int = 0
) -> tuple[Partition, ...]:
    """Return the partitions in slice order. `absent` and `overdue_count` only add machines to committees.

    The first partition's committee also signs the round's decision and manifest. Raise RefusedError for a
    task without aggregators, which is paused or finished.
    """
    if not config.active_aggregators:
        raise RefusedError(f"the task {config.task.name!r} has no aggregator")
    organizations = []
    for name, aggregator in config.active_aggregators.items():
        count = 1 + len(aggregator.other_addresses)
        region = config.members_by_name[name].region
        organizations.append(_Organization(region, name, count, count * config.link_rates[name]))
    slice_count = genesis.get_definition(config).update_shape.slice_count
    return _plan_partitions(
        tuple(organizations), config.aggregator_threshold, slice_count, absent, overdue_count
    )


def can_committees_grow(config: Config, overdue_count: int) -> bool:
    return compute_committee_size(config.aggregator_threshold, overdue_count) < len(config.active_aggregators)


def compute_overdue_seconds(genesis: Genesis, config: Config) -> float:
    """Return the time from a round's close, or from its latest `overdue` record, until the next is due.

    The predicted transfer time is that in which the median machine reads its slices of every update.
    """
    definition, slice_counts = genesis.get_definition(config), Counter[Machine]()
    for partition in plan_partitions(genesis, config):
        slice_counts.update(dict.fromkeys(partition.committee, len(partition.slices)))
    shape = definition.masked_shape if config.is_masked else definition.update_shape
    round_mbit = len(config.trainers) * shape.length * 8 / 10**6
    transfer_seconds = statistics.median(
        round_mbit * count / shape.slice_count / config.link_rates[machine.organization]
        for machine, count in slice_counts.items()
    )
    return OVERDUE_SECONDS + OVERDUE_TRANSFER_FACTOR * transfer_seconds
