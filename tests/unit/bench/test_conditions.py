"""The networks, traffic and floors of the benchmark."""

import random
from collections import Counter
from statistics import median_low

import pytest
from msgspec.structs import replace

from fedvault.errors import InvalidInputError
from fedvault.founding.transfer_times import predict_burst_seconds
from fedvault.local_cluster.bench.floors import compute_floors, find_worst_link_ratios
from fedvault.local_cluster.bench.topology import (
    declare_link_rates,
    draw_consortium_topology,
    override_aggregators,
)
from fedvault.local_cluster.bench.traffic import PLAIN_TRAFFIC, Traffic
from fedvault.local_cluster.creation import create_default_settings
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


def test_profiles_combine_and_the_later_takes_precedence(tmp_path):
    (path := tmp_path / "network.toml").write_text("mtu = 9000\n")
    profile = load_profile(f"stock+uneven+{path}", loss_percent=0.1)
    assert (profile.congestion_control, profile.scale, profile.slow_fraction) == ("cubic", 1, 0.5)
    assert (profile.mtu, profile.loss_percent) == (9000, 0.1)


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


def test_seeded_arrivals_repeat_with_the_early_members_after_the_revoking_one():
    traffic = Traffic(arrival_seed=2, early_members=(7, 3))
    delays = [item.submit_seconds for item in traffic.draw_schedules(40, 30.0, 9)]
    assert sorted(delays) == sorted(item.submit_seconds for item in Traffic().draw_schedules(40, 30.0, 2))
    assert sorted(range(40), key=delays.__getitem__)[:3] == [*traffic.draw_revocations(40, 5), 7, 3]


def test_auditors_read_a_few_old_rounds_most():
    generator = random.Random(0)
    rounds = [Traffic().draw_audited_round(generator, 100) for _ in range(1000)]
    assert sum(number <= 5 for number in rounds) > 500 and 50 < max(rounds) <= 100


def create_config(aggregators, machine_count=1, link_rates=()):
    config, members = Consortium(40).genesis.config, []
    for member in config.members:
        addresses = tuple(f"{member.name}:{port}" for port in range(1, machine_count))
        aggregator = replace(member.aggregator, other_addresses=addresses)
        members.append(replace(member, aggregator=aggregator, link_mbit=dict(link_rates).get(member.name)))
    storage = replace(config.storage, code=replace(config.storage.code, data_shards=10, parity_shards=4))
    return replace(
        config,
        members=tuple(members),
        aggregators=tuple(aggregators),
        aggregator_threshold=3,
        storage=storage,
    )


@pytest.mark.parametrize(
    ("aggregators", "machine_count", "megabytes"),
    [(AGGREGATORS, 1, 1440 + 60), (AGGREGATORS, 4, 360 + 60), (REGIONS, 1, 84 + 180 + 60)],
)
def test_burst_floor_is_the_transfer_of_the_busiest_link(aggregators, machine_count, megabytes):
    settings = override_aggregators(create_default_settings(40), ",".join(aggregators), machine_count)
    arguments = (create_config(aggregators, machine_count), 60 * 10**6, 60 * 10**6)
    floors = compute_floors(draw_consortium_topology(settings, load_profile("equal"), 1), *arguments)
    assert floors["burst"]["transfer_seconds"] == pytest.approx(megabytes / 125, rel=0.01)
    assert floors["close_to_model"] == pytest.approx({"seconds": 1.02, "transfer_seconds": 0.48}, rel=0.01)
    floors = compute_floors(
        draw_consortium_topology(settings, load_profile("equal", mtu=1500), 1), *arguments
    )
    assert predict_burst_seconds(*arguments) == pytest.approx(floors["burst"]["seconds"], abs=0.001)


def test_one_fast_aggregator_relieves_the_others_of_one_round_at_most():
    config = create_config(AGGREGATORS, link_rates={"member-00": 100_000})
    expected = (2 * 2400 / 4 + 60) / 119.55 + 0.81
    assert predict_burst_seconds(config, 60 * 10**6, 60 * 10**6) == pytest.approx(expected, rel=0.001)


def test_declared_link_rates_are_the_drawn_ones_before_scaling():
    profile = load_profile("uneven", seed=3)
    settings = declare_link_rates(create_default_settings(40), profile)
    links = draw_consortium_topology(settings, profile, 4).links
    assert [entry.link_mbit for entry in settings.members] == [4 * links[name].up_mbit for name in REGIONS]
    assert sum(entry.link_mbit < 1000 for entry in settings.members) == 20


def test_worst_link_ratio_compares_each_member_with_its_own_link():
    floors = {
        "fast": {"upload_seconds": 0.8, "model_seconds": 0.8},
        "slow": {"upload_seconds": 8, "model_seconds": 4},
    }
    times = {
        "fast": {"saved_seconds": 3, "close_to_model_seconds": 1},
        "slow": {"saved_seconds": 11, "close_to_model_seconds": 12},
    }
    assert find_worst_link_ratios(floors, times) == {
        "saved": {"member": "fast", "ratio": 1.5},
        "close_to_model": {"member": "slow", "ratio": 2.0},
    }
