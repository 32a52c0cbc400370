"""The driver of one round's Coordinator: it runs the jobs, and sends the reports."""

import asyncio
import logging
import math
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import replace
from itertools import chain

from fedvault.aggregation.outcome import get_multiplier
from fedvault.aggregation.partitions import Machine
from fedvault.aggregation.rules import compute_divisor
from fedvault.coordination import jobs
from fedvault.coordination.coordinator import Coordinator
from fedvault.coordination.resignations import Resignations
from fedvault.coordination.standbys import is_in_tail
from fedvault.errors import FedvaultError, IntegrityError, UnavailableError
from fedvault.formats.aggregator_requests import RoundReport
from fedvault.formats.blobs import Blob
from fedvault.formats.masking import Masking
from fedvault.formats.requests import AnnounceUpdate
from fedvault.formats.round_records import DecisionRecord, UpdateRecord
from fedvault.formats.statements import Statement, StoredModel
from fedvault.ledger.access.authorization import check_statement
from fedvault.masking.projection import add_projections
from fedvault.masking.seeds import Mask, compute_challenge, verify_released_seeds
from fedvault.remote.inspectors import fetch_released_seeds
from fedvault.remote.ledger_client import Head
from fedvault.remote.transfers import TIMER_RESOLUTION_SECONDS
from fedvault.runtime.tasks import ConditionWaiters, gather_all, open_task_group, start_tasks, wait_at_most
from fedvault.services.aggregator.context import AggregatorContext
from fedvault.services.aggregator.input_reader import InputReader
from fedvault.services.aggregator.model_spool import ModelSpool
from fedvault.services.aggregator.parents import ParentLoader
from fedvault.services.aggregator.publication import ModelPublisher
from fedvault.services.aggregator.round_workers import RoundWorkers
from fedvault.services.aggregator.workspace import Formula, MaskedFormula, ModelSlice, UpdateKey
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.errors import describe_blob
from fedvault.shards.hashes import VerifiedTable, compute_shard_root

RETRY_SECONDS = 0.5
# Before the round's tail, nothing waits for one event, so those of this interval share a poll (journal/2362).
EARLY_POLL_SECONDS = 0.04

logger = logging.getLogger(__name__)


