"""The state machine of one round on one aggregator machine (journal/176).

| Step | Who | Until |
| --- | --- | --- |
| Read and measure | A partition's committee; standbys with a lower priority | The threshold agrees |
| Sign the decision | The first committee | The ledger has a decision |
| Compute and attest | The first that have measured; all after a conflict or timeout | The threshold agrees |
| Sign the manifest, and certify | The first committee | The round ends |

Safety rests on one rule: rows, chunks and manifests leave the machine only for the decision on the ledger.
A tally only postpones work, because its reports may have reached no other machine, or name chunks that nobody
serves. The whole committee measures and computes a stalled partition.
"""

from collections.abc import Iterator
from typing import NamedTuple

from msgspec.structs import replace

from fedvault.aggregation.measurements import assess_input
from fedvault.aggregation.outcome import is_model_due
from fedvault.aggregation.partitions import Machine, Partition
from fedvault.aggregation.rules import compute_clip_factors
from fedvault.coordination import jobs
from fedvault.coordination.board import ReportBoard
from fedvault.coordination.inputs import Demand, InputTable
from fedvault.coordination.view import RoundView
from fedvault.formats.aggregator_requests import (
    PartitionAttestation,
    PartitionReport,
    RoundReport,
    SignedManifest,
)
from fedvault.formats.encoding import Tag, compute_digest, encode
from fedvault.formats.genesis import Genesis
from fedvault.formats.model_requests import ModelTable
from fedvault.formats.records import Record
from fedvault.formats.signatures import SigningKey
from fedvault.formats.statements import Manifest, Statement, StoredModel
from fedvault.ledger.executor import ChainHead

# A peer that has restarted has forgotten the last report.
RESEND_SECONDS = 1.0
# An attestation is overdue this long after twice the time that this machine needed for its own.
ATTESTATION_SLACK_SECONDS = 0.5
# A closed round's partition is stalled this long, plus the model's transfer time, after its first agreement.
STALL_SECONDS, STALL_BYTES_PER_SECOND = 2.0, 12_500_000


class Effects(NamedTuple):
    """All jobs that must be running now, and the reports to send once."""

    jobs: list[jobs.Job]
    reports: list[tuple[Machine, RoundReport]]


