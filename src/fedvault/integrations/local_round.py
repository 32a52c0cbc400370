"""One process's training of a PeftModel for a round, and the checks that it yields a valid update."""

from collections.abc import Mapping
from typing import Any

import msgspec
import torch

from fedvault.adapters.payload import Array
from fedvault.adapters.peft_models import check_adapter_active, get_adapter_parameters, load_adapter_tensors
from fedvault.errors import InvalidInputError
from fedvault.integrations import optimizers
from fedvault.integrations.optimizers import sample_elements

# An optimizer creates a copy of the weights within its first steps; later the two can be far apart.
_COPY_SEARCH_STEP_COUNT = 32
# A step reverts if it has this cosine with the direction to the weights that the parent replaced, or to 0.
_REVERTING_COSINE = 0.95
# A step is large if its length is this fraction of the weights' norm.
_LARGE_STEP_FRACTION = 0.05
# A reverting or large step is an overwrite if it is this many times as long as every other step.
_REVERTING_STEP_RATIO = 4
_LARGE_STEP_RATIO = 20
# A step with this cosine with the direction to the parent undoes steps of the same round, as Lookahead does.
_BACKTRACK_COSINE = 0.5


class Step(msgspec.Struct, frozen=True):
    """The change of an adapter between the ends of two optimizer steps. `number` counts within the round."""

    number: int = 0
    length: float = 0.0
    # If the step resembles an overwrite: how many times as long as every other step it may be.
    max_ratio: int | None = None


class Progress(msgspec.Struct):
    """The state of a LocalRound, which checkpoints store. Lengths are norms of sampled elements."""

    round_number: int = 0
    parent_fingerprint: str = ""
    step_count: int = 0
    # These two counters advance only until the round's first step with a usable gradient.
    zero_gradient_step_count: int = 0
    overflow_step_count: int = 0
    max_learning_rate: float = 0.0
    initial_displacement: float = 0.0
    longest_step: Step = Step()
    # The longest of the other steps, including those of earlier rounds.
    reference_step_length: float = 0.0
    weight_copy_keys: set[str] = set()

    def has_overwrite(self) -> bool:
        step = self.longest_step
        return step.max_ratio is not None and step.length > step.max_ratio * self.reference_step_length


def _compute_cosine(first: Any, second: Any) -> float:
    return float(torch.cosine_similarity(first, second, dim=0, eps=1e-30))


