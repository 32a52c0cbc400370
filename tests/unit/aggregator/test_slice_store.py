"""The slice store beyond its memory limit."""

import resource
from contextlib import closing, contextmanager

import pytest

from fedvault.local_cluster.resources import estimate_aggregator_bytes
from fedvault.services.aggregator import slice_store, spooled_payload
from tests.support.consortium import create_genesis
from tests.support.open_files import list_open_files, read_open_files

SLICE_BYTES = 2**17
SLICES = [bytes([index + 1]) * SLICE_BYTES for index in range(5)]


@pytest.fixture
def store(tmp_path, monkeypatch):
    monkeypatch.setattr(slice_store, "MAX_MEMORY_BYTES", 2 * SLICE_BYTES)
    budget = slice_store.MemoryBudget(slice_store.compute_slice_memory_limit(1))
    with closing(slice_store.SliceStore(tmp_path, budget)) as store:
        yield store


@contextmanager
def limit_file_size(byte_count):
    previous = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (byte_count, previous[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, previous)


def put_slices(store):
    for index, data in enumerate(SLICES):
        store.put(index, memoryview(data))


def test_slices_beyond_the_limit_are_on_disk_only_as_ciphertext(store, tmp_path):
    put_slices(store)
    put_slices(store)
    assert [store.get(index) for index in range(5)] == SLICES
    contents = read_open_files(tmp_path)
    assert len(contents) // SLICE_BYTES == 3 and not any(data[:8] in contents for data in SLICES)
    assert list(tmp_path.iterdir()) == []
    store.close()
    assert read_open_files(tmp_path) == b""


def test_idle_slices_leave_the_memory_first_and_survive_a_failed_write(store):
    views = [memoryview(data) for data in SLICES]
    for index in range(2):
        store.put(index, views[index])
    store.mark_idle(1)
    with pytest.raises(OSError, match="memory limit"), limit_file_size(5):
        store.put(2, views[2])
    for index in (2, 3):
        store.put(index, views[index])
    assert [store.get(index) is views[index] for index in range(4)] == [True, False, True, False]
    assert [store.get(index) for index in range(4)] == SLICES[:4]


@pytest.mark.parametrize("free_bytes", [5, SLICE_BYTES, 2 * SLICE_BYTES])
def test_failed_write_names_the_directory_and_loses_nothing(store, tmp_path, free_bytes):
    with pytest.raises(OSError, match=f"memory limit.*{tmp_path}"), limit_file_size(free_bytes):
        put_slices(store)
    put_slices(store)
    assert [store.get(index) for index in range(5)] == SLICES


def test_close_frees_the_disk_after_a_failed_first_write(store, tmp_path):
    with pytest.raises(OSError), limit_file_size(SLICE_BYTES):
        put_slices(store)
    store.close()
    assert not read_open_files(tmp_path)


@pytest.mark.parametrize("aggregator_count", [5, 10])
def test_local_cluster_counts_the_slices_beyond_the_limit_as_disk(monkeypatch, aggregator_count):
    genesis = create_genesis(10, aggregator_count=aggregator_count, slice_count=20)
    memory_bytes, disk_bytes = estimate_aggregator_bytes(genesis)
    assert disk_bytes == 0
    monkeypatch.setattr(slice_store, "MAX_MEMORY_BYTES", genesis.update_length)
    expected = (5 * 10 - aggregator_count) * genesis.update_length
    assert estimate_aggregator_bytes(genesis) == pytest.approx((memory_bytes - expected, expected))


def test_aggregators_on_one_host_divide_an_eighth_of_its_memory(monkeypatch):
    monkeypatch.setattr(slice_store, "read_memory_limit", lambda: 24 * 10**9)
    limits = [slice_store.compute_slice_memory_limit(count) for count in (1, 5)]
    assert limits == [2500 * 10**6, 600 * 10**6]


def test_rounds_of_all_tasks_share_the_memory_limit(tmp_path):
    data, budget = memoryview(bytes(range(100))), slice_store.MemoryBudget(150)
    with closing(slice_store.SliceStore(tmp_path, budget)) as second:
        with closing(slice_store.SliceStore(tmp_path, budget)) as first:
            first.put("a", data)
            second.put("b", data)
            assert first.get("a") is data and second.get("b") is not data and second.get("b") == data
        second.put("c", data)
        assert second.get("c") is data


def test_closed_store_takes_nothing_from_the_budget(tmp_path):
    """A cancelled read can decode one more slice after its round has ended."""
    budget = slice_store.MemoryBudget(SLICE_BYTES)
    closed_store = slice_store.SliceStore(tmp_path, budget)
    closed_store.close()
    closed_store.put(0, memoryview(SLICES[0]))
    assert budget.has_room(SLICE_BYTES)


def test_changed_slice_keeps_its_offset_and_its_earlier_version_is_refused(tmp_path):
    with closing(slice_store.SliceStore(tmp_path, slice_store.MemoryBudget(0))) as store:
        put_slices(store)
        earlier, data = read_open_files(tmp_path), store.get(1)
        data[:] = SLICES[4]
        store.write_back(1, data)
        assert [store.get(index) for index in range(3)] == [SLICES[0], SLICES[4], SLICES[2]]
        assert len(read_open_files(tmp_path)) == len(earlier)
        list_open_files(tmp_path)[0].write_bytes(earlier)
        with pytest.raises(slice_store.LostSliceError):
            store.get(1)


def test_spooled_payload_returns_any_range_from_a_bounded_memory(tmp_path, monkeypatch):
    monkeypatch.setattr(spooled_payload, "MAX_MEMORY_BYTES", SLICE_BYTES)
    payload, expected = spooled_payload.SpooledPayload(tmp_path), b"".join(SLICES) + b"end"
    for part in (*SLICES, b"", b"end"):
        payload.append_part(part)
    assert len(payload) == len(expected) and len(read_open_files(tmp_path)) // SLICE_BYTES == 4
    for offsets in (slice(None), slice(5, 5), slice(SLICE_BYTES - 1, 3 * SLICE_BYTES + 1), slice(-4, 10**9)):
        assert payload[offsets] == expected[offsets]
    del payload
    assert not read_open_files(tmp_path)


def test_limit_of_a_round_applies_below_the_budget(tmp_path):
    budget = slice_store.MemoryBudget(10 * SLICE_BYTES)
    with closing(slice_store.SliceStore(tmp_path, budget, 2 * SLICE_BYTES)) as store:
        put_slices(store)
        assert len(read_open_files(tmp_path)) // SLICE_BYTES == 3
