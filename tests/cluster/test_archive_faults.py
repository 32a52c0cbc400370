"""No shard is lost when a move is interrupted or a bucket fails, and `doctor` names the fault."""

import shutil
import subprocess
from contextlib import ExitStack, contextmanager
from dataclasses import replace

import pytest

from fedvault.local_cluster.archives import create_archive_environment
from tests.cluster.harness import run_cluster, wait_until, write_small_layout
from tests.support.archives import (
    DAMAGE_MESSAGE,
    MOVE_STEPS,
    assert_no_credentials,
    compute_min_usage,
    find_archive_problem,
    is_stopped,
    list_faults,
    run_until_archived,
    start_nodes,
    start_with_short_grace,
    stop_at_step,
    verify_object,
    wait_until_archived,
)
from tests.support.faulty_servers import spawn_faulty
from tests.support.loop_volumes import LoopVolume, mount_tmpfs, use_private_mounts
from tests.support.object_stores import (
    ACCESS_KEY,
    SECRET_KEY,
    alter_shards,
    flip_bit,
    requires_minio,
    run_minio,
    run_proxy,
    write_credentials,
)
from tests.support.storage import (
    get_gauge,
    get_storage_status,
    list_shard_files,
    locate_shards,
    read_fingerprints,
    wait_for_full_redundancy,
)

pytestmark = requires_minio

NODE = "member-00-storage-0"
# The nodes probe their buckets every 10 s, and no shard moves during a test's fault.
STORAGE = {"lost_after_seconds": 200}


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with run_minio(tmp_path_factory.mktemp("minio")) as server:
        yield server


class ArchivingNode:
    """The one node of a cluster that has an archive. It reaches MinIO through `proxy`."""

    def __init__(self, cluster, minio, proxy, credentials_path):
        self.cluster, self.minio, self.proxy = cluster, minio, proxy
        self.bucket, self.credentials_path = minio.create_bucket(), write_credentials(credentials_path)
        settings = minio.create_settings(self.bucket, 0.001, proxy.endpoint, credentials_path)
        start_nodes(cluster, [NODE], settings, FEDVAULT_LOG_LEVEL="debug")


@pytest.fixture(scope="module")
def node(create_module_cluster, minio, tmp_path_factory):
    with run_proxy(minio) as proxy:
        path = tmp_path_factory.mktemp("credentials") / "credentials"
        node = ArchivingNode(create_module_cluster(storage=STORAGE), minio, proxy, path)
        run_until_archived(node.cluster, NODE)
        yield node


@contextmanager
def _configure_proxy(node, **attributes):
    vars(node.proxy).update(attributes)
    try:
        yield
    finally:
        node.proxy.clear_faults()


def stall_bucket(node):
    return _configure_proxy(node, delay_seconds=None)


def alter_bytes(node):
    return _configure_proxy(node, alter_reply=alter_shards)


def quote_credentials(node):
    body = f"<Error><Code>{ACCESS_KEY}</Code><Message>{ACCESS_KEY} {SECRET_KEY}</Message></Error>".encode()
    return _configure_proxy(node, alter_reply=lambda *_: (400, [], body))


@contextmanager
def kill_server(node):
    node.minio.kill()
    try:
        yield
    finally:
        node.minio.start()


@contextmanager
def fill_bucket(node):
    node.minio.set_quota(node.bucket, 1)
    try:
        yield
    finally:
        node.minio.set_quota(node.bucket, 0)


@contextmanager
def revoke_credentials(node):
    write_credentials(node.credentials_path, secret_key=f"{SECRET_KEY}-revoked")
    try:
        yield
    finally:
        write_credentials(node.credentials_path)


def run_round_with_node(cluster):
    """Return the node's files of the updates of a new round."""
    while True:
        number = cluster.run_round().round_number
        if count := sum(NODE in locate_shards(cluster, number, member) for member in cluster.members):
            files = [path for path in list_shard_files(cluster, NODE) if path.name.startswith(f"{number}-")]
            assert len(files) >= count
            return files


