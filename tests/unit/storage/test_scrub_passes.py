"""The duration of the continuous scrub's passes. Time is virtual."""

import asyncio
from unittest import mock

from msgspec.structs import replace

from fedvault.formats.blobs import Blob, BlobHeader, Code
from fedvault.formats.state import BlobEntry
from fedvault.runtime.tasks import start_tasks
from fedvault.services.storage.assignments import Assignment
from fedvault.services.storage.maintenance.scrubber import MIN_SCRUB_INTERVAL_SECONDS, Scrubber
from fedvault.services.storage.server import repeat_step
from tests.support.storage_node import create_node
from tests.support.virtual_time import run_in_virtual_time


def test_pass_ends_while_shards_arrive_faster_than_the_scrub_reads(tmp_path):
    node, scrubbed = create_node(tmp_path), []
    scrubber = Scrubber(node, None)

    def add_shard(index):
        blob = Blob(BlobHeader(index, "member-00", 192, Code(2, 1)), bytes(32))
        entry = BlobEntry(index, bytes(32), blob, (0, 2, 4), (0,) * 3)
        node.database.put_assignment(Assignment(entry, 0, False, None))
        node.replica.state = replace(node.replica.state, record_count=index + 1)

    async def read_shard(blob, key, stripes):
        scrubbed.append(blob.header.round_number)
        return mock.Mock(data=b"")

    async def add_shards():
        async with start_tasks(repeat_step(scrubber.scrub_next_shard)):
            for index in range(5, 20):
                await asyncio.sleep(0.45 * MIN_SCRUB_INTERVAL_SECONDS)
                add_shard(index)

    node.read_shard, node.pacer.wait_for_budget = read_shard, mock.AsyncMock()
    for index in range(5):
        add_shard(index)
    run_in_virtual_time(add_shards())
    # The five pauses of the first pass last for 11 arrivals.
    assert scrubbed == [*range(16), 0]
