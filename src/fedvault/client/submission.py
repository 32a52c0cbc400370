"""The submission of a member's update."""

import asyncio
from collections import Counter
from collections.abc import Sequence
from contextlib import aclosing, suppress
from functools import partial
from typing import Any

from fedvault.aggregation.partitions import plan_partitions
from fedvault.client import results
from fedvault.client.ledger_reads import get_round_state
from fedvault.client.lineage import Origin, check_lineage, check_near_copies
from fedvault.client.session import Session
from fedvault.client.task_selection import check_other_tasks
from fedvault.client.tasks import describe_task_selection
from fedvault.errors import InvalidInputError, RefusedError, UnavailableError
from fedvault.formats import requests
from fedvault.formats.blobs import Blob, BlobHeader, Receipt, list_holders
from fedvault.formats.config import Endpoint, StorageNode
from fedvault.formats.encoding import encode
from fedvault.formats.genesis import Genesis
from fedvault.formats.round_records import EvidenceRecord, UpdateRecord
from fedvault.formats.signatures import SigningKey
from fedvault.formats.state import FingerprintEntry, UpdateEntry
from fedvault.formats.statements import SignedStatement, Statement, sign_statement
from fedvault.formats.thresholds import compute_quorum
from fedvault.home.signing_log import read_reserved_fingerprint, release_round, reserve_round
from fedvault.home.training_log import TrainingLog
from fedvault.ledger import authorization
from fedvault.remote.certification import UPLOAD_STAGE, certify_blob
from fedvault.remote.key_sharing import KeySharer
from fedvault.remote.ledger_client import HEDGE_SECONDS, Head, LedgerClient
from fedvault.remote.shard_writer import Upload
from fedvault.remote.transfers import compute_transfer_timeout
from fedvault.runtime.tasks import set_stage, start_tasks
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.codec import encode_payload
from fedvault.shards.fingerprints import (
    combine_slice_hashes,
    compute_fingerprint,
    hash_slices,
    read_payload_shape,
)
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import compute_shard_root
from fedvault.shards.keys import derive_content_key, wrap_content_key

UPLOAD_RETRY_SECONDS = 0.5
# The refusal of a late update names its round, if that is among this many.
LATE_ROUND_COUNT = 8
RESERVATION_ATTEMPT_SECONDS = 15.0


def list_version_1_fingerprints(genesis: Genesis, payload: memoryview) -> list[bytes]:
    """Return the fingerprint that `payload` had before the upgrade, if the consortium had version 1."""
    return [compute_fingerprint(payload, len(payload))] if genesis.version == 1 else []


def load_submit_key(session: Session, head: Head) -> SigningKey:
    public_key = head.config.get_trainer(session.home.name).submit_key
    key = session.home.load_signing_key("submit", public_key)
    if key.public_key != public_key:
        raise RefusedError(f"the submit key in {session.home.directory} is disabled or has been replaced")
    return key


def _describe_suspension(head: Head) -> str | None:
    """Return why the open round takes no update for now, if so."""
    if head.config.task.state == "paused":
        return f"waiting for a proposal to resume the paused task {head.state.task!r}"
    return "waiting for the aggregators to confirm new group keys" if head.round_config.awaits_keys else None


async def _reserve_at_validators(ledger: LedgerClient, signed: SignedStatement) -> bool:
    """Return True once a quorum reserves the round for `signed`, or False once it cannot.

    Two quorums share a correct validator, so two copies of one home never both get True for different
    fingerprints. The home's own signing log cannot tell what a copy has signed.
    """
    validators, counts = ledger.validators, Counter[bool]()
    required_counts = {True: compute_quorum(len(validators.endpoints)), False: validators.honest_count}
    request = requests.ReserveRound(signed, ledger.head.header.height)
    async with aclosing(validators.ask_all(request, bool)) as replies:
        async for is_reserved in replies:
            counts[is_reserved] += 1
            if counts[is_reserved] == required_counts[is_reserved]:
                break
    return counts[True] == required_counts[True]


