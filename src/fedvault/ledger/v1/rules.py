"""The kinds of record whose rule differs in version 1. The others have the rule of `ledger.rules`."""

from typing import Any

from msgspec.structs import astuple

from fedvault.formats import round_records, v1
from fedvault.formats.repair import NodeLossRecord, Relocation
from fedvault.formats.state import BlobEntry
from fedvault.ledger import restarts
from fedvault.ledger.proposals import governance
from fedvault.ledger.storage import node_states, repair
from fedvault.ledger.training import rounds
from fedvault.ledger.transition import Rule, Transition
from fedvault.ledger.v1 import evidence, group_keys
from fedvault.ledger.v1.upgrade import apply_upgrade


def _apply_governance(transition: Transition, record: Any) -> None:
    previous = transition.config
    governance.RULES[type(record)](transition, record)
    group_keys.discard_outdated_keys(transition, previous)


def _apply_relocation(transition: Transition, record: v1.Version1RelocationRecord) -> None:
    relocations = [Relocation(BlobEntry(*astuple(item.entry)), item.moves) for item in record.relocations]
    repair.move_shards(transition, record, relocations)


VERSION_1_RULES: dict[type, Rule] = {
    **dict.fromkeys(governance.RULES, _apply_governance),
    round_records.UpdateRecord: rounds.certify_update,
    round_records.CloseRecord: rounds.apply_close,
    round_records.ExclusionRecord: rounds.apply_exclusion,
    round_records.ModelRecord: rounds.certify_model,
    round_records.EvidenceRecord: evidence.apply_evidence,
    round_records.AttestationEvidenceRecord: evidence.apply_attestation_evidence,
    round_records.RestartRecord: restarts.apply_unlimited_restart,
    NodeLossRecord: node_states.apply_node_loss,
    v1.Version1RelocationRecord: _apply_relocation,
    v1.GroupKeyRecord: group_keys.apply_group_key,
    v1.ShareRecord: group_keys.apply_shares,
    v1.ShareRejectionRecord: group_keys.apply_share_rejection,
    v1.UpgradeRecord: apply_upgrade,
}
