"""One host's part of the rounds: its servers, its trainers, its faults and its measurements."""

import json
import os
import re
import runpy
import signal
import subprocess
import threading
import time
from collections import Counter, defaultdict
from dataclasses import asdict, dataclass
from datetime import datetime
from fnmatch import fnmatch
from functools import partial
from itertools import chain
from pathlib import Path

from benchmarks.distributed.activity import sample_activity
from benchmarks.distributed.trainer_links import reset_periodically, select_gateways
from fedvault.consensus.context import ValidatorSet
from fedvault.home.directory import Home
from fedvault.local_cluster import control
from fedvault.local_cluster.bench import usage
from fedvault.local_cluster.bench.member import MemberGroup, MemberLocation
from fedvault.local_cluster.bench.traffic import PLAIN_TRAFFIC, TRAFFIC_PRESETS, Traffic
from fedvault.local_cluster.bench.workers import WorkerGroup

MAX_MEMBER_PROCESSES = 32
# Every validator has committed model 0's block after this time.
SETTLE_SECONDS = 5
# The fault pattern that matches the validator which leads its own current view.
LEADER_PATTERN = "leader"

# Release 0.2's package lacks this module, which imports only the standard library.
socket_counters = runpy.run_path(
    Path(__file__).parents[2] / "src/fedvault/local_cluster/bench/socket_counters.py"
)


def read_socket_bytes():
    return dict(socket_counters["read_socket_bytes"]())


@dataclass(frozen=True)
class TrafficAfterHistory(Traffic):
    """The updates of the first `history_count` rounds do not decrypt, so auditors skip them."""

    history_count: int = 0

    def draw_audited_round(self, generator, last_round):
        return self.history_count + super().draw_audited_round(generator, last_round - self.history_count)


def select_traffic(options, round_number, config):
    """The first real round has no history to audit. Releases before 0.4 have no masked rounds."""
    traffic, (history_count, _) = TRAFFIC_PRESETS[options.traffic], options.history
    if round_number > history_count + 1:
        return TrafficAfterHistory(**asdict(traffic), history_count=history_count)
    return traffic.get_warm_up(True) if getattr(config, "is_masked", False) else PLAIN_TRAFFIC


def read_host_cpu_ticks():
    """Return the machine's busy and total ticks. Busy includes the kernel's work and stolen time."""
    ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    return sum(ticks) - ticks[3] - ticks[4], sum(ticks)


