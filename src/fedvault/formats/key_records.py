"""The records that create generations of the group keys, and give them to new readers."""

from typing import Annotated

from msgspec import Meta

from fedvault.formats.config import GroupKey, KeyId, WrappedSecret
from fedvault.formats.encoding import PublicKey, Signature, Struct
from fedvault.formats.statements import MemberSignatures

MAX_SHARE_COUNT = 1000


class KeyGenerationRecord(Struct, frozen=True, tag="key_generation"):
    """A group key's next generation.

    Aggregators sign (key, the readers' names, the aggregators' signing keys) with tag KEY_GENERATION.
    A signer has unwrapped the secret, and computed from it every reader's wrapped secret again.
    """

    key: GroupKey
    signatures: MemberSignatures


class SecretShare(Struct, frozen=True):
    """The secret of an existing generation, or of one of its rounds, wrapped to one more reader."""

    key_id: KeyId
    wrapped: WrappedSecret


class SecretSharesRecord(Struct, frozen=True, tag="secret_shares"):
    """Secrets for new readers. `signer_key`, a client key or aggregator key, signs with tag SECRET_SHARES."""

    shares: Annotated[tuple[SecretShare, ...], Meta(min_length=1, max_length=MAX_SHARE_COUNT)]
    signer_key: PublicKey
    signature: Signature
