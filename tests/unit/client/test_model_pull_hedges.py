"""When a publisher asks a substitute for the shard of a slow holder, in virtual time."""

import asyncio

import pytest

from fedvault.formats.blobs import MODEL_MEMBER, Blob, BlobHeader, Code, PayloadShape
from fedvault.remote.transfers import Transfers
from fedvault.services.aggregator.pull_progress import MODEL_PULLS, PullProgress
from tests.support.pools import UnmeasuredPool
from tests.support.uploader import Uploader
from tests.support.virtual_time import read_loop_time, run_in_virtual_time

PULL_SECONDS = 0.1


def list_hedge_times(length, slow_seconds):
    """One default holder needs `slow_seconds` for its shard of a model of `length` bytes."""

    async def store_model():
        uploader = Uploader()
        uploader.transfers = Transfers(uploader.transfers.pool, MODEL_PULLS, read_loop_time)
        holders = uploader.select_holders(MODEL_MEMBER)
        header = BlobHeader(1, MODEL_MEMBER, PayloadShape(0, length // 4, 4), Code(10, 4))
        pool = UnmeasuredPool(call=lambda *_, **__: asyncio.Future())
        pulls = PullProgress(pool, Blob(header, bytes(32)))

        async def pull_shard(node_id):
            pull = asyncio.sleep(slow_seconds if node_id == holders[0] else PULL_SECONDS)
            await pulls.watch_pull(uploader.config.nodes[node_id].endpoint, node_id, pull)

        options = {"uses_own_link": False, "is_excused": pulls.is_excused}
        start_times = await uploader.upload_blob(pull_shard, MODEL_MEMBER, length, **options)
        return [time for node_id, time in start_times.items() if node_id not in holders]

    return run_in_virtual_time(store_model())[0]


def test_slow_holder_of_a_small_shard_is_hedged_soon_after_the_others_receipts():
    assert list_hedge_times(60 * 10**6, 5) == [pytest.approx(PULL_SECONDS + 0.2, abs=0.06)]


@pytest.mark.parametrize(("slow_seconds", "hedge_count"), [(1, 0), (5, 1)])
def test_holder_of_a_large_shard_is_hedged_only_if_a_substitute_can_win(slow_seconds, hedge_count):
    assert len(list_hedge_times(672 * 10**6, slow_seconds)) == hedge_count
