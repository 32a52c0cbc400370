"""An aggregator's rounds of one task, and the requests about them."""

import asyncio
import logging
from contextlib import suppress
from typing import TypeAlias

from fedvault.coordination.coordinator import Coordinator
from fedvault.coordination.resignations import Resignations
from fedvault.errors import FedvaultError, RefusedError
from fedvault.formats.aggregator_requests import ReadRetainedStripe, RoundReport
from fedvault.formats.config import Identity
from fedvault.formats.model_requests import GetModelTable, ModelTable, ReadModelShard, ReadModelSlice
from fedvault.formats.records import get_record_subject
from fedvault.formats.requests import AnnounceUpdate
from fedvault.ledger.heads import Head
from fedvault.runtime.tasks import ConditionWaiters, open_task_group, wait_at_most
from fedvault.services.aggregator.context import AggregatorContext
from fedvault.services.aggregator.distribution import ModelServer
from fedvault.services.aggregator.publication import confirm_model
from fedvault.services.aggregator.retained_stripes import StripeServer
from fedvault.services.aggregator.round_runner import RoundRunner
from fedvault.services.aggregator.slice_store import LostSliceError

RETRY_SECONDS = 1.0
# How long the holders of a finished task's last model have to confirm their shards.
LAST_CONFIRMATION_SECONDS = 600.0

RoundRequest: TypeAlias = (
    AnnounceUpdate | GetModelTable | ReadModelSlice | ReadModelShard | ReadRetainedStripe | RoundReport
)

logger = logging.getLogger(__name__)


class TaskService:
    """An aggregator's work on one task.

    `context.ledger` selects the task. The caller follows the ledger, so that all tasks share one poll.
    """

    def __init__(self, context: AggregatorContext) -> None:
        self.context = context
        # The current round and the one before it, whose model members may still be reading.
        self.runners: dict[int, RoundRunner] = {}
        self._progress, self.resignations = ConditionWaiters(), Resignations()
        self._models = ModelServer(context, self.runners, self._progress)
        self._stripes = StripeServer(context.ledger, self.runners)

    def handle_request(self, peer: Identity, peer_key: bytes, request: RoundRequest) -> object:
        match request:
            case GetModelTable():
                return self._models.read_table(peer, request)
            case ReadModelSlice():
                return self._models.read_slice(peer, request)
            case ReadModelShard():
                return self._models.read_shard(peer_key, request)
            case AnnounceUpdate(statement) if (peer.role, peer.name) == ("member", statement.member):
                if runner := self.runners.get(self.context.ledger.head.state.round.number):
                    runner.add_announcement(request)
            case _ if peer.role != "aggregator":
                raise RefusedError(f"{peer.name} is not an aggregator")
            case ReadRetainedStripe():
                return self._stripes.read_stripe(peer.organization, request)
            case RoundReport() if request.round_number in self.runners:
                self.runners[request.round_number].add_report(peer.organization, request)
        return None

    async def wait_for_change(self, head: Head | None = None) -> None:
        """Return once the ledger's head is newer than `head`, by default the current one."""
        ledger = self.context.ledger
        await ledger.wait_for_known_height((head or ledger.head).header.height + 1, None)
        # A task that has left the head needs a query, which fails while governance omits this key.
        while True:
            with suppress(FedvaultError):
                await ledger.resolve_task()
                return
            await asyncio.sleep(RETRY_SECONDS)

    def drop_rounds(self, kept_count: int) -> None:
        for number in sorted(self.runners, reverse=True)[kept_count:]:
            self.runners.pop(number).release_slices()

    async def _run_until_round_end(self, runner: RoundRunner, head: Head) -> Head:
        """Return the first head after the round of `head`."""
        round_number = head.state.round.number
        async with open_task_group() as tasks:
            task = tasks.create_task(runner.run())
            while head.state.round.number == round_number:
                runner.set_head(head)
                await self.wait_for_change(head)
                head = self.context.ledger.head
            task.cancel()
        return head

    async def run_round(self) -> RoundRunner | None:
        """Work on the current round, and return its runner when it has ended. None ends the task."""
        ledger = self.context.ledger
        while (head := ledger.head).round_config.awaits_keys and not head.state.is_finished:
            await self.wait_for_change(head)
        if head.state.is_finished:
            return None
        round_number = head.state.round.number
        self.drop_rounds(kept_count=1)
        known_slices = next((runner.list_published_slices() for runner in self.runners.values()), {})
        table = next((runner.coordinator.model_table for runner in self.runners.values()), None)
        while head.state.round.number == round_number:
            runner = self.runners[round_number] = RoundRunner(
                self.context,
                head,
                known_slices,
                self._progress,
                table.hashes if table else b"",
                self.resignations,
            )
            try:
                head = await self._run_until_round_end(runner, head)
            except* LostSliceError as group:
                logger.error("starting round %s again: %r", head.state.round.round_id, group.exceptions)
                await asyncio.sleep(RETRY_SECONDS)
        logger.info("round %s has ended", ledger.get_round_id(round_number))
        return runner

    async def _submit_evidence(self, coordinator: Coordinator) -> None:
        """Submit the evidence of an ended round now, and once more for the reports that were under way."""
        submitted = set()
        for _ in range(2):
            for record in list(coordinator.iterate_evidence()):
                if (subject := get_record_subject(record)) not in submitted:
                    logger.warning("%s attested a wrong outcome of round %s", subject[1], subject[0])
                    with suppress(FedvaultError):
                        await self.context.ledger.submit_record(record)
                        submitted.add(subject)
            await asyncio.sleep(RETRY_SECONDS)

    async def _confirm_model(self, table: ModelTable | None) -> None:
        """`table` is that of an ended round, whose slices this machine keeps until the next one ends."""
        parent = self.context.ledger.head.state.round.parent
        if table and parent and parent.round_number == table.attested.manifest.round_number:
            await confirm_model(self.context, table)

    async def run(self) -> None:
        """Return once the task has finished."""
        async with open_task_group() as tasks:
            confirmation = None
            while runner := await self.run_round():
                tasks.create_task(self._submit_evidence(runner.coordinator))
                if confirmation:
                    confirmation.cancel()
                confirmation = tasks.create_task(self._confirm_model(runner.coordinator.model_table))
            if confirmation:
                await wait_at_most(confirmation, LAST_CONFIRMATION_SECONDS)
