"""The group secrets that a home's decryption keys open, and the content keys that follow from them."""

from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import product
from typing import TypeVar

from msgspec.structs import replace

from fedvault.errors import RefusedError
from fedvault.formats.blobs import BlobHeader
from fedvault.formats.config import DEFAULT_TASK, LEDGER_VERSION, Config, Group, GroupKey, KeyId
from fedvault.formats.key_records import AuditorAccess, AuditorAccessQuery
from fedvault.formats.requests import GroupKeyQuery
from fedvault.formats.round_ids import describe_task
from fedvault.formats.statements import Statement, StoredModel
from fedvault.home.directory import Home
from fedvault.ledger.access.group_keys import MAX_ROW_SECRETS
from fedvault.ledger.access.readers import list_recipients_by_round
from fedvault.ledger.proposals.auditor_access import select_approved_auditors
from fedvault.remote.ledger_client import Head, LedgerClient
from fedvault.runtime.tasks import set_stage
from fedvault.shards import keys
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.errors import InvalidBlobError

T = TypeVar("T")


async def fetch_auditor_access(ledger: LedgerClient, head: Head) -> AuditorAccess:
    access: AuditorAccess = await ledger.run_query(AuditorAccessQuery(head.state.task), AuditorAccess, head)
    return access


async def fetch_reader_config(ledger: LedgerClient, head: Head) -> Config:
    """Return the config of `head` with only the auditors that may read its task."""
    if not head.state.is_finished:
        return head.config
    return select_approved_auditors(head.config, await fetch_auditor_access(ledger, head))


def needs_auditor_approval(head: Head) -> bool:
    """Return whether a proposal can withhold the task of `head` from an auditor."""
    return head.state.is_finished and head.state.task != DEFAULT_TASK


def _describe_missing_approval(name: str) -> str:
    return f"needs the participants' approval of a proposal with --approve-auditor {name}"


async def check_auditor_approval(ledger: LedgerClient, name: str) -> None:
    """Raise RefusedError if the task of `ledger` is withheld from `name`, which may still have its keys."""

    async def is_withheld(head: Head) -> bool:
        return (
            needs_auditor_approval(head)
            and any(item.name == name and item.state == "active" for item in head.config.auditors)
            and name not in (await fetch_auditor_access(ledger, head)).approved
        )

    if await is_withheld(ledger.head) and await is_withheld(await ledger.read_barrier()):
        raise RefusedError(f"{name!r} may not read {ledger.task!r}: it {_describe_missing_approval(name)}")


async def _add_further_rows(ledger: LedgerClient, head: Head, key: GroupKey) -> GroupKey:
    rows = [key]
    while len(rows[-1].wrapped_secrets) >= MAX_ROW_SECRETS and (
        page := await ledger.run_query(
            GroupKeyQuery(key.key_id, key.generation, len(rows)), list[GroupKey], head
        )
    ):
        rows += page
    return replace(key, wrapped_secrets=tuple(item for row in rows for item in row.wrapped_secrets))


async def fetch_group_key(ledger: LedgerClient, head: Head, key_id: KeyId) -> GroupKey:
    """Return a generation that exists at `head`, with the secrets that were shared after its creation."""
    page: list[GroupKey] = await ledger.run_query(
        GroupKeyQuery(key_id, key_id.generation), list[GroupKey], head
    )
    return await _add_further_rows(ledger, head, page[0])


async def iterate_group_keys(ledger: LedgerClient, head: Head, group: Group) -> AsyncIterator[GroupKey]:
    """Yield every generation of `group` as `fetch_group_key` does, oldest first."""
    # Generation 0 of a task that a proposal created has no secret.
    last, generation = head.config.get_group_key(group).key_id, int(head.state.task != DEFAULT_TASK)
    while generation <= last.generation:
        query = GroupKeyQuery(replace(last, generation=generation), last.generation)
        for key in await ledger.run_query(query, list[GroupKey], head):
            yield await _add_further_rows(ledger, head, key)
            generation += 1


async def read_upgraded_head(ledger: LedgerClient) -> Head:
    """Return the head after a read barrier, once the validators have upgraded the ledger."""
    head = await ledger.read_barrier()
    while head.config.version < LEDGER_VERSION:
        set_stage("waiting for the validators to upgrade the ledger", "unavailable")
        head = await ledger.wait_for_head(head.header.height + 1)
    return head


async def try_content_keys(content_keys: Sequence[bytes], read: Callable[[bytes], Awaitable[T]]) -> T:
    """Return the first result of `read(key)`. Raise InvalidBlobError if it does so for every key."""
    for content_key in content_keys[:-1]:
        with suppress(InvalidBlobError):
            return await read(content_key)
    return await read(content_keys[-1])


