"""When a slow machine leaves its partitions to the standbys, and what the other machines then do."""

import pytest

from fedvault.aggregation.partitions import Machine, plan_partitions
from fedvault.coordination import jobs
from fedvault.coordination.coordinator import Coordinator
from fedvault.coordination.inputs import CERTIFIED_PRIORITY
from fedvault.coordination.resignations import RESIGNED_ROUND_COUNT, Resignations, reorder_committees
from fedvault.coordination.standbys import SLACK_SECONDS
from fedvault.formats.aggregator_requests import PartitionAttestation, PartitionReport, RoundReport
from fedvault.formats.masking import PROJECTION_BYTES
from tests.support.consortium import get_key
from tests.support.coordinated_round import MEASUREMENT, Round

TRAINER_COUNT, AGGREGATOR_COUNT = 20, 16


@pytest.fixture(scope="module")
def current():
    """An open round that lacks one update."""
    return Round(TRAINER_COUNT, 1, AGGREGATOR_COUNT, slice_count=AGGREGATOR_COUNT, privacy="masked")


def create_coordinator(current, machine, last_rounds=(), measured_count=0):
    key, resignations = get_key(machine.organization, "aggregator"), Resignations(dict(last_rounds))
    coordinator = Coordinator(current.consortium.genesis, key, machine, current.ledger.head, resignations)
    statements = [item.signed.statement for item in current.updates.values()]
    for statement in statements:
        coordinator.inputs.add_certified(statement)
    for partition in coordinator.view.active_partitions:
        for statement in statements[:measured_count]:
            job = jobs.ReadInput(statement, partition.slices, 0, False)
            coordinator.inputs.add_measurement(job, MEASUREMENT)
    return coordinator


def report_counts(coordinator, *counts, high_count=None):
    """Each neighbor reports `counts`. With a `high_count`, only that many report more than the first."""
    view = coordinator.view
    for index, machine in enumerate(sorted(view.neighbors - view.resigned - {view.machine})):
        for count in counts if high_count is None or index < high_count else counts[:1]:
            coordinator.add_report(machine, RoundReport(view.round.round_id, 0, (), measured_count=count))


def list_active_reads(effects):
    reads = (job for job in effects.jobs if isinstance(job, jobs.ReadInput))
    return {job.slices for job in reads if job.priority == CERTIFIED_PRIORITY}


@pytest.mark.parametrize(
    ("own_count", "counts", "high_count", "is_resigned"),
    [
        (4, (0, 14), None, True),
        (5, (0, 14), None, False),
        (0, (14, 15), None, False),
        (0, (0, 19), 4, False),
    ],
    ids=["slow", "short_lag", "restarted", "half_of_the_neighbors"],
)
def test_machine_resigns_only_far_behind_its_median_neighbor(
    current, own_count, counts, high_count, is_resigned
):
    coordinator = create_coordinator(current, current.committee[0], measured_count=own_count)
    report_counts(coordinator, *counts, high_count=high_count)
    assert list_active_reads(coordinator.poll(0)) and not coordinator.view.resigned
    coordinator.poll(SLACK_SECONDS)
    assert bool(coordinator.view.resigned) == is_resigned


def test_resigned_machine_stops_reading_and_its_standby_becomes_active(current):
    slow = create_coordinator(current, current.committee[0])
    report_counts(slow, 0, 14)
    slow.poll(0)
    effects = slow.poll(SLACK_SECONDS)
    assert not list_active_reads(effects)
    reports = dict(effects.reports)
    assert len(reports) == AGGREGATOR_COUNT - 1
    assert {item.last_resigned_round for item in reports.values()} == {1 + RESIGNED_ROUND_COUNT}
    standby = create_coordinator(current, current.committee[3], measured_count=TRAINER_COUNT)
    report_counts(standby, 0)
    assert not list_active_reads(standby.poll(0))
    standby.add_report(slow.view.machine, reports[standby.view.machine])
    assert list_active_reads(standby.poll(0)) == {standby.view.partitions[0].slices}


@pytest.mark.parametrize(("last_round", "is_resigned"), [(0, False), (1, False), (2, True), (3, True)])
def test_resignation_from_an_earlier_round_lasts_until_its_last_round(last_round, is_resigned):
    current = Round(5, 5, privacy="masked")
    consortium, ledger = current.consortium, current.ledger
    consortium.run_round(ledger)
    current.updates = {"member-00": consortium.create_update(ledger.head, "member-00")}
    current.commit(current.updates["member-00"])
    assert ledger.head.state.round.number == 2
    coordinator = create_coordinator(current, current.committee[0], {current.committee[0]: last_round})
    assert bool(list_active_reads(coordinator.poll(0))) != is_resigned


def test_resignation_changes_no_committee_of_a_plaintext_round():
    current = Round()
    view = create_coordinator(current, current.committee[1], {current.committee[0]: 1}).view
    assert not view.resigned and view.first_committee == current.committee


def test_resigned_machine_stays_ahead_of_the_standbys_of_an_overdue_round(current):
    (partition, *_) = plan_partitions(current.consortium.genesis, current.ledger.head.config, (), 1)
    first, *others = partition.committee
    (reordered,) = reorder_committees([partition], {first}, 5)
    assert len(others) == 7 and reordered.committee == (*others[:4], first, *others[4:])


