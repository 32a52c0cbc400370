import ctypes
import itertools
import random
import subprocess
import sys

import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from fedvault.formats.blobs import MODEL_MEMBER, Blob, BlobHeader, Code, PayloadShape
from fedvault.formats.encoding import encode
from fedvault.shards import codec, multiply
from fedvault.shards.errors import InvalidBlobError, ShardHashError
from fedvault.shards.galois import compute_coding_matrix, get_generator_row
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import compute_shard_root, verify_shard, verify_table
from tests.support.memory_blobs import CONSORTIUM_ID, CONTENT_KEY, encode_blob

requires_isal = pytest.mark.skipif(multiply.load_isal() is None, reason="the pyeclib wheel lacks ISA-L")


# Blobs of version 1 and 2, with one stripe and with three.
small_sizes = pytest.mark.parametrize("size", [900, PayloadShape(64, 209, 4)], ids=["v1", "v2"])
large_sizes = pytest.mark.parametrize("size", [40_000, PayloadShape(128, 70_000, 2)], ids=["v1", "v2"])


@pytest.mark.parametrize("use_isal", [True, False])
def test_known_answer(use_isal, monkeypatch):
    if not use_isal:
        monkeypatch.setattr(multiply, "load_isal", lambda: None)
    blob = encode_blob(100_000, 10, 4)
    assert (blob.geometry.stripe_count, blob.geometry.chunk_bytes) == (3, 3392)
    assert get_generator_row(10, 10).hex() == "dd98ad9d5d963daa8ef4"
    assert (
        compute_shard_root(CONSORTIUM_ID, blob.header, blob.table).hex()
        == "099ad75f6fd27e2d20c4386673c6bd985fa8b0cebd68b1c7141e5b5d55b30639"
    )


def test_data_chunk_is_plain_aes_gcm():
    blob = encode_blob(100_000, 10, 4)
    associated_data = b"fedvault/1/chunk\0" + encode((CONSORTIUM_ID, blob.header))
    chunk = blob.shards[3][3392 : 2 * 3392]
    plaintext = AESGCM(CONTENT_KEY).decrypt(bytes(11) + bytes([13]), chunk, associated_data)
    assert plaintext == blob.payload[13 * 3376 : 14 * 3376]


@requires_isal
@pytest.mark.parametrize(("data_shards", "shard_count"), [(10, 14), (14, 27), (32, 64)])
def test_generator_equals_isal_cauchy_matrix(data_shards, shard_count):
    expected = ctypes.create_string_buffer(data_shards * shard_count)
    multiply.load_isal().gf_gen_cauchy1_matrix(expected, shard_count, data_shards)
    assert b"".join(get_generator_row(data_shards, index) for index in range(shard_count)) == expected.raw


@requires_isal
@pytest.mark.parametrize("seed", range(20))
def test_isal_equals_numpy(seed):
    generator = random.Random(seed)
    source_count, output_count = generator.randint(1, 32), generator.randint(1, 32)
    chunk_bytes = 64 * generator.randint(1, 9)
    matrix = tuple(generator.randbytes(source_count) for _ in range(output_count))
    sources = [memoryview(generator.randbytes(chunk_bytes + 1))[1:] for _ in range(source_count)]
    actual, expected = ([memoryview(bytearray(chunk_bytes)) for _ in matrix] for _ in range(2))
    multiply.multiply_chunks(matrix, sources, actual)
    multiply.multiply_with_numpy(matrix, sources, expected)
    assert actual == expected


def test_multiplication_refuses_short_and_read_only_outputs():
    matrix = compute_coding_matrix((0,), (1,))
    with pytest.raises(AssertionError):
        multiply.multiply_chunks(matrix, [memoryview(bytes(128))], [memoryview(bytearray(64))])
    with pytest.raises((BufferError, ValueError)):
        multiply.multiply_chunks(matrix, [memoryview(bytes(64))], [memoryview(bytes(64))])


