"""The limit on the shards that an aggregator reads for another one."""

from contextlib import suppress
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedvault.errors import RefusedError
from fedvault.formats.aggregator_requests import ForwardShard
from fedvault.formats.blobs import MODEL_MEMBER, Blob, BlobHeader
from fedvault.formats.requests import ReadShard
from fedvault.services.aggregator.forwarding import ShardForwarder
from fedvault.services.read_limits import MAX_READS_PER_PERIOD
from fedvault.shards.geometry import Geometry
from tests.support.ledger_scenario import Scenario
from tests.unit.network.support import run_async


class Forwarding(Scenario):
    """A forwarder whose holder answers every request, as the node of a lying sender would."""

    def __init__(self):
        super().__init__(4)
        genesis, self.sent_bytes = self.consortium.genesis, 0
        self.header = BlobHeader(1, MODEL_MEMBER, genesis.model_shape, self.config.storage.code)
        context = SimpleNamespace(ledger=self.ledger, pool=self, home=SimpleNamespace(genesis=genesis))
        self.forwarder = ShardForwarder(context)

    async def call(self, endpoint, request, reply_type, **options):
        return bytes(Geometry(request.blob.header).table_bytes)

    async def read_shard(self, sender, blob, shard_index=0, stripe_count=1):
        holder = next(iter(self.config.nodes.values())).endpoint
        request = ForwardShard(holder.public_key, ReadShard(blob, shard_index, 0, stripe_count, True))
        reply = await self.forwarder.forward(sender, request)
        reply.on_sent()
        self.sent_bytes += len(reply.value) + len(reply.body)


@pytest.mark.parametrize("forged_field", ["shard_root", "size", "stripe_count"])
@run_async
async def test_no_field_of_a_request_raises_the_limit(forged_field):
    forwarding = Forwarding()
    header, geometry = forwarding.header, Geometry(forwarding.header)
    faulty, correct, *_ = forwarding.config.active_aggregators
    size = replace(header.size, element_count=2**20) if forged_field == "size" else header.size
    for index in range(5000):
        blob = Blob(replace(header, size=size), (index * (forged_field == "shard_root")).to_bytes(32))
        with suppress(RefusedError):
            shard_index, stripe_count = index % geometry.shard_count, int(forged_field != "stripe_count")
            await forwarding.read_shard(faulty, blob, shard_index, stripe_count)
    faulty_bytes, forwarding.sent_bytes = forwarding.sent_bytes, 0

    for index, member in [*enumerate([MODEL_MEMBER, *forwarding.config.trainers])] * MAX_READS_PER_PERIOD:
        blob = Blob(replace(header, member=member), index.to_bytes(32))
        for shard_index in range(geometry.shard_count):
            await forwarding.read_shard(correct, blob, shard_index)
    # The reply that reaches the limit is sent whole.
    forged = Geometry(replace(header, size=size))
    assert 0 < faulty_bytes < forwarding.sent_bytes + forged.chunk_bytes + forged.table_bytes
