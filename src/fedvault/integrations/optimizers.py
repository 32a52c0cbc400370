"""Keeps a torch optimizer consistent with an adapter whose weights are replaced in each round."""

from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import torch

from fedvault.errors import InvalidInputError

_SAMPLED_ELEMENTS_PER_TENSOR = 256
# The distance is relative to the weights' norm. Moments and other gradient statistics have a distance of
# about 1 or more.
_MAX_COPY_DISTANCE = 0.25


def sample_elements(tensors: Sequence[Any]) -> Any:
    """Return a float32 vector on the CPU with evenly spaced elements of each of `tensors`."""
    samples = [
        tensor.detach().flatten()[:: tensor.numel() // _SAMPLED_ELEMENTS_PER_TENSOR + 1] for tensor in tensors
    ]
    return torch.cat([sample.to(tensors[0].device) for sample in samples]).float().cpu()


def get_optimized_tensors(optimizer: Any) -> set[Any]:
    return {tensor for group in optimizer.param_groups for tensor in group["params"]}


def check_optimizer(optimizer: Any, parameters: Sequence[Any]) -> None:
    """Raise InvalidInputError unless `optimizer` trains the adapter's `parameters` themselves."""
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


def restore_training_weights(optimizer: Any) -> None:
    """Undo optimizer.eval(), with which a schedule-free optimizer puts an average into the parameters."""
    if hasattr(optimizer, "train"):
        optimizer.train()


def _list_state_tensors(optimizer: Any, parameters: Sequence[Any]) -> Iterator[tuple[str, Any, Any]]:
    """Yield the key, parameter and value of each entry of optimizer.state that has its parameter's shape."""
    for parameter in parameters:
        for key, value in optimizer.state.get(parameter, {}).items():
            # Subclasses of Tensor hold quantized moments.
            is_plain = type(value) in (torch.Tensor, torch.nn.Parameter)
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
