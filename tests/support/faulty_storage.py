"""Behaviors of faulty storage nodes and disks, for `faulty_servers`."""

import asyncio
import errno
import os
import socket
from dataclasses import replace
from pathlib import Path

from fedvault.errors import IntegrityError, RefusedError
from fedvault.formats.blobs import Receipt
from fedvault.network.server import Reply, Server
from fedvault.network.sockets import create_listener
from fedvault.remote.ledger_client import LedgerClient
from fedvault.runtime.tasks import start_background_task
from fedvault.services.storage.ingest import uploads as uploads_module
from fedvault.services.storage.ingest.forwarder import Forwarder
from fedvault.services.storage.ingest.uploads import Uploads
from fedvault.services.storage.models.relay import Relay
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.reads import Reads
from fedvault.services.storage.repair.repairer_election import RepairerElection
from fedvault.services.storage.repair.restoration import Restorer
from fedvault.services.storage.shard_files import ShardFiles
from tests.support.faulty_servers import capture_arguments, record_fault, wrap_method


def _replace_replies(create_reply):
    """`create_reply(table, chunks)` gets the correct reply's parts."""

    @wrap_method(Reads, "read_shard")
    async def read_shard(original, reads, peer, *arguments):
        reply = await original(reads, peer, *arguments)
        chunks = bytes(reply.body)
        if reply.on_sent:
            reply.on_sent()
        record_fault()
        return create_reply(reply.value, chunks)


def _flip_last_bit(data):
    return data and data[:-1] + bytes([data[-1] ^ 1])


def send_wrong_bytes():
    _replace_replies(lambda table, chunks: Reply(table, _flip_last_bit(chunks)))


def relay_wrong_bytes():
    @wrap_method(Relay, "read_slice")
    async def read_slice(original, *arguments):
        reply = await original(*arguments)
        record_fault()
        return Reply(reply.value, _flip_last_bit(bytes(reply.body)))


def stall_relay():
    async def read_slice(*arguments):
        record_fault()
        await asyncio.Future()

    Relay.read_slice = read_slice


def forward_nothing():
    async def forward_stripes(forwarder, request, body):
        record_fault()
        forwarder.release_stripes(request, body)
        return ()

    Forwarder.forward_stripes = forward_stripes


def skip_first_window():
    blobs = set()

    @wrap_method(Forwarder, "forward_stripes")
    async def forward_stripes(original, forwarder, request, body):
        if request.blob in blobs:
            return await original(forwarder, request, body)
        blobs.add(request.blob)
        record_fault()
        forwarder.release_stripes(request, body)
        return ()


def forward_wrong_bytes():
    @wrap_method(Forwarder, "forward_stripes")
    async def forward_stripes(original, forwarder, request, body):
        record_fault()
        body[-1] ^= 1
        return await original(forwarder, request, body)


def stall_forwarding():
    async def forward_stripes(*arguments):
        record_fault()
        await asyncio.Future()

    Forwarder.forward_stripes = forward_stripes


def rebuild_wrong_bytes():
    @wrap_method(Restorer, "answer_request")
    async def answer_request(original, *arguments):
        reply = await original(*arguments)
        record_fault()
        return Reply(reply.value, bytes(reply.body)[::-1], reply.on_sent)


def skip_repairs_and_admit_one_largest_shard():
    """Leave every due move to the test, and reduce a member's quota so that a few blobs fill it."""
    RepairerElection.is_elected = lambda election, entry: False
    uploads_module.MAX_UNCOMMITTED_SHARDS_PER_MEMBER = 1


def send_wrong_table():
    _replace_replies(lambda table, chunks: Reply(bytes(len(table)), chunks[::-1]))


def send_truncated_bytes():
    _replace_replies(lambda table, chunks: Reply(table, chunks[:-64]))


def report_corruption():
    @_replace_replies
    def raise_error(table, chunks):
        raise IntegrityError("a false report of corruption")