def test_replacement_does_not_resign_for_its_added_partition(current):
    """It has read 12 inputs of its own three partitions when it gets the fourth."""
    standby = create_coordinator(current, current.committee[3], measured_count=12)
    report_counts(standby, 0, 14)
    standby.add_report(current.committee[0], RoundReport(1, 0, (), last_resigned_round=1))
    for now in (0, SLACK_SECONDS, 2 * SLACK_SECONDS):
        standby.poll(now)
    assert standby.view.resigned == {current.committee[0]} and len(standby.view.active_partitions) == 4


def test_machine_does_not_resign_from_a_committee_without_a_further_standby(current):
    slow = create_coordinator(current, current.committee[0], dict.fromkeys(current.committee[3:], 1))
    report_counts(slow, 0, 19)
    for now in (0, SLACK_SECONDS):
        slow.poll(now)
    assert slow.view.resigned == set(current.committee[3:])


def test_report_of_an_unknown_machine_is_no_resignation(current):
    coordinator = create_coordinator(current, current.committee[0])
    sender = Machine(current.committee[1].organization, 7)
    coordinator.add_report(sender, RoundReport(1, 7, (), last_resigned_round=1))
    coordinator.poll(0)
    assert not coordinator.view.resigned


def test_resigned_machine_waits_for_the_attestations_as_if_it_had_read_a_partition():
    """The others have signed their measurements, and attest nothing. A partition's inputs take 1 s."""
    current = Round(5, privacy="masked")
    resigned = current.committee[0]
    current.coordinators = {
        item: create_coordinator(current, item, {resigned: 1}) for item in current.committee
    }
    for coordinator in map(current.coordinators.get, current.committee[1:4]):
        for update in current.updates.values():
            statement, slices = update.signed.statement, coordinator.view.partitions[0].slices
            coordinator.inputs.add_measurement(jobs.ReadInput(statement, slices, 0, False), MEASUREMENT)
            coordinator.inputs.add_projection(statement, slices, statement.masking.projection)
    current.is_stalled = lambda machine, job: isinstance(job, jobs.ReadInput | jobs.ComputePartition)
    current.close()
    current.run(1)
    coordinator = current.coordinators[resigned]
    assert coordinator.is_decided
    coordinator.view.slice_bytes = 125 * 10**6 // 5
    coordinator.unmasking.seeds = b""
    has_reads = [
        any(isinstance(job, jobs.ReadInput) for job in coordinator.poll(now).jobs) for now in (10, 12.4, 12.5)
    ]
    assert has_reads == [False, False, True]


@pytest.mark.parametrize(
    ("attester_count", "attestation_seconds", "own_seconds", "is_resigned"),
    [(8, 0.05, 0.3, True), (8, 0.05, 0.2, False), (8, 1, 1.9, False), (8, 1, 2.1, True), (4, 0.05, 5, False)],
    ids=["slow", "short", "under_twice", "over_twice", "half_of_the_neighbors"],
)
def test_machine_resigns_if_it_computes_much_longer_than_its_neighbors(
    attester_count, attestation_seconds, own_seconds, is_resigned
):
    current = Round(TRAINER_COUNT, 0, AGGREGATOR_COUNT, slice_count=AGGREGATOR_COUNT, privacy="masked")
    current.coordinators = {
        machine: create_coordinator(current, machine, measured_count=TRAINER_COUNT)
        for machine in current.coordinators[current.committee[0]].view.machines
    }
    for coordinator in current.coordinators.values():
        for partition in coordinator.view.active_partitions:
            for statement in (item.signed.statement for item in current.updates.values()):
                projection = (
                    bytes(PROJECTION_BYTES) if partition.slices.start else statement.masking.projection
                )
                coordinator.inputs.add_projection(statement, partition.slices, projection)
    current.is_stalled = lambda machine, job: isinstance(job, jobs.ReadInput | jobs.ComputePartition)
    current.close()
    current.run(1)
    coordinator = current.coordinators[current.committee[0]]
    coordinator.unmasking.seeds, view = b"", coordinator.view
    job = next(item for item in coordinator.poll(10).jobs if isinstance(item, jobs.ComputePartition))
    for machine in sorted(view.neighbors - {view.machine})[:attester_count]:
        partitions = tuple(
            PartitionReport(
                item.slices.start, item.slices.stop, None, {}, PartitionAttestation(b"1", bytes(64))
            )
            for item in view.own_partitions
        )
        coordinator.add_report(machine, RoundReport(1, 0, partitions))
    coordinator.poll(10 + attestation_seconds)
    coordinator.poll(10 + own_seconds - 0.01)
    coordinator.add_rows(job, b"1", 10 + own_seconds)
    coordinator.poll(20)
    assert (view.machine in coordinator.view.resigned) == is_resigned


def test_later_report_does_not_withdraw_a_resignation(current):
    """Each change of the committees would restart the standby's reads."""
    standby, sender = create_coordinator(current, current.committee[3]), current.committee[0]
    for now, last_round in enumerate((1, 0, 1, 0)):
        standby.add_report(sender, RoundReport(1, 0, (), last_resigned_round=last_round))
        standby.poll(now / 20)
        assert standby.view.resigned == {sender}


def test_resignation_lasts_no_longer_than_a_correct_one():
    resignations, machine = Resignations(), Machine("north", 0)
    resignations.add_report(machine, 1, 10**9)
    assert resignations.list_machines(1 + RESIGNED_ROUND_COUNT) == {machine}
    assert not resignations.list_machines(2 + RESIGNED_ROUND_COUNT)
