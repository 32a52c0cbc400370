"""Background work yields to a round and still progresses. The clock is virtual."""

import asyncio
from collections import Counter

import pytest
from msgspec.structs import replace

from fedvault.formats.storage_requests import PauseRepair
from fedvault.network.server import Call
from fedvault.runtime.tasks import start_tasks
from fedvault.services.storage.pacer import Pacer
from fedvault.services.storage.server import StorageServer
from fedvault.transfers import pacing
from tests.support.storage_node import create_node
from tests.support.virtual_time import read_loop_time, run_in_virtual_time

NODE_RATE = pacing.compute_node_rate(1000, 2, 192)
STEP_BYTES, STEP_SECONDS = 100_000, 0.01


@pytest.fixture
def node(tmp_path):
    node = create_node(tmp_path)
    node.pacer = Pacer(node.replica, node.organization, read_loop_time)
    return node


def set_phase(node, phase):
    node.replica.state = replace(node.replica.state, round=replace(node.replica.state.round, phase=phase))


def count_steps(node, work_classes, seconds):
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
                node.pacer.record_round_traffic()
                await asyncio.sleep(1)

    run_in_virtual_time(send_round_traffic())
    return counts


def test_each_class_gets_its_share_however_many_requests_wait(node):
    counts = count_steps(node, ["audit"] * 50 + [*pacing.SHARES] * 2, 30)
    burst_seconds = {"repair": 0, "restoration": 0, "audit": 4, "maintenance": 0}
    expected = {
        name: (30 + burst_seconds[name]) * share * NODE_RATE / STEP_BYTES
        for name, share in pacing.SHARES.items()
    }
    assert counts == pytest.approx(expected, abs=1)


def test_occasional_audit_read_of_a_shard_does_not_wait(node):
    async def read_shards():
        for _ in range(5):
            for _ in range(10):
                await node.pacer.wait_for_budget("audit", pacing.MIN_UPDATE_BYTES // 100)
            await asyncio.sleep(5)

    set_phase(node, "closed")
    assert run_in_virtual_time(read_shards())[1] == pytest.approx(25)


def test_continuous_round_traffic_leaves_repair_a_share(node):
    steps_per_task = count_steps(node, ["repair"] * 3, 160)["repair"] / 3
    assert 0.25 <= steps_per_task * STEP_SECONDS / 160 <= 0.3


def test_occasional_restorations_share_the_exempt_period_of_continuous_traffic():
    policy, exempt_seconds = pacing.PacingPolicy(), []
    for second in [*range(80), *range(100, 135)]:
        policy.record_round_traffic(second)
        assert not policy.is_exempt("repair", second)
        exempt_seconds += [second] * policy.is_exempt("restoration", second)
    assert exempt_seconds == [*range(30, 40), *range(70, 80), *range(130, 135)]


def test_work_waits_for_a_closed_round_and_resumes_after_its_traffic(node):
    async def measure_waits():
        await node.pacer.wait_for_budget("repair", 10**9)
        idle_seconds = read_loop_time()
        set_phase(node, "closed")
        async with start_tasks(node.pacer.wait_for_budget("repair", 10**9)) as (wait,):
            await asyncio.sleep(20)
            set_phase(node, "open")
            node.pacer.record_round_traffic()
            await wait
        return idle_seconds

    assert run_in_virtual_time(measure_waits()) == (
        0,
        pytest.approx(20 + pacing.IDLE_TIMEOUT_SECONDS, abs=0.11),
    )


def test_max_seconds_includes_the_time_in_the_queue(node):
    async def wait_concurrently():
        await asyncio.gather(*(node.pacer.wait_for_budget("audit", 10**9, 5.0) for _ in range(3)))

    set_phase(node, "closed")
    assert run_in_virtual_time(wait_concurrently())[1] == pytest.approx(5.0)


def test_node_rate_follows_the_declared_link():
    assert pacing.compute_node_rate(100, 4, 60 * 10**6) == 12.5e6 / 4


def test_only_a_members_first_announcement_in_a_round_pauses_repair(node):
    keys = {(peer.role, peer.organization): key for key, peer in node.genesis.config.identities.items()}

    async def announce_uploads(*senders):
        storage, busy = StorageServer(node), []
        storage.start_serving()
        for sender in senders:
            await asyncio.sleep(10)
            await storage.server.handler(Call(keys[sender], PauseRepair()))
            busy.append(node.pacer.is_pacing("repair"))
        return busy

    first, second, other = ("member", "member-01"), ("member", "member-02"), ("storage", "member-03")
    assert run_in_virtual_time(announce_uploads(first, first, second, other))[0] == [True, False, True, False]
