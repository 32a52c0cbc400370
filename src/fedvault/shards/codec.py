"""Encoding, decoding and rebuilding of a range of a blob's stripes, in the caller's buffers.

`shards[i]` holds shard i's chunks for exactly `stripes`. `payload` and `payload_out` hold the whole blob,
and only the part that belongs to `stripes` is accessed, so disjoint ranges can run in parallel. Each stripe
passes through all steps while it is in the CPU cache.
"""

from collections.abc import Iterable, Mapping, Sequence

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from fedvault.formats.blobs import BlobHeader
from fedvault.formats.encoding import Buffer, Tag, encode
from fedvault.shards.errors import InvalidBlobError, describe_blob
from fedvault.shards.galois import compute_coding_matrix
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import hash_chunk
from fedvault.shards.multiply import multiply_chunks

NONCE_BYTES = 12


def _create_invalid_blob_error(header: BlobHeader) -> InvalidBlobError:
    # One message for every cause: which check fails first depends on the shards and stripes that were read.
    return InvalidBlobError(f"the shards of {describe_blob(header)} are not a valid encoding of a payload")


class _ChunkCipher:
    """AES-256-GCM between data chunk number n, which is also the nonce, and its part of `payload`."""

    def __init__(self, consortium_id: bytes, header: BlobHeader, content_key: bytes, payload: Buffer) -> None:
        self._header = header
        self._cipher = AESGCM(content_key)
        self._associated_data = Tag.CHUNK.value + encode((consortium_id, header))
        self._plaintext_bytes = Geometry(header).plaintext_chunk_bytes
        self._payload = memoryview(payload).cast("B")
        if len(self._payload) != header.length:
            raise AssertionError(f"payload has {len(self._payload)} bytes, expected {header.length}")

    def _get_plaintext(self, chunk_number: int) -> memoryview:
        offset = chunk_number * self._plaintext_bytes
        return self._payload[offset : offset + self._plaintext_bytes]

    def encrypt_chunk(self, chunk_number: int, chunk: memoryview) -> None:
        plaintext: Buffer = self._get_plaintext(chunk_number)
        if len(plaintext) < self._plaintext_bytes:
            plaintext = bytes(plaintext).ljust(self._plaintext_bytes, b"\0")
        self._cipher.encrypt_into(chunk_number.to_bytes(NONCE_BYTES), plaintext, self._associated_data, chunk)

    def decrypt_chunk(self, chunk_number: int, chunk: memoryview) -> None:
        nonce = chunk_number.to_bytes(NONCE_BYTES)
        output = self._get_plaintext(chunk_number)
        try:
            if len(output) == self._plaintext_bytes:
                self._cipher.decrypt_into(nonce, chunk, self._associated_data, output)
                return
            padded = self._cipher.decrypt(nonce, chunk, self._associated_data)
        except InvalidTag:
            raise _create_invalid_blob_error(self._header) from None
        if padded[len(output) :] != bytes(len(padded) - len(output)):
            raise _create_invalid_blob_error(self._header)
        output[:] = padded[: len(output)]


def _check_buffers(geometry: Geometry, stripes: range, shards: Iterable[tuple[int, memoryview]]) -> None:
    if not geometry.is_valid_range(stripes):
        raise AssertionError(f"stripes={stripes} is outside stripe_count={geometry.stripe_count}")
    expected_bytes = len(stripes) * geometry.chunk_bytes
    for index, shard in shards:
        if not 0 <= index < geometry.shard_count or len(shard) != expected_bytes:
            raise AssertionError(f"shard {index} has {len(shard)} bytes, expected {expected_bytes}")


def _select_sources(geometry: Geometry, shards: Mapping[int, memoryview]) -> tuple[int, ...]:
    if len(shards) < geometry.data_shards:
        raise AssertionError(f"got {len(shards)} shards, expected at least {geometry.data_shards}")
    return tuple(sorted(shards)[: geometry.data_shards])


