"""The aggregator process. It keeps no state of its own: after a restart it reads the round again."""

import asyncio
import logging
import time
from collections.abc import Callable
from functools import partial

from fedvault.errors import FedvaultError, RefusedError, UnavailableError
from fedvault.formats.config import Endpoint, Identity
from fedvault.formats.requests import AnnounceUpdate, GetStatus, Status
from fedvault.network.pool import ConnectionPool
from fedvault.network.server import Call, Server
from fedvault.remote.hedging import NodeHealth
from fedvault.remote.keyring import Keyring
from fedvault.remote.ledger_client import Head, LedgerClient
from fedvault.runtime.tasks import open_task_group
from fedvault.services.aggregator import commands
from fedvault.services.aggregator.attestations import Attestations
from fedvault.services.aggregator.context import AggregatorContext
from fedvault.services.aggregator.key_maintenance import maintain_group_keys
from fedvault.services.aggregator.key_rotation import confirm_group_key
from fedvault.services.aggregator.messages import (
    AggregatorHeartbeat,
    AggregatorRequest,
    ConfirmGroupKey,
    RelayShard,
    ReportUnreadable,
    ShareAttestation,
    StoreModelShard,
)
from fedvault.services.aggregator.relay import Relay
from fedvault.services.aggregator.round_runner import RoundRunner
from fedvault.services.aggregator.worker_pool import WorkerLostError, WorkerPool
from fedvault.services.lifecycle import (
    ServerIdentity,
    ServiceOptions,
    claim_directory,
    run_server,
    run_with_restarts,
)

RETRY_SECONDS = 1.0

logger = logging.getLogger(__name__)


class _RoundEndedError(Exception):
    """Cancels the tasks of a round's task group."""


async def _wait_for_head(ledger: LedgerClient, min_height: int | None) -> Head:
    """Return a head with `min_height`, or after a read barrier. Waits while governance omits this key."""
    while True:
        try:
            return await (ledger.read_barrier() if min_height is None else ledger.wait_for_head(min_height))
        except FedvaultError as error:
            logger.warning("the validators refuse this aggregator: %s", error)
            await asyncio.sleep(5 * RETRY_SECONDS)


class AggregatorService:
    """The request handler and the round loop of an aggregator. `on_head` is called after each new head."""

    def __init__(self, context: AggregatorContext, on_head: Callable[[], None] = lambda: None) -> None:
        self._context, self._on_head = context, on_head
        self._attestations, self._relay = Attestations(context), Relay(context)
        self._runner: RoundRunner | None = None
        self._is_ready = False
        self._head_changed = asyncio.Event()

    def find_identity(self, peer_key: bytes) -> Identity | None:
        return self._context.ledger.head.config.identities.get(peer_key)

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
        if isinstance(request, AnnounceUpdate):
            if self._runner and (identity.role, identity.name) == ("member", request.statement.member):
                self._runner.handle_announcement(request)
            return None
        if identity.role != "aggregator":
            raise RefusedError(f"{identity.name} is not an aggregator")
        match request:
            case ShareAttestation():
                self._attestations.add(identity.organization, request)
            case ReportUnreadable() if self._runner:
                self._runner.exclusions.handle_report(identity.organization, request)
            case AggregatorHeartbeat() if self._runner:
                self._runner.standby_policy.handle_report(identity.organization, request.is_busy)
            case StoreModelShard():
                if self._runner is None:
                    raise UnavailableError("the aggregator is between rounds")
                return self._runner.publisher.handle_store_request(request)
            case ConfirmGroupKey():
                return confirm_group_key(self._context, identity.organization, request)
            case RelayShard():
                return self._relay.forward(identity.organization, request)
        return None

    async def wait_for_head(self, min_height: int | None) -> Head:
        head = await _wait_for_head(self._context.ledger, min_height)
        self._head_changed.set()
        self._head_changed.clear()
        self._on_head()
        return head

    async def wait_for_change(self) -> None:
        """Return with the next result of `wait_for_head`."""
        await self._head_changed.wait()

    async def run_round(self, workers: WorkerPool, models: dict[int, bytes]) -> None:
        """Work on the current round, and return when it has ended."""
        context, head = self._context, self._context.ledger.head
        while head.round_config.awaits_keys:
            head = await self.wait_for_head(head.header.height + 1)
        round_number = head.state.round.number
        try:
            async with open_task_group() as tasks:
                runner = self._runner = RoundRunner(context, workers, self._attestations, models, head, tasks)
                while head.state.round.number == round_number:
                    runner.handle_head(head)
                    head = await self.wait_for_head(head.header.height + 1)
                self._runner = None
                raise _RoundEndedError
        except* _RoundEndedError:
            logger.info("round %d has ended", round_number)
        finally:
            self._runner = None

    async def _run_workers(self) -> None:
        workers, models = WorkerPool(self._context.home.genesis), dict[int, bytes]()
        async with workers.start_workers(self._context.key), open_task_group() as tasks:
            tasks.create_task(workers.watch_workers())
            tasks.create_task(self._attestations.report_disagreements())
            head = await self.wait_for_head(None)
            self._is_ready = True
            endpoints = tuple(node.endpoint for node in head.config.nodes.values() if node.state != "lost")
            for worker in workers.workers:
                tasks.create_task(worker.call(commands.Connect(endpoints)))
            while True:
                await self.run_round(workers, models)

    async def run(self) -> None:
        while True:
            try:
                await self._run_workers()
            except* (WorkerLostError, FedvaultError) as errors:
                self._is_ready = False
                logger.error("starting the round again with new workers", exc_info=errors)
            await asyncio.sleep(RETRY_SECONDS)


async def _serve(options: ServiceOptions, pool: ConnectionPool, ledger: LedgerClient) -> None:
    def get_endpoint() -> Endpoint | None:
        member = ledger.head.config.members_by_name.get(options.home.name)
        return member.aggregator.endpoint if member and member.aggregator else None

    identity = ServerIdentity(options, get_endpoint)
    home, key = options.home, identity.key
    context = AggregatorContext(home, key, pool, ledger, Keyring(home, "aggregator-decryption"), NodeHealth())
    aggregator = AggregatorService(context, identity.notify_commit)
    await run_server(
        Server(key, aggregator.handle_call, AggregatorRequest, find_identity=aggregator.find_identity),
        identity,
        identity.wait_for_replacement,
        partial(maintain_group_keys, context, aggregator.wait_for_change),
        aggregator.run,
    )


async def run_aggregator(options: ServiceOptions) -> None:
    home = options.home
    with claim_directory(options, adopt=options.write_marker):
        pool = ConnectionPool(home.load_signing_key(options.key_name), load_keys=options.load_keys)
        ledger = LedgerClient(home.genesis, pool, home.name, options.data_directory / "head")
        try:
            if options.listen_address is None:
                # The address in the genesis or the cache may now belong to another machine.
                await _wait_for_head(ledger, None)
            await run_with_restarts(partial(_serve, options, pool, ledger))
        finally:
            await pool.close()
