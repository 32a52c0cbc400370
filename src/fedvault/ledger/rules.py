"""The rule for each kind of record."""

import dataclasses

from msgspec.structs import replace

from fedvault.errors import InvalidInputError
from fedvault.formats import round_records
from fedvault.formats.audits import AuditRecord
from fedvault.formats.evaluations import EvaluationRecord, EvaluationWithdrawalRecord
from fedvault.formats.governance import ApprovalRecord, ProposalRecord
from fedvault.formats.key_records import KeyConfirmationRecord, KeyGenerationRecord, SecretSharesRecord
from fedvault.formats.records import Record, get_record_kind, get_record_round
from fedvault.formats.repair import (
    EmptyStartRecord,
    ExpiringNodeLossRecord,
    NodeStateRecord,
    OwnNodeStateRecord,
    RelocationRecord,
    ShardLossRecord,
    TimedNodeLossRecord,
)
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.ledger import restarts
from fedvault.ledger.access import group_keys
from fedvault.ledger.access.authorization import check_unfinished
from fedvault.ledger.proposals import auditor_access, governance, notable_changes
from fedvault.ledger.storage import node_states, repair
from fedvault.ledger.training import (
    audits,
    decisions,
    evaluations,
    evidence,
    masked_rounds,
    recoveries,
    revocations,
    rounds,
    tasks,
)
from fedvault.ledger.training.round_storage import end_outdated_rounds
from fedvault.ledger.transition import Rule, Transition
from fedvault.ledger.v1.rules import VERSION_1_RULES
from fedvault.ledger.v2.rules import VERSION_2_RULES
from fedvault.ledger.v3.rules import VERSION_3_RULES, refuse_masked_evidence


def _apply_proposal_record(transition: Transition, record: ProposalRecord | ApprovalRecord) -> None:
    state, config = transition.state, transition.config
    governance.RULES[type(record)](transition, record)
    rounds.record_resumed_rounds(transition, state, config)


# The current rule of each kind of record, by the version that introduced the kind.
_VERSION_1_KINDS: dict[type, Rule] = {
    round_records.UpdateRecord: rounds.apply_update,
    round_records.RevocationRecord: revocations.apply_revocation,
    round_records.ExclusionRecord: decisions.apply_exclusion,
    round_records.ModelRecord: decisions.apply_model,
    round_records.EvidenceRecord: evidence.apply_evidence,
    round_records.AttestationEvidenceRecord: evidence.apply_attestation_evidence,
    round_records.RestartRecord: restarts.apply_restart,
    NodeStateRecord: node_states.apply_node_state,
    **governance.RULES,
}
_VERSION_2_KINDS: dict[type, Rule] = {
    round_records.TimedCloseRecord: rounds.apply_close,
    round_records.AbsenceRecord: decisions.apply_absence,
    round_records.DecisionRecord: decisions.apply_decision,
    round_records.PartitionEvidenceRecord: evidence.apply_partition_evidence,
    round_records.TickRecord: tasks.apply_tick,
    EvaluationRecord: evaluations.apply_evaluation,
    AuditRecord: audits.apply_audit,
    RelocationRecord: repair.apply_relocation,
    KeyGenerationRecord: group_keys.apply_key_generation,
    SecretSharesRecord: group_keys.apply_secret_shares,
}
_VERSION_3_KINDS: dict[type, Rule] = {
    EvaluationWithdrawalRecord: evaluations.apply_withdrawal,
    KeyConfirmationRecord: auditor_access.apply_key_confirmation,
    OwnNodeStateRecord: node_states.apply_reinstatement,
    EmptyStartRecord: node_states.apply_empty_start,
    round_records.OverdueRecord: decisions.apply_overdue,
}
# Version 4's new kinds, and those whose rule it extends.
_VERSION_4_KINDS: dict[type, Rule] = {
    round_records.UpdateRecord: masked_rounds.apply_update,
    round_records.MaskedUpdateRecord: masked_rounds.apply_update,
    round_records.DecisionRecord: masked_rounds.apply_decision,
    round_records.ModelRecord: masked_rounds.apply_model,
    round_records.MaskedModelRecord: masked_rounds.apply_model,
    round_records.FailureRecord: masked_rounds.apply_failure,
    round_records.KeyedEvidenceRecord: evidence.apply_evidence,
    round_records.LogLossRecord: recoveries.apply_log_loss,
    ProposalRecord: _apply_proposal_record,
    ApprovalRecord: _apply_proposal_record,
    ExpiringNodeLossRecord: node_states.apply_node_loss,
    ShardLossRecord: repair.apply_shard_loss,
}
_ALL_VERSION_2_RULES = _VERSION_1_KINDS | _VERSION_2_KINDS | VERSION_2_RULES
RULES_BY_VERSION: dict[int, dict[type, Rule]] = {
    1: refuse_masked_evidence(
        {kind: rule for kind, rule in _ALL_VERSION_2_RULES.items() if kind in _VERSION_1_KINDS}
        | VERSION_1_RULES
    ),
    2: refuse_masked_evidence(_ALL_VERSION_2_RULES),
    3: refuse_masked_evidence(_VERSION_1_KINDS | _VERSION_2_KINDS | _VERSION_3_KINDS | VERSION_3_RULES),
    4: _VERSION_1_KINDS | _VERSION_2_KINDS | _VERSION_3_KINDS | _VERSION_4_KINDS,
}
# The rules of these records run with the task of their round selected, which must not have finished.
RUNNING_TASK_TYPES = (
    round_records.UpdateRecord,
    round_records.CloseRecord,
    round_records.ExclusionRecord,
    round_records.AbsenceRecord,
    round_records.OverdueRecord,
    round_records.DecisionRecord,
    round_records.ModelRecord,
    round_records.FailureRecord,
)


def apply_record(transition: Transition, record: Record) -> None:
    """Apply `record` to `transition`, or raise FedvaultError and leave `transition` unchanged."""
    version = transition.config.version
    if (rule := RULES_BY_VERSION[version].get(type(record))) is None:
        raise InvalidInputError(f"a version {version} ledger takes no {get_record_kind(record)} record")
    attempt = dataclasses.replace(transition, tables=transition.tables.create_overlay())
    if isinstance(record, RUNNING_TASK_TYPES):
        attempt.select_task(get_record_round(record)[0] or DEFAULT_TASK)
        check_unfinished(attempt.state.round)
    rule(attempt, record)
    if version > 2 and isinstance(record, NodeStateRecord | OwnNodeStateRecord | TimedNodeLossRecord):
        node_id = (record.claim if isinstance(record, TimedNodeLossRecord) else record.change).node_id
        end_outdated_rounds(attempt, transition.config, node_id)
    attempt.select_task(DEFAULT_TASK)
    if version > 2 and attempt.has_history:
        tables, ledger_index = attempt.tables, attempt.ledger_index
        if attempt.state.config_digest != transition.state.config_digest:
            notable_changes.record_config_changes(tables, transition.config, attempt.config, ledger_index)
        if isinstance(record, AuditRecord):
            notable_changes.record_audit(tables, record.audit, ledger_index)
    tasks.remove_finished_tasks(attempt)
    transition.state = replace(attempt.state, record_count=attempt.state.record_count + 1)
    transition.config, transition.round_configs = attempt.config, attempt.round_configs
    transition.tables.writes.update(attempt.tables.writes)
