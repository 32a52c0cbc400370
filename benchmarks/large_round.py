"""The seconds, the peak memory and the disk space of whole rounds of 4 members, for updates of several sizes.

The trainers use the commands, one after another. A server's memory is the proportional set size of its
processes together, and a command's is its peak resident size. The total is the proportional set size of all
servers, their fronts and the running command, without the page cache. The space is that of the run's files,
including the open ones that have no name.
"""

import argparse
import os
import re
import shutil
import stat
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import contextmanager, suppress
from pathlib import Path

from benchmarks.resumption import read_peak_megabytes, write_update
from fedvault.home.directory import INITIAL_MODEL_FILE_NAME
from fedvault.local_cluster import control
from fedvault.local_cluster.bench.observers import poll_in_background
from fedvault.local_cluster.bench.usage import list_front_pids, list_process_tree, read_cpu_seconds
from tests.cluster.harness import run_cluster, write_small_layout
from tests.support.faulty_servers import spawn_faulty
from tests.support.worker_counts import set_worker_count

TIMEOUT = 3600
# A sample reads every process's page tables and descriptors, on the cluster's cores.
SAMPLE_PAUSE_SECONDS = 0.2
ROLES = ("aggregator", "storage", "inspector", "validator")


def read_megabytes(pid):
    with suppress(OSError, TypeError):
        return int(re.search(r"Pss:\s+(\d+) kB", Path(f"/proc/{pid}/smaps_rollup").read_text())[1]) * 1024e-6
    return 0.0


def sum_cpu_seconds(pids):
    return sum(read_cpu_seconds(item) for pid in pids for item in list_process_tree(pid))


def read_file_sizes(directories, pids):
    """Return the allocated bytes, by device and inode, of the files in `directories` or open in `pids`."""
    sizes = {}
    for directory in (*directories, *(f"/proc/{pid}/fd" for pid in pids)):
        for parent, _, names in os.walk(directory):
            for name in names:
                with suppress(OSError):
                    status = os.stat(os.path.join(parent, name))
                    if stat.S_ISREG(status.st_mode) and (directory in directories or not status.st_nlink):
                        sizes[status.st_dev, status.st_ino] = status.st_blocks * 512
    return sizes


@contextmanager
def report_usage(cluster, label, directories):
    """Yield the peak megabytes by role or command. `directories` have all files of the run."""

    def list_pids(role):
        return filter(None, map(cluster.get_pid, cluster.list_names(role)))

    start_time, peaks, peak_bytes = time.monotonic(), Counter(), Counter()
    start_seconds = {role: sum_cpu_seconds(list_pids(role)) for role in ROLES}

    processes, devices = cluster.read_processes(), {path.stat().st_dev: path.parent for path in directories}

    def read_sample():
        server_pids = {item: pid for item in processes if (pid := cluster.get_pid(item.name))}
        # The children of this process are the running command and the cluster's guard.
        pids = {*list_front_pids((item.address, pid) for item, pid in server_pids.items())}
        pids.update(list_process_tree(os.getpid())[1:])
        trees = {item: list_process_tree(pid) for item, pid in server_pids.items()}
        megabytes = {pid: read_megabytes(pid) for pid in pids.union(*trees.values())}
        peaks["total"] = max(peaks["total"], sum(megabytes.values()))
        for process, tree in trees.items():
            peaks[process.role] = max(peaks[process.role], sum(map(megabytes.get, tree)))
            if process.role == "aggregator":
                sizes = read_file_sizes([cluster.get_data_directory(process.name)], tree)
                peak_bytes["one aggregator"] = max(peak_bytes["one aggregator"], sum(sizes.values()))
        sizes = read_file_sizes(directories, megabytes)
        for device, path in devices.items():
            byte_count = sum(size for key, size in sizes.items() if key[0] == device)
            peak_bytes[path] = max(peak_bytes[path], byte_count)
        time.sleep(SAMPLE_PAUSE_SECONDS)

    with poll_in_background(read_sample):
        yield peaks
    cpu_seconds = {role: sum_cpu_seconds(list_pids(role)) - start_seconds[role] for role in ROLES}
    print(
        f"{label}: {time.monotonic() - start_time:.1f} s",
        "peak MB: " + ", ".join(f"{name} {megabytes:.0f}" for name, megabytes in peaks.items()),
        "CPU s of all servers: "
        + ", ".join(f"{role} {seconds:.1f}" for role, seconds in cpu_seconds.items()),
        "GB: " + ", ".join(f"{path} {byte_count / 1e9:.1f}" for path, byte_count in peak_bytes.items()),
        sep="\n  ",
        flush=True,
    )


