"""The latest report of each machine, the own one included, and the records that follow from them."""

from collections import defaultdict
from collections.abc import Iterator

from fedvault.aggregation.measurements import assess_input
from fedvault.aggregation.outcome import decide_outcome
from fedvault.aggregation.partitions import Machine, Partition
from fedvault.coordination.tally import Tally
from fedvault.coordination.view import RoundView
from fedvault.formats.aggregator_requests import PartitionReport, RoundReport, SignedManifest
from fedvault.formats.encoding import Tag
from fedvault.formats.round_records import (
    AttestationEvidenceRecord,
    DecisionRecord,
    ExclusionRecord,
    PartitionEvidenceRecord,
)
from fedvault.formats.statements import AttestedManifest, Manifest, MemberSignature


class ReportBoard:
    """The reports of one round. It keeps only what their senders are entitled to report."""

    def __init__(self, view: RoundView) -> None:
        self._view = view
        self._partition_reports: defaultdict[range, dict[Machine, PartitionReport]] = defaultdict(dict)
        self._decision_signatures: dict[Machine, bytes | None] = {}
        self._manifests: dict[Machine, SignedManifest | None] = {}
        self._tallies: dict[range, Tally] = {}

    def set_view(self, view: RoundView) -> None:
        self._view = view
        self._tallies.clear()

    def add_report(self, sender: Machine, report: RoundReport) -> None:
        self._decision_signatures[sender] = report.decision_signature
        self._manifests[sender] = report.signed_manifest
        by_slices = {range(item.first_slice, item.end_slice): item for item in report.partitions}
        for partition in self._view.partitions:
            reports, item = self._partition_reports[partition.slices], by_slices.get(partition.slices)
            if reports.get(sender) != item and sender in partition.committee:
                self._tallies.pop(partition.slices, None)
                reports.pop(sender, None)
                if item:
                    reports[sender] = item

    def get_tally(self, partition: Partition) -> Tally:
        view, slices = self._view, partition.slices
        if slices not in self._tallies:
            self._tallies[slices] = Tally(
                partition, view.threshold, view.members, self._partition_reports[slices]
            )
        return self._tallies[slices]

    def derive_decision(self) -> Manifest | None:
        """Return the decision for the current inputs, once every partition has agreed measurements."""
        view, by_partition = self._view, []
        for partition in view.partitions:
            if (measurements := self.get_tally(partition).measurements) is None:
                return None
            by_partition.append(measurements)
        assessments = dict(zip(view.members, map(assess_input, zip(*by_partition, strict=True)), strict=True))
        return decide_outcome(view.round, view.round_config, assessments).create_manifest(None)

    def assemble_table(self) -> bytes | None:
        """Return the model's hash table, once every partition has agreed rows."""
        rows = [self.get_tally(partition).rows or b"" for partition in self._view.partitions]
        return b"".join(rows) if all(rows) else None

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

    def iterate_exclusions(self, partition: Partition) -> Iterator[ExclusionRecord]:
        tally = self.get_tally(partition)
        for member in sorted(tally.disputed_inputs):
            value = (self._view.round.round_id, member)
            offered = {sender: report.unreadable.get(member) for sender, report in tally.reports.items()}
            if signatures := self._view.collect_signatures(Tag.EXCLUSION, value, offered):
                yield ExclusionRecord(*value, signatures)

    def iterate_partition_evidence(self, partition: Partition) -> Iterator[PartitionEvidenceRecord]:
        view, tally = self._view, self.get_tally(partition)
        if not (view.state.decision and tally.has_conflict and tally.rows):
            return
        claim = view.create_claim(partition.slices, tally.rows)
        offered = {member: item.signature for member, item in tally.attestations.items()}
        if witnesses := view.collect_signatures(Tag.PARTITION, claim, offered):
            for member, item in tally.attestations.items():
                wrong = view.create_claim(partition.slices, item.rows)
                if wrong != claim and view.is_signed_by(member, Tag.PARTITION, wrong, item.signature):
                    yield PartitionEvidenceRecord(
                        claim, witnesses, wrong.rows_hash, MemberSignature(member, item.signature)
                    )

    def iterate_manifest_evidence(self, manifest: Manifest) -> Iterator[AttestationEvidenceRecord]:
        for member, signed in self._list_manifests().items():
            if (
                signed.manifest != manifest
                and signed.manifest.round_id == manifest.round_id
                and self._view.is_signed_by(member, Tag.ATTESTATION, signed.manifest, signed.signature)
            ):
                yield AttestationEvidenceRecord(signed.manifest, MemberSignature(member, signed.signature))
