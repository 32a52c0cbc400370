"""Runs masked rounds in virtual time, on real payloads of a few slices.

The aggregators' TaskService, RoundRunner, readers and workspaces, the calls to inspectors, the kernels and
the ledger's rules are production code. Connections, storage nodes, inspectors' servers, the keyring and the
validators are in-memory stand-ins. Committees do not grow, which the symbolic simulator covers.
"""

import asyncio
import gc
import random
import time
from collections import Counter
from contextlib import ExitStack, contextmanager
from unittest import mock

import numpy as np
from msgspec.structs import replace

from fedvault.adapters.payload import PayloadLayout
from fedvault.aggregation.partitions import plan_partitions
from fedvault.ledger.chain import Ledger
from fedvault.ledger.training.rounds import is_round_complete
from fedvault.remote.transfers import Transfers
from fedvault.runtime.tasks import ConditionWaiters, open_task_group
from fedvault.services.read_limits import ReadLimiter
from fedvault.shards.fingerprints import combine_slice_hashes, hash_slices
from tests.simulation.rounds.masked.aggregator import Aggregator
from tests.simulation.rounds.masked.checker import MIN_SEED_WAIT_SECONDS, Checker
from tests.simulation.rounds.masked.inspector import Inspector
from tests.simulation.rounds.masked.surroundings import MemoryKeyring, MemoryNode
from tests.simulation.rounds.masked.trainer import Trainer
from tests.simulation.simulation import use_hash_signatures
from tests.support.consortium import Consortium
from tests.support.memory_store import MemoryStore
from tests.support.virtual_time import read_loop_time, run_in_virtual_time

# From a round's close to its end, besides the wait for missing seeds.
MAX_ROUND_SECONDS = 120.0
EVIDENCE_SECONDS = 5.0


@contextmanager
def use_loop_clock():
    """A worker collects garbage after each round, which would traverse the whole test process."""
    with ExitStack() as stack:
        for function in (Transfers.__init__, ReadLimiter.__init__):
            defaults = tuple(
                read_loop_time if item is time.monotonic else item for item in function.__defaults__
            )
            stack.callback(setattr, function, "__defaults__", function.__defaults__)
            function.__defaults__ = defaults
        stack.enter_context(mock.patch.object(time, "monotonic", read_loop_time))
        stack.enter_context(mock.patch.object(gc, "collect", lambda: 0))
        yield


