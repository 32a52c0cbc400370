"""Damaged disks, abandoned uploads and full nodes on a running cluster."""

import shutil

import pytest

from fedvault.errors import UnavailableError
from fedvault.services.storage.shard_files import ShardKey
from tests.cluster.harness import TIMEOUT, wait_until
from tests.support.faulty_rounds import ControlledRound
from tests.support.storage import (
    get_gauge,
    get_storage_status,
    list_shard_files,
    locate_shards,
    read_fingerprints,
    set_node_states,
    wait_for_full_redundancy,
)

NODE = "member-00-storage-0"


def read_shard_files(cluster, name=NODE):
    return {path: path.read_bytes() for path in list_shard_files(cluster, name)}


def damage_files(files):
    """Flip a bit, truncate, delete, and swap two files."""
    flipped, truncated, deleted, left, right = list(files)[:5]
    flipped.write_bytes(files[flipped][:5000] + bytes([files[flipped][5000] ^ 1]) + files[flipped][5001:])
    truncated.write_bytes(files[truncated][:4500])
    deleted.unlink()
    left.write_bytes(files[right])
    right.write_bytes(files[left])


def wait_for_files(cluster, expected):
    wait_until(lambda: read_shard_files(cluster) == expected, interval=0.2)


@pytest.fixture
def store(cluster):
    while True:
        wait_for_full_redundancy(cluster)
        # The node deletes the spare copies of slow uploads, so only the files that remain count.
        wait_until(lambda: get_gauge(cluster, NODE, "unassigned_shard_count") == 0)
        if len(list_shard_files(cluster, NODE)) >= 6:
            return cluster
        cluster.run_round()


def test_scrub_command_repairs_every_kind_of_damage(store):
    expected = read_shard_files(store)
    damage_files(expected)
    results = store.run_cli("storage", "scrub", home="member-00")["nodes"]
    assert [result["node"] for result in results] == store.list_names("storage", "member-00")
    assert results[0]["checked_count"] == len(expected)
    assert read_shard_files(store) == expected
    assert get_gauge(store, NODE, "damaged_shards_total") == 5
    assert store.run_cli("storage", "scrub", "--node", NODE)["nodes"][0]["damaged_count"] == 0
    assert store.run_cli("storage", "scrub", expected_status=2)["error"] == "invalid_input"


def test_scrub_command_fails_while_damage_cannot_be_repaired(store):
    expected = read_shard_files(store)
    others = [name for name in store.list_names("storage") if name != NODE]
    store.kill(*others)
    damage_files(expected)
    failure = store.run_cli("storage", "scrub", "--node", NODE, home="member-00", expected_status=1)
    assert f"5 on {NODE}" in failure["message"]
    store.start(*others)
    wait_for_files(store, expected)


def test_damage_is_repaired_without_an_operator(store):
    expected = read_shard_files(store)
    store.kill(NODE)
    damage_files(expected)
    store.start(NODE)
    wait_for_files(store, expected)


def test_empty_old_and_corrupt_disks_are_restored(store, tmp_path):
    directory = store.get_data_directory(NODE)
    store.kill(NODE)
    shutil.copytree(directory, tmp_path / "old")
    store.start(NODE)
    store.run_round()
    wait_until(lambda: get_gauge(store, NODE, "unassigned_shard_count") == 0)
    expected = read_shard_files(store)

    def restore_old_disk():
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / "old", directory)

    def corrupt_database():
        for path in directory.glob("assignments.sqlite*"):
            path.write_bytes(b"\xff" * 8192)

    def flip_bit_in_a_row():
        store.start(NODE)
        # A clean stop moves the log's pages to the file.
        store.stop(NODE)
        path, root = directory / "assignments.sqlite", ShardKey.from_file_name(min(expected).name).shard_root
        path.write_bytes(path.read_bytes().replace(root, bytes([root[0] ^ 1]) + root[1:]))

    for change_disk in (lambda: store.wipe(NODE), restore_old_disk, flip_bit_in_a_row, corrupt_database):
        store.kill(NODE)
        change_disk()
        store.start(NODE)
        wait_for_full_redundancy(store)
        assert read_shard_files(store) == expected
    assert get_gauge(store, NODE, "repaired_shards_total") == 0


def test_node_is_recovering_until_a_quorum_answers(store):
    store.kill("member-02-validator", "member-03-validator", NODE)
    store.start(NODE, wait=False)
    assert wait_until(lambda: store.get_status(NODE)).state == "recovering"
    store.start("member-02-validator", wait=False)
    wait_until(lambda: store.get_status(NODE).state == "ready")


@pytest.mark.parametrize(("privacy", "min_updates"), [("masked", 3), ("plaintext", 1)])
def test_full_store_refuses_updates_but_finishes_rounds_and_repairs(create_cluster, min_updates):
    cluster = create_cluster(
        storage={"node_capacity_bytes": 400_000},
        rounds={"min_updates": min_updates, "deadline_seconds": 3600},
    )
    completed_rounds = []
    with pytest.raises(UnavailableError) as caught:
        for round_number in range(1, 100):
            for member in cluster.members:
                update = cluster.create_update(member, round_number)
                cluster.get_client(member).submit_update(update, round_number=round_number, timeout=TIMEOUT)
            cluster.get_client().wait_for_model(round_number, timeout=TIMEOUT)
            completed_rounds.append(round_number)
    assert caught.value.code == "no_capacity"
    if len(cluster.get_client().get_round(round_number).updates) >= min_updates:
        ControlledRound(cluster).close()
        cluster.get_client().wait_for_model(round_number, timeout=TIMEOUT)
    assert any(node.is_full for node in get_storage_status(cluster).nodes)
    expected = read_fingerprints(cluster, completed_rounds)

    cluster.wipe(NODE)
    cluster.start(NODE)
    status = wait_for_full_redundancy(cluster)
    assert all(node.used_bytes <= 400_000 for node in status.nodes)
    assert read_fingerprints(cluster, completed_rounds) == expected

    lost = locate_shards(cluster, 1)[0]
    set_node_states(cluster, [lost], "lost")
    wait_until(lambda: lost not in locate_shards(cluster, 1), interval=0.2)
    wait_for_full_redundancy(cluster)
