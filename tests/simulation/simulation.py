"""Runs a scenario: faults first, then a bounded time in which the validators must make progress.

Faults last 1.5 to 8 simulated seconds, and each seed enables a random subset of them. Then the network heals
and every correct validator runs. Byzantine validators go on, unless damaged disks leave no quorum without
them. At most f disks are damaged at once, and Byzantine validators and undetected old disks together number
at most f. Maintenance tasks and earlier versions occur in every second block of 10,000 seeds, from 10,000
on.

The simulation differs from a real validator in these ways:

- A hash stands in for Ed25519, and messages are passed as objects. One seed in 100 uses real signatures and
  encoding.
- The vote log and the ledger store are in memory, with atomic writes. tests/unit/consensus covers torn and
  corrupt files.
- `services.validator` is modelled, not run: who may connect, the restart under a new key, and the bootstrap
  fetch. A change to those rules needs the same change in network.py, node.py or bootstrap.py.
- The workload has no exclusion or rollback records, and no honest shared secret. Key generations have
  placeholder ciphertexts. test_postponement.py postpones every background record like a relocation, and
  test_node_records.py and test_ledger_limits.py add starts, losses and reinstatements of nodes.
  The latter also adds members without the validator role, and a task with listed participants.
"""

import heapq
import random
from contextlib import ExitStack, contextmanager
from functools import cache
from hashlib import blake2b
from itertools import count
from unittest import mock

from fedvault.formats import signatures
from fedvault.formats.config import LEDGER_VERSION
from fedvault.ledger.chain import Ledger
from tests.simulation import scenario as faults
from tests.simulation.behaviors import BEHAVIORS
from tests.simulation.checker import Checker, count_tolerated_faults
from tests.simulation.lying_members import LYING_MEMBERS
from tests.simulation.maintenance import Maintainer
from tests.simulation.network import Network
from tests.simulation.node import Node
from tests.simulation.second_task import SecondTask
from tests.simulation.validator_changes import ValidatorChanger
from tests.simulation.workload import Workload
from tests.support.consortium import Consortium, get_key
from tests.support.memory_store import MemoryStore

MAX_CRASH_WAIT_MS = 700
POLL_INTERVAL_MS = 50


@contextmanager
def use_hash_signatures():
    """Replace Ed25519 by a hash of the public key and the message. No simulated party exploits that."""

    def sign_value(key, tag, consortium_id, value):
        return blake2b(key.public_key + signatures.build_message(tag, consortium_id, value)).digest()

    def verify_message(public_key, message, signature):
        return blake2b(public_key + message).digest() == signature

    with (
        mock.patch.object(signatures.SigningKey, "sign", sign_value),
        mock.patch.object(signatures, "verify_message", verify_message),
    ):
        yield


@cache
def _get_consortium(validator_count, deadline_ms, version, privacy):
    return Consortium(validator_count, deadline_seconds=deadline_ms / 1000, version=version, privacy=privacy)


