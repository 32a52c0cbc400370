"""The cores, memory and file descriptors that this process may use, and its core dumps."""

import math
import mmap
import os
import re
import sys
from collections.abc import Iterator
from contextlib import suppress
from functools import cache
from pathlib import Path, PurePosixPath

_FILESYSTEM_ROOT = Path("/")


def _list_cgroups(controller: str, root: Path) -> Iterator[Path]:
    """Yield the directories of this process's cgroup and of its ancestors, whose limits all apply.

    Some may not exist: a container can have its own cgroup mounted as the root of the hierarchy.
    """
    with suppress(OSError):
        for line in (root / "proc/self/cgroup").read_text().splitlines():
            _, controllers, path = line.split(":", 2)
            # The line of cgroup version 2 names no controller.
            if not controllers or controller in controllers.split(","):
                mount_point = root / "sys/fs/cgroup" / (controller if controllers else "")
                cgroup = PurePosixPath(path.lstrip("/"))
                yield from (mount_point / ancestor for ancestor in (cgroup, *cgroup.parents))


def _read_cgroup_limits(controller: str, root: Path, *file_names: str) -> Iterator[list[int]]:
    """Yield the numbers in `file_names` for each cgroup that has a limit there."""
    for directory in _list_cgroups(controller, root):
        try:
            numbers = [int(word) for name in file_names for word in (directory / name).read_text().split()]
        except (OSError, ValueError):
            continue
        if numbers and numbers[0] > 0:
            yield numbers


def count_usable_cores(root: Path = _FILESYSTEM_ROOT) -> int:
    """Return the size of the CPU affinity set, or the CPU quota, rounded up, if that is lower."""
    if sys.platform != "linux":
        return os.cpu_count() or 1
    quotas = [
        *_read_cgroup_limits("cpu", root, "cpu.max"),
        *_read_cgroup_limits("cpu", root, "cpu.cfs_quota_us", "cpu.cfs_period_us"),
    ]
    return min([len(os.sched_getaffinity(0)), *(math.ceil(quota / period) for quota, period in quotas)])


def read_memory_limit(root: Path = _FILESYSTEM_ROOT) -> int:
    """Return the host's memory in bytes, or the cgroup's limit if that is lower."""
    limits = [os.sysconf("SC_PHYS_PAGES") * mmap.PAGESIZE]
    for file_name in ("memory.max", "memory.high", "memory.limit_in_bytes"):
        limits += (numbers[0] for numbers in _read_cgroup_limits("memory", root, file_name))
    return min(limits)


def read_available_memory() -> int:
    match = re.search(r"MemAvailable:\s+(\d+) kB", Path("/proc/meminfo").read_text())
    assert match
    return min(int(match[1]) * 1024, read_memory_limit())


@cache
def omit_memory_from_core_dumps() -> None:
    """Empty the process's `coredump_filter`, once, so that a program can restore it for debugging."""
    with suppress(OSError):
        Path("/proc/self/coredump_filter").write_text("0")


def disable_core_dumps() -> None:
    """Keep keys and plaintext out of the core dumps of this process and its children."""
    if sys.platform != "linux":
        return
    import resource

    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    # The kernel ignores the limit if core_pattern names a program.
    omit_memory_from_core_dumps()


def raise_descriptor_limit() -> None:
    """Raise the soft limit to the hard one. Only for fedvault's own processes: others may use `select`."""
    if sys.platform != "linux":
        return
    import resource

    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    # The call fails if fs.nr_open was lowered below the hard limit. The transport then uses fewer sockets.
    with suppress(OSError, ValueError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
