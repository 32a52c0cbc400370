"""From what an operator asks of a task to the changes of a proposal."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from fedvault.adapters.payload import PayloadBytes
from fedvault.adapters.payload_files import read_model_fingerprint
from fedvault.formats import governance as formats
from fedvault.formats.config import (
    DEFAULT_PRIVACY,
    Config,
    RoundParameters,
    Task,
    TaskConfig,
    TaskParticipant,
)
from fedvault.formats.definitions import TaskDefinition
from fedvault.formats.masking import MAX_DELTA_BITS
from fedvault.formats.model_formats import select_default_delta_bits
from fedvault.formats.spec import AdapterSpec
from fedvault.formats.thresholds import compute_default_min_updates
from fedvault.ledger.config_rules import check_name
from fedvault.ledger.proposals.task_changes import map_default_weights


@dataclass(frozen=True)
class NewTask:
    """The inputs of a proposal that creates a task. `payload` is model 0."""

    name: str
    spec: AdapterSpec
    payload: PayloadBytes


def depends_on_selected_task(change: formats.Change) -> bool:
    """Return whether the options that gave `change` would give another one with another `--task`."""
    if isinstance(change, formats.SetParameters):
        task_fields = (*TaskConfig.__struct_fields__, *RoundParameters.__struct_fields__)
        return any(getattr(change, field, None) is not None for field in task_fields)
    return (
        hasattr(change, "task") and not isinstance(change, formats.SetTaskState | formats.ApproveAuditors)
    ) or isinstance(change, formats.EraseUpdate | formats.DismissDispute)


def list_participants(
    config: Config, names: Sequence[str], weights: Mapping[str, int]
) -> tuple[TaskParticipant, ...]:
    """A member that `weights` lacks gets its weight in `default`."""
    weights = map_default_weights(config) | dict(weights)
    return tuple(TaskParticipant(name, weights[config.get_active_member(name).name]) for name in names)


def select_default_replayer(config: Config) -> str | None:
    return config.rounds.replayer or next(
        (item.name for item in config.auditors if item.state == "active"), None
    )


def draft_task(
    config: Config, task: NewTask, participants: tuple[TaskParticipant, ...], privacy: formats.SetPrivacy
) -> formats.CreateTask:
    """The task starts with the rule, the readers and the round parameters that `config` selects.

    `privacy` has the values that the operator has set. `initial_bound` and `delta_bits` depend on the model.
    """
    check_name(task.name, "the name of a task")
    definition = TaskDefinition.from_spec(task.spec, read_model_fingerprint(task.payload, task.spec))
    is_masked = (privacy.privacy or ("masked" if config.is_masked else DEFAULT_PRIVACY)) == "masked"
    rounds = replace(
        config.rounds,
        min_updates=compute_default_min_updates(len(participants)),
        privacy="masked" if is_masked else "plaintext",
        initial_bound=privacy.initial_bound,
        replayer=privacy.replayer or (select_default_replayer(config) if is_masked else None),
        delta_bits=privacy.delta_bits
        or (select_default_delta_bits(task.spec) if is_masked else MAX_DELTA_BITS),
    )
    settings = Task(task.name, definition=definition, participants=participants)
    return formats.CreateTask(TaskConfig(settings, config.rule, config.update_readers, rounds))
