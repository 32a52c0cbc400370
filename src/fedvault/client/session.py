"""The connections, keys and buffers that one home's operations share on one event loop."""

import asyncio
import ctypes
import os
from contextlib import suppress
from functools import cached_property, partial
from typing import TYPE_CHECKING

from fedvault.client.downloads.model_cache import ModelCache
from fedvault.client.queries.ancestries import AncestryReader
from fedvault.client.queries.outcomes import OutcomeReader
from fedvault.client.submitting.kernel_threads import KernelThreads
from fedvault.errors import FedvaultError, InvalidInputError, RefusedError
from fedvault.formats.blobs import BlobHeader
from fedvault.formats.definitions import Definition
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.formats.signatures import SigningKey
from fedvault.formats.sizes import round_up
from fedvault.formats.state import ModelReference
from fedvault.home.directory import Home
from fedvault.home.trusted_epochs import apply_trusted_epoch
from fedvault.ledger.storage.placement import select_nodes
from fedvault.network.pool import ConnectionPool
from fedvault.network.tunnels import Gateways, parse_gateways
from fedvault.remote.key_sharing import KeySharer
from fedvault.remote.keyring import Keyring
from fedvault.remote.ledger_client import Head, LedgerClient
from fedvault.remote.new_models import connect_sources
from fedvault.remote.shard_reader import ShardReader
from fedvault.remote.shard_writer import rank_upload_nodes
from fedvault.remote.transfers import Transfers
from fedvault.runtime.buffers import HUGE_PAGE_BYTES, BufferPool
from fedvault.runtime.host_resources import omit_memory_from_core_dumps
from fedvault.runtime.spools import MAX_MEMORY_BYTES, Spool, create_spool
from fedvault.runtime.tasks import gather_all, start_background_task
from fedvault.shards.geometry import Geometry
from fedvault.transfers.link_limit import TrafficClass
from fedvault.transfers.model_routes import ModelRoutes
from fedvault.transfers.scheduler import UPLOAD

if TYPE_CHECKING:
    from fedvault.adapters.payload import PayloadLayout
    from fedvault.client.submitting.pair_masks import PairMasks

# The idle buffers suffice for a payload, its shards, a model and its ciphertext, so that a round allocates no
# new memory. The unit is the longer of an update and a model.
IDLE_BUFFER_PAYLOADS = 5
# Other members are still reading the model at first.
CONNECT_DELAY_SECONDS = 1.0
MAX_IDLE_CONNECTIONS = 512
# A smaller update is encoded before its data connections could open.
MIN_PRECONNECTED_BYTES = 2**22


