"""Version 3's update record, whose sender must have compared it with its updates in other tasks."""

from fedvault.errors import RefusedError
from fedvault.formats.round_records import UpdateRecord
from fedvault.formats.statements import ComparedRequest, Statement
from fedvault.ledger.tables import Table, build_key
from fedvault.ledger.training import rounds
from fedvault.ledger.training.round_keys import MAX_KEYS_PER_ROUND, read_round_keys
from fedvault.ledger.transition import Transition


def _check_submit_key_count(transition: Transition, statement: Statement) -> None:
    """Version 3's evidence names no key, so an update under a later submit key could escape it."""
    keys = read_round_keys(transition.tables, statement.round_id, statement.member, "submit")
    if (
        keys
        and transition.config.members_by_name[statement.member].submit_key not in keys[:MAX_KEYS_PER_ROUND]
    ):
        raise RefusedError(
            f"{statement.member!r} has had over {MAX_KEYS_PER_ROUND} submit keys during round "
            f"{statement.round_id}; it can submit again in the next round"
        )


def apply_update(transition: Transition, record: UpdateRecord) -> None:
    """Raise RefusedError unless the sender has compared the update with its latest one on the same parent."""
    rounds.apply_update(transition, record)
    signed, statement = record.signed, record.signed.statement
    if transition.has_history:
        # A partial row can be full without the round's first keys, and would refuse a valid update.
        _check_submit_key_count(transition, statement)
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
