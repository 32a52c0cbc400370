"""The scheduler of a process's transfers in one direction (journal/177, journal/680, journal/681).

Transfers start in the order of their priority while the link's limit allows. One that a duplicate would
probably overtake is late: it no longer counts against the limit, and another source is asked beside it.
"""

import math
from collections import Counter
from collections.abc import Callable, Hashable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import cache
from typing import NamedTuple, Protocol

from fedvault.formats.config import Endpoint
from fedvault.transfers.completion_rate import CompletionRate
from fedvault.transfers.durations import INITIAL_SECONDS, TAIL_FRACTION, Durations, Transfer
from fedvault.transfers.link_limit import TARGET_DELAY_SECONDS, LinkLimit, TrafficClass
from fedvault.transfers.peer_health import PeerHealth

# The interval at which the progress of running transfers is read.
UPDATE_SECONDS = 0.05
# While other transfers wait for the link, a duplicate displaces one, and must gain this many times as much.
BUSY_LATE_FACTOR = 2.0
# If most peers are silent, none is slower than the median. They are late after the longer of these times.
MIN_STALL_SECONDS, STALL_FACTOR = 2.5, 3.0
# A peer can lengthen its measured round trip.
MAX_EXCUSED_ROUND_TRIP_SECONDS = 0.1
MIN_SLOWNESS_SAMPLE_COUNT = 4
# The peak rate stands for the link's once this many peers have delivered bytes, and is at least that rate.
MIN_PEAK_PEER_COUNT, MIN_PEAK_BYTE_RATE = 3, 100_000
# Below this fraction of the peak rate, the link has room for a duplicate.
MIN_BUSY_FRACTION = 0.4
# On a faster link, a duplicate costs less time than the wait for the backlog (journal/2341).
MAX_SLOW_BYTE_RATE = 25e6
# Below this rate, only completions measure the link (journal/2582). Its queue holds few packets, so its
# connections also get unequal shares, and the backlog counts this many times.
MAX_BURSTY_BYTE_RATE, BURSTY_BACKLOG_FACTOR = 2e6, 2
# Transfers that start later take a share of the link too.
BACKLOG_FACTOR = 2
# On a slow link that hides its queue, cancelled bytes still arrive, and make further transfers seem late.
# So each hedge of a peer that does deliver doubles the deadlines, until this many completions (journal/2402).
COMPLETIONS_PER_HEDGE, MAX_DOUBLING_COUNT = 32, 3


class Direction(NamedTuple):
    """`slack_seconds` is the variation of a transfer's duration that its size does not explain."""

    is_outbound: bool
    slack_seconds: float


DOWNLOAD = Direction(is_outbound=False, slack_seconds=0.2)
# An upload includes the holder's write to its disk.
UPLOAD = Direction(is_outbound=True, slack_seconds=0.5)


class Source(NamedTuple):
    """One way to transfer a job's `part`. `cost` scales its expected duration; `route` is the caller's."""

    part: int
    peer: Endpoint
    cost: float = 1.0
    route: Hashable = None


@dataclass(eq=False, slots=True)
class Job:
    """The transfer of any `required_count` distinct parts, of `byte_count` bytes each.

    `list_sources(job)` returns the candidates; among equals, the first is preferred. The job fails once each
    has been tried, unless it `expects_sources`. A lower class goes first, then a lower priority, and then an
    older job. A job with a `byte_count` of 0 is not limited by the link, and its transfers are late after
    `hedge_seconds`. Without `uses_link`, the peer moves the bytes over other links. A transfer is late
    `wait_seconds` later than otherwise, at once if its source `is_withdrawn`, and else not while that
    `is_excused`. `admit(job, source)` is asked last before a transfer starts, and returns 0 or the seconds
    after which to ask again. A callback that references its job forms a cycle, which keeps the job's buffers.
    """

    required_count: int
    byte_count: int
    list_sources: Callable[["Job"], Iterable[Source]]
    hedge_seconds: float = math.inf
    get_priority: Callable[[], int] = int
    expects_sources: Callable[[], bool] = bool
    uses_link: bool = True
    # Whether all transfers start at once, whatever the link's limit.
    ignores_limit: bool = False
    wait_seconds: float = 0.0
    # A transfer that makes progress is late this many of its round trips later.
    slack_round_trips: int = 0
    get_traffic_class: Callable[[], TrafficClass] = lambda: TrafficClass.OWN
    is_withdrawn: Callable[[Source], bool] = lambda _: False
    is_excused: Callable[[Source], bool] = lambda _: False
    # The peer has some of the bytes already, so the duration is no sample.
    is_resumed: Callable[[Source], bool] = lambda _: False
    admit: Callable[["Job", Source], float] = lambda _job, _source: 0.0
    # A factor of a source's `cost` that may change while the job runs.
    get_cost: Callable[[Source], float] = lambda _: 1.0
    tried: set[Source] = field(default_factory=set)
    running: dict[Source, Transfer] = field(default_factory=dict)
    completed: set[int] = field(default_factory=set)

    @property
    def link_bytes(self) -> int:
        return self.byte_count if self.uses_link else 0

    def list_covered_parts(self) -> set[int]:
        """Return the parts that are complete, or have a transfer that is not late."""
        return self.completed.union(source.part for source, item in self.running.items() if not item.is_late)

    @property
    def has_late_hedge(self) -> bool:
        """Whether a hedge is late too. The scheduler then requests every remaining part."""
        return any(item.is_hedge and item.is_late for item in self.running.values())


