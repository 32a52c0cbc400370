"""The seeds of an update's masks: their derivation, their hashes, and which of them a decision releases."""

from collections.abc import Iterable, Mapping
from typing import TypeAlias

from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from fedvault.errors import InvalidInputError
from fedvault.formats.encoding import Tag, compute_digest, encode
from fedvault.formats.masking import SEED_BYTES, Masking
from fedvault.masking.rounds import MaskParameters

# A seed, and the sign with which its stream is added.
Mask: TypeAlias = tuple[bytes, int]


def _derive_secret(tag: Tag, secret: bytes, value: object) -> bytes:
    return blake3(tag.value + encode(value), key=secret).digest()


def _exchange_keys(private_key: X25519PrivateKey, public_key: bytes) -> bytes:
    try:
        return private_key.exchange(X25519PublicKey.from_public_bytes(public_key))
    except ValueError:
        # A key of low order gives zeros. Its owner could disclose the seed anyway, and must stop nobody.
        return bytes(SEED_BYTES)


def derive_salt(
    secret: bytes, context: bytes, adapter_fingerprint: bytes, norm: float, clip_factor: float
) -> bytes:
    """Two different updates of one round must not share a self seed, or their difference is readable.

    The arguments determine the words, because `context` covers the parent and the step. Two adapters can
    round to the same words. Their masked fingerprints must still differ, to be a conflict.
    """
    return _derive_secret(Tag.SEED_SALT, secret, (context, adapter_fingerprint, norm, clip_factor))


def derive_adapter_tag(secret: bytes, fingerprint: bytes) -> bytes:
    return _derive_secret(Tag.ADAPTER_TAG, secret, fingerprint)


def derive_dither_key(secret: bytes, context: bytes) -> bytes:
    """Equal noise would cancel in the difference of two sums. One round sums one update of the member."""
    return _derive_secret(Tag.DITHER, secret, context)


def derive_seeds(parameters: MaskParameters, member: str, secret: bytes, salt: bytes) -> bytes:
    """Return the SeedList of `member`; raise InvalidInputError unless the round pins the key of `secret`."""
    private_key, seeds = X25519PrivateKey.from_private_bytes(secret), []
    if private_key.public_key().public_bytes_raw() != parameters.public_keys[member]:
        raise InvalidInputError(f"the secret is not that of the decryption key of {member!r} in this round")
    for peer, public_key in parameters.public_keys.items():
        if peer == member:
            seeds.append(_derive_secret(Tag.SELF_SEED, secret, salt))
        else:
            value = parameters.context, sorted([member, peer])
            seeds.append(_derive_secret(Tag.PAIR_SEED, _exchange_keys(private_key, public_key), value))
    return b"".join(seeds)


def split_seeds(seeds: bytes) -> list[bytes]:
    return [seeds[offset : offset + SEED_BYTES] for offset in range(0, len(seeds), SEED_BYTES)]


def get_seed(seeds: bytes, index: int) -> bytes:
    return seeds[index * SEED_BYTES : (index + 1) * SEED_BYTES]


def hash_seeds(seeds: bytes) -> bytes:
    return b"".join(compute_digest(Tag.SEED_HASH, seed) for seed in split_seeds(seeds))


def check_seeds(member: str, masking: Masking, seeds: bytes) -> None:
    """Raise InvalidInputError unless `seeds` is the whole SeedList that `masking` commits to."""
    if len(seeds) % SEED_BYTES or hash_seeds(seeds) != masking.seed_hashes[0]:
        raise InvalidInputError(f"the seeds of {member!r} do not match its seed_hashes")


def compute_challenge(member: str, fingerprint: bytes, masking: Masking) -> bytes:
    """Return what selects the projection of the masked payload with `fingerprint`."""
    fields = masking.context, member, fingerprint, masking.seed_hashes, masking.attempt
    return compute_digest(Tag.CHALLENGE, fields)


def _get_sign(own_index: int, peer_index: int) -> int:
    return 1 if own_index <= peer_index else -1


def list_masks(parameters: MaskParameters, member: str, seeds: bytes) -> list[Mask]:
    """Return the masks that `member` adds, given its SeedList."""
    own_index = parameters.indexes[member]
    return [(seed, _get_sign(own_index, index)) for index, seed in enumerate(split_seeds(seeds))]


def negate_masks(masks: Iterable[Mask]) -> list[Mask]:
    return [(seed, -sign) for seed, sign in masks]


def list_disagreeing_peers(
    parameters: MaskParameters, member: str, updates: Mapping[str, Masking]
) -> set[str]:
    """Return the senders of `updates` whose hash of their pair seed with `member` differs from its own."""
    indexes, hashes = parameters.indexes, updates[member].seed_hashes[0]
    return {
        peer
        for peer, masking in updates.items()
        if get_seed(hashes, indexes[peer]) != get_seed(masking.seed_hashes[0], indexes[member])
    }


def list_released_seeds(parameters: MaskParameters, inputs: Mapping[str, Masking]) -> dict[str, list[int]]:
    """Return, for each input by sorted name, the indexes of its seeds that do not cancel in the sum."""
    released = {}
    for member in sorted(inputs):
        cancelled = inputs.keys() - list_disagreeing_peers(parameters, member, inputs) - {member}
        released[member] = [index for peer, index in parameters.indexes.items() if peer not in cancelled]
    return released


def select_seeds(seeds: bytes, indexes: Iterable[int]) -> bytes:
    return b"".join(get_seed(seeds, index) for index in indexes)


def is_release_valid(masking: Masking, indexes: list[int], part: bytes) -> bool:
    """Return whether `part` has the seeds of `masking` at `indexes`."""
    has_length = len(part) == SEED_BYTES * len(indexes)
    return has_length and hash_seeds(part) == select_seeds(masking.seed_hashes[0], indexes)


def verify_released_seeds(
    parameters: MaskParameters, inputs: Mapping[str, Masking], seeds: bytes
) -> list[Mask]:
    """Return the masks that unmask the sum of `inputs`; raise InvalidInputError for wrong ReleasedSeeds."""
    masks, offset = list[Mask](), 0
    for member, indexes in list_released_seeds(parameters, inputs).items():
        part = seeds[offset : (offset := offset + SEED_BYTES * len(indexes))]
        if not is_release_valid(inputs[member], indexes, part):
            raise InvalidInputError(f"the released seeds of {member!r} do not match its seed_hashes")
        signs = (-_get_sign(parameters.indexes[member], index) for index in indexes)
        masks += zip(split_seeds(part), signs, strict=True)
    if offset != len(seeds):
        raise InvalidInputError(f"the released seeds have {len(seeds)} bytes, expected {offset}")
    return masks
