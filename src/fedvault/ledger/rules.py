"""The rule for each kind of record."""

from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from fedvault.errors import RefusedError
from fedvault.formats import round_records
from fedvault.formats.encoding import Tag
from fedvault.formats.records import Record
from fedvault.formats.repair import NodeLossRecord, NodeStateRecord, RelocationRecord
from fedvault.ledger import evidence, governance, repair, rounds
from fedvault.ledger.tables import Tables
from fedvault.ledger.transition import Transition


def _apply_restart(transition: Transition, record: round_records.RestartRecord) -> None:
    member = transition.config.members_by_name.get(record.member)
    if member is None or member.state == "removed":
        raise RefusedError(f"{record.member!r} has no validator", "unauthorized")
    transition.check_signature([member.validator.public_key], Tag.RESTART, record.nonce, record.signature)
    transition.claim_unique(0, f"restart/{record.nonce.hex()}/{record.member}")


RULES: dict[type, Callable[[Transition, Any], None]] = {
    round_records.UpdateRecord: rounds.apply_update,
    round_records.RevocationRecord: rounds.apply_revocation,
    round_records.CloseRecord: rounds.apply_close,
    round_records.ExclusionRecord: rounds.apply_exclusion,
    round_records.ModelRecord: rounds.apply_model,
    round_records.EvidenceRecord: evidence.apply_evidence,
    round_records.AttestationEvidenceRecord: evidence.apply_attestation_evidence,
    round_records.RestartRecord: _apply_restart,
    NodeStateRecord: repair.apply_node_state,
    NodeLossRecord: repair.apply_node_loss,
    RelocationRecord: repair.apply_relocation,
    **governance.RULES,
}


def apply_record(transition: Transition, record: Record) -> None:
    """Apply `record` to `transition`, or raise FedvaultError and leave `transition` unchanged."""
    attempt = Transition(
        transition.genesis,
        transition.height,
        transition.state,
        transition.config,
        transition.round_config,
        Tables(transition.tables.read_value),
        transition.verify_signatures,
        transition.has_history,
    )
    RULES[type(record)](attempt, record)
    transition.state = replace(attempt.state, record_count=attempt.state.record_count + 1)
    transition.config, transition.round_config = attempt.config, attempt.round_config
    transition.tables.writes.update(attempt.tables.writes)
