"""Selects a client's task, and requires its name before a member of several tasks signs anything."""

import os
from pathlib import Path

from fedvault.client.queries.tasks import list_task_heads
from fedvault.client.results import Model
from fedvault.client.session import Session
from fedvault.errors import UnnamedTaskError
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.home.training_log import TrainingLog
from fedvault.ledger.heads import Head
from fedvault.runtime.arguments import Adapter

TASK_VARIABLE = "FEDVAULT_TASK"


def find_named_task(task: str | None) -> str | None:
    """Return `task`, or else the task in the environment, if any."""
    return (os.environ.get(TASK_VARIABLE) or None) if task is None else task


def find_parent_task(parent: Adapter | Model | None) -> str | None:
    """Return the task from which `parent` was read, if it is a Model or has a model card."""
    if isinstance(parent, str | os.PathLike):
        # The module loads numpy, which commands that read no adapter must not wait for.
        from fedvault.client.model_card import read_card_task

        return read_card_task(Path(parent))
    return parent.task if isinstance(parent, Model) else None


async def has_other_tasks(session: Session, head: Head) -> bool:
    """Return whether the member has ever been a participant of a task other than `default`."""
    name = session.home.name
    # One validator's head can precede a task whose model the home has read.
    if name in head.config.tasks.past_participants or TrainingLog(session.home).has_read_other_tasks():
        return True
    if session.genesis.version < 3 and session.has_version_2_tasks is None:
        heads = await list_task_heads(session.ledger, head.for_task(DEFAULT_TASK))
        session.has_version_2_tasks = any(
            item.state.task != DEFAULT_TASK and name in item.config.weights for item in heads
        )
    return bool(session.has_version_2_tasks)


async def check_task_named(
    session: Session, head: Head | None = None, parent_task: str | None = None
) -> None:
    """Raise UnnamedTaskError if the session only assumes `default`, and the member could mean another task.

    `head` is by default that of a read barrier. `parent_task` is the task that the caller's parent names.
    It must be the session's, because two tasks can have the same model, and different readers.
    """
    task = session.ledger.task
    if parent_task not in (None, task):
        raise UnnamedTaskError(
            f"the parent is a model of the task {parent_task!r}, but the selected task is {task!r}, so "
            f"nothing was signed. Pass --task {parent_task}; in Python, pass task=. To submit to {task!r}, "
            "read the parent from that task"
        )
    if session.is_task_named or parent_task:
        return
    if await has_other_tasks(session, head or await session.ledger.read_barrier()):
        raise UnnamedTaskError(
            f"no task is selected, and {session.home.name!r} has been a participant of several tasks, so "
            f"nothing was signed. Pass --task NAME, or --task {DEFAULT_TASK} for that task, or set "
            f"{TASK_VARIABLE}; in Python, pass task="
        )
