"""A task's training plan: what every participant's trainer applies in a round."""

import math
import re
from collections.abc import Iterable
from typing import Annotated, Any, TypeAlias

import msgspec
from msgspec import Meta

from fedvault.errors import InvalidInputError
from fedvault.formats.encoding import Name

_SCALAR_FIELDS = ("steps", "last_round", "momentum")
MAX_HYPERPARAMETER_COUNT = 32
MAX_ENTRY_COUNT = MAX_HYPERPARAMETER_COUNT + len(_SCALAR_FIELDS)
MAX_VALUE_BYTES = 256
HYPERPARAMETER_NAME = re.compile("[a-z][a-z0-9_]{0,63}")
HYPERPARAMETER_PREFIX = "hyperparameters."

PlanValue: TypeAlias = (
    bool
    | Annotated[int, Meta(ge=-(2**53), le=2**53)]
    | float
    | Annotated[str, Meta(max_length=MAX_VALUE_BYTES)]
)
# An encoded Plan: (name, value) pairs, sorted by name. A name is a field or "hyperparameters.NAME".
PlanEntries: TypeAlias = Annotated[tuple[tuple[Name, PlanValue], ...], Meta(max_length=MAX_ENTRY_COUNT)]
_Count: TypeAlias = Annotated[int, Meta(ge=1, le=2**40)]
_NonNegative: TypeAlias = Annotated[float, Meta(ge=0)]
_Beta: TypeAlias = Annotated[float, Meta(ge=0, lt=1)]
# The hyperparameters that the integrations apply to an optimizer. The ledger does not check these types.
OPTIMIZER_TYPES: dict[str, Any] = {
    "learning_rate": Annotated[float, Meta(gt=0)],
    "weight_decay": _NonNegative,
    "adam_beta1": _Beta,
    "adam_beta2": _Beta,
    "adam_epsilon": _NonNegative,
    "max_grad_norm": _NonNegative,
}
NUMERIC_TYPES = OPTIMIZER_TYPES | {"warmup_steps": _NonNegative}


class Plan(msgspec.Struct, frozen=True):
    """A task's instructions for local training.

    `steps` are each member's optimizer steps in a round. The task finishes when `last_round` ends.

    With `momentum` m, members start from p + m (p - previous p), where p is the global model.
    """

    hyperparameters: dict[str, PlanValue] = {}
    steps: _Count | None = None
    last_round: _Count | None = None
    momentum: Annotated[float, Meta(ge=0, lt=1)] = 0.0

    def list_entries(self) -> PlanEntries:
        """Return the entries that differ from their default; raise InvalidInputError if one is invalid."""
        entries = {HYPERPARAMETER_PREFIX + name: value for name, value in self.hyperparameters.items()}
        entries |= {name: value for name in _SCALAR_FIELDS if (value := getattr(self, name))}
        return merge_plan((), entries.items())

    def to_json(self) -> dict[str, Any]:
        return msgspec.structs.asdict(self)


def _check_hyperparameter(name: str, value: object) -> None:
    if not HYPERPARAMETER_NAME.fullmatch(name):
        raise InvalidInputError(
            f"the hyperparameter name {name!r} does not match {HYPERPARAMETER_NAME.pattern}"
        )
    if isinstance(value, str):
        is_valid = value.isprintable() and len(value.encode()) <= MAX_VALUE_BYTES
    else:
        is_valid = (isinstance(value, float) and math.isfinite(value)) or (
            isinstance(value, int) and abs(value) <= 2**53
        )
    if not is_valid:
        raise InvalidInputError(
            f"plan.{HYPERPARAMETER_PREFIX}{name} is {value!r:.80}, expected a boolean, a finite number, or "
            f"printable text of at most {MAX_VALUE_BYTES} bytes"
        )


def parse_plan(entries: Iterable[tuple[str, object]]) -> Plan:
    """Raise InvalidInputError, naming the entry, unless `entries` form a valid plan."""
    hyperparameters: dict[str, object] = {}
    fields: dict[str, object] = {"hyperparameters": hyperparameters}
    for name, value in entries:
        if name.startswith(HYPERPARAMETER_PREFIX):
            _check_hyperparameter(name := name.removeprefix(HYPERPARAMETER_PREFIX), value)
            hyperparameters[name] = value
        elif name in _SCALAR_FIELDS:
            fields[name] = value
        else:
            raise InvalidInputError(
                f"a plan has no entry {name!r}, expected {', '.join(_SCALAR_FIELDS)} "
                f"or {HYPERPARAMETER_PREFIX}NAME"
            )
    if len(hyperparameters) > MAX_HYPERPARAMETER_COUNT:
        raise InvalidInputError(
            f"the plan has {len(hyperparameters)} hyperparameters, expected at most "
            f"{MAX_HYPERPARAMETER_COUNT}"
        )
    try:
        return msgspec.convert(fields, Plan)
    except msgspec.ValidationError as error:
        problem, _, name = str(error).replace(" | null", "").partition(" - at `$.")
        raise InvalidInputError(f"plan.{name[:-1]}: {problem}") from error


def merge_plan(entries: PlanEntries, assignments: Iterable[tuple[str, PlanValue | None]]) -> PlanEntries:
    """Return `entries` after `assignments`, in which None deletes an entry; raise InvalidInputError."""
    values: dict[str, PlanValue] = dict(entries)
    for name, value in assignments:
        if value is not None:
            values[name] = value
        elif values.pop(name, None) is None:
            raise InvalidInputError(f"the plan has no entry {name!r} to delete")
    parse_plan(values.items())
    return tuple(sorted(values.items()))


def format_plan(entries: Iterable[tuple[str, PlanValue | None]]) -> str:
    """Return the entries with JSON values, which distinguish a number from text."""
    return ", ".join(f"{name} = {msgspec.json.encode(value).decode()}" for name, value in entries)
