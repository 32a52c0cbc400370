"""The choice of erasure code, placement caps and aggregators, and the failures that a Config tolerates."""

import math
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from itertools import product, zip_longest

from fedvault.errors import InvalidInputError
from fedvault.formats.blobs import MAX_SHARD_COUNT, Code
from fedvault.formats.config import Member, StorageParameters
from fedvault.formats.genesis import Genesis
from fedvault.formats.thresholds import compute_fault_limit
from fedvault.founding.settings import ConsortiumSettings, StorageSettings
from fedvault.ledger.config_rules import count_slots
from fedvault.ledger.storage.placement import select_nodes
from fedvault.remote.shard_writer import rank_upload_nodes

MAX_DEFAULT_DATA_SHARDS = 10
SECONDS_PER_YEAR = 365 * 86400


def _group_by_region(members: Sequence[Member]) -> list[list[Member]]:
    regions: dict[str, list[Member]] = {}
    for member in members:
        regions.setdefault(member.region, []).append(member)
    return list(regions.values())


def _spread_aggregators(candidate_regions: Mapping[str, str]) -> tuple[str, ...]:
    """Return 5 names, or 3 below 10 candidates, taking one candidate from each region in turn."""
    regions: dict[str, list[str]] = {}
    for name, region in candidate_regions.items():
        regions.setdefault(region, []).append(name)
    names = [name for row in zip_longest(*regions.values()) for name in row if name]
    return tuple(names[: 5 if len(names) >= 10 else 3])


def choose_aggregators(settings: ConsortiumSettings, candidate_regions: Mapping[str, str]) -> tuple[str, ...]:
    """Return the aggregators' names. `candidate_regions` has the region of each member that can be one.

    Raise InvalidInputError if `aggregation.aggregators` contradicts a member's `roles`.
    """
    candidates = [
        entry
        for entry in settings.members
        if entry.name in candidate_regions and entry.allows_role("aggregator")
    ]
    if (names := settings.aggregators) is None:
        return tuple(entry.name for entry in settings.members if "aggregator" in (entry.roles or ())) or (
            _spread_aggregators({entry.name: candidate_regions[entry.name] for entry in candidates})
        )
    if isinstance(names, str):
        trainers = (entry for entry in candidates if entry.allows_role("trainer"))
        names = tuple(entry.name for entry in trainers if entry.member_roles != ("trainer",))
    for index, entry in enumerate(settings.members):
        if entry.roles and ("aggregator" in entry.roles) != (entry.name in names):
            raise InvalidInputError(
                f"members[{index}].roles is {list(entry.roles)}, but aggregation.aggregators "
                f"{'includes' if entry.name in names else 'does not include'} {entry.name!r}"
            )
    return names


def _count_slots_after_failure(
    regions: list[list[Member]], member_cap: int, region_cap: int, *, includes_regions: bool
) -> int:
    """Return the slots that remain without any one member or, with `includes_regions`, any one region."""
    slot_counts = [count_slots(region, member_cap, region_cap) for region in regions]
    if includes_regions:
        return sum(slot_counts) - max(slot_counts)
    losses = [
        slot_count - count_slots(sorted(region, key=_count_nodes)[:-1], member_cap, region_cap)
        for region, slot_count in zip(regions, slot_counts, strict=True)
    ]
    return sum(slot_counts) - max(losses)


def _count_nodes(member: Member) -> int:
    return len(member.storage_nodes)


def choose_storage(members: Sequence[Member], settings: StorageSettings) -> StorageParameters:
    """Return the most efficient code and tightest caps with which writes continue through one failure.

    In order of priority: a blob survives the loss of a member; writes continue without any one member and,
    given four regions, any one region; a blob survives the loss of a region; the most data shards; the
    smallest caps. Raises InvalidInputError if the storage nodes cannot hold a blob at all.
    """
    regions = _group_by_region([member for member in members if member.storage_nodes])
    parity, requested = settings.parity_shards, settings.data_shards
    data_counts = [requested] if requested else range(MAX_DEFAULT_DATA_SHARDS, 0, -1)
    node_count = sum(map(_count_nodes, members))
    if min(data_counts) + parity > node_count:
        raise InvalidInputError(
            f"storage.data_shards + storage.parity_shards is {min(data_counts) + parity}, expected at most "
            f"the number of storage nodes, {node_count}"
        )

    def count_spare_slots(tolerance: str, data: int, member_cap: int, region_cap: int) -> int:
        if tolerance == "none":
            return count_slots(members, member_cap, region_cap) - data - parity
        slot_count = _count_slots_after_failure(
            regions, member_cap, region_cap, includes_regions=tolerance == "region"
        )
        return slot_count - data - parity

    tolerances = ["region", "member", "none"] if len(regions) >= 4 else ["member", "none"]
    for max_member_cap, tolerance, is_relaxed, data in product(
        (parity, MAX_SHARD_COUNT), tolerances, (False, True), data_counts
    ):
        # A relaxed region cap cannot give reads through a region failure, so it cannot give writes either.
        if is_relaxed and tolerance == "region":
            continue
        region_caps = range(parity + 1, data + parity + 1) if is_relaxed else [parity]
        if count_spare_slots(tolerance, data, max_member_cap, region_caps[-1]) < 0:
            continue
        for member_cap, region_cap in product(range(1, max_member_cap + 1), region_caps):
            if count_spare_slots(tolerance, data, member_cap, region_cap) >= 0:
                return StorageParameters(
                    Code(data, parity),
                    member_cap,
                    region_cap,
                    settings.lost_after_seconds,
                    settings.node_capacity_bytes,
                )
    raise AssertionError(f"node_count={node_count} is enough for a blob, but no caps admit one")


