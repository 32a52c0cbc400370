"""The storage node's process: start, catch-up, and a fresh start after a corrupt database or a new key."""

import asyncio
import errno
import logging
import sqlite3
from contextlib import closing
from functools import partial

from fedvault.errors import FedvaultError, InvalidInputError
from fedvault.formats.config import Endpoint
from fedvault.runtime.buffers import BufferPool
from fedvault.runtime.files import create_empty_file
from fedvault.runtime.tasks import open_task_group
from fedvault.services.lifecycle import ServiceOptions
from fedvault.services.owner_marker import ForeignDirectoryError, check_marker
from fedvault.services.storage.adoption import adopt_directory
from fedvault.services.storage.assignments import AssignmentDatabase, discard_database
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.replica import ForeignDatabaseError, LedgerReplica
from fedvault.services.storage.server import FAILURE_PAUSE_SECONDS, StorageServer, repeat_step
from fedvault.services.storage.shard_files import ShardFiles

DATABASE_FILE_NAME = "assignments.sqlite"
# Ten shards of a 60 MB update: fresh pages for the next round would cost more than the transfers.
MAX_IDLE_BUFFER_BYTES = 64 * 2**20

logger = logging.getLogger(__name__)


class _RestartRequested(Exception):
    """The node must start again with another key or address."""


def _get_endpoint(replica: LedgerReplica) -> Endpoint | None:
    return None if replica.node_id is None else replica.config.nodes[replica.node_id].endpoint


async def _catch_up(node: NodeContext) -> None:
    """An old disk looks like an intact one, so every start catches up past a read barrier."""
    while True:
        try:
            async with node.connect_to_all_validators() as ledger:
                head = await ledger.read_barrier()
        except FedvaultError as error:
            logger.warning("cannot read the ledger yet: %s", error)
            await asyncio.sleep(FAILURE_PAUSE_SECONDS)
        else:
            await node.follower.wait_for_height(head.header.height, None)
            if node.replica.node_id is not None:
                return
            logger.warning("the ledger has no storage node with this name yet")
            await asyncio.sleep(FAILURE_PAUSE_SECONDS)


async def _adopt_unmarked_directory(options: ServiceOptions, node: NodeContext) -> None:
    while not check_marker(options.data_directory, options.directory_owner):
        try:
            return await adopt_directory(node, options.directory_owner)
        except ForeignDirectoryError:
            # The database names this node, so the directory's owner would refuse it.
            discard_database(options.data_directory / DATABASE_FILE_NAME)
            raise
        except FedvaultError as error:
            logger.warning("cannot identify the owner of %s yet: %s", options.data_directory, error)
            await asyncio.sleep(FAILURE_PAUSE_SECONDS)


async def _serve(options: ServiceOptions, node: NodeContext) -> None:
    storage_server, replica = StorageServer(node), node.replica
    endpoint = _get_endpoint(replica)
    ledger_changed = asyncio.Event()
    node.follower.listeners.append(lambda blocks: ledger_changed.set())
    node.start_task(repeat_step(node.follower.follow_ledger))
    try:
        if address := options.listen_address or (endpoint and endpoint.address):
            try:
                await storage_server.server.start(address)
            except FedvaultError as error:
                # The replica's address may be outdated, and then belong to another machine.
                if options.listen_address or getattr(error.__cause__, "errno", None) == errno.EADDRINUSE:
                    raise
                logger.warning("%s; looking for a newer address in the ledger", error)
                await _catch_up(node)
                if _get_endpoint(replica) == endpoint:
                    raise
                raise _RestartRequested from None
        await _catch_up(node)
        current = _get_endpoint(replica)
        if current and current == endpoint and current.public_key == node.key.public_key:
            await _adopt_unmarked_directory(options, node)
            logger.info("ready at height %d", replica.header.height)
            storage_server.start_serving()
            while _get_endpoint(replica) == endpoint:
                await ledger_changed.wait()
                ledger_changed.clear()
        raise _RestartRequested
    finally:
        await storage_server.server.close()
        await node.pool.close()


async def _run_once(options: ServiceOptions) -> None:
    home, genesis = options.home, options.home.genesis
    is_marked = check_marker(options.data_directory, options.directory_owner)
    files = ShardFiles(options.data_directory, genesis.consortium_id, BufferPool(MAX_IDLE_BUFFER_BYTES))
    if not is_marked:
        # Release 0.1 could move certified shards to the trash, so the collector decides about each again.
        files.restore_trash()
    create_empty_file(options.data_directory / DATABASE_FILE_NAME)
    with closing(AssignmentDatabase(options.data_directory / DATABASE_FILE_NAME)) as database:
        try:
            replica = LedgerReplica(genesis, f"{home.name}-{options.key_name}", database, files.get_size)
        except ForeignDatabaseError as error:
            raise ForeignDirectoryError(
                options.data_directory, f"{error}, according to {DATABASE_FILE_NAME}"
            ) from None
        endpoint = _get_endpoint(replica)
        key = home.load_signing_key(options.key_name, endpoint.public_key if endpoint else None)
        load_keys = partial(home.load_signing_keys, options.key_name)
        async with open_task_group() as group:
            await _serve(options, NodeContext(home.name, key, replica, files, group.create_task, load_keys))


async def run_storage_node(options: ServiceOptions) -> None:
    """Serve until cancelled. Raise FedvaultError if the node cannot start."""
    path = options.data_directory / DATABASE_FILE_NAME
    while True:
        try:
            try:
                await _run_once(options)
            except BaseExceptionGroup as group:
                raise group.exceptions[0] from None
        except _RestartRequested:
            logger.info("starting again with the key and address that the ledger names")
        except sqlite3.OperationalError as error:
            raise InvalidInputError(f"cannot use {path}: {error}") from error
        except sqlite3.DatabaseError as error:
            logger.error("discarding %s, and deriving it from the ledger again: %s", path, error)
            discard_database(path)
