"""Background work yields to a round and still progresses. The clock is virtual."""

import asyncio
import itertools
from collections import Counter
from functools import partial

import pytest
from msgspec.structs import replace

from fedvault.formats.state import UpdateEntry
from fedvault.runtime.tasks import start_tasks
from fedvault.services.storage.pacer import BURST_SECONDS, HANDSHAKE_COST_BYTES, SHARES, Pacer
from tests.support.storage_node import create_node
from tests.support.virtual_time import read_loop_time, run_in_virtual_time

# Two nodes share the default link.
NODE_RATE = 62_500_000
# Half a second of the default link.
UPDATE_BYTES = 62_500_000
STEP_BYTES, STEP_SECONDS = 1_250_000, 0.01


@pytest.fixture
def node(tmp_path):
    node = create_node(tmp_path)
    node.pacer = Pacer(node.replica, node.organization, read_loop_time)
    node.genesis = node.replica.genesis = replace(node.genesis, update_length=UPDATE_BYTES)
    return node


def set_round(node, phase, update_count):
    updates = tuple(UpdateEntry(f"member-{index:02}", bytes(32), index) for index in range(update_count))
    round_state = replace(node.replica.state.round, phase=phase, updates=updates)
    node.replica.state = replace(node.replica.state, round=round_state)
    node.pacer.observe_ledger()


def count_steps(node, work_classes, seconds, record_traffic):
    """Return the steps by class of one task for each entry, during `seconds` of round traffic."""
    counts = Counter()

    async def run_steps(work_class):
        while True:
            await node.pacer.wait_for_budget(work_class, STEP_BYTES)
            counts[work_class] += 1
            await asyncio.sleep(STEP_SECONDS)

    async def send_round_traffic():
        async with start_tasks(*map(run_steps, work_classes)):
            for _ in range(seconds):
                record_traffic()
                await asyncio.sleep(1)

    run_in_virtual_time(send_round_traffic())
    return counts


def test_each_class_gets_its_share_however_many_requests_wait(node):
    record_traffic = partial(node.pacer.record_round_traffic, UPDATE_BYTES)
    counts = count_steps(node, ["audit"] * 50 + [*SHARES] * 2, 30, record_traffic)
    expected = {name: (30 + BURST_SECONDS[name]) * SHARES[name] * NODE_RATE / STEP_BYTES for name in SHARES}
    assert counts == pytest.approx(expected, abs=1)


