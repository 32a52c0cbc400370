import random
from itertools import combinations

import pytest
from msgspec.structs import replace

from fedvault.errors import InvalidInputError
from fedvault.founding.planning import choose_aggregators, choose_storage, compute_tolerances
from fedvault.founding.settings import StorageSettings, override_privacy
from fedvault.ledger.storage.placement import select_nodes
from fedvault.local_cluster.creation import create_default_settings
from tests.support.consortium import create_genesis, create_member


def create_members(regions, node_counts):
    members = [create_member(index, max(node_counts)) for index in range(len(regions))]
    return tuple(
        replace(member, region=region, storage_nodes=member.storage_nodes[:node_count])
        for member, region, node_count in zip(members, regions, node_counts, strict=True)
    )


def plan_genesis(members, **settings):
    genesis, storage = create_genesis(4), choose_storage(members, StorageSettings(**settings))
    return replace(genesis, config=replace(genesis.config, members=members, storage=storage))


def can_write(config, failed_nodes):
    shard_count = config.storage.code.shard_count
    ranking = [node_id for node_id in config.nodes if node_id not in failed_nodes]
    return len(select_nodes(config, config.storage, (), ranking, shard_count)) == shard_count


@pytest.mark.parametrize(
    ("regions", "node_count", "expected"),
    [
        (("abcdef" * 7)[:40], 4, (10, 1, 4)),
        ("abcd", 4, (8, 4, 4)),
        ("abcd", 2, (2, 2, 4)),
        ("abcdefa", 4, (10, 3, 4)),
        ("abc" * 5, 4, (8, 1, 4)),
        ("a" * 40, 4, (10, 1, 14)),
        ("ab" * 20, 4, (4, 1, 4)),
    ],
)
def test_code_and_caps(regions, node_count, expected):
    storage = choose_storage(create_members(regions, [node_count] * len(regions)), StorageSettings())
    assert (storage.code.data_shards, storage.member_cap, storage.region_cap) == expected


def test_too_few_nodes():
    with pytest.raises(InvalidInputError, match="storage nodes, 4"):
        choose_storage(create_members("abcd", [1] * 4), StorageSettings())


@pytest.mark.parametrize(("regions", "expected"), [("aaaaaabcde", [0, 6, 7, 8, 9]), ("aaaaaab", [0, 6, 1])])
def test_aggregators_are_in_different_regions(regions, expected):
    candidates = {f"member-{index:02}": region for index, region in enumerate(regions)}
    settings = override_privacy(create_default_settings(len(regions)), "plaintext")
    names = choose_aggregators(settings, candidates)
    assert names == tuple(f"member-{index:02}" for index in expected)


def test_tolerances_of_forty_members():
    genesis = replace(plan_genesis(create_members(("abcdef" * 7)[:40], [4] * 40)), update_length=60 * 10**6)
    tolerances = compute_tolerances(genesis)
    assert (tolerances.validator_failures, tolerances.member_losses, tolerances.region_losses) == (13, 4, 1)
    mean_bytes_per_year = 41 * 52560 * 84 * 10**6 / 160
    assert mean_bytes_per_year < tolerances.fullest_node_bytes_per_year < 1.2 * mean_bytes_per_year


@pytest.mark.parametrize("seed", range(25))
def test_reported_tolerances_match_an_exhaustive_search(seed):
    generator = random.Random(seed)
    regions = generator.choices("abcde"[: generator.randint(1, 5)], k=generator.randint(4, 6))
    members = create_members(regions, [generator.randint(1, 3) for _ in regions])
    genesis = plan_genesis(members, parity_shards=generator.randint(1, 3))
    config, tolerances = genesis.config, compute_tolerances(genesis)

    def count_stalling_failures(groups):
        for count in range(len(groups) + 1):
            if not all(can_write(config, set().union(*failed)) for failed in combinations(groups, count)):
                return count

    assert tolerances.stalling_node_failures == count_stalling_failures(
        [{node_id} for node_id in config.nodes]
    )
    member_nodes = [{node.node_id for node in member.storage_nodes} for member in members]
    assert tolerances.stalling_member_failures == count_stalling_failures(member_nodes)
    assert tolerances.member_losses >= 1
