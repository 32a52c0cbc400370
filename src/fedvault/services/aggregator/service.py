"""The aggregator process. It keeps no state of its own: after a restart it reads the round again."""

import asyncio
import logging
import time

from fedvault.client.hedging import NodeHealth
from fedvault.client.keyring import Keyring
from fedvault.client.ledger_client import Head, LedgerClient
from fedvault.errors import FedvaultError, RefusedError
from fedvault.formats.requests import GetStatus, Status
from fedvault.network.pool import ConnectionPool
from fedvault.network.server import Call, Server
from fedvault.services.aggregator import commands
from fedvault.services.aggregator.attestations import Attestations
from fedvault.services.aggregator.context import Context
from fedvault.services.aggregator.messages import (
    AggregatorRequest,
    RelayShard,
    ReportUnreadable,
    ShareAttestation,
)
from fedvault.services.aggregator.relay import Relay
from fedvault.services.aggregator.round_runner import RoundRunner
from fedvault.services.aggregator.worker_pool import WorkerLostError, WorkerPool
from fedvault.services.runtime import ServiceOptions

RETRY_SECONDS = 1.0

logger = logging.getLogger(__name__)


class _RoundEndedError(Exception):
    """Cancels the tasks of a round's task group."""


class Aggregator:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._attestations, self._relay = Attestations(context), Relay(context)
        self._runner: RoundRunner | None = None
        self._is_ready = False

    def is_authorized(self, peer_key: bytes) -> bool:
        return peer_key in self._context.ledger.head.config.identities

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
        if identity.role != "aggregator":
            raise RefusedError(f"{identity.name} is not an aggregator")
        match request:
            case ShareAttestation():
                self._attestations.add(identity.organization, request)
            case ReportUnreadable() if self._runner:
                self._runner.exclusions.handle_report(identity.organization, request)
            case RelayShard():
                return self._relay.forward(identity.organization, request)
        return None

    async def wait_for_head(self, min_height: int | None) -> Head:
        """Return a head with `min_height`, or after a read barrier. Waits while governance omits this key."""
        ledger = self._context.ledger
        while True:
            try:
                return await (
                    ledger.read_barrier() if min_height is None else ledger.wait_for_head(min_height)
                )
            except FedvaultError as error:
                logger.warning("the validators refuse this aggregator: %s", error)
                await asyncio.sleep(5 * RETRY_SECONDS)

    async def _run_round(self, workers: WorkerPool, models: dict[int, bytes]) -> None:
        context, head = self._context, self._context.ledger.head
        round_number = head.state.round.number
        try:
            async with asyncio.TaskGroup() as tasks:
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
        async with workers.start_workers(self._context.key), asyncio.TaskGroup() as tasks:
            tasks.create_task(workers.watch_workers())
            tasks.create_task(self._attestations.report_disagreements())
            head = await self.wait_for_head(None)
            self._is_ready = True
            endpoints = tuple(node.endpoint for node in head.config.nodes.values() if node.state != "lost")
            for worker in workers.workers:
                tasks.create_task(worker.call(commands.Connect(endpoints)))
            while True:
                await self._run_round(workers, models)

    async def run(self) -> None:
        while True:
            try:
                await self._run_workers()
            except* (WorkerLostError, FedvaultError) as errors:
                self._is_ready = False
                logger.error("starting the round again with new workers", exc_info=errors)
            await asyncio.sleep(RETRY_SECONDS)


async def run_aggregator(options: ServiceOptions) -> None:
    home, key = options.home, options.home.load_signing_key(options.key_name)
    pool = ConnectionPool(key)
    ledger = LedgerClient(home.genesis, pool, home.name, options.data_directory / "head")
    aggregator = Aggregator(
        Context(home, key, pool, ledger, Keyring(home, "aggregator-decryption"), NodeHealth())
    )
    server = Server(key, aggregator.handle_call, AggregatorRequest, is_authorized=aggregator.is_authorized)
    try:
        address = options.listen_address
        while address is None:
            member = ledger.head.config.members_by_name.get(home.name)
            if member and member.aggregator and member.aggregator.endpoint.public_key == key.public_key:
                address = member.aggregator.endpoint.address
            else:
                await aggregator.wait_for_head(ledger.head.header.height + 1)
        await server.start(address)
        await aggregator.run()
    finally:
        await server.close()
        await pool.close()
