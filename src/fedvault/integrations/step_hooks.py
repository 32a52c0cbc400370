"""Finds the step hooks of an optimizer that change the adapter.

Such a hook can hold the weights of an earlier round anywhere, and move each global model back to them.
"""

import threading
from collections.abc import Sequence
from typing import Any

import torch
from torch.optim.optimizer import _global_optimizer_post_hooks, _global_optimizer_pre_hooks

from fedvault.errors import InvalidInputError
from fedvault.integrations.optimizers import HOOK_ATTRIBUTES, list_optimizers, sample_elements
from fedvault.integrations.thread_hooks import call_thread_hooks

CHANGE_ADVICE = (
    "which can move the global model back to earlier weights. Make that change in the optimizer's step, with "
    "any copy of the weights in optimizer.state. If it uses no earlier round's weights, pass "
    "allow_unchecked_model=True"
)
_wrapper_lock = threading.Lock()


class _HookWrapper:
    """Replaces a step hook. The monitors of all threads share it, because a global hook runs on each."""

    def __init__(self, hook: Any) -> None:
        self.hook, self.monitors = hook, frozenset[HookMonitor]()

    def __call__(self, *arguments: Any) -> Any:
        monitors = [item for item in self.monitors if item.thread_id == threading.get_ident()]
        samples = [sample_elements(item.parameters) for item in monitors]
        result = self.hook(*arguments)
        for monitor, sample in zip(monitors, samples, strict=True):
            if not torch.allclose(sample, sample_elements(monitor.parameters), 0, 0, equal_nan=True):
                monitor.changing_hook = self.hook
        return result


class HookMonitor:
    """Compares `parameters` before and after each step hook that runs on the creating thread."""

    def __init__(self, parameters: Sequence[Any]) -> None:
        self.parameters, self.thread_id = parameters, threading.get_ident()
        self.changing_hook: Any = None
        # Each wrapper's registry, and its key there.
        self._wrappers: dict[_HookWrapper, tuple[dict[int, Any], int]] = {}

    def wrap_hooks(self, optimizer: Any) -> None:
        """Wrap each hook except fedvault's own. torch has no public list of them."""
        registries = [_global_optimizer_pre_hooks, _global_optimizer_post_hooks]
        for item in list_optimizers(optimizer):
            registries += [vars(item).get(name, {}) for name in HOOK_ATTRIBUTES]
        with _wrapper_lock:
            for hooks in registries:
                for key, hook in list(hooks.items()):
                    if hook is not call_thread_hooks:
                        hooks[key] = wrapper = hook if isinstance(hook, _HookWrapper) else _HookWrapper(hook)
                        wrapper.monitors |= {self}
                        self._wrappers[wrapper] = hooks, key

    def restore_hooks(self) -> None:
        with _wrapper_lock:
            while self._wrappers:
                wrapper, (hooks, key) = self._wrappers.popitem()
                wrapper.monitors -= {self}
                if not wrapper.monitors and hooks.get(key) is wrapper:
                    hooks[key] = wrapper.hook

    def check_hooks(self) -> None:
        """Raise InvalidInputError if a wrapped hook has changed the parameters."""
        if (hook := self.changing_hook) is not None:
            name = getattr(hook, "__qualname__", type(hook).__name__)
            raise InvalidInputError(f"the optimizer's step hook {name} changes the adapter, {CHANGE_ADVICE}")
