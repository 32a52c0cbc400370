"""The tensors that keep model 0's value, which the spec has: integers, booleans and infinite values."""

import zlib

import numpy as np

from fedvault.adapters.payload import Array, get_dtype
from fedvault.adapters.sources import TensorSource, iterate_blocks
from fedvault.errors import InvalidInputError
from fedvault.formats.model_formats import Constant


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
