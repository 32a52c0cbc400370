"""Derivation and wrapping of content keys and group secrets. Secrets are 32 bytes.

HPKE draws its own ephemeral key, so wrapping one content key twice gives different bytes.
"""

from collections.abc import Iterable

from blake3 import blake3
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from msgspec.structs import replace
from nacl import bindings
from nacl.exceptions import CryptoError

from fedvault.errors import InvalidInputError
from fedvault.formats.blobs import BlobHeader
from fedvault.formats.config import GROUP_KEY_VERSION, ROUND_KEY_COUNT, GroupKey, KeyId, WrappedSecret
from fedvault.formats.encoding import Tag, encode
from fedvault.shards.errors import InvalidBlobError, describe_blob

KEY_BYTES = 32

_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)
_CURVE_ORDER = 2**252 + 27742317777372353535851937790883648493
# Each ephemeral key of `wrap_group_secret` encrypts one message.
_WRAP_NONCE = bytes(bindings.crypto_box_NONCEBYTES)


def derive_content_key(
    secret: bytes, consortium_id: bytes, header: BlobHeader, key_generation: int, fingerprint: bytes
) -> bytes:
    """`fingerprint` is empty for a model with slices, whose partitions are encrypted before it is known."""
    context = Tag.CONTENT_KEY.value + encode((consortium_id, header, key_generation, fingerprint))
    return blake3(context, key=secret).digest()


def derive_encryption_public_key(secret: bytes) -> bytes:
    return X25519PrivateKey.from_private_bytes(secret).public_key().public_bytes_raw()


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
    info = _build_content_key_info(consortium_id, header)
    try:
        return _SUITE.encrypt(content_key, X25519PublicKey.from_public_bytes(group_public_key), info)
    except ValueError as error:
        raise InvalidInputError(f"public_key={group_public_key.hex()} is not a usable X25519 key") from error


def unwrap_content_key(
    wrapped: bytes, group_private_key: bytes, consortium_id: bytes, header: BlobHeader
) -> bytes:
    """Raise InvalidBlobError unless `wrapped` was made for this group, consortium and `header`."""
    content_key = _unwrap_key(wrapped, group_private_key, _build_content_key_info(consortium_id, header))
    if content_key is None:
        raise InvalidBlobError(f"the content key of {describe_blob(header)} does not unwrap")
    return content_key


def derive_private_key(secret: bytes, key: GroupKey) -> bytes:
    """Return the X25519 private key of a generation or round. Its public key has only one secret."""
    if key.version == 1:
        return secret
    return blake3(Tag.GROUP_PRIVATE_KEY.value + encode(key.key_id), key=secret).digest()


def _derive_public_key(secret: bytes, key: GroupKey) -> bytes:
    return derive_encryption_public_key(derive_private_key(secret, key))


def derive_round_secret(secret: bytes, key_id: KeyId, round_number: int) -> bytes:
    """Return the secret that opens the updates of one round, from that of its generation."""
    return blake3(
        Tag.ROUND_SECRET.value + encode((key_id, round_number % ROUND_KEY_COUNT)), key=secret
    ).digest()


def list_equivalent_secrets(secret: bytes, key: GroupKey) -> list[bytes]:
    """Return every secret that matches `key.public_key`, with `secret` first.

    A version 1 secret is itself the private key. X25519 ignores 5 of its bits, and the scalar's sign.
    """
    if key.version > 1:
        return [secret]
    scalar = int.from_bytes(secret, "little") & (2**254 - 8) | 2**254
    variants = (
        (value % 2**254 + (high << 254) + low).to_bytes(KEY_BYTES, "little")
        for value in (scalar, 8 * _CURVE_ORDER - scalar)
        for high in range(4)
        for low in range(8)
    )
    return [
        secret,
        *(
            item
            for item in variants
            if item != secret and derive_encryption_public_key(item) == key.public_key
        ),
    ]


def wrap_group_secret(
    secret: bytes, key_id: KeyId, reader_key: bytes, round_number: int | None = None
) -> WrappedSecret:
    """The ephemeral key derives from `secret`, so every holder can check every reader's ciphertext."""
    ephemeral_secret = blake3(Tag.SECRET_WRAP.value + encode((key_id, reader_key)), key=secret).digest()
    box = bindings.crypto_box(secret, _WRAP_NONCE, reader_key, ephemeral_secret)
    return WrappedSecret(reader_key, derive_encryption_public_key(ephemeral_secret) + box, round_number)


def build_group_key(secret: bytes, key_id: KeyId, reader_keys: Iterable[bytes]) -> GroupKey:
    """Return the only valid generation with this `secret` for these readers."""
    wrapped_secrets = tuple(wrap_group_secret(secret, key_id, reader_key) for reader_key in reader_keys)
    key = GroupKey(
        key_id.group, key_id.generation, b"", wrapped_secrets, version=GROUP_KEY_VERSION, task=key_id.task
    )
    round_keys = b"".join(
        _derive_public_key(derive_round_secret(secret, key_id, index), key)
        for index in range(ROUND_KEY_COUNT if key_id.group == "updates" else 0)
    )
    return replace(key, public_key=_derive_public_key(secret, key), round_keys=round_keys)


def _open_box(ciphertext: bytes, reader_secret: bytes) -> bytes | None:
    try:
        secret = bindings.crypto_box_open(
            ciphertext[KEY_BYTES:], _WRAP_NONCE, ciphertext[:KEY_BYTES], reader_secret
        )
    except CryptoError:
        return None
    return secret if len(secret) == KEY_BYTES else None


def unwrap_group_secret(
    key: GroupKey, ciphertext: bytes, reader_secret: bytes, round_number: int | None = None
) -> bytes | None:
    """Return the secret of `key`, or of its round `round_number`, if `ciphertext` holds it for this reader.

    Version 1 wrapped it with HPKE.
    """
    secret = _open_box(ciphertext, reader_secret)
    if secret is None and key.version == 1:
        secret = _unwrap_key(ciphertext, reader_secret, Tag.GROUP_KEY_WRAP.value + key.public_key)
    expected = key.public_key if round_number is None else key.get_round_key(round_number)
    return secret if secret and _derive_public_key(secret, key) == expected else None
