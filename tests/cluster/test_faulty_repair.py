"""Repair when shards are duplicated, the membership changes, or uploads go on."""

import shutil

from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import wait_until
from tests.support.faulty_rounds import ControlledRound
from tests.support.storage import (
    SMALL_CODE,
    get_storage_status,
    list_shard_files,
    locate_shards,
    read_fingerprints,
    set_node_states,
    wait_for_full_redundancy,
)


def test_copy_of_another_shard_does_not_count_as_the_missing_one(cluster):
    first, second = locate_shards(cluster, 0)[:2]
    # A holder can also have the spare copy of another shard, from a hedged transfer.
    (source,) = (path for path in list_shard_files(cluster, first) if path.match("0-*-0-0.shard"))
    (target,) = (path for path in list_shard_files(cluster, second) if path.match("0-*-1-0.shard"))
    expected = target.read_bytes()
    cluster.kill(second)
    target.unlink()
    shutil.copy(source, target.parent)
    cluster.start(second)
    wait_until(lambda: target.exists() and target.read_bytes() == expected)
    assert wait_for_full_redundancy(cluster).missing_shard_count == 0


def test_holder_is_removed_from_the_consortium_during_a_repair(create_cluster):
    cluster = create_cluster(7, storage_nodes=1, storage=SMALL_CODE)
    cluster.run_round()
    expected = read_fingerprints(cluster, [1])
    lost, paused, removed = (f"member-{index:02}-storage-0" for index in (4, 5, 6))
    # The paused node holds up the repairs that need it until after the removal.
    cluster.wipe(lost)
    cluster.pause(paused)
    set_node_states(cluster, [lost], "lost")
    execute_proposal(cluster, "--remove", "member-06")
    cluster.resume(paused)
    assert read_fingerprints(cluster, [1]) == expected
    wait_for_full_redundancy(cluster)
    assert not {lost, removed} & {name for subject in expected for name in locate_shards(cluster, *subject)}
    cluster.kill(removed, "member-00-storage-0", "member-01-storage-0")
    assert read_fingerprints(cluster, [1]) == expected


def test_rounds_finish_while_an_empty_node_is_rebuilt(cluster):
    name = "member-00-storage-0"
    for _ in range(3):
        cluster.run_round()
    expected = {path: path.read_bytes() for path in list_shard_files(cluster, name)}
    assigned_count = sum(
        name in locate_shards(cluster, *subject)
        for subject in [(0, ""), *read_fingerprints(cluster, [1, 2, 3])]
    )
    cluster.wipe(name)
    cluster.start(name, wait=False)
    for _ in range(3):
        current = ControlledRound(cluster)
        current.submit_updates()
        current.check_model()

    def count_restored_files():
        return sum(path.exists() and path.read_bytes() == data for path, data in expected.items())

    wait_until(lambda: count_restored_files() >= assigned_count > 0, interval=0.2)
    wait_until(lambda: get_storage_status(cluster).degraded_count == 0, interval=0.2)
