"""A block's header with the state after it, and the selection of one task from them."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import TYPE_CHECKING

from fedvault.errors import IntegrityError
from fedvault.formats.blocks import Header
from fedvault.formats.config import Config
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.formats.state import FinishedTask, State


class ChainHead:
    """Base of the types with a `header`, the `state` after it, and the configs that this state names.

    `state` and `config` select the same task. `round_configs` has each task's current round's config.
    """

    __slots__ = ()

    if TYPE_CHECKING:

        @property
        def header(self) -> Header: ...
        @property
        def state(self) -> State: ...
        @property
        def config(self) -> Config: ...
        @property
        def round_configs(self) -> Mapping[str, Config]: ...

    @property
    def round_config(self) -> Config:
        return self.round_configs[self.state.task]

    def for_task(self, name: str) -> "Head":
        """Raise RefusedError unless `name` is `default` or an unfinished task."""
        return Head(self.header, self.state.for_task(name), self.config.for_task(name), self.round_configs)

    def find_task(self, name: str) -> "Head | None":
        return self.for_task(name) if name in self.round_configs else None

    def list_tasks(self) -> list["Head"]:
        return list(map(self.for_task, self.config.task_names))

    def list_configs(self) -> list[Config]:
        """Return the configs of `State.list_config_digests`, in their stored form."""
        configs = {config.digest: config for config in (self.config, *self.round_configs.values())}
        return [configs[digest].for_task(DEFAULT_TASK) for digest in sorted(configs)]

    def restore_task(self, finished: FinishedTask) -> "Head":
        """Return a head that selects a finished task. Its state and config no longer have their digests."""
        name = finished.config.task.name
        config = self.config.add_task(finished.config).for_task(name)
        state = self.state.add_task(finished.state).for_task(name)
        return Head(self.header, state, config, {**self.round_configs, name: config})


@dataclass(frozen=True, slots=True)
class Head(ChainHead):
    header: Header
    state: State
    config: Config
    round_configs: Mapping[str, Config]


def create_head(header: Header, state: State, configs: Iterable[Config]) -> Head:
    """Raise IntegrityError unless `configs` are exactly those that `state` names, in their stored form."""
    configs_by_digest = {item.digest: item for item in configs if item.task.name == DEFAULT_TASK}
    if sorted(configs_by_digest) != state.list_config_digests() or state.task != DEFAULT_TASK:
        raise IntegrityError(f"the configs are not those that the state at height {header.height} names")
    round_configs = {
        name: configs_by_digest[item.config_digest].for_task(name)
        for name, item in state.current_rounds.items()
    }
    return Head(header, state, configs_by_digest[state.config_digest], round_configs)
