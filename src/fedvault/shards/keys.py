"""Derivation of content keys, and HPKE wrapping of content keys and group secrets. Secrets are 32 bytes.

HPKE draws its own ephemeral key, so wrapping one key twice gives different bytes.
"""

from blake3 import blake3
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from fedvault.errors import IntegrityError, InvalidInputError
from fedvault.formats.blobs import BlobHeader
from fedvault.formats.encoding import Tag, encode
from fedvault.shards.errors import InvalidBlobError, describe_blob

KEY_BYTES = 32

_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)


def derive_content_key(
    secret: bytes, consortium_id: bytes, header: BlobHeader, key_generation: int, fingerprint: bytes
) -> bytes:
    """The key depends on the payload's `fingerprint` and geometry, so it never encrypts two plaintexts."""
    context = Tag.CONTENT_KEY.value + encode((consortium_id, header, key_generation, fingerprint))
    return blake3(context, key=secret).digest()


def derive_encryption_public_key(secret: bytes) -> bytes:
    return X25519PrivateKey.from_private_bytes(secret).public_key().public_bytes_raw()


def _wrap_key(key: bytes, public_key: bytes, info: bytes) -> bytes:
    try:
        return _SUITE.encrypt(key, X25519PublicKey.from_public_bytes(public_key), info)
    except ValueError as error:
        raise InvalidInputError(f"public_key={public_key.hex()} is not a usable X25519 key") from error


def _unwrap_key(wrapped: bytes, secret: bytes, info: bytes) -> bytes | None:
    private_key = X25519PrivateKey.from_private_bytes(secret)
    try:
        key = _SUITE.decrypt(wrapped, private_key, info)
    except (InvalidTag, ValueError):
        return None
    return key if len(key) == KEY_BYTES else None


def _build_content_key_info(consortium_id: bytes, header: BlobHeader) -> bytes:
    return Tag.CONTENT_KEY_WRAP.value + encode((consortium_id, header))


def wrap_content_key(
    content_key: bytes, group_public_key: bytes, consortium_id: bytes, header: BlobHeader
) -> bytes:
    return _wrap_key(content_key, group_public_key, _build_content_key_info(consortium_id, header))


def unwrap_content_key(
    wrapped: bytes, group_secret: bytes, consortium_id: bytes, header: BlobHeader
) -> bytes:
    """Raise InvalidBlobError unless `wrapped` was made for this group, consortium and `header`."""
    content_key = _unwrap_key(wrapped, group_secret, _build_content_key_info(consortium_id, header))
    if content_key is None:
        raise InvalidBlobError(f"the content key of {describe_blob(header)} does not unwrap")
    return content_key


def wrap_group_secret(secret: bytes, reader_public_key: bytes, group_public_key: bytes) -> bytes:
    return _wrap_key(secret, reader_public_key, Tag.GROUP_KEY_WRAP.value + group_public_key)


def unwrap_group_secret(wrapped: bytes, reader_secret: bytes, group_public_key: bytes) -> bytes:
    """Raise IntegrityError unless `wrapped` holds, for this reader, the secret of `group_public_key`."""
    secret = _unwrap_key(wrapped, reader_secret, Tag.GROUP_KEY_WRAP.value + group_public_key)
    if secret is None or derive_encryption_public_key(secret) != group_public_key:
        raise IntegrityError(f"the wrapped secret does not match group_public_key={group_public_key.hex()}")
    return secret
