"""The state machine of one round on one aggregator machine (journal/176).

| Step | Who | Until |
| --- | --- | --- |
| Read and measure | A partition's active machines; standbys as `standbys` says | The threshold agrees |
| Project, if masked | The active machines; standbys after a conflict or timeout | The threshold agrees |
| Sign the decision | The first committee | The ledger has a decision |
| Fetch the seeds, if masked | Every machine | It has all of them |
| Compute and attest | The first that have measured; all after a conflict or timeout | The threshold agrees |
| Sign the manifest or a failure, and certify | The first committee | The round ends |

Safety rests on one rule: rows, chunks and manifests leave the machine only for the decision on the ledger.
A tally only postpones work, because its reports may have reached no other machine, or name chunks that nobody
serves. In an overdue partition, each machine forwards the threshold's signatures or computes the rows itself.
The same holds for its measurements. The whole committee measures and computes a stalled partition.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from fedvault.aggregation.outcome import is_model_due
from fedvault.aggregation.partitions import (
    Machine,
    Partition,
    compute_committee_size,
    compute_overdue_seconds,
)
from fedvault.coordination import jobs
from fedvault.coordination.board import ReportBoard
from fedvault.coordination.inputs import InputTable, compute_reading_limit
from fedvault.coordination.outbox import Outbox
from fedvault.coordination.previews import PreviewStore
from fedvault.coordination.resignations import RESIGNED_ROUND_COUNT, Resignations
from fedvault.coordination.slowness import SlownessDetector
from fedvault.coordination.standbys import StandbyPolicy, compute_takeover_seconds, is_catching_up
from fedvault.coordination.sums import RunningSum
from fedvault.coordination.timers import Timers
from fedvault.coordination.unmasking import Unmasking
from fedvault.coordination.view import RoundView
from fedvault.formats.aggregator_requests import (
    PartitionAttestation,
    PartitionReport,
    RoundReport,
    SignedFailure,
    SignedManifest,
)
from fedvault.formats.encoding import Tag, compute_digest, encode
from fedvault.formats.genesis import Genesis
from fedvault.formats.model_requests import ModelTable
from fedvault.formats.records import Record
from fedvault.formats.round_records import FailureReason
from fedvault.formats.signatures import SigningKey
from fedvault.formats.statements import (
    ApprovedManifest,
    AttestedManifest,
    Manifest,
    MemberSignature,
    PublishedManifest,
    StoredModel,
)
from fedvault.ledger.executor import ChainHead
from fedvault.ledger.training.rounds import create_exclusion_claim

# An attestation is overdue this long after twice the time that this machine needed for its own.
ATTESTATION_SLACK_SECONDS = 0.5
# A partition is stalled this long, plus the model's transfer time, after the first agreement on its rows.
STALL_SECONDS, STALL_BYTES_PER_SECOND = 2.0, 12_500_000


def _compute_stall_timeout(view: RoundView) -> float:
    """With many trainers, their downloads fill the links over which the holders get the model."""
    config, length = view.config, view.model_header.length
    relay_mbit = sum(
        config.link_rates[item.name] for item in config.active_members.values() if item.storage_nodes
    )
    distribution_seconds = len(config.trainers) * length * 8 / 10**6 / max(relay_mbit, 1)
    return STALL_SECONDS + max(length / STALL_BYTES_PER_SECOND, 2 * distribution_seconds)


class Effects(NamedTuple):
    """All jobs that must be running now, the reports to send once, and the latest time of the next poll."""

    jobs: list[jobs.Job]
    reports: list[tuple[Machine, RoundReport]]
    deadline: float


class Coordinator:
    """One round's state. The driver polls after each head, report and result, and at the deadline."""

    def __init__(
        self,
        genesis: Genesis,
        key: SigningKey,
        machine: Machine,
        head: ChainHead,
        resignations: Resignations | None = None,
    ) -> None:
        self._key, self._resignations = key, resignations or Resignations()
        self.view = RoundView(
            genesis, machine, head, self._resignations.list_machines(head.state.round.number)
        )
        self.inputs = InputTable(self.view.slice_bytes, compute_reading_limit(self.view.round_config))
        self.board, self._outbox = ReportBoard(self.view), Outbox()
        self._standbys, self._slowness, self._previews = StandbyPolicy(), SlownessDetector(), PreviewStore()
        # The ledger's decision or, before there is one, the candidate for the current inputs.
        self._decision: Manifest | None = None
        self._decision_digest, self._has_model = b"", False
        self._decision_time: float | None = None
        self._last_result_time = 0.0
        self._sums: dict[range, RunningSum] = {}
        self._measurements: dict[range, PartitionAttestation] = {}
        self._compute_jobs: dict[range, jobs.ComputePartition | None] = {}
        self._rows: dict[tuple[bytes, range], bytes] = {}
        self._overdue: set[range] = set()
        self._stall_times: dict[range, float] = {}
        self._stalled: set[range] = set()
        self._model: tuple[StoredModel, bytes] | None = None
        self._substitute_count = 0
        self._signatures: dict[tuple[Tag, bytes], bytes] = {}
        self.model_table: ModelTable | None = None
        self.unmasking: Unmasking | None = None
        self._require_inputs()

    def _require_inputs(self) -> None:
        decision, members = self._decision, self.view.members
        if decision and self.is_decided:
            members = tuple(item.member for item in decision.inputs)
        self.inputs.set_members(members, not self.view.is_closed)

    def set_head(self, head: ChainHead) -> None:
        previous, resigned = self.view, self._resignations.list_machines(head.state.round.number)
        self.view = RoundView(previous.genesis, previous.machine, head, resigned)
        self.board.set_view(self.view)
        inputs, previous_inputs = (
            (item.members, item.round.unreadable_members) for item in (self.view, previous)
        )
        if inputs != previous_inputs:
            self._decision, self._decision_digest, self.unmasking = None, b"", None
            for results in (self._measurements, self._compute_jobs, self._rows):
                results.clear()
        self._require_inputs()

    def add_report(self, sender: Machine, report: RoundReport) -> None:
        if self.view.is_masked:
            report = self._previews.restore_report(self.view, sender, report)
        self.board.add_report(sender, report)
        if sender in self.view.machines and sender != self.view.machine:
            self._resignations.add_report(sender, self.view.round.number, report.last_resigned_round)
        if sender in self.view.neighbors and sender != self.view.machine:
            if report.measured_count < self._standbys.get_count(sender):
                self._outbox.observe_restart(sender)
            self._standbys.add_count(sender, report.measured_count)

    def add_decision(self, decision: Manifest) -> None:
        self._decision, self._decision_digest = decision, compute_digest(Tag.DECISION, decision)
        self._has_model = is_model_due(self.view.round, self.view.round_config, decision.inputs)
        self._compute_jobs.clear()
        self._require_inputs()

    def add_sum(self, job: jobs.SumInputs) -> None:
        if (running_sum := self._sums[job.slices]).job == job:
            running_sum.job = None

    def add_rows(self, job: jobs.ComputePartition, rows: bytes, now: float) -> None:
        self._rows[job.decision_digest, job.slices], self._last_result_time = rows, now

    def add_model(self, job: jobs.DescribeModel, model: StoredModel) -> None:
        self._model = model, job.hashes

    def approve_holders(self, holders: Sequence[int]) -> None:
        """Let any publisher use the substitutes up to the last one that this machine's own `holders` need."""
        self._substitute_count = max(
            self._substitute_count, self.view.model_holders.count_substitutes(holders)
        )

    def publish_manifest(
        self, attested: AttestedManifest, holders: Sequence[int]
    ) -> PublishedManifest | None:
        """Return the manifest for a ModelRecord with `holders`, or None while those lack approvals."""
        assert attested.manifest.model
        signature = self._sign(Tag.MODEL_HOLDERS, (attested.manifest.model.blob, holders))
        publisher = MemberSignature(self.view.machine.organization, signature)
        fields = attested.manifest, attested.attestations, publisher
        if not (count := self.view.model_holders.count_substitutes(holders)):
            return PublishedManifest(*fields)
        approvals = self.board.collect_holder_approvals(count)
        return ApprovedManifest(*fields, approvals) if approvals else None

    @property
    def is_decided(self) -> bool:
        """Whether the ledger has a decision, and it is the one that this machine works on."""
        link = self.view.state.decision
        return link is not None and link.digest == self._decision_digest

    @property
    def seeds(self) -> bytes | None:
        """The ReleasedSeeds of a masked round's decision, once this machine has them."""
        return self.unmasking.seeds if self.unmasking else None

    @property
    def _awaits_seeds(self) -> bool:
        return self.view.is_masked and self.seeds is None and (self._has_model or not self.is_decided)

    @property
    def _failure(self) -> FailureReason | None:
        return self.unmasking.find_failure(self.board) if self.unmasking else None

    def _observe_unmasking(self, timers: Timers) -> None:
        if self.unmasking is None and self._decision and self._awaits_seeds:
            members = [item.member for item in self._decision.inputs]
            if maskings := self.inputs.find_maskings(members):
                self.unmasking = Unmasking(self.view.mask_parameters, maskings, timers.now)
        if self.unmasking:
            self.unmasking.observe_time(timers)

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

    def _sign_measurements(self, slices: range) -> PartitionAttestation | None:
        """A decided round may lack those of its excluded inputs."""
        view = self.view
        if not (slices in self._measurements or self.is_decided) and self.inputs.is_complete(slices):
            rows = view.encode_measurements(self.inputs.get_partition(slices).measurements)
            signature = self._sign(Tag.MEASUREMENTS, view.create_measurement_claim(slices, rows))
            self._measurements[slices] = PartitionAttestation(rows, signature)
        return self._measurements.get(slices)

    def _report_partition(self, partition: Partition, failures: list[tuple[str, range]]) -> PartitionReport:
        view, slices, tally = self.view, partition.slices, self.board.get_tally(partition)
        unreadable = {
            member: self._sign(Tag.EXCLUSION, create_exclusion_claim(view.state, member))
            for member, failed_slices in failures
            if failed_slices == slices
        }
        measurements, attestation = self._sign_measurements(slices), None
        if rows := self.get_published_rows(slices):
            attestation = PartitionAttestation(
                rows, self._sign(Tag.PARTITION, view.create_claim(slices, rows))
            )
        is_withheld = self._standbys.is_timed_out and not (measurements or view.state.decision)
        return PartitionReport(
            slices.start,
            slices.stop,
            measurements,
            unreadable,
            attestation,
            tally.model.proof if slices in self._overdue else None,
            tally.measurements.proof if is_withheld else None,
        )

    def _create_report(self, failures: list[tuple[str, range]]) -> RoundReport:
        """Return the report of all own partitions, after entering it on the board."""
        view = self.view
        report = RoundReport(
            view.round.round_id,
            view.machine.machine_index,
            tuple(self._report_partition(item, failures) for item in view.own_partitions if view.is_final),
            measured_count=self._standbys.get_reported_count(view),
            last_resigned_round=self._resignations.last_rounds[view.machine]
            if view.machine in view.resigned
            else 0,
            lacks_seeds=self.unmasking is not None and self.unmasking.is_timed_out,
        )
        if self._decision and view.is_final and view.machine in view.first_committee:
            report = replace(report, decision_signature=self._sign(Tag.DECISION, self._decision))
            if manifest := self._manifest:
                signed = SignedManifest(manifest, self._sign(Tag.ATTESTATION, manifest))
                approvals = tuple(
                    self._sign(Tag.SUBSTITUTE_HOLDERS, (view.round.round_id, count))
                    for count in range(1, self._substitute_count + 1)
                )
                report = replace(report, signed_manifest=signed, holder_approvals=approvals)
            if reason := self._failure:
                signature = self._sign(Tag.ROUND_FAILURE, view.create_failure_claim(reason))
                report = replace(report, signed_failure=SignedFailure(reason, signature))
        self.board.add_report(view.machine, report)
        return report

    def _needs_measurements(self, partition: Partition) -> bool:
        if not self.inputs.get_partition(partition.slices).missing:
            return not self.view.is_final
        if partition.slices in self._stalled or not self.view.is_final:
            return True
        tally = self.board.get_tally(partition)
        if partition.slices in self._overdue:
            return tally.model.proof is None
        if is_catching_up(self.view, self.inputs, partition) and not tally.model.rows:
            return True
        return not (self.view.state.decision and tally.model.rows) and tally.measurements.proof is None

    def _list_read_jobs(self, pending: list[Partition], timers: Timers) -> Iterator[jobs.Job]:
        yield from map(jobs.LocateInput, self.inputs.list_unlocated())
        urgent = self._overdue | self._stalled
        demands = (
            self._standbys.create_demand(self.view, self.inputs, item, item.slices in urgent, timers)
            for item in pending
        )
        yield from self.inputs.select_reads([item for item in demands if item], timers)

    def _needs_projections(self, partition: Partition, timers: Timers) -> bool:
        """A projection costs more than its read, so a standby with a backlog waits until it is needed."""
        view = self.view
        if view.state.decision or not self.inputs.get_partition(partition.slices).unprojected:
            return False
        demand = self._standbys.create_demand(view, self.inputs, partition, False, timers)
        if demand and (not demand.standby_rank or is_catching_up(view, self.inputs, partition)):
            return True
        if not view.is_final:
            return False
        agreement = self.board.get_tally(partition).measurements
        return (self._standbys.is_timed_out or agreement.has_conflict) and agreement.proof is None

    def _list_projection_jobs(self, timers: Timers) -> list[jobs.ProjectInput]:
        partitions = self.view.ranked_partitions
        return self.inputs.select_projections(
            item.slices for item in partitions if self._needs_projections(item, timers)
        )

    def _create_compute_job(self, slices: range, decision: Manifest) -> jobs.ComputePartition | None:
        members, partition = [item.member for item in decision.inputs], self.inputs.get_partition(slices)
        if not all(
            member in partition.measurements and not partition.measurements[member].verdict
            for member in members
        ):
            return None
        statements = tuple(map(self.inputs.get_statement, members))
        return jobs.ComputePartition(slices, self._decision_digest, decision, statements, self.seeds)

    def _select_compute_job(self, partition: Partition) -> jobs.ComputePartition | None:
        """Return the job if this machine is to attest the partition, and has every valid input.

        A masked round is computed only after its decision. So one more machine computes it, and the slowest
        delays nobody.
        """
        view, decision, slices = self.view, self._decision, partition.slices
        if decision is None or not self._has_model or (self._decision_digest, slices) in self._rows:
            return None
        if self._awaits_seeds or self.inputs.get_partition(slices).missing:
            return None
        tally, predecessors = (
            self.board.get_tally(partition),
            partition.committee[: partition.committee.index(view.machine)],
        )
        if (
            view.members
            and tally.measurements.count_attesters(predecessors) >= view.threshold + view.is_masked
            and slices not in self._stalled
            and (slices not in self._overdue or tally.model.proof)
        ):
            return None
        if slices not in self._compute_jobs:
            self._compute_jobs[slices] = self._create_compute_job(slices, decision)
        return self._compute_jobs[slices]

    def _is_attestation_overdue(self, timers: Timers) -> bool:
        """The first call marks the time from which this machine could compute.

        A resigned machine has no time of its own, and would fill its link during its member's download. It
        waits as if it had read a partition.
        """
        if self._decision_time is None:
            self._decision_time = timers.now
        own_seconds = max(self._last_result_time - self._decision_time, 0.0)
        if (view := self.view).machine in view.resigned:
            own_seconds = max(
                compute_takeover_seconds(view, self.inputs, item) for item in view.own_partitions
            )
        return not any(map(self._select_compute_job, self.view.own_partitions)) and timers.has_reached(
            self._decision_time + 2 * own_seconds + ATTESTATION_SLACK_SECONDS
        )

    def _detect_overdue_partitions(self, timers: Timers) -> None:
        is_timed_out = not self._awaits_seeds and self._is_attestation_overdue(timers)
        for partition in self.view.own_partitions:
            if is_timed_out or self.board.get_tally(partition).model.has_conflict:
                self._overdue.add(partition.slices)

    def _detect_stalled_partitions(self, timers: Timers) -> None:
        """Nothing restarts the timeout, because false reports can start and cancel work at any time.

        A round adds machines to every committee, whichever one it waits for, so those have a longer timeout.
        """
        view = self.view
        for partition in view.own_partitions:
            if partition.slices not in self._stall_times and self.board.get_tally(partition).model.rows:
                is_added = partition.committee.index(view.machine) >= compute_committee_size(view.threshold)
                added_seconds = compute_overdue_seconds(view.genesis, view.config) if is_added else 0.0
                self._stall_times[partition.slices] = (
                    timers.now + _compute_stall_timeout(view) + added_seconds
                )
        self._stalled = {slices for slices, time in self._stall_times.items() if timers.has_reached(time)}

    def _list_arithmetic_jobs(self) -> Iterator[jobs.Job | None]:
        view = self.view
        if view.is_final and self._awaits_seeds:
            yield jobs.FetchSeeds()
        # The workers take their jobs in order, so the active partitions come first.
        for partition in view.ranked_partitions if view.is_masked else view.own_partitions:
            if self._decision and not self._awaits_seeds:
                yield self._select_compute_job(partition)
            elif not view.is_masked and view.round_config.rule != "trimmed_mean":
                if partition.slices not in self._sums:
                    self._sums[partition.slices] = RunningSum(partition.slices)
                yield self._sums[partition.slices].select_job(self.inputs, view.round_config)

    def _list_exclusion_jobs(self) -> Iterator[jobs.Job]:
        for partition in self.view.own_partitions:
            for record in self.board.iterate_exclusions(partition):
                yield jobs.SubmitRecord((record.member, self.view.state.decision), record)

    def _list_decision_jobs(self) -> Iterator[jobs.Job]:
        yield from self._list_exclusion_jobs()
        if self._decision and (record := self.board.create_decision_record(self._decision)):
            yield jobs.SubmitRecord(self._decision_digest, record)

    def _is_sum_within_limit(self) -> bool:
        """Every partition must have agreed rows. Only a described model gets this machine's signature."""
        if self.unmasking is None:
            return not self.view.is_masked
        return not self.unmasking.is_sum_oversized(self.board)

    def _list_model_jobs(self) -> Iterator[jobs.Job]:
        if (reason := self._failure) and (record := self.board.create_failure_record(reason)):
            yield jobs.SubmitRecord(reason, record)
        if manifest := self._manifest:
            if attested := self.board.create_attested_manifest(manifest):
                self.model_table = ModelTable(attested, self._model[1] if self._model else b"")
                if not self._awaits_seeds:
                    yield jobs.CertifyModel(self.model_table)
        elif (hashes := self.board.assemble_table()) and self._is_sum_within_limit():
            yield jobs.DescribeModel(hashes)

    def _has_slow_computation(self, timers: Timers) -> bool:
        if not self.view.is_masked or self._rows or not any(self._compute_jobs.values()):
            return False
        tallies = map(self.board.get_tally, self.view.own_partitions)
        attesters = {name for tally in tallies for name in tally.model.attestations}
        return self._slowness.has_slow_computation(self.view, attesters, timers)

    def _apply_resignations(self, timers: Timers) -> None:
        view = self.view
        if view.is_masked and view.own_partitions:
            gains = self._standbys.list_gains(view)
            if self._slowness.has_slow_reads(view, gains, timers) or self._has_slow_computation(timers):
                self._resignations.last_rounds[view.machine] = view.round.number + RESIGNED_ROUND_COUNT
            if self._resignations.list_machines(view.round.number) != view.resigned:
                self.set_head(view.head)

    def poll(self, now: float) -> Effects:
        self._apply_resignations(timers := Timers(now))
        view = self.view
        if not view.own_partitions:
            return Effects([], [], timers.deadline)
        failures = self.inputs.list_lost(now) if self.is_decided else []
        if view.is_closed and not view.state.decision:
            failures = self.inputs.list_unreadable(now)
        if view.is_final:
            self._create_report(failures)
            self._standbys.attesters = self.board.find_attesters()
            if self._decision is None and (decision := self.board.derive_decision(self.inputs)):
                self.add_decision(decision)
        if self.is_decided:
            self._observe_unmasking(timers)
            self._detect_stalled_partitions(timers)
            self._detect_overdue_partitions(timers)
        pending = [item for item in view.own_partitions if self._needs_measurements(item)]
        self._standbys.observe_progress(view, self.inputs, pending, timers)
        reports = self._outbox.select_reports(view, self._create_report(failures), self.inputs, timers)
        required: list[jobs.Job] = []
        if self.is_decided:
            required += self._list_exclusion_jobs()
            if view.machine in view.first_committee:
                required += self._list_model_jobs()
        elif view.state.decision:
            # A machine whose own measurements gave another decision attests nothing.
            if self._decision is None:
                required.append(jobs.FetchDecision(view.state.decision.ledger_index))
        elif view.is_closed:
            required += self._list_decision_jobs()
        required += self._list_projection_jobs(timers)
        work = [job for job in (*self._list_arithmetic_jobs(), *self._list_read_jobs(pending, timers)) if job]
        # This marks the start of the first computation.
        self._has_slow_computation(timers)
        return Effects(required + work, reports, timers.deadline)

    def iterate_evidence(self) -> Iterator[Record]:
        """Yield the proofs of wrong attestations. The ledger takes all of them once the round has ended."""
        for partition in self.view.partitions:
            yield from self.board.iterate_partition_evidence(partition)
        if manifest := self._manifest:
            yield from self.board.iterate_manifest_evidence(manifest)
