"""The storage node's process: start, catch-up, and a fresh start after a corrupt database or a new key."""

import asyncio
import logging
import sqlite3
from contextlib import closing, suppress
from functools import partial

from fedvault.errors import FedvaultError, InvalidInputError, UnavailableError
from fedvault.formats.config import Endpoint
from fedvault.home.trusted_epochs import apply_trusted_epoch
from fedvault.runtime.buffers import BufferPool
from fedvault.runtime.tasks import open_task_group, sleep_until_tick
from fedvault.services.access_log import AccessLog
from fedvault.services.lifecycle import (
    ServerIdentity,
    ServiceOptions,
    claim_directory,
    run_server,
    run_with_restarts,
)
from fedvault.services.owner_marker import ForeignDirectoryError
from fedvault.services.storage.adoption import adopt_directory, check_mounted
from fedvault.services.storage.archive.shard_archive import open_archive
from fedvault.services.storage.assignments import FIRST_POSITION, MEMORY_PATH, Assignment, AssignmentDatabase
from fedvault.services.storage.cache import compute_memory_share
from fedvault.services.storage.database_file import discard_database, is_corruption
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.replica import ForeignDatabaseError, LedgerReplica
from fedvault.services.storage.server import FAILURE_PAUSE_SECONDS, StorageServer, repeat_step
from fedvault.services.storage.shard_files import ShardFiles
from fedvault.services.storage.stale_receipts import MarkerWatcher, claim_first_start, void_receipts

DATABASE_FILE_NAME = "assignments.sqlite"
DATABASE_RETRY_SECONDS = 5.0
# The idle buffers hold ten shards of a 60 MB update: fresh pages for the next round would cost more than the
# transfers.
MAX_IDLE_BUFFER_BYTES = 64 * 2**20

logger = logging.getLogger(__name__)


class _NodeStoppedError(Exception):
    """An internal exception that ends a node's task group.

    The node's identity is outdated.
    """


def _get_endpoint(replica: LedgerReplica) -> Endpoint | None:
    return None if replica.node_id is None else replica.config.nodes[replica.node_id].endpoint


async def _catch_up(node: NodeContext) -> None:
    """An old disk looks like an intact one, so every start catches up past a read barrier."""
    while True:
        known = node.replica.header
        try:
            head = await node.ledger.read_barrier()
        except FedvaultError as error:
            logger.warning("cannot read the ledger yet: %s", error)
            await asyncio.sleep(FAILURE_PAUSE_SECONDS)
        else:
            # The next block reveals a lower replica that is on another chain.
            if known.height >= head.header.height and known != head.header:
                raise sqlite3.DatabaseError(f"the validators' chain lacks its block at height {known.height}")
            await node.follower.wait_for_height(head.header.height, None)
            if node.replica.node_id is not None:
                return
            logger.warning("the ledger has no storage node with this name yet")
            await asyncio.sleep(FAILURE_PAUSE_SECONDS)


def _open_files(options: ServiceOptions) -> ShardFiles:
    consortium_id = options.home.genesis.consortium_id
    buffers = BufferPool(min(MAX_IDLE_BUFFER_BYTES, compute_memory_share(options.process_count)))
    return ShardFiles(options.data_directory, consortium_id, buffers)


async def _void_earlier_receipts(options: ServiceOptions, node: NodeContext) -> None:
    """A directory without a marker is also adopted."""
    while True:
        has_marker = options.check_marker()
        if claim_first_start(options.data_directory) and has_marker:
            return
        try:
            if has_marker:
                return await void_receipts(node)
            return await adopt_directory(node, options.directory_owner)
        except ForeignDirectoryError:
            # The database names this node, so the directory's owner would refuse it.
            discard_database(options.data_directory / DATABASE_FILE_NAME)
            raise
        except FedvaultError as error:
            logger.warning("cannot use %s yet: %s", options.data_directory, error)
            await asyncio.sleep(FAILURE_PAUSE_SECONDS)


async def _restore_assigned_trash(node: NodeContext, unverified: list[Assignment]) -> None:
    """If the validators have lost a shard's move, the ledger assigns the former holder's file again.

    The file may be corrupt, so it is added to `unverified`, and stays marked as damaged. Reads serve it.
    """
    trash_keys, position = await asyncio.to_thread(node.files.list_trash_keys), FIRST_POSITION
    while trash_keys and (page := node.database.list_damaged_assignments(position)):
        assignments = {item.key: item for item in page}
        for key in await asyncio.to_thread(node.files.restore_trash, trash_keys.intersection(assignments)):
            unverified.append(assignments[key])
            logger.warning("restored %s from the trash, because it is assigned to this node", key.file_name)
        position = page[-1].position


