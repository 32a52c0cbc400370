"""Keeps the optimizers of training code that exposes only arrays consistent with the weights it receives."""

import logging
import re
from collections import Counter
from collections.abc import Callable
from itertools import chain
from typing import Any

import torch

from fedvault.adapters.peft_models import get_adapter_parameters
from fedvault.integrations import optimizers

# The entries of torch's Adam and SGD, which hold no weights.
_MOMENT_KEY_PATTERN = re.compile(r"\.(moment(um_buffer)?|(max_)?exp_avg(_sq)?)$")

_logger = logging.getLogger(__name__)


class StateKeys:
    """What the calls of one client have shown about the entries of its optimizers' states.

    A copy of the weights is recognizable only while it is near them, so before the client replaces them.
    """

    def __init__(self) -> None:
        self.copy_keys: set[str] = set()
        # The keys that were present at the end of a training call.
        self.observed_keys: set[str] = set()
        for optimizer in optimizers.find_outermost_optimizers():
            items = optimizers.list_optimizers(optimizer)
            parameters = {tensor for item in items for tensor in optimizers.get_optimized_tensors(item)}
            self.copy_keys |= optimizers.find_weight_copy_keys(optimizer, list(parameters))


class ClientOptimizers:
    """The optimizers of `model` in one training call. Create it once `model` has the received weights.

    After a rollback, `clear_once` is the result of `clear_state_at_first_step`.
    """

    def __init__(self, model: Any, keys: StateKeys, clear_once: Callable[[Any], None] | None) -> None:
        self._model, self._keys, self._clear_once = model, keys, clear_once
        self._parameters = get_adapter_parameters(model)
        self._visited, self._step_counts = optimizers.VisitedStates(), Counter[int]()
        self._optimizers: list[Any] = []
        # By the id of an optimizer. One that takes no step may be garbage of an earlier call.
        self._stale_locations: dict[int, str] = {}
        found = optimizers.find_outermost_optimizers(self._parameters)
        # Without a hook of its own, a wrapper would be prepared in the middle of its step.
        self._prepare_optimizers([item for item in found if not hasattr(type(item).step, "hooked")])

    def prepare_step(self, optimizer: Any) -> None:
        if not self._visited.has_visited(optimizer):
            self._prepare_optimizers(optimizers.find_wrappers(optimizer))
        self._step_counts[id(optimizer)] += 1
        if self._step_counts[id(optimizer)] <= optimizers.COPY_SEARCH_STEP_COUNT:
            self._find_weight_copies()

    def finish_call(self) -> None:
        self._find_weight_copies()
        for optimizer in self._optimizers:
            entries = optimizers.list_state_tensors(optimizer, self._parameters)
            self._keys.observed_keys |= {key for key, _, _ in entries}

    def check_tensors(self) -> None:
        """Raise InvalidInputError if an optimizer began with earlier training outside its state."""
        for optimizer_id, location in self._stale_locations.items():
            if self._step_counts[optimizer_id]:
                raise optimizers.create_unmanaged_error(location)

    def _find_weight_copies(self) -> None:
        for optimizer in self._optimizers:
            self._keys.copy_keys |= optimizers.find_weight_copy_keys(optimizer, self._parameters)

    def _prepare_optimizers(self, found: list[Any]) -> None:
        for optimizer in self._visited.select_new(found):
            items = optimizers.list_optimizers(optimizer)
            if all(optimizers.get_optimized_tensors(item).isdisjoint(self._parameters) for item in items):
                continue
            self._optimizers.append(optimizer)
            self._find_weight_copies()
            optimizers.reset_weight_copies(optimizer, self._parameters, self._keys.copy_keys)
            if self._clear_once:
                self._clear_once(optimizer)
            if key := self._find_unknown_key(optimizer):
                _logger.warning("%s may hold earlier weights, so the optimizer's state is cleared", key)
                optimizers.clear_state(optimizer)
            if location := self._find_stale_location(optimizer):
                self._stale_locations |= dict.fromkeys(map(id, items), location)

    def _find_unknown_key(self, optimizer: Any) -> str | None:
        """A restarted client can load a state that this process has not seen during training."""
        known_keys = self._keys.copy_keys | self._keys.observed_keys
        for key, _, value in optimizers.list_state_tensors(optimizer, self._parameters):
            if key not in known_keys and not _MOMENT_KEY_PATTERN.search(key) and value.any():
                return key
        return None

    def _find_stale_location(self, optimizer: Any) -> str | None:
        """An optimizer that the call has created has only zeros and the received weights."""
        model_tensors = chain(self._model.parameters(), self._model.buffers())
        for name, tensor in optimizers.find_unmanaged_tensors(optimizer, self._parameters, model_tensors):
            copies = (item.detach().to(tensor) for item in self._parameters if item.shape == tensor.shape)
            if tensor.any() and not any(torch.equal(tensor, copy) for copy in copies):
                return name
        return None
