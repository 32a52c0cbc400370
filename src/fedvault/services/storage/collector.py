"""Garbage collection: files that the ledger will never assign to this node go to the trash."""

import asyncio
import time
from contextlib import suppress
from enum import Enum, auto

from fedvault.client.ledger_client import Head, LedgerClient
from fedvault.disk.shard_files import ShardKey
from fedvault.errors import FedvaultError
from fedvault.formats.config import Config
from fedvault.formats.state import BlobEntry
from fedvault.ledger.repair import compute_next_generation, find_movable_shards
from fedvault.services.storage.node import Node
from fedvault.services.storage.rebuilder import Rebuilder

COLLECTION_INTERVAL_SECONDS = 2.0
RETRY_SECONDS = 15.0
PENDING_RETRY_SECONDS = 3600.0
TRASH_SECONDS = 86_400.0
PURGE_INTERVAL_SECONDS = 3600.0


class Verdict(Enum):
    KEEP = auto()
    DELETE = auto()
    DELETE_IF_COPIED = auto()


def decide_collection(
    key: ShardKey, node_id: int, entry: BlobEntry | None, config: Config, current_round: int
) -> Verdict:
    """Decide about the file `key`. Its blob's `entry` must be no older than `config` and `current_round`.

    Each reason to delete stays true in every later state of the ledger, so a stale node is safe.
    DELETE_IF_COPIED also needs a verified read of the shard from its holder in `entry`.
    """
    if key.round_number >= current_round:
        return Verdict.KEEP
    if entry is None or entry.blob.shard_root != key.shard_root or key.shard_index >= len(entry.holders):
        return Verdict.DELETE
    holder, generation = entry.holders[key.shard_index], entry.generations[key.shard_index]
    if (holder, generation) == (node_id, key.generation) or holder not in config.nodes:
        return Verdict.KEEP
    # The receipt may still commit, unless the holder's reinstatement has made the ledger skip its generation.
    if key.generation >= compute_next_generation(config, entry, key.shard_index):
        return Verdict.KEEP
    # A file that was never assigned needs no read, which the reinstated holder could refuse.
    return Verdict.DELETE if generation == 0 or key.generation > generation else Verdict.DELETE_IF_COPIED


def _is_pending_move(key: ShardKey, entry: BlobEntry | None, config: Config) -> bool:
    """Return whether a relocation could assign the file `key` under `config`."""
    return (
        entry is not None
        and config.nodes.keys() >= set(entry.holders)
        and key.shard_index in find_movable_shards(config, entry)
        and key.generation == compute_next_generation(config, entry, key.shard_index)
    )


class Collector:
    def __init__(self, node: Node, rebuilder: Rebuilder) -> None:
        self._node, self._database, self._rebuilder = node, node.database, rebuilder

    async def _is_copied(self, key: ShardKey, entry: BlobEntry) -> bool:
        holder = self._node.replica.config.nodes.get(entry.holders[key.shard_index])
        if self._node.may_read_peers and holder is not None and holder.state == "active":
            with suppress(FedvaultError):
                await self._rebuilder.download_shard(entry.blob, key.shard_index, holder.endpoint)
                return True
        return False

    async def _delete_shard(self, key: ShardKey) -> None:
        node = self._node
        size = await asyncio.to_thread(node.files.move_to_trash, key)
        node.quota.trash_bytes += size
        node.counters["collected_shards"] += 1
        self._database.delete_unassigned(key)

    async def _apply_verdict(self, key: ShardKey, entry: BlobEntry | None, verdict: Verdict) -> None:
        if verdict is Verdict.KEEP:
            # A relocation that a correct repairer could have sent stops counting against its sender.
            is_plausible = _is_pending_move(key, entry, self._node.replica.config)
            check_at = time.time() + PENDING_RETRY_SECONDS
            self._database.postpone_unassigned(key, check_at, clear_sender=is_plausible)
        elif verdict is Verdict.DELETE or (entry is not None and await self._is_copied(key, entry)):
            await self._delete_shard(key)
        else:
            delay = RETRY_SECONDS if self._node.may_read_peers else PENDING_RETRY_SECONDS
            self._database.postpone_unassigned(key, time.time() + delay, clear_sender=False)

    async def _check_with_ledger(self, ledger: LedgerClient, key: ShardKey) -> None:
        """Ask the validators, so that a lost or corrupt row of the local database cannot delete a shard."""
        node, replica = self._node, self._node.replica
        head = Head(replica.header, replica.state, replica.config, replica.round_config)
        entry = await node.fetch_entry(ledger, head, key)
        verdict = decide_collection(key, node.node_id, entry, head.config, head.state.round.number)
        await self._apply_verdict(key, entry, verdict)

    async def collect_garbage(self) -> None:
        """Check the unassigned files that are due, or pause if there are none."""
        node = self._node
        # The loop awaits, and a later config would be newer than the entries in `queue`.
        config, current_round = node.replica.config, node.replica.state.round.number
        queue = self._database.list_collection_queue(time.time(), current_round)
        shards = [shard for shard in queue if shard.key not in node.incoming]
        unknown = []
        for key, entry in shards:
            await node.pacer.wait_for_turn(0)
            if node.files.get_size(key) is None:
                if key not in node.incoming:
                    self._database.delete_unassigned(key)
                continue
            verdict = decide_collection(key, node.node_id, entry, config, current_round)
            # Without a read from the holder, only the validators' entry can delete a repaired shard.
            if entry is None or verdict is Verdict.KEEP or (verdict is Verdict.DELETE and key.generation):
                unknown.append(key)
            else:
                await self._apply_verdict(key, entry, verdict)
        if unknown:
            await node.pacer.wait_for_turn(2**20)
            async with node.connect_to_all_validators() as ledger:
                for key in unknown:
                    await self._check_with_ledger(ledger, key)
        if not shards:
            await asyncio.sleep(COLLECTION_INTERVAL_SECONDS)

    async def purge_trash(self) -> None:
        await self._node.quota.purge_trash(TRASH_SECONDS)
        await asyncio.sleep(PURGE_INTERVAL_SECONDS)
