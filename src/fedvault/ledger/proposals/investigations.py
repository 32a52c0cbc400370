"""Investigations: an auditor that a round's trainers have approved may get one masked update's seeds.

These rules only write history rows and refuse records, so a replay without history skips them.
"""

from typing import TypeAlias

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.config import Config
from fedvault.formats.encoding import decode_typed
from fedvault.formats.governance import Investigate
from fedvault.formats.round_ids import RoundId, build_round_id
from fedvault.ledger.proposals.auditor_access import list_auditor_access
from fedvault.ledger.proposals.key_replacements import list_key_replacements
from fedvault.ledger.tables import Table, Tables, build_key
from fedvault.ledger.transition import Transition

# The ledger index of each auditor's latest approval, as pairs in the order of the names.
_Row: TypeAlias = tuple[tuple[str, int], ...]


def _read_row(tables: Tables, round_id: RoundId, member: str) -> dict[str, int]:
    data = tables.read_value(build_key(Table.INVESTIGATION, round_id, member))
    return dict(decode_typed(data, _Row)) if data else {}


def _check_approvers_unchanged(
    transition: Transition, participants: tuple[str, ...], first_index: int
) -> None:
    """Only the participants of a running task approve each other's new keys."""
    for item in list_key_replacements(transition.tables, participants):
        if item.ledger_index > first_index:
            raise RefusedError(
                f"the task is finished, and the proposal at ledger index {item.ledger_index} has replaced a "
                f"key of {item.organization} since the update, so its trainers can no longer approve this"
            )


def record_investigation(transition: Transition, change: Investigate) -> None:
    round_id = build_round_id(change.task, change.round_number)
    round_state, round_config = transition.find_round(round_id), transition.find_round_config(round_id)
    update = round_state.find_update(change.member) if round_state else None
    if update is None or round_config is None:
        raise RefusedError(f"{change.member!r} has no certified update in round {round_id}", "not_found")
    if not round_config.is_masked:
        raise InvalidInputError(f"round {round_id} is not masked, so every auditor reads its updates")
    if change.participants != (expected := tuple(sorted(round_config.trainers))):
        raise InvalidInputError(f"expected the trainers of round {round_id}: {', '.join(expected)}")
    if change.auditor not in list_auditor_access(transition, change.task).approved:
        raise RefusedError(f"{change.auditor!r} is not an active auditor of the task {change.task!r}")
    if transition.get_task(change.task)[1].task.state == "finished":
        _check_approvers_unchanged(transition, change.participants, update.ledger_index)
    indexes = _read_row(transition.tables, round_id, change.member) | {
        change.auditor: transition.ledger_index
    }
    transition.tables.put(build_key(Table.INVESTIGATION, round_id, change.member), sorted(indexes.items()))


def list_investigators(
    tables: Tables, config: Config, round_id: RoundId, member: str, record_count: int
) -> list[str]:
    """Return the active auditors that the first `record_count` records let unmask the update.

    An approval names an auditor without its keys, so it ends when a later proposal replaces one.
    """
    indexes = _read_row(tables, round_id, member)
    replaced = {
        item.organization
        for item in list_key_replacements(tables, indexes)
        if item.ledger_index > indexes[item.organization]
    }
    active = {item.name for item in config.auditors if item.state == "active"} - replaced
    return [name for name, ledger_index in indexes.items() if ledger_index < record_count and name in active]
