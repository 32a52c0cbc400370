"""The files of a local cluster, and the locks that tell which of its processes are running."""

import fcntl
import os
import struct
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Literal

from fedvault.errors import InvalidInputError
from fedvault.formats.config import Document
from fedvault.home.directory import read_json_file, write_json_file

CLUSTER_FILE_NAME = "cluster.json"
AUDITOR_NAME = "auditor-0"
# The `ServiceOptions.timeout_factor` of the processes that the launcher starts.
TIMEOUT_FACTOR_VARIABLE = "FEDVAULT_LAUNCHER_TIMEOUT_FACTOR"

# Linux's struct flock: type, whence, start, length and pid.
_FLOCK = struct.Struct("hhqqi4x")


class Process(Document, frozen=True):
    """One server of a local cluster.

    `address` is where the process listens. Without `autostart`, it starts only when it is named.
    `member` is the name of its organization, which for an inspector may be an auditor or a neutral.
    """

    name: str
    role: Literal["validator", "storage", "aggregator", "inspector"]
    member: str
    region: str
    address: str
    autostart: bool = True
    machine_index: int = 0

    @property
    def key_name(self) -> str:
        return self.name.removeprefix(f"{self.member}-") if self.role == "storage" else self.role


class ClusterFile(Document, frozen=True):
    version: Literal[1]
    processes: tuple[Process, ...]


class ClusterDirectory:
    """The directory of a local cluster.

    Homes are in members/, auditors/ and inspectors/. Each process has data/NAME/, logs/NAME.log and
    run/NAME.lock.
    """

    def __init__(self, directory: Path) -> None:
        self.directory = directory.absolute()
        self.genesis_path = self.directory / "genesis.json"
        self.auditor_home = self.directory / "auditors" / AUDITOR_NAME

    def read_processes(self) -> list[Process]:
        path = self.directory / CLUSTER_FILE_NAME
        if not path.is_file():
            raise InvalidInputError(
                f"{self.directory} has no {CLUSTER_FILE_NAME}: run `fedvault cluster init`"
            )
        return list(read_json_file(path, ClusterFile).processes)

    def write_processes(self, processes: Sequence[Process]) -> None:
        write_json_file(self.directory / CLUSTER_FILE_NAME, ClusterFile(1, tuple(processes)))

    def select_processes(self, names: Sequence[str] = ()) -> list[Process]:
        """Return the named processes; by default those that start automatically or are running."""
        processes = {process.name: process for process in self.read_processes()}
        if not names:
            return [item for item in processes.values() if item.autostart or self.get_pid(item.name)]
        for name in names:
            if name not in processes:
                raise InvalidInputError(
                    f"the cluster has no process {name!r}, expected a name like {next(iter(processes))}"
                )
        return [processes[name] for name in dict.fromkeys(names)]

    def get_member_home(self, member: str) -> Path:
        return self.directory / "members" / member

    def get_inspector_home(self, name: str) -> Path:
        return self.directory / "inspectors" / name

    def get_home(self, name: str = AUDITOR_NAME) -> Path:
        """Return the home of an auditor or a neutral inspector of that name, and otherwise a member's."""
        paths = (self.directory / "auditors" / name, self.get_inspector_home(name))
        return next((path for path in paths if path.exists()), self.get_member_home(name))

    def get_data_directory(self, name: str) -> Path:
        return self.directory / "data" / name

    def sync_file_system(self) -> None:
        """Unlike `os.sync`, this neither waits for nor writes to the machine's other file systems."""
        subprocess.run(["sync", "-f", self.directory], check=True)

    def get_log_path(self, name: str) -> Path:
        return self.directory / "logs" / f"{name}.log"

    def get_namespace_link(self, name: str) -> Path:
        """Return the symbolic link to a process's network namespace, which exists only on a test network."""
        return self.directory / "run" / f"{name}.netns"

    def _get_lock_path(self, name: str) -> Path:
        return self.directory / "run" / f"{name}.lock"

    @contextmanager
    def lock_launching(self, operation: int) -> Iterator[int]:
        """Launchers inherit a LOCK_SH descriptor, so LOCK_EX waits until every started process has a pid."""
        descriptor = os.open(self.directory, os.O_RDONLY | os.O_DIRECTORY)
        try:
            fcntl.flock(descriptor, operation)
            yield descriptor
        finally:
            os.close(descriptor)

    def acquire_process_lock(self, name: str) -> bool:
        """Make the calling process the running instance of `name` until it exits, unless there is one."""
        path = self._get_lock_path(name)
        path.parent.mkdir(exist_ok=True)
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        try:
            fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except (BlockingIOError, PermissionError):
            os.close(descriptor)
            return False
        return True

    def get_pid(self, name: str) -> int | None:
        """Ask the kernel who holds the process's lock. Unlike a pid file, this never names a reused pid."""
        try:
            descriptor = os.open(self._get_lock_path(name), os.O_RDONLY)
        except FileNotFoundError:
            return None
        try:
            reply = fcntl.fcntl(descriptor, fcntl.F_GETLK, _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0))
        finally:
            os.close(descriptor)
        lock_type, *_, pid = _FLOCK.unpack(reply)
        # The pid is 0 for a holder in another PID namespace, and kill(0) would signal our own process group.
        return pid if lock_type != fcntl.F_UNLCK and pid > 0 else None
