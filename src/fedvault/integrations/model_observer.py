"""Checks the PeftModel inside training code that exposes only arrays, such as a Flower client."""

import os
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any
from weakref import WeakSet

import numpy as np
import torch
from peft import PeftModel
from peft.tuners.tuners_utils import BaseTunerLayer
from torch.nn.modules.module import register_module_forward_pre_hook

from fedvault.adapters.base_weights import STATISTICS_ADVICE, equals_after_rounding, get_running_statistics
from fedvault.adapters.names import normalize_names
from fedvault.adapters.peft_models import (
    export_checked_tensors,
    get_adapter_parameters,
    get_adapter_tensors,
    remove_load_rounding,
)
from fedvault.errors import InvalidInputError
from fedvault.formats.spec import AdapterSpec
from fedvault.integrations.client_optimizers import ClientOptimizers, StateKeys
from fedvault.integrations.step_hooks import HookMonitor
from fedvault.integrations.thread_hooks import register_thread_hook
from fedvault.integrations.updates import Tensors
from fedvault.runtime.instances import find_instances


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


def _find_peft_models(module: Any) -> list[Any]:
    """Return the PeftModels inside `module`, or else those that own its adapter layers."""
    if models := [item for item in module.modules() if isinstance(item, PeftModel)]:
        return models
    if not (layers := {item for item in module.modules() if isinstance(item, BaseTunerLayer)}):
        return []
    # A module has no reference to its parent.
    return [model for model in find_instances(PeftModel) if not layers.isdisjoint(model.modules())]


def _get_trainable_base_tensors(model: Any) -> dict[str, Any]:
    """Return the tensors outside a PeftModel's adapters that training can change, by name."""
    adapter_parameters = set(get_adapter_parameters(model))
    return get_running_statistics(model) | {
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


class ModelObserver:
    """The checks of one training call, which received `start`.

    One model must pass them. Others may fail, because a client may also run a teacher or a personal model.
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
        self._hook_monitor: HookMonitor | None = None
        self._optimizers: ClientOptimizers | None = None
        self._errors: list[str] = []
        self._has_reference_pass = False
        self._model: Any = None
        self._base_checksums: dict[str, tuple[Any, int]] = {}

    @contextmanager
    def observe_models(
        self,
        *,
        needs_gradients: bool = True,
        state_keys: StateKeys | None = None,
        clear_once: Callable[[Any], None] | None = None,
    ) -> Iterator[None]:
        """Check each PeftModel when any part of its adapter first runs on this thread.

        `state_keys` and `clear_once` are the arguments of ClientOptimizers.
        """
        seen_modules, thread_id = WeakSet[Any](), threading.get_ident()

        def check_module(module: Any, inputs: Any) -> None:
            if torch.compiler.is_compiling() or threading.get_ident() != thread_id:
                return
            if (needs_gradients and not torch.is_grad_enabled()) or module in seen_modules:
                return
            if not needs_gradients and _has_disabled_adapter(module):
                # A reference pass, as in DPO, can precede the adapter's own.
                self._has_reference_pass = True
                return
            seen_modules.update(module.modules())
            for model in _find_peft_models(module):
                seen_modules.update(model.modules())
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
                    is_trainable = any(item.requires_grad for item in get_adapter_parameters(model))
                    if self._model is not None and not is_trainable:
                        continue
                    self._model = model
                    self._base_checksums = {
                        name: (item, _compute_checksum(item))
                        for name, item in _get_trainable_base_tensors(model).items()
                    }
                    # A frozen model can be a teacher, which the trained model follows.
                    if is_trainable or not needs_gradients:
                        handle.remove()
                    if needs_gradients:
                        self._optimizers = ClientOptimizers(model, state_keys or StateKeys(), clear_once)

        def prepare_step(optimizer: Any) -> None:
            if self._model is None:
                return
            if self._optimizers:
                self._optimizers.prepare_step(optimizer)
            if not self._allow_unchecked_model:
                self._hook_monitor = self._hook_monitor or HookMonitor(get_adapter_parameters(self._model))
                self._hook_monitor.wrap_hooks(optimizer)

        try:
            with (
                register_module_forward_pre_hook(check_module) as handle,
                register_thread_hook(prepare_step),
            ):
                yield
            if self._optimizers:
                self._optimizers.finish_call()
        finally:
            if self._hook_monitor:
                self._hook_monitor.restore_hooks()

    def check_models(self) -> bool:
        """Return whether a PeftModel ran; raise InvalidInputError if each one that ran is wrong."""
        if self._model is None and (self._errors or self._has_reference_pass):
            cause = self._errors[0] if self._errors else "its adapter is disabled in every forward pass"
            raise InvalidInputError(f"the Flower client's PeftModel: {cause}")
        return self._model is not None

    def check_update(self, update: Tensors) -> bool:
        """Return whether a PeftModel ran; raise InvalidInputError if it or the order of `update` is wrong.

        `update` need not equal the model's tensors, because a mod may clip it or add noise.
        """
        if not self.check_models():
            return False
        if self._errors and not self.has_observed_training() and self._has_received_tensors():
            raise InvalidInputError(
                f"the Flower client's only correct PeftModel was not trained, and another: {self._errors[0]}"
            )
        if self._hook_monitor:
            self._hook_monitor.check_hooks()
        if self._optimizers and not self._allow_unchecked_model:
            self._optimizers.check_tensors()
        for name, (tensor, checksum) in self._base_checksums.items():
            if _compute_checksum(tensor) != checksum:
                advice = STATISTICS_ADVICE if ".running_" in name else "Set its requires_grad to False"
                raise InvalidInputError(f"training has changed {name}, which is not in the adapter. {advice}")
        tensors = get_adapter_tensors(self._model, self._spec)
        trained = {
            name: tensors[key].float().cpu().numpy().tobytes()
            for name, key in normalize_names(tensors).items()
        }
        names_by_content = {content: name for name, content in trained.items()}
        for name, values in update.items():
            content = values.astype(np.float32).tobytes()
            if content != trained[name] and content in names_by_content:
                raise InvalidInputError(
                    f"the result has the values of tensor {names_by_content[content]} as {name}, expected "
                    "the arrays in the order of tensor_names"
                )
        return True

    def _has_received_tensors(self) -> bool:
        try:
            _check_loaded_tensors(get_adapter_tensors(self._model, self._spec), self._start)
        except InvalidInputError:
            return False
        return True

    def has_observed_training(self) -> bool:
        """Return whether a torch optimizer trained the model. Other code can hide earlier weights."""
        return self._optimizers is not None and self._optimizers.has_trained_adapter()

    def remove_load_rounding(self, update: Tensors) -> Tensors:
        """Return `update` without the rounding that loading `start` into a 16-bit adapter has added.

        A tensor that the client or a mod has changed after the training stays as it is.
        """
        tensors, result = get_adapter_tensors(self._model, self._spec), dict(update)
        for name, key in normalize_names(tensors).items():
            trained = tensors[key]
            is_rounded = self._spec.dtype == "float32" and trained.element_size() == 2
            if is_rounded and np.array_equal(update[name], trained.float().cpu().numpy()):
                result[name] = remove_load_rounding(trained, self._start[name], trained.dtype).numpy()
        return result
