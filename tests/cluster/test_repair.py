"""Node loss, drain and repair on a running cluster."""

import threading
from collections import Counter
from functools import partial

import pytest

from fedvault.ledger.storage.placement import rank_nodes
from fedvault.remote.blob_lookup import locate_blob
from fedvault.services.storage.repair.repairer_election import select_first_shard
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT, wait_until
from tests.cluster.runbooks import open_runbook
from tests.support.faulty_servers import spawn_faulty
from tests.support.faulty_storage import hide_write_failures
from tests.support.storage import (
    SMALL_CODE,
    get_gauge,
    get_owner,
    get_storage_status,
    list_shard_files,
    locate_shards,
    read_fingerprints,
    set_node_states,
    wait_for_full_redundancy,
)

REGIONS = ["a", "a", "b", "b", "c", "c", "d", "d"]


@pytest.fixture
def create_store(create_cluster):
    def create(round_count=2, storage_nodes=1, node_behavior=None, **storage):
        members = [{"name": f"member-{index:02}", "region": region} for index, region in enumerate(REGIONS)]
        cluster = create_cluster(
            members, storage_nodes=storage_nodes, storage=SMALL_CODE | storage, start=False
        )
        if node_behavior:
            spawn_faulty(cluster, node_behavior, cluster.list_names("storage"), ())
        cluster.start()
        for _ in range(round_count):
            cluster.run_round()
        return cluster

    return create


def find_first_shard(cluster, round_number, member):
    """Return the index of the shard whose holder is the blob's first repairer."""
    auditor = cluster.get_client()
    return select_first_shard(
        auditor.run(locate_blob(auditor.session.ledger, round_number, member), TIMEOUT)[1]
    )


def test_lost_region_is_repaired_and_two_more_nodes_can_be_lost(create_store):
    cluster = create_store()
    expected = read_fingerprints(cluster, [1, 2])
    lost = ["member-00-storage-0", "member-01-storage-0"]
    cluster.wipe(*lost)
    with open_runbook(cluster, "A member or a region is lost") as runbook:
        status = runbook.run("storage status")
        assert (status["blob_count"], status["unreadable_count"]) == (19, 0)
        assert status["degraded_count"] > 0 and status["repair"]["pending_shard_count"] == 0

        for name in lost:
            assert runbook.run("node declare-lost", {"NAME": name}, home=get_owner(name))["state"] == "lost"
        cluster.run_round()
        assert wait_for_full_redundancy(cluster).blob_count == 28
        for round_number, member in expected:
            holders = locate_shards(cluster, round_number, member)
            assert len(set(holders) - set(lost)) == 5
            assert max(Counter(REGIONS[int(name[7:9])] for name in holders).values()) <= 2

        cluster.kill("member-02-storage-0", "member-04-storage-0")
        assert read_fingerprints(cluster, [1, 2]) == expected

        cluster.start()
        for name in lost:
            assert runbook.run("node reinstate", {"NAME": name}, home=get_owner(name))["state"] == "active"
    cluster.run_round()
    assert any(list_shard_files(cluster, name) for name in lost)


def test_repair_survives_killed_repairers_new_holders_and_validators(create_store):
    cluster = create_store(storage_nodes=2)
    expected = read_fingerprints(cluster, [1, 2])
    holders = locate_shards(cluster, 1, "member-00")
    first_shard = find_first_shard(cluster, 1, "member-00")
    lost, first_repairer = holders[first_shard - 2], holders[first_shard]
    cluster.wipe(lost)
    cluster.kill(first_repairer)
    set_node_states(cluster, [lost], "lost")
    others = [name for name in cluster.list_names("storage") if name not in holders]
    cluster.kill("member-01-validator", "member-02-validator", *others[:3])
    wait_until(lambda: lost not in locate_shards(cluster, 1, "member-00"), interval=0.2)
    cluster.start(first_repairer, "member-01-validator", "member-02-validator", *others[:3])
    wait_for_full_redundancy(cluster)
    assert first_repairer in locate_shards(cluster, 1, "member-00")
    assert read_fingerprints(cluster, [1, 2]) == expected


def test_drained_node_deletes_its_copies_and_can_be_reinstated(create_store):
    cluster = create_store()
    expected = read_fingerprints(cluster, [1, 2])
    name = locate_shards(cluster, 1)[0]
    file_names = {path.name for path in list_shard_files(cluster, name)}
    cluster.run_cli("node", "drain", name, home=get_owner(name))
    assert get_storage_status(cluster).degraded_count == 0
    wait_for_full_redundancy(cluster)
    wait_until(lambda: not list_shard_files(cluster, name))
    assert {path.name for path in list_shard_files(cluster, name, "trash")} >= file_names
    assert read_fingerprints(cluster, [1, 2]) == expected

    assert cluster.run_cli("node", "reinstate", name, home=get_owner(name))["state"] == "active"
    cluster.run_round()
    assert list_shard_files(cluster, name)


