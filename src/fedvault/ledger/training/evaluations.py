"""The rules for evaluations: a participant signs at most one for each certified model."""

from msgspec.structs import replace

from fedvault.errors import RefusedError
from fedvault.formats.encoding import Tag
from fedvault.formats.evaluations import EvaluationEntry, EvaluationRecord, EvaluationWithdrawalRecord
from fedvault.ledger.tables import Table, build_key
from fedvault.ledger.transition import DuplicateRecordError, Transition


def apply_evaluation(transition: Transition, record: EvaluationRecord) -> None:
    evaluation, member = record.evaluation, transition.config.get_active_member(record.member)
    transition.check_signature([member.submit_key], Tag.EVALUATION, evaluation, record.signature)
    evaluation.check_metrics()
    if not transition.has_history:
        return
    key = build_key(Table.EVALUATION, evaluation.round_id, member.name)
    if earlier := transition.tables.get(key, EvaluationEntry):
        if earlier.withdrawn_index is not None:
            raise RefusedError(
                f"{member.name!r} has withdrawn its metrics for model {evaluation.round_id}", "conflict"
            )
        if earlier.evaluation == evaluation:
            raise DuplicateRecordError(earlier.ledger_index)
        raise RefusedError(
            f"{member.name!r} has already reported other metrics for model {evaluation.round_id}", "conflict"
        )
    transition.get_task(evaluation.task)[1].get_trainer(member.name)
    transition.check_model(evaluation.round_id)
    transition.tables.put(key, EvaluationEntry(transition.ledger_index, evaluation))


def apply_withdrawal(transition: Transition, record: EvaluationWithdrawalRecord) -> None:
    """A withdrawal is final, so the submit key, which a thief may have, cannot sign one."""
    member, value = transition.config.get_active_member(record.member), (record.round_id, record.member)
    transition.check_signature([member.admin_key], Tag.EVALUATION_WITHDRAWAL, value, record.signature)
    if not transition.has_history:
        return
    key = build_key(Table.EVALUATION, *value)
    if (entry := transition.tables.get(key, EvaluationEntry)) is None:
        raise RefusedError(
            f"{member.name!r} has reported no metrics for model {record.round_id}", "not_found"
        )
    if entry.withdrawn_index is not None:
        raise DuplicateRecordError(entry.withdrawn_index)
    transition.tables.put(key, replace(entry, withdrawn_index=transition.ledger_index))
