"""Reading a shard of a new model from the aggregators that have computed its partitions."""

import asyncio
from dataclasses import dataclass, field
from functools import partial

from fedvault.errors import FedvaultError
from fedvault.formats.blobs import BlobHeader, Receipt, ReceiptClaim
from fedvault.formats.config import Identity
from fedvault.formats.model_requests import PullModelShard, ReadModelShard
from fedvault.formats.statements import MemberSignature
from fedvault.remote.new_models import EarlyRead, check_early_read, fetch_chunks, read_early, start_fetch
from fedvault.runtime.tasks import gather_all
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.uploads import Uploads, get_claim
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import VerifiedTable, verify_shard
from fedvault.transfers.model_routes import ModelRoutes
from fedvault.transfers.scheduler import Job, Source


@dataclass(slots=True)
class _Pull:
    """One shard being pulled. Each requester adds its permit, because a liar's may have been used up."""

    result: "asyncio.Future[Receipt | FedvaultError]"
    permits: dict[str, MemberSignature] = field(default_factory=dict)


class ModelPulls:
    """The handler of PullModelShard. The requests of several aggregators for one shard share one pull.

    A default holder reads its shard from the decision on, and the first request only has to verify it.
    """

    def __init__(self, node: NodeContext, uploads: Uploads) -> None:
        self._node, self._uploads = node, uploads
        self._pulls: dict[ReceiptClaim, _Pull] = {}
        # By the model's header, the shard index and the partition's slices.
        self._early_reads: dict[tuple[BlobHeader, int, range], asyncio.Future[EarlyRead | None]] = {}

    def start_early_reads(self, header: BlobHeader, routes: ModelRoutes, shard_index: int) -> None:
        node, chunk_bytes = self._node, Geometry(header).chunk_bytes

        async def read_partition(slices: range, machines: list[Source]) -> EarlyRead:
            request = ReadModelShard(header.round_id, shard_index, slices.start, slices.stop, None)
            return await read_early(
                node.downloads, Job(1, len(slices) * chunk_bytes, lambda _: machines), request
            )

        for slices, machines in routes.list_holder_sources(shard_index).items():
            read = start_fetch(node.start_task, read_partition(slices, machines))
            self._early_reads[header, shard_index, slices] = read

    def discard_early_reads(self) -> None:
        """Drop those of ended rounds, whose models have other holders."""
        self._early_reads = {
            key: read
            for key, read in self._early_reads.items()
            if self._node.replica.get_round_number(key[0].task) == key[0].round_number
        }

    async def _read_partition(
        self,
        pull: _Pull,
        table: VerifiedTable,
        shard_index: int,
        shard: memoryview,
        slices: range,
        machines: list[Source],
    ) -> None:
        downloads, header = self._node.downloads, table.blob.header
        chunk_bytes = Geometry(header).chunk_bytes
        output = shard[slices.start * chunk_bytes : slices.stop * chunk_bytes]

        def list_sources(job: Job) -> list[Source]:
            # Another permit helps only after a refusal, and not against a machine that stalls.
            idle = [item for item in machines if all(item.peer != other.peer for other in job.running)]
            return [source._replace(route=signer) for signer in pull.permits for source in idle]

        def create_request(source: Source) -> ReadModelShard:
            permit = pull.permits[str(source.route)]
            return ReadModelShard(header.round_id, shard_index, slices.start, slices.stop, permit)

        def verify(data: memoryview) -> memoryview:
            return verify_shard(table, shard_index, slices, data).data

        pending = self._early_reads.pop((header, shard_index, slices), None)
        early = await asyncio.shield(pending) if pending else None
        output[:] = (early and check_early_read(downloads, early, verify)) or await fetch_chunks(
            downloads, Job(1, len(output), list_sources), create_request, verify
        )

    async def _pull_shard(
        self, pull: _Pull, table: VerifiedTable, shard_index: int, shard: memoryview
    ) -> Receipt:
        node = self._node
        try:
            head = node.replica.for_task(table.blob.header.task)
            routes = ModelRoutes(
                node.genesis, head.config, head.state.absent_aggregators, head.state.overdue_count
            )
            read = partial(self._read_partition, pull, table, shard_index, shard)
            await gather_all(read(*item) for item in routes.list_holder_sources(shard_index).items())
        except BaseException:
            self._uploads.end_upload(shard)
            raise
        return await self._uploads.store(shard)

    async def _run_pull(self, claim: ReceiptClaim, table: VerifiedTable, shard: memoryview) -> None:
        pull = self._pulls[claim]
        try:
            pull.result.set_result(await self._pull_shard(pull, table, claim.shard_index, shard))
        except FedvaultError as error:
            pull.result.set_result(error)
        finally:
            del self._pulls[claim]

    async def answer_request(self, peer: Identity, request: PullModelShard) -> Receipt:
        node, (claim, _) = self._node, get_claim(request)
        table = await self._uploads.authorize(peer, request)
        if claim not in self._pulls:
            if self._uploads.is_stored(claim):
                return node.sign_receipt(claim)
            # Only an admitted pull is shared, so that no request fails on the limits of another's sender.
            shard = await self._uploads.admit(peer, request, Geometry(claim.blob.header).shard_bytes)
            if claim in self._pulls:
                self._uploads.end_upload(shard)
            else:
                self._pulls[claim] = _Pull(asyncio.get_running_loop().create_future())
                node.start_task(self._run_pull(claim, table, shard))
        pull = self._pulls[claim]
        pull.permits[request.permit.member] = request.permit
        node.downloads.request_poll()
        if isinstance(result := await asyncio.shield(pull.result), FedvaultError):
            raise result
        return result
