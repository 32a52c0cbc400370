"""The events of a consortium's years of operation, during a phase with load and faults.

A change uses the commands of its runbook, and a failure gets none. The draws have their own random streams,
so a run without these events keeps the faults of its seed.
"""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

from tests.cluster.governance_support import create_newcomer
from tests.cluster.harness import wait_until
from tests.history.recovery import RECOVERY_TIMEOUT_SECONDS, run_command
from tests.history.restoration import list_shard_keys

FINISHING_TASK = "pilot"
# The auditor is replaced after the task has finished, when no new key of that task can reach the successor.
CHANGE_KINDS = ("replace_aggregator", "move_member", "finish_task", "replace_auditor", "withdraw_final_model")
# The first two would show nothing for a node that an outage has just made lost.
FAILURE_KINDS = ("fill_disks", "abandon_node", "interrupt_member", "interrupt_store")
# The duration of a failure, in multiples of `lost_after_seconds`.
FAILURE_DURATION_RANGE = (1.3, 1.8)
BLOCK_BYTES = 4096


@contextmanager
def fill_file_system(directory):
    """Allocate every free block to a file in `directory`. A sparse image does not grow by that."""
    path, size = directory / "filler", 0
    with open(path, "wb") as file:
        status = os.statvfs(directory)
        step = 1 << (status.f_bfree * status.f_frsize).bit_length()
        while step >= BLOCK_BYTES:
            try:
                os.posix_fallocate(file.fileno(), size, step)
                size += step
            except OSError:
                step //= 2
    try:
        assert not os.statvfs(directory).f_bavail, f"{directory} still has free blocks"
        yield
    finally:
        path.unlink()


