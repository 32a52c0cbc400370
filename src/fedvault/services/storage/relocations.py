"""Sends repaired shards to new holders, and commits the relocations in batches."""

import asyncio
import logging
import time
from collections.abc import Mapping, Sequence

from fedvault.client.hedging import NodeHealth, compute_transfer_timeout
from fedvault.disk.assignments import Position, get_position
from fedvault.disk.shard_files import ShardImage
from fedvault.errors import FedvaultError
from fedvault.formats.blobs import Receipt
from fedvault.formats.encoding import Tag
from fedvault.formats.repair import MAX_RECORD_MOVES, Move, Relocation, RelocationRecord
from fedvault.formats.state import BlobEntry
from fedvault.formats.storage_requests import StoreRepairedShard
from fedvault.ledger import repair
from fedvault.ledger.authorization import check_receipt
from fedvault.ledger.placement import rank_nodes
from fedvault.services.storage.node import Node
from fedvault.tasks import gather_all

MAX_PENDING_RELOCATIONS = 256
MAX_PLACEMENT_ATTEMPTS = 8
# All nodes submit at multiples of these intervals of Unix time, so that their records share a few blocks.
COMMIT_INTERVAL_SECONDS = 1.0
FINAL_COMMIT_INTERVAL_SECONDS = 0.25
COMMIT_COST_BYTES = 2**20

logger = logging.getLogger(__name__)


class Relocator:
    """`pending` has the relocations whose shards are durable on their new holders, until they commit."""

    def __init__(self, node: Node, health: NodeHealth) -> None:
        self._node, self._health = node, health
        self.pending: dict[Position, Relocation] = {}
        self.has_more_work = False
        self._has_pending = asyncio.Event()

    def plan_moves(
        self, entry: BlobEntry, failed_nodes: Sequence[int] = (), done: Sequence[Move] = ()
    ) -> dict[int, int]:
        """Return the best node within the caps for each shard that has to move after `done`."""
        config, header = self._node.replica.config, entry.blob.header
        ranking = rank_nodes(config, self._node.consortium_id, header.round_number, header.member)
        ranking = [node_id for node_id in ranking if node_id not in failed_nodes]
        ranking.sort(key=lambda node_id: self._health.is_suspect(config.nodes[node_id].endpoint))
        entry = repair.apply_moves(config, entry, done)
        holders, targets = list(entry.holders), {}
        for index in repair.find_movable_shards(config, entry):
            if (node_id := repair.select_new_holder(config, holders, index, ranking)) is not None:
                holders[index] = targets[index] = node_id
        return targets

    async def _send_shard(self, entry: BlobEntry, image: ShardImage, node_id: int) -> Receipt | None:
        node = self._node
        claim = repair.create_move_claim(node.replica.config, entry, image.shard_index)
        endpoint = node.replica.config.nodes[node_id].endpoint
        request, timeout = StoreRepairedShard(claim, image.table), compute_transfer_timeout(len(image.data))
        try:
            reply = await node.pool.call(endpoint, request, Receipt, body=image.data, timeout=timeout)
            receipt = Receipt(node_id, reply.signature)
            check_receipt(node.consortium_id, node.replica.config, claim, receipt)
        except FedvaultError as error:
            logger.info("node %d did not take a repaired shard: %s", node_id, error)
            self._health.record_failure(endpoint)
            return None
        return receipt

    def _is_valid(self, relocation: Relocation) -> bool:
        node = self._node
        assignment = node.database.find_assignment(get_position(relocation.entry.blob.header))
        try:
            repair.check_relocation(node.consortium_id, node.replica.config, relocation)
        except FedvaultError:
            return False
        return assignment is not None and assignment.entry == relocation.entry

    async def relocate(self, entry: BlobEntry, images: Mapping[int, ShardImage]) -> int:
        """Store `images` on new holders, queue the relocation, and return the number of shards placed."""
        moves: list[Move] = []
        failed_nodes: list[int] = []
        await self._node.pacer.wait_for_turn(sum(len(image.data) for image in images.values()))
        for _ in range(MAX_PLACEMENT_ATTEMPTS):
            plan = self.plan_moves(entry, failed_nodes, moves)
            targets = [(index, node_id) for index, node_id in plan.items() if index in images]
            if not targets:
                break
            receipts = await gather_all(
                self._send_shard(entry, images[index], node_id) for index, node_id in targets
            )
            for (index, node_id), receipt in zip(targets, receipts, strict=True):
                if receipt is None:
                    failed_nodes.append(node_id)
                # A move may have relied on the slot that a failed one would have freed.
                elif self._is_valid(Relocation(entry, (*moves, Move(index, receipt)))):
                    moves.append(Move(index, receipt))
            if len(moves) == len(images):
                break
        if moves:
            self.pending[get_position(entry.blob.header)] = Relocation(entry, tuple(moves))
            self._has_pending.set()
        return len(moves)

    def _select_batch(self) -> list[Relocation]:
        batch, move_count = [], 0
        for position, relocation in list(self.pending.items()):
            move_count += len(relocation.moves)
            if move_count > MAX_RECORD_MOVES:
                break
            if self._is_valid(relocation):
                batch.append(relocation)
            else:
                del self.pending[position]
        return batch

    async def commit_batch(self) -> None:
        """Wait for pending relocations, and commit one record of them."""
        node = self._node
        await self._has_pending.wait()
        deadline = time.monotonic() + -time.time() % COMMIT_INTERVAL_SECONDS
        while sum(len(relocation.moves) for relocation in self.pending.values()) < MAX_RECORD_MOVES:
            await asyncio.sleep(-time.time() % FINAL_COMMIT_INTERVAL_SECONDS)
            if not self.has_more_work or time.monotonic() + FINAL_COMMIT_INTERVAL_SECONDS / 2 > deadline:
                break
        await node.pacer.wait_for_turn(COMMIT_COST_BYTES)
        if batch := tuple(self._select_batch()):
            signature = node.key.sign(Tag.RELOCATION, node.consortium_id, batch)
            try:
                proof = await node.ledger.submit_record(RelocationRecord(batch, node.node_id, signature))
                height = proof.header.height
            except FedvaultError as error:
                # Another repairer was first, or a node's state changed. Newer blocks show which part is void.
                logger.info("a batch of relocations was refused: %s", error)
                height = node.ledger.head.header.height
                await asyncio.sleep(FINAL_COMMIT_INTERVAL_SECONDS)
            await node.follower.wait_for_height(height, None)
            for relocation in batch:
                if not self._is_valid(relocation):
                    del self.pending[get_position(relocation.entry.blob.header)]
        if not self.pending:
            self._has_pending.clear()
        node.repair_needed.set()
