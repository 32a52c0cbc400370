"""The protocol between an aggregator and its workers. An `offset` is a position in their shared memory."""

import asyncio
from typing import Any, TypeAlias

from fedvault.formats.blobs import Blob, BlobHeader
from fedvault.formats.config import Endpoint
from fedvault.formats.encoding import Struct, decode_typed, encode
from fedvault.formats.requests import StoreShard
from fedvault.formats.spec import AdapterSpec

LENGTH_BYTES = 4


class Setup(Struct, frozen=True):
    """The first message. The worker owns the sums of elements [first_element, end_element)."""

    consortium_id: bytes
    spec: AdapterSpec
    key_seed: bytes
    first_element: int
    end_element: int
    slots_start: int
    slots_end: int


class EncryptedBlob(Struct, frozen=True):
    """With `relay`, that aggregator forwards the reads to `holders`."""

    blob: Blob
    holders: tuple[Endpoint | None, ...]
    content_key: bytes
    relay: Endpoint | None = None


class Read(Struct, frozen=True, tag=True):
    """Decrypt the stripes into the payload at `offset`."""

    source: EncryptedBlob
    stripes: tuple[int, int]
    offset: int


class Accumulate(Struct, frozen=True, tag=True):
    """Add the update once for each of `multipliers`. Result: its Measurement."""

    parent_offset: int
    offset: int
    multipliers: tuple[float, ...]


class ResetSums(Struct, frozen=True, tag=True):
    pass


class FinalizeMean(Struct, frozen=True, tag=True):
    parent_offset: int
    divisor: float
    offset: int


class TrimmedMean(Struct, frozen=True, tag=True):
    """Read the stripes of all `sources` again, and write their elements of the model at `offset`."""

    sources: tuple[EncryptedBlob, ...]
    stripes: tuple[int, int]
    offset: int


class Encode(Struct, frozen=True, tag=True):
    """Write the stripes into the consecutive shards at `shards_offset`. Result: their part of the table."""

    header: BlobHeader
    content_key: bytes
    stripes: tuple[int, int]
    offset: int
    shards_offset: int


class Store(Struct, frozen=True, tag=True):
    """Result: the Receipt."""

    endpoint: Endpoint
    request: StoreShard
    offset: int
    length: int


class Connect(Struct, frozen=True, tag=True):
    endpoints: tuple[Endpoint, ...]


class Cancel(Struct, frozen=True, tag=True):
    """End the command with the same call id early. That command still gets its one Response."""


Command: TypeAlias = (
    Read | Accumulate | ResetSums | FinalizeMean | TrimmedMean | Encode | Store | Connect | Cancel
)


class WorkerResponse(Struct, frozen=True):
    """`result` is encoded, or the message of the error with `error_code`."""

    call_id: int
    result: bytes
    error_code: str | None = None


def write_message(writer: asyncio.StreamWriter, value: object) -> None:
    data = encode(value)
    writer.write(len(data).to_bytes(LENGTH_BYTES) + data)


async def read_message(reader: asyncio.StreamReader, value_type: Any) -> Any:
    """Raises asyncio.IncompleteReadError or ConnectionError once the other process has ended."""
    length = int.from_bytes(await reader.readexactly(LENGTH_BYTES))
    return decode_typed(await reader.readexactly(length), value_type)


INVALID_BLOB_CODE = "invalid_blob"
