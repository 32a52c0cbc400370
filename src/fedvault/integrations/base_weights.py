"""Checks that a live PeftModel has the base model that the spec pins."""

import json
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import torch
from safetensors import safe_open
from torch.distributed.tensor import DTensor

from fedvault.adapters import base_model as checkpoints
from fedvault.adapters.names import normalize_name
from fedvault.errors import InvalidInputError
from fedvault.formats.spec import AdapterSpec

_COMPARED_ROW_COUNT = 16
# Rounding to bfloat16 after float16, and float16's subnormal values.
_RELATIVE_TOLERANCE, _ABSOLUTE_TOLERANCE = 2**-7, 2**-23
_FLOAT_CODES = ("F16", "BF16", "F32", "F64")


def _list_base_parameters(model: Any, spec: AdapterSpec) -> Iterator[tuple[str, Any]]:
    """Yield the name in the base model of each parameter that loading at most rounds, and the parameter."""
    adapter_names = {tensor.name.removeprefix("base_model.model.") for tensor in spec.tensors}
    initializer = str(json.loads(spec.adapter_config).get("init_lora_weights")).lower()
    for name, parameter in model.get_base_model().named_parameters():
        segments = normalize_name(name).split(".")
        is_rewritten = "base_layer" in segments and initializer in ("pissa", "olora")
        # Quantized weights are subclasses of Parameter, integers or 8-bit floats.
        is_plain = type(parameter) in (torch.nn.Parameter, DTensor) and parameter.is_floating_point()
        is_exact = is_plain and parameter.element_size() > 1 and not parameter.is_meta
        if is_exact and not is_rewritten and normalize_name(name) not in adapter_names:
            yield (
                ".".join(item for item in segments if item not in ("base_layer", "token_adapter")),
                parameter,
            )


def _check_loaded_weights(model: Any, spec: AdapterSpec, directory: Path) -> None:
    """Compare the first rows of each parameter that the checkpoint has with the same name and shape."""
    stored, prefix = checkpoints.index_checkpoint(directory), f"{model.get_base_model().base_model_prefix}."
    for name, parameter in _list_base_parameters(model, spec):
        key = next((key for key in (name, name.removeprefix(prefix), prefix + name) if key in stored), None)
        if key is None or stored[key].dtype not in _FLOAT_CODES:
            continue
        if parameter.ndim and stored[key].shape == parameter.shape:
            # Under FSDP, rank 0 has the first rows.
            local = parameter.detach().to_local() if isinstance(parameter, DTensor) else parameter.detach()
            actual = local[:_COMPARED_ROW_COUNT].float().cpu()
            with safe_open(stored[key].path, "pt") as file:
                expected = file.get_slice(key)[tuple(map(slice, actual.shape))].float()
            if not torch.allclose(actual, expected, _RELATIVE_TOLERANCE, _ABSOLUTE_TOLERANCE):
                raise InvalidInputError(
                    f"the base model's parameter {name} differs from the pinned checkpoint in {directory}. "
                    "Load the base model with from_pretrained, and neither modify it nor merge an adapter"
                )


def check_base_model(
    model: Any, spec: AdapterSpec, base_model_directory: str | os.PathLike[str] | None = None
) -> None:
    """Raise InvalidInputError unless a PeftModel's base weights come from the checkpoint that `spec` pins.

    Pass `base_model_directory` if the model's name_or_path does not lead to the files that were loaded.
    """
    if (expected_digest := checkpoints.get_base_digest(spec)) is None:
        return
    name = base_model_directory or model.get_base_model().name_or_path
    if (directory := checkpoints.find_checkpoint(name, checkpoints.get_base_name(spec)[1])) is None:
        raise InvalidInputError(
            f"the spec pins the base model, but {checkpoints.describe_missing_checkpoint(name)}. Load it "
            "with from_pretrained, or pass its directory as base_model_directory"
        )
    if (digest := checkpoints.compute_base_digest(directory)) != expected_digest:
        raise InvalidInputError(
            f"the base model in {directory} has the digest {digest}, expected "
            f"{checkpoints.describe_base_model(spec)}. Load that checkpoint, in any dtype or quantization"
        )
    _check_loaded_weights(model, spec, directory)
