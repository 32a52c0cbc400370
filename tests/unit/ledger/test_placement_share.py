"""Registering nodes does not raise a member's share of the shards, and a round loads all links evenly."""

from collections import Counter
from itertools import count

import pytest
from msgspec.structs import replace

from fedvault.formats.blobs import Code
from fedvault.ledger.storage.placement import count_by_owner, rank_nodes, rank_update_nodes, select_nodes
from tests.support.consortium import create_genesis

BLOB_COUNT = 2000


def create_config(node_counts):
    """Return a config with 6 regions and the code 10 + 4, whose members have `node_counts` nodes."""
    config, node_ids = create_genesis(len(node_counts)).config, count()
    members = []
    for index, (member, node_count) in enumerate(zip(config.members, node_counts, strict=True)):
        nodes = tuple(replace(member.storage_nodes[0], node_id=next(node_ids)) for _ in range(node_count))
        members.append(replace(member, storage_nodes=nodes, region=f"region-{index % 6}"))
    storage = replace(config.storage, code=Code(10, 4), member_cap=1, region_cap=4)
    return replace(config, members=tuple(members), storage=storage)


def select_holders(config, round_number, member, rank=rank_update_nodes):
    ranking = rank(config, bytes(32), round_number, member)
    assert sorted(ranking) == sorted(config.nodes)
    return select_nodes(config, config.storage, (), ranking, 14)


@pytest.mark.parametrize("rank", [rank_nodes, rank_update_nodes])
def test_members_with_many_nodes_rarely_hold_one_blob_together(rank):
    config = create_config([64] * 4 + [4] * 36)
    coalition, shared_count, shard_counts = {member.name for member in config.members[:4]}, 0, Counter()
    for round_number in range(BLOB_COUNT):
        holders = select_holders(config, round_number, "member-39", rank)
        shared_count += coalition <= count_by_owner(config, holders).keys()
        shard_counts.update(holders)
    # With 14 of 40 members drawn uniformly, 1.1% of the blobs have all four.
    assert shared_count / BLOB_COUNT < 0.02
    assert shard_counts.keys() == config.nodes.keys()


@pytest.mark.parametrize(("trainer_count", "expected_counts"), [(40, {14}), (100, range(33, 38))])
def test_updates_of_each_round_load_all_members_evenly(trainer_count, expected_counts):
    config = create_config([4] * 40 + [0] * (trainer_count - 40))
    for round_number in range(5):
        holders = {member: select_holders(config, round_number, member) for member in config.trainers}
        counts = count_by_owner(config, (node_id for item in holders.values() for node_id in item))
        assert len(counts) == 40 and set(counts.values()) <= set(expected_counts)
        assert all(member in count_by_owner(config, holders[member]) for member in counts)


def test_member_with_a_quarter_of_the_nodes_gets_under_a_third_of_the_shards():
    """It always has a shard of its own update. Nodes that are drawn at random give it 0.29."""
    config, counts = create_config([1] + [4] * 39), Counter()
    for round_number in range(100):
        for member in config.trainers:
            counts += count_by_owner(config, select_holders(config, round_number, member))
    assert 0.25 < counts["member-00"] / counts["member-01"] < 1 / 3
