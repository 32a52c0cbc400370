"""Ed25519 signatures over tagged values. libsodium is the only verifier, so all nodes agree."""

from functools import lru_cache

from nacl import bindings
from nacl.exceptions import CryptoError

from fedvault.formats.encoding import Tag, encode

VERIFICATION_CACHE_SIZE = 4096


def build_message(tag: Tag, consortium_id: bytes, value: object) -> bytes:
    return tag.value + consortium_id + encode(value)


class SigningKey:
    """An Ed25519 private key, derived from a 32-byte `seed`."""

    def __init__(self, seed: bytes) -> None:
        self.seed = seed
        self.public_key, self._secret_key = bindings.crypto_sign_seed_keypair(seed)

    def sign(self, tag: Tag, consortium_id: bytes, value: object) -> bytes:
        """Return the signature of tag || consortium_id || encode(value)."""
        return bindings.crypto_sign(build_message(tag, consortium_id, value), self._secret_key)[:64]

    def derive_shared_secret(self, public_key: bytes) -> bytes:
        """Return the X25519 secret shared with `public_key`, which must satisfy `is_public_key_valid`."""
        return bindings.crypto_scalarmult(
            bindings.crypto_sign_ed25519_sk_to_curve25519(self._secret_key),
            bindings.crypto_sign_ed25519_pk_to_curve25519(public_key),
        )


@lru_cache(maxsize=VERIFICATION_CACHE_SIZE)
def verify_message(public_key: bytes, message: bytes, signature: bytes) -> bool:
    if len(public_key) != 32 or len(signature) != 64:
        return False
    try:
        bindings.crypto_sign_open(signature + message, public_key)
    except CryptoError:
        return False
    return True


def is_signature_valid(
    public_key: bytes, tag: Tag, consortium_id: bytes, value: object, signature: bytes
) -> bool:
    """Verify a signature from `SigningKey.sign`. Recent results are cached, so a repeated check is cheap."""
    return verify_message(public_key, build_message(tag, consortium_id, value), signature)


def is_public_key_valid(public_key: bytes) -> bool:
    """Return whether `public_key` is canonical and in the prime-order subgroup."""
    return len(public_key) == 32 and bindings.crypto_core_ed25519_is_valid_point(public_key)
