"""A node's return to service after the validators have declared it lost."""

import asyncio
import logging
from contextlib import suppress

from fedvault.errors import FedvaultError, RefusedError
from fedvault.formats.encoding import Tag
from fedvault.formats.records import Record
from fedvault.formats.repair import NodeStateChange, OwnNodeStateRecord
from fedvault.formats.storage_requests import DateNodeChange, TimedVote
from fedvault.ledger.config_rules import count_missing_slots
from fedvault.ledger.storage.node_states import check_declaration, replace_node_state
from fedvault.ledger.storage.repair import is_shard_movable
from fedvault.remote.node_probes import PROBE_TIMEOUT_SECONDS, compute_probe_interval, find_accepting_nodes
from fedvault.remote.timed_votes import collect_timed_votes
from fedvault.runtime.tasks import run_with_timeout, sleep_until_tick
from fedvault.services.access_log import check_log
from fedvault.services.storage.archive.object_store import ArchiveError
from fedvault.services.storage.assignments import FIRST_POSITION, NEVER, Assignment
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.shard_files import UnusableShardError

IDLE_POLL_SECONDS = 2.0

logger = logging.getLogger(__name__)


class OwnStateController:
    def __init__(self, node: NodeContext) -> None:
        self._node, self._database = node, node.database
        # By reinstatement count: when this process found the node lost.
        self._loss_times: dict[int, float] = {}

    def is_move_expected(self) -> bool:
        """Return whether this node's shards are moving, or it cannot write and may be declared lost."""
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
            and self._node.has_enough_sources(assignment.entry)
            and is_shard_movable(self._node.replica.config, assignment.entry, assignment.shard_index)
        )

    async def _lacks_replaceable_shard(self) -> bool:
        position = FIRST_POSITION
        while page := self._database.list_damaged_assignments(position):
            if any(map(self.is_replaceable, page)):
                return True
            position = page[-1].position
            await asyncio.sleep(0)
        return False

    async def _has_unreachable_shards(self) -> bool:
        """Return whether the archive would make the node fail a challenge."""
        node, archive = self._node, self._node.archive
        if archive is None:
            return False
        if archive.outage:
            return self._database.get_totals().assigned_count > archive.index.get_totals().local_count
        for assignment in filter(
            None, map(self._database.find_assignment, archive.index.list_archived_positions(1))
        ):
            try:
                with suppress(UnusableShardError):
                    await node.read_shard(assignment.entry.blob, assignment.key, range(1))
            except ArchiveError:
                return True
        return False

    async def _is_needed_for_blobs(self) -> bool:
        """Return whether no new blob fits without this node. An active node may be down or full."""
        config = self._node.replica.config
        active = [node for node in config.nodes.values() if node.state == "active"]
        async with self._node.open_temporary_pool() as pool:
            accepting_ids = {node.node_id for node in await find_accepting_nodes(pool, active)}
        for node in active:
            if node.node_id not in accepting_ids:
                config = replace_node_state(config, node.node_id, "lost")
        return count_missing_slots(config, config.storage) > 0

    async def submit_change(self, change: NodeStateChange) -> None:
        node = self._node
        request = DateNodeChange(change, node.replica.header.height)

        def is_equivalent(record: Record, committed: Record) -> bool:
            return isinstance(committed, OwnNodeStateRecord) and committed.change == change

        votes = await collect_timed_votes(
            node.consortium_id,
            node.replica.config,
            Tag.NODE_CHANGE_TIME,
            change,
            lambda endpoint: node.ledger.validators.call(endpoint, request, TimedVote),
        )
        signature = node.key.sign(Tag.OWN_NODE_STATE, node.consortium_id, change)
        proof = await node.ledger.submit_record(OwnNodeStateRecord(change, signature, *votes), is_equivalent)
        await node.follower.wait_for_height(proof.header.height, None)

    async def _reinstate_if_due(self, sequence: int) -> None:
        """A return stops the moves, which are faster than restorations, so they get `lost_after_seconds`.

        They get no time while submissions need this node. During an outage of its archive, the node would
        fail its challenges again, and use up its returns.
        """
        node, now = self._node, asyncio.get_running_loop().time()
        wait_end_time = (
            self._loss_times.setdefault(sequence, now) + node.replica.config.storage.lost_after_seconds
        )
        await node.is_inventory_complete.wait()
        node.is_reinstatement_due = not await self._has_unreachable_shards() and (
            now >= wait_end_time
            or not await self._lacks_replaceable_shard()
            or await self._is_needed_for_blobs()
        )
        if node.is_reinstatement_due:
            check_log()
            await asyncio.to_thread(node.files.check_writes, node.replica.state.round.number)
            logger.warning("reinstating this node")
            change = NodeStateChange(node.node_id, "active", sequence)
            await run_with_timeout(self.submit_change(change), PROBE_TIMEOUT_SECONDS)

    async def update_state(self) -> None:
        """Commit the reinstatement if it is due, and pause."""
        node = self._node
        own, interval = node.replica.config.nodes[node.node_id], compute_probe_interval(node.replica.config)
        try:
            if own.is_temporarily_lost:
                await self._reinstate_if_due(own.reinstatement_count)
            else:
                node.is_reinstatement_due, interval = False, min(interval, IDLE_POLL_SECONDS)
                if node.has_unwritable_shards:
                    # Only a successful write clears `has_write_failure`. If nobody can rebuild the
                    # missing shards, no repair writes, so this probe does.
                    await asyncio.to_thread(node.files.check_writes, node.replica.state.round.number)
        except FedvaultError as error:
            logger.warning("this node stays %s for now: %s", own.state, error)
            interval = compute_probe_interval(node.replica.config)
        await sleep_until_tick(interval)
