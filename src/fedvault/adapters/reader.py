"""Conversion of a member's model to the canonical payload, with the checks of docs/adapters.md."""

import json
import math
import os
import re
import sys
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import replace

from fedvault.adapters import matching
from fedvault.adapters.base_config import (
    check_label_order,
    describe_checkpoint_differences,
    remove_source_paths,
)
from fedvault.adapters.checkpoints import (
    GENERATION_CONFIG_FILE,
    MODEL_CONFIG_FILE,
    Checkpoint,
    has_checkpoint,
    open_checkpoint,
)
from fedvault.adapters.config import check_config, check_initial_config, check_initial_ranks, read_config
from fedvault.adapters.directory import CONFIG_FILE, WEIGHTS_FILE, find_adapter_directory, is_adapter_path
from fedvault.adapters.exports import FINGERPRINT_KEY
from fedvault.adapters.format_inference import infer_model_format
from fedvault.adapters.loaded_names import restore_checkpoint_names
from fedvault.adapters.messages import prefix_errors
from fedvault.adapters.payload import PayloadLayout
from fedvault.adapters.payload_reader import PayloadReader
from fedvault.adapters.sources import (
    BLOCK_ELEMENTS,
    MAX_HEADER_BYTES,
    TensorSource,
    open_tensor_file,
    wrap_tensors,
)
from fedvault.errors import InvalidInputError
from fedvault.formats.model_formats import (
    ConfigName,
    ModelKind,
    check_no_code,
    get_model_format,
    replace_model_format,
)
from fedvault.formats.spec import (
    HEADER_LENGTH_BYTES,
    MAX_MODEL_ELEMENTS,
    SAFETENSORS_DTYPES,
    AdapterSpec,
    Dtype,
    TensorSpec,
    build_payload_header,
)
from fedvault.runtime.arguments import Adapter, TorchModule


def _create_tensor_specs(sources: Mapping[str, TensorSource]) -> tuple[TensorSpec, ...]:
    return tuple(TensorSpec(name, source.shape) for name, source in sources.items())


def _check_values(reader: PayloadReader) -> None:
    for start in range(0, len(reader.elements), BLOCK_ELEMENTS):
        reader.elements[start : start + BLOCK_ELEMENTS]


def _open_sources(sources: Mapping[str, TensorSource], spec: AdapterSpec, skip_checks: bool) -> PayloadReader:
    model_format = get_model_format(spec)
    sources = matching.normalize_sources(sources, model_format.kind)
    if model_format.kind == "transformers":
        sources = restore_checkpoint_names(sources, spec)
    sources = matching.remove_constants(sources, spec)
    matching.check_floating_point(sources)
    sources, exponents = matching.remove_tied_copies(sources, spec), model_format.scale_exponents
    if not skip_checks:
        matching.check_not_empty(sources)
        matching.check_names_and_shapes(sources, spec)
        return PayloadReader(sources, PayloadLayout(spec), exponents)
    actual_spec = replace(spec, tensors=_create_tensor_specs(dict(sorted(sources.items()))))
    with suppress(InvalidInputError):
        _check_values(
            reader := PayloadReader(sources, PayloadLayout(actual_spec), exponents, check_finite=False)
        )
        return reader
    # Rounding would turn a refused adapter into a valid update that the member did not train.
    has_float64 = any(source.dtype == np.float64 for source in sources.values())
    layout = PayloadLayout(actual_spec, "float64" if has_float64 else "float32")
    return PayloadReader(sources, layout, exponents, check_finite=False)


def open_model_files(path: str | os.PathLike[str], kind: ModelKind) -> Checkpoint:
    """Index the weights of a model of that `kind`; raise InvalidInputError if `path` has none."""
    if kind != "peft":
        return open_checkpoint(Path(path))
    with prefix_errors(path):
        directory = find_adapter_directory(Path(path))
    with prefix_errors(weights_path := directory / WEIGHTS_FILE):
        return Checkpoint(weights_path, directory, *open_tensor_file(weights_path))


