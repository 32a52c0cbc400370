"""The scheduler jobs with which aggregators, storage nodes and members read, as in `fedvault.remote`."""

from fedvault.aggregation.partitions import plan_partitions
from fedvault.coordination.inputs import FIRST_STANDBY_PRIORITY
from fedvault.shards.geometry import Geometry
from fedvault.transfers.link_limit import TrafficClass
from fedvault.transfers.scheduler import Job, Source

TABLE_HEDGE_SECONDS = 0.3
WINDOW_BYTES, WINDOWS_IN_FLIGHT = 2**23, 4
# A server holds a request this long for bytes that it expects.
WAIT_SECONDS = 15.0


def _create_read_job(count, size, sources, get_priority, is_uploading=bool):
    job = Job(count, size, lambda _: sources, TABLE_HEDGE_SECONDS, get_priority, is_uploading)
    job.get_traffic_class = lambda: (
        TrafficClass.STANDBY if get_priority() >= FIRST_STANDBY_PRIORITY else TrafficClass.OWN
    )
    return job


async def _read_windows(process, windows, read_stripes):
    """Read the hash table, which is the empty range, and then each of `windows`."""
    remaining = iter(windows)

    async def read_remaining():
        for window in remaining:
            await read_stripes(window)

    await read_stripes(range(0))
    await process.gather_all(read_remaining() for _ in windows[:WINDOWS_IN_FLIGHT])


async def read_blob(process, blob, holders, slices, get_priority=int, is_uploading=bool, on_request=bool):
    """Read `data_shards` shards of each window; raise UnavailableError."""
    geometry = Geometry(blob.header)
    sources = [Source(index, holder.endpoint) for index, holder in enumerate(holders)]

    async def read_stripes(stripes):
        count, size = geometry.data_shards if stripes else 1, len(stripes) * geometry.chunk_bytes
        job = _create_read_job(count, size, sources, get_priority, is_uploading)
        await process.downloads.run_job(
            job, lambda node, source: node.read_shard(process, blob, source.part, stripes), on_request
        )

    await _read_windows(process, geometry.split_stripes(slices, WINDOW_BYTES), read_stripes)


async def read_from_peers(process, blob, peers, slices, get_priority):
    """Read each stripe from one of the endpoints `peers`; raise UnavailableError."""
    geometry, sources = Geometry(blob.header), [Source(0, peer) for peer in peers]

    async def read_stripes(stripes):
        size = len(stripes) * geometry.data_shards * geometry.chunk_bytes
        job = _create_read_job(1, size, sources, get_priority)
        await process.downloads.run_job(job, lambda machine, _: machine.read_retained_stripe(blob, stripes))

    await _read_windows(process, geometry.split_stripes(slices, 0), read_stripes)
    process.simulation.counters["reads from peers"] += 1


def list_partitions(simulation, head):
    return plan_partitions(
        simulation.genesis, head.config, head.state.absent_aggregators, head.state.overdue_count
    )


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
