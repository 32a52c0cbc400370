"""Encoding, decoding and rebuilding of a range of a blob's stripes, in the caller's buffers.

`shards[i]` holds shard i's chunks for exactly `stripes`. `payload` and `payload_out` hold the whole blob,
and only the part that belongs to `stripes` is accessed, so disjoint ranges can run in parallel. Each stripe
passes through all steps while it is in the CPU cache.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from fedvault.formats.blobs import BlobHeader
from fedvault.formats.encoding import Buffer, Tag, encode
from fedvault.shards.errors import InvalidBlobError, describe_blob
from fedvault.shards.galois import compute_coding_matrix
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import VerifiedShard, VerifiedTable, hash_chunk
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

    def decrypt_stripe(self, stripe: int, chunks: Mapping[int, memoryview]) -> None:
        data_shards = self._header.code.data_shards
        for index in range(data_shards):
            self._decrypt_chunk(stripe * data_shards + index, chunks[index])

    def _decrypt_chunk(self, chunk_number: int, chunk: memoryview) -> None:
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


def _derive_chunks(
    geometry: Geometry, stripes: range, shards: Mapping[int, memoryview], shard_count: int
) -> Iterator[tuple[int, dict[int, memoryview], dict[int, memoryview]]]:
    """Yield each stripe, its source chunks, and the other chunks below `shard_count` in reused buffers."""
    _check_buffers(geometry, stripes, shards.items())
    sources = _select_sources(geometry, shards)
    targets = tuple(index for index in range(shard_count) if index not in sources)
    matrix = compute_coding_matrix(sources, targets)
    derived = {index: memoryview(bytearray(geometry.chunk_bytes)) for index in targets}
    for position, stripe in enumerate(stripes):
        chunks = {index: geometry.get_chunk(shards[index], position) for index in sources}
        multiply_chunks(matrix, list(chunks.values()), list(derived.values()))
        yield stripe, chunks, derived


def _matches_table(
    geometry: Geometry, table: VerifiedTable, stripe: int, chunks: Mapping[int, memoryview]
) -> bool:
    return all(
        hash_chunk(chunk) == geometry.get_chunk_hash(table.hashes, stripe, index)
        for index, chunk in chunks.items()
    )


def _unpack_shards(shards: Sequence[VerifiedShard]) -> tuple[VerifiedTable, range, dict[int, memoryview]]:
    table, stripes = shards[0].table, shards[0].stripes
    if any((shard.table.blob, shard.stripes) != (table.blob, stripes) for shard in shards):
        raise AssertionError(f"not all shards are stripes={stripes} of {describe_blob(table.blob.header)}")
    return table, stripes, {shard.index: shard.data for shard in shards}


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


def decode_unverified_stripes(
    consortium_id: bytes,
    header: BlobHeader,
    content_key: bytes,
    stripes: range,
    shards: Mapping[int, memoryview],
    payload_out: bytearray | memoryview,
) -> None:
    """Decrypt `stripes` into `payload_out`, from at least `data_shards` shards.

    Raises InvalidBlobError, of which a holder may be the cause; `payload_out` then holds arbitrary bytes.
    """
    geometry, cipher = Geometry(header), _ChunkCipher(consortium_id, header, content_key, payload_out)
    for stripe, chunks, derived in _derive_chunks(geometry, stripes, shards, geometry.data_shards):
        cipher.decrypt_stripe(stripe, chunks | derived)


def decode_stripes(
    content_key: bytes, shards: Sequence[VerifiedShard], payload_out: bytearray | memoryview
) -> None:
    """Like `decode_unverified_stripes`, but an InvalidBlobError is the sender's fault.

    An update's other chunks are encoded again and compared with the table, so the outcome is the same for
    every choice of shards. A model needs no such check, because a correct aggregator has attested its root.
    """
    table, stripes, buffers = _unpack_shards(shards)
    consortium_id, header = table.consortium_id, table.blob.header
    if header.is_model:
        decode_unverified_stripes(consortium_id, header, content_key, stripes, buffers, payload_out)
        return
    geometry, cipher = Geometry(header), _ChunkCipher(consortium_id, header, content_key, payload_out)
    for stripe, chunks, derived in _derive_chunks(geometry, stripes, buffers, geometry.shard_count):
        if not _matches_table(geometry, table, stripe, derived):
            raise _create_invalid_blob_error(header)
        cipher.decrypt_stripe(stripe, chunks | derived)


def try_rebuild_stripes(
    table: VerifiedTable, stripes: range, shards: Mapping[int, memoryview], outputs: Mapping[int, memoryview]
) -> bool:
    """Fill `outputs`, by shard index, from at least `data_shards` shards. Needs no key.

    Return whether they match `table`. After False, a source is wrong or the blob is invalid.
    """
    geometry = Geometry(table.blob.header)
    _check_buffers(geometry, stripes, (*shards.items(), *outputs.items()))
    sources = _select_sources(geometry, shards)
    matrix = compute_coding_matrix(sources, tuple(outputs))
    for position, stripe in enumerate(stripes):
        derived = {index: geometry.get_chunk(output, position) for index, output in outputs.items()}
        chunks = [geometry.get_chunk(shards[index], position) for index in sources]
        multiply_chunks(matrix, chunks, list(derived.values()))
        if not _matches_table(geometry, table, stripe, derived):
            return False
    return True


def rebuild_stripes(shards: Sequence[VerifiedShard], outputs: Mapping[int, memoryview]) -> None:
    """Like `try_rebuild_stripes`, but a mismatch is the sender's fault, and raises InvalidBlobError."""
    table, stripes, buffers = _unpack_shards(shards)
    if not try_rebuild_stripes(table, stripes, buffers, outputs):
        raise _create_invalid_blob_error(table.blob.header)
