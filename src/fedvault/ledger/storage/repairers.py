"""Which holders of a blob may repair it. A repairer reads the whole ciphertext and names the new holders."""

from collections.abc import Iterable
from itertools import groupby

from fedvault.formats.blobs import BlobHeader
from fedvault.formats.config import Config
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.formats.state import BlobEntry


def is_former_reader(config: Config, member: str, header: BlobHeader) -> bool:
    """Return whether `member` may have the key of a blob that it is no longer entitled to read."""
    is_foreign_update = not header.is_model and header.member != member
    if header.task != DEFAULT_TASK:
        # The config keeps no record of a finished task, so any such task and round count.
        return is_foreign_update and member in config.tasks.former_readers
    return is_foreign_update and header.round_number <= config.last_read_rounds.get(member, -1)


def list_former_readers(config: Config, header: BlobHeader) -> set[str]:
    members = (*config.last_read_rounds, *config.tasks.former_readers)
    return {member for member in members if is_former_reader(config, member, header)}


def select_repairers(
    config: Config, entry: BlobEntry, shard_indexes: Iterable[int], first_shard: int = 0
) -> list[int]:
    """Return the ids of the holders that may rebuild `shard_indexes`, by priority, then from `first_shard`.

    A member can make a repair of its own shards due at will, and a former reader could decrypt the blob. So
    their nodes are added, a former reader's last, only while the blob would survive the failure of every
    repairer before them. A blob that can be rebuilt then always has a correct repairer.

    Suspended and removed members repair only a blob of which they hold every remaining shard. From version 3,
    lost holders repair a blob that has no other: they may run again with their disks. Those members' nodes
    then do so too if their shards suffice, because the others may never run.
    """
    affected_members = {config.node_owners[entry.holders[index]].name for index in shard_indexes}
    if not affected_members:
        return []
    holders = entry.holders[first_shard:] + entry.holders[:first_shard]
    sources = [node_id for node_id in holders if config.nodes[node_id].state != "lost"]
    if are_all_lost := not sources and config.version > 2:
        sources = list(holders)
    ranks = {
        node_id: (is_former_reader(config, owner.name, entry.blob.header), affected_members == {owner.name})
        for node_id in sources
        if (owner := config.node_owners[node_id]).state == "active"
    }
    candidates = sorted(ranks, key=lambda node_id: (ranks[node_id], config.nodes[node_id].state != "active"))
    repairers: list[int] = []
    for _, node_ids in groupby(candidates, ranks.get):
        repairers += node_ids
        if len(sources) - len(repairers) < entry.blob.header.code.data_shards:
            break
    others = [node_id for node_id in sources if node_id not in ranks]
    if are_all_lost and len(others) >= entry.blob.header.code.data_shards:
        repairers += others
    return repairers or sources