def test_lost_nodes_that_return_are_the_last_source(create_store):
    cluster = create_store(round_count=1, storage_nodes=2)
    expected = read_fingerprints(cluster, [1])
    lost = locate_shards(cluster, 1, "member-00")[:3]
    cluster.kill(*lost)
    set_node_states(cluster, lost, "lost")
    assert get_storage_status(cluster).unreadable_count > 0
    cluster.start(*lost)
    wait_for_full_redundancy(cluster)
    cluster.kill(*lost)
    assert read_fingerprints(cluster, [1]) == expected


def has_failed_probe(cluster, name):
    return any(f"{name} failed a probe" in cluster.read_log(other) for other in cluster.list_names("storage"))


def test_only_a_long_silence_is_declared_lost(create_store):
    """The threshold drops only after the short outage, so the duration of a restart does not matter."""
    cluster = create_store(round_count=1, lost_after_seconds=TIMEOUT)
    silent, restarted = locate_shards(cluster, 1)[:2]
    cluster.kill(silent, restarted)
    for name in (silent, restarted):
        wait_until(partial(has_failed_probe, cluster, name))
    cluster.start(restarted)
    assert {node.state for node in get_storage_status(cluster).nodes} == {"active"}
    execute_proposal(cluster, "--set", "lost_after_seconds", 10)
    status = wait_for_full_redundancy(cluster)
    assert [node.name for node in status.nodes if node.state != "active"] == [silent]
    assert "node_loss" in [record.kind for record in cluster.get_client().list_records()]
    assert locate_shards(cluster, 1)[1] == restarted


def discard_shard_files(cluster, name):
    """The node stays ready and signs receipts, but no shard can be stored or read under a regular file."""
    bucket = cluster.get_data_directory(name) / "shards" / "0"
    bucket.rename(bucket.with_name("discarded"))
    bucket.touch()


def test_node_that_discards_its_shards_is_caught_by_challenges(create_store):
    cluster = create_store(round_count=1, node_behavior=hide_write_failures, lost_after_seconds=2)
    discard_shard_files(cluster, name := locate_shards(cluster, 1)[0])
    wait_until(lambda: get_gauge(cluster, name, "shard_count") == 0, interval=0.2)
    assert (
        sum(get_gauge(cluster, other, "failed_probes_total") for other in cluster.list_names("storage")) > 0
    )
    assert {node.state for node in wait_for_full_redundancy(cluster).nodes} == {"active"}


def test_correct_node_that_cannot_store_its_shards_is_replaced(create_store):
    cluster = create_store(round_count=1, lost_after_seconds=2)
    discard_shard_files(cluster, name := locate_shards(cluster, 1)[0])
    wait_until(
        lambda: [node.name for node in get_storage_status(cluster).nodes if node.state == "lost"] == [name],
        interval=0.2,
    )
    assert cluster.get_status(name).state == "ready"
    wait_for_full_redundancy(cluster)


def test_node_commands_need_the_owner_and_tolerate_concurrency(cluster):
    name = "member-00-storage-0"
    refusal = cluster.run_cli("node", "declare-lost", name, home="member-01", expected_status=3)
    assert refusal["error"] == "unauthorized"
    assert "storage-9" in cluster.run_cli("node", "drain", "storage-9", expected_status=2)["message"]
    arguments = ("storage", "locate", "--round", 5, "--member", "member-00")
    assert cluster.run_cli(*arguments, expected_status=3)["error"] == "not_found"

    names = cluster.list_names("storage", "member-00")
    threads = [threading.Thread(target=set_node_states, args=(cluster, [item], "lost")) for item in names]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    assert [node.name for node in get_storage_status(cluster).nodes if node.state == "lost"] == names
    assert cluster.run_cli("node", "declare-lost", name, home="member-00")["ledger_index"] is None
    wait_for_full_redundancy(cluster)
    shards = cluster.run_cli("storage", "locate", "--round", 0)["shards"]
    assert [shard["index"] for shard in shards] == list(range(6))
    assert not {shard["node"] for shard in shards} & set(names)


def test_new_first_holder_continues_a_partial_repair(create_cluster):
    """One shard moves to the only spare node, which is then the one that must repair the other."""
    members = [{"name": f"member-{index:02}", "region": f"region-{index}"} for index in range(7)]
    cluster = create_cluster(members, storage_nodes=1, storage=SMALL_CODE)
    holders = locate_shards(cluster, 0)
    config = cluster.genesis.config
    ranking = [config.nodes[item].name for item in rank_nodes(config, cluster.genesis.consortium_id, 0, "")]
    spare, stopped_spare = (name for name in ranking if name not in holders)
    cluster.kill(stopped_spare, *holders)
    first_shard = find_first_shard(cluster, 0, "")
    lost_indexes = sorted([first_shard, (first_shard + 1) % len(holders)])
    lost = [holders[index] for index in lost_indexes]
    set_node_states(cluster, lost, "lost")
    cluster.start(*(name for name in holders if name not in lost))
    wait_until(lambda: locate_shards(cluster, 0)[lost_indexes[0]] == spare, interval=0.2)
    cluster.start(stopped_spare)
    wait_for_full_redundancy(cluster)
    assert get_gauge(cluster, spare, "repaired_shards_total") == 1
