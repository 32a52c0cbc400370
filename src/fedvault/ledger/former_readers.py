"""Tracks the members that have stopped reading `updates`, and so keep secrets that they must not use."""

from collections.abc import Iterable

from msgspec.structs import replace

from fedvault.formats.config import Config, FormerReader


def list_reading_members(config: Config) -> set[str]:
    """Return the members that get the next generation of the `updates` key."""
    return {*config.active_aggregators, *(config.trainers if config.update_readers == "members" else ())}


def record_former_readers(config: Config, previous_readers: Iterable[str], round_number: int) -> Config:
    """Return `config` with `round_number` as the last round of the `previous_readers` that it lacks."""
    last_rounds = config.last_read_rounds | dict.fromkeys(previous_readers, round_number)
    members = sorted(last_rounds.keys() - list_reading_members(config))
    return replace(config, former_readers=tuple(FormerReader(name, last_rounds[name]) for name in members))
