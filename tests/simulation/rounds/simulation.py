"""Runs a scenario: every round must end in bounded time, and every member must get each model.

A run has round 0 and one or two more rounds. The bound is 150 s plus three downloads of all updates on the
slowest link. A small seed takes about a second, and a 60 MB seed a minute or more, so pytest runs only small
ones. If a decided round loses an input that no correct machine of a committee has, the members roll it back.

`coordination`, the Scheduler, ModelRoutes and the ledger's rules are production code. Their drivers, the
links, holders, relays and members are simulated, and the validators are one chain that never halts. A change
to a driver in `services` or `remote` needs the same change here.

No payload is hashed, encrypted or coded, and a reader always detects a corrupt reply. Senders upload without
the scheduler. Reads of the parent model, permits and message encoding are
left to the cluster tests and the history checker.
"""

import math
import random
from collections import Counter

from fedvault.aggregation.partitions import Machine
from fedvault.formats.blobs import MODEL_MEMBER, BlobHeader
from fedvault.formats.config import DEFAULT_LINK_MBIT
from fedvault.formats.round_records import DecisionRecord, TimedCloseRecord
from fedvault.remote.shard_writer import rank_upload_nodes
from fedvault.shards.geometry import Geometry
from tests.simulation.rounds.aggregator import Aggregator
from tests.simulation.rounds.checker import Checker
from tests.simulation.rounds.faults import FaultInjector, RollBack
from tests.simulation.rounds.ledger import LedgerProcess, RoundConsortium
from tests.simulation.rounds.lying_aggregator import LyingAggregator
from tests.simulation.rounds.members import Member
from tests.simulation.rounds.network import Link, Network
from tests.simulation.rounds.reads import list_partitions
from tests.simulation.rounds.runtime import Clock
from tests.simulation.rounds.storage import StorageNode
from tests.simulation.simulation import use_hash_signatures
from tests.support.consortium import get_key

STEP_SECONDS = 0.1
# The members roll back a decided round whose input is lost once it has been open for this long.
ROLLBACK_SECONDS = 30.0
EVIDENCE_SECONDS = 1.5


