"""A storage node keeps serving and checking its shards when its disk is unwritable, or a file unreadable."""

import errno
import json
import os
import resource
import stat

import pytest

from fedvault.runtime.log_writer import NonBlockingHandler
from tests.cluster.harness import wait_until
from tests.support.faulty_servers import record_fault, run_faulty, spawn_faulty, start_faulty, wrap_method
from tests.support.storage import (
    get_gauge,
    get_owner,
    get_storage_status,
    list_shard_files,
    locate_shards,
    read_fingerprints,
    set_node_states,
    wait_for_full_redundancy,
)


@pytest.fixture(scope="module")
def store(create_module_cluster):
    cluster = create_module_cluster()
    cluster.run_round()
    return cluster


def set_file_size_limit(pid, byte_count):
    resource.prlimit(int(pid), resource.RLIMIT_FSIZE, (int(byte_count), resource.RLIM_INFINITY))


def test_nodes_that_cannot_write_start_follow_the_ledger_and_serve_every_blob(store):
    expected, names = read_fingerprints(store, [1]), store.list_names("storage")
    start_faulty(store, set_file_size_limit, names[::2], 0, 0)
    for name in names[1::2]:
        set_file_size_limit(store.get_pid(name), 0)
    store.get_client("member-00").report_metrics(1, {"loss": 1.0}, 1)
    status = get_storage_status(store)
    assert status.degraded_count == 0 and all(node.is_reachable for node in status.nodes)
    wait_until(lambda: all(node.disk_fault for node in get_storage_status(store).nodes), interval=0.5)
    assert read_fingerprints(store, [1]) == expected

    for name in names:
        set_file_size_limit(store.get_pid(name), resource.RLIM_INFINITY)
    wait_until(lambda: all("is current again" in store.read_log(name) for name in names), interval=0.5)
    store.run_round()


def test_node_that_cannot_write_serves_with_its_new_key(create_cluster):
    cluster, name = create_cluster(), "member-00-storage-0"
    start_faulty(cluster, set_file_size_limit, [name], 0, 0)
    cluster.run_cli("keys", "rotate", "storage-0", home=get_owner(name))
    wait_until(lambda: all(node.is_reachable for node in get_storage_status(cluster).nodes), interval=0.5)


def close_log_reader():
    @wrap_method(NonBlockingHandler, "__init__")
    def initialize(original, handler, descriptor):
        read_descriptor, write_descriptor = os.pipe()
        os.close(read_descriptor)
        original(handler, write_descriptor)


def test_node_whose_log_has_no_reader_is_reported_and_takes_no_shard(create_cluster):
    cluster, name = create_cluster(), "member-00-storage-0"
    cluster.kill(name)
    spawn_faulty(cluster, close_log_reader, [name], ())
    node = wait_until(lambda: next((n for n in get_storage_status(cluster).nodes if n.disk_fault), None))
    assert (node.name, node.is_reachable) == (name, False) and "access log" in node.disk_fault
    assert cluster.get_status(name).state == "recovering"
    cluster.run_round()
    assert not any(name in locate_shards(cluster, 1, member) for member in ("", *cluster.members))


def test_repair_reads_nodes_whose_logs_have_no_reader_and_their_lines_outlast_a_kill(create_cluster):
    """The nodes with a working log have two shards too few, so any repairer reads one of the others."""
    cluster = create_cluster()
    cluster.run_round()
    lost, *others = locate_shards(cluster, 1, "member-01")
    names = others[: cluster.genesis.config.storage.code.parity_shards + 1]
    cluster.kill(lost, *names)
    spawn_faulty(cluster, close_log_reader, names, ())
    set_node_states(cluster, [lost], "lost")
    wait_until(lambda: lost not in locate_shards(cluster, 1, "member-01"), interval=0.5)
    cluster.kill(*names)
    paths = (path for name in names for path in cluster.get_data_directory(name).glob("access-*.log"))
    events = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
    assert ("read", 1, "member-01") in {(item["message"], item["round"], item["member"]) for item in events}
    assert all(item["key"].startswith("storage-") and item["process"] in names for item in events)


def report_full_disk_while_trash_has_files(data_directory):
    """Also fail every write meanwhile."""
    set_file_size_limit(0, 0)

    @wrap_method(os, "statvfs")
    def read_disk_status(original, path):
        values = list(original(path))
        if os.listdir(f"{data_directory}/trash"):
            values[4] = 0  # f_bavail
        else:
            set_file_size_limit(0, resource.RLIM_INFINITY)
        return os.statvfs_result(values)


def test_full_node_deletes_its_trash_to_save_its_database(store):
    name = store.list_names("storage")[0]
    directory, save_count = store.get_data_directory(name), store.read_log(name).count("is current again")
    (path := directory / "trash" / f"1-{bytes(32).hex()}-0-0.shard").write_bytes(bytes(4096))
    start_faulty(store, report_full_disk_while_trash_has_files, [name], directory)
    wait_until(lambda: store.read_log(name).count("is current again") > save_count, interval=0.5)
    assert not path.exists()


def enforce_read_permissions():
    """Root ignores modes, but the user of a systemd unit does not."""

    @wrap_method(os, "open")
    def check_mode(original, path, *arguments, **options):
        if "/shards/" in str(path) and os.path.exists(path) and not os.stat(path).st_mode & stat.S_IRUSR:
            record_fault()
            raise PermissionError(errno.EACCES, os.strerror(errno.EACCES))
        return original(path, *arguments, **options)


def test_unreadable_files_are_rewritten_and_the_scrub_continues(store):
    name = locate_shards(store, 1)[0]
    wait_until(lambda: get_gauge(store, name, "unassigned_shard_count") == 0)
    paths = list_shard_files(store, name)[:2]
    for path in paths:
        path.chmod(0)
    with run_faulty(store, enforce_read_permissions, [name]):
        wait_until(lambda: all(path.stat().st_mode & stat.S_IRUSR for path in paths), interval=0.5)
        assert get_gauge(store, name, "damaged_shards_total") == 2


def test_node_with_an_emptied_directory_tells_its_operator_and_restores_its_shards(store):
    name = locate_shards(store, 1)[0]
    store.wipe(name)
    store.start(name)
    wait_for_full_redundancy(store)
    store.restart(name)
    assert "check that its disk is mounted" in store.read_log(name)
    findings = store.run_cli("doctor", home=get_owner(name), expected_status=None)["findings"]
    assert [item["subject"] for item in findings if item["condition"] == "storage_data_lost"] == [name]
