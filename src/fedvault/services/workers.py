"""The worker processes of an aggregator or inspector. Threads would contend for the interpreter lock."""

import asyncio
import logging
import os
import pickle
import signal
import socket
from collections import OrderedDict
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial
from itertools import count
from pathlib import Path
from typing import Any

from fedvault.errors import UnavailableError
from fedvault.runtime.host_resources import count_usable_cores
from fedvault.runtime.tasks import gather_all, sleep_until_tick
from fedvault.services.worker_calls import (
    encode_cancellation,
    encode_message,
    receive_messages,
    serve_calls,
)

# A round uses only as many workers as its slices are worth (journal/610).
MAX_WORKER_COUNT = 8
# A worker's event loop answers within milliseconds. While it has stalled for HUNG_SECONDS, the aggregator is
# not ready. After EXIT_SECONDS it exits, so that its supervisor restarts it.
HUNG_SECONDS, EXIT_SECONDS = 45.0, 300.0
WATCH_INTERVAL_SECONDS = 1.0
# The socket's buffer, which the kernel may cap, holds a computed slice.
SEND_BUFFER_BYTES = 2**22

logger = logging.getLogger(__name__)


def read_process_activity(pid: int) -> tuple[bool, float]:
    """Return whether the process is runnable, and the CPU seconds that it has used."""
    # The fields after the command's name start with the state, and have utime and stime at 11 and 12.
    fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
    return fields[0] == b"R", (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def _answer_ping(state: object) -> None:
    pass


class Worker:
    """A forked process with an event loop, which starts calls in the order of their submission.

    The process calls `create_state` once, and passes the result to each function as its first argument.
    """

    def __init__(self, create_state: Callable[[], object]) -> None:
        (self._calls, calls), (self._replies, replies) = socket.socketpair(), socket.socketpair()
        with calls, replies:
            for stream in (self._calls, replies):
                stream.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SEND_BUFFER_BYTES)
            if (pid := os.fork()) == 0:
                serve_calls(calls, replies, create_state)
        self.pid, self._loop = pid, asyncio.get_running_loop()
        self.has_exited = asyncio.Event()
        self.stalled_seconds = self._cpu_seconds = 0.0
        self._call_ids, self._unsent, self._is_write_due = count(), bytearray(), False
        self._queued: OrderedDict[int, object] = OrderedDict()
        self._futures: dict[int, asyncio.Future[Any]] = {}
        self._ping: asyncio.Future[None] | None = None
        self._calls.setblocking(False)
        receive_messages(self._replies, self._handle_reply, self.has_exited.set)

    def submit_call(self, function: Callable[..., object], *arguments: object) -> "asyncio.Future[Any]":
        """Cancelling the result drops a call that is not sent yet, and cancels a coroutine."""
        call_id, future = next(self._call_ids), self._loop.create_future()
        self._queued[call_id], self._futures[call_id] = (function, arguments), future
        future.add_done_callback(partial(self._end_call, call_id))
        self._request_write()
        return future

    def _end_call(self, call_id: int, future: "asyncio.Future[Any]") -> None:
        del self._futures[call_id]
        if self._queued.pop(call_id, None) is None and future.cancelled():
            self._unsent += encode_cancellation(call_id)
            self._request_write()

    def _request_write(self) -> None:
        """The calls of one iteration of the event loop wake the worker once."""
        if not self._is_write_due:
            self._is_write_due = True
            self._loop.call_soon(self._write_calls)

    def _write_calls(self) -> None:
        if self._calls.fileno() < 0:
            return
        while self._queued and len(self._unsent) < SEND_BUFFER_BYTES:
            call_id, call = self._queued.popitem(last=False)
            if not (future := self._futures[call_id]).done():
                try:
                    self._unsent += encode_message(call_id, call)
                except Exception as error:
                    future.set_exception(error)
        try:
            with suppress(BlockingIOError):
                del self._unsent[: self._calls.send(self._unsent)]
        except OSError:
            # The worker has exited, which ends the server.
            self._unsent.clear()
        self._is_write_due = bool(self._unsent or self._queued)
        if self._is_write_due:
            self._loop.add_writer(self._calls, self._write_calls)
        else:
            self._loop.remove_writer(self._calls)

    def _handle_reply(self, call_id: int, message: memoryview) -> None:
        self.stalled_seconds = 0.0
        if (future := self._futures.get(call_id)) is None or future.done():
            return
        try:
            result, error = pickle.loads(message)
        except Exception as loading_error:
            result, error = None, loading_error.with_traceback(None)
        if error:
            future.set_exception(error)
        else:
            future.set_result(result)

    @property
    def is_hung(self) -> bool:
        return self.stalled_seconds >= HUNG_SECONDS

    def measure_stall(self, interval_seconds: float) -> None:
        """Count the time without a reply that the worker has computed or been blocked, but no wait for a CPU.

        A read may wait long for its holders, so a worker with calls in progress is also pinged.
        """
        if not self._futures:
            return
        previous_cpu_seconds = self._cpu_seconds
        is_runnable, self._cpu_seconds = read_process_activity(self.pid)
        if self._ping and not self._ping.done():
            used_seconds = self._cpu_seconds - previous_cpu_seconds
            self.stalled_seconds += used_seconds if used_seconds or is_runnable else interval_seconds
        elif self._futures:
            self._ping = self.submit_call(_answer_ping)

    def close(self) -> None:
        self._loop.remove_reader(self._replies)
        self._loop.remove_writer(self._calls)
        self._replies.close()
        self._calls.close()
        os.kill(self.pid, signal.SIGKILL)
        os.waitpid(self.pid, 0)


def compute_worker_count(process_count: int) -> int:
    """Return the workers for each of the `process_count` aggregator processes on this host."""
    return max(1, min(MAX_WORKER_COUNT, count_usable_cores() // process_count))


@contextmanager
def start_workers(worker_count: int, create_state: Callable[[int], object]) -> Iterator[list[Worker]]:
    """Call before the process has other threads. `create_state` gets the worker's index."""
    with ExitStack() as stack:
        yield [
            stack.enter_context(closing(Worker(partial(create_state, index))))
            for index in range(worker_count)
        ]


async def _watch_worker(worker: Worker) -> None:
    was_hung = False
    while not worker.has_exited.is_set():
        # A process without free descriptors cannot measure, and must not end for that.
        with suppress(OSError):
            worker.measure_stall(WATCH_INTERVAL_SECONDS)
        if worker.stalled_seconds >= EXIT_SECONDS:
            raise UnavailableError(f"a worker process has hung for {EXIT_SECONDS:g} s")
        if worker.is_hung and not was_hung:
            logger.warning("the worker process with pid=%s has hung for %g s", worker.pid, HUNG_SECONDS)
        was_hung = worker.is_hung
        await sleep_until_tick(WATCH_INTERVAL_SECONDS)
    raise UnavailableError("a worker process has exited; the host may be out of memory")


async def watch_workers(workers: Sequence[Worker]) -> None:
    """Raise UnavailableError once a worker has exited or stays hung, because its slices are lost."""
    await gather_all(map(_watch_worker, workers))
