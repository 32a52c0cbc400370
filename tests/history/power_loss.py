"""Power loss on one machine: a member's processes end, and its volumes drop every unsynced write.

Each server has its own volume, because an fsync commits the journal of the whole file system, and would hide
another server's missing one. A further volume for each member has what its clients write to their home.
"""

import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from itertools import cycle

from tests.history.acknowledgements import (
    delete_acknowledgements,
    record_acknowledgements,
    verify_acknowledgements,
)
from tests.history.faults import FaultInjector
from tests.history.lying_system import LyingSystem
from tests.history.proxy import create_environment
from tests.history.system import System
from tests.support.faulty_servers import spawn_faulty
from tests.support.loop_volumes import LoopVolume, unshare_mounts

# The keys stay outside, because the run's own process uses them for governance during an outage.
CLIENT_DIRECTORY_NAMES = ("signed", "outbox", "training", "cache")
POWER_LOSS_WEIGHTS = {"power_loss": 24, "power_loss_all": 3}
MIN_TOTAL_LOSSES_PER_PHASE = 2


class LostWriteError(AssertionError):
    """An acknowledged write is lost. This ends the run, whose later waits could all time out."""


def _call_concurrently(function, items):
    with ThreadPoolExecutor(max(1, len(items))) as executor:
        return list(executor.map(function, items))


class PowerSupply:
    """The volumes of a cluster, by the name of their server or, for a home, their member."""

    def __init__(self, cluster, volumes):
        self.cluster, self.volumes = cluster, volumes

    def cut_power(self, names):
        """Kill the servers among `names` with their workers, and cut the volumes without waiting for them.

        No thread runs its program after SIGKILL, so none sees an I/O error, but a write may be in progress.
        """
        for pid in list(filter(None, map(self.cluster.get_pid, names))):
            with suppress(ProcessLookupError):
                os.killpg(pid, signal.SIGKILL)
        _call_concurrently(LoopVolume.cut_power, [self.volumes[name] for name in names])

    def restore_power(self, names):
        _call_concurrently(LoopVolume.restore_power, [self.volumes[name] for name in names])


@contextmanager
def mount_volumes(cluster, storage_directories=()):
    """Move a stopped cluster's data to volumes, and yield their PowerSupply.

    The storage nodes' images go to `storage_directories`, round-robin. The calling thread stays in a new
    mount namespace. The cluster's guard is outside it, so it can delete the images if this process is killed.
    """
    unshare_mounts()
    (image_directory := cluster.directory / "volumes").mkdir()
    parents = dict(zip(cluster.list_names("storage"), cycle(storage_directories)))
    contents = {item.name: [cluster.get_data_directory(item.name)] for item in cluster.read_processes()}
    for member in cluster.members:
        contents[member] = [cluster.get_home(member) / name for name in CLIENT_DIRECTORY_NAMES]
    with ExitStack() as stack:
        volumes = {}
        for name, paths in contents.items():
            image_path = parents.get(name, image_directory) / f"{name}.img"
            volume = volumes[name] = stack.enter_context(LoopVolume(image_path))
            for path in paths:
                path.mkdir(exist_ok=True)
                path.symlink_to(shutil.move(path, volume.directory))
            volume.sync_files()
        stack.callback(cluster.kill)
        yield PowerSupply(cluster, volumes)


class PowerLossSystem(System):
    """A System on the volumes of `power_supply`. The honest servers of `unsynced_roles` never sync."""

    def __init__(self, *arguments, power_supply, unsynced_roles):
        super().__init__(*arguments)
        self.power_supply, self.unsynced_roles = power_supply, unsynced_roles

    def start_servers(self):
        PowerLossSystem.spawn_processes(self, list(self.processes))
        super().start_servers()

    def spawn_processes(self, names):
        def spawn_role(role):
            group = [name for name in names if self.processes[name].role == role]
            arguments = (role, *self.unsynced_roles)
            spawn_faulty(self.cluster, record_acknowledgements, group, arguments, create_environment())

        _call_concurrently(spawn_role, {self.processes[name].role for name in names})

    def start_processes(self, names, is_damaged=False):
        for name in names if is_damaged else ():
            # Otherwise a power loss in a later phase would damage the restored files outside the budget.
            self.power_supply.volumes[name].sync_files()
            delete_acknowledgements(self.cluster, name)
        super().start_processes(names, is_damaged)

    def cut_power(self, members, names):
        """Cut the power of the clients of `members`, and of their servers `names`."""
        self._restart_exited(names)
        self.running.difference_update(names)
        members = [name for name in members if name in self.cluster.members]
        for member in members:
            for load in self.clients[member]:
                load.kill()
        self.power_supply.cut_power([*names, *members])
        self.kill_processes(names)
        for member in members:
            self.kill_client(member)

    def restore_power(self, members, names):
        def verify_server(name):
            verify = partial(verify_acknowledgements, self.cluster, name)
            result, error = self.writer.record_call("verify_acknowledgements", {"name": name}, verify, dict)
            return [error] if error else result["losses"]

        members = [name for name in members if name in self.cluster.members]
        self.power_supply.restore_power([*names, *members])
        honest_names = [name for name in names if not self.is_lying(name)]
        for name, losses in zip(honest_names, _call_concurrently(verify_server, honest_names), strict=True):
            if losses:
                raise LostWriteError(f"{name}: {losses[0]}")
        self.start_processes(names)
        for member in members:
            self.start_client(member)


class LyingPowerLossSystem(LyingSystem, PowerLossSystem):
    """Lying members lose power too, but only the honest servers' acknowledgements are verified."""


class PowerLossInjector(FaultInjector):
    """A FaultInjector for a PowerLossSystem. A power loss uses no damage budget."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.weights = self.weights | POWER_LOSS_WEIGHTS

    def _cut_power(self, members):
        names = [name for name in self._list_names() if self.processes[name].member in members]
        self.system.cut_power(members, names)
        fault = [*members, *names], lambda: self.system.restore_power(members, names)
        validator_count = len(set(members).difference(self.system.inspectors))
        return self._mark_no_quorum(*fault) if validator_count > self.fault_limit else fault

    def _inject_power_loss(self):
        """Cut the power of some members and inspectors, among those that are under no other fault."""
        busy = self.reserved_names | self._list_faulty_names()
        busy |= {self.processes[name].member for name in busy & self.processes.keys()}
        organizations = (*self.cluster.members, *self.system.inspectors)
        if not (candidates := [name for name in organizations if name not in busy]):
            return [], None
        max_count = min(len(candidates), len(self.cluster.members) - 1)
        count = self.generator.choice([1, self.generator.randint(1, max_count)])
        return self._cut_power(self.generator.sample(candidates, count))

    def _inject_power_loss_all(self):
        self.end_faults()
        return self._cut_power([*self.cluster.members, *self.system.inspectors])

    def run_phase(self, seconds, mean_gap_seconds, required_kinds=()):
        """Divide the phase into parts, each of which ends with a power loss of all members under load."""
        for _ in range(MIN_TOTAL_LOSSES_PER_PHASE):
            super().run_phase(seconds / MIN_TOTAL_LOSSES_PER_PHASE, mean_gap_seconds, required_kinds)
            required_kinds = ()
            if self.writer.record_call("await_progress", {}, self.system.wait_for_new_round, int)[1]:
                return
            time.sleep(self.generator.uniform(0, self.cluster.genesis.config.rounds.deadline_seconds))
            self.inject_fault("power_loss_all")
            self.end_faults()
