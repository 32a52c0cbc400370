"""Conversion of a float32 payload to the tensors of the user's kind of model."""

import math
from collections.abc import Iterator, Mapping

import numpy as np

from fedvault.adapters.constants import decompress_constant
from fedvault.adapters.payload import Array, PayloadBytes, PayloadLayout, get_dtype
from fedvault.adapters.sources import BLOCK_ELEMENTS
from fedvault.formats.encoding import Buffer
from fedvault.formats.model_formats import FILE_DTYPES, ModelFormat, get_model_format
from fedvault.formats.spec import AdapterSpec, encode_header

# The key of a saved model's metadata that has its fingerprint, which its rounded values cannot give.
FINGERPRINT_KEY = "fedvault_fingerprint"
# The largest finite value of each dtype.
_MAX_VALUES = {"float32": (2 - 2**-23) * 2.0**127, "float16": 65504.0, "bfloat16": (2 - 2**-7) * 2.0**127}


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


def iterate_weights_file(
    payload: PayloadBytes, spec: AdapterSpec, fingerprint: str | None = None, *, is_cast: bool = True
) -> Iterator[Buffer]:
    """Yield the safetensors file of a float32 `payload`, in parts of a few megabytes.

    With `is_cast`, the tensors have the dtypes of model 0. `fingerprint` is recorded in the metadata.
    """
    model_format, block_bytes = get_model_format(spec), 4 * BLOCK_ELEMENTS
    if model_format.is_payload_saved:
        yield from (payload[start : start + block_bytes] for start in range(0, len(payload), block_bytes))
        return
    layout, constants = PayloadLayout(spec, "float32"), model_format.map_constants()
    ranges = {item[0]: item for item in layout.ranges}
    ranges |= {name: ranges[item.target] for name, item in model_format.aliases.items() if item.is_stored}
    entries = {name: (constant.dtype, constant.shape) for name, constant in constants.items()}
    for name, (target, shape, _, _) in ranges.items():
        entries[name] = model_format.dtypes.get(target, model_format.dtype) if is_cast else "float32", shape
    # With the widest dtypes first, each tensor is aligned to its element size.
    names = sorted(entries, key=lambda name: (-FILE_DTYPES[entries[name][0]][1], name))
    metadata = {name: item.target for name, item in model_format.aliases.items() if not item.is_stored}
    metadata |= {"format": "pt"} | ({FINGERPRINT_KEY: fingerprint} if fingerprint else {})
    header, offset = dict[str, object](__metadata__=metadata), 0
    for name in names:
        (code, element_bytes), shape = FILE_DTYPES[entries[name][0]], entries[name][1]
        offsets = offset, (offset := offset + math.prod(shape) * element_bytes)
        header[name] = {"dtype": code, "shape": shape, "data_offsets": offsets}
    yield encode_header(header)
    for name in names:
        if name in constants:
            yield decompress_constant(constants[name]).reshape(-1).view(np.uint8).data
            continue
        target, _, first, end = ranges[name]
        start_offset, end_offset = (len(layout.header) + 4 * index for index in (first, end))
        for start in range(start_offset, end_offset, block_bytes):
            values = np.frombuffer(payload[start : min(start + block_bytes, end_offset)], "<f4")
            yield decode_values(values, target, model_format, entries[name][0]).view(np.uint8).data
