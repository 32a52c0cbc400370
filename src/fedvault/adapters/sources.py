"""Tensors as a member supplies them: ranges of a safetensors file, numpy arrays or torch tensors.

The safetensors library cannot read into a given buffer, so this module parses the header itself. It applies
the library's validation rules and reads each tensor directly into the payload.
"""

import math
import os
import sys
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Protocol

import msgspec
import numpy as np

from fedvault.adapters.payload import Array, get_dtype
from fedvault.errors import InvalidInputError
from fedvault.formats.encoding import Unsigned
from fedvault.formats.spec import HEADER_LENGTH_BYTES, SAFETENSORS_DTYPES

MAX_HEADER_BYTES = 16 << 20
MAX_DIMENSIONS = 8

_GIT_LFS_PREFIX = b"version https://git-lfs"
_DTYPE_NAMES_BY_CODE = {code: name for name, code in SAFETENSORS_DTYPES.items()}


class TensorSource(Protocol):
    @property
    def shape(self) -> tuple[int, ...]: ...

    @property
    def dtype(self) -> np.dtype[Any]: ...

    def copy_to(self, target: Array) -> None:
        """Copy the values to `target`, a contiguous array of the same shape and dtype."""


def _create_dtype_error(key: str, dtype: object) -> InvalidInputError:
    expected = ", ".join(SAFETENSORS_DTYPES)
    return InvalidInputError(f"tensor {key} has dtype {dtype}, expected one of {expected}")


@dataclass(slots=True)
class _FileTensor:
    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    descriptor: int
    offset: int

    def copy_to(self, target: Array) -> None:
        remaining = target.reshape(-1).view(np.uint8).data
        offset = self.offset
        while remaining:
            count = os.preadv(self.descriptor, [remaining], offset)
            if count == 0:
                raise InvalidInputError("the file was truncated while it was read")
            remaining = remaining[count:]
            offset += count


class HeaderEntry(msgspec.Struct):
    dtype: str
    shape: tuple[Unsigned, ...]
    data_offsets: tuple[Unsigned, Unsigned]


def read_header(descriptor: int, file_size: int) -> tuple[dict[str, HeaderEntry], int]:
    """Return the header's tensor entries and the file offset of the tensor data."""
    prefix = os.pread(descriptor, len(_GIT_LFS_PREFIX), 0)
    if prefix == _GIT_LFS_PREFIX:
        raise InvalidInputError("this is a Git LFS pointer, expected a safetensors file. Run `git lfs pull`")
    if prefix.startswith(b"PK\x03\x04"):
        raise InvalidInputError(
            "this is a zip or torch.save (pickle) file, expected a safetensors file. "
            "Save with save_pretrained(directory, safe_serialization=True)"
        )
    header_length = int.from_bytes(prefix[:HEADER_LENGTH_BYTES], "little")
    data_offset = HEADER_LENGTH_BYTES + header_length
    if header_length > MAX_HEADER_BYTES:
        raise InvalidInputError(
            f"not a safetensors file: header length is {header_length}, expected at most {MAX_HEADER_BYTES}"
        )
    if data_offset > file_size:
        raise InvalidInputError(
            f"the file is empty or truncated: it has {file_size} bytes, expected at least {data_offset}"
        )
    try:
        text = os.pread(descriptor, header_length, HEADER_LENGTH_BYTES)
        fields = msgspec.json.decode(text, type=dict[str, msgspec.Raw])
        fields.pop("__metadata__", None)
        decoder = msgspec.json.Decoder(HeaderEntry)
        return {key: decoder.decode(value) for key, value in fields.items()}, data_offset
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidInputError(f"invalid safetensors header: {error}") from error


def _index_file(descriptor: int, file_size: int) -> dict[str, TensorSource]:
    entries, data_offset = read_header(descriptor, file_size)
    tensors: dict[str, TensorSource] = {}
    start = 0
    for key, entry in sorted(entries.items(), key=lambda item: item[1].data_offsets):
        if entry.dtype not in _DTYPE_NAMES_BY_CODE:
            raise _create_dtype_error(key, entry.dtype)
        dtype = get_dtype(_DTYPE_NAMES_BY_CODE[entry.dtype])
        if len(entry.shape) > MAX_DIMENSIONS:
            raise InvalidInputError(
                f"tensor {key} has {len(entry.shape)} dimensions, expected at most {MAX_DIMENSIONS}"
            )
        end = start + math.prod(entry.shape) * dtype.itemsize
        if entry.data_offsets != (start, end):
            raise InvalidInputError(
                f"invalid safetensors header: tensor {key} has data_offsets {list(entry.data_offsets)}, "
                f"expected {[start, end]}"
            )
        tensors[key] = _FileTensor(entry.shape, dtype, descriptor, data_offset + start)
        start = end
    if file_size != data_offset + start:
        problem = "is truncated" if file_size < data_offset + start else "has trailing data"
        raise InvalidInputError(
            f"the file {problem}: it has {file_size} bytes, expected {data_offset + start}"
        )
    return tensors


@contextmanager
def open_tensor_file(path: Path) -> Iterator[dict[str, TensorSource]]:
    """Yield a safetensors file's tensors; raise InvalidInputError if it is invalid or changes meanwhile."""
    with path.open("rb", buffering=0) as file:
        before = os.fstat(file.fileno())
        yield _index_file(file.fileno(), before.st_size)
        after = os.fstat(file.fileno())
        if (after.st_size, after.st_mtime_ns) != (before.st_size, before.st_mtime_ns):
            raise InvalidInputError("the file changed while it was read. Wait until saving has finished")


@dataclass(slots=True)
class _ArrayTensor:
    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    array: Array

    def copy_to(self, target: Array) -> None:
        target[...] = self.array


def convert_tensor(key: str, value: Any) -> Array:
    """Return a numpy array or torch tensor as a numpy array, which shares memory with a tensor on the CPU."""
    if isinstance(value, np.ndarray | np.generic):
        return np.asarray(value)
    # A caller that holds a torch tensor has imported torch.
    torch = sys.modules.get("torch")
    if torch is None or not isinstance(value, torch.Tensor):
        raise InvalidInputError(
            f"tensor {key} has type {type(value).__name__}, expected a numpy array or a torch tensor"
        )
    try:
        if value.dtype == torch.bfloat16:
            return np.asarray(value.detach().view(torch.int16).numpy(force=True)).view(get_dtype("bfloat16"))
        return np.asarray(value.numpy(force=True))
    except (TypeError, RuntimeError) as error:
        raise InvalidInputError(
            f"tensor {key} cannot be read, expected a dense, gathered floating-point tensor: {error}"
        ) from error


def wrap_tensors(tensors: Mapping[str, Any]) -> dict[str, TensorSource]:
    """Return a source for each numpy array or torch tensor in `tensors`."""
    sources: dict[str, TensorSource] = {}
    for key, value in tensors.items():
        if not isinstance(key, str):
            raise InvalidInputError(f"the tensor name {key!r} has type {type(key).__name__}, expected str")
        array = convert_tensor(key, value)
        dtype = array.dtype if array.dtype.isnative else array.dtype.newbyteorder()
        if dtype.name not in SAFETENSORS_DTYPES:
            raise _create_dtype_error(key, dtype)
        sources[key] = _ArrayTensor(array.shape, dtype, array)
    return sources
