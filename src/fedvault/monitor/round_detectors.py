"""The conditions of each task's rounds."""

import math
from collections.abc import Iterator, Sequence

from fedvault.client import results
from fedvault.formats.audits import MAX_QUERIED_ROUNDS
from fedvault.formats.config import Config
from fedvault.formats.round_ids import split_round_id
from fedvault.ledger.training.audits import get_auditor_keys, list_open_disputes
from fedvault.ledger.training.rounds import find_missing_members
from fedvault.monitor.conditions import Condition, Finding
from fedvault.monitor.observation import Observation, TaskObservation
from fedvault.monitor.observer import MISSED_ROUND_COUNT
from fedvault.runtime.text import format_duration, join_names

MIN_MODEL_WAIT_SECONDS = 10.0
MAX_UNAUDITED_ROUNDS = 3


def describe_shortfall(config: Config, senders: Sequence[str]) -> str | None:
    """Return what the updates of `senders` lack for a model."""
    if (missing_count := config.rounds.min_updates - len(senders)) > 0:
        return f"{missing_count} more update{'s' * (missing_count > 1)}"
    if (missing_share := config.rounds.min_weight_share - config.compute_weight_share(senders)) > 0:
        return f"another {missing_share:.1%} of the weight"
    return None


def describe_wait(task: TaskObservation) -> str:
    """Return what the current round is waiting for."""
    head, current, remaining = task.head, task.head.state.round, task.remaining_seconds
    if not task.is_running and current.phase == "open":
        return "The task is paused, so the round does not close."
    if head.round_config.awaits_keys:
        return "It waits for the aggregators to confirm new group keys."
    if current.phase != "open":
        return "It waits for the aggregators' model." if current.number else "It waits for the initial model."
    remaining = None if remaining == math.inf else remaining
    if shortfall := describe_shortfall(head.round_config, current.list_senders()):
        if remaining is None:
            return f"It waits for {shortfall}."
        tense = "is in {}" if remaining > 0 else "passed {} ago"
        return f"It waits for {shortfall}. The deadline {tense.format(format_duration(abs(remaining)))}."
    text = (
        f"It closes in {format_duration(remaining)}."
        if remaining and remaining > 0
        else "It is due to close."
    )
    if shortfall := describe_shortfall(head.round_config, [item.member for item in current.get_input_set()]):
        text += f" Revoked updates are not usable, so without {shortfall} it ends without a model."
    return text


def _list_running_tasks(observation: Observation) -> list[TaskObservation]:
    return [task for task in observation.require_value(observation.tasks) if task.is_running]


def detect_overdue_rounds(observation: Observation) -> Iterator[Finding]:
    for task in _list_running_tasks(observation):
        head, current = task.head, task.head.state.round
        if current.number == 0:
            fix = "Start the aggregators, with the initial model in their homes"
            yield Condition.ROUND_OVERDUE.create_finding(
                task.name, f"task {task.name} has no model 0 yet", fix
            )
        elif current.phase == "open":
            remaining = observation.require_value(task.remaining_seconds)
            if -remaining > head.round_config.rounds.deadline_seconds:
                missing = join_names(sorted(find_missing_members(current, head.round_config, head.config)))
                message = f"round {current.number} of task {task.name} is stalled. {describe_wait(task)}"
                fix = f"Ask {missing} to submit, or propose `--pause-task {task.name}`"
                yield Condition.ROUND_OVERDUE.create_finding(task.name, message, fix)


def detect_overdue_models(observation: Observation) -> Iterator[Finding]:
    for task in _list_running_tasks(observation):
        current = task.head.state.round
        if current.phase != "closed" or (close_ms := task.head.state.last_close_ms) is None:
            continue
        elapsed = observation.time + observation.require_value(observation.clock_offset) - close_ms / 1000
        if elapsed > max(task.head.round_config.rounds.deadline_seconds / 2, MIN_MODEL_WAIT_SECONDS):
            message = (
                f"round {current.number} of task {task.name} is stalled: it closed "
                f"{format_duration(elapsed)} ago, and has no model"
            )
            fix = (
                "Have the aggregators' operators start them and check their logs. If an input is lost, see "
                "'A round that cannot end' in docs/governance.md"
            )
            yield Condition.MODEL_OVERDUE.create_finding(task.name, message, fix)


