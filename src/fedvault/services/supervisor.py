"""`serve all`: runs one child process for each server key of a home, and restarts one that exits."""

import logging
import os
import re
import signal
import sys
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from fedvault.errors import InvalidInputError
from fedvault.home.directory import Home
from fedvault.runtime import child_processes
from fedvault.runtime.loop import DURABILITY_EXIT_STATUS
from fedvault.services.owner_marker import MARKER_NAME
from fedvault.services.serving import SERVER_KEY_PATTERN

POLL_INTERVAL_SECONDS = 0.1
KEY_SCAN_INTERVAL_SECONDS = 2.0
MIN_BACKOFF_SECONDS, MAX_BACKOFF_SECONDS = 0.5, 30.0
# This is below the TimeoutStopSec of the systemd unit and the stop_grace_period of the compose file.
STOP_GRACE_SECONDS = 20.0
ORPHAN_GRACE_SECONDS = 2.0

logger = logging.getLogger(__name__)


def list_server_names(home: Home) -> list[str]:
    """Return the servers whose keys `home` has."""
    try:
        names = [path.stem for path in home.key_directory.iterdir() if path.suffix == ".key"]
    except OSError as error:
        raise InvalidInputError(f"cannot list {home.key_directory}: {error.strerror}") from error
    return sorted(filter(re.compile(SERVER_KEY_PATTERN).fullmatch, names))


def select_data_directory(directory: Path, process: str) -> Path:
    """`found install` may have put the first vote log into `directory` itself, and it must not be lost."""
    is_installed_here = process == "validator" and (directory / MARKER_NAME).exists()
    return directory if is_installed_here else directory / process


def compute_backoff(previous_backoff: float, run_seconds: float) -> float:
    """Return the delay before a restart. It doubles until a run lasts longer than MAX_BACKOFF_SECONDS."""
    if run_seconds > MAX_BACKOFF_SECONDS:
        return MIN_BACKOFF_SECONDS
    return min(max(2 * previous_backoff, MIN_BACKOFF_SECONDS), MAX_BACKOFF_SECONDS)


@dataclass(slots=True)
class _Child:
    """`start_time` is that of the current run or, without a `pid`, the earliest time of the next one."""

    name: str
    pid: int | None = None
    start_time: float = 0.0
    backoff: float = 0.0


class Supervisor:
    """`list_commands` returns the arguments of `fedvault` by child name, and is asked again while it runs.

    A child that it no longer returns keeps running, but is not restarted.
    """

    def __init__(self, list_commands: Callable[[], Mapping[str, Sequence[str]]]) -> None:
        self._list_commands = list_commands
        self._commands, self._scan_time = list_commands(), time.monotonic()
        self._children: dict[str, _Child] = {}
        self._is_stopping = False

    def run(self) -> None:
        """Run until SIGTERM or SIGINT, and return when every child has exited."""
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            signal.signal(signal_number, lambda *_: setattr(self, "_is_stopping", True))
        # The port's front and a killed aggregator's workers are orphans.
        child_processes.adopt_orphans()
        try:
            while not self._is_stopping:
                self._reap_children()
                self._start_children()
                time.sleep(POLL_INTERVAL_SECONDS)
        finally:
            self._stop_children()

    def _start_children(self) -> None:
        now = time.monotonic()
        if now - self._scan_time > KEY_SCAN_INTERVAL_SECONDS:
            self._scan_time = now
            with suppress(InvalidInputError):
                self._commands = self._list_commands()
        for name, arguments in self._commands.items():
            child = self._children.setdefault(name, _Child(name))
            if child.pid is None and child.start_time <= now:
                child.start_time = now
                try:
                    child.pid = child_processes.spawn_child(
                        [sys.executable, "-P", "-m", "fedvault", *arguments]
                    )
                    logger.info("started %s", name, extra={"server": name, "pid": child.pid})
                except OSError as error:
                    self._schedule_restart(child, f"cannot start: {error}")

    def _schedule_restart(self, child: _Child, cause: str) -> None:
        now = time.monotonic()
        child.backoff = compute_backoff(child.backoff, now - child.start_time)
        child.start_time = now + child.backoff
        message = "%s %s; restarting it in %g s"
        logger.warning(message, child.name, cause, child.backoff, extra={"server": child.name})

    def _reap_children(self) -> bool:
        """Return whether any child or adopted orphan is left."""
        try:
            while (result := os.waitpid(-1, os.WNOHANG))[0]:
                for child in self._children.values():
                    if child.pid == result[0]:
                        self._handle_exit(child, os.waitstatus_to_exitcode(result[1]))
        except ChildProcessError:
            return False
        return True

    def _handle_exit(self, child: _Child, exit_status: int) -> None:
        child.pid = None
        if exit_status == DURABILITY_EXIT_STATUS:
            # The page cache may hold data that the disk lacks, which a restarted server would trust.
            child.start_time = float("inf")
            message = "%s stays down, because a write to its disk failed; check the disk, and reboot"
            logger.critical(message, child.name, extra={"server": child.name})
        elif not self._is_stopping:
            cause = f"exited with status {exit_status}" if exit_status >= 0 else f"got signal {-exit_status}"
            self._schedule_restart(child, cause)

    def _list_pids(self) -> list[int]:
        return [child.pid for child in self._children.values() if child.pid]

    def _wait_until(self, predicate: Callable[[], bool], timeout: float) -> None:
        deadline = time.monotonic() + timeout
        while self._reap_children() and not predicate() and time.monotonic() < deadline:
            time.sleep(POLL_INTERVAL_SECONDS / 10)

    def _stop_children(self) -> None:
        self._is_stopping = True
        logger.info("stopping")
        for pid in self._list_pids():
            os.kill(pid, signal.SIGTERM)
        # A paused server handles SIGTERM only once it continues, and a paused front would keep the port.
        for pid in {*self._list_pids(), *child_processes.list_children()}:
            os.kill(pid, signal.SIGCONT)
        self._wait_until(lambda: not self._list_pids(), STOP_GRACE_SECONDS)
        for pid in self._list_pids():
            logger.error("killing pid=%d, which has not stopped within %g s", pid, STOP_GRACE_SECONDS)
            os.killpg(pid, signal.SIGKILL)
        self._wait_until(lambda: False, ORPHAN_GRACE_SECONDS)
        logger.info("stopped")