class LocalRound:
    """A PeftModel and its optimizer during a round. The training loop calls the methods in their order.

    Each method raises InvalidInputError if the adapter cannot be an update of the round's parent.
    """

    def __init__(self, model: Any, optimizer: Any, progress: Progress) -> None:
        self.model, self.progress, self._optimizer = model, progress, optimizer
        self._adapter_name = model.active_adapter
        check_adapter_active(model, self._adapter_name)
        self._parameters = get_adapter_parameters(model)
        if any(hasattr(parameter, "device_mesh") for parameter in self._parameters):
            raise InvalidInputError(
                "the adapter's parameters are sharded DTensors, expected a whole copy on each rank. Shard "
                "only the base model, and use no modules_to_save with it"
            )
        optimizers.check_optimizer(optimizer, self._parameters)
        other_tensors = optimizers.get_optimized_tensors(optimizer) - set(self._parameters)
        self._other_parameters = {
            name: item for name, item in model.named_parameters() if item in other_tensors
        }
        self._sample = self._parent_sample = self._replaced_sample = sample_elements(self._parameters)

    def load_parent(
        self, round_number: int, fingerprint: str, tensors: Mapping[str, Array], *, is_new_run: bool = False
    ) -> None:
        """Begin a round. Before a new run, the adapter may have changed without the optimizer."""
        optimizers.restore_training_weights(self._optimizer)
        self._find_weight_copies()
        previous, keys = self.progress, self.progress.weight_copy_keys
        self._replaced_sample = sample_elements(self._parameters)
        self._load_tensors(tensors, keep_offsets=not is_new_run)
        length = previous.reference_step_length
        if not previous.has_overwrite():
            length = max(length, previous.longest_step.length)
        self.progress = Progress(
            round_number, fingerprint, reference_step_length=length, weight_copy_keys=keys
        )

    def holds_parent(self) -> bool:
        """Return whether the adapter still has the weights of load_parent."""
        return bool(torch.equal(sample_elements(self._parameters), self._parent_sample))

    def begin_step(self, start_tensors: Mapping[str, Array] | None) -> None:
        """`start_tensors` replace the parent only now, so evaluations and checkpoints have the parent."""
        if self.progress.step_count == 0:
            optimizers.restore_training_weights(self._optimizer)
            self._sample = sample_elements(self._parameters)
            self.progress.initial_displacement = float((self._sample - self._parent_sample).norm())
            if start_tensors is not None:
                self._load_tensors(start_tensors, keep_offsets=True)

    def check_gradients(self) -> None:
        for name, parameter in self._other_parameters.items():
            if parameter.grad is not None and parameter.grad.any():
                raise InvalidInputError(
                    f"parameter {name} is trained but is not part of the adapter, so the update would not "
                    "fit the global model's base weights. Set its requires_grad to False"
                )
        learning_rates = [float(group.get("lr") or 0) for group in self._optimizer.param_groups]
        self.progress.max_learning_rate = max(self.progress.max_learning_rate, *learning_rates)
        if not self.has_used_gradient():
            # An optimizer that runs during the backward pass leaves no gradients to inspect.
            gradients = [item.grad.to_dense() for item in self._parameters if item.grad is not None]
            if not all(gradient.isfinite().all() for gradient in gradients):
                # A fused optimizer skips such a step without setting step_was_skipped.
                self.progress.overflow_step_count += 1
            elif gradients and not any(gradient.any() for gradient in gradients):
                self.progress.zero_gradient_step_count += 1

    def end_step(self) -> None:
        progress = self.progress
        progress.step_count += 1
        if progress.step_count <= _COPY_SEARCH_STEP_COUNT:
            self._find_weight_copies()
        origin, self._sample = self._sample, sample_elements(self._parameters)
        step = self._measure_step(origin)
        if step.length > progress.longest_step.length:
            step, progress.longest_step = progress.longest_step, step
        progress.reference_step_length = max(progress.reference_step_length, step.length)

    def prepare_update(self) -> None:
        """Leave the result of the steps in the adapter, and check that it derives from the parent."""
        check_adapter_active(self.model, self._adapter_name)
        progress = self.progress
        if not self._sample.isfinite().all():
            raise InvalidInputError(
                f"round {progress.round_number}: the adapter has non-finite values. The training diverged"
            )
        if progress.initial_displacement > progress.longest_step.length:
            raise InvalidInputError(
                f"round {progress.round_number}: the adapter was overwritten before its first step, after "
                "the global model was loaded. Check the other callbacks"
            )
        if progress.has_overwrite():
            raise InvalidInputError(
                f"round {progress.round_number}: its step {progress.longest_step.number} moved the adapter "
                f"by {progress.longest_step.length:.3g}, and no other step by more than "
                f"{progress.reference_step_length:.3g}. The optimizer or a callback overwrites the global "
                "model with its own copy of the weights, or the training diverged"
            )
        optimizers.restore_training_weights(self._optimizer)

    def has_used_gradient(self) -> bool:
        """Without a gradient, weight decay and momentum still change the adapter."""
        progress = self.progress
        return progress.step_count > progress.zero_gradient_step_count + progress.overflow_step_count

    def describe_untrained_round(self) -> str:
        progress = self.progress
        if self.has_used_gradient():
            cause = f"they changed no weight, and the largest learning rate is {progress.max_learning_rate:g}"
        elif progress.overflow_step_count:
            cause = f"the gradients overflowed in {progress.overflow_step_count} of them"
        else:
            cause = "all gradients were zero; check the labels and the loss"
        return f"the {progress.step_count} steps of round {progress.round_number} trained nothing: {cause}"

    def _load_tensors(self, tensors: Mapping[str, Array], *, keep_offsets: bool) -> None:
        keys = self.progress.weight_copy_keys
        with optimizers.move_weight_copies(
            self._optimizer, self._parameters, keys, keep_offsets=keep_offsets
        ):
            load_adapter_tensors(self.model, tensors)
        self._sample = self._parent_sample = sample_elements(self._parameters)

    def _find_weight_copies(self) -> None:
        self.progress.weight_copy_keys |= optimizers.find_weight_copy_keys(self._optimizer, self._parameters)

    def _measure_step(self, origin: Any) -> Step:
        change = self._sample - origin
        number, length = self.progress.step_count, float(change.norm())
        if _compute_cosine(change, self._parent_sample - origin) > _BACKTRACK_COSINE:
            return Step(number, length)
        is_large = length > _LARGE_STEP_FRACTION * float(origin.norm())
        # Weight decay also leads to zero, in small steps.
        targets = [self._replaced_sample, 0] if is_large else [self._replaced_sample]
        if any(_compute_cosine(change, target - origin) > _REVERTING_COSINE for target in targets):
            return Step(number, length, _REVERTING_STEP_RATIO)
        # Some optimizers, such as LAMB, make one large step from the zeros of a new lora_B.
        is_first = not (self.progress.longest_step.length or self.progress.reference_step_length)
        return Step(number, length, _LARGE_STEP_RATIO if is_large and not is_first else None)