@dataclass(frozen=True, slots=True)
class Tolerances:
    """How many simultaneous failures each layer survives. `stalling_*` is the fewest that stall writes.

    Rounds finish with `aggregator_failures` down, and models are correct with `lying_aggregators`.
    """

    validator_failures: int
    aggregator_failures: int
    lying_aggregators: int
    storage_node_losses: int
    member_losses: int
    region_losses: int
    stalling_node_failures: int
    stalling_member_failures: int
    fullest_node_bytes_per_year: int


def _count_stalling_failures(genesis: Genesis, *, per_member: bool) -> int:
    """Return the fewest failed nodes, or members, that leave fewer slots than a blob has shards."""
    storage = genesis.config.storage
    shard_count = storage.code.shard_count
    # costs[s] is the fewest failures that leave s slots in the regions seen so far.
    costs = {0: 0}
    for region in _group_by_region(genesis.config.members):
        region_costs = {0: 0}
        for node_count in map(_count_nodes, region):
            choices = [(min(node_count, storage.member_cap), 0)]
            if per_member:
                choices.append((0, 1))
            else:
                choices += [(left, node_count - left) for left in range(min(node_count, storage.member_cap))]
            region_costs = _combine_costs(region_costs, choices, storage.region_cap)
        costs = _combine_costs(costs, list(region_costs.items()), shard_count)
    return min(cost for slot_count, cost in costs.items() if slot_count < shard_count)


def _combine_costs(costs: dict[int, int], choices: list[tuple[int, int]], max_slots: int) -> dict[int, int]:
    """Extend `costs` by one of `choices`, each a pair of remaining slots and failures."""
    combined: dict[int, int] = {}
    for (slot_count, cost), (added_slots, added_cost) in product(costs.items(), choices):
        total = min(slot_count + added_slots, max_slots)
        combined[total] = min(combined.get(total, cost + added_cost), cost + added_cost)
    return combined


def _estimate_fullest_node_share(genesis: Genesis, sample_count: int = 2000) -> float:
    """Return the fraction of blobs with a shard on the fullest node, from the placement of sample rounds."""
    config = genesis.config
    shard_count = config.storage.code.shard_count
    counts, senders = Counter[int](), list(config.all_trainers)
    for round_number in range(sample_count):
        ranking = rank_upload_nodes(config, bytes(32), round_number, senders[round_number % len(senders)])
        counts.update(select_nodes(config, config.storage, (), ranking, shard_count))
    # Nodes of one member are interchangeable, so their mean has less sampling noise than any one of them.
    shares = [
        sum(counts[node.node_id] for node in member.storage_nodes) / _count_nodes(member)
        for member in config.members
        if member.storage_nodes
    ]
    return max(shares) / sample_count


def compute_tolerances(genesis: Genesis) -> Tolerances:
    config, storage = genesis.config, genesis.config.storage
    parity = storage.code.parity_shards
    blobs_per_year = (len(config.trainers) + 1) * SECONDS_PER_YEAR / config.rounds.deadline_seconds
    update_bytes = genesis.masked_shape.length if config.is_masked else genesis.update_length
    shard_bytes = math.ceil(update_bytes / storage.code.data_shards)
    return Tolerances(
        validator_failures=compute_fault_limit(len(config.validators)),
        aggregator_failures=len(config.aggregators) - config.aggregator_threshold,
        lying_aggregators=config.aggregator_threshold - 1,
        storage_node_losses=parity,
        member_losses=parity // storage.member_cap,
        region_losses=parity // storage.region_cap,
        stalling_node_failures=_count_stalling_failures(genesis, per_member=False),
        stalling_member_failures=_count_stalling_failures(genesis, per_member=True),
        fullest_node_bytes_per_year=round(
            blobs_per_year * shard_bytes * _estimate_fullest_node_share(genesis)
        ),
    )
