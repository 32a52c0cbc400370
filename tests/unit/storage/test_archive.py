"""The archive's settings, index and requests, for one node in the test's process."""

import asyncio
import io
import json
import random
import re
import shutil
import subprocess
import sys
from contextlib import ExitStack, closing
from dataclasses import replace
from pathlib import Path
from unittest import mock

import pytest
from msgspec import structs

from fedvault.errors import FedvaultError, InvalidInputError, UnavailableError
from fedvault.formats.blobs import MODEL_MEMBER, BlobHeader, Code, PayloadShape
from fedvault.formats.config import LossHistory
from fedvault.formats.requests import ReadShard
from fedvault.formats.round_ids import build_round_id
from fedvault.formats.state import BlobEntry, ModelReference
from fedvault.ledger.storage.node_states import replace_node_state
from fedvault.local_cluster.ports import reserve_ports
from fedvault.services.archive_faults import ArchiveFault
from fedvault.services.archive_settings import ArchiveSettings, Credentials
from fedvault.services.storage import own_state, quota
from fedvault.services.storage.archive import mover
from fedvault.services.storage.archive.index import ArchiveIndex
from fedvault.services.storage.archive.mover import Mover
from fedvault.services.storage.archive.object_store import ArchiveError, ArchiveTimeoutError, ObjectStore
from fedvault.services.storage.archive.shard_archive import open_archive
from fedvault.services.storage.assignments import Assignment, AssignmentDatabase
from fedvault.services.storage.own_state import OwnStateController
from fedvault.services.storage.reads import MAX_DISK_READS_PER_ORGANIZATION
from fedvault.shards.file_layout import compute_file_size
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import verify_table
from tests.cluster.harness import run_cli
from tests.support.encoded_blobs import encode_blob
from tests.support.http_proxy import requires_tinyproxy, run_tinyproxy
from tests.support.loop_volumes import mount_tmpfs, use_private_mounts
from tests.support.object_stores import HOST, alter_shards, flip_bit, requires_minio, run_minio, run_proxy
from tests.support.stored_shard import StoredShard

SETTINGS = ArchiveSettings("s3://bucket/a/b", "http://127.0.0.1:1", "us-east-1", 1)
OPTIONS = ["--archive=s3://bucket", f"--archive-endpoint={SETTINGS.endpoint}"]
SECRET = "the-secret"


@pytest.mark.parametrize(
    "change",
    [
        {"url": f"s3://user:{SECRET}@bucket/prefix"},
        {"url": "https://bucket/prefix"},
        {"url": "s3://bucket/a/../b"},
        {"url": "s3://bucket//a"},
        {"url": "s3://"},
        {"endpoint": f"https://user:{SECRET}@127.0.0.1"},
        {"endpoint": f"https://user:{SECRET}"},
        {"endpoint": f"https://127.0.0.1/?key={SECRET}"},
        {"endpoint": "127.0.0.1:9000"},
        {"endpoint": ""},
        {"region": "a/b"},
    ],
    ids=str,
)
def test_malformed_setting_is_refused_and_not_quoted(change):
    with pytest.raises(InvalidInputError, match="--archive") as caught:
        replace(SETTINGS, **change)
    assert SECRET not in str(caught.value)


@pytest.mark.parametrize(
    ("url", "prefix"), [("s3://bucket", ""), ("s3://bucket/", ""), ("s3://bucket/a/b/", "a/b/")]
)
def test_spellings_of_a_location_are_equal(url, prefix):
    settings = replace(SETTINGS, url=url, endpoint=f"{SETTINGS.endpoint}/")
    assert settings.location == f"s3://bucket/{prefix} at {SETTINGS.endpoint}"


