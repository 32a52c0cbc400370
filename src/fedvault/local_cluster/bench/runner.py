"""Timing and checking rounds on a running local cluster."""

import math
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, nullcontext
from dataclasses import replace
from functools import partial
from itertools import chain
from typing import TypeVar

from blake3 import blake3

from fedvault.client.api import Client
from fedvault.errors import IntegrityError
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.local_cluster.bench import figures, usage
from fedvault.local_cluster.bench.auditor import SimulatedAuditor
from fedvault.local_cluster.bench.checks import fetch_checked_model
from fedvault.local_cluster.bench.member import MemberGroup, MemberLocation, MemberTimes
from fedvault.local_cluster.bench.observers import (
    LedgerObserver,
    LinkObserver,
    UsageObserver,
    poll_in_background,
)
from fedvault.local_cluster.bench.traffic import PLAIN_TRAFFIC, Traffic
from fedvault.local_cluster.bench.workers import WorkerGroup
from fedvault.local_cluster.directory import AUDITOR_NAME, ClusterDirectory
from fedvault.local_cluster.emulation.network import Network

T = TypeVar("T")

START_DELAY_SECONDS = 0.1
# More trainers share processes, because an interpreter takes more memory than a small update's client.
MAX_MEMBER_PROCESSES = 100
AUDIT_READS_PER_PROCESS_SECOND = 2.5


def count_auditors(traffic: Traffic) -> int:
    return math.ceil(traffic.audit_reads_per_second / AUDIT_READS_PER_PROCESS_SECOND)


def _split_by_process(items: Sequence[T]) -> list[Sequence[T]]:
    """Split `items`, one for each trainer, into those of each member process."""
    size = math.ceil(len(items) / MAX_MEMBER_PROCESSES)
    return [items[start : start + size] for start in range(0, len(items), size)]


