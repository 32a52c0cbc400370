"""The processes that do an aggregator's arithmetic. Threads would contend for the interpreter lock."""

import asyncio
import mmap
import os
import pickle
import signal
import socket
import traceback
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from itertools import count
from typing import Any, Concatenate, Generic, NoReturn, ParamSpec, TypeVar

from fedvault.errors import UnavailableError
from fedvault.runtime.host_resources import count_usable_cores

T = TypeVar("T")
R = TypeVar("R")
P = ParamSpec("P")

# More workers would not read faster, because the event loop's receiving is then the limit (journal/220).
MAX_WORKER_COUNT = 4
# The calls that one worker has at a time, so that it has work while the event loop is busy.
SLOT_COUNT = 8
# A slot exceeds the largest stripe, which is a slice of 2 MiB in 33 shards. Only pages that are written use
# memory.
SLOT_BYTES = 2**27

# In a worker: its instance of each WorkerObject.
_instances: dict[int, Any] = {}
_object_ids = count()


def _create_view(data: bytes | bytearray) -> memoryview:
    return memoryview(data)


def _write_slot(slot: mmap.mmap, value: object) -> None:
    slot.seek(0)
    pickler = pickle.Pickler(slot, pickle.HIGHEST_PROTOCOL)
    pickler.dispatch_table = {memoryview: lambda view: (_create_view, (pickle.PickleBuffer(view),))}
    pickler.dump(value)


def _serve_calls(stream: socket.socket, slots: Sequence[mmap.mmap]) -> NoReturn:
    """A worker's main function. It ends when the parent closes `stream` or dies."""
    try:
        # A worker that is woken must not preempt the event loop.
        with suppress(OSError):
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        signal.set_wakeup_fd(-1)
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(signal_number, signal.SIG_IGN)
        os.closerange(3, stream.fileno())
        os.closerange(stream.fileno() + 1, os.sysconf("SC_OPEN_MAX"))
        while message := stream.recv(1):
            slot = slots[message[0]]
            try:
                function, arguments = pickle.loads(slot)
                _write_slot(slot, (function(*arguments), None))
            except Exception as error:
                error.add_note(traceback.format_exc())
                _write_slot(slot, (None, error))
            stream.sendall(message)
    finally:
        os._exit(0)


@contextmanager
def _capture_error(future: "asyncio.Future[Any]") -> Iterator[None]:
    """Set an exception of the block on `future`. The event loop only logs that of a callback."""
    try:
        yield
    except Exception as error:
        future.set_exception(error)


class Worker:
    """A forked process that runs calls in the order of their submission.

    A call and its result are pickled into a slot of shared memory, and the socket carries the slot's index.
    """

    def __init__(self) -> None:
        self._slots = [mmap.mmap(-1, SLOT_BYTES) for _ in range(SLOT_COUNT)]
        self._stream, child_stream = socket.socketpair()
        with child_stream:
            if (pid := os.fork()) == 0:
                _serve_calls(child_stream, self._slots)
        self.pid, self._loop = pid, asyncio.get_running_loop()
        self.has_exited = asyncio.Event()
        self._queued: deque[tuple[asyncio.Future[Any], object]] = deque()
        self._running: dict[int, asyncio.Future[Any]] = {}
        self._loop.add_reader(self._stream, self._receive_results)

    def submit_call(self, function: Callable[..., R], *arguments: object) -> "asyncio.Future[R]":
        """Cancelling the result prevents the call only while it waits for a slot."""
        future: asyncio.Future[R] = self._loop.create_future()
        # The calls of one iteration of the event loop wake the worker once.
        if not self._queued:
            self._loop.call_soon(self._start_calls)
        self._queued.append((future, (function, arguments)))
        return future

    def _start_calls(self) -> None:
        indexes = bytearray()
        while self._queued and len(self._running) < SLOT_COUNT:
            future, call = self._queued.popleft()
            if not future.cancelled():
                index = next(index for index in range(SLOT_COUNT) if index not in self._running)
                with _capture_error(future):
                    _write_slot(self._slots[index], call)
                    self._running[index] = future
                    indexes.append(index)
        if indexes:
            with suppress(OSError):
                self._stream.sendall(indexes)

    def _receive_results(self) -> None:
        indexes = b""
        with suppress(ConnectionError):
            indexes = self._stream.recv(SLOT_COUNT)
        if not indexes:
            self._loop.remove_reader(self._stream)
            self.has_exited.set()
        for index in indexes:
            if not (future := self._running.pop(index)).cancelled():
                with _capture_error(future):
                    result, error = pickle.loads(self._slots[index])
                    if error:
                        future.set_exception(error)
                    else:
                        future.set_result(result)
        self._start_calls()

    def close(self) -> None:
        self._loop.remove_reader(self._stream)
        self._stream.close()
        os.kill(self.pid, signal.SIGKILL)
        os.waitpid(self.pid, 0)


def compute_worker_count(process_count: int) -> int:
    """Return the workers for each of the `process_count` aggregator processes on this host."""
    return max(1, min(MAX_WORKER_COUNT, count_usable_cores() // process_count))


@contextmanager
def start_workers(worker_count: int) -> Iterator[list[Worker]]:
    """Call before the process has other threads."""
    with ExitStack() as stack:
        yield [stack.enter_context(closing(Worker())) for _ in range(worker_count)]


async def watch_workers(workers: Sequence[Worker]) -> None:
    """Raise UnavailableError once a worker has exited, because its slices are lost."""
    while not any(worker.has_exited.is_set() for worker in workers):
        await asyncio.sleep(1)
    raise UnavailableError("a worker process of the aggregator has exited; the host may be out of memory")


def _create_instance(object_id: int, create: Callable[[], object]) -> None:
    _instances[object_id] = create()


def _call_instance(object_id: int, method: Callable[..., R], *arguments: object) -> R:
    return method(_instances[object_id], *arguments)


def _close_instance(object_id: int) -> None:
    _instances.pop(object_id).close()


class WorkerObject(Generic[T]):
    """An instance from `create` in each of `workers`. Each slice belongs to one of them."""

    def __init__(self, workers: Sequence[Worker], create: Callable[[], T]) -> None:
        self._workers, self._id = workers, next(_object_ids)
        for worker in workers:
            worker.submit_call(_create_instance, self._id, create)

    async def call_method(
        self, method: Callable[Concatenate[T, int, P], R], slice_index: int, *arguments: P.args, **_: P.kwargs
    ) -> R:
        """Return `method(instance, slice_index, *arguments)` from the worker that has the slice."""
        worker = self._workers[slice_index % len(self._workers)]
        return await worker.submit_call(_call_instance, self._id, method, slice_index, *arguments)

    def close(self) -> None:
        """Call each instance's `close`, and delete it."""
        for worker in self._workers:
            worker.submit_call(_close_instance, self._id)