class Lifecycle:
    """The source of these events. `volumes` has the LoopVolume of each server."""

    def __init__(self, system, injector, volumes):
        self.system, self.injector, self.volumes = system, injector, volumes
        self.cluster, self.writer = system.cluster, system.writer
        self.honest_members = [name for name in self.cluster.members if name not in system.lying_members]
        self.change_generator = random.Random(f"{system.seed}:lifecycle:changes")
        self.failure_generator = random.Random(f"{system.seed}:lifecycle:failures")
        self.auditor_count = 1

    def _run_step(self, kind):
        return not self.writer.record_call("change", {"kind": kind}, getattr(self, f"_{kind}"), str)[1]

    def _run_change(self, kind):
        with self.system.governance_lock:
            return self._run_step(kind)

    @contextmanager
    def run_events(self):
        """Run the changes in one thread and the failures in another, each until a step fails."""
        with ThreadPoolExecutor(2) as executor:
            executor.submit(all, map(self._run_change, CHANGE_KINDS))
            executor.submit(all, map(self._run_step, FAILURE_KINDS))
            yield

    def end_training(self):
        """Let every task reach its last round, and then replace the auditor once more."""
        all(map(self._run_change, ("reach_last_rounds", "replace_auditor")))

    def _run_as(self, name, *arguments):
        result = run_command(self.cluster.get_home(name), *arguments)
        assert result.exit_status == 0, f"{name} {arguments}: {result}"
        return result.json

    def _execute_proposal(self, *options, task="default"):
        proposer, *approvers = self.change_generator.sample(self.honest_members, len(self.honest_members))
        status = self._run_as(
            proposer, "governance", "propose", "--task", task, *options, "--reason", "history"
        )
        while status["state"] != "executed":
            status = self._run_as(approvers.pop(), "governance", "approve", status["number"])

    def _wait_for_final_model(self, task):
        def read_final_model():
            model = self.system.get_auditor(task).get_model(timeout=RECOVERY_TIMEOUT_SECONDS)
            return model.is_final and model

        return wait_until(read_final_model, RECOVERY_TIMEOUT_SECONDS, 1)

    def _finish_task(self):
        client = self.system.get_auditor(FINISHING_TASK)
        wait_until(
            lambda: client.get_model(timeout=RECOVERY_TIMEOUT_SECONDS).round_number,
            RECOVERY_TIMEOUT_SECONDS,
            1,
        )
        self._execute_proposal("--finish-task", FINISHING_TASK)
        return self._wait_for_final_model(FINISHING_TASK).round_number

    def _withdraw_final_model(self):
        client = self.system.get_auditor(FINISHING_TASK)
        number = self._wait_for_final_model(FINISHING_TASK).round_number
        parent_round = client.get_round(number, timeout=RECOVERY_TIMEOUT_SECONDS).parent_round
        self._execute_proposal("--rollback", parent_round, task=FINISHING_TASK)
        assert self._wait_for_final_model(FINISHING_TASK).round_number == parent_round

    def _reach_last_rounds(self):
        """The ledger refuses a `last_round` that has passed, so each task pauses during the approvals."""
        for task in self.system.read_head().config.task_names:
            self._execute_proposal("--pause-task", task)
            last_round = self.system.read_head().for_task(task).state.round.number + 2
            self._execute_proposal("--set", "plan.last_round", last_round, "--resume-task", task, task=task)
            self._wait_for_final_model(task)

    def _replace_auditor(self):
        predecessor, successor = self.system.auditor_name, f"auditor-{self.auditor_count}"
        self.auditor_count += 1
        self._execute_proposal("--add", create_newcomer(self.cluster, successor))
        for name in (predecessor, successor):
            self._run_as(name, "keys", "sync")
        self.system.switch_auditor(successor)
        self._execute_proposal("--remove", predecessor)
        return successor

    def _move_servers(self, names):
        """Each has a fixed listening address, so it also restarts."""
        for name in names:
            process = self.system.processes[name]
            with self._record_fault([name], "move"):
                address = self.system.proxies.assign_port(name)
                self._run_as(process.member, "governance", "set-address", process.key_name, address)
                self._restart_servers([name])

    def _move_member(self):
        member = self.change_generator.choice(self.honest_members)
        with self.injector.reserve_processes(lambda process: process.member == member) as names:
            self._move_servers(names)
        return member

    def _replace_aggregator(self):
        """Another member succeeds a named aggregator. If all members aggregate, another machine does."""
        config = self.system.read_head().config
        member = self.change_generator.choice(sorted({*self.honest_members} & {*config.aggregators}))
        name = f"{member}-aggregator"
        with self.injector.reserve_processes(lambda process: process.name == name):
            if config.members_aggregate:
                with self._stop_servers([name], "replace"):
                    self.cluster.wipe(name)
                    self._run_as(member, "keys", "rotate", "aggregator", "aggregator-decryption")
                self._move_servers([name])
                return member
            successor = self.change_generator.choice(sorted({*self.honest_members} - {*config.aggregators}))
            self.system.kill_processes([name])
            self._execute_proposal("--remove-aggregator", member, "--add-aggregator", successor)
            self.injector.replace_process(name, self.system.add_process(f"{successor}-aggregator"))
        return member, successor

    @contextmanager
    def _record_fault(self, names, kind):
        event_id = self.writer.begin_event("fault", {"kind": kind, "names": names})
        try:
            yield
        finally:
            self.writer.end_event(event_id)

    @contextmanager
    def _stop_servers(self, names, kind):
        with self._record_fault(names, kind):
            self.system.kill_processes(names)
            try:
                yield
            finally:
                self.system.start_processes(names)

    def _restart_servers(self, names):
        with self._stop_servers(names, "restart"):
            pass

    def _exceed_loss_timeout(self):
        factor = self.failure_generator.uniform(*FAILURE_DURATION_RANGE)
        time.sleep(factor * self.cluster.genesis.config.storage.lost_after_seconds)

    def _interrupt_servers(self, is_selected):
        with self.injector.reserve_processes(is_selected) as names, self._stop_servers(names, "long_outage"):
            self._exceed_loss_timeout()
        return names

    def _interrupt_member(self):
        member = self.failure_generator.choice(self.honest_members)
        return self._interrupt_servers(lambda process: process.member == member)

    def _interrupt_store(self):
        """Stop the nodes of two thirds of the honest members, which exceeds the store's tolerance."""
        members = self.failure_generator.sample(self.honest_members, 2 * len(self.honest_members) // 3)
        return self._interrupt_servers(
            lambda process: process.role == "storage" and process.member in members
        )

    def _fill_disks(self):
        """Fill a member's disks, and restart half of its nodes. Only its other servers may exit."""
        member = self.failure_generator.choice(self.honest_members)
        with ExitStack() as stack:
            names = stack.enter_context(self.injector.reserve_processes(lambda item: item.member == member))
            nodes = [name for name in names if self.system.processes[name].role == "storage"]
            others = [name for name in names if name not in nodes]
            self.system.running.difference_update(others)
            stack.callback(self.system.start_processes, others)
            for name in names:
                stack.enter_context(fill_file_system(self.volumes[name].directory))
            self._restart_servers(nodes[::2])
            self._exceed_loss_timeout()
            self.cluster.start(*nodes, timeout=RECOVERY_TIMEOUT_SECONDS)
        return member

    def _abandon_node(self):
        """Keep one node down until other nodes have all its shards."""
        name = f"{self.failure_generator.choice(self.honest_members)}-storage-0"
        with (
            self.injector.reserve_processes(lambda process: process.name == name),
            self._stop_servers([name], "long_outage"),
        ):
            self.system.await_restoration(list_shard_keys(self.cluster.get_data_directory(name)), name)
        return name