def test_occasional_audit_read_of_a_shard_does_not_wait(node):
    async def read_shards():
        for _ in range(5):
            node.pacer.record_round_traffic(UPDATE_BYTES)
            for _ in range(10):
                await node.pacer.wait_for_budget("audit", UPDATE_BYTES // 100)
            await asyncio.sleep(5)

    assert run_in_virtual_time(read_shards())[1] == pytest.approx(25)


@pytest.mark.parametrize("work_class", ["repair", "restoration"])
def test_continuous_round_traffic_leaves_repair_a_share(node, work_class):
    record_traffic = partial(node.pacer.record_round_traffic, UPDATE_BYTES)
    steps_per_task = count_steps(node, [work_class] * 3, 160, record_traffic)[work_class] / 3
    assert 0.25 <= steps_per_task * STEP_SECONDS / 160 <= 0.3


def test_repair_gets_8_percent_of_the_rate_in_every_burst(node):
    """Each round has 28 s of traffic in 45 s, so the credit returns between them."""
    seconds = itertools.count()

    def record_traffic():
        if next(seconds) % 45 < 27:
            node.pacer.record_round_traffic(UPDATE_BYTES)

    step_count = count_steps(node, ["repair"], 4 * 45, record_traffic)["repair"]
    assert step_count == pytest.approx(4 * (0.08 * 28 * NODE_RATE / STEP_BYTES + 17 / STEP_SECONDS), abs=8)


def test_credit_ends_also_for_a_caller_that_polls_late(node, clock):
    pacer = Pacer(node.replica, node.organization, clock.read_time)
    pacer.record_round_traffic(10**12)
    assert pacer.take_budget("repair", 10**12) == 0
    delays = []
    for _ in range(41):
        delays.append(pacer.take_budget("repair", 10**12))
        clock.now += 1
    assert all(delays[:40]) and delays[40] == 0


@pytest.mark.parametrize("phase", ["open", "closed"])
def test_restoration_yields_to_a_round_of_small_updates(node, clock, phase):
    """Only restorations wait, and only for 2 s after the round's last change."""
    node.replica.genesis = replace(node.genesis, update_length=500_000)
    node.pacer = Pacer(node.replica, node.organization, clock.read_time)

    def list_paced_classes():
        take_budget = partial(node.pacer.take_budget, byte_count=HANDSHAKE_COST_BYTES)
        return [name for name in SHARES if any(take_budget(name) for _ in range(100))]

    assert list_paced_classes() == []
    set_round(node, phase, 4)
    clock.now += 1
    assert list_paced_classes() == ["restoration"]
    clock.now += 1
    node.pacer.observe_ledger()
    assert list_paced_classes() == []


def measure_contention(node, record_traffic):
    """Return the seconds for which the step after a large one waits after `record_traffic()`."""

    async def wait_for_budget():
        record_traffic()
        assert node.pacer.take_budget("repair", 10**12) == 0
        await node.pacer.wait_for_budget("repair", 0)

    return pytest.approx(run_in_virtual_time(wait_for_budget())[1], abs=0.002)


@pytest.mark.parametrize(("update_bytes", "expected"), [(UPDATE_BYTES, 2), (UPDATE_BYTES // 4, 0.5)])
def test_work_yields_only_for_the_time_that_an_update_needs(node, update_bytes, expected):
    assert measure_contention(node, partial(node.pacer.record_round_traffic, update_bytes)) == expected


def test_closed_round_that_does_not_end_delays_repair_only_for_its_inputs(node):
    assert measure_contention(node, lambda: set_round(node, "closed", 10)) == 20


def test_end_of_a_round_releases_the_time_of_its_inputs(node):
    def end_round():
        set_round(node, "closed", 10)
        set_round(node, "open", 0)

    assert measure_contention(node, end_round) == 2


def test_continuous_rounds_with_small_updates_delay_nothing(node):
    counts = count_steps(node, SHARES, 30, partial(node.pacer.record_round_traffic, 100_000))
    assert min(counts.values()) >= 0.95 * 30 / STEP_SECONDS


def test_max_seconds_includes_the_time_in_the_queue(node):
    async def wait_concurrently():
        node.pacer.record_round_traffic(10 * UPDATE_BYTES)
        await asyncio.gather(*(node.pacer.wait_for_budget("audit", 10**9, 5.0) for _ in range(3)))

    assert run_in_virtual_time(wait_concurrently())[1] == pytest.approx(5.0)


@pytest.mark.parametrize(("slow_count", "expected"), [(1, 20), (3, 200)])
def test_only_the_median_link_lengthens_the_timeout_for_a_peers_repair(node, slow_count, expected):
    config = node.replica.config
    members = [replace(member, link_mbit=100) for member in config.members[:slow_count]]
    node.replica.config = replace(config, members=(*members, *config.members[slow_count:]))
    assert node.pacer.compute_peer_timeout("repair", UPDATE_BYTES) == pytest.approx(expected)


@pytest.mark.parametrize(("link_mbit", "expected_count"), [(100, 16), (250, 40)])
def test_rate_follows_the_declared_link(node, link_mbit, expected_count):
    """Each of two nodes gets 8% of its half of the link, until the credit ends after 40 s."""
    config = node.replica.config
    members = tuple(replace(member, link_mbit=link_mbit) for member in config.members)
    node.replica.config = replace(config, members=members)
    counts = count_steps(node, ["repair"], 40, partial(node.pacer.record_round_traffic, UPDATE_BYTES))
    assert counts["repair"] == pytest.approx(expected_count, abs=1)
