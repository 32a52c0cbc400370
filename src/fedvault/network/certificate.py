"""The self-signed X.509 certificate that carries an Ed25519 key through a TLS handshake.

Only the key and the signature vary. The rest is output of `cryptography.x509`, which a test compares it with.
Importing that module instead would slow the start of every command (journal/119-private-openssl-names.md).
"""

from nacl import bindings

from fedvault.formats.signatures import SigningKey

# RFC 8410: the DER of an Ed25519 public key, up to its 32 bytes.
PUBLIC_KEY_PREFIX = bytes.fromhex("302a300506032b6570032100")

_ALGORITHM = bytes.fromhex("300506032b6570")
_VERSION_AND_SERIAL_NUMBER = bytes.fromhex("a003020102020101")
_NAME = bytes.fromhex("30133111300f06035504030c08") + b"fedvault"
_VALIDITY = b"\x30\x20\x17\x0d700101000000Z\x18\x0f99991231235959Z"
_SIGNATURE_PREFIX = bytes.fromhex("034100")


def _encode_sequence(*fields: bytes) -> bytes:
    """Return the DER sequence of `fields`, which must total 128 to 255 bytes."""
    contents = b"".join(fields)
    return bytes([0x30, 0x81, len(contents)]) + contents


def encode_certificate(key: SigningKey) -> bytes:
    """Return the DER certificate of `key`."""
    signed_part = _encode_sequence(
        _VERSION_AND_SERIAL_NUMBER, _ALGORITHM, _NAME, _VALIDITY, _NAME, PUBLIC_KEY_PREFIX + key.public_key
    )
    signature = bindings.crypto_sign(signed_part, key.seed + key.public_key)[: bindings.crypto_sign_BYTES]
    return _encode_sequence(signed_part, _ALGORITHM, _SIGNATURE_PREFIX + signature)