def read_saved_fingerprint(parent: object, spec: AdapterSpec) -> bytes | None:
    """Return the fingerprint that `save_adapter` has recorded, if `parent` is the path of such a model.

    Its values may be rounded, so they are not the model's payload, and cannot replace it.
    """
    if isinstance(parent, str | os.PathLike):
        metadata = open_model_files(parent, get_model_format(spec).kind).metadata
        if re.fullmatch(r"[0-9a-f]{64}", text := str(metadata.get(FINGERPRINT_KEY))):
            return bytes.fromhex(text)
    return None


def add_origin(spec: AdapterSpec, path: Path | None) -> AdapterSpec:
    """Return `spec`, which `path` defines, with the fingerprint of the model that was saved there, if any."""
    model_format = get_model_format(spec)
    if model_format.is_payload_saved or not (fingerprint := read_saved_fingerprint(path, spec)):
        return spec
    return replace_model_format(spec, replace(model_format, origin=fingerprint.hex()))


def _check_config_file(directory: Path, spec: AdapterSpec) -> None:
    model_format = get_model_format(spec)
    if model_format.kind == "peft":
        with prefix_errors(directory / CONFIG_FILE):
            check_config(read_config(directory / CONFIG_FILE), spec)
    elif (expected := model_format.configs.get(MODEL_CONFIG_FILE)) and (
        directory / MODEL_CONFIG_FILE
    ).exists():
        with prefix_errors(path := directory / MODEL_CONFIG_FILE):
            if differences := describe_checkpoint_differences(actual := read_config(path), expected):
                raise InvalidInputError(f"{differences}. Train with the config of the global model")
            check_label_order(actual.get("id2label"), expected.get("id2label"))


def open_payload(
    adapter: Adapter | TorchModule, spec: AdapterSpec, *, skip_checks: bool = False
) -> PayloadReader:
    """Return the canonical payload of a torch model, a path, or a mapping of arrays or tensors.

    Raises InvalidInputError if the files, config, names or shapes do not meet `spec`. The values are checked
    as they are read. With `skip_checks`, the payload holds whichever tensors `adapter` has, unrounded, and
    the config is not read.
    """
    kind = get_model_format(spec).kind
    if isinstance(adapter, TorchModule) and kind != "peft":
        from fedvault.adapters import whole_models

        if not skip_checks:
            whole_models.check_whole_config(adapter, spec)
        adapter = whole_models.export_state(adapter, spec)
    elif isinstance(adapter, TorchModule) and "peft" in sys.modules:
        from fedvault.adapters import peft_models

        export_tensors = (
            peft_models.get_adapter_tensors if skip_checks else peft_models.export_checked_tensors
        )
        adapter = export_tensors(peft_models.unwrap_model(adapter), spec)
    if isinstance(adapter, Mapping):
        with prefix_errors("adapter"):
            return _open_sources(wrap_tensors(adapter), spec, skip_checks)
    if not isinstance(adapter, str | os.PathLike):
        raise InvalidInputError(
            f"adapter has type {type(adapter).__name__}, expected a path or a mapping from name to tensor, "
            "or a PeftModel"
        )
    files = open_model_files(adapter, kind)
    if files.directory and not skip_checks:
        _check_config_file(files.directory, spec)
    with prefix_errors(files.location):
        return _open_sources(files.sources, spec, skip_checks)


def build_payload(
    adapter: Adapter | TorchModule,
    spec: AdapterSpec,
    *,
    skip_checks: bool = False,
    output: memoryview | None = None,
) -> memoryview:
    """Like `open_payload`, but copy all values: into `output`, if its length equals the payload's."""
    return open_payload(adapter, spec, skip_checks=skip_checks).read_payload(output)


def check_header_length(spec: AdapterSpec) -> None:
    """Raise InvalidInputError if `submit` could not read the models and updates of `spec` from a file."""
    length = max(len(build_payload_header(spec, dtype)) for dtype in (spec.dtype, "float32"))
    if (length := length - HEADER_LENGTH_BYTES) > MAX_HEADER_BYTES:
        raise InvalidInputError(
            f"{len(spec.tensors)} tensors need a safetensors header of {length} bytes, "
            f"expected at most {MAX_HEADER_BYTES}"
        )