class Simulation:
    """One run of a scenario.

    Every check raises AssertionError. `trace` is called with the parts of one line for each step.
    """

    def __init__(self, scenario, seed, trace=None):
        self.scenario, self.seed, self.generator, self._trace = scenario, seed, random.Random(seed), trace
        self.clock, self.counters, self.consortium = Clock(), Counter(), RoundConsortium(scenario)
        self.genesis, self.network = self.consortium.genesis, Network(self.clock, self.generator)
        self.model_geometry = Geometry(
            BlobHeader(0, MODEL_MEMBER, self.genesis.model_shape, scenario.setting.code)
        )
        self.names = [member.name for member in self.genesis.config.members]
        self.down_members = self.list_names(scenario.down_members)
        self.lying_aggregators = self.list_names(scenario.lying_aggregators)
        self.idle_aggregators = self.list_names(scenario.idle_aggregators)
        self.informed_members = self.list_names(scenario.informed_members)
        self.checker, self.faults, self.ledger = Checker(self), FaultInjector(self), LedgerProcess(self)
        # `updates` is by blob, and `nodes` by node id.
        self.updates, self.members, self.nodes, self.aggregators = {}, [], [], []
        self.longest_round_seconds = 0.0
        for index, member in enumerate(self.genesis.config.members):
            self._add_processes(index, member)

    def list_names(self, indexes):
        return tuple(self.names[index] for index in indexes)

    def _add_processes(self, index, member):
        """A member's client, storage node and first aggregator machine share one link."""
        scenario, name = self.scenario, member.name
        region_index = int(member.region.removeprefix("region-"))
        byte_rate = scenario.link_mbit.get(index, DEFAULT_LINK_MBIT) * 10**6 / 8
        links = [Link(region_index, byte_rate) for _ in member.aggregator.endpoints]
        self.members.append(Member(self, name, links[0], scenario.senders.get(index)))
        self.nodes.append(node := StorageNode(self, member, links[0]))
        node.reply_faults = scenario.reply_faults if index in scenario.lying_nodes else ()
        self.network.servers[node.endpoint] = node
        machine_type = LyingAggregator if name in self.lying_aggregators else Aggregator
        for number, endpoint in enumerate(member.aggregator.endpoints):
            machine = machine_type(self, Machine(name, number), get_key(name, "aggregator"), links[number])
            machine.reply_faults = () if machine.is_correct else scenario.reply_faults
            self.network.servers[endpoint] = machine
            self.aggregators.append(machine)

    def rank_nodes(self, header):
        ranking = rank_upload_nodes(
            self.genesis.config, self.genesis.consortium_id, header.round_id, header.member
        )
        return [self.nodes[node_id] for node_id in ranking]

    def write_trace(self, *parts):
        if self._trace:
            self._trace(f"{self.clock.now:.4f}", *parts)

    def observe_commit(self, parent, record):
        number = self.ledger.head.state.round.number
        self.write_trace(
            "round",
            parent.state.round.number,
            "commits",
            type(record).__name__,
            getattr(record, "member", ""),
        )
        self.counters[type(record).__name__] += 1
        self.checker.observe_commit(parent, record)
        self.faults.observe_phase(
            number, {TimedCloseRecord: "closed", DecisionRecord: "decided"}.get(type(record), "open")
        )

    def _lacks_decided_input(self):
        """Return whether a partition needs a lost input that none of its correct machines has."""
        head = self.ledger.head
        number = head.state.round.number
        if (decision := self.checker.decisions.get(number)) is None:
            return False
        statements = [self.checker.statements[number][item.member] for item in decision.inputs]
        for partition in list_partitions(self, head):
            machines = (self.network.servers[item.get_endpoint(head.config)] for item in partition.committee)
            runners = [
                item.runners[number] for item in machines if item.is_correct and number in item.runners
            ]
            for statement in statements:
                has_copy = any((statement, partition.slices) in runner.read_counts for runner in runners)
                if not has_copy and self.faults.is_lost(statement.blob.header, partition.slices, math.inf):
                    return True
        return False

    def _advance_time(self, start_time, description):
        deadline = start_time + self.scenario.progress_timeout_seconds
        assert self.clock.now < deadline, f"no progress: {description}"
        self.clock.advance_time(STEP_SECONDS)

    def _run_round(self, number):
        start_time = self.clock.now
        while (state := self.ledger.head.state).round.number == number:
            is_due = self.scenario.rolls_back_lost_inputs and self.clock.now > start_time + ROLLBACK_SECONDS
            if is_due and self._lacks_decided_input():
                self.counters["rollbacks for lost inputs"] += 1
                self.faults.inject_fault(RollBack("decided", 0))
            description = f"round {number} stays {'decided' if state.decision else state.round.phase}"
            self._advance_time(start_time, description)
        self.longest_round_seconds = max(self.longest_round_seconds, self.clock.now - start_time)

    def _run_rounds(self):
        appointed = [item for item in self.aggregators if item.member in self.genesis.config.aggregators]
        for process in (*self.members, *self.nodes, *appointed):
            if process.member not in self.down_members:
                process.start()
        for number in range(self.scenario.round_count + 1):
            self._run_round(number)
        end_time = self.clock.now
        self.clock.advance_time(EVIDENCE_SECONDS)
        while any(
            item.is_running and item.next_model_round <= self.scenario.round_count for item in self.members
        ):
            self._advance_time(end_time, "a member does not get a certified model")
        if not self.scenario.has_faults:
            self.checker.check_duplicate_bytes()

    def run(self):
        try:
            with use_hash_signatures():
                self._run_rounds()
        finally:
            for process in (*self.members, *self.nodes, *self.aggregators, self.ledger):
                process.stop()
        return self
