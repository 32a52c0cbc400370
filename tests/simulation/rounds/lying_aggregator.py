"""Colluding aggregators that lie in every field of their reports and records."""

import math
import random

from msgspec.structs import replace

from fedvault.errors import RefusedError
from fedvault.formats.aggregator_requests import (
    AttestedRows,
    InputMeasurement,
    PartitionAttestation,
    PartitionReport,
    SignedManifest,
)
from fedvault.formats.config import MAX_AGGREGATOR_MACHINES
from fedvault.formats.encoding import Tag
from fedvault.formats.requests import ReportOverdue
from fedvault.formats.round_records import (
    AbsenceRecord,
    AttestationEvidenceRecord,
    DecisionRecord,
    ExclusionRecord,
    ModelRecord,
    PartitionEvidenceRecord,
)
from fedvault.formats.statements import ApprovedManifest, AttestedManifest, Exclusion, MemberSignature
from tests.simulation.rounds.aggregator import Aggregator
from tests.simulation.rounds.ledger import THRESHOLD
from tests.simulation.rounds.payloads import compute_rows, describe_model
from tests.simulation.rounds.runtime import sleep

# By field of a report. "true" is the value that a correct machine would send.
LIES = {
    "round_number": ("true", "previous", "next"),
    "machine_index": ("true", "other"),
    "partitions": ("true", "omitted", "shifted", "repeated", "invented"),
    "measurements": ("true", "omitted", "incomplete", "wrong_norm", "wrong_verdict", "valid", "not_a_number"),
    "unreadable": ("true", "unknown_member", "signed", "wrong_signature"),
    "attestation": ("true", "omitted", "wrong_rows", "truncated", "wrong_signature"),
    "decision_signature": ("true", "omitted", "wrong_decision"),
    "signed_manifest": ("true", "omitted", "wrong_model", "wrong_signature"),
    "records": ("true", "omitted", "forged"),
}
# Only coalition scenarios draw from these, so that the other seeds keep their scenarios.
COALITION_LIES = {
    "proof": ("true", "omitted", "wrong_rows", "repeated_signer"),
    "holder_approvals": ("true", "omitted", "wrong_signature"),
    "holders": ("true", "worst_ranked"),
    "overdue": ("true", "early", "forged"),
    "measurement_signature": ("true", "wrong"),
    "measured_count": ("true", "zero", "rising", "random"),
}
ALL_LIES = LIES | COALITION_LIES
WRONG_MEASUREMENTS = {
    "wrong_norm": InputMeasurement(None, (1e300,)),
    "wrong_verdict": InputMeasurement("non_finite"),
    "not_a_number": InputMeasurement(None, (math.nan, math.inf, -math.inf)),
}
WRONG_SIGNATURE = bytes(64)
INVENTED_PARTITION_COUNT = 200
FORGERY_INTERVAL_SECONDS = 0.2


