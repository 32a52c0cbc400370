"""The conditions of masked tasks: their inspectors, and the replay of their rounds."""

from collections.abc import Iterator

from fedvault.formats.audits import MAX_QUERIED_ROUNDS
from fedvault.formats.thresholds import compute_majority
from fedvault.monitor.conditions import Condition, Finding
from fedvault.monitor.observation import Observation, TaskObservation
from fedvault.monitor.round_detectors import MAX_UNAUDITED_ROUNDS
from fedvault.monitor.server_detectors import describe_failure
from fedvault.runtime.text import join_names

MAX_REPLAY_DELAY_SECONDS = 3600.0


def detect_inspector_shortage(observation: Observation) -> Iterator[Finding]:
    """The round's own inspectors count, so a successor helps only from the next round."""
    observation.require_access()
    probes = observation.select_probes("inspector")
    ready = {probe.server.member for probe in probes if describe_failure(probe) is None}
    for task in map(TaskObservation, observation.head.list_tasks()):
        if not (task.is_running and task.head.state.masked_round):
            continue
        names = task.head.round_config.active_inspectors.keys()
        if len(names & ready) < (required_count := compute_majority(len(names))):
            message = (
                f"task {task.name} has {len(names & ready)} ready inspectors, expected {required_count}, "
                f"so `submit` fails; not {join_names(sorted(names - ready))}"
            )
            fix = "Have their operators start them, or see 'An inspector is down' in docs/operations.md"
            yield Condition.TOO_FEW_INSPECTORS.create_finding(task.name, message, fix)


def _list_due_rounds(observation: Observation, task: TaskObservation) -> range:
    """A replay is due MAX_UNAUDITED_ROUNDS rounds later, or MAX_REPLAY_DELAY_SECONDS after a later close."""
    state = task.head.state
    first_round = observation.require_value(task.first_masked_round, "first_masked_round")
    now = observation.time + observation.require_value(observation.clock_offset)
    is_idle = now - (state.last_close_ms or 0) / 1000 > MAX_REPLAY_DELAY_SECONDS
    end_round = state.round.number - (0 if is_idle else MAX_UNAUDITED_ROUNDS)
    return range(max(first_round, state.round.number - MAX_QUERIED_ROUNDS), end_round)


def detect_unreplayed_rounds(observation: Observation) -> Iterator[Finding]:
    """Only a replay detects a lying committee, so this also holds if nobody has ever watched the task."""
    for task in observation.require_value(observation.tasks):
        if not task.head.round_config.is_masked:
            continue
        audits = observation.require_value(task.recent_audits, "recent_audits")
        replayed = {item.round_number for item in audits if item.result != "incomplete"}
        if numbers := [number for number in _list_due_rounds(observation, task) if number not in replayed]:
            message = (
                f"{len(numbers)} masked round(s) of task {task.name} have no replay, from round {numbers[0]} "
                "on, so a wrong model would be undetected"
            )
            fix = f"Ask {task.head.config.rounds.replayer or 'an auditor'} to run `fedvault audit watch`"
            yield Condition.ROUND_UNREPLAYED.create_finding(task.name, message, fix)
