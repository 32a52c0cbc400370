"""Checks that a live PeftModel has the base model that the spec pins or names."""

import json
import os
from collections.abc import Iterator
from functools import lru_cache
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
# The tolerances cover rounding to bfloat16 after float16, and float16's subnormal values.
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


def equals_after_rounding(actual: Any, expected: Any) -> bool:
    """Return whether two tensors of one shape differ by no more than a rounding to 16 bits."""
    return bool(
        torch.allclose(actual.float().cpu(), expected.float(), _RELATIVE_TOLERANCE, _ABSOLUTE_TOLERANCE)
    )


@lru_cache(maxsize=8)
def _compute_cached_digest(directory: Path, change_times: frozenset[tuple[Path, int]]) -> str:
    """A member is checked in every round. `change_times` invalidates the digest when a file changes."""
    return checkpoints.compute_base_digest(directory)


def _check_loaded_weights(model: Any, spec: AdapterSpec, directory: Path) -> None:
    """Compare the first rows of each parameter that the checkpoint has with the same name and shape."""
    stored = checkpoints.index_checkpoint(directory)
    prefix = getattr(model.get_base_model(), "base_model_prefix", "") + "."
    for name, parameter in _list_base_parameters(model, spec):
        key = next((key for key in (name, name.removeprefix(prefix), prefix + name) if key in stored), None)
        if key is None or stored[key].dtype not in _FLOAT_CODES:
            continue
        if parameter.ndim and stored[key].shape == parameter.shape:
            # Under FSDP, rank 0 has the first rows.
            local = parameter.detach().to_local() if isinstance(parameter, DTensor) else parameter.detach()
            actual = local[:_COMPARED_ROW_COUNT]
            with safe_open(stored[key].path, "pt") as file:
                expected = file.get_slice(key)[tuple(map(slice, actual.shape))]
            if not equals_after_rounding(actual, expected):
                kind = "pinned" if checkpoints.get_base_digest(spec) else "named"
                raise InvalidInputError(
                    f"the base model's parameter {name} differs from the {kind} checkpoint in {directory}. "
                    "Load the base model with from_pretrained, and neither modify it nor merge an adapter"
                )


def _check_unpinned_base(model: Any, spec: AdapterSpec, loaded_name: str) -> None:
    """Compare with the checkpoint that model 0 names, or else with the member's own copy."""
    name, revision = checkpoints.get_base_name(spec)
    if (directory := checkpoints.find_checkpoint(name, revision)) is None:
        directory = checkpoints.find_checkpoint(loaded_name)
        # A local directory's name means nothing, and a hub model can have several owners' prefixes.
        is_hub_name = directory is not None and directory != Path(loaded_name).expanduser()
        is_comparable = is_hub_name and name and not name.startswith(("/", ".", "~"))
        if is_comparable and Path(name).name.lower() != Path(loaded_name).name.lower():
            raise InvalidInputError(
                f"the base model is {loaded_name!r}, expected {name!r}. If they have the same weights, load "
                "it from a local directory"
            )
    if directory:
        _check_loaded_weights(model, spec, directory)


def check_base_model(
    model: Any, spec: AdapterSpec, base_model_directory: str | os.PathLike[str] | None = None
) -> None:
    """Raise InvalidInputError unless a PeftModel's base weights come from the checkpoint of `spec`.

    Pass `base_model_directory` if the model's name_or_path does not lead to the files that were loaded.
    """
    name = os.fspath(base_model_directory or getattr(model.get_base_model(), "name_or_path", "") or "")
    if (expected_digest := checkpoints.get_base_digest(spec)) is None:
        _check_unpinned_base(model, spec, name)
        return
    if (directory := checkpoints.find_checkpoint(name, checkpoints.get_base_name(spec)[1])) is None:
        raise InvalidInputError(
            f"the spec pins the base model, but {checkpoints.describe_missing_checkpoint(name)}. Load it "
            "with from_pretrained, or pass its directory as base_model_directory"
        )
    change_times = frozenset((path, path.stat().st_ctime_ns) for path in directory.glob("*.safetensors"))
    if (digest := _compute_cached_digest(directory.resolve(), change_times)) != expected_digest:
        raise InvalidInputError(
            f"the base model in {directory} has the digest {digest}, expected "
            f"{checkpoints.describe_base_model(spec)}. Load that checkpoint, in any dtype or quantization"
        )
    _check_loaded_weights(model, spec, directory)
