"""How many more bytes of shards fit before the nodes cannot take a new blob within the caps.

Placement ignores free space. It loads the members in proportion to their nodes, up to the median member's
count, and skips the nodes that are full. So small disks fill first, and the caps can leave large ones unused.
"""

from collections.abc import Mapping
from statistics import median_high

import numpy as np
from numpy.typing import NDArray

from fedvault.formats.config import Config
from fedvault.formats.thresholds import compute_fault_limit
from fedvault.ledger.storage.placement import count_by_owner, select_nodes

BISECTION_STEP_COUNT = 24
# A node counts as full once it would be within this fraction of the result so far. That bounds the number of
# steps, and lowers the result by about that fraction at most.
FULL_TOLERANCE = 0.005


def has_enough_slots(config: Config, node_ids: list[int]) -> bool:
    """Return whether those nodes can hold every shard of a new blob within the caps."""
    shard_count = config.storage.code.shard_count
    return len(select_nodes(config, config.storage, (), node_ids, shard_count)) == shard_count


def _compute_member_loads(
    config: Config, regions: NDArray[np.intp], weights: NDArray[np.float64], node_counts: NDArray[np.intp]
) -> NDArray[np.float64]:
    """Return each member's mean number of shards of a blob, if it has `node_counts` nodes with room."""
    storage, max_loads = config.storage, np.minimum(node_counts, config.storage.member_cap)

    def apply_caps(scale: float) -> NDArray[np.float64]:
        loads = np.minimum(scale * weights * node_counts, max_loads)
        region_loads = np.maximum(np.bincount(regions, loads), storage.region_cap)
        return np.asarray(loads * storage.region_cap / region_loads[regions], np.float64)

    low, high = 0.0, 1 / float(weights.min())
    for _ in range(BISECTION_STEP_COUNT):
        middle = (low + high) / 2
        low, high = (middle, high) if apply_caps(middle).sum() < storage.code.shard_count else (low, middle)
    return apply_caps(high)


def compute_store_room(config: Config, node_rooms: Mapping[int, float]) -> float:
    """Return the bytes of shards that fit, given the finite bytes that each active node claims to have.

    No member counts for more than the one with the (f + 1)-th most room, which is at most a correct member's
    claim. With under 2f + 1 members, that is the median one.
    """
    node_ids = list(node_rooms)
    counts = count_by_owner(config, node_ids)
    if not counts:
        return 0.0
    names, node_limit = list(counts), median_high(counts.values())
    owners = np.array([names.index(config.node_owners[node_id].name) for node_id in node_ids])
    _, regions = np.unique([config.members_by_name[name].region for name in names], return_inverse=True)
    weights = np.array([min(node_limit / counts[name], 1.0) for name in names])
    rooms = np.array([node_rooms[node_id] for node_id in node_ids], np.float64)
    liar_count = min(compute_fault_limit(len(config.validators)), (len(names) - 1) // 2)
    member_rooms = np.full(len(names), np.sort(np.bincount(owners, rooms))[-1 - liar_count])

    # `stored_bytes` sums one shard of each blob.
    stored_bytes, has_room = 0.0, (rooms > 0) & (member_rooms[owners] > 0)
    while has_enough_slots(config, [node_ids[index] for index in np.flatnonzero(has_room)]):
        node_counts = np.bincount(owners[has_room], minlength=len(names))
        member_loads = _compute_member_loads(config, regions, weights, node_counts)
        indexes = np.flatnonzero(has_room)
        members = owners[indexes]
        loads = member_loads[members] / node_counts[members]
        remaining = np.minimum(rooms[indexes] / loads, member_rooms[members] / member_loads[members])
        step = float(remaining.min())
        stored_bytes += step
        rooms[indexes] -= step * loads
        member_rooms -= step * member_loads
        has_room[indexes] = remaining > step + FULL_TOLERANCE * stored_bytes
    return stored_bytes * config.storage.code.shard_count
