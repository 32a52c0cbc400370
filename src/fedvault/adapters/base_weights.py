"""Checks that a live PeftModel has the base model that the spec pins or names."""

import copy
import json
import logging
import math
import os
import re
from collections.abc import Iterator
from dataclasses import dataclass
from functools import lru_cache
from itertools import chain, groupby
from pathlib import Path
from typing import Any

import torch
from safetensors import safe_open
from torch.distributed.tensor import DTensor
from transformers import PreTrainedConfig
from transformers.core_model_loading import revert_weight_conversion

from fedvault.adapters import base_model as checkpoints
from fedvault.adapters.base_config import list_loaded_differences, read_base_config
from fedvault.adapters.names import normalize_name
from fedvault.adapters.quantized_weights import has_checkpoint_values, is_bitsandbytes_weight, is_stored_index
from fedvault.adapters.rewritten_weights import Rewrite, find_rewrite
from fedvault.adapters.whole_models import equals_after_rounding
from fedvault.errors import InvalidInputError
from fedvault.formats.spec import AdapterSpec

# This bounds the memory of a comparison.
CHUNK_ELEMENT_COUNT = 2**22
_FLOAT_CODES = ("F16", "BF16", "F32", "F64")
_LOADING_ADVICE = (
    "Load the base model with from_pretrained, and neither modify it nor merge an adapter. With PiSSA or "
    "OLoRA, load it again for each adapter"
)
STATISTICS_ADVICE = (
    "Running statistics are not part of the adapter, so the member's model would differ from the global one. "
    "Keep their modules in evaluation mode"
)

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class _BaseParameter:
    """A parameter outside the adapter. `values` has this rank's rows, or is None if they are not loaded.

    Tied parameters have the same `identifier`. `rewrite` is how loading has changed the stored values.
    A quantized parameter has no `values`, but the module that owns it as `quantized_layer`.
    """

    identifier: int | str
    shape: tuple[int, ...]
    values: Any | None
    rewrite: Rewrite | None = None
    quantized_layer: Any | None = None


def _count_frozen_rows(row_count: int, token_indices: list[int] | dict[str, list[int]]) -> int:
    """Return `row_count` without the trailing rows that the adapter's trainable tokens replace."""
    trained = set(chain(*token_indices.values()) if isinstance(token_indices, dict) else token_indices)
    return next((count for count in range(row_count, 0, -1) if count - 1 not in trained), 0)


def get_running_statistics(model: Any) -> dict[str, Any]:
    """Return the buffers that BatchNorm and similar modules change in training, by name."""
    return {
        name: item for name, item in model.named_buffers() if name.endswith(("running_mean", "running_var"))
    }


def _undo_replication(name: str, layer_ranges: list[list[int]]) -> str:
    """Return the name that a parameter had before LoraConfig.layer_replication."""
    sources = [index for start, end in layer_ranges for index in range(start, end)]
    return re.sub(
        r"\b(layers|layer|h)\.(\d+)\.", lambda match: f"{match[1]}.{sources[int(match[2])]}.", name, count=1
    )


def _is_quantized(parameter: Any) -> bool:
    """Quantized weights are subclasses of Parameter, integers or 8-bit floats."""
    is_plain = type(parameter) in (torch.nn.Parameter, torch.Tensor, DTensor)
    return not (is_plain and parameter.is_floating_point()) or parameter.element_size() == 1


def _index_base_parameters(model: Any, spec: AdapterSpec) -> dict[str, _BaseParameter]:
    """Return the parameters that the adapter does not replace, by their base model's names."""
    adapter_names = {tensor.name.removeprefix("base_model.model.") for tensor in spec.tensors}
    config = json.loads(spec.adapter_config)
    named = dict(model.get_base_model().named_parameters(remove_duplicate=False))
    # A tied parameter belongs to the adapter under any of its names.
    adapter_ids = {
        id(parameter) for name, parameter in named.items() if normalize_name(name) in adapter_names
    }
    parameters = {}
    for name, parameter in (named | get_running_statistics(model.get_base_model())).items():
        is_peft_copy = not {"original_module", *model.peft_config}.isdisjoint(name.split("."))
        if is_peft_copy or id(parameter) in adapter_ids:
            continue
        segments, shape = normalize_name(name).split("."), tuple(parameter.shape)
        if "token_adapter" in segments:
            shape = (_count_frozen_rows(shape[0], config["trainable_token_indices"]), *shape[1:])
        base_name = ".".join(item for item in segments if item not in ("base_layer", "token_adapter"))
        if config.get("peft_type") == "ADAPTION_PROMPT":
            # This method keeps each adapted attention module as the attribute `model` of its wrapper.
            base_name = base_name.replace("attn.model.", "attn.")
        if layer_ranges := config.get("layer_replication"):
            base_name = _undo_replication(base_name, layer_ranges)
        rewrite = find_rewrite(model, name, str(config.get("init_lora_weights")).lower())
        if _is_quantized(parameter):
            layer = model.get_base_model().get_submodule(name.rpartition(".")[0])
            parameters[base_name] = _BaseParameter(id(parameter), shape, None, rewrite, layer)
            continue
        # Under FSDP, rank 0 has the first rows.
        values = parameter.detach().to_local() if isinstance(parameter, DTensor) else parameter.detach()
        parameters[base_name] = _BaseParameter(
            id(parameter), shape, None if parameter.is_meta else values, rewrite
        )
    return parameters