def stall_reads(member, trigger_path):
    """Never answer a read of `member`'s update once `trigger_path` exists."""

    @wrap_method(Reads, "read_shard")
    async def read_shard(original, reads, peer, request, *arguments):
        if request.blob.header.member == member and Path(trigger_path).exists():
            record_fault()
            await asyncio.Future()
        return await original(reads, peer, request, *arguments)


def discard_shards(member=None):
    """Sign a receipt and keep nothing, for every blob or only for the updates of `member`."""
    uploads_arguments, claims = capture_arguments(Uploads, "__init__"), {}

    @wrap_method(Uploads, "admit")
    async def admit(original, uploads, peer, request, length):
        body = await original(uploads, peer, request, length)
        claims[id(body)], _ = uploads_module.get_claim(request)
        return body

    @wrap_method(Uploads, "store")
    async def store(original, uploads, body):
        claim = claims.pop(id(body))
        if member not in (None, claim.blob.header.member):
            return await original(uploads, body)
        record_fault()
        uploads.end_upload(body)
        return uploads_arguments["node"].sign_receipt(claim)


def discard_chunks(scope="all"):
    """Keep the hash tables, and take zeros for every chunk, so that the node never reports damage.

    With the `scope` "updates", the node keeps its models, and answers no parity check.
    """
    if scope == "updates":

        @wrap_method(Reads, "answer_parity_challenge")
        async def refuse_parity_challenge(*arguments):
            raise RefusedError("a false refusal")

    @wrap_method(ShardFiles, "read")
    def read_zeros(original, *arguments):
        shard = original(*arguments)
        if scope == "updates" and shard.table.blob.header.is_model:
            return shard
        return replace(shard, data=memoryview(bytes(len(shard.data))))


def hide_write_failures():
    NodeContext.has_unwritable_shards = False


def sign_invalid_receipts():
    def sign_receipt(node, claim):
        record_fault()
        return Receipt(node.node_id, bytes(64))

    NodeContext.sign_receipt = sign_receipt


def refuse_uploads():
    async def admit(*arguments):
        record_fault()
        raise RefusedError("a false refusal", "round_closed")

    Uploads.admit = admit


def delay_blocks(trigger_path):
    """Learn of no new block while `trigger_path` exists."""

    @wrap_method(LedgerClient, "fetch_batch")
    async def fetch_batch(original, *arguments, **options):
        batch = await original(*arguments, **options)
        while Path(trigger_path).exists():
            record_fault()
            await asyncio.sleep(0.2)
        return batch


def fail_system_call(function_name, error_name, trigger_path):
    """Make `os.<function_name>` fail while `trigger_path` exists."""

    @wrap_method(os, function_name)
    def fail(original, *arguments):
        if Path(trigger_path).exists():
            record_fault()
            raise OSError(getattr(errno, error_name), error_name)
        return original(*arguments)


def trickle_replies(bytes_per_second):
    """Put a slow link behind the node's address: each connection passes through a relay."""

    async def copy_stream(reader, writer, chunk_bytes, delay_seconds):
        try:
            while data := await reader.read(chunk_bytes):
                writer.write(data)
                if delay_seconds and len(data) == chunk_bytes:
                    record_fault()
                    await asyncio.sleep(delay_seconds)
        finally:
            writer.close()

    async def forward(client_stream, server_stream):
        client_reader, client_writer = await asyncio.open_connection(sock=client_stream)
        reader, writer = await asyncio.open_connection(sock=server_stream)
        await asyncio.gather(
            copy_stream(client_reader, writer, 2**16, 0),
            copy_stream(reader, client_writer, 4096, 4096 / int(bytes_per_second)),
            return_exceptions=True,
        )

    @wrap_method(Server, "accept_connection")
    def accept_connection(original, server, stream, hello):
        with create_listener("127.0.0.1", 0, server.limits) as listener:
            listener.setblocking(True)
            start_background_task(forward(stream, socket.create_connection(listener.getsockname())))
            original(server, listener.accept()[0], hello)
