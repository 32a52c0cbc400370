"""The latest report of each machine, the own one included, and the records that follow from them."""

from collections import defaultdict
from collections.abc import Iterator

from msgspec.structs import replace

from fedvault.aggregation.outcome import decide_outcome
from fedvault.aggregation.partitions import Machine, Partition
from fedvault.coordination.inputs import InputTable
from fedvault.coordination.measurements import assess_input, assess_masked_input
from fedvault.coordination.tally import Tally
from fedvault.coordination.view import RoundView
from fedvault.formats.aggregator_requests import PartitionReport, RoundReport, SignedFailure, SignedManifest
from fedvault.formats.encoding import Tag
from fedvault.formats.round_records import (
    AttestationEvidenceRecord,
    DecisionRecord,
    ExclusionRecord,
    FailureReason,
    FailureRecord,
    PartitionEvidenceRecord,
)
from fedvault.formats.signatures import is_signature_valid
from fedvault.formats.statements import AttestedManifest, Manifest, MemberSignature, MemberSignatures
from fedvault.ledger.training.rounds import create_exclusion_claim
from fedvault.masking.decision import decide_masked_round


class ReportBoard:
    """The reports of one round. It keeps only what their senders are entitled to report."""

    def __init__(self, view: RoundView) -> None:
        self._view = view
        self._partition_reports: defaultdict[range, dict[Machine, PartitionReport]] = defaultdict(dict)
        self._decision_signatures: dict[Machine, bytes | None] = {}
        self._manifests: dict[Machine, SignedManifest | None] = {}
        self._holder_approvals: dict[Machine, tuple[bytes, ...]] = {}
        self._failures: dict[Machine, SignedFailure | None] = {}
        self._lacks_seeds: dict[Machine, bool] = {}
        self._tallies: dict[range, Tally] = {}
        # Each aggregator's keys during the round: a signature stays evidence after its key is replaced.
        self._keys: defaultdict[str, set[bytes]] = defaultdict(set)
        self.set_view(view)

    def set_view(self, view: RoundView) -> None:
        self._view = view
        self._tallies.clear()
        for member, aggregator in view.config.active_aggregators.items():
            self._keys[member].add(aggregator.endpoint.public_key)

    def _has_signed(self, member: str, tag: Tag, value: object, signature: bytes) -> bool:
        consortium_id = self._view.genesis.consortium_id
        return any(
            is_signature_valid(key, tag, consortium_id, value, signature) for key in self._keys[member]
        )

    def add_report(self, sender: Machine, report: RoundReport) -> None:
        self._decision_signatures[sender] = report.decision_signature
        self._manifests[sender] = report.signed_manifest
        self._holder_approvals[sender] = report.holder_approvals
        self._failures[sender], self._lacks_seeds[sender] = report.signed_failure, report.lacks_seeds
        by_slices = {range(item.first_slice, item.end_slice): item for item in report.partitions}
        for partition in self._view.partitions:
            if sender not in partition.committee:
                continue
            reports, item = self._partition_reports[partition.slices], by_slices.get(partition.slices)
            previous = reports.pop(sender, None)
            if item and previous and not item.measurements:
                item = replace(item, measurements=previous.measurements)
            if item:
                reports[sender] = item
            if item != previous:
                self._tallies.pop(partition.slices, None)

    def get_tally(self, partition: Partition) -> Tally:
        view, slices = self._view, partition.slices
        if slices not in self._tallies:
            self._tallies[slices] = Tally(partition, view.threshold, view, self._partition_reports[slices])
        return self._tallies[slices]

    def find_attesters(self) -> set[str]:
        """Return the organizations with measurements of an own partition in which none conflict."""
        agreements = (self.get_tally(item).measurements for item in self._view.own_partitions)
        return {name for item in agreements if not item.has_conflict for name in item.attestations}

    def derive_decision(self, inputs: InputTable) -> Manifest | None:
        """Return the decision for the current inputs, once every partition has agreed measurements."""
        view = self._view
        rows = [self.get_tally(partition).measurements.rows or b"" for partition in view.partitions]
        if view.members and not all(rows):
            return None
        maskings = inputs.find_maskings(view.members) if view.is_masked else {}
        if maskings is None:
            return None
        by_partition = map(view.decode_measurements, rows) if view.members else ()
        parts = dict(zip(view.members, zip(*by_partition, strict=True), strict=True))
        if view.is_masked:
            verdicts = {member: assess_masked_input(parts[member], maskings[member]) for member in parts}
            return decide_masked_round(
                view.round, view.round_config, view.mask_parameters, maskings, verdicts
            )
        assessments = {member: assess_input(parts[member]) for member in parts}
        return decide_outcome(view.round, view.round_config, assessments).create_manifest(None)

    def _list_agreed_rows(self) -> list[tuple[bytes, int]]:
        rows = (self.get_tally(partition).model.rows for partition in self._view.partitions)
        return [self._view.decode_rows(item) for item in rows if item]

    def assemble_table(self) -> bytes | None:
        """Return the model's hash table, once every partition has agreed rows."""
        agreed = self._list_agreed_rows()
        return b"".join(rows for rows, _ in agreed) if len(agreed) == len(self._view.partitions) else None

    def add_square_sums(self) -> int:
        """Return the total of the partitions of a masked round that have agreed rows."""
        return sum(square_sum for _, square_sum in self._list_agreed_rows())

    def has_committee_without_seeds(self) -> bool:
        """Return whether the threshold of a partition without agreed rows has waited in vain for seeds."""
        return any(self._lacks_seeds.values()) and any(
            sum(self._lacks_seeds.get(machine, False) for machine in partition.committee)
            >= self._view.threshold
            and not self.get_tally(partition).model.rows
            for partition in self._view.partitions
        )

    def create_failure_record(self, reason: FailureReason) -> FailureRecord | None:
        view = self._view
        offered = {
            item.organization: signed.signature
            for item in view.first_committee
            if (signed := self._failures.get(item)) and signed.reason == reason
        }
        signatures = view.collect_signatures(Tag.ROUND_FAILURE, view.create_failure_claim(reason), offered)
        return FailureRecord(view.round.round_id, reason, signatures) if signatures else None

    def create_decision_record(self, decision: Manifest) -> DecisionRecord | None:
        offered = {
            item.organization: self._decision_signatures.get(item) for item in self._view.first_committee
        }
        signatures = self._view.collect_signatures(Tag.DECISION, decision, offered)
        return DecisionRecord(decision, signatures) if signatures else None

    def _list_manifests(self) -> dict[str, SignedManifest]:
        machines = self._view.first_committee
        return {item.organization: signed for item in machines if (signed := self._manifests.get(item))}

    def create_attested_manifest(self, manifest: Manifest) -> AttestedManifest | None:
        offered = {member: signed.signature for member, signed in self._list_manifests().items()}
        signatures = self._view.collect_signatures(Tag.ATTESTATION, manifest, offered)
        return AttestedManifest(manifest, signatures) if signatures else None

    def collect_holder_approvals(self, substitute_count: int) -> MemberSignatures | None:
        view = self._view
        offered = {
            item.organization: signatures[substitute_count - 1]
            for item in view.first_committee
            if len(signatures := self._holder_approvals.get(item, ())) >= substitute_count
        }
        value = view.round.round_id, substitute_count
        return view.collect_signatures(Tag.SUBSTITUTE_HOLDERS, value, offered)

    def iterate_exclusions(self, partition: Partition) -> Iterator[ExclusionRecord]:
        tally = self.get_tally(partition)
        named = {member for report in tally.reports.values() for member in report.unreadable}
        for member in sorted(named.intersection(self._view.members)):
            value = create_exclusion_claim(self._view.state, member)
            offered = {sender: report.unreadable.get(member) for sender, report in tally.reports.items()}
            if signatures := self._view.collect_signatures(Tag.EXCLUSION, value, offered):
                yield ExclusionRecord(self._view.round.round_id, member, signatures)

    def iterate_partition_evidence(self, partition: Partition) -> Iterator[PartitionEvidenceRecord]:
        view, agreement = self._view, self.get_tally(partition).model
        if not (agreement.has_conflict and (proof := agreement.proof)):
            return
        claim = view.create_claim(partition.slices, proof.rows)
        for member, item in agreement.attestations.items():
            wrong = view.create_claim(partition.slices, item.rows)
            if wrong != claim and self._has_signed(member, Tag.PARTITION, wrong, item.signature):
                yield PartitionEvidenceRecord(
                    claim, proof.signatures, wrong.rows_hash, MemberSignature(member, item.signature)
                )

    def iterate_manifest_evidence(self, manifest: Manifest) -> Iterator[AttestationEvidenceRecord]:
        for member, signed in self._list_manifests().items():
            if (
                signed.manifest != manifest
                and signed.manifest.round_id == manifest.round_id
                and self._has_signed(member, Tag.ATTESTATION, signed.manifest, signed.signature)
            ):
                yield AttestationEvidenceRecord(signed.manifest, MemberSignature(member, signed.signature))