def _is_reversible(conversion: Any) -> bool:
    try:
        conversion.reverse_transform()
    except NotImplementedError:
        return False
    return True


def _convert_to_checkpoint(
    base_model: Any, parameters: dict[str, _BaseParameter]
) -> Iterator[tuple[str, _BaseParameter]]:
    """Yield the parameters as `save_pretrained` names and divides them, and so as the checkpoint does."""
    if conversions := getattr(base_model, "_weight_conversions", None):
        # The conversion that reads a quantized checkpoint keeps the weights' names, and has no inverse.
        base_model = copy.copy(base_model)
        base_model._weight_conversions = list(filter(_is_reversible, conversions))
    placeholders = {name: torch.empty(item.shape, device="meta") for name, item in parameters.items()}
    names = {id(tensor): name for name, tensor in placeholders.items()}
    for key, tensor in revert_weight_conversion(base_model, placeholders).items():
        name = names.pop(id(tensor), None)
        yield key, parameters[name] if name else _BaseParameter(key, tuple(tensor.shape), None)
    # Loading fused or split the remaining ones. Undoing that copies their values, so it is done by layer.
    for _, layer_names in groupby(sorted(names.values()), lambda name: re.findall(r"\.\d+\.", name)[:1]):
        layer = {name: parameters[name] for name in layer_names}
        if all(
            item.values is not None and item.values.shape == item.shape and not item.rewrite
            for item in layer.values()
        ):
            tensors = revert_weight_conversion(
                base_model, {name: item.values for name, item in layer.items()}
            )
            for key, tensor in tensors.items():
                yield key, _BaseParameter(key, tuple(tensor.shape), tensor)


@lru_cache(maxsize=8)
def _compute_cached_digest(directory: Path, change_times: frozenset[tuple[Path, int]]) -> str:
    """A member is checked in every round. `change_times` invalidates the digest when a file changes."""
    return checkpoints.compute_base_digest(directory)


def _covers_shape(stored: tuple[int, ...], loaded: tuple[int, ...]) -> bool:
    """Return whether a stored tensor has every loaded row. Resizing embeddings can drop the last ones."""
    return stored[1:] == loaded[1:] and stored[:1] >= loaded[:1]


def _create_difference_error(name: str, source: str) -> InvalidInputError:
    advice = STATISTICS_ADVICE if ".running_" in name else _LOADING_ADVICE
    return InvalidInputError(f"the base model's parameter {name} differs from {source}. {advice}")


def _has_equal_rows(item: _BaseParameter, stored: checkpoints.CheckpointTensor, key: str) -> bool:
    assert item.values is not None
    actual = item.values[: item.shape[0]]
    if item.rewrite:
        return item.rewrite.has_rows(actual, stored.path, key)
    step = CHUNK_ELEMENT_COUNT // max(1, math.prod(item.shape[1:])) + 1
    chunks = [slice(start, min(start + step, len(actual))) for start in range(0, len(actual), step)]
    with safe_open(stored.path, "pt") as file:
        return all(equals_after_rounding(actual[rows], file.get_slice(key)[rows]) for rows in chunks)


def _check_loaded_weights(model: Any, spec: AdapterSpec, directory: Path) -> list[str]:
    """Check that the checkpoint has each frozen parameter, and compare their values.

    Return the names of those whose quantization permits no comparison.
    """
    stored, base_model = checkpoints.index_checkpoint(directory), model.get_base_model()
    source = f"the {'pinned' if checkpoints.get_base_digest(spec) else 'named'} checkpoint in {directory}"
    prefix = getattr(base_model, "base_model_prefix", "") + "."
    # The checkpoint has a tied parameter under only one of its names.
    missing_names, found_ids = {}, set()
    parameters = _index_base_parameters(model, spec)
    unchecked_names = {item.identifier: name for name, item in parameters.items() if item.quantized_layer}
    for name, item in _convert_to_checkpoint(base_model, parameters):
        key = next((key for key in (name, name.removeprefix(prefix), prefix + name) if key in stored), None)
        if layer := item.quantized_layer:
            if key and not item.rewrite and is_bitsandbytes_weight(getattr(layer, "weight", None)):
                if not has_checkpoint_values(layer, stored, key):
                    raise _create_difference_error(name, source)
                unchecked_names.pop(item.identifier, None)
            elif key and is_stored_index(getattr(layer, name.rpartition(".")[2], None), stored, key):
                unchecked_names.pop(item.identifier, None)
            continue
        is_dequantized = key is not None and stored[key].dtype not in _FLOAT_CODES
        if is_dequantized:
            unchecked_names[item.identifier] = name
        if key is None or not (is_dequantized or _covers_shape(stored[key].shape, item.shape)):
            missing_names[item.identifier] = name
            continue
        found_ids.add(item.identifier)
        is_comparable = item.shape and item.values is not None and not is_dequantized
        if is_comparable and not _has_equal_rows(item, stored[key], key):
            raise _create_difference_error(name, source)
    if names := [name for identifier, name in missing_names.items() if identifier not in found_ids]:
        raise InvalidInputError(
            f"{len(names)} frozen parameters, such as {names[0]}, are complete in neither the adapter nor "
            f"{source}, so each member would train with other random values. Create model 0 with their "
            "modules in LoraConfig.modules_to_save, or from a base model that was saved with them"
        )
    # GPTQ and AWQ keep their weights in buffers.
    buffer_names = [name for name, _ in base_model.named_buffers() if name.endswith(".qweight")]
    return [*unchecked_names.values(), *buffer_names]


