"""Sends repaired shards to new holders, and commits the relocations in batches."""

import asyncio
import logging
import math
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import suppress

from fedvault.errors import FedvaultError, UnavailableError
from fedvault.formats.blobs import Receipt
from fedvault.formats.encoding import Tag
from fedvault.formats.repair import MAX_RECORD_MOVES, Move, Relocation, RelocationRecord
from fedvault.formats.state import BlobEntry
from fedvault.formats.storage_requests import MAX_SHARD_BODY_BYTES, StoreRepairedShard
from fedvault.ledger.access.authorization import check_receipt
from fedvault.ledger.storage import repair
from fedvault.ledger.storage.placement import count_by_owner, rank_nodes
from fedvault.ledger.storage.repairers import list_former_readers
from fedvault.remote.shard_uploads import upload_shard
from fedvault.runtime.tasks import gather_all, run_with_timeout
from fedvault.services.storage.assignments import Position, get_position
from fedvault.services.storage.ingest.shard_drafts import ShardDraft, ShardImage
from fedvault.services.storage.node import NodeContext
from fedvault.shards.geometry import Geometry
from fedvault.transfers.peer_health import FAILED_REPAIR_SECONDS

# Repair waits while this many relocations await their commit.
MAX_PENDING_RELOCATIONS = 256
MAX_PLACEMENT_ATTEMPTS = 8
REPLICA_UPDATE_TIMEOUT_SECONDS = 5.0
# The part of an upload's duration above this, for each MAX_SHARD_BODY_BYTES, counts as wasted.
EXPECTED_UPLOAD_SECONDS = 2.0
# All nodes submit at multiples of these intervals of Unix time, so that their records share a few blocks.
COMMIT_INTERVAL_SECONDS = 1.0
FINAL_COMMIT_INTERVAL_SECONDS = 0.25
COMMIT_COST_BYTES = 2**20

logger = logging.getLogger(__name__)


