"""The scheduler of a process's transfers in one direction (journal/177).

It keeps about one round trip of the link's measured rate in flight, so that the link is busy and its queue
stays short for the ledger's messages. A transfer that takes much longer than its recent peers is late: it no
longer counts as in flight, and another source is asked beside it.
"""

import math
from collections import Counter
from collections.abc import Callable, Hashable, Iterable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from fedvault.formats.config import Endpoint
from fedvault.transfers.estimates import SAMPLE_COUNT, LinkEstimates

# A connection's rate adapts slowly, so fewer transfers leave the link idle, whatever their size.
# Transfers with a lower priority do not count towards this minimum, because a lying sender can stall them.
MIN_TRANSFER_COUNT = 6
# With a longer target, the link's queue overflows, and a transfer that loses packets takes five times as
# long.
QUEUE_SECONDS = 0.05
INITIAL_WINDOW_BYTES = 12 * 10**6
# A rate that was measured beside other traffic would limit a short download in many rounds. So for this long
# after as long a pause, the window is doubled, up to INITIAL_WINDOW_BYTES.
PROBE_SECONDS = 0.5
LATE_FACTOR = 2.0
# This many last transfers of a priority are late sooner, because their duplicates displace little.
TAIL_TRANSFER_COUNT = 3
BUSY_SLACK_FACTOR = 2.0
# While no transfer completes, the own link may be the cause, and a duplicate would make that worse.
STALL_FACTOR = 3.0
INITIAL_STALL_SECONDS = 3.0
INITIAL_STALL_BYTES_PER_SECOND = 2_000_000


class Source(NamedTuple):
    """One way to transfer a job's `part`. `cost` scales its expected duration; `route` is the caller's."""

    part: int
    peer: Endpoint
    cost: float = 1.0
    route: Hashable = None


@dataclass(slots=True)
class Transfer:
    start_time: float
    is_hedge: bool = False
    is_late: bool = False


@dataclass(eq=False, slots=True)
class Job:
    """The transfer of any `required_count` distinct parts, of `byte_count` bytes each.

    `list_sources(job)` returns the candidates; among equals, the first is preferred. The job fails once each
    has been tried, unless it `expects_sources`. A lower priority goes first, and then an older job. A job
    with a `byte_count` of 0 is not limited by the link, and its transfers are late after `hedge_seconds`.
    Without `uses_link`, the peer moves the bytes over other links. A transfer is late `wait_seconds` later.
    """

    required_count: int
    byte_count: int
    list_sources: Callable[["Job"], Iterable[Source]]
    hedge_seconds: float = math.inf
    get_priority: Callable[[], int] = int
    expects_sources: Callable[[], bool] = bool
    uses_link: bool = True
    wait_seconds: float = 0.0
    tried: set[Source] = field(default_factory=set)
    running: dict[Source, Transfer] = field(default_factory=dict)
    completed: set[int] = field(default_factory=set)

    def list_covered_parts(self) -> set[int]:
        """Return the parts that are complete, or have a transfer that is not late."""
        return self.completed.union(source.part for source, item in self.running.items() if not item.is_late)

    @property
    def has_late_hedge(self) -> bool:
        """Then all other parts are requested, because each further silent source would repeat the wait."""
        return any(item.is_hedge and item.is_late for item in self.running.values())


class Decisions(NamedTuple):
    """The transfers to start, the jobs that are complete or have failed, and the time of the next `poll`."""

    started: list[tuple[Job, Source]]
    ended: list[Job]
    deadline: float