@pytest.mark.parametrize(
    ("inject_fault", "fault", "expected_text"),
    [
        (stall_bucket, "slow", "is slow"),
        (kill_server, "unreachable", "is unreachable"),
        (fill_bucket, "full", "is full"),
        (revoke_credentials, "refusing", "refuses the credentials"),
        (quote_credentials, "failing", "rejects requests"),
        (alter_bytes, "altering", "returns other bytes"),
    ],
)
def test_failing_bucket_loses_nothing_and_doctor_names_it(node, inject_fault, fault, expected_text):
    cluster, keys = node.cluster, node.minio.list_keys(node.bucket)
    fingerprints = read_fingerprints(cluster, [1])
    damage_count = cluster.read_log(NODE).count(DAMAGE_MESSAGE)
    with inject_fault(node):
        if fault == "refusing":
            # The node reads the file before each probe.
            wait_until(lambda: fault in list_faults(cluster, NODE))
        files = run_round_with_node(cluster)
        wait_until(lambda: fault in list_faults(cluster, NODE))
        assert expected_text in find_archive_problem(cluster, NODE)
        assert read_fingerprints(cluster, [1]) == fingerprints
        assert cluster.run_cli("audit", "replay", "--round", 1)["matches"]
        if fault not in ("full", "altering"):
            wait_until(lambda: get_storage_status(cluster).degraded_count == len(keys))
        assert all(path.exists() for path in files)
    if fault != "altering":
        assert cluster.read_log(NODE).count(DAMAGE_MESSAGE) == damage_count
    wait_until(lambda: not get_gauge(cluster, NODE, "damaged_shard_count"))
    wait_until_archived(cluster, NODE)
    new_keys = node.minio.list_keys(node.bucket)
    assert set(keys) < set(new_keys)
    for key in new_keys:
        verify_object(cluster, key, node.minio.read_object(node.bucket, key))
    wait_until(lambda: list_faults(cluster, NODE) <= {"slow"})
    assert get_storage_status(cluster).degraded_count == 0
    assert_no_credentials(*map(cluster.read_log, cluster.list_names()))


def test_slow_bucket_is_named_and_still_takes_shards(node):
    wait_until(lambda: not list_faults(node.cluster, NODE))
    with _configure_proxy(node, delay_seconds=2.5):
        files = run_round_with_node(node.cluster)
        wait_until(lambda: not all(path.exists() for path in files))
        assert find_archive_problem(node.cluster, NODE) == f"the archive of {NODE} is slow"


def test_unusable_file_of_credentials_is_named_while_the_old_keys_work(node):
    node.credentials_path.write_text("AWS_ACCESS_KEY_ID\n")
    try:
        wait_until(lambda: "misconfigured" in list_faults(node.cluster, NODE))
        assert "unusable file of credentials" in find_archive_problem(node.cluster, NODE)
        run_until_archived(node.cluster, NODE)
    finally:
        write_credentials(node.credentials_path)


def test_object_that_the_server_finds_corrupt_is_rebuilt(cluster, minio):
    bucket = minio.create_bucket()
    start_nodes(cluster, [NODE], minio.create_settings(bucket))
    run_until_archived(cluster, NODE)
    key = minio.list_keys(bucket)[0]
    data, (path,) = minio.read_object(bucket, key), (minio.directory / "data" / bucket / key).iterdir()
    path.write_bytes(flip_bit(path.read_bytes(), path.stat().st_size - 5000))
    (report,) = cluster.run_cli("storage", "scrub", "--node", NODE, home="member-00")["nodes"]
    assert report["damaged_count"] == report["repaired_count"] == 1
    wait_until_archived(cluster, NODE)
    assert minio.read_object(bucket, key) == data
    assert "has lost objects" in find_archive_problem(cluster, NODE)
    start_nodes(cluster, [NODE], minio.create_settings(bucket))
    assert "losing" in list_faults(cluster, NODE)


