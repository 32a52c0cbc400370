"""The scheduler jobs with which aggregators, storage nodes and members read, as in `fedvault.remote`."""

from fedvault.aggregation.partitions import plan_partitions
from fedvault.shards.geometry import Geometry
from fedvault.transfers.scheduler import Job, Source

TABLE_HEDGE_SECONDS = 0.3
WINDOW_BYTES, WINDOWS_IN_FLIGHT = 2**23, 4
# A server holds a request this long for bytes that it expects.
WAIT_SECONDS = 15.0


async def read_blob(process, blob, holders, slices, get_priority=int, is_uploading=bool):
    """Read the hash table, and then `data_shards` shards of each window; raise UnavailableError."""
    geometry = Geometry(blob.header)
    sources = [Source(index, holder.endpoint) for index, holder in enumerate(holders)]
    windows = geometry.split_stripes(slices, WINDOW_BYTES)
    remaining = iter(windows)

    async def read_stripes(count, stripes):
        size = len(stripes) * geometry.chunk_bytes
        job = Job(count, size, lambda _: sources, TABLE_HEDGE_SECONDS, get_priority, is_uploading)
        await process.downloads.run_job(job, lambda node, source: node.read_shard(blob, source.part, stripes))

    async def read_windows():
        for window in remaining:
            await read_stripes(geometry.data_shards, window)

    await read_stripes(1, range(0))
    await process.gather_all(read_windows() for _ in windows[:WINDOWS_IN_FLIGHT])


def list_partitions(simulation, head):
    return plan_partitions(simulation.genesis, head.config, head.state.absent_aggregators)


async def fetch_model_table(process, head):
    committee, number = list_partitions(process.simulation, head)[0].committee, head.state.round.number
    sources = [Source(0, machine.get_endpoint(head.config)) for machine in committee]
    return await process.downloads.fetch_one(
        sources, 0, lambda server: server.read_table(number), TABLE_HEDGE_SECONDS
    )


async def fetch_slice(process, head, index, sources):
    geometry = process.simulation.model_geometry
    return await process.downloads.fetch_one(
        sources, geometry.data_shards * geometry.chunk_bytes, lambda server: server.read_slice(head, index)
    )
