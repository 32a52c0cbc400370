"""What an aggregator serves of a decided model, with rounds whose only slice is already computed."""

import asyncio
import weakref
from itertools import product
from types import SimpleNamespace

import numpy as np
import pytest

from fedvault.aggregation.partitions import Machine
from fedvault.coordination.view import RoundView
from fedvault.errors import RefusedError
from fedvault.formats import governance
from fedvault.formats.encoding import Tag
from fedvault.formats.model_requests import GetModelTable, ReadModelShard, ReadModelSlice
from fedvault.ledger.access.authorization import is_signed_by_aggregator
from fedvault.runtime.tasks import ConditionWaiters, start_tasks
from fedvault.services import read_limits
from fedvault.services.aggregator import distribution, model_spool
from fedvault.shards.geometry import Geometry
from tests.support.consortium import get_key
from tests.support.ledger_scenario import Scenario

SIGNER = "member-01"


class Aggregator(Scenario):
    """A ModelServer that has the current and the previous round, as in the service."""

    def __init__(self):
        super().__init__(7)
        self.runners, self.buffers, self.progress = {}, [], ConditionWaiters()
        self.node_keys = [node.endpoint.public_key for node in self.config.nodes.values()]
        context = SimpleNamespace(
            ledger=self.ledger,
            is_signed_by=lambda *args: is_signed_by_aggregator(self.consortium.genesis, self.config, *args),
        )
        self.server = distribution.ModelServer(context, self.runners, self.progress)
        self.publish_model()

    def publish_model(self):
        view = RoundView(self.consortium.genesis, Machine("member-00", 0), self.ledger.head)
        geometry = Geometry(view.model_header)
        buffer = np.zeros(geometry.shard_count * geometry.chunk_bytes, np.uint8)
        self.buffers.append(weakref.ref(buffer))
        self.runners.pop(view.round.number - 2, None)
        self.runners[view.round.number] = SimpleNamespace(
            coordinator=SimpleNamespace(view=view, model_table=SimpleNamespace(hashes=bytes(496))),
            may_compute=lambda index: False,
            list_published_slices=lambda: {0: SimpleNamespace(chunks=buffer.data)},
        )

    def advance_round(self):
        self.run_round()
        self.publish_model()

    def create_shard_read(self, node_key, shard_index=0, signer=SIGNER):
        value = (self.state.round.number, shard_index, node_key)
        (permit,) = self.consortium.sign_as_aggregators(self.ledger.head, Tag.SHARD_PERMIT, value, [signer])
        return node_key, ReadModelShard(*value[:2], 0, 1, permit)

    def create_all_shard_reads(self, node_keys):
        indexes = range(self.config.storage.code.shard_count)
        return [self.create_shard_read(*item) for item in product(node_keys, indexes)]

    def is_shard_served(self, node_key, request):
        try:
            asyncio.run(self.server.read_shard(node_key, request)).on_sent()
        except RefusedError:
            return False
        return True

    def read_slice(self, member):
        identity = self.config.identities[get_key(member, "storage-0").public_key]
        return asyncio.run(self.server.read_slice(identity, ReadModelSlice(self.state.round.number, 0)))


@pytest.fixture
def aggregator(monkeypatch):
    monkeypatch.setattr(distribution, "PERMIT_PERIOD_SECONDS", float("inf"))
    return Aggregator()


def test_repeated_slice_reads_of_one_organization_are_refused(aggregator, monkeypatch):
    monkeypatch.setattr(read_limits, "PERIOD_SECONDS", float("inf"))
    for _ in range(read_limits.MAX_READS_PER_PERIOD):
        aggregator.read_slice("member-04")
    with pytest.raises(RefusedError, match="member-04 has read these bytes 4 times"):
        aggregator.read_slice("member-04")
    assert aggregator.read_slice("member-05").body
    aggregator.advance_round()
    assert aggregator.read_slice("member-04").body


def test_repeated_table_reads_of_one_organization_are_refused(aggregator, monkeypatch):
    def read_table(member):
        identity = aggregator.config.identities[get_key(member, "client").public_key]
        return asyncio.run(
            aggregator.server.read_table(identity, GetModelTable(aggregator.state.round.number))
        )

    monkeypatch.setattr(read_limits, "PERIOD_SECONDS", float("inf"))
    for _ in range(read_limits.MAX_READS_PER_PERIOD):
        read_table("member-04")
    with pytest.raises(RefusedError, match="member-04 has read these bytes 4 times"):
        read_table("member-04")
    assert aggregator.read_slice("member-04").body and read_table("member-05")
    aggregator.advance_round()
    assert read_table("member-04")


