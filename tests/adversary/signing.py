"""The signatures that one member can put on any message."""

from blake3 import blake3
from msgspec import Struct
from msgspec.structs import astuple, replace

from fedvault.consensus import messages
from fedvault.formats import governance, key_records, repair, round_records, statements, storage_requests, v1
from fedvault.formats.aggregator_requests import RoundReport, SignedManifest
from fedvault.formats.audits import AuditRecord
from fedvault.formats.blobs import ReceiptClaim, list_holders
from fedvault.formats.encoding import Tag
from fedvault.formats.evaluations import EvaluationRecord, EvaluationWithdrawalRecord
from fedvault.formats.model_requests import PullModelShard, ReadModelShard
from fedvault.formats.signatures import SigningKey
from fedvault.ledger.access.group_keys import build_confirmation
from fedvault.ledger.proposals.governance_changes import get_public_keys
from fedvault.ledger.proposals.governance_checks import prove_possession
from fedvault.ledger.storage.repair import create_move_claim
from tests.adversary.mutation import UNSIGNED, HashableDict

# For each type with one `signature`: the key name, the tag and the signed value.
SIGNED_VALUES = {
    statements.SignedStatement: lambda item: ("submit", *item.get_signed_value()),
    statements.CertificationRequest: lambda item: ("submit", *item.get_signed_value()),
    statements.ComparedRequest: lambda item: ("submit", *item.get_signed_value()),
    round_records.RevocationRecord: lambda item: ("admin", Tag.REVOCATION, item.revocation),
    AuditRecord: lambda item: ("client", Tag.AUDIT, item.audit),
    EvaluationRecord: lambda item: ("submit", Tag.EVALUATION, item.evaluation),
    EvaluationWithdrawalRecord: lambda item: (
        "admin",
        Tag.EVALUATION_WITHDRAWAL,
        (item.round_id, item.member),
    ),
    round_records.RestartRecord: lambda item: ("validator", *item.get_signed_value()),
    round_records.LogLossRecord: lambda item: ("validator", *item.get_signed_value()),
    repair.NodeStateRecord: lambda item: ("admin", Tag.NODE_STATE, item.change),
    repair.OwnNodeStateRecord: lambda item: ("storage-0", Tag.OWN_NODE_STATE, item.change),
    repair.EmptyStartRecord: lambda item: ("storage-0", Tag.EMPTY_START, (item.node_id, item.sequence)),
    repair.RelocationRecord: lambda item: ("storage-0", Tag.RELOCATION, item.relocations),
    governance.ProposalRecord: lambda item: ("admin", Tag.PROPOSAL, item.proposal),
    governance.ApprovalRecord: lambda item: ("admin", Tag.APPROVAL, item.proposal),
    governance.WithdrawalRecord: lambda item: ("admin", Tag.WITHDRAWAL, item.proposal_digest),
    governance.EditRecord: lambda item: ("admin", Tag.EDIT, astuple(item)[:-1]),
    key_records.SecretSharesRecord: lambda item: ("client", Tag.SECRET_SHARES, item.shares),
    key_records.KeyConfirmationRecord: lambda item: ("client", Tag.KEY_CONFIRMATION, item.confirmation),
    v1.GroupKeyRecord: lambda item: ("aggregator", Tag.GROUP_KEY, item.key),
    v1.ShareRecord: lambda item: ("client", Tag.KEY_SHARE, item.shares),
    v1.ShareRejectionRecord: lambda item: ("client", Tag.KEY_SHARE_REJECTION, item.share),
    v1.Version1RelocationRecord: lambda item: ("storage-0", Tag.RELOCATION, item.relocations),
    messages.Vote: lambda item: ("validator", messages.VOTE_TAGS[item.kind], astuple(item)[1:-1]),
    messages.CloseVote: lambda item: ("validator", Tag.CLOSE, astuple(item)[:-1]),
    messages.TickVote: lambda item: ("validator", Tag.TICK, astuple(item)[:-1]),
    SignedManifest: lambda item: ("aggregator", Tag.ATTESTATION, item.manifest),
}