class Benchmark:
    """The client processes of a running cluster's members and auditors, which end with `stack`.

    Round 1 has no history to audit and serves as the warm-up, so `traffic` applies from round 2. It can be
    replaced between rounds, by one with no more audit reads.
    """

    def __init__(
        self,
        stack: ExitStack,
        cluster: ClusterDirectory,
        network: Network | None,
        traffic: Traffic,
        timeout: float,
    ) -> None:
        self.cluster, self.network, self.traffic, self._timeout = cluster, network, traffic, timeout
        self._client = stack.enter_context(Client(cluster.auditor_home, task=DEFAULT_TASK))
        self.genesis = self._client.home.genesis
        self._names = list(self.genesis.config.trainers)
        groups = enumerate(_split_by_process(self._names))
        self._process_indexes = {name: index for index, names in groups for name in names}
        self._member_stack, self._auditors = stack.enter_context(ExitStack()), WorkerGroup(stack)
        for index in range(count_auditors(traffic)):
            with self._enter_host(AUDITOR_NAME):
                self._auditors.start_worker(partial(SimulatedAuditor, cluster.auditor_home, index, timeout))
        self.model = self._client.get_model(timeout=timeout)
        self.member_times: list[MemberTimes] = []
        validators = sorted(self.genesis.config.validator_endpoints, key=self._rank_validator)
        self.ledger = LedgerObserver(self._client, validators)
        self.start_members()
        self._auditors.receive_results()

    def start_members(
        self, create_group: Callable[[Sequence[MemberLocation], float], MemberGroup] = MemberGroup
    ) -> None:
        """Start new client processes for the trainers, in place of any earlier ones."""
        self._member_stack.close()
        self._members = WorkerGroup(self._member_stack)
        network = self.network
        locations = [
            MemberLocation(
                self.cluster.get_member_home(name),
                index,
                network.get_namespace_path(name) if network else None,
            )
            for index, name in enumerate(self._names)
        ]
        for group in _split_by_process(locations):
            self._members.start_worker(partial(create_group, group, self._timeout))
        self._members.receive_results()
        self._check_members()

    def get_member_pid(self, name: str) -> int:
        return self._members.pids[self._process_indexes[name]]

    def list_finished_members(self) -> set[str]:
        """During a round, return the members that hold its model or have failed."""
        return {name for name, index in self._process_indexes.items() if self._members.has_result(index)}

    @property
    def next_round(self) -> int:
        return self.model.next_round

    def _enter_host(self, name: str) -> AbstractContextManager[None]:
        return self.network.enter_host(name) if self.network else nullcontext()

    def _rank_validator(self, name: str) -> tuple[bool, float]:
        """Prefer the validators whose links delay the observer least."""
        rate_mbit = self.network.topology.links[name].down_mbit if self.network else 0.0
        return name in self.genesis.config.aggregators, -rate_mbit

    def _check_members(self) -> None:
        if set(chain(*self._members.call_all("hash_models"))) != {blake3(self.model.payload).hexdigest()}:
            raise IntegrityError(
                f"a member holds other bytes than the model of round {self.model.round_number}"
            )

    def _list_processes(self) -> Iterator[tuple[str, int]]:
        yield from (("member", pid) for pid in self._members.pids)
        servers = []
        for process in self.cluster.select_processes():
            if pid := self.cluster.get_pid(process.name):
                servers.append((process.address, pid))
                yield from ((process.role, item) for item in usage.list_process_tree(pid))
        yield from (("front", pid) for pid in usage.list_front_pids(servers))
        yield from (("auditor", pid) for pid in self._auditors.pids)
        yield from (("relay", pid) for pid in (self.network.relay_pids if self.network else ()))

    def read_peak_memory(self) -> dict[str, int]:
        """Return the peak resident bytes of each role's largest process."""
        peaks: dict[str, int] = defaultdict(int)
        for role, pid in self._list_processes():
            peaks[role] = max(peaks[role], usage.read_peak_memory(pid))
        return dict(peaks)

    def _prepare_updates(self, traffic: Traffic) -> None:
        norm_factors = traffic.draw_norm_factors(len(self._names))
        self._members.send_calls("prepare_updates", [(group,) for group in _split_by_process(norm_factors)])
        self._members.receive_results()

    def append_history(self, round_count: int) -> None:
        """Run bursts that are neither timed nor checked, to fill the store."""
        groups = _split_by_process(PLAIN_TRAFFIC.draw_schedules(len(self._names), 0.0, 0))
        for _ in range(round_count):
            self._prepare_updates(PLAIN_TRAFFIC)
            self._members.send_calls("run_round", [(time.time(), group) for group in groups])
            self._members.receive_results()
        self.model = self._client.get_model(timeout=self._timeout)

    def run_round(
        self,
        spread_seconds: float,
        during_round: Callable[[float], None] | None = None,
        before_round: Callable[[], None] | None = None,
        counts_usage: bool = False,
    ) -> figures.RoundFigures:
        """Time one round, then check it. `during_round` is called with the time at which the round starts.

        `before_round` is called after the disk is synced, which can take seconds under other writes.
        `counts_usage` adds requests and bytes to the details, for which it waits for every server's status.
        """
        round_number, processes = self.next_round, list(self._list_processes())
        traffic = (
            self.traffic if round_number > 1 else self.traffic.get_warm_up(self.genesis.config.is_masked)
        )
        schedules = traffic.draw_schedules(len(self._names), spread_seconds, round_number)
        self._prepare_updates(traffic)
        self.ledger.skip_committed(self._timeout)
        self.cluster.sync_file_system()
        roles = UsageObserver(self.cluster, self.network) if counts_usage else None
        links = LinkObserver(self.network) if self.network else None
        if before_round:
            before_round()
        with (
            poll_in_background(self.ledger.poll_records),
            poll_in_background(links.poll_counters) if links else nullcontext(),
            usage.measure_cpu_seconds(processes) as cpu_seconds,
        ):
            start = time.time() + START_DELAY_SECONDS
            self._members.send_calls("run_round", [(start, group) for group in _split_by_process(schedules)])
            if audit_rate := traffic.audit_reads_per_second:
                share = replace(traffic, audit_reads_per_second=audit_rate / len(self._auditors.pids))
                self._auditors.call_all("start_reads", start, share, round_number - 1)
            if during_round:
                during_round(start)
            times = self.member_times = list(chain(*self._members.receive_results()))
        audit_seconds = list(chain(*self._auditors.call_all("stop_reads"))) if audit_rate else []
        link_use = links.summarize_use(*figures.get_boundaries(times)) if links else {}
        role_use = roles.summarize_use(processes) if roles else {}

        self.model = fetch_checked_model(self._client, self.model, traffic, self._timeout)
        self._check_members()
        details = figures.describe_round(self._names, times, self.model, audit_seconds, self.ledger.commits)
        summary = figures.summarize_times(round_number, times, cpu_seconds)
        return replace(summary, details=details | link_use | role_use)
