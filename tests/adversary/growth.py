"""The ledger, disk and memory of a run's honest servers, against the bounds of docs/limits.md."""

import re
from contextlib import suppress
from pathlib import Path

from fedvault.formats.blobs import BlobHeader
from fedvault.shards.file_layout import compute_file_size
from tests.adversary import costs
from tests.adversary.checks import require


def _read_memory_bytes(process_id, field):
    status = Path(f"/proc/{process_id}/status").read_text()
    return 1024 * int(re.search(rf"{field}:\s*(\d+) kB", status)[1])


def _measure_files(directory, pattern):
    byte_count = 0
    for path in directory.rglob(pattern):
        with suppress(FileNotFoundError):
            byte_count += path.stat().st_size
    return byte_count


class GrowthChecker:
    """The usage of each honest server since the start of the run."""

    def __init__(self, cluster, checker):
        self._cluster, self._checker = cluster, checker
        self._initial_memory = {
            item.name: _read_memory_bytes(cluster.get_pid(item.name), "VmRSS")
            for item in checker.honest_processes
        }
        # By (role, resource): the highest (usage, bound) in bytes.
        self._peaks = {}

    def _check_usage(self, process, resource, byte_count, bound):
        key = process.role, resource
        self._peaks[key] = max(self._peaks.get(key, ()), (byte_count, bound))
        message = f"growth: {process.name} uses {byte_count} bytes of {resource}, expected at most {bound}"
        require(byte_count <= bound, message)

    def check_growth(self):
        view = self._checker.view
        round_count = view.state.round.number + 1
        header = BlobHeader(round_count, view.name, view.genesis.max_payload_length, view.config.storage.code)
        first_day, later_day = costs.read_documented_costs()["Ledger"]
        ledger_bound = first_day + round_count // costs.ROUNDS_PER_DAY * later_day
        honest_bytes = sum(
            compute_file_size(item.blob.header) for item in self._checker.list_honest_entries()
        )
        disk_bound = honest_bytes + sum(costs.compute_disk_costs(header, round_count).values())
        for process in self._checker.honest_processes:
            peak_bytes = _read_memory_bytes(self._cluster.get_pid(process.name), "VmHWM")
            bound = sum(costs.compute_memory_costs(process.role, header, len(view.config.members)).values())
            self._check_usage(process, "memory", peak_bytes - self._initial_memory[process.name], bound)
            directory = self._cluster.get_data_directory(process.name)
            if process.role == "validator":
                self._check_usage(process, "disk", _measure_files(directory, "*"), ledger_bound)
            elif process.role == "storage":
                self._check_usage(process, "disk", _measure_files(directory, "*.shard"), disk_bound)

    def describe_usage(self):
        return [
            f"{role} {resource}: {byte_count / 1e6:.1f} MB of at most {bound / 1e6:.1f} MB"
            for (role, resource), (byte_count, bound) in sorted(self._peaks.items())
        ]
