"""Selects a client's task, and keeps another task's update out of `default` when the caller names none."""

import os
from contextlib import suppress
from pathlib import Path

from fedvault.client.lineage import measure_distance
from fedvault.client.results import Model
from fedvault.client.session import Session
from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.config import Config
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.home.training_log import TrainingLog
from fedvault.ledger.heads import Head
from fedvault.runtime.arguments import Adapter

TASK_VARIABLE = "FEDVAULT_TASK"
# Training on similar data approaches another task's model. So if the home has read the parent in `default`,
# the other model's distance must be at most this fraction of the parent's.
MAX_DISTANCE_RATIO = 0.5


def find_named_task(task: str | None) -> str | None:
    """Return `task`, or else the task in the environment, if any."""
    return (os.environ.get(TASK_VARIABLE) or None) if task is None else task


def select_task(task: str | None) -> str:
    """Return the named task, or else `default`."""
    named_task = find_named_task(task)
    return DEFAULT_TASK if named_task is None else named_task


def find_parent_task(parent: Adapter | Model | None) -> str | None:
    """Return the task from which `parent` was read, if it is a Model or has a model card."""
    if isinstance(parent, str | os.PathLike):
        # The module loads numpy, which commands that read no adapter must not wait for.
        from fedvault.client.model_card import read_card_task

        return read_card_task(Path(parent))
    return parent.task if isinstance(parent, Model) else None


def _create_task_error(cause: str, task: str) -> InvalidInputError:
    return InvalidInputError(
        f"{cause} of the task {task!r}, but no task is selected, so the update would go to {DEFAULT_TASK!r}. "
        f"Pass --task {task} or --task {DEFAULT_TASK}; in Python, Client(home, task=...)"
    )


def check_parent_task(selected_task: str, parent_task: str | None) -> None:
    if parent_task and parent_task != selected_task:
        raise _create_task_error("the parent is a model", parent_task)


def _has_further_readers(config: Config, other: Config) -> bool:
    shares_updates = config.update_readers == "members" and other.update_readers != "members"
    return shares_updates or not set(config.trainers) <= set(other.trainers)


async def check_other_tasks(session: Session, head: Head, payload: memoryview, fingerprint: bytes) -> None:
    """Raise InvalidInputError if the update appears to belong to a task that has fewer readers."""
    home, parent = session.home, head.state.round.parent
    assert parent is not None
    for task in head.config.task_names:
        config, log = head.config.for_task(task), TrainingLog(home, task)
        if not _has_further_readers(head.config, config):
            continue
        if (number := log.read_candidate_parent(fingerprint)) is None:
            number = log.read_pending_round()
        if (
            number is None
            or session.genesis.get_definition(config).spec.tensors != session.definition.spec.tensors
        ):
            continue
        max_distance = await measure_distance(session, payload, parent.round_number)
        if TrainingLog(home, head.state.task).read_last_model_round() == parent.round_number:
            max_distance *= MAX_DISTANCE_RATIO
        other_session = Session(home, task)
        try:
            # The member may no longer be a reader of that task.
            with suppress(RefusedError):
                await other_session.open_task()
                if await measure_distance(other_session, payload, number) <= max_distance:
                    raise _create_task_error(f"the update appears to start from model {number}", task)
        finally:
            await other_session.close()
