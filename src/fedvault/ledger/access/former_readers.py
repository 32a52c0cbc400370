"""Tracks the members that have stopped reading `updates`, and so keep secrets that they must not use."""

from collections.abc import Iterable

from msgspec.structs import replace

from fedvault.formats.config import Config, FormerReader
from fedvault.formats.round_ids import DEFAULT_TASK


def list_reading_members(config: Config) -> set[str]:
    """Return the members that get the next generation of the `updates` key."""
    return {*config.active_aggregators, *(config.trainers if config.update_readers == "members" else ())}


def record_former_readers(config: Config, previous_readers: Iterable[str], round_number: int) -> Config:
    """Return `config` with `round_number` as the last round of the `previous_readers` that it lacks."""
    last_rounds = config.last_read_rounds | dict.fromkeys(previous_readers, round_number)
    members = sorted(last_rounds.keys() - list_reading_members(config))
    return replace(config, former_readers=tuple(FormerReader(name, last_rounds[name]) for name in members))


def record_former_task_readers(previous: Config, config: Config) -> Config:
    """Return `config` with the members that have stopped reading the updates of another task."""
    # An aggregator also has the keys of the finished tasks.
    members = previous.all_aggregators.keys() - config.all_aggregators.keys()
    if config.version > 2:
        # So may a trainer. Repairs already avoid one that is suspended or removed.
        members |= (previous.all_trainers.keys() - config.all_trainers.keys()) & config.active_members.keys()
    for name in set(previous.task_names) - {DEFAULT_TASK}:
        members |= list_reading_members(previous.for_task(name)) - list_reading_members(config.for_task(name))
    return config.replace_tasks(former_readers=tuple(sorted(members.union(config.tasks.former_readers))))
