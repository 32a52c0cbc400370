"""Blobs in memory, in both versions. The product only reads version 1, so its encoder is here."""

from dataclasses import dataclass

from blake3 import blake3

from fedvault.formats.blobs import Blob, BlobHeader, Code, get_parts
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.codec import decode_stripes, encode_payload, rebuild_stripes
from fedvault.shards.fingerprints import hash_slices
from fedvault.shards.galois import compute_coding_matrix
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import compute_shard_root, hash_chunk, verify_shard, verify_table
from fedvault.shards.multiply import multiply_chunks

CONSORTIUM_ID = bytes(range(32))
CONTENT_KEY = bytes(range(32, 64))


@dataclass
class EncodedBlob:
    header: BlobHeader
    geometry: Geometry
    payload: bytes
    shards: list
    table: bytes

    def verify_table(self, consortium_id=CONSORTIUM_ID):
        blob = Blob(self.header, compute_shard_root(consortium_id, self.header, self.table))
        return verify_table(consortium_id, blob, self.table)

    def verify_shards(self, indexes, consortium_id=CONSORTIUM_ID):
        table, stripes = self.verify_table(consortium_id), self.geometry.stripes
        return [verify_shard(table, index, stripes, self.shards[index].toreadonly()) for index in indexes]

    def create_cipher(self, consortium_id=CONSORTIUM_ID):
        return BlobCipher(consortium_id, self.header, CONTENT_KEY)

    def decode_into(self, shards, output):
        cipher = self.create_cipher(shards[0].table.consortium_id)
        decode_stripes(
            cipher, shards, lambda stripe: get_parts(output, self.geometry.locate_plaintext(stripe))
        )

    def decode(self, indexes, consortium_id=CONSORTIUM_ID):
        output = bytearray(b"\xff" * self.header.length)
        self.decode_into(self.verify_shards(indexes, consortium_id), output)
        return output

    def rebuild(self, indexes, targets):
        outputs = {index: memoryview(bytearray(b"\xff" * self.geometry.shard_bytes)) for index in targets}
        rebuild_stripes(self.verify_shards(indexes), outputs)
        return outputs

    def replace_stripe(self, stripe, parts):
        """Encrypt and code `parts` under the stripe's sealed hash, whether or not it is theirs."""
        count, indexes = self.geometry.data_shards, tuple(range(self.geometry.shard_count))
        chunks = [self.geometry.get_chunk(shard, stripe) for shard in self.shards]
        sealed_hash = self.geometry.get_sealed_hash(self.table, stripe)
        self.create_cipher().encrypt_stripe(stripe, sealed_hash, parts, chunks[:count])
        multiply_chunks(
            compute_coding_matrix(indexes[:count], indexes[count:]), chunks[:count], chunks[count:]
        )

    def rehash(self):
        self.table = b"".join(
            b"".join(hash_chunk(self.geometry.get_chunk(shard, stripe)) for shard in self.shards)
            + self.geometry.get_sealed_hash(self.table, stripe)
            for stripe in self.geometry.stripes
        )


def encode_blob(size, data_shards=4, parity_shards=2, payload=None, member="member-03"):
    """`size` is a PayloadShape, or a length for version 1."""
    header = BlobHeader(7, member, size, Code(data_shards, parity_shards, 4096))
    geometry = Geometry(header)
    payload = payload or blake3(b"payload").digest(header.length)
    shards = [memoryview(bytearray(b"\xff" * geometry.shard_bytes)) for _ in range(geometry.shard_count)]
    blob = EncodedBlob(header, geometry, payload, shards, b"")
    if isinstance(size, int):
        for stripe in geometry.stripes:
            blob.replace_stripe(stripe, get_parts(payload, geometry.locate_plaintext(stripe)))
        blob.rehash()
    else:
        blob.table = encode_payload(blob.create_cipher(), payload, hash_slices(size, payload), shards)
    return blob
