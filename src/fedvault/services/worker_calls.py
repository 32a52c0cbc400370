"""The messages between a server and a worker process, and the worker's event loop that answers them."""

import asyncio
import gc
import io
import os
import pickle
import signal
import socket
import struct
import traceback
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any, NoReturn

from fedvault.runtime.loop import create_event_loop

# A call's id, and the length of its pickled message. An empty message cancels the call.
_HEADER = struct.Struct("!QQ")
_RECEIVE_BYTES = 2**20


def _create_view(data: bytes | bytearray) -> memoryview:
    return memoryview(data)


def encode_message(call_id: int, value: object) -> memoryview:
    stream = io.BytesIO()
    stream.seek(_HEADER.size)
    pickler = pickle.Pickler(stream, pickle.HIGHEST_PROTOCOL)
    pickler.dispatch_table = {memoryview: lambda view: (_create_view, (pickle.PickleBuffer(view),))}
    pickler.dump(value)
    message = stream.getbuffer()
    _HEADER.pack_into(message, 0, call_id, len(message) - _HEADER.size)
    return message


def encode_cancellation(call_id: int) -> bytes:
    return _HEADER.pack(call_id, 0)


def receive_messages(
    stream: socket.socket, on_message: Callable[[int, memoryview], None], on_close: Callable[[], None]
) -> None:
    """Let the running loop pass on each message of `stream`. Its view is valid only during the callback."""
    loop, buffer = asyncio.get_running_loop(), bytearray()

    def receive_bytes() -> None:
        data = b""
        with suppress(ConnectionError):
            data = stream.recv(_RECEIVE_BYTES)
        if not data:
            loop.remove_reader(stream)
            on_close()
        buffer.extend(data)
        while len(buffer) >= _HEADER.size:
            call_id, length = _HEADER.unpack_from(buffer)
            if len(buffer) < (end := _HEADER.size + length):
                break
            with memoryview(buffer)[_HEADER.size : end] as message:
                on_message(call_id, message)
            del buffer[:end]

    loop.add_reader(stream, receive_bytes)


class _CallServer:
    """A worker's side of the calls. A function runs at once, and a coroutine that it returns as a task.

    Replies are written with blocking calls, so a computed slice leaves while the next one is computed. The
    aggregator never blocks on a worker, so that cannot deadlock.
    """

    def __init__(self, replies: socket.socket, state: object) -> None:
        self._replies, self._state = replies, state
        self._tasks: dict[int, asyncio.Task[Any]] = {}

    def _send_reply(self, call_id: int, get_result: Callable[[], object]) -> None:
        try:
            if asyncio.iscoroutine(result := get_result()):
                task = self._tasks[call_id] = asyncio.create_task(result)
                task.add_done_callback(partial(self._finish_task, call_id))
                return
            message = encode_message(call_id, (result, None))
        except Exception as error:
            error.add_note(traceback.format_exc())
            message = encode_message(call_id, (None, error))
        with suppress(ConnectionError):
            self._replies.sendall(message)

    def _finish_task(self, call_id: int, task: "asyncio.Task[Any]") -> None:
        del self._tasks[call_id]
        if not task.cancelled():
            self._send_reply(call_id, task.result)

    def _run_call(self, message: memoryview) -> object:
        function, arguments = pickle.loads(message)
        return function(self._state, *arguments)

    def handle_message(self, call_id: int, message: memoryview) -> None:
        if message:
            self._send_reply(call_id, partial(self._run_call, message))
        elif task := self._tasks.get(call_id):
            task.cancel()


async def _serve_until_closed(
    calls: socket.socket, replies: socket.socket, create_state: Callable[[], object]
) -> None:
    is_closed = asyncio.Event()
    receive_messages(calls, _CallServer(replies, create_state()).handle_message, is_closed.set)
    await is_closed.wait()


def serve_calls(calls: socket.socket, replies: socket.socket, create_state: Callable[[], object]) -> NoReturn:
    """A forked worker's main function. It ends when the parent closes `calls` or dies."""
    try:
        # A worker that is woken must not preempt the aggregator's event loop.
        with suppress(OSError):
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        signal.set_wakeup_fd(-1)
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(signal_number, signal.SIG_IGN)
        # No inherited object may be collected, because it would close a descriptor that has been reused.
        gc.freeze()
        # Some interpreters' `os.closerange` makes one system call for each of up to 2**30 numbers.
        for descriptor in map(int, os.listdir("/proc/self/fd")):
            if descriptor > 2 and descriptor not in (calls.fileno(), replies.fileno()):
                with suppress(OSError):
                    os.close(descriptor)
        create_event_loop().run_until_complete(_serve_until_closed(calls, replies, create_state))
    except Exception:
        traceback.print_exc()
    finally:
        os._exit(0)
