"""The keys of a version 2 blob's slices, and what a reader of one slice can conclude."""

import itertools

import pytest
from blake3 import blake3
from cryptography.hazmat.primitives.ciphers.aead import AESGCM, AESSIV

from fedvault.formats.blobs import MODEL_MEMBER, PayloadShape, get_parts
from fedvault.formats.encoding import encode
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.errors import InvalidBlobError
from fedvault.shards.fingerprints import compute_fingerprint, hash_slices
from fedvault.shards.hashes import compute_shard_root
from tests.support.memory_blobs import CONSORTIUM_ID, CONTENT_KEY, encode_blob

SHAPE = PayloadShape(128, 70_000, 2)


def test_known_answer():
    blob = encode_blob(SHAPE, 10, 4)
    assert (blob.geometry.stripe_count, blob.geometry.chunk_bytes, len(blob.table)) == (3, 6592, 3 * 496)
    assert (
        compute_shard_root(CONSORTIUM_ID, blob.header, blob.table).hex()
        == "853f40ad61631f043a898ab51d1c6e540f70acbb7ec0bedf6a3ab2d76053ffe7"
    )


def test_stripe_opens_with_plain_aes_siv_and_aes_gcm():
    blob = encode_blob(SHAPE, 10, 4)
    expected = blob.payload[128 + 65536 : 128 + 2 * 65536] + blob.payload[43:86]
    sealed_hash = blob.table[2 * 496 - 48 : 2 * 496]
    hash_key = blake3(b"fedvault/2/slice-hash-key\0", key=CONTENT_KEY).digest(64)
    assert AESSIV(hash_key).decrypt(sealed_hash, [(1).to_bytes(8)]) == blake3(expected).digest()
    cipher = AESGCM(blake3(b"fedvault/2/slice-key\0" + sealed_hash, key=CONTENT_KEY).digest())
    associated_data = b"fedvault/1/chunk\0" + encode((CONSORTIUM_ID, blob.header))
    pieces = [
        cipher.decrypt((10 + index).to_bytes(12), shard[6592 : 2 * 6592], associated_data)
        for index, shard in enumerate(blob.shards[:10])
    ]
    assert b"".join(pieces) == expected.ljust(10 * 6576, b"\0")


@pytest.mark.parametrize("element_bytes", [2, 4, 8])
@pytest.mark.parametrize("element_count", [0, 1, 32767, 32768, 32769, 3 * 32768])
@pytest.mark.parametrize("header_bytes", [1, 64, 200_001])
def test_any_shape_decodes_from_parity(header_bytes, element_count, element_bytes):
    shape = PayloadShape(header_bytes, element_count, element_bytes)
    blob = encode_blob(shape, 3, 3)
    assert blob.decode(range(3, 6)) == blob.payload
    assert blob.create_cipher().read_fingerprint(blob.table) == compute_fingerprint(blob.payload, shape)


def test_no_keystream_encrypts_two_plaintexts():
    """A model's content key is known before its bytes, so a miscomputed model has the same one."""
    payloads = [bytes(SHAPE.length), bytes(SHAPE.length - 1) + b"\1", b"\1" + bytes(SHAPE.length - 1)]
    uses = {}
    for payload, stripe, index in itertools.product(payloads, range(3), range(4)):
        blob = encode_blob(SHAPE, payload=payload, member=MODEL_MEMBER)
        plaintext, size = (
            b"".join(get_parts(payload, SHAPE.locate_slice(stripe))),
            blob.geometry.plaintext_chunk_bytes,
        )
        assert not any(plaintext[index * size :][:16])
        keystream = bytes(blob.geometry.get_chunk(blob.shards[index], stripe)[:16])
        uses.setdefault(keystream, set()).add((stripe, index, plaintext))
    assert [len(items) for items in uses.values()] == [1] * (5 * 4)


