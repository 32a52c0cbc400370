"""The tensors that keep model 0's value, which the spec has: integers, booleans and infinite values."""

import zlib

import numpy as np
from blake3 import blake3
from msgspec.structs import replace

from fedvault.adapters.payload import Array, get_dtype
from fedvault.adapters.sources import TensorSource, iterate_blocks
from fedvault.errors import InvalidInputError
from fedvault.formats.model_formats import Constant, get_model_format, replace_model_format
from fedvault.formats.spec import AdapterSpec


def compress_constant(source: TensorSource) -> bytes:
    stream = zlib.compressobj(9)
    return b"".join([*(stream.compress(item.tobytes()) for item in iterate_blocks(source)), stream.flush()])


def decompress_constant(constant: Constant) -> Array:
    """Return a read-only array; raise InvalidInputError if `data` is not a tensor of that size."""
    try:
        data = zlib.decompressobj().decompress(constant.data, constant.byte_count + 1)
        if len(data) != constant.byte_count:
            raise ValueError(f"expected {constant.byte_count} bytes")
        return np.frombuffer(data, get_dtype(constant.dtype)).reshape(constant.shape)
    except (zlib.error, ValueError) as error:
        raise InvalidInputError(
            f"the spec's constant {list(constant.names)} is malformed: {error}"
        ) from error


def digest_constants(spec: AdapterSpec) -> AdapterSpec:
    """Return `spec` with a hash for each constant's data, to compare: zlib's output depends on its build."""
    model_format = get_model_format(spec)
    constants = tuple(
        replace(item, data=blake3(decompress_constant(item).tobytes()).digest())
        for item in model_format.constants
    )
    return replace_model_format(spec, replace(model_format, constants=constants))