def test_bucket_with_object_lock_gets_no_shard(cluster, minio):
    bucket, retention = minio.create_bucket(is_locked=True), {"Mode": "COMPLIANCE", "Days": 1}
    configuration = {"ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": retention}}
    minio.client.put_object_lock_configuration(Bucket=bucket, ObjectLockConfiguration=configuration)
    start_nodes(cluster, [NODE], minio.create_settings(bucket))
    files = run_round_with_node(cluster)
    wait_until(lambda: get_gauge(cluster, NODE, "archive_delete_requests_total") > 1)
    assert "prevents erasure" in find_archive_problem(cluster, NODE)
    assert all(path.exists() for path in files)
    assert [item["Key"].rpartition("/")[2] for item in minio.list_versions(bucket, "")] == ["probe"]


def test_deleted_bucket_is_named_and_filled_again_once_it_exists(create_cluster, minio):
    cluster, bucket = create_cluster(storage={"lost_after_seconds": 100}), minio.create_bucket()
    start_nodes(cluster, [NODE], minio.create_settings(bucket))
    run_until_archived(cluster, NODE)
    keys = minio.list_keys(bucket)
    minio.delete_bucket(bucket)
    wait_until(lambda: "missing" in list_faults(cluster, NODE))
    assert "has no such bucket" in find_archive_problem(cluster, NODE)
    minio.client.create_bucket(Bucket=bucket)
    wait_until(lambda: minio.list_keys(bucket) == keys)


@use_private_mounts
def test_full_disk_of_the_server_is_named_and_loses_no_shard(tmp_path):
    """The small probe still fits, and a shard's upload does not get MinIO's code for a full disk."""
    with ExitStack() as stack:
        disk = stack.enter_context(mount_tmpfs(tmp_path / "minio" / "data", 2**26))
        minio = stack.enter_context(run_minio(disk.parent))
        layout, bucket = write_small_layout(tmp_path, 40_000), minio.create_bucket()
        cluster = stack.enter_context(run_cluster(tmp_path / "cluster", layout=layout, storage=STORAGE))
        files = run_round_with_node(cluster)
        free_bytes = min(path.stat().st_size for path in files) * 3 // 4
        (disk / "filler").write_bytes(bytes(shutil.disk_usage(disk).free - free_bytes))
        start_nodes(cluster, [NODE], minio.create_settings(bucket))
        wait_until(lambda: "status 400, IncompleteBody" in cluster.read_log(NODE))
        wait_until(lambda: list_faults(cluster, NODE) - {"slow"} == {"full"})
        assert "is full" in find_archive_problem(cluster, NODE)
        assert all(path.exists() for path in files) and not minio.list_keys(bucket)
        (disk / "filler").unlink()
        wait_until_archived(cluster, NODE)
        wait_until(lambda: list_faults(cluster, NODE) <= {"slow"})
        assert cluster.run_cli("audit", "replay", "--round", 1)["matches"]


def test_long_outage_loses_no_node_and_moves_no_shard_of_an_unreadable_blob(create_cluster, minio):
    cluster, bucket = create_cluster(storage={"lost_after_seconds": 8}, start=False), minio.create_bucket()
    names = cluster.list_names("storage")

    def locate_round():
        return [locate_shards(cluster, 1, member) for member in ("", *cluster.members)]

    with run_proxy(minio) as proxy:
        cluster.start(
            environment=create_archive_environment(minio.create_settings(bucket, 0, proxy.endpoint))
        )
        cluster.run_round()
        cluster.run_round()
        wait_until_archived(cluster, *names)
        holders, fingerprints = locate_round(), read_fingerprints(cluster, [1])
        proxy.alter_reply = lambda *_: (503, [], b"")
        wait_until(lambda: all("unreachable" in list_faults(cluster, name) for name in names))
        # A node sends at most four requests a second, so this takes twice `lost_after_seconds`.
        request_count = len(proxy.requests) + 64 * len(names)
        wait_until(lambda: len(proxy.requests) > request_count)
        assert sum(get_gauge(cluster, name, "failed_probes_total") for name in names) > len(names)
        assert cluster.run_round().round_number == 3
        assert {node.state for node in get_storage_status(cluster).nodes} == {"active"}
        assert locate_round() == holders and DAMAGE_MESSAGE not in "".join(map(cluster.read_log, names))
        proxy.clear_faults()
        wait_until(lambda: not any(list_faults(cluster, name) for name in names))
        assert read_fingerprints(cluster, [1]) == fingerprints


