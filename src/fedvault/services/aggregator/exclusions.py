"""Agreement among aggregators that the store cannot return an input."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress

from fedvault.errors import FedvaultError, RefusedError
from fedvault.formats.encoding import Tag
from fedvault.formats.round_records import ExclusionRecord
from fedvault.formats.statements import MemberSignature
from fedvault.services.aggregator.context import AggregatorContext
from fedvault.services.aggregator.loader import BlobLoader
from fedvault.services.aggregator.messages import ReportUnreadable
from fedvault.services.aggregator.worker_pool import WorkerPool
from fedvault.shards.errors import InvalidBlobError

PROBE_INTERVAL_SECONDS = 2.0
UNREADABLE_SECONDS = 15.0
# If more than a third of the inputs fail, the store is probably restarting, and the round waits for it.
OUTAGE_SECONDS = 300.0
# A peer's report causes a read only this long into a closed round. Each such read doubles the input's delay.
REPORT_DELAY_SECONDS = 4.0
MAX_REPORT_DELAY_SECONDS = 64.0

logger = logging.getLogger(__name__)


class Exclusions:
    """For one round. An aggregator signs only after its own fresh reads have failed for a while."""

    def __init__(
        self,
        context: AggregatorContext,
        workers: WorkerPool,
        round_number: int,
        get_loader: Callable[[str], Awaitable[BlobLoader]],
        tasks: asyncio.TaskGroup,
    ) -> None:
        self._context, self._workers, self._round_number = context, workers, round_number
        self._get_loader, self._tasks = get_loader, tasks
        self._probes: dict[str, asyncio.Task[None]] = {}
        self._failing_since: dict[str, float] = {}
        self._signatures: dict[str, dict[str, bytes]] = {}
        # By input: the start and the length of the delay before a report causes a read.
        self._report_delays: dict[str, tuple[float, float]] = {}

    def _is_input(self, member: str) -> bool:
        round_state = self._context.ledger.head.state.round
        return (
            round_state.number == self._round_number
            and member not in round_state.unreadable_members
            and any(entry.member == member for entry in round_state.get_input_set())
        )

    def start_probe(self, member: str) -> None:
        if self._is_input(member) and (member not in self._probes or self._probes[member].done()):
            self._probes[member] = self._tasks.create_task(self._probe(member))

    def handle_report(self, sender: str, report: ReportUnreadable) -> None:
        if report.round_number == self._round_number and self._is_input(report.member):
            if report.signature:
                self._signatures.setdefault(report.member, {})[sender] = report.signature
            if self._context.ledger.head.state.round.phase == "closed":
                self._start_reported_probe(report.member)

    def _start_reported_probe(self, member: str) -> None:
        """A report may be false. A correct peer repeats its report, so an ignored one is only delayed."""
        now = asyncio.get_running_loop().time()
        start_time, delay = self._report_delays.setdefault(member, (now, REPORT_DELAY_SECONDS))
        if now >= start_time + delay:
            self._report_delays[member] = now, min(2 * delay, MAX_REPORT_DELAY_SECONDS)
            self.start_probe(member)

    async def _is_readable(self, loader: BlobLoader) -> bool:
        if loader.blob.header.length != self._workers.update_layout.length:
            return True
        try:
            async with self._workers.reserve_slot() as offset:
                await loader.read(offset)
        except (InvalidBlobError, RefusedError):
            # A missing group key is this aggregator's own problem, and no reason to exclude an update.
            pass
        except FedvaultError:
            return False
        return True

    def _is_read_timed_out(self, member: str) -> bool:
        round_state = self._context.ledger.head.state.round
        is_outage = len(self._failing_since) > max(1, len(round_state.updates) // 3)
        failed_seconds = time.monotonic() - self._failing_since[member]
        return round_state.phase == "closed" and failed_seconds >= (
            OUTAGE_SECONDS if is_outage else UNREADABLE_SECONDS
        )

    async def _probe(self, member: str) -> None:
        context, value = self._context, (self._round_number, member)
        loader = await self._get_loader(member)
        while self._is_input(member) and not await self._is_readable(loader):
            self._failing_since.setdefault(member, time.monotonic())
            signature = context.sign(Tag.EXCLUSION, value) if self._is_read_timed_out(member) else None
            for peer in context.get_peers():
                context.pool.notify(peer, ReportUnreadable(*value, signature))
            if signature:
                self._signatures.setdefault(member, {})[context.home.name] = signature
                await self._submit_exclusion(member)
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            await loader.refresh_holders()
        self._failing_since.pop(member, None)

    async def _submit_exclusion(self, member: str) -> None:
        context, value = self._context, (self._round_number, member)
        signatures = tuple(
            MemberSignature(signer, signature)
            for signer, signature in sorted(self._signatures[member].items())
            if context.is_signed_by(signer, Tag.EXCLUSION, value, signature)
        )
        if len(signatures) >= context.ledger.head.config.aggregator_threshold:
            logger.warning("excluding the unreadable update of %s from round %d", member, self._round_number)
            with suppress(FedvaultError):
                await context.ledger.submit_record(ExclusionRecord(*value, signatures))
