"""Comparison of a member's adapter_config.json with the spec's."""

import json
import logging
import re
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec

from fedvault.adapters.names import EXPERT_HINT, has_expert_tensor
from fedvault.errors import InvalidInputError
from fedvault.formats.model_formats import FORMAT_FIELD, check_no_code
from fedvault.formats.spec import AdapterSpec

MAX_CONFIG_BYTES = 1 << 20

# Fields that change the scaling, the method or the trained parameters, with PEFT's defaults.
_COMPARED_FIELDS: dict[str, Any] = {
    "peft_type": "LORA",
    "r": 8,
    "lora_alpha": 8,
    "use_rslora": None,
    "rank_pattern": None,
    "alpha_pattern": None,
    "use_dora": None,
    "bias": "none",
    "lora_bias": None,
    "layer_replication": None,
    "trainable_token_indices": None,
    "target_parameters": None,
    "alora_invocation_tokens": None,
    "use_qalora": None,
    "use_bdlora": None,
    "arrow_config": None,
    "kasa_config": None,
    "monteclora_config": None,
    "megatron_config": None,
    "ensure_weight_tying": None,
    "init_lora_weights": True,
}
# Other initializers modify the base weights or freeze a factor.
_NEUTRAL_INITIALIZERS = (True, False, "gaussian", "eva", "orthogonal", "nora")
# PEFT runs the initializer again at each load. With these, the resulting base weights depend only on the
# original ones: not on calibration data, a random generator or a quantization backend.
REPRODUCIBLE_INITIALIZERS = (*_NEUTRAL_INITIALIZERS, "mica", "pissa", "olora")
_IGNORED_FIELDS = frozenset(
    {
        # One selection of modules has many spellings, so the tensor names are compared instead.
        *("target_modules", "exclude_modules", "layers_to_transform", "layers_pattern", "modules_to_save"),
        # The following fields do not change what the tensors mean.
        *("peft_version", "inference_mode", "lora_dropout", "task_type", "auto_mapping", "fan_in_fan_out"),
        *("megatron_core", "qalora_group_size", "velora_config", "runtime_config"),
        *("eva_config", "loftq_config", "corda_config", "lora_ga_config", "astra_config"),
        # A local path or a hub id does not identify the base weights, and PEFT does not save their digest.
        *("base_model_name_or_path", "revision", "base_model_digest", "base_model_config"),
        *(FORMAT_FIELD, "vera_dropout", "module_dropout", "rank_dropout", "dropout"),
    }
)

_Rank = Annotated[int, msgspec.Meta(gt=0)]
_Names = list[str] | str | None
# The types that PEFT needs to load model 0. It would take the string "false" as true.
_FIELD_TYPES: dict[str, Any] = {
    "r": _Rank,
    "lora_alpha": float,
    "lora_dropout": Annotated[float, msgspec.Meta(ge=0, le=1)],
    "bias": Literal["none", "all", "lora_only"],
    "rank_pattern": dict[str, _Rank] | None,
    "alpha_pattern": dict[str, float] | None,
    "layers_to_transform": list[int] | int | None,
    "layer_replication": list[tuple[int, int]] | None,
    "trainable_token_indices": list[int] | dict[str, list[int]] | None,
    **dict.fromkeys(("target_modules", "exclude_modules", "layers_pattern"), _Names),
    **dict.fromkeys(("modules_to_save", "target_parameters"), list[str] | None),
    **dict.fromkeys(("base_model_name_or_path", "revision", "task_type"), str | None),
    **dict.fromkeys(("use_rslora", "use_dora", "use_qalora", "lora_bias", "fan_in_fan_out"), bool | None),
}

_logger = logging.getLogger(__name__)


def read_config(path: Path) -> dict[str, Any]:
    """Return the JSON object in `path`; raise InvalidInputError if there is none."""
    if not path.is_file():
        raise InvalidInputError("the file is missing; expected the file that save_pretrained writes")
    if path.stat().st_size > MAX_CONFIG_BYTES:
        raise InvalidInputError(f"the file is larger than the limit of {MAX_CONFIG_BYTES} bytes")
    try:
        config = json.loads(path.read_bytes())
    except (ValueError, RecursionError) as error:
        raise InvalidInputError(f"invalid JSON: {error}") from error
    if not isinstance(config, dict):
        raise InvalidInputError(f"expected a JSON object, found {type(config).__name__}")
    return config


def _normalize_unset(value: Any) -> Any:
    """Return None for null, false, [] and {}, which PEFT's versions use interchangeably. 0 is a value."""
    return None if value is False or value in ([], {}) else value


def _get_compared_value(config: Mapping[str, Any], field: str, default: Any) -> Any:
    value = _normalize_unset(config.get(field, default))
    if field == "init_lora_weights" and (value or False) in _NEUTRAL_INITIALIZERS:
        return True
    if field in ("target_parameters", "feedforward_modules") and isinstance(value, list):
        return sorted(value, key=str)
    return value


def _is_parameter(value: Any) -> bool:
    """PEFT enables a new method with true, a list or an object. A number or string is one's parameter."""
    return type(value) in (int, float, str)


def _find_alpha(alpha_pattern: Mapping[str, Any], module: str) -> Any:
    """PEFT uses the first pattern that matches the end of the module's name."""
    matches = (alpha for key, alpha in alpha_pattern.items() if re.match(rf"(.*\.)?({key})$", module))
    return next(matches, None)


