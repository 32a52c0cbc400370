"""Probes of the bucket, and the comparison of its listing with the index."""

import asyncio
import time
from contextlib import suppress

from fedvault.formats.config import Config
from fedvault.formats.round_ids import build_round_id, format_round_id
from fedvault.remote.node_probes import compute_probe_interval
from fedvault.runtime.tasks import wait_at_most
from fedvault.services.storage.archive.object_store import ArchiveError, MissingObjectError, ObjectStore
from fedvault.services.storage.archive.shard_archive import ShardArchive
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.shard_files import ROUNDS_PER_BUCKET, ShardKey
from fedvault.shards.file_layout import compute_file_size

# No object has this name, so no damaged one can look like an outage.
ABSENT_NAME = "absent"
MAX_CHECK_INTERVAL_SECONDS = 15.0
MIN_CHECK_PAUSE_SECONDS = 0.5
WRITE_PROBE_INTERVAL_SECONDS = 3600.0
SLOW_REPORT_INTERVALS = 4
# The listing's pause grows with the archive, so that the rate of its requests does not.
LISTING_PAUSE_SECONDS_PER_DIRECTORY = 600.0
MAX_LISTING_PAUSE_SECONDS = 13 * 86_400
MAX_LISTING_TIME_FRACTION = 0.1
LATE_UPLOAD_LISTING_INTERVALS = 4
# The timeout of a listing is that of a transfer of this size.
LISTING_TIMEOUT_BYTES = 2**23


def compute_check_interval(config: Config) -> float:
    return min(compute_probe_interval(config), MAX_CHECK_INTERVAL_SECONDS)


def _probe_reads(store: ObjectStore) -> None:
    """The reply that an object is missing proves the endpoint, the credentials and the bucket."""
    with suppress(MissingObjectError):
        store.read_range(ABSENT_NAME, 0, memoryview(bytearray(1)))


class ArchiveChecks:
    """`lock` excludes the moves, which a concurrent listing would not see."""

    def __init__(self, node: NodeContext, archive: ShardArchive, lock: asyncio.Lock) -> None:
        self._node, self._archive, self._index, self._lock = node, archive, archive.index, lock

    async def _send_probes(self) -> None:
        archive, had_outage = self._archive, self._archive.outage
        with suppress(ArchiveError), archive.track_fault("credentials"):
            await archive.run_request(ObjectStore.reload_credentials, is_probe=True)
        with archive.track_fault("read_probe"):
            await archive.run_request(_probe_reads, is_probe=True)
        if had_outage:
            archive.listing_needed.set()
        max_age = WRITE_PROBE_INTERVAL_SECONDS if archive.is_writable else 0
        await archive.probe_writes(time.monotonic() - max_age)

    async def probe_bucket(self) -> None:
        """Check that the bucket answers, and pause. Moves wait until it also keeps and deletes an object."""
        archive, interval = self._archive, compute_check_interval(self._node.replica.config)
        archive.slow_report_seconds = SLOW_REPORT_INTERVALS * interval
        archive.probe_needed.clear()
        try:
            await self._send_probes()
        except ArchiveError:
            archive.is_writable = False
        await asyncio.sleep(MIN_CHECK_PAUSE_SECONDS)
        await wait_at_most(archive.probe_needed.wait(), interval - MIN_CHECK_PAUSE_SECONDS)

    def _apply_listing(self, task: str, directory_index: int, listed: dict[ShardKey, int]) -> None:
        """An object is adopted by its name and size, like a file. Every read still verifies its bytes."""
        node, index, database = self._node, self._index, self._node.database
        first, end = (
            build_round_id(task, item * ROUNDS_PER_BUCKET) for item in (directory_index, directory_index + 1)
        )
        known = index.list_object_sizes(first, end)
        assignments = {item.key: item for item in database.list_round_range(first, end)}
        for key in known.keys() | listed.keys():
            size, assignment = listed.get(key), assignments.get(key)
            if size is not None and assignment is None:
                database.add_unassigned(key, size, None, 0)
            if size == known.get(key):
                continue
            if size is None:
                index.delete_object(key)
            else:
                index.put_object(key, size)
            if assignment is None or node.files.get_size(key) is not None:
                continue
            if size == compute_file_size(assignment.entry.blob.header):
                node.replica.set_damaged(assignment.position, key, False)
                index.delete_local(assignment.position)
            else:
                reason = f"{key.file_name} is missing or truncated in the archive"
                node.mark_damaged(assignment.position, key, reason)
                if known.get(key):
                    self._archive.record_loss(reason)

    async def _list_directory(self, task: str, directory_index: int) -> None:
        node, archive, directory = self._node, self._archive, build_round_id(task, directory_index)
        prefix, listed = f"{format_round_id(directory)}/", dict[ShardKey, int]()
        async with self._lock:
            versions = await archive.run_request(
                lambda store: store.list_versions(prefix), LISTING_TIMEOUT_BYTES
            )
            for name, _, size in versions:
                if (key := ShardKey.from_file_name(name.removeprefix(prefix))) and key.bucket == directory:
                    listed[key] = max(size, listed.get(key, 0))
            with node.database.open_transaction():
                self._apply_listing(task, directory_index, listed)
        if listed:
            await node.run_write(archive.write_location)

    async def list_bucket(self) -> None:
        """Compare every directory of the node's prefix with the index, and pause."""
        node, archive, start_time = self._node, self._archive, time.monotonic()
        directories = [
            (task, index)
            for task in node.replica.list_task_names()
            for index in range(node.replica.get_round_number(task) // ROUNDS_PER_BUCKET + 1)
        ]
        pause = min(LISTING_PAUSE_SECONDS_PER_DIRECTORY * len(directories), MAX_LISTING_PAUSE_SECONDS)
        archive.listing_needed.clear()
        try:
            with archive.track_fault("listing"):
                for task, index in reversed(directories):
                    await self._list_directory(task, index)
        except ArchiveError:
            archive.probe_needed.set()
            pause = compute_check_interval(node.replica.config)
            duration = 0.0
        else:
            self._index.limit_unlisted_records(0)
            duration = time.monotonic() - start_time
        archive.is_first_listing_over, archive.listing_time = True, start_time
        node.report_damage()
        node.repair_needed.set()
        if start_time < archive.late_upload_deadline:
            pause = min(pause, LATE_UPLOAD_LISTING_INTERVALS * compute_check_interval(node.replica.config))
        elif node.database.count_damaged():
            # The operator may restore the objects of damaged shards, which only a listing finds.
            pause = min(pause, LISTING_PAUSE_SECONDS_PER_DIRECTORY)
        await asyncio.sleep(max(duration / MAX_LISTING_TIME_FRACTION, MIN_CHECK_PAUSE_SECONDS))
        await wait_at_most(archive.listing_needed.wait(), pause)
