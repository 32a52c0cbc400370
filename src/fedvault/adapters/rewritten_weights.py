"""The base weights that the initializers PiSSA and OLoRA leave, each time that PEFT loads an adapter."""

from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path
from typing import Any

import torch
from safetensors import safe_open

# The error of another device's decomposition, as a fraction of what one load subtracts. A second load errs by
# about 1, and a merge by the trained change.
_TOLERANCE = 2e-3
# A rounding errs by at most half of a dtype's epsilon, and one to float16 before bfloat16 by 1/16 more.
_ROUNDING_EPSILONS = 0.5 + 1 / 16
_FLOAT16_SUBNORMAL_STEP = 2**-24


def _find_narrowest_dtype(rows: Any) -> Any:
    """A script can widen its model after the load."""
    dtypes = (torch.bfloat16, torch.float16, rows.dtype)
    return next((dtype for dtype in dtypes if torch.equal(rows.to(dtype).to(rows.dtype), rows)), rows.dtype)


@dataclass(frozen=True)
class Rewrite:
    """The subtraction of a layer's first `rank` components. `is_transposed` is PEFT's fan_in_fan_out."""

    initializer: str
    rank: int
    scaling: float
    is_transposed: bool

    def has_rows(self, rows: Any, path: Path, key: str) -> bool:
        """Return whether `rows` begin the tensor `key` of the safetensors file `path`, rewritten once."""
        dtype, change_time = _find_narrowest_dtype(rows), path.stat().st_ctime_ns
        actual = rows.float()
        rounding_error = _ROUNDING_EPSILONS * torch.finfo(dtype).eps * actual.abs() + _FLOAT16_SUBNORMAL_STEP
        # Rounding moves the components, and a script can convert its model before or after the rewrite.
        for load_dtype in dict.fromkeys((dtype, torch.float32, torch.bfloat16, torch.float16)):
            source = path, key, load_dtype, rows.device
            # The check can run inside a forward pass.
            with torch.autocast(rows.device.type, enabled=False):
                left, right = _compute_factors(self, change_time, *source)
                subtracted = left[: len(rows)].to(rows.device) @ right.to(rows.device)
            expected = _read_weight(*source)[: len(rows)] - subtracted
            excess = ((actual - expected).abs() - rounding_error).clamp(min=0)
            if excess.norm() <= _TOLERANCE * subtracted.norm():
                return True
        return False


def _read_weight(path: Path, key: str, dtype: Any, device: Any) -> Any:
    with safe_open(path, "pt") as file:
        return file.get_tensor(key).to(device, dtype).float()


@lru_cache(maxsize=4096)
def _compute_factors(
    rewrite: Rewrite, change_time: int, path: Path, key: str, dtype: Any, device: Any
) -> tuple[Any, Any]:
    """Return two matrices whose product a load subtracts. This takes as long as PEFT's initializer."""
    stored = _read_weight(path, key, dtype, device)
    weight, rank = stored.T if rewrite.is_transposed else stored, rewrite.rank
    if rewrite.initializer == "pissa":
        left, singular_values, right = torch.linalg.svd(weight, full_matrices=False)
        left = left[:, :rank] * singular_values[:rank]
    else:
        left, right = torch.linalg.qr(weight)
        left = rewrite.scaling * left[:, :rank]
    left, right = left.cpu(), right[:rank].cpu().clone()
    return (right.T, left.T) if rewrite.is_transposed else (left, right)


def find_rewrite(model: Any, name: str, initializer: str) -> Rewrite | None:
    """Return how loading a PeftModel has changed its base model's parameter `name`, if it has."""
    if initializer not in ("pissa", "olora") or not name.endswith(".base_layer.weight"):
        return None
    layer = model.get_base_model().get_submodule(name.removesuffix(".base_layer.weight"))
    adapter = model.active_adapter
    # PEFT applies neither initializer to embeddings or convolutions.
    if adapter not in getattr(layer, "lora_A", ()) or layer.base_layer.weight.ndim != 2:
        return None
    return Rewrite(
        initializer, layer.r[adapter], layer.scaling[adapter], getattr(layer, "fan_in_fan_out", False)
    )
