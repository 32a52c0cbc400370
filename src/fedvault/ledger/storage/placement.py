"""Which storage nodes hold a blob's shards: rendezvous hashing within the member and region caps."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from statistics import median_high

from blake3 import blake3

from fedvault.formats.config import Config, StorageParameters
from fedvault.formats.encoding import Tag, compute_digest
from fedvault.formats.round_ids import RoundId


def rank_nodes(config: Config, consortium_id: bytes, round_id: RoundId, member: str) -> list[int]:
    """Return the active nodes' ids, best first, for the blob of (round_id, member).

    A member registers nodes without an approval, so those beyond the median member's count rank last.
    """
    seed = compute_digest(Tag.PLACEMENT, (consortium_id, round_id, member))
    # A node's score is the 8 bytes at offset 8 * node_id of the seed's BLAKE3 output stream.
    scores = blake3(seed).digest(8 * (max(config.nodes, default=0) + 1))
    owned_scores = defaultdict(list)
    for node_id, node in config.nodes.items():
        if node.state == "active":
            owned_scores[config.node_owners[node_id].name].append(
                (scores[8 * node_id : 8 * node_id + 8], node_id)
            )
    limit = median_high(list(map(len, owned_scores.values())) or [0])
    regular, surplus = [], []
    for entries in owned_scores.values():
        # The scores' low bytes, which barely affect the rank, select other surplus nodes for each blob.
        entries.sort(key=lambda entry: entry[0][4:])
        regular += entries[:limit]
        surplus += entries[limit:]
    return [node_id for _, node_id in sorted(regular) + sorted(surplus)]


def _compute_ring_offset(config: Config, ring: Sequence[str], member: str, seed: bytes) -> int:
    """Return a slot of `member`. The trainers without one are spread evenly over `ring`."""
    if member in (owners := set(ring)):
        return ring.index(member) + int.from_bytes(seed) % ring.count(member)
    others = sorted({member, *config.trainers} - owners)
    return others.index(member) * len(ring) // len(others)


def rank_update_nodes(config: Config, consortium_id: bytes, round_id: RoundId, member: str) -> list[int]:
    """Like `rank_nodes`, but the best nodes of a round's updates load all members' links evenly.

    A round has a ring with one slot for each node, up to the median member's count, on which each region
    and each member is contiguous. An update takes evenly spaced slots, of which the first is its sender's.
    No ledger rule depends on this order (journal/2361).
    """
    ranking, node_ids = rank_nodes(config, consortium_id, round_id, member), defaultdict[str, list[int]](list)
    for node_id in ranking:
        node_ids[config.node_owners[node_id].name].append(node_id)
    if not node_ids:
        return []
    seed = compute_digest(Tag.PLACEMENT, (consortium_id, round_id))

    def compute_position(name: str) -> list[bytes]:
        return [
            blake3(item.encode(), key=seed).digest() for item in (config.members_by_name[name].region, name)
        ]

    limit = median_high(map(len, node_ids.values()))
    ring = [name for name in sorted(node_ids, key=compute_position) for _ in node_ids[name][:limit]]
    offset, count = (
        _compute_ring_offset(config, ring, member, seed),
        min(config.storage.code.shard_count, len(ring)),
    )
    best = [
        node_ids[ring[(offset + index * len(ring) // count) % len(ring)]].pop(0) for index in range(count)
    ]
    return list(dict.fromkeys(best + ranking))


def count_by_owner(config: Config, node_ids: Iterable[int]) -> Counter[str]:
    return Counter(config.node_owners[node_id].name for node_id in node_ids)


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
