"""The aggregator process. It keeps no state of its own: after a restart it reads the round again."""

import asyncio
import logging
import time
from collections.abc import Callable
from dataclasses import replace
from functools import partial

from fedvault.aggregation.partitions import Machine
from fedvault.errors import FedvaultError, RefusedError
from fedvault.formats.aggregator_requests import AggregatorRequest, ConfirmGroupKey, ForwardShard, RoundReport
from fedvault.formats.config import Endpoint, Identity
from fedvault.formats.model_requests import (
    GetModelTable,
    ReadInitialModel,
    ReadModelShard,
    ReadModelSlice,
    StoreInitialModel,
)
from fedvault.formats.requests import AnnounceUpdate, GetStatus, Status
from fedvault.network.pool import ConnectionPool
from fedvault.network.server import Call, Server
from fedvault.remote.keyring import Keyring
from fedvault.remote.ledger_client import Head, LedgerClient
from fedvault.remote.transfers import UPLOAD_SLACK_SECONDS, Transfers
from fedvault.runtime.buffers import retain_freed_memory
from fedvault.runtime.tasks import open_task_group
from fedvault.services.access_log import AccessLog
from fedvault.services.aggregator.absences import report_absences
from fedvault.services.aggregator.context import AggregatorContext
from fedvault.services.aggregator.forwarding import ShardForwarder
from fedvault.services.aggregator.initial_models import InitialModels
from fedvault.services.aggregator.key_maintenance import maintain_group_keys
from fedvault.services.aggregator.key_rotation import confirm_group_key
from fedvault.services.aggregator.slice_store import compute_slice_memory_limit
from fedvault.services.aggregator.task_service import TaskService
from fedvault.services.aggregator.workers import Worker, compute_worker_count, start_workers, watch_workers
from fedvault.services.lifecycle import (
    ServerIdentity,
    ServiceOptions,
    claim_directory,
    run_server,
    run_with_restarts,
)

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
        self._forwarder = ShardForwarder(context)
        self._is_ready = False

    def find_identity(self, peer_key: bytes) -> Identity | None:
        return self._context.ledger.head.config.identities.get(peer_key)

    def _handle_round_request(self, peer: Identity, call: Call, task: str) -> object:
        if service := self._services.get(task):
            return service.handle_request(peer, call.peer_key, call.request)
        raise RefusedError(f"this aggregator does not run the task {task!r}", "not_found")

    def handle_call(self, call: Call) -> object:
        head, request = self._context.ledger.head, call.request
        if isinstance(request, GetStatus):
            return Status(
                "ready" if self._is_ready else "recovering",
                head.header.height,
                head.state.round.number,
                time.time(),
            )
        identity = head.config.identities[call.peer_key]
        match request:
            case AnnounceUpdate(statement):
                return self._handle_round_request(identity, call, statement.task)
            case GetModelTable() | ReadModelSlice() | ReadModelShard() | RoundReport():
                return self._handle_round_request(identity, call, request.task)
            case StoreInitialModel():
                return self._context.initial_models.store_part(identity, request)
            case _ if identity.role != "aggregator":
                raise RefusedError(f"{identity.name} is not an aggregator")
            case ReadInitialModel():
                return self._context.initial_models.read_part(identity, request)
            case ConfirmGroupKey():
                return confirm_group_key(self._context, identity.organization, request)
            case ForwardShard():
                return self._forwarder.forward(identity.organization, request)
        return None

    async def _run_task(self, name: str) -> None:
        service = self._services[name]
        async with open_task_group() as tasks:
            background = [
                tasks.create_task(maintain_group_keys(service.context, service.wait_for_change)),
                tasks.create_task(report_absences(service.context, service.runners)),
            ]
            await service.run()
            for task in background:
                task.cancel()
        await asyncio.sleep(FINISHED_TASK_SECONDS)
        del self._services[name]

    async def run(self) -> None:
        context = self._context
        head = await _wait_for_head(context.ledger, None)
        self._is_ready, config = True, head.config
        machines = [endpoint for item in config.all_aggregators.values() for endpoint in item.endpoints]
        nodes = [node.endpoint for node in config.nodes.values() if node.state != "lost"]
        async with open_task_group() as tasks:
            tasks.create_task(context.pool.connect_all(machines + nodes))
            tasks.create_task(context.initial_models.collect_garbage())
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
    def get_endpoint() -> Endpoint | None:
        member = ledger.head.config.members_by_name.get(options.home.name)
        endpoints = member.aggregator.endpoints if member and member.aggregator else ()
        return endpoints[options.machine_index] if options.machine_index < len(endpoints) else None

    identity = ServerIdentity(options, get_endpoint)
    home, key = options.home, identity.key
    downloads = Transfers(pool)
    context = AggregatorContext(
        home,
        key,
        pool,
        ledger,
        Keyring(home, "aggregator-decryption"),
        downloads,
        Transfers(pool, UPLOAD_SLACK_SECONDS, reverse=downloads),
        workers,
        Machine(home.name, options.machine_index),
        options.data_directory,
        compute_slice_memory_limit(options.process_count),
        InitialModels(home, options.data_directory / "initial-models", ledger, pool),
    )
    aggregator = AggregatorService(context, identity.notify_commit)
    server = Server(key, aggregator.handle_call, AggregatorRequest, find_identity=aggregator.find_identity)
    await run_server(
        server,
        identity,
        AccessLog(server, home.genesis.config, lambda: ledger.head.config).run,
        identity.wait_for_replacement,
        partial(watch_workers, workers),
        aggregator.run,
    )


async def run_aggregator(options: ServiceOptions) -> None:
    home = options.home
    retain_freed_memory()
    with (
        start_workers(compute_worker_count(options.process_count)) as workers,
        claim_directory(options, adopt=options.write_marker),
    ):
        pool = ConnectionPool(home.load_signing_key(options.key_name), load_keys=options.load_keys)
        ledger = LedgerClient(home.genesis, pool, home.name, options.data_directory / "head")
        try:
            if options.listen_address is None:
                # The address in the genesis or the cache may now belong to another machine.
                await _wait_for_head(ledger, None)
            await run_with_restarts(partial(_serve, options, pool, ledger, workers))
        finally:
            await pool.close()