def test_outage_of_one_bucket_moves_no_shard(create_cluster, minio):
    cluster, bucket = create_cluster(storage={"lost_after_seconds": 5}, start=False), minio.create_bucket()
    with run_proxy(minio) as proxy:
        settings = minio.create_settings(bucket, endpoint=proxy.endpoint)
        cluster.start(NODE, wait=False, environment=create_archive_environment(settings))
        cluster.start()
        while len(minio.list_keys(bucket)) < 10:
            cluster.run_round()
        wait_until_archived(cluster, NODE)
        shard_count = get_gauge(cluster, NODE, "shard_count")
        proxy.alter_reply = lambda *_: (503, [], b"")
        wait_until(lambda: "unreachable" in list_faults(cluster, NODE))
        # A node sends at most four requests a second, so this takes three times `lost_after_seconds`.
        request_count = len(proxy.requests) + 60
        wait_until(lambda: len(proxy.requests) > request_count)
        assert f"{NODE} failed a probe: the node's archive" in cluster.read_log("member-01-storage-0")
        assert get_gauge(cluster, NODE, "shard_count") == shard_count
        assert not get_gauge(cluster, NODE, "damaged_shard_count")
        status = get_storage_status(cluster)
        assert status.missing_shard_count >= 10 and not status.repair.pending_shard_count
        assert {node.state for node in get_storage_status(cluster).nodes} == {"active"}
        proxy.clear_faults()
        wait_for_full_redundancy(cluster)


def test_endless_outage_is_repaired_on_filling_disks(create_cluster, minio):
    storage = {"data_shards": 2, "parity_shards": 2, "node_capacity_bytes": 100 * 12_288}
    cluster = create_cluster(storage=storage | {"lost_after_seconds": 3}, start=False)
    start_with_short_grace(cluster, NODE, minio.create_settings(bucket := minio.create_bucket()))
    while compute_min_usage(cluster, [NODE]) < 0.62:
        cluster.run_round()
    wait_until_archived(cluster, NODE)
    fingerprints = read_fingerprints(cluster, [1])
    minio.delete_bucket(bucket)
    wait_until(lambda: "missing" in list_faults(cluster, NODE))
    wait_until(lambda: get_storage_status(cluster).degraded_count)
    wait_for_full_redundancy(cluster)
    assert read_fingerprints(cluster, [1]) == fingerprints


def interrupt_every_step(cluster, minio, crash_node):
    bucket = minio.create_bucket()
    settings, names = minio.create_settings(bucket), set()
    for step in MOVE_STEPS:
        cluster.kill(NODE)
        cluster.start(NODE, environment=create_archive_environment(minio.create_settings(bucket, 3600)))
        run_round_with_node(cluster)
        cluster.stop(NODE)
        names |= {path.name for path in list_shard_files(cluster, NODE)}
        spawn_faulty(cluster, stop_at_step, [NODE], [step], create_archive_environment(settings))
        wait_until(lambda: is_stopped(cluster, NODE))
        crash_node()

        copies = {key.rpartition("/")[2]: minio.read_object(bucket, key) for key in minio.list_keys(bucket)}
        for name, data in copies.items():
            verify_object(cluster, name, data)
        copies |= {path.name: path.read_bytes() for path in list_shard_files(cluster, NODE)}
        trash = {path.name for path in list_shard_files(cluster, NODE, "trash")}
        for name in names - trash:
            verify_object(cluster, name, copies[name])
    start_nodes(cluster, [NODE], settings)
    wait_until_archived(cluster, NODE)
    # A move releases its space after the deletion of its file is durable.
    file_bytes = sum(path.stat().st_size for path in cluster.get_data_directory(NODE).rglob("*.shard"))
    wait_until(lambda: get_gauge(cluster, NODE, "used_bytes") == file_bytes)
    assert get_storage_status(cluster).degraded_count == 0
    assert not get_gauge(cluster, NODE, "repaired_shards_total")


