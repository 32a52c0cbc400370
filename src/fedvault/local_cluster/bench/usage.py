"""CPU time and peak memory of other processes (Linux)."""

import os
import re
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from fedvault.network import front


def list_process_tree(pid: int) -> list[int]:
    with suppress(OSError):
        return [pid, *map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split())]
    return []


def list_front_pids(servers: Iterable[tuple[str, int]]) -> list[int]:
    """Return the fronts of `servers`, which has addresses and pids. A front is no child of a server."""
    ports, pids = set(), []
    for address, pid in servers:
        with suppress(OSError):
            ports.add((address, os.readlink(f"/proc/{pid}/ns/net")))
    for path in Path("/proc").glob("[0-9]*"):
        with suppress(OSError, ValueError):
            arguments = os.fsdecode((path / "cmdline").read_bytes()).split("\0")
            if (arguments[arguments.index(front.__name__) + 1], os.readlink(path / "ns/net")) in ports:
                pids.append(int(path.name))
    return pids


def read_cpu_seconds(pid: int) -> float:
    """Return 0 for a process that has ended."""
    with suppress(OSError):
        # The id is clock_getcpuclockid(pid). /proc counts in ticks of 10 ms, too coarse for a storage node.
        return time.clock_gettime(~pid << 3 | 2)
    return 0.0


@contextmanager
def measure_cpu_seconds(processes: Sequence[tuple[str, int]]) -> Iterator[dict[str, float]]:
    """Yield a dict that gets each role's CPU time when the context ends. `processes` has roles and pids."""
    start_seconds = [read_cpu_seconds(pid) for _, pid in processes]
    totals: dict[str, float] = {}
    yield totals
    for (role, pid), seconds in zip(processes, start_seconds, strict=True):
        totals[role] = round(totals.get(role, 0.0) + max(0.0, read_cpu_seconds(pid) - seconds), 4)


def read_peak_memory(pid: int) -> int:
    """Return the peak resident bytes, including shared pages; 0 for a process that has ended."""
    with suppress(OSError):
        if match := re.search(r"VmHWM:\s+(\d+) kB", Path(f"/proc/{pid}/status").read_text()):
            return int(match[1]) * 1024
    return 0
