"""Reading a shard of a new model from the aggregators that have computed its partitions."""

import asyncio
from dataclasses import dataclass, field
from functools import partial

from fedvault.aggregation.partitions import Partition, plan_partitions
from fedvault.errors import FedvaultError
from fedvault.formats.blobs import Receipt, ReceiptClaim
from fedvault.formats.config import Config, Identity
from fedvault.formats.model_requests import PullModelShard, ReadModelShard
from fedvault.formats.statements import MemberSignature
from fedvault.remote.transfers import compute_transfer_timeout
from fedvault.runtime.tasks import gather_all
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.uploads import Uploads, get_claim
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import VerifiedTable, verify_shard
from fedvault.transfers.model_routes import list_committee_sources
from fedvault.transfers.scheduler import Job, Source


@dataclass(slots=True)
class _Pull:
    """One shard being pulled. Each requester adds its permit, because a liar's may have been used up."""

    result: "asyncio.Future[Receipt | FedvaultError]"
    permits: dict[str, MemberSignature] = field(default_factory=dict)


class ModelPulls:
    """The handler of PullModelShard. The requests of several aggregators for one shard share one pull."""

    def __init__(self, node: NodeContext, uploads: Uploads) -> None:
        self._node, self._uploads = node, uploads
        self._pulls: dict[ReceiptClaim, _Pull] = {}

    async def _read_partition(
        self,
        pull: _Pull,
        config: Config,
        table: VerifiedTable,
        shard_index: int,
        shard: memoryview,
        rotation: int,
        partition: Partition,
    ) -> None:
        node, header, slices = self._node, table.blob.header, partition.slices
        chunk_bytes = Geometry(header).chunk_bytes
        output = shard[slices.start * chunk_bytes : slices.stop * chunk_bytes]
        machines = list_committee_sources(config, partition, rotation)

        def list_sources(job: Job) -> list[Source]:
            # Another permit helps only after a refusal, and not against a machine that stalls.
            idle = [item for item in machines if all(item.peer != other.peer for other in job.running)]
            return [source._replace(route=signer) for signer in pull.permits for source in idle]

        async def read(source: Source) -> memoryview:
            permit, data = pull.permits[str(source.route)], memoryview(bytearray(len(output)))
            request = ReadModelShard(header.round_id, shard_index, slices.start, slices.stop, permit)
            await node.pool.call(
                source.peer, request, None, into=data, timeout=compute_transfer_timeout(len(data))
            )
            return verify_shard(table, shard_index, slices, data).data

        output[:] = await node.downloads.fetch_one(Job(1, len(output), list_sources), read)

    async def _pull_shard(
        self, pull: _Pull, table: VerifiedTable, shard_index: int, shard: memoryview
    ) -> Receipt:
        node = self._node
        try:
            head = node.replica.for_task(table.blob.header.task)
            config = head.config
            read = partial(self._read_partition, pull, config, table, shard_index, shard)
            partitions = plan_partitions(node.genesis, config, head.state.absent_aggregators)
            await gather_all(read(*item) for item in enumerate(partitions, shard_index))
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