def test_repeated_shard_reads_use_up_only_their_own_permit(aggregator, monkeypatch):
    monkeypatch.setattr(read_limits, "PERIOD_SECONDS", float("inf"))
    node_key, other_key, *_ = aggregator.node_keys
    read = aggregator.create_shard_read(node_key)
    assert sum(aggregator.is_shard_served(*read) for _ in range(50)) == read_limits.MAX_READS_PER_PERIOD
    for arguments in [(node_key, 0, "member-02"), (node_key, 1), (other_key, 0)]:
        assert aggregator.is_shard_served(*aggregator.create_shard_read(*arguments))


def test_permits_of_one_signer_are_limited(aggregator):
    reads = aggregator.create_all_shard_reads(aggregator.node_keys)
    expected = distribution.MODELS_PER_PERMIT_PERIOD * aggregator.config.storage.code.shard_count
    assert sum(aggregator.is_shard_served(*read) for read in reads) == expected < len(reads)


@pytest.mark.parametrize("round_count", [1, 2])
def test_replayed_permits_of_earlier_rounds_block_no_holder(aggregator, round_count):
    holder_key, *other_keys = aggregator.node_keys
    earlier_reads = aggregator.create_all_shard_reads(other_keys)
    for _ in range(round_count):
        aggregator.advance_round()
    for read in earlier_reads:
        aggregator.is_shard_served(*read)
    assert aggregator.is_shard_served(*aggregator.create_shard_read(holder_key))


def test_former_trainer_relays_only_models_whose_key_it_lacks(aggregator):
    member = "member-06"
    assert aggregator.read_slice(member)
    aggregator.commit_changes(governance.SetRoles(member, removed=("trainer",)))
    with pytest.raises(RefusedError, match="may not read"):
        aggregator.read_slice(member)
    aggregator.advance_round()
    assert aggregator.read_slice(member)


@pytest.mark.parametrize(
    ("key_name", "change"),
    [
        ("client", governance.SetRoles("member-06", removed=("trainer",))),
        ("storage-0", governance.SetState("member-06", "suspended")),
    ],
)
@pytest.mark.parametrize(
    ("method_name", "message"), [("read_slice", ReadModelSlice(2, 0)), ("read_table", GetModelTable(2))]
)
def test_waiting_request_of_a_former_reader_is_refused(aggregator, key_name, change, method_name, message):
    identity = aggregator.config.identities[get_key("member-06", key_name).public_key]

    async def read_next_model():
        read = asyncio.create_task(getattr(aggregator.server, method_name)(identity, message))
        await asyncio.sleep(0)
        aggregator.run_round()
        aggregator.commit_changes(change)
        aggregator.publish_model()
        aggregator.progress.notify()
        await read

    with pytest.raises(RefusedError, match="may not read"):
        asyncio.run(read_next_model())


def test_holder_that_takes_no_reply_keeps_no_earlier_model_in_memory(aggregator):
    async def list_retained_rounds():
        async with start_tasks() as reads:
            for _ in range(distribution.MAX_REPLIES_PER_PEER + 3):
                read = aggregator.create_shard_read(aggregator.node_keys[0])
                reads.append(asyncio.create_task(aggregator.server.read_shard(*read)))
                await asyncio.sleep(0)
                aggregator.advance_round()
            assert sum(read.done() for read in reads) == distribution.MAX_REPLIES_PER_PEER
            return [number for number, buffer in enumerate(aggregator.buffers, 1) if buffer() is not None]

    assert asyncio.run(list_retained_rounds()) == list(aggregator.runners)


def test_reader_that_takes_no_reply_gets_few_slices_from_the_disk(aggregator, monkeypatch, tmp_path):
    monkeypatch.setattr(model_spool, "MAX_MEMORY_BYTES", 0)
    monkeypatch.setattr(read_limits, "MAX_READS_PER_PERIOD", 100)
    runner = aggregator.runners[number := aggregator.state.round.number]
    chunks = model_spool.ModelSpool(tmp_path).store_bytes(runner.list_published_slices()[0].chunks)
    runner.list_published_slices = lambda: {0: SimpleNamespace(chunks=chunks)}
    identity = aggregator.config.identities[get_key("member-04", "client").public_key]

    async def count_replies():
        calls = (aggregator.server.read_slice(identity, ReadModelSlice(number, 0)) for _ in range(20))
        async with start_tasks(*calls) as reads:
            await asyncio.sleep(0)
            return sum(read.done() for read in reads)

    assert asyncio.run(count_replies()) == distribution.MAX_REPLIES_PER_PEER
