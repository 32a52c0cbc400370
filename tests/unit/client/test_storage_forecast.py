"""The forecast against the placement that clients really use, with unequal disks, liars and pauses."""

import itertools
import math
import random

import pytest
from msgspec.structs import replace

from fedvault.client.queries.storage_forecast import (
    TaskDemand,
    compute_forecast,
    describe_forecast,
    estimate_demand,
    read_node_rooms,
)
from fedvault.client.queries.store_capacity import compute_store_room
from fedvault.formats.blobs import Code
from fedvault.formats.governance import SetTaskState
from fedvault.formats.requests import RoundUsage, Status, UsageQuery
from fedvault.ledger.storage.placement import rank_update_nodes, select_nodes
from fedvault.remote.status_probes import Probe, list_servers
from fedvault.services.validator.round_pages import read_usage
from tests.support.consortium import create_member
from tests.support.ledger_scenario import Scenario

DAY = 86_400


@pytest.fixture(scope="module")
def base_config():
    return Scenario().config


def create_config(base_config, node_counts, region_count, code, member_cap, region_cap):
    members = [create_member(index, 8) for index in range(len(node_counts))]
    members = [
        replace(member, region=str(index % region_count), storage_nodes=member.storage_nodes[:node_count])
        for index, (member, node_count) in enumerate(zip(members, node_counts, strict=True))
    ]
    storage = replace(base_config.storage, code=code, member_cap=member_cap, region_cap=region_cap)
    return replace(base_config, members=tuple(members), storage=storage)


def fill_store(config, rooms):
    """Place shards of 1 byte as a client does, until a blob does not fit. Return the stored bytes."""
    rooms, shard_count = dict(rooms), config.storage.code.shard_count
    for index in itertools.count():
        round_number, member_index = divmod(index, len(config.members))
        ranking = rank_update_nodes(config, bytes(32), round_number, config.members[member_index].name)
        holders = select_nodes(config, config.storage, (), filter(rooms.get, ranking), shard_count)
        if len(holders) < shard_count:
            return index * shard_count
        for node_id in holders:
            rooms[node_id] -= 1


LAYOUTS = {
    "4 members": ([4] * 4, 4, Code(8, 4), 4, 4),
    "20 members": ([2] * 20, 6, Code(6, 4), 1, 4),
    "2 regions": ([2] * 10, 2, Code(4, 4), 1, 4),
    "unequal node counts": ([1, 1, 2, 2, 2, 3, 8], 7, Code(3, 2), 1, 2),
}


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("sizes", [[200], [50, 100, 400], [20, 300]], ids=str)
def test_room_is_close_to_what_placement_fills(base_config, layout, sizes):
    config, generator = create_config(base_config, *LAYOUTS[layout]), random.Random(0)
    rooms = {node_id: generator.choice(sizes) for node_id in config.nodes}
    ratio = compute_store_room(config, rooms) / fill_store(config, rooms)
    assert 0.8 <= ratio <= 1.15


def test_large_disks_that_the_caps_leave_unused_do_not_count(base_config):
    """Each of the two regions holds 4 shards of every blob."""
    config = create_config(base_config, *LAYOUTS["2 regions"])
    rooms = {key: 10**6 if config.node_owners[key].region == "0" else 100 for key in config.nodes}
    assert compute_store_room(config, rooms) == pytest.approx(2 * 10 * 100)


