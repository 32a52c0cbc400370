"""Known issues of storage nodes that have an archive."""

import os
from contextlib import suppress
from unittest import mock

from fedvault.services.storage.archive.mover import EARLY_MOVE_USAGE
from tests.cluster.harness import wait_until
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.archives import list_faults, run_until_archived, start_with_short_grace
from tests.support.object_stores import requires_minio, run_minio
from tests.support.storage import get_gauge, wait_for_full_redundancy
from tests.support.stored_shard import StoredShard

DISK_BYTES, STEP_BYTES = 10**12, 10**9


@known_issue
def test_nodes_on_one_filesystem_keep_half_of_it_for_an_outage(tmp_path):
    """Each node compares its own bytes with the free ones, which the others count on too."""
    node = StoredShard(tmp_path).node
    totals = node.database.get_totals()

    def find_free_fraction(node_count):
        """Return the free part of the filesystem when its equally full nodes start their early moves."""
        for used_bytes in range(0, DISK_BYTES // node_count, STEP_BYTES):
            free_bytes = DISK_BYTES - node_count * used_bytes
            disk = mock.Mock(f_bavail=free_bytes, f_frsize=1, f_blocks=DISK_BYTES)
            node.database.get_totals = lambda size=used_bytes: totals._replace(assigned_bytes=size)
            with mock.patch.object(os, "statvfs", return_value=disk):
                if node.quota.compute_usage_fraction() > EARLY_MOVE_USAGE:
                    return free_bytes / DISK_BYTES
        raise AssertionError(f"{node_count} nodes start no early move")

    assert find_free_fraction(1) >= 0.5
    if (fraction := find_free_fraction(4)) < 0.5:
        raise KnownIssueError(f"only {fraction:.0%} of the filesystem is free")


@known_issue
@requires_minio
def test_long_outage_takes_no_room_on_other_disks_for_good(create_cluster, tmp_path):
    cluster = create_cluster(storage={"lost_after_seconds": 3}, start=False)
    name, *other_names = cluster.list_names("storage")

    def count_other_shards():
        return sum(get_gauge(cluster, item, "shard_count") for item in other_names)

    with run_minio(tmp_path) as minio:
        start_with_short_grace(cluster, name, minio.create_settings(minio.create_bucket()))
        run_until_archived(cluster, name)
        # Without a round, only a move adds a shard to another node.
        shard_count = count_other_shards()
        minio.kill()
        wait_until(lambda: "unreachable" in list_faults(cluster, name))
        # The status can show full redundancy before the first move, so the outage lasts until one is seen.
        with suppress(AssertionError):
            wait_until(lambda: count_other_shards() > shard_count)
        wait_for_full_redundancy(cluster)
        minio.start()
        wait_until(lambda: "unreachable" not in list_faults(cluster, name))
        if (moved_count := count_other_shards() - shard_count) > 0:
            raise KnownIssueError(f"{moved_count} shards stay on the other disks")
