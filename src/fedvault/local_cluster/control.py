"""Starting, observing and stopping the processes of a local cluster."""

import asyncio
import errno
import fcntl
import json
import os
import signal
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import aclosing, suppress
from pathlib import Path

from fedvault.errors import FedvaultError, InvalidInputError, UnavailableError
from fedvault.formats.config import Endpoint
from fedvault.formats.requests import GetStatus, Status
from fedvault.formats.signatures import SigningKey
from fedvault.home.directory import Home, read_genesis
from fedvault.local_cluster.directory import ClusterDirectory, Process
from fedvault.network.pool import ANY_SERVER_KEY, ConnectionPool
from fedvault.network.shared_port import is_front_running
from fedvault.runtime.loop import run_event_loop
from fedvault.services.lifecycle import format_port_owner

POLL_INTERVAL_SECONDS = 0.05
STATUS_TIMEOUT_SECONDS = 5.0
STOP_GRACE_SECONDS = 20.0
KILL_TIMEOUT_SECONDS = 30.0
FRONT_EXIT_TIMEOUT_SECONDS = 2.0
LOG_TAIL_BYTES = 2**16


def _read_last_log_message(cluster: ClusterDirectory, name: str) -> str:
    with suppress(OSError, IndexError), open(cluster.get_log_path(name), "rb") as log:
        log.seek(max(0, os.fstat(log.fileno()).st_size - LOG_TAIL_BYTES))
        line = log.read().decode(errors="replace").splitlines()[-1]
        with suppress(ValueError, KeyError, TypeError):
            return str(json.loads(line)["message"])
        return line
    return "no log"


def spawn_processes(
    cluster: ClusterDirectory, processes: Sequence[Process], environment: Mapping[str, str] | None = None
) -> list[str]:
    """Start those of `processes` that are not running, detached from the caller, and return their names."""
    names_by_role: dict[str, list[str]] = {}
    for process in processes:
        if cluster.get_pid(process.name) is None:
            names_by_role.setdefault(process.role, []).append(process.name)

    def run_launcher(role: str) -> None:
        # -P keeps the working directory out of sys.path. No service uses BLAS, whose threads precede a fork.
        result = subprocess.run(
            [
                sys.executable,
                "-P",
                "-m",
                "fedvault.local_cluster.launcher",
                str(cluster.directory),
                role,
                str(lock),
            ],
            input="\n".join(names_by_role[role]),
            env={**os.environ, "OPENBLAS_NUM_THREADS": "1", **(environment or {})},
            capture_output=True,
            text=True,
            start_new_session=True,
            pass_fds=[lock],
        )
        if result.returncode:
            raise UnavailableError(f"cannot start the {role} processes: {result.stderr.strip()}")

    with cluster.lock_launching(fcntl.LOCK_SH) as lock, ThreadPoolExecutor() as executor:
        list(executor.map(run_launcher, names_by_role))
    return [name for names in names_by_role.values() for name in names]


def create_connection_pool(cluster: ClusterDirectory) -> ConnectionPool:
    """Connect as the cluster's auditor, or as a member once governance has suspended or removed that."""
    auditor = Home(cluster.auditor_home)

    def load_keys() -> list[SigningKey]:
        keys: list[SigningKey] = []
        for member in dict.fromkeys(process.member for process in cluster.read_processes()):
            with suppress(InvalidInputError):
                keys.append(Home(cluster.get_member_home(member)).load_signing_key("client"))
        return keys + auditor.load_signing_keys("client")

    return ConnectionPool(auditor.load_signing_key("client"), load_keys=load_keys)


class StatusProbe:
    """A client for the status of a local cluster's servers."""

    def __init__(self, cluster: ClusterDirectory) -> None:
        # A pool has one connection for each address and key, and these calls pin no key.
        self._pools: defaultdict[str, ConnectionPool] = defaultdict(lambda: create_connection_pool(cluster))

    async def fetch_status(self, process: Process, timeout: float = STATUS_TIMEOUT_SECONDS) -> Status | None:
        # The key is not pinned because it may be in rotation. Another consortium's server refuses our key.
        with suppress(FedvaultError):
            endpoint = Endpoint(process.address, ANY_SERVER_KEY)
            name, request = process.key_name, GetStatus(reports_usage=True)
            return await self._pools[name].call(endpoint, request, Status, timeout=timeout, server_name=name)
        return None

    async def aclose(self) -> None:
        for pool in self._pools.values():
            await pool.close()


def fetch_statuses(
    cluster: ClusterDirectory, processes: Sequence[Process], timeout: float = STATUS_TIMEOUT_SECONDS
) -> list[Status | None]:
    """Return each process's answer, or None if it gives none within `timeout` seconds."""

    async def fetch_all() -> list[Status | None]:
        async with aclosing(StatusProbe(cluster)) as probe:
            return await asyncio.gather(*(probe.fetch_status(process, timeout) for process in processes))

    return run_event_loop(fetch_all())


def describe_processes(
    cluster: ClusterDirectory, timeout: float = STATUS_TIMEOUT_SECONDS
) -> list[dict[str, str | int | None]]:
    """Return the entries of `cluster status`. A process that runs but does not answer is recovering."""
    processes = cluster.select_processes()
    running = [process for process in processes if cluster.get_pid(process.name)]
    statuses = dict(zip(running, fetch_statuses(cluster, running, timeout), strict=True))
    entries: list[dict[str, str | int | None]] = []
    for process in processes:
        pid, status = cluster.get_pid(process.name), statuses.get(process)
        entries.append(
            {
                "name": process.name,
                "role": process.role,
                "member": process.member,
                "region": process.region,
                "pid": pid,
                "address": process.address,
                "data_directory": str(cluster.get_data_directory(process.name)),
                "state": "down" if pid is None else status.state if status else "recovering",
                "height": status.height if status else None,
                "round": status.round_number if status else None,
            }
        )
    return entries


