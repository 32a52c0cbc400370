"""The size of the repair reserve."""

import random
from collections import Counter

import pytest

from fedvault.services.storage.quota import REPAIR_RESERVE_FRACTION, compute_reserve_fraction

CAPACITY_SHARDS = 120


def fill_store(generator, node_count, shard_count, max_shards):
    """Return the holders of each blob, once fewer than `shard_count` nodes are below `max_shards`."""
    blobs, counts = [], Counter()
    while len(nodes := [node for node in range(node_count) if counts[node] < max_shards]) >= shard_count:
        blobs.append(generator.sample(nodes, shard_count))
        counts.update(blobs[-1])
    return blobs


@pytest.mark.parametrize(("node_count", "shard_count"), [(7, 6), (8, 6), (9, 6), (12, 6), (18, 14), (40, 14)])
def test_full_store_has_capacity_for_every_shard_of_a_lost_node(node_count, shard_count):
    max_shards = int(CAPACITY_SHARDS * (1 - compute_reserve_fraction(node_count, shard_count)))
    for seed in range(20):
        blobs = fill_store(random.Random(seed), node_count, shard_count, max_shards)
        counts = Counter(node for holders in blobs for node in holders)
        for holders in (holders for holders in blobs if 0 in holders):
            candidates = {node for node in range(node_count) if counts[node] < CAPACITY_SHARDS} - set(holders)
            assert candidates, f"no node can take the shard of node 0 with seed={seed}"
            counts[min(candidates)] += 1


@pytest.mark.parametrize("node_count", [0, 14, 23, 160])
def test_reserve_is_minimal_with_no_or_many_spare_nodes(node_count):
    assert compute_reserve_fraction(node_count, 14) == REPAIR_RESERVE_FRACTION
