"""What the standbys of a masked round read before they are needed."""

from types import SimpleNamespace

import pytest

from fedvault.coordination import jobs
from fedvault.coordination.inputs import Demand, InputTable, compute_reading_limit
from fedvault.coordination.standbys import SLACK_SECONDS, StandbyPolicy
from fedvault.coordination.timers import Timers
from fedvault.formats.aggregator_requests import RoundReport
from fedvault.formats.masking import PROJECTION_BYTES
from tests.support.coordinated_round import MEASUREMENT, Round

TRAINER_COUNT = 12


class Standby:
    """The inputs and the policy of a machine with three active partitions and two standby ones."""

    def __init__(self, certified_count, announced_count=0, measured_counts=(0, 0), aggregator_count=5):
        """`measured_counts` is (active, standby)."""
        current = Round(
            TRAINER_COUNT,
            TRAINER_COUNT - certified_count,
            aggregator_count,
            slice_count=aggregator_count,
            privacy="masked",
        )
        self.view, self.policy = current.coordinators[current.committee[0]].view, StandbyPolicy()
        self.inputs, statements = InputTable(1), [item.signed.statement for item in current.updates.values()]
        self.inputs.set_members(self.view.members, True)
        for statement in statements:
            self.inputs.add_certified(statement)
        for member in list(self.view.config.trainers)[:announced_count]:
            self.inputs.add_announced(
                current.consortium.create_update(current.ledger.head, member).signed.statement
            )
        for partition in self.view.own_partitions:
            for statement in statements[: measured_counts[partition not in self.view.active_partitions]]:
                self.inputs.add_measurement(
                    jobs.ReadInput(statement, partition.slices, 0, False), MEASUREMENT
                )
        for neighbor in self.view.neighbors:
            self.policy.add_count(neighbor, measured_counts[0])

    def set_input_seconds(self, seconds):
        """Make a partition of one update take `seconds` on the machine's link of 1 Gbit/s."""
        self.view.slice_bytes = round(seconds * 125e6)

    def list_states(self, now=0.0, is_urgent=False):
        """Return what the machine does as the first standby, and as the second."""
        view, timers = self.view, Timers(now)
        self.policy.observe_progress(view, self.inputs, view.own_partitions, timers)
        demands = (
            self.policy.create_demand(view, self.inputs, item, is_urgent, timers)
            for item in view.ranked_partitions[3:]
        )
        return [
            item and ("paused" if item.is_paused else "reading" if item.standby_rank else "active")
            for item in demands
        ]


def test_only_the_first_standby_reads_ahead_and_not_in_a_burst():
    assert Standby(1, announced_count=3).list_states() == ["reading", None]
    assert Standby(1, announced_count=4).list_states() == ["paused", None]
    assert Standby(1, announced_count=4).list_states(is_urgent=True) == ["reading", "reading"]


def test_first_standby_reads_the_backlog_of_a_burst_once_its_machine_is_idle():
    idle, busy = (Standby(8, announced_count, measured_counts=(8, 0)) for announced_count in (0, 1))
    assert [idle.list_states(now)[0] for now in (0, 1.9, 2)] == ["paused", "paused", "reading"]
    assert [busy.list_states(now)[0] for now in (0, 1.9, 2)] == ["paused", "paused", "paused"]


def test_first_standby_is_idle_for_as_long_as_its_backlog_takes_before_it_reads_that():
    standby = Standby(8, measured_counts=(8, 0))
    standby.set_input_seconds(1)
    assert [standby.list_states(now)[0] for now in (0, 7.9, 8)] == ["paused", "paused", "reading"]


def test_first_standby_with_a_short_backlog_reads_the_last_updates_like_an_active_machine():
    assert Standby(10, measured_counts=(10, 8)).list_states() == ["reading", None]
    assert Standby(11, measured_counts=(11, 8)).list_states() == ["active", None]
    assert Standby(12, measured_counts=(9, 8)).list_states() == ["active", None]
    assert Standby(12, measured_counts=(12, 7)).list_states() == ["paused", None]


@pytest.mark.parametrize(
    ("counts", "expected_ranks"),
    [((2,), [0, 1]), ((3,), [1, None]), ((6,), [1, None]), ((2, 7), [1, None]), ((2, 6), [0, 1])],
    ids=["lagging", "over_a_quarter", "short_lag", "caught_up", "still_behind"],
)
def test_standby_replaces_a_machine_that_lags_in_a_burst(counts, expected_ranks):
    standby = Standby(8, announced_count=4, measured_counts=(8, 0))
    view, policy, (first, second) = standby.view, standby.policy, standby.view.ranked_partitions[3:]
    lagging = next(item for item in first.committee[:3] if item in second.committee[:3])

    def list_ranks(now):
        policy.observe_progress(view, standby.inputs, view.own_partitions, Timers(now))
        demands = (
            policy.create_demand(view, standby.inputs, item, False, Timers(now)) for item in (first, second)
        )
        return [item and item.standby_rank for item in demands]

    for count in counts:
        policy.add_count(lagging, count)
        assert list_ranks(0.0) == [1, None]
    assert list_ranks(SLACK_SECONDS) == expected_ranks


