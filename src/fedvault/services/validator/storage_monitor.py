"""A validator's part in storage health: it probes reported nodes, and votes to declare them lost.

A report is only a hint. A validator votes once each of its own checks has found the same fault for
`lost_after_seconds`: the node is not ready, or it lacks one particular shard. A correct node that lacks a
shard declares itself sooner, unless it keeps restarting, so an outage only pauses a shard's timer. The
validators to which a storage node reported collect the quorum.
"""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass

from fedvault.errors import FedvaultError, RefusedError
from fedvault.formats.config import Endpoint, Identity, StorageNode
from fedvault.formats.encoding import Tag
from fedvault.formats.records import Record
from fedvault.formats.repair import ExpiringNodeLossRecord, LossClaim
from fedvault.formats.signatures import SigningKey
from fedvault.formats.storage_requests import (
    BlobName,
    DateNodeChange,
    HealthPage,
    LossVote,
    ReportNode,
    ScanBlobs,
    StorageLedgerRequest,
    TimedVote,
)
from fedvault.ledger import health
from fedvault.ledger.chain import Ledger
from fedvault.ledger.node_states import (
    allows_early_reinstatement,
    check_sequence,
    compute_wait_end_time,
    create_loss_claim,
    get_vote_tag,
    has_room_without,
)
from fedvault.network.pool import ConnectionPool
from fedvault.remote.node_probes import (
    PROBE_TIMEOUT_SECONDS,
    compute_probe_interval,
    find_unready_nodes,
    probe_node,
)
from fedvault.remote.timed_votes import collect_timed_votes
from fedvault.runtime.tasks import cancel_tasks, start_background_task
from fedvault.services.validator.node_check import NodeCheck
from fedvault.services.validator.queries import LedgerQueries

# The probes of all active nodes serve the requests for early reinstatements during this time.
STORE_PROBE_SECONDS = 5.0

logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _Watch:
    """A reported node. Once it has been at fault long enough, `overdue_sequence` is that of its LossClaim.

    A reinstatement changes that sequence, so a vote after it needs another failed check.
    `has_outage_ended` is set if the node has passed the probe for a reinstatement since the last check.
    """

    check: NodeCheck
    is_collector: bool = False
    overdue_sequence: int | None = None
    has_outage_ended: bool = False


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
        self._store_probe_lock, self._store_probe_time, self._unready_node_ids = (
            asyncio.Lock(),
            -math.inf,
            list[int](),
        )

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
        return await self._date_change(sender, request)

    def _sign_with_time(self, tag: Tag, value: object) -> tuple[int, bytes]:
        time_ms = int(time.time() * 1000)
        return time_ms, self._key.sign(tag, self._consortium_id, (value, time_ms))

    async def _has_room_for_blob(self) -> bool:
        async with self._store_probe_lock:
            if asyncio.get_running_loop().time() >= self._store_probe_time + STORE_PROBE_SECONDS:
                head = self._ledger.head
                self._unready_node_ids = await find_unready_nodes(self._pool, head.config, head.header.height)
                self._store_probe_time = asyncio.get_running_loop().time()
        return has_room_without(self._ledger.head.config, self._unready_node_ids)

    async def _check_ready_during_wait(self, node: StorageNode) -> None:
        """Without its wait, an unreachable node would alternate states until `NODE_CHANGES` is exhausted."""
        if node.loss_history is None or not allows_early_reinstatement(node):
            return
        if time.time() < compute_wait_end_time(self._ledger.head.config, node.loss_history):
            try:
                await probe_node(self._pool, self._consortium_id, node)
            except FedvaultError as error:
                raise RefusedError(f"{node.name} failed a probe, so its wait continues: {error}") from error
            if watch := self._watches.get(node.node_id):
                watch.has_outage_ended = True

    async def _date_change(self, sender: bytes, request: DateNodeChange) -> TimedVote:
        """Votes for a later sequence would let the node backdate its next declaration."""
        change = request.change
        node = self._ledger.head.config.nodes.get(change.node_id)
        if node is None or node.endpoint.public_key != sender:
            raise RefusedError(f"only node {change.node_id} may request votes for a change of its state")
        check_sequence(change, node.reinstatement_count)
        if request.is_early and (not allows_early_reinstatement(node) or await self._has_room_for_blob()):
            raise RefusedError(f"{node.name} is not needed for a new blob, so its wait continues")
        if change.state == "active":
            await self._check_ready_during_wait(node)
        return TimedVote(*self._sign_with_time(get_vote_tag(request.is_early), change))

    def _create_claim(self, node_id: int) -> LossClaim:
        head = self._ledger.head
        return create_loss_claim(head.config, head.state.epoch, node_id)

    def _answer_report(self, peer: Identity | None, report: ReportNode) -> LossVote | None:
        if peer is None or peer.role not in ("storage", "validator"):
            raise RefusedError("only a storage node or a validator may report a node")
        claim = self._create_claim(report.node_id)
        if (watch := self._watches.get(report.node_id)) is None:
            watch = self._watches[report.node_id] = _Watch(
                NodeCheck(self._ledger, self._pool, self._key.public_key, report.node_id)
            )
            task = start_background_task(self._watch_node(report.node_id, watch))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)
        watch.check.add_report(peer.organization, report.blob)
        watch.is_collector |= peer.role == "storage"
        if watch.overdue_sequence != claim.sequence:
            return None
        return LossVote(*self._sign_with_time(Tag.NODE_LOSS, (claim, self._ledger.head.state.period)), claim)

    async def _wait_while_lost(self, node_id: int, watch: _Watch) -> bool:
        """Return False if the node becomes ready, or stays lost for `lost_after_seconds`.

        Otherwise its outage continues, because the owner of a dead node can declare and reinstate it at will.
        """
        loop = asyncio.get_running_loop()
        deadline = loop.time() + self._ledger.head.config.storage.lost_after_seconds
        while self._ledger.head.config.nodes[node_id].state == "lost":
            await watch.check.is_at_fault()
            if watch.check.is_ready or loop.time() >= deadline:
                return False
            await asyncio.sleep(compute_probe_interval(self._ledger.head.config))
        return True

    async def _probe_while_at_fault(self, node_id: int, watch: _Watch) -> None:
        """Raise RefusedError if the node is lost without an outage, or may not be declared lost."""
        last_failure_time, announced_reports, timed_sequence = 0.0, list[ReportNode](), None
        # By missing blob, or None for the current outage.
        failed_seconds: dict[BlobName | None, float] = {}
        while None not in failed_seconds or await self._wait_while_lost(node_id, watch):
            claim = self._create_claim(node_id)
            if not await watch.check.is_at_fault():
                break
            config = self._ledger.head.config
            interval, now = compute_probe_interval(config), asyncio.get_running_loop().time()
            names = watch.check.failed_blobs
            if watch.has_outage_ended:
                watch.has_outage_ended = False
                failed_seconds.pop(None, None)
            if claim.sequence != timed_sequence:
                timed_sequence = claim.sequence
                failed_seconds = {None: failed_seconds[None]} if None in failed_seconds else {}
            fault, seconds = names[0] if watch.check.is_ready else None, 0.0
            if fault in failed_seconds:
                # Time for which this process was suspended is no evidence about the node.
                elapsed_seconds = min(now - last_failure_time, interval + PROBE_TIMEOUT_SECONDS)
                seconds = failed_seconds[fault] + elapsed_seconds
            failed_seconds, last_failure_time = ({} if fault else failed_seconds) | {fault: seconds}, now
            is_overdue = max(failed_seconds.values()) >= config.storage.lost_after_seconds
            watch.overdue_sequence = claim.sequence if is_overdue else None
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
        config, period = self._ledger.head.config, self._ledger.head.state.period

        def request_vote(endpoint: Endpoint) -> Awaitable[LossVote | None]:
            return self._pool.call(endpoint, report, LossVote | None, timeout=PROBE_TIMEOUT_SECONDS)

        with suppress(FedvaultError):
            votes = await collect_timed_votes(
                self._consortium_id, config, Tag.NODE_LOSS, (claim, period), request_vote
            )
            logger.warning(
                "declaring %s lost: a quorum's probes keep failing", config.nodes[claim.node_id].name
            )
            await self._submit_record(self._key.public_key, ExpiringNodeLossRecord(claim, *votes, period))
