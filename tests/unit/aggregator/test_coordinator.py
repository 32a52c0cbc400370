"""Which machine of a committee does which job, and when."""

import pytest
from msgspec.structs import replace

from fedvault.coordination import inputs, jobs
from fedvault.coordination.coordinator import STALL_SECONDS
from fedvault.coordination.timers import Timers
from fedvault.formats.encoding import Tag
from tests.support.consortium import get_key
from tests.support.coordinated_round import MEASUREMENT, STEP_SECONDS, TIMEOUT_SECONDS, Round


@pytest.fixture
def current():
    return Round()


@pytest.mark.parametrize("down_count", range(3))
def test_only_as_many_standbys_compute_as_machines_are_down(current, down_count):
    for machine in current.committee[:down_count]:
        del current.coordinators[machine]
    current.close()
    assert current.run()
    assert current.list_machines(jobs.ComputePartition) == current.committee[down_count : down_count + 3]


@pytest.mark.parametrize("stopped_indexes", [[0], [2], [0, 1]], ids=str)
@pytest.mark.parametrize(("has_reported", "max_delay_seconds"), [(False, 0.0), (True, 0.5)])
def test_standbys_replace_a_stopped_machine_within_half_a_second(
    current, stopped_indexes, has_reported, max_delay_seconds
):
    if has_reported:
        current.run(1)
    for index in stopped_indexes:
        del current.coordinators[current.committee[index]]
    current.close()
    assert current.run(max_delay_seconds + 0.02, step_seconds=0.002)


def test_machine_that_has_attested_is_not_replaced_after_half_a_second(current):
    current.is_stalled = lambda machine, job: isinstance(job, jobs.CertifyModel)
    current.close()
    current.run(0.01, step_seconds=0.002)
    current.change_report = lambda sender, receiver, report: None
    current.run(1)
    assert current.list_machines(jobs.ComputePartition) == current.committee[:3]


def test_two_machines_decide_nothing(current):
    for machine in current.committee[2:]:
        del current.coordinators[machine]
    current.close()
    assert (current.run(), current.decision) == (None, None)


@pytest.mark.parametrize("have_standbys_read", [False, True])
def test_round_ends_although_two_machines_report_only_to_the_standbys(current, have_standbys_read):
    """The standbys see the threshold of reports, and the remaining active machine sees only its own."""
    faulty, standbys = current.committee[:2], current.committee[3:]

    def change_report(sender, receiver, report):
        if sender not in faulty:
            return report
        return (
            replace(report, decision_signature=None, signed_manifest=None) if receiver in standbys else None
        )

    def is_stalled(machine, job):
        if machine in faulty:
            return isinstance(job, jobs.SubmitRecord | jobs.CertifyModel)
        return machine in standbys and not have_standbys_read and current.now < 2

    current.change_report, current.is_stalled = change_report, is_stalled
    current.close()
    assert current.run()


@pytest.mark.parametrize("cause", ["disputes", "retractions"])
def test_round_ends_although_false_reports_keep_starting_reads(cause):
    """Two machines report measurements only to the standbys, which have not read their slices by then."""
    current = Round(16, slice_count=460)
    faulty = current.committee[0], current.committee[2]
    partitions = current.coordinators[faulty[0]].view.partitions
    standbys, listed = {item.slices.start: item.committee[3:] for item in partitions}, set()

    def change_report(sender, receiver, report):
        if sender not in faulty:
            return report
        disputed = list(current.updates)[: int(current.now / 4) + 1] if cause == "disputes" else []
        is_retracted = cause == "retractions" and int(current.now) % 4 == 0
        items = tuple(
            replace(item, measurements=None, unreadable=dict.fromkeys(disputed, bytes(64)))
            if is_retracted or receiver not in standbys[item.first_slice]
            else item
            for item in report.partitions
        )
        return replace(report, partitions=items, decision_signature=None, signed_manifest=None)

    def is_stalled(machine, job):
        if machine in faulty:
            return isinstance(job, jobs.SubmitRecord | jobs.CertifyModel)
        if not isinstance(job, jobs.ReadInput) or machine not in standbys[job.slices.start]:
            return False
        # A standby's read must run for 2 s without a cancellation.
        listed.add((machine, job, current.now))
        return any((machine, job, current.now - step * STEP_SECONDS) not in listed for step in range(9))

    current.change_report, current.is_stalled = change_report, is_stalled
    current.close()
    assert current.run(3 * TIMEOUT_SECONDS)