def test_kill_at_every_step_of_a_move_loses_no_shard(cluster, minio):
    interrupt_every_step(cluster, minio, lambda: cluster.kill(NODE))
    assert DAMAGE_MESSAGE not in cluster.read_log(NODE)


@pytest.mark.parametrize("syncs_directories", [False, True])
@use_private_mounts
def test_power_loss_of_the_server_loses_no_shard(tmp_path, syncs_directories):
    """MinIO replies before an object's name is durable, and the read-back comes from its page cache."""
    with ExitStack() as stack:
        volume = stack.enter_context(LoopVolume(tmp_path / "minio.img"))
        if syncs_directories:
            subprocess.run(["chattr", "+D", volume.directory], check=True)
        minio = stack.enter_context(run_minio(volume.directory))
        cluster = stack.enter_context(run_cluster(tmp_path / "cluster", storage={"lost_after_seconds": 100}))
        bucket = minio.create_bucket()

        def read_objects():
            return {key: minio.read_object(bucket, key) for key in minio.list_keys(bucket)}

        volume.sync_files()
        start_nodes(cluster, [NODE], minio.create_settings(bucket))
        run_until_archived(cluster, NODE)
        objects = read_objects()
        volume.cut_power()
        minio.kill()
        volume.restore_power()
        wait_until(lambda: "unreachable" in list_faults(cluster, NODE))
        minio.start()
        if syncs_directories:
            assert read_objects() == objects
        wait_until(lambda: minio.list_keys(bucket) == sorted(objects))
        assert objects and read_objects() == objects


@use_private_mounts
def test_power_loss_at_every_step_of_a_move_loses_no_shard(tmp_path, minio):
    with ExitStack() as stack:
        volume = stack.enter_context(LoopVolume(tmp_path / "node.img"))
        cluster = stack.enter_context(run_cluster(tmp_path / "cluster", start=False))
        directory = cluster.get_data_directory(NODE)
        directory.symlink_to(shutil.move(directory, volume.directory / "data"))
        volume.sync_files()
        cluster.start()

        def cut_power():
            volume.cut_power()
            cluster.kill(NODE)
            volume.restore_power()

        interrupt_every_step(cluster, minio, cut_power)
        assert DAMAGE_MESSAGE not in cluster.read_log(NODE)


def test_move_whose_record_is_lost_is_not_reported_as_damage(cluster, minio):
    """An earlier copy of the database stands for the writes that a power loss drops."""
    settings, directory = minio.create_settings(minio.create_bucket()), cluster.get_data_directory(NODE)
    start_nodes(cluster, [NODE], replace(settings, after_seconds=3600))
    run_round_with_node(cluster)
    wait_until(lambda: cluster.get_status(NODE).round_number > cluster.get_client().get_model().round_number)
    cluster.stop(NODE)
    files = {path: path.read_bytes() for path in directory.iterdir() if path.is_file()}
    start_nodes(cluster, [NODE], settings)
    wait_until_archived(cluster, NODE)
    archived_count = get_gauge(cluster, NODE, "archived_shard_count")
    cluster.stop(NODE)
    for path, data in files.items():
        path.write_bytes(data)
    start_nodes(cluster, [NODE], settings)
    wait_until(lambda: get_gauge(cluster, NODE, "archived_shard_count") == archived_count > 0)
    assert get_storage_status(cluster).degraded_count == 0
    assert DAMAGE_MESSAGE not in cluster.read_log(NODE)
    assert not get_gauge(cluster, NODE, "repaired_shards_total")
