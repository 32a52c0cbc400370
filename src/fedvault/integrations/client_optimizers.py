"""Keeps the optimizers of training code that exposes only arrays consistent with the weights it receives."""

import logging
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from fedvault.adapters.peft_models import get_adapter_parameters
from fedvault.errors import InvalidInputError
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
        # The results of find_unmanaged_tensors at the end of a training call.
        self.copy_locations: set[str] = set()
        for optimizer in optimizers.find_outermost_optimizers():
            items = optimizers.list_optimizers(optimizer)
            parameters = {tensor for item in items for tensor in optimizers.get_optimized_tensors(item)}
            self.copy_keys |= optimizers.find_weight_copy_keys(optimizer, list(parameters))


class ClientOptimizers:
    """The optimizers of `model` in one training call. Create it once `model` has the received weights.

    After a rollback, `clear_once` is the result of `clear_state_at_first_step`.
    """

    def __init__(self, model: Any, keys: StateKeys, clear_once: Callable[[Any], None] | None) -> None:
        self._keys, self._clear_once = keys, clear_once
        self._model_tensors = [*model.parameters(), *model.buffers()]
        self._parameters = get_adapter_parameters(model)
        self._visited, self._step_counts = optimizers.VisitedStates(), Counter[int]()
        self._optimizers: list[Any] = []
        # The outermost optimizers, by their own id and by that of each one that they wrap.
        self._wrappers = defaultdict[int, list[Any]](list)
        # Other optimizers, by id, with their tensors that differed from the adapter's at the first step.
        self._other_optimizers: dict[int, tuple[Any, list[Any]]] = {}
        self._other_tensors: set[Any] = set()
        # The class of such an optimizer, and the parameters that one of those tensors has equaled since.
        self._master_weights: list[tuple[str, Sequence[Any]]] = []
        # By the id of an optimizer. One that takes no step may be garbage of an earlier call.
        self._stale_locations: dict[int, str] = {}
        found = optimizers.find_outermost_optimizers(self._parameters)
        # Without a hook of its own, a wrapper would be prepared in the middle of its step.
        self._prepare_optimizers([item for item in found if not hasattr(type(item).step, "hooked")])

    def prepare_step(self, optimizer: Any) -> None:
        if not self._visited.has_visited(optimizer):
            # A search reads the whole heap, and a client may have an optimizer for each parameter.
            self._prepare_optimizers(optimizers.find_outermost_optimizers())
            self._prepare_optimizers([optimizer])
        self._step_counts[id(optimizer)] += 1
        if id(optimizer) not in self._wrappers:
            self._record_other_optimizer(optimizer)
            # The client may rescale the adapter after its last step.
            if self._step_counts[id(optimizer)] == 2:
                self._record_master_weights(*self._other_optimizers[id(optimizer)])
        elif self._step_counts[id(optimizer)] <= optimizers.COPY_SEARCH_STEP_COUNT:
            for wrapper in self._wrappers[id(optimizer)]:
                self._find_weight_copies(wrapper)

    def finish_call(self) -> None:
        for optimizer in self._optimizers:
            self._find_weight_copies(optimizer)
            entries = optimizers.list_state_tensors(optimizer, self._parameters)
            self._keys.observed_keys |= {key for key, _, _ in entries}
            self._keys.copy_locations |= {name for name, _ in self._find_unmanaged_tensors(optimizer)}

    def has_trained_adapter(self) -> bool:
        """Return whether a torch optimizer of any of the adapter's parameters has taken a step."""
        return not self._get_trained_tensors().isdisjoint(self._parameters)

    def check_tensors(self) -> None:
        """Raise InvalidInputError if an optimizer began with earlier training outside its state."""
        for optimizer_id, location in self._stale_locations.items():
            if self._step_counts[optimizer_id]:
                raise optimizers.create_unmanaged_error(location)
        self._check_master_weights()

    def _record_other_optimizer(self, optimizer: Any) -> None:
        if id(optimizer) in self._other_optimizers:
            return
        # Each epoch may have a new optimizer of the same tensors.
        tensors = optimizers.get_optimized_tensors(optimizer) - self._other_tensors
        self._other_tensors |= tensors
        layouts = optimizers.WeightLayouts(optimizer, self._parameters)
        different = [
            item for item in tensors if layouts.list_sources(item) and not layouts.find_equal_weights(item)
        ]
        self._other_optimizers[id(optimizer)] = optimizer, different

    def _record_master_weights(self, optimizer: Any, tensors: list[Any]) -> None:
        layouts = optimizers.WeightLayouts(optimizer, self._parameters)
        for tensor in tensors:
            if tensor.any() and (parts := layouts.find_equal_weights(tensor)):
                self._master_weights.append((type(optimizer).__name__, parts))

    def _check_master_weights(self) -> None:
        """Master weights end in parameters that no optimizer has trained. A personal model's do not."""
        for optimizer, tensors in self._other_optimizers.values():
            self._record_master_weights(optimizer, tensors)
        trained = self._get_trained_tensors()
        for name, parts in self._master_weights:
            if trained.isdisjoint(parts):
                raise InvalidInputError(
                    f"{name} trains master weights that differed from the adapter at its first step. Copy "
                    "the received arrays into them in each call"
                )

    def _get_trained_tensors(self) -> set[Any]:
        return {
            tensor
            for optimizer in self._optimizers
            for item in optimizers.list_optimizers(optimizer)
            if self._step_counts[id(item)]
            for tensor in optimizers.get_optimized_tensors(item)
        }

    def _find_weight_copies(self, optimizer: Any) -> None:
        self._keys.copy_keys |= optimizers.find_weight_copy_keys(optimizer, self._parameters)

    def _prepare_optimizers(self, found: list[Any]) -> None:
        for optimizer in self._visited.select_new(found):
            items = optimizers.list_optimizers(optimizer)
            if all(optimizers.get_optimized_tensors(item).isdisjoint(self._parameters) for item in items):
                continue
            self._optimizers.append(optimizer)
            for item in items:
                self._wrappers[id(item)].append(optimizer)
            self._find_weight_copies(optimizer)
            self._classify_constructor_entry(optimizer)
            optimizers.reset_weight_copies(optimizer, self._parameters, self._keys.copy_keys)
            if self._clear_once:
                self._clear_once(optimizer)
            if key := self._find_unknown_key(optimizer):
                _logger.warning(
                    "%s may hold earlier weights, so the optimizer's state is cleared. If its constructor "
                    "creates that entry, construct it after loading the arrays",
                    key,
                )
                optimizers.clear_state(optimizer)
            if location := self._find_stale_location(optimizer):
                self._stale_locations |= dict.fromkeys(map(id, items), location)

    def _classify_constructor_entry(self, optimizer: Any) -> None:
        """A constructor has no gradients, so its entry is a constant or the weights before the load."""
        if (unknown_key := self._find_unknown_key(optimizer)) is None:
            return
        entries = optimizers.list_state_tensors(optimizer, self._parameters)
        values = [value for key, _, value in entries if key == unknown_key]
        if not optimizers.is_unstepped(optimizer, values):
            return
        if any(value.min() != value.max() for value in values):
            self._keys.copy_keys.add(unknown_key)
        elif len(optimizers.list_optimizers(optimizer)) == 1:
            self._keys.observed_keys.add(unknown_key)

    def _find_unknown_key(self, optimizer: Any) -> str | None:
        """A restarted client can load a state that this process has not seen during training."""
        known_keys = self._keys.copy_keys | self._keys.observed_keys
        for key, _, value in optimizers.list_state_tensors(optimizer, self._parameters):
            if key not in known_keys and not _MOMENT_KEY_PATTERN.search(key) and value.any():
                return key
        return None

    def _find_unmanaged_tensors(self, optimizer: Any) -> Iterator[tuple[str, Any]]:
        return optimizers.find_unmanaged_tensors(
            optimizer, self._parameters, self._model_tensors, self._keys.copy_locations
        )

    def _find_stale_location(self, optimizer: Any) -> str | None:
        """An optimizer that the call has created has only zeros and the received weights."""
        layouts = optimizers.WeightLayouts(optimizer, self._parameters)
        for name, tensor in self._find_unmanaged_tensors(optimizer):
            if tensor.any() and not layouts.find_equal_weights(tensor):
                return name
        return None
