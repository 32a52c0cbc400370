"""What one machine has read of a round's updates, and what it reads next.

An event changes one input. A poll visits only the reads that run or have failed (journal/621).
"""

import math
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from itertools import islice
from typing import NamedTuple, TypeAlias

from fedvault.coordination.jobs import ProjectInput, ReadInput
from fedvault.coordination.timers import Timers
from fedvault.formats.aggregator_requests import InputMeasurement
from fedvault.formats.config import Config
from fedvault.formats.masking import Masking
from fedvault.formats.statements import Statement

# Failing reads from holders can fill the link, so those from peers precede them. A sender can announce an
# update and then stall, so a certified one precedes it.
PEER_PRIORITY, CERTIFIED_PRIORITY, ANNOUNCED_PRIORITY, FIRST_STANDBY_PRIORITY = -1, 0, 1, 2
# The plaintext of the unfinished reads with one priority. It bounds the memory of their ciphertext.
MAX_READING_BYTES = 128 * 10**6
MAX_READ_COUNT = 96
# A masked round has that limit for each this many trainers, because its memory limit grows with them too.
TRAINERS_PER_READING_LIMIT = 25
# A worker cannot cancel a projection that it has been sent. A longer queue would delay the model's slices.
MAX_PROJECTION_COUNT = 2
# The older reads of one certified update count as at most half of the limit, so that its silent holders do
# not leave the link idle. If they did not count, each STALLED_READ_SECONDS could add the whole limit.
STALLED_READ_SECONDS = 5.0
MIN_RETRY_SECONDS, MAX_RETRY_SECONDS = 0.1, 2.0
# A machine signs an input's exclusion after its reads in a closed round have failed for this long.
UNREADABLE_SECONDS = 15.0
# If more than a third of the inputs fail, the store is probably restarting, and the round waits for it.
OUTAGE_SECONDS = 300.0
# Once at most a third fail again, the others get this long after each one's return, within OUTAGE_SECONDS.
RECOVERY_SECONDS = 75.0
# The timeout after the decision. An exclusion then ends the round, and every member must train again.
DECIDED_INPUT_SECONDS = 300.0


def compute_reading_limit(round_config: Config) -> int:
    """If only a few updates fit the limit, one slow transfer leaves the link idle (journal/2541)."""
    factor = len(round_config.trainers) // TRAINERS_PER_READING_LIMIT if round_config.is_masked else 1
    return max(factor, 1) * MAX_READING_BYTES


class Demand(NamedTuple):
    """A partition whose measurements are still needed. `standby_rank` is None on an active machine.

    With `is_paused`, the running reads continue, and no first read starts.
    """

    slices: range
    standby_rank: int | None
    is_paused: bool = False


# The member, the slices, and whether the sources are peers.
_AttemptKey: TypeAlias = tuple[str, range, bool]


@dataclass(slots=True)
class _Attempts:
    """When a read's next attempt with one kind of source is due, and when its latest failed one began."""

    next_time: float = math.inf
    failed_start_time: float = -math.inf


@dataclass(slots=True)
class _FailingRead:
    """One certified input in one partition, from its first failure until it is measured.

    Each failure of the holders makes one attempt with the peers due. Neither waits for the other, because
    either may stall.
    """

    first_failure_time: float
    holders: _Attempts = field(default_factory=_Attempts)
    peers: _Attempts = field(default_factory=_Attempts)

    @property
    def failed_start_time(self) -> float:
        """The time since which both the holders and the peers have failed an attempt."""
        return min(self.holders.failed_start_time, self.peers.failed_start_time)


@dataclass(slots=True)
class PartitionInputs:
    """The inputs of one partition, by member.

    `measured` has the certified ones with a measurement, oldest first, and `missing` all other required ones.
    `certified_queue` and `announced_queue` have those that wait for their first read. `unprojected` has the
    valid masked ones whose measurement still lacks its projection. `projections` has all that were added.
    """

    measurements: dict[str, InputMeasurement] = field(default_factory=dict)
    measured: list[str] = field(default_factory=list)
    missing: set[str] = field(default_factory=set)
    certified_queue: dict[str, None] = field(default_factory=dict)
    announced_queue: dict[str, None] = field(default_factory=dict)
    unprojected: dict[str, None] = field(default_factory=dict)
    projections: list[bytes] = field(default_factory=list)