class _Submission:
    """One payload for one round. `signed` is its upload authorization, once the payload is encoded."""

    _key: SigningKey

    def __init__(
        self, session: Session, payload: memoryview, round_number: int, origin: Origin, skip_checks: bool
    ) -> None:
        self.session, self.ledger, self.member = session, session.ledger, session.home.name
        self._round_id = self.ledger.get_round_id(round_number)
        self.payload, self.round_number, self.skip_checks = payload, round_number, skip_checks
        self.origin, self._shape = origin, read_payload_shape(payload)
        self._slice_hashes = hash_slices(self._shape, payload)
        self.fingerprint = combine_slice_hashes(self._shape, self._slice_hashes)
        self.signed: SignedStatement | None = None
        self._is_record_sent = False

    def _list_fingerprints(self) -> list[bytes]:
        return [self.fingerprint, *list_version_1_fingerprints(self.session.genesis, self.payload)]

    def _sign_request(self, holders: tuple[int, ...]) -> SignedStatement:
        assert self.signed is not None
        return sign_statement(
            self._key,
            self.session.genesis.consortium_id,
            self.signed.statement,
            holders,
            self.origin.reference,
        )

    def _create_record(self, receipts: tuple[Receipt, ...]) -> UpdateRecord:
        self._is_record_sent = True
        return UpdateRecord(self._sign_request(list_holders(receipts)), receipts)

    async def _reserve_round(self, signed: SignedStatement) -> bool:
        """Return whether a certification request for `signed` may be signed."""
        while not self.skip_checks:
            with suppress(TimeoutError):
                async with asyncio.timeout(RESERVATION_ATTEMPT_SECONDS):
                    return await _reserve_at_validators(self.ledger, signed)
            # The validators may have been replaced.
            await self.ledger.wait_for_head(self.ledger.head.header.height)
        return True

    async def _certify_update(self, upload: Upload, signed: SignedStatement) -> results.Certificate | None:
        """Return None if another update has reserved the round. The reservation overlaps the upload."""
        async with start_tasks(self._reserve_round(signed)) as (reservation,):
            set_stage(UPLOAD_STAGE)
            await upload.complete(self.ledger.head.config)
            set_stage("waiting for a quorum of validators to reserve the round", "no_quorum")
            if not await reservation:
                release_round(self.session.home, self._round_id, self.fingerprint)
                return None
        proof = await certify_blob(self.ledger, upload, self._create_record)
        return results.Certificate.from_statement(signed.statement, proof.ledger_index)

    async def _read_own_entry(self) -> tuple[Head, UpdateEntry | None]:
        """A member that is suspended or removed after its record was sent cannot learn the outcome."""
        try:
            head = await self.ledger.read_barrier()
            if self.round_number > head.state.round.number:
                return head, None
            return head, (await get_round_state(self.ledger, head, self.round_number)).find_update(
                self.member
            )
        except RefusedError as error:
            if not self._is_record_sent:
                raise
            raise UnavailableError(
                f"the update may have been certified, but the validators now refuse {self.member!r}: {error}"
            ) from error

    def _check_permission(self, head: Head) -> None:
        """Raise RefusedError unless the member may submit in the round at `head`."""
        authorization.check_round_open(head.state.round, self.round_number)
        load_submit_key(self.session, head)
        if self.member not in head.round_config.trainers:
            raise RefusedError(
                f"{self.member!r} was not an active trainer when round {self.round_number} opened, "
                f"and submits from round {self.round_number + 1}"
            )
        self.session.check_client_key()

    async def _check_ledger(self) -> results.Certificate | None:
        """After a read barrier: return the existing certificate, raise a final refusal, or return None."""
        (head, entry), round_number = await self._read_own_entry(), self.round_number
        if entry is None:
            self._check_permission(head)
            return None
        if entry.fingerprint in self._list_fingerprints():
            return results.Certificate(round_number, self.member, entry.fingerprint.hex(), entry.ledger_index)
        if self.skip_checks and not self.signed:
            if head.state.round.number == round_number:
                return None
            # No node takes shards for an ended round, but evidence needs only the signed statement.
            await self._prepare_upload(head)
        if self.skip_checks:
            certified = (await self.ledger.get_record(entry.ledger_index)).record
            assert isinstance(certified, UpdateRecord)
            # A certificate under version 1 or a replaced submit key yields no evidence.
            with suppress(RefusedError, InvalidInputError):
                await self.ledger.submit_record(EvidenceRecord(certified.signed, self._sign_request(())))
        raise RefusedError(
            f"{self.member!r} already has update {entry.fingerprint.hex()} in round {round_number}",
            "conflict",
        )

    async def _check_earlier_use(self, head: Head, fingerprint: bytes) -> bool:
        """Return whether the member has submitted `fingerprint` before; raise RefusedError for a replay."""
        query = requests.FingerprintQuery(self.member, fingerprint)
        validators = self.ledger.validators

        async def ask(endpoint: Endpoint, _: int) -> list[Any]:
            request = requests.RunQuery(query, head.state.record_count)
            return [await validators.call(endpoint, request, FingerprintEntry | None)]

        if fingerprint == self.fingerprint:
            # If this validator hides a replay, the ledger still refuses it.
            (candidate,) = await validators.ask_any(ask, HEDGE_SECONDS)
        else:
            # The ledger cannot connect a version 1 fingerprint with the update (journal/412).
            candidate = await self.ledger.run_query(query, FingerprintEntry | None, head)
        if candidate is None:
            return False
        latest = await self.ledger.read_barrier()
        earlier = await self.ledger.run_query(query, FingerprintEntry | None, latest)
        # If the round has ended meanwhile, the upload fails with the better reason.
        if earlier and earlier.round_id != self._round_id and latest.state.round.round_id == self._round_id:
            authorization.check_replay(earlier, latest.state, self.member, fingerprint)
        return earlier is not None

    async def _check_replay(self, head: Head) -> None:
        """Refuse a repeated or outdated update before it is signed, so that the member can submit another."""
        fingerprints = self._list_fingerprints()
        is_known = any([await self._check_earlier_use(head, fingerprint) for fingerprint in fingerprints])
        if head.state.rollbacks and read_reserved_fingerprint(self.session.home, self._round_id) is None:
            await check_near_copies(self.session, head, self.payload)
            if not is_known and not self.origin.has_known_parent:
                await check_lineage(self.session, head, self.payload, self.fingerprint, self.origin)

    async def _prepare_upload(self, head: Head) -> Upload:
        session, round_config, parent = self.session, head.round_config, head.state.round.parent
        consortium_id, fingerprint = session.genesis.consortium_id, self.fingerprint
        assert parent is not None
        self._key = load_submit_key(session, head)
        if not self.skip_checks:
            await self._check_replay(head)
            if not self.origin.has_known_task and not read_reserved_fingerprint(session.home, self._round_id):
                await check_other_tasks(session, head, self.payload, fingerprint)
        loop = asyncio.get_running_loop()
        reservation = loop.run_in_executor(None, reserve_round, session.home, self._round_id, fingerprint)
        header = BlobHeader(self._round_id, self.member, self._shape, round_config.storage.code)
        geometry, group_key = Geometry(header), round_config.get_group_key("updates")
        secret = session.home.load_secrets("decryption")[-1]
        content_key = derive_content_key(secret, consortium_id, header, group_key.generation, fingerprint)
        size = geometry.shard_bytes
        buffer = session.buffers.allocate(geometry.shard_count * size)
        shards = [buffer[index * size : (index + 1) * size] for index in range(geometry.shard_count)]
        table = encode_payload(
            BlobCipher(consortium_id, header, content_key), self.payload, self._slice_hashes, shards
        )
        blob = Blob(header, compute_shard_root(consortium_id, header, table))
        wrapped_key = wrap_content_key(
            content_key, group_key.get_round_key(header.round_number), consortium_id, header
        )
        statement = Statement(
            blob,
            fingerprint,
            parent.fingerprint,
            session.definition.spec_digest,
            group_key.generation,
            wrapped_key,
        )
        if (reserved := await reservation) != fingerprint.hex() and not self.skip_checks:
            raise RefusedError(
                f"this home has already signed update {reserved} for round {self.round_number}; "
                "submit that adapter again, or wait for the next round",
                "conflict",
            )
        self.signed = signed = sign_statement(self._key, consortium_id, statement)

        holders: list[int | None] = [None] * geometry.shard_count
        active_aggregators = {
            machine.get_endpoint(head.config)
            for partition in plan_partitions(session.genesis, head.config)
            for machine in partition.committee[: head.config.aggregator_threshold]
        }

        def announce_shard(node_id: int, index: int) -> None:
            # The aggregators read the shard from the node's memory while the others are still being sent.
            is_first, holders[index] = set(holders) == {None}, node_id
            announcement = encode(
                requests.AnnounceUpdate(statement, tuple(holders), table if is_first else b"")
            )
            for endpoint in active_aggregators:
                session.pool.notify(endpoint, announcement)

        async def send_shard(node: StorageNode, index: int) -> Receipt:
            return await session.pool.call(
                node.endpoint,
                requests.StoreShard(signed, index, table),
                Receipt,
                body=shards[index],
                on_sent=partial(announce_shard, node.node_id, index),
                timeout=compute_transfer_timeout(size),
            )

        return Upload(consortium_id, blob, round_config.storage, session.uploads, send_shard)

    def _is_ready(self, head: Head) -> bool:
        """Return whether `head`, which may be stale, gives no reason for a refusal."""
        try:
            self._check_permission(head)
        except RefusedError:
            return False
        return head.state.round.find_update(self.member) is None

    async def run(self) -> results.Certificate:
        set_stage("waiting for a validator")
        announced_config = self.ledger.head.config
        head = await self.ledger.wait_for_head(self.ledger.head.header.height)
        if (head.state.round.number, self.round_number) == (0, 1):
            set_stage("waiting for the aggregators to publish model 0", "unavailable")
            head = await self.ledger.wait_for_head(min_round=1)
        if head.config is not announced_config:
            await self.session.pause_repairs(self.round_number)
        if not self._is_ready(head):
            if certificate := await self._check_ledger():
                return certificate
            head = self.ledger.head
            if head.state.round.number != self.round_number:
                return await self.run()
        if _describe_suspension(head):
            while (stage := _describe_suspension(head)) and head.state.round.number == self.round_number:
                set_stage(stage, "unavailable")
                head = await self.ledger.wait_for_head(head.header.height + 1)
            return await self.run()
        load_signing_keys = partial(self.session.home.load_signing_keys, "client")
        # Every sender has the parent's key, so one whose shares are refused leaves them to the others.
        with suppress(RefusedError):
            await KeySharer(self.ledger, self.session.keyring, load_signing_keys).share_restored_key(head)
        upload = await self._prepare_upload(head)
        signed = self.signed
        assert signed is not None
        while True:
            try:
                certificate = await self._certify_update(upload, signed)
                break
            except (RefusedError, InvalidInputError, UnavailableError) as error:
                if certificate := await self._check_ledger():
                    return certificate
                try:
                    authorization.check_sender(self.session.genesis, self.ledger.head.config, signed)
                except RefusedError:
                    # The key was rotated meanwhile. Signing the same fingerprint again is not a conflict.
                    return await self.run()
                if _describe_suspension(self.ledger.head):
                    return await self.run()
                is_ledger_refusal = len(upload.receipts) == signed.statement.blob.header.code.shard_count
                if is_ledger_refusal or error.code == "no_capacity":
                    raise
                set_stage(f"retrying: {error}", "unavailable")
                await asyncio.sleep(UPLOAD_RETRY_SECONDS)
        if certificate := certificate or await self._check_ledger():
            return certificate
        raise RefusedError(
            f"another copy of the submit key of {self.member!r} has begun to submit another update to round "
            f"{self.round_number}; submit that adapter, or wait for the next round",
            "conflict",
        )


