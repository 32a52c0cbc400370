"""The fingerprint of a payload: a hash of its shape and of the hash of each slice."""

from collections.abc import Iterable

import msgspec
from blake3 import blake3

from fedvault.errors import InvalidInputError
from fedvault.formats.blobs import PayloadShape, get_parts
from fedvault.formats.encoding import Buffer, Tag
from fedvault.formats.spec import ELEMENT_BYTES, HEADER_LENGTH_BYTES


class _TensorEntry(msgspec.Struct):
    dtype: str


def read_payload_shape(payload: Buffer, length: int | None = None) -> PayloadShape:
    """Return the shape that the payload's header states; raise InvalidInputError if it is no payload.

    With the payload's `length`, its header suffices.
    """
    view = memoryview(payload)
    header_bytes = HEADER_LENGTH_BYTES + int.from_bytes(view[:HEADER_LENGTH_BYTES], "little")
    if header_bytes > len(view):
        raise InvalidInputError(f"not a payload: {len(view)} bytes are too few for its safetensors header")
    try:
        entries = msgspec.json.decode(view[HEADER_LENGTH_BYTES:header_bytes], type=dict[str, _TensorEntry])
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidInputError(f"not a payload: {error}") from error
    dtypes = {entry.dtype for entry in entries.values()} or {"F32"}
    if len(dtypes) != 1 or not dtypes <= ELEMENT_BYTES.keys():
        raise InvalidInputError(f"not a payload: expected one dtype among {', '.join(ELEMENT_BYTES)}")
    element_bytes = ELEMENT_BYTES[dtypes.pop()]
    element_count, remainder = divmod((length or len(view)) - header_bytes, element_bytes)
    if remainder:
        raise InvalidInputError("not a payload: its last element is truncated")
    return PayloadShape(header_bytes, element_count, element_bytes)


def hash_slice(parts: Iterable[Buffer]) -> bytes:
    hasher = blake3()
    for part in parts:
        hasher.update(part)
    return hasher.digest()


def hash_slices(shape: PayloadShape, payload: Buffer) -> list[bytes]:
    return [hash_slice(get_parts(payload, shape.locate_slice(index))) for index in range(shape.slice_count)]


def combine_slice_hashes(shape: PayloadShape, slice_hashes: Iterable[bytes]) -> bytes:
    sizes = (value.to_bytes(8, "little") for value in msgspec.structs.astuple(shape))
    return blake3(b"".join((Tag.FINGERPRINT.value, *sizes, *slice_hashes))).digest()


def compute_fingerprint(payload: Buffer, size: int | PayloadShape | None = None) -> bytes:
    """`size` is that of the blob's header; by default the shape that the payload's own header states.

    A version 1 blob has only a length, and its fingerprint is the BLAKE3 of the whole payload.
    """
    if isinstance(size, int):
        return blake3(payload).digest()
    shape = size or read_payload_shape(payload)
    if len(payload) != shape.length:
        raise InvalidInputError(f"the payload has {len(payload)} bytes, expected {shape.length}")
    return combine_slice_hashes(shape, hash_slices(shape, payload))