class Simulation:
    """One run of a scenario.

    Every check raises AssertionError. `trace` is called with one line for each step.
    """

    def __init__(self, scenario, seed, trace=None, encodes_messages=False):
        self.scenario, self.generator, self.trace = scenario, random.Random(seed), trace
        self.now_ms = self.step_count = self.recovery_time_ms = 0
        # A test sets this once it has exceeded the tolerances, so that two chains may exist.
        self.has_lost_blocks = False
        self._queue, self._sequence = [], count()
        self.consortium = _get_consortium(
            scenario.validator_count, scenario.deadline_ms, scenario.version, scenario.privacy
        )
        self.has_validator_changes = scenario.version < LEDGER_VERSION or any(
            isinstance(item, faults.ValidatorChange) for item in scenario.faults
        )
        self.checker = Checker(self, Ledger(self.consortium.genesis, MemoryStore()).head)
        self.nodes, self.network = [], Network(self, encodes_messages)
        self.workload, self._changer = Workload(self), ValidatorChanger(self)
        self._maintainer = Maintainer(self)
        self._second_task = SecondTask(self) if scenario.has_second_task else None
        for index, member in enumerate(self.consortium.genesis.config.members):
            name = scenario.behaviors.get(index)
            for _ in range(1 + (name == "twins")):
                node = self.add_node(index, member.name, get_key(member.name, "validator"))
                node.is_correct, node.behavior = (
                    name is None,
                    name and (BEHAVIORS | LYING_MEMBERS)[name](node),
                )
        for fault in scenario.faults:
            self.schedule_call(fault.time_ms, self._inject_fault, fault)
        self.workload.observe_commit(None, self.checker.head)

    def add_node(self, index, member, key):
        node = Node(self, index, member, key)
        node.keeps_backups = any(
            "rollback" in (getattr(fault, "disk_fault", None) or "") and index in fault.indexes
            for fault in self.scenario.faults
        )
        self.nodes.append(node)
        self.network.nodes_by_key.setdefault(key.public_key, []).append(node)
        if index not in self.scenario.offline_indexes:
            self.schedule_call(self.now_ms, node.start)
        return node

    def write_trace(self, *parts):
        if self.trace:
            self.trace(self.now_ms, *parts)

    def schedule_call(self, time_ms, function, *arguments):
        heapq.heappush(self._queue, (time_ms, next(self._sequence), function, arguments))

    def advance_time(self, end_ms):
        queue = self._queue
        while queue and queue[0][0] <= end_ms:
            self.now_ms, _, function, arguments = heapq.heappop(queue)
            function(*arguments)
        self.now_ms = end_ms

    def list_responsive_nodes(self):
        return [node for node in self.nodes if node.is_ready and node.paused_until_ms <= self.now_ms]

    def list_correct_validators(self):
        keys, offline = self.checker.head.config.validator_keys, self.scenario.offline_indexes
        return [
            node
            for node in self.nodes
            if node.is_correct and not node.keys.keys().isdisjoint(keys) and node.index not in offline
        ]

    def _inject_fault(self, fault):
        self.write_trace(fault)
        match fault:
            case faults.Crash():
                for node in self.nodes:
                    if node.index in fault.indexes and node.is_correct and node.replica:
                        node.pending_crash = fault
                        self.schedule_call(self.now_ms + MAX_CRASH_WAIT_MS, node.crash)
            case faults.Pause(_, index, duration_ms):
                node = next(node for node in self.nodes if node.index == index)
                node.paused_until_ms = min(self.now_ms + duration_ms, self.scenario.fault_duration_ms)
            case faults.Partition():
                self.network.set_partition(fault)
            case faults.DropMessages():
                self.network.message_filter = fault
            case faults.NetworkConditions():
                self.network.conditions = fault
            case faults.ValidatorChange():
                self._changer.begin_change(fault)
            case faults.Maintenance():
                self._maintainer.begin_task(fault)

    def handle_crash(self, node, fault):
        if fault.disk_fault and self._is_disk_fault_tolerated(node, fault.disk_fault):
            node.damage_disk(fault.disk_fault)
            self.checker.record_disk_fault(node)
        self.write_trace(node, "crashes")
        self.workload.handle_crash(node)
        self.network.report_disconnection(node)
        self.schedule_call(self.now_ms + fault.downtime_ms, node.start)

    def _is_disk_fault_tolerated(self, node, disk_fault):
        """At most f disks are damaged at once, and old disks count among the f Byzantine validators."""
        damaged = [other.disk_fault for other in self.nodes if other.disk_fault and other is not node]
        old_disk_count = sum("rollback" in name for name in (*damaged, disk_fault))
        fault_limit = count_tolerated_faults(self.scenario.validator_count)
        return len(damaged) < fault_limit and old_disk_count + len(self.scenario.behaviors) <= fault_limit

    def stop_faults(self):
        """Byzantine validators go on, unless the ledger needs their votes to restore damaged disks."""
        self.write_trace("faults stop")
        self.network.heal()
        damaged_count = sum(node.disk_fault is not None for node in self.nodes)
        if damaged_count + len(self.scenario.behaviors) > count_tolerated_faults(
            self.scenario.validator_count
        ):
            for nodes in self.network.nodes_by_key.values():
                nodes.sort(key=lambda node: not node.is_ready)
                for twin in nodes[1:]:
                    twin.stop_process()
                    self.nodes.remove(twin)
                nodes[0].behavior = None
        for node in self.nodes:
            node.pending_crash = None
            if node.index not in self.scenario.offline_indexes:
                node.start()

    def wait_until(self, predicate, description):
        deadline_ms = self.now_ms + self.scenario.progress_timeout_ms
        while not predicate():
            assert self.now_ms < deadline_ms, f"no progress: {description}\n{self.describe_nodes()}"
            self.advance_time(self.now_ms + POLL_INTERVAL_MS)

    def describe_nodes(self):
        return "\n".join(
            f"{node}: correct={node.is_correct} ready={node.is_ready} height={node.height} "
            f"disk_fault={node.disk_fault} {node.replica and node.replica.get_gauges()}"
            for node in self.nodes
        )

    def check_progress(self):
        checker, workload, start_ms = self.checker, self.workload, self.now_ms
        height, round_number = checker.head.header.height, max(1, checker.head.state.round.number)
        self.wait_until(lambda: checker.head.header.height > height, "no block commits")
        self.recovery_time_ms = self.now_ms - start_ms
        self.wait_until(lambda: checker.head.state.round.number > round_number, "the round does not end")
        self.wait_until(lambda: checker.head.config.version == LEDGER_VERSION, "the ledger is not upgraded")
        self.wait_until(
            lambda: not self._maintainer.task_count, "a key rotation, proposal or repair does not finish"
        )
        if second_task := self._second_task:
            self.wait_until(lambda: second_task.is_finished, "the second task does not finish")
        workload.is_stopped, height = True, checker.head.header.height
        self.wait_until(
            lambda: all(
                node.is_ready and node.height >= height and not node.disk_fault
                for node in self.list_correct_validators()
            ),
            "a validator does not catch up",
        )
        self.wait_until(
            lambda: {key[0] for key in workload.unanswered}.isdisjoint(self.list_correct_validators()),
            "a submitted record gets no answer",
        )
        self.wait_until(
            lambda: all(
                item.validator_keys != checker.head.config.validator_keys
                for item in workload.barriers.values()
            ),
            "a read barrier gets no answer",
        )
        for node in self.list_correct_validators():
            if node.is_ready:
                checker.check_proofs(node)

    def run(self):
        with ExitStack() as stack:
            for name, value in self.scenario.limits.items():
                stack.enter_context(mock.patch(name, value))
            self.advance_time(self.scenario.fault_duration_ms)
            self.stop_faults()
            self.check_progress()
        return self


def run_seed(validator_count, seed, trace=None):
    """One seed in 100 uses real Ed25519 and passes every message through its encoding."""
    scenario = faults.generate_scenario(validator_count, seed)
    if seed % 100 == 1:
        return Simulation(scenario, seed, trace, encodes_messages=True).run()
    with use_hash_signatures():
        return Simulation(scenario, seed, trace).run()
