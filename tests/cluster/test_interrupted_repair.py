"""Repairs that are interrupted at a known point: in a shard's transfer, or before the relocation commits."""

import json

import pytest

from tests.cluster.harness import wait_until, write_small_layout
from tests.support import interrupted_repairs
from tests.support.faulty_servers import count_faults, start_faulty
from tests.support.storage import (
    SMALL_CODE,
    get_owner,
    list_shard_files,
    locate_shards,
    read_fingerprints,
    set_node_states,
    wait_for_full_redundancy,
)


def create_store(create_cluster, **options):
    cluster = create_cluster(7, storage_nodes=1, storage=SMALL_CODE, **options)
    cluster.run_round()
    return cluster, read_fingerprints(cluster, [1])


def check_every_shard(cluster, expected):
    """Every holder has a verified file, and the blobs survive the loss of two further nodes."""
    status = wait_for_full_redundancy(cluster)
    names = [node.name for node in status.nodes if node.state == "active"]
    reports = [cluster.run_cli("storage", "scrub", home=get_owner(name))["nodes"][0] for name in names]
    assert sum(report["checked_count"] for report in reports) == 5 * status.blob_count
    assert not any(report["damaged_count"] for report in reports)
    cluster.kill(*names[:2])
    assert read_fingerprints(cluster, [1]) == expected


@pytest.mark.parametrize("is_restarted_at_once", [False, True])
@pytest.mark.parametrize("target_role", ["repairer", "new_holder"])
def test_repair_survives_a_kill_in_mid_transfer(create_cluster, tmp_path, target_role, is_restarted_at_once):
    cluster, expected = create_store(create_cluster, layout=write_small_layout(tmp_path, column_count=2**16))
    lost, report_path = locate_shards(cluster, 1)[-1], tmp_path / "kill.json"
    behavior = interrupted_repairs.kill_in_first_transfer
    start_faulty(cluster, behavior, cluster.list_names("storage"), target_role, report_path)
    cluster.wipe(lost)
    set_node_states(cluster, [lost], "lost")
    report = json.loads(wait_until(lambda: report_path.exists() and report_path.read_text()))
    assert 0 < report["received_bytes"] < report["shard_bytes"]
    target = report[target_role]
    wait_until(lambda: cluster.get_pid(target) is None)

    if is_restarted_at_once:
        cluster.start(target)
    for subject in [(0, ""), *expected]:
        wait_until(lambda: lost not in locate_shards(cluster, *subject), interval=0.2)  # noqa: B023
    cluster.start(target)
    check_every_shard(cluster, expected)


def test_shard_is_collected_if_its_relocation_never_commits(create_cluster):
    cluster, expected = create_store(create_cluster)
    names, reinstated = cluster.list_names("storage"), locate_shards(cluster, 1)[-1]
    holders = {subject: locate_shards(cluster, *subject) for subject in [(0, ""), *expected]}

    def list_repaired_files(directory="shards"):
        paths = (path for name in names for path in list_shard_files(cluster, name, directory))
        return {path.name for path in paths if path.name.endswith("-1.shard")}

    start_faulty(cluster, interrupted_repairs.withhold_relocations, names)
    set_node_states(cluster, [reinstated], "lost")
    wait_until(lambda: count_faults(cluster, *names))
    repaired_files = list_repaired_files()
    assert repaired_files and not list_repaired_files("trash")
    # The collection must not depend on a read from the node whose owner voided the moves.
    cluster.kill(reinstated)
    set_node_states(cluster, [reinstated], "active")
    wait_until(lambda: not list_repaired_files())
    assert list_repaired_files("trash") >= repaired_files
    assert {subject: locate_shards(cluster, *subject) for subject in holders} == holders

    cluster.restart(*names)
    cluster.wipe(reinstated)
    set_node_states(cluster, [reinstated], "lost")
    check_every_shard(cluster, expected)