class Relocator:
    """A repairer's transfers of shards to new holders, and the commits of those moves.

    `pending` has the relocations whose shards are durable on their new holders, until they commit.
    """

    def __init__(self, node: NodeContext, read_clock: Callable[[], float] = time.monotonic) -> None:
        self._node, self._read_clock = node, read_clock
        # By blob with a shard that no node has taken: each node's failed uploads, over all attempts.
        self._failure_counts: dict[Position, Counter[int]] = {}
        self.pending: dict[Position, Relocation] = {}
        self.has_more_work = False
        self._has_pending = asyncio.Event()

    def _find_excluded_members(self, entry: BlobEntry) -> set[str]:
        replica = self._node.replica
        return repair.find_excluded_members(replica.config, entry, self._node.node_id, replica.state.period)

    def _select_targets(
        self, entry: BlobEntry, failed_nodes: Sequence[int], done: Sequence[Move], skipped: Collection[str]
    ) -> dict[int, int]:
        config, header = self._node.replica.config, entry.blob.header
        health, now = self._node.health, self._read_clock()
        excluded = self._find_excluded_members(entry).union(skipped)
        # A node that has started to drain must refuse, while its member's other nodes can take the shard.
        active_failed_nodes = [node_id for node_id in failed_nodes if config.nodes[node_id].state == "active"]
        member_failures = count_by_owner(config, active_failed_nodes)
        former_readers = list_former_readers(config, header)
        slow_members = health.get_penalties("slow_upload", now)
        node_failures = self._failure_counts.get(get_position(header), Counter())

        def get_rank(node_id: int) -> tuple[float, ...]:
            member, endpoint = config.node_owners[node_id].name, config.nodes[node_id].endpoint
            return (
                # One member can have more nodes that time out than `relocate` has attempts.
                member_failures[member],
                # Entries of `health` expire, so every attempt could otherwise use the same nodes.
                node_failures[node_id],
                member in former_readers,
                self._node.pool.is_down(endpoint) or health.is_suspect(endpoint, now),
                slow_members.get(member, 0.0),
            )

        ranking = [
            node_id
            for node_id in rank_nodes(config, self._node.consortium_id, header.round_id, header.member)
            if node_id not in failed_nodes and config.node_owners[node_id].name not in excluded
        ]
        ranking.sort(key=get_rank)
        entry = repair.apply_moves(config, entry, done)
        holders, targets = list(entry.holders), {}
        for index in repair.find_movable_shards(config, entry):
            if (node_id := repair.select_new_holder(config, holders, index, ranking)) is not None:
                holders[index] = targets[index] = node_id
        return targets

    def plan_moves(
        self, entry: BlobEntry, failed_nodes: Sequence[int] = (), done: Sequence[Move] = ()
    ) -> dict[int, int]:
        """Return the best node within the caps for each shard that has to move after `done`.

        Members that have recently failed are used only if no shard can move without them, or if every upload
        so far has failed. Another member's nodes could otherwise use up all attempts.
        """
        failing = () if failed_nodes and not done else self._list_failing_members()
        targets = self._select_targets(entry, failed_nodes, done, failing)
        return (
            targets if targets or done or not failing else self._select_targets(entry, failed_nodes, (), ())
        )

    def are_recipients_down(self, entry: BlobEntry) -> bool:
        """Return whether a shard could move, but only to nodes that are known to be down."""
        config, has_recipient = self._node.replica.config, False
        excluded = self._find_excluded_members(entry)
        shard_indexes = repair.find_movable_shards(config, entry)
        for node_id, node in config.nodes.items():
            if (
                node.state == "active"
                and config.node_owners[node_id].name not in excluded
                and any(
                    repair.select_new_holder(config, entry.holders, index, [node_id]) is not None
                    for index in shard_indexes
                )
            ):
                if not self._node.pool.is_down(node.endpoint):
                    return False
                has_recipient = True
        return has_recipient

    def _list_failing_members(self) -> Collection[str]:
        return self._node.health.get_penalties("failed_upload", self._read_clock())

    def needs_failing_member(self, entry: BlobEntry) -> bool:
        failing = self._list_failing_members()
        return bool(failing) and not self._select_targets(entry, (), (), failing)

    async def _send_shard(self, entry: BlobEntry, image: ShardDraft, node_id: int) -> Receipt | None:
        node = self._node
        claim = repair.create_move_claim(node.replica.config, entry, image.shard_index)
        endpoint = node.replica.config.nodes[node_id].endpoint
        request = StoreRepairedShard(claim, image.table.hashes, node.replica.header.height)

        async def read_range(start: int, end: int) -> memoryview:
            if isinstance(image, ShardImage):
                return image.read_range(start, end)
            await node.pacer.wait_for_budget("repair", end - start)
            try:
                return await asyncio.to_thread(image.read_range, start, end)
            except OSError as error:
                raise UnavailableError(f"cannot read {image.path}: {error.strerror}") from None

        try:
            # A node that receives slowly would delay the repairs of other blobs.
            reply = await upload_shard(node.pool, endpoint, request, read_range, min_byte_rate=math.inf)
            receipt = Receipt(node_id, reply.signature)
            check_receipt(node.consortium_id, node.replica.config, claim, receipt)
        except FedvaultError as error:
            logger.info(
                "%s did not take a repaired shard: %s", node.replica.config.nodes[node_id].name, error
            )
            node.health.record_failure(endpoint, self._read_clock())
            return None
        return receipt

    def _is_valid(self, relocation: Relocation) -> bool:
        node = self._node
        assignment = node.database.find_assignment(get_position(relocation.entry.blob.header))
        try:
            repair.check_relocation(node.consortium_id, node.replica.config, relocation)
            repair.check_repairer(node.replica.config, relocation, node.node_id, node.replica.state.period)
        except FedvaultError:
            return False
        return assignment is not None and assignment.entry == relocation.entry

    async def _update_replica(self) -> None:
        head = await self._node.ledger.read_barrier()
        await self._node.follower.wait_for_height(head.header.height, None)

    async def _is_outdated(self, entry: BlobEntry) -> bool:
        """Bring the replica up to the ledger's head if possible, and return whether `entry` differs."""
        # A repairer that reaches no quorum of validators must still try the next node.
        with suppress(FedvaultError):
            await run_with_timeout(self._update_replica(), REPLICA_UPDATE_TIMEOUT_SECONDS)
        assignment = self._node.database.find_assignment(get_position(entry.blob.header))
        return assignment is None or assignment.entry != entry

    async def relocate(self, entry: BlobEntry, images: Mapping[int, ShardDraft]) -> int:
        """Store `images` on new holders, queue the relocation, and return the number of shards placed."""
        moves: list[Move] = []
        failed_nodes: list[int] = []
        size_factor = max(1, Geometry(entry.blob.header).shard_bytes / MAX_SHARD_BODY_BYTES)
        expected_seconds = EXPECTED_UPLOAD_SECONDS * size_factor
        wasted_seconds: defaultdict[str, float] = defaultdict(lambda: FAILED_REPAIR_SECONDS)

        async def send_shard(index: int, node_id: int) -> Receipt | None:
            member, start_time = self._node.replica.config.node_owners[node_id].name, self._read_clock()
            receipt = await self._send_shard(entry, images[index], node_id)
            now = self._read_clock()
            seconds = now - start_time
            self._node.health.add_penalty("slow_upload", member, seconds - expected_seconds, now)
            if receipt is None:
                wasted_seconds[member] += seconds
            return receipt

        # A large shard is paced piece by piece.
        byte_count = sum(len(image.data) for image in images.values() if isinstance(image, ShardImage))
        await self._node.pacer.wait_for_budget("repair", byte_count)
        for _ in range(MAX_PLACEMENT_ATTEMPTS):
            plan = self.plan_moves(entry, failed_nodes, moves)
            targets = [(index, node_id) for index, node_id in plan.items() if index in images]
            if not targets:
                break
            receipts = await gather_all(send_shard(index, node_id) for index, node_id in targets)
            for (index, node_id), receipt in zip(targets, receipts, strict=True):
                if receipt is None:
                    failed_nodes.append(node_id)
                # A move may have relied on the slot that a failed one would have freed.
                elif self._is_valid(Relocation(entry, (*moves, Move(index, receipt)))):
                    moves.append(Move(index, receipt))
            if len(moves) == len(images):
                break
            if None in receipts and await self._is_outdated(entry):
                # Correct nodes refuse an outdated move. A penalty would rank former readers before them.
                failed_nodes.clear()
                wasted_seconds.clear()
                break
        position = get_position(entry.blob.header)
        failure_counts = self._failure_counts.pop(position, Counter())
        if len(moves) < len(images):
            self._failure_counts[position] = failure_counts + Counter(failed_nodes)
            for member, seconds in wasted_seconds.items():
                self._node.health.add_penalty("failed_upload", member, seconds, self._read_clock())
        if moves:
            self.queue_relocation(Relocation(entry, tuple(moves)))
        return len(moves)

    def queue_relocation(self, relocation: Relocation) -> None:
        self.pending[get_position(relocation.entry.blob.header)] = relocation
        self._has_pending.set()

    def _refresh_relocation(self, position: Position) -> Relocation | None:
        """Reduce a pending relocation to the moves that are still valid, for the blob's current entry."""
        relocation = self.pending[position]
        if self._is_valid(relocation):
            return relocation
        del self.pending[position]
        if assignment := self._node.database.find_assignment(position):
            moves: tuple[Move, ...] = ()
            for move in relocation.moves:
                if self._is_valid(reduced := Relocation(assignment.entry, (*moves, move))):
                    self.pending[position], moves = reduced, reduced.moves
        return self.pending.get(position)

    def _select_batch(self) -> list[Relocation]:
        batch, move_count = [], 0
        for position in list(self.pending):
            if relocation := self._refresh_relocation(position):
                move_count += len(relocation.moves)
                if move_count > MAX_RECORD_MOVES:
                    break
                batch.append(relocation)
        return batch

    async def _submit_relocations(self, *relocations: Relocation) -> list[Relocation]:
        """Submit one record, and return what remains of `relocations` once the replica has its outcome."""
        node = self._node
        signature = node.key.sign(Tag.RELOCATION, node.consortium_id, relocations)
        try:
            proof = await node.ledger.submit_record(RelocationRecord(relocations, node.node_id, signature))
            height = proof.header.height
        except FedvaultError as error:
            # Another repairer was first, or a node's state changed. Newer blocks show which part is void.
            logger.info("a batch of relocations was refused: %s", error)
            height = node.ledger.head.header.height
            await asyncio.sleep(FINAL_COMMIT_INTERVAL_SECONDS)
        await node.follower.wait_for_height(height, None)
        remaining = (self._refresh_relocation(get_position(item.entry.blob.header)) for item in relocations)
        return [relocation for relocation in remaining if relocation]

    async def commit_batch(self) -> None:
        """Wait for pending relocations, and commit one batch of them."""
        node = self._node
        await self._has_pending.wait()
        deadline = time.monotonic() + -time.time() % COMMIT_INTERVAL_SECONDS
        while sum(len(relocation.moves) for relocation in self.pending.values()) < MAX_RECORD_MOVES:
            await asyncio.sleep(-time.time() % FINAL_COMMIT_INTERVAL_SECONDS)
            if not self.has_more_work or time.monotonic() + FINAL_COMMIT_INTERVAL_SECONDS / 2 > deadline:
                break
        await node.pacer.wait_for_budget("repair", COMMIT_COST_BYTES)
        if batch := self._select_batch():
            remaining = await self._submit_relocations(*batch)
            # One void relocation voids its record, and a faulty repairer can outdate one in every attempt.
            await gather_all(map(self._submit_relocations, remaining))
        if not self.pending:
            self._has_pending.clear()
        node.repair_needed.set()