def detect_missed_rounds(observation: Observation) -> Iterator[Finding]:
    """A round that a proposal ended before its close counts for nobody."""
    for task in _list_running_tasks(observation):
        rounds = observation.require_value(task.ended_rounds, "ended_rounds")
        outcomes = [item.get_outcomes() for item in rounds if item.round.close_index is not None]
        for name in task.head.config.trainers if len(outcomes) == MISSED_ROUND_COUNT else ():
            if all(item.get(name) in ("missing", "excluded") for item in outcomes):
                first, last = rounds[-1].round.round_number, rounds[0].round.round_number
                message = f"{name} had no usable update in rounds {first} to {last} of task {task.name}"
                is_own = name == observation.viewer
                condition = Condition.ROUNDS_MISSED if is_own else Condition.PEER_ROUNDS_MISSED
                fix = (
                    f"Check the trainer's log, and `fedvault round show {last} --task {task.name}`"
                    if is_own
                    else f"Tell the operator of {name}"
                )
                yield condition.create_finding(f"{task.name}/{name}", message, fix)


def detect_disputes(observation: Observation) -> Iterator[Finding]:
    """A dispute concerns certified models, so it is also reported for a task that is paused or finished."""
    observation.require_quorum()
    for dispute in list_open_disputes(observation.head.state):
        fix = "Stop using these models, and see 'A round is disputed' in docs/audit.md"
        yield Condition.MODEL_DISPUTED.create_finding(
            f"{dispute.task}/{dispute.auditor}", dispute.describe(), fix
        )


def _list_audited_rounds(config: Config, audits: Sequence[results.Audit]) -> dict[str, int]:
    """Return, for each active auditor among `audits`, the round up to which its results are final."""
    audited_rounds = {}
    for name in get_auditor_keys(config):
        if own := [item for item in audits if item.auditor == name]:
            final_rounds = (item.round_number for item in own if item.result != "incomplete")
            audited_rounds[name] = max(final_rounds, default=min(item.round_number for item in own) - 1)
    return audited_rounds


def _list_watchers(observation: Observation, task: TaskObservation) -> set[str]:
    """Return the active auditors that have signed a result in `task`, as of its head."""
    return get_auditor_keys(task.head.config).keys() & {
        item.name
        for item in observation.list_changes("first_audit")
        if split_round_id(item.round_id)[0] == task.name and item.ledger_index < task.head.state.record_count
    }


def detect_audit_lag(observation: Observation) -> Iterator[Finding]:
    """A task that no auditor has ever watched is not expected to have results.

    An auditor can sign a result without a replay, so each one that has watched it is also checked alone.
    """
    for task in _list_running_tasks(observation):
        state, config = task.head.state, task.head.config
        watchers = _list_watchers(observation, task)
        min_round = state.round.number - 1 - MAX_UNAUDITED_ROUNDS
        if (state.audited_round is None and not watchers) or min_round < 0:
            continue
        prefix = f"task {task.name} is in round {state.round.number}, and"
        if state.audited_round is None or state.audited_round < min_round:
            progress = (
                "no round is confirmed"
                if state.audited_round is None
                else f"audited up to {state.audited_round}"
            )
            yield Condition.AUDIT_LAGGING.create_finding(
                task.name, f"{prefix} {progress}", "Ask an auditor to check `fedvault audit watch`"
            )
            continue
        audited_rounds = _list_audited_rounds(
            config, observation.require_value(task.recent_audits, "recent_audits")
        )
        lagging = {
            name: f"has audited it up to {number}"
            for name, number in audited_rounds.items()
            if number < min_round
        }
        lagging |= dict.fromkeys(
            sorted(watchers - audited_rounds.keys()), f"has no result in the last {MAX_QUERIED_ROUNDS} rounds"
        )
        for name, progress in lagging.items():
            yield Condition.AUDIT_LAGGING.create_finding(
                f"{task.name}/{name}",
                f"{prefix} {name} {progress}",
                f"Ask {name} to check `fedvault audit watch`",
            )
