"""Getting an attested model stored and certified."""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from fedvault.coordination.coordinator import Coordinator
from fedvault.errors import FedvaultError, UnavailableError
from fedvault.formats.blobs import MODEL_MEMBER, Blob, Receipt, list_holders
from fedvault.formats.config import StorageNode
from fedvault.formats.encoding import Tag
from fedvault.formats.model_requests import ExpectModel, ModelTable, PullModelShard
from fedvault.formats.round_records import MaskedModelRecord, ModelRecord
from fedvault.formats.statements import MemberSignature
from fedvault.ledger.access.authorization import check_aggregator_signatures
from fedvault.ledger.storage.model_holders import CANDIDATES_PER_SHARD, rank_model_nodes
from fedvault.remote.certification import certify_blob
from fedvault.remote.holder_probes import watch_holders
from fedvault.remote.shard_writer import Upload
from fedvault.remote.stored_shards import confirm_shards
from fedvault.remote.transfers import Transfers
from fedvault.runtime.tasks import ConditionWaiters
from fedvault.services.aggregator.context import AggregatorContext
from fedvault.services.aggregator.pull_progress import MODEL_PULLS, PullProgress
from fedvault.transfers.model_routes import ModelRoutes

APPROVAL_TIMEOUT_SECONDS = 5.0
CONFIRMATION_RETRY_SECONDS = 1.0


async def _request_pull(
    context: AggregatorContext,
    table: ModelTable,
    blob: Blob,
    pulls: PullProgress,
    node: StorageNode,
    shard_index: int,
) -> Receipt:
    permit = context.sign(Tag.SHARD_PERMIT, (blob.header.round_id, shard_index, node.endpoint.public_key))
    request = PullModelShard(table, shard_index, MemberSignature(context.home.name, permit))
    pull = context.pool.call(node.endpoint, request, Receipt, timeout=pulls.timeout, is_idempotent=True)
    return await pulls.watch_pull(node.endpoint, shard_index, pull)


async def confirm_model(context: AggregatorContext, table: ModelTable) -> None:
    """Let the holders of a certified model pull the shards that they have lost since their receipts."""
    ledger, manifest = context.ledger, table.attested.manifest
    assert manifest.model
    blob = manifest.model.blob
    while True:
        with suppress(FedvaultError):
            holders = (await ledger.find_record(manifest.round_number, MODEL_MEMBER)).holders
            request_pull = partial(_request_pull, context, table, blob, PullProgress(context.pool, blob))
            count = await confirm_shards(context.pool, ledger.head.config, blob, holders, request_pull)
            if count >= blob.header.code.data_shards:
                return
        await asyncio.sleep(CONFIRMATION_RETRY_SECONDS)


@dataclass(frozen=True, slots=True)
class ModelPublisher:
    """The driver of a round's CertifyModel job. `progress` is notified after each poll of `coordinator`."""

    context: AggregatorContext
    coordinator: Coordinator
    progress: ConditionWaiters
    request_poll: Callable[[], None]
    # The models for which an attempt has run out of nodes.
    _failed_blobs: set[Blob] = field(default_factory=set)

    async def prepare_nodes(self) -> None:
        """From the close on, alert the model's relays and holders, and probe the candidate holders."""
        await self.progress.wait_until(lambda: self.coordinator.view.is_closed, None)
        view, nodes = self.coordinator.view, self.coordinator.view.config.nodes
        # One of any `threshold` machines is correct.
        if view.machine in view.first_committee[: view.threshold]:
            holders = (nodes[node_id].endpoint for node_id in view.model_holders.prepared_node_ids)
            relays = ModelRoutes(view.genesis, view.config, view.state.absent_aggregators).relays
            for endpoint in dict.fromkeys((*holders, *relays)):
                self.context.pool.notify(endpoint, ExpectModel(view.round.round_id))
        if view.machine in view.first_committee:
            ranking = rank_model_nodes(view.config, view.genesis.consortium_id, view.round.round_id)
            candidates = ranking[: CANDIDATES_PER_SHARD * view.model_header.code.shard_count]
            await watch_holders(self.context.uploads, (nodes[node_id].endpoint for node_id in candidates))

    def _create_upload(self, table: ModelTable, blob: Blob, transfers: Transfers) -> Upload:
        context, storage = self.context, self.coordinator.view.round_config.storage
        genesis, pulls = context.home.genesis, PullProgress(context.pool, blob)

        async def check_attestations() -> None:
            """Every node refuses the table once an attester has replaced its key. A retry has a new one."""
            config, attested = context.ledger.head.config, table.attested
            check_aggregator_signatures(
                genesis, config, Tag.ATTESTATION, attested.manifest, attested.attestations
            )

        return Upload(
            genesis.consortium_id,
            blob,
            storage,
            transfers,
            partial(_request_pull, context, table, blob, pulls),
            uses_own_link=False,
            check_refusal=check_attestations,
            read_head=context.ledger.find_confirmed_head,
            is_excused=pulls.is_excused,
        )

    def _approve_holders(self, holders: Sequence[int]) -> None:
        self.coordinator.approve_holders(holders)
        self.request_poll()

    async def _store_model(self, table: ModelTable, upload: Upload) -> bool:
        """Return whether the ledger accepts the holders. The planned ones are approved during their pulls."""
        config = self.context.ledger.head.config
        self._approve_holders(upload.plan_holders(config))
        try:
            holders = list_holders(await upload.complete(config))
        except UnavailableError:
            self._failed_blobs.add(upload.blob)
            raise
        self._approve_holders(holders)
        return await self.progress.wait_until(
            lambda: self.coordinator.publish_manifest(table.attested, holders) is not None,
            APPROVAL_TIMEOUT_SECONDS,
        )

    def _create_record(self, table: ModelTable, receipts: tuple[Receipt, ...]) -> ModelRecord:
        if published := self.coordinator.publish_manifest(table.attested, list_holders(receipts)):
            seeds = self.coordinator.seeds
            return (
                ModelRecord(published, receipts)
                if seeds is None
                else MaskedModelRecord(published, receipts, seeds)
            )
        raise UnavailableError("too few aggregators have approved the substitutes among the model's holders")

    async def certify_model(self, table: ModelTable) -> None:
        """The whole first committee does this at once. It asks the same holders, which pull only once."""
        context = self.context
        if (model := table.attested.manifest.model) is None:
            await context.ledger.submit_record(ModelRecord(table.attested, ()))
            return
        # The pulls outlast failed requests. With another ranking, the nodes would each start another shard.
        transfers = (
            Transfers(context.pool, MODEL_PULLS) if model.blob in self._failed_blobs else context.uploads
        )
        upload = self._create_upload(table, model.blob, transfers)
        if not await self._store_model(table, upload):
            # Without this machine's record of slow and failed nodes, the default holders come first again.
            upload = self._create_upload(table, model.blob, Transfers(context.pool, MODEL_PULLS))
            await self._store_model(table, upload)
        await certify_blob(context.ledger, upload, partial(self._create_record, table))
