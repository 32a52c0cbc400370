import errno
import fcntl
import gc
import os
import random
import stat

import pytest
from blake3 import blake3

from fedvault.errors import DurabilityError, UnavailableError
from fedvault.formats.blobs import BlobHeader, Code
from fedvault.runtime.buffers import MIN_COLLECTION_BYTES, BufferPool
from fedvault.services.storage.shard_files import DamagedShardError, ShardFiles, ShardKey, UnusableShardError
from fedvault.shards.errors import ShardHashError
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import verify_table
from tests.support.encoded_blobs import encode_blob

CONSORTIUM_ID = bytes(range(32))
HEADER = BlobHeader(300, "member-03", 20_000, Code(2, 1, 4096))
GEOMETRY = Geometry(HEADER)
BLOB, TABLE, SHARDS = encode_blob(CONSORTIUM_ID, HEADER, bytes(HEADER.length))
KEY = ShardKey.from_blob(BLOB, 1, 0)


@pytest.fixture
def files(tmp_path):
    return ShardFiles(tmp_path, CONSORTIUM_ID, BufferPool(0))


def write_shard(files, data=SHARDS[1], table=TABLE):
    image = files.create_image(verify_table(CONSORTIUM_ID, BLOB, table), 1)
    image.data[:] = data
    files.write(image, 0)


def list_files(files):
    return [path for path in files.directory.rglob("*") if path.is_file()]


def raise_error(error_number):
    raise OSError(error_number, os.strerror(error_number))


def test_file_format_known_answer(files):
    write_shard(files)
    (path,) = list_files(files)
    assert path == files.directory / "1" / f"300-{BLOB.shard_root.hex()}-1-0.shard"
    assert path.read_bytes()[:12] == b"FVSHARD\0\1\0\0\0"
    assert (
        blake3(path.read_bytes()).hexdigest()
        == "a7e4e5f7a1f671abc336d6141486a66690c74563b1e5d514973cf0fec59f2302"
    )
    assert files.read_metadata(KEY) == (CONSORTIUM_ID, BLOB)


def test_every_stripe_range_reads_back(files):
    write_shard(files)
    size = GEOMETRY.chunk_bytes
    for start in range(GEOMETRY.stripe_count + 1):
        for stop in range(start, GEOMETRY.stripe_count + 1):
            shard = files.read(BLOB, KEY, range(start, stop))
            assert (shard.table.hashes, shard.data) == (TABLE, SHARDS[1][start * size : stop * size])


def test_any_changed_byte_or_length_is_damage(files):
    write_shard(files)
    path, generator = files.get_path(KEY), random.Random(1)
    intact = path.read_bytes()
    offsets = [*range(120), *generator.sample(range(len(intact)), 200), len(intact) - 1]
    variants = [intact[:offset] + bytes([intact[offset] ^ 1]) + intact[offset + 1 :] for offset in offsets]
    for contents in (*variants, b"", intact[:-1], intact[:-4096], intact + b"\0", intact + bytes(4096)):
        path.write_bytes(contents)
        with pytest.raises(DamagedShardError):
            files.read(BLOB, KEY, GEOMETRY.stripes)


def test_wrong_bytes_or_table_are_not_stored(files):
    with pytest.raises(ShardHashError):
        write_shard(files, SHARDS[0])
    with pytest.raises(ShardHashError):
        write_shard(files, table=TABLE[::-1])
    assert list_files(files) == []


def test_file_is_synced_before_its_rename_and_the_directory_after(files, monkeypatch):
    events, fsync = [], os.fsync

    def record_fsync(descriptor):
        name = os.path.basename(os.readlink(f"/proc/self/fd/{descriptor}"))
        events.append((name if stat.S_ISDIR(os.fstat(descriptor).st_mode) else "file", files.get_size(KEY)))
        fsync(descriptor)

    # A killed process may have created the directory without syncing its parent.
    files.get_path(KEY).parent.mkdir()
    monkeypatch.setattr(os, "fsync", record_fsync)
    write_shard(files)
    assert events == [("shards", None), ("file", None), ("1", 16384)]


@pytest.mark.parametrize("function_name", ["mkdir", "write", "replace"])
def test_full_disk_gives_no_capacity_and_no_partial_file(files, monkeypatch, function_name):
    with monkeypatch.context() as patch:
        patch.setattr(os, function_name, lambda *arguments: raise_error(errno.ENOSPC))
        with pytest.raises(UnavailableError) as caught:
            write_shard(files)
    assert (caught.value.code, list_files(files)) == ("no_capacity", [])
    write_shard(files)
    assert files.read(BLOB, KEY, GEOMETRY.stripes).data == SHARDS[1]


def test_failed_rewrite_keeps_the_stored_shard(files, monkeypatch):
    write_shard(files)
    monkeypatch.setattr(os, "write", lambda *arguments: raise_error(errno.ENOSPC))
    with pytest.raises(UnavailableError):
        write_shard(files)
    assert files.read(BLOB, KEY, GEOMETRY.stripes).data == SHARDS[1]


