"""Garbage collection: files that the ledger will never assign to this node go to the trash.

A receipt is only a claim, so a copy of a certified shard stays until its holder has proved that it has it.

A file of an ended round is deleted once the validators confirm that its blob was never certified, or once the
holder answers a challenge of the whole shard. Until then, reads and repairs can use a former holder's copy. A
shard of another consortium is never deleted. Nor is an uncertified one whose upload the database does not
record: another chain, whose blocks the validators have lost, may have certified it.
"""

import asyncio
import logging
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from enum import Enum, auto

from fedvault.errors import FedvaultError
from fedvault.formats.config import Config
from fedvault.formats.round_ids import DEFAULT_TASK, RoundId
from fedvault.formats.state import BlobEntry
from fedvault.ledger.storage.repair import compute_next_generation
from fedvault.remote.ledger_client import LedgerClient
from fedvault.remote.node_probes import find_confirming_holders
from fedvault.remote.parity_checks import run_parity_check
from fedvault.runtime.tasks import sleep_until_tick, wait_uninterrupted
from fedvault.services.storage.archive.object_store import ArchiveError
from fedvault.services.storage.maintenance.challenges import verify_copy
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.shard_files import DamagedShardError, ShardKey, UnusableShardError
from fedvault.shards.file_layout import compute_file_size

COLLECTION_INTERVAL_SECONDS = 2.0
RETRY_SECONDS = 15.0
PENDING_RETRY_SECONDS = 3600.0
TRASH_SECONDS = 86_400.0
PURGE_INTERVAL_SECONDS = 3600.0
# This count is below a repairer's upload limit, so that a holder that proves nothing cannot use that up.
MAX_RETAINED_SHARDS_PER_SENDER = 64

logger = logging.getLogger(__name__)


class Verdict(Enum):
    KEEP = auto()
    DELETE = auto()
    DELETE_IF_COPIED = auto()
    # DELETE_IF_COPIED if the file has no sender and the ledger state is newer than it, and otherwise KEEP.
    ABOVE_NEXT_GENERATION = auto()


def decide_collection(
    key: ShardKey, node_id: int, entry: BlobEntry | None, config: Config, current_round: int
) -> Verdict:
    """Decide about the file `key`. Its blob's `entry` must be no older than `config` and `current_round`,
    which is that of the file's task.

    Each reason to delete stays true in every later state of the ledger, so a stale node is safe.
    """
    if key.round_number >= current_round:
        return Verdict.KEEP
    if entry is None or entry.blob.shard_root != key.shard_root or key.shard_index >= len(entry.holders):
        return Verdict.DELETE
    holder, generation = entry.holders[key.shard_index], entry.generations[key.shard_index]
    if (holder, generation) == (node_id, key.generation) or not config.nodes.keys() >= set(entry.holders):
        return Verdict.KEEP
    next_generation = compute_next_generation(config, entry, key.shard_index)
    # The receipt may still commit, unless the holder's reinstatement has made the ledger skip its generation.
    if key.generation == next_generation:
        return Verdict.KEEP
    return Verdict.DELETE_IF_COPIED if key.generation < next_generation else Verdict.ABOVE_NEXT_GENERATION


