"""A whole run on one machine: load, phases of faults, recovery after each phase, and the final reads.

For each task, one process at each member and at an auditor records every call with its start, end and result.
The members submit, retry, replay, revoke, conflict and read, and a tenth of them is slow. After each phase,
the run requires a new round and full redundancy. At the end it kills 4 more storage nodes, reads the ledger
and every blob, verifies a bundle of all rounds, and scans the disks.

As many lying members as the threshold tolerates are aggregators. The default update has five slices, but is
too small for relays, which need a float32 layout of 11 MB or more.
"""

import json
import math
import random
import shutil
import time
from contextlib import ExitStack, contextmanager, nullcontext
from dataclasses import dataclass
from itertools import cycle
from pathlib import Path

from fedvault.home.directory import Home
from fedvault.local_cluster.temporary import create_guarded_directory
from tests.cluster.harness import run_cluster
from tests.history.faults import FaultInjector
from tests.history.lifecycle import FINISHING_TASK, Lifecycle
from tests.history.lying_system import LyingSystem
from tests.history.power_loss import LyingPowerLossSystem, PowerLossInjector, PowerLossSystem, mount_volumes
from tests.history.proxy import run_proxies
from tests.history.readback import audit_rounds, read_back, replay_rounds, scan_disks
from tests.history.recorder import save_tags
from tests.history.records import read_history
from tests.history.system import System
from tests.support.masked_rounds import INSPECTORS, MASKED

# Five slices, of which the last is shorter.
DEFAULT_UPDATE_MEGABYTES = 0.6
LAYER_COUNT, LORA_RANK = 2, 4


@dataclass
class Scenario:
    """The parameters of a run.

    `seconds` counts only the phases with faults. `required_kinds` are injected first, in order.

    Every `loss_phase_interval`-th phase begins with a loss of storage nodes; 0 disables that. The loss needs
    a phase's whole damage budget, so a random draw rarely permits it.

    `has_lifecycle` adds the events of lifecycle.py to the first phase. Like `has_power_loss`, it leaves the
    calling thread in a new mount namespace. `unsynced_roles` plants a bug for the latter.
    """

    seed: int
    member_count: int = 7
    storage_node_count: int = 4
    seconds: float = 120
    phase_seconds: float = 120
    mean_gap_seconds: float = 3
    max_fault_seconds: float = 12
    deadline_seconds: float = 4
    required_kinds: tuple[str, ...] = ()
    loss_phase_interval: int = 0
    lying_member_count: int = 0
    members_aggregate: bool = False
    has_second_task: bool = False
    has_audit_watch: bool = False
    allows_erasure: bool = False
    update_megabytes: float = DEFAULT_UPDATE_MEGABYTES
    burst_interval: float | None = None
    storage_directories: tuple[Path, ...] = ()
    has_power_loss: bool = False
    unsynced_roles: tuple[str, ...] = ()
    has_lifecycle: bool = False
    is_masked: bool = False
    delta_bits: int | None = None

    @property
    def needs_volumes(self):
        return self.has_power_loss or self.has_lifecycle

    def create_settings(self):
        rounds = {"deadline_seconds": self.deadline_seconds, "grace_seconds": 1.0}
        storage = {"lost_after_seconds": 2 * self.max_fault_seconds + 15}
        settings = {
            "storage": storage,
            "rounds": rounds,
            "allow_erasure": self.allows_erasure,
            "aggregation": {"aggregators": "members"} if self.members_aggregate else {},
        }
        # The weights are random, so some seeds expose a masked update.
        masked = MASKED | {"inspectors": INSPECTORS, "accept_exposed_updates": True}
        masked |= {"delta_bits": self.delta_bits} if self.delta_bits else {}
        settings["aggregation"] |= masked if self.is_masked else {"privacy": "plaintext"}
        if not self.lying_member_count:
            return settings
        # A narrow code lowers `member_cap`, which leaves honest nodes a part of the damage budget.
        data_shards = min(max(2, self.member_count - 7), 10)
        return settings | {
            "rounds": rounds | {"key_rotation_rounds": 5},
            "storage": storage | {"data_shards": data_shards},
        }

    def create_system(self, *arguments, power_supply=None):
        honest_class, lying_class, options = System, LyingSystem, {}
        if self.has_power_loss:
            honest_class, lying_class = PowerLossSystem, LyingPowerLossSystem
            options = {"power_supply": power_supply, "unsynced_roles": self.unsynced_roles}
        if self.lying_member_count:
            return lying_class(*arguments, self.seed, self.lying_member_count, **options)
        return honest_class(*arguments, self.seed, **options)


def write_layout(path, update_megabytes=DEFAULT_UPDATE_MEGABYTES):
    width = math.ceil(update_megabytes * 10**6 / (4 * 2 * LAYER_COUNT * LORA_RANK))
    tensors = [
        [f"base_model.model.model.layers.{layer}.self_attn.q_proj.lora_{factor}.weight", shape]
        for layer in range(LAYER_COUNT)
        for factor, shape in (("A", [LORA_RANK, width]), ("B", [width, LORA_RANK]))
    ]
    path.write_text(json.dumps({"dtype": "float32", "tensors": tensors}))
    return path


