"""Sharing the generations of the group keys with the readers that joined after their creation."""

import logging
from collections.abc import Awaitable, Callable, Iterable
from typing import NamedTuple

from fedvault.errors import RefusedError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.config import GROUPS, Config, GroupKey, KeyId
from fedvault.formats.encoding import Tag
from fedvault.formats.key_records import MAX_SHARE_COUNT, SecretShare, SecretSharesRecord
from fedvault.formats.round_records import ModelRecord
from fedvault.formats.signatures import SigningKey
from fedvault.formats.state import ModelReference
from fedvault.ledger.access.readers import list_recipients_by_round
from fedvault.remote.keyring import (
    Keyring,
    fetch_group_key,
    fetch_reader_config,
    iterate_group_keys,
    read_upgraded_head,
)
from fedvault.remote.ledger_client import Head, LedgerClient
from fedvault.remote.task_history import fetch_finished_tasks
from fedvault.runtime.tasks import gather_all
from fedvault.shards.keys import wrap_group_secret

logger = logging.getLogger(__name__)


class SecretId(NamedTuple):
    """The name of a generation's secret, or with `round_number` of that round's."""

    key_id: KeyId
    round_number: int | None = None


class KeySharer:
    """A holder of group secrets that gives them to the entitled readers that lack a valid copy.

    `load_signing_keys` returns the candidates for its client key or aggregator key. `report` is called with
    the description of each record that commits.
    """

    def __init__(
        self,
        ledger: LedgerClient,
        keyring: Keyring,
        load_signing_keys: Callable[[], list[SigningKey]],
        report: Callable[[str], object] = logger.info,
    ) -> None:
        self._ledger, self._keyring, self._load_signing_keys = ledger, keyring, load_signing_keys
        self._report, self._task_sharers = report, dict[str, KeySharer]()
        # For each secret in use, the reader keys that are known to have it.
        self._holders: dict[SecretId, set[bytes]] = {}
        self._parent: tuple[ModelReference | None, KeyId | None] = None, None

    async def _find_parent_key_id(self, head: Head) -> KeyId | None:
        parent = head.state.round.parent
        if parent and parent != self._parent[0]:
            record = (await self._ledger.find_record(parent.round_number, MODEL_MEMBER)).proof.record
            assert isinstance(record, ModelRecord) and record.attested.manifest.model
            self._parent = (
                parent,
                KeyId(self._ledger.task, "models", record.attested.manifest.model.key_generation),
            )
        return self._parent[1]

    async def _list_recipients(self, head: Head, config: Config, secret_id: SecretId) -> set[bytes]:
        key_id, round_number = secret_id
        is_parent_key = round_number is None and key_id == await self._find_parent_key_id(head)
        recipients = list_recipients_by_round(
            config, head.round_config, head.state.round.number, key_id, is_parent_key
        )
        return recipients[round_number] - self._holders.get(secret_id, set())

    def _unwrap_secret(self, key: GroupKey, round_number: int | None) -> bytes | None:
        if round_number is None:
            return self._keyring.unwrap_secret(key)
        secret = self._keyring.find_secret(key.key_id, round_number, key)
        return secret.derive_round_secret(round_number) if secret else None

    def _create_shares(
        self, key: GroupKey, reader_keys: set[bytes], round_number: int | None = None
    ) -> list[SecretShare]:
        if (secret := self._unwrap_secret(key, round_number)) is None:
            return []
        valid = {wrap_group_secret(secret, key.key_id, item, round_number) for item in reader_keys}
        if (holders := self._holders.get(SecretId(key.key_id, round_number))) is not None:
            holders.update(item.reader_key for item in valid.intersection(key.wrapped_secrets))
        return [SecretShare(key.key_id, item) for item in valid.difference(key.wrapped_secrets)]

    async def list_current_shares(self, head: Head) -> list[SecretShare]:
        """Return the missing shares of the generations in force, of the current round and of its parent."""
        secret_ids = {
            SecretId(key.key_id) for key in (*head.config.group_keys, *head.round_config.group_keys)
        }
        secret_ids.add(SecretId(head.round_config.get_group_key("updates").key_id, head.state.round.number))
        if parent_key_id := await self._find_parent_key_id(head):
            secret_ids.add(SecretId(parent_key_id))
        self._holders = {item: self._holders.get(item, set()) for item in secret_ids}
        config, shares = await fetch_reader_config(self._ledger, head), []
        for secret_id in secret_ids:
            if recipients := await self._list_recipients(head, config, secret_id):
                key = await fetch_group_key(self._ledger, head, secret_id.key_id)
                shares += self._create_shares(key, recipients, secret_id.round_number)
        return shares

    async def _list_all_shares(self, head: Head) -> list[SecretShare]:
        config, shares = await fetch_reader_config(self._ledger, head), []
        for group in GROUPS:
            async for key in iterate_group_keys(self._ledger, head, group):
                shares += self._create_shares(
                    key, await self._list_recipients(head, config, SecretId(key.key_id))
                )
        return shares

    async def _submit_shares(self, list_shares: Callable[[Head], Awaitable[list[SecretShare]]]) -> None:
        """Submit records until `list_shares` returns nothing."""
        ledger = self._ledger
        while shares := tuple(
            (await list_shares(head := await read_upgraded_head(ledger)))[:MAX_SHARE_COUNT]
        ):
            signing_keys = self._load_signing_keys()
            signer = next(
                (key for key in signing_keys if key.public_key in head.config.identities), signing_keys[-1]
            )
            signature = signer.sign(Tag.SECRET_SHARES, ledger.genesis.consortium_id, shares)
            try:
                await ledger.submit_record(SecretSharesRecord(shares, signer.public_key, signature))
                self._report(f"shared {len(shares)} wrapped secrets with new readers")
            except RefusedError:
                # The refusal came after a read barrier, so a newer head means that another holder was faster.
                if ledger.head.state == head.state:
                    raise

    async def share_restored_key(self, head: Head) -> None:
        """Share the generations in use if the parent may predate every aggregator.

        That follows a rollback, or a replacement of aggregators, which leaves former readers and a rotation.
        """
        parent, rollbacks = head.state.round.parent, head.state.rollbacks
        is_restored = parent and rollbacks and rollbacks[-1].restored_round == parent.round_number
        if is_restored or (
            head.config.tasks.former_readers
            and await self._find_parent_key_id(head) != head.round_config.get_group_key("models").key_id
        ):
            await self.share_current_keys()

    async def share_current_keys(self) -> None:
        """Share what the current round and the next need."""
        await self._submit_shares(self.list_current_shares)

    def _list_task_sharers(self, tasks: Iterable[str]) -> list["KeySharer"]:
        self._task_sharers = {
            task: self._task_sharers.get(task)
            or KeySharer(self._ledger.for_task(task), self._keyring, self._load_signing_keys, self._report)
            for task in tasks
        }
        return list(self._task_sharers.values())

    async def share_task_keys(self) -> None:
        """Also give the auditors every earlier generation. Aggregators keep their budget for rounds."""
        await self.share_current_keys()
        await self._submit_shares(self._list_all_shares)

    async def share_all_keys(self) -> None:
        """Like `share_task_keys`, for every task, also each finished one."""
        head = await self._ledger.read_barrier()
        finished = (item.config.task.name for item in await fetch_finished_tasks(self._ledger, head))
        for sharer in self._list_task_sharers([*head.config.task_names, *finished]):
            await sharer.share_task_keys()

    async def watch_readers(self) -> None:
        """Share until cancelled. Earlier generations are read again only if a key may be entitled."""
        head, examined = await self._ledger.read_barrier(), None
        while True:
            state, config = head.state, head.config
            trainer_keys = [item.decryption_key for item in config.all_trainers.values()]
            entitlements = (
                config.auditors,
                trainer_keys,
                state.all_rollbacks,
                [item.digest for item in state.proposals],
            )
            phases = [(item.round_id, item.phase) for item in state.current_rounds.values()]
            inputs = entitlements, config.digest, phases
            if examined is None or entitlements != examined[0]:
                await self.share_all_keys()
            elif inputs != examined:
                await gather_all(
                    sharer.share_current_keys() for sharer in self._list_task_sharers(config.task_names)
                )
            head, examined = await self._ledger.wait_for_head(head.header.height + 1), inputs