def _create_exit_error(cluster: ClusterDirectory, process: Process) -> UnavailableError:
    message = _read_last_log_message(cluster, process.name)
    if os.strerror(errno.EADDRINUSE) in message:
        message = f"another program uses {process.address}"
    return UnavailableError(f"{process.name} exited: {message}; see {cluster.get_log_path(process.name)}")


async def _wait_until_ready(
    cluster: ClusterDirectory,
    processes: Sequence[Process],
    min_round: int,
    timeout: float,
    report_progress: Callable[[int, int], None],
) -> None:
    deadline = time.monotonic() + timeout
    pending = dict.fromkeys(processes, "does not answer")
    async with aclosing(StatusProbe(cluster)) as probe:
        while pending:
            call_timeout = min(STATUS_TIMEOUT_SECONDS, max(deadline - time.monotonic(), 0.01))
            statuses = await asyncio.gather(*(probe.fetch_status(item, call_timeout) for item in pending))
            for process, status in zip(list(pending), statuses, strict=True):
                if cluster.get_pid(process.name) is None:
                    raise _create_exit_error(cluster, process)
                if status and status.state == "ready" and min_round and status.awaits_keys:
                    pending[process] = "waits for the aggregators to confirm new group keys"
                elif status and status.state == "ready" and status.round_number >= min_round:
                    del pending[process]
                elif status:
                    pending[process] = "waits for model 0" if status.state == "ready" else "is recovering"
            report_progress(len(processes) - len(pending), len(processes))
            if pending and time.monotonic() > deadline:
                details = ", ".join(f"{item.name} {reason}" for item, reason in list(pending.items())[:5])
                raise UnavailableError(
                    f"{len(pending)} processes are not ready after {timeout:g} s: {details}", "timeout"
                )
            if pending:
                # Polling must not take the CPU from the processes that it waits for.
                await asyncio.sleep(POLL_INTERVAL_SECONDS + 0.002 * len(pending))


def start_processes(
    cluster: ClusterDirectory,
    names: Sequence[str] = (),
    *,
    wait: bool = True,
    timeout: float = 300.0,
    environment: Mapping[str, str] | None = None,
    report_progress: Callable[[int, int], None] = lambda ready_count, total_count: None,
) -> list[str]:
    """Start all or the named processes, and return the names of those that were not running.

    With `wait`, return once they are ready and, for the whole cluster, a round takes updates. Raises
    UnavailableError if one exits or `timeout` seconds pass; the others keep running.
    """
    processes = cluster.select_processes(names)
    started = spawn_processes(cluster, processes, environment)
    if wait:
        # A process that the ledger no longer admits may still run, and never become ready.
        awaited = [process for process in processes if names or process.autostart]
        run_event_loop(_wait_until_ready(cluster, awaited, 0 if names else 1, timeout, report_progress))
    return started


def signal_processes(cluster: ClusterDirectory, names: Sequence[str], signal_number: int) -> None:
    for name in names:
        if pid := cluster.get_pid(name):
            with suppress(ProcessLookupError):
                os.kill(pid, signal_number)


def _has_exited(pid: int) -> bool:
    """Return whether every thread has ended. An exiting process releases its lock before its sockets."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return True
    return "\nState:\tZ" in status and "\nThreads:\t1\n" in status


def _wait_for_exit(pids: dict[str, int], timeout: float) -> list[str]:
    """Return the names in `pids` whose processes still run after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while (running := [name for name in pids if not _has_exited(pids[name])]) and time.monotonic() < deadline:
        time.sleep(POLL_INTERVAL_SECONDS / 5)
    return running


def _wait_for_fronts(cluster: ClusterDirectory, names: Sequence[str]) -> None:
    """Wait until the ports of the stopped processes `names` are free, unless another process shares one."""
    processes = cluster.read_processes()
    ports = {(item.address, item.member) for item in processes if item.name in names}
    ports -= {(item.address, item.member) for item in processes if cluster.get_pid(item.name)}
    genesis = read_genesis(cluster.genesis_path) if ports else None
    # A server that was started with `fedvault serve` keeps its front running.
    deadline = time.monotonic() + FRONT_EXIT_TIMEOUT_SECONDS
    for address, member in ports:
        assert genesis is not None
        while is_front_running(address, format_port_owner(genesis, member)) and time.monotonic() < deadline:
            time.sleep(POLL_INTERVAL_SECONDS / 5)


def stop_processes(
    cluster: ClusterDirectory, names: Sequence[str] = (), grace_seconds: float = STOP_GRACE_SECONDS
) -> list[str]:
    """Stop all or the named processes, with SIGKILL after `grace_seconds`. Return those that were running."""
    cluster.read_processes()
    with cluster.lock_launching(fcntl.LOCK_EX):
        pids = {
            item.name: pid for item in cluster.select_processes(names) if (pid := cluster.get_pid(item.name))
        }
    running = list(pids)
    if grace_seconds:
        signal_processes(cluster, running, signal.SIGTERM)
        # A paused process handles SIGTERM only once it continues.
        signal_processes(cluster, running, signal.SIGCONT)
    signal_processes(cluster, _wait_for_exit(pids, grace_seconds), signal.SIGKILL)
    if remaining := _wait_for_exit(pids, KILL_TIMEOUT_SECONDS):
        raise UnavailableError(f"still running after SIGKILL: {', '.join(remaining)}", "timeout")
    _wait_for_fronts(cluster, running)
    return running
