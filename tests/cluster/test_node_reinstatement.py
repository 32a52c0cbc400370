"""Storage nodes leave service and return to it without a command."""

import asyncio
import errno
import os
from pathlib import Path

from fedvault.services.storage.repair.restoration import Restorer
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import wait_until
from tests.compatibility.fixture_support import extract_fixture
from tests.compatibility.write_fixture import open_cluster
from tests.support.faulty_rounds import ControlledRound
from tests.support.faulty_servers import record_fault, start_faulty, wrap_method
from tests.support.node_states import read_declarers, read_nodes, wait_for_active_nodes
from tests.support.storage import (
    SMALL_CODE,
    get_gauge,
    get_owner,
    get_shard_root,
    get_storage_status,
    list_shard_copies,
    locate_shards,
    read_fingerprints,
    set_node_states,
    wait_for_full_redundancy,
)

SENDER = "member-00"
LOST_AFTER_SECONDS = 8
STORAGE = SMALL_CODE | {"lost_after_seconds": LOST_AFTER_SECONDS}


def test_nodes_return_after_an_outage_of_most_of_the_store_unless_their_owner_retired_them(create_cluster):
    cluster = create_cluster(8, storage=STORAGE)
    cluster.run_round()
    expected, names = read_fingerprints(cluster, [1]), cluster.list_names("storage")[4:]
    cluster.stop(*names)
    # Each of the 6 members can lose a node, and 3 can lose both before a blob lacks room.
    wait_until(lambda: len(read_declarers(cluster)) == 9, interval=0.2)
    retired, *declared = read_declarers(cluster)
    set_node_states(cluster, [retired], "lost")
    statuses = {node.name: node for node in get_storage_status(cluster).nodes}
    assert [statuses[name].declared_by for name in (retired, declared[0])] == [None, "validators"]

    cluster.start(*names)
    wait_until(
        lambda: [name for name, node in read_nodes(cluster).items() if node.state == "lost"] == [retired],
        interval=0.2,
    )
    wait_for_full_redundancy(cluster)
    cluster.stop(*cluster.list_names("storage", SENDER))
    cluster.run_round()
    assert read_fingerprints(cluster, [1]) == expected and read_nodes(cluster)[retired].state == "lost"


def test_two_dead_members_are_repaired_without_their_owners_if_no_spare_member_remains(create_cluster):
    cluster = create_cluster(7, storage=STORAGE)
    cluster.run_round()
    expected = read_fingerprints(cluster, [1])
    names = [*cluster.list_names("storage", "member-05"), *cluster.list_names("storage", "member-06")]
    cluster.stop(*names)
    wait_until(lambda: set(read_declarers(cluster)) == set(names), interval=0.2)
    wait_for_full_redundancy(cluster)
    cluster.stop(*cluster.list_names("storage", "member-03"), *cluster.list_names("storage", "member-04"))
    assert read_fingerprints(cluster, [1]) == expected


def stall_restorations():
    async def obtain_own_shard(*arguments):
        record_fault()
        await asyncio.Future()

    Restorer.obtain_own_shard = obtain_own_shard


def test_wiped_node_that_cannot_restore_in_time_stays_active_while_its_shards_move(
    create_cluster,
):
    cluster = create_cluster(6, storage=STORAGE | {"lost_after_seconds": 20})
    cluster.run_round()
    name = locate_shards(cluster, 1, SENDER)[0]
    cluster.wipe(name)
    start_faulty(cluster, stall_restorations, [name])
    (report,) = cluster.run_cli("storage", "scrub", "--node", name, home=get_owner(name))["nodes"]
    assert report["repaired_count"] == report["damaged_count"] > 0
    assert name not in locate_shards(cluster, 1, SENDER)
    wait_for_full_redundancy(cluster)
    assert read_declarers(cluster) == {} and get_gauge(cluster, name, "shard_count") == 0
    kinds = [record.kind for record in cluster.get_client().list_records()]
    assert kinds.count("shard_loss") == report["damaged_count"]


def refuse_new_shard_files(trigger_path):
    """While `trigger_path` exists, fail as a filesystem does after a read-only remount."""

    @wrap_method(os, "open")
    def open_file(original, path, flags, *arguments, **options):
        if flags & os.O_CREAT and "/shards/" in str(path) and Path(trigger_path).exists():
            record_fault()
            raise OSError(errno.EROFS, os.strerror(errno.EROFS))
        return original(path, flags, *arguments, **options)


def test_node_that_cannot_rewrite_a_shard_of_an_unused_update_is_lost_until_it_can_write(
    create_cluster, tmp_path
):
    """Validators challenge no update that is no input, so the node has to fail their probes."""
    cluster, trigger = create_cluster(6, storage=STORAGE), tmp_path / "read-only"
    ControlledRound(cluster).submit_updates([SENDER])
    execute_proposal(cluster, "--rollback", 0)
    name = locate_shards(cluster, 1, SENDER)[0]
    (path,) = list_shard_copies(cluster, get_shard_root(cluster, 1, SENDER), [name])
    start_faulty(cluster, refuse_new_shard_files, [name], trigger)
    wait_for_active_nodes(cluster)
    trigger.touch()
    path.unlink()
    wait_until(lambda: name not in locate_shards(cluster, 1, SENDER), interval=0.2)
    assert read_declarers(cluster) == {name: "validators"}
    wait_until(lambda: "stays lost for now: cannot write" in cluster.read_log(name), interval=0.2)
    assert read_nodes(cluster)[name].state == "lost"
    trigger.unlink()
    wait_for_active_nodes(cluster)
    wait_for_full_redundancy(cluster)


def test_member_that_upgrades_late_rejoins_but_its_node_that_was_lost_before_stays_lost(tmp_path):
    late_member = "member-03"
    with open_cluster(extract_fixture("0.2.0", tmp_path) / "cluster") as cluster:
        late_names = cluster.list_names(member=late_member)
        name, retired = cluster.list_names("storage", late_member)
        cluster.start(*(item for item in cluster.list_names() if item not in late_names))
        execute_proposal(cluster, "--set", "lost_after_seconds", LOST_AFTER_SECONDS)
        # A running node would first finish its probe interval of a minute.
        cluster.restart("member-00-storage-0")
        assert wait_until(lambda: read_declarers(cluster), interval=0.2) == {name: "validators"}
        cluster.start(*late_names)
        wait_until(lambda: read_nodes(cluster)[name].state == "active", interval=0.2)
        wait_for_full_redundancy(cluster)
        assert read_nodes(cluster)[retired].state == "lost"
