"""Comparison of the names, shapes and dtypes of a member's tensors with the spec's."""

import logging
import re
from collections.abc import Mapping
from pathlib import Path

from fedvault.adapters.constants import decompress_constant
from fedvault.adapters.messages import describe_names
from fedvault.adapters.names import EXPERT_HINT, has_expert_tensor, normalize_names, normalize_state_names
from fedvault.adapters.sources import TensorSource, are_sources_equal, create_dtype_error, wrap_tensors
from fedvault.errors import InvalidInputError
from fedvault.formats.model_formats import FILE_DTYPES, ModelKind, get_model_format
from fedvault.formats.spec import SAFETENSORS_DTYPES, AdapterSpec

_COUNTER_NAME = re.compile(r"(^|[._])(num_batches_tracked|steps?)$")
_DOUBLED_PREFIX = "base_model.model.base_model.model."
_GATHER_HINT = "With DeepSpeed ZeRO-3 or FSDP, gather the parameters before saving"
_TIE_HINT = "Model 0 ties them, so tie the weights before training"

_logger = logging.getLogger(__name__)

Sources = Mapping[str, TensorSource]


def normalize_sources(sources: Sources, kind: ModelKind) -> dict[str, TensorSource]:
    keys = normalize_names(sources) if kind == "peft" else normalize_state_names(sources)
    return {name: sources[key] for name, key in keys.items()}


def check_floating_point(sources: Sources) -> None:
    for name, source in sources.items():
        if source.dtype.name not in SAFETENSORS_DTYPES:
            is_file = isinstance(source.location, Path)
            raise create_dtype_error(name, FILE_DTYPES[source.dtype.name][0] if is_file else source.dtype)


def check_not_empty(sources: Sources) -> None:
    if not sources:
        raise InvalidInputError(
            f"there are no tensors to train, expected floating-point ones. {_GATHER_HINT}; "
            "with DDP or torch.compile, save the unwrapped model"
        )
    if empty_names := [name for name, source in sources.items() if 0 in source.shape]:
        raise InvalidInputError(
            f"{describe_names('zero-size', empty_names)}, expected elements in each. {_GATHER_HINT}"
        )


def remove_constants(sources: Sources, spec: AdapterSpec) -> dict[str, TensorSource]:
    """Warn about a changed or additional one, unless its name is that of a step counter."""
    model_format = get_model_format(spec)
    constants, expected_names = model_format.map_constants(), {tensor.name for tensor in spec.tensors}
    removed = {
        name: source
        for name, source in sources.items()
        if name in constants
        or (model_format.kind != "peft" and name not in expected_names and source.dtype.kind in "biu")
    }

    def is_unchanged(name: str) -> bool:
        return name in constants and are_sources_equal(
            removed[name], wrap_tensors({name: decompress_constant(constants[name])})[name]
        )

    changed_names = [name for name in removed if not _COUNTER_NAME.search(name) and not is_unchanged(name)]
    if changed_names:
        _logger.warning(
            "ignoring the change of %s: every model keeps the values of model 0 in these",
            describe_names("integer, boolean or infinite", changed_names),
        )
    return {name: source for name, source in sources.items() if name not in removed}


def remove_tied_copies(sources: Sources, spec: AdapterSpec) -> dict[str, TensorSource]:
    """A state dict has a tied tensor under each of its names, of which a checkpoint shows only one."""
    model_format, tensors = get_model_format(spec), dict(sources)
    for name, alias in model_format.aliases.items():
        if source := tensors.pop(name, None):
            kept = tensors.setdefault(alias.target, source)
            if kept is not source and not are_sources_equal(source, kept):
                raise InvalidInputError(f"tensors {name} and {alias.target} differ. {_TIE_HINT}")
    if model_format.kind != "peft":
        names = tensors.keys() & {tensor.name for tensor in spec.tensors}
        for name in tensors.keys() - names:
            if 0 not in tensors[name].shape and any(
                are_sources_equal(tensors[name], tensors[item]) for item in names
            ):
                del tensors[name]
    return tensors


def _suggest_adapter_fix(missing: set[str], unexpected: set[str]) -> str:
    if any(name.startswith(_DOUBLED_PREFIX) for name in unexpected):
        return "get_peft_model was called on a PeftModel, which reinitializes lora_A. Remove that call"
    if not missing and any("embed" in name or "lm_head" in name for name in unexpected):
        return "PEFT saves the embeddings after resize_token_embeddings. Keep the agreed vocabulary"
    if missing and unexpected and has_expert_tensor(missing) != has_expert_tensor(unexpected):
        return EXPERT_HINT
    return "Train with the target_modules and modules_to_save of the global model"


def _suggest_model_fix(missing: set[str], unexpected: set[str], sources: Sources) -> str:
    shapes = {source.shape for name, source in sources.items() if name not in unexpected}
    if not missing and all(
        len(sources[name].shape) == 2 and sources[name].shape in shapes for name in unexpected
    ):
        return "If model 0 ties these weights to others, they were untied: tie them before training"
    return (
        "Train the global model with the class that wrote model 0, and save its whole state dict. If model 0 "
        "is a published checkpoint, which may have other names, create it with that class's save_pretrained"
    )


def check_names_and_shapes(sources: Sources, spec: AdapterSpec) -> None:
    is_adapter = get_model_format(spec).kind == "peft"
    expected_names = {tensor.name for tensor in spec.tensors}
    missing, unexpected = expected_names - sources.keys(), sources.keys() - expected_names
    if missing or unexpected:
        groups = (("missing", missing), ("unexpected", unexpected))
        problems = " and ".join(describe_names(adjective, names) for adjective, names in groups if names)
        hint = (
            _suggest_adapter_fix(missing, unexpected)
            if is_adapter
            else _suggest_model_fix(missing, unexpected, sources)
        )
        raise InvalidInputError(f"{problems}, expected the spec's {len(spec.tensors)} tensors. {hint}")
    for tensor in spec.tensors:
        if (shape := sources[tensor.name].shape) != tensor.shape:
            raise InvalidInputError(
                f"tensor {tensor.name} has shape {list(shape)}, expected {list(tensor.shape)}. "
                f"Check the {'rank and the base model' if is_adapter else 'config and the vocabulary'}"
            )
