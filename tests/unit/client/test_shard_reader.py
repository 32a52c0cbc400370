"""The order in which a read asks holders and mirrors, with a pool whose nodes are functions."""

import asyncio
from collections import Counter

from fedvault.remote.hedging import HedgeTimer

from fedvault.formats.blobs import MODEL_MEMBER, Blob, BlobHeader, Code
from fedvault.formats.config import Endpoint
from fedvault.formats.requests import ReadShard
from fedvault.remote import shard_reader
from fedvault.runtime.buffers import BufferPool

BLOB = Blob(BlobHeader(1, MODEL_MEMBER, 1000, Code(10, 4)), bytes(32))
HOLDERS = [Endpoint(f"holder:{index}", bytes([index]) * 32) for index in range(14)]
MIRROR = Endpoint("mirror:0", bytes([99]) * 32)


def read_shards(monkeypatch, silent_nodes, mirrors=()):
    """Return the indexes of the shards that were read, the number of hedges, and each node's requests."""
    hedges, calls = [], Counter()

    class CountingTimer(HedgeTimer):
        def get_timeout(self):
            return 0.02

        def restart(self):
            hedges.append(None)

    class Pool:
        async def call(self, endpoint, request, response_type, *, into, timeout):
            calls[endpoint] += 1
            if endpoint in silent_nodes:
                await asyncio.Event().wait()
            return b""

    monkeypatch.setattr(shard_reader, "HedgeTimer", CountingTimer)
    pieces = {ReadShard(BLOB, index, 0, 1, False): MIRROR for index in mirrors}
    source = shard_reader.BlobSource(BLOB, HOLDERS, mirrors=pieces)
    reader = shard_reader.ShardReader(Pool(), bytes(32), BufferPool(0))
    return sorted(asyncio.run(reader.read_unverified_stripes(source, range(1)))), len(hedges), calls


def test_second_hedge_asks_all_remaining_holders(monkeypatch):
    indexes, hedge_count, _ = read_shards(monkeypatch, HOLDERS[9:13])
    assert (indexes, hedge_count) == ([*range(9), 13], 2)


def test_first_hedge_asks_one_holder_for_each_late_one(monkeypatch):
    assert read_shards(monkeypatch, HOLDERS[:2])[1:] == (1, Counter(HOLDERS[:12]))


def test_holders_are_not_asked_while_the_mirror_answers(monkeypatch):
    assert read_shards(monkeypatch, [], range(10))[1:] == (0, {MIRROR: 10})


def test_holders_replace_a_mirror_of_more_than_the_parity_shards(monkeypatch):
    indexes, hedge_count, _ = read_shards(monkeypatch, [MIRROR], range(10))
    assert (len(indexes), hedge_count) == (10, 1)
