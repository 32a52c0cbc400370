"""Finds the step hooks of an optimizer that change the adapter.

Such a hook can hold the weights of an earlier round anywhere, and move each global model back to them.
"""

import threading
from collections.abc import Callable, Sequence
from typing import Any

import torch
from torch.optim.optimizer import _global_optimizer_post_hooks, _global_optimizer_pre_hooks

from fedvault.errors import InvalidInputError
from fedvault.integrations.optimizers import HOOK_ATTRIBUTES, list_optimizers, sample_elements

CHANGE_ADVICE = (
    "which can move the global model back to earlier weights. Make that change in the optimizer's step, with "
    "any copy of the weights in optimizer.state. If it uses no earlier round's weights, pass "
    "allow_unchecked_model=True"
)


class HookMonitor:
    """Compares `parameters` before and after each step hook that runs on the creating thread."""

    def __init__(self, parameters: Sequence[Any]) -> None:
        self._parameters, self._thread_id = parameters, threading.get_ident()
        # Each wrapper's registry, its key there, and the hook that it replaces.
        self._wrappers: dict[Callable[..., Any], tuple[dict[int, Any], int, Any]] = {}
        self._changing_hook: Any = None

    def wrap_hooks(self, optimizer: Any, own_hook: Any = None) -> None:
        """Wrap each hook except `own_hook`. torch has no public list of them."""
        registries = [_global_optimizer_pre_hooks, _global_optimizer_post_hooks]
        for item in list_optimizers(optimizer):
            registries += [vars(item).get(name, {}) for name in HOOK_ATTRIBUTES]
        for hooks in registries:
            for key, hook in list(hooks.items()):
                if not any(hook is item for item in (own_hook, *self._wrappers)):
                    hooks[key] = self._create_wrapper(hook)
                    self._wrappers[hooks[key]] = hooks, key, hook

    def restore_hooks(self) -> None:
        while self._wrappers:
            wrapper, (hooks, key, hook) = self._wrappers.popitem()
            if hooks.get(key) is wrapper:
                hooks[key] = hook

    def check_hooks(self) -> None:
        """Raise InvalidInputError if a wrapped hook has changed the parameters."""
        if (hook := self._changing_hook) is not None:
            name = getattr(hook, "__qualname__", type(hook).__name__)
            raise InvalidInputError(f"the optimizer's step hook {name} changes the adapter, {CHANGE_ADVICE}")

    def _create_wrapper(self, hook: Any) -> Callable[..., Any]:
        def call_hook(*arguments: Any) -> Any:
            if threading.get_ident() != self._thread_id:
                return hook(*arguments)
            sample = sample_elements(self._parameters)
            result = hook(*arguments)
            if not torch.allclose(sample, sample_elements(self._parameters), 0, 0, equal_nan=True):
                self._changing_hook = hook
            return result

        return call_hook
