"""Signing, uploading and certifying an update. The caller decides whether it may be signed."""

import asyncio
from collections.abc import Callable, Mapping
from functools import partial
from itertools import chain, zip_longest
from statistics import median_low

from fedvault.client.session import Session
from fedvault.client.submitting.announcements import Announcer, compute_first_stripe
from fedvault.client.submitting.encoded_updates import EncodedUpdate
from fedvault.client.submitting.signing_keys import load_submit_key
from fedvault.errors import RefusedError
from fedvault.formats import requests
from fedvault.formats.blobs import Receipt, list_holders
from fedvault.formats.blocks import RecordProof
from fedvault.formats.config import Config, Endpoint, StorageNode
from fedvault.formats.round_records import MaskedUpdateRecord, UpdateRecord
from fedvault.formats.statements import MemberSignature, SignedStatement, Statement, sign_statement
from fedvault.ledger.access.authorization import check_round_open
from fedvault.ledger.heads import Head
from fedvault.ledger.storage.placement import rank_nodes
from fedvault.network.pool import ConnectionPool
from fedvault.remote.certification import certify_blob, check_authorization
from fedvault.remote.forwarded_uploads import ForwardedUpload
from fedvault.remote.shard_uploads import upload_shard
from fedvault.remote.shard_writer import Upload
from fedvault.remote.transfers import compute_transfer_timeout
from fedvault.runtime.spools import MemorySpool
from fedvault.runtime.tasks import run_without_stage, set_timeout_cause, start_tasks

# Forwarding adds three round trips, which a smaller update's parity does not outweigh.
MIN_FORWARDED_BYTES = 2**23


async def _read_range(
    encoded: EncodedUpdate, is_checked: asyncio.Event | None, index: int, start: int, end: int
) -> memoryview:
    if is_checked and end == encoded.shards.geometry.shard_bytes:
        await is_checked.wait()
    if isinstance(encoded.shards.spool, MemorySpool):
        return encoded.shards.read_range(index, start, end)
    return await asyncio.to_thread(encoded.shards.read_range, index, start, end)


async def send_shard(
    pool: ConnectionPool,
    encoded: EncodedUpdate,
    authorization: SignedStatement,
    node: StorageNode,
    index: int,
    on_sent: Callable[[], None] | None = None,
    is_checked: asyncio.Event | None = None,
    has_pieces: bool = False,
) -> Receipt:
    """The shard's last stripe waits for `is_checked`. A node that `has_pieces` gets only the missing ones."""
    request = requests.StoreShard(authorization, index, encoded.shards.table, opens_upload=has_pieces)
    return await upload_shard(
        pool, node.endpoint, request, partial(_read_range, encoded, is_checked, index), on_sent
    )


def _is_forwarded(session: Session, config: Config, encoded: EncodedUpdate) -> bool:
    """Return whether the nodes should add the parity, because the member's link is slower than theirs."""
    rates = config.link_rates
    node_rate = median_low(rates[owner.name] for owner in config.node_owners.values())
    is_slow = session.gateways is not None or 2 * rates[session.home.name] <= node_rate
    return (
        is_slow and encoded.masker is not None and encoded.statement.blob.header.length >= MIN_FORWARDED_BYTES
    )