@pytest.mark.parametrize(
    ("text", "problem"),
    [
        (f"export AWS_ACCESS_KEY_ID='id'\r\nAWS_SECRET_ACCESS_KEY=\"{SECRET}\"\r\n", None),
        (f"[default]\naws_access_key_id = id  # comment\naws_secret_access_key = {SECRET}\n", None),
        (f"id:{SECRET}", "needs AWS_ACCESS_KEY_ID"),
        (f"AWS_ACCESS_KEY_ID=id\nAWS_SECRET_ACCESS_KEY={SECRET}\x01", "printable ASCII"),
        (f"[a]\naws_access_key_id=id\naws_secret_access_key={SECRET}\n" * 2, "several times"),
        (None, "No such file"),
    ],
)
def test_credentials_come_only_from_the_file(tmp_path, monkeypatch, text, problem):
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "other")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "other")
    settings = replace(SETTINGS, credentials_path=tmp_path / ("keys" if text else SECRET))
    if text:
        settings.credentials_path.write_text(text)
    if problem is None:
        assert settings.load_credentials() == Credentials("id", SECRET, None)
        assert SECRET not in repr(settings.load_credentials())
        return
    with pytest.raises(InvalidInputError, match=problem) as caught:
        settings.load_credentials()
    assert SECRET not in str(caught.value)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["storage-0", "--archive-after=1d"], "is set without --archive"),
        (["storage-0", "--archive=s3://bucket"], "needs an --archive-endpoint"),
        (["storage-0", *OPTIONS, "--archive-after=-1"], "expected a duration"),
        (["storage-0", *OPTIONS, "--archive-after=30"], "expected a duration"),
        (["storage-0", *OPTIONS, "--archive-after=6M"], "expected a duration"),
        (["storage-0", *OPTIONS, "--archive-after=1y"], "needs AWS_ACCESS_KEY_ID"),
        (["storage-0", *OPTIONS], "needs AWS_ACCESS_KEY_ID"),
        (["validator", *OPTIONS], "expected the role all or storage-N"),
    ],
)
def test_serve_refuses_incomplete_options_before_it_writes(tmp_path, monkeypatch, arguments, message):
    monkeypatch.delenv("AWS_ACCESS_KEY_ID", raising=False)
    paths = "--home", tmp_path, "--data-directory", tmp_path / "data"
    assert message in run_cli("serve", *arguments, *paths, expected_status=2).stderr
    assert not list(tmp_path.iterdir())


def test_node_without_an_archive_does_not_import_the_library():
    code = "import sys, fedvault.services.storage.service; sys.exit('botocore' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code]).returncode == 0


def create_assignment(round_id, consortium_id=bytes(32), element_count=10, member="member-00"):
    header = BlobHeader(round_id, member, PayloadShape(0, element_count, 4), Code(2, 1))
    blob, table, (data, *_) = encode_blob(consortium_id, header, bytes(header.length))
    return Assignment(BlobEntry(0, bytes(32), blob, (0, 2, 4), (0,) * 3), 0, False, None), table, data


@pytest.mark.parametrize("seed", range(3))
def test_totals_and_checksum_follow_every_change_of_an_existing_database(tmp_path, seed):
    generator, path = random.Random(seed), tmp_path / "database"
    items = [create_assignment(build_round_id(task, 1))[0] for task in ("default", "a", "b")]
    size = compute_file_size(items[0].entry.blob.header)
    with closing(AssignmentDatabase(path)) as database:
        database.put_assignment(items[0])
    damage, local, objects, unassigned = {items[0].key: False}, {items[0].key}, {}, set()
    for _ in range(20):
        with closing(AssignmentDatabase(path)) as database:
            index = ArchiveIndex(database)
            for item in generator.choices(items, k=10):
                key, flag = item.key, generator.random() < 0.5
                match generator.randrange(7):
                    case 0:
                        database.put_assignment(replace(item, is_damaged=flag))
                        if damage.get(key) != flag:
                            (local.discard if flag else local.add)(key)
                        damage[key] = flag
                    case 1:
                        database.delete_assignment(item.position)
                        local.discard(key), damage.pop(key, None)
                    case 2:
                        index.put_object(key, objects.setdefault(key, 0) or size * flag)
                        objects[key] = objects[key] or size * flag
                    case 3:
                        index.delete_object(key), objects.pop(key, None)
                    case 4:
                        database.add_unassigned(key, size, None, 0), unassigned.add(key)
                    case 5:
                        database.delete_unassigned(key), unassigned.discard(key)
                    case 6:
                        index.delete_local(item.position), local.discard(key)
                stored = {key for key, object_size in objects.items() if object_size}
                counts = len(stored), len(local), len(stored & unassigned)
                assert index.get_totals() == (
                    counts[0],
                    counts[0] * size,
                    counts[1],
                    counts[1] * size,
                    counts[2] * size,
                )


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with run_minio(tmp_path_factory.mktemp("minio")) as server:
        yield server


