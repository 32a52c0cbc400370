"""Encoding a round's model, and getting it stored and certified."""

import asyncio
import itertools
import logging
import time
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from fedvault.aggregation.outcome import Outcome
from fedvault.errors import FedvaultError, InvalidInputError, UnavailableError
from fedvault.formats.blobs import MODEL_MEMBER, Blob, BlobHeader, Receipt, list_holders
from fedvault.formats.config import Endpoint
from fedvault.formats.encoding import Tag
from fedvault.formats.requests import StoreShard
from fedvault.formats.round_records import ModelRecord
from fedvault.formats.statements import (
    AttestedManifest,
    Manifest,
    MemberSignature,
    PublishedManifest,
    StoredModel,
)
from fedvault.remote.certification import certify_blob
from fedvault.remote.shard_writer import HEDGE_SLACK_SECONDS, Upload
from fedvault.runtime.tasks import cancel_tasks, start_tasks
from fedvault.services.aggregator import commands
from fedvault.services.aggregator.attestations import Attestations
from fedvault.services.aggregator.context import AggregatorContext
from fedvault.services.aggregator.messages import StoreModelShard
from fedvault.services.aggregator.standby_policy import StandbyPolicy
from fedvault.services.aggregator.worker_pool import WorkerPool
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import compute_shard_root

RETRY_SECONDS = 0.5
TAKEOVER_SECONDS = 0.5
MIN_UPLOAD_BYTES_PER_SECOND = 10e6

logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class Candidate:
    """An outcome that is ready to publish. The model's shards are in the workers' shared memory."""

    outcome: Outcome
    manifest: Manifest
    table: bytes = b""


async def encode_model(
    context: AggregatorContext, workers: WorkerPool, outcome: Outcome, offset: int, fingerprint: bytes
) -> Candidate:
    """Every aggregator derives the same key, and so gets the same shards."""
    consortium_id, config = workers.genesis.consortium_id, outcome.round_config
    header = BlobHeader(
        outcome.round_state.number, MODEL_MEMBER, workers.model_layout.length, config.storage.code
    )
    generation = config.get_group_key("models").generation
    secret = await context.keyring.wait_for_secret(context.ledger, "models", generation, header.round_number)
    (content_key,) = secret.derive_model_keys(consortium_id, header, fingerprint)
    create_command = partial(
        commands.Encode, header, content_key, offset=offset, shards_offset=workers.shards_offset
    )
    table = b"".join(await workers.map_stripes(Geometry(header).stripe_count, create_command, bytes))
    blob = Blob(header, compute_shard_root(consortium_id, header, table))
    return Candidate(outcome, outcome.create_manifest(StoredModel(fingerprint, blob, generation)), table)


