"""How much a machine reads of the partitions for which it is a standby, or too slow (journal/620, 696).

A standby reads whenever its link has room, so a decided input that the store loses has more copies. A slow
machine waits for the others until a timeout. Reports of progress only move work to another machine: after
that timeout, every machine reads whatever lacks a proof.

In a masked round, the standbys' reads would be two fifths of all. So until that timeout only the first
standby reads, and not in a burst, which fills the links, unless an active machine lags (journal/2093, 2540).
"""

import math
from collections import Counter
from collections.abc import Collection, Mapping

from fedvault.aggregation.partitions import Machine, Partition
from fedvault.coordination.inputs import Demand, InputTable
from fedvault.coordination.timers import Timers
from fedvault.coordination.view import RoundView

# The other machines may finish this much later, plus this fraction of the time that the own reads took.
SLACK_SECONDS, SLACK_FRACTION = 0.5, 0.05
# The timeout while the own reads are unfinished, from their latest progress.
NO_PROGRESS_SECONDS = 5.0
# A machine reports its progress in this many steps.
STEP_COUNT = 20
# A comparison ends GRACE_SECONDS after the threshold of other organizations has gained WINDOW_STEP_COUNT
# steps. A machine is slow if it is behind them, and they have gained SLOW_FACTOR times as much.
WINDOW_STEP_COUNT, GRACE_SECONDS, SLOW_FACTOR = 4, 2.0, 4
# The first standby of a masked round reads ahead while it lacks the updates of at most this fraction of the
# trainers, or after its machine has had no active read for IDLE_SECONDS. A burst announces more than that
# before its first certificate.
MAX_BACKLOG_FRACTION, IDLE_SECONDS = 1 / 3, 2.0
# Large updates fill the links although few are missing, so the backlog is also limited in transfer time.
MAX_BACKLOG_SECONDS = 1.0
# A standby of a masked round waits for active machines whose counts grow in each interval, for at most this
# many intervals. Together they last as long as its takeover would, and each at least SLACK_SECONDS.
TAKEOVER_INTERVAL_COUNT = 3
# The reads of this last fraction of the trainers' updates are on the round's critical path.
TAIL_FRACTION = 1 / 8
# A masked round has no slow machines. One lags if its count is behind that of the threshold by this fraction
# of the trainers, and has not caught up after SLACK_SECONDS. It is last in its committees, but keeps reading.
MIN_LAG_FRACTION = 1 / 4
# If a whole takeover lasts at most MAX_BACKLOG_SECONDS, it can wait for the close. The threshold's count must
# then also be this multiple of the machine's.
MIN_LAG_FACTOR = 4


def _compute_transfer_seconds(view: RoundView, slice_count: int) -> float:
    return slice_count * view.slice_bytes * 8 / 10**6 / view.config.link_rates[view.machine.organization]


def compute_takeover_seconds(view: RoundView, inputs: InputTable, partition: Partition) -> float:
    """Return the time in which this machine's idle link carries the inputs that the partition lacks."""
    return _compute_transfer_seconds(view, inputs.count_unread(partition.slices) * len(partition.slices))


def has_long_takeovers(view: RoundView) -> bool:
    slice_count = len(view.round_config.trainers) * max(len(item.slices) for item in view.own_partitions)
    return _compute_transfer_seconds(view, slice_count) > MAX_BACKLOG_SECONDS


def _count_measured(view: RoundView, inputs: InputTable) -> int:
    """A machine that replaces a resigned one counts its work, so that the added partition is no lag."""
    counts = {item.slices: len(inputs.get_partition(item.slices).measured) for item in view.active_partitions}
    if sum(map(len, counts)) > view.planned_slice_count > 0:
        return sum(len(slices) * count for slices, count in counts.items()) // view.planned_slice_count
    return min(counts.values(), default=0)


def is_catching_up(view: RoundView, inputs: InputTable, partition: Partition) -> bool:
    """Return whether this machine is the first standby of a masked round, and has nearly every input."""
    if not view.is_masked or view.get_standby_rank(partition) != 0:
        return False
    return (count := inputs.count_unread(partition.slices)) <= 1 or (
        count <= MAX_BACKLOG_FRACTION * len(view.round_config.trainers)
        and compute_takeover_seconds(view, inputs, partition) <= MAX_BACKLOG_SECONDS
    )


def is_in_tail(view: RoundView, inputs: InputTable) -> bool:
    """Return whether the inputs are final, or the active partitions lack only the last trainers' updates."""
    counts = (len(inputs.get_partition(item.slices).measurements) for item in view.active_partitions)
    trainer_count = len(view.round_config.trainers)
    return view.is_final or trainer_count - min(counts, default=0) <= max(1, TAIL_FRACTION * trainer_count)


def _compute_reference(view: RoundView, values: Mapping[Machine, int], machine: Machine) -> int:
    """Return a value that the threshold of other organizations has reached, and so a correct one."""
    highest = Counter[str]()
    for other, value in values.items():
        if other.organization != machine.organization:
            highest[other.organization] = max(highest[other.organization], value)
    ordered = sorted(highest.values(), reverse=True)
    return ordered[view.threshold - 1] if len(ordered) >= view.threshold else 0


