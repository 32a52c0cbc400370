"""The aggregator process. It keeps no state of its own: after a restart it reads the round again."""

import asyncio
import logging
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from fedvault.aggregation.partitions import Machine
from fedvault.errors import FedvaultError, RefusedError
from fedvault.formats.aggregator_requests import AggregatorRequest, ConfirmGroupKey, ForwardShard, RoundReport
from fedvault.formats.config import Endpoint, Identity
from fedvault.formats.model_requests import GetModelTable, ReadModelShard, ReadModelSlice
from fedvault.formats.records import get_record_subject
from fedvault.formats.requests import AnnounceUpdate, GetStatus, Status
from fedvault.network.pool import ConnectionPool
from fedvault.network.server import Call, Server
from fedvault.remote.keyring import Keyring
from fedvault.remote.ledger_client import Head, LedgerClient
from fedvault.remote.transfers import UPLOAD_SLACK_SECONDS, Transfers
from fedvault.runtime.buffers import retain_freed_memory
from fedvault.runtime.tasks import ConditionWaiters, open_task_group
from fedvault.services.aggregator.absences import report_absences
from fedvault.services.aggregator.context import AggregatorContext
from fedvault.services.aggregator.distribution import ModelServer
from fedvault.services.aggregator.forwarding import ShardForwarder
from fedvault.services.aggregator.key_maintenance import maintain_group_keys
from fedvault.services.aggregator.key_rotation import confirm_group_key
from fedvault.services.aggregator.round_runner import RoundRunner
from fedvault.services.aggregator.slice_store import compute_slice_memory_limit
from fedvault.services.aggregator.workers import Worker, compute_worker_count, start_workers, watch_workers
from fedvault.services.lifecycle import (
    ServerIdentity,
    ServiceOptions,
    claim_directory,
    run_server,
    run_with_restarts,
)

RETRY_SECONDS = 1.0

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
    """The request handler and the round loop of an aggregator. `on_head` is called after each new head."""

    def __init__(self, context: AggregatorContext, on_head: Callable[[], None] = lambda: None) -> None:
        self._context, self._on_head = context, on_head
        # The current round and the one before it, whose model members may still be reading.
        self._runners: dict[int, RoundRunner] = {}
        self._progress = ConditionWaiters()
        self._models = ModelServer(context, self._runners, self._progress)
        self._forwarder = ShardForwarder(context)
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
        match request:
            case AnnounceUpdate(statement) if (identity.role, identity.name) == ("member", statement.member):
                if runner := self._runners.get(head.state.round.number):
                    runner.add_announcement(request)
            case GetModelTable():
                return self._models.read_table(identity, request)
            case ReadModelSlice():
                return self._models.read_slice(identity, request)
            case ReadModelShard():
                return self._models.read_shard(call.peer_key, request)
            case _ if identity.role != "aggregator":
                raise RefusedError(f"{identity.name} is not an aggregator")
            case RoundReport() if request.round_number in self._runners:
                self._runners[request.round_number].add_report(identity.organization, request)
            case ConfirmGroupKey():
                return confirm_group_key(self._context, identity.organization, request)
            case ForwardShard():
                return self._forwarder.forward(identity.organization, request)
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

    async def run_round(self) -> None:
        """Work on the current round, and return when it has ended."""
        context, head = self._context, self._context.ledger.head
        while head.round_config.awaits_keys:
            head = await self.wait_for_head(head.header.height + 1)
        round_number = head.state.round.number
        for number in sorted(self._runners)[:-1]:
            del self._runners[number]
        known_slices = next((runner.list_published_slices() for runner in self._runners.values()), {})
        runner = self._runners[round_number] = RoundRunner(context, head, known_slices, self._progress)
        async with open_task_group() as tasks:
            task = tasks.create_task(runner.run())
            while (
                head := await self.wait_for_head(head.header.height + 1)
            ).state.round.number == round_number:
                runner.set_head(head)
            task.cancel()
        logger.info("round %d has ended", round_number)

    async def _submit_evidence(self, runner: RoundRunner) -> None:
        """Submit the evidence of an ended round now, and once more for the reports that were under way."""
        submitted = set()
        for _ in range(2):
            for record in list(runner.coordinator.iterate_evidence()):
                if (subject := get_record_subject(record)) not in submitted:
                    logger.warning("%s attested a wrong outcome of round %d", subject[1], subject[0])
                    with suppress(FedvaultError):
                        await self._context.ledger.submit_record(record)
                        submitted.add(subject)
            await asyncio.sleep(RETRY_SECONDS)

    async def run(self) -> None:
        config = (await self.wait_for_head(None)).config
        self._is_ready = True
        machines = [endpoint for item in config.active_aggregators.values() for endpoint in item.endpoints]
        nodes = [node.endpoint for node in config.nodes.values() if node.state != "lost"]
        async with open_task_group() as tasks:
            tasks.create_task(self._context.pool.connect_all(machines + nodes))
            while True:
                await self.run_round()
                tasks.create_task(self._submit_evidence(self._runners[max(self._runners)]))


async def _serve(
    options: ServiceOptions, pool: ConnectionPool, ledger: LedgerClient, workers: list[Worker]
) -> None:
    def get_endpoint() -> Endpoint | None:
        member = ledger.head.config.members_by_name.get(options.home.name)
        endpoints = member.aggregator.endpoints if member and member.aggregator else ()
        return endpoints[options.machine_index] if options.machine_index < len(endpoints) else None

    identity = ServerIdentity(options, get_endpoint)
    home, key = options.home, identity.key
    context = AggregatorContext(
        home,
        key,
        pool,
        ledger,
        Keyring(home, "aggregator-decryption"),
        Transfers(pool),
        Transfers(pool, UPLOAD_SLACK_SECONDS),
        workers,
        Machine(home.name, options.machine_index),
        options.data_directory,
        compute_slice_memory_limit(options.process_count),
    )
    aggregator = AggregatorService(context, identity.notify_commit)
    await run_server(
        Server(key, aggregator.handle_call, AggregatorRequest, find_identity=aggregator.find_identity),
        identity,
        identity.wait_for_replacement,
        partial(maintain_group_keys, context, aggregator.wait_for_change),
        partial(report_absences, context),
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
