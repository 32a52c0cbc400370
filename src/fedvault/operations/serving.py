"""The life of one server process: its data directory lock, its service and its shutdown."""

import asyncio
import fcntl
import importlib
import logging
import os
import re
import signal
import time
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, TypeAlias

from fedvault.disk.files import create_directory
from fedvault.errors import DurabilityError, InvalidInputError
from fedvault.network.loop import run_event_loop, stop_process
from fedvault.services.runtime import ServiceOptions

Service: TypeAlias = Callable[[ServiceOptions], Coroutine[Any, Any, None]]

SERVICE_FUNCTIONS = {
    "validator": "run_validator",
    "storage": "run_storage_node",
    "aggregator": "run_aggregator",
}
# A killed predecessor holds the lock until the kernel has ended all of its threads.
LOCK_TIMEOUT_SECONDS = 3.0

logger = logging.getLogger(__name__)


def get_role(key_name: str) -> str:
    """Return the role of the process whose key is `key_name`."""
    if not re.fullmatch(r"validator|aggregator|storage-[0-9]+", key_name):
        raise InvalidInputError(f"the role is {key_name!r}, expected validator, aggregator or storage-N")
    return key_name.partition("-")[0]


def import_service(role: str) -> Service:
    module = importlib.import_module(f"fedvault.services.{role}.service")
    service: Service = getattr(module, SERVICE_FUNCTIONS[role])
    return service


@contextmanager
def lock_data_directory(directory: Path) -> Iterator[None]:
    """The lock is on the directory itself, so deleting its files does not admit a second process."""
    create_directory(directory, 0o700)
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        deadline = time.monotonic() + LOCK_TIMEOUT_SECONDS
        while True:
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                if time.monotonic() > deadline:
                    raise InvalidInputError(f"another process uses the data directory {directory}") from None
                time.sleep(0.05)
        yield
    finally:
        os.close(descriptor)


async def _run_until_signal(service: Service, options: ServiceOptions) -> None:
    loop = asyncio.get_running_loop()
    task = loop.create_task(service(options))

    def handle_signal() -> None:
        if not task.cancelling():
            logger.info("stopping")
            task.cancel()

    for signal_number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(signal_number, handle_signal)
    try:
        with suppress(asyncio.CancelledError):
            await task
    except* DurabilityError as errors:
        stop_process(DurabilityError(repr(errors.exceptions)))


def run_service(options: ServiceOptions) -> None:
    """Run the service until SIGTERM or SIGINT. A DurabilityError ends the process at once."""
    service = import_service(get_role(options.key_name))
    options.home.load_secrets(options.key_name)
    consortium_id = options.home.genesis.consortium_id
    with lock_data_directory(options.data_directory):
        logger.info("starting", extra={"pid": os.getpid(), "consortium_id": consortium_id.hex()})
        run_event_loop(_run_until_signal(service, options))
    logger.info("stopped")