class StandbyPolicy:
    """The demands of one machine in one round.

    A machine's count is the number of inputs that it has measured in all its active partitions. A slow
    machine is last in its committees until a later comparison finds otherwise.
    """

    def __init__(self) -> None:
        self._counts: dict[Machine, int] = {}
        self._window_counts: dict[Machine, int] = {}
        self._window_end_time = math.inf
        self._slow_machines: set[Machine] = set()
        self._start_times: dict[range, float] = {}
        # Since when each machine has lagged.
        self._lag_times: dict[Machine, float] = {}
        # The machines that have had half of that lag in a round with long takeovers.
        self._loaded_machines: set[Machine] = set()
        # Each machine's highest count, and when this one has first seen it.
        self._gains: dict[Machine, tuple[int, float]] = {}
        # The partitions whose takeover has begun since the timeout.
        self._takeovers: set[range] = set()
        self._final_time = self._progress_time = self._idle_time = math.inf
        self._progress, self._progress_counts = (False, -1), dict[Machine, int]()
        self.is_timed_out = False
        # The organizations that have measured the current inputs in some partition. The coordinator sets it.
        self.attesters: Collection[str] = ()

    def get_count(self, machine: Machine) -> int:
        return self._counts.get(machine, 0)

    def add_count(self, machine: Machine, count: int) -> None:
        """A machine's first count is no gain, because the receiver may have restarted."""
        self._counts[machine] = count
        self._window_counts.setdefault(machine, count)

    @staticmethod
    def _get_step(view: RoundView) -> int:
        return max(len(view.round_config.trainers) // STEP_COUNT, 1)

    def get_reported_count(self, view: RoundView) -> int:
        count = self.get_count(view.machine)
        return count if view.is_masked and view.is_final else count - count % self._get_step(view)

    def _compare_machines(self, view: RoundView, timers: Timers) -> None:
        counts = {item: self.get_count(item) for item in view.active_neighbors}
        gains = {item: count - self._window_counts.get(item, 0) for item, count in counts.items()}
        min_gain = WINDOW_STEP_COUNT * self._get_step(view)
        if self._window_end_time == math.inf and _compute_reference(view, gains, view.machine) >= min_gain:
            self._window_end_time = timers.now + GRACE_SECONDS
        if timers.has_reached(self._window_end_time):
            self._slow_machines = {
                item
                for item, count in counts.items()
                if SLOW_FACTOR * gains[item] < _compute_reference(view, gains, item)
                and count + min_gain // 2 <= _compute_reference(view, counts, item)
            }
            self._window_counts, self._window_end_time = dict(self._counts), math.inf

    def _observe_lags(self, view: RoundView, now: float) -> None:
        """A reported count is up to a step too low."""
        step, counts = self._get_step(view), {item: self.get_count(item) for item in view.active_neighbors}
        min_lag = max(MIN_LAG_FRACTION * len(view.round_config.trainers), 2 * step + 1)
        reference = min(_compute_reference(view, counts, view.machine), len(view.members))
        is_long = has_long_takeovers(view)
        for machine, count in counts.items():
            if is_long and reference - count >= min_lag / 2:
                self._loaded_machines.add(machine)
            if count > self._gains.setdefault(machine, (count, -math.inf))[0]:
                self._gains[machine] = count, now
            if (lag := reference - count) >= min_lag and (is_long or reference >= MIN_LAG_FACTOR * count):
                self._lag_times.setdefault(machine, now)
            elif lag <= step:
                self._lag_times.pop(machine, None)

    def list_gains(self, view: RoundView) -> dict[Machine, int]:
        """Return how much each count has grown since this process first saw it, so its restart is no lag."""
        return {
            machine: min(count, len(view.members)) - self._window_counts[machine]
            for machine, count in self._counts.items()
        } | {view.machine: self.get_count(view.machine)}

    def _is_lagging(self, machine: Machine, timers: Timers) -> bool:
        return timers.has_reached(self._lag_times.get(machine, math.inf) + SLACK_SECONDS)

    def _detect_timeout(
        self, view: RoundView, inputs: InputTable, pending: Collection[Partition], timers: Timers
    ) -> None:
        """A slow machine has stopped reading, so it follows the progress of the others.

        The threshold of them must gain. Two liars could move their median count at any pace.
        """
        self._final_time = min(self._final_time, timers.now)
        if view.machine in self._slow_machines:
            counts = self._progress_counts
            gains = {item: self.get_count(item) - counts.get(item, 0) for item in view.active_neighbors}
            has_progress = (
                self._progress_time == math.inf or _compute_reference(view, gains, view.machine) > 0
            )
        else:
            active = [item for item in view.active_partitions if item in pending]
            is_finished = not any(inputs.get_partition(item.slices).missing for item in active)
            progress = is_finished, 0 if is_finished else self._counts[view.machine]
            has_progress, self._progress = progress > self._progress, max(progress, self._progress)
        if has_progress:
            self._progress_counts, self._progress_time = dict(self._counts), timers.now
        slack_seconds = SLACK_SECONDS + SLACK_FRACTION * (self._progress_time - self._final_time)
        timeout = slack_seconds if self._progress[0] else NO_PROGRESS_SECONDS
        self.is_timed_out = timers.has_reached(self._progress_time + timeout)
        if not self.is_timed_out:
            self._takeovers.clear()

    def _is_takeover_due(
        self, view: RoundView, inputs: InputTable, partition: Partition, timers: Timers
    ) -> bool:
        """In a masked round, a standby for which the earlier machines may suffice has a second timeout.

        False reports delay a takeover by at most these two timeouts (journal/2540).
        """
        if not (self.is_timed_out and view.is_masked):
            return self.is_timed_out
        if partition.slices not in self._takeovers:
            seconds = compute_takeover_seconds(view, inputs, partition)
            interval = max(SLACK_SECONDS, seconds / TAKEOVER_INTERVAL_COUNT)
            timeout = TAKEOVER_INTERVAL_COUNT * interval
            predecessors = partition.committee[: partition.committee.index(view.machine)]
            gains = (self._gains[item][1] for item in predecessors[: view.threshold] if item in self._gains)
            due_time = min(self._progress_time + timeout, max([self._progress_time, *gains]) + interval)
            complete_count = sum(item.organization in self.attesters for item in predecessors)
            is_spare = len(predecessors) > view.threshold and complete_count >= view.threshold
            if timers.has_reached(due_time + is_spare * timeout):
                self._takeovers.add(partition.slices)
        return partition.slices in self._takeovers

    def observe_progress(
        self, view: RoundView, inputs: InputTable, pending: Collection[Partition], timers: Timers
    ) -> None:
        """`pending` has the own partitions that lack a proof of their measurements."""
        self.add_count(view.machine, _count_measured(view, inputs))
        if view.is_masked:
            self._observe_lags(view, timers.now)
        else:
            self._compare_machines(view, timers)
        # A machine without an active partition has no reads from which it could tell that a burst has ended.
        is_busy = not view.active_partitions or any(
            inputs.has_reads(item.slices) for item in view.active_partitions
        )
        self._idle_time = math.inf if is_busy else min(self._idle_time, timers.now)
        if view.is_final:
            self._detect_timeout(view, inputs, pending, timers)

    def create_demand(
        self, view: RoundView, inputs: InputTable, partition: Partition, is_urgent: bool, timers: Timers
    ) -> Demand | None:
        """With `is_urgent`, the machine reads all of the partition now.

        A machine that has sent no report is last in the committee. The reports are due once the inputs are
        final, or SLACK_SECONDS after the first one, or that long after this machine has been added.
        """
        planned_rank = partition.committee.index(view.machine) - view.threshold
        has_reports = view.is_final and planned_rank < view.threshold - 1
        if view.has_begun and not has_reports:
            start_time = self._start_times.setdefault(partition.slices, timers.now)
            has_reports = timers.has_reached(start_time + SLACK_SECONDS)
        order = sorted(
            partition.committee,
            key=lambda item: (
                has_reports and item not in self._counts,
                item in self._slow_machines,
                self._is_lagging(item, timers),
            ),
        )
        rank = order.index(view.machine) - view.threshold
        if max(planned_rank, rank) < 0:
            return Demand(partition.slices, None)
        if view.is_masked and planned_rank < 0:
            # A standby can replace this machine, but not its member's upload. Both use one link, so the
            # machine reads nothing until that upload has ended.
            is_uploading = not view.is_final and inputs.is_announced(view.machine.organization)
            return None if is_uploading else Demand(partition.slices, None)
        # A replacement that is itself behind would finish last, so the next standby reads beside it.
        replacements = set(order[: view.threshold]).difference(partition.committee[: view.threshold])
        if rank == 0 and not replacements.isdisjoint(self._loaded_machines):
            rank = -1
        # A standby that replaces a machine precedes all others.
        rank = max(rank + 1, 0)
        if rank <= 1 and is_catching_up(view, inputs, partition) and is_in_tail(view, inputs):
            # This standby works like an active machine, so the slowest active one delays no result.
            return Demand(partition.slices, None)
        if not rank or is_urgent or (has_reports and self._is_takeover_due(view, inputs, partition, timers)):
            return Demand(partition.slices, rank)
        if view.machine in self._slow_machines or (view.is_masked and rank > 1):
            return None
        if not view.is_masked or is_catching_up(view, inputs, partition):
            return Demand(partition.slices, rank)
        # Other machines may still be busy, and a long backlog would take the holders' links from them.
        idle_seconds = max(IDLE_SECONDS, compute_takeover_seconds(view, inputs, partition))
        is_idle = not view.is_final and timers.has_reached(self._idle_time + idle_seconds)
        return Demand(partition.slices, rank, is_paused=not is_idle)