class Scheduler:
    """The state machine that decides when each transfer starts, and from which source.

    The caller executes the Decisions of `poll`, and calls it again after every other method.

    `slack_seconds` is the variation of a transfer's duration that its size does not explain.
    """

    def __init__(self, get_round_trip: Callable[[Endpoint], float], slack_seconds: float) -> None:
        self._get_round_trip, self._slack_seconds = get_round_trip, slack_seconds
        self.estimates = LinkEstimates()
        self._jobs: dict[Job, None] = {}
        self._peer_loads: Counter[Endpoint] = Counter()
        # The round trip of each transfer that counts as in flight.
        self._in_flight: dict[tuple[Job, Source], float] = {}
        self._in_flight_bytes = 0
        # During `poll`: the transfers in flight whose priority is at least that of the current job.
        self._preceding_count = 0
        self._last_time = self._last_completion_time = self._probe_end_time = -math.inf

    def add_job(self, job: Job) -> None:
        self._jobs[job] = None

    def remove_job(self, job: Job, now: float) -> None:
        """Forget an ended or cancelled job. The caller cancels its transfers."""
        for source in list(job.running):
            self._remove_transfer(job, source, now)
        self._jobs.pop(job, None)

    def _advance_clock(self, now: float) -> None:
        if self._in_flight:
            self.estimates.record_busy_time(now - self._last_time)
        elif now > self._last_completion_time + PROBE_SECONDS:
            self._probe_end_time = now + PROBE_SECONDS
        self._last_time = now

    def _release_window(self, job: Job, source: Source) -> None:
        if self._in_flight.pop((job, source), None) is not None:
            self._in_flight_bytes -= job.byte_count

    def _remove_transfer(self, job: Job, source: Source, now: float) -> Transfer:
        self._advance_clock(now)
        self._release_window(job, source)
        self._peer_loads[source.peer] -= 1
        return job.running.pop(source)

    def record_failure(self, job: Job, source: Source, now: float, *, is_peer_at_fault: bool) -> None:
        self._remove_transfer(job, source, now)
        if is_peer_at_fault:
            self.estimates.record_failure(source.peer, now)

    def record_completion(self, job: Job, source: Source, now: float) -> list[Source]:
        """Return the job's transfers that have become redundant, which the caller cancels."""
        seconds = now - self._remove_transfer(job, source, now).start_time
        job.completed.add(source.part)
        if job.byte_count:
            self._last_completion_time = now
            self.estimates.record_completion(source.peer, job.byte_count, seconds, now)
        is_complete = len(job.completed) >= job.required_count
        redundant = [other for other in job.running if is_complete or other.part == source.part]
        for other in redundant:
            transfer = self._remove_transfer(job, other, now)
            if transfer.is_late:
                self.estimates.record_failure(other.peer, now)
            if transfer.is_late and job.byte_count:
                self.estimates.record_duration(other.peer, job.byte_count, now - transfer.start_time, now)
        return redundant

    def _compute_deadline(self, job: Job, transfer: Transfer, is_tail: bool) -> float:
        if not job.byte_count:
            return transfer.start_time + job.hedge_seconds
        # The first transfers to complete are the nearest, and say little about the others.
        if len(self.estimates.samples) < min(len(self._in_flight), SAMPLE_COUNT):
            seconds = INITIAL_STALL_SECONDS + self._in_flight_bytes / INITIAL_STALL_BYTES_PER_SECOND
            return transfer.start_time + seconds
        seconds = LATE_FACTOR * self.estimates.get_typical_seconds(job.byte_count)
        if self._last_completion_time <= transfer.start_time:
            return transfer.start_time + STALL_FACTOR * (seconds + self._slack_seconds)
        return transfer.start_time + (
            max(seconds, self._slack_seconds)
            if is_tail
            else seconds + BUSY_SLACK_FACTOR * self._slack_seconds
        )

    def _iterate_deadlines(self) -> Iterator[tuple[float, Job, Source]]:
        counts = Counter(job.get_priority() for job, _ in self._in_flight)
        for job in self._jobs:
            for source, transfer in job.running.items():
                if not transfer.is_late:
                    is_tail = counts[job.get_priority()] <= TAIL_TRANSFER_COUNT
                    yield self._compute_deadline(job, transfer, is_tail) + job.wait_seconds, job, source

    def _has_window(self) -> bool:
        if self._preceding_count < MIN_TRANSFER_COUNT:
            return True
        if (byte_rate := self.estimates.byte_rate) is None:
            return self._in_flight_bytes < INITIAL_WINDOW_BYTES
        round_trip = sum(self._in_flight.values()) / len(self._in_flight)
        window_bytes = byte_rate * (round_trip + QUEUE_SECONDS)
        if self._last_time < self._probe_end_time:
            window_bytes = max(window_bytes, min(2 * window_bytes, INITIAL_WINDOW_BYTES))
        return self._in_flight_bytes < window_bytes

    def _select_source(self, job: Job, covered: set[int], now: float) -> Source | None:
        """Return the untried source that is expected to finish first."""

        def estimate_duration(source: Source) -> float:
            return (
                source.cost * self.estimates.get_cost(source.peer, now) * (1 + self._peer_loads[source.peer])
            )

        sources = (
            item for item in job.list_sources(job) if item.part not in covered and item not in job.tried
        )
        return min(sources, key=estimate_duration, default=None)

    def _start_transfers(self, job: Job, now: float, decisions: Decisions) -> None:
        while not (job.byte_count and job.uses_link) or self._has_window():
            if len(covered := job.list_covered_parts()) >= job.required_count and not job.has_late_hedge:
                return
            if (source := self._select_source(job, covered, now)) is None:
                if not job.running and not job.expects_sources():
                    decisions.ended.append(job)
                return
            job.tried.add(source)
            job.running[source] = Transfer(now, any(item.is_late for item in job.running.values()))
            self._peer_loads[source.peer] += 1
            if job.byte_count:
                self._in_flight[job, source] = self._get_round_trip(source.peer)
                self._in_flight_bytes += job.byte_count
                self._preceding_count += 1
            decisions.started.append((job, source))

    def poll(self, now: float) -> Decisions:
        self._advance_clock(now)
        for deadline, job, source in list(self._iterate_deadlines()):
            if now >= deadline:
                job.running[source].is_late = True
                self._release_window(job, source)
                # The wait for a stalled peer says nothing about the own link's rate.
                self.estimates.restart_interval()
        decisions = Decisions(
            [], [job for job in self._jobs if len(job.completed) >= job.required_count], 0.0
        )
        priorities, self._preceding_count = {job: job.get_priority() for job in self._jobs}, 0
        in_flight_counts = Counter(priorities[job] for job, _ in self._in_flight)
        for job in sorted(priorities, key=priorities.__getitem__):
            self._preceding_count += in_flight_counts.pop(priorities[job], 0)
            self._start_transfers(job, now, decisions)
        for job in decisions.ended:
            self.remove_job(job, now)
        return decisions._replace(
            deadline=min((item[0] for item in self._iterate_deadlines()), default=math.inf)
        )
