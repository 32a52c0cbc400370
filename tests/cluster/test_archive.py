"""Shards in a real MinIO bucket: years on small disks, empty disks, other options, erasure and drains."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from fedvault import RefusedError
from fedvault.client import storage_admin
from fedvault.services.archive_faults import LOCATION_FILE_NAME
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT, run_cli, wait_until
from tests.support.archives import (
    DAMAGE_MESSAGE,
    assert_no_credentials,
    find_archive_problem,
    list_faults,
    run_until_archived,
    start_nodes,
    verify_object,
    wait_until_archived,
)
from tests.support.object_stores import (
    ACCESS_KEY,
    PREFIX,
    SECRET_KEY,
    flip_bit,
    requires_minio,
    run_minio,
    run_proxy,
)
from tests.support.storage import (
    get_gauge,
    get_owner,
    get_shard_root,
    get_storage_status,
    list_shard_copies,
    list_shard_files,
    locate_shards,
    read_fingerprints,
    set_node_states,
    wait_for_full_redundancy,
)

pytestmark = requires_minio

NODE = "member-00-storage-0"
# The nodes probe their buckets every 5 s.
STORAGE = {"lost_after_seconds": 100}
FILE_BYTES = 12_288
# The average for each of 12 nodes: a round has 5 blobs of 6 files.
ROUND_BYTES = 5 * 6 * FILE_BYTES // 12


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with run_minio(tmp_path_factory.mktemp("minio")) as server:
        yield server


def replay_round(cluster, number):
    return cluster.run_cli("audit", "replay", "--round", number)["matches"]


def scrub_node(cluster, name):
    """Return the numbers of damaged and of repaired shards."""
    client = cluster.get_client(get_owner(name))
    (report,) = client.run(storage_admin.scrub_nodes(client.session, [name], lambda *_: None), TIMEOUT)
    return report.damaged_count, report.repaired_count


def test_100_rounds_fit_capacities_for_10_and_survive_the_loss_of_4_nodes_with_their_buckets(
    create_cluster, minio
):
    storage = {"data_shards": 2, "parity_shards": 4, "node_capacity_bytes": 10 * ROUND_BYTES}
    cluster = create_cluster(storage_nodes=3, storage=storage, start=False)
    lost = [f"{member}-storage-0" for member in cluster.members]
    kept = [name for name in cluster.list_names("storage") if name not in lost]
    lost_bucket, kept_bucket = minio.create_bucket(), minio.create_bucket()
    for names, bucket in ((lost, lost_bucket), (set(cluster.list_names()) - set(lost), kept_bucket)):
        options = [f"--archive=s3://{bucket}/{PREFIX}", f"--archive-endpoint={minio.endpoint}"]
        options += ["--archive-after=100ms", f"--archive-credentials={minio.credentials_path}"]
        run_cli("cluster", "start", cluster.directory, *names, "--no-wait", *options)
    cluster.start()

    for _ in range(100):
        cluster.run_round()
    wait_until_archived(cluster, *lost, *kept)
    versions = [*minio.list_versions(lost_bucket), *minio.list_versions(kept_bucket)]
    assert len(versions) == 100 * 5 * 6
    assert sum(item["Size"] for item in versions) >= 100 * 12 * ROUND_BYTES
    assert not any("no_capacity" in cluster.read_log(name) for name in cluster.list_names())
    forecast = cluster.run_cli("storage", "status")["forecast"]
    assert forecast["is_archived"] and forecast["room_bytes"] < 12 * 10 * ROUND_BYTES
    archived_keys = {item["Key"].split("/", 3)[3] for item in versions}
    for name in (*lost, *kept):
        # Only the spare copy of a hedged transfer may remain, which its node has never held for the ledger.
        for path in cluster.get_data_directory(name).rglob("1-*.shard"):
            assert path.parent.name == "trash" and f"{name}/0/{path.name}" not in archived_keys
    assert sum(f"{name}/0/1-" in key for name in (*lost, *kept) for key in archived_keys) == 5 * 6
    assert replay_round(cluster, 1)
    fingerprints = read_fingerprints(cluster, [1, 50, 99])

    cluster.wipe(*lost)
    minio.delete_bucket(lost_bucket)
    set_node_states(cluster, lost, "lost")
    for _ in range(3):
        assert get_storage_status(cluster).repair.pending_shard_count
        cluster.run_round()
    wait_for_full_redundancy(cluster)
    wait_until_archived(cluster, *kept)
    assert len(minio.list_versions(kept_bucket)) == len(versions) + 3 * 5 * 6
    assert replay_round(cluster, 1) and read_fingerprints(cluster, [1, 50, 99]) == fingerprints
    assert cluster.run_round().round_number == 104


def test_shard_stays_until_its_age_or_until_the_disk_is_half_full(create_cluster, minio):
    capacity_bytes = 30 * ROUND_BYTES
    cluster, bucket = create_cluster(storage={"node_capacity_bytes": capacity_bytes}), minio.create_bucket()
    start_nodes(cluster, [NODE], minio.create_settings(bucket, after_seconds=3600))
    wait_until(lambda: get_gauge(cluster, NODE, "archive_put_requests_total"))
    while not minio.list_keys(bucket):
        cluster.run_round()
    gauges = cluster.get_status(NODE).gauges
    # The repair reserve is up to half of this small store's capacity.
    assert 0.2 * capacity_bytes < gauges["shard_count"] * FILE_BYTES < 0.7 * capacity_bytes

    paths = {int(path.name.split("-")[0]): path for path in list_shard_files(cluster, NODE)}
    last = cluster.get_client().get_model().round_number
    old_path = paths[max(number for number in paths if number < last)]
    os.utime(old_path, (0, old_path.stat().st_mtime - 3601))
    cluster.run_round()
    wait_until(lambda: not old_path.exists())
    assert minio.list_keys(bucket, old_path.name) and list_shard_files(cluster, NODE)


def test_empty_disk_finds_its_shards_again_and_trusts_none_unverified(create_cluster, minio):
    cluster, bucket, sibling = create_cluster(storage=STORAGE), minio.create_bucket(), "member-00-storage-1"
    with run_proxy(minio) as proxy:
        settings = minio.create_settings(bucket, endpoint=proxy.endpoint)
        start_nodes(cluster, [NODE, sibling], settings)
        while len(keys := minio.list_keys(bucket, f"/{NODE}/0/")) < 3:
            run_until_archived(cluster, NODE)
        wait_until_archived(cluster, sibling)
        sibling_versions = minio.list_versions(bucket, f"/{sibling}/0/")
        rounds = range(1, cluster.get_client().get_model().next_round)
        fingerprints, local_count = read_fingerprints(cluster, rounds), len(list_shard_files(cluster, NODE))

        cluster.wipe(NODE)
        proxy.alter_reply = lambda *_: (503, [], b"")
        start_nodes(cluster, [NODE], settings)
        wait_until(lambda: list_faults(cluster, NODE) == {"unreachable"})
        cluster.run_round()
        assert get_gauge(cluster, NODE, "damaged_shard_count") == len(keys) + local_count
        assert get_gauge(cluster, NODE, "repaired_shards_total") == 0
        proxy.clear_faults()
        wait_until(lambda: get_gauge(cluster, NODE, "damaged_shard_count") == 0)
        assert get_gauge(cluster, NODE, "repaired_shards_total") == local_count
        wait_until_archived(cluster, NODE, sibling)

        local_count, data = len(list_shard_files(cluster, NODE)), minio.read_object(bucket, keys[0])
        cluster.wipe(NODE)
        minio.client.put_object(Bucket=bucket, Key=keys[0], Body=flip_bit(data, 5000))
        minio.client.put_object(Bucket=bucket, Key=keys[1], Body=data[:4096])
        start_nodes(cluster, [NODE], settings)
        assert read_fingerprints(cluster, rounds) == fingerprints
        scrub_node(cluster, NODE)
        wait_until(lambda: get_gauge(cluster, NODE, "repaired_shards_total") == local_count + 2)
        wait_until_archived(cluster, NODE)
        wait_until(lambda: list_faults(cluster, NODE) <= {"losing"})
        for key in keys:
            verify_object(cluster, key, minio.read_object(bucket, key))
        assert all(item in minio.list_versions(bucket) for item in sibling_versions)


def test_node_without_its_archive_rebuilds_nothing_until_the_operator_decides(create_cluster, minio):
    cluster, bucket, other_bucket = create_cluster(), minio.create_bucket(), minio.create_bucket()
    start_nodes(cluster, [NODE], minio.create_settings(bucket))
    while len(keys := minio.list_keys(bucket)) < 2:
        run_until_archived(cluster, NODE)
    location_path = cluster.get_data_directory(NODE) / LOCATION_FILE_NAME

    cluster.restart(NODE)
    assert "is not the one that --archive names" in find_archive_problem(cluster, NODE)
    assert get_storage_status(cluster).degraded_count == len(keys)
    start_nodes(cluster, [NODE], minio.create_settings(other_bucket))
    assert scrub_node(cluster, NODE) == (len(keys), 0) and list_faults(cluster, NODE) == {"detached"}
    assert replay_round(cluster, 1) and bucket in location_path.read_text()
    assert DAMAGE_MESSAGE not in cluster.read_log(NODE) and not minio.list_keys(other_bucket, "")

    # The operator copies all objects but one to the other bucket.
    for key in keys[1:]:
        minio.client.put_object(Bucket=other_bucket, Key=key, Body=minio.read_object(bucket, key))
    location_path.unlink()
    start_nodes(cluster, [NODE], minio.create_settings(other_bucket))
    wait_until(lambda: minio.list_keys(other_bucket) == keys)
    wait_until_archived(cluster, NODE)
    assert get_gauge(cluster, NODE, "repaired_shards_total") == 1
    wait_until(lambda: list_faults(cluster, NODE) == {"losing"})

    # The operator copies the objects back to the disk, and gives the archive up.
    cluster.stop(NODE)
    for key in keys:
        path = cluster.get_data_directory(NODE) / "shards" / key.partition(f"/{NODE}/")[2]
        path.write_bytes(minio.read_object(other_bucket, key))
    location_path.unlink()
    cluster.start(NODE)
    assert scrub_node(cluster, NODE) == (0, 0) and get_storage_status(cluster).degraded_count == 0
    assert "archived_shard_count" not in cluster.get_status(NODE).gauges


def test_erasure_and_a_drain_delete_every_version(create_cluster, minio):
    cluster, bucket = create_cluster(allow_erasure=True, storage=STORAGE), minio.create_bucket(is_locked=True)
    names, client = cluster.list_names("storage"), minio.client
    start_nodes(cluster, names, settings := minio.create_settings(bucket))
    cluster.run_round()
    cluster.run_round()
    wait_until_archived(cluster, *names)
    root, holders = get_shard_root(cluster, 1, "member-01"), locate_shards(cluster, 1, "member-01")
    hidden, rewritten, held, wiped = (minio.list_keys(bucket, f"{root}-{index}-")[0] for index in range(4))
    payload = bytes(cluster.get_client().get_update(1, "member-01").payload)
    assert not any(payload[4000:4032] in minio.read_object(bucket, key) for key in minio.list_keys(bucket))

    cluster.wipe(holders[3])
    client.put_object(Bucket=bucket, Key=rewritten, Body=minio.read_object(bucket, rewritten))
    client.put_object_legal_hold(Bucket=bucket, Key=held, LegalHold={"Status": "ON"})
    client.delete_object(Bucket=bucket, Key=hidden)
    execute_proposal(cluster, "--erase", 1, "member-01")
    wait_until(lambda: minio.list_keys(bucket, root) == sorted([held, wiped]), interval=0.2)
    with pytest.raises(RefusedError, match="erased"):
        cluster.get_client().get_update(1, "member-01")
    wait_until(lambda: "undeletable" in list_faults(cluster, holders[2]))
    assert "prevents erasure" in find_archive_problem(cluster, holders[2])
    client.put_object_legal_hold(Bucket=bucket, Key=held, LegalHold={"Status": "OFF"})
    start_nodes(cluster, [holders[3]], settings)

    fingerprints = read_fingerprints(cluster, [2])
    set_node_states(cluster, [holders[4]], "draining")
    wait_until(lambda: not minio.list_versions(bucket, f"/{holders[4]}/0/"), interval=0.2)
    wait_until(lambda: not minio.list_versions(bucket, root), interval=0.2)
    wait_for_full_redundancy(cluster)
    wait_until(lambda: all(list_faults(cluster, name) <= {"losing"} for name in names))
    assert get_gauge(cluster, holders[4], "archived_bytes") == 0
    assert read_fingerprints(cluster, [2]) == fingerprints and replay_round(cluster, 2)


def test_erasure_deletes_an_unreadable_object_and_an_upload_that_ends_after_it(create_cluster, minio):
    cluster, bucket = create_cluster(allow_erasure=True, storage=STORAGE), minio.create_bucket()
    cluster.run_round()
    cluster.run_round()
    root, (late, unreadable, *_) = (
        get_shard_root(cluster, 1, "member-01"),
        locate_shards(cluster, 1, "member-01"),
    )
    with run_proxy(minio) as proxy:
        uploads = []

        def hold_upload(method, path, body, headers):
            if method == "PUT" and f"{root}-0-" in path:
                uploads.append(
                    (method, path, body, [item for item in headers.items() if item[0] != "Expect"])
                )
                return 504, [], b""
            return forward_request(method, path, body, headers)

        forward_request, proxy.forward_request = proxy.forward_request, hold_upload
        start_nodes(cluster, [late, unreadable], minio.create_settings(bucket, endpoint=proxy.endpoint))
        wait_until_archived(cluster, unreadable)
        wait_until(lambda: uploads)
        proxy.alter_reply = lambda method, path, reply: (500, [], b"") if reply[0] == 206 else reply
        execute_proposal(cluster, "--erase", 1, "member-01")
        wait_until(
            lambda: all(get_gauge(cluster, name, "erased_shards_total") for name in (late, unreadable))
        )
        wait_until(lambda: not minio.list_keys(bucket, root) and not list_shard_copies(cluster, root))
        assert minio.send_request(*uploads[-1])[0] == 200
        wait_until(lambda: not minio.list_keys(bucket, root), interval=0.2)


def has_shard_file(cluster, name, pattern):
    return any(path.match(pattern) for path in list_shard_files(cluster, name))


def test_parent_of_a_rollback_returns_to_the_disks_and_scrub_finds_restored_objects(create_cluster, minio):
    cluster, bucket = create_cluster(storage=STORAGE), minio.create_bucket()
    names = cluster.list_names("storage")
    start_nodes(cluster, names, minio.create_settings(bucket))
    for _ in range(3):
        cluster.run_round()
    wait_until_archived(cluster, *names)
    fingerprints, root = read_fingerprints(cluster, [1]), get_shard_root(cluster, 1, "member-01")
    backup = {key: minio.read_object(bucket, key) for key in minio.list_keys(bucket, root)}
    holders = locate_shards(cluster, 1, "member-01")
    for key in backup:
        minio.client.delete_object(Bucket=bucket, Key=key)
    # Each start lists the bucket.
    start_nodes(cluster, holders, minio.create_settings(bucket))
    wait_until(lambda: all(get_gauge(cluster, name, "damaged_shard_count") for name in holders))
    assert "has lost objects" in find_archive_problem(cluster, holders[0])
    for key, data in backup.items():
        minio.client.put_object(Bucket=bucket, Key=key, Body=data)
    assert [scrub_node(cluster, name) for name in holders] == [(0, 0)] * len(holders)
    assert read_fingerprints(cluster, [1]) == fingerprints

    execute_proposal(cluster, "--rollback", 2)
    root = get_shard_root(cluster, 2, "")
    # A node's trash may also have the spare copy of a hedged pull.
    for index, name in enumerate(locate_shards(cluster, 2)):
        wait_until(lambda name=name, pattern=f"2-{root}-{index}-*": has_shard_file(cluster, name, pattern))
    minio.delete_bucket(bucket)
    cluster.restart(*cluster.list_names("aggregator"))
    assert cluster.run_round().round_number > 3


def test_serve_all_archives_with_the_given_credentials_alone_and_shows_them_nowhere(
    create_cluster, minio, tmp_path
):
    cluster, bucket = create_cluster(start=False), minio.create_bucket()
    own_names = cluster.list_names(member="member-00")
    cluster.start(*set(cluster.list_names()) - set(own_names), wait=False)
    for name in own_names:
        shutil.copytree(cluster.get_data_directory(name), tmp_path / "data" / name.removeprefix("member-00-"))
    command = [sys.executable, "-m", "fedvault", "serve", "all", f"--home={cluster.get_home('member-00')}"]
    command += [f"--data-directory={tmp_path / 'data'}", "--log-level=debug", "--archive-after=0s"]
    with run_proxy(minio) as decoy, open(tmp_path / "log", "wb") as log:
        variables = {
            "FEDVAULT_ARCHIVE": f"s3://{bucket}",
            "FEDVAULT_ARCHIVE_ENDPOINT": minio.endpoint,
            "AWS_ACCESS_KEY_ID": ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
            "AWS_PROFILE": "missing",
            "AWS_DEFAULTS_MODE": "auto",
            **dict.fromkeys(("AWS_EC2_METADATA_SERVICE_ENDPOINT", "AWS_ENDPOINT_URL"), decoy.endpoint),
        }
        without_keys = os.environ | variables | {"AWS_ACCESS_KEY_ID": ""}
        assert "needs AWS_ACCESS_KEY_ID" in run_cli(*command[3:], env=without_keys, expected_status=2).stderr
        with subprocess.Popen(command, env=os.environ | variables, stdout=log, stderr=log) as process:
            try:
                cluster.get_client().wait_for_model(0, timeout=TIMEOUT)
                while not all(minio.list_keys(bucket, f"/member-00-storage-{index}/0/") for index in (0, 1)):
                    cluster.run_round()
                pids = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
                command_lines = [Path(f"/proc/{pid}/cmdline").read_text() for pid in pids]
                doctor = run_cli("doctor", "--home", cluster.get_home("member-00"), expected_status=None)
            finally:
                process.terminate()
        assert decoy.requests == []
    assert sum("--archive=" in text for text in command_lines) == 2
    assert "the archives of 2 own storage nodes" in doctor.stdout
    log_text = (tmp_path / "log").read_text()
    assert "archived " in log_text
    printed = [run_cli("deploy", kind, env=os.environ | variables).stdout for kind in ("systemd", "compose")]
    assert_no_credentials(log_text, doctor.stdout, *command_lines, *printed)