class SignedUpdate:
    """An update with its upload authorization, under the submit key of `head`.

    `statement` is the one to certify. That of a masked update is None until `complete_statement` returns.
    """

    def __init__(self, session: Session, head: Head, encoded: EncodedUpdate) -> None:
        self._session, self.encoded, self._key = session, encoded, load_submit_key(session, head)
        # The caller sets this once it waits for nothing but the approvals.
        self.needs_approvals = asyncio.Event()
        self._confirmation_lock, self._is_round_confirmed = asyncio.Lock(), False
        self._round_config, self._approvals = head.round_config, tuple[MemberSignature, ...]()
        consortium_id, blob = session.genesis.consortium_id, encoded.statement.blob
        self.authorization = sign_statement(self._key, consortium_id, encoded.statement)
        # A bound method would form a reference cycle, which keeps the shards until a garbage collection.
        self._sender = sender = _ShardSender(session, head, encoded, self.authorization)
        # While the caller keeps this clear, no shard becomes complete, and no inspector is asked.
        self.is_checked = sender.is_checked
        is_forwarded = _is_forwarded(session, head.config, encoded)
        self.upload = Upload(
            consortium_id,
            blob,
            head.round_config.storage,
            session.uploads,
            sender.send_shard,
            check_refusal=partial(check_authorization, session.ledger, self.authorization),
            read_head=session.ledger.find_confirmed_head,
            renew=sender.renew_receipt,
            is_excused=lambda _: not sender.is_checked.is_set(),
            forward=sender.forward_shards if is_forwarded else None,
            # One large shard exceeds the link's limit, and its one connection would compete with all those
            # on which the member's nodes serve the round (journal/2583). A proxy may be a slow link.
            is_parallel=encoded.is_large and not (is_forwarded or session.pool.has_tunnels()),
        )

    @property
    def statement(self) -> Statement | None:
        return self._sender.statement

    @property
    def is_stored(self) -> bool:
        return len(self.upload.receipts) == self.encoded.shards.geometry.shard_count

    async def wait_until_nearly_stored(self) -> None:
        """Return once every shard is sent, and the nodes have acknowledged enough to read the update."""
        await self._sender.is_nearly_stored.wait()

    async def complete_statement(self) -> Statement:
        if (statement := self.statement) is None:
            self._sender.set_statement(statement := await self.encoded.complete_statement(self._session))
        return statement

    def sign_request(self, holders: tuple[int, ...]) -> SignedStatement:
        assert self.statement is not None
        consortium_id = self._session.genesis.consortium_id
        return sign_statement(self._key, consortium_id, self.statement, holders, self.encoded.reference)

    def _create_record(self, receipts: tuple[Receipt, ...]) -> UpdateRecord:
        request = self.sign_request(list_holders(receipts))
        if self.encoded.masker:
            return MaskedUpdateRecord(request, receipts, self._approvals)
        return UpdateRecord(request, receipts)

    def _report_cause(self, cause: str) -> None:
        """Until every shard is stored, a timeout describes the upload."""
        if self.is_stored:
            set_timeout_cause(cause)

    async def confirm_round(self) -> None:
        """Return once a quorum has shown that a masked update's round is open, or raise RefusedError.

        One validator's head may show an ended round, whose inspectors governance has removed since.
        """
        statement = self.encoded.statement
        async with self._confirmation_lock:
            if statement.masking and not self._is_round_confirmed:
                state = (await run_without_stage(self._session.ledger.read_barrier())).state
                check_round_open(state.round, statement.round_number)
                if not state.masked_round or state.masked_round.context != statement.masking.context:
                    raise RefusedError(f"a recovery has replaced round {statement.round_id}", "round_closed")
                self._is_round_confirmed = True

    async def collect_approvals(self) -> None:
        """Return once a majority of the inspectors has approved the update, if it is masked."""
        if (masker := self.encoded.masker) and not self._approvals:
            from fedvault.remote.inspectors import collect_approvals

            session = self._session
            await self.is_checked.wait()
            async with start_tasks(self.complete_statement()) as (projection,):
                await self.confirm_round()
                signed = sign_statement(self._key, session.genesis.consortium_id, await projection)
            self._approvals = await collect_approvals(
                session.pool,
                session.ledger,
                self._round_config,
                signed,
                masker.seeds,
                self._report_cause,
                self.needs_approvals,
            )

    async def certify(self) -> RecordProof:
        """Complete the upload, and commit its record. The proof may be that of an earlier, equal update."""
        self.needs_approvals.set()
        await self.collect_approvals()
        return await certify_blob(self._session.ledger, self.upload, self._create_record)


