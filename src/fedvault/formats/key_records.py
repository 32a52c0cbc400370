"""The records that create generations of the group keys, and give them to new readers."""

from typing import Annotated

from msgspec import Meta

from fedvault.formats.config import GroupKey, KeyId, WrappedSecret
from fedvault.formats.encoding import Name, PublicKey, Signature, Struct, Unsigned
from fedvault.formats.governance import KeyReplacement
from fedvault.formats.round_ids import TaskName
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


class KeyConfirmation(Struct, frozen=True):
    """An auditor's claim that it opens every generation, of every task, in the first `record_count` records.

    `sequence` is that of the auditor's entry in the config.
    """

    auditor: Name
    sequence: Unsigned
    record_count: Unsigned


class KeyConfirmationRecord(Struct, frozen=True, tag="key_confirmation"):
    """The record that lets a proposal remove another auditor.

    `signature` is the KEY_CONFIRMATION signature of `confirmation` by the auditor's client key.
    """

    confirmation: KeyConfirmation
    signature: Signature

    @property
    def member(self) -> str:
        return self.confirmation.auditor


class AuditorAccess(Struct, frozen=True):
    """The active auditors that may have one task's keys, and those with a current KeyConfirmation.

    The answer to a query also has the KeyReplacement of each auditor or member that has one.
    """

    approved: tuple[Name, ...]
    confirmed: tuple[Name, ...]
    key_replacements: tuple[KeyReplacement, ...] = ()


class AuditorAccessQuery(Struct, frozen=True, tag="auditor_access"):
    """A query for the auditors' access to any task. Answer: AuditorAccess."""

    task: TaskName