class Host:
    """The processes of the members `names` in `cluster`. The trainers' processes end with `stack`."""

    def __init__(self, stack, options, cluster, names):
        self._options, self._cluster = options, cluster
        self._servers = cluster.select_processes()
        self._log_offsets, self.worker_pids = defaultdict(int), []
        self._start_servers()
        self._config = Home(cluster.auditor_home).genesis.config
        trainers = list(self._config.trainers)
        self._trainer_count = len(trainers)
        locations = [
            MemberLocation(cluster.get_member_home(name), trainers.index(name), None)
            for name in names
            if name in trainers
        ]
        process_count = min(len(locations), MAX_MEMBER_PROCESSES)
        self._groups = [locations[index::process_count] for index in range(process_count)]
        if options.gateways and options.role == "trainer":
            os.environ["FEDVAULT_GATEWAY"] = select_gateways(self._config, names[0])
        self._members = WorkerGroup(stack)

    def _start_servers(self):
        if self._servers:
            # The aggregators' debug logs have the times of their jobs.
            aggregators = [process for process in self._servers if process.role == "aggregator"]
            control.spawn_processes(self._cluster, aggregators, {"FEDVAULT_LOG_LEVEL": "debug"})
            control.start_processes(self._cluster, timeout=self._options.timeout)

    def write_history(self, channel):
        # Releases before 0.4 lack its imports.
        from benchmarks.distributed.stored_history import StoredHistory

        time.sleep(SETTLE_SECONDS)
        control.stop_processes(self._cluster)
        if validator := next((item for item in self._servers if item.role == "validator"), None):
            history = StoredHistory(self._cluster, validator, *self._options.history)
            history.write_rounds(channel.exchange_value)
        else:
            channel.exchange_value(None)
        self._start_servers()

    def start_members(self):
        for group in self._groups:
            self._members.start_worker(partial(MemberGroup, group, self._options.timeout))
        self._members.receive_results()

    def _call_members(self, method_name, values, *arguments):
        """Call each process with `arguments`, and with its trainers' items of `values`."""
        calls = [(*arguments, [values[item.member_index] for item in group]) for group in self._groups]
        self._members.send_calls(method_name, calls)
        return self._members.receive_results()

    def _list_processes(self):
        yield from (("member", pid) for pid in self._members.pids)
        yield from (("inspector", item) for pid in self.worker_pids for item in usage.list_process_tree(pid))
        for process in self._servers:
            if pid := self._cluster.get_pid(process.name):
                yield from ((process.role, item) for item in usage.list_process_tree(pid))

    def _is_leader(self, process):
        """Each host asks its own validators, so during a view change there may be no leader, or two."""
        if process.role != "validator" or not (status := control.fetch_statuses(self._cluster, [process])[0]):
            return False
        key = ValidatorSet(0, self._config.validator_keys, b"").get_leader(int(status.gauges["view"]))
        return key == self._config.validator_endpoints[process.member].public_key

    def _signal_servers(self, pattern, signal_number):
        """Return the names of the servers that have been signalled."""
        names = []
        for process in self._servers:
            is_match = (
                self._is_leader(process) if pattern == LEADER_PATTERN else fnmatch(process.name, pattern)
            )
            if is_match and (pid := self._cluster.get_pid(process.name)):
                # A server leads the process group of its workers.
                os.killpg(pid, signal_number)
                names.append(process.name)
        return names

    def _fetch_request_counts(self):
        """Return the servers' counts by "ROLE TYPE". Release 0.2 has none."""
        counts, statuses = Counter(), control.fetch_statuses(self._cluster, self._servers)
        for process, status in zip(self._servers, statuses, strict=True):
            for name, count in getattr(status, "request_counts", {}).items():
                counts[f"{process.role} {name}"] += count
        return counts

    def _read_log_events(self, start):
        """Return the last time since `start` of each kind of finished job, and each warning's count."""
        jobs, warnings = {}, defaultdict(int)
        for process in self._servers:
            with open(self._cluster.get_log_path(process.name), "rb") as log:
                log.seek(self._log_offsets[process.name])
                lines = log.readlines()
                self._log_offsets[process.name] = log.tell()
            for entry in (json.loads(line) for line in lines if re.fullmatch(rb"\{.*\}\n", line)):
                logged_at, words = datetime.fromisoformat(entry["time"]).timestamp(), entry["message"].split()
                if logged_at > start and entry["level"] not in ("debug", "info"):
                    warnings[f"{process.role}: {re.sub('[0-9]+', 'N', entry['message'])[:80]}"] += 1
                elif logged_at > start and words[0] == "finished":
                    jobs[words[1]] = logged_at
                elif logged_at > start and re.fullmatch(r"round \S+ has ended", entry["message"]):
                    jobs["certified"] = logged_at
        return {"jobs": jobs, "warnings": warnings}

    def run_round(self, channel, round_number, spread_seconds):
        traffic = select_traffic(self._options, round_number, self._config)
        schedules = traffic.draw_schedules(self._trainer_count, spread_seconds, round_number)
        self._call_members("prepare_updates", traffic.draw_norm_factors(self._trainer_count))
        # Release 0.2 lacks `sync_file_system`.
        subprocess.run(["sync", "-f", self._cluster.directory], check=True)
        processes = list(self._list_processes())
        # The reply follows the check of the previous model, whose reads must not count as this round's.
        channel.exchange_value(None)
        initial_requests, initial_bytes = self._fetch_request_counts(), read_socket_bytes()
        start = channel.exchange_value(None)
        last_arrival = start + max(schedule.submit_seconds for schedule in schedules)
        failed_servers = []
        faults = [
            threading.Timer(
                last_arrival + seconds - time.time(),
                lambda *arguments: failed_servers.extend(self._signal_servers(*arguments)),
                (pattern, signal.Signals[f"SIG{name}"]),
            )
            for number, name, seconds, pattern in self._options.faults
            if number == round_number
        ]
        initial_ticks = read_host_cpu_ticks()
        with (
            usage.measure_cpu_seconds(processes) as cpu_seconds,
            sample_activity([pid for _, pid in processes]) as activity,
            reset_periodically(self._members.pids, dict(self._options.resets).get(round_number)) as resets,
        ):
            for timer in faults:
                timer.daemon = True
                timer.start()
            times = chain(*self._call_members("run_round", schedules, start))
            # The reply follows the slowest member's model, so the work below delays no member.
            channel.exchange_value(
                [
                    [item.member_index, asdict(entry)]
                    for item, entry in zip(chain(*self._groups), times, strict=True)
                ]
            )
        busy_ticks, total_ticks = (
            end - begin for begin, end in zip(initial_ticks, read_host_cpu_ticks(), strict=True)
        )
        roles = socket_counters["sum_socket_bytes"](processes, initial_bytes, read_socket_bytes())
        for role, entry in roles.items():
            entry["cpu_seconds"] = cpu_seconds[role]
            entry["peak_memory_bytes"] = max(
                usage.read_peak_memory(pid) for item, pid in processes if item == role
            )
        report = {"roles": roles, "cpu_use": busy_ticks / max(1, total_ticks), **self._read_log_events(start)}
        report |= {
            "activity": activity,
            "failed_servers": failed_servers,
            "reset_counts": resets,
            "member_indexes": [item.member_index for item in chain(*self._groups)],
        }
        if faults:
            for timer in faults:
                timer.cancel()
                timer.join()
            self._signal_servers("*", signal.SIGCONT)
            self._start_servers()
        report["requests"] = self._fetch_request_counts() - initial_requests
        channel.send_value(report | {"model_hashes": list(chain(*self._members.call_all("hash_models")))})
