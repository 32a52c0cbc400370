"""A validator's part in storage health: it probes reported nodes, and votes to declare them lost.

A report is only a hint. A validator votes once each of its own checks has found the node at fault for
`lost_after_seconds`. The validators to which a storage node reported collect the quorum.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass

from fedvault.errors import FedvaultError, RefusedError
from fedvault.formats.config import Identity
from fedvault.formats.encoding import Tag
from fedvault.formats.records import Record
from fedvault.formats.repair import LossClaim, NodeLossRecord
from fedvault.formats.signatures import SigningKey, is_signature_valid
from fedvault.formats.statements import ValidatorSignatures
from fedvault.formats.storage_requests import (
    HealthPage,
    LossVote,
    ReportNode,
    ScanBlobs,
    StorageLedgerRequest,
)
from fedvault.formats.thresholds import compute_quorum
from fedvault.ledger import health, repair
from fedvault.ledger.chain import Ledger
from fedvault.network.pool import ConnectionPool
from fedvault.remote.node_probes import PROBE_TIMEOUT_SECONDS, compute_probe_interval
from fedvault.runtime.tasks import cancel_tasks, start_background_task
from fedvault.services.validator.node_check import NodeCheck
from fedvault.services.validator.queries import LedgerQueries

logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _Watch:
    """A reported node. Once it has been at fault long enough, `overdue_sequence` is that of its LossClaim.

    A reinstatement changes that sequence, so a vote after it needs another failed check.
    """

    check: NodeCheck
    is_collector: bool = False
    overdue_sequence: int | None = None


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
        self._watches: dict[int, _Watch] = {}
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
        if (watch := self._watches.get(report.node_id)) is None:
            watch = self._watches[report.node_id] = _Watch(
                NodeCheck(self._ledger, self._pool, report.node_id)
            )
            task = start_background_task(self._watch_node(report.node_id, watch))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)
        watch.check.add_report(peer.organization, report.blob)
        watch.is_collector |= peer.role == "storage"
        if watch.overdue_sequence != claim.sequence:
            return None
        return LossVote(claim, self._key.sign(Tag.NODE_LOSS, self._consortium_id, claim))

    async def _probe_while_at_fault(self, node_id: int, watch: _Watch) -> None:
        """Raise RefusedError once the node is declared lost, or may not be declared lost."""
        failed_seconds, last_failure_time, announced_reports = 0.0, None, list[ReportNode]()
        while True:
            claim = self._create_claim(node_id)
            if not await watch.check.is_at_fault():
                break
            config = self._ledger.head.config
            interval, now = compute_probe_interval(config), time.monotonic()
            # Time for which this process was suspended is no evidence about the node.
            failed_seconds += min(now - (last_failure_time or now), interval + PROBE_TIMEOUT_SECONDS)
            last_failure_time = now
            is_overdue = failed_seconds >= config.storage.lost_after_seconds
            watch.overdue_sequence = claim.sequence if is_overdue else None
            names = watch.check.failed_blobs
            reports = [ReportNode(node_id, name) for name in names] or [ReportNode(node_id, None)]
            if watch.is_collector and (is_overdue or reports != announced_reports):
                announced_reports = reports
                for report in reports:
                    await self._collect_votes(report, claim)
            await asyncio.sleep(interval)
        watch.overdue_sequence = None

    async def _watch_node(self, node_id: int, watch: _Watch) -> None:
        """Check the node at most once an interval, however often it is reported."""
        try:
            with suppress(RefusedError):
                while True:
                    await self._probe_while_at_fault(node_id, watch)
                    await asyncio.sleep(compute_probe_interval(self._ledger.head.config))
                    if not watch.check.is_undecided:
                        return
        finally:
            del self._watches[node_id]

    async def _collect_votes(self, report: ReportNode, claim: LossClaim) -> None:
        validators, votes = list(self._ledger.head.config.validator_endpoints.values()), {}

        async def request_vote(index: int) -> None:
            endpoint = validators[index]
            with suppress(FedvaultError):
                vote = await self._pool.call(endpoint, report, LossVote | None, timeout=PROBE_TIMEOUT_SECONDS)
                if vote and is_signature_valid(
                    endpoint.public_key, Tag.NODE_LOSS, self._consortium_id, claim, vote.signature
                ):
                    votes[index] = vote.signature

        await asyncio.gather(*map(request_vote, range(len(validators))))
        if len(votes) >= compute_quorum(len(validators)):
            name = self._ledger.head.config.nodes[claim.node_id].name
            logger.warning("declaring %s lost: a quorum's probes keep failing", name)
            record = NodeLossRecord(claim, ValidatorSignatures.from_mapping(votes))
            with suppress(FedvaultError):
                await self._submit_record(self._key.public_key, record)
