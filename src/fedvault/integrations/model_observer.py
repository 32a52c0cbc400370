"""Checks the PeftModel inside training code that exposes only arrays, such as a Flower client."""

import os
import threading
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from typing import Any
from weakref import WeakSet

import numpy as np
import torch
from peft import PeftModel
from peft.tuners.tuners_utils import BaseTunerLayer
from torch.nn.modules.module import register_module_forward_pre_hook

from fedvault.adapters.base_weights import STATISTICS_ADVICE
from fedvault.adapters.names import normalize_names
from fedvault.adapters.peft_models import (
    export_checked_tensors,
    get_adapter_parameters,
    get_adapter_tensors,
    get_frozen_statistics,
    remove_load_rounding,
)
from fedvault.adapters.whole_models import equals_after_rounding
from fedvault.errors import InvalidInputError
from fedvault.formats.spec import AdapterSpec
from fedvault.integrations.client_optimizers import observe_steps
from fedvault.integrations.optimizers import CHANGE_ADVICE, are_samples_equal, sample_elements
from fedvault.integrations.updates import Tensors


def _check_loaded_tensors(tensors: dict[str, Any], start: Tensors) -> None:
    """A tied parameter can hold only one of its names' values, which differ once a member adds noise."""
    loaded = {name: tensors[key] for name, key in normalize_names(tensors).items() if name in start}
    equal_addresses = {
        tensor.data_ptr()
        for name, tensor in loaded.items()
        if tensor.shape == start[name].shape and equals_after_rounding(tensor, torch.tensor(start[name]))
    }
    for name, tensor in loaded.items():
        if tensor.data_ptr() not in equal_addresses:
            raise InvalidInputError(
                f"tensor {name} differs from the received one when the model first runs. Load every array, "
                "in the order of tensor_names"
            )


def _get_trainable_base_tensors(model: Any) -> dict[str, Any]:
    """Return the tensors outside a PeftModel's adapters that training can change, by name."""
    adapter_parameters = set(get_adapter_parameters(model))
    return get_frozen_statistics(model) | {
        name: item
        for name, item in model.named_parameters()
        if item.requires_grad
        and item not in adapter_parameters
        and model.peft_config.keys().isdisjoint(name.split("."))
    }


def _compute_checksum(tensor: Any) -> int:
    """A sum of integers is the same on every device."""
    return int(tensor.detach().float().view(torch.int32).sum(dtype=torch.int64))


def _has_disabled_adapter(module: Any) -> bool:
    return any(isinstance(item, BaseTunerLayer) and item.disable_adapters for item in module.modules())


class _ObservedModel:
    """A PeftModel that had the spec's config and base model, and the received tensors, when it first ran."""

    def __init__(self, model: Any) -> None:
        self.model, self._parameters = model, get_adapter_parameters(model)
        self._first_sample = self._last_sample = sample_elements(self._parameters)
        self._base_checksums = {
            name: (item, _compute_checksum(item)) for name, item in _get_trainable_base_tensors(model).items()
        }
        self.is_changed_outside_step = False

    def record_sample(self, *, is_step_result: bool) -> None:
        previous, self._last_sample = self._last_sample, sample_elements(self._parameters)
        self.is_changed_outside_step |= not (is_step_result or are_samples_equal(previous, self._last_sample))

    def is_trained(self) -> bool:
        return not are_samples_equal(self._first_sample, self._last_sample)

    def check_base_tensors(self) -> None:
        for name, (tensor, checksum) in self._base_checksums.items():
            if _compute_checksum(tensor) != checksum:
                advice = STATISTICS_ADVICE if ".running_" in name else "Set its requires_grad to False"
                raise InvalidInputError(f"training has changed {name}, which is not in the adapter. {advice}")


def _check_tensor_order(update: Tensors, tensors: dict[str, Any]) -> None:
    """`update` need not equal the model's `tensors`, because a mod may clip it or add noise."""
    trained = {name: tensor.float().cpu().numpy().tobytes() for name, tensor in tensors.items()}
    names_by_content = {content: name for name, content in trained.items()}
    for name, values in update.items():
        content = values.astype(np.float32).tobytes()
        if content != trained[name] and content in names_by_content:
            raise InvalidInputError(
                f"the result has the values of tensor {names_by_content[content]} as {name}, expected "
                "the arrays in the order of tensor_names"
            )