@pytest.mark.parametrize(("data_shards", "parity_shards"), [(1, 1), (3, 6), (8, 4), (10, 4)])
@small_sizes
def test_every_subset_decodes_and_rebuilds(size, data_shards, parity_shards):
    blob = encode_blob(size, data_shards, parity_shards)
    all_indexes = range(data_shards + parity_shards)
    for indexes in itertools.combinations(all_indexes, data_shards):
        assert blob.decode(indexes) == blob.payload
        targets = [index for index in all_indexes if index not in indexes]
        assert blob.rebuild(indexes, targets) == {index: blob.shards[index] for index in targets}


@pytest.mark.parametrize(("data_shards", "parity_shards", "count"), [(14, 13, 1000), (32, 32, 50)])
def test_seeded_subsets_of_wide_codes_decode(data_shards, parity_shards, count):
    blob = encode_blob(3000, data_shards, parity_shards)
    generator = random.Random(1)
    for _ in range(count):
        assert blob.decode(generator.sample(range(data_shards + parity_shards), data_shards)) == blob.payload


@settings(max_examples=300)
@given(
    st.integers(1, 120_000)
    | st.builds(PayloadShape, st.integers(1, 5000), st.integers(0, 140_000), st.sampled_from([2, 4])),
    st.integers(1, 12),
    st.integers(1, 5),
    st.sampled_from(["member-03", MODEL_MEMBER]),
    st.randoms(),
)
def test_split_ranges_equal_the_whole(size, data_shards, parity_shards, member, generator):
    blob = encode_blob(size, data_shards, parity_shards, member=member)
    geometry, output = blob.geometry, bytearray(blob.header.length)
    boundary = generator.randint(0, geometry.stripe_count)
    for stripes in (range(boundary), range(boundary, geometry.stripe_count)):
        part = slice(stripes.start * geometry.chunk_bytes, stripes.stop * geometry.chunk_bytes)
        verified = [
            verify_shard(blob.verify_table(), index, stripes, data[part])
            for index, data in enumerate(blob.shards)
        ]
        blob.decode_into(
            generator.sample(verified, generator.randint(data_shards, geometry.shard_count)), output
        )
    assert output == blob.payload


@settings(max_examples=500)
@given(st.integers(1, 2**36), st.integers(1, 32), st.sampled_from([4096, 2**18, 2**22]))
def test_geometry_has_the_fewest_stripes_and_least_padding(length, data_shards, max_chunk_bytes):
    geometry = Geometry(BlobHeader(1, "a", length, Code(data_shards, 4, max_chunk_bytes)))
    chunk_count = geometry.stripe_count * data_shards
    assert geometry.chunk_bytes % 64 == 0 and geometry.chunk_bytes <= max_chunk_bytes
    assert chunk_count * (geometry.chunk_bytes - 80) < length <= chunk_count * (geometry.chunk_bytes - 16)
    assert (chunk_count - data_shards) * (max_chunk_bytes - 16) < length


@pytest.mark.parametrize("corrupt_index", range(6))
@large_sizes
def test_inconsistent_shards_give_one_error_for_every_subset(size, corrupt_index):
    blob = encode_blob(size)
    blob.shards[corrupt_index][5000] ^= 1
    blob.rehash()
    messages = set()
    for indexes in itertools.combinations(range(6), 4):
        with pytest.raises(InvalidBlobError) as caught:
            blob.decode(indexes)
        messages.add(str(caught.value))
        with pytest.raises(InvalidBlobError):
            blob.rebuild(indexes, [index for index in range(6) if index not in indexes])
    assert len(messages) == 1


@large_sizes
def test_unused_inconsistent_parity_passes_only_in_a_model(size):
    model, update = encode_blob(size, member=MODEL_MEMBER), encode_blob(size)
    for blob in (model, update):
        blob.shards[5][0] ^= 1
        blob.rehash()
    assert model.decode(range(4)) == model.payload
    with pytest.raises(InvalidBlobError):
        update.decode(range(6))


@pytest.mark.parametrize("change", [{"member": "member-04"}, {"round_id": 8}])
@large_sizes
def test_ciphertext_is_bound_to_its_header(size, change):
    blob = encode_blob(size)
    blob.header = replace(blob.header, **change)
    with pytest.raises(InvalidBlobError):
        blob.decode(range(4))


