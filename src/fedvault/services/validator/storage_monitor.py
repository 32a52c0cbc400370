"""A validator's part in storage health: it probes reported nodes, and votes against them or their shards.

A report is only a hint. A validator votes once each of its own probes has found the same fault for
`lost_after_seconds`. A node that is not ready is declared lost, and a shard that fails its challenges moves.
Once the node's member has used up SHARD_LOSSES, such a shard gets its node declared lost instead.
An outage only pauses a shard's timer. The validators to which a storage node reported collect the quorum.
"""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass

from fedvault.errors import FedvaultError, RefusedError
from fedvault.formats.config import Endpoint, Identity
from fedvault.formats.encoding import Tag
from fedvault.formats.records import Record
from fedvault.formats.repair import ExpiringNodeLossRecord, LossClaim, ShardLossClaim, ShardLossRecord
from fedvault.formats.signatures import SigningKey
from fedvault.formats.storage_requests import (
    BlobName,
    DateNodeChange,
    HealthPage,
    ReportNode,
    ScanBlobs,
    StorageLedgerRequest,
    TimedVote,
)
from fedvault.ledger.chain import Ledger
from fedvault.ledger.storage import health
from fedvault.ledger.storage.node_states import (
    check_sequence,
    create_loss_claim,
)
from fedvault.network.pool import ConnectionPool
from fedvault.remote.node_probes import (
    PROBE_TIMEOUT_SECONDS,
    compute_probe_interval,
    probe_node,
)
from fedvault.remote.timed_votes import collect_timed_votes
from fedvault.runtime.tasks import cancel_tasks, gather_all, start_background_task
from fedvault.services.validator.node_check import NodeCheck
from fedvault.services.validator.outage_grace import OutageGrace
from fedvault.services.validator.queries import LedgerQueries
from fedvault.shards.errors import describe_blob

logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _Watch:
    """A reported node. Once it has been down long enough, `overdue_sequence` is that of its LossClaim.

    A reinstatement changes that sequence, so a vote after it needs another failed probe.
    """

    check: NodeCheck
    is_collector: bool = False
    outage_seconds: float | None = None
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
        # By node. A grace period outlasts the node's watch.
        self._graces = defaultdict[int, OutageGrace](OutageGrace)
        self._tasks: set[asyncio.Task[None]] = set()

    async def close(self) -> None:
        await cancel_tasks(list(self._tasks))
        await self._pool.close()

    async def answer(self, sender: bytes, request: StorageLedgerRequest) -> HealthPage | TimedVote | None:
        ledger = self._ledger
        if isinstance(request, ReportNode):
            return self._answer_report(ledger.head.config.identities.get(sender), request)
        await self._queries.wait_for_height(request.min_height)
        if isinstance(request, ScanBlobs):
            return health.scan_blobs(ledger.store, ledger.head.config, request, ledger.head.state.period)
        return await self._vote_for_reinstatement(sender, request)

    def _sign_with_time(self, tag: Tag, value: object) -> TimedVote:
        time_ms = int(time.time() * 1000)
        return TimedVote(time_ms, self._key.sign(tag, self._consortium_id, (value, time_ms)))

    async def _vote_for_reinstatement(self, sender: bytes, request: DateNodeChange) -> TimedVote:
        """Without the probe, an unreachable node would alternate states until `NODE_CHANGES` is exhausted."""
        change = request.change
        node = self._ledger.head.config.nodes.get(change.node_id)
        if node is None or node.endpoint.public_key != sender:
            raise RefusedError(f"only node {change.node_id} may request votes for a change of its state")
        check_sequence(change, node.reinstatement_count)
        if change.state != "active" or not node.is_temporarily_lost:
            raise RefusedError(f"{node.name} may only reinstate itself, after an automatic declaration")
        try:
            await probe_node(self._pool, self._consortium_id, node)
        except FedvaultError as error:
            raise RefusedError(f"{node.name} failed a probe, so it stays lost: {error}") from error
        if watch := self._watches.get(node.node_id):
            watch.outage_seconds = watch.overdue_sequence = None
        return self._sign_with_time(Tag.NODE_CHANGE_TIME, change)

    def _find_claim(self, report: ReportNode) -> tuple[Tag, LossClaim | ShardLossClaim] | None:
        """Return what this validator votes for in reply to `report`, if anything."""
        head, watch = self._ledger.head, self._watches[report.node_id]
        if report.blob:
            if (claim := watch.check.overdue_claims.get(report.blob)) is None:
                return None
            return (Tag.NODE_LOSS if isinstance(claim, LossClaim) else Tag.SHARD_LOSS, claim)
        if watch.overdue_sequence == head.config.nodes[report.node_id].reinstatement_count:
            with suppress(RefusedError):
                return Tag.NODE_LOSS, create_loss_claim(head.config, head.state.epoch, report.node_id)
        return None

    def _answer_report(self, peer: Identity | None, report: ReportNode) -> TimedVote | None:
        if peer is None or peer.role not in ("storage", "validator"):
            raise RefusedError("only a storage node or a validator may report a node")
        head, node_id = self._ledger.head, report.node_id
        if node_id not in head.config.nodes or head.config.nodes[node_id].state == "lost":
            raise RefusedError(f"no storage node in service has node_id={node_id}", "not_found")
        if (watch := self._watches.get(node_id)) is None:
            watch = self._watches[node_id] = _Watch(
                NodeCheck(self._ledger, self._pool, self._key.public_key, node_id, self._graces[node_id])
            )
            task = start_background_task(self._watch_node(node_id, watch))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)
        if report.blob:
            watch.check.add_report(peer, report.blob)
        watch.is_collector |= peer.role == "storage"
        vote = self._find_claim(report)
        return vote and self._sign_with_time(vote[0], (vote[1], head.state.period))

    async def _watch_node(self, node_id: int, watch: _Watch) -> None:
        """Probe the node once an interval, however often it is reported, until it has no fault.

        The owner of a dead node can declare and reinstate it at will, so that only pauses the outage's timer.
        """
        loop, lost_seconds = asyncio.get_running_loop(), 0.0
        probe_time = loop.time()
        try:
            while lost_seconds < self._ledger.head.config.storage.lost_after_seconds:
                config = self._ledger.head.config
                node, interval = config.nodes[node_id], compute_probe_interval(config)
                is_ready = await watch.check.passes_probe()
                # Time for which this process was suspended is no evidence about the node.
                elapsed_seconds = min(loop.time() - probe_time, interval + PROBE_TIMEOUT_SECONDS)
                probe_time, names = loop.time(), list[BlobName | None]()
                lost_seconds = lost_seconds + elapsed_seconds if node.state == "lost" else 0.0
                if is_ready:
                    watch.outage_seconds = watch.overdue_sequence = None
                    await watch.check.check_shards(elapsed_seconds)
                    names += watch.check.list_collected_blobs()
                elif node.state != "lost":
                    watch.outage_seconds = (
                        0.0 if watch.outage_seconds is None else watch.outage_seconds + elapsed_seconds
                    )
                    if watch.outage_seconds >= config.storage.lost_after_seconds:
                        watch.overdue_sequence = node.reinstatement_count
                    names += [None] * watch.is_collector
                await gather_all(self._collect_votes(ReportNode(node_id, name)) for name in names)
                await asyncio.sleep(interval)
                if watch.outage_seconds is None and not watch.check.has_reports:
                    return
        finally:
            del self._watches[node_id]

    async def _collect_votes(self, report: ReportNode) -> None:
        """Send `report` to every validator, and submit the votes once this validator has its own."""
        config, period = self._ledger.head.config, self._ledger.head.state.period
        tag, claim = self._find_claim(report) or (Tag.NODE_LOSS, None)

        def request_vote(endpoint: Endpoint) -> Awaitable[TimedVote | None]:
            return self._pool.call(endpoint, report, TimedVote | None, timeout=PROBE_TIMEOUT_SECONDS)

        with suppress(FedvaultError):
            votes = await collect_timed_votes(self._consortium_id, config, tag, (claim, period), request_vote)
            name = config.nodes[report.node_id].name
            if isinstance(claim, LossClaim):
                checks = "challenges" if report.blob else "probes"
                logger.warning("declaring %s lost: a quorum's %s keep failing", name, checks)
                await self._submit_record(self._key.public_key, ExpiringNodeLossRecord(claim, *votes, period))
            elif claim:
                blob = describe_blob(claim.entry.blob.header)
                logger.warning(
                    "moving the shard of %s off %s: a quorum's challenges keep failing", blob, name
                )
                await self._submit_record(self._key.public_key, ShardLossRecord(claim, *votes, period))
