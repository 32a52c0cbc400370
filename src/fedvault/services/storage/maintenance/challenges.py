"""Probes of other members' nodes. A failure is reported to a validator, which then probes for itself."""

import asyncio
import logging
import secrets
from contextlib import suppress

from fedvault.errors import FedvaultError
from fedvault.formats.round_ids import build_round_id
from fedvault.formats.state import BlobEntry
from fedvault.formats.storage_requests import BlobName, ChallengeShard, ReportNode, TimedVote
from fedvault.network.pool import ConnectionPool
from fedvault.remote.node_probes import (
    compute_probe_interval,
    probe_node,
    send_challenge,
)
from fedvault.remote.parity_checks import run_parity_check
from fedvault.remote.validators import REPLY_TIMEOUT_SECONDS
from fedvault.runtime.tasks import run_with_timeout
from fedvault.services.storage.assignments import FIRST_POSITION, Position, get_position
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.shard_files import DamagedShardError, ShardKey
from fedvault.shards.errors import describe_blob
from fedvault.shards.geometry import Geometry

REPORTED_VALIDATOR_COUNT = 2
# One parity check challenges every holder of a blob.
PROBE_INTERVALS_PER_PARITY_CHECK = 10

logger = logging.getLogger(__name__)


async def verify_copy(node: NodeContext, entry: BlobEntry, key: ShardKey) -> bool:
    """Return whether the holder that `entry` names proves that it has every byte of the file `key`.

    If that file is damaged, it is no copy to compare with or to keep, and the holder's confirmation suffices.
    """
    holder = node.replica.config.nodes[entry.holders[key.shard_index]]
    stripes = Geometry(entry.blob.header).stripes
    request = ChallengeShard(entry.blob, key.shard_index, 0, len(stripes), secrets.token_bytes(32))
    try:
        digest = await send_challenge(node.pool, node.consortium_id, holder, request)
        with suppress(DamagedShardError):
            return digest == (await node.compute_challenge_answer(request, key, holder.node_id)).digest
    except FedvaultError:
        return False
    return True


class Challenger:
    """A storage node's periodic probes of other members' nodes.

    `suspects` maps each node that failed its latest probe to the blob of that probe, if it had one.
    """

    def __init__(self, node: NodeContext) -> None:
        self._node = node
        self.suspects: dict[int, BlobEntry | None] = {}
        self._unproven_shards: dict[int, Position] = {}

    def _select_shared_blob(self, node_id: int) -> BlobEntry | None:
        """Return an unpredictable blob of an ended round that both nodes hold."""
        database, replica = self._node.database, self._node.replica
        counts = {task: replica.get_round_number(task) for task in replica.list_task_names()}
        (task,) = secrets.SystemRandom().choices(list(counts), [count + 1 for count in counts.values()])
        start = (build_round_id(task, secrets.randbelow(counts[task] + 1)), "")
        page = database.list_assignments(start) or database.list_assignments(FIRST_POSITION)
        shared = (item.entry for item in page if node_id in item.entry.holders)
        entries = [
            item for item in shared if item.blob.header.round_number < counts.get(item.blob.header.task, 0)
        ]
        return secrets.choice(entries) if entries else None

    async def _report_node(self, node_id: int, entry: BlobEntry | None) -> None:
        validators = self._node.ledger.validators
        name = BlobName(*get_position(entry.blob.header)) if entry else None
        for validator in validators.endpoints[:REPORTED_VALIDATOR_COUNT]:
            with suppress(FedvaultError):
                call = validators.call(validator, ReportNode(node_id, name), TimedVote | None)
                await run_with_timeout(call, REPLY_TIMEOUT_SECONDS)

    async def _wait_intervals(self, interval_count: int) -> None:
        interval = compute_probe_interval(self._node.replica.config)
        await asyncio.sleep(interval_count * interval * secrets.SystemRandom().uniform(0.5, 1.5))
        await self._node.pacer.wait_for_budget("maintenance", 2**20, interval)

    async def _probe(self, pool: ConnectionPool, node_id: int, entry: BlobEntry | None) -> None:
        node = self._node
        try:
            await probe_node(pool, node.consortium_id, node.replica.config.nodes[node_id], entry)
        except FedvaultError as error:
            if node_id not in self.suspects:
                logger.warning("%s failed a probe: %s", node.replica.config.nodes[node_id].name, error)
            node.counters["failed_probes"] += 1
            self.suspects[node_id] = entry
            await self._report_node(node_id, entry)
        else:
            self.suspects.pop(node_id, None)

    async def challenge_nodes(self) -> None:
        """Pause, then probe one random node, and one suspect again with the blob that it failed."""
        node = self._node
        await self._wait_intervals(1)
        if node.has_unwritable_shards:
            await self._report_node(node.node_id, None)
        config = node.replica.config
        candidates = [
            node_id
            for node_id, other in config.nodes.items()
            if other.state != "lost" and config.node_owners[node_id].name != node.organization
        ]
        self.suspects = {
            node_id: entry
            for node_id, entry in self.suspects.items()
            if node_id in candidates and not (entry and entry.blob in node.replica.erased_blobs)
        }
        probes = dict([secrets.choice(list(self.suspects.items()))]) if self.suspects else {}
        # A suspect gets other blobs too, because a failed challenge moves only its own shard.
        if candidates:
            node_id = secrets.choice(candidates)
            probes[node_id] = self._select_shared_blob(node_id)
        async with node.open_temporary_pool() as pool:
            await asyncio.gather(*(self._probe(pool, node_id, entry) for node_id, entry in probes.items()))

    async def _check_blob_parity(self, entry: BlobEntry) -> None:
        node, header = self._node, entry.blob.header
        config, position = node.replica.config, get_position(header)
        async with node.open_temporary_pool() as pool:
            results = await run_parity_check(pool, config, entry)
        for node_id, is_proven in results.items():
            if is_proven:
                if self._unproven_shards.get(node_id) == position:
                    del self._unproven_shards[node_id]
            elif config.nodes[node_id].state != "lost":
                if node_id not in self._unproven_shards:
                    name = config.nodes[node_id].name
                    logger.warning("%s failed a parity check of %s", name, describe_blob(header))
                self._unproven_shards[node_id] = position
        if header.is_model or node.replica.is_masked_round(header.task, header.round_number):
            # A holder that lacks its chunk can also refuse to answer, or make every group fail.
            unproven = (item for item in entry.holders if not results.get(item))
            await asyncio.gather(*(self._report_node(node_id, entry) for node_id in unproven))

    def find_unproven_shards(self) -> dict[int, BlobEntry]:
        """Map each node that has failed a parity check to that blob, until it passes or the shard moves."""
        entries = {}
        for node_id, position in list(self._unproven_shards.items()):
            assignment = self._node.database.find_assignment(position)
            if assignment and node_id in assignment.entry.holders:
                entries[node_id] = assignment.entry
            else:
                del self._unproven_shards[node_id]
        return entries

    async def check_parity(self) -> None:
        """Pause, then check the parity of one random blob, and of one that a holder has failed.

        Other holders can cause a failure. Validators can tell only from a chunk of a model or masked update.
        """
        await self._wait_intervals(PROBE_INTERVALS_PER_PARITY_CHECK)
        if unproven := list(self.find_unproven_shards().values()):
            await self._check_blob_parity(secrets.choice(unproven))
        if entry := self._select_shared_blob(self._node.node_id):
            await self._check_blob_parity(entry)