class Publisher:
    """For one round. Every aggregator that attests a model has its shards, so they share the upload."""

    def __init__(
        self,
        context: AggregatorContext,
        workers: WorkerPool,
        attestations: Attestations,
        standby_policy: StandbyPolicy,
    ) -> None:
        self._context, self._workers, self._attestations, self._standby_policy = (
            context,
            workers,
            attestations,
            standby_policy,
        )
        self._candidate: Candidate | None = None
        self._requested_uploads: dict[int, asyncio.Task[Receipt]] = {}

    async def _store_shard(
        self, candidate: Candidate, attested: AttestedManifest, endpoint: Endpoint, index: int
    ) -> Receipt:
        assert candidate.manifest.model
        workers, shard_bytes = self._workers, Geometry(candidate.manifest.model.blob.header).shard_bytes
        request = StoreShard(attested, index, candidate.table)
        command = commands.Store(endpoint, request, workers.shards_offset + index * shard_bytes, shard_bytes)
        receipt: Receipt = await workers.workers[index % len(workers.workers)].call(command, Receipt)
        logger.debug("stored a shard of the model")
        return receipt

    async def handle_store_request(self, request: StoreModelShard) -> Receipt:
        """Each shard is uploaded on request once, which bounds the traffic that a peer can cause."""
        candidate, index = self._candidate, request.shard_index
        if candidate is None or candidate.manifest != request.attested.manifest:
            raise UnavailableError("this aggregator does not publish the requested manifest")
        model, nodes = candidate.manifest.model, self._context.ledger.head.config.nodes.values()
        holders = [node.endpoint for node in nodes if node.endpoint.public_key == request.holder_key]
        if not (model and holders) or index >= model.blob.header.code.shard_count:
            raise InvalidInputError(f"shard_index={index} or holder_key does not exist")
        if index in self._requested_uploads:
            raise UnavailableError(f"shard_index={index} was already requested")
        task = asyncio.create_task(self._store_shard(candidate, request.attested, holders[0], index))
        self._requested_uploads[index] = task
        try:
            await asyncio.wait([task])
        finally:
            await cancel_tasks([task])
        if task.cancelled():
            raise UnavailableError("this aggregator no longer publishes the requested manifest")
        return task.result()

    async def _certify(self, candidate: Candidate, attested: AttestedManifest, peers: list[Endpoint]) -> None:
        """`peers` each make the first attempt for an equal part of the shards."""
        context, model = self._context, candidate.manifest.model
        if model is None:
            await context.ledger.submit_record(ModelRecord(attested, ()))
            return
        senders = zip(range(model.blob.header.code.shard_count), itertools.cycle([None, *peers]))
        delegates = {index: peer for index, peer in senders if peer}
        own_count = model.blob.header.code.shard_count - len(delegates)
        start_time, is_own_part_stored = time.monotonic(), asyncio.Event()

        async def wait_for_hedge_deadline() -> None:
            await is_own_part_stored.wait()
            await asyncio.sleep(time.monotonic() - start_time + HEDGE_SLACK_SECONDS)

        async def send(endpoint: Endpoint, index: int) -> Receipt:
            nonlocal own_count
            if peer := delegates.pop(index, None):
                request = StoreModelShard(attested, index, endpoint.public_key)
                call = context.pool.call(peer, request, Receipt)
                async with (
                    start_tasks(call) as (delegation,),
                    start_tasks(wait_for_hedge_deadline()) as (timer,),
                ):
                    await asyncio.wait([delegation, timer], return_when=asyncio.FIRST_COMPLETED)
                    if delegation.done() and not delegation.exception():
                        return delegation.result()
            receipt = await self._store_shard(candidate, attested, endpoint, index)
            own_count -= 1
            if own_count == 0:
                is_own_part_stored.set()
            return receipt

        def create_record(receipts: tuple[Receipt, ...]) -> ModelRecord:
            signature = context.sign(Tag.MODEL_HOLDERS, (model.blob, list_holders(receipts)))
            publisher = MemberSignature(context.home.name, signature)
            return ModelRecord(
                PublishedManifest(attested.manifest, attested.attestations, publisher), receipts
            )

        storage = candidate.outcome.round_config.storage
        upload = Upload(self._workers.genesis.consortium_id, model.blob, storage, context.health, send)
        await certify_blob(context.ledger, upload, create_record)

    async def _wait_for_takeover(self, earlier_signers: list[str]) -> None:
        """A signer that reports progress keeps its turn, but only for the time that a slow link needs."""
        rank = len(earlier_signers)
        timeout = rank * (TAKEOVER_SECONDS + self._workers.model_layout.length / MIN_UPLOAD_BYTES_PER_SECOND)
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                await self._standby_policy.wait_for_heartbeat_timeout(
                    earlier_signers, rank * TAKEOVER_SECONDS
                )

    async def _upload_in_turn(self, candidate: Candidate) -> None:
        context, attested = self._context, await self._attestations.wait_for_threshold(candidate.manifest)
        logger.debug("has enough attestations")
        aggregators, own_name = context.ledger.head.config.active_aggregators, context.home.name
        signers = {item.member for item in attested.attestations}
        uploaders = [name for name in aggregators if name in signers]
        earlier_signers = list(itertools.takewhile(own_name.__ne__, uploaders))
        peers = [] if earlier_signers else [aggregators[name].endpoint for name in uploaders[1:]]
        # The report also keeps the standbys' reads off the links. It ends with the first failure.
        with self._standby_policy.report_busy():
            await self._wait_for_takeover(earlier_signers)
            is_certified = await self._try_certifying(candidate, attested, peers)
        while not is_certified:
            await asyncio.sleep(RETRY_SECONDS)
            attested = await self._attestations.wait_for_threshold(candidate.manifest)
            is_certified = await self._try_certifying(candidate, attested, [])

    async def _try_certifying(
        self, candidate: Candidate, attested: AttestedManifest, peers: list[Endpoint]
    ) -> bool:
        try:
            await self._certify(candidate, attested, peers)
        except FedvaultError as error:
            logger.warning("cannot certify round %d yet: %s", candidate.manifest.round_number, error)
            return False
        return True

    async def publish(self, candidate: Candidate) -> None:
        """Attest the closed round's outcome and, once enough aggregators agree, have it certified.

        The first of those that agree directs the upload. Each other one takes over later than the last.
        """
        self._candidate = candidate
        try:
            async with start_tasks(self._attestations.share(candidate.manifest)):
                await self._upload_in_turn(candidate)
        finally:
            # The next candidate overwrites the shards.
            self._candidate, uploads, self._requested_uploads = None, self._requested_uploads, {}
            await cancel_tasks(uploads.values())
