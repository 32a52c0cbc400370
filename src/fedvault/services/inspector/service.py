"""The inspector process. docs/masking.md has the rules for its approvals and releases."""

import asyncio
import time
from collections.abc import Callable
from functools import partial
from typing import TypeVar

from fedvault.errors import FedvaultError, RefusedError, UnavailableError
from fedvault.formats.config import Endpoint, Identity
from fedvault.formats.encoding import Name, Tag
from fedvault.formats.governance import InvestigationQuery
from fedvault.formats.inspector_requests import (
    ExchangeJob,
    GetInvestigatedSeeds,
    GetReleasedSeeds,
    InspectorRequest,
    InspectUpdate,
)
from fedvault.formats.requests import GetEpochProof, GetStatus, Status
from fedvault.formats.round_ids import RoundId, split_round_id
from fedvault.formats.round_records import UpdateRecord
from fedvault.ledger.access.authorization import check_round_open, check_sender
from fedvault.ledger.heads import Head
from fedvault.network.pool import ConnectionPool
from fedvault.network.server import Call, Server
from fedvault.remote.ledger_client import LedgerClient
from fedvault.runtime.buffers import retain_freed_memory
from fedvault.runtime.tasks import open_task_group
from fedvault.services.access_log import AccessLog, check_log, log_event
from fedvault.services.inspector.expansion import Expander, compute_worker_count
from fedvault.services.inspector.ledger_view import LedgerView
from fedvault.services.inspector.rounds import InspectedRound, compute_claim_digest
from fedvault.services.inspector.seed_log import SeedStore
from fedvault.services.lifecycle import (
    ServerIdentity,
    ServiceOptions,
    claim_directory,
    run_server,
    run_with_restarts,
)
from fedvault.services.workers import start_workers, watch_workers

T = TypeVar("T")

SEED_DIRECTORY_NAME = "seeds"
EXPIRY_INTERVAL_SECONDS = 3600.0


