"""The connections, keys and buffers that one home's operations share on one event loop."""

import asyncio
import ctypes
import os
from contextlib import suppress
from functools import cached_property, partial
from typing import TYPE_CHECKING

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.blobs import BlobHeader
from fedvault.formats.definitions import Definition
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.formats.signatures import SigningKey
from fedvault.formats.storage_requests import PauseRepair
from fedvault.home.directory import Home
from fedvault.ledger.placement import select_nodes
from fedvault.network.pool import ConnectionPool
from fedvault.network.sockets import parse_address
from fedvault.remote.keyring import Keyring
from fedvault.remote.ledger_client import LedgerClient
from fedvault.remote.shard_reader import ShardReader
from fedvault.remote.shard_writer import rank_upload_nodes
from fedvault.remote.transfers import UPLOAD_SLACK_SECONDS, Transfers
from fedvault.runtime.buffers import BufferPool
from fedvault.runtime.tasks import start_background_task
from fedvault.shards.geometry import Geometry

if TYPE_CHECKING:
    from fedvault.adapters.payload import PayloadLayout

# The idle buffers suffice for a payload, its shards, a model and a read window, so that a round allocates no
# new memory.
IDLE_BUFFER_PAYLOADS = 5
# Other members are still reading the model at first, and a one-shot command has ended by then.
CONNECT_DELAY_SECONDS = 1.0
MAX_IDLE_CONNECTIONS = 512
# A smaller update is encoded before background work could yield to it.
MIN_ANNOUNCED_BYTES = 2**22


def list_connection_key_names(home: Home) -> list[str]:
    """The admin key is the fallback, with which a home replaces a client key that it lacks."""
    names = ("admin", "monitor", "client")
    return [name for name in names if os.access(home.get_key_path(name), os.R_OK)] or ["client"]


def _load_connection_keys(home: Home) -> list[SigningKey]:
    """Return the keys to offer to a server, the preferred one last."""
    keys: list[SigningKey] = []
    for name in list_connection_key_names(home):
        # One damaged key file must not disable the other.
        with suppress(InvalidInputError):
            keys += home.load_signing_keys(name)
    return keys


class Session:
    """One home's connections, keys and buffers. Its rounds are those of `task`, once `open_task` returns.

    Only `query_pool`, for the ledger and for status requests, falls back to the admin key. A pool keeps the
    key that a server has accepted, so one refusal by a lagging node would otherwise end its access to blobs.
    """

    def __init__(self, home: Home, task: str = DEFAULT_TASK) -> None:
        self.home, self.genesis = home, home.genesis
        key = home.load_signing_key(list_connection_key_names(home)[-1])
        self.pool = ConnectionPool(key, load_keys=partial(home.load_signing_keys, "client"))
        self.query_pool = ConnectionPool(key, load_keys=partial(_load_connection_keys, home))
        self.ledger = LedgerClient(
            self.genesis, self.query_pool, home.name, home.directory / "cache" / "head"
        ).for_task(task)
        self.buffers = BufferPool(IDLE_BUFFER_PAYLOADS * self.genesis.update_length)
        self.downloads = Transfers(self.pool)
        self.uploads = Transfers(self.pool, UPLOAD_SLACK_SECONDS, reverse=self.downloads)
        self.reader = ShardReader(self.downloads, self.genesis.consortium_id)
        self.keyring = Keyring(home, "decryption")
        # `needs_buffers` is true until a submission has used its buffers, or they have been mapped for it.
        self.needs_buffers = home.identity.kind == "member"
        self._connector: asyncio.Task[None] | None = None

    async def open_task(self) -> None:
        await self.ledger.open_task()
        self.buffers.max_idle_bytes = IDLE_BUFFER_PAYLOADS * self.definition.update_length

    @cached_property
    def definition(self) -> Definition:
        return self.genesis.get_definition(self.ledger.head.config)

    @cached_property
    def model_layout(self) -> "PayloadLayout":
        from fedvault.adapters.payload import PayloadLayout

        return PayloadLayout(self.definition.spec, "float32")

    def check_client_key(self) -> None:
        """Raise RefusedError unless the home has the client key of the known head, which blobs require."""
        path, identities = self.home.get_key_path("client"), self.ledger.head.config.identities
        if not any(key.public_key in identities for key in self.home.load_signing_keys("client")):
            raise RefusedError(
                f"{path} lacks the client key in force, and the admin key gives no access to blobs"
            )

    def prefault_buffers(self) -> None:
        """Map the pages of a submission's payload and shards. Call it on a thread, after `open_task`."""
        length, code = self.definition.update_length, self.ledger.head.round_config.storage.code
        geometry = Geometry(BlobHeader(0, self.home.name, self.definition.update_shape, code))
        for size in (length, geometry.shard_count * geometry.shard_bytes):
            # memset releases the GIL. The buffer returns to the pool when the call ends.
            ctypes.memset((ctypes.c_ubyte * size).from_buffer(self.buffers.allocate(size)), 0, size)

    async def pause_repairs(self, round_number: int | None) -> None:
        """Notify the update's likely holders and the member's own nodes, so that their repairs yield.

        While a repair may be running, a session that keeps connections adds all nodes on the same hosts.
        """
        head, member = self.ledger.head, self.home.name
        config, storage = head.config, head.round_config.storage
        if self.definition.update_length < MIN_ANNOUNCED_BYTES or member not in config.trainers:
            return
        round_id = self.ledger.get_round_id(round_number or head.state.round.number)
        ranking = rank_upload_nodes(config, self.genesis.consortium_id, round_id, member)
        node_ids = set(select_nodes(config, storage, (), ranking, storage.code.shard_count))
        node_ids.update(node_id for node_id in ranking if config.node_owners[node_id].name == member)
        if self._connector and len(ranking) < len(config.nodes):
            hosts = {node_id: parse_address(config.nodes[node_id].endpoint.address)[0] for node_id in ranking}
            used_hosts = {hosts[node_id] for node_id in node_ids}
            node_ids.update(node_id for node_id, host in hosts.items() if host in used_hosts)
        for node_id in node_ids:
            self.pool.notify(config.nodes[node_id].endpoint, PauseRepair(self.ledger.task))

    def prepare_next_submission(self) -> None:
        """While the caller trains, connect to the storage nodes and map the first submission's buffers."""
        if self._connector is None or self._connector.done():
            self._connector = start_background_task(self._connect_nodes())

    async def _connect_nodes(self) -> None:
        await asyncio.sleep(CONNECT_DELAY_SECONDS)
        if self.needs_buffers:
            self.needs_buffers = False
            await asyncio.to_thread(self.prefault_buffers)
        config = self.ledger.head.config
        machines = [endpoint for item in config.active_aggregators.values() for endpoint in item.endpoints]
        nodes = [node.endpoint for node in config.nodes.values() if node.state == "active"]
        await self.pool.connect_all((machines + nodes)[:MAX_IDLE_CONNECTIONS])

    async def close(self) -> None:
        await asyncio.gather(self.pool.close(), self.query_pool.close())