@dataclass(frozen=True, slots=True)
class GroupSecret:
    """An unwrapped secret that matches `key`, which is kept without its wrapped secrets and round keys.

    With `round_number`, it is only that round's secret.
    """

    key: GroupKey
    value: bytes = field(repr=False)
    round_number: int | None = None

    def derive_round_secret(self, round_number: int) -> bytes:
        """A version 1 generation has one secret for all its rounds."""
        if self.key.version == 1 or self.round_number == round_number:
            return self.value
        if self.round_number is not None:
            raise AssertionError(f"round_number={round_number}, expected {self.round_number}")
        return keys.derive_round_secret(self.value, self.key.key_id, round_number)

    def unwrap_update_key(self, consortium_id: bytes, statement: Statement) -> bytes:
        """Raise InvalidBlobError if the sender's wrapped key is invalid."""
        secret = self.value if statement.masking else self.derive_round_secret(statement.round_number)
        private_key = keys.derive_private_key(secret, self.key)
        return keys.unwrap_content_key(
            statement.wrapped_key, private_key, consortium_id, statement.blob.header
        )

    def derive_model_keys(self, consortium_id: bytes, header: BlobHeader, fingerprint: bytes) -> list[bytes]:
        """Return the candidates for a model's content key. Only a version 1 generation gives several."""
        fingerprint = fingerprint if isinstance(header.size, int) else b""
        return [
            keys.derive_content_key(secret, consortium_id, header, self.key.generation, fingerprint)
            for secret in keys.list_equivalent_secrets(self.value, self.key)
        ]


class Keyring:
    """The group secrets of one reader. Each of `key_names` is "decryption" or "aggregator-decryption"."""

    def __init__(self, home: Home, *key_names: str) -> None:
        self._home, self._key_names = home, key_names
        self._secrets: dict[tuple[KeyId, int | None], GroupSecret] = {}

    def _load_secrets(self) -> dict[bytes, bytes]:
        """A rotation adds to a key file, so the files are read each time."""
        own_secrets = (secret for name in self._key_names for secret in self._home.load_secrets(name))
        return {keys.derive_encryption_public_key(secret): secret for secret in own_secrets}

    def unwrap_secret(self, key: GroupKey, round_number: int | None = None) -> bytes | None:
        """Return the secret of `key`, or of its round `round_number`, if it is wrapped to this reader."""
        own = self._load_secrets()
        for item in key.wrapped_secrets:
            if (
                item.reader_key in own
                and item.round_number == round_number
                and (
                    secret := keys.unwrap_group_secret(
                        key, item.ciphertext, own[item.reader_key], round_number
                    )
                )
            ):
                return secret
        return None

    def find_secret(self, key_id: KeyId, round_number: int, *committed: GroupKey) -> GroupSecret | None:
        """Return the secret of the generation, or else of its round, from the cache or from `committed`."""
        if cached := self._secrets.get((key_id, None)) or self._secrets.get((key_id, round_number)):
            return cached
        for scope, key in product((None, round_number), committed):
            if key.key_id == key_id and (value := self.unwrap_secret(key, scope)):
                secret = GroupSecret(replace(key, wrapped_secrets=(), round_keys=b""), value, scope)
                return self._secrets.setdefault((key_id, scope), secret)
        return None

    async def wait_for_secret(
        self, ledger: LedgerClient, group: Group, generation: int, round_number: int
    ) -> GroupSecret:
        """Return the secret of the generation that `round_number` uses, or that round's own.

        A new reader waits until another has shared it. Raise RefusedError if this reader may not have it.
        """
        key_id, head = KeyId(ledger.task, group, generation), ledger.head
        if secret := self.find_secret(
            key_id, round_number, *head.config.group_keys, *head.round_config.group_keys
        ):
            return secret
        # An earlier generation needs only f + 1 validators. A refusal needs a quorum.
        if (
            head.config.version == LEDGER_VERSION
            and generation <= head.config.get_group_key(group).generation
            and (
                secret := self.find_secret(key_id, round_number, await fetch_group_key(ledger, head, key_id))
            )
        ):
            return secret
        head = await read_upgraded_head(ledger)
        while not (
            secret := self.find_secret(key_id, round_number, await fetch_group_key(ledger, head, key_id))
        ):
            parent = head.state.round.parent
            is_parent = parent is not None and parent.round_number == round_number
            config = await fetch_reader_config(ledger, head)
            recipients = list_recipients_by_round(
                config, head.round_config, head.state.round.number, key_id, is_parent
            )
            if recipients[None].union(recipients.get(round_number, ())).isdisjoint(self._load_secrets()):
                name, cause = self._home.name, f"lacks generation {generation} of their key"
                if name in config.all_trainers and name not in config.trainers:
                    cause = "is not a participant"
                elif any(item.name == name and item not in config.auditors for item in head.config.auditors):
                    cause = _describe_missing_approval(name)
                raise RefusedError(f"{name!r} may not read {group}{describe_task(ledger.task)}: it {cause}")
            set_stage(f"waiting for a reader of the {group} key to run `fedvault keys sync`", "unavailable")
            head = await ledger.wait_for_head(head.header.height + 1)
        return secret

    async def wait_for_model_cipher(
        self, ledger: LedgerClient, header: BlobHeader, generation: int
    ) -> BlobCipher:
        """Return the cipher of a model with slices, which need not have been computed yet."""
        consortium_id = ledger.genesis.consortium_id
        secret = await self.wait_for_secret(ledger, "models", generation, header.round_number)
        return BlobCipher(consortium_id, header, secret.derive_model_keys(consortium_id, header, b"")[0])

    async def wait_for_content_keys(
        self, ledger: LedgerClient, stored: Statement | StoredModel
    ) -> list[bytes]:
        """Return the candidates for the content key of an update or a model, the most likely first."""
        header, consortium_id = stored.blob.header, ledger.genesis.consortium_id
        group: Group = stored.key_group if isinstance(stored, Statement) else "models"
        secret = await self.wait_for_secret(ledger, group, stored.key_generation, header.round_number)
        if isinstance(stored, Statement):
            return [secret.unwrap_update_key(consortium_id, stored)]
        return secret.derive_model_keys(consortium_id, header, stored.fingerprint)
