"""Objects that each live in a process of their own, and calls of their methods."""

import multiprocessing
from collections.abc import Callable, Iterable
from contextlib import ExitStack, suppress
from multiprocessing.connection import Connection, wait
from typing import Any

from fedvault.errors import FedvaultError, UnavailableError
from fedvault.runtime.worker_processes import initialize_worker


def _serve_calls(connection: Connection, create: Callable[[], object]) -> None:
    """Answer each (method name, arguments) with its result, or with the error that ends this process."""
    initialize_worker()
    with suppress(EOFError, ConnectionError):
        try:
            target, result = create(), None
            while True:
                connection.send(result)
                method_name, arguments = connection.recv()
                result = getattr(target, method_name)(*arguments)
        except FedvaultError as error:
            connection.send(error)


class WorkerGroup:
    """Worker processes that are called together, and killed when `stack` ends."""

    def __init__(self, stack: ExitStack) -> None:
        self._stack = stack
        self._connections: list[Connection] = []
        self.pids: list[int] = []

    def start_worker(self, create: Callable[[], object]) -> None:
        """Run `create` in a new process. Its first result is None, once the object exists."""
        context = multiprocessing.get_context("spawn")
        own_end, worker_end = context.Pipe()
        process = context.Process(target=_serve_calls, args=(worker_end, create))
        with worker_end:
            process.start()
        self._stack.callback(process.join)
        self._stack.callback(process.kill)
        self._connections.append(own_end)
        self.pids.append(process.pid or 0)

    def receive_results(self) -> list[Any]:
        """Return each worker's result. Raise the first error at once: the others may wait for that worker."""
        results: dict[Connection, Any] = {}
        while pending := [item for item in self._connections if item not in results]:
            connection = wait(pending)[0]
            assert isinstance(connection, Connection)
            try:
                result = results[connection] = connection.recv()
            except (EOFError, ConnectionError):
                raise UnavailableError("a client's process ended; the machine may be out of memory") from None
            if isinstance(result, FedvaultError):
                raise result
        return [results[connection] for connection in self._connections]

    def has_result(self, worker_index: int) -> bool:
        return self._connections[worker_index].poll()

    def send_calls(self, method_name: str, arguments: Iterable[tuple[object, ...]]) -> None:
        """Start one call in each worker, with its own item of `arguments`."""
        for connection, values in zip(self._connections, arguments, strict=True):
            # receive_results reports a worker that has ended.
            with suppress(ConnectionError):
                connection.send((method_name, values))

    def call_all(self, method_name: str, *arguments: object) -> list[Any]:
        self.send_calls(method_name, [arguments] * len(self.pids))
        return self.receive_results()
