"""A node's changes of its own state: it leaves service when it cannot restore its shards, and returns.

Both decisions use one predicate, so a shard that did not delay a reinstatement causes no new declaration.
"""

import asyncio
import logging
import math
from collections.abc import AsyncIterator
from contextlib import suppress

from fedvault.errors import FedvaultError, RefusedError
from fedvault.formats.encoding import Tag
from fedvault.formats.records import Record
from fedvault.formats.repair import NodeState, NodeStateChange, OwnNodeStateRecord
from fedvault.formats.storage_requests import DateNodeChange, TimedVote
from fedvault.ledger.node_states import (
    allows_early_reinstatement,
    change_own_state,
    check_declaration,
    get_vote_tag,
    has_room_without,
)
from fedvault.ledger.repair import is_shard_movable
from fedvault.remote.missing_shards import MissingShards
from fedvault.remote.node_probes import PROBE_TIMEOUT_SECONDS, compute_probe_interval, find_unready_nodes
from fedvault.remote.timed_votes import collect_timed_votes
from fedvault.runtime.tasks import run_with_timeout, sleep_until_tick
from fedvault.services.access_log import check_log
from fedvault.services.storage.assignments import FIRST_POSITION, NEVER, Assignment
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.pacer import BYTE_RATE_PER_MBIT
from fedvault.services.storage.restoration import Restorer
from fedvault.services.storage.shard_files import compute_file_size

# The part of `lost_after_seconds` that a restoration may take. The validators vote after all of it.
RESTORATION_FRACTION = 0.5
# A node with many unreadable blobs challenges the holders of this many in each probe interval, on average.
MAX_BLOBS_PER_INTERVAL = 16
# A longer pause would let the validators vote first, once those blobs are readable again.
MAX_PAUSE_INTERVALS = 4
IDLE_POLL_SECONDS = 2.0

logger = logging.getLogger(__name__)


