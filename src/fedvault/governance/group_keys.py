"""A reader's duties for the group keys: generate and confirm generations, and share them with new readers."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress

from fedvault.client.keyring import Keyring
from fedvault.client.ledger_client import Head, LedgerClient
from fedvault.errors import FedvaultError, RefusedError
from fedvault.formats import governance as formats
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.config import Config, Group, GroupKey, Identity, WrappedSecret
from fedvault.formats.encoding import Tag
from fedvault.formats.records import Record
from fedvault.formats.round_records import ModelRecord
from fedvault.formats.signatures import SigningKey
from fedvault.governance.generations import create_group_key, wrap_secret
from fedvault.ledger.config_rules import GROUPS, get_reader_keys
from fedvault.ledger.governance_keys import find_missing_readers

RETRY_SECONDS = 1.0
STAGGER_SECONDS = 0.5
# A round counts as stalled once it has been closed for this fraction of `deadline_seconds`.
STALL_DEADLINE_FRACTION = 0.05
MIN_STALL_SECONDS = 5.0

logger = logging.getLogger(__name__)


def _has_same_key(submitted: Record, committed: Record) -> bool:
    """A confirmation also succeeds if others have completed the confirmations of its key."""
    return submitted == committed or (
        isinstance(submitted, formats.GroupKeyRecord)
        and isinstance(committed, formats.GroupKeyRecord)
        and submitted.key == committed.key
    )


def describe_record(record: formats.GovernanceRecord) -> str:
    match record:
        case formats.GroupKeyRecord(key=key):
            return f"confirmed generation {key.generation} of the {key.group} key"
        case formats.ShareRecord():
            return f"shared {len(record.shares)} wrapped secrets with new readers"
    assert isinstance(record, formats.ShareRejectionRecord)
    return (
        f"rejected an invalid secret for generation {record.share.generation} of the {record.share.group} key"
    )


class GroupKeyMaintainer:
    """`load_signing_keys` returns the candidates for the reader's client key or aggregator key.

    `report` is called with the description of each record that commits.
    """

    def __init__(
        self,
        ledger: LedgerClient,
        keyring: Keyring,
        load_signing_keys: Callable[[], list[SigningKey]],
        report: Callable[[str], object] = logger.info,
    ) -> None:
        self._ledger, self._keyring, self._load_signing_keys = ledger, keyring, load_signing_keys
        self._report = report
        self._valid_secrets: set[WrappedSecret] = set()
        # The last closed round for which a share was withheld, and the monotonic time of its release.
        self._release: tuple[int, float] | None = None

    def _find_identity(self, config: Config) -> tuple[SigningKey, Identity] | None:
        known = (key for key in self._load_signing_keys() if key.public_key in config.identities)
        return next(((key, config.identities[key.public_key]) for key in known), None)

    def _find_own_secret(self, config: Config, key: GroupKey, name: str) -> WrappedSecret | None:
        readers = get_reader_keys(config, key.group)
        return next((item for item in key.wrapped_secrets if readers.get(item.reader_key) == name), None)

    def _find_invalid_share(self, config: Config, name: str) -> formats.Share | None:
        for key in config.group_keys:
            wrapped = self._find_own_secret(config, key, name)
            # Without the decryption key in force, this machine cannot judge the ciphertext.
            if wrapped and wrapped not in self._valid_secrets and self._keyring.has_key(wrapped.reader_key):
                if self._keyring.unwrap_secret(key, [wrapped]) is None:
                    return formats.Share(key.group, key.generation, wrapped)
                self._valid_secrets.add(wrapped)
        return None

    async def _find_key_to_confirm(self, head: Head, group: Group, name: str) -> GroupKey | None:
        """Return a pending generation that unwraps or, if there is none, a new one."""
        current, has_confirmed = head.config.get_group_key(group), False
        if not current.needs_rotation:
            return None
        for pending in (item for item in head.state.pending_keys if item.group == group):
            if name in pending.confirmers:
                has_confirmed = True
                continue
            record = (await self._ledger.get_record(pending.ledger_index)).record
            assert isinstance(record, formats.GroupKeyRecord)
            wrapped = self._find_own_secret(head.config, record.key, name)
            if wrapped and self._keyring.unwrap_secret(record.key, [wrapped]):
                return record.key
        if has_confirmed:
            return None
        key = create_group_key(head.config, group, current.generation + 1)
        wrapped = self._find_own_secret(head.config, key, name)
        return key if wrapped and self._keyring.has_key(wrapped.reader_key) else None

    async def _find_parent_generation(self, head: Head) -> int | None:
        parent = head.state.round.parent
        if parent is None or head.round_config.get_group_key("models").generation == 0:
            return None
        record = (await self._ledger.find_record(parent.round_number, MODEL_MEMBER)).proof.record
        assert isinstance(record, ModelRecord) and record.attested.manifest.model
        return record.attested.manifest.model.key_generation

    def _get_release_delay(self, head: Head) -> float | None:
        """Return the seconds until a share that is withheld in the current round is due, if there is one."""
        if self._release is None or self._release[0] != head.state.round.number:
            return None
        return self._release[1] - time.monotonic()

    def _is_round_stalled(self, head: Head) -> bool:
        if head.state.round.phase != "closed":
            return False
        if (delay := self._get_release_delay(head)) is None:
            delay = max(
                STALL_DEADLINE_FRACTION * head.round_config.rounds.deadline_seconds, MIN_STALL_SECONDS
            )
            self._release = head.state.round.number, time.monotonic() + delay
        return delay <= 0

    def _select_recipients(self, head: Head, key: GroupKey, missing: set[bytes]) -> set[bytes]:
        """A superseded `updates` key opens earlier rounds. Only a stalled round justifies a new holder."""
        auditor_keys = missing & {auditor.decryption_key for auditor in head.config.auditors}
        is_sensitive = key.group == "updates" and key.needs_rotation and missing != auditor_keys
        return auditor_keys if is_sensitive and not self._is_round_stalled(head) else missing

    async def _create_shares(self, head: Head) -> tuple[formats.Share, ...]:
        parent_generation, shares = await self._find_parent_generation(head), []
        for key in head.config.group_keys:
            if missing := find_missing_readers(head.config, head.round_config, parent_generation, key):
                with suppress(RefusedError):
                    secret = self._keyring.get_group_secret(head.config, key.group, key.generation)
                    shares += [
                        formats.Share(key.group, key.generation, wrap_secret(secret, reader, key.public_key))
                        for reader in sorted(self._select_recipients(head, key, missing))
                    ]
        return tuple(shares[: formats.MAX_SHARE_COUNT])

    async def create_next_record(self, head: Head) -> formats.GovernanceRecord | None:
        """Return the most urgent record that this reader can contribute after `head`, if any."""
        if (found := self._find_identity(head.config)) is None:
            return None
        (signer, identity), consortium_id = found, self._ledger.genesis.consortium_id
        if share := self._find_invalid_share(head.config, identity.name):
            signature = signer.sign(Tag.KEY_SHARE_REJECTION, consortium_id, share)
            return formats.ShareRejectionRecord(share, signer.public_key, signature)
        if shares := await self._create_shares(head):
            return formats.ShareRecord(
                shares, signer.public_key, signer.sign(Tag.KEY_SHARE, consortium_id, shares)
            )
        for group in GROUPS if identity.role != "member" else ():
            if key := await self._find_key_to_confirm(head, group, identity.name):
                return formats.GroupKeyRecord(
                    key, signer.public_key, signer.sign(Tag.GROUP_KEY, consortium_id, key)
                )
        return None

    async def synchronize(self) -> None:
        """Submit records until this reader has nothing left to do, and withholds none from a closed round."""
        head = await self._ledger.read_barrier()
        while True:
            delay = self._get_release_delay(head)
            if (record := await self.create_next_record(head)) is None:
                if self._get_release_delay(head) is None or (delay is not None and delay <= 0):
                    return
                with suppress(TimeoutError):
                    async with asyncio.timeout(self._get_release_delay(head)):
                        await self._ledger.wait_for_head(head.header.height + 1)
                head = await self._ledger.read_barrier()
                continue
            try:
                await self._ledger.submit_record(record, _has_same_key)
                self._report(describe_record(record))
            except RefusedError:
                # The refusal came after a read barrier, so a newer head means that another reader was faster.
                if self._ledger.head.state == head.state:
                    raise
            head = await self._ledger.read_barrier()

    async def run(self, wait_for_change: Callable[[], Awaitable[object]], rank: int = 0) -> None:
        """Synchronize whenever it is due. `wait_for_change` returns once the ledger's head may be newer.

        A reader first waits in proportion to `rank`, so that usually only one generates or shares a key.
        """
        examined = None
        while True:
            head = self._ledger.head
            state = head.state
            inputs = (state.config_digest, state.pending_keys, state.round.parent, state.round.phase)
            try:
                if inputs != examined and (
                    await self.create_next_record(head) or self._get_release_delay(head) is not None
                ):
                    await asyncio.sleep(rank * STAGGER_SECONDS)
                    await self.synchronize()
                examined = inputs
                if self._ledger.head is head:
                    await wait_for_change()
            except FedvaultError as error:
                logger.warning("cannot maintain the group keys: %s", error)
                await asyncio.sleep(RETRY_SECONDS)
