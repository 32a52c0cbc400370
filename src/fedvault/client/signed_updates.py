"""Encoding, signing, uploading and certifying an update. The caller decides whether it may be signed."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from fedvault.aggregation.partitions import plan_partitions
from fedvault.client.blob_reads import derive_own_content_keys
from fedvault.client.ledger_reads import get_round_state
from fedvault.client.masked_updates import PinnedRound, RoundPayload, build_round_payload, fetch_pinned_round
from fedvault.client.session import Session
from fedvault.client.signing_keys import load_decryption_secret, load_submit_key
from fedvault.client.updates import NewUpdate
from fedvault.formats import requests
from fedvault.formats.blobs import Blob, BlobHeader, Receipt, list_holders
from fedvault.formats.blocks import RecordProof
from fedvault.formats.config import StorageNode
from fedvault.formats.encoding import encode
from fedvault.formats.round_records import MaskedUpdateRecord, UpdateRecord
from fedvault.formats.statements import (
    MaskedProtection,
    MemberSignature,
    SignedStatement,
    Statement,
    sign_statement,
)
from fedvault.ledger.heads import Head
from fedvault.network.pool import ConnectionPool
from fedvault.remote.certification import certify_blob, check_authorization
from fedvault.remote.shard_writer import Upload
from fedvault.remote.transfers import MIN_HOLDER_BYTES_PER_SECOND, compute_transfer_timeout
from fedvault.runtime.tasks import set_timeout_cause
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.codec import encode_payload
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import compute_shard_root
from fedvault.shards.keys import derive_content_key, wrap_content_key


@dataclass(frozen=True, slots=True)
class EncodedUpdate:
    """An update's statement, its hash table and its shards, and the caller's `reference`.

    Only inspectors may get `seeds`.
    """

    statement: Statement
    table: bytes
    shards: list[memoryview]
    reference: str
    seeds: bytes


def _encode_shards(
    session: Session, payload: RoundPayload, header: BlobHeader, content_key: bytes
) -> tuple[Blob, bytes, list[memoryview]]:
    """Return the blob, its hash table and its shards."""
    consortium_id, geometry = session.genesis.consortium_id, Geometry(header)
    size = geometry.shard_bytes
    buffer = session.buffers.allocate(geometry.shard_count * size)
    shards = [buffer[index * size : (index + 1) * size] for index in range(geometry.shard_count)]
    cipher = BlobCipher(consortium_id, header, content_key)
    table = encode_payload(cipher, payload.content, payload.slice_hashes, shards)
    return Blob(header, compute_shard_root(consortium_id, header, table)), table, shards


async def encode_again(session: Session, update: NewUpdate, statement: Statement) -> EncodedUpdate | None:
    """Return the shards of `statement`, or None if it is of version 1 or the home lacks its secret."""
    ledger = session.ledger
    head = await ledger.wait_for_head(min_round=statement.round_number) if statement.masking else None
    payload = RoundPayload.from_update(update)
    if head:
        state = await get_round_state(ledger, head, statement.round_number)
        payload = await build_round_payload(session, await fetch_pinned_round(session, head, state), update)
    if statement.fingerprint == payload.fingerprint:
        for content_key in derive_own_content_keys(session, statement):
            blob, table, shards = _encode_shards(session, payload, statement.blob.header, content_key)
            if blob == statement.blob:
                return EncodedUpdate(statement, table, shards, update.origin.reference, payload.seeds)
    return None


async def send_shard(
    pool: ConnectionPool,
    encoded: EncodedUpdate,
    authorization: SignedStatement,
    node: StorageNode,
    index: int,
    on_sent: Callable[[], None] | None = None,
) -> Receipt:
    request, shard = requests.StoreShard(authorization, index, encoded.table), encoded.shards[index]
    timeout, byte_rate = compute_transfer_timeout(len(shard)), MIN_HOLDER_BYTES_PER_SECOND
    return await pool.call(
        node.endpoint, request, Receipt, body=shard, on_sent=on_sent, timeout=timeout, min_byte_rate=byte_rate
    )


async def encode_update(
    session: Session, head: Head, update: NewUpdate, pinned: PinnedRound
) -> EncodedUpdate:
    """Mask, encrypt and encode `update` for the round `pinned`, with the member's secret at `head`."""
    consortium_id, parent = session.genesis.consortium_id, pinned.state.parent
    assert parent is not None
    payload = await build_round_payload(session, pinned, update)
    header = BlobHeader(pinned.state.round_id, session.home.name, payload.shape, pinned.config.storage.code)
    group_key = pinned.config.get_group_key("models" if payload.masking else "updates")
    secret = load_decryption_secret(session, head)
    content_key = derive_content_key(secret, consortium_id, header, group_key.generation, payload.fingerprint)
    blob, table, shards = await asyncio.to_thread(_encode_shards, session, payload, header, content_key)
    public_key = group_key.public_key if payload.masking else group_key.get_round_key(header.round_number)
    wrapped_key = wrap_content_key(content_key, public_key, consortium_id, header)
    statement = Statement(
        blob,
        payload.fingerprint,
        parent.fingerprint,
        session.definition.spec_digest,
        group_key.generation,
        MaskedProtection(wrapped_key, payload.masking) if payload.masking else wrapped_key,
    )
    return EncodedUpdate(statement, table, shards, update.origin.reference, payload.seeds)


