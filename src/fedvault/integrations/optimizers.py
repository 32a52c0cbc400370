"""Keeps a torch optimizer consistent with an adapter whose weights are replaced in each round."""

import dis
import gc
import inspect
import logging
import sys
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import PurePath
from types import CodeType, FrameType, FunctionType, ModuleType
from typing import Any
from weakref import WeakSet

import torch

from fedvault.errors import InvalidInputError
from fedvault.integrations.thread_hooks import register_thread_hook

_SAMPLED_ELEMENTS_PER_TENSOR = 256
# The distance is relative to the weights' norm. Moments and other gradient statistics have a distance of
# about 1 or more.
_MAX_COPY_DISTANCE = 0.25
# Subclasses of Tensor hold quantized moments.
_PLAIN_TENSOR_TYPES = (torch.Tensor, torch.nn.Parameter)
# Each optimizer of bitsandbytes refers to these singletons, which list tensors of every model in the process.
_REGISTRY_TYPE_NAMES = ("GlobalOptimManager", "GlobalPageManager")
HOOK_ATTRIBUTES = ("_optimizer_step_pre_hooks", "_optimizer_step_post_hooks")


def sample_elements(tensors: Sequence[Any]) -> Any:
    """Return a float32 vector on the CPU with evenly spaced elements of each of `tensors`."""
    samples = [
        tensor.detach().flatten()[:: tensor.numel() // _SAMPLED_ELEMENTS_PER_TENSOR + 1] for tensor in tensors
    ]
    return torch.cat([sample.to(tensors[0].device) for sample in samples]).float().cpu()


def get_optimized_tensors(optimizer: Any) -> set[Any]:
    return {tensor for group in optimizer.param_groups for tensor in group["params"]}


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
    _check_attributes(optimizer, parameters, model_tensors)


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
    # Each optimizer has its own check.
    if issubclass(type(item), torch.Tensor | torch.optim.Optimizer):
        return []
    if type(item).__name__ in _REGISTRY_TYPE_NAMES and type(item).__module__.startswith("bitsandbytes."):
        return []
    return gc.get_referents(item)


def _find_matrices(value: Any) -> list[Any]:
    """Return the matrices that `value` refers to, directly or not."""
    found, seen_ids = [value], {id(value)}
    for item in found:
        references = {id(child): child for child in _list_references(item) if id(child) not in seen_ids}
        found += references.values()
        seen_ids.update(references)
    tensors = (item for item in found if type(item) in _PLAIN_TENSOR_TYPES)
    return [tensor for tensor in tensors if tensor.ndim > 1 and tensor.layout == torch.strided]


def _check_attributes(optimizer: Any, parameters: Sequence[Any], model_tensors: Iterable[Any]) -> None:
    """Only entries of optimizer.state move to each round's parent, and are cleared after a rollback."""
    optimizers, shapes = list_optimizers(optimizer), {parameter.shape for parameter in parameters}
    known = _find_matrices(
        [*parameters, *model_tensors, *((item.state, item.param_groups) for item in optimizers)]
    )
    known_addresses = {tensor.data_ptr() for tensor in known}
    for item in optimizers:
        # A hook may keep an average of the weights. HookMonitor checks that it changes none.
        attributes = {name: value for name, value in vars(item).items() if name not in HOOK_ATTRIBUTES}
        members = [entry for namespace in _list_namespaces(type(item)) for entry in namespace.items()]
        for name, value in [("step", type(item).step), *members, *attributes.items()]:
            addresses = {tensor.data_ptr() for tensor in _find_matrices(value) if tensor.shape in shapes}
            if not addresses <= known_addresses:
                raise InvalidInputError(
                    f"{type(item).__name__}.{name} has tensors with the adapter's shapes outside "
                    "optimizer.state, or uses a global variable that has, so they would not follow the "
                    "global model or a rollback. Keep them in optimizer.state[parameter]"
                )


def list_optimizers(optimizer: Any) -> list[Any]:
    """Return `optimizer` and those that it wraps, as Accelerate, Lookahead and layer-wise optimizers do."""
    found = [optimizer]
    for wrapper in found:
        for value in vars(wrapper).values():
            items = (
                value.values() if isinstance(value, dict) else value if isinstance(value, list) else [value]
            )
            found += [item for item in items if isinstance(item, torch.optim.Optimizer) and item not in found]
    return found


def clear_state(optimizer: Any) -> None:
    """Delete the moments and copies of the weights. The next step initializes them, as the first one did.

    Some optimizers keep counters and sums in their groups. Unlike hyperparameters, no constructor takes them.
    """
    for item in list_optimizers(optimizer):
        item.state.clear()
        names = {name for base in type(item).__mro__[:-1] for name in inspect.signature(base).parameters}
        # A wrapper shares the groups of an optimizer with another constructor.
        if len(list_optimizers(item)) == 1:
            for group in item.param_groups:
                group.pop("step", None)
                group |= {name: value for name, value in item.defaults.items() if name not in names}
    restore_training_weights(optimizer)


@contextmanager
def clear_state_at_first_step() -> Iterator[None]:
    """Clear the state of each optimizer that the body runs on this thread, before its first step."""
    cleared = WeakSet[Any]()

    def clear_once(optimizer: Any) -> None:
        if optimizer not in cleared:
            cleared.add(optimizer)
            clear_state(optimizer)

    with register_thread_hook(clear_once):
        yield


def has_evaluation_weights(optimizer: Any) -> bool:
    """Accelerate's wrapper has `eval`, whether or not the optimizer inside it has."""
    return any(hasattr(item, "eval") for item in list_optimizers(getattr(optimizer, "optimizer", optimizer)))


def restore_training_weights(optimizer: Any) -> None:
    """Undo optimizer.eval(), with which a schedule-free optimizer puts an average into the parameters."""
    if hasattr(optimizer, "train"):
        optimizer.train()


def _list_state_tensors(optimizer: Any, parameters: Sequence[Any]) -> Iterator[tuple[str, Any, Any]]:
    """Yield the key, parameter and value of each entry of optimizer.state that has its parameter's shape."""
    for parameter in parameters:
        for key, value in optimizer.state.get(parameter, {}).items():
            is_plain = type(value) in _PLAIN_TENSOR_TYPES
            if is_plain and value.is_floating_point() and value.shape == parameter.shape:
                yield str(key), parameter, value


def find_weight_copy_keys(optimizer: Any, parameters: Sequence[Any]) -> set[str]:
    """Return the keys of optimizer.state that hold weights, such as slow, averaged or master weights."""
    pairs_by_key = defaultdict(list)
    for key, parameter, value in _list_state_tensors(optimizer, parameters):
        pairs_by_key[key].append((parameter, value))
    keys = set()
    for key, pairs in pairs_by_key.items():
        weights, values = map(sample_elements, zip(*pairs, strict=True))
        # A few elements can be near the weights by chance.
        is_significant = len(weights) >= _SAMPLED_ELEMENTS_PER_TENSOR // 2
        if is_significant and (values - weights).norm() < _MAX_COPY_DISTANCE * weights.norm():
            keys.add(key)
    return keys


@contextmanager
def move_weight_copies(
    optimizer: Any, parameters: Sequence[Any], keys: Collection[str], *, keep_offsets: bool
) -> Iterator[None]:
    """Set the entries `keys` of optimizer.state to the values that the body gives `parameters`.

    With `keep_offsets`, each entry keeps its difference from the parameter, which acts like momentum.
    """
    copies = [
        (parameter, value, value.detach() - parameter.detach().to(value.device) if keep_offsets else 0)
        for key, parameter, value in _list_state_tensors(optimizer, parameters)
        if key in keys
    ]
    yield
    for parameter, value, offset in copies:
        value.detach().copy_(parameter.detach().to(value.device) + offset)


def reset_weight_copies(optimizer: Any, parameters: Sequence[Any]) -> None:
    """Set each copy of the weights in optimizer.state to `parameters`, which the caller has replaced."""
    keys = find_weight_copy_keys(optimizer, parameters)
    for key, parameter, value in _list_state_tensors(optimizer, parameters):
        if key in keys:
            value.detach().copy_(parameter.detach())
