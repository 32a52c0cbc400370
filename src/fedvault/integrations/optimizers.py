"""The rule for torch optimizers, whose adapter gets other weights in each round.

The state of Adam, AdamW and SGD has only gradient statistics, so it may continue across rounds. Any other
optimizer may hold a copy of the weights, which would move each global model back to earlier ones.
"""

from collections.abc import Sequence
from typing import Any

import torch

CHANGE_ADVICE = (
    "which can move the global model back to earlier weights. If that change uses no weights from before the "
    "round's global model was loaded, pass allow_unchecked_model=True"
)
_SAMPLED_ELEMENTS_PER_TENSOR = 256
_PERSISTENT_TYPES = (torch.optim.Adam, torch.optim.AdamW, torch.optim.SGD)
# These have the 8-bit and paged variants of the same three.
_PERSISTENT_MODULES = ("bitsandbytes.optim.adam", "bitsandbytes.optim.adamw", "bitsandbytes.optim.sgd")


def is_persistent(optimizer: Any) -> bool:
    """Return whether `optimizer` may keep its state across rounds. A subclass can add any state."""
    # Opacus only clips the gradients of the optimizer that it wraps, and adds noise to them.
    if type(optimizer).__module__.startswith("opacus."):
        optimizer = optimizer.original_optimizer
    return type(optimizer) in _PERSISTENT_TYPES or type(optimizer).__module__ in _PERSISTENT_MODULES


def get_optimized_tensors(optimizer: Any) -> set[Any]:
    return {tensor for group in optimizer.param_groups for tensor in group["params"]}


def sample_elements(tensors: Sequence[Any]) -> Any:
    """Return a float32 vector on the CPU with evenly spaced elements of each of `tensors`."""
    samples = [
        tensor.detach().flatten()[:: tensor.numel() // _SAMPLED_ELEMENTS_PER_TENSOR + 1] for tensor in tensors
    ]
    return torch.cat([sample.to(tensors[0].device) for sample in samples]).float().cpu()


def are_samples_equal(first: Any, second: Any) -> bool:
    """NaN equals itself here, so that diverged training is not reported as a change."""
    return bool(torch.allclose(first, second, 0, 0, equal_nan=True))