class _ShardSender:
    """Sends an update's shards, and announces their holders to the active aggregators."""

    def __init__(self, session: Session, head: Head, encoded: EncodedUpdate, signed: SignedStatement) -> None:
        self._pool, self._encoded, self._signed = session.pool, encoded, signed
        self._uploads, self._config = session.uploads, head.config
        self._consortium_id = session.genesis.consortium_id
        self._gateways = session.gateways.addresses if session.gateways else ()
        self.statement = None if encoded.masker else encoded.statement
        self._sent_indexes, self._acknowledged_indexes = set[int](), set[int]()
        self._forwarded_holders: Mapping[int, StorageNode] = {}
        self.is_nearly_stored, self.is_checked = asyncio.Event(), asyncio.Event()
        self.is_checked.set()
        self._announcer = Announcer(session.pool, session.genesis, head.config, encoded.shards.table)
        if self.statement:
            self._announcer.set_statement(self.statement)

    def set_statement(self, statement: Statement) -> None:
        self.statement = statement
        self._announcer.set_statement(statement)

    def _record_holder(self, node_id: int, index: int) -> None:
        self._sent_indexes.add(index)
        self._announcer.add_shard(index, node_id)
        self._check_progress()

    def _check_progress(self) -> None:
        geometry = self._encoded.shards.geometry
        if (
            len(self._sent_indexes) == geometry.shard_count
            and len(self._acknowledged_indexes) >= geometry.data_shards
        ):
            self.is_nearly_stored.set()

    async def send_shard(self, node: StorageNode, index: int) -> Receipt:
        on_sent = partial(self._record_holder, node.node_id, index)
        has_pieces = (
            index in self._forwarded_holders and self._forwarded_holders[index].node_id == node.node_id
        )
        receipt = await send_shard(
            self._pool, self._encoded, self._signed, node, index, on_sent, self.is_checked, has_pieces
        )
        self._acknowledged_indexes.add(index)
        self._check_progress()
        return receipt

    async def renew_receipt(self, node: StorageNode, index: int) -> Receipt:
        request = requests.StoreShard(self._signed, index, self._encoded.shards.table)
        timeout = compute_transfer_timeout(self._encoded.shards.geometry.shard_bytes)
        receipt = await self._pool.call(node.endpoint, request, Receipt, timeout=timeout, is_idempotent=True)
        self._record_receipt(node, index)
        return receipt

    def _record_receipt(self, node: StorageNode, index: int) -> None:
        self._acknowledged_indexes.add(index)
        self._record_holder(node.node_id, index)

    def _list_gateway_nodes(self) -> list[Endpoint]:
        """Return the nodes on the gateways' ports, alternating between the gateways.

        As forwarders they get the bytes without a second crossing of a link.
        """
        config, header = self._config, self._encoded.statement.blob.header
        ranking = rank_nodes(config, self._consortium_id, header.round_id, header.member)
        endpoints = [config.nodes[node_id].endpoint for node_id in ranking]
        groups = [[item for item in endpoints if item.address == address] for address in self._gateways]
        return list(filter(None, chain.from_iterable(zip_longest(*groups))))

    async def forward_shards(
        self, holders: Mapping[int, StorageNode], replace_holder: Callable[[int], bool]
    ) -> dict[int, Receipt]:
        encoded, self._forwarded_holders = self._encoded, holders
        request = requests.StoreShard(self._signed, 0, encoded.shards.table)
        upload = ForwardedUpload(
            self._uploads,
            request,
            holders,
            replace_holder,
            partial(_read_range, encoded, self.is_checked),
            compute_first_stripe(
                self._config, encoded.statement.member, encoded.shards.geometry.stripe_count
            ),
            self._announcer.add_stripes,
        )
        receipts = await upload.run(self._list_gateway_nodes())
        for index in receipts:
            self._record_receipt(holders[index], index)
        return receipts
