"""Which candidate holders of a model count as silent. The clock is virtual."""

import asyncio
from types import SimpleNamespace

from fedvault.errors import UnavailableError
from fedvault.runtime.tasks import start_tasks
from fedvault.services.aggregator.holder_probes import HolderProbes
from tests.support.virtual_time import read_loop_time, run_in_virtual_time

ROUND_TRIPS = {"near": 0.01, "distant": 0.8, "killed": 0.0, "paused": 0.01}
PAUSE_TIME, RESUME_TIME = 2, 5


async def answer_request(node, *arguments, timeout):
    if node == "killed":
        raise UnavailableError("the connection was refused")
    if node == "paused" and read_loop_time() > PAUSE_TIME:
        await asyncio.sleep(RESUME_TIME - read_loop_time())
    await asyncio.sleep(ROUND_TRIPS[node])


def test_node_is_silent_only_while_it_fails_or_its_reply_is_overdue():
    probes = HolderProbes(SimpleNamespace(call=answer_request, get_round_trip=ROUND_TRIPS.get))

    async def sample_silent_nodes():
        async with start_tasks(probes.probe_nodes(ROUND_TRIPS)):
            samples = []
            for _ in range(6):
                await asyncio.sleep(1)
                samples.append(sorted(probes.list_silent_nodes()))
            return samples

    expected = [["killed"]] * 2 + [["killed", "paused"]] * 3 + [["killed"]]
    assert run_in_virtual_time(sample_silent_nodes())[0] == expected
