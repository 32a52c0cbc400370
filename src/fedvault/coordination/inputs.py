"""What one machine has read of a round's updates, and what it reads next."""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from fedvault.coordination.jobs import ReadInput
from fedvault.formats.aggregator_requests import InputMeasurement
from fedvault.formats.statements import Statement

# A sender can announce an update and then stall, so only a certified one has the first priority.
CERTIFIED_PRIORITY, ANNOUNCED_PRIORITY, FIRST_STANDBY_PRIORITY, PROBE_PRIORITY = 0, 1, 2, 10**6
# The plaintext of the unfinished reads with one priority. It bounds the memory of their ciphertext.
MAX_READING_BYTES = 128 * 10**6
MAX_READ_COUNT = 64
# The older reads of one certified update count as at most MAX_STALLED_BYTES, so that its silent holders do
# not leave the link idle. If they did not count, each STALLED_READ_SECONDS could add MAX_READING_BYTES.
STALLED_READ_SECONDS = 5.0
MAX_STALLED_BYTES = MAX_READING_BYTES // 2
MIN_RETRY_SECONDS, MAX_RETRY_SECONDS = 0.1, 2.0
# A machine signs an input's exclusion after its reads in a closed round have failed for this long.
UNREADABLE_SECONDS = 15.0
# If more than a third of the inputs fail, the store is probably restarting, and the round waits for it.
OUTAGE_SECONDS = 300.0
# A peer's report of a failure may be false, so each successful probe doubles the delay before the next.
MIN_PROBE_DELAY_SECONDS, MAX_PROBE_DELAY_SECONDS = 4.0, 64.0


class Demand(NamedTuple):
    """A partition whose measurements are still needed. `standby_rank` is None on an active machine.

    `disputed` are the inputs that a peer cannot read. They can be excluded only if this machine, which may
    have read them earlier, now fails to as well.
    """

    slices: range
    standby_rank: int | None
    disputed: Collection[str]


@dataclass(slots=True)
class _Read:
    """The state of one input in one partition.

    `failed_seconds` ends at the start of the last failed attempt. A stalling holder can delay an attempt's
    failure until long after the other holders are back.
    """

    measurement: InputMeasurement | None = None
    start_time: float = -math.inf
    next_time: float = -math.inf
    probe_delay: float = 0.0
    first_failure_time: float | None = None
    failed_seconds: float = 0.0


@dataclass(slots=True)
class _Input:
    statement: Statement
    is_certified: bool = False
    reads: defaultdict[range, _Read] = field(default_factory=lambda: defaultdict(_Read))


