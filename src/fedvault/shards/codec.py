"""Encoding, decoding and rebuilding of a range of a blob's stripes, in the caller's buffers.

`shards[i]` holds shard i's chunks for exactly `stripes`, so disjoint ranges can run in parallel. Each stripe
passes through all steps while it is in the CPU cache.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence

from fedvault.formats.blobs import get_parts
from fedvault.formats.encoding import Buffer
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.errors import create_invalid_blob_error, describe_blob
from fedvault.shards.galois import compute_coding_matrix
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import VerifiedShard, VerifiedTable, hash_chunk
from fedvault.shards.multiply import multiply_chunks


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


def encode_stripe(
    cipher: BlobCipher,
    stripe: int,
    parts: Sequence[memoryview],
    slice_hash: bytes,
    chunks: Sequence[memoryview],
) -> bytes:
    """Fill all `chunks` from the slice in `parts`, and return the stripe's row of the hash table."""
    data_shards, sealed_hash = cipher.geometry.data_shards, cipher.seal_hash(stripe, slice_hash)
    matrix = compute_coding_matrix(tuple(range(data_shards)), tuple(range(data_shards, len(chunks))))
    cipher.encrypt_stripe(stripe, sealed_hash, parts, chunks[:data_shards])
    multiply_chunks(matrix, chunks[:data_shards], chunks[data_shards:])
    return b"".join((*map(hash_chunk, chunks), sealed_hash))


def encode_payload(
    cipher: BlobCipher, payload: Buffer, slice_hashes: Sequence[bytes], shards: Sequence[memoryview]
) -> bytes:
    """Fill all `shards`, and return the hash table."""
    geometry, rows = cipher.geometry, []
    _check_buffers(geometry, geometry.stripes, enumerate(shards))
    for stripe, slice_hash in zip(geometry.stripes, slice_hashes, strict=True):
        parts = get_parts(payload, geometry.locate_plaintext(stripe))
        chunks = [geometry.get_chunk(shard, stripe) for shard in shards]
        rows.append(encode_stripe(cipher, stripe, parts, slice_hash, chunks))
    return b"".join(rows)


def decode_stripes(
    cipher: BlobCipher, shards: Sequence[VerifiedShard], get_outputs: Callable[[int], Sequence[memoryview]]
) -> None:
    """Decrypt each stripe into the parts `get_outputs(stripe)`. An InvalidBlobError is the sender's fault.

    An update's other chunks are encoded again and compared with the table, so the outcome is the same for
    every choice of shards. A model needs no such check, because a correct aggregator has attested its root.
    """
    (table, stripes, buffers), geometry = _unpack_shards(shards), cipher.geometry
    is_model, data_indexes = cipher.header.is_model, range(geometry.data_shards)
    shard_count = geometry.data_shards if is_model else geometry.shard_count
    for stripe, chunks, derived in _derive_chunks(geometry, stripes, buffers, shard_count):
        if not is_model and not _matches_table(geometry, table, stripe, derived):
            raise create_invalid_blob_error(cipher.header)
        chunks |= derived
        cipher.decrypt_stripe(
            table.hashes, stripe, [chunks[index] for index in data_indexes], get_outputs(stripe)
        )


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
        raise create_invalid_blob_error(table.blob.header)