def _check_derived_chunks(
    header: BlobHeader, geometry: Geometry, table: Buffer, stripe: int, chunks: Mapping[int, memoryview]
) -> None:
    for index, chunk in chunks.items():
        if hash_chunk(chunk) != geometry.get_chunk_hash(table, stripe, index):
            raise _create_invalid_blob_error(header)


def encode_stripes(
    consortium_id: bytes,
    header: BlobHeader,
    content_key: bytes,
    payload: Buffer,
    stripes: range,
    shards: Sequence[memoryview],
) -> bytes:
    """Fill all `shards`, and return the part of the hash table that belongs to `stripes`."""
    geometry = Geometry(header)
    _check_buffers(geometry, stripes, enumerate(shards))
    data_shards = geometry.data_shards
    matrix = compute_coding_matrix(tuple(range(data_shards)), tuple(range(data_shards, geometry.shard_count)))
    cipher = _ChunkCipher(consortium_id, header, content_key, payload)
    hashes = []
    for position, stripe in enumerate(stripes):
        chunks = [geometry.get_chunk(shard, position) for shard in shards]
        for index in range(data_shards):
            cipher.encrypt_chunk(stripe * data_shards + index, chunks[index])
            hashes.append(hash_chunk(chunks[index]))
        multiply_chunks(matrix, chunks[:data_shards], chunks[data_shards:])
        hashes.extend(hash_chunk(chunk) for chunk in chunks[data_shards:])
    return b"".join(hashes)


def decode_stripes(
    consortium_id: bytes,
    header: BlobHeader,
    content_key: bytes,
    table: Buffer,
    stripes: range,
    shards: Mapping[int, memoryview],
    payload_out: bytearray | memoryview,
    *,
    check_consistency: bool,
) -> None:
    """Decrypt `stripes` into `payload_out`, from at least `data_shards` shards that passed `verify_chunks`.

    With `check_consistency`, the other chunks are encoded again and compared with `table`, so the outcome is
    the same for every choice of shards. Raises InvalidBlobError; `payload_out` then holds arbitrary bytes.
    """
    geometry = Geometry(header)
    _check_buffers(geometry, stripes, shards.items())
    sources = _select_sources(geometry, shards)
    required_count = geometry.shard_count if check_consistency else geometry.data_shards
    targets = tuple(index for index in range(required_count) if index not in sources)
    matrix = compute_coding_matrix(sources, targets)
    derived = {index: memoryview(bytearray(geometry.chunk_bytes)) for index in targets}
    cipher = _ChunkCipher(consortium_id, header, content_key, payload_out)
    for position, stripe in enumerate(stripes):
        chunks = {index: geometry.get_chunk(shards[index], position) for index in sources}
        multiply_chunks(matrix, list(chunks.values()), list(derived.values()))
        if check_consistency:
            _check_derived_chunks(header, geometry, table, stripe, derived)
        chunks.update(derived)
        for index in range(geometry.data_shards):
            cipher.decrypt_chunk(stripe * geometry.data_shards + index, chunks[index])


def rebuild_stripes(
    header: BlobHeader,
    table: Buffer,
    stripes: range,
    shards: Mapping[int, memoryview],
    outputs: Mapping[int, memoryview],
) -> None:
    """Fill `outputs`, by shard index, from at least `data_shards` shards that passed `verify_chunks`.

    Needs no key. Raises InvalidBlobError if a rebuilt chunk does not match `table`. So `outputs` are right
    even with unverified `shards`, but the error then does not prove that the blob is invalid.
    """
    geometry = Geometry(header)
    _check_buffers(geometry, stripes, (*shards.items(), *outputs.items()))
    sources = _select_sources(geometry, shards)
    matrix = compute_coding_matrix(sources, tuple(outputs))
    for position, stripe in enumerate(stripes):
        derived = {index: geometry.get_chunk(output, position) for index, output in outputs.items()}
        chunks = [geometry.get_chunk(shards[index], position) for index in sources]
        multiply_chunks(matrix, chunks, list(derived.values()))
        _check_derived_chunks(header, geometry, table, stripe, derived)
