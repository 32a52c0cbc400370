"""A validator's part in storage health: it probes reported nodes, and votes to declare them lost.

A report is only a hint. A validator votes once its own probes have failed, without one success, for
`lost_after_seconds`. The validators to which a storage node reported collect the quorum.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass

from fedvault.client.node_probes import PROBE_TIMEOUT_SECONDS, compute_probe_interval, probe_node
from fedvault.errors import FedvaultError, RefusedError, UnavailableError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.config import Identity, compute_quorum
from fedvault.formats.encoding import Tag
from fedvault.formats.records import Record
from fedvault.formats.repair import LossClaim, NodeLossRecord
from fedvault.formats.round_records import ModelRecord
from fedvault.formats.signatures import SigningKey, is_signature_valid
from fedvault.formats.state import BlobEntry, RoundState
from fedvault.formats.statements import ValidatorSignatures
from fedvault.formats.storage_requests import (
    BlobName,
    HealthPage,
    LossVote,
    ReportNode,
    ScanBlobs,
    StorageLedgerRequest,
)
from fedvault.ledger import health, repair
from fedvault.ledger.chain import Ledger
from fedvault.ledger.prover import read_record_block
from fedvault.ledger.tables import Table, build_key
from fedvault.network.pool import ConnectionPool
from fedvault.services.validator.queries import LedgerQueries
from fedvault.tasks import cancel_tasks, start_background_task

MAX_WATCHES_PER_ORGANIZATION = 64

logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _Watch:
    """`organization` sent the first report. `is_overdue` says that the probes have failed long enough."""

    organization: str
    is_collector: bool
    is_overdue: bool = False


class StorageMonitor:
    def __init__(
        self,
        ledger: Ledger,
        queries: LedgerQueries,
        key: SigningKey,
        submit_record: Callable[[bytes, Record], Awaitable[int]],
    ) -> None:
        self._ledger, self._queries, self._key, self._submit_record = ledger, queries, key, submit_record
        self._consortium_id = ledger.genesis.consortium_id
        self._pool = ConnectionPool(key)
        self._watches: dict[ReportNode, _Watch] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    async def close(self) -> None:
        await cancel_tasks(list(self._tasks))
        await self._pool.close()

    async def answer(self, sender: bytes, request: StorageLedgerRequest) -> HealthPage | LossVote | None:
        ledger = self._ledger
        if isinstance(request, ScanBlobs):
            await self._queries.wait_for_height(request.min_height)
            return health.scan_blobs(ledger.store, ledger.head.config, request)
        return self._answer_report(ledger.head.config.identities.get(sender), request)

    def _create_claim(self, node_id: int) -> LossClaim:
        head = self._ledger.head
        return repair.create_loss_claim(head.config, head.state.epoch, node_id)

    def _answer_report(self, peer: Identity | None, report: ReportNode) -> LossVote | None:
        if peer is None or peer.role not in ("storage", "validator"):
            raise RefusedError("only a storage node or a validator may report a node")
        claim = self._create_claim(report.node_id)
        if (watch := self._watches.get(report)) is None:
            watch_count = sum(item.organization == peer.organization for item in self._watches.values())
            if watch_count >= MAX_WATCHES_PER_ORGANIZATION:
                raise UnavailableError(f"{peer.organization} has {watch_count} open reports", "no_capacity")
            watch = self._watches[report] = _Watch(peer.organization, is_collector=False)
            task = start_background_task(self._watch_node(report, watch))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)
        watch.is_collector |= peer.role == "storage"
        if not watch.is_overdue:
            return None
        return LossVote(claim, self._key.sign(Tag.NODE_LOSS, self._consortium_id, claim))

    def _find_repairable_blob(self, name: BlobName) -> BlobEntry | None:
        """Return the entry of a model or of a round's input, whose encoding the aggregators have checked.

        Nobody can rebuild a lost shard of an inconsistent blob, so its absence is no evidence against a node.
        """
        ledger = self._ledger
        ended = ledger.tables.get(build_key(Table.ROUND, name.round_number), RoundState)
        if ended is None or ended.end_index is None:
            return None
        block = read_record_block(ledger, ended.end_index)
        record = block.records[ended.end_index - block.header.first_index]
        inputs = record.attested.manifest.inputs if isinstance(record, ModelRecord) else ()
        if name.member not in (MODEL_MEMBER, *(item.member for item in inputs)):
            return None
        return ledger.tables.get(build_key(Table.BLOB, name.round_number, name.member), BlobEntry)

    async def _is_failing(self, report: ReportNode) -> bool:
        config, entry = self._ledger.head.config, None
        identity = config.identities.get(self._key.public_key)
        # A node rightly refuses the challenges of a suspended member's validator.
        if report.blob is not None and identity and identity.organization in config.active_members:
            entry = self._find_repairable_blob(report.blob)
        try:
            await probe_node(self._pool, self._consortium_id, config.nodes[report.node_id], entry)
        except FedvaultError:
            return True
        return False

    async def _watch_node(self, report: ReportNode, watch: _Watch) -> None:
        """Probe until the node passes, is declared lost, or may not be declared lost."""
        failed_seconds, last_failure_time, is_announced = 0.0, None, False
        try:
            with suppress(RefusedError):
                while await self._is_failing(report):
                    claim, config = self._create_claim(report.node_id), self._ledger.head.config
                    interval, now = compute_probe_interval(config), time.monotonic()
                    # Time for which this process was suspended is no evidence about the node.
                    failed_seconds += min(now - (last_failure_time or now), interval + PROBE_TIMEOUT_SECONDS)
                    last_failure_time = now
                    watch.is_overdue = failed_seconds >= config.storage.lost_after_seconds
                    if watch.is_collector and (watch.is_overdue or not is_announced):
                        is_announced = True
                        await self._collect_votes(report, claim)
                    await asyncio.sleep(interval)
        finally:
            del self._watches[report]

    async def _collect_votes(self, report: ReportNode, claim: LossClaim) -> None:
        validators, votes = self._ledger.head.config.validators, {}

        async def request_vote(index: int) -> None:
            endpoint = validators[index].validator
            with suppress(FedvaultError):
                vote = await self._pool.call(endpoint, report, LossVote | None, timeout=PROBE_TIMEOUT_SECONDS)
                if vote and is_signature_valid(
                    endpoint.public_key, Tag.NODE_LOSS, self._consortium_id, claim, vote.signature
                ):
                    votes[index] = vote.signature

        await asyncio.gather(*map(request_vote, range(len(validators))))
        if len(votes) >= compute_quorum(len(validators)):
            logger.warning("declaring node %d lost: a quorum's probes keep failing", claim.node_id)
            record = NodeLossRecord(claim, ValidatorSignatures.from_mapping(votes))
            with suppress(FedvaultError):
                await self._submit_record(self._key.public_key, record)
