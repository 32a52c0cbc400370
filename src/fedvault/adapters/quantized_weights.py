"""Comparison of a weight that bitsandbytes has quantized with the checkpoint that it was loaded from."""

from typing import Any

import torch
from safetensors import safe_open
from transformers.pytorch_utils import Conv1D

from fedvault.adapters.base_model import CheckpointTensor

# The kernels round a code's value, its block's scale and their product to bfloat16.
_RELATIVE_TOLERANCE, _ABSOLUTE_TOLERANCE = 2**-6, 2**-23
_INT8_MAX = 127
# How far a block's scale may drift by repeated quantization, as a fraction of the weight's largest scale.
_MAX_SCALE_DRIFT = 1 / 8


def is_bitsandbytes_weight(parameter: Any) -> bool:
    if getattr(parameter, "quant_state", None) is not None:
        return type(parameter).__name__ == "Params4bit"
    return type(parameter).__name__ == "Int8Params"


def _read_tensor(checkpoint: dict[str, CheckpointTensor], key: str, device: Any) -> Any:
    with safe_open(checkpoint[key].path, "pt") as file:
        return file.get_tensor(key).to(device)


def is_stored_index(parameter: Any, checkpoint: dict[str, CheckpointTensor], key: str) -> bool:
    """Return whether `parameter` is an index or a mask, not a quantized weight, and equals tensor `key`."""
    if type(parameter) is not torch.nn.Parameter or parameter.dtype not in (torch.int64, torch.bool):
        return False
    return not parameter.is_meta and torch.equal(parameter.cpu(), _read_tensor(checkpoint, key, "cpu"))


def _orient_weight(layer: Any, stored: Any) -> Any:
    """Transformers transposes the unquantized weight of a Conv1D, which `layer` has replaced."""
    return stored.T.contiguous() if issubclass(getattr(layer, "source_cls", object), Conv1D) else stored


def _dequantize_4_bit(data: Any, state: Any) -> Any:
    from bitsandbytes import functional, matmul_4bit

    if not getattr(state, "packing_format_for_cpu", False):
        return functional.dequantize_4bit(data, state).float()
    # Only a product reads the layout that the first inference on some CPUs converts `data` to.
    return matmul_4bit(torch.eye(state.shape[1], dtype=state.dtype), data, quant_state=state).T.float()


def _read_4_bit(layer: Any, checkpoint: dict[str, CheckpointTensor], key: str) -> tuple[Any, Any]:
    """Return the checkpoint's values, and those that a load quantizes them to."""
    from bitsandbytes.functional import QuantState, quantize_4bit

    weight = layer.weight
    state, stored = weight.quant_state, _read_tensor(checkpoint, key, weight.device)
    if f"{key}.absmax" in checkpoint:
        names = [name for name in checkpoint if name.startswith(f"{key}.")]
        entries = {name: _read_tensor(checkpoint, name, "cpu") for name in names}
        values = _dequantize_4_bit(stored, QuantState.from_dict(entries, weight.device))
        return values, values
    stored = _orient_weight(layer, stored)
    quantized = quantize_4bit(
        stored.to(getattr(state, "original_dtype", state.dtype)),
        blocksize=state.blocksize,
        compress_statistics=getattr(state, "original_nested", state.nested),
        quant_type=state.quant_type,
    )
    return stored.float(), _dequantize_4_bit(*quantized)


def _remove_scale_drift(actual: Any, loaded: Any, block_size: int) -> Any:
    """Return `actual` with the block scales of `loaded`, unless one has drifted too far.

    bitsandbytes quantizes nested scales again each time that it converts a weight back from its CPU layout.
    """
    blocks, loaded_blocks = actual.reshape(-1, block_size), loaded.reshape(-1, block_size)
    scales, loaded_scales = blocks.abs().amax(1), loaded_blocks.abs().amax(1)
    if (scales - loaded_scales).abs().max() > _MAX_SCALE_DRIFT * loaded_scales.max():
        return actual
    # A scale near 0 can change its sign.
    factors = (loaded_scales / scales).nan_to_num(0, 0) * (blocks * loaded_blocks).sum(1).sign()
    return (blocks * factors[:, None]).reshape(actual.shape)


def _dequantize_8_bit(data: Any, row_maxima: Any) -> Any:
    return data.float() * row_maxima.to(data.device).float()[:, None] / _INT8_MAX


def _read_8_bit(layer: Any, checkpoint: dict[str, CheckpointTensor], key: str) -> tuple[Any, Any]:
    """Return the checkpoint's values, and the largest error that a load adds in each row."""
    weight = layer.weight
    stored, maxima_key = _read_tensor(checkpoint, key, weight.device), key.removesuffix("weight") + "SCB"
    if maxima_key in checkpoint:
        return _dequantize_8_bit(stored, _read_tensor(checkpoint, maxima_key, weight.device)), 0.0
    stored = _orient_weight(layer, stored)
    row_maxima = stored.float().abs().amax(1, keepdim=True)
    return stored.float(), row_maxima * (1 + _RELATIVE_TOLERANCE) / (2 * _INT8_MAX)


def has_checkpoint_values(layer: Any, checkpoint: dict[str, CheckpointTensor], key: str) -> bool:
    """Return whether each element of `layer.weight` is as near to the tensor `key` as after a load."""
    weight = layer.weight
    # The check can run inside a forward pass.
    with torch.no_grad(), torch.autocast(weight.device.type, enabled=False):
        if (state := getattr(weight, "quant_state", None)) is not None:
            actual = _dequantize_4_bit(weight.data, state)
            expected, loaded = _read_4_bit(layer, checkpoint, key)
            load_error = (loaded - expected).abs()
            if getattr(state, "original_nested", False) and actual.shape == loaded.shape:
                actual = _remove_scale_drift(actual, loaded, state.blocksize)
        elif weight.is_floating_point():
            # With llm_int8_has_fp16_weight, each forward pass quantizes a copy.
            actual, load_error = weight.data.float(), 0.0
            expected = _orient_weight(layer, _read_tensor(checkpoint, key, weight.device)).float()
        else:
            # The first forward pass moves the scales from the weight to its layer.
            actual = _dequantize_8_bit(weight.data, layer.state.SCB if weight.SCB is None else weight.SCB)
            expected, load_error = _read_8_bit(layer, checkpoint, key)
    if actual.shape != expected.shape:
        return False
    rounding_error = _RELATIVE_TOLERANCE * torch.maximum(actual.abs(), expected.abs()) + _ABSOLUTE_TOLERANCE
    return bool(((actual - expected).abs() <= load_error + rounding_error).all())