def check_member_home(session: Session) -> None:
    if session.home.identity.kind != "member":
        raise RefusedError(
            f"{session.home.name!r} is an auditor, and only a member signs updates and metrics"
        )


async def submit_update(
    session: Session, payload: memoryview, round_number: int, skip_checks: bool, origin: Origin
) -> results.Certificate:
    """Return the certificate of the canonical `payload` once it is saved. A retry returns the same one."""
    check_member_home(session)
    if len(payload) > session.definition.max_payload_length:
        raise InvalidInputError(
            f"the payload has {len(payload)} bytes, more than twice the size of the adapter spec"
        )
    submission = _Submission(session, payload, round_number, origin, skip_checks)
    log = TrainingLog(session.home, session.ledger.task)
    log.record_attempt(submission.fingerprint, round_number)
    certificate = await submission.run()
    log.delete_attempt(submission.fingerprint)
    return certificate


async def find_round_of_parent(session: Session, payload: memoryview, parents: Sequence[bytes]) -> int:
    """Return the round of an update that starts from the model with the fingerprints `parents`."""
    check_member_home(session)
    head, genesis = await session.ledger.read_barrier(), session.genesis
    current = head.state.round
    if current.parent and current.parent.fingerprint in parents:
        return current.number
    for fingerprint in (
        compute_fingerprint(payload),
        *list_version_1_fingerprints(genesis, payload),
    ):
        query = requests.FingerprintQuery(session.home.name, fingerprint)
        earlier: FingerprintEntry | None = await session.ledger.run_query(
            query, FingerprintEntry | None, head
        )
        if earlier and earlier.task == session.ledger.task and earlier.parent in parents:
            return earlier.round_number
    authorization.check_unfinished(current)
    cause = f"no recent round starts from model {parents[0].hex()}"
    for number in reversed(range(current.number)[-LATE_ROUND_COUNT:]):
        parent = (await get_round_state(session.ledger, head, number)).parent
        if parent and parent.fingerprint in parents:
            cause = f"round {number}, which started from model {parent.round_number}, has closed"
            break
    advice = f"train on the latest model, for round {current.number}{describe_task_selection(head)}"
    raise RefusedError(f"{cause}; {advice}", "round_closed")