def _find_unpinned_checkpoint(spec: AdapterSpec, base_model_directory: str | os.PathLike[str] | None) -> Path:
    """Return the hub checkpoint that model 0 names, or else the one that the member has named explicitly."""
    name, revision = checkpoints.get_base_name(spec)
    # A local path in model 0 identifies nothing: each member can have other weights there.
    directory = checkpoints.find_cached_checkpoint(name, revision)
    if not (directory := directory or checkpoints.find_checkpoint(base_model_directory or "")):
        if not base_model_directory and checkpoints.find_checkpoint(name):
            cause = f"model 0 names the local path {name!r}, which can have other weights at each member"
        else:
            cause = checkpoints.describe_missing_checkpoint(base_model_directory or name)
        raise InvalidInputError(
            f"the task pins no base model, and {cause}. Download the model that model 0 names, or confirm "
            "your checkpoint with the founders and pass it as base_model_directory. A Client takes the "
            "adapter's tensors or directory instead"
        )
    return directory


def _find_checked_checkpoint(
    model: Any, spec: AdapterSpec, base_model_directory: str | os.PathLike[str] | None
) -> Path:
    """Return the directory of the model's checkpoint; raise InvalidInputError unless `spec` has it."""
    name = os.fspath(base_model_directory or getattr(model.get_base_model(), "name_or_path", "") or "")
    if (expected_digest := checkpoints.get_base_digest(spec)) is None:
        return _find_unpinned_checkpoint(spec, base_model_directory)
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
    return directory


@lru_cache(maxsize=8)
def warn_once(message: str) -> None:
    _logger.warning("%s", message)


def _check_base_config(model: Any, spec: AdapterSpec, directory: Path, allow_unchecked_model: bool) -> None:
    """A task without a pinned config may have agreed on a change of its checkpoint's, so it only warns."""
    pinned, config = checkpoints.get_base_config(spec), getattr(model.get_base_model(), "config", None)
    if not isinstance(config, PreTrainedConfig) or not (expected := pinned or read_base_config(directory)):
        return
    differences = list_loaded_differences(config, expected)
    # PEFT counts the replicated layers in the config.
    if json.loads(spec.adapter_config).get("layer_replication"):
        differences = [
            item for item in differences if not item.startswith(("num_hidden_layers ", "n_layer "))
        ]
    if not differences:
        return
    source = "the pinned one" if pinned else f"that in {directory}"
    message = f"the base model's config differs from {source}: {'; '.join(differences)}"
    if pinned and not allow_unchecked_model:
        raise InvalidInputError(
            f"{message}. Load the model with the founders' config.json. If the difference does not change "
            "its output, pass allow_unchecked_model=True to the integration"
        )
    warn_once(message)


def check_base_model(
    model: Any,
    spec: AdapterSpec,
    base_model_directory: str | os.PathLike[str] | None = None,
    *,
    allow_unchecked_model: bool = False,
) -> None:
    """Raise InvalidInputError unless a PeftModel's base has the checkpoint and the config of `spec`.

    Pass `base_model_directory` if the model's name_or_path does not lead to the files that were loaded.
    `allow_unchecked_model` accepts quantized weights that cannot be compared with those files, and
    only warns of another config.
    """
    directory = _find_checked_checkpoint(model, spec, base_model_directory)
    names = _check_loaded_weights(model, spec, directory)
    _check_base_config(model, spec, directory, allow_unchecked_model)
    if names and not allow_unchecked_model:
        raise InvalidInputError(
            f"{len(names)} quantized base weights, such as {names[0]}, cannot be compared with the "
            "checkpoint, expected unquantized ones, or those of bitsandbytes without PiSSA or OLoRA. If they "
            "are unchanged since from_pretrained, pass allow_unchecked_model=True to the integration, or "
            "the adapter's directory to submit_update"
        )
