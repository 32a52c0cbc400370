"""A running server's test of its data directory, for the callers of GetStatus that ask for it."""

import asyncio
import inspect
import logging
import math
import os
import tempfile
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

from msgspec.structs import replace

from fedvault.errors import DurabilityError, FedvaultError, InvalidInputError
from fedvault.formats.requests import GetStatus, Status
from fedvault.network.server import Call
from fedvault.runtime.loop import stop_process
from fedvault.runtime.tasks import start_background_task
from fedvault.services.access_log import check_log
from fedvault.services.owner_marker import MARKER_NAME, DirectoryOwner, read_marker

# However many callers ask, a check starts at most this often.
MAX_RESULT_AGE_SECONDS = 2.0
REPLY_WAIT_SECONDS = 1.0
WRITE_TIMEOUT_SECONDS = 60.0
TEST_FILE_BYTES = 4096
MAX_FAULT_LENGTH = 200

logger = logging.getLogger(__name__)


class DiskCheck:
    """A server's rate-limited test of its data directory.

    `check_writes` tests the role's own write path, and raises FedvaultError if that fails.

    Every member can read a fault, so its text names no path.
    """

    def __init__(
        self,
        directory: Path,
        owner: DirectoryOwner,
        check_writes: Callable[[], Awaitable[None]] | None = None,
        clock: Callable[[], float] = time.monotonic,
    ) -> None:
        self._directory, self._owner, self._check_writes, self._clock = directory, owner, check_writes, clock
        self._initial_stat = directory.stat()
        self._had_marker = os.path.exists(directory / MARKER_NAME)
        self._task: asyncio.Task[None] | None = None
        self._start_time = -math.inf
        self._fault: str | None = None
        self._gauges: dict[str, float] = {}

    def _is_replaced(self) -> bool:
        """A server may run without a marker, until it has identified its files or has the space for one."""
        try:
            marker = read_marker(self._directory)
        except InvalidInputError:
            return True
        self._had_marker |= marker is not None
        is_same_directory = os.path.samestat(self._directory.stat(), self._initial_stat)
        return not is_same_directory or (self._had_marker and marker != self._owner)

    def _test_directory(self) -> str | None:
        if self._is_replaced():
            return "its data directory was replaced or emptied, or its owner file is unreadable"
        disk = os.statvfs(self._directory)
        self._gauges = {"disk_free_bytes": disk.f_bavail * disk.f_frsize} if disk.f_blocks else {}
        with tempfile.TemporaryFile(dir=self._directory) as file:
            file.write(bytes(TEST_FILE_BYTES))
            file.flush()
            os.fsync(file.fileno())
        return None

    async def _run_check(self) -> None:
        try:
            fault = await asyncio.to_thread(self._test_directory)
            if fault is None and self._check_writes:
                await self._check_writes()
            if fault is None:
                check_log()
        except OSError as error:
            fault = f"cannot write in its data directory: {error.strerror}"
        except FedvaultError as error:
            fault = str(error)[:MAX_FAULT_LENGTH]
        except DurabilityError as error:
            stop_process(error)
        if fault and fault != self._fault:
            logger.error("the check of %s failed: %s", self._directory, fault)
        self._fault = fault

    async def add_result(self, status: Status) -> Status:
        """Return `status` with the latest result. A slow check continues for a later reply."""
        if self._task is None or (
            self._task.done() and self._clock() - self._start_time >= MAX_RESULT_AGE_SECONDS
        ):
            self._task, self._start_time = start_background_task(self._run_check()), self._clock()
        if not self._task.done():
            await asyncio.wait([self._task], timeout=REPLY_WAIT_SECONDS)
        fault = self._fault
        if not self._task.done() and self._clock() - self._start_time > WRITE_TIMEOUT_SECONDS:
            fault = f"a write has taken over {WRITE_TIMEOUT_SECONDS:g} s"
        return replace(status, gauges=status.gauges | self._gauges, disk_fault=fault)

    def wrap_handler(self, handler: Callable[[Call], object]) -> Callable[[Call], object]:
        async def complete_status(reply: object) -> Status:
            status = await reply if inspect.isawaitable(reply) else reply
            assert isinstance(status, Status)
            return await self.add_result(status)

        def handle_call(call: Call) -> object:
            is_asked = isinstance(call.request, GetStatus) and call.request.checks_disk
            return complete_status(handler(call)) if is_asked else handler(call)

        return handle_call
