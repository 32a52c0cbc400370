"""Optimizer step hooks of one thread.

They share one global hook. It is never removed, because another thread may be iterating over torch's hooks.
"""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

from torch.optim.optimizer import _global_optimizer_pre_hooks, register_optimizer_step_pre_hook

_registration_lock, _thread_state = threading.Lock(), threading.local()


def call_thread_hooks(optimizer: Any, *arguments: Any) -> None:
    for hook in getattr(_thread_state, "hooks", ()):
        hook(optimizer)


@contextmanager
def register_thread_hook(hook: Callable[[Any], None]) -> Iterator[None]:
    """Call `hook` with the optimizer before each step that the body runs on this thread.

    The hooks of inner contexts run first.
    """
    with _registration_lock:
        if call_thread_hooks not in list(_global_optimizer_pre_hooks.values()):
            register_optimizer_step_pre_hook(call_thread_hooks)
    previous = getattr(_thread_state, "hooks", ())
    _thread_state.hooks = (hook, *previous)
    try:
        yield
    finally:
        _thread_state.hooks = previous
