"""Checks that training code which exposes only arrays, such as a Flower client, has loaded a whole model."""

import threading
from typing import Any
from weakref import WeakSet

import torch
from torch.nn.modules.module import register_module_forward_pre_hook

from fedvault.adapters.whole_models import equals_after_rounding, export_state
from fedvault.errors import InvalidInputError
from fedvault.formats.spec import AdapterSpec
from fedvault.integrations.updates import Tensors


class LoadObserver:
    """Compares each module that has the spec's tensors with `start`, when it first runs on this thread.

    One must be equal. Others may differ, because a client may also run a teacher or a personal model.
    """

    def __init__(self, spec: AdapterSpec, start: Tensors) -> None:
        self._spec, self._start, self._thread_id = spec, start, threading.get_ident()
        self._seen_modules = WeakSet[Any]()
        self._different_names: list[str] = []
        self.is_loaded = False

    def __enter__(self) -> None:
        self._handle = register_module_forward_pre_hook(self._check_module)

    def __exit__(self, error_type: object, *_: object) -> None:
        self._handle.remove()
        if error_type is None and self._different_names and not self.is_loaded:
            raise InvalidInputError(
                f"tensor {self._different_names[0]} differs from the received one when the Flower client's "
                "model first runs. Load every array, in the order of tensor_names"
            )

    def _check_module(self, module: Any, inputs: Any) -> None:
        if torch.compiler.is_compiling() or threading.get_ident() != self._thread_id:
            return
        if module in self._seen_modules:
            return
        self._seen_modules.update(module.modules())
        state = export_state(module, self._spec)
        if all(item.name in state and state[item.name].shape == item.shape for item in self._spec.tensors):
            for item in self._spec.tensors:
                if not equals_after_rounding(state[item.name], torch.tensor(self._start[item.name])):
                    self._different_names.append(item.name)
                    return
            self.is_loaded = True
            # A global hook slows the call of every module.
            self._handle.remove()