class LyingAggregator(Aggregator):
    """A lying aggregator.

    It knows every update at once, even a lost one, so its true reports come first and are relied on.
    """

    is_correct = False

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._consortium, self._generator = self.simulation.consortium, self.simulation.generator
        # By organization: the latest report of a correct machine.
        self._received = {}

    def start(self):
        super().start()
        self.start_task(self._forge_records())

    @property
    def view(self):
        return self.runners[self.head.state.round.number].coordinator.view

    def _select_lie(self, field, receiver=None):
        """Unless `redraws_lies`, all liars tell one receiver the same lie for a whole round."""
        scenario, generator = self.simulation.scenario, self._generator
        if field not in scenario.lies or (receiver and receiver.member in self.simulation.informed_members):
            return "true"
        if not scenario.redraws_lies:
            generator = random.Random(f"{self.simulation.seed}/{self.view.round.number}/{receiver}/{field}")
        return generator.choice(scenario.lies[field])

    def _sign_value(self, tag, value):
        return self.key.sign(tag, self._consortium.consortium_id, value)

    async def read_update(self, *arguments):
        await sleep(0)

    async def read_retained_stripe(self, *arguments):
        """Reads from a liar would hide an outage of the store, in which nobody can have read an update."""
        if self.clock.now < self.simulation.faults.store_return_time:
            raise RefusedError(f"{self} has read nothing")
        await super().read_retained_stripe(*arguments)

    def _sign_as_liars(self, tag, value):
        return self._consortium.sign_as_aggregators(self.head, tag, value, self.simulation.lying_aggregators)

    def rank_holders(self, header):
        return super().rank_holders(header)[:: 1 if self._select_lie("holders") == "true" else -1]

    def publish_manifest(self, coordinator, attested, holders):
        """A liar waits for no approval."""
        manifest = attested.manifest
        publisher = MemberSignature(
            self.member, self._sign_value(Tag.MODEL_HOLDERS, (manifest.model.blob, holders))
        )
        value = manifest.round_id, coordinator.view.model_holders.count_substitutes(holders)
        return coordinator.publish_manifest(attested, holders) or ApprovedManifest(
            manifest, attested.attestations, publisher, self._sign_as_liars(Tag.SUBSTITUTE_HOLDERS, value)
        )

    async def submit_record(self, head, record):
        if self._select_lie("records") == "true":
            await self.simulation.ledger.submit_record(self, record)

    def add_report(self, organization, report):
        super().add_report(organization, report)
        if organization not in self.simulation.lying_aggregators:
            self._received[organization] = report

    def _create_wrong_decision(self):
        """The ledger's rules accept it, but for its signatures."""
        decision = replace(self._consortium.create_manifest(self.head), model=None)
        if not decision.inputs:
            return decision
        first, *others = decision.inputs
        if self._generator.random() < 0.5:
            return replace(decision, inputs=(replace(first, clip_factor=0.25), *others))
        excluded = sorted(
            (Exclusion(first.member, "non_finite"), *decision.excluded), key=lambda item: item.member
        )
        return replace(decision, inputs=tuple(others), excluded=tuple(excluded))

    def _create_wrong_manifest(self):
        view = self.view
        decision = self.simulation.checker.decisions.get(view.round.number) or self._create_wrong_decision()
        return replace(
            decision, model=describe_model(view.genesis, view.model_header, view.model_key_generation, b"")
        )

    def _falsify_measurements(self, lie, report):
        """Wrong ones are signed, and name the current inputs."""
        view, signed = self.view, report.measurements
        if lie in ("true", "omitted") or not (signed and view.has_inputs_of(signed)):
            return signed if lie == "true" else None
        measurements = dict(zip(view.members, view.decode_measurements(signed.rows), strict=True))
        if lie == "valid":
            measurements = dict.fromkeys(measurements, InputMeasurement(None, (1.0,)))
        elif lie in WRONG_MEASUREMENTS:
            measurements |= dict.fromkeys(view.members[:1], WRONG_MEASUREMENTS[lie])
        rows = view.encode_measurements(measurements)[: -1 if lie == "incomplete" else None]
        claim = view.create_measurement_claim(range(report.first_slice, report.end_slice), rows)
        return PartitionAttestation(rows, self._sign_value(Tag.MEASUREMENTS, claim))

    def _falsify_measurement_proof(self, lie, report):
        if lie in ("true", "omitted") or not (wrong := self._falsify_measurements("wrong_norm", report)):
            return report.measurement_proof if lie == "true" else None
        claim = self.view.create_measurement_claim(range(report.first_slice, report.end_slice), wrong.rows)
        return self._forge_proof(lie, wrong.rows, self._sign_as_liars(Tag.MEASUREMENTS, claim))

    def _forge_proof(self, lie, rows, signatures):
        forged = tuple(MemberSignature(member, WRONG_SIGNATURE) for member in self._received)
        return AttestedRows(rows, signatures * THRESHOLD if lie == "repeated_signer" else signatures + forged)

    def _falsify_unreadable(self, lie):
        view = self.view
        if lie == "signed":
            return {name: self._sign_value(Tag.EXCLUSION, (view.round.number, name)) for name in view.members}
        members = {"true": (), "unknown_member": ("unknown",)}.get(lie, (*view.members, "unknown"))
        return dict.fromkeys(members, WRONG_SIGNATURE)

    def _falsify_attestation(self, lie, slices):
        """Even a standby attests as soon as the round is decided."""
        view = self.view
        if lie == "omitted" or not view.state.decision:
            return None
        rows = compute_rows(self.simulation.checker.decisions[view.round.number], slices)
        rows = {"wrong_rows": rows[:-1] + bytes([rows[-1] ^ 1]), "truncated": rows[:-1]}.get(lie, rows)
        signature = self._sign_value(Tag.PARTITION, view.create_claim(slices, rows))
        return PartitionAttestation(rows, WRONG_SIGNATURE if lie == "wrong_signature" else signature)

    def _falsify_proof(self, lie, report):
        if lie in ("true", "omitted") or not self.view.state.decision:
            return report.proof if lie == "true" else None
        slices = range(report.first_slice, report.end_slice)
        rows = self._falsify_attestation("wrong_rows", slices).rows
        return self._forge_proof(
            lie, rows, self._sign_as_liars(Tag.PARTITION, self.view.create_claim(slices, rows))
        )

    def _falsify_partitions(self, lies, partitions):
        partitions = [
            replace(
                item,
                measurements=self._falsify_measurements(lies["measurements"], item),
                measurement_proof=self._falsify_measurement_proof(lies["proof"], item),
                unreadable=self._falsify_unreadable(lies["unreadable"]),
                proof=self._falsify_proof(lies["proof"], item),
                attestation=self._falsify_attestation(
                    lies["attestation"], range(item.first_slice, item.end_slice)
                ),
            )
            for item in partitions
        ]
        if lies["measurement_signature"] == "wrong":
            partitions = [
                replace(
                    item,
                    measurements=item.measurements and replace(item.measurements, signature=WRONG_SIGNATURE),
                )
                for item in partitions
            ]
        match lies["partitions"]:
            case "omitted":
                return []
            case "repeated":
                return partitions * THRESHOLD
            case "shifted":
                bounds = [item.slices for item in self.view.partitions]
                return [
                    replace(first, first_slice=item.start, end_slice=item.stop)
                    for first in partitions[:1]
                    for item in bounds
                ]
            case "invented":
                starts = self._generator.sample(range(2**32), INVENTED_PARTITION_COUNT)
                return partitions + [PartitionReport(start, start + 1, None, {}, None) for start in starts]
        return partitions

    def send_report(self, receiver, report):
        lies = {field: self._select_lie(field, receiver) for field in ALL_LIES}
        changes = {
            "partitions": tuple(self._falsify_partitions(lies, report.partitions)),
            "round_id": max(
                report.round_number + {"previous": -1, "next": 1}.get(lies["round_number"], 0), 0
            ),
        }
        if lies["machine_index"] == "other":
            changes["machine_index"] = self._generator.randrange(
                self._generator.choice((3, MAX_AGGREGATOR_MACHINES))
            )
        changes |= {
            field: None for field in ("decision_signature", "signed_manifest") if lies[field] == "omitted"
        }
        if lies["measured_count"] != "true":
            counts = {"zero": 0, "rising": int(100 * self.clock.now), "random": self._generator.randrange(20)}
            changes["measured_count"] = counts[lies["measured_count"]]
        if lies["holder_approvals"] != "true":
            count = 0 if lies["holder_approvals"] == "omitted" else len(self.simulation.nodes)
            changes["holder_approvals"] = (WRONG_SIGNATURE,) * count
        if lies["decision_signature"] == "wrong_decision":
            changes["decision_signature"] = self._sign_value(Tag.DECISION, self._create_wrong_decision())
        if lies["signed_manifest"] == "wrong_model":
            manifest = self._create_wrong_manifest()
            changes["signed_manifest"] = SignedManifest(manifest, self._sign_value(Tag.ATTESTATION, manifest))
        elif lies["signed_manifest"] == "wrong_signature" and report.signed_manifest:
            changes["signed_manifest"] = replace(report.signed_manifest, signature=WRONG_SIGNATURE)
        self.network.send_message(
            self, receiver, receiver.add_report, self.member, replace(report, **changes)
        )

    def _list_signature_sets(self, tag, value, member, signature):
        """Return the liars' signatures alone, with one repeated, and with the `signature` of `member`."""
        own = self._sign_as_liars(tag, value)
        borrowed = sorted(
            (*own, MemberSignature(member, signature or WRONG_SIGNATURE)), key=lambda item: item.member
        )
        return own, (*own, own[-1]), tuple(borrowed)

    def _iterate_forged_outcomes(self, member, report):
        head, consortium, number = self.head, self._consortium, self.view.round.number
        offered = {
            name: value for item in report.partitions for name, value in item.unreadable.items() if value
        }
        for name in list(offered) or self.view.members[:1]:
            for signatures in self._list_signature_sets(
                Tag.EXCLUSION, (number, name), member, offered.get(name)
            ):
                yield ExclusionRecord(number, name, signatures)
        decision, manifest = self._create_wrong_decision(), self._create_wrong_manifest()
        for signatures in self._list_signature_sets(
            Tag.DECISION, decision, member, report.decision_signature
        ):
            yield DecisionRecord(decision, signatures)
        receipts = consortium.create_receipts(head, manifest.model.blob)
        signature = report.signed_manifest and report.signed_manifest.signature
        for signatures in self._list_signature_sets(Tag.ATTESTATION, manifest, member, signature):
            yield consortium.sign_holders(
                head, ModelRecord(AttestedManifest(manifest, signatures), receipts), self.member
            )
        value, signers = (head.state.epoch, number, member), self.simulation.scenario.lying_aggregators
        yield AbsenceRecord(
            number, member, consortium.sign_quorum(head.config.validator_keys, Tag.ABSENCE, value, signers)
        )

    def _iterate_forged_evidence(self, member, report):
        if signed := report.signed_manifest:
            for manifest in (signed.manifest, replace(signed.manifest, inputs=signed.manifest.inputs[1:])):
                yield AttestationEvidenceRecord(manifest, MemberSignature(member, signed.signature))
        item = next((item for item in report.partitions if item.attestation), None)
        if item and self.view.state.decision:
            slices, attestation = range(item.first_slice, item.end_slice), item.attestation
            claim, rows_hash = (
                self.view.create_claim(slices, b""),
                self.view.create_claim(slices, attestation.rows).rows_hash,
            )
            for witnesses in self._list_signature_sets(Tag.PARTITION, claim, member, attestation.signature):
                yield PartitionEvidenceRecord(
                    claim, witnesses, rows_hash, MemberSignature(member, attestation.signature)
                )

    def _hasten_overdue_record(self):
        ledger, state = self.simulation.ledger, self.head.state
        match self._select_lie("overdue"):
            case "early":
                self.start_task(
                    ledger.report_overdue(self, ReportOverdue(state.round.number, state.overdue_count + 1))
                )
            case "forged":
                signers = self.simulation.scenario.lying_aggregators
                ledger.commit_record(self._consortium.create_overdue(self.head, signers=signers))

    async def _forge_records(self):
        """A forgery reaches the ledger without delay, so it precedes the correct machines' records."""
        while True:
            await self.wait_until(lambda head=self.head: self.head is not head, FORGERY_INTERVAL_SECONDS)
            if self.runners:
                self._hasten_overdue_record()
            if self.runners and self._received and self._select_lie("records") == "forged":
                received = self._generator.choice(list(self._received.items()))
                for record in (
                    *self._iterate_forged_outcomes(*received),
                    *self._iterate_forged_evidence(*received),
                ):
                    self.simulation.counters["forged records"] += 1
                    self.simulation.ledger.commit_record(record)