@pytest.fixture
def proxy(minio):
    with run_proxy(minio) as server:
        yield server


class ArchivedShard(StoredShard):
    def __init__(self, directory, proxy):
        super().__init__(directory)
        node, self.bucket = self.node, proxy.minio.create_bucket(is_versioned=True)
        settings = proxy.minio.create_settings(self.bucket, 0, proxy.endpoint)
        node.archive = open_archive(settings, "node", node.files, node.database)
        node.archive.is_writable, node.quota = True, quota.DiskQuota(node.replica, node.files, node.archive)

    def add_shard(self, round_number, element_count, member="member-00"):
        node = self.node
        assignment, table, data = create_assignment(round_number, node.consortium_id, element_count, member)
        image = node.files.create_image(verify_table(node.consortium_id, assignment.entry.blob, table), 0)
        image.data[:] = data
        node.files.write(image, 0)
        node.database.put_assignment(assignment)
        return assignment, data

    def move_shards(self):
        asyncio.run(Mover(self.node, self.node.archive, asyncio.Lock()).move_shards())


@requires_minio
def test_only_ended_rounds_move_and_a_read_requests_only_its_range(tmp_path, proxy):
    stored = ArchivedShard(tmp_path, proxy)
    node, (large, data), (current, _) = stored.node, stored.add_shard(2, 5_000_000), stored.add_shard(5, 10)
    contents = node.files.get_path(large.key).read_bytes()
    stored.move_shards()
    assert node.files.list_keys() == [current.key]
    assert node.quota.get_usage()[0] == node.files.get_size(current.key)
    (key,) = proxy.minio.list_keys(stored.bucket, large.key.file_name)
    assert proxy.minio.read_object(stored.bucket, key) == contents

    size, byte_count = (
        Geometry(large.entry.blob.header).chunk_bytes,
        node.archive.get_gauges()["archive_get_bytes_total"],
    )
    assert (
        asyncio.run(node.read_shard(large.entry.blob, large.key, range(3, 4))).data
        == data[3 * size : 4 * size]
    )
    assert node.archive.get_gauges()["archive_get_bytes_total"] - byte_count < 1.1 * size < len(data) / 10
    stored.read()


@requires_minio
def test_failed_read_back_keeps_the_file_and_leaves_no_version(tmp_path, proxy):
    stored, proxy.alter_reply = ArchivedShard(tmp_path, proxy), alter_shards
    stored.move_shards()
    assert stored.path.exists() and stored.node.archive.list_faults() == {ArchiveFault.ALTERING}
    assert not proxy.minio.list_versions(stored.bucket) and not stored.node.database.count_damaged()


@requires_minio
@pytest.mark.parametrize("fraction", [0.1, 0.5, 0.9])
def test_wrong_byte_in_any_window_of_an_object_keeps_the_file(tmp_path, proxy, monkeypatch, fraction):
    stored, put_object = ArchivedShard(tmp_path, proxy), ObjectStore.put_object
    stored.move_shards()
    large = stored.add_shard(2, 5_000_000)[0]

    def put_altered_object(store, name, file):
        data = file.read()
        put_object(store, name, io.BytesIO(flip_bit(data, int(fraction * len(data)))))

    monkeypatch.setattr(ObjectStore, "put_object", put_altered_object)
    monkeypatch.setattr(mover, "READ_WINDOW_BYTES", 2**20)
    stored.move_shards()
    assert stored.node.files.list_keys() == [large.key]
    assert not proxy.minio.list_versions(stored.bucket, large.key.file_name)


@requires_minio
def test_parent_of_the_current_round_stays_on_the_disk(tmp_path, proxy):
    stored = ArchivedShard(tmp_path, proxy)
    replica, (_, parent) = (
        stored.node.replica,
        (stored.add_shard(item, 10, MODEL_MEMBER)[0] for item in (3, 4)),
    )
    current = structs.replace(replica.state.round, parent=ModelReference(4, bytes(32)))
    replica.state = structs.replace(replica.state, round=current)
    stored.move_shards()
    assert stored.node.files.list_keys() == [parent.key]


