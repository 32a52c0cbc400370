"""What each server has declared durable, and whether its disk still has that after a power loss.

Repair and catching up would hide a lost write from the clients. So a server appends each receipt, sent vote,
committed height, approval and release to a log outside its volume, which is compared with the volume before
the restart.
"""

import os
import shutil
import sqlite3
from contextlib import closing
from functools import cache
from pathlib import Path
from tempfile import TemporaryDirectory

from fedvault.consensus.log_entries import VoteEntry, get_floor
from fedvault.consensus.messages import Vote
from fedvault.errors import FedvaultError
from fedvault.formats.blobs import Blob
from fedvault.formats.encoding import decode_typed, encode
from fedvault.runtime.buffers import BufferPool
from fedvault.services.inspector.rounds import InspectedRound, compute_claim_digest
from fedvault.services.inspector.seed_log import ReleaseEntry, SeedsEntry, parse_entries
from fedvault.services.inspector.service import SEED_DIRECTORY_NAME
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.shard_files import ShardFiles, ShardKey
from fedvault.services.validator.ledger_database import LedgerDatabase
from fedvault.services.validator.peers import Peers
from fedvault.services.validator.vote_log import VoteLog
from fedvault.shards.geometry import Geometry
from tests.support.faulty_servers import wrap_method

LOG_SUFFIX = ".acknowledged"


def _append_line(*words):
    """The words are `KIND KEY VALUE`, `KIND KEY` to withdraw one entry, or `KIND` to withdraw all."""
    # Servers are forked from one launcher, so only the name of their log file identifies them.
    with open(Path(os.readlink("/proc/self/fd/2")).with_suffix(LOG_SUFFIX), "a") as log:
        log.write(" ".join(map(str, words)) + " .\n")


def _disable_fsync():
    os.fsync = os.fdatasync = lambda descriptor: None

    def ignore_synchronous(action, name, *arguments):
        is_ignored = (action, name) == (sqlite3.SQLITE_PRAGMA, "synchronous")
        return sqlite3.SQLITE_IGNORE if is_ignored else sqlite3.SQLITE_OK

    @wrap_method(sqlite3, "connect")
    def open_database(original, *arguments, **options):
        connection = original(*arguments, **options)
        connection.execute("PRAGMA synchronous = OFF")
        connection.set_authorizer(ignore_synchronous)
        return connection


def record_acknowledgements(role, *unsynced_roles):
    """A behavior for `spawn_faulty`. If `role` is in `unsynced_roles`, it also plants a bug: no fsync."""
    if role in unsynced_roles:
        _disable_fsync()

    @wrap_method(NodeContext, "sign_receipt")
    def sign_receipt(original, node, claim):
        key = ShardKey.from_blob(claim.blob, claim.shard_index, claim.generation)
        _append_line("shard", key.file_name, encode(claim.blob).hex())
        return original(node, claim)

    def delete_shard(original, files, key, **options):
        # Erasing a copy in the trash does not release the shard of the same name.
        if not options.get("is_in_trash"):
            _append_line("shard", key.file_name)
        return original(files, key, **options)

    for name in ("move_to_trash", "erase_file"):
        wrap_method(ShardFiles, name)(delete_shard)

    @wrap_method(InspectedRound, "approve_update")
    async def approve_update(original, inspected, statement, seeds):
        await original(inspected, statement, seeds)
        _append_line(
            "seeds", f"{inspected.log.path.name}/{compute_claim_digest(statement).hex()}", "approved"
        )

    @wrap_method(InspectedRound, "release_seeds")
    async def release_seeds(original, inspected, decision):
        parts = await original(inspected, decision)
        _append_line("release", inspected.log.path.name, "sent")
        return parts

    @wrap_method(Peers, "send_messages")
    def send_messages(original, peers, sends):
        for send in sends:
            if isinstance(send.message, Vote):
                _append_line("vote", encode(send.message).hex(), "sent")
        return original(peers, sends)

    @wrap_method(VoteLog, "discard")
    def discard_votes(original, log):
        _append_line("vote")
        return original(log)

    @wrap_method(LedgerDatabase, "append")
    def append_blocks(original, database, blocks, *arguments):
        original(database, blocks, *arguments)
        if blocks:
            _append_line("height", database.path.name, blocks[-1].header.height)

    @wrap_method(LedgerDatabase, "close")
    def close_database(original, database):
        # A validator that finds earlier damage closes its database, and then discards it.
        _append_line("height")
        return original(database)


