"""Seeded properties of the division of a round's slices among the aggregators' machines."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from fedvault.aggregation.partitions import plan_partitions
from tests.support.consortium import create_genesis

SEEDS = range(40)


def change_links(config, links):
    """`links` has each member's machine count and `link_mbit`."""
    members = tuple(
        replace(
            member,
            link_mbit=link_mbit,
            aggregator=replace(member.aggregator, other_addresses=("127.0.0.1:1",) * (machine_count - 1)),
        )
        for member, (machine_count, link_mbit) in zip(config.members, links, strict=True)
    )
    return replace(config, members=members)


def create_case(seed):
    """Return a random generator, a genesis with equal links, and its config with unequal ones."""
    generator = random.Random(seed)
    count = generator.choice([4, 5, 6, 7, 13, 40])
    genesis = create_genesis(count, aggregator_count=count, slice_count=generator.choice([1, 2, 7, 41, 80]))
    links = [(generator.choice([1, 1, 2, 4]), generator.choice([100, 1000, 10000])) for _ in range(count)]
    return generator, genesis, change_links(genesis.config, links)


def list_organizations_by_slice(partitions):
    return [partition.organizations for partition in partitions for _ in partition.slices]


def count_active_slices(partitions):
    return Counter(machine for item in partitions for machine in item.committee[:3] for _ in item.slices)


@pytest.mark.parametrize("seed", SEEDS)
def test_each_slice_has_one_committee_of_distinct_organizations(seed):
    _, genesis, config = create_case(seed)
    partitions, size = plan_partitions(genesis, config), min(5, len(config.aggregators))
    assert [index for item in partitions for index in item.slices] == [
        *range(genesis.update_shape.slice_count)
    ]
    for partition in partitions:
        assert partition.slices and len(partition.committee) == len(partition.organizations) == size
        assert all(machine.get_endpoint(config) for machine in partition.committee)


@pytest.mark.parametrize("seed", SEEDS)
def test_membership_is_independent_of_links_machines_and_order(seed):
    generator, genesis, config = create_case(seed)
    shuffled = replace(config, aggregators=tuple(generator.sample(config.aggregators, len(config.members))))
    partitions = plan_partitions(genesis, config)
    assert plan_partitions(genesis, shuffled) == partitions
    expected = list_organizations_by_slice(plan_partitions(genesis, genesis.config))
    assert list_organizations_by_slice(partitions) == expected


@pytest.mark.parametrize("seed", SEEDS)
def test_each_absence_only_appends_the_machines_that_complete_a_committee(seed):
    generator, genesis, config = create_case(seed)
    previous, absent = plan_partitions(genesis, config), set()
    for name in generator.sample(config.aggregators, len(config.aggregators)):
        absent.add(name)
        partitions = plan_partitions(genesis, config, tuple(sorted(absent)))
        for before, after in zip(previous, partitions, strict=True):
            assert (after.slices, after.committee[: len(before.committee)]) == (
                before.slices,
                before.committee,
            )
            assert len(after.organizations) == len(after.committee)
            assert len(after.organizations - absent) == min(5, len(config.aggregators) - len(absent))
        previous = partitions


@pytest.mark.parametrize("seed", SEEDS)
def test_region_with_at_most_a_third_of_the_aggregators_has_at_most_two_in_a_committee(seed):
    generator = random.Random(seed)
    count = generator.randint(6, 40)
    sizes = [generator.choice([1, count // 3, generator.randint(1, count // 3)]) for _ in range(count)]
    names = [f"region-{index}" for index, size in enumerate(sizes) for _ in range(size)]
    genesis = create_genesis(count, aggregator_count=count, slice_count=40)
    members = tuple(replace(item, region=names[index]) for index, item in enumerate(genesis.config.members))
    config = replace(genesis.config, members=members)
    for partition in plan_partitions(genesis, config):
        regions = Counter(config.members_by_name[name].region for name in partition.organizations)
        assert max(regions.values()) <= 2


@pytest.mark.parametrize(
    "links",
    [[(1, 1000)] * 5, [(4, 1000)] * 5, [(1, 1000)] * 40, [(2, 500), (1, 1000), (4, 250), (1, 500), (1, 500)]],
)
def test_active_slices_are_proportional_to_the_link_rate(links):
    genesis = create_genesis(len(links), aggregator_count=len(links), slice_count=80)
    config = change_links(genesis.config, links)
    counts = count_active_slices(plan_partitions(genesis, config))
    total_mbit = sum(machine_count * link_mbit for machine_count, link_mbit in links)
    assert len(counts) == sum(machine_count for machine_count, _ in links)
    for machine, count in counts.items():
        assert abs(count - 3 * 80 * config.link_rates[machine.organization] / total_mbit) <= 2
