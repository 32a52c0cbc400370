"""The config that a change of a task yields. A change that does not apply raises FedvaultError."""

from collections.abc import Iterable, Mapping, Sequence
from itertools import pairwise

from msgspec.structs import replace

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats import governance as formats
from fedvault.formats.config import GROUP_KEY_VERSION, GROUPS, Config, GroupKey, TaskConfig, TaskParticipant
from fedvault.formats.model_formats import get_model_format
from fedvault.formats.plans import merge_plan
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.formats.spec import AdapterSpec
from fedvault.formats.thresholds import compute_default_min_updates, scale_parameter

# The count includes `default`, even if it has finished. Every head has each task's current round.
MAX_TASK_COUNT = 16
# This element count gives a float32 model of 2 GiB.
MAX_ELEMENT_COUNT = 2**29
MAX_TENSOR_DIMENSIONS = 8


def select_unfinished_task(config: Config, name: str) -> Config:
    if (selected := config.for_task(name)).task.state == "finished":
        raise RefusedError(f"the task {name!r} is finished", "task_finished")
    return selected


def _check_spec(spec: AdapterSpec) -> None:
    tensors = spec.tensors
    if not tensors or any(left.name >= right.name for left, right in pairwise(tensors)):
        raise InvalidInputError("expected a spec with tensors of distinct names, sorted by name")
    if any(len(tensor.shape) > MAX_TENSOR_DIMENSIONS or 0 in tensor.shape for tensor in tensors):
        raise InvalidInputError(f"expected tensors of at most {MAX_TENSOR_DIMENSIONS} dimensions, none empty")
    if spec.element_count > MAX_ELEMENT_COUNT:
        raise InvalidInputError(
            f"the spec has {spec.element_count} elements, expected at most {MAX_ELEMENT_COUNT}"
        )


def map_default_weights(config: Config) -> dict[str, int]:
    """Return each member's weight in `default`, or for one that does not take part its `Member.weight`."""
    return {member.name: member.weight for member in config.members} | config.for_task(DEFAULT_TASK).weights


def list_trainer_weights(config: Config) -> set[int]:
    """Return the distinct weights of the active participants of `default`. A single one is a newcomer's."""
    config = config.for_task(DEFAULT_TASK)
    return {config.weights[name] for name in config.trainers or config.weights}


def _put_weights(config: Config, weights: Mapping[str, int]) -> Config:
    if config.version > 2 and config.task.name != DEFAULT_TASK:
        members = {*config.tasks.past_participants, *config.weights, *weights}
        config = config.replace_tasks(past_participants=tuple(sorted(members)))
    elif config.version > 2:
        # A member keeps its last weight in `default`, with which it starts in other tasks.
        latest = map_default_weights(config) | dict(weights)
        updated = (replace(member, weight=latest[member.name]) for member in config.members)
        config = replace(config, members=tuple(updated))
    participants = tuple(TaskParticipant(*item) for item in sorted(weights.items()))
    return config.replace_task(participants=participants)


def _add_participants(config: Config, weights: Mapping[str, int], added: Iterable[TaskParticipant]) -> Config:
    weights = dict(weights)
    for item in added:
        if item.member not in config.all_trainers:
            raise InvalidInputError(f"{item.member!r} is not an active member with the trainer role")
        if item.member in weights:
            raise InvalidInputError(f"{item.member!r} is already a participant of {config.task.name!r}")
        weights[item.member] = item.weight
    return _put_weights(config, weights)


def create_task(config: Config, added: TaskConfig) -> Config:
    """Generation 0 of the task's keys has no secret, and is due for replacement."""
    task = added.task
    if task.name.lower() in map(str.lower, config.task_names):
        raise InvalidInputError(f"a task already has the name {task.name!r}")
    if len(config.task_names) >= MAX_TASK_COUNT:
        raise InvalidInputError(f"the consortium has its limit of {MAX_TASK_COUNT} tasks; finish one first")
    if task.state != "running" or not task.definition or not task.participants or added.group_keys:
        raise InvalidInputError(
            "expected a running task with a definition and participants, and no group key"
        )
    _check_spec(task.definition.spec)
    if config.version > 3:
        get_model_format(task.definition.spec)
    keys = tuple(GroupKey(group, 0, bytes(32), (), True, GROUP_KEY_VERSION, task.name) for group in GROUPS)
    config = config.add_task(replace(added, group_keys=keys)).for_task(task.name)
    return _add_participants(config, {}, task.participants)


def set_task_state(config: Config, change: formats.SetTaskState) -> Config:
    config = select_unfinished_task(config, change.task)
    if config.task.state == change.state:
        raise InvalidInputError(f"the task {change.task!r} is already {change.state}")
    return config.replace_task(state=change.state)


def set_plan(config: Config, change: formats.SetPlan) -> Config:
    config = select_unfinished_task(config, change.task)
    return config.replace_task(plan=merge_plan(config.task.plan, change.entries))


def set_min_weight_share(config: Config, change: formats.SetMinWeightShare) -> Config:
    config = select_unfinished_task(config, change.task)
    return replace(config, rounds=replace(config.rounds, min_weight_share=change.share))


def set_participants(config: Config, change: formats.SetParticipants) -> Config:
    """From its first such change on, `default` lists its participants too."""
    config = select_unfinished_task(config, change.task)
    members = config.members_by_name
    weights = {
        name: weight
        for name, weight in config.weights.items()
        if config.task.participants or "trainer" in members[name].roles
    }
    for name in change.removed:
        if weights.pop(name, None) is None:
            raise InvalidInputError(f"{name!r} is not a participant of {change.task!r}")
    return _add_participants(config, weights, change.added)


def is_participant_weight(config: Config, change: formats.SetWeight) -> bool:
    """Return whether `change` is for a task's list of participants, and not for `Member.weight`."""
    config = config.for_task(change.task)
    is_unlisted = config.version > 2 and change.task == DEFAULT_TASK and change.member not in config.weights
    return config.task.participants is not None and not is_unlisted


def set_participant_weight(config: Config, change: formats.SetWeight) -> Config:
    """`config` selects a task that lists its participants."""
    if change.member not in config.weights:
        raise RefusedError(f"{change.member!r} is not a participant of {change.task!r}", "not_found")
    return _put_weights(config, config.weights | {change.member: change.weight})


def scale_min_updates(previous: Config, changes: Sequence[formats.Change], config: Config) -> Config:
    """Let `min_updates` of a task that lists its participants follow them, unless `changes` set it.

    A proposal cannot do that itself, because it may be older than the task.
    """
    name = config.task.name
    scoped = (
        formats.SetTaskParameters(DEFAULT_TASK, item) if isinstance(item, formats.SetParameters) else item
        for item in changes
    )
    set_tasks = {
        item.task
        for item in scoped
        if isinstance(item, formats.SetTaskParameters) and item.parameters.min_updates
    }
    if config.task.participants is None or name not in previous.task_names or name in set_tasks:
        return config
    counts, value = (len(previous.for_task(name).trainers), len(config.trainers)), config.rounds.min_updates
    scaled = scale_parameter(value, *counts, compute_default_min_updates, config.min_updates_floor)
    return config if scaled == value else replace(config, rounds=replace(config.rounds, min_updates=scaled))
