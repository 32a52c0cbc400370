"""A local cluster behind proxies, with one load process for each task at each member and the auditor."""

import os
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from functools import partial
from itertools import chain, filterfalse
from pathlib import Path

from fedvault.local_cluster.control import fetch_statuses
from fedvault.local_cluster.directory import AUDITOR_NAME
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import wait_until
from tests.history.inspection import count_degraded_blobs, list_stored_blobs
from tests.history.proxy import create_environment
from tests.history.recorder import Recorder
from tests.history.records import HistoryWriter
from tests.history.recovery import (
    RECOVERY_TIMEOUT_SECONDS,
    poll_while,
    read_storage_status,
    run_command,
    wait_for_new_round,
    wait_for_redundancy,
)
from tests.history.restoration import list_shard_keys, list_unrestored_shards

OBSERVATION_INTERVAL_SECONDS = 0.5


class System:
    """The cluster under test and its load processes, which the context manager ends.

    Each task has its own history. `writer` records what they share, such as the faults.
    """

    def __init__(self, cluster, proxies, history_directory, seed):
        self.cluster, self.proxies, self.seed = cluster, proxies, seed
        self.writer = HistoryWriter(history_directory, "injector")
        self.auditor_name = AUDITOR_NAME
        # `lock` guards which processes run. `governance_lock` is held during each change of the consortium.
        self.lock, self.governance_lock = threading.RLock(), threading.Lock()
        self.history_directories, self.audit_watch = {"default": history_directory}, None
        self.processes = {process.name: process for process in cluster.select_processes()}
        self.clients, self.running, self.restart_times = {}, set(), {}
        self.damaged_nodes, self.lying_members, self._shards_at_kill = set(), [], {}
        self.inspectors, self.lying_inspectors = list(cluster.genesis.config.active_inspectors), []
        self.executor, self.pending = ThreadPoolExecutor(8), []
        self.deleted_shards = set()
        self._observed_at, self._burst_interval = 0.0, None

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        for name in list(self.clients):
            self.kill_client(name)
        self._stop_audit_watch()
        self.executor.shutdown(cancel_futures=True)

    def _spawn_module(self, log_name, *arguments):
        command, environment = [sys.executable, "-m", *map(str, arguments)], os.environ | create_environment()
        with open(self.cluster.get_log_path(log_name), "ab") as log:
            return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log, env=environment)

    def start_client(self, name):
        command = ["tests.history", "load", "--home", self.cluster.get_home(name), "--seed", self.seed]
        command += ["--burst-interval", self._burst_interval] if self._burst_interval else []
        command += ["--false-masks"] if name in self.lying_members else []
        self.clients[name] = [
            self._spawn_module(
                f"{name}-load", *command, "--task", task, "--history", directory, "--until-stdin-closes"
            )
            for task, directory in self.history_directories.items()
        ]

    def kill_client(self, name):
        for load in (loads := self.clients.pop(name, [])):
            load.kill()
            load.communicate()
        return bool(loads)

    def start_servers(self):
        self.cluster.start(environment=create_environment())
        self.running = set(self.processes)

    def create_task(self, task, layout):
        execute_proposal(self.cluster, "--create-task", task, "--layout", layout, "--accept-risks")
        self.history_directories[task] = self.writer.directory.with_name(f"history-{task}")

    def start_load(self, burst_interval=None):
        self._burst_interval = burst_interval
        for name in (*self.cluster.members, self.auditor_name):
            self.start_client(name)

    def start_audit_watch(self):
        self.writer.record_event("audit_watch", {})
        options = ("--home", self.cluster.auditor_home, "--workers", 1)
        self.audit_watch = self._spawn_module("audit-watch", "fedvault", "audit", "watch", *options)

    def _stop_audit_watch(self):
        if watch := self.audit_watch:
            self.audit_watch = None
            if watch.poll() is not None:
                self._record_exit("audit-watch")
            watch.kill()
            watch.communicate()

    def get_auditor(self, task="default"):
        return self.cluster.get_client(self.auditor_name, task)

    def switch_auditor(self, name):
        """Move the auditor's load, its audit watch and all observations to the auditor `name`."""
        self.kill_client(self.auditor_name)
        self.auditor_name, self.cluster.auditor_home = name, self.cluster.get_home(name)
        self.start_client(name)
        if self.audit_watch:
            self._stop_audit_watch()
            self.start_audit_watch()

    def stop_load(self):
        self._stop_audit_watch()
        for load in chain(*self.clients.values()):
            load.stdin.close()
        while self.clients:
            name, loads = self.clients.popitem()
            if [load for load in loads if load.wait(RECOVERY_TIMEOUT_SECONDS)]:
                self._record_exit(f"{name}-load")

    def run_changes(self):
        """Return a context manager within which the consortium changes."""
        return nullcontext()

    def is_lying(self, name):
        return self.processes[name].member in (*self.lying_members, *self.lying_inspectors)

    def spawn_processes(self, names):
        self.cluster.start(*names, wait=False, environment=create_environment())

    def _note_damage(self, name):
        if self.processes[name].role == "validator":
            self.restart_times[name] = time.time()
        elif self.processes[name].role == "storage":
            self.damaged_nodes.add(name)
            remaining = list_shard_keys(self.cluster.get_data_directory(name))
            self.deleted_shards |= self._shards_at_kill[name] - remaining

    def start_processes(self, names, is_damaged=False):
        for name in filterfalse(self.is_lying, names) if is_damaged else ():
            self._note_damage(name)
        self.spawn_processes(names)
        self.running.update(names)

    def add_process(self, name):
        """Start and return a process that the genesis did not need."""
        self.processes = self.processes | {name: self.cluster.select_processes([name])[0]}
        self.start_processes([name])
        return self.processes[name]

    def kill_processes(self, names, is_graceful=False):
        with self.lock:
            self._restart_exited(names)
            self.running.difference_update(names)
        if names:
            (self.cluster.stop if is_graceful else self.cluster.kill)(*names)
        for name in names:
            self._shards_at_kill[name] = list_shard_keys(self.cluster.get_data_directory(name))

    def restart_after_exit(self, name):
        def restart_process():
            wait_until(lambda: self.cluster.get_pid(name) is None, RECOVERY_TIMEOUT_SECONDS)
            self.start_processes([name])

        self.writer.record_call("await_exit", {"name": name, "is_required": True}, restart_process, str)

    def list_worker_pids(self, name):
        pid = self.cluster.get_pid(name)
        paths = Path(f"/proc/{pid}/task").glob(f"{pid}/children")
        return [int(text) for path in paths for text in path.read_text().split()]

    def copy_data_directory(self, name, target):
        def is_stopped():
            tasks = Path(f"/proc/{self.cluster.get_pid(name)}/task").glob("*/stat")
            return all(path.read_text().rpartition(") ")[2][0] == "T" for path in tasks)

        self.cluster.pause(name)
        wait_until(is_stopped, interval=0.005)
        shutil.copytree(self.cluster.get_data_directory(name), target)
        self.cluster.resume(name)

    def _run_as_owner(self, node, *arguments):
        home = self.cluster.get_home(self.processes[node].member)

        def retry_command():
            deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
            while (result := run_command(home, *arguments)).exit_status == 4:
                if time.monotonic() > deadline:
                    break
            assert result.exit_status == 0, f"{arguments}: {result}"

        self.pending.append(self.executor.submit(retry_command))

    def destroy_nodes(self, names):
        self.kill_processes(names)
        self.cluster.wipe(*names)
        for name in names:
            self.writer.record_event("damage_disk", {"name": name})
            self.damaged_nodes.discard(name)
            self.deleted_shards |= self._shards_at_kill[name]
            self._run_as_owner(name, "node", "declare-lost", name)

    def _record_exit(self, name):
        self.writer.record_event("unexpected_exit", {"name": name}, self.cluster.read_log(name)[-500:])

    def _restart_exited(self, names):
        for name in names:
            if name in self.running and self.cluster.get_pid(name) is None:
                self._record_exit(name)
                self.start_processes([name])

    def _record_recovered_logs(self):
        if not (names := [name for name in self.restart_times if name in self.running]):
            return
        statuses = fetch_statuses(self.cluster, self.cluster.select_processes(names), 0.3)
        for name, status in zip(names, statuses, strict=True):
            if status and status.state == "ready":
                member, restarted_at = self.processes[name].member, self.restart_times.pop(name)
                Recorder(self.get_auditor(), self.writer, 10.0).list_records(
                    member, restarted_at=restarted_at
                )

    def observe_processes(self):
        """Record processes that exited, and the log of each damaged validator as soon as it is `ready`."""
        with self.lock:
            if time.monotonic() >= self._observed_at + OBSERVATION_INTERVAL_SECONDS:
                self._restart_exited(list(self.running))
                self._record_recovered_logs()
                self._observed_at = time.monotonic()

    def wait_for_new_round(self, task="default"):
        return wait_for_new_round(partial(self.get_auditor, task), self.observe_processes)

    def await_progress(self):
        """Return whether every process becomes ready and, in each unfinished task, a later round ends."""

        def wait_for_round():
            numbers = list(map(self.wait_for_new_round, self.read_head().config.task_names))
            honest_names = [name for name in self.running if not self.is_lying(name)]
            self.cluster.start(*honest_names, timeout=RECOVERY_TIMEOUT_SECONDS)
            return numbers

        return self.writer.record_call("await_progress", {}, wait_for_round, lambda value: value)[1] is None

    def _run_as_auditor(self, function, *arguments):
        client = self.get_auditor()
        return client.run(function(client.session, *arguments), RECOVERY_TIMEOUT_SECONDS)

    def read_head(self):
        return self._run_as_auditor(lambda session: session.ledger.read_barrier())

    def count_degraded_blobs(self):
        """`storage status` repeats the servers' claims, so it counts only if none of them lies."""
        if not self.lying_members:
            status = read_storage_status(self.cluster.auditor_home)
            if status.get("degraded_count", 1) or status["unreadable_count"]:
                return status
        return self._run_as_auditor(count_degraded_blobs, self.lying_members)

    def _await_empty_list(self, operation, list_pending):
        wait = partial(poll_while, list_pending, on_poll=self.observe_processes)
        return self.writer.record_call(operation, {}, wait, list)[0] == []

    def await_restoration(self, shard_keys, stopped_name=None):
        """Return whether each of `shard_keys` gets to an active node other than `stopped_name`."""

        def list_pending():
            head = self.read_head()
            entries = self._run_as_auditor(lambda session: list_stored_blobs(session.ledger, head))
            return list_unrestored_shards(
                self.cluster, head.config, entries, shard_keys, self.lying_members, stopped_name
            )

        return not shard_keys or self._await_empty_list("await_restoration", list_pending)

    def _await_active_nodes(self):
        def list_pending():
            names = {node.name for node in self.read_head().config.nodes.values() if node.state != "active"}
            return sorted(filterfalse(self.is_lying, names & self.running))

        return self._await_empty_list("await_active_nodes", list_pending)

    def await_repair(self):
        """Return whether every blob gets all its shards, and every honest node that runs becomes active.

        Deleted shards and lost nodes must return without a command. Only then are the damaged nodes scrubbed,
        because their own scrub may take days to find a modified file.
        """

        def scrub_and_wait():
            while self.damaged_nodes:
                node = self.damaged_nodes.pop()
                self._run_as_owner(node, "storage", "scrub", "--node", node)
            while self.pending:
                self.pending.pop().result()
            return wait_for_redundancy(self.count_degraded_blobs, self.observe_processes)

        deleted_shards, self.deleted_shards = self.deleted_shards, set()
        if not (self.await_restoration(deleted_shards) and self._await_active_nodes()):
            return False
        status, _ = self.writer.record_call("await_repair", {}, scrub_and_wait, lambda value: value)
        return status is not None and not status["degraded_count"] and self._await_active_nodes()
