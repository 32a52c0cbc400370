"""The validator process."""

import asyncio
import logging
import os
import secrets
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import AsyncExitStack, closing, suppress
from functools import cache, partial

from fedvault.consensus.events import MessageReceived
from fedvault.consensus.messages import Envelope, compute_envelope_capacity
from fedvault.consensus.replica import Replica
from fedvault.consensus.settings import ReplicaSettings
from fedvault.errors import DurabilityError, IntegrityError, InvalidInputError, RefusedError, UnavailableError
from fedvault.formats import requests
from fedvault.formats.blocks import Header
from fedvault.formats.config import LEDGER_VERSION, Identity
from fedvault.formats.storage_requests import DateNodeChange, ReportNode, ScanBlobs, StorageLedgerRequest
from fedvault.home.directory import Home
from fedvault.ledger import prover
from fedvault.ledger.access.refusals import UNCONFIRMED_REFUSAL, explain_refusal
from fedvault.ledger.chain import Ledger
from fedvault.ledger.executor import Snapshot
from fedvault.network.callbacks import run_callback
from fedvault.network.limits import DECODED_SIZE_FACTOR
from fedvault.network.server import Call, Server
from fedvault.remote.head_cache import list_bootstrap_addresses
from fedvault.runtime.loop import stop_process
from fedvault.services.access_log import AccessLog
from fedvault.services.lifecycle import (
    ServerIdentity,
    ServiceOptions,
    claim_directory,
    run_server,
    run_with_restarts,
)
from fedvault.services.validator import data_directory as files
from fedvault.services.validator.absences import AbsenceVoter
from fedvault.services.validator.bootstrap import fetch_blocks_when_stalled
from fedvault.services.validator.change_log import log_commits
from fedvault.services.validator.driver import ReplicaDriver, get_time_ms
from fedvault.services.validator.epoch_offers import OFFER_IDENTITY, EpochExchange, OfferEpochs
from fedvault.services.validator.exit_lookup import read_exit_description
from fedvault.services.validator.first_log import initialize_newcomer
from fedvault.services.validator.known_epochs import KnownEpochs
from fedvault.services.validator.ledger_database import (
    CorruptDatabaseError,
    LedgerDatabase,
    is_damage_confirmed,
)
from fedvault.services.validator.peers import Peers
from fedvault.services.validator.queries import LedgerQueries
from fedvault.services.validator.reachability import ReachabilityProber
from fedvault.services.validator.reservations import Reservations
from fedvault.services.validator.retired_nodes import RetiredNodeAccess
from fedvault.services.validator.storage_monitor import StorageMonitor
from fedvault.services.validator.vote_log import VoteLog

VOTES_THROUGH_LEADER_VARIABLE = "FEDVAULT_VOTES_THROUGH_LEADER"
# Each corrupt database is kept, so a disk that corrupts every new one would fill up.
MAX_CORRUPT_DATABASE_COUNT = 3
READ_RETRY_SECONDS = 1.0
# The replica checks the messages and records of all senders in one batch, so each sender is charged this
# upper estimate in advance (journal/143).
CHECK_SECONDS_PER_BYTE = 1e-6

_DeferredRequest = (
    requests.SubmitRecord
    | requests.ReserveRound
    | requests.ReportAbsence
    | requests.ReportOverdue
    | requests.ProbeOwnServers
    | requests.LedgerRead
    | StorageLedgerRequest
)
ClientRequest = _DeferredRequest | requests.ReadBarrier

logger = logging.getLogger(__name__)


async def run_validator(options: ServiceOptions, settings: ReplicaSettings | None = None) -> None:
    """Run until cancelled. A new key or address, or a corrupt database, restarts the replica."""
    settings = settings or ReplicaSettings(
        votes_through_leader=os.environ.get(VOTES_THROUGH_LEADER_VARIABLE) == "1"
    )
    corrupt_count = 0

    async def run_with_recovery() -> None:
        nonlocal corrupt_count
        while True:
            try:
                with (
                    closing(LedgerDatabase(options.data_directory / files.DATABASE_NAME)) as database,
                    closing(VoteLog(options.data_directory)) as log,
                ):
                    database.verify_history()
                    return await Validator(options, settings, _open_ledger(options.home, database), log).run()
            except CorruptDatabaseError as error:
                if not is_damage_confirmed(options.data_directory / files.DATABASE_NAME, error):
                    logger.error("a read of the intact ledger database failed; check the disk: %s", error)
                    await asyncio.sleep(READ_RETRY_SECONDS)
                    continue
                if (corrupt_count := corrupt_count + 1) > MAX_CORRUPT_DATABASE_COUNT:
                    stop_process(DurabilityError(f"{corrupt_count} databases were corrupt: {error}"))
                logger.error("discarding the ledger database and fetching the chain again: %s", error)
                files.discard_database(options.data_directory)
            except DurabilityError as error:
                stop_process(error)

    with claim_directory(options, adopt=partial(_adopt_directory, options)):
        initialize_newcomer(options.home, options.data_directory)
        await run_with_restarts(run_with_recovery)


