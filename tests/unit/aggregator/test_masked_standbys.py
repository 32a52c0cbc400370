"""What the standbys of a masked round read before they are needed."""

from fedvault.coordination import jobs
from fedvault.coordination.inputs import Demand, InputTable
from fedvault.coordination.standbys import StandbyPolicy
from fedvault.coordination.timers import Timers
from tests.support.coordinated_round import MEASUREMENT, Round


def create_demands(current, machine, measured_counts, is_urgent=False):
    """Return the demands of the two standby partitions. `measured_counts` is (active, standby)."""
    view, policy = current.coordinators[machine].view, StandbyPolicy()
    inputs, statements = InputTable(1), [item.signed.statement for item in current.updates.values()]
    inputs.set_members(view.members, True)
    for statement in statements:
        inputs.add_certified(statement)
    for partition in view.own_partitions:
        for statement in statements[: measured_counts[partition not in view.active_partitions]]:
            inputs.add_measurement(jobs.ReadInput(statement, partition.slices, 0, False), MEASUREMENT)
    for neighbor in view.neighbors:
        policy.add_count(neighbor, 0)
    return [
        policy.create_demand(view, inputs, item, is_urgent, Timers(0)) for item in view.ranked_partitions[3:]
    ]


def list_states(demands):
    return [demand and ("paused" if demand.is_paused else "reading") for demand in demands]


def test_only_the_first_standby_reads_and_only_while_its_active_partitions_lack_no_input():
    current = Round(9, missing_count=1, slice_count=5, privacy="masked")
    machine = current.committee[0]
    assert list_states(create_demands(current, machine, (8, 0))) == ["reading", None]
    assert list_states(create_demands(current, machine, (7, 0))) == ["paused", None]
    assert list_states(create_demands(current, machine, (7, 0), is_urgent=True)) == ["reading", "reading"]


def test_first_standby_of_a_complete_round_reads_only_a_short_backlog():
    current = Round(8, slice_count=5, privacy="masked")
    machine = current.committee[0]
    assert list_states(create_demands(current, machine, (7, 6))) == ["reading", None]
    assert list_states(create_demands(current, machine, (8, 5))) == ["paused", None]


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
