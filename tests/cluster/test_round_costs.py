"""Bounds on the requests and bytes of a burst, for each update. `pytest -s` prints the measured figures.

The timers that call validators are disabled, and tests/unit/client/test_timed_requests.py bounds them. The
hedge intervals that the callers pass are recorded and bounded instead. Load still adds hedged transfers, and
polls for at most one block per record, so each figure is the least of several rounds.
"""

import os
from contextlib import contextmanager
from functools import partial, partialmethod
from pathlib import Path
from unittest import mock

import pytest

from fedvault import Client
from fedvault.founding.settings import AggregationSettings, ConsortiumSettings, MemberSettings
from fedvault.local_cluster import control
from fedvault.local_cluster.bench import observers
from fedvault.local_cluster.bench.member import MemberGroup
from fedvault.local_cluster.bench.runner import Benchmark
from fedvault.local_cluster.bench.scenario import run_benchmark_cluster
from fedvault.remote import validators
from fedvault.remote.ledger_client import LedgerClient
from fedvault.services.storage import freshness
from tests.cluster.harness import PRIVACIES, TIMEOUT, write_small_layout
from tests.support.faulty_servers import spawn_faulty, wrap_method

ROUND_COUNT = 3
LONG_DELAY_SECONDS = 3600.0
MIN_HEDGE_SECONDS = 0.75
# Each process creates an empty file named ROLE-SECONDS there for each hedge interval that it uses.
HEDGE_DIRECTORY_VARIABLE = "ROUND_COSTS_HEDGE_DIRECTORY"
# By privacy and member count. Bytes are multiples of the update's 4 MB.
BOUNDS = {
    ("plaintext", 7): {
        "validator requests": 85,
        "storage requests": 200,
        "aggregator requests": 70,
        "member sent_bytes": 2.2,
        "member received_bytes": 1.5,
        "storage sent_bytes": 5.5,
        "aggregator received_bytes": 4.0,
    },
    ("plaintext", 14): {
        "validator requests": 160,
        "storage requests": 400,
        "aggregator requests": 140,
        "member sent_bytes": 2.0,
        "member received_bytes": 1.5,
        "storage sent_bytes": 7.5,
        "aggregator received_bytes": 6.5,
    },
    ("masked", 7): {
        "validator requests": 85,
        "storage requests": 200,
        "aggregator requests": 180,
        "inspector requests": 4,
        "member sent_bytes": 2.2,
        "member received_bytes": 0.75,
        "storage sent_bytes": 4.5,
        "aggregator received_bytes": 4.5,
    },
    ("masked", 14): {
        "validator requests": 160,
        "storage requests": 400,
        "aggregator requests": 290,
        "inspector requests": 9,
        "member sent_bytes": 2.0,
        "member received_bytes": 0.75,
        "storage sent_bytes": 4.5,
        "aggregator received_bytes": 4.5,
    },
}
# Consensus messages follow the round's duration, not its work.
UNBOUNDED_REQUESTS = {"Envelope"}


def disable_timed_requests(role):
    """Disable this process's hedged calls to validators, its lag checks and its renewals of read barriers."""
    validators.MIN_REPLY_HEDGE_SECONDS = validators.MAX_REPLY_HEDGE_SECONDS = LONG_DELAY_SECONDS
    validators.SILENCE_CHECK_SECONDS = LONG_DELAY_SECONDS
    validators.ROTATION_SECONDS = freshness.RENEWAL_SECONDS = freshness.MAX_BARRIER_AGE_SECONDS = (
        LONG_DELAY_SECONDS
    )

    @wrap_method(validators.ValidatorPool, "ask_any")
    def ask_without_hedge(original, pool, attempt, hedge_seconds, *arguments, **options):
        Path(os.environ[HEDGE_DIRECTORY_VARIABLE], f"{role}-{hedge_seconds:f}").touch()
        return original(pool, attempt, validators.LONG_POLL_MS / 1000, *arguments, **options)

    # A node would keep the result of a barrier that timed out.
    @wrap_method(LedgerClient, "find_confirmed_head")
    def find_without_timeout(original, ledger, *arguments):
        return original(ledger, LONG_DELAY_SECONDS)


def start_without_timed_requests(cluster, start_processes=control.start_processes, **options):
    for role in ("storage", "aggregator"):
        names = [process.name for process in cluster.select_processes() if process.role == role]
        spawn_faulty(cluster, disable_timed_requests, names, (role,))
    return start_processes(cluster, **options)


class UntimedMemberGroup(MemberGroup):
    def __init__(self, locations, timeout):
        disable_timed_requests("member")
        super().__init__(locations, timeout)


class WastefulMemberGroup(UntimedMemberGroup):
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
def start_benchmark(directory, privacy, member_count, create_group=UntimedMemberGroup):
    members = tuple(MemberSettings(f"member-{index:02}", storage_nodes=2) for index in range(member_count))
    layout = write_small_layout(directory, 2**17)
    (hedge_directory := directory / "hedges").mkdir()
    with (
        mock.patch.dict(os.environ, {HEDGE_DIRECTORY_VARIABLE: str(hedge_directory)}),
        mock.patch.object(control, "start_processes", start_without_timed_requests),
        # The benchmark's own observer then reads the ledger only after each round.
        mock.patch.object(observers, "POLL_INTERVAL_SECONDS", LONG_DELAY_SECONDS),
        mock.patch.object(Benchmark, "start_members", partialmethod(Benchmark.start_members, create_group)),
        run_benchmark_cluster(
            ConsortiumSettings(members, aggregation=AggregationSettings(privacy=privacy)),
            layout,
            directory / "cluster",
            ROUND_COUNT,
            TIMEOUT,
        ) as benchmark,
        # The counts omit a server whose status is late, as on a busy machine.
        mock.patch.object(control, "fetch_statuses", partial(control.fetch_statuses, timeout=TIMEOUT)),
    ):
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
    config = benchmark.genesis.config
    bounds = BOUNDS[config.rounds.privacy, len(benchmark.member_times)]
    costs = {name: min(entry[name] for entry in rounds) for name in bounds}
    print(costs)
    # A counter that stopped counting must not pass: every update is sent, stored, read and announced.
    # A masked round's model arrives as a delta of half the size.
    minimums = dict.fromkeys(costs, 0.9) | {"member received_bytes": 0.45 if config.is_masked else 0.9}
    assert all(costs[name] >= minimum for name, minimum in minimums.items()), costs
    return {name: cost for name, cost in costs.items() if cost > bounds[name]}


def check_hedge_intervals():
    intervals = [name.split("-") for name in os.listdir(os.environ[HEDGE_DIRECTORY_VARIABLE])]
    assert {role for role, _ in intervals} == {"member", "storage", "aggregator"}
    assert [(role, seconds) for role, seconds in intervals if float(seconds) < MIN_HEDGE_SECONDS] == []


@pytest.mark.parametrize(("privacy", "member_count"), BOUNDS)
def test_requests_and_bytes_for_each_update_are_bounded(tmp_path, privacy, member_count):
    with start_benchmark(tmp_path, privacy, member_count) as benchmark:
        assert find_excess_costs(benchmark) == {}
        check_hedge_intervals()


@pytest.mark.parametrize("privacy", PRIVACIES)
def test_planted_polls_and_downloads_exceed_the_bounds(tmp_path, privacy):
    with start_benchmark(tmp_path, privacy, 7, WastefulMemberGroup) as benchmark:
        assert find_excess_costs(benchmark).keys() >= {"validator requests", "member received_bytes"}
