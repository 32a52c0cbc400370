"""One observation of the consortium's servers, for metrics, health checks, the status page and `doctor`."""

import time
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass

from fedvault.errors import FedvaultError, InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.config import DEFAULT_TASK, Config, Endpoint
from fedvault.formats.requests import GetStatus, Status
from fedvault.network.pool import ConnectionPool
from fedvault.remote.ledger_client import Head, LedgerClient
from fedvault.runtime.tasks import gather_all, run_with_timeout

PROBE_TIMEOUT_SECONDS = 3.0
# The region shown for an inspector that no member runs.
NEUTRAL_REGION = "neutral"


@dataclass(frozen=True, slots=True)
class ServerEntry:
    name: str
    role: str
    member: str
    region: str
    endpoint: Endpoint

    @property
    def key_name(self) -> str:
        return self.short_name if self.role == "storage" else self.role

    @property
    def short_name(self) -> str:
        """The ROLE of `fedvault serve`."""
        return self.role if self.role == "inspector" else self.name.removeprefix(f"{self.member}-")


@dataclass(frozen=True, slots=True)
class Probe:
    """The result of one status request to a server.

    `status` is what the server claims, unverified; `error` says why there is none.

    `clock_offset` is the least by which the server's clock can be ahead of ours, given the round trip.
    """

    server: ServerEntry
    status: Status | None
    error: FedvaultError | None = None
    clock_offset: float = 0.0

    @property
    def state(self) -> str:
        return self.status.state if self.status else "unknown" if self.is_refused else "down"

    @property
    def is_refused(self) -> bool:
        """Whether the server runs, but does not accept the caller's key."""
        return isinstance(self.error, RefusedError)


def list_servers(config: Config) -> list[ServerEntry]:
    """Return the servers that should be running."""
    servers = []
    for member in config.members:
        entries = [
            (node.name, "storage", node.endpoint) for node in member.storage_nodes if node.state != "lost"
        ]
        if validator := config.validator_endpoints.get(member.name):
            entries.insert(0, (f"{member.name}-validator", "validator", validator))
        if member.name in config.all_aggregators:
            entries += [(name, "aggregator", item) for name, item in member.aggregator_machines.items()]
        servers += [
            ServerEntry(name, role, member.name, member.region, endpoint) for name, role, endpoint in entries
        ]
    for name, inspector in config.active_inspectors.items():
        region = owner.region if (owner := config.members_by_name.get(name)) else NEUTRAL_REGION
        servers.append(ServerEntry(inspector.process_name, "inspector", name, region, inspector.endpoint))
    return servers


async def probe_servers(
    pool: ConnectionPool,
    servers: Iterable[ServerEntry],
    timeout: float = PROBE_TIMEOUT_SECONDS,
    *,
    checks_disk: bool = False,
    task: str = DEFAULT_TASK,
) -> list[Probe]:
    async def probe_server(server: ServerEntry) -> Probe:
        start_time = time.time()
        try:
            status = await pool.call(
                server.endpoint,
                GetStatus(checks_disk, task),
                Status,
                timeout=timeout,
                server_name=server.key_name,
            )
        except FedvaultError as error:
            return Probe(server, None, error)
        return Probe(server, status, None, status.time - min(max(status.time, start_time), time.time()))

    return await gather_all(map(probe_server, servers))


async def fetch_head(ledger: LedgerClient, timeout: float = PROBE_TIMEOUT_SECONDS) -> tuple[Head, bool]:
    """Return the newest head that is available, and whether a quorum confirmed that it is current.

    Raise LostBlocksError if a quorum contradicts it.
    """
    with suppress(InvalidInputError, RefusedError, UnavailableError):
        return await run_with_timeout(ledger.read_barrier(), timeout), True
    with suppress(FedvaultError):
        await run_with_timeout(ledger.wait_for_head(), timeout / 3)
    return ledger.head, False
