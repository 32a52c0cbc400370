"""The coordinators of one round, with a manual clock, instant jobs and reports that a test may drop."""

from collections import Counter

from fedvault.aggregation.partitions import plan_partitions
from fedvault.coordination import jobs
from fedvault.coordination.coordinator import Coordinator
from fedvault.coordination.inputs import Demand, InputTable
from fedvault.coordination.timers import Timers
from fedvault.formats.aggregator_requests import InputMeasurement
from fedvault.formats.round_records import DecisionRecord
from tests.support.consortium import Consortium, get_key
from tests.unit.ledger.support import get_outcome

STEP_SECONDS = 0.25
TIMEOUT_SECONDS = 60
MEASUREMENT = InputMeasurement(None, (1.0,))


class Round:
    """A round 1 with the updates of all but `missing_count` members.

    `committee` has the 5 aggregators, active ones first.
    """

    def __init__(self, member_count=5, missing_count=0, aggregator_count=5, **options):
        self.consortium = consortium = Consortium(member_count, aggregator_count=aggregator_count, **options)
        self.ledger = ledger = consortium.create_ledger()
        self.updates = {
            member: consortium.create_update(ledger.head, member)
            for member in list(ledger.head.config.trainers)[missing_count:]
        }
        consortium.commit(ledger, *self.updates.values())
        self.committee = plan_partitions(consortium.genesis, ledger.head.config)[0].committee
        self.coordinators = {machine: self.create_coordinator(machine) for machine in self.committee}
        self.now, self.job_counts, self.reports, self.decision, self.tables = 0.0, Counter(), [], None, []
        self.change_report = lambda sender, receiver, report: report
        self.is_stalled = lambda machine, job: False
        self.is_unreadable = lambda machine, member: False

    def create_coordinator(self, machine):
        key = get_key(machine.organization, "aggregator")
        return Coordinator(self.consortium.genesis, key, machine, self.ledger.head)

    def commit(self, record):
        self.consortium.commit(self.ledger, record)
        for coordinator in self.coordinators.values():
            coordinator.set_head(self.ledger.head)

    def close(self):
        self.commit(self.consortium.create_close(self.ledger.head))

    def can_read(self, machine, job):
        member = job.statement.member
        if job.uses_peers:
            return any(
                member in item.inputs.get_partition(job.slices).measured
                for item in self.coordinators.values()
            )
        return not self.is_unreadable(machine, member)

    def run_job(self, machine, job):
        coordinator = self.coordinators[machine]
        self.job_counts[machine, type(job)] += 1
        match job:
            case jobs.LocateInput(member):
                coordinator.inputs.add_certified(self.updates[member].signed.statement)
            case jobs.ReadInput() if not self.can_read(machine, job):
                coordinator.inputs.add_read_failure(job, self.now)
            case jobs.ReadInput():
                coordinator.inputs.add_measurement(job, MEASUREMENT)
            case jobs.SumInputs():
                coordinator.add_sum(job)
            case jobs.FetchDecision():
                coordinator.add_decision(self.decision)
            case jobs.ComputePartition():
                coordinator.add_rows(job, job.decision_digest, self.now)
            case jobs.DescribeModel():
                coordinator.add_model(job, self.consortium.create_manifest(self.ledger.head).model)
            case jobs.CertifyModel(table):
                self.tables.append(table)
            case jobs.SubmitRecord(_, record) if get_outcome(self.ledger, record) == "valid":
                if isinstance(record, DecisionRecord):
                    self.decision = record.decision
                self.commit(record)

    def run(self, seconds=TIMEOUT_SECONDS, step_seconds=STEP_SECONDS):
        """Return the manifest that a machine begins to certify within `seconds`, or None."""
        deadline = self.now + seconds
        while self.now < deadline and not self.tables:
            self.now += step_seconds
            for machine, coordinator in self.coordinators.items():
                effects = coordinator.poll(self.now)
                for receiver, original in effects.reports:
                    self.reports.append(original)
                    report = self.change_report(machine, receiver, original)
                    if report and receiver in self.coordinators:
                        self.coordinators[receiver].add_report(machine, report)
                for job in effects.jobs:
                    if not self.is_stalled(machine, job):
                        self.run_job(machine, job)
        return self.tables[0].attested.manifest if self.tables else None

    def list_machines(self, job_type):
        return tuple(machine for machine in self.committee if self.job_counts[machine, job_type])


def find_signature_time(get_outcome):
    """`get_outcome(job, start_time)` returns when that attempt fails, and when it sent its last request."""
    table, attempts, member = InputTable(1), {}, "member-00"
    table.add_certified(Round().updates[member].signed.statement)
    table.set_members([member], False)
    for now in range(100):
        for job in table.select_reads([Demand(range(1), None)], Timers(now)):
            end_time, request_time = attempts.setdefault(job, get_outcome(job, now))
            if now >= end_time:
                del attempts[job]
                table.add_read_failure(job, now, now - request_time)
        if table.list_unreadable(now):
            return now
    return None
