"""Bounds on the requests and bytes of a burst, for each update. `pytest -s` prints the measured figures.

Load adds polls, probes and hedged reads, and removes none, so each figure is the least of several rounds.
"""

from contextlib import contextmanager

import pytest

from fedvault import Client
from fedvault.founding.settings import ConsortiumSettings, MemberSettings
from fedvault.local_cluster.bench.member import MemberGroup
from fedvault.local_cluster.bench.scenario import run_benchmark_cluster
from tests.cluster.harness import TIMEOUT, write_small_layout

ROUND_COUNT = 3
# By member count. Bytes are multiples of the update's 4 MB.
BOUNDS = {
    7: {
        "validator requests": 100,
        "storage requests": 200,
        "aggregator requests": 70,
        "member sent_bytes": 2.2,
        "member received_bytes": 1.5,
        "storage sent_bytes": 5.5,
        "aggregator received_bytes": 4.0,
    },
    14: {
        "validator requests": 200,
        "storage requests": 400,
        "aggregator requests": 140,
        "member sent_bytes": 2.0,
        "member received_bytes": 1.5,
        "storage sent_bytes": 7.5,
        "aggregator received_bytes": 6.5,
    },
}
# Consensus messages follow the round's duration, not its work.
UNBOUNDED_REQUESTS = {"Envelope"}


class WastefulMemberGroup(MemberGroup):
    """The planted regression: members poll the ledger, and download their update again."""

    def __init__(self, locations, timeout):
        super().__init__(locations, timeout)
        self.clients = [Client(location.home) for location in locations]

    def run_round(self, start, schedules):
        times = super().run_round(start, schedules)
        for client in self.clients:
            for _ in range(30):
                client.get_round()
            client.get_update(1, client.home.name)
        return times


@contextmanager
def start_benchmark(directory, member_count):
    members = tuple(MemberSettings(f"member-{index:02}", storage_nodes=2) for index in range(member_count))
    layout = write_small_layout(directory, 2**17)
    with run_benchmark_cluster(
        ConsortiumSettings(members), layout, directory / "cluster", ROUND_COUNT, TIMEOUT
    ) as benchmark:
        yield benchmark


def measure_costs(benchmark):
    details, update_count = benchmark.run_round(0.0, counts_usage=True).details, len(benchmark.member_times)
    print(details["requests"])
    costs = {
        f"{role} requests": sum(count for name, count in counts.items() if name not in UNBOUNDED_REQUESTS)
        for role, counts in details["requests"].items()
    }
    for role, counts in details["role_bytes"].items():
        costs |= {f"{role} {key}": count / benchmark.genesis.update_length for key, count in counts.items()}
    return {name: round(total / update_count, 2) for name, total in costs.items()}


def find_excess_costs(benchmark):
    rounds = [measure_costs(benchmark) for _ in range(ROUND_COUNT)]
    bounds = BOUNDS[len(benchmark.member_times)]
    costs = {name: min(entry[name] for entry in rounds) for name in bounds}
    print(costs)
    # A counter that stopped counting must not pass: every update is sent, stored, read and announced.
    assert min(costs.values()) >= 0.9, costs
    return {name: cost for name, cost in costs.items() if cost > bounds[name]}


@pytest.mark.parametrize("member_count", BOUNDS)
def test_requests_and_bytes_for_each_update_are_bounded(tmp_path, member_count):
    with start_benchmark(tmp_path, member_count) as benchmark:
        assert find_excess_costs(benchmark) == {}


def test_planted_polls_and_downloads_exceed_the_bounds(tmp_path):
    with start_benchmark(tmp_path, min(BOUNDS)) as benchmark:
        benchmark.start_members(WastefulMemberGroup)
        assert find_excess_costs(benchmark).keys() >= {"validator requests", "member received_bytes"}