@requires_minio
def test_object_of_an_upload_without_a_reply_is_deleted_and_never_during_that_upload(tmp_path, proxy):
    """The collector skips the keys in `incoming`."""
    stored, incoming_counts = ArchivedShard(tmp_path, proxy), []
    (key,) = stored.node.files.list_keys()

    def drop_reply(method, path, reply):
        incoming_counts.append(stored.node.incoming[key])
        return 500, [], b""

    proxy.alter_reply = drop_reply
    stored.move_shards()
    assert stored.path.exists() and proxy.minio.list_versions(stored.bucket) and set(incoming_counts) == {1}
    proxy.clear_faults()
    asyncio.run(stored.node.archive.delete_object(key))
    assert not proxy.minio.list_versions(stored.bucket) and not stored.node.incoming


@requires_minio
def test_deletion_removes_every_version_and_believes_only_the_listing(proxy):
    bucket = proxy.minio.create_bucket(is_versioned=True)
    store = ObjectStore(proxy.minio.create_settings(bucket, endpoint=proxy.endpoint), "node")
    for _ in range(3):
        store.put_object("a", io.BytesIO(b"data"))
    forward_request = proxy.forward_request

    def ignore_deletions(method, *arguments):
        return (204, [], b"") if method == "DELETE" else forward_request(method, *arguments)

    with (
        mock.patch.object(proxy, "forward_request", ignore_deletions),
        pytest.raises(ArchiveError) as caught,
    ):
        store.delete_object("a")
    assert caught.value.fault == ArchiveFault.UNDELETABLE and len(proxy.minio.list_versions(bucket, "")) == 3
    store.delete_object("a")
    assert not proxy.minio.list_versions(bucket, "")


@requires_minio
@pytest.mark.parametrize("second_fault", ["error", "timeout", "outage"])
def test_shard_is_damaged_only_if_its_second_read_fails_in_a_working_bucket(tmp_path, proxy, second_fault):
    stored, read_count = ArchivedShard(tmp_path, proxy), 0
    stored.move_shards()

    def fail_read(*arguments):
        nonlocal read_count
        if (read_count := read_count + 1) == 2 and second_fault == "timeout":
            raise ArchiveTimeoutError()
        if read_count == 2 and second_fault == "outage":
            stored.node.archive.record_fault("read_probe", ArchiveError(ArchiveFault.UNREACHABLE))
        raise ArchiveError(ArchiveFault.FAILING)

    with mock.patch.object(stored.node.archive, "apply_read", fail_read), pytest.raises(FedvaultError):
        stored.read()
    assert (read_count, stored.node.database.count_damaged()) == (2, second_fault == "error")


@requires_minio
def test_corrupt_file_is_not_uploaded(tmp_path, proxy):
    stored = ArchivedShard(tmp_path, proxy)
    stored.flip_bit(5000)
    stored.move_shards()
    assert not proxy.requests and stored.node.database.count_damaged() == 1


@requires_minio
@pytest.mark.timeout(60)
def test_stalled_bucket_takes_no_thread_or_slot_of_a_local_read(tmp_path, proxy):
    stored = ArchivedShard(tmp_path, proxy)
    stored.move_shards()
    local, data = stored.add_shard(2, 10)
    peer = next(peer for peer in stored.node.genesis.config.identities.values() if peer.role == "auditor")
    proxy.delay_seconds, request_count = None, len(proxy.requests) + MAX_DISK_READS_PER_ORGANIZATION

    async def read_shard(blob):
        reply = await stored.reads.read_shard(peer, ReadShard(blob, 0, 0, 1, False))
        reply.on_sent()
        return reply.body

    async def read_both():
        tasks = [asyncio.create_task(read_shard(stored.blob)) for _ in range(64)]
        while len(proxy.requests) < request_count:
            await asyncio.sleep(0.01)
        assert await read_shard(local.entry.blob) == data and not any(task.done() for task in tasks)
        proxy.clear_faults()
        await asyncio.gather(*tasks)

    asyncio.run(read_both())


