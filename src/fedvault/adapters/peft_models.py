"""Transfer of tensors between a live PeftModel and the consortium's spec."""

import json
import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import torch
from peft import PeftModel, get_peft_model_state_dict, set_peft_model_state_dict
from peft.tuners.tuners_utils import BaseTuner
from safetensors.torch import load_file

from fedvault.adapters.base_weights import check_base_model, get_running_statistics
from fedvault.adapters.config import check_config
from fedvault.adapters.directory import WEIGHTS_FILE
from fedvault.adapters.messages import prefix_errors
from fedvault.adapters.names import normalize_name, normalize_names
from fedvault.adapters.payload import Array
from fedvault.adapters.reader import build_payload
from fedvault.adapters.whole_models import find_inner_model
from fedvault.errors import InvalidInputError
from fedvault.formats.spec import AdapterSpec, Dtype


def unwrap_model(model: Any) -> Any:
    """Return the PeftModel inside any wrappers of torch.compile, DistributedDataParallel and Opacus."""
    while not isinstance(model, PeftModel):
        if (inner := find_inner_model(model)) is None:
            raise InvalidInputError(
                f"the model has type {type(model).__name__}, expected a PeftModel from get_peft_model or "
                "PeftModel.from_pretrained"
            )
        model = inner
    return model


def _export_tensors(model: Any, *, with_embeddings: bool = False) -> dict[str, Any]:
    # PEFT's default, "auto", contacts the model hub on every call.
    options = {"adapter_name": model.active_adapter, "save_embedding_layers": with_embeddings}
    return dict(get_peft_model_state_dict(model, **options))


def get_adapter_tensors(model: Any, spec: AdapterSpec) -> dict[str, Any]:
    """Return the tensors of a PeftModel's active adapter, with the frozen embeddings if `spec` has them."""
    tensors = _export_tensors(model)
    missing_names = {tensor.name for tensor in spec.tensors} - normalize_names(tensors).keys()
    if missing_names:
        extended = _export_tensors(model, with_embeddings=True)
        tensors |= {
            key: extended[key] for name, key in normalize_names(extended).items() if name in missing_names
        }
    return tensors


def get_16_bit_dtypes(model: Any) -> dict[str, Dtype]:
    """Return the dtype's name for each tensor of a PeftModel's active adapter that has 16 bits."""
    tensors = _export_tensors(model)
    return {
        name: "float16" if tensors[key].dtype == torch.float16 else "bfloat16"
        for name, key in normalize_names(tensors).items()
        if tensors[key].dtype in (torch.float16, torch.bfloat16)
    }


def round_to_spec(tensors: dict[str, Any], spec: AdapterSpec) -> dict[str, Any]:
    """PEFT converts a 16-bit adapter to float32 when a Trainer resumes from a checkpoint."""
    if spec.dtype == "float32":
        return tensors
    dtype = getattr(torch, spec.dtype)
    return {key: item.to(dtype) if item.dtype == torch.float32 else item for key, item in tensors.items()}


def remove_load_rounding(trained: Any, start_values: Array, load_dtype: Any) -> Any:
    """Return `start_values` plus the change that training made to their rounding to `load_dtype`."""
    start = torch.tensor(start_values)
    return start + (trained.cpu().float() - start.to(load_dtype).float())


def check_lora_config(config: Any, spec: AdapterSpec) -> None:
    with prefix_errors(f"the model's {type(config).__name__}"):
        if config.peft_type in ("P_TUNING", "CPT") or getattr(config, "prefix_projection", False):
            raise InvalidInputError(
                "PEFT saves the output of this method's prompt encoder, and not its trained weights, so no "
                "round could continue from a global model. Use prompt tuning, or prefix tuning without "
                "prefix_projection"
            )
        check_config(json.loads(json.dumps(config.to_dict(), default=list)), spec)


def export_checked_tensors(
    model: Any,
    spec: AdapterSpec,
    base_model_directory: str | os.PathLike[str] | None = None,
    *,
    allow_unchecked_model: bool = False,
) -> dict[str, Any]:
    """Return a PeftModel's adapter; raise InvalidInputError if its tensors mean something else in `spec`."""
    check_adapter_active(model, model.active_adapter)
    check_lora_config(model.peft_config[model.active_adapter], spec)
    check_base_model(model, spec, base_model_directory, allow_unchecked_model=allow_unchecked_model)
    return get_adapter_tensors(model, spec)


