"""Application of a task's plan to the arguments and the optimizer of a Trainer."""

import logging
import math
from typing import Any

import msgspec
from transformers import SchedulerType

from fedvault.errors import InvalidInputError
from fedvault.formats.plans import NUMERIC_TYPES, OPTIMIZER_TYPES, Plan

# Other members decide the plan, so it sets no other argument: some name paths, or upload the model.
_SCHEDULE_TYPES = {"lr_scheduler_type": SchedulerType, "warmup_steps": NUMERIC_TYPES["warmup_steps"]}
# The Trainer fixes its loop's length before training, and a proposal may raise last_round afterwards.
_UNBOUNDED_ROUND_COUNT = 10**9
_CONSTRUCTOR_HINT = "pass the callback as Trainer(..., callbacks=[callback]) instead of with add_callback"

_logger = logging.getLogger(__name__)


def _convert_values(plan: Plan, types: dict[str, Any]) -> dict[str, Any]:
    values = {}
    for name in plan.hyperparameters.keys() & types:
        try:
            values[name] = msgspec.convert(plan.hyperparameters[name], types[name])
        except msgspec.ValidationError as error:
            raise InvalidInputError(f"the plan's {name}={plan.hyperparameters[name]!r}: {error}") from None
    return values


def configure_arguments(args: Any, plan: Plan, steps_per_round: int | None) -> None:
    """Set the TrainingArguments from which a Trainer builds its optimizer, its schedule and its loop."""
    for name, value in _convert_values(plan, _SCHEDULE_TYPES | OPTIMIZER_TYPES).items():
        setattr(args, name, value)
    if plan.last_round is not None:
        args.num_train_epochs = _UNBOUNDED_ROUND_COUNT
        args.max_steps = args.num_train_epochs * steps_per_round if steps_per_round else -1


def check_length(state: Any, round_count: int, steps_per_round: int | None) -> None:
    """Raise InvalidInputError unless the Trainer's run lasts for `round_count` more rounds."""
    if steps_per_round:
        name, actual, expected = (
            "max_steps",
            state.max_steps,
            state.global_step + round_count * steps_per_round,
        )
    else:
        name, actual, expected = (
            "num_train_epochs",
            state.num_train_epochs,
            math.ceil(state.epoch) + round_count,
        )
    if actual < expected:
        raise InvalidInputError(
            f"the Trainer has {name}={actual}, expected {expected} for the plan's remaining {round_count} "
            f"rounds. Set it, or {_CONSTRUCTOR_HINT}. To leave earlier, set last_round"
        )


def warn_of_unused_names(args: Any, plan: Plan) -> None:
    if names := [name for name in plan.hyperparameters if not hasattr(args, name)]:
        _logger.warning(
            "the plan's %s are no TrainingArguments; the script finds them in callback.plan", names
        )


def _scale_learning_rates(optimizer: Any, scheduler: Any, learning_rate: float) -> None:
    """Keep the schedule, and the ratios between parameter groups."""
    groups = optimizer.param_groups
    for group in groups:
        group.setdefault("initial_lr", group["lr"])
    if (reference := groups[0]["initial_lr"]) == learning_rate:
        return
    if not reference:
        raise InvalidInputError(f"the optimizer's learning rate is 0, expected the plan's {learning_rate}")
    for group in groups:
        for key in ("lr", "initial_lr"):
            group[key] = group[key] / reference * learning_rate
    if hasattr(scheduler, "base_lrs"):
        scheduler.base_lrs = [group["initial_lr"] for group in groups]


def apply_hyperparameters(plan: Plan, args: Any, optimizer: Any, scheduler: Any) -> None:
    """Apply a round's values; raise InvalidInputError if the Trainer was built with a different fixed one."""
    for name, value in plan.hyperparameters.items():
        if name not in OPTIMIZER_TYPES and getattr(args, name, value) != value:
            hint = f", or {_CONSTRUCTOR_HINT}" if name in _SCHEDULE_TYPES else ""
            raise InvalidInputError(
                f"TrainingArguments.{name} differs from the plan's {value!r}. Restart with that value{hint}"
            )
    values = _convert_values(plan, OPTIMIZER_TYPES)
    for name, value in values.items():
        setattr(args, name, value)
    if "learning_rate" in values:
        _scale_learning_rates(optimizer, scheduler, values["learning_rate"])
    for group in optimizer.param_groups:
        # The Trainer has a group without decay, for biases and normalization weights.
        if "weight_decay" in values and any(tensor.ndim > 1 for tensor in group["params"]):
            group["weight_decay"] = values["weight_decay"]
        if "adam_epsilon" in values and isinstance(group.get("eps"), float):
            group["eps"] = values["adam_epsilon"]
        if betas := group.get("betas"):
            group["betas"] = tuple(values.get(f"adam_beta{i}", beta) for i, beta in enumerate(betas, 1))