class Signer:
    """The keys of `view.name`. `secrets` has the secrets of each key name, for rotations too."""

    def __init__(self, view, secrets):
        self._view, self.secrets = view, secrets
        self.keys = {}
        for values in secrets.values():
            for secret in values:
                self.add_key(secret)

    def add_key(self, secret):
        """Return the public key."""
        key = SigningKey(secret)
        self.keys[key.public_key] = key
        return key.public_key

    def get_key(self, key_name):
        """Return the key in force or, if the member lacks its secret, the key from the genesis."""
        public_key = get_public_keys(self._view.member)[key_name]
        return self.keys.get(public_key) or SigningKey(self.secrets[key_name][-1])

    def _sign_value(self, key_name, tag, value):
        return self.get_key(key_name).sign(tag, self._view.consortium_id, value)

    def _find_node_key(self, node_id):
        node = self._view.config.nodes.get(node_id)
        return node and self.keys.get(node.endpoint.public_key)

    def sign_message(self, value):
        """Return `value` with every signature that is the member's own, or UNSIGNED, made with its keys."""
        if isinstance(value, tuple):
            return tuple(map(self.sign_message, value))
        if not isinstance(value, Struct):
            return value
        value = self._sign_parts(type(value)(*map(self.sign_message, astuple(value))))
        if type(value) not in SIGNED_VALUES or value.signature is None:
            return value
        key_name, tag, signed_value = SIGNED_VALUES[type(value)](value)
        key = self._find_signing_key(value, key_name)
        if key is None and value.signature != UNSIGNED:
            return value
        key = key or self.get_key(key_name)
        return replace(value, signature=key.sign(tag, self._view.consortium_id, signed_value))

    def _find_signing_key(self, value, key_name):
        """Return None if `value` names another party as its signer."""
        if hasattr(value, "signer_key"):
            return self.keys.get(value.signer_key)
        if hasattr(value, "repairer_id"):
            return self._find_node_key(value.repairer_id)
        subject = getattr(value, "statement", None) or getattr(value, "revocation", value)
        is_own = getattr(subject, "member", self._view.name) == self._view.name
        return self.get_key(key_name) if is_own else None

    def _sign_parts(self, value):
        """Sign the parts of `value` whose signed value depends on their parent."""
        view = self._view
        match value:
            case round_records.UpdateRecord(signed, receipts):
                return replace(value, receipts=self._sign_receipts(signed.statement.blob, receipts))
            case round_records.ModelRecord(attested, receipts) if attested.manifest.model:
                blob = attested.manifest.model.blob
                if isinstance(attested, statements.PublishedManifest):
                    claim = blob, list_holders(receipts)
                    (publisher,) = self._sign_as_aggregator([attested.publisher], Tag.MODEL_HOLDERS, claim)
                    attested = replace(attested, publisher=publisher)
                if isinstance(attested, statements.ApprovedManifest):
                    claim = attested.manifest.round_id, 1
                    approvals = self._sign_as_aggregator(attested.approvals, Tag.SUBSTITUTE_HOLDERS, claim)
                    attested = replace(attested, approvals=approvals)
                return replace(value, attested=attested, receipts=self._sign_receipts(blob, receipts))
            case statements.AttestedManifest(manifest, items):
                return replace(value, attestations=self._sign_as_aggregator(items, Tag.ATTESTATION, manifest))
            case round_records.AttestationEvidenceRecord(manifest, item):
                (attestation,) = self._sign_as_aggregator([item], Tag.ATTESTATION, manifest)
                return replace(value, attestation=attestation)
            case round_records.ExclusionRecord(round_number, member, items):
                claim = round_number, member
                return replace(value, signatures=self._sign_as_aggregator(items, Tag.EXCLUSION, claim))
            case round_records.DecisionRecord(decision, items):
                return replace(value, signatures=self._sign_as_aggregator(items, Tag.DECISION, decision))
            case round_records.FailureRecord(round_id, reason, items):
                claim = self._build_failure_claim(round_id, reason)
                return replace(value, signatures=self._sign_as_aggregator(items, Tag.ROUND_FAILURE, claim))
            case round_records.AbsenceRecord(round_number, member):
                return self._sign_votes(value, Tag.ABSENCE, (view.state.epoch, round_number, member))
            case round_records.OverdueRecord(round_number, count):
                return self._sign_votes(value, Tag.OVERDUE, (view.state.epoch, round_number, count))
            case round_records.PartitionEvidenceRecord(claim, witnesses, wrong_hash, item):
                (attestation,) = self._sign_as_aggregator(
                    [item], Tag.PARTITION, replace(claim, rows_hash=wrong_hash)
                )
                witnesses = self._sign_as_aggregator(witnesses, Tag.PARTITION, claim)
                return replace(value, witnesses=witnesses, attestation=attestation)
            case RoundReport():
                return self._sign_round_report(value)
            case ReadModelShard(round_number):
                return self._sign_permit(value, round_number, self.get_key("storage-0").public_key)
            case PullModelShard(table):
                node = view.config.nodes[view.select_pulling_node(value)]
                return self._sign_permit(value, table.attested.manifest.round_id, node.endpoint.public_key)
            case key_records.KeyGenerationRecord(key, items):
                claim = build_confirmation(view.config, key)
                return replace(value, signatures=self._sign_as_aggregator(items, Tag.KEY_GENERATION, claim))
            case round_records.TimedCloseRecord(round_id, epoch, is_complete):
                return self._sign_timed_votes(value, Tag.CLOSE, epoch, round_id, is_complete)
            case repair.ExpiringNodeLossRecord(claim):
                return self._sign_timed_votes(value, Tag.NODE_LOSS, (claim, value.period))
            case repair.ShardLossRecord(claim):
                return self._sign_timed_votes(value, Tag.SHARD_LOSS, (claim, value.period))
            case repair.TimedNodeLossRecord(claim):
                return self._sign_timed_votes(value, Tag.NODE_LOSS, claim)
            case round_records.CloseRecord(round_number, epoch, is_complete):
                return self._sign_votes(value, Tag.CLOSE, (epoch, round_number, is_complete))
            case round_records.TickRecord(period):
                return self._sign_votes(value, Tag.TICK, (view.state.epoch, period))
            case repair.NodeLossRecord(claim):
                return self._sign_votes(value, Tag.NODE_LOSS, claim)
            case messages.VoteCertificate(kind, quorum):
                claim = astuple(quorum)[:-1]
                return replace(value, quorum=self._sign_votes(quorum, messages.VOTE_TAGS[kind], claim))
            case repair.Relocation(entry, moves) | v1.Version1Relocation(entry, moves):
                return replace(value, moves=tuple(self._sign_move(entry, move) for move in moves))
            case storage_requests.RebuildShard(blob, report):
                return replace(value, report=self._sign_damage_report(blob, report, is_own_repairer=False))
            case storage_requests.ReadForRebuild(read, report):
                return replace(
                    value, report=self._sign_damage_report(read.blob, report, is_own_repairer=True)
                )
            case governance.SetKey(key_name, public_key):
                return self._add_proof(value, key_name, public_key)
            case governance.AddStorageNode(node_index, endpoint):
                return self._add_proof(value, f"storage-{node_index}", endpoint.public_key)
            case governance.RegisterAggregator(aggregator):
                return self._add_proof(value, "aggregator", aggregator.endpoint.public_key)
            case governance.RegisterValidator(endpoint):
                return self._add_proof(value, "validator", endpoint.public_key)
        return value

    def _build_failure_claim(self, round_id, reason):
        decision = self._view.state.decision
        return round_id, decision and decision.digest, reason

    def _sign_permit(self, request, round_number, node_key):
        if request.permit is None:
            return request
        claim = round_number, request.shard_index, node_key
        return replace(request, permit=self._sign_as_aggregator([request.permit], Tag.SHARD_PERMIT, claim)[0])

    def _sign_partition_report(self, round_number, report):
        unreadable = HashableDict(
            (member, self._sign_value("aggregator", Tag.EXCLUSION, (round_number, member)))
            for member in report.unreadable
        )
        if attestation := report.attestation:
            claim = self._view.create_partition_claim(report.first_slice, report.end_slice, attestation.rows)
            attestation = replace(attestation, signature=self._sign_value("aggregator", Tag.PARTITION, claim))
        if proof := report.proof:
            claim = self._view.create_partition_claim(report.first_slice, report.end_slice, proof.rows)
            proof = replace(
                proof, signatures=self._sign_as_aggregator(proof.signatures, Tag.PARTITION, claim)
            )
        if measurements := report.measurements:
            claim = round_number, report.first_slice, report.end_slice, blake3(measurements.rows).digest()
            measurements = replace(
                measurements, signature=self._sign_value("aggregator", Tag.MEASUREMENTS, claim)
            )
        return replace(
            report, measurements=measurements, unreadable=unreadable, attestation=attestation, proof=proof
        )

    def _sign_round_report(self, report):
        """The report does not contain its decision, so this signs that of `signed_manifest`."""
        partitions = tuple(self._sign_partition_report(report.round_id, item) for item in report.partitions)
        if (signature := report.decision_signature) and report.signed_manifest:
            decision = replace(report.signed_manifest.manifest, model=None)
            signature = self._sign_value("aggregator", Tag.DECISION, decision)
        approvals = tuple(
            self._sign_value("aggregator", Tag.SUBSTITUTE_HOLDERS, (report.round_id, count))
            for count, _ in enumerate(report.holder_approvals, 1)
        )
        if failure := report.signed_failure:
            claim = self._build_failure_claim(report.round_id, failure.reason)
            signed = replace(failure, signature=self._sign_value("aggregator", Tag.ROUND_FAILURE, claim))
            report = replace(report, signed_failure=signed)
        return replace(
            report, partitions=partitions, decision_signature=signature, holder_approvals=approvals
        )

    def _add_proof(self, edit, key_name, public_key):
        key = self.keys.get(public_key) or self.get_key("admin")
        return replace(edit, proof=prove_possession(key, self._view.name, key_name))

    def _sign_as_aggregator(self, items, tag, value):
        signature = self._sign_value("aggregator", tag, value)
        return tuple(
            replace(item, signature=signature) if item.member == self._view.name else item for item in items
        )

    def _sign_votes(self, parent, tag, value):
        votes, own_index = parent.votes, self._view.config.validators.index(self._view.member)
        signatures = dict(zip(votes.signers, votes.signatures, strict=False))
        if list(votes.signers) != sorted(signatures):
            # The mutation made `signers` inconsistent, and `from_mapping` would undo it.
            return parent
        signatures[own_index] = self._sign_value("validator", tag, value)
        return replace(parent, votes=statements.ValidatorSignatures.from_mapping(signatures))

    def _sign_timed_votes(self, record, tag, *fields):
        signers, own_index = record.votes.signers, self._view.config.validators.index(self._view.member)
        times_ms = {own_index: 2**53} | dict(zip(signers, record.times_ms, strict=False))
        signed = self._sign_votes(record, tag, (*fields, times_ms[own_index]))
        if signed.votes.signers == signers:
            return signed
        return replace(signed, times_ms=tuple(times_ms[signer] for signer in sorted(times_ms)))

    def _sign_receipt(self, receipt, claim):
        if (key := self._find_node_key(receipt.node_id)) is None:
            return receipt
        value = claim.build_signed_value(self._view.config.nodes[receipt.node_id].empty_start_count)
        return replace(receipt, signature=key.sign(Tag.RECEIPT, self._view.consortium_id, value))

    def _sign_receipts(self, blob, receipts):
        return tuple(
            self._sign_receipt(item, ReceiptClaim(blob, index, 0)) for index, item in enumerate(receipts)
        )

    def _sign_move(self, entry, move):
        try:
            claim = create_move_claim(self._view.config, entry, move.shard_index)
        except LookupError:
            claim = ReceiptClaim(entry.blob, move.shard_index, 1)
        return replace(move, receipt=self._sign_receipt(move.receipt, claim))

    def _sign_damage_report(self, blob, report, is_own_repairer):
        key = self._find_node_key(self._view.find_holder(blob, is_own=True)) or self.get_key("storage-0")
        claim = blob, report.shard_index, self._view.find_holder(blob, is_own_repairer)
        return replace(report, signature=key.sign(Tag.DAMAGE, self._view.consortium_id, claim))