def list_connection_key_names(home: Home) -> list[str]:
    """The admin key is the fallback, with which a home replaces a client key that it lacks.

    A home with none of these, such as an aggregator's for `keys sync`, uses its aggregator key.
    """
    for names in (("admin", "monitor", "client"), ("aggregator",)):
        if readable := [name for name in names if os.access(home.get_key_path(name), os.R_OK)]:
            return readable
    return ["client"]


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

    With `task=None`, the user has named none, and the session selects `default`.

    Only `query_pool`, for the ledger and status requests, falls back to the monitor and admin keys. A
    pool keeps the key that a server has accepted, so one refusal by a lagging node would otherwise end its
    access to blobs.
    """

    def __init__(self, home: Home, task: str | None = DEFAULT_TASK, gateway: str | None = None) -> None:
        omit_memory_from_core_dumps()
        self.is_task_named = task is not None
        # Whether the member is in a task that the config's `past_participants` may lack; None until queried.
        self.has_version_2_tasks: bool | None = None
        self.home, self.genesis = home, home.genesis
        key = home.load_signing_key(list_connection_key_names(home)[-1])
        create_pool = partial(ConnectionPool, key, load_keys=partial(_load_connection_keys, home))
        addresses = parse_gateways(gateway)
        self.gateway = ",".join(addresses)
        self.gateways = Gateways(addresses, create_pool) if addresses else None
        self.pool = create_pool(load_keys=partial(home.load_signing_keys, "client"), gateways=self.gateways)
        self.query_pool = create_pool(gateways=self.gateways)
        self.ledger = LedgerClient(
            self.genesis, self.query_pool, home.name, home.directory / "cache" / "head"
        ).for_task(task or DEFAULT_TASK)
        apply_trusted_epoch(home, self.ledger.verifier)
        self.ancestries = AncestryReader(self.ledger)
        self.outcomes = OutcomeReader(self.ledger, home)
        self.buffers = BufferPool(IDLE_BUFFER_PAYLOADS * self.genesis.update_length)
        self.kernel_threads = KernelThreads()
        self.downloads = Transfers(self.pool)
        self.uploads = Transfers(self.pool, UPLOAD, health=self.downloads.health)
        self.model_reader = ShardReader(self.downloads, self.genesis.consortium_id)
        # No round waits for a client's read of an update.
        audit_downloads = Transfers(
            self.pool, health=self.downloads.health, traffic_class=TrafficClass.BACKGROUND
        )
        self.update_reader = ShardReader(audit_downloads, self.genesis.consortium_id)
        self.keyring = Keyring(home, "decryption")
        # `needs_buffers` is true until a submission has used its buffers, or they have been mapped for it.
        self.needs_buffers = home.identity.kind == "member"
        self._prefaulted_bytes = 0
        # A command's session ends with its one operation, and so prepares no later one.
        self.is_long_lived = True
        self._connector: asyncio.Task[None] | None = None
        self._mask_preparation: asyncio.Task[None] | None = None
        self.pair_masks: PairMasks | None = None
        # Under the plan's momentum, one model with the payload of its parent. None means no momentum.
        self.previous_models: dict[ModelReference, memoryview | None] = {}

    async def open_task(self) -> None:
        await self.ledger.open_task()
        length = max(self.definition.update_length, self.definition.model_shape.length)
        self.buffers.max_idle_bytes = max(IDLE_BUFFER_PAYLOADS * length, self._prefaulted_bytes)

    @cached_property
    def definition(self) -> Definition:
        return self.genesis.get_definition(self.ledger.head.config)

    @cached_property
    def model_layout(self) -> "PayloadLayout":
        from fedvault.adapters.payload import PayloadLayout

        return PayloadLayout(self.definition.spec, "float32")

    @cached_property
    def model_cache(self) -> ModelCache:
        return ModelCache(self.home, self.ledger.task, self.definition.model_shape, self.buffers)

    def check_client_key(self) -> None:
        """Raise RefusedError unless the home has the client key of the known head, which blobs require."""
        path, identities = self.home.get_key_path("client"), self.ledger.head.config.identities
        if not any(key.public_key in identities for key in self.home.load_signing_keys("client")):
            raise RefusedError(
                f"{path} lacks the client key in force, and the admin key gives no access to blobs"
            )

    def create_proposer_pool(self) -> ConnectionPool:
        """Return a new pool with the client key in force, or else the admin key, to send a model 0."""
        identities = self.ledger.shared.head.config.identities
        for name in ("client", "admin"):
            with suppress(InvalidInputError):
                for key in self.home.load_signing_keys(name):
                    if key.public_key in identities:
                        return ConnectionPool(key, gateways=self.gateways)
        raise RefusedError(f"{self.home.key_directory} has neither the client nor the admin key in force")

    def _get_update_geometry(self) -> Geometry:
        config = self.ledger.head.round_config
        shape = self.definition.masked_shape if config.is_masked else self.definition.update_shape
        return Geometry(BlobHeader(0, self.home.name, shape, config.storage.code))

    def create_spool(self, length: int) -> Spool:
        return create_spool(length, self.buffers, self.home.directory)

    def prefault_buffers(self) -> None:
        """Map the pages of a submission's payload, shards and parent. Call on a thread, after `open_task`."""
        geometry = self._get_update_geometry()
        sizes, buffers = [self.definition.update_length, geometry.shard_count * geometry.shard_bytes], []
        if self.ledger.head.round_config.is_masked:
            sizes.append(self.definition.model_shape.length)
        sizes = [size for size in sizes if size <= MAX_MEMORY_BYTES]
        self._prefaulted_bytes = sum(round_up(size, HUGE_PAGE_BYTES) for size in sizes)
        self.buffers.max_idle_bytes = max(self.buffers.max_idle_bytes, self._prefaulted_bytes)
        for size in sizes:
            # memset releases the GIL. The buffers return to the pool when the call ends.
            # If memory is short, the submission's own allocation reports it.
            with suppress(OSError, MemoryError):
                buffers.append(self.buffers.allocate(size))
                ctypes.memset((ctypes.c_ubyte * size).from_buffer(buffers[-1]), 0, size)

    async def connect_holders(self, round_number: int | None) -> None:
        """Start to connect to an update's likely holders and its inspectors, without waiting for them."""
        head = self.ledger.head
        config, storage = head.config, head.round_config.storage
        if self.definition.update_length < MIN_PRECONNECTED_BYTES or self.home.name not in config.trainers:
            return
        round_id = self.ledger.get_round_id(round_number or head.state.round.number)
        ranking = rank_upload_nodes(config, self.genesis.consortium_id, round_id, self.home.name)
        node_ids = select_nodes(config, storage, (), ranking, storage.code.shard_count)
        shard_bytes = self._get_update_geometry().shard_bytes
        for node_id in node_ids:
            start_background_task(self.pool.connect_all([config.nodes[node_id].endpoint], shard_bytes))
        if head.round_config.is_masked:
            inspectors = [item.endpoint for item in config.active_inspectors.values()]
            start_background_task(self.pool.connect_all(inspectors))

    async def connect_model_sources(self) -> None:
        """Connect to the servers from which this member is expected to read the task's next model.

        The additional data connections follow after a delay, because their handshakes would lengthen a
        download that is about to start.
        """
        config, state = self.ledger.head.config, self.ledger.head.state
        if config.active_aggregators:
            routes = ModelRoutes(self.genesis, config, state.absent_aggregators, state.overdue_count)
            body_bytes = routes.plan_member_connections(self.home.name)
            await connect_sources(self.pool, dict.fromkeys(body_bytes, routes.slice_bytes))
            await asyncio.sleep(CONNECT_DELAY_SECONDS)
            await connect_sources(self.pool, body_bytes)

    async def share_parent_key(self, head: Head) -> None:
        """Give the key of a parent that may predate every aggregator to the readers that lack it."""
        load_signing_keys = partial(self.home.load_signing_keys, "client")
        # Every sender has the parent's key, so one whose shares are refused leaves them to the others.
        with suppress(RefusedError):
            await KeySharer(self.ledger, self.keyring, load_signing_keys).share_restored_key(head)

    def prepare_next_submission(self) -> None:
        """While the caller trains, open connections, map the first buffers and compute the pair masks."""
        if self.is_long_lived and (self._connector is None or self._connector.done()):
            self._connector = start_background_task(self._connect_nodes())
        head = self.ledger.head
        if self.is_long_lived and head.config.is_masked and self.home.name in head.config.trainers:
            self._cancel_mask_preparation()
            self._mask_preparation = start_background_task(self._prepare_pair_masks())

    def _cancel_mask_preparation(self) -> None:
        if self._mask_preparation and self._mask_preparation is not asyncio.current_task():
            self._mask_preparation.cancel()

    async def _prepare_pair_masks(self) -> None:
        from fedvault.client.submitting.masked_updates import prepare_pair_masks

        await asyncio.sleep(CONNECT_DELAY_SECONDS)
        # Without prepared masks, the submission computes them itself, and reports a missing key or
        # a lack of memory.
        with suppress(FedvaultError, OSError, MemoryError):
            await prepare_pair_masks(self, await self.ledger.wait_for_head(self.ledger.head.header.height))

    def take_pair_masks(self) -> "PairMasks | None":
        """End their computation, and return them. The session releases its reference to their buffer."""
        self._cancel_mask_preparation()
        masks, self.pair_masks = self.pair_masks, None
        if masks:
            masks.stop()
        return masks

    async def _connect_nodes(self) -> None:
        await asyncio.sleep(CONNECT_DELAY_SECONDS)
        if self.needs_buffers:
            self.needs_buffers = False
            await asyncio.to_thread(self.prefault_buffers)
        config = self.ledger.head.config
        nodes = [node.endpoint for node in config.nodes.values() if node.state == "active"]
        # A submission asks each of these for a later epoch, and would otherwise need a handshake for that.
        servers = nodes + [
            endpoint for item in config.all_aggregators.values() for endpoint in item.endpoints
        ]
        await gather_all(
            [self.connect_model_sources(), self.pool.connect_all(servers[:MAX_IDLE_CONNECTIONS])]
        )
        with suppress(FedvaultError):
            # Each round has other holders, and the read of a model does not advance the head.
            await self.ledger.wait_for_head(self.ledger.head.header.height)
            await self.connect_holders(None)

    async def close(self) -> None:
        self.take_pair_masks()
        self.kernel_threads.close()
        await asyncio.gather(self.pool.close(), self.query_pool.close())
        if self.gateways:
            await self.gateways.close()
        self.buffers.max_idle_bytes = 0
        self.buffers.trim_idle_buffers(0)
