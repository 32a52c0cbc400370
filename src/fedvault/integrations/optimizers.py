"""Keeps a torch optimizer consistent with an adapter whose weights are replaced in each round."""

import dis
import gc
import inspect
import logging
import sys
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import contextmanager
from itertools import chain
from pathlib import PurePath
from types import CodeType, FrameType, FunctionType, ModuleType
from typing import Any

import torch

from fedvault.errors import InvalidInputError
from fedvault.integrations.thread_hooks import register_thread_hook
from fedvault.runtime.instances import find_instances

_SAMPLED_ELEMENTS_PER_TENSOR = 256
# The distance is relative to the weights' norm. Moments and other gradient statistics have a distance of
# about 1 or more.
_MAX_COPY_DISTANCE = 0.25
_MIN_COPY_ELEMENT_COUNT = 32
# An optimizer creates a copy of the weights within its first steps; later the two can be far apart.
COPY_SEARCH_STEP_COUNT = 32
# Subclasses of Tensor hold quantized moments.
_PLAIN_TENSOR_TYPES = (torch.Tensor, torch.nn.Parameter)
# Each optimizer of bitsandbytes refers to these singletons, which list tensors of every model in the process.
_REGISTRY_TYPE_NAMES = ("GlobalOptimManager", "GlobalPageManager")
_NO_STATE: dict[Any, Any] = {}
HOOK_ATTRIBUTES = ("_optimizer_step_pre_hooks", "_optimizer_step_post_hooks")