class RoundRunner:
    """One round on this machine. It keeps its part of the model after `run` is cancelled at the round's end.

    `known_slices` has the previous model's slices by index, and `known_table` its hash table.
    `progress` is notified after each poll.
    """

    def __init__(
        self,
        context: AggregatorContext,
        head: Head,
        known_slices: Mapping[int, ModelSlice],
        progress: ConditionWaiters,
        known_table: bytes = b"",
        resignations: Resignations | None = None,
    ) -> None:
        genesis, parent = context.home.genesis, head.state.round.parent
        self._context, self._progress = context, progress
        self.coordinator = Coordinator(genesis, context.key, context.machine, head, resignations)
        self.workspace = RoundWorkers(context.workers, self.coordinator.view)
        self._parent = ParentLoader(
            context, parent.round_number if parent else None, known_slices, self.workspace, known_table
        )
        self._inputs = InputReader(context, self.workspace)
        # The computed slices, by decision digest and partition.
        self._results: dict[tuple[bytes, range], list[ModelSlice]] = {}
        # The result of `verify_released_seeds`, by decision digest and seeds. It is quadratic in the inputs.
        self._masks: dict[tuple[bytes, bytes], list[Mask]] = {}
        self._spool = ModelSpool(context.data_directory, self.workspace.max_memory_bytes / 4)
        self._tasks: dict[jobs.Job, asyncio.Task[None]] = {}
        self._is_changed = asyncio.Event()
        self._publisher = ModelPublisher(context, self.coordinator, progress, self._is_changed.set)
        self._logged_errors: set[str] = set()

    def set_head(self, head: Head) -> None:
        self.coordinator.set_head(head)
        self._is_changed.set()

    def add_report(self, organization: str, report: RoundReport) -> None:
        self.coordinator.add_report(Machine(organization, report.machine_index), report)
        self._is_changed.set()

    def add_announcement(self, announcement: AnnounceUpdate) -> None:
        view, statement = self.coordinator.view, announcement.statement
        check_statement(view.genesis, view.round, view.round_config, statement)
        if self.coordinator.inputs.add_announced(statement):
            self._inputs.set_holders(statement, announcement.holders, is_uploading=True)
            self._inputs.offer_table(statement, announcement.table)
            self._is_changed.set()

    def find_table(self, blob: Blob) -> VerifiedTable | None:
        """Return the hash table of the parent or of a certified update, if this machine has read it."""
        inputs, member = self.coordinator.inputs, blob.header.member
        if inputs.is_certified(member) and (statement := inputs.get_statement(member)).blob == blob:
            return self._inputs.find_table(statement)
        return self._parent.find_table(blob)

    def list_published_slices(self) -> dict[int, ModelSlice]:
        """Return, by index, the slices that this machine has of the decided model."""
        link = self.coordinator.view.state.decision
        return {
            index: result
            for (digest, slices), results in self._results.items()
            if link and digest == link.digest and self.coordinator.get_published_rows(slices)
            for index, result in zip(slices, results, strict=True)
        }

    def release_slices(self) -> None:
        """The traceback of a cancelled call can keep this object until the cycle collector runs."""
        self._results.clear()
        self._spool.close()

    def may_compute(self, slice_index: int) -> bool:
        """Return whether a request for the slice should wait, because the round may yet produce it."""
        if not self.coordinator.is_decided:
            return True
        if jobs.FetchSeeds() in self._tasks:
            return any(slice_index in item.slices for item in self.coordinator.view.own_partitions)
        return any(
            isinstance(job, jobs.ComputePartition) and slice_index in job.slices for job in self._tasks
        )

    def _log_once(self, message: str) -> None:
        if message not in self._logged_errors:
            self._logged_errors.add(message)
            logger.warning("round %s: %s", self.coordinator.view.round.round_id, message)

    async def _wait_for_model_cipher(self) -> BlobCipher:
        context, view = self._context, self.coordinator.view
        return await context.keyring.wait_for_model_cipher(
            context.ledger, view.model_header, view.model_key_generation
        )

    async def _read_input(self, job: jobs.ReadInput) -> None:
        """A masked read starts before the parent is loaded, so that its partitions share their requests."""
        view = self.coordinator.view
        if view.is_masked:
            self.workspace.add_slices(job.slices, view)
        else:
            await self._parent.load_slices(job.slices, view)
        async with start_tasks(self._inputs.measure_input(job, view)) as (read,):
            # Only a failure to read the update itself may count towards its exclusion.
            await self._parent.load_slices(job.slices, view)
            with suppress(IntegrityError, UnavailableError):
                await read
        # No await may follow the result, because the next poll cancels a job whose result it has.
        try:
            measurement = read.result()
        except (IntegrityError, UnavailableError) as error:
            if not job.is_retry:
                logger.warning("cannot read %s: %s", describe_blob(job.statement.blob.header), error)
            self.coordinator.inputs.add_read_failure(
                job,
                self._context.read_round_clock(),
                self._inputs.get_wait_seconds(job) / self._context.timeout_factor,
                self._inputs.compute_progress_seconds(job) / self._context.timeout_factor,
            )
        else:
            self.coordinator.inputs.add_measurement(job, measurement)

    async def _project_input(self, job: jobs.ProjectInput) -> None:
        key, masking = (job.statement.member, job.statement.fingerprint), job.statement.masking
        assert masking, "a masked round takes only masked statements"
        by_index = await self.workspace.project_update(
            chain(*job.partitions), key, compute_challenge(*key, masking)
        )
        for slices in job.partitions:
            projection = add_projections(by_index[index] for index in slices)
            self.coordinator.inputs.add_projection(job.statement, slices, projection)

    def _get_multipliers(self, statements: tuple[Statement, ...]) -> dict[UpdateKey, float]:
        config = self.coordinator.view.round_config
        return {
            (item.member, item.fingerprint): 1.0 if item.masking else get_multiplier(config, item.member)
            for item in statements
        }

    async def _wait_for_maskings(self) -> Mapping[str, Masking]:
        await self._progress.wait_until(lambda: self.coordinator.unmasking is not None, None)
        assert self.coordinator.unmasking
        return self.coordinator.unmasking.inputs

    async def _fetch_seeds(self) -> None:
        context, view = self._context, self.coordinator.view
        seeds = await fetch_released_seeds(
            context.pool, context.ledger, view.round_config, view.mask_parameters, self._wait_for_maskings()
        )
        if unmasking := self.coordinator.unmasking:
            unmasking.seeds = seeds

    def _create_formula(self, job: jobs.ComputePartition) -> Formula | MaskedFormula:
        unclipped = self._get_multipliers(job.statements)
        if job.seeds is not None:
            parameters = self.coordinator.view.mask_parameters
            inputs = {item.member: item.masking for item in job.statements if item.masking}
            if (key := (job.decision_digest, job.seeds)) not in self._masks:
                self._masks = {key: verify_released_seeds(parameters, inputs, job.seeds)}
            masks = self._masks[key]
            return MaskedFormula(
                unclipped, masks, parameters.compute_mean_step(inputs), parameters.delta_bits
            )
        clipped = {
            key: value * item.clip_factor
            for (key, value), item in zip(unclipped.items(), job.decision.inputs, strict=True)
        }
        return Formula(clipped, compute_divisor(unclipped.values()), job.decision.rule == "trimmed_mean")

    async def _compute_slice(
        self, index: int, cipher: BlobCipher, formula: Formula | MaskedFormula
    ) -> ModelSlice:
        result, store_bytes = (
            await self.workspace.compute_slice(index, cipher, formula),
            self._spool.store_bytes,
        )
        return replace(
            result, chunks=store_bytes(result.chunks), delta=result.delta and store_bytes(result.delta)
        )

    async def _compute_partition(self, job: jobs.ComputePartition) -> None:
        await self._parent.load_slices(job.slices, self.coordinator.view)
        cipher, formula = await self._wait_for_model_cipher(), self._create_formula(job)
        results = await gather_all(self._compute_slice(index, cipher, formula) for index in job.slices)
        # Each revocation in a complete round outdates a candidate.
        self._results = {key: item for key, item in self._results.items() if key[0] == job.decision_digest}
        self._results[job.decision_digest, job.slices] = results
        rows = self.coordinator.view.encode_rows(
            b"".join(item.row for item in results), sum(item.square_sum for item in results)
        )
        self.coordinator.add_rows(job, rows, self._context.read_round_clock())

    async def run_job(self, job: jobs.Job) -> None:
        coordinator, view, ledger = self.coordinator, self.coordinator.view, self._context.ledger
        match job:
            case jobs.LocateInput(member):
                located = await ledger.find_record(view.round.number, member)
                assert isinstance(located.proof.record, UpdateRecord)
                statement = located.proof.record.signed.statement
                self._inputs.set_holders(statement, located.holders, is_uploading=False)
                coordinator.inputs.add_certified(statement)
            case jobs.ReadInput():
                await self._read_input(job)
            case jobs.ProjectInput():
                await self._project_input(job)
            case jobs.SumInputs(slices, _, added, removed):
                changes = self._get_multipliers(added) | dict.fromkeys(self._get_multipliers(removed), 0.0)
                await self.workspace.update_sum(slices, changes)
                coordinator.add_sum(job)
            case jobs.FetchDecision(ledger_index):
                record = (await ledger.get_record(ledger_index)).record
                assert isinstance(record, DecisionRecord)
                coordinator.add_decision(record.decision)
            case jobs.FetchSeeds():
                await self._fetch_seeds()
            case jobs.ComputePartition():
                await self._compute_partition(job)
            case jobs.DescribeModel(hashes):
                fingerprint = (await self._wait_for_model_cipher()).read_fingerprint(hashes)
                header = view.model_header
                blob = Blob(header, compute_shard_root(view.genesis.consortium_id, header, hashes))
                coordinator.add_model(job, StoredModel(fingerprint, blob, view.model_key_generation))
            case jobs.CertifyModel(table):
                for item in table.attested.manifest.excluded:
                    self._log_once(f"the model excludes {item.member}: {item.reason}")
                await self._publisher.certify_model(table)
                await asyncio.sleep(RETRY_SECONDS)
            case jobs.SubmitRecord():
                await ledger.submit_record(job.record)
                # The job is required until the head has the record.
                await asyncio.sleep(RETRY_SECONDS)

    async def _run_once(self, job: jobs.Job) -> None:
        try:
            logger.debug("started %s", type(job).__name__)
            await self.run_job(job)
            logger.debug("finished %s %s", type(job).__name__, getattr(job, "slices", ""))
        except (FedvaultError, OSError) as error:
            self._log_once(f"{type(job).__name__} failed and will be retried: {error}")
            await asyncio.sleep(RETRY_SECONDS)
        self._is_changed.set()

    def _poll_coordinator(self, group: asyncio.TaskGroup) -> float:
        """Return the time of the next poll, on the round clock."""
        effects, previous = self.coordinator.poll(self._context.read_round_clock()), self._tasks
        self._inputs.avoid_members(resigned := self.coordinator.view.resigned)
        if self._context.machine in resigned:
            self._log_once("this machine was too slow, so standbys aggregate its slices")
        for machine, report in effects.reports:
            self._context.pool.notify(machine.get_endpoint(self.coordinator.view.config), report)
        self._tasks = {}
        for job in effects.jobs:
            task = previous.pop(job, None) or self._tasks.get(job)
            self._tasks[job] = task if task and not task.done() else group.create_task(self._run_once(job))
            if isinstance(job, jobs.ReadInput):
                self._inputs.set_priority(job)
        for task in previous.values():
            task.cancel()
        return effects.deadline

    async def run(self) -> None:
        """Work until cancelled."""
        try:
            async with open_task_group() as group:
                group.create_task(self._publisher.prepare_nodes())
                while True:
                    self._is_changed.clear()
                    deadline = self._poll_coordinator(group)
                    self._progress.notify()
                    if is_in_tail(self.coordinator.view, self.coordinator.inputs):
                        self.workspace.start_tail()
                    else:
                        await asyncio.sleep(EARLY_POLL_SECONDS)
                    delay = deadline - self._context.read_round_clock()
                    seconds = delay * self._context.timeout_factor + TIMER_RESOLUTION_SECONDS
                    await wait_at_most(self._is_changed.wait(), seconds if seconds < math.inf else None)
        finally:
            self.workspace.close()
            self._parent.close()
            self._inputs.close()
            # Both reference cancelled tasks, whose tracebacks reference this frame: a cycle with the model.
            self._tasks = {}
            del group