@pytest.mark.parametrize(("high_count", "expected_rank"), [(2, 1), (3, 0)])
def test_counts_of_two_liars_make_no_machine_lag(high_count, expected_rank):
    """A standby has the rank 0 once it replaces a lagging machine."""
    standby = Standby(8, announced_count=4, measured_counts=(8, 0))
    view, policy, partition = standby.view, standby.policy, standby.view.ranked_partitions[3]
    high_machines = (*partition.committee[:2], partition.committee[4])[:high_count]
    for machine in view.neighbors:
        policy.add_count(machine, 8 * (machine in high_machines))
    policy.observe_progress(view, standby.inputs, view.own_partitions, Timers(0))
    demand = policy.create_demand(view, standby.inputs, partition, False, Timers(SLACK_SECONDS))
    assert demand.standby_rank == expected_rank


@pytest.mark.parametrize(
    ("active_count", "standby_counts", "expected_ranks"),
    [(5, (8,), [0, 1]), (6, (8,), [1, None]), (5, (6,), [0, 0]), (5, (6, 8), [0, 0]), (8, (6,), [1, None])],
    ids=["lagging", "short_lag", "slow_replacement", "once_slow_replacement", "nothing_to_replace"],
)
def test_long_takeover_starts_at_a_small_lag_and_beside_a_slow_replacement(
    active_count, standby_counts, expected_ranks
):
    """`standby_counts` are those of the machine that precedes this one as a standby."""
    standby = Standby(8, announced_count=4, measured_counts=(8, 0), aggregator_count=8)
    standby.set_input_seconds(1)
    view, policy, (first, second) = standby.view, standby.policy, standby.view.ranked_partitions[3:]
    lagging = next(item for item in first.committee[:3] if item in second.committee[:3])
    policy.add_count(lagging, active_count)
    for count in standby_counts:
        policy.add_count(second.committee[3], count)
        policy.observe_progress(view, standby.inputs, view.own_partitions, Timers(0))
    demands = (
        policy.create_demand(view, standby.inputs, item, False, Timers(SLACK_SECONDS))
        for item in (first, second)
    )
    assert [item and item.standby_rank for item in demands] == expected_ranks


@pytest.mark.parametrize(
    ("announced_count", "own_count", "is_stopped"), [(4, 2, True), (4, 3, False), (0, 2, False)]
)
def test_lagging_machine_reads_nothing_while_its_member_uploads(announced_count, own_count, is_stopped):
    standby = Standby(8, announced_count, measured_counts=(own_count, 0))
    view, policy, inputs = standby.view, standby.policy, standby.inputs
    assert view.machine.organization == "member-00"
    for neighbor in view.neighbors:
        policy.add_count(neighbor, 8)
    policy.observe_progress(view, inputs, view.own_partitions, Timers(0))
    partition = view.active_partitions[0]
    demands = [
        policy.create_demand(view, inputs, partition, False, Timers(now)) for now in (0, SLACK_SECONDS)
    ]
    assert [item is None for item in demands] == [False, is_stopped]


def test_first_standby_does_not_read_ahead_if_a_few_large_updates_fill_its_link():
    standby = Standby(1, announced_count=3)
    standby.set_input_seconds(0.25)
    assert standby.list_states() == ["reading", None]
    standby.set_input_seconds(0.3)
    assert standby.list_states() == ["paused", None]


def measure_active_partitions(current, coordinator):
    for update in current.updates.values():
        coordinator.inputs.add_certified(statement := update.signed.statement)
        for partition in coordinator.view.active_partitions:
            coordinator.inputs.add_measurement(
                jobs.ReadInput(statement, partition.slices, 0, False), MEASUREMENT
            )
            coordinator.inputs.add_projection(statement, partition.slices, bytes(PROJECTION_BYTES))


def find_takeover_times(input_seconds, get_counts, silent_count=1):
    """Return when the machine starts to read as the first and as the second standby, in a final round.

    It lacks all 12 inputs. `get_counts(now)` has those of the two machines that both partitions share.
    `silent_count` of those send no measurements.
    """
    standby = Standby(TRAINER_COUNT, measured_counts=(TRAINER_COUNT, 0))
    standby.set_input_seconds(input_seconds)
    first, second = (item.committee[:3] for item in standby.view.ranked_partitions[3:])
    shared = [item for item in first if item in second]
    standby.policy.attesters = {
        item.organization for item in standby.view.neighbors - set(shared[:silent_count])
    }
    times, reading_times = [step / 2 for step in range(60)], ([], [])
    for now in times:
        for machine, count in zip(shared, get_counts(now), strict=True):
            standby.policy.add_count(machine, count)
        for state, entries in zip(standby.list_states(now), reading_times, strict=True):
            entries.extend([now] if state == "reading" else [])
    assert all(entries == times[times.index(entries[0]) :] for entries in reading_times)
    return tuple(entries[0] for entries in reading_times)