class InputTable:
    """The announced and certified updates, in the order of their arrival. A slice has `slice_bytes` bytes."""

    def __init__(self, slice_bytes: int) -> None:
        self._slice_bytes = slice_bytes
        self._inputs: dict[str, _Input] = {}
        self._running: set[tuple[str, range]] = set()

    def is_certified(self, member: str) -> bool:
        return member in self._inputs and self._inputs[member].is_certified

    def get_statement(self, member: str) -> Statement:
        return self._inputs[member].statement

    def add_announced(self, statement: Statement) -> bool:
        """Return whether `statement` is the member's first announcement, and none is certified yet."""
        item = self._inputs.setdefault(statement.member, _Input(statement))
        return item.statement == statement and not item.is_certified

    def add_certified(self, statement: Statement) -> None:
        item = self._inputs.get(statement.member)
        if item is None or item.statement != statement:
            item = self._inputs[statement.member] = _Input(statement)
            self._running = {key for key in self._running if key[0] != statement.member}
        item.is_certified = True
        for read in item.reads.values():
            if read.measurement is None:
                read.next_time = -math.inf

    def _end_read(self, job: ReadInput) -> _Read | None:
        item = self._inputs[job.statement.member]
        if item.statement != job.statement:
            return None
        self._running.discard((job.statement.member, job.slices))
        return item.reads[job.slices]

    def add_measurement(self, job: ReadInput, measurement: InputMeasurement, now: float) -> None:
        if read := self._end_read(job):
            read.measurement, read.first_failure_time, read.failed_seconds = measurement, None, 0.0
            read.probe_delay = min(2 * read.probe_delay, MAX_PROBE_DELAY_SECONDS)
            read.next_time = now + read.probe_delay

    def add_read_failure(self, job: ReadInput, now: float) -> None:
        if (read := self._end_read(job)) is None:
            return
        if not self.is_certified(job.statement.member):
            read.next_time = math.inf
            return
        if read.first_failure_time is None:
            read.first_failure_time = now
        read.failed_seconds = max(read.start_time - read.first_failure_time, 0.0)
        read.next_time = now + min(max(read.failed_seconds, MIN_RETRY_SECONDS), MAX_RETRY_SECONDS)

    def list_measurements(self, slices: range, members: Iterable[str]) -> dict[str, InputMeasurement]:
        """Return the measurements that exist for the certified updates of `members`."""
        return {
            member: measurement
            for member in members
            if self.is_certified(member) and (measurement := self._inputs[member].reads[slices].measurement)
        }

    def list_failures(self, members: Collection[str]) -> dict[tuple[str, range], bool]:
        """Return, for each read that keeps failing, whether its input may be excluded by now."""
        failures = {
            (member, slices): read.failed_seconds
            for member in members
            if member in self._inputs
            for slices, read in self._inputs[member].reads.items()
            if read.first_failure_time is not None
        }
        is_outage = len({member for member, _ in failures}) > max(1, len(members) // 3)
        timeout = OUTAGE_SECONDS if is_outage else UNREADABLE_SECONDS
        return {key: seconds >= timeout for key, seconds in failures.items()}

    def _get_priority(self, demand: Demand, member: str, now: float) -> int | None:
        """Return the priority of the read if it is due."""
        item = self._inputs[member]
        read = item.reads[demand.slices]
        if read.measurement is not None:
            if member not in demand.disputed:
                return None
            if not read.probe_delay:
                read.probe_delay, read.next_time = MIN_PROBE_DELAY_SECONDS, now + MIN_PROBE_DELAY_SECONDS
            priority = PROBE_PRIORITY
        elif demand.standby_rank is None:
            priority = CERTIFIED_PRIORITY if item.is_certified else ANNOUNCED_PRIORITY
        elif item.is_certified:
            priority = FIRST_STANDBY_PRIORITY + demand.standby_rank
        else:
            return None
        return priority if now >= read.next_time else None

    def select_reads(
        self, demands: Collection[Demand], members: Collection[str], is_open: bool, now: float
    ) -> Iterator[ReadInput]:
        """Yield the reads that run now: of `members` and, while the round `is_open`, of announced updates."""
        due = []
        for member, item in self._inputs.items():
            if member in members or (is_open and not item.is_certified):
                for demand in demands:
                    if (priority := self._get_priority(demand, member, now)) is not None:
                        due.append(((member, demand.slices), item, item.reads[demand.slices], priority))
        running, self._running = self._running, set()
        due.sort(key=lambda entry: (entry[0] not in running, entry[3], entry[2].next_time))
        reading_bytes: Counter[int] = Counter()
        stalled_bytes: Counter[tuple[str, int]] = Counter()
        has_backlog = False
        for key, item, read, priority in due:
            is_held_back = has_backlog and FIRST_STANDBY_PRIORITY <= priority < PROBE_PRIORITY
            if key in running or (reading_bytes[priority] < MAX_READING_BYTES and not is_held_back):
                self._running.add(key)
                if key not in running:
                    read.start_time = now
                byte_count = max(len(key[1]) * self._slice_bytes, MAX_READING_BYTES // MAX_READ_COUNT)
                if item.is_certified and now >= read.start_time + STALLED_READ_SECONDS:
                    byte_count = min(byte_count, MAX_STALLED_BYTES - stalled_bytes[key[0], priority])
                    stalled_bytes[key[0], priority] += byte_count
                reading_bytes[priority] += byte_count
                yield ReadInput(item.statement, key[1], priority, read.first_failure_time is not None)
            elif priority == CERTIFIED_PRIORITY and read.start_time == -math.inf:
                # If the CPU is the limit, the link has room for a standby's reads, which would take a share.
                has_backlog = True
