"""Application of a task's plan to the arguments and the optimizer of a Trainer."""

import copy
import inspect
import logging
import math
from functools import wraps
from typing import Any

import msgspec
from transformers import SchedulerType, Trainer
from transformers.trainer_utils import has_length

from fedvault.errors import InvalidInputError
from fedvault.formats.plans import NUMERIC_TYPES, OPTIMIZER_TYPES, Plan
from fedvault.integrations.trainer_schedule import Schedule

# Other members decide the plan, so it sets no other argument: some name paths, or upload the model.
_SCHEDULE_TYPES = {"lr_scheduler_type": SchedulerType, "warmup_steps": NUMERIC_TYPES["warmup_steps"]}
# The Trainer fixes its loop's length before training, and a proposal may raise last_round afterwards.
_UNBOUNDED_ROUND_COUNT = 10**9
_REPLACED_NAMES = (*_SCHEDULE_TYPES, *OPTIMIZER_TYPES, "max_steps", "num_train_epochs")
# The attribute of a Trainer's copy of the arguments that has the script's values of _REPLACED_NAMES.
_SCRIPT_VALUES_ATTRIBUTE = "_fedvault_script_values"
_ENTRY_METHOD_NAMES = (
    *("train", "evaluate", "predict", "get_train_dataloader", "get_eval_dataloader", "get_test_dataloader"),
    *("save_model", "save_state", "save_metrics", "create_model_card", "push_to_hub"),
)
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


def _get_peak_rate(optimizer: Any, scheduler: Any) -> float:
    """OneCycleLR and CyclicLR start below their peak."""
    group = optimizer.param_groups[0]
    default_rate = group.get("max_lr", group.get("initial_lr", group["lr"]))
    return float(getattr(scheduler, "max_lrs", [default_rate])[0])


def _list_decayed_groups(optimizer: Any) -> list[dict[str, Any]]:
    """The Trainer has a group without decay, for biases and normalization weights."""
    return [group for group in optimizer.param_groups if any(tensor.ndim > 1 for tensor in group["params"])]


def read_values(args: Any, optimizer: Any, scheduler: Any) -> dict[str, Any]:
    """Return each hyperparameter that a plan can replace. Those of `optimizer`, if not None, precede."""
    values = {name: getattr(args, name) for name in _SCHEDULE_TYPES | OPTIMIZER_TYPES}
    if optimizer is not None:
        group = (_list_decayed_groups(optimizer) or optimizer.param_groups)[0]
        found = {"weight_decay": group.get("weight_decay"), "adam_epsilon": group.get("eps")}
        found |= zip(("adam_beta1", "adam_beta2"), group.get("betas") or (), strict=False)
        values |= {name: value for name, value in found.items() if isinstance(value, int | float)}
        if optimizer.param_groups[0].get("lr") is not None:
            values["learning_rate"] = _get_peak_rate(optimizer, scheduler)
    return values


def select_values(plan: Plan, current: dict[str, Any], script_values: dict[str, Any]) -> dict[str, Any]:
    """Return the plan's values, and the script's for each entry that a proposal has deleted.

    `current` is the result of `read_values`. `script_values` keeps each one that a plan has replaced.
    """
    values = _convert_values(plan, _SCHEDULE_TYPES | OPTIMIZER_TYPES)
    for name in values:
        script_values.setdefault(name, current[name])
    return script_values | values


def find_trainer() -> Any:
    """Return the Trainer that is calling a callback. No event names it, but it is a caller of each."""
    frame = inspect.currentframe()
    while frame and not isinstance(frame.f_locals.get("self"), Trainer):
        frame = frame.f_back
    if frame is None:
        raise InvalidInputError("FedvaultCallback was called by no transformers.Trainer")
    return frame.f_locals["self"]


def copy_arguments(trainer: Any, args: Any) -> Any:
    """Give `trainer` a copy of `args` for the plan's values, and return it.

    The script may pass `args` to other Trainers. Its later changes of `args` apply at the next call of a
    method in _ENTRY_METHOD_NAMES.
    """
    for name, value in getattr(args, _SCRIPT_VALUES_ATTRIBUTE, {}).items():
        if getattr(args, name) != value:
            raise InvalidInputError(
                f"the TrainingArguments are those of an earlier Trainer, and their {name} may be from its "
                f"plan: it is {getattr(args, name)!r}, and was {value!r}. Pass the script's own object"
            )
    copied, values = copy.copy(args), dict(vars(args))
    setattr(copied, _SCRIPT_VALUES_ATTRIBUTE, {name: getattr(args, name) for name in _REPLACED_NAMES})

    def wrap_method(method: Any) -> Any:
        @wraps(method)
        def call_with_changes(*arguments: Any, **options: Any) -> Any:
            for name, value in vars(args).items():
                if name not in values or values[name] is not value:
                    vars(copied)[name] = values[name] = value
            # The constructor of a subclass may assign the script's object again.
            if trainer.args is args:
                trainer.args = copied
            return method(*arguments, **options)

        return call_with_changes

    trainer.args = copied
    for method_name in _ENTRY_METHOD_NAMES:
        setattr(trainer, method_name, wrap_method(getattr(trainer, method_name)))
    return copied


def _stop_epoch_at_end_of_stream(trainer: Any) -> None:
    """The Trainer would ask a stream for batches max_steps times in each pass, also after its end."""
    get_batch_samples = trainer.get_batch_samples

    def get_samples_or_stop(*arguments: Any, **options: Any) -> Any:
        samples, item_count = get_batch_samples(*arguments, **options)
        trainer.control.should_epoch_stop |= not samples
        return samples, item_count

    trainer.get_batch_samples = get_samples_or_stop


