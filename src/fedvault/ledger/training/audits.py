"""Rules for auditors' results, and for the disputes that they open."""

from collections.abc import Iterable

from msgspec.structs import replace

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.audits import (
    AUDIT_RESULTS,
    MAX_DETAIL_BYTES,
    Audit,
    AuditEntry,
    AuditRecord,
    AuditResult,
    Dispute,
)
from fedvault.formats.config import Config
from fedvault.formats.encoding import Tag
from fedvault.formats.round_ids import RoundId, build_round_id, split_round_id
from fedvault.formats.state import State
from fedvault.ledger.tables import Table, build_key
from fedvault.ledger.training.retractions import find_rollback_index, list_ancestor_rounds
from fedvault.ledger.transition import Transition


def get_auditor_keys(config: Config) -> dict[str, bytes]:
    """Return the client key of each active auditor, and of the participant that is the task's `replayer`.

    No other member counts, because it could confirm its own aggregator's lie.
    """
    keys = {item.name: item.client_key for item in config.auditors if item.state == "active"}
    if replayer := config.trainers.get(config.rounds.replayer or ""):
        keys[replayer.name] = replayer.client_key
    return keys


def _get_signer_key(transition: Transition, audit: Audit) -> bytes:
    """Only the history has a finished task's replayer, so a replay without it accepts any member's key."""
    config = transition.config
    if member := config.active_members.get(audit.member) if config.version > 3 else None:
        if not transition.has_history:
            return member.client_key
        config = transition.get_task(audit.task)[1]
        round_config = transition.find_round_config(audit.round_id)
        if audit.member in get_auditor_keys(config) and round_config and not round_config.is_masked:
            raise RefusedError(f"round {audit.round_id} is not masked, so only an auditor signs its result")
    if (key := get_auditor_keys(config).get(audit.member)) is None:
        raise RefusedError(f"{audit.member!r} is not an active auditor")
    return key


def _get_subject(auditor: str, result: AuditResult) -> str:
    return f"audit/{result}/{auditor}"


def _put_disputes(transition: Transition, disputes: Iterable[Dispute]) -> None:
    transition.state = replace(transition.state, disputes=tuple(disputes))


def get_rollback_prefix(ledger_index: int) -> str:
    """Return how the detail of a dispute begins that an auditor repeats after the task's latest rollback.

    Version 2 deleted the disputes of abandoned models, which that rollback may have restored.
    """
    return f"after rollback {ledger_index}: "


def _is_abandoned(state: State, task: str, round_number: int) -> bool:
    return find_rollback_index(state.list_rollbacks(task), round_number) is not None


def _open_dispute(transition: Transition, audit: Audit) -> None:
    """An auditor has one range between two rollbacks of a task, so a lying one cannot enlarge the state.

    Version 2 had one range in each task, and ignored abandoned rounds.
    """
    state, is_current_version = transition.state, transition.config.version > 2
    if not is_current_version and _is_abandoned(state, audit.task, audit.round_number):
        return

    def build_range_key(item: Dispute) -> tuple[str, str, int]:
        rollbacks = state.list_rollbacks(item.task) if is_current_version else ()
        return item.task, item.auditor, sum(entry.ended_round < item.first_round for entry in rollbacks)

    disputes, number = {build_range_key(item): item for item in state.disputes}, audit.round_number
    added = Dispute(audit.task, audit.member, number, number)
    earlier = disputes.get(key := build_range_key(added), added)
    disputes[key] = replace(
        earlier, first_round=min(earlier.first_round, number), last_round=max(earlier.last_round, number)
    )
    _put_disputes(transition, disputes.values())


def _claim_result(transition: Transition, audit: Audit) -> None:
    """Raise DuplicateRecordError if the auditor has a result for the round that is at least as final."""
    subject, rollbacks = _get_subject(audit.member, audit.result), transition.state.list_rollbacks(audit.task)
    if (
        transition.config.version > 2
        and audit.result == "disputed"
        and rollbacks
        and audit.detail.startswith(get_rollback_prefix(rollbacks[-1].ledger_index))
    ):
        transition.claim_unique(audit.round_id, f"{subject}/{rollbacks[-1].ledger_index}")
    elif transition.config.version > 2 and audit.reports_readable_exclusion:
        # It raises an alert, so it may follow another incomplete result.
        for result in reversed(AUDIT_RESULTS[1:]):
            transition.check_unique(audit.round_id, _get_subject(audit.member, result))
        transition.claim_unique(audit.round_id, f"{subject}/readable")
    else:
        for result in reversed(AUDIT_RESULTS[AUDIT_RESULTS.index(audit.result) :]):
            transition.check_unique(audit.round_id, _get_subject(audit.member, result))
    transition.put_unique(audit.round_id, subject)


