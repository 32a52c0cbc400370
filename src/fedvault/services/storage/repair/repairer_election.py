"""Which holder repairs a blob, decided by each holder alone.

`select_repairers` orders the holders by priority. A holder is elected when each earlier one is
unreachable or has stopped committing relocations, or when it has committed none itself for as long. Two
repairers only waste work: the ledger takes one.
"""

import math
import time
from collections.abc import Callable, Sequence

from fedvault.errors import FedvaultError
from fedvault.formats.blocks import Block
from fedvault.formats.config import Config
from fedvault.formats.repair import RelocationRecord
from fedvault.formats.state import BlobEntry
from fedvault.ledger.storage import repair
from fedvault.ledger.storage.repairers import select_repairers
from fedvault.remote.node_probes import probe_node
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.pacer import HANDSHAKE_COST_BYTES

# The timeout is longer if the pacing of one blob needs that.
TAKEOVER_SECONDS = 45.0
# A holder that commits just often enough cannot stay elected for longer than this.
MAX_TERM_SECONDS = 7200.0
FIRST_PROBE_SECONDS = 1.0
PROBE_STAGGER_SECONDS = 3.0
PROBE_INTERVAL_SECONDS = 5.0


def _find_sole_recipient(config: Config, entry: BlobEntry, period: int) -> str | None:
    """Return the member that alone has a node to which a shard can move, if there is exactly one."""
    exhausted = repair.find_exhausted_members(config, entry, period)
    recipient = repair.find_recipient(config, entry, exhausted)
    is_sole = recipient and not repair.find_recipient(config, entry, {*exhausted, recipient})
    return recipient if is_sole else None


def select_first_shard(entry: BlobEntry) -> int:
    """Senders give shard 0 to their nearest node, so a fixed index would overload holders (journal/233)."""
    return int.from_bytes(entry.blob.shard_root) % len(entry.holders)


def order_repairers(config: Config, entry: BlobEntry, period: int = 0) -> list[int]:
    """Return the repairers by priority. None can move a shard to its own member, so that may come last."""
    if not (shard_indexes := repair.find_movable_shards(config, entry)):
        return []
    recipient = _find_sole_recipient(config, entry, period)
    repairers = select_repairers(config, entry, shard_indexes, select_first_shard(entry))
    return sorted(repairers, key=lambda node_id: config.node_owners[node_id].name == recipient)


class RepairerElection:
    def __init__(self, node: NodeContext, read_clock: Callable[[], float] = time.monotonic) -> None:
        self._node, self._read_clock = node, read_clock
        self._start_time = self._term_start_time = self._read_clock()
        # By node id, reinstatement count and whether it is active: when a blob first had to leave that node.
        self._due_times: dict[tuple[int, int, bool], float] = {}
        self._progress_times: dict[int, float] = {}
        self._next_probe_times: dict[int, float] = {}
        node.follower.listeners.append(self._record_progress)

    def restart(self) -> None:
        """Call when node states have changed, which gives every repairer new work.

        Members can cause that in turn. So while shards are moving, the terms restart only once those of all
        faulty holders have ended, and a correct holder has had as long.
        """
        now = self._start_time = self._read_clock()
        is_idle = all(now > item + MAX_TERM_SECONDS / 2 for item in self._progress_times.values())
        parity_shards = self._node.replica.config.storage.code.parity_shards
        if is_idle or now > self._term_start_time + 2 * parity_shards * MAX_TERM_SECONDS:
            self._term_start_time = now

    def _compute_term_seconds(self, entry: BlobEntry, now: float) -> float:
        """Return the time since the blob's repair became due, or since a later restart of the terms."""
        config = self._node.replica.config
        holders = (config.nodes[entry.holders[index]] for index in repair.find_movable_shards(config, entry))
        keys = ((item.node_id, item.reinstatement_count, item.state == "active") for item in holders)
        due_times = [self._due_times.setdefault(key, now) for key in keys]
        return now - max(min(due_times), self._term_start_time)

    def _record_progress(self, blocks: Sequence[Block]) -> None:
        for block in blocks:
            for record in block.records:
                if isinstance(record, RelocationRecord):
                    self._progress_times[record.repairer_id] = self._read_clock()

    async def _probe_node(self, node_id: int) -> None:
        node, probed = self._node, self._node.replica.config.nodes[node_id]
        await node.pacer.wait_for_budget("maintenance", HANDSHAKE_COST_BYTES)
        try:
            await probe_node(node.pool, node.consortium_id, probed)
        except FedvaultError:
            if not node.health.is_silent(probed.endpoint, self._read_clock()):
                node.repair_needed.set()
            node.health.expect_reply(probed.endpoint, self._read_clock())
        else:
            node.health.record_reply(probed.endpoint)
        self._next_probe_times[node_id] = self._read_clock() + PROBE_INTERVAL_SECONDS

    def _is_reachable(self, node_id: int, now: float, distance: int) -> bool:
        """Return the result of the last probe, and start another if it is due.

        The node is `distance` ranks higher. Distant successors probe later: a first probe is a handshake.
        """
        if now < self._progress_times.get(node_id, -PROBE_INTERVAL_SECONDS) + PROBE_INTERVAL_SECONDS:
            return True
        first_time = self._start_time + FIRST_PROBE_SECONDS + (distance - 1) * PROBE_STAGGER_SECONDS
        if now >= max(self._next_probe_times.get(node_id, 0.0), first_time):
            self._next_probe_times[node_id] = float("inf")
            self._node.start_task(self._probe_node(node_id))
        return not self._node.health.is_silent(self._node.replica.config.nodes[node_id].endpoint, now)

    def is_elected(self, entry: BlobEntry) -> bool:
        replica = self._node.replica
        order, now = order_repairers(replica.config, entry, replica.state.period), self._read_clock()
        if self._node.node_id not in order:
            return False
        idle_seconds, skipped_count = now - self._start_time, 0
        # An earlier holder may work only on other blobs. This node's next commit ends such a takeover, which
        # bounds the duplicated work if that holder is merely slow.
        own_idle_seconds = min(idle_seconds, now - self._progress_times.get(self._node.node_id, -math.inf))
        own_index, term_seconds = order.index(self._node.node_id), self._compute_term_seconds(entry, now)
        timeout = max(
            TAKEOVER_SECONDS, self._node.pacer.compute_peer_timeout("repair", entry.blob.header.length)
        )
        for index, node_id in enumerate(order[:own_index]):
            if not self._is_reachable(node_id, now, own_index - index):
                continue
            skipped_count += 1
            idle_seconds = min(idle_seconds, now - self._progress_times.get(node_id, self._start_time))
            is_idle = max(idle_seconds, own_idle_seconds) >= skipped_count * timeout
            if not is_idle and term_seconds < skipped_count * MAX_TERM_SECONDS:
                return False
        return True
