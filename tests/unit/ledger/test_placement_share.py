"""Registering nodes does not raise a member's share of the shards."""

from collections import Counter
from itertools import count

from msgspec.structs import replace

from fedvault.formats.blobs import Code
from fedvault.ledger.placement import count_by_owner, rank_nodes, select_nodes
from tests.support.consortium import create_genesis

BLOB_COUNT = 2000


def test_members_with_many_nodes_rarely_hold_one_blob_together():
    config, node_ids = create_genesis(40).config, count()
    members = []
    for index, member in enumerate(config.members):
        node = member.storage_nodes[0]
        nodes = tuple(replace(node, node_id=next(node_ids)) for _ in range(64 if index < 4 else 4))
        members.append(replace(member, storage_nodes=nodes, region=f"region-{index % 6}"))
    config = replace(config, members=tuple(members))
    storage = replace(config.storage, code=Code(10, 4), member_cap=1, region_cap=4)
    coalition, shared_count, shard_counts = {member.name for member in members[:4]}, 0, Counter()
    for round_number in range(BLOB_COUNT):
        ranking = rank_nodes(config, bytes(32), round_number, "member-39")
        assert sorted(ranking) == sorted(config.nodes)
        holders = select_nodes(config, storage, (), ranking, 14)
        shared_count += coalition <= count_by_owner(config, holders).keys()
        shard_counts.update(holders)
    # With 14 of 40 members drawn uniformly, 1.1% of the blobs have all four.
    assert shared_count / BLOB_COUNT < 0.02
    assert shard_counts.keys() == config.nodes.keys()
