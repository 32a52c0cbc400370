"""Conversion of a float32 payload to the tensors of the user's kind of model."""

import math
from collections.abc import Iterator, Mapping

import numpy as np

from fedvault.adapters.constants import decompress_constant
from fedvault.adapters.payload import Array, PayloadBytes, PayloadLayout, get_dtype, iterate_parts
from fedvault.adapters.sources import BLOCK_ELEMENTS
from fedvault.formats.encoding import Buffer
from fedvault.formats.model_formats import FILE_DTYPES, ModelFormat, get_model_format
from fedvault.formats.spec import AdapterSpec, encode_header

# The keys of a saved model's metadata. Its rounded values do not give its fingerprint.
FINGERPRINT_KEY, TASK_KEY = "fedvault_fingerprint", "fedvault_task"
# The largest finite value of each dtype.
_MAX_VALUES = {"float32": (2 - 2**-23) * 2.0**127, "float16": 65504.0, "bfloat16": (2 - 2**-7) * 2.0**127}


def format_metadata(fingerprint: str, task: str) -> dict[str, str]:
    return {FINGERPRINT_KEY: fingerprint, TASK_KEY: task}


def decode_values(values: Array, name: str, model_format: ModelFormat, dtype: str = "float32") -> Array:
    """Return float32 payload `values` of the tensor `name` as the model has them. Finite ones stay finite."""
    exponent, is_nonnegative = model_format.scale_exponents.get(name, 0), name in model_format.nonnegative
    if not exponent and not is_nonnegative and dtype == "float32":
        return values
    with np.errstate(all="ignore"):
        scaled = np.asarray(values * np.float32(2.0**exponent))
        np.clip(scaled, 0 if is_nonnegative else -_MAX_VALUES[dtype], _MAX_VALUES[dtype], scaled)
        return scaled.astype(get_dtype(dtype), copy=False)


def decode_tensors(spec: AdapterSpec, tensors: Mapping[str, Array]) -> dict[str, Array]:
    """Return the model's state dict for the tensors of a payload. Those without a scale are not copied."""
    model_format = get_model_format(spec)
    decoded = {name: decode_values(values, name, model_format) for name, values in tensors.items()}
    decoded |= {name: decoded[alias.target] for name, alias in model_format.aliases.items()}
    for constant in model_format.constants:
        decoded |= dict.fromkeys(constant.names, decompress_constant(constant).copy())
    return dict(sorted(decoded.items()))


def is_saved_parent(spec: AdapterSpec, update: PayloadBytes, parent: PayloadBytes) -> bool:
    """Return whether `update` is what saving the payload `parent` and reading it again gives."""
    model_format, layout = get_model_format(spec), PayloadLayout(spec, "float32")
    if model_format.is_payload_saved or not layout.matches(update):
        return False
    return all(
        np.array_equal(
            decode_values(values, name, model_format),
            decode_values(expected, name, model_format, model_format.dtypes.get(name, model_format.dtype)),
        )
        for name, _, start, end in layout.ranges
        for values, expected in zip(
            *(_iterate_values(item, layout, start, end) for item in (update, parent)), strict=True
        )
    )


def _iterate_values(payload: PayloadBytes, layout: PayloadLayout, start: int, end: int) -> Iterator[Array]:
    for first in range(start, end, BLOCK_ELEMENTS):
        offsets = (len(layout.header) + 4 * index for index in (first, min(first + BLOCK_ELEMENTS, end)))
        yield np.frombuffer(payload[slice(*offsets)], "<f4")


def iterate_weights_file(
    payload: PayloadBytes, spec: AdapterSpec, metadata: Mapping[str, str] | None = None
) -> Iterator[Buffer]:
    """Yield the safetensors file of a float32 `payload`, in parts of a few megabytes.

    It is the payload itself if the format allows. Otherwise it has `metadata` and the dtypes of model 0.
    """
    model_format = get_model_format(spec)
    if model_format.is_payload_saved:
        yield from iterate_parts(payload)
        return
    layout, constants = PayloadLayout(spec, "float32"), model_format.map_constants()
    ranges = {item[0]: item for item in layout.ranges}
    ranges |= {name: ranges[item.target] for name, item in model_format.aliases.items() if item.is_stored}
    entries = {name: (constant.dtype, constant.shape) for name, constant in constants.items()}
    for name, (target, shape, _, _) in ranges.items():
        entries[name] = model_format.dtypes.get(target, model_format.dtype), shape
    # With the widest dtypes first, each tensor is aligned to its element size.
    names = sorted(entries, key=lambda name: (-FILE_DTYPES[entries[name][0]][1], name))
    ties = {name: item.target for name, item in model_format.aliases.items() if not item.is_stored}
    header, offset = dict[str, object](__metadata__={**ties, "format": "pt", **(metadata or {})}), 0
    for name in names:
        (code, element_bytes), shape = FILE_DTYPES[entries[name][0]], entries[name][1]
        offsets = offset, (offset := offset + math.prod(shape) * element_bytes)
        header[name] = {"dtype": code, "shape": shape, "data_offsets": offsets}
    yield encode_header(header)
    for name in names:
        if name in constants:
            yield decompress_constant(constants[name]).reshape(-1).view(np.uint8).data
            continue
        target, _, start, end = ranges[name]
        for values in _iterate_values(payload, layout, start, end):
            yield decode_values(values, target, model_format, entries[name][0]).view(np.uint8).data
