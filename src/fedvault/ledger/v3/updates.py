"""Version 3's update record, whose sender must have compared it with its updates in other tasks."""

from fedvault.errors import RefusedError
from fedvault.formats.round_records import UpdateRecord
from fedvault.formats.statements import ComparedRequest
from fedvault.ledger import rounds
from fedvault.ledger.tables import Table, build_key
from fedvault.ledger.transition import Transition


def apply_update(transition: Transition, record: UpdateRecord) -> None:
    """Raise RefusedError unless the sender has compared the update with its latest one on the same parent."""
    rounds.apply_update(transition, record)
    signed, statement = record.signed, record.signed.statement
    key = build_key(Table.PARENT_USE, statement.parent, statement.member)
    task, index = transition.tables.get(key, tuple[str, int]) or (statement.task, 0)
    if task != statement.task and not (
        isinstance(signed, ComparedRequest) and signed.compared_index >= index
    ):
        raise RefusedError(
            f"update {statement.fingerprint.hex()} may be a replay: {statement.member!r} has not compared it "
            f"with its update at ledger index {index}, which has the same parent in the task {task!r}",
            "replay",
        )
    if len(transition.config.task_names) > 1 or task != statement.task:
        transition.tables.put(key, (statement.task, transition.ledger_index))