def _advance_audited_round(transition: Transition, audit: Audit) -> None:
    state = transition.state
    numbers = dict(map(split_round_id, state.audited_rounds))
    numbers[audit.task] = max(audit.round_number, numbers.get(audit.task, 0))
    round_ids = (build_round_id(task, numbers[task]) for task in state.task_names if task in numbers)
    transition.state = replace(state, audited_rounds=tuple(round_ids))


def apply_audit(transition: Transition, record: AuditRecord) -> None:
    audit = record.audit
    transition.check_signature([_get_signer_key(transition, audit)], Tag.AUDIT, audit, record.signature)
    if (byte_count := len(audit.detail.encode())) > MAX_DETAIL_BYTES:
        raise InvalidInputError(f"the detail has {byte_count} bytes, expected at most {MAX_DETAIL_BYTES}")
    ended = transition.find_round(audit.round_id)
    if transition.has_history and (ended is None or ended.end_index is None):
        raise RefusedError(f"round {audit.round_id} has not ended", "not_found")
    _claim_result(transition, audit)
    entry = AuditEntry(audit, transition.ledger_index)
    transition.tables.put(build_key(Table.AUDIT, audit.round_id, entry.ledger_index), entry)
    if audit.result != "incomplete":
        _advance_audited_round(transition, audit)
    if audit.result == "disputed":
        _open_dispute(transition, audit)


def close_abandoned_disputes(transition: Transition, task: str, restored_round: int) -> None:
    """Remove the rounds that a rollback to `restored_round` abandons from the disputes, as version 2 does."""
    disputes = (
        replace(item, last_round=min(item.last_round, restored_round)) if item.task == task else item
        for item in transition.state.disputes
    )
    _put_disputes(transition, (item for item in disputes if item.first_round <= item.last_round))


def dismiss_dispute(transition: Transition, dismissed: Dispute) -> None:
    """A dispute stays if an active auditor has extended it beyond what the approvers saw."""
    config = transition.config
    # Only the history has a finished task's replayer, so any active member counts.
    is_active = dismissed.auditor in get_auditor_keys(config) or dismissed.auditor in config.active_members

    def is_dismissed(item: Dispute) -> bool:
        is_extended = item.first_round < dismissed.first_round or item.last_round > dismissed.last_round
        is_named = (item.task, item.auditor) == (dismissed.task, dismissed.auditor)
        return is_named and not (is_active and is_extended)

    _put_disputes(transition, (item for item in transition.state.disputes if not is_dismissed(item)))


def list_open_disputes(state: State) -> list[Dispute]:
    """Return the disputes that affect the current or final model of any task."""
    return [item for item in state.disputes if not _is_abandoned(state, item.task, item.first_round)]


def list_model_disputes(state: State, round_id: RoundId) -> list[Dispute]:
    """Return the disputes about the round or one of its ancestors, also if a rollback has abandoned it."""
    task, number = split_round_id(round_id)
    ancestors = list_ancestor_rounds(state.list_rollbacks(task), number)
    return [
        item
        for item in state.disputes
        if item.task == task and any(item.first_round in rounds for rounds in ancestors)
    ]


def check_confirmed(transition: Transition, round_id: RoundId) -> None:
    """Raise RefusedError unless an active auditor confirms the round, and no open dispute affects it.

    `transition` must have history.
    """

    def has_result(auditor: str, result: AuditResult) -> bool:
        key = build_key(Table.UNIQUE, round_id, _get_subject(auditor, result))
        return transition.tables.read_value(key) is not None

    if disputes := list_model_disputes(transition.state, round_id):
        raise RefusedError(f"model {round_id} is not confirmed: {disputes[0].describe()}", "conflict")
    if not any(
        has_result(name, "confirmed") and not has_result(name, "disputed")
        for name in get_auditor_keys(transition.get_task(split_round_id(round_id)[0])[1])
    ):
        raise RefusedError(
            f"no active auditor has confirmed round {round_id} with `fedvault audit watch`", "not_found"
        )
