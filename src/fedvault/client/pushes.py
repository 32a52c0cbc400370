"""Sending an update's data chunks to the active aggregator machines."""

from collections import defaultdict, deque
from collections.abc import Sequence

from fedvault.aggregation.partitions import plan_partitions
from fedvault.client.session import Session
from fedvault.formats.config import Config, Endpoint
from fedvault.formats.encoding import encode
from fedvault.formats.requests import AnnounceUpdate, PushChunks
from fedvault.formats.statements import Statement
from fedvault.remote.shard_reader import split_windows
from fedvault.remote.transfers import compute_transfer_timeout
from fedvault.shards.geometry import Geometry
from fedvault.transfers.scheduler import Job, Source

# After the shards, so that the certificate and the close commit during the pushes.
PUSH_PRIORITY = 1


async def push_update(
    session: Session, config: Config, statement: Statement, table: bytes, shards: Sequence[memoryview]
) -> None:
    """Announce the update, and push it. A machine gets no more after an error, and pulls the remainder.

    Every partition's first machine precedes the second ones: with the standbys, it completes the threshold.
    """
    blob, geometry = statement.blob, Geometry(statement.blob.header)
    pushes: list[PushChunks] = []
    queues = defaultdict[Endpoint, deque[Source]](deque)
    for rank in range(config.aggregator_threshold):
        for partition in plan_partitions(session.genesis, config):
            for machine in partition.committee[rank : rank + 1]:
                endpoint = machine.get_endpoint(config)
                for window in split_windows(blob.header, partition.slices):
                    for index in range(geometry.data_shards):
                        queues[endpoint].append(Source(len(pushes), endpoint))
                        pushes.append(PushChunks(blob, index, window.start, len(window)))

    def list_sources(job: Job) -> list[Source]:
        for queue in queues.values():
            if queue and queue[0] in job.tried:
                queue.popleft()
        return sorted(queue[0] for queue in queues.values() if queue)

    async def send_chunks(source: Source) -> None:
        push, size = pushes[source.part], geometry.chunk_bytes
        body = shards[push.shard_index][push.first_stripe * size :][: push.stripe_count * size]
        await session.pool.call(
            source.peer, push, None, body=body, timeout=compute_transfer_timeout(len(body))
        )

    announcement = encode(AnnounceUpdate(statement, (), table))
    for endpoint in queues:
        session.pool.notify(endpoint, announcement)
    mean_bytes = sum(push.stripe_count for push in pushes) * geometry.chunk_bytes // len(pushes)
    job = Job(len(pushes), mean_bytes, list_sources, get_priority=lambda: PUSH_PRIORITY)
    await session.uploads.run_job(job, send_chunks, lambda source, _: queues[source.peer].clear())