def test_table_has_no_slice_hash_and_opens_only_with_the_content_key():
    blob = encode_blob(SHAPE)
    assert not any(slice_hash in blob.table for slice_hash in hash_slices(SHAPE, blob.payload))
    with pytest.raises(InvalidBlobError):
        BlobCipher(CONSORTIUM_ID, blob.header, bytes(32)).read_fingerprint(blob.table)


def test_table_of_another_payload_or_in_another_order_fails():
    blob = encode_blob(SHAPE)
    cipher, fingerprint, size = (
        blob.create_cipher(),
        compute_fingerprint(blob.payload, SHAPE),
        blob.geometry.row_bytes,
    )
    cipher.verify_fingerprint(blob.table, fingerprint)
    for table in (
        encode_blob(SHAPE, payload=bytes(SHAPE.length)).table,
        blob.table[size:] + blob.table[:size],
    ):
        with pytest.raises(InvalidBlobError):
            cipher.verify_fingerprint(table, fingerprint)


@pytest.mark.parametrize("stripe", range(3))
@pytest.mark.parametrize("defect", ["element", "header", "padding", "sealed_hash"])
def test_defect_in_one_slice_gives_one_error_for_every_subset(defect, stripe):
    blob = encode_blob(SHAPE)
    plaintext = bytearray(b"".join(get_parts(blob.payload, SHAPE.locate_slice(stripe))) + b"\0")
    if defect == "sealed_hash":
        end = (stripe + 1) * blob.geometry.row_bytes
        blob.table = blob.table[: end - 48] + bytes(48) + blob.table[end:]
    else:
        plaintext[{"element": 0, "header": -2, "padding": -1}[defect]] ^= 1
    blob.replace_stripe(stripe, [memoryview(plaintext)])
    blob.rehash()
    for indexes in itertools.combinations(range(6), 4):
        with pytest.raises(InvalidBlobError, match="are not a valid encoding of a payload"):
            blob.decode(indexes)
    assert blob.rebuild(range(2, 6), [0]) == {0: blob.shards[0]}


def create_delta_cipher(content_key=CONTENT_KEY):
    return BlobCipher(CONSORTIUM_ID, encode_blob(SHAPE, 10, 4).header, content_key)


def test_delta_opens_with_plain_aes_gcm():
    cipher, delta = create_delta_cipher(), bytes(range(256))
    salt = blake3(delta, key=blake3(b"fedvault/4/delta-key\0", key=CONTENT_KEY).digest()).digest()
    key = blake3(b"fedvault/4/delta-key\0" + salt, key=CONTENT_KEY).digest()
    associated_data = b"fedvault/1/chunk\0" + encode((CONSORTIUM_ID, cipher.header))
    expected = salt + AESGCM(key).encrypt((2).to_bytes(12), delta, associated_data)
    assert cipher.encrypt_delta(2, delta) == expected
    assert cipher.decrypt_delta(2, memoryview(expected)) == delta


def test_two_deltas_of_one_slice_share_no_key_stream():
    first, second = (create_delta_cipher().encrypt_delta(0, bytes(255) + item) for item in (b"\0", b"\1"))
    assert sum(left == right for left, right in zip(first, second, strict=True)) < 16


@pytest.mark.parametrize("offset", [0, 32, -1])
def test_changed_delta_is_refused(offset):
    data = bytearray(create_delta_cipher().encrypt_delta(0, bytes(64)))
    data[offset] ^= 1
    with pytest.raises(InvalidBlobError):
        create_delta_cipher().decrypt_delta(0, memoryview(data))


@pytest.mark.parametrize(("content_key", "stripe"), [(CONTENT_KEY, 1), (b"\7" * 32, 0)])
def test_delta_of_another_slice_or_model_is_refused(content_key, stripe):
    data = create_delta_cipher(content_key).encrypt_delta(stripe, bytes(64))
    with pytest.raises(InvalidBlobError):
        create_delta_cipher().decrypt_delta(0, memoryview(data))
