"""The base weights that the initializers PiSSA and OLoRA leave, each time that PEFT loads an adapter."""

from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path
from typing import Any

import torch
from safetensors import safe_open

# Errors as fractions of what one load subtracts. A second load errs by about 1, and a merge by the trained
# change. Rounding the weights to 16 bits moves the components by more than another device does.
_TOLERANCE, _16_BIT_TOLERANCE = 2e-3, 0.1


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
        stored, subtracted = _compute_rows(self, path, change_time, key, len(rows), dtype, rows.device)
        error = (rows.float().cpu() - (stored - subtracted)).norm()
        tolerance = _16_BIT_TOLERANCE if dtype.itemsize == 2 else _TOLERANCE
        return bool(error <= tolerance * subtracted.norm() + torch.finfo(dtype).eps * stored.norm())


@lru_cache(maxsize=4096)
def _compute_rows(
    rewrite: Rewrite, path: Path, change_time: int, key: str, row_count: int, dtype: Any, device: Any
) -> tuple[Any, Any]:
    """Return the first stored rows, and what a load subtracts. This takes as long as PEFT's initializer."""
    with safe_open(path, "pt") as file:
        stored = file.get_tensor(key).to(device, dtype).float()
    weight, rank = stored.T if rewrite.is_transposed else stored, rewrite.rank
    # The first check can run inside a forward pass.
    with torch.autocast(device.type, enabled=False):
        if rewrite.initializer == "pissa":
            left, singular_values, right = torch.linalg.svd(weight, full_matrices=False)
            subtracted = left[:, :rank] * singular_values[:rank] @ right[:rank]
        else:
            left, right = torch.linalg.qr(weight)
            subtracted = rewrite.scaling * left[:, :rank] @ right[:rank]
    subtracted = subtracted.T if rewrite.is_transposed else subtracted
    return stored[:row_count].cpu().clone(), subtracted[:row_count].cpu().clone()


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
