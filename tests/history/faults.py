"""Seeded faults for a local cluster.

Outages may exceed every tolerance. Damage to disks may not, because no system survives that: between two
calls of `reset_damage`, at most f validators, a minority of the inspectors, and either `parity_shards`
storage nodes or one region's nodes lose data, less what the liars hold. The seed fixes the sequence of draws,
but not their timing.
"""

import math
import os
import random
import shutil
import signal
import time
from contextlib import contextmanager

from tests.cluster.harness import wait_until

ROLE_WEIGHTS = {"validator": 3, "storage": 3, "aggregator": 2, "inspector": 3}
ROLES = ("validator", "storage", "aggregator")
FAULT_WEIGHTS = {
    "kill": 20,
    "pause": 14,
    "stop": 4,
    "wipe": 9,
    "rollback": 9,
    "corrupt": 9,
    "kill_client": 8,
    "kill_worker": 4,
    "pause_worker": 4,
    "partition": 8,
    "lose_nodes": 2,
    "no_quorum": 2,
    "split": 2,
    "kill_role": 1,
    "kill_all": 1,
}
LYING_FAULT_WEIGHTS = FAULT_WEIGHTS | {"change_lies": 18}


def corrupt_files(directory, generator):
    """Flip bits in, truncate, overwrite or delete some files, and return what was done."""
    paths = sorted(path for path in directory.rglob("*") if path.is_file() and path.stat().st_size)
    # Most of a storage node's files are shards, so its few other files get a draw of their own.
    top_level = [path for path in paths if path.parent == directory]
    chosen = generator.sample(paths, min(len(paths), generator.choice([1, 3, 30])))
    chosen += generator.sample(top_level, min(len(top_level), generator.randint(0, 1)))
    actions = []
    for path in dict.fromkeys(chosen):
        content = bytearray(path.read_bytes())
        action = generator.choice(["flip", "flip", "truncate", "zero", "delete"])
        offset = generator.randrange(len(content))
        if action == "flip":
            for index in (
                offset,
                *(generator.randrange(len(content)) for _ in range(generator.randrange(8))),
            ):
                content[index] ^= 1 << generator.randrange(8)
        elif action == "truncate":
            del content[offset:]
        elif action == "zero":
            content[offset : offset + 4096] = bytes(len(content[offset : offset + 4096]))
        path.unlink() if action == "delete" else path.write_bytes(content)
        actions.append(f"{action} {path.relative_to(directory)} at {offset}")
    return actions