def _remove_length_limit(trainer: Any, steps_per_round: int | None) -> None:
    """Give the Trainer's loop an unbounded length, but not its arguments, which its reports show."""
    compute_values, log = trainer.set_initial_training_values, trainer.log
    loop_step_count = 1

    def compute_unbounded_values(args: Any, *arguments: Any) -> Any:
        nonlocal loop_step_count
        args = copy.copy(args)
        args.num_train_epochs = _UNBOUNDED_ROUND_COUNT
        args.max_steps = _UNBOUNDED_ROUND_COUNT * steps_per_round if steps_per_round else -1
        values = compute_values(args, *arguments)
        loop_step_count = values[-1]
        return values

    def log_actual_throughput(logs: dict[str, Any], *arguments: Any, **options: Any) -> Any:
        """The Trainer divides the loop's example count by state.max_steps, which follows the plan."""
        if rate := logs.get("train_samples_per_second"):
            logs["train_samples_per_second"] = round(
                rate * max(trainer.state.max_steps, 1) / loop_step_count, 3
            )
        return log(logs, *arguments, **options)

    trainer.set_initial_training_values, trainer.log = compute_unbounded_values, log_actual_throughput


def set_reported_length(args: Any, round_count: int, steps_per_round: int | None) -> None:
    args.num_train_epochs = round_count
    args.max_steps = round_count * steps_per_round if steps_per_round else -1


def configure_length(trainer: Any, last_round: int | None, steps_per_round: int | None) -> bool:
    """Return whether `last_round` replaces the script's length. A stream's epoch has no known length."""
    if last_round is None:
        return False
    if trainer.train_dataset is not None and not has_length(trainer.train_dataset):
        if steps_per_round is None:
            return False
        _stop_epoch_at_end_of_stream(trainer)
    _remove_length_limit(trainer, steps_per_round)
    set_reported_length(trainer.args, last_round, steps_per_round)
    return True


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


def list_schedulers(scheduler: Any) -> list[Any]:
    """Return `scheduler` and its parts. SequentialLR and ChainedScheduler have no public access to them."""
    schedulers = [scheduler]
    for item in schedulers:
        schedulers += getattr(item, "_schedulers", [])
    return schedulers


def _scale_learning_rates(optimizer: Any, scheduler: Any, learning_rate: float) -> None:
    """Keep the schedule, and the ratios between parameter groups."""
    for group in optimizer.param_groups:
        group.setdefault("initial_lr", group["lr"])
    if (reference := _get_peak_rate(optimizer, scheduler)) == learning_rate:
        return
    if not reference:
        raise InvalidInputError(f"the optimizer's learning rate is 0, expected the plan's {learning_rate}")
    for group in optimizer.param_groups:
        for key in group.keys() & {"lr", "initial_lr", "max_lr", "min_lr"}:
            group[key] = group[key] / reference * learning_rate
    for item in list_schedulers(scheduler):
        for name in ("base_lrs", "max_lrs"):
            if hasattr(item, name):
                setattr(item, name, [rate / reference * learning_rate for rate in getattr(item, name)])


def check_peak_rate(plan: Plan, optimizer: Any) -> None:
    """Raise InvalidInputError if a script's own scheduler has set a rate above the plan's."""
    peak_rate = _convert_values(plan, OPTIMIZER_TYPES).get("learning_rate", math.inf)
    if (rate := float(optimizer.param_groups[0].get("lr") or 0)) > peak_rate * (1 + 1e-6):
        raise InvalidInputError(
            f"the scheduler has set the learning rate {rate:g}, expected at most the plan's {peak_rate:g}"
        )


def check_arguments_match(plan: Plan, args: Any, has_custom_schedule: bool) -> None:
    """Raise InvalidInputError if the plan has a value that this Trainer cannot apply."""
    for name, value in plan.hyperparameters.items():
        if name in _SCHEDULE_TYPES and has_custom_schedule:
            raise InvalidInputError(
                f"the script's own scheduler ignores the plan's {name}={value!r}. Let the Trainer create it"
            )
        if name not in _SCHEDULE_TYPES | OPTIMIZER_TYPES and getattr(args, name, value) != value:
            raise InvalidInputError(
                f"TrainingArguments.{name} differs from the plan's {value!r}. Restart with that value"
            )


def apply_hyperparameters(
    values: dict[str, Any], args: Any, optimizer: Any, scheduler: Any, schedule: Schedule
) -> None:
    """Apply the result of `select_values` to a round."""
    for name in values.keys() & OPTIMIZER_TYPES:
        setattr(args, name, values[name])
    if "learning_rate" in values:
        _scale_learning_rates(optimizer, scheduler, values["learning_rate"])
    schedule.set_arguments({name: values[name] for name in values.keys() & _SCHEDULE_TYPES})
    for group in _list_decayed_groups(optimizer) if "weight_decay" in values else ():
        group["weight_decay"] = values["weight_decay"]
    for group in optimizer.param_groups:
        if "adam_epsilon" in values and isinstance(group.get("eps"), float):
            group["eps"] = values["adam_epsilon"]
        if betas := group.get("betas"):
            group["betas"] = tuple(values.get(f"adam_beta{i}", beta) for i, beta in enumerate(betas, 1))
