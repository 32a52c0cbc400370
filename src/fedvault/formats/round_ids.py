"""The name of a round among those of all tasks."""

from typing import Annotated, TypeAlias

from msgspec import Meta

from fedvault.formats.encoding import Struct, Unsigned

DEFAULT_TASK = "default"
# A task's name becomes part of file names and table keys.
TASK_NAME_PATTERN = r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}"

TaskName: TypeAlias = Annotated[str, Meta(max_length=64, pattern=rf"\A{TASK_NAME_PATTERN}\Z")]


class TaskRound(Struct, frozen=True):
    """A round of a task other than `default`."""

    task: TaskName
    number: Unsigned

    def __post_init__(self) -> None:
        if self.task == DEFAULT_TASK:
            raise ValueError(f"a round of the task {DEFAULT_TASK!r} is encoded as its number")

    def __str__(self) -> str:
        return f"{self.number} of task {self.task!r}"


# A bare number is a round of `default`, so every version 1 value keeps its encoding.
RoundId: TypeAlias = Unsigned | TaskRound


def build_round_id(task: str, number: int) -> RoundId:
    return number if task == DEFAULT_TASK else TaskRound(task, number)


def split_round_id(round_id: RoundId) -> tuple[str, int]:
    """Return the task and the round's number in it."""
    return (DEFAULT_TASK, round_id) if isinstance(round_id, int) else (round_id.task, round_id.number)


def format_round_id(round_id: RoundId, width: int = 0) -> str:
    """Return NUMBER or TASK@NUMBER, for a file name. With a `width`, the texts of a task sort by number."""
    return str(round_id) if isinstance(round_id, int) else f"{round_id.task}@{round_id.number:0{width}}"


def parse_round_id(text: str) -> RoundId:
    task, _, number = text.rpartition("@")
    return build_round_id(task or DEFAULT_TASK, int(number))


def describe_task(task: str) -> str:
    """Return the words that follow the name of a task's property in a message. `default` needs none."""
    return "" if task == DEFAULT_TASK else f" in the task {task!r}"


class RoundScoped(Struct, frozen=True):
    """Base of the types whose first field names a round."""

    round_id: RoundId

    @property
    def task(self) -> str:
        return split_round_id(self.round_id)[0]

    @property
    def round_number(self) -> int:
        return split_round_id(self.round_id)[1]