@requires_minio
def test_repair_waits_for_the_moves_once_the_disk_fills(tmp_path, proxy, monkeypatch):
    node = ArchivedShard(tmp_path, proxy).node
    monkeypatch.setattr(quota, "BACKLOG_WAIT_SECONDS", 0.1)
    monkeypatch.setattr(node.quota, "compute_usage_fraction", lambda: 0.8)

    async def wait_for_uncommitted_shards():
        task = asyncio.create_task(node.quota.check_capacity(1, "repair"))
        await asyncio.sleep(0)
        assert not task.done()
        await task

    asyncio.run(wait_for_uncommitted_shards())
    node.archive.has_backlog = True
    asyncio.run(node.quota.check_capacity(1, "update"))
    with pytest.raises(UnavailableError, match="must first move shards"):
        asyncio.run(node.quota.check_capacity(1, "repair"))


@requires_minio
def test_shards_that_pass_through_the_disk_take_only_the_repair_reserve(tmp_path, proxy, monkeypatch):
    stored = ArchivedShard(tmp_path, proxy)
    node, key, capacity_bytes = stored.node, stored.add_shard(1, 10)[0].key, 10**8
    storage = structs.replace(node.replica.config.storage, node_capacity_bytes=capacity_bytes)
    monkeypatch.setattr(node.replica, "config", structs.replace(node.replica.config, storage=storage))
    monkeypatch.setattr(quota, "BACKLOG_WAIT_SECONDS", 0.1)
    monkeypatch.setattr(node.quota, "compute_usage_fraction", lambda: 0.8)
    room_bytes = int(node.quota.get_room_gauges()["room_bytes"])
    reserve_bytes = node.quota.get_usage()[1] - room_bytes - 2 * node.quota.compute_max_file_bytes("model")

    node.database.add_unassigned(key._replace(generation=1), reserve_bytes - 100, "sender", 0)
    asyncio.run(node.quota.check_capacity(1, "repair"))
    assert node.quota.has_capacity(room_bytes - 1, "update")
    node.database.add_unassigned(key._replace(generation=2), 200, "sender", 0)
    with pytest.raises(UnavailableError, match="must first move shards"):
        asyncio.run(node.quota.check_capacity(1, "repair"))
    assert node.quota.has_capacity(room_bytes - 110, "update")
    assert not node.quota.has_capacity(room_bytes - 90, "update")
    node.archive.is_writable = False
    assert not node.quota.has_capacity(room_bytes - reserve_bytes, "update")


@requires_minio
@pytest.mark.parametrize("lists_versions", [True, False])
def test_deletion_spares_objects_whose_names_only_start_alike(proxy, lists_versions):
    bucket = proxy.minio.create_bucket()
    store = ObjectStore(proxy.minio.create_settings(bucket, endpoint=proxy.endpoint), "node")
    if not lists_versions:
        proxy.alter_reply = lambda method, path, reply: (501, [], b"") if "?versions" in path else reply
    for name in ("a", "ab"):
        store.put_object(name, io.BytesIO(b"data"))
    store.delete_object("a")
    assert [(item.name, item.size) for item in store.list_versions("")] == [("ab", 4)]


@requires_minio
@pytest.mark.parametrize("body", [b"", b"<html><body>Sign in</body></html>", b"text"])
def test_page_of_another_server_is_neither_an_empty_listing_nor_a_shard(proxy, body):
    store = ObjectStore(proxy.minio.create_settings("bucket", endpoint=proxy.endpoint), "node")
    proxy.alter_reply = lambda *_: (200, [], body)
    for request in (
        lambda: store.list_versions(""),
        lambda: store.read_range("a", 0, memoryview(bytearray(4))),
    ):
        with pytest.raises(ArchiveError, match="rejects requests"):
            request()


@requires_minio
def test_lost_node_does_not_return_during_an_outage_of_its_archive(tmp_path, proxy):
    stored = ArchivedShard(tmp_path, proxy)
    stored.move_shards()
    node, controller = stored.node, OwnStateController(stored.node)
    node.replica.config = replace_node_state(node.replica.config, 0, "lost", LossHistory("validators", 1, 0))
    assert node.replica.config.nodes[0].is_temporarily_lost
    node.is_inventory_complete.set()
    controller.submit_change = mock.AsyncMock()
    active = [item for item in node.replica.config.nodes.values() if item.state == "active"]
    with (
        mock.patch.object(own_state, "find_accepting_nodes", return_value=active),
        mock.patch.object(own_state, "sleep_until_tick"),
    ):
        node.archive.record_fault("read_probe", ArchiveError(ArchiveFault.UNREACHABLE))
        asyncio.run(controller.update_state())
        assert not controller.submit_change.called
        node.archive.clear_fault("read_probe")
        proxy.alter_reply = lambda *_: (403, [], b"")
        asyncio.run(controller.update_state())
        assert not controller.submit_change.called
        proxy.clear_faults()
        asyncio.run(controller.update_state())
        assert controller.submit_change.called