def _check_pattern_order(actual: Any, expected: Any, spec: AdapterSpec) -> None:
    """The two have equal entries. The order of a rank_pattern needs no check: it shows in the shapes."""
    if not isinstance(expected, dict) or not expected or list(actual) == list(expected):
        return
    for tensor in spec.tensors:
        module = tensor.name.removeprefix("base_model.model.").partition(".lora_")[0]
        if (alpha := _find_alpha(actual, module)) != (expected_alpha := _find_alpha(expected, module)):
            raise InvalidInputError(
                f"field 'alpha_pattern' gives {module} the alpha {alpha}, expected {expected_alpha}: "
                f"the first match counts, and the patterns' order must be {json.dumps(list(expected))}"
            )


def describe_trainable_load(spec: AdapterSpec) -> str:
    """PEFT refuses `is_trainable` for the prompt learning methods, which all have `num_virtual_tokens`."""
    if "num_virtual_tokens" in json.loads(spec.adapter_config):
        return (
            "PeftModel.from_pretrained(base_model, directory), then call "
            "model.prompt_encoder.requires_grad_() and set model.active_peft_config.inference_mode = False"
        )
    return "PeftModel.from_pretrained(base_model, directory, is_trainable=True)"


def check_initial_config(config: Mapping[str, Any]) -> None:
    """Raise InvalidInputError unless `config` can be that of model 0."""
    if not (isinstance(method := config.get("peft_type"), str) and re.fullmatch(r"[A-Z][A-Z\d_]*", method)):
        raise InvalidInputError(
            f"field 'peft_type' is {json.dumps(method)}, expected a PEFT method, such as \"LORA\""
        )
    if FORMAT_FIELD in config:
        raise InvalidInputError(f"field {FORMAT_FIELD!r} is reserved for the spec")
    check_no_code(config)
    if method not in ("LORA", "ADALORA"):
        return
    for field in sorted(config.keys() & _FIELD_TYPES) if method == "LORA" else ():
        try:
            msgspec.convert(config[field], _FIELD_TYPES[field])
        except msgspec.ValidationError as error:
            raise InvalidInputError(f"field {field!r} is {json.dumps(config[field])}: {error}") from None
    if _normalize_unset(config.get("kasa_config")) is not None:
        raise InvalidInputError(
            "field 'kasa_config' is set, expected null: KaSA changes the base weights at each load, so no "
            "member's base model could be checked"
        )
    initializer = config.get("init_lora_weights") or False
    if (
        initializer.lower() if isinstance(initializer, str) else initializer
    ) not in REPRODUCIBLE_INITIALIZERS:
        raise InvalidInputError(
            f"field 'init_lora_weights' is {json.dumps(initializer)}, expected one of "
            f"{json.dumps(REPRODUCIBLE_INITIALIZERS)}: others may give each member different base weights. "
            "Save with path_initial_model_for_weight_conversion to get plain LoRA, or share the modified "
            "base model and set the field to true"
        )


def check_initial_ranks(config: Mapping[str, Any], shapes: Mapping[str, tuple[int, ...]]) -> None:
    """Raise InvalidInputError if PEFT would create factors of another rank than model 0's tensors have."""
    # The factors of experts stack one pair for each expert.
    if config["peft_type"] != "LORA" or "r" not in config or config.get("target_parameters"):
        return
    ranks = sorted({config["r"], *(config.get("rank_pattern") or {}).values()})
    for name, shape in shapes.items():
        if name.endswith((".lora_A.weight", ".lora_embedding_A")) and shape and shape[0] not in ranks:
            raise InvalidInputError(
                f"tensor {name} has the rank {shape[0]}, expected one of {ranks}, from the fields 'r' and "
                "'rank_pattern'"
            )


def check_config(config: Mapping[str, Any], spec: AdapterSpec) -> None:
    """Raise InvalidInputError if `config` gives the tensors another meaning than the spec's config does."""
    expected = json.loads(spec.adapter_config)
    fields = dict(_COMPARED_FIELDS)
    if expected.get("use_qalora"):
        fields["qalora_group_size"] = 16
    for field in sorted({*config, *expected} - fields.keys() - _IGNORED_FIELDS):
        # An older PEFT lacks a parameter, and a newer one writes its default although the method is off.
        if (field in config and field in expected) or not _is_parameter(
            config.get(field, expected.get(field))
        ):
            fields[field] = None
        elif field in config:
            _logger.warning("adapter_config.json: ignoring unknown field %r = %.200r", field, config[field])
    differences = [
        f"field {field!r} is {json.dumps(config.get(field, default))}, "
        f"expected {json.dumps(expected.get(field, default))}"
        for field, default in fields.items()
        if _get_compared_value(config, field, default) != _get_compared_value(expected, field, default)
    ]
    if differences:
        is_fused = config.get("target_parameters") and has_expert_tensor(item.name for item in spec.tensors)
        load_hint = f"Train from the global model: load it with {describe_trainable_load(spec)}"
        raise InvalidInputError(f"{'; '.join(differences)}. {EXPERT_HINT if is_fused else load_hint}")
    _check_pattern_order(config.get("alpha_pattern"), expected.get("alpha_pattern"), spec)
