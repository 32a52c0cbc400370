"""Encryption of one stripe at a time. `parts` are the consecutive pieces of a stripe's plaintext."""

from collections.abc import Iterator, Sequence

from blake3 import blake3
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM, AESSIV

from fedvault.formats.blobs import BlobHeader, PayloadShape
from fedvault.formats.encoding import Buffer, Tag, encode
from fedvault.formats.masking import DeltaBits, count_delta_bytes
from fedvault.shards.errors import InvalidBlobError, create_invalid_blob_error, describe_blob
from fedvault.shards.fingerprints import combine_slice_hashes, hash_slice
from fedvault.shards.geometry import AUTHENTICATION_TAG_BYTES, Geometry

NONCE_BYTES = 12
SIV_KEY_BYTES = 64
DELTA_SALT_BYTES = 32


def count_encrypted_delta_bytes(shape: PayloadShape, index: int, delta_bits: DeltaBits) -> int:
    element_count = len(shape.locate_slice(index)[0]) // shape.element_bytes
    return DELTA_SALT_BYTES + count_delta_bytes(element_count, delta_bits) + AUTHENTICATION_TAG_BYTES


class BlobCipher:
    """The ciphers of one blob. Its methods are thread-safe, and raise InvalidBlobError if a check fails.

    A slice's hash would confirm a guess, so the table has it sealed with AES-SIV. The slice's AES-GCM key
    derives from that sealed hash, and so never encrypts two plaintexts. A chunk's number is its nonce.
    """

    def __init__(self, consortium_id: bytes, header: BlobHeader, content_key: bytes) -> None:
        self.header, self.geometry, self._content_key = header, Geometry(header), content_key
        self._consortium_id = consortium_id
        self._associated_data = Tag.CHUNK.value + encode((consortium_id, header))
        self._hash_cipher = AESSIV(blake3(Tag.SLICE_HASH_KEY.value, key=content_key).digest(SIV_KEY_BYTES))

    def __reduce__(self) -> tuple[type["BlobCipher"], tuple[bytes, BlobHeader, bytes]]:
        return BlobCipher, (self._consortium_id, self.header, self._content_key)

    def seal_hash(self, stripe: int, slice_hash: bytes) -> bytes:
        return self._hash_cipher.encrypt(slice_hash, [stripe.to_bytes(8)])

    def open_hash(self, table: bytes, stripe: int) -> bytes:
        sealed_hash = self.geometry.get_sealed_hash(table, stripe)
        try:
            return self._hash_cipher.decrypt(sealed_hash, [stripe.to_bytes(8)])
        except InvalidTag:
            raise create_invalid_blob_error(self.header) from None

    def read_fingerprint(self, table: bytes) -> bytes:
        """Return the fingerprint that the slice hashes in `table` give. The blob must have slices."""
        assert not isinstance(self.header.size, int)
        slice_hashes = (self.open_hash(table, stripe) for stripe in self.geometry.stripes)
        return combine_slice_hashes(self.header.size, slice_hashes)

    def verify_fingerprint(self, table: bytes, fingerprint: bytes) -> None:
        """After this check, every stripe that `decrypt_stripe` accepts belongs to `fingerprint`."""
        if self.read_fingerprint(table) != fingerprint:
            raise InvalidBlobError(f"{describe_blob(self.header)} does not match its certified fingerprint")

    def _create_chunk_cipher(self, sealed_hash: bytes) -> AESGCM:
        if not sealed_hash:
            return AESGCM(self._content_key)
        return AESGCM(blake3(Tag.SLICE_KEY.value + sealed_hash, key=self._content_key).digest())

    def _derive_delta_key(self, context: bytes) -> bytes:
        return blake3(Tag.DELTA_KEY.value + context, key=self._content_key).digest()

    def encrypt_delta(self, stripe: int, delta: Buffer) -> bytes:
        """Return a salt and the ciphertext of a slice's delta.

        Several deltas can give one slice, so the slice's hash cannot select the key. The salt is a keyed hash
        of `delta` and selects it, so a key encrypts one plaintext. Correct aggregators return equal bytes.
        """
        salt = blake3(delta, key=self._derive_delta_key(b"")).digest(DELTA_SALT_BYTES)
        cipher = AESGCM(self._derive_delta_key(salt))
        return salt + cipher.encrypt(stripe.to_bytes(NONCE_BYTES), delta, self._associated_data)

    def decrypt_delta(self, stripe: int, data: memoryview) -> bytes:
        """Every reader of the model can encrypt a delta, so only `verify_slice` shows that it is correct."""
        cipher = AESGCM(self._derive_delta_key(bytes(data[:DELTA_SALT_BYTES])))
        try:
            return cipher.decrypt(
                stripe.to_bytes(NONCE_BYTES), data[DELTA_SALT_BYTES:], self._associated_data
            )
        except InvalidTag:
            raise create_invalid_blob_error(self.header) from None

    def verify_slice(self, table: bytes, stripe: int, parts: Sequence[memoryview]) -> None:
        if hash_slice(parts) != self.open_hash(table, stripe):
            raise create_invalid_blob_error(self.header)

    def _split_parts(
        self, stripe: int, parts: Sequence[memoryview]
    ) -> Iterator[tuple[bytes, list[memoryview]]]:
        """Yield the nonce of each data chunk, and the pieces of `parts` that it holds."""
        size, data_shards = self.geometry.plaintext_chunk_bytes, self.geometry.data_shards
        for index in range(data_shards):
            pieces, start = [], index * size
            for part in parts:
                pieces.append(part[max(start, 0) : max(start + size, 0)])
                start -= len(part)
            yield (stripe * data_shards + index).to_bytes(NONCE_BYTES), pieces

    def encrypt_stripe(
        self, stripe: int, sealed_hash: bytes, parts: Sequence[memoryview], data_chunks: Sequence[memoryview]
    ) -> None:
        cipher, size = self._create_chunk_cipher(sealed_hash), self.geometry.plaintext_chunk_bytes
        for (nonce, pieces), chunk in zip(self._split_parts(stripe, parts), data_chunks, strict=True):
            plaintext: Buffer = pieces[0] if len(pieces[0]) == size else b"".join(pieces).ljust(size, b"\0")
            cipher.encrypt_into(nonce, plaintext, self._associated_data, chunk)

    def decrypt_stripe(
        self, table: bytes, stripe: int, data_chunks: Sequence[memoryview], parts: Sequence[memoryview]
    ) -> None:
        """Fill `parts`, and check them against the slice's hash. After an error they hold arbitrary bytes."""
        sealed_hash = self.geometry.get_sealed_hash(table, stripe)
        cipher, size = self._create_chunk_cipher(sealed_hash), self.geometry.plaintext_chunk_bytes
        try:
            for (nonce, pieces), chunk in zip(self._split_parts(stripe, parts), data_chunks, strict=True):
                if len(pieces[0]) == size:
                    cipher.decrypt_into(nonce, chunk, self._associated_data, pieces[0])
                    continue
                remainder = cipher.decrypt(nonce, chunk, self._associated_data)
                for piece in pieces:
                    piece[:], remainder = remainder[: len(piece)], remainder[len(piece) :]
                if remainder != bytes(len(remainder)):
                    raise create_invalid_blob_error(self.header)
        except InvalidTag:
            raise create_invalid_blob_error(self.header) from None
        if sealed_hash:
            self.verify_slice(table, stripe, parts)
