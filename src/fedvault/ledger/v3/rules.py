"""The kinds of record whose rule differs in version 3. The others have the rule of `ledger.rules`."""

from typing import Any

from fedvault.errors import InvalidInputError
from fedvault.formats import v3
from fedvault.formats.repair import OwnNodeStateRecord, TimedNodeLossRecord
from fedvault.formats.round_records import AttestationEvidenceRecord, EvidenceRecord, UpdateRecord
from fedvault.ledger.access.authorization import is_plaintext_manifest
from fedvault.ledger.storage.node_states import apply_node_loss
from fedvault.ledger.transition import Rule, Transition
from fedvault.ledger.v3.node_states import apply_own_node_state
from fedvault.ledger.v3.updates import apply_update
from fedvault.ledger.v3.upgrade import apply_upgrade

VERSION_3_RULES: dict[type, Rule] = {
    UpdateRecord: apply_update,
    TimedNodeLossRecord: apply_node_loss,
    OwnNodeStateRecord: apply_own_node_state,
    v3.Version4UpgradeRecord: apply_upgrade,
}


def refuse_masked_evidence(rules: dict[type, Rule]) -> dict[type, Rule]:
    """Return `rules` for a version without masks. The other kinds are checked against their round."""

    def apply_evidence(transition: Transition, record: Any) -> None:
        if isinstance(record, EvidenceRecord):
            is_masked = bool(record.first.statement.masking or record.second.statement.masking)
        else:
            is_masked = not is_plaintext_manifest(record.manifest)
        if is_masked:
            raise InvalidInputError(f"a version {transition.config.version} ledger has no masked round")
        rules[type(record)](transition, record)

    return rules | dict.fromkeys((EvidenceRecord, AttestationEvidenceRecord), apply_evidence)
