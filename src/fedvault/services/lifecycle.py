"""The lifecycle of every server: it claims its data directory, and runs under the identity in the ledger."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from fedvault.errors import FedvaultError, UnavailableError
from fedvault.formats.config import Config, Endpoint, format_aggregator_process
from fedvault.formats.genesis import Genesis
from fedvault.formats.signatures import SigningKey
from fedvault.home.directory import Home
from fedvault.home.trusted_epochs import apply_trusted_epoch
from fedvault.ledger.config_rules import list_endpoints
from fedvault.network.pool import ConnectionPool
from fedvault.network.routes import GATEWAY_ROUTE, format_key_route, format_name_route
from fedvault.network.server import Server
from fedvault.network.shared_port import PortClaim
from fedvault.remote.ledger_client import CONFIRMATION_SECONDS, LedgerClient
from fedvault.runtime.locks import lock_directory
from fedvault.runtime.tasks import ConditionWaiters, cancel_tasks, compute_tick_delay
from fedvault.services.archive_settings import ArchiveSettings
from fedvault.services.disk_check import DiskCheck
from fedvault.services.gateways import DEFAULT_GATEWAY_MBIT, LedgerView, create_gateway, format_gateway_rank
from fedvault.services.owner_marker import DirectoryOwner, check_marker, write_marker
from fedvault.services.server_usage import count_requests

# A server whose key the ledger has replaced reads its key file again at this interval.
KEY_POLL_SECONDS = 1.0

logger = logging.getLogger(__name__)


def format_port_owner(genesis: Genesis, organization: str) -> str:
    return f"{genesis.consortium_id.hex()}/{organization}"


@dataclass(frozen=True, slots=True)
class ServiceOptions:
    """The arguments of a server process.

    `key_name` selects the process's key in `home`: validator, storage-N, aggregator or inspector.
    `listen_address` defaults to the address that the ledger has for that key. A service is a coroutine
    function of these options. It runs until it is cancelled, and then releases what it holds.
    """

    home: Home
    key_name: str
    data_directory: Path
    listen_address: str | None = None
    machine_index: int = 0
    # The processes of this role that share the host.
    process_count: int = 1
    # The quota of each member that uses this server as a gateway. With 0, the server is none.
    gateway_mbit: float = DEFAULT_GATEWAY_MBIT
    # Only a storage node uses it.
    archive: ArchiveSettings | None = None
    # Only an aggregator uses it: see `AggregatorContext`.
    timeout_factor: float = 1.0

    @property
    def directory_owner(self) -> DirectoryOwner:
        return DirectoryOwner(self.home.genesis.consortium_id.hex(), self.home.name, self.key_name)

    @property
    def bootstrap_path(self) -> Path:
        """The home's cached head, which may have newer validator addresses than the data directory."""
        return self.home.directory / "cache" / "head"

    def create_ledger_client(self, pool: ConnectionPool) -> LedgerClient:
        home = self.home
        ledger = LedgerClient(
            home.genesis, pool, home.name, self.data_directory / "head", self.bootstrap_path
        )
        apply_trusted_epoch(home, ledger.verifier)
        return ledger

    def find_endpoint(self, config: Config) -> Endpoint | None:
        if self.key_name == "inspector":
            inspector = config.active_inspectors.get(self.home.name)
            return inspector.endpoint if inspector else None
        member = config.members_by_name.get(self.home.name)
        process = format_aggregator_process(self.machine_index) if self.machine_index else self.key_name
        return dict(list_endpoints(member)).get(f"{member.name}-{process}") if member else None

    def create_port_claim(self, public_key: bytes) -> PortClaim:
        routes = [format_key_route(public_key), format_name_route(self.key_name)]
        routes += [GATEWAY_ROUTE] if self.gateway_mbit else []
        owner = format_port_owner(self.home.genesis, self.home.name)
        return PortClaim(owner, routes, format_gateway_rank(self.key_name))

    def load_keys(self) -> list[SigningKey]:
        return self.home.load_signing_keys(self.key_name)

    def check_marker(self) -> bool:
        return check_marker(self.data_directory, self.directory_owner)

    def write_marker(self) -> None:
        write_marker(self.data_directory, self.directory_owner)


@contextmanager
def claim_directory(options: ServiceOptions, adopt: Callable[[], None]) -> Iterator[None]:
    """Lock the data directory, and call `adopt` if it has no owner marker.

    Raise InvalidInputError if another process uses or owns the directory.
    """
    with lock_directory(options.data_directory):
        if not options.check_marker():
            adopt()
        yield


