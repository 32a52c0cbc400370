"""Applies the rule for optimizers to training code that exposes only arrays, through torch's step hooks."""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache
from typing import Any
from weakref import WeakSet

from torch.optim import Adagrad
from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook

from fedvault.errors import InvalidInputError
from fedvault.integrations.optimizers import is_persistent

StepHook = Callable[[Any], None]


class _ThreadHooks(threading.local):
    before_step: tuple[StepHook, ...] = ()
    after_step: tuple[StepHook, ...] = ()


_hooks = _ThreadHooks()
# The optimizers that have taken a step in any training call of this process.
_used_optimizers = WeakSet[Any]()


@cache
def _register_global_hooks() -> None:
    """They are never removed, because another thread may be iterating over torch's hooks."""

    def call_hooks(hooks: tuple[StepHook, ...], optimizer: Any) -> None:
        for hook in hooks:
            hook(optimizer)

    register_optimizer_step_pre_hook(lambda optimizer, *_: call_hooks(_hooks.before_step, optimizer))
    register_optimizer_step_post_hook(lambda optimizer, *_: call_hooks(_hooks.after_step, optimizer))


@contextmanager
def observe_steps(before_step: StepHook, after_step: StepHook = lambda optimizer: None) -> Iterator[None]:
    """Call the hooks with the optimizer of each step that the body runs on this thread."""
    _register_global_hooks()
    previous = _hooks.before_step, _hooks.after_step
    _hooks.before_step += (before_step,)
    _hooks.after_step += (after_step,)
    try:
        yield
    finally:
        _hooks.before_step, _hooks.after_step = previous


def _has_state(optimizer: Any) -> bool:
    """`state` is a defaultdict, so a lookup, as in schedulefree's `train`, adds an empty entry."""
    return any(not isinstance(entry, dict) or entry for entry in optimizer.state.values())


@contextmanager
def observe_optimizers(*, clears_state: bool, allow_unchecked_model: bool = False) -> Iterator[None]:
    """Raise InvalidInputError if the body, one training call, reuses an optimizer that is not persistent.

    With `clears_state`, the state of a persistent one is deleted before its first step. Another one
    can get state from its constructor or from an earlier round, so any state needs `allow_unchecked_model`.
    """
    current = WeakSet[Any]()

    def prepare_step(optimizer: Any) -> None:
        if optimizer in current:
            return
        if is_persistent(optimizer):
            if clears_state:
                optimizer.state.clear()
        elif optimizer in _used_optimizers:
            raise InvalidInputError(
                f"{type(optimizer).__name__} is not Adam, AdamW or SGD, and is from an earlier training "
                "call. Create it in each call, after loading the received arrays"
            )
        # Adagrad's constructor creates its sums of squared gradients.
        elif _has_state(optimizer) and type(optimizer) is not Adagrad and not allow_unchecked_model:
            raise InvalidInputError(
                f"{type(optimizer).__name__} is not Adam, AdamW or SGD, and has state before its first step, "
                "which can hold earlier weights. If each call creates it after loading the received arrays, "
                "and loads no state into it, pass allow_unchecked_model=True"
            )
        current.add(optimizer)
        _used_optimizers.add(optimizer)

    with observe_steps(prepare_step):
        yield
