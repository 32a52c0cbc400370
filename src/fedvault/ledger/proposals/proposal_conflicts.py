"""The rule that keeps a proposal from undoing or ignoring what other proposals decided after its draft.

An organization's own edits outdate no proposal, or they would be a veto. The rule needs history.
"""

from bisect import bisect_left
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from fedvault.errors import RefusedError
from fedvault.formats import governance as formats
from fedvault.formats.config import Config
from fedvault.formats.round_ids import DEFAULT_TASK, build_round_id, describe_task
from fedvault.formats.state import RoundState, State
from fedvault.ledger.access.former_readers import list_reading_members
from fedvault.ledger.config_rows import find_config
from fedvault.ledger.proposals.approvals import list_named_readers
from fedvault.ledger.proposals.auditor_access import get_admission_index
from fedvault.ledger.proposals.executions import (
    format_key_name,
    format_threshold_name,
    iterate_executions,
    list_changed_values,
    list_value_names,
    map_task_settings,
    read_upgrade_index,
)
from fedvault.ledger.proposals.fitted_thresholds import fit_thresholds, map_thresholds
from fedvault.ledger.proposals.governance_changes import AGGREGATOR_DECRYPTION_KEY_NAME, apply_changes
from fedvault.ledger.proposals.key_replacements import list_key_replacements
from fedvault.ledger.proposals.risks import check_risks_accepted, list_task_finishes
from fedvault.ledger.proposals.task_changes import list_trainer_weights, map_default_weights
from fedvault.ledger.training.retractions import iterate_revocations
from fedvault.ledger.transition import Transition

# This bounds the history that a proposer can make the validators read.
MAX_DRAFT_AGE_RECORDS = 2**14
_READER_KEY_NAMES = ("admin", "decryption", "aggregator", AGGREGATOR_DECRYPTION_KEY_NAME)


class Conflict(NamedTuple):
    """The value `name` has changed after a proposal's draft, no later than at `ledger_index`."""

    name: str
    ledger_index: int


def _iterate_copied_values(drafted: Config, config: Config, result: Config) -> Iterator[str]:
    """Yield the values that `result` has as `propose` copies them from `drafted`, but not from `config`."""
    old_weights, weights = map_default_weights(drafted), map_default_weights(config)
    old_settings, settings = map_task_settings(drafted), map_task_settings(config)
    old_common, common = list_trainer_weights(drafted), list_trainer_weights(config)
    for name, weight in map_default_weights(result).items():
        is_new = name not in config.members_by_name or "trainer" not in config.members_by_name[name].roles
        if is_new and name in result.all_trainers and old_common == {weight} != common:
            yield f"the common weight, which {name} would get"
    for task in result.list_tasks():
        is_new = task.task.name not in config.task_names
        participants = {} if is_new else config.for_task(task.task.name).weights
        for name, weight in task.weights.items():
            if name not in participants and old_weights.get(name) == weight != weights[name]:
                yield f"the weight of {name}, which it would get{describe_task(task.task.name)}"
        if not is_new:
            continue
        for name, value in map_task_settings(task).items():
            if old_settings[name] == value != settings[name]:
                yield f"{name}, with which the task {task.task.name!r} would start"


def _iterate_fitting_thresholds(config: Config, result: Config) -> Iterator[str]:
    for task in config.list_tasks():
        changed = result.for_task(task.task.name)
        for field, value in fit_thresholds(task, changed).items():
            if map_thresholds(changed)[field].value == value:
                yield format_threshold_name(field, task)


def _iterate_new_reader_keys(config: Config, result: Config) -> Iterator[str]:
    """Yield the key names of each member that `result` makes a reader, which a proposal only names."""
    for task in result.list_tasks():
        previous = config.for_task(task.task.name if task.task.name in config.task_names else DEFAULT_TASK)
        for member in list_reading_members(task) - list_reading_members(previous):
            yield from (format_key_name(key_name, member) for key_name in _READER_KEY_NAMES)


def _iterate_config_conflicts(
    transition: Transition, changes: Sequence[formats.Change], draft_index: int
) -> Iterator[Conflict]:
    if not (executions := list(iterate_executions(transition.tables, draft_index))):
        return
    config, drafted = transition.config, find_config(transition.tables, executions[-1].config_digest)
    assert drafted
    result = apply_changes(config, transition.round_config, changes)
    names = set(list_changed_values(config, result)).difference(_iterate_fitting_thresholds(config, result))
    names.update(_iterate_new_reader_keys(config, result))
    if any(task.is_masked and task.task.name not in config.task_names for task in result.list_tasks()):
        # The participants of a task approve no change of the inspectors before the task exists.
        names.update(name for item in config.tasks.inspectors for name in list_value_names(item))
    for entry in executions:
        yield from (Conflict(name, entry.ledger_index) for name in entry.names if name in names)
    for name in _iterate_copied_values(drafted, config, result):
        yield Conflict(name, executions[0].ledger_index)