async def _check_database(node: NodeContext) -> None:
    """Raise FedvaultError unless the database is on disk, for which the trash is emptied if need be."""
    await node.quota.check_disk_space(node.database.compute_required_bytes())
    node.database.check_writes()


async def _check_writes(node: NodeContext) -> None:
    await asyncio.to_thread(node.files.check_writes, node.replica.state.round.number)
    await _check_database(node)


async def _serve(options: ServiceOptions, identity: ServerIdentity, node: NodeContext) -> None:
    storage_server = StorageServer(node)

    async def recover_from_full_disk() -> None:
        await sleep_until_tick(DATABASE_RETRY_SECONDS)
        if node.database.is_in_memory or node.files.has_write_failure:
            # Another server's disk may have been mounted since the start.
            options.check_marker()
            with suppress(UnavailableError):
                await _check_database(node)

    async def serve_shards() -> None:
        await _catch_up(node)
        # Receipts under another key are invalid, so a node without the current key is never ready.
        if identity.is_key_current() and not identity.is_endpoint_changed():
            await _void_earlier_receipts(options, node)
            try:
                await _restore_assigned_trash(node, storage_server.unverified_assignments)
            except OSError as error:
                logger.warning("cannot restore the assigned shards from the trash: %s", error)
            logger.info("ready at height %d", node.replica.header.height)
            storage_server.start_serving()
            node.start_task(repeat_step(recover_from_full_disk))
            node.start_task(repeat_step(MarkerWatcher(node, options.directory_owner).watch_marker))
            await identity.wait_for_endpoint_change()

    node.follower.listeners.append(lambda blocks: identity.notify_commit())
    node.start_task(repeat_step(node.follower.follow_ledger))
    try:
        await run_server(
            storage_server.server,
            identity,
            serve_shards,
            AccessLog(
                storage_server.server,
                options.home.genesis.config,
                lambda: node.replica.config,
                data_directory=options.data_directory,
            ).run,
            get_view=lambda: node.replica,
            check_writes=partial(_check_writes, node),
        )
    finally:
        await node.pool.close()
    raise _NodeStoppedError


async def _run_once(options: ServiceOptions, database: AssignmentDatabase) -> None:
    """Return when the node's identity is outdated."""
    home, genesis, files = options.home, options.home.genesis, _open_files(options)
    node_name = f"{home.name}-{options.key_name}"
    archive = open_archive(options.archive, node_name, files, database)
    try:
        replica = LedgerReplica(genesis, node_name, database, (archive or files).get_size)
    except ForeignDatabaseError as error:
        raise ForeignDirectoryError(
            options.data_directory, f"{error}, according to {DATABASE_FILE_NAME}"
        ) from None
    identity = ServerIdentity(options, partial(_get_endpoint, replica))
    try:
        async with open_task_group() as group:
            node = NodeContext(
                home.name,
                identity.key,
                replica,
                files,
                group.create_task,
                options.load_keys,
                options.bootstrap_path,
                compute_memory_share(options.process_count),
                archive,
            )
            apply_trusted_epoch(home, node.ledger.verifier)
            await _serve(options, identity, node)
    except BaseExceptionGroup as errors:
        if not isinstance(errors.exceptions[0], _NodeStoppedError):
            # A damaged row that still decodes can cause any exception.
            await database.verify_contents()
            raise errors.exceptions[0] from None


async def _run_with_recovery(options: ServiceOptions) -> None:
    """A corrupt database is derived from the ledger again."""
    path, is_file_usable = options.data_directory / DATABASE_FILE_NAME, True
    while True:
        try:
            # On an unwritable disk, only the open database has the block with the new key or address.
            with closing(AssignmentDatabase(path if is_file_usable else MEMORY_PATH)) as database:
                await run_with_restarts(partial(_run_once, options, database))
        except sqlite3.OperationalError as error:
            raise InvalidInputError(f"cannot use {path}: {error}") from error
        except sqlite3.DatabaseError as error:
            if not is_corruption(error):
                raise
            logger.error("discarding %s, and deriving it from the ledger again: %s", path, error)
            try:
                discard_database(path)
            except OSError:
                is_file_usable = False


async def run_storage_node(options: ServiceOptions) -> None:
    """Serve until cancelled. Raise FedvaultError if the node cannot start."""

    def prepare_adoption() -> None:
        check_mounted(options.data_directory)
        # Release 0.1 could move certified shards to the trash, so the collector decides about each again.
        _open_files(options).restore_trash()

    # The marker is written after the catch-up, because only the ledger identifies the owner of the files.
    with claim_directory(options, adopt=prepare_adoption):
        await _run_with_recovery(options)
