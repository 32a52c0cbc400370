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
from itertools import chain
from pathlib import Path

from fedvault.client.storage_admin import find_node
from fedvault.local_cluster.control import fetch_statuses
from fedvault.local_cluster.directory import AUDITOR_NAME
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import wait_until
from tests.history.proxy import create_environment
from tests.history.recorder import Recorder
from tests.history.records import HistoryWriter
from tests.history.recovery import (
    RECOVERY_TIMEOUT_SECONDS,
    read_storage_status,
    run_command,
    wait_for_new_round,
    wait_for_redundancy,
)
from tests.history.restoration import Restoration, list_shard_files

OBSERVATION_INTERVAL_SECONDS = 0.5
NODE_STATE_TIMEOUT_SECONDS = 2.0


class System:
    """The cluster under test and its load processes, which the context manager ends.

    Each task has its own history. `writer` records what they share, such as the faults.
    """

    def __init__(self, cluster, set_partition, history_directory, seed):
        self.cluster, self.set_partition, self.seed = cluster, set_partition, seed
        self.writer = HistoryWriter(history_directory, "injector")
        self.recorder = Recorder(cluster.get_client(), self.writer, RECOVERY_TIMEOUT_SECONDS)
        self.history_directories, self.audit_watch = {"default": history_directory}, None
        self.processes = {process.name: process for process in cluster.select_processes()}
        self.clients, self.running, self.restart_times = {}, set(), {}
        self.damaged_nodes, self.lying_members, self._shards_at_kill = set(), [], {}
        self.executor, self.pending = ThreadPoolExecutor(8), []
        self._observers, self._observers_stopped = [], threading.Event()
        self._observed_at, self._burst_interval = 0.0, None

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        for name in list(self.clients):
            self.kill_client(name)
        self._stop_audit_watch()
        self._stop_observers()
        self.executor.shutdown(cancel_futures=True)

    def _spawn_module(self, log_name, *arguments):
        command, environment = [sys.executable, "-m", *map(str, arguments)], os.environ | create_environment()
        with open(self.cluster.get_log_path(log_name), "ab") as log:
            return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log, env=environment)

    def start_client(self, name):
        command = ["tests.history", "load", "--home", self.cluster.get_home(name), "--seed", self.seed]
        command += ["--burst-interval", self._burst_interval] if self._burst_interval else []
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
        execute_proposal(self.cluster, "--create-task", task, "--layout", layout)
        self.history_directories[task] = self.writer.directory.with_name(f"history-{task}")

    def start_load(self, burst_interval=None):
        self._burst_interval = burst_interval
        for name in (*self.cluster.members, AUDITOR_NAME):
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
        return self.processes[name].member in self.lying_members

    def spawn_processes(self, names):
        self.cluster.start(*names, wait=False, environment=create_environment())

    def _read_node_state(self, name, timeout=NODE_STATE_TIMEOUT_SECONDS):
        """Return the storage node's state and the ledger's record count."""
        client = self.recorder.client
        head = client.run(client.session.ledger.read_barrier(), timeout)
        return find_node(head.config, name).state, head.state.record_count

    def _record_shard_damage(self, name):
        """Record the damage since the node was killed, and observe its restoration in a thread."""
        self.damaged_nodes.add(name)
        config, member = self.cluster.genesis.config, self.processes[name].member
        restoration = Restoration(self.cluster.get_data_directory(name), self._shards_at_kill[name])
        damage = {
            "name": name,
            "byte_count": sum(restoration.sizes.values()),
            "blob_bytes": max(restoration.sizes.values(), default=0) * config.storage.code.data_shards,
            "link_mbit": config.link_rates[member],
            "node_count": sum(owner.name == member for owner in config.node_owners.values()),
        }
        wait = partial(
            restoration.wait_for_declaration,
            partial(self._read_node_state, name),
            lambda: name in self.running,
            self._observers_stopped,
        )
        arguments = ("shard_damage", damage, wait, lambda value: value)
        self._observers.append(threading.Thread(target=self.writer.record_call, args=arguments))
        self._observers[-1].start()

    def _stop_observers(self):
        self._observers_stopped.set()
        while self._observers:
            self._observers.pop().join()
        self._observers_stopped.clear()

    def start_processes(self, names, is_damaged=False):
        if is_damaged:
            roles = {name: self.processes[name].role for name in names if not self.is_lying(name)}
            self.restart_times |= {name: time.time() for name in roles if roles[name] == "validator"}
            for name in roles:
                if roles[name] == "storage":
                    self._record_shard_damage(name)
        self.spawn_processes(names)
        self.running.update(names)

    def kill_processes(self, names, is_graceful=False):
        self._restart_exited(names)
        self.running.difference_update(names)
        if names:
            (self.cluster.stop if is_graceful else self.cluster.kill)(*names)
        for name in names:
            self._shards_at_kill[name] = list_shard_files(self.cluster.get_data_directory(name))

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

    def _is_declared_lost(self, name):
        return self._read_node_state(name, RECOVERY_TIMEOUT_SECONDS)[0] == "lost"

    def _run_as_owner(self, node, *arguments):
        home = self.cluster.get_home(self.processes[node].member)

        def retry_command():
            deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
            while (result := run_command(home, *arguments)).exit_status == 4:
                if time.monotonic() > deadline:
                    break
            # A lost node restores nothing. `losses` checks its declaration, and its shards must still move.
            if "damaged shards remain" in result.stdout and self._is_declared_lost(node):
                return
            assert result.exit_status == 0, f"{arguments}: {result}"

        self.pending.append(self.executor.submit(retry_command))

    def destroy_nodes(self, names):
        self.kill_processes(names)
        self.cluster.wipe(*names)
        for name in names:
            self.damaged_nodes.discard(name)
            self._run_as_owner(name, "node", "declare-lost", name)

    def _record_exit(self, name):
        self.writer.record_event("unexpected_exit", {"name": name}, self.cluster.read_log(name)[-500:])

    def _restart_exited(self, names):
        for name in names:
            if name in self.running and self.cluster.get_pid(name) is None:
                self._record_exit(name)
                self.start_processes([name])

    def observe_processes(self):
        """Record processes that exited, and the log of each damaged validator as soon as it is `ready`."""
        if time.monotonic() < self._observed_at + OBSERVATION_INTERVAL_SECONDS:
            return
        self._restart_exited(list(self.running))
        names = [name for name in self.restart_times if name in self.running]
        statuses = (
            fetch_statuses(self.cluster, [self.processes[name] for name in names], 0.3) if names else []
        )
        for name, status in zip(names, statuses, strict=True):
            if status and status.state == "ready":
                member, restarted_at = self.processes[name].member, self.restart_times.pop(name)
                recorder = Recorder(self.recorder.client, self.writer, 10.0)
                recorder.list_records(member, restarted_at=restarted_at)
        self._observed_at = time.monotonic()

    def await_progress(self):
        """Return whether every process becomes ready and, in each task, a later round ends."""

        def wait_for_round():
            numbers = [
                wait_for_new_round(self.cluster.get_client(task=task), self.observe_processes)
                for task in self.history_directories
            ]
            honest_names = [name for name in self.running if not self.is_lying(name)]
            self.cluster.start(*honest_names, timeout=RECOVERY_TIMEOUT_SECONDS)
            return numbers

        return self.writer.record_call("await_progress", {}, wait_for_round, lambda value: value)[1] is None

    def count_degraded_blobs(self):
        return read_storage_status(self.cluster.auditor_home)

    def await_repair(self):
        """Scrub the nodes with damaged disks; return whether every blob then gets all its shards."""

        def scrub_and_wait():
            while self.damaged_nodes:
                node = self.damaged_nodes.pop()
                self._run_as_owner(node, "storage", "scrub", "--node", node)
            while self.pending:
                self.pending.pop().result()
            return wait_for_redundancy(self.count_degraded_blobs, self.observe_processes)

        status, _ = self.writer.record_call("await_repair", {}, scrub_and_wait, lambda value: value)
        self._stop_observers()
        return status is not None and not status["degraded_count"]