def delete_acknowledgements(cluster, name):
    cluster.get_log_path(name).with_suffix(LOG_SUFFIX).unlink(missing_ok=True)


def _read_acknowledgements(cluster, name):
    entries, path = (
        {"shard": {}, "vote": {}, "height": {}, "seeds": {}, "release": {}},
        cluster.get_log_path(name).with_suffix(LOG_SUFFIX),
    )
    for line in path.read_text().splitlines() if path.exists() else ():
        # A line that SIGKILL truncated matches no case.
        match line.split():
            case [kind, key, value, "."] if kind in entries:
                entries[kind][key] = value
            case [kind, key, "."] if kind in entries:
                entries[kind].pop(key, None)
            case [kind, "."] if kind in entries:
                entries[kind].clear()
    return entries


def _find_lost_shards(directory, consortium_id, blobs):
    files = ShardFiles(directory, consortium_id, BufferPool(0))
    for file_name, text in blobs.items():
        blob = decode_typed(bytes.fromhex(text), Blob)
        try:
            files.read(blob, ShardKey.from_file_name(file_name), Geometry(blob.header).stripes)
        except FedvaultError as error:
            yield f"a shard with a receipt is lost: {error}"


def _find_lost_votes(directory, texts):
    try:
        entries = VoteLog(directory).read_entries() or []
    except FedvaultError as error:
        yield f"the vote log is lost: {error}"
        return
    floor, votes = get_floor(entries), {entry.vote for entry in entries if isinstance(entry, VoteEntry)}
    for text in texts:
        vote = decode_typed(bytes.fromhex(text), Vote)
        if (vote.epoch, vote.view) > floor and vote not in votes:
            yield f"a sent vote is lost: kind={vote.kind!r}, epoch={vote.epoch}, view={vote.view}"


def _find_lost_blocks(path, expected_height):
    # Opening the original would recover its write-ahead log, which is the validator's task.
    with TemporaryDirectory() as directory:
        for source in path.parent.glob(f"{path.name}*"):
            shutil.copy(source, directory)
        try:
            with closing(sqlite3.connect(Path(directory) / path.name)) as connection:
                (height,) = connection.execute("SELECT coalesce(max(height), 0) FROM blocks").fetchone()
        except sqlite3.DatabaseError as error:
            yield f"committed blocks are lost: {error}"
            return
    if height < expected_height:
        yield f"committed blocks are lost: height={height}, expected at least {expected_height}"


def _find_lost_seeds(directory, approvals, releases):
    @cache
    def read_entries(file_name):
        path = directory / file_name
        return [entry for entry, _ in parse_entries(path.read_bytes() if path.exists() else b"")]

    for file_name, claim in (key.split("/") for key in approvals):
        if not any(
            isinstance(item, SeedsEntry) and item.claim.hex() == claim for item in read_entries(file_name)
        ):
            yield f"the seeds of an approved update are lost: {file_name}"
    for file_name in releases:
        if not any(isinstance(item, ReleaseEntry) for item in read_entries(file_name)):
            yield f"the decision of a release is lost: {file_name}"


def verify_acknowledgements(cluster, name):
    """Return the counts and the losses of what the stopped server has acknowledged since the last call."""
    entries, directory, losses = _read_acknowledgements(cluster, name), cluster.get_data_directory(name), []
    if entries["shard"]:
        losses += _find_lost_shards(directory, cluster.genesis.consortium_id, entries["shard"])
    if entries["vote"]:
        losses += _find_lost_votes(directory, entries["vote"])
    for file_name, height in entries["height"].items():
        losses += _find_lost_blocks(directory / file_name, int(height))
    losses += _find_lost_seeds(directory / SEED_DIRECTORY_NAME, entries["seeds"], entries["release"])
    delete_acknowledgements(cluster, name)
    return {"counts": {kind: len(items) for kind, items in entries.items()}, "losses": losses}
