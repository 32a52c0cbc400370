"""One process's training of a model for a round, and the checks that it yields a valid update."""

from collections.abc import Mapping

import msgspec
import torch

from fedvault.adapters.base_weights import STATISTICS_ADVICE
from fedvault.adapters.config import describe_trainable_load
from fedvault.adapters.payload import Array, get_dtype
from fedvault.errors import InvalidInputError
from fedvault.formats.model_formats import get_model_format
from fedvault.formats.spec import Dtype
from fedvault.integrations.optimizers import (
    CHANGE_ADVICE,
    are_samples_equal,
    get_optimized_tensors,
    sample_elements,
)
from fedvault.integrations.trained_weights import TrainedWeights
from fedvault.integrations.trainer_optimizer import TrainerOptimizer

_CHECKPOINT_SAMPLE_LENGTH = 64
# A resume can round the adapter to bfloat16 or float16.
_ROUNDING_TOLERANCES = {"rtol": 2**-7, "atol": 2**-24}


class Progress(msgspec.Struct):
    """The state of a LocalRound, which checkpoints store."""

    round_number: int = 0
    parent_fingerprint: str = ""
    step_count: int = 0
    # These two counters advance only until the round's first step with a usable gradient.
    zero_gradient_step_count: int = 0
    overflow_step_count: int = 0
    max_learning_rate: float = 0.0
    load_dtypes: dict[str, Dtype] = {}


class LocalRound:
    """A model and its optimizer during a round. The training loop calls the methods in their order.

    Each method raises InvalidInputError if the adapter cannot be an update of the round's parent.
    Without `allow_unchecked_model`, only the optimizer's own step may change the adapter.
    """

    def __init__(
        self,
        weights: TrainedWeights,
        optimizer: TrainerOptimizer,
        progress: Progress,
        *,
        allow_unchecked_model: bool = False,
    ) -> None:
        self._are_changes_checked = not (allow_unchecked_model or optimizer.has_evaluation_weights)
        self.weights, self.progress, self._optimizer = weights, progress, optimizer
        weights.check_active()
        self._parameters = weights.list_parameters()
        if any(hasattr(parameter, "device_mesh") for parameter in self._parameters):
            raise InvalidInputError(
                "the adapter's parameters are sharded DTensors, expected a whole copy on each rank. Shard "
                "only the base model, and use no modules_to_save with it"
            )
        if not any(parameter.requires_grad for parameter in self._parameters):
            if get_model_format(weights.spec).kind != "peft":
                raise InvalidInputError(
                    "every parameter has requires_grad=False. Call model.requires_grad_()"
                )
            raise InvalidInputError(
                "every tensor of the adapter has requires_grad=False. Load it with "
                + describe_trainable_load(weights.spec)
            )
        if get_optimized_tensors(optimizer.wrapper).isdisjoint(self._parameters):
            raise InvalidInputError(
                "the optimizer updates other tensors than the adapter's parameters, such as master weights, "
                "so training would not start from the global model. Use an optimizer of model.parameters()"
            )
        self._statistics = {name: item.clone() for name, item in weights.get_frozen_statistics().items()}
        self._sample = self._parent_sample = sample_elements(self._parameters)

    def load_parent(self, round_number: int, fingerprint: str, tensors: Mapping[str, Array]) -> None:
        """Begin a round."""
        # After a resume the adapter is float32, but the next resume would round it to the script's dtypes.
        load_dtypes = self.progress.load_dtypes | self.weights.get_16_bit_dtypes()
        self.progress = Progress(round_number, fingerprint, load_dtypes=load_dtypes)
        self._load_tensors(tensors)

    def get_checkpoint_sample(self) -> list[float]:
        """Return a few elements of the adapter, as the last step or load has left them."""
        return list(self._sample[:: len(self._sample) // _CHECKPOINT_SAMPLE_LENGTH + 1].tolist())

    def has_checkpoint_weights(self, expected: list[float]) -> bool:
        """Return False if the adapter differs from the checkpoint, whose sample was `expected`."""
        if not (expected and self._are_changes_checked):
            return True
        actual = self.get_checkpoint_sample()
        return len(actual) == len(expected) and bool(
            torch.allclose(torch.tensor(actual), torch.tensor(expected), **_ROUNDING_TOLERANCES)
        )

    def holds_parent(self) -> bool:
        """Return whether the adapter still has the weights of load_parent."""
        return bool(torch.equal(sample_elements(self._parameters), self._parent_sample))

    def begin_step(self, start_tensors: Mapping[str, Array]) -> None:
        """`start_tensors` replace the parent only now, so evaluations and checkpoints have the parent."""
        if self.progress.step_count:
            return
        if not self.holds_parent():
            raise InvalidInputError(
                f"round {self.progress.round_number}: the adapter was overwritten before its first step, "
                "after the global model was loaded. Check the other callbacks"
            )
        self._load_tensors(start_tensors)

    def check_gradients(self) -> None:
        # The optimizer can gain parameters in any step.
        other_tensors = get_optimized_tensors(self._optimizer.wrapper) - set(self._parameters)
        trained = {item for item in other_tensors if item.grad is not None}
        for name, parameter in self.weights.model.named_parameters() if trained else ():
            if parameter in trained and parameter.grad.any():
                raise InvalidInputError(
                    f"parameter {name} is trained but is not part of the adapter, so the update would not "
                    "fit the global model's base weights. Set its requires_grad to False"
                )
        for name, values in self._statistics.items():
            if not torch.equal(self.weights.model.get_buffer(name), values):
                raise InvalidInputError(f"training changes the buffer {name}. {STATISTICS_ADVICE}")
        learning_rates = [float(group.get("lr") or 0) for group in self._optimizer.wrapper.param_groups]
        self.progress.max_learning_rate = max(self.progress.max_learning_rate, *learning_rates)
        if not self.has_used_gradient():
            gradients = [item.grad.to_dense() for item in self._parameters if item.grad is not None]
            if not all(gradient.isfinite().all() for gradient in gradients):
                # A fused optimizer skips such a step without setting step_was_skipped.
                self.progress.overflow_step_count += 1
            elif gradients and not any(gradient.any() for gradient in gradients):
                self.progress.zero_gradient_step_count += 1

    def check_unchanged(self) -> None:
        """Check that the adapter has the result of the last step or load."""
        if self._are_changes_checked and not are_samples_equal(
            self._sample, sample_elements(self._parameters)
        ):
            raise InvalidInputError(
                f"round {self.progress.round_number}: after its step {self.progress.step_count}, the adapter "
                f"was changed outside the optimizer, {CHANGE_ADVICE}"
            )

    def end_step(self) -> None:
        """Call this directly after the optimizer's step."""
        self.progress.step_count += 1
        self._sample = sample_elements(self._parameters)

    def prepare_update(self) -> None:
        """Leave the result of the steps in the adapter, and check that it derives from the parent."""
        self.weights.check_active()
        progress = self.progress
        if not self._sample.isfinite().all():
            raise InvalidInputError(
                f"round {progress.round_number}: the adapter has non-finite values. The training diverged"
            )
        self.check_unchanged()
        self._optimizer.restore_training_weights()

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

    def _load_tensors(self, tensors: Mapping[str, Array]) -> None:
        dtypes = self.progress.load_dtypes
        tensors = {
            name: values.astype(get_dtype(dtypes[name])).astype(values.dtype) if name in dtypes else values
            for name, values in tensors.items()
        }
        self.weights.load_tensors(tensors)
        self._optimizer.rebuild()
        self._sample = self._parent_sample = sample_elements(self._parameters)
