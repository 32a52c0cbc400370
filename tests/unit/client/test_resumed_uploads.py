"""Uploads of one blob by many processes, to nodes that are sets with the real quota."""

import asyncio
import random
from collections import defaultdict
from contextlib import suppress

import pytest

from fedvault.errors import UnavailableError
from fedvault.formats.blobs import Receipt, ReceiptClaim
from fedvault.formats.encoding import Tag
from fedvault.formats.requests import ShardListing
from fedvault.remote.shard_writer import Upload
from fedvault.remote.stored_shards import GRACE_SECONDS, confirm_shards
from fedvault.remote.transfers import Transfers
from fedvault.runtime.tasks import gather_all
from fedvault.services.storage.ingest.uploads import MAX_UNCERTIFIED_SHARDS_PER_MEMBER
from fedvault.transfers.scheduler import UPLOAD
from tests.support.consortium import Consortium
from tests.support.pools import UnmeasuredPool
from tests.support.virtual_time import read_loop_time, run_in_virtual_time


class Store:
    def __init__(self, seed=0):
        self.consortium, self.generator = Consortium(), random.Random(seed)
        head = self.consortium.create_ledger().head
        self.config, self.blob = head.config, self.consortium.create_blob(head, "member-00", bytes(32))
        self.node_ids = {node.endpoint: node_id for node_id, node in self.config.nodes.items()}
        self.indexes, self.down_nodes, self.silent_nodes = defaultdict(set), set(), set()
        self.full_nodes = set()

    async def reach_node(self, node_id):
        await asyncio.sleep(0.01)
        if node_id in self.silent_nodes:
            await asyncio.Event().wait()
        if node_id in self.down_nodes:
            raise UnavailableError("the node is down")

    async def list_shards(self, endpoint, request, reply_type, timeout):
        await self.reach_node(self.node_ids[endpoint])
        node_id = self.node_ids[endpoint]
        return ShardListing(tuple(self.indexes[node_id]), node_id in self.full_nodes)

    async def store_shard(self, node, shard_index):
        await self.reach_node(node.node_id)
        if len(self.indexes[node.node_id] | {shard_index}) > MAX_UNCERTIFIED_SHARDS_PER_MEMBER:
            raise UnavailableError("the quota is used up", "no_capacity")
        self.indexes[node.node_id].add(shard_index)
        claim = ReceiptClaim(self.blob, shard_index, 0)
        return Receipt(0, self.consortium.sign(node.endpoint.public_key, Tag.RECEIPT, claim))

    def create_upload(self):
        """Return the upload of a new process, which measures other round trips."""
        round_trips = {endpoint: self.generator.random() / 1000 for endpoint in self.node_ids}
        pool = UnmeasuredPool(get_round_trip=round_trips.get, call=self.list_shards)
        transfers = Transfers(pool, UPLOAD, read_loop_time)
        return Upload(
            self.consortium.consortium_id, self.blob, self.config.storage, transfers, self.store_shard
        )

    async def repeat_upload(self, upload=None):
        upload = upload or self.create_upload()
        await upload.resume(self.config)
        return await upload.complete(self.config)

    def count_shards(self):
        return sum(map(len, self.indexes.values()))


def test_repeated_uploads_store_no_further_shard():
    store = Store()

    async def upload_repeatedly():
        await store.create_upload().complete(store.config)
        for _ in range(20):
            await store.repeat_upload()

    run_in_virtual_time(upload_repeatedly())
    assert store.count_shards() == store.blob.header.code.shard_count


def test_concurrent_uploads_send_each_node_the_same_shard():
    store = Store()
    run_in_virtual_time(gather_all(store.repeat_upload() for _ in range(16)))
    assert store.count_shards() == store.blob.header.code.shard_count


@pytest.mark.parametrize("seed", range(20))
def test_upload_succeeds_after_any_sequence_of_outages(seed):
    store = Store(seed)

    async def upload_during_outages():
        await store.create_upload().complete(store.config)
        for _ in range(50):
            store.down_nodes = set(
                store.generator.sample(sorted(store.config.nodes), store.generator.randrange(7))
            )
            with suppress(UnavailableError):
                await store.repeat_upload()
        store.down_nodes = set()
        return await store.repeat_upload()

    assert len(run_in_virtual_time(upload_during_outages())[0]) == store.blob.header.code.shard_count


def test_resumed_upload_replaces_the_receipts_of_lost_shards():
    store = Store()
    upload = store.create_upload()

    async def upload_around_a_loss():
        await upload.complete(store.config)
        store.indexes.clear()
        return await store.repeat_upload(upload)

    receipts, _ = run_in_virtual_time(upload_around_a_loss())
    assert all(index in store.indexes[receipt.node_id] for index, receipt in enumerate(receipts))


def test_silent_holders_delay_the_confirmation_by_the_grace_period_and_do_not_count():
    store = Store()
    code, pool = store.blob.header.code, UnmeasuredPool(call=store.list_shards)
    holders = sorted(store.config.nodes)[: code.shard_count]
    store.silent_nodes = set(holders[: code.parity_shards])
    confirmation = confirm_shards(pool, store.config, store.blob, holders, store.store_shard)
    count, seconds = run_in_virtual_time(confirmation)
    assert count == store.count_shards() == code.data_shards
    assert seconds == pytest.approx(GRACE_SECONDS, abs=0.1)


def test_repeated_upload_sends_nothing_while_too_many_nodes_are_full():
    store = Store()
    store.full_nodes = set(sorted(store.config.nodes)[store.blob.header.code.shard_count - 1 :])
    with pytest.raises(UnavailableError) as caught:
        run_in_virtual_time(store.repeat_upload())
    assert (caught.value.code, store.count_shards()) == ("no_capacity", 0)
