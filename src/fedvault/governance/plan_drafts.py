"""The `--set` options that a task's own changes carry: the plan's entries, `min_weight_share` and privacy."""

from collections.abc import Sequence

import msgspec

from fedvault.errors import InvalidInputError
from fedvault.formats import governance as formats
from fedvault.formats.plans import HYPERPARAMETER_PREFIX, Plan, PlanValue, parse_plan
from fedvault.ledger.config_rules import check_unique
from fedvault.runtime.hyperparameters import parse_hyperparameter
from fedvault.runtime.setting_values import fold_word, normalize_setting, parse_number

PRIVACY_NAMES = ("privacy", "initial_bound", "replayer", "delta_bits")
_PLAN_PREFIX = "plan."
_SHARE_NAME = "min_weight_share"


def _parse_plan_value(name: str, text: str) -> PlanValue | None:
    if fold_word(text) in ("none", "null"):
        return None
    if not name.startswith(HYPERPARAMETER_PREFIX):
        return parse_number(_PLAN_PREFIX + name, text)
    return parse_hyperparameter(name.removeprefix(HYPERPARAMETER_PREFIX), text)


def take_privacy_change(
    task: str, assignments: Sequence[tuple[str, str]]
) -> tuple[formats.SetPrivacy, list[tuple[str, str]]]:
    """Return the change for `task`, which may set nothing, and the other (name, text) `assignments`."""
    entries = [(fold_word(name).removeprefix("aggregation."), name, text) for name, text in assignments]
    selected = [(key, text) for key, _, text in entries if key in PRIVACY_NAMES]
    check_unique("name", ((f"{key}={text}", key) for key, text in selected))
    try:
        values = normalize_setting("", dict(selected), formats.SetPrivacy)
        change = msgspec.convert({"task": task, **values}, formats.SetPrivacy)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid parameters {dict(selected)}: {error}") from error
    return change, [(name, text) for key, name, text in entries if key not in PRIVACY_NAMES]


def take_task_changes(
    task: str, assignments: Sequence[tuple[str, str]]
) -> tuple[list[formats.Change], list[tuple[str, str]]]:
    """Return the changes for `task`, and the other (name, text) `assignments`."""
    names = [fold_word(spelling).removeprefix("rounds.") for spelling, _ in assignments]
    check_unique("name", ((f"{name}={item[1]}", name) for name, item in zip(names, assignments, strict=True)))
    changes: list[formats.Change] = []
    entries, others = [], []
    for name, (spelling, text) in zip(names, assignments, strict=True):
        if name.startswith((_PLAN_PREFIX, HYPERPARAMETER_PREFIX)) or name in Plan.__struct_fields__:
            entry_name = name.removeprefix(_PLAN_PREFIX)
            entries.append((entry_name, _parse_plan_value(entry_name, text)))
        elif name == _SHARE_NAME:
            if not 0 <= (share := parse_number(name, text)) <= 1:
                raise InvalidInputError(f"{name} is {text!r}, expected a number from 0 to 1")
            changes.append(formats.SetMinWeightShare(task, float(share)))
        else:
            others.append((spelling, text))
    if entries:
        parse_plan(entry for entry in entries if entry[1] is not None)
        changes.append(formats.SetPlan(task, tuple(entries)))
    return changes, others
