"""One round on one aggregator: from the parent model to the attested outcome."""

import asyncio
import logging
from functools import partial

from fedvault.aggregation.outcome import decide_outcome
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.requests import AnnounceUpdate
from fedvault.formats.state import ModelReference, RoundState
from fedvault.home.directory import INITIAL_MODEL_FILE_NAME
from fedvault.ledger.authorization import check_statement
from fedvault.ledger.rounds import is_round_complete
from fedvault.remote.ledger_client import Head
from fedvault.runtime.tasks import cancel_tasks
from fedvault.services.aggregator import commands
from fedvault.services.aggregator.accumulator import Accumulator
from fedvault.services.aggregator.attestations import Attestations
from fedvault.services.aggregator.context import AggregatorContext
from fedvault.services.aggregator.exclusions import Exclusions
from fedvault.services.aggregator.inputs import Inputs
from fedvault.services.aggregator.loader import BlobLoader
from fedvault.services.aggregator.publication import Candidate, Publisher, encode_model
from fedvault.services.aggregator.standby_policy import StandbyPolicy
from fedvault.services.aggregator.worker_pool import WorkerPool

logger = logging.getLogger(__name__)


class RoundRunner:
    """`models` maps each of the two model offsets to the fingerprint that it holds, and outlives the round.

    The caller passes each new head of the round to `handle_head`, and cancels `tasks` when the round ends.
    """

    def __init__(
        self,
        context: AggregatorContext,
        workers: WorkerPool,
        attestations: Attestations,
        models: dict[int, bytes],
        head: Head,
        tasks: asyncio.TaskGroup,
    ) -> None:
        self._context, self._workers = context, workers
        self._models, self._tasks, self._config = models, tasks, head.round_config
        self._round_number, parent = head.state.round.number, head.state.round.parent
        offsets = workers.model_offsets
        is_second = parent is not None and models.get(offsets[1]) == parent.fingerprint
        self._parent_offset, self._model_offset = offsets[::-1] if is_second else offsets
        self._closed = asyncio.Event()
        self.standby_policy = StandbyPolicy(context, self._closed)
        self.publisher = Publisher(context, workers, attestations, self.standby_policy)
        self._preparation = tasks.create_task(self._prepare(parent))
        self._accumulator = Accumulator(
            workers,
            self.standby_policy,
            self._config,
            self._parent_offset,
            self._preparation,
            lambda member: self.exclusions.start_probe(member),
        )
        self._inputs = Inputs(context, workers, self._accumulator, self._round_number, tasks)
        self.exclusions: Exclusions = Exclusions(
            context, workers, self._round_number, self._inputs.create_loader, tasks
        )
        self._publication: asyncio.Task[None] | None = None
        self._publication_inputs: tuple[list[str], tuple[str, ...]] | None = None

    async def _prepare(self, parent: ModelReference | None) -> None:
        await self._workers.broadcast(commands.ResetSums())
        if parent and self._models.get(self._parent_offset) != parent.fingerprint:
            self._models.pop(self._parent_offset, None)
            await self.standby_policy.wait_for_activation()
            located = await self._context.ledger.find_record(parent.round_number, MODEL_MEMBER)
            loader = BlobLoader.from_record(self._context, self._workers, located)
            await loader.retry(partial(loader.read, self._parent_offset), on_failure=lambda: None)
            self._models[self._parent_offset] = parent.fingerprint

    def handle_announcement(self, announcement: AnnounceUpdate) -> None:
        head, statement = self._context.ledger.head, announcement.statement
        if (
            head.state.round.number == self._round_number
            and not self._publication_inputs
            and not self._inputs.has_started(statement.member)
        ):
            check_statement(self._workers.genesis, head.state.round, self._config, statement)
            self.standby_policy.expect_reports()
            self._inputs.start_prefetch(announcement)

    def handle_head(self, head: Head) -> None:
        round_state = head.state.round
        input_set = [entry.member for entry in round_state.get_input_set()]
        members = [member for member in input_set if member not in round_state.unreadable_members]
        self._inputs.set_members(members)
        if round_state.phase == "closed":
            logger.debug("saw the close")
            self._closed.set()
        # A complete round almost always closes unchanged, so its model is computed while the close commits.
        is_final = self._closed.is_set() or is_round_complete(round_state, self._config, head.config)
        inputs = (input_set, round_state.unreadable_members) if is_final else None
        if inputs != self._publication_inputs:
            previous, self._publication_inputs = self._publication, inputs
            if previous:
                # In this very step: the close has just woken it, and it would attest the outdated outcome.
                previous.cancel()
            self._publication = self._tasks.create_task(
                self._publish_outcome(round_state if is_final else None, members, previous)
            )

    async def _publish_outcome(
        self, round_state: RoundState | None, members: list[str], previous: "asyncio.Task[None] | None"
    ) -> None:
        await cancel_tasks([previous] if previous else [])
        if round_state is None:
            return
        results = await self._inputs.wait_for_assessments(members)
        await asyncio.shield(self._preparation)
        outcome = decide_outcome(
            round_state, self._config, {member: item for member, (_, item) in results.items()}
        )
        for exclusion in outcome.excluded:
            logger.warning("round %d excludes %s: %s", self._round_number, exclusion.member, exclusion.reason)
        if not outcome.has_model:
            candidate = Candidate(outcome, outcome.create_manifest(None))
        else:
            offset, workers = self._model_offset, self._workers
            self._models.pop(offset, None)
            if round_state.parent:
                await self._accumulator.write_model(
                    outcome, {member: item for member, (item, _) in results.items()}, offset
                )
            elif not await self._load_initial_model():
                return
            logger.debug("computed the model")
            fingerprint = self._models[offset] = await workers.compute_fingerprint(
                offset, workers.model_layout.length
            )
            candidate = await encode_model(self._context, workers, outcome, offset, fingerprint)
        logger.debug("encoded the model")
        await self._closed.wait()
        await self.publisher.publish(candidate)

    async def _load_initial_model(self) -> bool:
        home, offset, length = self._context.home, self._model_offset, self._workers.model_layout.length
        path = home.directory / INITIAL_MODEL_FILE_NAME
        try:
            with path.open("rb") as file:
                file.readinto(self._workers.memory[offset : offset + length])
        except OSError as error:
            logger.error("cannot publish model 0: %s", error)
            return False
        if await self._workers.compute_fingerprint(offset, length) != home.genesis.model_fingerprint:
            logger.error(
                "cannot publish model 0: %s does not have the fingerprint that the genesis names", path
            )
            return False
        return True
