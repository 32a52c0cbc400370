"""What a record changes, and why, for the log and for audit reports."""

import json

from fedvault.formats import governance
from fedvault.formats.audits import AuditRecord
from fedvault.formats.key_records import KeyGenerationRecord
from fedvault.formats.masking import SEED_BYTES
from fedvault.formats.records import Record
from fedvault.formats.repair import (
    EmptyStartRecord,
    NodeLossRecord,
    NodeStateRecord,
    OwnNodeStateRecord,
    ShardLossRecord,
)
from fedvault.formats.round_ids import describe_task
from fedvault.formats.round_records import (
    FailureRecord,
    LogLossRecord,
    MaskedModelRecord,
    MaskedUpdateRecord,
    RevocationRecord,
    TimedCloseRecord,
    UpdateRecord,
)
from fedvault.formats.v1 import GroupKeyRecord
from fedvault.ledger.proposals.descriptions import describe_change, describe_edit
from fedvault.runtime.dates import format_time

EXECUTION_REMARK = "executes it"
_SHORT_DIGEST_LENGTH = 16


def quote_text(text: str) -> str:
    """Quote a signer's text, so that it cannot pass as another part of a description."""
    return json.dumps(text, ensure_ascii=False)


def get_reference(record: UpdateRecord) -> str:
    """A version 1 record has no reference."""
    return str(getattr(record.signed, "reference", ""))


def _name_proposal(digest: bytes) -> str:
    return f"proposal {digest.hex()[:_SHORT_DIGEST_LENGTH]}"


def describe_proposal(proposal: governance.Proposal) -> list[str]:
    name = _name_proposal(proposal.compute_digest())
    changes = (line for change in proposal.changes for line in describe_change(change))
    return [f"{name} by {proposal.proposer}", f"reason {quote_text(proposal.reason)}", *changes]


def describe_record(record: Record) -> list[str]:
    """Return what the record says beyond its kind, round and member. The caller escapes it for display."""
    match record:
        case MaskedUpdateRecord(signed=signed, approvals=approvals) if masking := signed.statement.masking:
            return [
                f"masked, with norm {masking.norm:.3g} and clip factor {masking.clip_factor:.3g}",
                f"approved by {', '.join(item.member for item in approvals)}",
                *describe_record(UpdateRecord(signed, ())),
            ]
        case MaskedModelRecord(seeds=seeds):
            return [f"masked, with {len(seeds) // SEED_BYTES} released seeds"]
        case FailureRecord(reason=reason):
            return [f"the first committee ends the round without a model: {reason}"]
        case LogLossRecord(is_recovery=is_recovery):
            return ["started in the operators' recovery" if is_recovery else "started without its vote log"]
        case UpdateRecord() if reference := get_reference(record):
            return [f"reference {quote_text(reference)}"]
        case RevocationRecord(revocation):
            return [
                f"revoke update {revocation.fingerprint.hex()}",
                f"reason {quote_text(revocation.reason)}",
            ]
        case TimedCloseRecord():
            return [f"closed at {format_time(record.time_ms / 1000)}"]
        case AuditRecord(audit):
            return [f"{audit.result}: {quote_text(audit.detail)}" if audit.detail else audit.result]
        case governance.EditRecord(edits=edits):
            return list(map(describe_edit, edits))
        case governance.ProposalRecord(proposal):
            return describe_proposal(proposal)
        case governance.ApprovalRecord(proposal):
            return [f"approve {_name_proposal(proposal.compute_digest())}"]
        case governance.WithdrawalRecord(digest):
            return [f"withdraw {_name_proposal(digest)}"]
        case KeyGenerationRecord(key) | GroupKeyRecord(key):
            subject = f"generation {key.generation} of the {key.group} key{describe_task(key.task)}"
            return [f"{subject}, for {len(key.wrapped_secrets)} readers"]
        case NodeStateRecord(change):
            return [f"the owner declares node {change.node_id} {change.state}"]
        case OwnNodeStateRecord(change):
            return [f"node {change.node_id} declares itself {change.state}"]
        case EmptyStartRecord(node_id):
            return [f"node {node_id} starts, and voids its earlier receipts"]
        case ShardLossRecord(shard):
            return [f"the validators move shard {shard.shard_index} of record {shard.entry.ledger_index}"]
        case NodeLossRecord(claim):
            return [f"the validators declare node {claim.node_id} lost"]
    return []
