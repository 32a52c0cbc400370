"""The event loop of every process, and the fail-stop response to a DurabilityError."""

import asyncio
import logging
import os
from collections.abc import Callable, Coroutine
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from typing import Any, NoReturn, TypeVar

import uvloop

from fedvault.errors import DurabilityError
from fedvault.runtime.host_resources import disable_core_dumps, raise_descriptor_limit

T = TypeVar("T")

DURABILITY_EXIT_STATUS = os.EX_IOERR

logger = logging.getLogger(__name__)


class FallbackExecutor(ThreadPoolExecutor):
    """Runs a function on the calling thread after the main thread's end, which shuts every pool down."""

    def submit(self, function: Callable[..., T], /, *arguments: Any, **options: Any) -> Future[T]:
        try:
            return super().submit(function, *arguments, **options)
        except RuntimeError as error:
            if not str(error).startswith("cannot schedule new futures"):
                raise
        future = Future[T]()
        try:
            future.set_result(function(*arguments, **options))
        except Exception as error:
            future.set_exception(error)
        return future


def stop_process(error: DurabilityError) -> NoReturn:
    """Exit at once. Cleanup code must not run: it could send a vote or receipt for the failed write."""
    logger.critical("stopping because a write to disk failed: %s", error, exc_info=error)
    for handler in logging.getLogger().handlers:
        with suppress(OSError, ValueError):
            handler.flush()
    os._exit(DURABILITY_EXIT_STATUS)


def _handle_loop_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    if isinstance(error := context.get("exception"), DurabilityError):
        stop_process(error)
    loop.default_exception_handler(context)


def _open_standard_descriptors() -> None:
    """libuv aborts the process when it closes a descriptor below 3, which it gets if one of them is free."""
    while (descriptor := os.open(os.devnull, os.O_RDWR)) < 3:
        os.set_inheritable(descriptor, True)
    os.close(descriptor)


def create_event_loop() -> asyncio.AbstractEventLoop:
    """Return a new event loop on which an uncaught DurabilityError stops the process."""
    _open_standard_descriptors()
    loop = uvloop.new_event_loop()
    loop.set_exception_handler(_handle_loop_exception)
    return loop


def run_event_loop(coroutine: Coroutine[Any, Any, T]) -> T:
    """Run the main `coroutine` of one of fedvault's own processes, on a loop from `create_event_loop`."""
    disable_core_dumps()
    raise_descriptor_limit()
    with asyncio.Runner(loop_factory=create_event_loop) as runner:
        return runner.run(coroutine)
