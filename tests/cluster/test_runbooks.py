"""The runbooks that no other module executes."""

import shutil

import pytest

from fedvault import RefusedError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.local_cluster.creation import list_processes
from fedvault.remote.blob_lookup import locate_blob
from fedvault.services.storage.shard_files import ShardKey
from tests.cluster.governance_support import approve_proposal, read_head
from tests.cluster.harness import TIMEOUT, copy_home, run_cli, wait_until
from tests.cluster.runbooks import open_runbook
from tests.support.interrupted_submissions import submit_until_reserved
from tests.support.storage import (
    get_owner,
    locate_shards,
    read_fingerprints,
    set_node_states,
    wait_for_full_redundancy,
)


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster):
    cluster = create_module_cluster()
    cluster.run_round()
    return cluster


@pytest.fixture
def store(shared_cluster):
    shared_cluster.start()
    return shared_cluster


@pytest.fixture
def node(store):
    """A holder of model 1. Afterwards every blob of round 1 is intact, and has all its shards."""
    expected = read_fingerprints(store, [1])
    yield locate_shards(store, 1)[0]
    store.start()
    assert {item.state for item in wait_for_full_redundancy(store).nodes} == {"active"}
    assert read_fingerprints(store, [1]) == expected


def find_model_shard(cluster):
    """Return the file of the first shard of model 1."""
    client = cluster.get_client()
    _, entry = client.run(locate_blob(client.session.ledger, 1, MODEL_MEMBER), TIMEOUT)
    file_name = ShardKey.from_blob(entry.blob, 0, entry.generations[0]).file_name
    return cluster.get_data_directory(locate_shards(cluster, 1)[0]) / "shards" / "0" / file_name


def read_status_text(cluster, runbook, expected_status=0):
    arguments = (*runbook.get_arguments("storage status"), "--home", cluster.get_home())
    return run_cli(*arguments, expected_status=expected_status).stdout


def test_node_that_was_down_moves_no_data(store, node):
    holders = locate_shards(store, 1)
    store.kill(node)
    with open_runbook(store, "A node is down") as runbook:
        text = read_status_text(store, runbook)
        assert node in text and "Repair: waiting" in text
        store.start(node)
        wait_until(lambda: "Repair: nothing to do" in read_status_text(store, runbook, None))
    assert locate_shards(store, 1) == holders


def test_lost_disk_is_replaced(store, node):
    store.wipe(node)
    with open_runbook(store, "A disk is lost", {"north-storage-2": node}, get_owner(node)) as runbook:
        runbook.run("node declare-lost")
        wait_until(lambda: "Repair: nothing to do" in read_status_text(store, runbook, None))
        assert node not in locate_shards(store, 1)
        store.start(node)
        runbook.run("node reinstate")


def test_retired_node_leaves_no_blob_degraded(store, node):
    with open_runbook(store, "A node is retired", {"NAME": node}, get_owner(node)) as runbook:
        runbook.run("node drain")
        wait_until(
            lambda: (
                (node, 0)
                in [
                    (item["name"], item["shard_count"])
                    for item in runbook.run("storage status", expected_status=None)["nodes"]
                ]
            )
        )
        store.stop(node)
        runbook.run("node declare-lost")
    wait_until(lambda: not store.run_cli("storage", "status", expected_status=None)["degraded_count"])
    store.start(node)
    set_node_states(store, [node], "active")


def test_unreadable_blobs_and_blocked_shards_are_resolved(store, node):
    lost = locate_shards(store, 1)[:5]
    store.kill(*lost)
    set_node_states(store, lost[:3], "lost")
    with open_runbook(store, "Repair does not finish") as runbook:
        status = runbook.run("storage status", expected_status=1)
        assert status["unreadable_count"] and status["error"] == "integrity"
        assert "nothing to do" not in read_status_text(store, runbook, expected_status=1)
        store.start(*lost)
        text = wait_until(lambda: read_status_text(store, runbook, None).partition(", 0 unreadable")[2])
        assert "shards cannot move" in text
        for name in lost[:3]:
            runbook.run("node reinstate", {"NAME": name}, home=get_owner(name))
        wait_for_full_redundancy(store)
        path = find_model_shard(store)
        path.unlink()
        runbook.run("storage scrub", home=get_owner(locate_shards(store, 1)[0]))
        assert path.exists()