def check_model(model: Any, spec: AdapterSpec, *, is_resumed: bool = False) -> None:
    """Raise InvalidInputError if the updates of a PeftModel would not meet `spec`, before any training."""
    check_lora_config(model.peft_config[model.active_adapter], spec)
    tensors = get_adapter_tensors(model, spec)
    if is_resumed:
        tensors = round_to_spec(tensors, spec)
    build_payload(tensors, spec)
    for name, tensor in tensors.items():
        if spec.dtype != "float32" and tensor.dtype != getattr(torch, spec.dtype):
            raise InvalidInputError(
                f"tensor {name} has dtype {tensor.dtype}, expected {spec.dtype}. Load the base model in "
                f"{spec.dtype} and the adapter with autocast_adapter_dtype=False"
            )


def get_adapter_parameters(model: Any) -> list[Any]:
    """Return the parameters, frozen or not, that belong to a PeftModel's active adapter."""
    # With LoraConfig.bias, the adapter includes base parameters, whose names lack the adapter's name.
    names = normalize_names(_export_tensors(model))
    return [
        parameter
        for name, parameter in model.named_parameters()
        if model.active_adapter in name.split(".") or normalize_name(name) in names
    ]


def get_frozen_statistics(model: Any) -> dict[str, Any]:
    """Return the running statistics of a PeftModel, without those of its modules_to_save."""
    statistics = get_running_statistics(model)
    return {name: item for name, item in statistics.items() if "modules_to_save" not in name.split(".")}


def check_adapter_active(model: Any, adapter_name: str) -> None:
    """Raise InvalidInputError unless a PeftModel computes with its base weights and that adapter alone."""
    # PEFT has no layer status for a method without adapter layers, such as prompt tuning.
    has_layers = isinstance(model.base_model, BaseTuner)
    for layer in model.get_layer_status() if has_layers else ():
        is_active = layer.enabled and layer.active_adapters == [adapter_name] and not layer.merged_adapters
        if adapter_name in layer.available_adapters and not is_active:
            raise InvalidInputError(
                f"layer {layer.name} has enabled={layer.enabled}, active_adapters={layer.active_adapters} "
                f"and merged_adapters={layer.merged_adapters}, expected only the adapter {adapter_name!r}, "
                "enabled and not merged"
            )


def load_adapter_tensors(model: Any, tensors: Mapping[str, Array]) -> None:
    """Copy `tensors` into a PeftModel's active adapter in place, so that its optimizer stays valid."""
    state = {name: torch.tensor(values) for name, values in tensors.items()}
    result = set_peft_model_state_dict(model, state, adapter_name=model.active_adapter)
    # PEFT loads a prompt by itself, after it has reported it as unexpected.
    skipped_names = {normalize_name(key) for key in result.unexpected_keys} - {"prompt_embeddings"}
    if not skipped_names:
        return
    # After resize_token_embeddings, PEFT saves some tensors under two names, and loads only one of them.
    exported = _export_tensors(model, with_embeddings=True)
    addresses = {name: exported[key].data_ptr() for name, key in normalize_names(exported).items()}
    loaded_addresses = {addresses[name] for name in (tensors.keys() & addresses.keys()) - skipped_names}
    for name in sorted(skipped_names):
        if addresses.get(name) not in loaded_addresses:
            raise InvalidInputError(
                f"the model has no tensor {name}. Apply torch.compile and other wrappers to the PeftModel, "
                "not to its base model"
            )


def load_adapter_checkpoint(model: Any, directory: str) -> None:
    """Load a PeftModel's active adapter from a checkpoint. PEFT's loader would skip missing tensors."""
    subdirectory = "" if model.active_adapter == "default" else model.active_adapter
    with prefix_errors(path := Path(directory, subdirectory, WEIGHTS_FILE)):
        stored = load_file(path)
        tensors = {name: stored[key].float().numpy() for name, key in normalize_names(stored).items()}
        if names := normalize_names(_export_tensors(model)).keys() - tensors.keys():
            raise InvalidInputError(f"the checkpoint lacks tensor {min(names)}")
        load_adapter_tensors(model, tensors)