class SignedUpdate:
    """An update with its upload authorization, under the submit key of `head`."""

    def __init__(self, session: Session, head: Head, encoded: EncodedUpdate) -> None:
        self._session, self.encoded, self._key = session, encoded, load_submit_key(session, head)
        self._round_config, self._approvals = head.round_config, tuple[MemberSignature, ...]()
        consortium_id, blob = session.genesis.consortium_id, encoded.statement.blob
        self.authorization = sign_statement(self._key, consortium_id, encoded.statement)
        # A bound method would form a reference cycle, which keeps the shards until a garbage collection.
        sender = _ShardSender(session, head, encoded, self.authorization)
        self.upload = Upload(
            consortium_id,
            blob,
            head.round_config.storage,
            session.uploads,
            sender.send_shard,
            check_refusal=partial(check_authorization, session.ledger, self.authorization),
            read_head=session.ledger.find_confirmed_head,
            renew=sender.renew_receipt,
        )

    @property
    def is_stored(self) -> bool:
        return len(self.upload.receipts) == len(self.encoded.shards)

    def sign_request(self, holders: tuple[int, ...]) -> SignedStatement:
        consortium_id, encoded = self._session.genesis.consortium_id, self.encoded
        return sign_statement(self._key, consortium_id, encoded.statement, holders, encoded.reference)

    def _create_record(self, receipts: tuple[Receipt, ...]) -> UpdateRecord:
        request = self.sign_request(list_holders(receipts))
        if self.encoded.statement.masking:
            return MaskedUpdateRecord(request, receipts, self._approvals)
        return UpdateRecord(request, receipts)

    def _report_cause(self, cause: str) -> None:
        """Until every shard is stored, a timeout describes the upload."""
        if self.is_stored:
            set_timeout_cause(cause)

    async def collect_approvals(self) -> None:
        """Return once a majority of the inspectors has approved the update, if it is masked."""
        if self.encoded.statement.masking and not self._approvals:
            from fedvault.remote.inspectors import collect_approvals

            session = self._session
            self._approvals = await collect_approvals(
                session.pool,
                session.ledger,
                self._round_config,
                self.authorization,
                self.encoded.seeds,
                self._report_cause,
            )

    async def certify(self) -> RecordProof:
        """Complete the upload, and commit its record. The proof may be that of an earlier, equal update."""
        await self.collect_approvals()
        return await certify_blob(self._session.ledger, self.upload, self._create_record)


class _ShardSender:
    """Sends an update's shards, and announces their holders to the active aggregators."""

    def __init__(self, session: Session, head: Head, encoded: EncodedUpdate, signed: SignedStatement) -> None:
        self._pool, self._encoded, self._signed = session.pool, encoded, signed
        self._holders: list[int | None] = [None] * len(encoded.shards)
        self._aggregators = {
            machine.get_endpoint(head.config)
            for partition in plan_partitions(session.genesis, head.config)
            for machine in partition.committee[: head.config.aggregator_threshold]
        }

    def _announce_shard(self, node_id: int, index: int) -> None:
        """Let the aggregators read shards from the nodes' memory while the others are still being sent.

        The first announcement starts their reads, the second has enough shards, and the last has all sources.
        """
        encoded, holders = self._encoded, self._holders
        code = encoded.statement.blob.header.code
        counts = (code.data_shards + 1) // 2, code.data_shards, code.shard_count
        is_new, holders[index] = holders[index] is None, node_id
        if is_new and (count := len(holders) - holders.count(None)) in counts:
            table = encoded.table if count == counts[0] else b""
            announcement = encode(requests.AnnounceUpdate(encoded.statement, tuple(holders), table))
            for endpoint in self._aggregators:
                self._pool.notify(endpoint, announcement)

    async def send_shard(self, node: StorageNode, index: int) -> Receipt:
        on_sent = partial(self._announce_shard, node.node_id, index)
        return await send_shard(self._pool, self._encoded, self._signed, node, index, on_sent)

    async def renew_receipt(self, node: StorageNode, index: int) -> Receipt:
        request = requests.StoreShard(self._signed, index, self._encoded.table)
        return await self._pool.call(node.endpoint, request, Receipt, timeout=None)