def test_shard_is_restored_from_the_trash(store, node):
    """Without the other members' nodes, and the holder's cache, a repair has one of the 2 shards it needs."""
    others = [name for name in store.list_names("storage") if get_owner(name) != get_owner(node)]
    path = find_model_shard(store)
    store.kill(node, *others)
    trashed = path.rename(store.get_data_directory(node) / "trash" / path.name)
    store.start(node)
    with open_runbook(store, "A shard was deleted by mistake", home=get_owner(node)) as runbook:
        runbook.run("storage scrub", expected_status=1)
        trashed.rename(store.get_data_directory(node) / "shards" / "0" / path.name)
        assert all(
            item["damaged_count"] == item["repaired_count"] for item in runbook.run("storage scrub")["nodes"]
        )


def test_validator_and_aggregator_return_with_empty_directories(store):
    names = ("member-01-validator", "member-01-aggregator")
    store.wipe(*names)
    with open_runbook(store, "A validator or aggregator is down", home="member-01") as runbook:
        assert not runbook.run("doctor", expected_status=1)["ok"]
        store.start(*names)
        wait_until(lambda: runbook.run("doctor", expected_status=None)["ok"])
    assert len(store.run_round().manifest.inputs) == 4


def test_round_that_cannot_close_is_ended(store):
    parent = store.get_client().get_model()
    number, lost_members = parent.next_round, store.members[:2]
    for member in lost_members:
        submit_until_reserved(store, member, store.create_update(member, number + 100), number)
        store.delete_from_home(member, "signed")
        with pytest.raises(RefusedError) as caught:
            store.get_client(member).submit_update(
                store.create_update(member, number), number, timeout=TIMEOUT
            )
        assert caught.value.code == "conflict"
    with open_runbook(store, "A round that cannot end", {"N": parent.round_number}, "member-02") as runbook:
        approve_proposal(store, runbook.run("governance propose"))
    model = store.run_round()
    assert (model.round_number, model.manifest.parent) == (number + 1, parent.fingerprint)
    assert len(model.manifest.inputs) == 4


def test_keys_rotate_in_the_home_and_on_another_machine(store, tmp_path):
    """The running validator's home is the server's. The copy is the administrator's."""
    before = read_head(store).config.members_by_name["member-02"]
    with open_runbook(store, "Key rotation", {"NAME...": ["submit", "storage-0"]}, "member-02") as runbook:
        runbook.run("keys rotate NAME...")
        assert all(key["is_in_home"] for key in runbook.run("keys list"))
        admin_home = copy_home(store.get_home("member-02"), tmp_path / "admin")
        public_key = runbook.run("keys create")["public_key"]
        run_cli(*runbook.get_arguments("keys rotate validator", {"HEX": public_key}), "--home", admin_home)
    after = read_head(store).config.members_by_name["member-02"]
    assert after.submit_key != before.submit_key and public_key.startswith(after.validator.public_key.hex())
    store.kill("member-03-validator")
    assert len(store.run_round().manifest.inputs) == 4


def test_member_joins(cluster):
    home = cluster.get_member_home("north")
    replacements = {
        "HOST": "127.0.0.1",
        "N": 1,
        "genesis.json": home / "genesis.json",
        "public.json": home / "public.json",
    }
    with open_runbook(cluster, "Joining", replacements, "member-00") as runbook:
        run_cli(*runbook.get_arguments("found member"), "--base-port", cluster.spare_ports[0], "--home", home)
        shutil.copy(cluster.genesis_path, home)
        assert cluster.genesis.consortium_id.hex() in run_cli(*runbook.get_arguments("found show")).stdout
        runbook.run("governance propose")
        (status,) = runbook.run("governance list", home="member-01")
        approve_proposal(cluster, status)
        cluster.add_processes(
            *list_processes(read_head(cluster).config.members_by_name["north"], is_aggregator=True)
        )
        runbook.run("validator init", {"DIR": cluster.get_data_directory("north-validator")}, home="north")
        cluster.start()
        runbook.run("keys sync", home="auditor-0")
        wait_until(lambda: runbook.run("doctor", home="north", expected_status=None)["ok"])
    cluster.run_round()
    cluster.members.append("north")
    assert "north" in [item.member for item in cluster.run_round().manifest.inputs]
