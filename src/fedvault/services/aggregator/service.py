"""The aggregator process. It keeps no state of its own: after a restart it reads the round again."""

import asyncio
import logging
import time
from collections.abc import Callable
from dataclasses import replace
from functools import partial

from fedvault.aggregation.partitions import Machine
from fedvault.errors import FedvaultError, InvalidInputError, RefusedError
from fedvault.formats.aggregator_requests import (
    AggregatorRequest,
    ConfirmGroupKey,
    ReadRetainedStripe,
    RoundReport,
)
from fedvault.formats.config import Identity
from fedvault.formats.model_requests import (
    GetModelTable,
    ReadInitialModel,
    ReadModelShard,
    ReadModelSlice,
    StoreInitialModel,
)
from fedvault.formats.requests import AnnounceUpdate, GetEpochProof, GetStatus, Status
from fedvault.network.pool import ConnectionPool
from fedvault.network.server import Call, Server
from fedvault.remote.keyring import Keyring
from fedvault.remote.ledger_client import Head, LedgerClient
from fedvault.remote.transfers import Transfers
from fedvault.runtime.buffers import release_freed_memory, retain_freed_memory
from fedvault.runtime.tasks import open_task_group
from fedvault.services.access_log import AccessLog
from fedvault.services.aggregator.absences import report_absences, report_overdue_rounds
from fedvault.services.aggregator.context import AggregatorContext
from fedvault.services.aggregator.initial_models import InitialModels
from fedvault.services.aggregator.key_maintenance import maintain_group_keys, share_final_keys
from fedvault.services.aggregator.key_rotation import confirm_group_key
from fedvault.services.aggregator.pull_progress import MODEL_PULLS
from fedvault.services.aggregator.slice_store import MemoryBudget, compute_slice_memory_limit
from fedvault.services.aggregator.task_service import TaskService
from fedvault.services.aggregator.worker_reads import WorkerState
from fedvault.services.lifecycle import (
    ServerIdentity,
    ServiceOptions,
    claim_directory,
    run_server,
    run_with_restarts,
)
from fedvault.services.workers import Worker, compute_worker_count, start_workers, watch_workers
from fedvault.shards.keys import derive_encryption_public_key
from fedvault.transfers.link_limit import TrafficClass

RETRY_SECONDS = 1.0
# Members may still be reading the last model of a task that has finished.
FINISHED_TASK_SECONDS = 60.0

logger = logging.getLogger(__name__)


async def _wait_for_head(ledger: LedgerClient, min_height: int | None) -> Head:
    """Return a head with `min_height`, or after a read barrier. Waits while governance omits this key."""
    while True:
        try:
            return await (ledger.read_barrier() if min_height is None else ledger.wait_for_head(min_height))
        except FedvaultError as error:
            logger.warning("the validators refuse this aggregator: %s", error)
            await asyncio.sleep(5 * RETRY_SECONDS)


