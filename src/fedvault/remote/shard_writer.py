"""Uploads of a blob's shards to the best nodes within the caps, replacing those that fail or are slow."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass, field

from fedvault.errors import FedvaultError, InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.blobs import MODEL_MEMBER, Blob, Receipt, ReceiptClaim
from fedvault.formats.config import Config, Endpoint, StorageParameters
from fedvault.formats.requests import StoreShard
from fedvault.ledger.authorization import check_receipt
from fedvault.ledger.placement import rank_nodes, select_nodes
from fedvault.network.pool import ConnectionPool
from fedvault.network.sockets import parse_address
from fedvault.remote.hedging import HedgeTimer, NodeHealth, compute_transfer_timeout
from fedvault.runtime.tasks import cancel_tasks
from fedvault.shards.errors import describe_blob
from fedvault.shards.geometry import Geometry

HEDGE_SLACK_SECONDS = 0.5
# Avoiding the aggregators' hosts may put this much more data on the other nodes.
MAX_ADDED_SHARE = 0.125
# With this many late nodes and no receipt, later uploads avoid the whole region.
MIN_SILENT_NODES = 2


def rank_upload_nodes(config: Config, consortium_id: bytes, round_number: int, member: str) -> list[int]:
    """Like `rank_nodes`, but an update avoids the nodes that share a host with an active aggregator.

    The aggregator's reads fill that link while updates arrive, and the upload waits for its slowest shard.
    """
    ranking = rank_nodes(config, consortium_id, round_number, member)
    aggregators = list(config.active_aggregators.values())[: config.aggregator_threshold]
    hosts = {parse_address(item.endpoint.address)[0] for item in aggregators}
    if member == MODEL_MEMBER:
        return ranking
    avoided = {item for item in ranking if parse_address(config.nodes[item].endpoint.address)[0] in hosts}
    if len(avoided) <= MAX_ADDED_SHARE * (len(ranking) - len(avoided)):
        ranking.sort(key=avoided.__contains__)
    return ranking


async def send_shard(
    pool: ConnectionPool,
    endpoint: Endpoint,
    request: StoreShard,
    shard: memoryview,
    on_sent: Callable[[], object] | None = None,
) -> Receipt:
    receipt: Receipt = await pool.call(
        endpoint, request, Receipt, body=shard, on_sent=on_sent, timeout=compute_transfer_timeout(len(shard))
    )
    return receipt


@dataclass(slots=True)
class Upload:
    """`send(endpoint, shard_index)` transfers one shard. `receipts` persists across calls of `complete`."""

    consortium_id: bytes
    blob: Blob
    storage: StorageParameters
    health: NodeHealth
    send: Callable[[Endpoint, int], Awaitable[Receipt]]
    receipts: dict[int, Receipt] = field(default_factory=dict)
    # The node that each shard was last sent to.
    targets: dict[int, int] = field(default_factory=dict)
    # The owners of discarded receipts. Their nodes rank last, since each could invalidate its receipt too.
    _avoided_members: set[str] = field(default_factory=set)

    def _check_receipt(self, config: Config, shard_index: int, receipt: Receipt) -> None:
        check_receipt(self.consortium_id, config, ReceiptClaim(self.blob, shard_index, 0), receipt)

    def discard_invalid_receipts(self, config: Config) -> bool:
        """Drop the receipts that the ledger no longer accepts, and return whether there were any."""
        previous_count = len(self.receipts)
        for shard_index, receipt in list(self.receipts.items()):
            try:
                self._check_receipt(config, shard_index, receipt)
            except UnavailableError:
                del self.receipts[shard_index]
                self._avoided_members.add(config.node_owners[receipt.node_id].name)
        return len(self.receipts) < previous_count

    async def _store_shard(self, config: Config, node_id: int, shard_index: int) -> Receipt:
        reply = await self.send(config.nodes[node_id].endpoint, shard_index)
        receipt = Receipt(node_id, reply.signature)
        self._check_receipt(config, shard_index, receipt)
        return receipt

    def _get_answering_regions(self, config: Config) -> set[str]:
        return {config.node_owners[receipt.node_id].region for receipt in self.receipts.values()}

    def _record_silent_regions(self, config: Config, late_nodes: Iterable[int]) -> None:
        """A region that is cut off sends no resets, so each of its nodes would cost another hedge."""
        late_counts = Counter(config.node_owners[node_id].region for node_id in late_nodes)
        silent_regions = {region for region, count in late_counts.items() if count >= MIN_SILENT_NODES}
        silent_regions -= self._get_answering_regions(config)
        for node_id, owner in config.node_owners.items():
            if owner.region in silent_regions:
                self.health.record_failure(config.nodes[node_id].endpoint)

    async def complete(self, config: Config) -> tuple[Receipt, ...]:
        """Return a valid receipt for every shard.

        Raise UnavailableError when no candidate is left. Once more nodes refuse than may lie, raise their
        RefusedError; it has no proof, so the caller must check it against the ledger.
        """
        self.discard_invalid_receipts(config)
        header, receipts = self.blob.header, self.receipts
        shard_indexes = range(header.code.shard_count)
        ranking = rank_upload_nodes(config, self.consortium_id, header.round_number, header.member)
        ranking.sort(key=lambda node_id: self.health.is_suspect(config.nodes[node_id].endpoint))
        ranking.sort(key=lambda node_id: config.node_owners[node_id].name in self._avoided_members)
        pending: dict[asyncio.Task[Receipt], tuple[int, int]] = {}
        late_nodes: set[int] = set()
        errors: list[FedvaultError] = []
        timer = HedgeTimer(
            len(shard_indexes) - len(receipts), Geometry(header).shard_bytes, HEDGE_SLACK_SECONDS
        )
        try:
            while len(receipts) < len(shard_indexes):
                for shard_index in shard_indexes:
                    if shard_index in receipts or any(
                        index == shard_index and node_id not in late_nodes
                        for index, node_id in pending.values()
                    ):
                        continue
                    # Any attempt for another shard may win, so each one counts against the caps.
                    holders = [receipt.node_id for receipt in receipts.values()]
                    holders += [node_id for index, node_id in pending.values() if index != shard_index]
                    for node_id in select_nodes(config, self.storage, holders, ranking, 1):
                        ranking.remove(node_id)
                        self.targets[shard_index] = node_id
                        task = asyncio.create_task(self._store_shard(config, node_id, shard_index))
                        pending[task] = (shard_index, node_id)
                if not pending:
                    raise self._create_error(errors)
                done, _ = await asyncio.wait(
                    pending, timeout=timer.get_timeout(), return_when=asyncio.FIRST_COMPLETED
                )
                if not done:
                    late_nodes.update(node_id for _, node_id in pending.values())
                    timer.restart()
                    regions = self._get_answering_regions(config)
                    ranking.sort(key=lambda node_id: config.node_owners[node_id].region not in regions)
                for task in done:
                    shard_index, node_id = pending.pop(task)
                    try:
                        receipts.setdefault(shard_index, task.result())
                        timer.record_completion()
                    except FedvaultError as error:
                        errors.append(error)
                        # Also after a refusal: a retry with the same nodes would end before any receipt.
                        self.health.record_failure(config.nodes[node_id].endpoint)
                redundant_tasks = [task for task, (index, _) in pending.items() if index in receipts]
                for task in redundant_tasks:
                    if (node_id := pending.pop(task)[1]) in late_nodes:
                        self.health.record_failure(config.nodes[node_id].endpoint)
                await cancel_tasks(redundant_tasks)
                refusals = [error for error in errors if isinstance(error, RefusedError | InvalidInputError)]
                if len(refusals) > header.code.parity_shards:
                    raise refusals[-1]
            if late_nodes:
                self._record_silent_regions(config, late_nodes)
            return tuple(receipts[shard_index] for shard_index in shard_indexes)
        finally:
            await cancel_tasks(pending)

    def _create_error(self, errors: list[FedvaultError]) -> UnavailableError:
        header = self.blob.header
        full_errors = [error for error in errors if error.code == "no_capacity"]
        is_full = 2 * len(full_errors) > len(errors)
        message = (
            f"storage nodes took {len(self.receipts)} of the {header.code.shard_count} shards "
            f"of {describe_blob(header)}"
        )
        if errors:
            message += f"; last failure: {(full_errors if is_full else errors)[-1]}"
        return UnavailableError(message, "no_capacity" if is_full else "unavailable")