@pytest.mark.parametrize("is_signature_valid", [False, True])
@pytest.mark.parametrize("have_standbys_read", [False, True])
def test_attestation_that_only_the_standbys_get_causes_no_stall(
    current, have_standbys_read, is_signature_valid
):
    faulty, standbys = current.committee[0], current.committee[3:]

    def change_report(sender, receiver, report):
        (partition,) = report.partitions
        if sender != faulty or (attestation := partition.attestation) is None:
            return report
        attestation = attestation if is_signature_valid else replace(attestation, signature=bytes(64))
        partition = replace(partition, attestation=attestation if receiver in standbys else None, proof=None)
        return replace(report, partitions=(partition,), signed_manifest=None)

    def is_stalled(machine, job):
        if isinstance(job, jobs.ReadInput):
            return machine in standbys and not have_standbys_read and current.now < 0.4
        return machine == faulty and isinstance(job, jobs.CertifyModel)

    current.change_report, current.is_stalled = change_report, is_stalled
    current.close()
    assert current.run(STALL_SECONDS / 2, step_seconds=0.01)
    assert current.list_machines(jobs.ComputePartition) == current.committee[: 3 if is_signature_valid else 5]


def test_standbys_compute_the_slices_whose_attesters_serve_no_chunks(current):
    current.is_stalled = lambda machine, job: isinstance(job, jobs.CertifyModel)
    current.close()
    current.run()
    assert current.list_machines(jobs.ComputePartition) == current.committee


def test_nothing_of_a_candidate_model_is_sent_before_the_decision(current):
    current.is_stalled = lambda machine, job: isinstance(job, jobs.SubmitRecord)
    current.run(10)
    assert current.list_machines(jobs.ComputePartition)
    current.commit(current.consortium.create_revocation(current.ledger.head, current.updates["member-00"]))
    current.close()
    current.run(10)
    assert not any(report.signed_manifest or report.partitions[0].attestation for report in current.reports)
    assert not any(item.get_published_rows(range(1)) for item in current.coordinators.values())
    current.is_stalled = lambda machine, job: False
    assert len(current.run().inputs) == 4
    attestations = [report.partitions[0].attestation for report in current.reports]
    assert {item.rows for item in attestations if item} == {current.ledger.head.state.decision.digest}


@pytest.mark.parametrize("reader_count", range(6))
def test_lost_input_is_excluded_unless_a_machine_has_read_it(current, reader_count):
    readers = current.committee[:reader_count]
    current.is_unreadable = lambda machine, member: member == "member-00" and machine not in readers
    current.run(2)
    readers = ()
    current.close()
    assert current.run().unreadable_members == (() if reader_count else ("member-00",))


def test_round_ends_although_the_read_of_an_announced_update_never_does(current):
    statement = current.updates["member-00"].signed.statement
    blob = replace(statement.blob, header=replace(statement.blob.header, member="member-05"))
    for coordinator in current.coordinators.values():
        coordinator.inputs.add_announced(replace(statement, blob=blob))
    current.is_stalled = lambda machine, job: isinstance(job, jobs.ReadInput) and job.statement.blob == blob
    current.run(2)
    current.close()
    assert current.run()
    for machine, coordinator in current.coordinators.items():
        assert not any(current.is_stalled(machine, job) for job in coordinator.poll(current.now).jobs)


def test_round_waits_for_a_store_that_returns_no_input(current):
    current.is_unreadable = lambda machine, member: current.now < inputs.OUTAGE_SECONDS / 2
    current.close()
    assert current.run(inputs.OUTAGE_SECONDS).excluded == ()


@pytest.mark.parametrize("is_closed", [False, True])
def test_false_reports_cause_no_reads(current, is_closed):
    faulty, receiver, *others = current.committee
    key, consortium_id = get_key(faulty.organization, "aggregator"), current.consortium.consortium_id
    signature = key.sign(Tag.EXCLUSION, consortium_id, (1, "member-00"))
    for machine in others:
        del current.coordinators[machine]
    current.run(2)

    def change_report(sender, receiver, report):
        partition = replace(report.partitions[0], unreadable={"member-00": signature})
        return replace(report, partitions=(partition,)) if sender == faulty else report

    current.change_report = change_report
    current.job_counts.clear()
    if is_closed:
        current.close()
    current.run(600)
    assert current.job_counts[receiver, jobs.ReadInput] == 0