class Coordinator:
    """One round's state. The driver adds heads, reports and results, and polls after each and on a timer."""

    def __init__(self, genesis: Genesis, key: SigningKey, machine: Machine, head: ChainHead) -> None:
        self._key, self.view = key, RoundView(genesis, machine, head)
        self.inputs = InputTable(
            self.view.definition.update_length // self.view.definition.update_shape.slice_count
        )
        self.board = ReportBoard(self.view)
        # The ledger's decision or, before there is one, the candidate for the current inputs.
        self._decision: Manifest | None = None
        self._decision_digest = b""
        self._decision_time: float | None = None
        self._last_result_time = 0.0
        self._summed: dict[range, tuple[Statement, ...]] = {}
        self._rows: dict[tuple[bytes, range], bytes] = {}
        self._overdue: set[range] = set()
        self._agreement_times: dict[range, float] = {}
        self._stalled: set[range] = set()
        self._model: tuple[StoredModel, bytes] | None = None
        self._signatures: dict[tuple[Tag, bytes], bytes] = {}
        self._sent: dict[Machine, tuple[float, RoundReport]] = {}
        self.model_table: ModelTable | None = None

    def set_head(self, head: ChainHead) -> None:
        previous, self.view = self.view, RoundView(self.view.genesis, self.view.machine, head)
        self.board.set_view(self.view)
        inputs, previous_inputs = (
            (item.members, item.round.unreadable_members) for item in (self.view, previous)
        )
        if inputs != previous_inputs:
            self._decision, self._decision_digest = None, b""
            self._rows.clear()

    def add_decision(self, decision: Manifest) -> None:
        self._decision, self._decision_digest = decision, compute_digest(Tag.DECISION, decision)

    def add_sum(self, job: jobs.SumInputs) -> None:
        self._summed[job.slices] = job.statements

    def add_rows(self, job: jobs.ComputePartition, rows: bytes, now: float) -> None:
        self._rows[job.decision_digest, job.slices], self._last_result_time = rows, now

    def add_model(self, job: jobs.DescribeModel, model: StoredModel) -> None:
        self._model = model, job.hashes

    @property
    def is_decided(self) -> bool:
        """Whether the ledger has a decision, and it is the one that this machine works on."""
        link = self.view.state.decision
        return link is not None and link.digest == self._decision_digest

    @property
    def _has_model(self) -> bool:
        view, decision = self.view, self._decision
        return decision is not None and is_model_due(view.round, view.round_config, decision.inputs)

    @property
    def _manifest(self) -> Manifest | None:
        if self._decision is None or not self.is_decided or (self._has_model and self._model is None):
            return None
        return replace(self._decision, model=self._model[0] if self._model else None)

    def get_published_rows(self, slices: range) -> bytes | None:
        """Return this machine's rows of the decided model. Only then may it send those slices' chunks."""
        return self._rows.get((self._decision_digest, slices)) if self.is_decided else None

    def _sign(self, tag: Tag, value: object) -> bytes:
        key = tag, encode(value)
        if key not in self._signatures:
            self._signatures[key] = self._key.sign(tag, self.view.genesis.consortium_id, value)
        return self._signatures[key]

    def _list_needed_members(self) -> tuple[str, ...]:
        if self._decision and self.is_decided:
            return tuple(item.member for item in self._decision.inputs)
        return self.view.members

    def _report_partitions(self) -> dict[range, PartitionReport]:
        view, reports = self.view, {}
        failures = (
            self.inputs.list_failures(view.members) if view.is_closed and not view.state.decision else {}
        )
        for slices in (partition.slices for partition in view.own_partitions):
            measurements = self.inputs.list_measurements(slices, view.members)
            unreadable = {
                member: self._sign(Tag.EXCLUSION, (view.round.round_id, member)) if is_timed_out else None
                for (member, failed_slices), is_timed_out in failures.items()
                if failed_slices == slices
            }
            attestation = None
            if rows := self.get_published_rows(slices):
                attestation = PartitionAttestation(
                    rows, self._sign(Tag.PARTITION, view.create_claim(slices, rows))
                )
            complete = measurements if len(measurements) == len(view.members) else {}
            reports[slices] = PartitionReport(slices.start, slices.stop, complete, unreadable, attestation)
        return reports

    def _create_report(
        self, receiver: Machine, partition_reports: dict[range, PartitionReport]
    ) -> RoundReport:
        view = self.view
        partitions = tuple(partition_reports[item.slices] for item in view.audiences[receiver])
        report = RoundReport(view.round.round_id, view.machine.machine_index, partitions)
        if self._decision and receiver in view.first_committee and view.machine in view.first_committee:
            report = replace(report, decision_signature=self._sign(Tag.DECISION, self._decision))
            if manifest := self._manifest:
                report = replace(
                    report, signed_manifest=SignedManifest(manifest, self._sign(Tag.ATTESTATION, manifest))
                )
        return report

    def _exchange_reports(self, now: float) -> Iterator[tuple[Machine, RoundReport]]:
        """Enter the own report on the board, and yield those that a peer lacks."""
        view, board, partition_reports = self.view, self.board, self._report_partitions()
        board.add_report(view.machine, self._create_report(view.machine, partition_reports))
        if self._decision is None and (decision := board.derive_decision()):
            self.add_decision(decision)
            board.add_report(view.machine, self._create_report(view.machine, partition_reports))
        for receiver in view.audiences:
            report, sent = self._create_report(receiver, partition_reports), self._sent.get(receiver)
            if receiver != view.machine and (
                sent is None or sent[1] != report or now >= sent[0] + RESEND_SECONDS
            ):
                self._sent[receiver] = now, report
                yield receiver, report

    def _needs_measurements(self, partition: Partition) -> bool:
        tally = self.board.get_tally(partition)
        if partition.slices in self._stalled or not self.view.is_final:
            return True
        return tally.rows is None and (tally.measurements is None or partition.slices in self._overdue)

    def _list_read_jobs(self, now: float) -> Iterator[jobs.Job]:
        view, members = self.view, self._list_needed_members()
        yield from (jobs.LocateInput(member) for member in members if not self.inputs.is_certified(member))
        demands = [
            Demand(
                item.slices,
                view.get_standby_rank(item),
                self.board.get_tally(item).disputed_inputs if view.is_closed else (),
            )
            for item in view.own_partitions
            if self._needs_measurements(item)
        ]
        yield from self.inputs.select_reads(demands, set(members), not view.is_closed, now)

    def _create_sum_job(self, slices: range) -> jobs.SumInputs | None:
        """Leave out each input that this partition's norms would clip, to save subtracting it again."""
        view = self.view
        measurements = self.inputs.list_measurements(slices, view.members)
        norms = {
            member: assess_input([item]).norm for member, item in measurements.items() if not item.verdict
        }
        factors = compute_clip_factors(view.round_config.rule, list(norms.values()))
        statements = tuple(
            self.inputs.get_statement(member)
            for member, factor in zip(norms, factors, strict=True)
            if factor == 1
        )
        return jobs.SumInputs(slices, statements) if statements != self._summed.get(slices, ()) else None

    def _create_compute_job(self, partition: Partition) -> jobs.ComputePartition | None:
        """Return the job if this machine is to attest the partition, and has every valid input."""
        view = self.view
        decision = self._decision
        slices = partition.slices
        tally = self.board.get_tally(partition)
        if decision is None or not self._has_model or (self._decision_digest, slices) in self._rows:
            return None
        members = [item.member for item in decision.inputs]
        measurements = self.inputs.list_measurements(slices, members)
        if len(measurements) < len(members) or any(item.verdict for item in measurements.values()):
            return None
        predecessors = partition.committee[: partition.committee.index(view.machine)]
        ready_count = sum(
            tally.measurements_by_sender.get(item.organization) == tally.measurements for item in predecessors
        )
        if (
            tally.measurements
            and slices not in self._stalled
            and ready_count >= view.threshold
            and (tally.rows or slices not in self._overdue)
        ):
            return None
        statements = tuple(map(self.inputs.get_statement, members))
        return jobs.ComputePartition(slices, self._decision_digest, decision, statements)

    def _detect_overdue_partitions(self, now: float) -> None:
        if self._decision_time is None:
            self._decision_time = now
        own_seconds = max(self._last_result_time - self._decision_time, 0.0)
        is_timed_out = now > self._decision_time + 2 * own_seconds + ATTESTATION_SLACK_SECONDS and not any(
            map(self._create_compute_job, self.view.own_partitions)
        )
        for partition in self.view.own_partitions:
            if is_timed_out or self.board.get_tally(partition).has_conflict:
                self._overdue.add(partition.slices)

    def _detect_stalled_partitions(self, now: float) -> None:
        """Nothing restarts the timeout, because false reports can start and cancel work at any time."""
        timeout = STALL_SECONDS + self.view.model_header.length / STALL_BYTES_PER_SECOND
        for partition in self.view.own_partitions:
            tally = self.board.get_tally(partition)
            if tally.measurements or tally.rows:
                self._agreement_times.setdefault(partition.slices, now)
        self._stalled = {slices for slices, start in self._agreement_times.items() if now > start + timeout}

    def _list_arithmetic_jobs(self) -> Iterator[jobs.Job | None]:
        view = self.view
        for partition in view.own_partitions:
            if self._decision:
                yield self._create_compute_job(partition)
            elif view.round_config.rule != "trimmed_mean":
                yield self._create_sum_job(partition.slices)

    def _list_decision_jobs(self) -> Iterator[jobs.Job]:
        view = self.view
        for partition in view.own_partitions:
            yield from (
                jobs.SubmitRecord(item.member, item) for item in self.board.iterate_exclusions(partition)
            )
        if self._decision and (record := self.board.create_decision_record(self._decision)):
            yield jobs.SubmitRecord(self._decision_digest, record)

    def _list_model_jobs(self) -> Iterator[jobs.Job]:
        if manifest := self._manifest:
            if attested := self.board.create_attested_manifest(manifest):
                self.model_table = ModelTable(attested, self._model[1] if self._model else b"")
                yield jobs.CertifyModel(self.model_table)
        elif hashes := self.board.assemble_table():
            yield jobs.DescribeModel(hashes)

    def poll(self, now: float) -> Effects:
        view = self.view
        if not view.own_partitions:
            return Effects([], [])
        reports = list(self._exchange_reports(now)) if view.is_final else []
        required: list[jobs.Job] = []
        if view.is_closed:
            self._detect_stalled_partitions(now)
        if self.is_decided:
            self._detect_overdue_partitions(now)
            if view.machine in view.first_committee:
                required += self._list_model_jobs()
        elif view.state.decision:
            # A machine whose own measurements gave another decision attests nothing.
            if self._decision is None:
                required.append(jobs.FetchDecision(view.state.decision.ledger_index))
        elif view.is_closed:
            required += self._list_decision_jobs()
        work = [job for job in (*self._list_arithmetic_jobs(), *self._list_read_jobs(now)) if job]
        return Effects(required + work, reports)

    def iterate_evidence(self) -> Iterator[Record]:
        """Yield the proofs of wrong attestations. The ledger takes all of them once the round has ended."""
        for partition in self.view.partitions:
            yield from self.board.iterate_partition_evidence(partition)
        if manifest := self._manifest:
            yield from self.board.iterate_manifest_evidence(manifest)