def sample_elements(tensors: Sequence[Any]) -> Any:
    """Return a float32 vector on the CPU with evenly spaced elements of each of `tensors`."""
    samples = [
        tensor.detach().flatten()[:: tensor.numel() // _SAMPLED_ELEMENTS_PER_TENSOR + 1] for tensor in tensors
    ]
    return torch.cat([sample.to(tensors[0].device) for sample in samples]).float().cpu()


def get_optimized_tensors(optimizer: Any) -> set[Any]:
    return {tensor for group in _get_groups(optimizer) for tensor in group["params"]}


def _get_groups(optimizer: Any) -> Any:
    """A wrapper need not have the attributes of torch.optim.Optimizer."""
    return getattr(optimizer, "param_groups", ())


def get_state(optimizer: Any) -> Any:
    state = getattr(optimizer, "state", None)
    return state if isinstance(state, dict) else _NO_STATE


def check_optimizer(optimizer: Any, parameters: Sequence[Any], model_tensors: Iterable[Any] = ()) -> None:
    """Raise InvalidInputError unless `optimizer` trains the adapter's `parameters` themselves.

    It may also refer to `model_tensors`.
    """
    if not any(parameter.requires_grad for parameter in parameters):
        raise InvalidInputError(
            "every tensor of the adapter has requires_grad=False. Load it with "
            "PeftModel.from_pretrained(base_model, directory, is_trainable=True)"
        )
    # The Trainer's layer-wise optimizers run in gradient hooks, and list only a placeholder of one element.
    tensors = {tensor for tensor in get_optimized_tensors(optimizer) if tensor.numel() != 1}
    if tensors and tensors.isdisjoint(parameters):
        raise InvalidInputError(
            "the optimizer updates other tensors than the adapter's parameters, such as the master weights "
            "of DeepSpeed, so training would not start from the global model. Use DDP, and an optimizer of "
            "model.parameters()"
        )
    for name, _ in find_unmanaged_tensors(optimizer, parameters, model_tensors):
        raise create_unmanaged_error(name)


def create_unmanaged_error(name: str) -> InvalidInputError:
    return InvalidInputError(
        f"{name} has tensors with the adapter's shapes outside optimizer.state, or uses a global variable "
        "that has, so they would not follow the global model or a rollback. Keep them in "
        "optimizer.state[parameter], not flattened"
    )


def _is_library_module(name: object) -> bool:
    """The global variables of installed packages, such as caches, have tensors of any model."""
    path = PurePath(getattr(sys.modules.get(str(name)), "__file__", None) or "")
    is_installed = not {"site-packages", "dist-packages"}.isdisjoint(path.parts)
    package = str(name).partition(".")[0]
    return name != "__main__" and (is_installed or package in {*sys.stdlib_module_names, "fedvault", "torch"})


def _list_namespaces(owner: Any) -> list[Any]:
    """Return `vars` of a module, or of a class and its bases, except those of libraries."""
    if issubclass(type(owner), type):
        return [vars(base) for base in owner.__mro__ if not _is_library_module(base.__module__)]
    is_own_module = issubclass(type(owner), ModuleType) and not _is_library_module(owner.__name__)
    return [vars(owner)] if is_own_module else []


def _list_used_globals(function: FunctionType) -> list[Any]:
    """Return the global variables that `function` reads, also those of other modules and of classes."""
    if _is_library_module(function.__globals__.get("__name__")):
        return []
    codes = [function.__code__]
    for code in codes:
        codes += [item for item in code.co_consts if isinstance(item, CodeType)]
    loads = (item for code in codes for item in dis.get_instructions(code) if item.opname == "LOAD_GLOBAL")
    values = [function.__globals__.get(item.argval) for item in loads]
    names = {name for code in codes for name in code.co_names}
    return values + [
        namespace.get(name) for value in values for namespace in _list_namespaces(value) for name in names
    ]


def _list_references(item: Any) -> list[Any]:
    """Return the items of a container, the variables of a function, or the attributes of an object."""
    if issubclass(type(item), FunctionType):
        return [*(item.__closure__ or ()), item.__defaults__, *_list_used_globals(item)]
    # Classes, modules, frames and loggers lead to every object of the process.
    if issubclass(type(item), type | ModuleType | FrameType | logging.Logger):
        return []
    if issubclass(type(item), torch.Tensor):
        return []
    # The attributes of each optimizer that `list_optimizers` returns have their own check.
    if issubclass(type(item), torch.optim.Optimizer):
        return [get_state(item)]
    if type(item).__name__ in _REGISTRY_TYPE_NAMES and type(item).__module__.startswith("bitsandbytes."):
        return []
    return gc.get_referents(item)


def _find_tensors(value: Any) -> list[Any]:
    """Return the vectors and matrices that `value` refers to, directly or not."""
    found, seen_ids = [value], {id(value)}
    for item in found:
        references = {id(child): child for child in _list_references(item) if id(child) not in seen_ids}
        found += references.values()
        seen_ids.update(references)
    tensors = (item for item in found if type(item) in _PLAIN_TENSOR_TYPES)
    return [tensor for tensor in tensors if tensor.ndim and tensor.layout == torch.strided]


class WeightLayouts:
    """The forms in which `optimizer` can hold a copy of the adapter's `parameters`.

    Those are a matrix, a flattened matrix, and the concatenation of a group, of all groups or of the adapter.
    """

    def __init__(self, optimizer: Any, parameters: Sequence[Any]) -> None:
        self._parts_by_shape: dict[tuple[int, ...], list[Sequence[Any]]] = defaultdict(list)
        for matrix in (item for item in parameters if item.ndim > 1):
            self._parts_by_shape[matrix.shape].append([matrix])
            self._parts_by_shape[(matrix.numel(),)].append([matrix])
        adapter = set(parameters)
        groups = [[item for item in group["params"] if item in adapter] for group in _get_groups(optimizer)]
        for parts in (parameters, list(chain(*groups)), *groups):
            if len(parts) > 1:
                self._parts_by_shape[(sum(item.numel() for item in parts),)].append(parts)

    def list_sources(self, tensor: Any) -> list[Sequence[Any]]:
        """Return each sequence of parameters that `tensor` has the shape for."""
        return self._parts_by_shape.get(tensor.shape, []) if tensor.is_floating_point() else []

    def is_near_weights(self, tensor: Any) -> bool:
        return any(_is_copy([tensor], [_concatenate_tensors(parts)]) for parts in self.list_sources(tensor))

    def find_equal_weights(self, tensor: Any) -> Sequence[Any]:
        """Return the parameters that equal `tensor` in their dtype or in its own, if any."""
        values = tensor.detach().flatten()
        for parts in self.list_sources(tensor):
            weights = _concatenate_tensors(parts)
            if torch.equal(values, weights.to(values)) or torch.equal(values.to(weights), weights):
                return parts
        return ()


def _concatenate_tensors(tensors: Sequence[Any]) -> Any:
    vectors = [tensor.detach().flatten().to(tensors[0].device) for tensor in tensors]
    return torch.cat(vectors) if len(vectors) > 1 else vectors[0]


def find_unmanaged_tensors(
    optimizer: Any,
    parameters: Sequence[Any],
    model_tensors: Iterable[Any],
    copy_locations: Collection[str] = (),
) -> Iterator[tuple[str, Any]]:
    """Yield the location and value of each tensor of `optimizer` that may keep an earlier round's weights.

    Only entries of optimizer.state[parameter] move to each round's parent. `copy_locations` are earlier
    results, whose tensors count at any distance from the weights.
    """
    optimizers, layouts = list_optimizers(optimizer), WeightLayouts(optimizer, parameters)
    optimized = list({tensor for item in optimizers for tensor in get_optimized_tensors(item)})
    managed = [value for _, _, value in list_state_tensors(optimizer, [*parameters, *optimized])]
    known = {tensor.data_ptr() for tensor in _find_tensors([*parameters, *model_tensors, optimized, managed])}
    # The gradients can be views of one vector.
    known |= {tensor.data_ptr() for tensor in _find_tensors([parameter.grad for parameter in parameters])}

    def is_copy(location: str, tensor: Any) -> bool:
        if location in copy_locations:
            return bool(layouts.list_sources(tensor))
        return layouts.is_near_weights(tensor)

    for item in optimizers:
        # A rollback clears the rest of the state, such as projections, but no copy in it would move.
        location = f"{type(item).__name__}.state"
        for tensor in _find_tensors(get_state(item)):
            if tensor.data_ptr() not in known and is_copy(location, tensor):
                yield location, tensor
            known.add(tensor.data_ptr())
    element_count = sum(parameter.numel() for parameter in parameters)
    for item in optimizers:
        # A hook may keep an average of the weights. HookMonitor checks that it changes none.
        attributes = {name: value for name, value in vars(item).items() if name not in HOOK_ATTRIBUTES}
        members = [entry for namespace in _list_namespaces(type(item)) for entry in namespace.items()]
        for name, value in [("step", type(item).step), *members, *attributes.items()]:
            location = f"{type(item).__name__}.{name}"
            for tensor in _find_tensors(value):
                if tensor.data_ptr() in known or not layouts.list_sources(tensor):
                    continue
                # A shorter vector can have the length of a flattened matrix by chance.
                if tensor.ndim > 1 or len(tensor) == element_count or is_copy(location, tensor):
                    yield location, tensor


def _is_optimizer_type(owner: type) -> bool:
    """A wrapper need not be a subclass of torch.optim.Optimizer."""
    if issubclass(owner, torch.optim.Optimizer):
        return True
    namespaces = [vars(base) for base in owner.__mro__]
    if not any("step" in names for names in namespaces) or issubclass(owner, torch.nn.Module):
        return False
    return any("zero_grad" in names or "param_groups" in names for names in namespaces)


def _list_wrapped_optimizers(wrapper: Any) -> list[Any]:
    found = []
    for value in list(getattr(wrapper, "__dict__", {}).values()):
        is_sequence = issubclass(type(value), list | tuple)
        items = value.values() if issubclass(type(value), dict) else value if is_sequence else [value]
        found += [item for item in list(items) if issubclass(type(item), torch.optim.Optimizer)]
    return found


def list_optimizers(optimizer: Any) -> list[Any]:
    """Return `optimizer` and those that it wraps, as Accelerate, Lookahead and layer-wise optimizers do."""
    found = [optimizer]
    for wrapper in found:
        for item in _list_wrapped_optimizers(wrapper):
            found += [] if item in found else [item]
    return found


def find_outermost_optimizers(parameters: Iterable[Any] | None = None) -> list[Any]:
    """Return each optimizer of the process that no other wraps, and that trains any of `parameters`.

    torch's step hooks omit a wrapper that does not call Optimizer.__init__, and nothing refers back to it.
    """
    tensors = None if parameters is None else set(parameters)
    trees = [list_optimizers(item) for item in find_instances(object, _is_optimizer_type)]
    found, wrapped_ids = [], set[int]()
    for tree in sorted(trees, key=len, reverse=True):
        inner = [item for item in tree if issubclass(type(item), torch.optim.Optimizer)]
        trained = {tensor for item in inner for tensor in get_optimized_tensors(item)}
        if id(tree[0]) not in wrapped_ids and (trained if tensors is None else trained & tensors):
            found.append(tree[0])
            wrapped_ids.update(map(id, tree))
    return found


def _reset_untrained_state(optimizer: Any) -> bool:
    """Return whether the state has only what a constructor creates, and if so reset its copies.

    That is copies of the weights, zeros, boolean masks, and counters that belong to no parameter.
    """
    state = get_state(optimizer)
    parameters = [key for key in state if isinstance(key, torch.Tensor)]
    if any(not isinstance(key, torch.Tensor) and not isinstance(value, int) for key, value in state.items()):
        return False
    keys = find_weight_copy_keys(optimizer, parameters)
    copy_ids = {id(value) for key, _, value in list_state_tensors(optimizer, parameters) if key in keys}
    values = (value for parameter in parameters for _, value in _flatten_entries("", state[parameter]))
    if not all(id(value) in copy_ids or _is_zero(value) or _is_mask(value) for value in values):
        return False
    reset_weight_copies(optimizer, parameters, keys)
    return True


def is_unstepped(optimizer: Any, ignored_values: Iterable[Any]) -> bool:
    """Return whether the states show that `optimizer` has taken no step, apart from `ignored_values`.

    They must have only zeros, and at least one, unless an optimizer that creates moments has an empty state.
    """
    items, ignored_ids = list_optimizers(optimizer), set(map(id, ignored_values))
    leaves = (value for item in items for _, value in _flatten_entries("", list(get_state(item).values())))
    values = [value for value in leaves if id(value) not in ignored_ids]
    if values:
        return all(map(_is_zero, values))
    groups = (
        group
        for item in items
        if not _list_wrapped_optimizers(item) and not get_state(item)
        for group in _get_groups(item)
    )
    return any(group.get("betas") or group.get("momentum") for group in groups)


def _is_zero(value: Any) -> bool:
    if type(value) in _PLAIN_TENSOR_TYPES:
        return value.layout == torch.strided and not value.any()
    return isinstance(value, int | float) and value == 0


def _is_mask(value: Any) -> bool:
    return type(value) in _PLAIN_TENSOR_TYPES and value.dtype == torch.bool


def clear_state(optimizer: Any) -> None:
    """Delete the moments and copies of the weights. The next step initializes them, as the first one did.

    A constructor may have initialized them instead, so a state without moments is reset in place.
    Some optimizers keep counters and sums in their groups. Unlike hyperparameters, no constructor takes them.
    """
    for item in list_optimizers(optimizer):
        if not _reset_untrained_state(item):
            get_state(item).clear()
        # A wrapper shares the groups of an optimizer with another constructor.
        if len(list_optimizers(item)) == 1:
            names = {name for base in type(item).__mro__[:-1] for name in inspect.signature(base).parameters}
            for group in item.param_groups:
                group.pop("step", None)
                group |= {name: value for name, value in item.defaults.items() if name not in names}
    restore_training_weights(optimizer)


class VisitedStates:
    """The states that a caller has processed. Optimizer.load_state_dict creates a new one."""

    def __init__(self) -> None:
        self._states: dict[int, Any] = {}

    def has_visited(self, optimizer: Any) -> bool:
        return all(id(get_state(item)) in self._states for item in list_optimizers(optimizer))

    def select_new(self, optimizers: Iterable[Any]) -> list[Any]:
        """Return those of `optimizers` that have a new state, and record their states."""
        selected = [optimizer for optimizer in optimizers if not self.has_visited(optimizer)]
        states = [get_state(item) for optimizer in selected for item in list_optimizers(optimizer)]
        self._states |= {id(state): state for state in states}
        return selected


@contextmanager
def clear_state_at_first_step() -> Iterator[Callable[[Any], None]]:
    """Clear the state of each optimizer that the body runs on this thread, before its first step.

    That includes its wrappers. The body may call the result with an outermost optimizer to clear it earlier.
    """
    cleared = VisitedStates()

    def clear_once(optimizer: Any) -> None:
        for item in cleared.select_new([optimizer]):
            clear_state(item)

    def clear_wrappers(optimizer: Any) -> None:
        if not cleared.has_visited(optimizer):
            wrappers = [item for item in find_outermost_optimizers() if optimizer in list_optimizers(item)]
            for item in wrappers or [optimizer]:
                clear_once(item)

    with register_thread_hook(clear_wrappers):
        yield clear_once


def has_evaluation_weights(optimizer: Any) -> bool:
    """Accelerate's wrapper has `eval`, whether or not the optimizer inside it has."""
    return any(hasattr(item, "eval") for item in list_optimizers(getattr(optimizer, "optimizer", optimizer)))


def restore_training_weights(optimizer: Any) -> None:
    """Undo optimizer.eval(), with which a schedule-free optimizer puts an average into the parameters."""
    if hasattr(optimizer, "train"):
        optimizer.train()


def _flatten_entries(path: str, value: Any) -> Iterator[tuple[str, Any]]:
    """Yield the path and value of each leaf of nested dictionaries, lists and tuples."""
    if isinstance(value, dict | list | tuple):
        for key, item in list(value.items() if isinstance(value, dict) else enumerate(value)):
            yield from _flatten_entries(f"{path}.{key}", item)
    else:
        yield path, value


def list_state_tensors(optimizer: Any, parameters: Sequence[Any]) -> Iterator[tuple[str, Any, Any]]:
    """Yield the key, parameter and value of each entry of a state that has its parameter's shape.

    That includes wrapped optimizers. A key begins with the class of the innermost optimizer with that state.
    """
    owners = {id(get_state(item)): item for item in list_optimizers(optimizer)}
    for owner in owners.values():
        state = get_state(owner)
        for parameter in parameters:
            for key, value in _flatten_entries(type(owner).__name__, state.get(parameter)):
                is_plain = type(value) in _PLAIN_TENSOR_TYPES and value.layout == torch.strided
                if is_plain and value.is_floating_point() and value.shape == parameter.shape:
                    yield key, parameter, value


def _is_copy(values: Sequence[Any], parameters: Sequence[Any]) -> bool:
    weights = sample_elements(parameters)
    # A few elements can be near the weights by chance.
    is_significant = len(weights) >= _MIN_COPY_ELEMENT_COUNT
    return is_significant and bool(
        (sample_elements(values) - weights).norm() < _MAX_COPY_DISTANCE * weights.norm()
    )


def find_weight_copy_keys(optimizer: Any, parameters: Sequence[Any]) -> set[str]:
    """Return the keys of `list_state_tensors` that hold weights, such as slow, averaged or master weights."""
    pairs_by_key = defaultdict(list)
    for key, parameter, value in list_state_tensors(optimizer, parameters):
        pairs_by_key[key].append((value, parameter))
    return {key for key, pairs in pairs_by_key.items() if _is_copy(*zip(*pairs, strict=True))}


@contextmanager
def move_weight_copies(
    optimizer: Any, parameters: Sequence[Any], keys: Collection[str], *, keep_offsets: bool
) -> Iterator[None]:
    """Set the entries `keys` of optimizer.state to the values that the body gives `parameters`.

    With `keep_offsets`, each entry keeps its difference from the parameter, which acts like momentum.
    """
    copies = [
        (parameter, value, value.detach() - parameter.detach().to(value.device) if keep_offsets else 0)
        for key, parameter, value in list_state_tensors(optimizer, parameters)
        # The keys in a checkpoint of release 0.2 have no class.
        if key in keys or key.partition(".")[2] in keys
    ]
    yield
    for parameter, value, offset in copies:
        value.detach().copy_(parameter.detach().to(value.device) + offset)


def reset_weight_copies(optimizer: Any, parameters: Sequence[Any], keys: Collection[str]) -> None:
    """Set the entries `keys` of optimizer.state to `parameters`, which the caller has replaced."""
    with move_weight_copies(optimizer, parameters, keys, keep_offsets=False):
        pass
