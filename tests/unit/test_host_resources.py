"""The limits of a container, read from a copy of the kernel's files."""

import os

import pytest

from fedvault.runtime.host_resources import count_usable_cores, read_memory_limit

VERSION_2 = {
    "proc/self/cgroup": "0::/fedvault.slice/aggregator.service\n",
    "sys/fs/cgroup/fedvault.slice/cpu.max": "50000 100000\n",
    "sys/fs/cgroup/fedvault.slice/memory.max": "max\n",
    "sys/fs/cgroup/fedvault.slice/aggregator.service/cpu.max": "max 100000\n",
    "sys/fs/cgroup/fedvault.slice/aggregator.service/memory.max": "1000000\n",
}
VERSION_1_MOUNTED_AT_THE_CONTAINER = {
    "proc/self/cgroup": "4:memory:/docker/1f\n3:cpu,cpuacct:/docker/1f\n0::/\n",
    "sys/fs/cgroup/cpu/cpu.cfs_quota_us": "100000\n",
    "sys/fs/cgroup/cpu/cpu.cfs_period_us": "100000\n",
    "sys/fs/cgroup/memory/memory.limit_in_bytes": "1000000\n",
}
VERSION_1_UNLIMITED = VERSION_1_MOUNTED_AT_THE_CONTAINER | {
    "sys/fs/cgroup/cpu/cpu.cfs_quota_us": "-1\n",
    "sys/fs/cgroup/memory/memory.limit_in_bytes": "9223372036854771712\n",
}


def read_limits(root, files):
    for name, text in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(text)
    return count_usable_cores(root), read_memory_limit(root)


@pytest.mark.parametrize("files", [VERSION_2, VERSION_1_MOUNTED_AT_THE_CONTAINER])
def test_limits_of_the_cgroup_and_its_ancestors_apply(tmp_path, files):
    assert read_limits(tmp_path, files) == (1, 1_000_000)


@pytest.mark.parametrize("files", [{}, VERSION_1_UNLIMITED])
def test_whole_host_is_usable_without_a_limit(tmp_path, files):
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    assert read_limits(tmp_path, files) == (len(os.sched_getaffinity(0)), memory_bytes)
