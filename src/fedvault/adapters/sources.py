"""Tensors as a member supplies them: ranges of a safetensors file, numpy arrays or torch tensors.

The safetensors library cannot read into a given buffer, so this module parses the header itself. It applies
the library's validation rules and reads any range of a tensor directly into its target.
"""

import math
import os
import sys
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple, Protocol

import msgspec
import numpy as np

from fedvault.adapters.payload import Array, PayloadFile, get_dtype
from fedvault.errors import InvalidInputError
from fedvault.formats.encoding import Unsigned
from fedvault.formats.model_formats import FILE_DTYPES, MAX_DIMENSIONS
from fedvault.formats.spec import HEADER_LENGTH_BYTES, SAFETENSORS_DTYPES

MAX_HEADER_BYTES = 16 << 20
BLOCK_ELEMENTS = 2**20

_GIT_LFS_PREFIX = b"version https://git-lfs"
_DTYPE_NAMES_BY_CODE = {code: name for name, (code, _) in FILE_DTYPES.items()}


class TensorSource(Protocol):
    @property
    def shape(self) -> tuple[int, ...]: ...

    @property
    def dtype(self) -> np.dtype[Any]: ...

    @property
    def location(self) -> object:
        """The prefix of an error about the values."""

    def read_elements(self, start: int, target: Array) -> None:
        """Fill `target`, a flat array of the same dtype, with the row-major elements from `start` on."""


def create_dtype_error(key: str, dtype: object) -> InvalidInputError:
    expected = ", ".join(SAFETENSORS_DTYPES)
    return InvalidInputError(f"tensor {key} has dtype {dtype}, expected one of {expected}")


def _read_block(source: TensorSource, start: int, max_count: int) -> Array:
    block = np.empty(min(math.prod(source.shape) - start, max_count), source.dtype)
    source.read_elements(start, block)
    return block


def iterate_blocks(source: TensorSource) -> Iterator[Array]:
    """Yield the flat elements of `source` in new arrays of at most BLOCK_ELEMENTS."""
    starts = range(0, math.prod(source.shape), BLOCK_ELEMENTS)
    return (_read_block(source, start, BLOCK_ELEMENTS) for start in starts)


def are_sources_equal(left: TensorSource, right: TensorSource) -> bool:
    """Compare the shapes and values, in any dtypes. Most tensors differ within their first elements."""
    return (
        left.shape == right.shape
        and np.array_equal(_read_block(left, 0, 64), _read_block(right, 0, 64))
        and all(map(np.array_equal, iterate_blocks(left), iterate_blocks(right)))
    )


@dataclass(slots=True)
class _FileTensor:
    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    location: Path
    file: PayloadFile
    offset: int

    def read_elements(self, start: int, target: Array) -> None:
        self.file.read_into(self.offset + start * self.dtype.itemsize, target.view(np.uint8).data)


class HeaderEntry(msgspec.Struct):
    dtype: str
    shape: tuple[Unsigned, ...]
    data_offsets: tuple[Unsigned, Unsigned]


class Header(NamedTuple):
    """A safetensors header, and the file offset of the tensor data."""

    entries: dict[str, HeaderEntry]
    metadata: dict[str, Any]
    data_offset: int


def read_header(descriptor: int, file_size: int) -> Header:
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
        metadata = msgspec.json.decode(fields.pop("__metadata__", b"null"))
        decoder = msgspec.json.Decoder(HeaderEntry)
        entries = {key: decoder.decode(value) for key, value in fields.items()}
        return Header(entries, metadata if isinstance(metadata, dict) else {}, data_offset)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidInputError(f"invalid safetensors header: {error}") from error


def open_tensor_file(path: Path) -> tuple[dict[str, TensorSource], dict[str, Any]]:
    """Return a safetensors file's tensors and metadata; raise InvalidInputError if it is invalid."""
    file_size = len(file := PayloadFile(path))
    entries, metadata, data_offset = read_header(file.descriptor, file_size)
    tensors: dict[str, TensorSource] = {}
    start = 0
    for key, entry in sorted(entries.items(), key=lambda item: item[1].data_offsets):
        if entry.dtype not in _DTYPE_NAMES_BY_CODE:
            raise create_dtype_error(key, entry.dtype)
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
        tensors[key] = _FileTensor(entry.shape, dtype, path, file, data_offset + start)
        start = end
    if file_size != data_offset + start:
        problem = "is truncated" if file_size < data_offset + start else "has trailing data"
        raise InvalidInputError(
            f"the file {problem}: it has {file_size} bytes, expected {data_offset + start}"
        )
    return tensors, metadata


@dataclass(slots=True)
class _ArrayTensor:
    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    array: Array
    location: str = "adapter"

    def read_elements(self, start: int, target: Array) -> None:
        _copy_elements(self.array, start, target)


def _copy_elements(array: Array, start: int, target: Array) -> None:
    """Copy whole rows where possible: `reshape` would copy all of a strided array, and `flat` is slow."""
    if array.ndim < 2 or array.flags.c_contiguous:
        target[...] = array.reshape(-1)[start : start + len(target)]
        return
    while len(target):
        row, column = divmod(start, array[0].size)
        if column == 0 and (row_count := len(target) // array[0].size):
            rows = array[row : row + row_count]
            target[: (count := rows.size)].reshape(rows.shape)[...] = rows
        else:
            _copy_elements(array[row], column, target[: (count := min(array[0].size - column, len(target)))])
        start, target = start + count, target[count:]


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
            f"tensor {key} cannot be read, expected a dense, gathered tensor: {error}"
        ) from error


def wrap_tensors(tensors: Mapping[str, Any]) -> dict[str, TensorSource]:
    """Return a source for each numpy array or torch tensor in `tensors`."""
    sources: dict[str, TensorSource] = {}
    for key, value in tensors.items():
        if not isinstance(key, str):
            raise InvalidInputError(f"the tensor name {key!r} has type {type(key).__name__}, expected str")
        array = convert_tensor(key, value)
        dtype = array.dtype if array.dtype.isnative else array.dtype.newbyteorder()
        if dtype.name not in FILE_DTYPES:
            raise create_dtype_error(key, dtype)
        sources[key] = _ArrayTensor(array.shape, dtype, array)
    return sources
