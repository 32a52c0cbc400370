"""The learning rate schedule of a Trainer, as a function of the plan and of the parent's ancestry."""

import math
from collections.abc import Mapping
from typing import Any

import torch
from torch.optim.lr_scheduler import LambdaLR
from transformers import get_scheduler
from transformers.trainer_utils import has_length

from fedvault.errors import InvalidInputError

# A warm-up reaches half of its peak long before this step.
_MAX_WARMUP_STEP_COUNT = 10**6


def _describe_function(function: Any) -> tuple[Any, Any]:
    """Return a value that is equal for equal partial functions."""
    return getattr(function, "func", function), getattr(function, "keywords", None)


class Schedule:
    """The scheduler of one call of Trainer.train, which was built for `max_steps` steps."""

    def __init__(self, args: Any, optimizer: Any, scheduler: Any, dataloader: Any, max_steps: int) -> None:
        self._args, self._scheduler, self._max_steps = args, scheduler, max_steps
        self._step_count = max_steps
        self._default_rate = getattr(optimizer, "defaults", {}).get("lr") or args.learning_rate
        self.steps_per_epoch = (
            math.ceil(len(dataloader) / args.gradient_accumulation_steps) if has_length(dataloader) else None
        )
        expected = _describe_function(self._create_function(max_steps))
        self._follows_arguments = isinstance(scheduler, LambdaLR) and all(
            _describe_function(function) == expected for function in scheduler.lr_lambdas
        )

    def check_resizable(self) -> None:
        """Raise InvalidInputError if the schedule depends on a length that `align_position` cannot change."""
        first, second = (_describe_function(self._create_function(self._max_steps * n)) for n in (1, 2))
        if first != second and not self._follows_arguments:
            raise InvalidInputError(
                f"the Trainer's {type(self._scheduler).__name__} does not come from lr_scheduler_type, so "
                "it cannot follow plan.last_round. Pass it in Trainer(optimizers=...), or set the Trainer's "
                "length and add the callback with add_callback"
            )

    @property
    def is_custom(self) -> bool:
        """Whether the arguments describe a function, and the scheduler has another."""
        return not self._follows_arguments and self._create_function(self._max_steps) is not None

    def check_peak_factor(self) -> None:
        """Raise InvalidInputError if a LambdaLR returns rates, which the plan's rate would multiply."""
        if isinstance(self._scheduler, LambdaLR):
            factors = map(self._scheduler.lr_lambdas[0], range(_MAX_WARMUP_STEP_COUNT))
            if all(factor < 0.5 for factor in factors):
                raise InvalidInputError(
                    "the LambdaLR's factors stay below 0.5, expected a peak of 1, which the plan's "
                    "learning_rate multiplies. Divide its function by its maximum"
                )

    def set_arguments(self, values: Mapping[str, Any]) -> None:
        """Apply TrainingArguments of the schedule; raise InvalidInputError if that needs a new Trainer."""
        changed = {name: value for name, value in values.items() if getattr(self._args, name) != value}
        if not changed:
            return
        for name, value in changed.items():
            setattr(self._args, name, value)
        if not self._follows_arguments or self._create_function(self._step_count) is None:
            raise InvalidInputError(
                f"the Trainer's {type(self._scheduler).__name__} cannot change to the plan's {changed}. "
                "Restart the script, and pass the callback as Trainer(..., callbacks=[callback])"
            )
        self.align_position(self._scheduler.last_epoch, self._step_count)

    def align_position(self, step: int, step_count: int) -> None:
        """Continue at `step` of a schedule of `step_count` steps. A custom LambdaLR keeps its length."""
        scheduler, self._step_count = self._scheduler, step_count
        if self._follows_arguments:
            scheduler.lr_lambdas = [self._create_function(step_count)] * len(scheduler.lr_lambdas)
        if isinstance(scheduler, LambdaLR):
            scheduler.last_epoch = step
            groups = zip(
                scheduler.optimizer.param_groups, scheduler.base_lrs, scheduler.lr_lambdas, strict=True
            )
            for group, base_rate, compute_factor in groups:
                group["lr"] = base_rate * compute_factor(step)
            # The Trainer logs this copy.
            scheduler._last_lr = [group["lr"] for group in scheduler.optimizer.param_groups]

    def _create_function(self, step_count: int) -> Any:
        """Return the Trainer's function from a step to a factor, or None if a metric drives its schedule."""
        args = self._args
        scheduler = get_scheduler(
            args.lr_scheduler_type,
            torch.optim.SGD([torch.zeros(1)], self._default_rate),
            args.get_warmup_steps(step_count),
            step_count,
            args.lr_scheduler_kwargs,
        )
        return scheduler.lr_lambdas[0] if isinstance(scheduler, LambdaLR) else None