@pytest.mark.parametrize("layout", ["4 members", "20 members"])
@pytest.mark.parametrize("claim", [0, 1, 2**60])
def test_f_liars_change_the_room_by_no_more_than_their_share(base_config, layout, claim):
    config = create_config(base_config, *LAYOUTS[layout])
    liars = {member.name for member in config.members[: (len(config.members) - 1) // 3]}
    rooms = {key: claim if config.node_owners[key].name in liars else 1000 for key in config.nodes}
    correct_bytes = 1000 * sum(config.node_owners[key].name not in liars for key in config.nodes)
    assert 0.99 * correct_bytes <= compute_store_room(config, rooms) <= 1.0001 * 1000 * len(config.nodes)


def test_liars_cannot_hide_that_the_correct_members_are_full(base_config):
    """The 2 liars of 7 members could hold a whole blob."""
    config = create_config(base_config, [4] * 7, 7, Code(2, 2), 2, 2)
    rooms = {key: 2**60 if key < 16 else 0 for key in config.nodes}
    assert compute_store_room(config, rooms) == 0


def create_probes(config, get_gauges):
    return [
        Probe(server, Status("ready", 0, 0, 0.0, gauges=get_gauges(server)))
        for server in list_servers(config)
    ]


def test_nodes_of_one_member_divide_a_shared_disk(base_config):
    def get_gauges(server):
        has_own_disk = server.name == "member-00-storage-0"
        return {"room_bytes": 700, "disk_room_bytes": 1000, "disk_id": int(has_own_disk)}

    rooms = read_node_rooms(base_config, create_probes(base_config, get_gauges))
    assert list(rooms.values()) == [700, 700] + [500] * 12


@pytest.mark.parametrize("value", [math.nan, math.inf, -math.inf, -1.0, 1e308, 5e-324])
def test_any_claim_gives_a_forecast_within_the_correct_members_range(base_config, value):
    def get_gauges(server):
        is_liar = server.member in ("member-00", "member-01")
        return dict.fromkeys(("room_bytes", "disk_room_bytes", "disk_id"), value if is_liar else 2e9)

    rooms = read_node_rooms(base_config, create_probes(base_config, get_gauges))
    forecast = compute_forecast(base_config, rooms, [TaskDemand("default", 9, math.inf, 1e6, 600)])
    assert 9.9e9 <= forecast.room_bytes <= 14.001e9


def test_store_never_fills_only_if_enough_members_archive(base_config):
    rooms, demands = dict.fromkeys(base_config.nodes, 1e9), [TaskDemand("default", 9, math.inf, 1e9, 600)]
    plain = compute_forecast(base_config, rooms, demands)
    archived = compute_forecast(base_config, rooms, demands, rooms.keys())
    assert plain.is_imminent and archived.is_archived and archived.room_bytes == plain.room_bytes
    assert archived.remaining_seconds is None and not archived.is_imminent
    liars = [key for key in rooms if base_config.node_owners[key].name in ("member-00", "member-01")]
    assert compute_forecast(base_config, rooms, demands, liars) == plain


def test_no_forecast_if_the_reporting_nodes_cannot_hold_a_blob(base_config):
    assert compute_forecast(base_config, {0: 1e12}, []) is None


def create_usage(intervals):
    times = itertools.accumulate(intervals, initial=DAY)
    return [RoundUsage(number, 8, 8000, 1000 * time) for number, time in enumerate(times, 1)]


@pytest.mark.parametrize(
    ("intervals", "expected_seconds"),
    [
        ([60] * 9, 60),
        ([60] * 4 + [30 * DAY] + [60] * 4, 60),
        ([600, 600, 600, 100, 100], 400),
        ([60, -3600, 60], 60),
        ([], 600),
    ],
    ids=["steady", "pause", "early closes", "wrong clock", "one round"],
)
def test_round_duration_ignores_pauses(intervals, expected_seconds):
    demand = estimate_demand(Scenario().ledger.head.for_task("default"), create_usage(intervals))
    assert (demand.round_seconds, demand.round_bytes) == (expected_seconds, 8000)


def test_demand_follows_the_ledger_from_model_0_on_and_outlasts_a_pause():
    scenario = Scenario()

    def read_demand():
        head = scenario.ledger.head.for_task("default")
        usage = read_usage(scenario.ledger, UsageQuery(0, head.state.round.number), head.state.record_count)
        return estimate_demand(head, usage)

    initial, record_count = read_demand(), scenario.state.record_count
    scenario.run_round()
    running = read_demand()
    assert running.round_bytes == initial.round_bytes > 0
    assert [item.blob_count for item in read_usage(scenario.ledger, UsageQuery(0, 2), record_count)] == [1]
    scenario.commit_changes(SetTaskState("default", "paused"))
    assert read_demand() == running


def forecast_room(config, room_bytes, *demands):
    return compute_forecast(config, dict.fromkeys(config.nodes, room_bytes / len(config.nodes)), demands)


def test_task_adds_nothing_after_its_last_round(base_config):
    short = TaskDemand("short", 1, 10, 1000, 60)
    forecast = forecast_room(base_config, 20_050, short, TaskDemand("default", 5, math.inf, 100, 60))
    assert (forecast.remaining_seconds, forecast.full_rounds) == (pytest.approx(6030), {"default": 105})
    forecast = forecast_room(base_config, 20_050, short)
    assert (forecast.remaining_seconds, forecast.is_imminent) == (None, False)
    assert describe_forecast(forecast).endswith("suffices for all planned rounds")


def test_updates_of_the_open_round_do_not_move_the_full_round(base_config):
    for stored_bytes in (0, 800):
        demand = TaskDemand("default", 5, math.inf, 1000, 60, stored_bytes)
        assert forecast_room(base_config, 3500 - stored_bytes, demand).full_rounds == {"default": 8}


@pytest.mark.parametrize(
    ("days", "round_number", "expected"), [(27, 1000, True), (29, 1000, False), (27, 3, False), (1, 3, True)]
)
def test_warning_comes_four_weeks_ahead_but_not_from_a_short_trial(base_config, days, round_number, expected):
    demand = TaskDemand("default", round_number, math.inf, 10**9, 600)
    forecast = forecast_room(base_config, days * 144 * 10**9, demand)
    assert (forecast.remaining_seconds, forecast.is_imminent) == (pytest.approx(days * DAY), expected)
