"""Plausible messages of an aggregator or a model's reader, between a round's close and its end."""

from blake3 import blake3
from msgspec.structs import replace

from fedvault.aggregation.partitions import Machine, plan_partitions
from fedvault.formats import aggregator_requests as reports
from fedvault.formats import model_requests, requests, round_records, statements
from fedvault.formats.encoding import decode, decode_typed, encode
from fedvault.shards.geometry import Geometry
from tests.adversary.mutation import UNSIGNED, HashableDict


class RoundTemplates:
    """More `Templates`. `replies` has the honest servers' replies, which supply their signatures."""

    def __init__(self, view, mutator, replies):
        self._view, self._mutator, self._replies = view, mutator, replies
        self._generator, self._choice = mutator.generator, mutator.generator.choice
        self._own_signature = statements.MemberSignature(view.name, UNSIGNED)

    def _list_partitions(self):
        view, state = self._view, self._view.state
        return plan_partitions(view.genesis, view.config, state.absent_aggregators, state.overdue_count)

    def _build_decision(self):
        round_state, config = self._view.state.round, self._view.ledger.head.round_config
        members, unreadable = config.members_by_name, round_state.unreadable_members
        inputs = tuple(
            statements.ManifestInput(entry.member, entry.fingerprint, members[entry.member].weight, 1.0)
            for entry in round_state.get_input_set()
            if entry.member not in unreadable
        )
        excluded = tuple(statements.Exclusion(member, "unreadable") for member in unreadable)
        parent = round_state.parent.fingerprint
        return statements.Manifest(round_state.number, parent, config.rule, inputs, excluded, None)

    def create_decision(self) -> round_records.DecisionRecord:
        """Add the member's signature to the round's observed decision, or sign one alone."""
        record = self._mutator.sample_corpus(round_records.DecisionRecord)
        if record is None or record.round_id != self._view.state.round.number:
            record = round_records.DecisionRecord(self._build_decision(), ())
        signatures = {item.member: item for item in (*record.signatures, self._own_signature)}
        return replace(record, signatures=tuple(signatures[member] for member in sorted(signatures)))

    def create_absence_report(self) -> requests.ReportAbsence:
        """The validators vote for the member's own absence while an edit has moved its aggregator."""
        view = self._view
        return requests.ReportAbsence(
            view.state.round.number, self._choice((view.name, *view.config.aggregators))
        )

    def create_absence(self) -> round_records.AbsenceRecord:
        report, signatures = self.create_absence_report(), {}
        for _, request, reply in self._replies[requests.ReportAbsence]:
            vote = decode_typed(reply, requests.AbsenceVote | None)
            if vote and request.round_number == report.round_number:
                report = request
                signatures.setdefault(request, {})[vote.validator_index] = vote.signature
        votes = statements.ValidatorSignatures.from_mapping(signatures.get(report, {}))
        return round_records.AbsenceRecord(report.round_number, report.member, votes)

    def create_overdue_report(self) -> requests.ReportOverdue:
        return requests.ReportOverdue(self._view.state.round.number, self._view.state.overdue_count + 1)

    def create_overdue(self) -> round_records.OverdueRecord:
        report = self.create_overdue_report()
        return round_records.OverdueRecord(
            report.round_id, report.count, statements.ValidatorSignatures((), ())
        )

    def create_partition_evidence(self) -> round_records.PartitionEvidenceRecord:
        """Only the evidence against the member's wrong reports discloses other aggregators' witnesses."""
        wrong_hash, own = self._generator.randbytes(32), self._own_signature
        if observed := self._mutator.sample_corpus(round_records.PartitionEvidenceRecord):
            return replace(
                observed, wrong_hash=wrong_hash, attestation=self._choice((own, *observed.witnesses))
            )
        slices = self._choice(self._list_partitions()).slices
        claim = self._view.create_partition_claim(slices.start, slices.stop, b"")
        return round_records.PartitionEvidenceRecord(claim, (own,), wrong_hash, own)

    def _build_partition_report(self, slices):
        """The encoded measurements are one slot, so they are mutated here."""
        view, choice, attestation = self._view, self._choice, None
        members = [entry.member for entry in view.state.round.get_input_set()]
        valid = reports.InputMeasurement(None, (self._generator.random(),))
        values = [choice((valid, self._mutator.mutate_struct(valid))) for _ in members]
        measurements = reports.PartitionAttestation(
            blake3(encode(members)).digest() + encode(values), UNSIGNED
        )
        unreadable = dict.fromkeys(members[: choice((0, 0, 1, None))], UNSIGNED)
        if view.state.decision or choice((False, True)):
            rows = self._generator.randbytes(len(slices) * Geometry(view.model_header).row_bytes)
            attestation = reports.PartitionAttestation(rows, UNSIGNED)
        return reports.PartitionReport(
            slices.start, slices.stop, measurements, HashableDict(unreadable), attestation
        )

    def create_round_report(self) -> reports.RoundReport:
        machine, table = Machine(self._view.name, 0), self._find_model_table()
        own_slices = [item.slices for item in self._list_partitions() if machine in item.committee]
        manifest = table.attested.manifest if table else self._build_decision()
        return reports.RoundReport(
            self._view.state.round.number,
            machine.machine_index,
            tuple(map(self._build_partition_report, own_slices)),
            UNSIGNED,
            reports.SignedManifest(self._choice((self.create_decision().decision, manifest)), UNSIGNED),
        )

    def _find_model_table(self):
        replies = reversed(self._replies[model_requests.GetModelTable])
        tables = (decode(reply[2], model_requests.ModelTable | None) for reply in replies)
        return next(filter(None, tables), None)

    def _select_model_round(self):
        """An aggregator serves the models of the current round and of the one before it."""
        return self._view.state.round.number - self._choice((0, 1))

    def _select_shard_index(self):
        return self._generator.randrange(self._view.model_header.code.shard_count)

    def create_table_request(self) -> model_requests.GetModelTable:
        return model_requests.GetModelTable(self._select_model_round())

    def create_slice_read(self) -> model_requests.ReadModelSlice:
        slice_index = self._generator.randrange(self._view.genesis.model_shape.slice_count)
        return model_requests.ReadModelSlice(self._select_model_round(), slice_index)

    def create_delta_read(self) -> model_requests.ReadModelDelta:
        read = self.create_slice_read()
        return model_requests.ReadModelDelta(read.round_id, read.slice_index, is_probe=True)

    def create_shard_read(self) -> model_requests.ReadModelShard:
        slices, shard_index = self._choice(self._list_partitions()).slices, self._select_shard_index()
        return model_requests.ReadModelShard(
            self._select_model_round(), shard_index, slices.start, slices.stop, self._own_signature
        )

    def create_initial_model_part(self) -> model_requests.StoreInitialModel:
        digests = self._generator.randbytes(32), self._view.genesis.model_fingerprint
        return model_requests.StoreInitialModel(*digests, self._choice((0, 1)))

    def create_tick(self) -> round_records.TickRecord:
        return round_records.TickRecord(self._view.state.period, statements.ValidatorSignatures((), ()))

    def create_shard_pull(self) -> model_requests.PullModelShard:
        if table := self._find_model_table():
            return model_requests.PullModelShard(table, self._select_shard_index(), self._own_signature)
