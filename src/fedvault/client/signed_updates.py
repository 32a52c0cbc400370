"""Encoding, signing, uploading and certifying an update. The caller decides whether it may be signed."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from fedvault.aggregation.partitions import plan_partitions
from fedvault.client.blob_reads import derive_own_content_keys
from fedvault.client.disclosure import check_other_tasks, find_latest_parent_use
from fedvault.client.session import Session
from fedvault.client.signing_keys import load_decryption_secret, load_submit_key
from fedvault.client.updates import NewUpdate
from fedvault.errors import RefusedError
from fedvault.formats import requests
from fedvault.formats.blobs import Blob, BlobHeader, Receipt, list_holders
from fedvault.formats.blocks import RecordProof
from fedvault.formats.config import StorageNode
from fedvault.formats.encoding import encode
from fedvault.formats.round_ids import RoundId
from fedvault.formats.round_records import UpdateRecord
from fedvault.formats.statements import SignedStatement, Statement, sign_statement
from fedvault.ledger.heads import Head
from fedvault.network.pool import ConnectionPool
from fedvault.remote.certification import certify_blob, check_authorization
from fedvault.remote.shard_writer import Upload
from fedvault.remote.transfers import MIN_HOLDER_BYTES_PER_SECOND, compute_transfer_timeout
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.codec import encode_payload
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import compute_shard_root
from fedvault.shards.keys import derive_content_key, wrap_content_key


@dataclass(frozen=True, slots=True)
class EncodedUpdate:
    """An update's statement, its hash table and its shards, and the caller's `reference` and `payload`."""

    statement: Statement
    table: bytes
    shards: list[memoryview]
    reference: str
    payload: memoryview


def _encode_shards(
    session: Session, update: NewUpdate, header: BlobHeader, content_key: bytes
) -> tuple[Blob, bytes, list[memoryview]]:
    """Return the blob, its hash table and its shards."""
    consortium_id, geometry = session.genesis.consortium_id, Geometry(header)
    size = geometry.shard_bytes
    buffer = session.buffers.allocate(geometry.shard_count * size)
    shards = [buffer[index * size : (index + 1) * size] for index in range(geometry.shard_count)]
    cipher = BlobCipher(consortium_id, header, content_key)
    table = encode_payload(cipher, update.payload, update.slice_hashes, shards)
    return Blob(header, compute_shard_root(consortium_id, header, table)), table, shards


def encode_again(session: Session, update: NewUpdate, statement: Statement) -> EncodedUpdate | None:
    """Return the shards of `statement`, or None if it is of version 1 or the home lacks its secret."""
    if statement.fingerprint == update.fingerprint:
        for content_key in derive_own_content_keys(session, statement):
            blob, table, shards = _encode_shards(session, update, statement.blob.header, content_key)
            if blob == statement.blob:
                return EncodedUpdate(statement, table, shards, update.origin.reference, update.payload)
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


def encode_update(session: Session, head: Head, update: NewUpdate, round_id: RoundId) -> EncodedUpdate:
    """Encrypt and encode `update` with the parent and the settings of the current round at `head`."""
    consortium_id, round_config, parent = (
        session.genesis.consortium_id,
        head.round_config,
        head.state.round.parent,
    )
    assert parent is not None
    header = BlobHeader(round_id, session.home.name, update.shape, round_config.storage.code)
    group_key = round_config.get_group_key("updates")
    secret = load_decryption_secret(session, head)
    content_key = derive_content_key(secret, consortium_id, header, group_key.generation, update.fingerprint)
    blob, table, shards = _encode_shards(session, update, header, content_key)
    statement = Statement(
        blob,
        update.fingerprint,
        parent.fingerprint,
        session.definition.spec_digest,
        group_key.generation,
        wrap_content_key(content_key, group_key.get_round_key(header.round_number), consortium_id, header),
    )
    return EncodedUpdate(statement, table, shards, update.origin.reference, update.payload)


class SignedUpdate:
    """An update with its upload authorization, under the submit key of `head`."""

    def __init__(
        self, session: Session, head: Head, encoded: EncodedUpdate, *, skips_checks: bool = False
    ) -> None:
        self._session, self.encoded, self._key = session, encoded, load_submit_key(session, head)
        self._parent, self._skips_checks = head.state.round.parent, skips_checks
        self._compared_index: int | None = None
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
        return sign_statement(
            self._key, consortium_id, encoded.statement, holders, encoded.reference, self._compared_index
        )

    def _create_record(self, receipts: tuple[Receipt, ...]) -> UpdateRecord:
        return UpdateRecord(self.sign_request(list_holders(receipts)), receipts)

    async def _compare_with_other_tasks(self) -> bool:
        """Return whether another task has certified an update on the parent since the last call.

        Raise RefusedError if this update is a near copy of one of them.
        """
        session, parent = self._session, self._parent
        if parent is None:
            return False
        latest_index, round_ids = await find_latest_parent_use(session, parent)
        if latest_index < 0 or latest_index == self._compared_index:
            return False
        if not self._skips_checks:
            await check_other_tasks(session, parent, round_ids, self.encoded.payload)
        self._compared_index = latest_index
        return True

    async def certify(self) -> RecordProof:
        """Complete the upload, and commit its record. The proof may be that of an earlier, equal update."""
        while True:
            try:
                return await certify_blob(self._session.ledger, self.upload, self._create_record)
            except RefusedError as error:
                # The ledger refuses a request that omits the member's latest update on the same parent.
                if error.code != "replay" or not await self._compare_with_other_tasks():
                    raise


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