def _open_ledger(home: Home, database: LedgerDatabase) -> Ledger:
    try:
        return Ledger(home.genesis, database)
    except IntegrityError as error:
        raise CorruptDatabaseError(f"{database.path}: {error}") from error


def _adopt_directory(options: ServiceOptions) -> None:
    """Write the marker, or raise InvalidInputError if the votes or the chain are not this validator's."""
    directory = options.data_directory
    files.check_vote_log_owner(VoteLog(directory), options.home)
    with suppress(CorruptDatabaseError), closing(LedgerDatabase(directory / files.DATABASE_NAME)) as database:
        _open_ledger(options.home, database)
    options.write_marker()


class Validator:
    """One replica with its server and connections."""

    def __init__(
        self, options: ServiceOptions, settings: ReplicaSettings, ledger: Ledger, log: VoteLog
    ) -> None:
        self._options, self._ledger = options, ledger
        # Its search can meet a corrupt row, so it precedes everything that `run` must close.
        self._access = RetiredNodeAccess(ledger)
        epochs = KnownEpochs(options, ledger)
        self.identity = ServerIdentity(options, lambda: options.find_endpoint(ledger.head.config))
        log_entries = files.load_vote_log(log)
        offline_members = files.read_recovery_request(options.data_directory)
        if log_entries is not None:
            files.remove_recovery_request(options.data_directory)
        self._replica = Replica(
            ledger,
            self.identity.key,
            log_entries,
            secrets.token_bytes(32),
            get_time_ms(),
            settings,
            offline_members,
            lambda peer: self._server.is_receiving_message(peer),
        )
        self._config = self._logged_config = ledger.head.config
        self._peers = Peers(self.identity.key)
        self._peers.set_config(self._config)
        self._queries = LedgerQueries(ledger, options.data_directory)
        self._absences = AbsenceVoter(ledger, self.identity.key)
        self._prober = ReachabilityProber(ledger, self.identity.key)
        self._driver = ReplicaDriver(self._replica, log, epochs, self._peers, self._handle_commit)
        self._exchange = EpochExchange(
            self._replica,
            self.identity.key,
            self._driver.add_event,
            list_bootstrap_addresses(options.bootstrap_path),
        )
        self._reservations = Reservations(
            ledger, options.data_directory / files.RESERVATIONS_NAME, self._driver.add_event
        )
        self._storage = StorageMonitor(ledger, self._queries, self.identity.key, self._driver.submit_record)
        self._database_failure: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        # A refused key may connect often, and each lookup reads the executions since its owner's exit.
        self._read_exit_description = cache(partial(read_exit_description, ledger))
        self._server = Server(
            self.identity.key,
            self._handle_call,
            Envelope | OfferEpochs | requests.GetStatus | ClientRequest,
            find_identity=self._find_identity,
            explain_refusal=self._explain_refusal,
        )

    async def run(self) -> None:
        """Return when the key or the address has changed."""
        server = self._server
        async with AsyncExitStack() as stack:
            stack.push_async_callback(self._peers.close)
            stack.push_async_callback(self._storage.close)
            stack.push_async_callback(self._absences.close)
            stack.push_async_callback(self._prober.close)
            await run_server(
                server,
                self.identity,
                lambda: self._database_failure,
                self._driver.run,
                AccessLog(server, self._ledger.genesis.config, lambda: self._ledger.head.config).run,
                partial(
                    self.identity.wait_for_replacement, lambda: self._ledger.is_catching_up, is_notified=True
                ),
                partial(
                    fetch_blocks_when_stalled,
                    self._replica,
                    self._options.load_keys,
                    self._driver.add_event,
                    self._exchange.list_addresses,
                ),
                self._exchange.run,
                self._access.run,
                get_view=lambda: self._ledger.head,
            )

    def _find_identity(self, key: bytes) -> Identity | None:
        if key == self._exchange.offer_key.public_key:
            return OFFER_IDENTITY
        try:
            return self._access.find_identity(key)
        except CorruptDatabaseError as error:
            self._report_corruption(error)
            return None

    def _explain_refusal(self, key: bytes) -> str:
        if self._replica.may_admit_key(key) or self._database_failure.done():
            return UNCONFIRMED_REFUSAL
        try:
            return explain_refusal(self._ledger.head.config, key, self._read_exit_description)
        except CorruptDatabaseError as error:
            self._report_corruption(error)
            return UNCONFIRMED_REFUSAL

    def _report_corruption(self, error: CorruptDatabaseError) -> None:
        if not self._database_failure.done():
            self._database_failure.set_exception(error)

    def _handle_commit(self, snapshots: Sequence[Snapshot]) -> None:
        self._queries.notify_commit()
        self._absences.notify_commit()
        # Every validator describes the same records, so a bug in a description must not stop them.
        run_callback(log_commits, self._logged_config, snapshots)
        self._logged_config = snapshots[-1].config if snapshots else self._logged_config
        config = self._ledger.head.config
        if config is not self._config:
            self._config = config
            self._peers.set_config(config)
            self._read_exit_description.cache_clear()
        self.identity.notify_commit()

    def _handle_call(self, call: Call) -> requests.Status | Header | int | Awaitable[object] | None:
        request, sender, turns = call.request, call.peer_key, self._server.turns
        is_offer_key = sender == self._exchange.offer_key.public_key
        identity = OFFER_IDENTITY if is_offer_key else self._ledger.head.config.all_identities[sender]
        turns.charge_time(
            identity.organization, CHECK_SECONDS_PER_BYTE * call.request_bytes / DECODED_SIZE_FACTOR
        )
        if isinstance(request, OfferEpochs):
            return self._exchange.receive_offer(request)
        if is_offer_key:
            raise RefusedError("this key may only offer epoch proofs", "unauthorized")
        if isinstance(request, Envelope):
            if sender not in self._replica.validators.indexes:
                raise RefusedError("only a validator may send consensus messages", "unauthorized")
            count = len(request.messages)
            if count > 1 and count > (capacity := compute_envelope_capacity(request.messages)):
                raise InvalidInputError(f"the envelope has {count} messages, expected {capacity}")
            self._peers.reconnect_peer(sender)
            for message in request.messages:
                self._driver.add_event(MessageReceived(sender, message))
            return None
        if isinstance(request, requests.SubmitRecord) and identity.role == "inspector":
            raise RefusedError("an inspector's server may submit no record", "unauthorized")
        if isinstance(request, requests.GetStatus):
            return self._get_status(request.task)
        # Blocks verify themselves, and may be what the others need to learn this validator's new key.
        if not self._replica.is_ready and not (
            isinstance(request, requests.GetBlocks) and sender in self._replica.validators.indexes
        ):
            raise UnavailableError(f"the validator of {self._options.home.name!r} is recovering")
        if isinstance(request, requests.ReadBarrier):
            is_reached = partial(self._replica.is_committed, self._replica.barrier_position)
            return self._ledger.head.header if is_reached() else self._wait_for_barrier(is_reached)
        return self._answer_request(sender, request)

    async def _wait_for_barrier(self, is_reached: Callable[[], bool]) -> Header:
        """The finalization usually follows at once. Otherwise the replica sends its notarization to all."""
        if not await self._queries.wait_until(is_reached, self._replica.view_timeout_ms // 2):
            await self._driver.wait_for_barrier()
        return self._ledger.head.header

    def _get_status(self, task: str) -> requests.Status:
        replica, head, now = self._replica, self._ledger.head.for_task(task), time.time()
        deadline_ms = replica.get_deadline_ms(task)
        return requests.Status(
            "ready" if replica.is_ready else "recovering",
            head.header.height,
            head.state.round.number,
            now,
            None if deadline_ms is None else now + (deadline_ms - get_time_ms()) / 1000,
            replica.get_gauges(),
            head.round_config.awaits_keys or head.config.version < LEDGER_VERSION,
            seconds_left=replica.get_time_left_ms(task) / 1000,
        )

    async def _answer_request(self, sender: bytes, request: _DeferredRequest) -> object:
        ledger = self._ledger
        try:
            match request:
                case requests.SubmitRecord(record, epoch, min_height):
                    await self._queries.wait_for_height(min_height)
                    ledger_index = await self._driver.submit_record(sender, record)
                    return prover.create_record_proof(ledger, ledger_index, epoch)
                case requests.ReserveRound(min_height=min_height):
                    await self._queries.wait_for_height(min_height)
                    return await self._reservations.reserve_round(sender, request)
                case requests.ReportAbsence() | requests.ReportOverdue():
                    return await self._absences.answer_report(sender, request)
                case requests.ProbeOwnServers(timeout_ms):
                    return await self._prober.list_unreachable_servers(sender, timeout_ms / 1000)
                case ReportNode() | DateNodeChange() | ScanBlobs():
                    return await self._storage.answer(sender, request)
                case _:
                    return await self._queries.answer(request)
        except CorruptDatabaseError as error:
            self._report_corruption(error)
            raise UnavailableError("the validator's database is corrupt") from error