@requires_minio
def test_archive_is_not_reported_as_working_before_its_first_probe(tmp_path, proxy):
    archive = ArchivedShard(tmp_path, proxy).node.archive
    archive.is_writable = False
    assert archive.list_faults() == {ArchiveFault.UNCHECKED}
    asyncio.run(archive.probe_writes(0))
    assert not archive.list_faults()


def store_and_delete_object(settings):
    store, data, copy = ObjectStore(settings, "node"), bytes(range(256)) * 4096, bytearray(2**20)
    store.put_object("a", io.BytesIO(data))
    assert store.read_range("a", 0, memoryview(copy)) == len(data) and copy == data
    store.delete_object("a")


@requires_minio
@use_private_mounts
def test_full_disk_of_the_server_is_recognized_for_every_object_size(tmp_path):
    with mount_tmpfs(tmp_path / "data", 2**26) as disk, run_minio(tmp_path) as minio:
        store, details = ObjectStore(minio.create_settings(minio.create_bucket()), "node"), set()
        (disk / "filler").write_bytes(bytes(shutil.disk_usage(disk).free - 2**19))
        for size in (1_000_000, 6_000_000, 60_000_000):
            with pytest.raises(ArchiveError, match="archive is full") as caught:
                store.put_object("a", io.BytesIO(bytes(size)))
            details.add(caught.value.detail)
        assert {"status 400, IncompleteBody", "status 500, InternalError"} <= details


@requires_minio
def test_documented_permissions_suffice_for_a_temporary_key(minio, tmp_path):
    actions = re.findall(r"`(s3:\w+)`", (Path(__file__).parents[3] / "docs" / "archive.md").read_text())
    bucket, path = minio.create_bucket(is_versioned=True), tmp_path / "credentials"
    statement = {"Effect": "Allow", "Action": actions, "Resource": [f"arn:aws:s3:::{bucket}*"]}
    keys = minio.create_client("sts").assume_role(
        RoleArn="arn:minio:iam:::role/node",
        RoleSessionName="node",
        Policy=json.dumps({"Version": "2012-10-17", "Statement": [statement]}),
    )["Credentials"]
    path.write_text(
        f"AWS_ACCESS_KEY_ID={keys['AccessKeyId']}\nAWS_SECRET_ACCESS_KEY={keys['SecretAccessKey']}\n"
        f"AWS_SESSION_TOKEN={keys['SessionToken']}\n"
    )
    store_and_delete_object(minio.create_settings(bucket, credentials_path=path))
    assert not minio.list_versions(bucket, "")
    with pytest.raises(ArchiveError, match="refuses the credentials"):
        store_and_delete_object(minio.create_settings(minio.create_bucket(), credentials_path=path))


@requires_minio
@pytest.mark.parametrize("uses_proxy", [False, pytest.param(True, marks=requires_tinyproxy)])
def test_tls_needs_a_trusted_certificate(tmp_path, monkeypatch, uses_proxy):
    monkeypatch.delenv("AWS_CA_BUNDLE", raising=False)
    with ExitStack() as stack:
        minio = stack.enter_context(run_minio(tmp_path, uses_tls=True))
        if uses_proxy:
            proxy = stack.enter_context(run_tinyproxy(tmp_path, HOST, stack.enter_context(reserve_ports(1))))
            monkeypatch.setenv("FEDVAULT_PROXY", proxy.url)
        settings = minio.create_settings(minio.create_bucket())
        with pytest.raises(ArchiveError, match="is unreachable") as caught:
            store_and_delete_object(settings)
        assert caught.value.detail == "SSLError"
        monkeypatch.setenv("AWS_CA_BUNDLE", minio.certificate_path)
        store_and_delete_object(settings)
        assert not uses_proxy or set(proxy.list_tunnels()) == {f"{HOST}:{minio.port}"}