def select_reads(table, members, now=0.0):
    table.set_members(members, True)
    return table.select_reads([inputs.Demand(range(1), None)], Timers(now))


@pytest.mark.parametrize(
    ("slice_bytes", "expected"),
    [(10**4, 5), (inputs.MAX_READING_BYTES // 2, 2), (10 * inputs.MAX_READING_BYTES, 1)],
)
def test_concurrent_reads_are_bounded_by_their_bytes(current, slice_bytes, expected):
    table, counts = inputs.InputTable(slice_bytes), []
    for update in current.updates.values():
        table.add_certified(update.signed.statement)
    while reads := select_reads(table, current.updates):
        counts.append(len(reads))
        table.add_measurement(reads[0], MEASUREMENT)
    assert (max(counts), len(counts)) == (expected, 5)


def test_stalled_announcements_hold_up_no_certified_update(current):
    table = inputs.InputTable(inputs.MAX_READING_BYTES)
    *stalled, certified = (update.signed.statement for update in current.updates.values())
    for statement in stalled:
        table.add_announced(statement)
    assert select_reads(table, [])
    table.add_certified(certified)
    assert certified in [job.statement for job in select_reads(table, [certified.member])]


def test_announced_read_takes_the_certified_priority_only_below_its_limit(current):
    table, members = inputs.InputTable(inputs.MAX_READING_BYTES), []
    for update in current.updates.values():
        table.add_announced(update.signed.statement)
        select_reads(table, members)
        table.add_certified(update.signed.statement)
        members.append(update.signed.statement.member)
    reads = select_reads(table, members)
    assert [job.priority for job in reads] == [inputs.CERTIFIED_PRIORITY, inputs.ANNOUNCED_PRIORITY]
    table.add_measurement(reads[0], MEASUREMENT)
    (promoted,) = select_reads(table, members)
    assert (promoted.statement, promoted.priority) == (reads[1].statement, inputs.CERTIFIED_PRIORITY)


def test_standby_reads_start_once_every_active_read_has(current):
    table, priorities = inputs.InputTable(inputs.MAX_READING_BYTES), []
    for update in current.updates.values():
        table.add_certified(update.signed.statement)
    table.set_members(current.updates, True)
    demands = [inputs.Demand(range(1), 0), inputs.Demand(range(1, 2), None)]
    for _ in current.updates:
        reads = table.select_reads(demands, Timers(0.0))
        priorities.append([job.priority for job in reads])
        table.add_measurement(reads[0], MEASUREMENT)
    assert priorities == [[0], [0], [0], [0], [0, inputs.FIRST_STANDBY_PRIORITY]]


def test_failing_read_lets_the_other_inputs_go_first(current):
    table = inputs.InputTable(inputs.MAX_READING_BYTES)
    for update in current.updates.values():
        table.add_certified(update.signed.statement)
    (failed,) = select_reads(table, current.updates)
    table.add_read_failure(failed, 0.0)
    from_peers, following = select_reads(table, current.updates, TIMEOUT_SECONDS)
    assert from_peers.uses_peers and from_peers.statement == failed.statement != following.statement


def test_stalled_read_lets_one_more_start(current):
    table = inputs.InputTable(inputs.MAX_READING_BYTES)
    for update in current.updates.values():
        table.add_certified(update.signed.statement)
    counts = [len(select_reads(table, current.updates, now)) for now in (0, 1, 10, 11)]
    assert counts == [1, 1, 2, 2]
    table.add_measurement(select_reads(table, current.updates, 11)[0], MEASUREMENT)
    assert len(select_reads(table, current.updates, 11)) == 1


@pytest.mark.parametrize(("reads_per_limit", "expected"), [(1, 2), (2, 2), (4, 4)])
def test_stalled_reads_do_not_accumulate(current, reads_per_limit, expected):
    table = inputs.InputTable(inputs.MAX_READING_BYTES // reads_per_limit)
    for update in current.updates.values():
        table.add_certified(update.signed.statement)
    assert max(len(select_reads(table, current.updates, now)) for now in range(60)) == expected


def test_update_that_replaces_an_announcement_waits_for_the_read_limit(current):
    table = inputs.InputTable(inputs.MAX_READING_BYTES)
    first, second, *_ = (update.signed.statement for update in current.updates.values())
    table.add_certified(first)
    table.add_announced(replace(second, fingerprint=bytes(32)))
    assert len(select_reads(table, current.updates, 0)) == 2
    table.add_certified(second)
    assert len(select_reads(table, current.updates, 1)) == 1
