"""Which storage nodes hold a blob's shards: rendezvous hashing within the member and region caps."""

from collections import Counter
from collections.abc import Iterable, Sequence

from blake3 import blake3

from fedvault.formats.config import Config, StorageParameters
from fedvault.formats.encoding import Tag, compute_digest
from fedvault.formats.round_ids import RoundId


def rank_nodes(config: Config, consortium_id: bytes, round_id: RoundId, member: str) -> list[int]:
    """Return the active nodes' ids, best first, for the blob of (round_id, member)."""
    seed = compute_digest(Tag.PLACEMENT, (consortium_id, round_id, member))
    # A node's score is the 8 bytes at offset 8 * node_id of the seed's BLAKE3 output stream.
    scores = blake3(seed).digest(8 * (max(config.nodes, default=0) + 1))
    node_ids = [node.node_id for node in config.nodes.values() if node.state == "active"]
    return sorted(node_ids, key=lambda node_id: scores[8 * node_id : 8 * node_id + 8])


def count_by_owner(config: Config, node_ids: Iterable[int]) -> Counter[str]:
    return Counter(config.node_owners[node_id].name for node_id in node_ids)


def sort_by_owner_failures(config: Config, ranking: list[int], failed_nodes: Iterable[int]) -> None:
    """Sort `ranking` stably, so that the members with the fewest of `failed_nodes` come first.

    A faulty member can register dozens of nodes, and let each fail in turn.
    """
    failure_counts = count_by_owner(config, failed_nodes)
    ranking.sort(key=lambda node_id: failure_counts[config.node_owners[node_id].name])


def select_nodes(
    config: Config, storage: StorageParameters, holders: Iterable[int], ranking: Iterable[int], count: int
) -> list[int]:
    """Return up to `count` nodes of `ranking`, in order, that can join `holders` within the caps."""
    used = set(holders)
    owners = [config.node_owners[node_id] for node_id in used]
    members, regions = [owner.name for owner in owners], [owner.region for owner in owners]
    selected: list[int] = []
    for node_id in ranking:
        if len(selected) == count:
            break
        owner = config.node_owners[node_id]
        if (
            node_id not in used
            and members.count(owner.name) < storage.member_cap
            and regions.count(owner.region) < storage.region_cap
        ):
            used.add(node_id)
            members.append(owner.name)
            regions.append(owner.region)
            selected.append(node_id)
    return selected


def is_within_caps(config: Config, storage: StorageParameters, holders: Sequence[int]) -> bool:
    """Return whether `holders`, all known to `config`, are distinct and within the caps."""
    return len(select_nodes(config, storage, (), holders, len(holders))) == len(holders)