class Decisions(NamedTuple):
    """The transfers to start, the jobs that are complete or have failed, and the time of the next `poll`."""

    started: list[tuple[Job, Source]]
    ended: list[Job]
    deadline: float


class Link(Protocol):
    """The measurements of the local link in the scheduler's direction."""

    def get_round_trip(self, peer: Endpoint) -> float: ...

    def count_body_bytes(self, peer: Endpoint) -> int:
        """Return the body bytes that have been delivered from or to `peer` so far."""

    def measure_queue_delay(self) -> float:
        """Return the latest estimate, and start the next measurement."""


@dataclass(slots=True)
class _PeerQueue:
    """The running transfers with a size and one peer, which delivers the oldest first."""

    # The value of `count_body_bytes` without the bytes of `transfers`.
    base_bytes: int
    transfers: dict[tuple[Job, Source], Transfer] = field(default_factory=dict)


class Scheduler:
    """The state machine that decides when each transfer starts, and from which source.

    The caller executes the Decisions of `poll`, and calls it again after every other method.

    A job's class is the later one of its own and `traffic_class`. While `is_queue_hidden`, as by a proxy, the
    queue delay does not show that the link is full.
    """

    def __init__(
        self,
        link: Link,
        slack_seconds: float,
        health: PeerHealth | None = None,
        traffic_class: TrafficClass = TrafficClass.OWN,
        is_queue_hidden: Callable[[], bool] = bool,
    ) -> None:
        self._is_queue_hidden = is_queue_hidden
        self._link, self._slack_seconds, self._traffic_class = link, slack_seconds, traffic_class
        self.limit, self.health, self._durations = LinkLimit(), health or PeerHealth(), Durations()
        self._completion_rate = CompletionRate()
        # The sequence number of each job, and the jobs that may need another transfer or have ended.
        self._jobs: dict[Job, int] = {}
        self._job_count = 0
        self._pending_jobs: set[Job] = set()
        self._queues: dict[Endpoint, _PeerQueue] = {}
        # The first MIN_PEAK_PEER_COUNT peers that have delivered bytes.
        self._delivering_peers: set[Endpoint] = set()
        # The undelivered bytes of each job's transfers that are not late.
        self.outstanding_bytes: Counter[Job] = Counter()
        # The first class that waits for the limit.
        self._limited_class: TrafficClass | None = None
        # When a job may admit its next transfer.
        self._admission_time = math.inf
        # The doublings of the deadlines, of which each completion removes a fraction.
        self._doubling_count = 0.0
        self._update_time, self._next_update_time, self._delivered_bytes = 0.0, math.inf, 0

    def add_job(self, job: Job) -> None:
        self._job_count += 1
        self._jobs[job] = self._job_count
        self._pending_jobs.add(job)

    def remove_job(self, job: Job) -> None:
        """Forget an ended or cancelled job. The caller cancels its transfers."""
        for source in list(job.running):
            self._remove_transfer(job, source)
        self._jobs.pop(job, None)
        self.outstanding_bytes.pop(job, None)
        self._pending_jobs.discard(job)

    def _set_delivered_bytes(self, job: Job, transfer: Transfer, byte_count: int) -> None:
        added_bytes, transfer.delivered_bytes = byte_count - transfer.delivered_bytes, byte_count
        self._delivered_bytes += added_bytes
        if added_bytes > 0 and len(self._delivering_peers) < MIN_PEAK_PEER_COUNT:
            self._delivering_peers.add(transfer.peer)
        if not transfer.is_late:
            self.outstanding_bytes[job] -= added_bytes

    def _release_transfer(self, job: Job, transfer: Transfer) -> None:
        if not transfer.is_late:
            self.outstanding_bytes[job] -= job.link_bytes - transfer.delivered_bytes
        self._pending_jobs.add(job)

    def _remove_transfer(self, job: Job, source: Source) -> Transfer:
        transfer = job.running.pop(source)
        self._release_transfer(job, transfer)
        if job.byte_count:
            queue = self._queues[source.peer]
            queue.base_bytes += transfer.delivered_bytes
            del queue.transfers[job, source]
            if not queue.transfers:
                del self._queues[source.peer]
        return transfer

    def record_failure(self, job: Job, source: Source, now: float, *, is_peer_at_fault: bool) -> None:
        self._remove_transfer(job, source)
        if is_peer_at_fault:
            self.health.record_failure(source.peer, now)

    def _record_slowness(self, transfer: Transfer, round_trip: float, now: float) -> None:
        if self._durations.sample_count >= MIN_SLOWNESS_SAMPLE_COUNT:
            ratio = self._durations.compute_slowness(transfer, round_trip, now)
            self.health.record_slowness(transfer.peer, ratio, now)

    def record_completion(self, job: Job, source: Source, now: float) -> list[Source]:
        """Return the job's transfers that have become redundant, which the caller cancels."""
        self._set_delivered_bytes(job, job.running[source], job.link_bytes)
        transfer = self._remove_transfer(job, source)
        job.completed.add(source.part)
        if job.link_bytes:
            self._completion_rate.record_completion(job.link_bytes, now)
        self._doubling_count = max(0.0, self._doubling_count - bool(job.byte_count) / COMPLETIONS_PER_HEDGE)
        if job.byte_count and not job.is_resumed(source):
            round_trip = self._link.get_round_trip(source.peer)
            self._record_slowness(transfer, round_trip, now)
            self._durations.record_completion(transfer, round_trip, now)
        is_complete = len(job.completed) >= job.required_count
        redundant = [other for other in job.running if is_complete or other.part == source.part]
        for other in redundant:
            transfer = self._remove_transfer(job, other)
            if transfer.is_late and transfer.progress_time == transfer.start_time:
                self.health.record_failure(other.peer, now)
            # Slowness counts for the host. Without a connection, the address may be on another member's.
            if transfer.is_late and job.byte_count and (round_trip := self._link.get_round_trip(other.peer)):
                self._record_slowness(transfer, round_trip, now)
        return redundant

    def _double_deadlines(self) -> None:
        if self.limit.peak_byte_rate <= MAX_SLOW_BYTE_RATE and self._is_queue_hidden():
            self._doubling_count = min(self._doubling_count + 1, MAX_DOUBLING_COUNT)

    def _read_progress(self, now: float) -> None:
        for peer, queue in self._queues.items():
            total_bytes, has_progress = self._link.count_body_bytes(peer), False
            unassigned_bytes = max(0, total_bytes - queue.base_bytes)
            queue.base_bytes = total_bytes
            for (job, _), transfer in queue.transfers.items():
                byte_count = min(unassigned_bytes, job.link_bytes)
                if has_progress := has_progress or byte_count > transfer.delivered_bytes:
                    if transfer.is_late and transfer.progress_time == transfer.start_time:
                        self._double_deadlines()
                    transfer.progress_time = now
                self._set_delivered_bytes(job, transfer, byte_count)
                unassigned_bytes -= byte_count
                queue.base_bytes -= byte_count

    def _find_slow_link_rate(self, now: float) -> float:
        """Return the link's rate if it is slow, hides its queue and seems full, and otherwise infinity."""
        peak_rate = self.limit.peak_byte_rate
        is_known = len(self._delivering_peers) >= MIN_PEAK_PEER_COUNT
        # On a slow link, whole updates of this scheduler pass between two records of TLS or of a gateway.
        is_full = max(self.limit.byte_rate, self.limit.sustained_rate) >= MIN_BUSY_FRACTION * peak_rate
        if not (is_known and peak_rate <= MAX_SLOW_BYTE_RATE and self._is_queue_hidden()):
            return math.inf
        if 0 < (completion_peak := self._completion_rate.get_peak_rate(now)) <= MAX_BURSTY_BYTE_RATE:
            peak_rate = max(min(peak_rate, completion_peak), MIN_PEAK_BYTE_RATE)
            is_full = self._completion_rate.get_rate(now) >= MIN_BUSY_FRACTION * peak_rate
        return max(peak_rate, MIN_PEAK_BYTE_RATE) if is_full else math.inf

    def _is_tail_on_idle_link(self, running: list[Transfer]) -> bool:
        """Return whether only a few transfers are left, and leave the link idle. A proxy hides the link."""
        completed_count = self._durations.count_completions(min(item.start_time for item in running))
        return (
            len(running) < TAIL_FRACTION * (len(running) + completed_count)
            and self.limit.sustained_rate < MIN_BUSY_FRACTION * self.limit.peak_byte_rate
            and not self._is_queue_hidden()
        )

    def _iterate_late_transfers(self, is_link_full: bool, now: float) -> Iterator[tuple[Job, Transfer]]:
        """Each transfer is judged after the caller has marked the previous one."""
        running = [
            (job, source, transfer)
            for queue in self._queues.values()
            for (job, source), transfer in queue.transfers.items()
            if not transfer.is_late
        ]
        backlog_bytes, peak_rate = self.outstanding_bytes.total(), self._find_slow_link_rate(now)
        if peak_rate <= MAX_BURSTY_BYTE_RATE:
            backlog_bytes = BURSTY_BACKLOG_FACTOR * sum(job.link_bytes for job, _, _ in running)
        factor = 1.0 if self._limited_class is None else BUSY_LATE_FACTOR
        is_link_idle = bool(running) and self._is_tail_on_idle_link([item[2] for item in running])

        @cache
        def get_typical_seconds(byte_count: int) -> float:
            seconds = self._durations.compute_typical_seconds(byte_count, [item[2] for item in running], now)
            if is_link_full and self.limit.byte_rate:
                # A duplicate would get an equal share of the link.
                return max(seconds, len(running) * byte_count / self.limit.byte_rate)
            return seconds

        def is_late(job: Job, transfer: Transfer) -> bool:
            scale = 2**-self._doubling_count
            seconds, silent_seconds = (
                scale * (now - transfer.start_time),
                scale * (now - transfer.progress_time),
            )
            transfer.backlog_bytes = max(transfer.backlog_bytes, backlog_bytes)
            if seconds < self._slack_seconds + job.wait_seconds:
                return False
            # No duplicate helps while the process's own backlog may explain the time, or even a silence.
            if seconds < BACKLOG_FACTOR * transfer.backlog_bytes / peak_rate + self._slack_seconds:
                return False
            typical_seconds = get_typical_seconds(job.byte_count)
            timeout = factor * (typical_seconds + self._slack_seconds) + job.wait_seconds
            stall_seconds = STALL_FACTOR * self._durations.get_past_seconds(job.byte_count)
            if silent_seconds >= min(timeout, max(MIN_STALL_SECONDS, stall_seconds) + job.wait_seconds):
                return True
            remaining_seconds = transfer.project_seconds(now) - (now - transfer.start_time)
            # The others' durations are those of a full link, which a duplicate would no longer share.
            if is_link_idle and job.uses_link and seconds >= typical_seconds and not transfer.is_replacement:
                link_seconds = len(running) * job.byte_count / self.limit.peak_byte_rate
                if remaining_seconds >= INITIAL_SECONDS + self._slack_seconds + BACKLOG_FACTOR * link_seconds:
                    return True
            # At its mean rate, a transfer that was spared has ended by twice the timeout. A liar's has not.
            is_overtaken = remaining_seconds >= typical_seconds
            round_trip = min(self._link.get_round_trip(transfer.peer), MAX_EXCUSED_ROUND_TRIP_SECONDS)
            return seconds >= (timeout if is_overtaken else 2 * timeout) + job.slack_round_trips * round_trip

        return (
            (job, transfer)
            for job, source, transfer in running
            if job.is_withdrawn(source) or (is_late(job, transfer) and not job.is_excused(source))
        )

    def _update_transfers(self, now: float) -> None:
        seconds, self._update_time, self._next_update_time = now - self._update_time, now, math.inf
        self._read_progress(now)
        self._durations.refresh_medians()
        self.limit.record_delivery(max(0, self._delivered_bytes), seconds)
        self._delivered_bytes, is_link_full = 0, False
        if (limited_class := self._limited_class) is not None:
            queue_delay = self._link.measure_queue_delay()
            # A pause of this process says nothing about the link.
            self.limit.adjust_limit(limited_class, queue_delay, min(seconds, 2 * UPDATE_SECONDS))
            is_link_full = queue_delay >= TARGET_DELAY_SECONDS[limited_class] / 2
        for job, transfer in self._iterate_late_transfers(is_link_full, now):
            self._mark_late(job, transfer)

    def _mark_late(self, job: Job, transfer: Transfer) -> None:
        self._release_transfer(job, transfer)
        transfer.is_late = True
        if transfer.progress_time > transfer.start_time:
            self._double_deadlines()

    def _get_rank(self, job: Job) -> tuple[TrafficClass, int]:
        return max(self._traffic_class, job.get_traffic_class()), job.get_priority()

    def _has_window(self, job: Job) -> bool:
        """Transfers of a later rank do not count against the minimum, because a liar can stall them."""
        rank = self._get_rank(job)
        if self.outstanding_bytes.total() < self.limit.get_bytes(rank[0]):
            return True
        preceding = (
            count for other, count in self.outstanding_bytes.items() if self._get_rank(other) <= rank
        )
        return sum(preceding) < self.limit.get_min_bytes(rank[0])

    def _select_source(self, job: Job, covered: set[int], now: float) -> Source | None:
        """Return the untried source that is expected to finish first."""

        def estimate_duration(source: Source) -> float:
            load = len(queue.transfers) if (queue := self._queues.get(source.peer)) else 0
            return source.cost * job.get_cost(source) * self.health.get_cost(source.peer, now) * (1 + load)

        sources = (
            item for item in job.list_sources(job) if item.part not in covered and item not in job.tried
        )
        return min(sources, key=estimate_duration, default=None)

    def _add_transfer(self, job: Job, source: Source, now: float) -> None:
        is_hedge = any(item.is_late for item in job.running.values())
        is_replacement = is_hedge or len(job.tried) >= job.required_count
        transfer = Transfer(source.peer, job.byte_count, now, now, is_hedge, is_replacement)
        job.running[source] = transfer
        job.tried.add(source)
        if job.byte_count:
            if not self._queues:
                self._completion_rate.start_period(now)
            if source.peer not in self._queues:
                self._queues[source.peer] = _PeerQueue(self._link.count_body_bytes(source.peer))
            self._queues[source.peer].transfers[job, source] = transfer
            self.outstanding_bytes[job] += job.link_bytes

    def _start_transfers(self, job: Job, now: float, decisions: Decisions) -> None:
        while len(covered := job.list_covered_parts()) < job.required_count or job.has_late_hedge:
            if job.link_bytes and self._limited_class is not None:
                return
            if (source := self._select_source(job, covered, now)) is None:
                if not job.running and not job.expects_sources():
                    decisions.ended.append(job)
                return
            if job.link_bytes and not (job.ignores_limit or self._has_window(job)):
                self._limited_class = self._get_rank(job)[0]
                return
            if delay := job.admit(job, source):
                self._admission_time = min(self._admission_time, now + delay)
                return
            self._add_transfer(job, source, now)
            decisions.started.append((job, source))
        self._pending_jobs.remove(job)

    def _list_deadlines(self) -> list[tuple[float, Job, Transfer]]:
        """Return when each transfer without a size becomes late."""
        return [
            (
                transfer.start_time
                + (0 if job.is_withdrawn(source) else job.hedge_seconds + job.wait_seconds),
                job,
                transfer,
            )
            for job in self._jobs
            if not job.byte_count
            for source, transfer in job.running.items()
            if not transfer.is_late
        ]

    def poll(self, now: float) -> Decisions:
        if now >= self._next_update_time:
            self._update_transfers(now)
        for deadline, job, transfer in self._list_deadlines():
            if now >= deadline:
                self._mark_late(job, transfer)
        decisions, self._limited_class, self._admission_time = Decisions([], [], math.inf), None, math.inf
        for job in sorted(self._pending_jobs, key=lambda job: (self._get_rank(job), self._jobs[job])):
            if len(job.completed) >= job.required_count:
                decisions.ended.append(job)
            else:
                self._start_transfers(job, now, decisions)
        for job in decisions.ended:
            self.remove_job(job)
        if self._next_update_time == math.inf and any(
            job.byte_count and not item.is_late for job in self._jobs for item in job.running.values()
        ):
            self._update_time, self._next_update_time = now, now + UPDATE_SECONDS
        deadlines = (item[0] for item in self._list_deadlines())
        return decisions._replace(deadline=min([self._next_update_time, self._admission_time, *deadlines]))