class OwnStateController:
    def __init__(self, node: NodeContext, restorer: Restorer) -> None:
        self._node, self._database, self._restorer = node, node.database, restorer
        self._damage_start_time: float | None = None
        self._challenged_blob_count = 0
        self._next_probe_time = -math.inf

    def is_move_expected(self) -> bool:
        """Return whether this node's shards are moving, or it cannot write and may declare itself lost."""
        node, config = self._node, self._node.replica.config
        if node.files.has_write_failure:
            with suppress(RefusedError):
                check_declaration(config, node.node_id)
                return True
        return config.nodes[node.node_id].state != "active"

    def is_replaceable(self, assignment: Assignment) -> bool:
        """Return False if the shard is known to have no other node to move to, or no way to be rebuilt."""
        return (
            assignment.retry_at != NEVER
            and assignment.position not in self._restorer.possibly_invalid
            and self._node.has_enough_sources(assignment.entry)
            and is_shard_movable(self._node.replica.config, assignment.entry, assignment.shard_index)
        )

    async def _iterate_replaceable_shards(self) -> AsyncIterator[Assignment]:
        node, position = self._node, FIRST_POSITION
        while page := self._database.list_damaged_assignments(position):
            for assignment in filter(self.is_replaceable, page):
                # An excluded update may have an invalid encoding, which no repairer has reported yet.
                if node.files.has_write_failure or not node.replica.is_excluded(assignment.position):
                    yield assignment
            position = page[-1].position
            await asyncio.sleep(0)

    async def _is_missing_shards(self) -> bool:
        """Return whether this node lacks shards that could be rebuilt on other nodes."""
        node = self._node
        async with node.open_temporary_pool() as pool:
            missing = MissingShards(pool, node.consortium_id, node.node_id)
            async for assignment in self._iterate_replaceable_shards():
                self._challenged_blob_count += 1
                is_justified = await missing.add_blob(node.replica.config, assignment.entry)
                # No other member can cause a failed write.
                is_justified |= bool(missing.blobs) and node.files.has_write_failure
                if not self._database.find_damaged(assignment.position):
                    # The repair has overtaken the challenges, so their results are outdated.
                    missing.blobs.clear()
                elif is_justified:
                    return True
        return False

    async def _is_missing_bytes(self, byte_count: float) -> bool:
        """Return whether the replaceable shards have `byte_count` bytes. The others may stay missing."""
        if self._database.sum_damaged_bytes() >= byte_count:
            async for assignment in self._iterate_replaceable_shards():
                byte_count -= compute_file_size(assignment.entry.blob.header)
                if byte_count <= 0:
                    return True
        return False

    def _is_early(self, state: NodeState) -> bool:
        return state == "active" and self._node.is_needed_for_blobs and not self._node.has_wait_ended

    async def submit_change(self, change: NodeStateChange) -> None:
        node = self._node
        is_early = self._is_early(change.state)
        request = DateNodeChange(change, node.replica.header.height, is_early)
        wait_ms = int(1000 * PROBE_TIMEOUT_SECONDS) if is_early else 0

        def is_equivalent(record: Record, committed: Record) -> bool:
            return isinstance(committed, OwnNodeStateRecord) and committed.change == change

        votes = await collect_timed_votes(
            node.consortium_id,
            node.replica.config,
            get_vote_tag(is_early),
            change,
            lambda endpoint: node.ledger.validators.call(endpoint, request, TimedVote, wait_ms),
        )
        signature = node.key.sign(Tag.OWN_NODE_STATE, node.consortium_id, change)
        proof = await node.ledger.submit_record(
            OwnNodeStateRecord(change, signature, *votes, is_early), is_equivalent
        )
        await node.follower.wait_for_height(proof.header.height, None)

    async def _set_state(self, state: NodeState, sequence: int, reason: str) -> None:
        node = self._node
        # A refusal that the replica foresees costs the validators no votes.
        time_ms, is_early = int(node.estimate_ledger_time() * 1000), self._is_early(state)
        change_own_state(node.replica.config, node.node_id, state, time_ms, is_early)
        logger.warning("declaring this node %s: %s", state, reason)
        change = NodeStateChange(node.node_id, state, sequence)
        # An early vote follows the validator's own probes.
        await run_with_timeout(self.submit_change(change), (3 if is_early else 1) * PROBE_TIMEOUT_SECONDS)

    async def _probe_store(self) -> None:
        """A node that is down stays active if its declaration would leave no room, so this needs probes."""
        node, config, now = self._node, self._node.replica.config, asyncio.get_running_loop().time()
        if node.has_wait_ended or not allows_early_reinstatement(config.nodes[node.node_id]):
            node.is_needed_for_blobs = False
        elif now >= self._next_probe_time:
            self._next_probe_time = now + compute_probe_interval(config)
            async with node.open_temporary_pool() as pool:
                unready_node_ids = await find_unready_nodes(pool, config, node.replica.header.height)
            node.is_needed_for_blobs = not has_room_without(config, unready_node_ids)

    async def _declare_if_overdue(self, sequence: int) -> None:
        loop = asyncio.get_running_loop()
        start_time = loop.time() if self._damage_start_time is None else self._damage_start_time
        self._damage_start_time = start_time if await self._is_missing_shards() else None
        if self._damage_start_time is None:
            return
        config = self._node.replica.config
        byte_rate = config.link_rates[self._node.organization] * BYTE_RATE_PER_MBIT
        limit_seconds = RESTORATION_FRACTION * config.storage.lost_after_seconds
        if await self._is_missing_bytes(byte_rate * (start_time + limit_seconds - loop.time())):
            reason = f"it cannot restore its shards within {limit_seconds:g} s of finding the damage"
            await self._set_state("lost", sequence, reason)

    async def _reinstate_if_complete(self, sequence: int) -> None:
        node = self._node
        await node.is_inventory_complete.wait()
        check_log()
        await asyncio.to_thread(node.files.check_writes, node.replica.state.round.number)
        if not await self._is_missing_shards():
            await self._set_state("active", sequence, "it can write, and lacks no shard that could move")

    async def update_state(self) -> None:
        """Commit the change that is due, if any, and pause."""
        node, self._challenged_blob_count = self._node, 0
        await self._probe_store()
        own, interval = node.replica.config.nodes[node.node_id], compute_probe_interval(node.replica.config)
        try:
            if own.state == "active" and self._database.list_damaged(1):
                await self._declare_if_overdue(own.reinstatement_count)
            else:
                self._damage_start_time = None
                if node.is_reinstatement_due:
                    await self._reinstate_if_complete(own.reinstatement_count)
                else:
                    interval = min(interval, IDLE_POLL_SECONDS)
        except FedvaultError as error:
            logger.warning("this node stays %s for now: %s", own.state, error)
        interval_count = max(1, self._challenged_blob_count / MAX_BLOBS_PER_INTERVAL)
        await sleep_until_tick(interval * min(interval_count, MAX_PAUSE_INTERVALS))