def _iterate_retraction_conflicts(
    transition: Transition, changes: Sequence[formats.Change], draft_index: int
) -> Iterator[Conflict]:
    """A revocation or erasure may repeat another, but not undo an annulment that it did not know."""
    rollback_tasks = {change.task for change in changes if isinstance(change, formats.RollBack)}
    # After a rollback, an auditor may repeat a dispute that an earlier dismissal would match.
    rollback_tasks |= {item.dispute.task for item in changes if isinstance(item, formats.DismissDispute)}
    for rollback in transition.state.all_rollbacks:
        if rollback.task in rollback_tasks and rollback.ledger_index >= draft_index:
            name = (
                f"the lineage{describe_task(rollback.task)}, by a rollback to model {rollback.restored_round}"
            )
            yield Conflict(name, rollback.ledger_index)
    revoked, annulled = (
        {(change.member, change.fingerprint) for change in changes if isinstance(change, kind)}
        for kind in (formats.RevokeUpdate, formats.AnnulRevocation)
    )
    erasures = (change for change in changes if isinstance(change, formats.EraseUpdate))
    revoked |= {(change.blob.header.member, change.fingerprint) for change in erasures}
    link = transition.state.last_revocation if revoked or annulled else None
    for entry in iterate_revocations(transition.tables, link, draft_index):
        update = entry.member, entry.fingerprint
        if update in annulled or (update in revoked and entry.kind == "annulment"):
            name = f"the revocation of the update of {entry.member} in round {entry.round_id}"
            yield Conflict(name, entry.ledger_index)


def _find_round_at(transition: Transition, state: State, ledger_index: int) -> RoundState:
    """Return the round of the selected task that was current before the record at `ledger_index`."""

    def get_round(number: int) -> RoundState:
        return transition.find_round(build_round_id(state.task, number)) or state.round

    def is_unfinished(number: int) -> bool:
        end_index = get_round(number).end_index
        return end_index is None or end_index >= ledger_index

    return get_round(bisect_left(range(state.round.number), True, key=is_unfinished))


def _list_retracted_rounds(changes: Sequence[formats.Change], task: str) -> list[int]:
    updates = [change for change in changes if isinstance(change, formats.RevokeUpdate)]
    headers = [change.blob.header for change in changes if isinstance(change, formats.EraseUpdate)]
    rounds = [(item.task, item.round_number) for item in updates]
    rounds += [(item.task, item.round_number) for item in headers]
    return [number for name, number in rounds if name == task]


def _iterate_model_conflicts(
    transition: Transition, changes: Sequence[formats.Change], draft_index: int
) -> Iterator[Conflict]:
    """A rollback abandons new models only if they follow a model or an update that its approvers rejected."""
    for change in changes:
        if not isinstance(change, formats.RollBack):
            continue
        transition.check_model(build_round_id(change.task, change.round_number), change.fingerprint)
        state = transition.get_task(change.task)[0]
        drafted, latest = _find_round_at(transition, state, draft_index), state.round.parent
        drafted_number = drafted.parent.round_number if drafted.parent else 0
        retracted = _list_retracted_rounds(changes, change.task)
        if (
            latest
            and drafted_number <= change.round_number < latest.round_number
            and not any(number > change.round_number for number in retracted)
        ):
            name = f"the latest model{describe_task(change.task)}, to model {latest.round_number}"
            yield Conflict(name, transition.ledger_index - 1)


def _iterate_admission_conflicts(
    transition: Transition, changes: Sequence[formats.Change], draft_index: int
) -> Iterator[Conflict]:
    """An approval names an auditor without its keys, so it covers only the admission that it knew."""
    for change in changes:
        for name in change.auditors if isinstance(change, formats.ApproveAuditors) else ():
            if (admission_index := get_admission_index(transition, name)) >= draft_index:
                yield Conflict(f"the admission of {name}", admission_index)


def check_no_conflict(transition: Transition, proposal: formats.Proposal, proposal_index: int) -> None:
    """Raise RefusedError if the proposal at `proposal_index` is outdated, or as `apply_changes` does."""
    if transition.config.version < 3 or not transition.has_history:
        return
    if proposal_index < read_upgrade_index(transition.tables):
        raise RefusedError(
            "the proposal is outdated, because it precedes the upgrade to ledger version 3, before which no "
            "history of changes was kept; if its changes are still needed, propose them again",
            "conflict",
        )
    draft_index = max(min(proposal.draft_index, proposal_index), proposal_index - MAX_DRAFT_AGE_RECORDS)
    for iterate_conflicts in (
        _iterate_retraction_conflicts,
        _iterate_model_conflicts,
        _iterate_config_conflicts,
        _iterate_admission_conflicts,
    ):
        if conflict := next(iterate_conflicts(transition, proposal.changes, draft_index), None):
            raise RefusedError(
                f"the proposal is outdated, because the records up to ledger index {conflict.ledger_index} "
                f"have changed {conflict.name}; if its changes are still needed, propose them again",
                "conflict",
            )
    if any(isinstance(change, formats.RollBack) for change in proposal.changes):
        # The last round can open while the proposal is open, so each approval repeats this check.
        result = apply_changes(transition.config, transition.round_config, proposal.changes)
        check_risks_accepted(list_task_finishes(transition.state, result, proposal.changes), proposal.changes)
    # Another proposal can replace a reader's keys while this one is open.
    readers = list_named_readers(transition.config, proposal.changes)
    check_risks_accepted(list_key_replacements(transition.tables, readers), proposal.changes)