class AggregatorService:
    """The request handler of an aggregator, which runs each task. `on_head` is called after each new head."""

    def __init__(self, context: AggregatorContext, on_head: Callable[[], None] = lambda: None) -> None:
        self._context, self._on_head = context, on_head
        self._services: dict[str, TaskService] = {}
        self._is_ready = False

    def find_identity(self, peer_key: bytes) -> Identity | None:
        return self._context.ledger.head.config.identities.get(peer_key)

    async def allocate_body(self, peer_key: bytes, request: object, length: int) -> memoryview:
        if not isinstance(request, StoreInitialModel) or not (peer := self.find_identity(peer_key)):
            raise InvalidInputError(f"{type(request).__name__} takes no body")
        return self._context.initial_models.allocate_part(peer, length)

    def _handle_round_request(self, peer: Identity, call: Call, task: str) -> object:
        if service := self._services.get(task):
            return service.handle_request(peer, call.peer_key, call.request)
        raise RefusedError(f"this aggregator does not run the task {task!r}", "not_found")

    def _has_decryption_key(self, head: Head) -> bool:
        """Return False if the key file lacks the key to which new group keys are wrapped."""
        home = self._context.home
        if (member := head.config.members_by_name.get(home.name)) is None or member.aggregator is None:
            return True
        try:
            secrets = home.load_secrets("aggregator-decryption")
        except InvalidInputError:
            return False
        return member.aggregator.decryption_key in map(derive_encryption_public_key, secrets)

    def handle_call(self, call: Call) -> object:
        head, request = self._context.ledger.head, call.request
        if isinstance(request, GetStatus):
            is_hung = any(worker.is_hung for worker in self._context.workers)
            has_key = self._has_decryption_key(head)
            return Status(
                "ready" if self._is_ready and has_key and not is_hung else "recovering",
                head.header.height,
                head.state.round.number,
                time.time(),
                gauges={"has_decryption_key": float(has_key)},
            )
        if isinstance(request, GetEpochProof):
            return self._context.ledger.verifier.find_epoch_proof(request.epoch)
        if isinstance(request, StoreInitialModel):
            return self._context.initial_models.store_part(request, call.body)
        identity = head.config.identities[call.peer_key]
        match request:
            case AnnounceUpdate(statement):
                return self._handle_round_request(identity, call, statement.task)
            case GetModelTable() | ReadModelSlice() | ReadModelShard() | ReadRetainedStripe() | RoundReport():
                return self._handle_round_request(identity, call, request.task)
            case _ if identity.role != "aggregator":
                raise RefusedError(f"{identity.name} is not an aggregator")
            case ReadInitialModel():
                return self._context.initial_models.read_part(identity, request)
            case ConfirmGroupKey():
                return confirm_group_key(self._context, identity.organization, request)
        return None

    async def _run_task(self, name: str) -> None:
        service = self._services[name]
        async with open_task_group() as tasks:
            background = [
                tasks.create_task(maintain_group_keys(service.context, service.wait_for_change)),
                tasks.create_task(report_absences(service.context, service.wait_for_change)),
                tasks.create_task(report_overdue_rounds(service.context, service.wait_for_change)),
            ]
            await service.run()
            for task in background:
                task.cancel()
        await asyncio.sleep(FINISHED_TASK_SECONDS)
        self._services.pop(name).drop_rounds(kept_count=0)
        release_freed_memory()

    async def run(self) -> None:
        context = self._context
        head = await _wait_for_head(context.ledger, None)
        self._is_ready, config = True, head.config
        machines = [endpoint for item in config.all_aggregators.values() for endpoint in item.endpoints]
        nodes = [node.endpoint for node in config.nodes.values() if node.state != "lost"]
        async with open_task_group() as tasks:
            tasks.create_task(context.pool.connect_all(machines + nodes))
            tasks.create_task(context.initial_models.collect_garbage())
            tasks.create_task(share_final_keys(context))
            while True:
                self._on_head()
                for name, current in head.state.current_rounds.items():
                    if name not in self._services and current.phase != "ended":
                        self._services[name] = TaskService(
                            replace(context, ledger=context.ledger.for_task(name))
                        )
                        tasks.create_task(self._run_task(name))
                head = await _wait_for_head(context.ledger, head.header.height + 1)


async def _serve(
    options: ServiceOptions, pool: ConnectionPool, ledger: LedgerClient, workers: list[Worker]
) -> None:
    identity = ServerIdentity(options, lambda: options.find_endpoint(ledger.head.config))
    home, key = options.home, identity.key
    downloads = Transfers(pool, traffic_class=TrafficClass.ROUND)
    context = AggregatorContext(
        home,
        key,
        pool,
        ledger,
        Keyring(home, "aggregator-decryption"),
        downloads,
        Transfers(pool, MODEL_PULLS, health=downloads.health),
        workers,
        Machine(home.name, options.machine_index),
        options.data_directory,
        InitialModels(home, options.data_directory / "initial-models", ledger, pool),
        options.timeout_factor,
    )
    aggregator = AggregatorService(context, identity.notify_commit)
    server = Server(
        key,
        aggregator.handle_call,
        AggregatorRequest,
        find_identity=aggregator.find_identity,
        allocate_body=aggregator.allocate_body,
        on_body_abandoned=lambda peer_key, request, body: context.initial_models.release_part(body),
    )
    await run_server(
        server,
        identity,
        AccessLog(
            server, home.genesis.config, lambda: ledger.head.config, data_directory=options.data_directory
        ).run,
        identity.wait_for_replacement,
        partial(watch_workers, workers),
        aggregator.run,
        get_view=lambda: ledger.head,
    )


async def run_aggregator(options: ServiceOptions) -> None:
    retain_freed_memory()
    with claim_directory(options, adopt=options.write_marker):
        key = options.home.load_signing_key(options.key_name)
        create_pool = partial(ConnectionPool, key, load_keys=options.load_keys)
        worker_count = compute_worker_count(options.process_count)
        budget = MemoryBudget(compute_slice_memory_limit(options.process_count), worker_count)
        create_state = partial(WorkerState, create_pool, options.data_directory, budget)
        with start_workers(worker_count, create_state) as workers:
            pool = create_pool()
            ledger = options.create_ledger_client(pool)
            try:
                await run_with_restarts(partial(_serve, options, pool, ledger, workers))
            finally:
                await pool.close()
