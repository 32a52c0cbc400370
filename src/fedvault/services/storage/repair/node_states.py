"""Changes of the nodes' states, which restart the election's timeouts and briefly delay repairs."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from fedvault.errors import FedvaultError
from fedvault.formats.state import BlobEntry
from fedvault.runtime.tasks import gather_all
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.repair.repairer_election import MAX_TERM_SECONDS, RepairerElection

# Nodes that fail together are declared one by one, and the first repairs slow the later declarations.
DECLARATION_GAP_SECONDS = 10.0
# A member's changes to its nodes count for the first of these times, once in each period of the second.
CHANGE_BURST_SECONDS = 30.0
REPEATED_CHANGE_SECONDS = 2 * MAX_TERM_SECONDS
HOLDER_POLL_SECONDS = 0.05


class NodeStateTracker:
    def __init__(
        self, node: NodeContext, election: RepairerElection, read_clock: Callable[[], float]
    ) -> None:
        self._node, self._election, self._read_clock = node, election, read_clock
        self._declaration_time = float("-inf")
        self._node_states = {node_id: item.state for node_id, item in node.replica.config.nodes.items()}
        self._first_change_times: dict[str, float] = {}

    def record_changes(self) -> None:
        """Restart the timeouts if a node is new or has a new state, which gives every repairer new work.

        A member can change its nodes at will, so while there is a queue its repeated changes do not count.
        """
        now, config = self._read_clock(), self._node.replica.config
        previous = self._node_states
        self._node_states = {node_id: item.state for node_id, item in config.nodes.items()}
        if not self._node.database.list_repair_queue(None, 1):
            self._first_change_times.clear()
        for node_id, state in self._node_states.items() - previous.items():
            owner = config.node_owners[node_id].name
            first_time = self._first_change_times.get(owner, float("-inf"))
            if now > first_time + REPEATED_CHANGE_SECONDS:
                first_time = self._first_change_times[owner] = now
            if now < first_time + CHANGE_BURST_SECONDS:
                self._election.restart()
                if state != "active":
                    self._declaration_time = now

    async def _wait_for_new_config(self, timeout: float) -> bool:
        replica, config = self._node.replica, self._node.replica.config
        return await self._node.follower.wait_until(lambda: replica.config is not config, timeout)

    async def wait_for_declarations(self, entry: BlobEntry) -> None:
        """While node states are changing, wait until each holder is either connected or declared lost.

        Otherwise the blob would be read again for each holder that is about to be declared.
        """
        node = self._node

        async def connect_holders() -> bool:
            holders = (node.replica.config.nodes[node_id] for node_id in set(entry.holders) - {node.node_id})
            endpoints = [holder.endpoint for holder in holders if holder.state == "active"]
            with suppress(FedvaultError, TimeoutError):
                async with asyncio.timeout(HOLDER_POLL_SECONDS):
                    if not any(map(node.pool.is_down, endpoints)):
                        await gather_all(map(node.pool.connect, endpoints))
                        return True
            return False

        while self._read_clock() < self._declaration_time + DECLARATION_GAP_SECONDS:
            if await connect_holders():
                return
            await self._wait_for_new_config(HOLDER_POLL_SECONDS)
