"""Canonical MessagePack encoding, and the domain tags of every hash, signature and derived key."""

from enum import Enum
from functools import cache
from typing import Annotated, Any, TypeAlias, TypeVar

import msgspec
from blake3 import blake3

from fedvault.errors import InvalidInputError

T = TypeVar("T")

Buffer: TypeAlias = bytes | bytearray | memoryview
Digest: TypeAlias = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
PublicKey: TypeAlias = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
Signature: TypeAlias = Annotated[bytes, msgspec.Meta(min_length=64, max_length=64)]
# The upper bound keeps sums of a few values within SQLite's and MessagePack's 64-bit integers.
Unsigned: TypeAlias = Annotated[int, msgspec.Meta(ge=0, le=2**53)]
Name: TypeAlias = Annotated[str, msgspec.Meta(max_length=96)]
Text: TypeAlias = Annotated[str, msgspec.Meta(max_length=1000)]

ZERO_DIGEST = bytes(32)


class Struct(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """Base of every encoded type: a MessagePack array of the fields, in order.

    msgspec encodes trailing defaults too, so a new field changes every digest of a stored type. Add a
    subclass with a new tag instead.
    """


class Tag(Enum):
    """Domain tags, each with its first version. A final NUL byte makes no tag a prefix of another."""

    GENESIS = b"fedvault/1/genesis\0"
    GENESIS_APPROVAL = b"fedvault/1/genesis-approval\0"
    POSSESSION = b"fedvault/1/possession\0"
    SPEC = b"fedvault/1/spec\0"
    CONFIG = b"fedvault/1/config\0"
    STATE = b"fedvault/1/state\0"
    VALIDATORS = b"fedvault/1/validators\0"
    HEADER = b"fedvault/1/header\0"
    RECORD = b"fedvault/1/record\0"
    MERKLE_NODE = b"fedvault/1/merkle-node\0"
    NOTARIZE = b"fedvault/1/notarize\0"
    NULLIFY = b"fedvault/1/nullify\0"
    FINALIZE = b"fedvault/1/finalize\0"
    CLOSE = b"fedvault/1/close\0"
    RESTART = b"fedvault/1/restart\0"
    STATEMENT = b"fedvault/1/statement\0"
    REVOCATION = b"fedvault/1/revocation\0"
    RECEIPT = b"fedvault/1/receipt\0"
    ATTESTATION = b"fedvault/1/attestation\0"
    EXCLUSION = b"fedvault/1/exclusion\0"
    NODE_STATE = b"fedvault/1/node-state\0"
    NODE_LOSS = b"fedvault/1/node-loss\0"
    RELOCATION = b"fedvault/1/relocation\0"
    PROPOSAL = b"fedvault/1/proposal\0"
    APPROVAL = b"fedvault/1/approval\0"
    WITHDRAWAL = b"fedvault/1/withdrawal\0"
    EDIT = b"fedvault/1/edit\0"
    GROUP_KEY = b"fedvault/1/group-key\0"
    KEY_SHARE = b"fedvault/1/key-share\0"
    KEY_SHARE_REJECTION = b"fedvault/1/key-share-rejection\0"
    PLACEMENT = b"fedvault/1/placement\0"
    SHARD_ROOT = b"fedvault/1/shard-root\0"
    CONTENT_KEY = b"fedvault/1/content-key\0"
    CONTENT_KEY_WRAP = b"fedvault/1/content-key-wrap\0"
    GROUP_KEY_WRAP = b"fedvault/1/group-key-wrap\0"
    CHUNK = b"fedvault/1/chunk\0"
    CERTIFICATION = b"fedvault/2/certification\0"
    MODEL_HOLDERS = b"fedvault/2/model-holders\0"
    REVOCATION_ENTRY = b"fedvault/2/revocation-entry\0"
    KEY_GENERATION = b"fedvault/2/key-generation\0"
    SECRET_SHARES = b"fedvault/2/secret-shares\0"
    GROUP_PRIVATE_KEY = b"fedvault/2/group-private-key\0"
    ROUND_SECRET = b"fedvault/2/round-secret\0"
    SECRET_WRAP = b"fedvault/2/secret-wrap\0"
    KEY_POSSESSION = b"fedvault/2/key-possession\0"
    DAMAGE = b"fedvault/2/damage\0"
    PARITY_SEED = b"fedvault/2/parity-seed\0"
    PARITY_MASK = b"fedvault/2/parity-mask\0"
    FINGERPRINT = b"fedvault/2/fingerprint\0"
    SLICE_HASH_KEY = b"fedvault/2/slice-hash-key\0"
    BASE_MODEL = b"fedvault/2/base-model\0"
    SLICE_KEY = b"fedvault/2/slice-key\0"
    DECISION = b"fedvault/2/decision\0"
    PARTITION = b"fedvault/2/partition\0"
    EVALUATION = b"fedvault/2/evaluation\0"
    ABSENCE = b"fedvault/2/absence\0"
    AUDIT = b"fedvault/2/audit\0"
    SHARD_PERMIT = b"fedvault/2/shard-permit\0"
    TICK = b"fedvault/2/tick\0"
    EVALUATION_WITHDRAWAL = b"fedvault/3/evaluation-withdrawal\0"
    MEASUREMENTS = b"fedvault/3/measurements\0"
    OVERDUE = b"fedvault/3/overdue\0"
    EPOCH_OFFER_KEY = b"fedvault/3/epoch-offer-key\0"
    VALIDATOR_ADDRESS = b"fedvault/3/validator-address\0"
    MODEL_PLACEMENT = b"fedvault/3/model-placement\0"
    SUBSTITUTE_HOLDERS = b"fedvault/3/substitute-holders\0"
    KEY_CONFIRMATION = b"fedvault/3/key-confirmation\0"
    OWN_NODE_STATE = b"fedvault/3/own-node-state\0"
    NODE_CHANGE_TIME = b"fedvault/3/node-change-time\0"
    EARLY_REINSTATEMENT = b"fedvault/3/early-reinstatement\0"
    EMPTY_START = b"fedvault/3/empty-start\0"
    LOG_LOSSES = b"fedvault/4/log-losses\0"
    MASK_CONTEXT = b"fedvault/4/mask-context\0"
    PAIR_SEED = b"fedvault/4/pair-seed\0"
    SELF_SEED = b"fedvault/4/self-seed\0"
    ADAPTER_TAG = b"fedvault/4/adapter-tag\0"
    DITHER = b"fedvault/4/dither\0"
    SEED_SALT = b"fedvault/4/seed-salt\0"
    SEED_HASH = b"fedvault/4/seed-hash\0"
    CHALLENGE = b"fedvault/4/challenge\0"
    INNER_PROJECTION = b"fedvault/4/inner-projection\0"
    OUTER_PROJECTION = b"fedvault/4/outer-projection\0"
    INSPECTION = b"fedvault/4/inspection\0"
    LOG_LOSS = b"fedvault/4/log-loss\0"
    ROUND_FAILURE = b"fedvault/4/round-failure\0"
    DELTA_KEY = b"fedvault/4/delta-key\0"
    SHARD_LOSS = b"fedvault/4/shard-loss\0"
    SEED_STORAGE = b"fedvault/4/seed-storage\0"


encode = msgspec.msgpack.Encoder().encode


@cache
def _get_decoder(value_type: Any) -> "msgspec.msgpack.Decoder[Any]":
    return msgspec.msgpack.Decoder(value_type)


def decode_typed(data: Buffer, value_type: Any) -> Any:
    """Decode `data` as any type expression that msgspec supports; raise InvalidInputError if malformed."""
    try:
        return _get_decoder(value_type).decode(data)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidInputError(f"malformed message: {error}") from error


def decode(data: Buffer, value_type: type[T]) -> T:
    """Decode `data` as `value_type`; raise InvalidInputError if malformed.

    Hashes and signatures always cover `encode(value)`, never the received bytes, so a non-canonical
    encoding cannot give one value two digests.
    """
    value: T = decode_typed(data, value_type)
    return value


def shorten_text(text: str, max_bytes: int) -> str:
    """Return `text`, or its beginning and "...", in at most `max_bytes` of UTF-8."""
    data = text.encode(errors="replace")
    return (data if len(data) <= max_bytes else data[: max_bytes - 3] + b"...").decode(errors="ignore")


def compute_digest(tag: Tag, value: object) -> bytes:
    """Return BLAKE3(tag || encode(value))."""
    return blake3(tag.value + encode(value)).digest()