@contextmanager
def _distribute_storage(cluster, directories, needs_volumes):
    """Move the stopped storage nodes' data to the new `directories`, round-robin, and delete it on exit.

    With `needs_volumes`, move every server's data to a volume, and yield their PowerSupply.
    """
    with ExitStack() as stack:
        parents = [stack.enter_context(create_guarded_directory(path.absolute())) for path in directories]
        if needs_volumes:
            yield stack.enter_context(mount_volumes(cluster, parents))
            return
        for name, parent in zip(cluster.list_names("storage"), cycle(parents)):
            path = cluster.get_data_directory(name)
            path.symlink_to(shutil.move(path, parent))
        yield None


def _run_phases(system, injector, lifecycle, scenario, report_progress):
    """Return whether the cluster has recovered from every phase."""
    remaining_seconds, required_kinds = scenario.seconds, scenario.required_kinds
    phase_number = 0
    while system.await_progress() and system.await_repair():
        if remaining_seconds <= 0:
            return True
        report_progress(f"{time.strftime('%X')} recovered; {remaining_seconds:.0f} s of faults remain")
        injector.reset_damage()
        phase_number += 1
        if scenario.loss_phase_interval and phase_number % scenario.loss_phase_interval == 0:
            required_kinds = ("lose_nodes", *required_kinds)
        seconds = min(remaining_seconds, scenario.phase_seconds)
        with (
            system.run_changes(),
            lifecycle.run_events() if lifecycle and phase_number == 1 else nullcontext(),
        ):
            injector.run_phase(seconds, scenario.mean_gap_seconds, required_kinds)
        remaining_seconds, required_kinds = remaining_seconds - seconds, ()
    return False


def _read_tasks(system, replays_rounds):
    home, shared_events = system.cluster.auditor_home, system.writer.directory / "injector.jsonl"
    for task, directory in system.history_directories.items():
        if replays_rounds:
            replay_rounds(home, directory, task)
        # In this order, the bundle and the payloads never use the disk at the same time.
        audit_rounds(home, directory, task)
        # A statement can have the tag of a secret that the member created during the call.
        for event in read_history(directory):
            if event.operation == "submit":
                own_home = Home(system.cluster.get_home(event.arguments["member"]))
                save_tags(directory, own_home, event.arguments["fingerprint"])
        read_back(home, directory, system.lying_members, task)
        scan_disks(home, directory, map(system.cluster.get_data_directory, system.processes), task)
        if directory != shared_events.parent:
            shutil.copy(shared_events, directory)


def run_scenario(directory, scenario, report_progress=lambda text: None):
    """Write each task's history to `directory`/history* and the servers' logs to `directory`/logs."""
    history_directory = directory / "history"
    history_directory.mkdir(parents=True)
    generator = random.Random(scenario.seed)
    members = [
        {"name": f"member-{index:02}", "weight": generator.randint(1, 9000)}
        for index in range(scenario.member_count)
    ]
    with (
        run_cluster(
            directory / "cluster",
            members,
            storage_nodes=scenario.storage_node_count,
            layout=write_layout(directory / "layout.json", scenario.update_megabytes),
            start=False,
            **scenario.create_settings(),
        ) as cluster,
        _distribute_storage(cluster, scenario.storage_directories, scenario.needs_volumes) as power_supply,
        run_proxies(cluster) as proxies,
        scenario.create_system(cluster, proxies, history_directory, power_supply=power_supply) as system,
    ):
        try:
            system.writer.record_event("scenario", {"seed": scenario.seed})
            system.start_servers()
            layout = write_layout(directory / "second.json", scenario.update_megabytes / 2)
            for task in ["second"] * scenario.has_second_task + [FINISHING_TASK] * scenario.has_lifecycle:
                system.create_task(task, layout)
            system.start_load(scenario.burst_interval)
            if scenario.has_audit_watch:
                system.start_audit_watch()
            injector_class = PowerLossInjector if scenario.has_power_loss else FaultInjector
            injector = injector_class(system, scenario.seed, scenario.max_fault_seconds)
            lifecycle = Lifecycle(system, injector, power_supply.volumes) if scenario.has_lifecycle else None
            if _run_phases(system, injector, lifecycle, scenario, report_progress) and lifecycle:
                lifecycle.end_training()
            system.stop_load()
            report_progress(f"{time.strftime('%X')} reading everything back")
            # The final reads must succeed with as many further nodes down as the code tolerates.
            nodes = sorted(name for name in system.running if system.processes[name].role == "storage")
            nodes = [name for name in nodes if not system.is_lying(name)]
            killed = generator.sample(nodes, injector.damage_limits["storage"])
            record_count = system.read_head().state.record_count
            system.writer.record_event("final_kill", {"names": killed, "record_count": record_count})
            system.kill_processes(killed)
            _read_tasks(system, scenario.has_lifecycle)
        finally:
            cluster.kill()
            shutil.move(cluster.directory / "logs", directory / "logs")