@pytest.mark.parametrize("failing_call", [0, 1])
def test_failed_fsync_is_fatal(files, monkeypatch, failing_call):
    write_shard(files)
    calls = iter(range(9))
    monkeypatch.setattr(
        os, "fsync", lambda descriptor: next(calls) == failing_call and raise_error(errno.EIO)
    )
    with pytest.raises(DurabilityError):
        write_shard(files)


@pytest.mark.parametrize("failing_function", ["open", "transfer"])
def test_filesystem_without_direct_io_works(files, monkeypatch, failing_function):
    def refuse_direct(function, get_flags):
        return lambda *arguments: (
            raise_error(errno.EINVAL) if get_flags(*arguments) & os.O_DIRECT else function(*arguments)
        )

    if failing_function == "open":
        monkeypatch.setattr(os, "open", refuse_direct(os.open, lambda path, flags, *rest: flags))
    else:
        for name in ("write", "preadv"):
            function = refuse_direct(getattr(os, name), lambda file, *rest: fcntl.fcntl(file, fcntl.F_GETFL))
            monkeypatch.setattr(os, name, function)
    write_shard(files)
    restarted = ShardFiles(files.directory.parent, CONSORTIUM_ID, BufferPool(0))
    assert restarted.read(BLOB, KEY, GEOMETRY.stripes).data == SHARDS[1]
    assert len(list_files(files)) == 1


def test_exhausted_descriptors_are_not_damage(files, monkeypatch):
    write_shard(files)
    monkeypatch.setattr(os, "open", lambda *arguments: raise_error(errno.EMFILE))
    with pytest.raises(UnavailableError) as caught:
        files.read(BLOB, KEY, GEOMETRY.stripes)
    assert not isinstance(caught.value, DamagedShardError)


def test_listing_removes_only_abandoned_temporary_files(files):
    write_shard(files)
    for name in ("a.0123.tmp", "notes.txt", f"1-{'0' * 64}-0-0.shard"):
        (files.directory / "1" / name).touch()
    assert files.list_bucket(1) == {KEY: 16384}
    assert len(list_files(files)) == 3


def test_trash_keeps_a_file_until_it_is_old(files):
    write_shard(files)
    os.utime(files.get_path(KEY), (0, 0))
    assert (files.move_to_trash(KEY), files.move_to_trash(KEY), files.get_size(KEY)) == (16384, 0, None)
    assert (files.purge_trash(60), files.purge_trash(0)) == (16384, 0)


def test_buffer_is_reused_only_after_its_last_view_is_gone():
    pool = BufferPool(2**23)
    buffer = pool.allocate(2**21)
    buffer[5] = 7
    view = buffer[5:6]
    del buffer
    gc.collect()
    other = pool.allocate(2**21)
    assert other[5] == 0
    del view
    assert pool.allocate(2**21)[5] == 7


def test_buffers_that_only_cycles_reference_are_reclaimed():
    pool, buffer_bytes = BufferPool(0), MIN_COLLECTION_BYTES // 4
    gc.disable()
    try:
        for _ in range(20):
            cycle = [pool.allocate(buffer_bytes)]
            cycle.append(cycle)
            del cycle
            assert 0 < pool.used_bytes <= MIN_COLLECTION_BYTES
    finally:
        gc.enable()


def test_check_repeats_a_failed_write_with_its_size_until_it_succeeds(files, monkeypatch):
    write = os.write

    def write_small_file(descriptor, data):
        return write(descriptor, data) if len(data) <= 4096 else raise_error(errno.EFBIG)

    monkeypatch.setattr(os, "write", write_small_file)
    files.check_writes(300)
    with pytest.raises(UnavailableError):
        write_shard(files)
    with pytest.raises(UnavailableError, match="cannot write a shard file: File too large"):
        files.check_writes(300)
    for function in (write, write_small_file):
        monkeypatch.setattr(os, "write", function)
        files.check_writes(300)
    assert list_files(files) == []


@pytest.mark.parametrize(
    ("error_number", "expected"),
    [
        (errno.EIO, DamagedShardError),
        (errno.EACCES, UnusableShardError),
        (errno.ESTALE, UnusableShardError),
        (errno.EMFILE, UnavailableError),
    ],
)
def test_every_read_error_needs_a_repair_unless_the_process_caused_it(
    files, monkeypatch, error_number, expected
):
    with monkeypatch.context() as patch, pytest.raises(UnavailableError) as caught:
        patch.setattr(os, "open", lambda *arguments: raise_error(error_number))
        files.read(BLOB, KEY, GEOMETRY.stripes)
    assert caught.type is expected


def test_bucket_that_cannot_be_listed_counts_as_empty(files):
    files.get_path(KEY).parent.touch()
    assert files.list_bucket(KEY.bucket) == {}


def test_file_that_cannot_leave_the_trash_stays_there(files, monkeypatch):
    write_shard(files)
    files.move_to_trash(KEY)
    with monkeypatch.context() as patch:
        patch.setattr(os, "rename", lambda *arguments: raise_error(errno.EROFS))
        files.restore_trash()
    assert list_files(files) == []
    files.restore_trash()
    assert list_files(files) == [files.get_path(KEY)]