class Simulation:
    """One run of a scenario. Every check raises AssertionError. `servers` has the running ones, by key."""

    read_clock = staticmethod(read_loop_time)

    def __init__(self, scenario, seed):
        self.scenario, self.generator, self.counters = scenario, random.Random(seed), Counter()
        count = scenario.member_count
        self.consortium = Consortium(
            count, aggregator_count=count, slice_count=scenario.slice_count, privacy="masked"
        )
        layout = PayloadLayout(self.consortium.genesis.spec)
        self.initial_payload = layout.create_buffer()
        layout.get_elements(self.initial_payload)[:] = np.random.default_rng(seed).uniform(
            -0.5, 0.5, layout.element_count
        )
        fingerprint = combine_slice_hashes(layout.shape, hash_slices(layout.shape, self.initial_payload))
        self.genesis = replace(
            self.consortium.genesis, model_fingerprint=fingerprint, update_length=layout.length
        )
        self.consortium.genesis, self.consortium.consortium_id = self.genesis, self.genesis.consortium_id
        self.ledger, self.records, self.commits = Ledger(self.genesis, MemoryStore()), {}, ConditionWaiters()
        self.partitions = plan_partitions(self.genesis, self.genesis.config)
        self.keyring, self.checker = MemoryKeyring(self.genesis.consortium_id), Checker(self)
        self.names = [member.name for member in self.genesis.config.members]
        self.trainer_kinds = {name: scenario.trainers.get(index) for index, name in enumerate(self.names)}
        self.aggregator_kinds = {
            name: scenario.aggregators.get(index) for index, name in enumerate(self.names)
        }
        # The bytes of each report from the time that a round's inputs are final until its decision.
        self.final_report_sizes = []
        self.servers, self.nodes, self._restarts, self.close_to_end_seconds = {}, {}, {}, []

    def draw_delay(self):
        return self.generator.uniform(0, self.scenario.max_delay_seconds)

    async def wait_for_delivery(self):
        await asyncio.sleep(self.draw_delay())

    def commit_record(self, record):
        """Raise the error with which the rules refuse `record`."""
        self.ledger.check_record(record)
        self.records[self.ledger.head.state.record_count] = record
        self.consortium.commit(self.ledger, record)
        self.counters[name := type(record).__name__] += 1
        self.checker.observe_commit(record)
        for index, record_type in self.scenario.restarts:
            if record_type == name and self.names[index] in self._restarts:
                self._restarts[self.names[index]].set()
        self.commits.notify()

    async def _run_aggregator(self, name):
        while True:
            self._restarts[name], machine = (
                asyncio.Event(),
                Aggregator(self, name, self.aggregator_kinds[name]),
            )
            self.servers[machine.public_key] = machine
            async with open_task_group() as tasks:
                task = tasks.create_task(machine.run())
                await self._restarts[name].wait()
                await asyncio.sleep(self.generator.uniform(0, 5 * self.scenario.max_delay_seconds))
                del self.servers[machine.public_key]
                task.cancel()
            self.counters["restarts"] += 1
            await asyncio.sleep(self.generator.uniform(*self.scenario.down_seconds))

    def _start_servers(self):
        for node_id, node in self.genesis.config.nodes.items():
            self.servers[node.endpoint.public_key] = self.nodes[node_id] = MemoryNode(self, node)
        for index, name in enumerate(self.genesis.config.active_inspectors):
            if (kind := self.scenario.inspectors.get(index)) != "down":
                inspector = Inspector(self, name, kind)
                self.servers[inspector.key.public_key] = inspector

    async def _wait_for_round_end(self, number):
        start_time = self.read_clock()
        timeout = MAX_ROUND_SECONDS + MIN_SEED_WAIT_SECONDS * (self.scenario.failure == "missing_seed")
        has_ended = await self.commits.wait_until(
            lambda: self.ledger.head.state.round.number > number, timeout
        )
        assert has_ended, (
            f"no progress: round {number} is {'' if number in self.checker.decisions else 'un'}decided"
        )
        self.close_to_end_seconds.append(self.read_clock() - start_time)

    async def _run_rounds(self):
        self._start_servers()
        trainers = [Trainer(self, *item) for item in self.trainer_kinds.items()]
        async with open_task_group() as tasks:
            names = [name for name, kind in self.aggregator_kinds.items() if kind != "down"]
            machines = [tasks.create_task(self._run_aggregator(name)) for name in names]
            await self._wait_for_round_end(0)
            for number in range(1, self.scenario.round_count + 1):
                head = self.ledger.head
                await asyncio.gather(*(item.submit_update(head, self.checker.model) for item in trainers))
                await self.wait_for_delivery()
                head = self.ledger.head
                is_complete = is_round_complete(head.state.round, head.round_config, head.config)
                self.commit_record(self.consortium.create_close(head, is_complete))
                await self._wait_for_round_end(number)
            await asyncio.sleep(EVIDENCE_SECONDS)
            for task in machines:
                task.cancel()

    async def _run_with_clock(self):
        errors = []
        asyncio.get_running_loop().set_exception_handler(lambda loop, context: errors.append(context))
        with use_loop_clock():
            try:
                await self._run_rounds()
            except* AssertionError as group:
                while isinstance(group, BaseExceptionGroup):
                    group = group.exceptions[0]
                raise group from None
            finally:
                for task in (others := asyncio.all_tasks() - {asyncio.current_task()}):
                    task.cancel()
                await asyncio.gather(*others, return_exceptions=True)
        assert not errors, f"a callback or task has failed: {errors[0]}"

    def run(self):
        with use_hash_signatures():
            run_in_virtual_time(self._run_with_clock())
        return self
