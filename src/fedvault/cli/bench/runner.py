"""Timing and checking rounds on a running local cluster."""

import multiprocessing
import os
import random
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from multiprocessing.connection import Connection
from typing import Any

from fedvault.adapters.payload import PayloadLayout
from fedvault.adapters.synthetic import generate_update
from fedvault.cli import reference
from fedvault.cli.bench import usage
from fedvault.cli.bench.member import MemberTimes, serve_member
from fedvault.client.api import Client
from fedvault.cluster.directory import ClusterDirectory
from fedvault.errors import FedvaultError, IntegrityError, UnavailableError

START_DELAY_SECONDS = 0.1
CHECK_BLOCK_ELEMENTS = 2**19
MAX_CHECK_THREADS = 8


@dataclass(frozen=True)
class RoundFigures:
    """`round_seconds` runs from the first submission until the slowest member holds the verified model."""

    round_number: int
    started_at: float
    round_seconds: float
    close_to_model_seconds: float
    saved_seconds: list[float]
    cpu_seconds: dict[str, float]


def summarize_times(
    round_number: int, times: Sequence[MemberTimes], cpu_seconds: dict[str, float]
) -> RoundFigures:
    start, end = min(item.submitted_at for item in times), max(item.model_at for item in times)
    saved_seconds = sorted(round(item.saved_at - item.submitted_at, 4) for item in times)
    close_to_model = end - max(item.saved_at for item in times)
    return RoundFigures(
        round_number, start, round(end - start, 4), round(close_to_model, 4), saved_seconds, cpu_seconds
    )


def draw_arrivals(member_count: int, spread_seconds: float, seed: int) -> list[float]:
    """Return each member's delay. Half arrive in the first quarter of the spread, and a few much later."""
    generator = random.Random(seed)
    return [spread_seconds * generator.random() ** 2 for _ in range(member_count)]


def _split_elements(layout: PayloadLayout, payload: memoryview) -> reference.Tensors:
    """Return blocks that are large enough for threads to work on them in parallel."""
    elements = layout.get_elements(payload)
    starts = range(0, len(elements), CHECK_BLOCK_ELEMENTS)
    return {
        f"the block at element {start}": elements[start : start + CHECK_BLOCK_ELEMENTS] for start in starts
    }


class Benchmark:
    def __init__(
        self, cluster: ClusterDirectory, auditor: Client, members: dict[int, Connection], timeout: float
    ) -> None:
        self.cluster, self._auditor, self._members, self._timeout = cluster, auditor, members, timeout
        self.genesis = auditor.home.genesis
        self._model = auditor.get_model(timeout=timeout)
        self.member_times: list[MemberTimes] = []
        self._prepare_members()

    @property
    def next_round(self) -> int:
        return self._model.next_round

    def _send_calls(self, method_name: str, arguments: Iterable[tuple[object, ...]]) -> None:
        for connection, values in zip(self._members.values(), arguments, strict=True):
            connection.send((method_name, values))

    def _receive_results(self) -> list[Any]:
        try:
            results = [connection.recv() for connection in self._members.values()]
        except (EOFError, ConnectionError):
            raise UnavailableError("a member's process ended; the machine may be out of memory") from None
        if error := next((result for result in results if isinstance(result, FedvaultError)), None):
            raise error
        return results

    def _prepare_members(self) -> None:
        self._send_calls("prepare_update", [()] * len(self._members))
        if set(self._receive_results()) != {self._model.fingerprint}:
            raise IntegrityError(
                f"a member holds other bytes than the model of round {self._model.round_number}"
            )

    def _list_processes(self) -> Iterator[tuple[str, int]]:
        yield from (("member", pid) for pid in self._members)
        for process in self.cluster.select_processes():
            if pid := self.cluster.get_pid(process.name):
                yield from ((process.role, item) for item in usage.list_process_tree(pid))

    def read_peak_memory(self) -> dict[str, int]:
        """Return the peak resident bytes of each role's largest process."""
        peaks: dict[str, int] = defaultdict(int)
        for role, pid in self._list_processes():
            peaks[role] = max(peaks[role], usage.read_peak_memory(pid))
        return dict(peaks)

    def _check_model(self, round_number: int) -> None:
        parent, config = self._model, self.genesis.config
        self._model = self._auditor.get_model(round_number, timeout=self._timeout)
        weights = {member.name: member.weight for member in config.members}
        if [item.member for item in self._model.manifest.inputs] != sorted(weights):
            raise IntegrityError(f"the model of round {round_number} lacks a member's update")

        layout = PayloadLayout(parent.spec)

        def get_update(member: str) -> reference.Tensors:
            payload = layout.create_buffer()
            generate_update(
                parent.spec, parent.tensors, list(weights).index(member), round_number, output=payload
            )
            return _split_elements(layout, payload)

        model_layout = PayloadLayout(parent.spec, "float32")
        thread_count = min(MAX_CHECK_THREADS, len(os.sched_getaffinity(0)))
        expected = reference.compute_clipped_mean(
            _split_elements(model_layout, parent.payload), weights, get_update, thread_count
        )
        reference.check_model(_split_elements(model_layout, self._model.payload), expected)
        self._prepare_members()

    def run_round(
        self,
        spread_seconds: float,
        during_round: Callable[[float], None] | None = None,
        before_round: Callable[[], None] | None = None,
    ) -> RoundFigures:
        """Time one round, then check it. `during_round` is called with the time at which the round starts.

        `before_round` is called after the disk is synced, which can take seconds under other writes.
        """
        round_number, processes = self.next_round, list(self._list_processes())
        os.sync()
        if before_round:
            before_round()
        start_seconds = [usage.read_cpu_seconds(pid) for _, pid in processes]
        start = time.time() + START_DELAY_SECONDS
        delays = draw_arrivals(len(self._members), spread_seconds, round_number)
        self._send_calls("run_round", [(start + delay,) for delay in delays])
        if during_round:
            during_round(start)
        times = self.member_times = self._receive_results()
        cpu_seconds: dict[str, float] = defaultdict(float)
        for (role, pid), seconds in zip(processes, start_seconds, strict=True):
            cpu_seconds[role] += max(0.0, usage.read_cpu_seconds(pid) - seconds)
        self._check_model(round_number)
        return summarize_times(
            round_number, times, {role: round(value, 2) for role, value in cpu_seconds.items()}
        )


@contextmanager
def start_benchmark(cluster: ClusterDirectory, timeout: float) -> Iterator[Benchmark]:
    """Start one process for each member of a running cluster that uses the default rule."""
    context, members = multiprocessing.get_context("spawn"), {}
    with ExitStack() as stack:
        auditor = stack.enter_context(Client(cluster.auditor_home))
        for index, member in enumerate(auditor.home.genesis.config.members):
            own_end, member_end = context.Pipe()
            home = cluster.get_member_home(member.name)
            process = context.Process(target=serve_member, args=(member_end, home, index, timeout))
            with member_end:
                process.start()
            stack.callback(process.join)
            stack.callback(process.kill)
            members[process.pid or 0] = own_end
        yield Benchmark(cluster, auditor, members, timeout)
