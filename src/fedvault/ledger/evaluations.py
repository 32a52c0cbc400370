"""The rule for evaluations: a participant signs at most one for each certified model."""

from fedvault.errors import RefusedError
from fedvault.formats.encoding import Tag
from fedvault.formats.evaluations import EvaluationEntry, EvaluationRecord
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
        if earlier.evaluation == evaluation:
            raise DuplicateRecordError(earlier.ledger_index)
        raise RefusedError(
            f"{member.name!r} has already reported other metrics for model {evaluation.round_id}", "conflict"
        )
    transition.get_task(evaluation.task)[1].get_trainer(member.name)
    transition.check_model(evaluation.round_id)
    transition.tables.put(key, EvaluationEntry(transition.ledger_index, evaluation))
