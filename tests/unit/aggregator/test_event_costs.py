"""A coordinator's work for an event does not grow with the trainers, nor its messages with a round's time."""

import cProfile
import math
from collections import Counter

from fedvault.coordination import inputs, jobs
from tests.support.coordinated_round import Round

SEGMENTS_OF_60_MB = 460


def count_calls_for_each_read(member_count):
    """Return the mean number of function calls for one completed read and its poll, in a burst."""
    current = Round(member_count, slice_count=SEGMENTS_OF_60_MB)
    machine, profile, read_count = current.committee[0], cProfile.Profile(), 0
    coordinator = current.coordinators[machine]
    while True:
        profile.enable()
        required = coordinator.poll(0.0).jobs
        reads = [job for job in required if isinstance(job, jobs.ReadInput)]
        for job in (*reads[:1], *(job for job in required if not isinstance(job, jobs.ReadInput))):
            current.run_job(machine, job)
        profile.disable()
        read_count += bool(reads)
        if not required:
            assert read_count == 5 * member_count
            return sum(item.callcount for item in profile.getstats()) / read_count


def test_work_for_a_read_does_not_grow_with_the_trainers(monkeypatch):
    monkeypatch.setattr("fedvault.coordination.sums.SAMPLE_COUNT", 8)
    monkeypatch.setattr(inputs, "MAX_READING_BYTES", 10**8)
    assert count_calls_for_each_read(160) < 1.2 * count_calls_for_each_read(20)


def test_open_round_without_reads_needs_no_poll():
    current = Round(missing_count=1)
    current.run(5)
    for coordinator in current.coordinators.values():
        assert coordinator.poll(current.now) == ([], [], math.inf)


def test_round_that_cannot_end_repeats_its_reports_ever_more_rarely():
    current = Round()
    current.is_stalled = lambda machine, job: isinstance(job, jobs.SubmitRecord)
    current.close()
    current.run(20)
    current.reports.clear()
    current.run(80)
    assert len(current.reports) == 5 * 4 * 10


def test_restarted_machine_gets_every_report_within_a_second():
    current = Round()
    current.is_stalled = lambda machine, job: isinstance(job, jobs.SubmitRecord)
    current.close()
    current.run(100)
    machine = current.committee[0]
    coordinator = current.coordinators[machine] = current.create_coordinator(machine)
    current.is_stalled = lambda machine, job: isinstance(job, jobs.SubmitRecord | jobs.ReadInput)
    current.run(1.25)
    assert coordinator.board.derive_decision(coordinator.inputs)


def test_healthy_round_sends_each_measurement_once():
    current = Round(40, slice_count=SEGMENTS_OF_60_MB)
    current.close()
    assert current.run(step_seconds=0.01)
    items = [item for report in current.reports for item in report.partitions if item.measurements]
    counts = Counter((item.first_slice, item.measurements.signature) for item in items)
    # Each signer, of which a partition has at least 3, sends to the 4 other machines.
    assert len(counts) >= 5 * 3 and set(counts.values()) == {4}