class FaultInjector:
    """The source of a run's faults.

    `system` is a System. Each `_inject_*` returns the affected names and the undo function.
    """

    def __init__(self, system, seed, max_fault_seconds):
        self.system, self.cluster, self.writer = system, system.cluster, system.writer
        self.generator, self.max_fault_seconds = random.Random(seed), max_fault_seconds
        config = self.cluster.genesis.config
        self.processes = {process.name: process for process in self.cluster.select_processes()}
        self.fault_limit = (len(config.members) - 1) // 3
        self.tolerances = {
            "validator": self.fault_limit,
            "storage": config.storage.code.parity_shards,
            "aggregator": len(config.aggregators) - config.aggregator_threshold,
        }
        if inspector_count := len(config.tasks.inspectors):
            self.tolerances["inspector"] = (inspector_count - 1) // 2
        lying_count = len(system.lying_members)
        self.weights = LYING_FAULT_WEIGHTS if lying_count else FAULT_WEIGHTS
        self.damage_limits = {
            "validator": self.fault_limit - lying_count,
            "storage": self.tolerances["storage"] - lying_count * config.storage.member_cap,
            "aggregator": math.inf,
            "inspector": self.tolerances.get("inspector", 0) - len(system.lying_inspectors),
        }
        self.active_faults, self.snapshots, self.lost_nodes = [], {}, set()
        self.reserved_names, self._required_role = set(), None
        self.reset_damage()

    def reset_damage(self):
        """Call this once every damaged process has recovered."""
        self.damage_budgets = dict(self.damage_limits)

    def _list_faulty_names(self):
        return {name for _, names, _ in self.active_faults for name in names}

    @contextmanager
    def reserve_processes(self, is_selected):
        """Yield the names of the selected processes once they have no fault. They get none in the context."""

        def try_reservation():
            with self.system.lock:
                names = {name for name, item in self.processes.items() if is_selected(item)} - self.lost_nodes
                if names & self.reserved_names:
                    return None
                self.reserved_names |= names
                return names

        def have_faults_ended():
            with self.system.lock:
                return not names & self._list_faulty_names()

        names = wait_until(try_reservation, math.inf)
        try:
            wait_until(have_faults_ended)
            yield sorted(names)
        finally:
            with self.system.lock:
                self.reserved_names -= names

    def replace_process(self, name, successor):
        with self.system.lock:
            del self.processes[name]
            self.snapshots.pop(name, None)
            self.processes[successor.name] = successor

    def _list_names(self, role=None):
        """Return the processes that are under no fault."""
        busy = self.lost_nodes | self.reserved_names | self._list_faulty_names()
        return [
            name for name, item in self.processes.items() if role in (None, item.role) and name not in busy
        ]

    def _choose_names(self, role, candidates=None, max_count=math.inf):
        """Return some processes of `role`, which keeps its outages within the tolerance."""
        available = self._list_names(role)
        down = {name for name, item in self.processes.items() if item.role == role}.difference(available)
        down_count = len(down - self.lost_nodes - self.reserved_names if role == "storage" else down)
        candidates = [name for name in available if candidates is None or name in candidates]
        limit = min(self.tolerances[role] - down_count, len(candidates), max_count)
        if limit < 1:
            return []
        return self.generator.sample(candidates, self.generator.choice([1, self.generator.randint(1, limit)]))

    def _choose_role(self):
        roles = list(self.tolerances)
        return self._required_role or self.generator.choices(roles, [ROLE_WEIGHTS[role] for role in roles])[0]

    def _inject_kill(self, names=None):
        names = self._choose_names(self._choose_role()) if names is None else names
        self.system.kill_processes(names)
        return names, lambda: self.system.start_processes(names)

    def _inject_change_lies(self):
        """A lying server draws its behaviors at each start."""
        names = list(filter(self.system.is_lying, self._list_names(self._choose_role())))
        self.system.kill_processes(names)
        self.system.start_processes(names)
        return names, lambda: None

    def _inject_stop(self):
        names = self._choose_names(self._choose_role())
        self.system.kill_processes(names, is_graceful=True)
        return names, lambda: self.system.start_processes(names)

    def _inject_pause(self, names=None):
        names = self._choose_names(self._choose_role()) if names is None else names
        self.cluster.pause(*names)
        return names, lambda: self.cluster.resume(*names)

    def _signal_worker(self, signal_number):
        """Signal one worker process of an aggregator. Return its name in a list, and the worker's pid."""
        names = self._choose_names("aggregator", max_count=1)
        if not (pids := [pid for name in names for pid in self.system.list_worker_pids(name)]):
            return [], None
        os.kill(pid := self.generator.choice(pids), signal_number)
        return names, pid

    def _inject_kill_worker(self):
        """The aggregator then exits by itself, and its supervisor restarts it."""
        names, _ = self._signal_worker(signal.SIGKILL)
        self.system.running.difference_update(names)
        return names, lambda: self.system.restart_after_exit(*names)

    def _inject_pause_worker(self):
        """The aggregator still answers, but does no arithmetic for some slices."""
        names, pid = self._signal_worker(signal.SIGSTOP)
        return names, lambda: os.kill(pid, signal.SIGCONT)

    def _damage_disks(self, damage, candidates=None):
        role = self._choose_role()
        names = self._choose_names(role, candidates, self.damage_budgets[role])
        self.damage_budgets[role] -= len(names)
        self.system.kill_processes(names)
        for name in names:
            details = damage(name, self.cluster.get_data_directory(name))
            self.writer.record_event("damage_disk", {"name": name}, details)
        return names, lambda: self.system.start_processes(names, is_damaged=True)

    def _inject_wipe(self):
        return self._damage_disks(lambda name, _: self.cluster.wipe(name))

    def _inject_corrupt(self):
        seed = self.generator.random()
        return self._damage_disks(lambda name, path: corrupt_files(path, random.Random(f"{seed}:{name}")))

    def _inject_rollback(self):
        def restore_snapshot(name, directory):
            shutil.rmtree(directory)
            shutil.move(self.snapshots.pop(name), directory)

        return self._damage_disks(restore_snapshot, self.snapshots)

    def create_snapshots(self):
        """Copy some data directories, each as a crash would leave it, for a later rollback."""
        for role in self.tolerances:
            candidates = [name for name in self._list_names(role) if name not in self.snapshots]
            missing_count = self.tolerances[role] - sum(
                self.processes[x].role == role for x in self.snapshots
            )
            for name in self.generator.sample(candidates, max(0, min(missing_count, len(candidates)))):
                self.snapshots[name] = self.cluster.directory / "snapshots" / name
                self.system.copy_data_directory(name, self.snapshots[name])

    def _inject_kill_client(self):
        member = self.generator.choice(self.cluster.members)
        names = [member] if self.system.kill_client(member) else []
        return names, lambda: self.system.start_client(member)

    def _inject_lose_nodes(self):
        """Destroy up to 8 nodes of one region for good, and let their owners declare them lost."""
        members = self.cluster.genesis.config.members
        region = self.generator.choice(sorted({member.region for member in members}))
        available = [name for name in self._list_names("storage") if not self.system.is_lying(name)]
        # Each member keeps a node, so that there are always enough slots for a blob.
        names = [
            node.name
            for member in members
            for node in member.storage_nodes[1:]
            if member.region == region and node.name in available
        ]
        spare_count = len(members) // 2 - len(self.lost_nodes)
        max_count = self.damage_limits["storage"] if self.system.lying_members else 8
        names = self.generator.sample(names, max(0, min(max_count, len(names), spare_count)))
        if self.damage_budgets["storage"] < self.damage_limits["storage"] or not names:
            return [], None
        # A region holds at most `parity_shards` shards of a blob, which is the whole budget.
        self.damage_budgets["storage"] = 0
        self.lost_nodes.update(names)
        self.system.destroy_nodes(names)
        return names, lambda: None

    def _cut_members(self, members, mode):
        if any("network" in names for _, names, _ in self.active_faults):
            return [], None
        self.system.proxies.set_partition(members, mode)
        names = [name for name in self._list_names() if self.processes[name].member in members]
        return ["network", *names], lambda: self.system.proxies.set_partition([])

    def _inject_partition(self):
        members = self.cluster.genesis.config.members
        region = self.generator.choice(members).region
        chosen = self.generator.choice(
            [
                [member.name for member in members if member.region == region],
                [self.processes[name].member for name in self._choose_names("validator")],
            ]
        )
        mode = self.generator.choice(["stall", "stall", "reset", "inbound"])
        return self._cut_members(chosen, mode) if chosen else ([], None)

    def _mark_no_quorum(self, names, undo):
        if not names:
            return [], None
        event_id = self.writer.begin_event("no_quorum", {})
        return names, lambda: (self.writer.end_event(event_id), undo())

    def _inject_split(self):
        members = self.generator.sample(self.cluster.members, len(self.cluster.members) // 2)
        members += [name for name in self.system.inspectors if self.generator.random() < 0.5]
        return self._mark_no_quorum(*self._cut_members(members, self.generator.choice(["stall", "reset"])))

    def _inject_no_quorum(self):
        available = self._list_names("validator")
        if len(available) <= self.fault_limit:
            return [], None
        inject = self.generator.choice([self._inject_kill, self._inject_pause])
        return self._mark_no_quorum(*inject(self.generator.sample(available, self.fault_limit + 1)))

    def _inject_kill_role(self):
        return self._inject_kill(self._list_names(self._choose_role()))

    def _inject_kill_all(self):
        self.end_faults()
        return self._mark_no_quorum(*self._inject_kill(self._list_names()))

    def inject_fault(self, kind):
        """A kind such as "wipe:inspector" names the role, and first ends every other fault."""
        with self.system.lock:
            kind, _, self._required_role = kind.partition(":")
            if self._required_role:
                self.end_faults()
            names, undo = getattr(self, f"_inject_{kind}")()
            duration = self.generator.uniform(0, self.max_fault_seconds)
            if names:
                event_id = self.writer.begin_event("fault", {"kind": kind, "names": names})
                end_fault = lambda: (undo(), self.writer.end_event(event_id))  # noqa: E731
                self.active_faults.append((time.monotonic() + duration, names, end_fault))

    def end_faults(self, until=math.inf):
        with self.system.lock:
            for fault in sorted(self.active_faults, key=lambda fault: fault[0]):
                if fault[0] <= until:
                    fault[2]()
                    self.active_faults.remove(fault)

    def run_phase(self, seconds, mean_gap_seconds, required_kinds=()):
        """Inject overlapping faults, `required_kinds` first, for `seconds`; then end them all."""
        with self.system.lock:
            self.create_snapshots()
        end_time, required_kinds = time.monotonic() + seconds, list(required_kinds)
        while required_kinds or time.monotonic() < end_time:
            next_time = time.monotonic() + self.generator.expovariate(1 / mean_gap_seconds)
            while time.monotonic() < next_time:
                self.end_faults(time.monotonic())
                self.system.observe_processes()
                time.sleep(0.1)
            drawn = self.generator.choices(list(self.weights), list(self.weights.values()))[0]
            self.inject_fault(required_kinds.pop(0) if required_kinds else drawn)
        self.end_faults()
