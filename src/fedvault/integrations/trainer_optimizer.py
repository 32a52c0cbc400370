"""The optimizer of a Trainer, which either keeps its state across rounds or is rebuilt for each."""

from typing import Any

from accelerate.optimizer import AcceleratedOptimizer

from fedvault.errors import InvalidInputError
from fedvault.integrations.optimizers import is_persistent
from fedvault.integrations.trainer_plan import list_schedulers

# The entries of a parameter group that a plan or a scheduler sets.
_SCHEDULED_KEYS = frozenset(
    {"lr", "initial_lr", "max_lr", "min_lr", "weight_decay", "betas", "eps"}
    | {"momentum", "base_momentum", "max_momentum"}
)
_PLAIN_TYPES = (int, float, str, tuple)


def _has_equal_construction(created: Any, original: Any) -> bool:
    def list_parameter_ids(optimizer: Any) -> list[list[int]]:
        return [list(map(id, group["params"])) for group in optimizer.param_groups]

    return (
        type(created) is type(original)
        and list_parameter_ids(created) == list_parameter_ids(original)
        and all(
            original.defaults.get(key) == value
            for key, value in created.defaults.items()
            if key not in _SCHEDULED_KEYS and isinstance(value, _PLAIN_TYPES)
        )
    )


class TrainerOptimizer:
    """Raises InvalidInputError if the optimizer is not persistent, and `trainer` cannot create it again."""

    def __init__(self, trainer: Any) -> None:
        # Accelerate's wrapper stays the same object, because the Trainer and its accelerator refer to it.
        self._trainer, self.wrapper = trainer, trainer.optimizer
        optimizer = getattr(self.wrapper, "optimizer", self.wrapper)
        self._is_persistent = is_persistent(optimizer)
        # A schedule-free optimizer puts an average into the parameters for each evaluation.
        self.has_evaluation_weights = hasattr(optimizer, "eval")
        if self._is_persistent:
            return
        # The constructors of these register gradient hooks, which a second instance would add to.
        if trainer.args.optim.endswith(("_layerwise", "lomo")):
            raise InvalidInputError(
                f"TrainingArguments.optim={trainer.args.optim.value} runs in the backward pass, and cannot "
                "be rebuilt for each round. Use an optimizer that changes the adapter in its step"
            )
        created = self._create_optimizer()
        is_wrapped = isinstance(self.wrapper, AcceleratedOptimizer)
        if not is_wrapped or created is optimizer or not _has_equal_construction(created, optimizer):
            raise InvalidInputError(
                f"{type(optimizer).__name__} is not Adam, AdamW or SGD, so each round needs a new one, but "
                "Trainer.create_optimizer does not create it. Select it with TrainingArguments.optim or "
                "Trainer(optimizer_cls_and_kwargs=...), or override create_optimizer"
            )

    def clear_state(self) -> None:
        """Delete the moments of a persistent optimizer. `rebuild` discards those of another."""
        if self._is_persistent:
            self.wrapper.state.clear()

    def rebuild(self) -> None:
        """Replace an optimizer that is not persistent. Call it after each load of the adapter's weights."""
        if self._is_persistent:
            return
        wrapper, created = self.wrapper, self._create_optimizer()
        for group, previous in zip(created.param_groups, wrapper.param_groups, strict=True):
            group.update({key: previous[key] for key in previous.keys() & _SCHEDULED_KEYS})
        AcceleratedOptimizer.__init__(wrapper, created, wrapper.device_placement, wrapper.scaler)
        for scheduler in list_schedulers(self._trainer.lr_scheduler):
            scheduler.optimizer = wrapper

    def restore_training_weights(self) -> None:
        if self.has_evaluation_weights:
            self.wrapper.train()

    def _create_optimizer(self) -> Any:
        self._trainer.optimizer = None
        try:
            self._trainer.create_optimizer()
            return self._trainer.optimizer
        finally:
            self._trainer.optimizer = self.wrapper
