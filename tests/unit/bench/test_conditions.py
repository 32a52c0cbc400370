"""The networks, traffic and floors of the benchmark."""

import random
from collections import Counter
from statistics import median_low

import pytest
from msgspec.structs import replace

from fedvault.errors import InvalidInputError
from fedvault.local_cluster.bench.floors import compute_floors
from fedvault.local_cluster.bench.traffic import PLAIN_TRAFFIC, Traffic
from fedvault.local_cluster.emulation.profile import Link, draw_topology, load_profile
from tests.support.consortium import Consortium

REGIONS = {f"member-{index:02}": f"region-{index % 6}" for index in range(40)}
AGGREGATORS = tuple(REGIONS)[:5]


def test_regions_are_20_to_90_ms_apart_in_both_directions():
    topology = draw_topology(load_profile("equal"), REGIONS)
    round_trips = {host: topology.compute_round_trips(host) for host in REGIONS}
    assert list(round_trips["member-00"].values())[1:7] == [0.02, 0.0375, 0.055, 0.0725, 0.09, 0.002]
    assert all(round_trips[one][other] == round_trips[other][one] for one in REGIONS for other in REGIONS)


def test_uneven_network_slows_half_of_the_members_and_no_aggregator():
    first, repeated, other = (
        draw_topology(load_profile("uneven", seed=seed), REGIONS, 4, AGGREGATORS).links for seed in (1, 1, 2)
    )
    slow = {name: link.up_mbit for name, link in first.items() if link.up_mbit != 250}
    assert len(slow) == 20 and slow.keys().isdisjoint(AGGREGATORS)
    assert all(25 <= rate <= 125 for rate in slow.values())
    assert first == repeated != other


def test_file_overrides_one_direction_of_a_link(tmp_path):
    (path := tmp_path / "network.toml").write_text("link_mbit = 400\n[links.member-01]\nup_mbit = 40\n")
    assert draw_topology(load_profile(str(path)), REGIONS, 4).links["member-01"] == Link("region-1", 10, 100)


@pytest.mark.parametrize(
    ("text", "expected"),
    [("rate = 1", "rate"), ("mtu = 100", "mtu"), ("[links.nobody]", "links.nobody"), ("mtu =", "Invalid")],
)
def test_mistake_in_a_network_file_is_named(tmp_path, text, expected):
    (path := tmp_path / "network.toml").write_text(text)
    with pytest.raises(InvalidInputError) as error:
        draw_topology(load_profile(str(path)), REGIONS)
    assert expected in str(error.value).replace(str(path), "")


@pytest.mark.parametrize(("member_count", "expected"), [(4, 1), (40, 10), (100, 25)])
def test_a_quarter_of_the_norms_exceed_the_clipping_bound(member_count, expected):
    factors = Traffic().draw_norm_factors(member_count)
    assert sum(factor > 2 * median_low(factors) for factor in factors) == expected


@pytest.mark.parametrize(("traffic", "expected"), [(Traffic(), [3, 2, 1, 0]), (PLAIN_TRAFFIC, [0, 1, 2, 3])])
def test_arrival_exponent_orders_the_quarters_of_the_spread_by_density(traffic, expected):
    quarters = Counter(int(item.submit_seconds) for item in traffic.draw_schedules(4000, 4.0, 2))
    assert [quarter for quarter, _ in quarters.most_common()] == expected


def test_first_member_revokes_when_the_last_submits():
    first, *others = sorted(Traffic().draw_schedules(40, 30.0, 2), key=lambda item: item.submit_seconds)
    assert first.revoke_seconds == others[-1].submit_seconds
    assert {item.revoke_seconds for item in others} == {None}


def test_auditors_read_a_few_old_rounds_most():
    generator = random.Random(0)
    rounds = [Traffic().draw_audited_round(generator, 100) for _ in range(1000)]
    assert sum(number <= 5 for number in rounds) > 500 and 50 < max(rounds) <= 100


@pytest.mark.parametrize(("aggregators", "megabytes"), [(AGGREGATORS, 1440 + 60), (REGIONS, 84 + 180 + 60)])
def test_burst_floor_is_the_transfer_of_the_busiest_link(aggregators, megabytes):
    config = Consortium(40).genesis.config
    storage = replace(config.storage, code=replace(config.storage.code, data_shards=10, parity_shards=4))
    config = replace(config, aggregators=tuple(aggregators), aggregator_threshold=3, storage=storage)
    floors = compute_floors(draw_topology(load_profile("equal"), REGIONS), config, 60 * 10**6, 60 * 10**6)
    assert floors["burst"]["transfer_seconds"] == pytest.approx(megabytes / 125, rel=0.01)
    assert floors["close_to_model"] == pytest.approx({"seconds": 1.02, "transfer_seconds": 0.48}, rel=0.01)
