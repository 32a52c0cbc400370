"""How a task enters and leaves the state, and the clock that no task's rounds can stop."""

from msgspec.structs import replace

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.encoding import Tag
from fedvault.formats.round_ids import build_round_id
from fedvault.formats.round_records import TickRecord
from fedvault.formats.state import (
    FinishedTask,
    RoundState,
    TaskState,
)
from fedvault.ledger.access.group_keys import put_group_keys
from fedvault.ledger.proofs import verify_quorum
from fedvault.ledger.proposals.governance_changes import record_stored_code
from fedvault.ledger.tables import Table, build_key
from fedvault.ledger.transition import Transition, find_finished_task


def start_task(transition: Transition, name: str) -> None:
    """Open round 0 of a task that the config has just gained."""
    if finished := find_finished_task(transition.tables, name):
        raise InvalidInputError(f"the finished task {finished.config.task.name!r} already has that name")
    config = transition.config.for_task(name)
    first_round = RoundState(build_round_id(name, 0), config.digest, None, transition.height, "closed")
    transition.state = transition.state.add_task(TaskState(first_round))
    transition.round_configs = {**transition.round_configs, name: config}
    put_group_keys(transition.tables, *config.group_keys)


def remove_finished_tasks(transition: Transition) -> None:
    """Move each finished task but `default`, which must be selected, to the history tables."""
    for task_state in transition.state.other_tasks:
        if task_state.round.phase != "ended":
            continue
        name, state, config = task_state.round.task, transition.state, transition.config
        task_config = config.for_task(name).selected_task
        group_keys = tuple(replace(key, wrapped_secrets=(), round_keys=b"") for key in task_config.group_keys)
        finished = FinishedTask(
            transition.ledger_index, replace(task_config, group_keys=group_keys), task_state
        )
        transition.tables.put(build_key(Table.TASK, name.lower()), finished)
        transition.state = replace(
            state, other_tasks=tuple(item for item in state.other_tasks if item is not task_state)
        )
        transition.round_configs = {
            key: item for key, item in transition.round_configs.items() if key != name
        }
        if config.version > 2:
            config = record_stored_code(config, transition.round_config)
        others = tuple(item for item in config.tasks.others if item.task.name != name)
        transition.put_config(config.replace_tasks(others=others))


def apply_tick(transition: Transition, record: TickRecord) -> None:
    state = transition.state
    if record.period != state.period:
        raise RefusedError(f"the tick ends period {record.period}, expected {state.period}", "replay")
    if transition.verify_signatures:
        keys, consortium_id = transition.config.validator_keys, transition.genesis.consortium_id
        verify_quorum(keys, Tag.TICK, consortium_id, (state.epoch, record.period), record.votes)
    transition.state = replace(state, tick_count=state.tick_count + 1)
