"""Postpones the moves off a lost node that runs, and whose archive has an outage (journal/2500).

Its history can exceed the other members' disks, so it gets none of the room that updates need. The repairer's
own disk is the sample. The outage is only the node's claim. But a liar can already stay a holder without its
shards, by obtaining them for each challenge.
"""

import asyncio

from fedvault.errors import FedvaultError
from fedvault.formats.config import StorageNode
from fedvault.formats.requests import GetStatus, Status
from fedvault.formats.state import BlobEntry
from fedvault.ledger.storage.repair import find_movable_shards
from fedvault.remote.node_probes import OUTAGE_GAUGE, PROBE_TIMEOUT_SECONDS, compute_probe_interval
from fedvault.runtime.tasks import gather_all, wait_at_most
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.quota import MAX_BACKLOG_USAGE
from fedvault.services.storage.repair.repairer_election import RepairerElection

# The repair of a node that is down waits at most this long for its first status.
FIRST_STATUS_TIMEOUT_SECONDS = 3.0


class ArchiveOutages:
    def __init__(self, node: NodeContext, election: RepairerElection) -> None:
        self._node, self._election = node, election
        # By lost node that has been polled: whether its moves wait. None until the polls start.
        self._is_postponed: dict[int, bool] | None = None
        self._has_unpolled_node = asyncio.Event()

    def is_move_postponed(self, entry: BlobEntry) -> bool:
        """A blob waits only for the nodes of one member, and never if it survives no further loss."""
        config = self._node.replica.config
        if self._is_postponed is None:
            return False
        holders = [config.nodes[entry.holders[index]] for index in find_movable_shards(config, entry)]
        if not 0 < len(holders) < entry.blob.header.code.parity_shards:
            return False
        if len({config.node_owners[item.node_id].name for item in holders}) > 1:
            return False
        if not all(
            item.is_temporarily_lost and self._is_postponed.get(item.node_id, True) for item in holders
        ):
            return False
        if any(item.node_id not in self._is_postponed for item in holders):
            self._has_unpolled_node.set()
        return True

    def handle_blocks(self) -> None:
        """Forget the status of a node that has returned."""
        nodes = self._node.replica.config.nodes
        if self._is_postponed:
            items = self._is_postponed.items()
            self._is_postponed = {key: value for key, value in items if nodes[key].is_temporarily_lost}

    async def _has_outage(self, lost: StorageNode, was_postponed: bool) -> bool:
        timeout = PROBE_TIMEOUT_SECONDS if was_postponed else FIRST_STATUS_TIMEOUT_SECONDS
        try:
            status: Status = await self._node.pool.call(lost.endpoint, GetStatus(), Status, timeout=timeout)
        except FedvaultError:
            return False
        # The end of the outage would not bring back a shard that was lost on the disk.
        return bool(status.gauges.get(OUTAGE_GAUGE)) and not status.gauges.get("damaged_shard_count")

    async def _poll_node(self, lost: StorageNode) -> None:
        assert self._is_postponed is not None
        was_postponed = self._is_postponed.get(lost.node_id, False)
        is_filling = self._node.quota.compute_usage_fraction() > MAX_BACKLOG_USAGE
        is_postponed = is_filling and await self._has_outage(lost, was_postponed)
        if self._node.replica.config.nodes[lost.node_id].is_temporarily_lost:
            self._is_postponed[lost.node_id] = is_postponed
        if not is_postponed:
            self._node.repair_needed.set()

    async def poll_lost_nodes(self) -> None:
        """Ask each node that the validators have declared lost for its status, and pause."""
        config, self._is_postponed = self._node.replica.config, self._is_postponed or {}
        self._has_unpolled_node.clear()
        previous = {key for key, value in self._is_postponed.items() if value}
        await gather_all(self._poll_node(item) for item in config.nodes.values() if item.is_temporarily_lost)
        if any(self._is_postponed.get(key) is False for key in previous):
            # Every holder's takeover timeout has expired meanwhile.
            self._election.restart()
        await wait_at_most(self._has_unpolled_node.wait(), compute_probe_interval(config))