class Collector:
    def __init__(self, node: NodeContext) -> None:
        self._node, self._database = node, node.database
        self._database.reset_check_times()
        self._logged_holders: set[int] = set()
        self._logged_rounds: set[RoundId] = set()
        self._purged_erasure_count, self._purge_retry_time = 0, 0.0

    async def _is_redundant(self, key: ShardKey, entry: BlobEntry) -> bool:
        """Return whether the certified shard in the file `key` is safe without that file.

        A lying member could otherwise fill the disk with shards that it never proves. So for a move that
        never committed, and above a sender's limit, it suffices that the other holders pass a parity check.
        A file that was assigned to this node, or that it found on its disk, has no sender.
        """
        node = self._node
        await node.pacer.wait_for_budget("maintenance", compute_file_size(entry.blob.header))
        if await verify_copy(node, entry, key):
            return True
        is_uncommitted = key.generation > entry.generations[key.shard_index]
        if not is_uncommitted and self._database.count_sender_shards(key) <= MAX_RETAINED_SHARDS_PER_SENDER:
            return False
        holder, code = entry.holders[key.shard_index], entry.blob.header.code
        sources = await find_confirming_holders(
            node.pool, node.consortium_id, node.replica.config, entry, holder
        )
        if len(sources) < code.data_shards:
            return False
        # A confirmation can be false. So can a group's check if it has only liars, and a blob that needs this
        # file has `parity_shards` other holders without their shards.
        results = await run_parity_check(node.pool, node.replica.config, entry)
        proven_count = sum(results.get(node_id, False) for node_id in sources)
        if proven_count >= code.data_shards and proven_count > code.parity_shards:
            return True
        # The blob is invalid, or at least `parity_shards` holders are faulty. Only with more of them does it
        # need this file, so such files have a quota for each blob's sender, and use up no repairer's.
        self._database.replace_sender(key, f"{entry.blob.header.member} (unproven)")
        is_above_quota = self._database.count_sender_shards(key) > MAX_RETAINED_SHARDS_PER_SENDER
        return is_above_quota or await self._has_later_copy(key, entry)

    async def _has_later_copy(self, key: ShardKey, entry: BlobEntry) -> bool:
        """Return whether this node has an intact file of the same shard with a higher generation."""
        latest = self._database.find_unassigned(key.round_id, key.shard_root, key.shard_index)
        if latest is None or latest.key == key:
            return False
        with suppress(UnusableShardError):
            await self._node.verify_file(entry.blob, latest.key)
            return True
        return False

    def _retain_shard(self, key: ShardKey, entry: BlobEntry) -> None:
        node, holder = self._node, entry.holders[key.shard_index]
        logger.log(
            logging.DEBUG if holder in self._logged_holders else logging.WARNING,
            "keeping %s until %s proves that it has generation %d of it",
            key.file_name,
            node.replica.config.nodes[holder].name,
            entry.generations[key.shard_index],
        )
        self._logged_holders.add(holder)
        node.counters["unproven_copies"] += 1
        self._postpone_shard(key)

    def _postpone_shard(self, key: ShardKey) -> None:
        """The delay grows with the queue, which bounds the rate of repeated challenges."""
        queue_factor = max(1, self._database.get_totals().unassigned_count / MAX_RETAINED_SHARDS_PER_SENDER)
        self._database.postpone_unassigned(key, time.monotonic() + RETRY_SECONDS * queue_factor)

    async def _delete_shard(self, key: ShardKey) -> None:
        node = self._node
        # The move must end before the directory is unlocked: a successor may store the shard again.
        move = asyncio.get_running_loop().run_in_executor(None, node.files.move_to_trash, key)
        await wait_uninterrupted(move)
        node.quota.trash_bytes += move.result()
        node.counters["collected_shards"] += 1
        await self._delete_object(key)

    async def _delete_object(self, key: ShardKey) -> None:
        """Finish the deletion of a file. The archive has no trash, and a failure keeps `key` in the queue."""
        if self._node.archive:
            await self._node.archive.delete_object(key)
        self._database.delete_unassigned(key)

    async def _is_erased(self, key: ShardKey) -> bool:
        """Lying holders can certify a blob with another's shard root, so the file's own header decides."""
        node = self._node
        if key.shard_root not in node.replica.erased_roots:
            return False
        try:
            return (await node.read_metadata(key))[1] in node.replica.erased_blobs
        except (DamagedShardError, ArchiveError):
            # An unreadable copy with an erased root counts as erased. Its deletion needs no read.
            return True

    async def _erase_shard(self, key: ShardKey) -> None:
        await asyncio.to_thread(self._node.files.erase_file, key)
        await self._delete_object(key)
        logger.info("erased %s", key.file_name)
        self._node.counters["erased_shards"] += 1

    async def _purge_erased_copies(self) -> None:
        """It runs between two passes, so that no move to the trash is in progress."""
        node = self._node
        erasure_count = len(node.replica.erased_blobs)
        if erasure_count > self._purged_erasure_count and time.monotonic() >= self._purge_retry_time:
            # After a failure, the next passes skip this step.
            self._purge_retry_time = time.monotonic() + RETRY_SECONDS
            node.cache.repeated_reads.trim(0)
            await asyncio.to_thread(node.files.erase_trash, frozenset(node.replica.erased_roots))
            await node.quota.purge_trash(TRASH_SECONDS)
            self._purged_erasure_count, self._purge_retry_time = erasure_count, 0.0

    async def _apply_verdict(self, key: ShardKey, entry: BlobEntry | None, verdict: Verdict) -> None:
        if verdict is Verdict.KEEP:
            self._database.postpone_unassigned(key, time.monotonic() + PENDING_RETRY_SECONDS)
        elif entry is None or verdict is Verdict.DELETE or await self._is_redundant(key, entry):
            await self._delete_shard(key)
        else:
            self._retain_shard(key, entry)

    async def _fetch_verdict(self, ledger: LedgerClient, key: ShardKey) -> tuple[BlobEntry | None, Verdict]:
        """Ask the validators, so that a lost or corrupt row of the local database cannot delete a shard."""
        node, replica = self._node, self._node.replica
        with suppress(DamagedShardError):
            consortium_id, _ = await node.read_metadata(key)
            if consortium_id != node.consortium_id:
                logger.warning("keeping %s, which belongs to another consortium", key.file_name)
                return None, Verdict.KEEP
        head = replica.for_task(DEFAULT_TASK)
        current_round = replica.get_round_number(key.task)
        entry = await node.fetch_entry(ledger, head, key)
        return entry, decide_collection(key, node.node_id, entry, head.config, current_round)

    async def _check_with_ledger(self, ledger: LedgerClient, key: ShardKey) -> None:
        entry, verdict = await self._fetch_verdict(ledger, key)
        if verdict is Verdict.DELETE and not self._database.count_sender_shards(key):
            if key.round_id not in self._logged_rounds:
                self._logged_rounds.add(key.round_id)
                logger.warning(
                    "keeping files such as %s, which another chain may have certified", key.file_name
                )
            verdict = Verdict.KEEP
        elif verdict is Verdict.ABOVE_NEXT_GENERATION and self._database.count_sender_shards(key):
            # The sender has a receipt, which later moves or reinstatements can make valid. Its limit applies.
            verdict = Verdict.KEEP
        elif verdict is Verdict.ABOVE_NEXT_GENERATION:
            head = await ledger.read_barrier()
            await self._node.follower.wait_for_height(head.header.height, None)
            entry, verdict = await self._fetch_verdict(ledger, key)
        await self._apply_verdict(key, entry, verdict)

    @contextmanager
    def _postpone_on_failure(self, key: ShardKey) -> Iterator[None]:
        """A file that cannot be read, checked or deleted must not stay first in the queue."""
        try:
            yield
        except (FedvaultError, OSError) as error:
            logger.warning("cannot collect %s yet: %s", key.file_name, error)
            self._postpone_shard(key)

    async def collect_garbage(self) -> None:
        """Check the unassigned files that are due, or pause if there are none."""
        node = self._node
        await self._purge_erased_copies()
        # The loop awaits, and a later config would be newer than the entries in `queue`.
        config, current_rounds = node.replica.config, node.replica.state.current_rounds.values()
        queue = self._database.list_collection_queue(
            time.monotonic(), [item.round_id for item in current_rounds]
        )
        round_numbers = {key.task: node.replica.get_round_number(key.task) for key, _ in queue}
        shards = [shard for shard in queue if shard.key not in node.incoming]
        unknown, erasure_count = [], len(node.replica.erased_blobs)
        for key, entry in shards:
            await node.pacer.wait_for_budget("maintenance", 0)
            verdict = decide_collection(key, node.node_id, entry, config, round_numbers[key.task])
            with self._postpone_on_failure(key):
                if node.get_stored_size(key) is None:
                    if key not in node.incoming:
                        await self._delete_object(key)
                elif await self._is_erased(key):
                    await self._erase_shard(key)
                elif verdict is Verdict.DELETE_IF_COPIED:
                    await self._apply_verdict(key, entry, verdict)
                else:
                    unknown.append(key)
        if unknown:
            await node.pacer.wait_for_budget("maintenance", 2**20)
        for key in unknown:
            with self._postpone_on_failure(key):
                await self._check_with_ledger(node.ledger, key)
        if len(node.replica.erased_blobs) > erasure_count:
            # A verdict of this pass may have postponed a file after its erasure had made it due.
            for key in (key for key, _ in shards if key.shard_root in node.replica.erased_roots):
                self._database.postpone_unassigned(key, 0)
        if not shards:
            await sleep_until_tick(COLLECTION_INTERVAL_SECONDS)

    async def purge_trash(self) -> None:
        await self._node.quota.purge_trash(TRASH_SECONDS)
        await asyncio.sleep(PURGE_INTERVAL_SECONDS)
