"""The size of the repair reserve."""

import asyncio
import random
from collections import Counter
from itertools import combinations
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from fedvault.formats.blobs import MODEL_MEMBER, Code, ReceiptClaim
from fedvault.formats.config import Identity, StorageParameters
from fedvault.formats.governance import SetTaskState
from fedvault.formats.spec import TensorSpec
from fedvault.formats.storage_requests import StoreRepairedShard
from fedvault.ledger.proofs import AcceptedBlock
from fedvault.ledger.proposals.governance_changes import MAX_NODES_PER_MEMBER
from fedvault.services.storage.ingest.uploads import Uploads
from fedvault.services.storage.quota import (
    REPAIR_RESERVE_FRACTION,
    compute_reserve_fraction,
    count_capped_nodes,
)
from fedvault.shards.geometry import Geometry
from tests.support.consortium import create_member
from tests.support.governance import TASK_SPEC, build_task_creation
from tests.support.ledger_scenario import Scenario
from tests.support.storage_node import create_node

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


def test_node_takes_repaired_shards_of_a_large_task_that_has_finished(tmp_path):
    scenario, node = Scenario(4), create_node(tmp_path, round_number=0)
    spec, ledger = replace(TASK_SPEC, tensors=(TensorSpec("large", (2**24,)),)), scenario.ledger
    scenario.commit_changes(build_task_creation(ledger.head, "large", spec=spec))
    blob = scenario.consortium.create_blob(ledger.head.for_task("large"), MODEL_MEMBER, b"")
    scenario.commit_changes(SetTaskState("large", "finished"))
    blocks = map(ledger.read_block, range(1, ledger.head.header.height + 1))
    node.replica.apply_blocks([AcceptedBlock(block.header, block.records) for block in blocks])
    uploads, peer = Uploads(node), Identity("storage", "member-01-storage-0", "member-01")
    uploads.authorize = mock.AsyncMock(return_value=SimpleNamespace(blob=blob, hashes=b""))
    node.quota.check_capacity = mock.AsyncMock()
    request, length = StoreRepairedShard(ReceiptClaim(blob, 0, 1), b"", 0), Geometry(blob.header).shard_bytes
    assert len(asyncio.run(uploads.admit(peer, request, length))) == length


@pytest.mark.parametrize("node_count", [0, 14, 23, 160])
def test_reserve_is_minimal_with_no_or_many_spare_nodes(node_count):
    assert compute_reserve_fraction(node_count, 14) == REPAIR_RESERVE_FRACTION


@pytest.mark.parametrize(
    ("regions", "member_cap", "region_cap"),
    [
        (((2, 2), (2, 2, 2)), 2, 2),
        (((4, 1), (3,), (2,)), 1, 2),
        (((4, 3, 1), (2,)), 2, 3),
        (((2,),) * 4, 2, 4),
    ],
)
def test_count_of_capped_nodes_is_that_of_the_worst_placement(regions, member_cap, region_cap):
    storage = StorageParameters(Code(3, 1), member_cap, region_cap, 1)
    members = [(index, count) for index, counts in enumerate(regions) for count in counts]
    owners = [(member, region) for member, (region, count) in enumerate(members) for _ in range(count)]

    def is_within_caps(nodes):
        counts = (Counter(owners[node][part] for node in nodes) for part in (0, 1))
        return all(
            max(item.values()) <= cap for item, cap in zip(counts, (member_cap, region_cap), strict=True)
        )

    placements = filter(is_within_caps, combinations(range(len(owners)), 3))
    expected = max(
        sum(node not in holders and not is_within_caps((*holders, node)) for node in range(len(owners)))
        for holders in placements
    )
    assert count_capped_nodes(regions, storage) == expected


def compute_update_limit(directory, members, **storage):
    """Return the percentage of a node's capacity that updates may fill."""
    node = create_node(directory)
    storage = replace(node.replica.config.storage, node_capacity_bytes=10**8, **storage)
    node.replica.config = replace(node.replica.config, members=tuple(members), storage=storage)
    return max(percent for percent in range(100) if node.quota.has_capacity(percent * 10**6, "update"))


def test_reserve_counts_only_the_nodes_that_the_region_cap_leaves(tmp_path):
    """A shard of the small region can move only to the 2 of its 6 nodes that lack the blob."""
    members = [replace(create_member(index, 2), region=str(index < 3)) for index in range(10)]
    assert compute_update_limit(tmp_path, members, code=Code(4, 4), member_cap=2, region_cap=4) == 66


def test_nodes_that_two_members_add_do_not_lower_the_reserve(tmp_path):
    for node_count in (1, 20):
        members = [create_member(index, 1 if index < 5 else node_count) for index in range(7)]
        limit = compute_update_limit(tmp_path, members, code=Code(3, 2), member_cap=2, region_cap=5)
        assert limit <= 71


def test_nodes_that_one_member_adds_do_not_lower_the_reserve(tmp_path):
    node = create_node(tmp_path)
    config, capacity = node.replica.config, 10**9
    config = replace(config, storage=replace(config.storage, node_capacity_bytes=capacity))
    # With a member_cap of 1, each of a blob's 2 other shards excludes its member's second node.
    size = int(
        capacity * (1 - compute_reserve_fraction(len(config.nodes), config.storage.code.shard_count, 2))
    )
    for last_member in (config.members[-1], create_member(3, MAX_NODES_PER_MEMBER)):
        node.replica.config = replace(config, members=(*config.members[:-1], last_member))
        assert node.quota.has_capacity(size - 10**7, "update") and not node.quota.has_capacity(size, "update")
