"""In-memory stand-ins for a process's connection pool, ledger client and keyring, and for storage nodes."""

import asyncio
import inspect
from contextlib import suppress
from types import SimpleNamespace

from fedvault.errors import FedvaultError, RefusedError, UnavailableError
from fedvault.formats import requests
from fedvault.formats.blobs import ReceiptClaim
from fedvault.formats.encoding import decode, encode
from fedvault.formats.model_requests import PullModelShard, ReadModelShard
from fedvault.formats.state import BlobEntry
from fedvault.ledger.tables import Table, Tables, build_key
from fedvault.ledger.transition import DuplicateRecordError
from fedvault.network.server import Reply
from fedvault.runtime.tasks import ConditionWaiters, gather_all, run_with_timeout
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import verify_shard, verify_table
from tests.support.consortium import create_digest
from tests.support.pools import UnmeasuredPool

RETRY_SECONDS = 0.5


class MemoryPool(UnmeasuredPool):
    """The connections of the process with `public_key`. Each message is encoded, and has a random delay."""

    def __init__(self, simulation, public_key):
        self._simulation, self._public_key, self._arrival_times = simulation, public_key, {}

    async def connect_all(self, *arguments):
        pass

    async def _call_server(self, endpoint, request):
        await self._simulation.wait_for_delivery()
        if (server := self._simulation.servers.get(endpoint.public_key)) is None:
            raise UnavailableError(f"{endpoint.address} is down")
        reply = server.handle_request(self._public_key, decode(encode(request), type(request)))
        reply = await reply if inspect.isawaitable(reply) else reply
        await self._simulation.wait_for_delivery()
        return reply if isinstance(reply, Reply) else Reply(reply, b"")

    async def call(self, endpoint, request, reply_type, *, into=None, timeout=60.0, **options):
        reply = await run_with_timeout(self._call_server(endpoint, request), timeout)
        if reply.on_sent:
            reply.on_sent()
        if into is not None:
            into[:] = reply.body
        return decode(encode(reply.value), reply_type)

    def notify(self, endpoint, message):
        """Notifications to one peer keep their order."""
        simulation, loop = self._simulation, asyncio.get_running_loop()
        if simulation.generator.random() < simulation.scenario.report_loss_rate:
            return
        time = max(loop.time() + simulation.draw_delay(), self._arrival_times.get(endpoint, 0.0) + 1e-6)
        self._arrival_times[endpoint], data = time, encode(message)
        simulation.counters["notification bytes"] += len(data)

        def deliver():
            if server := simulation.servers.get(endpoint.public_key):
                with suppress(FedvaultError):
                    server.handle_request(self._public_key, decode(data, type(message)))

        loop.call_at(time, deliver)


class MemoryLedgerClient:
    """A client of the simulation's one chain. While `follow_heads` runs, `head` lags by random delays."""

    task = "default"

    def __init__(self, simulation):
        self._simulation, self.genesis, self.shared = simulation, simulation.genesis, self
        self.head, self._changes = simulation.ledger.head, ConditionWaiters()

    def get_round_id(self, round_number):
        return round_number

    async def follow_heads(self):
        while True:
            await self._simulation.commits.wait_until(
                lambda: self._simulation.ledger.head is not self.head, None
            )
            await self.read_barrier()

    async def read_barrier(self):
        head = self._simulation.ledger.head
        await self._simulation.wait_for_delivery()
        self.head = max(self.head, head, key=lambda item: item.header.height)
        self._changes.notify()
        return self.head

    find_confirmed_head = read_barrier

    async def resolve_task(self):
        return self.head

    async def wait_for_known_height(self, min_height, timeout):
        await self._changes.wait_until(lambda: self.head.header.height >= min_height, timeout)

    async def wait_for_head(self, min_height):
        await self.wait_for_known_height(min_height, None)
        return self.head

    def _read_entry(self, round_number, member):
        tables = Tables(self._simulation.ledger.tables.read_value)
        return tables.get(build_key(Table.BLOB, round_number, member), BlobEntry)

    async def run_query(self, query, answer_type, head):
        await self._simulation.wait_for_delivery()
        return self._read_entry(query.round_number, query.member)

    async def get_record(self, ledger_index):
        await self._simulation.wait_for_delivery()
        return SimpleNamespace(record=self._simulation.records[ledger_index])

    async def find_record(self, round_number, member):
        entry = self._read_entry(round_number, member)
        return SimpleNamespace(proof=await self.get_record(entry.ledger_index), holders=entry.holders)

    async def submit_record(self, record):
        await self._simulation.wait_for_delivery()
        with suppress(DuplicateRecordError):
            self._simulation.commit_record(record)
        return await self.read_barrier()


class MemoryKeyring:
    """A statement's `wrapped_key` is its content key, and a model's follows from its round."""

    def __init__(self, consortium_id):
        self._consortium_id = consortium_id

    def create_model_cipher(self, header):
        return BlobCipher(self._consortium_id, header, create_digest("model key", header.round_number))

    async def wait_for_model_cipher(self, ledger, header, generation):
        return self.create_model_cipher(header)

    async def wait_for_content_keys(self, ledger, statement):
        return [statement.wrapped_key]


class MemoryNode:
    """A correct storage node. `shards` has a hash table and a shard, by blob and shard index."""

    def __init__(self, simulation, node):
        self._simulation, self._node, self.shards = simulation, node, {}
        self._pool = MemoryPool(simulation, node.endpoint.public_key)

    async def _read_chunk(self, table, request, stripe):
        simulation, geometry = self._simulation, Geometry(table.blob.header)
        read = ReadModelShard(
            table.blob.header.round_id, request.shard_index, stripe, stripe + 1, request.permit
        )
        committee = next(item.committee for item in simulation.partitions if stripe in item.slices)
        while True:
            for machine in committee:
                chunk = memoryview(bytearray(geometry.chunk_bytes))
                with suppress(FedvaultError):
                    await self._pool.call(
                        machine.get_endpoint(simulation.genesis.config), read, None, into=chunk
                    )
                    return verify_shard(table, request.shard_index, range(stripe, stripe + 1), chunk).data
            await asyncio.sleep(RETRY_SECONDS)

    async def _pull_shard(self, request):
        blob, index = request.table.attested.manifest.model.blob, request.shard_index
        if (blob, index) not in self.shards:
            table = verify_table(self._simulation.genesis.consortium_id, blob, request.table.hashes)
            chunks = await gather_all(
                self._read_chunk(table, request, stripe) for stripe in Geometry(blob.header).stripes
            )
            self.shards[blob, index] = table.hashes, b"".join(chunks)
        return self._simulation.consortium.sign_receipt(self._node, ReceiptClaim(blob, index, 0))

    def handle_request(self, peer_key, request):
        match request:
            case requests.ReadShard(blob, index, first_stripe, stripe_count, include_table):
                if (blob, index) not in self.shards:
                    raise RefusedError("the node lacks that shard", "not_found")
                (table, shard), size = self.shards[blob, index], Geometry(blob.header).chunk_bytes
                return Reply(
                    table if include_table else b"", shard[first_stripe * size :][: stripe_count * size]
                )
            case PullModelShard():
                return self._pull_shard(request)
            case requests.ListShards(blob):
                return requests.ShardListing(tuple(index for key, index in self.shards if key == blob))
            case requests.GetStatus():
                return requests.Status("ready", 0, 0, 0.0)
        return None
