"""When standbys read, when a slow machine stops, and what an aggregator's lies can cost."""

from collections import Counter
from itertools import product

import pytest
from msgspec.structs import replace

from fedvault.coordination import jobs
from fedvault.coordination.standbys import NO_PROGRESS_SECONDS
from fedvault.formats.aggregator_requests import RoundReport
from tests.support.coordinated_round import Round

SEGMENTS_OF_60_MB = 460
MEMBER_COUNT = 20


def is_standby_read(job):
    return isinstance(job, jobs.ReadInput) and job.priority > 1


class PacedRound(Round):
    """A burst in which a machine's link carries `rates[machine]` reads a second, in order of priority.

    `read_times` has, by machine, the end of each read, and whether it was a standby's.
    """

    def __init__(self, *rates):
        super().__init__(MEMBER_COUNT, slice_count=SEGMENTS_OF_60_MB)
        self.rates, self._credits = dict(zip(self.committee, rates, strict=True)), Counter()
        self.read_times = {machine: [] for machine in self.committee}
        self._times = dict.fromkeys(self.committee, 0.0)
        self.close()

    def create_coordinator(self, machine):
        """A poll lists the running reads first, but the transfer scheduler orders them by priority."""
        coordinator = super().create_coordinator(machine)

        def poll(now, original=coordinator.poll):
            effects = original(now)
            # Only the standbys' reads change places, so their order after the active ones is the product's.
            standby_reads = iter(sorted(filter(is_standby_read, effects.jobs), key=lambda job: job.priority))
            ordered = [next(standby_reads) if is_standby_read(job) else job for job in effects.jobs]
            return effects._replace(jobs=ordered)

        coordinator.poll = poll
        return coordinator

    def run_job(self, machine, job):
        if isinstance(job, jobs.ReadInput):
            elapsed, self._times[machine] = min(self.now - self._times[machine], 0.05), self.now
            self._credits[machine] += elapsed * self.rates[machine]
            if self._credits[machine] < 1:
                return
            self._credits[machine] -= 1
            self.read_times[machine].append((self.now, job.priority > 1))
        super().run_job(machine, job)

    def finish(self):
        assert self.run(step_seconds=0.05)
        return self.now

    def count_standby_reads(self):
        return sum(is_standby for items in self.read_times.values() for _, is_standby in items)


@pytest.mark.parametrize("rates", [(5, 5, 5, 5, 5), (5, 4.6, 5, 4.8, 5), (1.5,) * 5], ids=str)
def test_standby_reads_follow_the_active_reads_of_their_machine(rates):
    current = PacedRound(*rates)
    current.finish()
    for items in current.read_times.values():
        kinds = [is_standby for _, is_standby in items]
        assert kinds == sorted(kinds) and kinds.count(False) == 3 * MEMBER_COUNT


def test_machine_with_half_the_rate_keeps_its_partitions():
    current = PacedRound(2.5, 5, 5, 5, 5)
    end_time = current.finish()
    assert current.read_times[current.committee[0]][-1][0] > end_time - 1
    first_time = min(
        time for items in current.read_times.values() for time, is_standby in items if is_standby
    )
    assert first_time > 3 * MEMBER_COUNT / 5


def test_machine_with_a_twentieth_of_the_rate_stops_reading_and_nobody_waits_for_it():
    current = PacedRound(0.25, 5, 5, 5, 5)
    assert current.finish() < 4 * MEMBER_COUNT / 5 + 1
    assert all(time < 6 for time, _ in current.read_times[current.committee[0]])


def test_slow_machine_reads_again_if_two_others_stop():
    current = PacedRound(1, 5, 5, 5, 5)
    current.run(8, step_seconds=0.05)
    read_count = len(current.read_times[slow := current.committee[0]])
    current.run(1.5, step_seconds=0.05)
    assert len(current.read_times[slow]) == read_count
    for machine in current.committee[1:3]:
        del current.coordinators[machine]
    current.rates[slow] = 5
    assert current.finish() < 9.5 + NO_PROGRESS_SECONDS + 5 * MEMBER_COUNT / 5 + 3


def test_two_liars_that_report_steady_progress_do_not_keep_a_slow_machine_idle():
    """They send no result, so the round needs that machine."""
    current = PacedRound(0.25, 5, 5, 5, 5)
    slow, liars = current.committee[0], current.committee[1:3]
    current.run(6, step_seconds=0.05)
    counts = {report.measured_count for report in current.reports}
    for liar in liars:
        del current.coordinators[liar]
    current.rates[slow], count = 5, max(counts)
    report = RoundReport(current.ledger.head.state.round.round_id, 0, ())
    while not current.run(NO_PROGRESS_SECONDS - 0.5, step_seconds=0.05):
        count += 1
        for coordinator, liar in product(current.coordinators.values(), liars):
            coordinator.add_report(liar, replace(report, measured_count=count))
    # The correct machines read 4 partitions, and after the timeout the slow one reads all 5.
    assert current.now < 4 * MEMBER_COUNT / 5 + NO_PROGRESS_SECONDS + 5 * MEMBER_COUNT / 5


def test_two_liars_with_many_machines_make_no_machine_stop():
    current = PacedRound(5, 5, 5, 5, 5)

    def change_report(sender, receiver, report):
        if sender not in current.committee[:2]:
            return report
        report = replace(report, measured_count=int(1000 * current.now))
        for index in range(1, 4):
            current.coordinators[receiver].add_report(sender._replace(machine_index=index), report)
        return report

    current.change_report = change_report
    assert current.finish() < 3 * MEMBER_COUNT / 5 + 1
    assert current.count_standby_reads() == 0


@pytest.mark.parametrize("segment_count", [SEGMENTS_OF_60_MB, 10 * SEGMENTS_OF_60_MB], ids=["60MB", "600MB"])
@pytest.mark.parametrize("liar_count", [1, 2])
@pytest.mark.parametrize("is_signature_valid", [False, True])
@pytest.mark.parametrize("field", ["measurements", "attestation"])
def test_result_that_only_the_standbys_get_costs_no_stall_timeout(
    field, is_signature_valid, liar_count, segment_count
):
    """Jobs take no time, apart from the standbys' reads, which therefore see the agreement first."""
    current = Round(slice_count=segment_count)
    liars, partitions = (
        current.committee[:liar_count],
        current.coordinators[current.committee[0]].view.partitions,
    )
    standbys = {item.slices.start: item.committee[3:] for item in partitions}

    def falsify_partition(receiver, item):
        value = getattr(item, field) if receiver in standbys[item.first_slice] else None
        if value and not is_signature_valid:
            value = replace(value, signature=bytes(64))
        return replace(item, proof=None, measurement_proof=None, **{field: value})

    def change_report(sender, receiver, report):
        if sender not in liars:
            return report
        items = tuple(falsify_partition(receiver, item) for item in report.partitions)
        return replace(report, partitions=items, decision_signature=None, signed_manifest=None)

    def is_stalled(machine, job):
        if isinstance(job, jobs.ReadInput):
            return machine in standbys[job.slices.start] and current.now < 0.5
        return machine in liars and isinstance(job, jobs.SubmitRecord | jobs.CertifyModel)

    current.change_report, current.is_stalled = change_report, is_stalled
    current.close()
    assert current.run(1.0 if field == "attestation" else 1.5, step_seconds=0.02)
