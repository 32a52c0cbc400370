"""Encoding a round's model, and getting it stored and certified."""

import asyncio
import logging
from dataclasses import dataclass
from functools import partial

from fedvault.aggregation.outcome import Outcome
from fedvault.client.certification import certify_blob
from fedvault.client.shard_writer import Upload
from fedvault.errors import FedvaultError, RefusedError
from fedvault.formats.blobs import MODEL_MEMBER, Blob, BlobHeader, Receipt
from fedvault.formats.config import Endpoint
from fedvault.formats.requests import StoreShard
from fedvault.formats.round_records import ModelRecord
from fedvault.formats.statements import AttestedManifest, Manifest, StoredModel
from fedvault.services.aggregator import commands
from fedvault.services.aggregator.attestations import Attestations
from fedvault.services.aggregator.context import Context
from fedvault.services.aggregator.worker_pool import WorkerPool
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import compute_shard_root
from fedvault.shards.keys import derive_content_key
from fedvault.tasks import start_tasks

RETRY_SECONDS = 0.5
TAKEOVER_SECONDS = 0.5
TAKEOVER_BYTES_PER_SECOND = 200e6

logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class Candidate:
    """An outcome that is ready to publish. The model's shards are in the workers' shared memory."""

    outcome: Outcome
    manifest: Manifest
    table: bytes = b""


async def _wait_for_models_secret(context: Context, generation: int) -> bytes:
    while True:
        try:
            return context.keyring.get_group_secret(context.ledger.head.config, "models", generation)
        except RefusedError as error:
            logger.warning("waiting for a reader to share the models key: %s", error)
            await context.ledger.wait_for_head(context.ledger.head.header.height + 1)


async def encode_model(
    context: Context, workers: WorkerPool, outcome: Outcome, offset: int, fingerprint: bytes
) -> Candidate:
    """Every aggregator derives the same key, and so gets the same shards."""
    consortium_id, config = workers.genesis.consortium_id, outcome.round_config
    header = BlobHeader(
        outcome.round_state.number, MODEL_MEMBER, workers.model_layout.length, config.storage.code
    )
    generation = config.get_group_key("models").generation
    secret = await _wait_for_models_secret(context, generation)
    content_key = derive_content_key(secret, consortium_id, header, generation, fingerprint)
    create_command = partial(
        commands.Encode, header, content_key, offset=offset, shards_offset=workers.shards_offset
    )
    table = b"".join(await workers.map_stripes(Geometry(header).stripe_count, create_command, bytes))
    blob = Blob(header, compute_shard_root(consortium_id, header, table))
    return Candidate(outcome, outcome.create_manifest(StoredModel(fingerprint, blob, generation)), table)


async def _certify(
    context: Context, workers: WorkerPool, candidate: Candidate, attested: AttestedManifest
) -> None:
    model = candidate.manifest.model
    if model is None:
        await context.ledger.submit_record(ModelRecord(attested, ()))
        return
    shard_bytes = Geometry(model.blob.header).shard_bytes

    async def send(endpoint: Endpoint, index: int) -> Receipt:
        request = StoreShard(attested, index, candidate.table)
        command = commands.Store(endpoint, request, workers.shards_offset + index * shard_bytes, shard_bytes)
        receipt: Receipt = await workers.workers[index % len(workers.workers)].call(command, Receipt)
        logger.debug("stored a shard of the model")
        return receipt

    storage = candidate.outcome.round_config.storage
    upload = Upload(workers.genesis.consortium_id, model.blob, storage, context.health, send)
    await certify_blob(context.ledger, upload, partial(ModelRecord, attested))


async def publish(
    context: Context, workers: WorkerPool, attestations: Attestations, candidate: Candidate
) -> None:
    """Attest the closed round's outcome and, once enough aggregators agree, have it certified.

    The first of those that agree uploads at once. Each other one takes over a little later than the last.
    """
    async with start_tasks(attestations.share(candidate.manifest)):
        attested = await attestations.wait_for_threshold(candidate.manifest)
        logger.debug("has enough attestations")
        signers = {item.member for item in attested.attestations}
        uploaders = [name for name in context.ledger.head.config.aggregators if name in signers]
        rank = uploaders.index(context.home.name) if context.home.name in uploaders else len(uploaders)
        await asyncio.sleep(
            rank * (TAKEOVER_SECONDS + workers.model_layout.length / TAKEOVER_BYTES_PER_SECOND)
        )
        while True:
            try:
                return await _certify(context, workers, candidate, attested)
            except FedvaultError as error:
                logger.warning("cannot certify round %d yet: %s", candidate.manifest.round_number, error)
            await asyncio.sleep(RETRY_SECONDS)
            attested = await attestations.wait_for_threshold(candidate.manifest)
