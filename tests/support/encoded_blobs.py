"""Encoded blobs of both versions, for tests of storage."""

from fedvault.formats.blobs import Blob, get_parts
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.codec import encode_payload
from fedvault.shards.fingerprints import hash_slice
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import compute_shard_root


class _Version1Cipher(BlobCipher):
    def seal_hash(self, stripe, slice_hash):
        return b""


def encode_blob(consortium_id, header, payload):
    """Return the blob, its hash table and its shards, under a content key of zeros."""
    geometry, cipher_type = Geometry(header), _Version1Cipher if isinstance(header.size, int) else BlobCipher
    shards = [memoryview(bytearray(geometry.shard_bytes)) for _ in range(geometry.shard_count)]
    hashes = [hash_slice(get_parts(payload, geometry.locate_plaintext(item))) for item in geometry.stripes]
    table = encode_payload(cipher_type(consortium_id, header, bytes(32)), payload, hashes, shards)
    return Blob(header, compute_shard_root(consortium_id, header, table)), table, shards
