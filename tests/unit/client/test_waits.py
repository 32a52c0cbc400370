"""A call that waits says why, and asyncio can cancel it. The cluster is never started."""

import asyncio
import logging
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from fedvault import Client, InvalidInputError
from fedvault.client import stage_log
from fedvault.remote import head_cache
from tests.cluster.harness import TIMEOUT, wait_until


@pytest.fixture(scope="module")
def home(create_module_cluster):
    return create_module_cluster(start=False).get_home("member-00")


def test_cancelled_call_ends_its_thread_and_keeps_the_client_usable(home):
    is_waiting = threading.Event()

    async def cancel_wait(client):
        task = asyncio.create_task(client.call_async(client.wait_for_model, 5))
        assert await asyncio.to_thread(is_waiting.wait, TIMEOUT)
        task.cancel()
        with pytest.raises(asyncio.CancelledError):
            await task
        with pytest.raises(InvalidInputError, match="round_number=-1"):
            await client.call_async(client.get_model, round_number=-1)
        assert await client.call_async(client.run, asyncio.sleep(0, "result")) == "result"

    with ThreadPoolExecutor() as executor, Client(home, lambda _: is_waiting.set()) as client:
        # asyncio.run joins the threads of its own executor.
        executor.submit(asyncio.run, cancel_wait(client)).result(TIMEOUT)


def test_close_waits_for_the_write_of_the_cached_head(home, monkeypatch):
    is_joined, written_paths, path = threading.Event(), [], home / "cache" / "head"

    def write_once_joined(path, data):
        is_joined.wait(TIMEOUT)
        written_paths.append(path)

    def join_thread(thread, *arguments, join=threading.Thread.join):
        """The write can end only once `close` joins a thread other than that of the event loop."""
        if thread.name != "fedvault-client":
            is_joined.set()
        join(thread, *arguments)

    async def store_head():
        proof = SimpleNamespace(anchor=SimpleNamespace(epochs=()))
        head_cache.HeadCache(path, bytes(32), client.session.pool.signing_key).store_head(proof, [])

    monkeypatch.setattr(head_cache, "encode", lambda value: b"")
    monkeypatch.setattr(head_cache, "write_file", write_once_joined)
    monkeypatch.setattr(threading.Thread, "join", join_thread)
    with Client(home) as client:
        client.run(store_head())
    assert written_paths == [path]


def test_slow_stage_is_logged_and_later_repeated_as_a_warning(home, caplog, monkeypatch):
    monkeypatch.setattr(stage_log, "LOG_INTERVAL_SECONDS", 0.001)
    caplog.set_level(logging.INFO, "fedvault.client")

    async def wait_for_warning(client):
        task = asyncio.create_task(client.call_async(client.get_round))
        await asyncio.to_thread(wait_until, lambda: len(caplog.records) >= 2)
        task.cancel()

    with Client(home) as client:
        asyncio.run(wait_for_warning(client))
    assert [(item.levelname, item.getMessage().split(": ")[-1]) for item in caplog.records[:2]] == [
        (level, "waiting for a quorum of 3 of 4 validators") for level in ("INFO", "WARNING")
    ]


def test_command_without_a_terminal_prints_its_slow_stage(home):
    command = [sys.executable, "-m", "fedvault", "round", "show", "--home", home, "--timeout", str(TIMEOUT)]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        line = process.stderr.readline()
        process.kill()
    assert line == "waiting for a quorum of 3 of 4 validators\n"
