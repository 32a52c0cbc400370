"""The base model's config.json, which decides what function the pinned weights compute."""

import json
import re
import tempfile
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

from fedvault.adapters.config import read_config
from fedvault.adapters.messages import prefix_errors
from fedvault.errors import InvalidInputError

BaseConfig = dict[str, Any]

_CONFIG_FILE = "config.json"
# These can be long or name a private path, and no other field derives from them.
_UNPINNED_FIELDS = ("id2label", "label2id", "task_specific_params", "quantization_config")
# A script or Transformers sets these at load. Every other field is compared, also an unknown one.
_IGNORED_FIELD = re.compile(
    "|".join(
        (
            # The file's origin, the dtype and the implementation.
            r"_.*|transformers_version|transformers_weights|architectures|auto_map|(torch_)?dtype",
            r"quantization_config|use_cache|return_dict|output_(attentions|hidden_states|router_logits)",
            r"attn_implementation|chunk_size_feed_forward|pretraining_tp|gradient_checkpointing",
            # Regularization, initialization and the loss.
            r".*dropout.*|.*pdrop|.*layerdrop|drop_path.*|initializer_.*|.*loss.*",
            r"apply_spec_augment|mask_(time|feature)_.*",
            # The head and the vocabulary, whose tensors the spec or the checkpoint has.
            r"id2label|label2id|num_labels|problem_type|finetuning_task|task_specific_params",
            r"is_decoder|is_encoder_decoder|.*vocab_size|tokenizer_class",
            # Special tokens and generation.
            r".*_token_id|.*suppress_tokens|forced_decoder_ids|max_length",
        )
    )
)


def remove_source_paths(config: Mapping[str, Any]) -> BaseConfig:
    """Remove `_name_or_path`, which can be a private path, also from the parts of a composite model."""
    return {
        name: remove_source_paths(value) if isinstance(value, dict) else value
        for name, value in config.items()
        if name != "_name_or_path"
    }


def read_base_config(directory: Path) -> BaseConfig | None:
    """Return the fields of a checkpoint's config.json that a spec pins, or None if it has no such file."""
    if not (path := directory / _CONFIG_FILE).is_file():
        return None
    with prefix_errors(path):
        fields = remove_source_paths(read_config(path)).items()
        return {name: value for name, value in sorted(fields) if name not in _UNPINNED_FIELDS}


def _list_differences(actual: Mapping[str, Any], expected: Mapping[str, Any], prefix: str) -> Iterator[str]:
    """A library can attach any field to a config, but not to a value such as rope_parameters."""
    names = expected.keys() if "model_type" in expected else expected.keys() | actual.keys()
    for name in sorted(name for name in names if not _IGNORED_FIELD.fullmatch(name)):
        value, expected_value = actual.get(name), expected.get(name)
        # A model can expand a value into one for each layer.
        if isinstance(value, list) and value and all(item == expected_value for item in value):
            continue
        if isinstance(value, dict) and isinstance(expected_value, dict):
            yield from _list_differences(value, expected_value, f"{prefix}{name}.")
        # NaN is not equal to itself.
        elif value != expected_value and json.dumps(value) != json.dumps(expected_value):
            yield f"{prefix}{name} is {json.dumps(value)}, expected {json.dumps(expected_value)}"


def describe_file_differences(actual: BaseConfig, expected: BaseConfig) -> str:
    """Return the fields in which two results of `read_base_config` differ, or an empty string."""
    return "; ".join(_list_differences(actual, dict.fromkeys(actual) | expected, ""))


def describe_checkpoint_differences(actual: BaseConfig, expected: BaseConfig) -> str:
    """Like `describe_file_differences`, for the config.json of an update and that of model 0.

    Versions of Transformers write different defaults and rename fields. Only the library can tell whether
    such files load alike, so it is imported if they differ, and without it every difference counts.
    """
    differences = describe_file_differences(actual, expected)
    # Each direction leaves out the fields that only one side's part of a composite config has.
    if not differences and not describe_file_differences(expected, actual):
        return ""
    try:
        from transformers import CONFIG_MAPPING

        config = load_config(CONFIG_MAPPING[actual["model_type"]], actual)
        if config.model_type == expected.get("model_type"):
            return "; ".join(list_loaded_differences(config, expected))
    except Exception as error:
        # A config class can raise anything for a value that it rejects.
        return (
            f"{differences or 'a nested config has additional fields'}. If both configs load alike, install "
            f"a version of Transformers that can check it ({error!r:.200})"
        )
    return differences


def check_label_order(actual: object, expected: object) -> None:
    """Raise InvalidInputError if two values of `id2label` give one label different outputs."""
    if isinstance(actual, dict) and isinstance(expected, dict):
        indexes = {str(label): str(index) for index, label in expected.items()}
        for index, label in actual.items():
            if str(expected.get(str(index))) != str(label) and str(label) in indexes:
                raise InvalidInputError(
                    f"id2label gives {label!r} the index {index}, expected {indexes[str(label)]}"
                )


def _find_part(fields: BaseConfig, model_type: str) -> BaseConfig | None:
    """A class can load one part of a composite checkpoint, such as its language model."""
    if fields.get("model_type", model_type) == model_type:
        return fields
    parts = (value for value in fields.values() if isinstance(value, dict) and "model_type" in value)
    return next(filter(None, (_find_part(part, model_type) for part in parts)), None)


def load_config(config_class: Any, fields: Mapping[str, Any]) -> Any:
    """Only the loaders of files decode every value, such as an infinite one."""
    with tempfile.TemporaryDirectory() as directory:
        (path := Path(directory, _CONFIG_FILE)).write_text(json.dumps(fields))
        return config_class.from_json_file(path)


def list_loaded_differences(config: Any, expected: BaseConfig) -> list[str]:
    """Describe each field in which a PreTrainedConfig differs from a load of `expected`.

    The load applies this version's defaults and renamed fields to both sides.
    """
    if (part := _find_part(expected, config.model_type)) is None:
        return [f"model_type is {config.model_type!r}, expected {expected['model_type']!r}"]
    loaded = load_config(type(config), part)
    actual_fields, expected_fields = (
        json.loads(json.dumps(item.to_dict(), default=str)) for item in (config, loaded)
    )
    return list(_list_differences(actual_fields, expected_fields, ""))