def _check_link(path: Path) -> None:
    """The spec publishes a config, so another organization's link must not select a private file."""
    parent, target = path.parent.resolve(), path.resolve()
    cache_directories = (item.parent / "blobs" for item in parent.parents if item.name == "snapshots")
    if target.parent not in (parent, *cache_directories):
        raise InvalidInputError(f"it links to {target}, expected a file of the checkpoint. Copy it instead")


def _read_checkpoint_configs(directory: Path | None) -> dict[ConfigName, dict[str, Any]]:
    configs: dict[ConfigName, dict[str, Any]] = {}
    for name in (MODEL_CONFIG_FILE, GENERATION_CONFIG_FILE):
        if directory is None or not (directory / name).exists():
            break
        with prefix_errors(directory / name):
            _check_link(directory / name)
            configs[name] = dict(sorted(remove_source_paths(read_config(directory / name)).items()))
            check_no_code(configs[name])
    return configs


def _check_element_count(sources: Mapping[str, TensorSource], max_element_count: int) -> None:
    count = sum(math.prod(item.shape) for item in sources.values() if item.dtype.name in SAFETENSORS_DTYPES)
    if count > max_element_count:
        raise InvalidInputError(
            f"the model has {count} floating-point values, expected at most {max_element_count}. Train a "
            "PEFT adapter of it instead"
        )


def _select_update_dtype(sources: Mapping[str, TensorSource]) -> Dtype:
    dtype_names = {source.dtype.name for source in sources.values()}
    return (
        "float16" if dtype_names == {"float16"} else "bfloat16" if dtype_names == {"bfloat16"} else "float32"
    )


def open_initial_model(
    path: str | os.PathLike[str], max_element_count: int = MAX_MODEL_ELEMENTS
) -> tuple[AdapterSpec, PayloadReader]:
    """Return the spec that a model defines, and that model as model 0's float32 payload.

    Only a PEFT adapter whose tensors all have one 16-bit dtype gives the spec that dtype.
    Raises InvalidInputError for a bad model.
    """
    with prefix_errors(path):
        is_adapter = is_adapter_path(Path(path)) or not has_checkpoint(Path(path))
    files = open_model_files(path, "peft" if is_adapter else "state_dict")
    config, configs = dict[str, Any](), {} if is_adapter else _read_checkpoint_configs(files.directory)
    if is_adapter:
        with prefix_errors(config_path := files.location.with_name(CONFIG_FILE)):
            check_initial_config(config := read_config(config_path))
    kind: ModelKind = "peft" if is_adapter else "transformers" if configs else "state_dict"
    with prefix_errors(files.location):
        _check_element_count(sources := matching.normalize_sources(files.sources, kind), max_element_count)
        may_have_ties = configs.get(MODEL_CONFIG_FILE, {}).get("tie_word_embeddings") is not False
        model_format, sources = infer_model_format(kind, sources, files.metadata, may_have_ties=may_have_ties)
        matching.check_not_empty(sources)
        if is_adapter:
            check_initial_ranks(config, {name: source.shape for name, source in sources.items()})
        dtype = _select_update_dtype(sources) if model_format.is_payload_saved else "float32"
        # Only the fields are sorted: the order within rank_pattern and alpha_pattern has a meaning.
        config_text = json.dumps(dict(sorted(config.items())), indent=2)
        spec = AdapterSpec(dtype, _create_tensor_specs(sources), config_text)
        spec = replace_model_format(spec, replace(model_format, configs=configs))
        check_header_length(spec)
        exponents = get_model_format(spec).scale_exponents
    return spec, PayloadReader(sources, PayloadLayout(spec, "float32"), exponents)


def create_spec(path: str | os.PathLike[str]) -> tuple[AdapterSpec, memoryview]:
    """Like `open_initial_model`, with the whole payload in memory."""
    spec, reader = open_initial_model(path)
    return spec, reader.read_payload()
