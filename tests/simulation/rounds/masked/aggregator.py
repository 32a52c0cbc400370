"""An aggregator that runs the production driver and workspaces, and may lie."""

import asyncio
import dataclasses
from types import SimpleNamespace

from msgspec.structs import replace

from fedvault.aggregation.partitions import Machine
from fedvault.formats.aggregator_requests import RoundReport, SignedFailure
from fedvault.formats.encoding import Tag, encode
from fedvault.remote.transfers import Transfers
from fedvault.runtime.tasks import open_task_group
from fedvault.services.aggregator.context import AggregatorContext
from fedvault.services.aggregator.pull_progress import MODEL_PULLS
from fedvault.services.aggregator.slice_store import MemoryBudget
from fedvault.services.aggregator.task_service import TaskService
from fedvault.services.aggregator.worker_reads import ReadingWorkspace, WorkerState
from fedvault.services.aggregator.workspace import MaskedFormula, Workspace
from fedvault.transfers.link_limit import TrafficClass
from tests.simulation.rounds.masked.surroundings import MemoryLedgerClient, MemoryPool
from tests.support.consortium import get_key

# By kind of liar: a method of its workspaces, and how it changes that method's result.
WORKSPACE_LIES = {
    "false_projections": (
        "project_update",
        lambda result: dict.fromkeys(result, bytes([1]) * 1024),
    ),
    "wrong_sum": ("unmask_sum", lambda result: dataclasses.replace(result, elements=result.elements + 1)),
    "huge_square_sum": ("unmask_sum", lambda result: dataclasses.replace(result, square_sum=2**90)),
    "zero_square_sum": ("unmask_sum", lambda result: dataclasses.replace(result, square_sum=0)),
}


class LocalWorker:
    """A worker without a process. Like a real one, it starts its calls in the order of their submission."""

    def __init__(self, pool, lie, counters):
        self._counters = counters
        self._state, self._lie = WorkerState(lambda: pool, None, MemoryBudget(2**40), 0), lie

    def submit_call(self, function, *arguments):
        if Workspace.project_update in arguments:
            self._counters["projected slices"] += len(arguments[2])
        self._counters["computed slices"] += Workspace.compute_slice in arguments and isinstance(
            arguments[-1], MaskedFormula
        )
        if ReadingWorkspace.read_slices in arguments and arguments[4].update:
            self._counters["read slices"] += len(arguments[2])
            self._counters["reads"] += 1
        try:
            result = function(self._state, *arguments)
        except Exception as error:
            (future := asyncio.get_running_loop().create_future()).set_exception(error)
            return future
        if function is WorkerState.open_workspace and self._lie:
            workspace, (name, change) = self._state.workspaces[arguments[0]], self._lie
            method = getattr(workspace, name)
            setattr(workspace, name, lambda *values: change(method(*values)))
        if asyncio.iscoroutine(result):
            return asyncio.ensure_future(result)
        (future := asyncio.get_running_loop().create_future()).set_result(result)
        return future


class Aggregator:
    """One run of a member's aggregator. `kind` is one of AGGREGATOR_KINDS, or None."""

    def __init__(self, simulation, name, kind):
        self._simulation, self._name, self._kind, key = simulation, name, kind, get_key(name, "aggregator")
        self.public_key, pool = key.public_key, MemoryPool(simulation, key.public_key)
        self._send_message, pool.notify = pool.notify, self._notify_peer
        downloads = Transfers(pool, traffic_class=TrafficClass.ROUND)
        self._context = AggregatorContext(
            SimpleNamespace(name=name, genesis=simulation.genesis),
            key,
            pool,
            MemoryLedgerClient(simulation),
            simulation.keyring,
            downloads,
            Transfers(pool, MODEL_PULLS, health=downloads.health),
            [
                LocalWorker(pool, WORKSPACE_LIES.get(kind), simulation.counters)
                for _ in range(simulation.scenario.worker_count)
            ],
            Machine(name, 0),
            None,
            SimpleNamespace(load_model=lambda config: asyncio.sleep(0, simulation.initial_payload)),
            simulation.scenario.timeout_factor,
        )
        self._service, self._task = TaskService(self._context), None
        if list(simulation.genesis.config.aggregators).index(name) in simulation.scenario.resigned:
            self._service.resignations.last_rounds[Machine(name, 0)] = simulation.scenario.round_count

    def _notify_peer(self, endpoint, message):
        if isinstance(message, RoundReport):
            view = self._service.runners[message.round_number].coordinator.view
            if view.is_final and not view.state.decision:
                self._simulation.final_report_sizes.append(len(encode(message)))
            if self._kind is None:
                self._simulation.checker.check_report(self._name, message)
            elif self._kind == "failing" and view.is_masked and view.state.decision:
                reason = self._simulation.generator.choice(["missing_seed", "oversized_sum"])
                signature = self._context.sign(Tag.ROUND_FAILURE, view.create_failure_claim(reason))
                failure = SignedFailure(reason, signature)
                message = replace(message, signed_manifest=None, lacks_seeds=True, signed_failure=failure)
        self._send_message(endpoint, message)

    def handle_request(self, peer_key, request):
        peer = self._context.ledger.head.config.identities[peer_key]
        return self._service.handle_request(peer, peer_key, request)

    async def run(self):
        async with open_task_group() as tasks:
            tasks.create_task(self._context.ledger.follow_heads())
            await self._service.run()
