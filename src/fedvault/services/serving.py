"""The entry point of a server process: it selects the service, and cancels it on a signal."""

import asyncio
import gc
import importlib
import logging
import os
import re
import signal
from collections.abc import Callable, Coroutine
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import Any, TypeAlias

from fedvault.errors import DurabilityError, InvalidInputError
from fedvault.home.directory import ServerHome
from fedvault.ledger.proposals.governance_changes import get_endpoints
from fedvault.runtime.loop import run_event_loop, stop_process
from fedvault.services.lifecycle import ServiceOptions

Service: TypeAlias = Callable[[ServiceOptions], Coroutine[Any, Any, None]]

SERVER_KEY_PATTERN = r"validator|aggregator|inspector|storage-[0-9]+"
SERVICE_FUNCTIONS = {
    "validator": "run_validator",
    "storage": "run_storage_node",
    "aggregator": "run_aggregator",
    "inspector": "run_inspector",
}

logger = logging.getLogger(__name__)


def get_role(key_name: str) -> str:
    """Return the role of the process whose key is `key_name`."""
    if not re.fullmatch(SERVER_KEY_PATTERN, key_name):
        raise InvalidInputError(
            f"the role is {key_name!r}, expected all, validator, aggregator, inspector or storage-N"
        )
    return key_name.partition("-")[0]


def import_service(role: str) -> Service:
    module = importlib.import_module(f"fedvault.services.{role}.service")
    service: Service = getattr(module, SERVICE_FUNCTIONS[role])
    return service


async def run_until_signal(service: Callable[[], Coroutine[Any, Any, None]]) -> None:
    loop = asyncio.get_running_loop()
    task = loop.create_task(service())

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


def _check_role(options: ServiceOptions) -> None:
    """Explain a key file that is missing because the founder has no such server."""
    home, key_name = options.home, options.key_name
    if home.get_key_path(key_name).exists():
        return
    if key_name == "inspector":
        raise InvalidInputError(
            f"{home.get_key_path(key_name)} does not exist: {home.name!r} has no inspector; "
            "see Inspectors in docs/operations.md"
        )
    config = home.genesis.config
    if (member := config.members_by_name.get(home.name)) and key_name not in get_endpoints(member):
        raise InvalidInputError(
            f"{home.get_key_path(key_name)} does not exist: {home.name!r} was founded without this server, "
            f"with the roles {', '.join(config.list_roles(member))}; see Roles in docs/governance.md"
        )


def run_service(options: ServiceOptions) -> None:
    """Run the service until SIGTERM or SIGINT. A DurabilityError ends the process at once."""
    service = import_service(get_role(options.key_name))
    options = replace(options, home=ServerHome(options.home.directory))
    _check_role(options)
    options.home.load_secrets(options.key_name)
    consortium_id = options.home.genesis.consortium_id
    logger.info("starting", extra={"pid": os.getpid(), "consortium_id": consortium_id.hex()})
    # A full collection blocks the event loop, and would otherwise traverse every imported module for 10 ms.
    gc.freeze()
    run_event_loop(run_until_signal(partial(service, options)))
    logger.info("stopped")
