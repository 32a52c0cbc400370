"""Checks the PeftModel inside training code that exposes only arrays, such as a Flower client."""

import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import torch
from peft import PeftModel
from torch.nn.modules.module import register_module_forward_pre_hook

from fedvault.adapters.base_weights import equals_after_rounding
from fedvault.adapters.names import normalize_names
from fedvault.adapters.peft_models import export_checked_tensors
from fedvault.errors import InvalidInputError
from fedvault.formats.spec import AdapterSpec
from fedvault.integrations.updates import Tensors


def _check_loaded_tensors(tensors: dict[str, Any], start: Tensors) -> None:
    for name, key in normalize_names(tensors).items():
        if name in start and not (
            tensors[key].shape == start[name].shape
            and equals_after_rounding(tensors[key], torch.tensor(start[name]))
        ):
            raise InvalidInputError(
                f"tensor {name} differs from the received one at the first training step. Load every array, "
                "in the order of tensor_names"
            )


@contextmanager
def observe_models(
    spec: AdapterSpec, start: Tensors, base_model_directory: str | os.PathLike[str] | None
) -> Iterator[list[str]]:
    """Check each PeftModel at its first forward pass with gradients on this thread, and yield the errors.

    The list is empty once one model passes, because a client may also run a teacher or a personal model.
    """
    errors: list[str] = []
    checked_ids, thread_id = set[int](), threading.get_ident()

    def check_module(module: Any, inputs: Any) -> None:
        if torch.compiler.is_compiling() or threading.get_ident() != thread_id or not torch.is_grad_enabled():
            return
        # The hook cannot run inside a compiled model, and DataParallel runs replicas on other threads.
        model = getattr(module, "_orig_mod", getattr(module, "module", module))
        if isinstance(model, PeftModel) and id(model) not in checked_ids:
            checked_ids.add(id(model))
            try:
                _check_loaded_tensors(export_checked_tensors(model, spec, base_model_directory), start)
            except InvalidInputError as error:
                errors.append(str(error))
            else:
                errors.clear()
                handle.remove()

    with register_module_forward_pre_hook(check_module) as handle:
        yield errors