class ModelObserver:
    """The checks of one training or evaluation call, which received `start`.

    One model must pass them, and a training call must change that one. Others may fail, because a client
    may also run a teacher or a personal model.
    """

    def __init__(
        self,
        spec: AdapterSpec,
        start: Tensors,
        base_model_directory: str | os.PathLike[str] | None,
        *,
        allow_unchecked_model: bool = False,
    ) -> None:
        self._spec, self._start, self._base_model_directory = spec, start, base_model_directory
        self._allow_unchecked_model = allow_unchecked_model
        self._models: list[_ObservedModel] = []
        self._errors: list[str] = []
        self._has_reference_pass = False

    def observe_evaluation(self) -> AbstractContextManager[Any]:
        handle: AbstractContextManager[Any] = self._register_forward_hook(is_training=False)
        return handle

    @contextmanager
    def observe_training(self) -> Iterator[None]:
        # The step of a subclass or a wrapper can call another step.
        depth = 0

        def begin_step(optimizer: Any) -> None:
            nonlocal depth
            if (depth := depth + 1) == 1:
                self._record_samples(is_step_result=False)

        def end_step(optimizer: Any) -> None:
            nonlocal depth
            if (depth := depth - 1) == 0:
                self._record_samples(is_step_result=True)
                if any(item.is_trained() for item in self._models):
                    # A global hook slows the call of every module.
                    handle.remove()

        with self._register_forward_hook(is_training=True) as handle, observe_steps(begin_step, end_step):
            yield
        self._record_samples(is_step_result=False)

    def check_evaluation(self) -> bool:
        """Return whether a PeftModel ran; raise InvalidInputError if each one that ran is wrong."""
        if not self._models and (self._errors or self._has_reference_pass):
            cause = self._errors[0] if self._errors else "its adapter is disabled in every forward pass"
            raise InvalidInputError(f"the Flower client's PeftModel: {cause}")
        return bool(self._models)

    def check_update(self, update: Tensors) -> Tensors | None:
        """Return `update` without the rounding of a 16-bit load, or None if no PeftModel was trained.

        Raises InvalidInputError if the model or the order of `update` is wrong.
        """
        trained = next((item for item in self._models if item.is_trained()), None)
        if trained is None:
            if self._errors:
                raise InvalidInputError(f"the Flower client's PeftModel: {self._errors[0]}")
            return None
        if trained.is_changed_outside_step and not self._allow_unchecked_model:
            raise InvalidInputError(
                f"the Flower client changed the adapter outside a torch optimizer's step, {CHANGE_ADVICE}"
            )
        trained.check_base_tensors()
        exported = get_adapter_tensors(trained.model, self._spec)
        tensors, result = (
            {name: exported[key] for name, key in normalize_names(exported).items()},
            dict(update),
        )
        _check_tensor_order(update, tensors)
        for name, tensor in tensors.items():
            # A tensor that the client or a mod has changed after the training stays as it is.
            is_rounded = (
                self._spec.dtype == "float32" and tensor.is_floating_point() and tensor.element_size() == 2
            )
            if is_rounded and np.array_equal(update[name], tensor.float().cpu().numpy()):
                result[name] = remove_load_rounding(tensor, self._start[name], tensor.dtype).numpy()
        return result

    def _record_samples(self, *, is_step_result: bool) -> None:
        for item in self._models:
            item.record_sample(is_step_result=is_step_result)

    def _register_forward_hook(self, *, is_training: bool) -> Any:
        """Check each PeftModel when it, or a module that contains it, first runs on this thread."""
        seen_modules, thread_id = WeakSet[Any](), threading.get_ident()

        def check_module(module: Any, inputs: Any) -> None:
            if torch.compiler.is_compiling() or threading.get_ident() != thread_id:
                return
            if (is_training and not torch.is_grad_enabled()) or module in seen_modules:
                return
            if not is_training and _has_disabled_adapter(module):
                # A reference pass, as in DPO, can precede the adapter's own.
                self._has_reference_pass = True
                return
            for item in module.modules():
                if isinstance(item, PeftModel) and item not in seen_modules:
                    self._check_model(item)
                seen_modules.add(item)

        return register_module_forward_pre_hook(check_module)

    def _check_model(self, model: Any) -> None:
        try:
            tensors = export_checked_tensors(
                model,
                self._spec,
                self._base_model_directory,
                allow_unchecked_model=self._allow_unchecked_model,
            )
            _check_loaded_tensors(tensors, self._start)
        except InvalidInputError as error:
            self._errors.append(str(error))
        else:
            self._models.append(_ObservedModel(model))