@large_sizes
def test_ciphertext_is_bound_to_its_consortium(size):
    with pytest.raises(InvalidBlobError):
        encode_blob(size).decode(range(4), consortium_id=bytes(32))


@large_sizes
def test_reordered_stripes_fail_decryption(size):
    blob = encode_blob(size)
    step = blob.geometry.chunk_bytes
    for shard in blob.shards:
        shard[: 2 * step] = bytes(shard[step : 2 * step]) + bytes(shard[:step])
    blob.rehash()
    with pytest.raises(InvalidBlobError):
        blob.decode(range(4))


def test_nonzero_padding_is_invalid():
    blob = encode_blob(10, 1, 1)
    associated_data = b"fedvault/1/chunk\0" + encode((CONSORTIUM_ID, blob.header))
    chunk = AESGCM(CONTENT_KEY).encrypt(bytes(12), blob.payload.ljust(48, b"\1"), associated_data)
    blob.shards = [memoryview(chunk)] * 2
    blob.rehash()
    with pytest.raises(InvalidBlobError):
        blob.decode([0])


def test_no_nonce_repeats_within_a_blob():
    blob = encode_blob(100_000, payload=bytes(100_000))
    keystreams = [
        bytes(blob.geometry.get_chunk(shard, stripe)[:16])
        for shard in blob.shards[:4]
        for stripe in blob.geometry.stripes
    ]
    assert len(set(keystreams)) == len(keystreams) == 28


def test_verified_shards_of_two_blobs_cannot_be_combined():
    shards = encode_blob(900).verify_shards(range(3)) + encode_blob(900, payload=bytes(900)).verify_shards(
        [3]
    )
    with pytest.raises(AssertionError, match="not all shards"):
        encode_blob(900).decode_into(shards, bytearray(900))


def test_rebuild_detects_a_wrong_decoder(monkeypatch):
    blob = encode_blob(40_000)
    monkeypatch.setattr(codec, "multiply_chunks", lambda *arguments: None)
    with pytest.raises(InvalidBlobError):
        blob.rebuild(range(4), [5])


@large_sizes
def test_table_is_bound_to_root_consortium_header_and_length(size):
    encoded = encode_blob(size)
    header, table = encoded.header, encoded.table
    blob = Blob(header, compute_shard_root(CONSORTIUM_ID, header, table))
    assert verify_table(CONSORTIUM_ID, blob, table).hashes == table
    for arguments in [
        (bytes(32), blob, table),
        (CONSORTIUM_ID, replace(blob, header=replace(header, member="other")), table),
        (CONSORTIUM_ID, blob, table[32:64] + table[:32] + table[64:]),
        (CONSORTIUM_ID, Blob(header, compute_shard_root(CONSORTIUM_ID, header, table[:-32])), table[:-32]),
    ]:
        with pytest.raises(ShardHashError):
            verify_table(*arguments)


def test_chunks_are_bound_to_index_stripe_and_length():
    blob = encode_blob(40_000)
    shard, size = bytes(blob.shards[1]), blob.geometry.chunk_bytes
    verify_shard(blob.verify_table(), 1, range(1, 3), shard[size:])
    for index, stripes, data in [
        (2, range(3), shard),
        (7, range(1), shard[size : 2 * size]),
        (1, range(1), shard[size : 2 * size]),
        (1, range(3), shard[:-1]),
        (1, range(3), shard + b"\0"),
        (1, range(3), shard[:-1] + bytes([shard[-1] ^ 1])),
        (1, range(3, 4), shard[:size]),
    ]:
        with pytest.raises(ShardHashError):
            verify_shard(blob.verify_table(), index, stripes, data)


@requires_isal
def test_coding_does_not_import_numpy():
    program = (
        "import sys; from fedvault.shards import codec, keys\n"
        "codec.multiply_chunks((b'a',), [memoryview(bytes(64))], [memoryview(bytearray(64))])\n"
        "assert 'numpy' not in sys.modules"
    )
    assert subprocess.run([sys.executable, "-c", program]).returncode == 0
