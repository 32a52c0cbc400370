"""The list of a consortium's tasks."""

from dataclasses import dataclass
from typing import Any

from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.ledger.heads import Head
from fedvault.remote.ledger_client import LedgerClient
from fedvault.remote.task_history import fetch_finished_tasks


@dataclass(frozen=True)
class TaskSummary:
    """A task as `task list` shows it.

    `round_number` is the current round, or a finished task's last. `participants` are the active ones.
    """

    name: str
    state: str
    round_number: int
    participants: list[str]

    @classmethod
    def from_head(cls, head: Head) -> "TaskSummary":
        state, task = head.state, head.config.task
        # A task is finished only once its last decided round has a model.
        status = "finished" if state.is_finished else "paused" if task.state == "paused" else "running"
        return cls(task.name, status, state.last_opened_round, list(head.config.trainers))

    def to_json(self) -> dict[str, Any]:
        return {
            "name": self.name,
            "state": self.state,
            "round": self.round_number,
            "participants": self.participants,
        }


def describe_task_selection(head: Head) -> str:
    """Return the end of an error that the choice of a wrong task can cause; empty if there is no other."""
    if others := [name for name in head.config.task_names if name != head.state.task]:
        return (
            f". The selected task is {head.state.task!r}; --task or FEDVAULT_TASK selects {', '.join(others)}"
        )
    return ""


async def list_task_heads(ledger: LedgerClient, head: Head) -> list[Head]:
    """Return `head` with each task selected, also each finished one, by name. It must select `default`."""
    heads = [*head.list_tasks(), *map(head.restore_task, await fetch_finished_tasks(ledger, head))]
    return sorted(heads, key=lambda item: item.state.task)


async def list_tasks(ledger: LedgerClient) -> list[TaskSummary]:
    head = await ledger.for_task(DEFAULT_TASK).read_barrier()
    return list(map(TaskSummary.from_head, await list_task_heads(ledger, head)))