class ServerIdentity:
    """The key and the address of one run of a server.

    `get_endpoint` returns the process's entry in its latest config, and the service calls `notify_commit`
    when that may have changed. A process that has yet to join has no entry, and may have no address.
    """

    def __init__(self, options: ServiceOptions, get_endpoint: Callable[[], Endpoint | None]) -> None:
        self.options, self._get_endpoint = options, get_endpoint
        self._endpoint = get_endpoint()
        self._waiters = ConditionWaiters()
        self._missing_key: bytes | None = None
        self.key, self.address = self._select_key_and_address(self._endpoint)

    def _select_key_and_address(self, endpoint: Endpoint | None) -> tuple[SigningKey, str | None]:
        options = self.options
        key = options.home.load_signing_key(options.key_name, endpoint.public_key if endpoint else None)
        if endpoint and endpoint.public_key not in (key.public_key, self._missing_key):
            self._missing_key = endpoint.public_key
            logger.warning(
                "%s lacks public_key=%s of the ledger; if the file is a copy, such as a credential, renew it",
                options.home.get_key_path(options.key_name),
                endpoint.public_key.hex(),
            )
        return key, options.listen_address or (endpoint.address if endpoint else None)

    def is_key_current(self) -> bool:
        endpoint = self._get_endpoint()
        return endpoint is not None and endpoint.public_key == self.key.public_key

    def is_endpoint_changed(self) -> bool:
        return self._get_endpoint() != self._endpoint

    def notify_commit(self) -> None:
        self._waiters.notify()

    async def wait_for_endpoint_change(self) -> None:
        """Return when the entry changes, even to a key that the home lacks."""
        await self._waiters.wait_until(self.is_endpoint_changed, None)

    async def wait_for_replacement(
        self, is_catching_up: Callable[[], bool] = lambda: False, *, is_notified: bool = False
    ) -> None:
        """Return when a restart would select another key or address.

        An address is not adopted while `is_catching_up`, since a historic one may be unusable. A key cannot
        wait: the rest of the chain may depend on a validator's vote under that key (journal/57).
        Unless the service `is_notified` by `notify_commit`, this polls the entry.
        """
        examined = self._endpoint

        def has_new_endpoint() -> bool:
            return self._get_endpoint() != examined and not (is_catching_up() and self.is_key_current())

        while True:
            # A server without the current key sees no further commit, so it polls its key file.
            timeout = None if is_notified and self.is_key_current() else compute_tick_delay(KEY_POLL_SECONDS)
            if await self._waiters.wait_until(has_new_endpoint, timeout) or not self.is_key_current():
                examined = self._get_endpoint()
                key, address = self._select_key_and_address(examined)
                if (key.public_key, address) != (self.key.public_key, self.address):
                    return


async def _fetch_own_address(identity: ServerIdentity) -> str | None:
    options = identity.options
    pool = ConnectionPool(identity.key, load_keys=options.load_keys)
    try:
        ledger = options.create_ledger_client(pool)
        # The quorum may depend on this very server, so one validator's head must suffice.
        async with asyncio.timeout(3 * CONFIRMATION_SECONDS):
            head = await ledger.find_confirmed_head() or await ledger.wait_for_head()
    except (TimeoutError, FedvaultError):
        return None
    finally:
        await pool.close()
    endpoint = options.find_endpoint(head.config)
    return endpoint.address if endpoint else None


async def _start_listening(server: Server, identity: ServerIdentity, address: str) -> None:
    """If `address` is from an outdated copy of the ledger and cannot be bound, use the current one."""
    try:
        return await server.start(address)
    except UnavailableError as error:
        if identity.options.listen_address:
            raise
        logger.warning("%s; looking for a newer address in the ledger", error)
        if (current := await _fetch_own_address(identity)) is None or current == address:
            raise UnavailableError(
                f"{error}; correct it with `fedvault governance set-address`, or bind another with --listen. "
                "Servers share a port only if one user runs them"
            ) from error
    identity.address = current
    await server.start(current)


async def run_server(
    server: Server,
    identity: ServerIdentity,
    *task_functions: Callable[[], Awaitable[None]],
    get_view: Callable[[], LedgerView],
    check_writes: Callable[[], Awaitable[None]] | None = None,
) -> None:
    """Listen, and run `task_functions` until the first one ends. Then cancel the others and close `server`.

    `get_view` returns the configs for the gateway, and `check_writes` is that of DiskCheck.
    """
    disk_check = DiskCheck(identity.options.data_directory, identity.options.directory_owner, check_writes)
    server.handler = disk_check.wrap_handler(count_requests(server))
    options, key = identity.options, identity.key
    server.port_claim = options.create_port_claim(key.public_key)
    if options.gateway_mbit:
        server.gateway = create_gateway(key, options.home.name, get_view, options.gateway_mbit, server.limits)
    logger.info("using public_key=%s, address=%s", identity.key.public_key.hex(), identity.address)
    try:
        if identity.address:
            await _start_listening(server, identity, identity.address)
        tasks = [asyncio.ensure_future(function()) for function in task_functions]
        try:
            finished, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            for task in finished:
                task.result()
        finally:
            await cancel_tasks(tasks)
    finally:
        await server.close()


async def run_with_restarts(serve: Callable[[], Awaitable[None]]) -> None:
    """Repeat `serve`, which returns when its ServerIdentity is outdated."""
    while True:
        await serve()
        logger.info("restarting with the key and address that the ledger names")
