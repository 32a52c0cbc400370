"""Conversion of a member's adapter to the canonical payload, with the checks of docs/adapters.md."""

import json
import os
import sys
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path

import numpy as np

from fedvault.adapters.config import check_config, check_initial_config, check_initial_ranks, read_config
from fedvault.adapters.directory import CONFIG_FILE, WEIGHTS_FILE, find_adapter_directory
from fedvault.adapters.names import EXPERT_HINT, has_expert_tensor, normalize_names
from fedvault.adapters.payload import Array, PayloadLayout
from fedvault.adapters.sources import MAX_HEADER_BYTES, TensorSource, open_tensor_file, wrap_tensors
from fedvault.errors import InvalidInputError
from fedvault.formats.spec import HEADER_LENGTH_BYTES, AdapterSpec, Dtype, TensorSpec, build_payload_header
from fedvault.runtime.arguments import Adapter, TorchModule

_LISTED_NAME_COUNT = 3
_DOUBLED_PREFIX = "base_model.model.base_model.model."
_GATHER_HINT = "With DeepSpeed ZeRO-3 or FSDP, gather the parameters before saving"
# The bits of infinity in each 16-bit dtype. Without its sign bit, a finite value is lower and NaN is higher.
_INFINITY_BITS = {"float16": 0x7C00, "bfloat16": 0x7F80}


class _LossyConversionError(InvalidInputError):
    """The error for a lossy conversion. A tensor has a value that the payload's dtype cannot represent."""


@contextmanager
def prefix_errors(location: object) -> Iterator[None]:
    """Raise input and file errors as InvalidInputError, with a message that starts with `location`."""
    try:
        yield
    except InvalidInputError as error:
        raise InvalidInputError(f"{location}: {error}") from error
    except OSError as error:
        raise InvalidInputError(f"{error.filename or location}: {error.strerror or error}") from error


def _describe_names(adjective: str, names: Iterable[str]) -> str:
    names = sorted(names)
    suffix = ", ..." if len(names) > _LISTED_NAME_COUNT else ""
    noun = "tensor" if len(names) == 1 else "tensors"
    return f"{len(names)} {adjective} {noun} ({', '.join(names[:_LISTED_NAME_COUNT])}{suffix})"


def _normalize_sources(sources: Mapping[str, TensorSource]) -> dict[str, TensorSource]:
    return {name: sources[key] for name, key in normalize_names(sources).items()}


def _create_tensor_specs(sources: Mapping[str, TensorSource]) -> tuple[TensorSpec, ...]:
    return tuple(TensorSpec(name, source.shape) for name, source in sources.items())


def _check_not_empty(sources: Mapping[str, TensorSource]) -> None:
    if not sources:
        raise InvalidInputError(
            f"there are no tensors, expected those of a LoRA adapter. {_GATHER_HINT}; "
            "with DDP or torch.compile, save the unwrapped model"
        )
    if empty_names := [name for name, source in sources.items() if 0 in source.shape]:
        raise InvalidInputError(
            f"{_describe_names('zero-size', empty_names)}, expected elements in each. {_GATHER_HINT}"
        )


def _check_names_and_shapes(sources: Mapping[str, TensorSource], spec: AdapterSpec) -> None:
    expected_names = {tensor.name for tensor in spec.tensors}
    missing, unexpected = expected_names - sources.keys(), sources.keys() - expected_names
    if missing or unexpected:
        groups = (("missing", missing), ("unexpected", unexpected))
        problems = " and ".join(_describe_names(adjective, names) for adjective, names in groups if names)
        if any(name.startswith(_DOUBLED_PREFIX) for name in unexpected):
            hint = "get_peft_model was called on a PeftModel, which reinitializes lora_A. Remove that call"
        elif not missing and any("embed" in name or "lm_head" in name for name in unexpected):
            hint = "PEFT saves the embeddings after resize_token_embeddings. Keep the agreed vocabulary"
        elif missing and unexpected and has_expert_tensor(missing) != has_expert_tensor(unexpected):
            hint = EXPERT_HINT
        else:
            hint = "Train with the target_modules and modules_to_save of the global model"
        raise InvalidInputError(f"{problems}, expected the spec's {len(spec.tensors)} tensors. {hint}")
    for tensor in spec.tensors:
        if (shape := sources[tensor.name].shape) != tensor.shape:
            raise InvalidInputError(
                f"tensor {tensor.name} has shape {list(shape)}, expected {list(tensor.shape)}. "
                "Check the rank and the base model"
            )


def _find_first_index(mask: Array) -> tuple[int, ...]:
    return tuple(int(index) for index in np.unravel_index(int(mask.argmax()), mask.shape))


def _check_finite(name: str, values: Array) -> None:
    infinity_bits = _INFINITY_BITS.get(values.dtype.name)
    if infinity_bits is None:
        is_finite = np.isfinite(values).all()
    else:  # np.isfinite is not vectorized for 16-bit dtypes.
        is_finite = (values.view(np.uint16) & 0x7FFF).max() < infinity_bits
    if not is_finite:
        index = _find_first_index(~np.isfinite(values))
        raise InvalidInputError(
            f"tensor {name} has the non-finite value {float(values[index])} at index {list(index)}, "
            "expected finite values. The training diverged or overflowed"
        )


def _convert_exactly(name: str, values: Array, target: Array) -> None:
    target[...] = values
    if values.dtype.itemsize < target.dtype.itemsize:
        return
    changed = (target.astype(np.float64) != values.astype(np.float64)) & ~np.isnan(values)
    if changed.any():
        index = _find_first_index(changed)
        raise _LossyConversionError(
            f"tensor {name} has dtype {values.dtype}, expected {target.dtype}, and the conversion is lossy: "
            f"{float(values[index])} at index {list(index)} would become {float(target[index])}. "
            f"To accept the rounding, cast before saving, with model.to(torch.{target.dtype}). To train in "
            f"{target.dtype}, load the adapter with autocast_adapter_dtype=False"
        )