@pytest.mark.parametrize(
    ("input_seconds", "gain_interval", "expected_seconds"),
    [(0.01, 100, SLACK_SECONDS), (0.01, 0.5, 1.5), (1, 100, 4), (1, 5, 4), (1, 3, 12)],
    ids=["small_stopped", "small_advancing", "stopped", "rare_gains", "advancing"],
)
def test_takeover_waits_for_an_active_machine_that_advances_but_not_longer_than_it_takes(
    input_seconds, gain_interval, expected_seconds
):
    times = find_takeover_times(input_seconds, lambda now: (12 + int(now / gain_interval), 12))
    assert times[0] == expected_seconds


@pytest.mark.parametrize(("silent_count", "expected_times"), [(2, (4, 4)), (1, (4, 16)), (0, (4, 16))])
def test_second_standby_has_a_second_timeout_if_the_first_may_suffice(silent_count, expected_times):
    """A count includes revoked updates, so it cannot show that a machine has finished."""
    assert find_takeover_times(1, lambda now: (12, 12), silent_count) == expected_times


@pytest.mark.parametrize(("down_count", "expected_seconds"), [(1, 2.0), (2, 0.5)])
def test_coordinator_starts_the_second_standby_early_only_for_two_silent_machines(
    down_count, expected_seconds
):
    """The silent machines have reported a complete count. No standby finishes a read."""
    current = Round(TRAINER_COUNT, slice_count=5, privacy="masked")
    machine = current.committee[4]
    coordinator, view = current.coordinators[machine], current.coordinators[machine].view
    for sender in current.committee[:down_count]:
        coordinator.add_report(sender, RoundReport(view.round.round_id, 0, (), measured_count=TRAINER_COUNT))
    for sender in current.committee[down_count:4]:
        other = current.coordinators[sender]
        measure_active_partitions(current, other)
        for receiver, report in other.poll(0).reports:
            if receiver == machine:
                coordinator.add_report(sender, report)
    measure_active_partitions(current, coordinator)
    assert machine == view.partitions[0].committee[4]
    start_time = next(
        now
        for now in (step / 4 for step in range(20))
        for job in coordinator.poll(now).jobs
        if isinstance(job, jobs.ReadInput) and job.slices == view.partitions[0].slices
    )
    assert start_time == expected_seconds


@pytest.mark.parametrize(
    ("privacy", "trainer_count", "expected_count"),
    [("masked", 40, 3), ("masked", 100, 11), ("plaintext", 100, 3)],
)
def test_concurrent_reads_of_large_updates_grow_with_a_masked_rounds_trainers(
    privacy, trainer_count, expected_count
):
    """Each read has 50 MB."""
    config = SimpleNamespace(trainers=range(trainer_count), is_masked=privacy == "masked")
    statements = [item.signed.statement for item in Round(TRAINER_COUNT).updates.values()]
    inputs = InputTable(50 * 10**6, compute_reading_limit(config))
    for statement in statements:
        inputs.add_announced(statement)
    assert len(inputs.select_reads([Demand(range(1), None)], Timers(0))) == expected_count


def test_paused_demand_keeps_its_reads_and_starts_none():
    first, second, *_ = (item.signed.statement for item in Round().updates.values())
    inputs = InputTable(1)
    inputs.set_members([first.member, second.member], True)
    inputs.add_certified(first)
    reads = inputs.select_reads([Demand(range(1), 1)], Timers(0))
    inputs.add_certified(second)
    assert inputs.select_reads([Demand(range(1), 1, is_paused=True)], Timers(0)) == reads
    assert len(inputs.select_reads([Demand(range(1), 1)], Timers(0))) == len(reads) + 1 == 2


def test_backlog_is_projected_two_inputs_at_a_time_and_the_active_partition_first():
    statements = [item.signed.statement for item in Round(privacy="masked").updates.values()]
    inputs, active, standby = InputTable(1), range(1), range(1, 2)
    inputs.set_members([item.member for item in statements], True)
    for statement in statements:
        inputs.add_certified(statement)
        inputs.add_measurement(jobs.ReadInput(statement, standby, 0, False), MEASUREMENT)
    inputs.add_measurement(jobs.ReadInput(statements[-1], active, 0, False), MEASUREMENT)
    assert inputs.select_projections([active, standby]) == [
        jobs.ProjectInput(statements[-1], (active, standby)),
        jobs.ProjectInput(statements[0], (standby,)),
    ]


def test_machine_without_progress_keeps_reading_after_its_members_upload():
    """A plaintext round's slow machine would stop, and wait for 5 s if its standbys are slow or down too."""
    standby = Standby(11)
    view, policy, inputs = standby.view, standby.policy, standby.inputs
    for now in range(11):
        for neighbor in view.neighbors:
            policy.add_count(neighbor, now)
        policy.observe_progress(view, inputs, view.own_partitions, Timers(now))
    for partition in view.active_partitions:
        assert policy.create_demand(view, inputs, partition, False, Timers(10)) == Demand(
            partition.slices, None
        )