class InputTable:
    """The announced and certified updates, in the order of their arrival. A slice has `slice_bytes` bytes."""

    def __init__(self, slice_bytes: int, max_reading_bytes: int = MAX_READING_BYTES) -> None:
        self._slice_bytes, self._max_reading_bytes = slice_bytes, max_reading_bytes
        self._statements: dict[str, Statement] = {}
        self._certified: set[str] = set()
        self._members: frozenset[str] = frozenset()
        self._unlocated: dict[str, None] = {}
        self._is_open = True
        self._partitions: dict[range, PartitionInputs] = {}
        # The start time of each running attempt.
        self._running: dict[_AttemptKey, float] = {}
        # The priority of each read that the last poll selected.
        self._priorities: dict[_AttemptKey, int] = {}
        self._failing: dict[tuple[str, range], _FailingRead] = {}
        self._close_time = math.inf
        # When the closed round's latest outage of the store has ended. It is infinite during one.
        self._outage_end_time = -math.inf

    def is_certified(self, member: str) -> bool:
        return member in self._certified

    def is_announced(self, member: str) -> bool:
        return member in self._statements and member not in self._certified

    def get_statement(self, member: str) -> Statement:
        return self._statements[member]

    def find_maskings(self, members: Collection[str]) -> dict[str, Masking] | None:
        """Return the claims of `members` in a masked round, once their certified statements are known."""
        if not self._certified.issuperset(members):
            return None
        return {member: masking for member in members if (masking := self._statements[member].masking)}

    def get_partition(self, slices: range) -> PartitionInputs:
        if slices not in self._partitions:
            self._partitions[slices] = PartitionInputs()
            for member in (*self._statements, *self._unlocated):
                self._update_queues(member, [slices])
        return self._partitions[slices]

    def count_unread(self, slices: range) -> int:
        """Return how many required inputs the partition lacks. Announced ones count in an open round."""
        partition = self.get_partition(slices)
        known_count = len(self._statements) if self._is_open else 0
        return max(len(partition.missing), known_count - len(partition.measurements))

    def has_reads(self, slices: range) -> bool:
        """Return whether a read of the partition is running or waiting."""
        partition = self.get_partition(slices)
        is_waiting = bool(partition.missing or partition.announced_queue)
        return is_waiting or any(key[1] == slices for key in self._running)

    def list_unlocated(self) -> list[str]:
        """Return the next required inputs whose certified statement is unknown."""
        return list(islice(self._unlocated, MAX_READ_COUNT))

    def _is_required(self, member: str) -> bool:
        return member in self._members or (self._is_open and member not in self._certified)

    def _update_queues(self, member: str, partitions: Iterable[range]) -> None:
        is_certified = member in self._certified
        for slices in partitions:
            partition = self._partitions[slices]
            is_measured = member in partition.measurements
            partition.missing.discard(member)
            if member in self._members and not (is_certified and is_measured):
                partition.missing.add(member)
            partition.certified_queue.pop(member, None)
            partition.announced_queue.pop(member, None)
            has_started = (member, slices, False) in self._running or (member, slices) in self._failing
            if member in self._statements and self._is_required(member) and not (is_measured or has_started):
                (partition.certified_queue if is_certified else partition.announced_queue)[member] = None

    def set_members(self, members: Iterable[str], is_open: bool) -> None:
        """Require the inputs of `members` and, while the round `is_open`, the announced updates."""
        previous, self._members = self._members, frozenset(members)
        changed = set(previous ^ self._members)
        if is_open != self._is_open:
            self._is_open = is_open
            changed.update(self._statements.keys() - self._certified)
        for member in sorted(changed):
            self._unlocated.pop(member, None)
            if member in self._members and member not in self._certified:
                self._unlocated[member] = None
            self._update_queues(member, self._partitions)

    def add_announced(self, statement: Statement) -> bool:
        """Return whether `statement` is the member's first announcement, and none is certified yet."""
        if (member := statement.member) not in self._statements:
            self._statements[member] = statement
            self._update_queues(member, self._partitions)
        return self._statements[member] == statement and member not in self._certified

    def add_certified(self, statement: Statement) -> None:
        if (member := statement.member) in self._certified:
            return
        for slices, partition in self._partitions.items():
            if self._statements.get(member) != statement:
                partition.measurements.pop(member, None)
                partition.unprojected.pop(member, None)
                self._running.pop((member, slices, False), None)
            elif member in partition.measurements:
                partition.measured.append(member)
        self._statements[member] = statement
        self._certified.add(member)
        self._unlocated.pop(member, None)
        self._update_queues(member, self._partitions)

    def _is_outdated(self, job: ReadInput) -> bool:
        member = job.statement.member
        return (
            self._statements[member] != job.statement or member in self.get_partition(job.slices).measurements
        )

    def add_measurement(self, job: ReadInput, measurement: InputMeasurement) -> None:
        if self._is_outdated(job):
            return
        member, partition = job.statement.member, self.get_partition(job.slices)
        partition.measurements[member] = measurement
        if job.statement.masking and not measurement.verdict:
            partition.unprojected[member] = None
        if member in self._certified:
            partition.measured.append(member)
        if self._failing.pop((member, job.slices), None) and math.isfinite(self._outage_end_time):
            # Holders are still returning, so the next poll restarts RECOVERY_SECONDS.
            self._outage_end_time = math.inf
        for uses_peers in (False, True):
            self._running.pop((member, job.slices, uses_peers), None)
        self._update_queues(member, [job.slices])

    def add_projection(self, statement: Statement, slices: range, projection: bytes) -> None:
        """The challenge follows from `statement`, and an announced one may differ from the certified one."""
        member, partition = statement.member, self.get_partition(slices)
        if self._statements[member] == statement and member in partition.unprojected:
            del partition.unprojected[member]
            partition.measurements[member] = InputMeasurement(None, (), projection)
            partition.projections.append(projection)

    def is_complete(self, slices: range) -> bool:
        """Return whether the partition has the whole measurement of each required input."""
        partition = self.get_partition(slices)
        return not partition.missing and self._members.isdisjoint(partition.unprojected)

    def select_projections(self, partitions: Iterable[range]) -> list[ProjectInput]:
        """One job has all the `partitions` of an update, because each job expands its matrix.

        The inputs of earlier partitions go first.
        """
        by_member: dict[str, list[range]] = {}
        for slices in partitions:
            for member in filter(self._is_required, self.get_partition(slices).unprojected):
                by_member.setdefault(member, []).append(slices)
        return [
            ProjectInput(self._statements[member], tuple(items))
            for member, items in islice(by_member.items(), MAX_PROJECTION_COUNT)
        ]

    def add_read_failure(
        self, job: ReadInput, now: float, wait_seconds: float = 0.0, progress_seconds: float = 0.0
    ) -> None:
        """The attempt sent its last request `wait_seconds` ago. Until then it may have made progress.

        The slices that it has read postpone the exclusion by `progress_seconds`, at most by the time that has
        passed. An announced update is read again once it is certified.
        """
        key = job.statement.member, job.slices
        if self._is_outdated(job) or (start_time := self._running.pop((*key, job.uses_peers), None)) is None:
            return
        if not self.is_certified(job.statement.member):
            return
        read = self._failing.setdefault(key, _FailingRead(now - wait_seconds))
        if progress_seconds:
            timer_start_time = max(read.first_failure_time, min(self._close_time, now))
            read.first_failure_time = min(timer_start_time + progress_seconds, now)
        attempts = read.peers if job.uses_peers else read.holders
        attempts.next_time, attempts.failed_start_time = math.inf, start_time
        if not job.uses_peers:
            delay = start_time - read.first_failure_time
            attempts.next_time = now + min(max(delay, MIN_RETRY_SECONDS), MAX_RETRY_SECONDS)
            read.peers.next_time = min(read.peers.next_time, now)

    def _measure_failures(self, now: float) -> dict[tuple[str, range], float]:
        """Return for how long each failing read has failed in the closed round."""
        self._close_time = min(self._close_time, now)
        return {
            key: read.failed_start_time - max(read.first_failure_time, self._close_time)
            for key, read in self._failing.items()
            if key[0] in self._members
        }

    def list_lost(self, now: float) -> list[tuple[str, range]]:
        """Like `list_unreadable`, for a decided round."""
        return [
            key for key, seconds in self._measure_failures(now).items() if seconds >= DECIDED_INPUT_SECONDS
        ]

    def list_unreadable(self, now: float) -> list[tuple[str, range]]:
        """Return the reads that permit their input's exclusion. The first call marks the round's close.

        With two liars, one correct signature excludes an input. So both the holders and the peers must have
        failed an attempt that began after the timeout (journal/540, 966).
        """
        failed_seconds = self._measure_failures(now)
        if len({member for member, _ in failed_seconds}) > max(1, len(self._members) // 3):
            self._outage_end_time = math.inf
        elif self._outage_end_time == math.inf:
            self._outage_end_time = now
        recovery_time = self._outage_end_time + RECOVERY_SECONDS
        return [
            key
            for key, seconds in failed_seconds.items()
            if seconds >= OUTAGE_SECONDS
            or (seconds >= UNREADABLE_SECONDS and self._failing[key].failed_start_time >= recovery_time)
        ]

    def _get_priority(self, key: _AttemptKey, demands: Mapping[range, Demand]) -> int | None:
        """Return None if the attempt is not to run."""
        member, slices, uses_peers = key
        if slices not in demands or not self._is_required(member):
            return None
        rank = demands[slices].standby_rank
        if member not in self._certified:
            return ANNOUNCED_PRIORITY if rank is None else None
        if uses_peers:
            return PEER_PRIORITY
        return CERTIFIED_PRIORITY if rank is None else FIRST_STANDBY_PRIORITY + rank

    def _list_due_retries(self, demands: Mapping[range, Demand], timers: Timers) -> list[_AttemptKey]:
        next_times = {
            key: attempts.next_time
            for (member, slices), read in self._failing.items()
            if slices in demands and member in self._members
            for uses_peers, attempts in ((False, read.holders), (True, read.peers))
            if (key := (member, slices, uses_peers)) not in self._running
            and timers.has_reached(attempts.next_time)
        }
        return sorted(next_times, key=next_times.__getitem__)

    def _iterate_waiting(
        self, priority: int, demands: Collection[Demand], retries: Iterable[_AttemptKey]
    ) -> Iterator[list[_AttemptKey]]:
        """Yield the attempts that may start, first reads before retries. The caller starts each group.

        The partitions of one update start together, so that they can share requests.
        """
        queues = {}
        for slices, rank, is_paused in demands:
            if is_paused:
                continue
            partition = self.get_partition(slices)
            if priority == (CERTIFIED_PRIORITY if rank is None else FIRST_STANDBY_PRIORITY + rank):
                queues[slices] = partition.certified_queue
            elif priority == ANNOUNCED_PRIORITY and rank is None:
                queues[slices] = partition.announced_queue
        for first_queue in queues.values():
            while first_queue:
                member = next(iter(first_queue))
                yield [(member, other, False) for other, queue in queues.items() if member in queue]
        yield from ([key] for key in retries)

    def _count_bytes(self, slices: range) -> int:
        return max(len(slices) * self._slice_bytes, self._max_reading_bytes // MAX_READ_COUNT)

    def select_reads(self, demands: Collection[Demand], timers: Timers) -> list[ReadInput]:
        """Return the reads that run now."""
        by_slices, reads = {item.slices: item for item in demands}, list[ReadInput]()
        reading_bytes: Counter[int] = Counter()
        stalled_bytes: Counter[tuple[str, int]] = Counter()
        previous, self._priorities, max_bytes = self._priorities, {}, self._max_reading_bytes

        def add_read(key: _AttemptKey, priority: int) -> None:
            member, slices, uses_peers = key
            byte_count = self._count_bytes(slices)
            if member in self._certified and timers.has_reached(self._running[key] + STALLED_READ_SECONDS):
                byte_count = min(byte_count, max_bytes // 2 - stalled_bytes[member, priority])
                stalled_bytes[member, priority] += byte_count
            reading_bytes[priority] += byte_count
            self._priorities[key] = priority
            is_retry = (member, slices) in self._failing
            reads.append(ReadInput(self._statements[member], slices, priority, is_retry, uses_peers))

        changes: dict[_AttemptKey, int] = {}
        for key in list(self._running):
            if (priority := self._get_priority(key, by_slices)) is None:
                del self._running[key]
                self._update_queues(key[0], [key[1]])
            elif priority == previous[key]:
                add_read(key, priority)
            else:
                changes[key] = priority
        # A running read keeps its priority until the new one is below the limit, and then precedes new reads.
        for key in sorted(changes, key=previous.__getitem__):
            add_read(key, changes[key] if reading_bytes[changes[key]] < max_bytes else previous[key])
        retries: dict[int | None, list[_AttemptKey]] = {}
        for key in self._list_due_retries(by_slices, timers):
            retries.setdefault(self._get_priority(key, by_slices), []).append(key)
        ranks = [item.standby_rank for item in demands if item.standby_rank is not None]
        active = [self.get_partition(item.slices) for item in demands if item.standby_rank is None]
        for priority in range(PEER_PRIORITY, FIRST_STANDBY_PRIORITY + max(ranks, default=-1) + 1):
            # If the CPU is the limit, the link has room for a standby's reads, which would take a share.
            if priority >= FIRST_STANDBY_PRIORITY and any(item.certified_queue for item in active):
                break
            for keys in self._iterate_waiting(priority, demands, retries.get(priority, ())):
                # Only the last read may end beyond the limit. A group that exceeds it alone starts in parts.
                byte_count = sum(self._count_bytes(slices) for _, slices, _ in keys[:-1])
                if reading_bytes[priority] and reading_bytes[priority] + byte_count >= max_bytes:
                    break
                for key in keys if byte_count < max_bytes else keys[:1]:
                    self._running[key] = timers.now
                    self._update_queues(key[0], [key[1]])
                    add_read(key, priority)
        return reads