def _fill_payload(
    sources: Mapping[str, TensorSource], layout: PayloadLayout, output: memoryview | None, check_finite: bool
) -> memoryview:
    """Copy each tensor and check the copy, so that the checked values are the signed ones."""
    payload = layout.create_buffer(output)
    with np.errstate(all="ignore"):
        for name, target in layout.get_tensors(payload).items():
            source = sources[name]
            values = target if source.dtype == target.dtype else np.empty(source.shape, source.dtype)
            source.copy_to(values)
            if check_finite:
                _check_finite(name, values)
            if values is not target:
                _convert_exactly(name, values, target)
    return payload


def _build_from_sources(
    sources: Mapping[str, TensorSource], spec: AdapterSpec, skip_checks: bool, output: memoryview | None
) -> memoryview:
    sources = _normalize_sources(sources)
    if not skip_checks:
        _check_not_empty(sources)
        _check_names_and_shapes(sources, spec)
        return _fill_payload(sources, PayloadLayout(spec), output, check_finite=True)
    actual_spec = AdapterSpec(spec.dtype, _create_tensor_specs(sources), spec.adapter_config)
    try:
        return _fill_payload(sources, PayloadLayout(actual_spec), output, check_finite=False)
    except _LossyConversionError:
        # Rounding would turn a refused adapter into a valid update that the member did not train.
        has_float64 = any(source.dtype == np.float64 for source in sources.values())
        layout = PayloadLayout(actual_spec, "float64" if has_float64 else "float32")
        return _fill_payload(sources, layout, output, check_finite=False)


def _locate_adapter(adapter: str | os.PathLike[str]) -> Path:
    with prefix_errors(adapter):
        return find_adapter_directory(Path(adapter))


def build_payload(
    adapter: Adapter | TorchModule,
    spec: AdapterSpec,
    *,
    skip_checks: bool = False,
    output: memoryview | None = None,
) -> memoryview:
    """Return the canonical payload of a PeftModel, a PEFT directory, or a mapping of arrays or tensors.

    The values are copied once, into `output` if its length equals the payload's. With `skip_checks`, the
    payload holds whichever tensors `adapter` has, unrounded, and the config is not read.
    Raises InvalidInputError if `adapter` cannot be read or does not meet `spec`.
    """
    if isinstance(adapter, TorchModule) and "peft" in sys.modules:
        from fedvault.adapters import peft_models

        export_tensors = (
            peft_models.get_adapter_tensors if skip_checks else peft_models.export_checked_tensors
        )
        adapter = export_tensors(peft_models.unwrap_model(adapter), spec)
    if isinstance(adapter, Mapping):
        with prefix_errors("adapter"):
            return _build_from_sources(wrap_tensors(adapter), spec, skip_checks, output)
    if not isinstance(adapter, str | os.PathLike):
        raise InvalidInputError(
            f"adapter has type {type(adapter).__name__}, expected a path or a mapping from name to tensor, "
            "or a PeftModel"
        )
    directory = _locate_adapter(adapter)
    if not skip_checks:
        with prefix_errors(directory / CONFIG_FILE):
            check_config(read_config(directory / CONFIG_FILE), spec)
    with prefix_errors(directory / WEIGHTS_FILE), open_tensor_file(directory / WEIGHTS_FILE) as sources:
        return _build_from_sources(sources, spec, skip_checks, output)


def check_header_length(spec: AdapterSpec) -> None:
    """Raise InvalidInputError if `submit` could not read the models and updates of `spec` from a file."""
    length = max(len(build_payload_header(spec, dtype)) for dtype in (spec.dtype, "float32"))
    if (length := length - HEADER_LENGTH_BYTES) > MAX_HEADER_BYTES:
        raise InvalidInputError(
            f"{len(spec.tensors)} tensors need a safetensors header of {length} bytes, "
            f"expected at most {MAX_HEADER_BYTES}"
        )


def create_spec(adapter_directory: str | os.PathLike[str]) -> tuple[AdapterSpec, memoryview]:
    """Return the spec that a LoRA adapter defines, and the adapter as model 0's float32 payload.

    The spec has a 16-bit dtype only if every tensor has it. Raises InvalidInputError for a bad adapter.
    """
    directory = _locate_adapter(adapter_directory)
    with prefix_errors(directory / CONFIG_FILE):
        config = read_config(directory / CONFIG_FILE)
        check_initial_config(config)
    with prefix_errors(directory / WEIGHTS_FILE), open_tensor_file(directory / WEIGHTS_FILE) as file_sources:
        sources = _normalize_sources(file_sources)
        _check_not_empty(sources)
        check_initial_ranks(config, {name: source.shape for name, source in sources.items()})
        dtype_names = {source.dtype.name for source in sources.values()}
        dtype: Dtype = "float32"
        if dtype_names == {"float16"}:
            dtype = "float16"
        elif dtype_names == {"bfloat16"}:
            dtype = "bfloat16"
        # Only the fields are sorted: the order within rank_pattern and alpha_pattern has a meaning.
        config_text = json.dumps(dict(sorted(config.items())), indent=2)
        spec = AdapterSpec(dtype, _create_tensor_specs(sources), config_text)
        check_header_length(spec)
        return spec, _fill_payload(sources, PayloadLayout(spec, "float32"), None, check_finite=True)
