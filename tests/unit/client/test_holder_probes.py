"""Which candidate holders of a model count as silent. The clock is virtual."""

import asyncio
from types import SimpleNamespace

import pytest

from fedvault.errors import UnavailableError
from fedvault.remote.holder_probes import watch_holders
from fedvault.runtime.tasks import start_tasks
from fedvault.transfers.peer_health import PeerHealth
from tests.support.virtual_time import read_loop_time, run_in_virtual_time

ROUND_TRIPS = {"near": 0.01, "distant": 0.8, "killed": 0.0, "paused": 0.01}
PAUSE_TIME, RESUME_TIME = 2, 5


async def answer_request(node, *arguments, timeout):
    if node == "killed":
        raise UnavailableError("the connection was refused")
    if node == "paused" and read_loop_time() > PAUSE_TIME:
        await asyncio.sleep(RESUME_TIME - read_loop_time())
    await asyncio.sleep(ROUND_TRIPS[node])


def sample_silent_nodes(call, seconds):
    """Return the silent nodes after each second."""
    health, pool = PeerHealth(), SimpleNamespace(call=call, get_round_trip=ROUND_TRIPS.get)

    async def watch_nodes():
        async with start_tasks(watch_holders(SimpleNamespace(pool=pool, health=health), ROUND_TRIPS)):
            samples = []
            for _ in range(seconds):
                await asyncio.sleep(1)
                samples.append([node for node in ROUND_TRIPS if health.is_silent(node, read_loop_time())])
            return samples

    return run_in_virtual_time(watch_nodes())[0]


def test_node_is_silent_only_while_it_fails_or_its_reply_is_overdue():
    expected = [["killed"]] * 2 + [["killed", "paused"]] * 3 + [["killed"]] * 195
    assert sample_silent_nodes(answer_request, 200) == expected


@pytest.mark.parametrize(("seconds", "expected_count"), [(2, 2), (15, 5), (60, 8)])
def test_slow_round_adds_few_probes(seconds, expected_count):
    probed_nodes = []

    async def record_request(node, *arguments, timeout):
        probed_nodes.append(node)

    sample_silent_nodes(record_request, seconds)
    assert probed_nodes.count("near") == expected_count
