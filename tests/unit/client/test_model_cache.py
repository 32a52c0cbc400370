"""A home's copy of each task's parent."""

import asyncio
import os
import stat
import threading
from types import SimpleNamespace

import pytest

from fedvault.client.downloads import model_cache
from fedvault.formats.blobs import PayloadShape
from fedvault.runtime.buffers import BufferPool
from fedvault.shards.fingerprints import compute_fingerprint

SHAPE = PayloadShape(128, 1_500_000, 4)


def create_cache(directory, task="default"):
    home = SimpleNamespace(directory=directory, name="north")
    return model_cache.ModelCache(home, task, SHAPE, BufferPool(0))


def save_model(cache, value, *, task_names=("default",), is_parent=True, trainers=("north",)):
    """Return the fingerprint of the model whose bytes all have `value`. The caller then overwrites it."""
    payload = memoryview(bytearray([value]) * SHAPE.length)
    fingerprint = compute_fingerprint(payload, SHAPE)
    model = SimpleNamespace(fingerprint=fingerprint, blob=SimpleNamespace(header=SimpleNamespace(size=SHAPE)))
    parent = SimpleNamespace(fingerprint=fingerprint if is_parent else bytes(32))
    state = SimpleNamespace(round=SimpleNamespace(parent=parent), is_finished=False)
    config = SimpleNamespace(trainers=trainers, task_names=task_names)
    cache.save_model(SimpleNamespace(state=state, config=config), model, payload)
    payload[:] = bytes(len(payload))
    return fingerprint


def write_model(directory, value, task="default", **options):
    async def save():
        return save_model(create_cache(directory, task), value, **options)

    return asyncio.run(save())


def load_model(directory, fingerprint, task="default"):
    return asyncio.run(create_cache(directory, task).load_model(fingerprint))


def list_paths(directory):
    return sorted((directory / "cache" / "models").iterdir())


def test_another_process_loads_the_model_from_a_private_file(tmp_path):
    assert load_model(tmp_path, write_model(tmp_path, 1)) == b"\1" * SHAPE.length
    (path,) = list_paths(tmp_path)
    assert [stat.S_IMODE(item.stat().st_mode) for item in (path.parent, path)] == [0o700, 0o600]


@pytest.mark.parametrize("offset", [0, 127, 128, SHAPE.length // 2, SHAPE.length - 1])
def test_changed_byte_is_a_miss(tmp_path, offset):
    fingerprint = write_model(tmp_path, 1)
    with list_paths(tmp_path)[0].open("r+b") as file:
        os.pwrite(file.fileno(), b"\2", offset)
    assert load_model(tmp_path, fingerprint) is None


def test_home_keeps_one_model_of_each_running_task(tmp_path):
    names = "default", "v1.0", "v1"
    write_model(tmp_path, 1, "finished", task_names=(*names, "finished"))
    fingerprints = {
        task: write_model(tmp_path, value, task, task_names=names) for value in (2, 3) for task in names
    }
    assert [path.name for path in list_paths(tmp_path)] == sorted(
        f"{task}.{fingerprint.hex()}" for task, fingerprint in fingerprints.items()
    )


@pytest.mark.parametrize("options", [{"is_parent": False}, {"trainers": ("south",)}], ids=str)
def test_model_from_which_the_home_does_not_train_replaces_nothing(tmp_path, options):
    fingerprint = write_model(tmp_path, 1)
    assert load_model(tmp_path, write_model(tmp_path, 2, **options)) is None
    assert load_model(tmp_path, fingerprint)


def test_only_the_writer_has_the_model_if_the_directory_is_unusable(tmp_path):
    async def save():
        return save_model(cache, 1)

    (tmp_path / "cache").touch()
    cache = create_cache(tmp_path)
    fingerprint = asyncio.run(save())
    assert load_model(tmp_path, fingerprint) is None
    assert asyncio.run(cache.load_model(fingerprint)) == b"\1" * SHAPE.length


def test_stalled_disk_delays_no_call_and_the_latest_model_is_written_last(tmp_path, monkeypatch):
    is_resumed, write_file = threading.Event(), model_cache.write_cache_file
    monkeypatch.setattr(
        model_cache, "write_cache_file", lambda *args: is_resumed.wait() and write_file(*args)
    )

    async def save_models():
        cache = create_cache(tmp_path)
        try:
            for value in (1, 2, 3):
                fingerprint = save_model(cache, value)
                for _ in range(2):
                    payload = await cache.load_model(fingerprint)
                    assert payload == bytes([value]) * SHAPE.length
                    payload[0] = 0
        finally:
            is_resumed.set()
        async with asyncio.timeout(60):
            while not create_cache(tmp_path).has_model(fingerprint):
                await asyncio.sleep(0.01)

    asyncio.run(save_models())
    assert [path.read_bytes()[0] for path in list_paths(tmp_path)] == [3]