class InspectorService:
    """The request handler of an inspector, which follows each task."""

    def __init__(self, identity: ServerIdentity, ledger: LedgerClient, expander: Expander) -> None:
        self._identity, self.ledger, self._expander = identity, ledger, expander
        self._options = options = identity.options
        load_secrets = partial(options.home.load_secrets, options.key_name)
        self._store = SeedStore(options.data_directory / SEED_DIRECTORY_NAME, load_secrets)
        self._view = LedgerView(ledger, self._apply_head)
        # None until the first read barrier.
        self._head: Head | None = None
        # By task: the current round, if it is masked and pins this inspector.
        self._rounds: dict[str, tuple[InspectedRound, asyncio.Task[None]]] = {}
        self._tasks: asyncio.TaskGroup

    def _apply_head(self, head: Head) -> None:
        self._head, name = head, self._options.home.name
        contexts = {item.task: item.context for item in head.state.masked_rounds}
        for task, (inspected, runner) in list(self._rounds.items()):
            if contexts.get(task) == inspected.parameters.context:
                inspected.head = head.for_task(task)
            else:
                inspected.mark_ended()
                runner.cancel()
                del self._rounds[task]
        for task in contexts.keys() - self._rounds.keys():
            if name in head.round_configs[task].active_inspectors:
                inspected = InspectedRound(name, head.for_task(task), self._view, self._store, self._expander)
                self._rounds[task] = inspected, self._tasks.create_task(inspected.run())
        self._identity.notify_commit()

    async def _check_at_current_head(self, check: Callable[[Head], T]) -> T:
        """Return the result of `check`. Only the refusal of a head that is known not to lag is raised."""
        try:
            if self._head:
                return check(self._head)
        except FedvaultError as error:
            if error.code == "round_closed":
                raise
        await self._view.confirm_head()
        assert self._head is not None
        return check(self._head)

    def _get_round(self, head: Head, round_id: RoundId) -> InspectedRound:
        task, number = split_round_id(round_id)
        if (current := head.for_task(task).state.round).number != number:
            check_round_open(current, number)
        if task not in self._rounds:
            raise RefusedError(f"round {round_id} is not masked, or does not pin this inspector", "not_found")
        return self._rounds[task][0]

    async def _approve_update(self, peer: Identity, request: InspectUpdate) -> bytes | None:
        statement, home = request.signed.statement, self._options.home
        if (peer.role, peer.name) != ("member", statement.member):
            raise RefusedError(f"{peer.name} is not the statement's member, {statement.member!r}")

        def check_request(head: Head) -> InspectedRound:
            task_head = head.for_task(statement.task)
            check_round_open(task_head.state.round, statement.round_number)
            task_head.round_config.get_trainer(statement.member)
            check_sender(home.genesis, task_head.config, request.signed)
            return self._get_round(head, statement.round_id)

        inspected = await self._check_at_current_head(check_request)
        if request.is_standby:
            await inspected.keep_seeds(statement, request.seeds)
            return None
        pinned_key = inspected.head.round_config.active_inspectors[home.name].endpoint.public_key
        if (key := home.load_signing_key(self._options.key_name, pinned_key)).public_key != pinned_key:
            raise UnavailableError(f"its key file lacks the key that round {statement.round_id} pins")
        await inspected.approve_update(statement, request.seeds)
        return key.sign(Tag.INSPECTION, home.genesis.consortium_id, statement.inspection_claim)

    async def _release_seeds(self, peer: Identity, request: GetReleasedSeeds) -> dict[str, bytes]:
        def check_request(head: Head) -> InspectedRound:
            aggregators = head.for_task(request.task).config.active_aggregators
            if peer.role != "aggregator" or peer.organization not in aggregators:
                raise RefusedError(f"{peer.name} is not an aggregator of the task {request.task!r}")
            return self._get_round(head, request.round_id)

        inspected = await self._check_at_current_head(check_request)
        parts = await inspected.release_seeds(request.decision)
        # Governance may have removed the aggregator during the wait.
        await self._check_at_current_head(check_request)
        return parts

    async def _disclose_seeds(self, peer: Identity, request: GetInvestigatedSeeds) -> bytes:
        round_id, member, ledger = request.round_id, request.member, self.ledger.for_task(request.task)
        if peer.role != "auditor":
            raise RefusedError(f"{peer.name} is not an auditor")
        await self._view.confirm_head()
        query = InvestigationQuery(round_id, member)
        if peer.name not in await self.ledger.run_query(query, list[Name], self.ledger.head):
            raise RefusedError(
                f"no approved investigation of {member!r} in round {round_id} names {peer.name}"
            )
        await ledger.open_task()
        record = (await ledger.find_record(request.round_number, member)).proof.record
        assert isinstance(record, UpdateRecord)
        statement, seeds = record.signed.statement, None
        if statement.masking:
            context, claim = statement.masking.context, compute_claim_digest(statement)
            seeds = await asyncio.to_thread(self._store.find_seeds, round_id, context, claim)
        if seeds is None:
            raise RefusedError(
                f"it has no seeds of {member!r} in round {round_id}, or has deleted them", "not_found"
            )
        check_log()
        log_event(
            "investigation",
            organization=peer.name,
            task=request.task,
            round=request.round_number,
            member=member,
        )
        return seeds

    def _get_status(self) -> Status:
        head, counts = (
            self.ledger.head,
            [inspected.count_verdicts() for inspected, _ in self._rounds.values()],
        )
        gauges = {
            "pending_inspections": float(self._expander.pending_count),
            "stored_updates": float(sum(item.stored_count for item, _ in self._rounds.values())),
            "approved_updates": float(sum(count[True] for count in counts)),
            "refused_updates": float(sum(count[False] for count in counts)),
        }
        is_hung = any(worker.is_hung for worker in self._expander.workers)
        is_ready = self._view.is_ready and self._head is not None and not is_hung
        return Status(
            "ready" if is_ready else "recovering",
            head.header.height,
            head.state.round.number,
            time.time(),
            gauges=gauges,
        )

    def find_identity(self, peer_key: bytes) -> Identity | None:
        return self.ledger.head.config.identities.get(peer_key)

    def handle_call(self, call: Call) -> object:
        peer = self.ledger.head.config.identities[call.peer_key]
        match request := call.request:
            case GetStatus():
                return self._get_status()
            case GetEpochProof(epoch):
                return self.ledger.verifier.find_epoch_proof(epoch)
            case InspectUpdate():
                return self._approve_update(peer, request)
            case GetReleasedSeeds():
                return self._release_seeds(peer, request)
            case GetInvestigatedSeeds():
                return self._disclose_seeds(peer, request)
            case ExchangeJob(result):
                # A job has seeds, and its result decides an approval.
                if call.peer_key != self._identity.key.public_key:
                    raise RefusedError(f"{peer.name} does not have the key of this inspector")
                return self._expander.exchange_job(result)
        return None

    async def _delete_expired_seeds(self) -> None:
        """Only a confirmed head names the current rounds. Without one, seeds expire an interval late."""
        await self._view.changes.wait_until(lambda: self._head is not None, EXPIRY_INTERVAL_SECONDS)
        while True:
            rounds = self.ledger.head.state.masked_rounds
            current_paths = {self._store.get_log(item.round_id, item.context).path for item in rounds}
            await asyncio.to_thread(self._store.delete_expired_logs, time.time(), current_paths)
            await asyncio.sleep(EXPIRY_INTERVAL_SECONDS)

    async def run(self) -> None:
        async with open_task_group() as self._tasks:
            self._tasks.create_task(self._delete_expired_seeds())
            await self._view.run()


async def _serve(options: ServiceOptions, ledger: LedgerClient, expander: Expander) -> None:
    def get_endpoint() -> Endpoint | None:
        inspector = ledger.head.config.active_inspectors.get(options.home.name)
        return inspector.endpoint if inspector else None

    identity = ServerIdentity(options, get_endpoint)
    inspector = InspectorService(identity, ledger, expander)
    server = Server(
        identity.key, inspector.handle_call, InspectorRequest, find_identity=inspector.find_identity
    )
    access_log = AccessLog(server, options.home.genesis.config, lambda: ledger.head.config)
    await run_server(
        server,
        identity,
        access_log.run,
        identity.wait_for_replacement,
        partial(watch_workers, expander.workers),
        inspector.run,
        get_view=lambda: ledger.head,
    )


async def run_inspector(options: ServiceOptions) -> None:
    retain_freed_memory()
    with (
        claim_directory(options, adopt=options.write_marker),
        start_workers(compute_worker_count(options.process_count), int) as workers,
    ):
        pool = ConnectionPool(options.home.load_signing_key(options.key_name), load_keys=options.load_keys)
        try:
            await run_with_restarts(
                partial(_serve, options, options.create_ledger_client(pool), Expander(workers))
            )
        finally:
            await pool.close()