def run_command(cluster, member, peaks, *arguments):
    options = "--home", cluster.get_home(member), "--timeout", TIMEOUT
    command, start_time = [sys.executable, "-m", "fedvault", *map(str, arguments + options)], time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        while process.poll() is None:
            with suppress(IndexError, OSError):
                peaks[arguments[0]] = max(peaks[arguments[0]], read_peak_megabytes(process.pid))
            time.sleep(0.02)
    if process.returncode:
        raise subprocess.CalledProcessError(process.returncode, command)
    print(f"  {member} {arguments[0]}: {time.monotonic() - start_time:.1f} s", flush=True)


def download_model(cluster, directory, round_number, peaks):
    """The last member's output stays in `directory`. The homes' equal copies become one file."""
    for member in cluster.members:
        shutil.rmtree(directory, ignore_errors=True)
        options = "--round", round_number, "--wait", "--output", directory
        run_command(cluster, member, peaks, "model", "get", *options)
    first, *others = (next(cluster.get_home(member).glob("cache/models/*")) for member in cluster.members)
    for path in others:
        path.unlink()
        path.hardlink_to(first)


def run_round(cluster, directory, round_number, peaks):
    for index, member in enumerate(cluster.members):
        write_update(directory / "model", directory / "update", (round_number, index))
        run_command(cluster, member, peaks, "submit", directory / "update", "--parent", directory / "model")
        shutil.rmtree(directory / "update")
    download_model(cluster, directory / "model", round_number, peaks)


def measure_rounds(directory, trainer_directory, megabytes, options):
    directories = directory, trainer_directory
    layout = write_small_layout(directory, megabytes * 10**6 // 32)
    names = [f"member-{index:02}" for index in range(4)]
    settings = {
        "aggregation": {"privacy": options.privacy, "aggregators": names[: options.aggregators]},
        "storage_nodes": 4,
        "rounds": {"deadline_seconds": TIMEOUT},
    }
    label = f"{megabytes} MB, {options.privacy}"
    with run_cluster(directory / "cluster", layout=layout, start=False, **settings) as cluster:
        print(f"{label}: {cluster.genesis.config.storage.code}", flush=True)
        for member in cluster.members:
            home = cluster.get_home(member)
            home.symlink_to(shutil.move(home, trainer_directory / member))
        local_aggregators = cluster.list_names("aggregator")[: options.local_aggregators]
        for name in (*cluster.list_names("storage")[: options.local_nodes], *local_aggregators):
            path = cluster.get_data_directory(name)
            path.mkdir(0o700, exist_ok=True)
            path.symlink_to(shutil.move(path, trainer_directory / name))
        spawn_faulty(cluster, set_worker_count, cluster.list_names("aggregator"), [options.workers])
        with report_usage(cluster, f"{label}, model 0", directories) as peaks:
            control.start_processes(cluster, timeout=TIMEOUT)
            download_model(cluster, trainer_directory / "model", 0, peaks)
        for member in cluster.members:
            (cluster.get_home(member) / INITIAL_MODEL_FILE_NAME).unlink(missing_ok=True)
        for number in range(1, options.rounds + 1):
            with report_usage(cluster, f"{label}, round {number}", directories) as peaks:
                run_round(cluster, trainer_directory, number, peaks)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("megabytes", type=int, nargs="+")
    parser.add_argument("--privacy", choices=["masked", "plaintext"], default="masked")
    parser.add_argument("--workers", default="8", help="of each aggregator, whatever the host's cores")
    parser.add_argument("--aggregators", type=int, default=4, help="each needs 9 times the size on its disk")
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--server-directory", help="for the servers' data; default: $TMPDIR")
    parser.add_argument("--local-nodes", type=int, default=0, help="storage nodes that stay in $TMPDIR")
    parser.add_argument("--local-aggregators", type=int, default=0, help="aggregators that stay in $TMPDIR")
    options = parser.parse_args()
    for megabytes in options.megabytes:
        with (
            tempfile.TemporaryDirectory(dir=options.server_directory) as directory,
            tempfile.TemporaryDirectory() as trainer_directory,
        ):
            measure_rounds(Path(directory), Path(trainer_directory), megabytes, options)


if __name__ == "__main__":
    main()
