"""The records that only a version 1 ledger has, and the record that upgrades it."""

from typing import Annotated, Literal, TypeAlias

from msgspec import Meta

from fedvault.formats.blobs import Blob, Code
from fedvault.formats.config import Group, GroupKey, WrappedSecret
from fedvault.formats.encoding import Digest, Name, PublicKey, Signature, Struct, Unsigned
from fedvault.formats.repair import MAX_RECORD_MOVES, Moves
from fedvault.formats.state import RevocationLink, RollbackEntry


class GroupKeyRecord(Struct, frozen=True, tag="group_key"):
    """Version 1's record that proposes or confirms a generation of a group key.

    The signer generated or unwrapped `key`, the next generation, and signs it with tag GROUP_KEY.

    `signer_key` is an aggregator's key or an auditor's client key.
    """

    key: GroupKey
    signer_key: PublicKey
    signature: Signature


class Share(Struct, frozen=True):
    """The secret of a generation that has taken effect, wrapped to one reader."""

    group: Group
    generation: Unsigned
    wrapped: WrappedSecret


class ShareRecord(Struct, frozen=True, tag="key_share"):
    """Version 1's record that gives group secrets to new readers.

    `signer_key`, a client key or an aggregator's key, signs `shares` with tag KEY_SHARE.
    """

    shares: Annotated[tuple[Share, ...], Meta(min_length=1, max_length=1000)]
    signer_key: PublicKey
    signature: Signature


class ShareRejectionRecord(Struct, frozen=True, tag="key_share_rejection"):
    """Version 1's record that rejects a shared secret.

    A reader deletes a wrapped secret of its own that does not unwrap, so that another can replace it.

    `signer_key`, the reader's client key or aggregator key, signs `share` with tag KEY_SHARE_REJECTION.
    """

    share: Share
    signer_key: PublicKey
    signature: Signature


class Version1BlobEntry(Struct, frozen=True):
    """A BlobEntry without `former_holders`."""

    ledger_index: Unsigned
    fingerprint: Digest
    blob: Blob
    holders: tuple[Unsigned, ...]
    generations: tuple[Unsigned, ...]


class Version1Relocation(Struct, frozen=True):
    entry: Version1BlobEntry
    moves: Moves


class Version1RelocationRecord(Struct, frozen=True, tag="relocation"):
    """A RelocationRecord with the entries of version 1. Any storage node may sign it."""

    relocations: Annotated[tuple[Version1Relocation, ...], Meta(min_length=1, max_length=MAX_RECORD_MOVES)]
    repairer_id: Unsigned
    signature: Signature


class UpgradeRecord(Struct, frozen=True, tag="upgrade"):
    """The last record of version 1. It needs no signature: only validators that know `version` commit it.

    The other fields initialize those of State and Config, which a replay without history could not derive.
    `codes` are the distinct erasure codes of the earlier rounds, without that of the current one.
    `past_readers` are the members that had an `updates` key under another config than the current round's.
    """

    version: Literal[2]
    last_revocation: RevocationLink | None = None
    rollbacks: tuple[RollbackEntry, ...] = ()
    codes: tuple[Code, ...] = ()
    past_readers: tuple[Name, ...] = ()


Version1Record: TypeAlias = (
    GroupKeyRecord | ShareRecord | ShareRejectionRecord | Version1RelocationRecord | UpgradeRecord
)
