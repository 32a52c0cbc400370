"""Times an inspector's expansion of one update and of a burst.

Run it with OPENBLAS_NUM_THREADS=1, as the server does. The stall is the event loop's longest delay.
"""

import asyncio
import os
import time
from statistics import median
from types import SimpleNamespace

import click

from fedvault.formats.masking import PROJECTION_BYTES, MaskedRound, Masking
from fedvault.masking.rounds import MaskParameters
from fedvault.masking.seeds import hash_seeds
from fedvault.runtime.buffers import retain_freed_memory
from fedvault.runtime.loop import run_event_loop
from fedvault.runtime.tasks import start_tasks
from fedvault.services.inspector.expansion import Expander, Inspection, compute_worker_count
from fedvault.services.workers import start_workers


def create_request(parameters, member):
    """The projection is false, which costs an inspector the same as a true one."""
    seeds, digest = os.urandom(32 * len(parameters.sizes)), bytes(32)
    masking = Masking(digest, 1.0, 1.0, digest, (hash_seeds(seeds),), 0, bytes(PROJECTION_BYTES), digest)
    return SimpleNamespace(member=member, fingerprint=digest, masking=masking), seeds


async def time_requests(inspect, requests):
    """Return the median and the longest seconds until a verdict, and the longest stall."""
    start_time, stalls = time.monotonic(), [0.0]

    async def watch_loop():
        while True:
            before = time.monotonic()
            await asyncio.sleep(0.001)
            stalls.append(time.monotonic() - before)

    async def time_request(request):
        await inspect(*request)
        return time.monotonic() - start_time

    async with start_tasks(watch_loop()):
        seconds = await asyncio.gather(*map(time_request, requests))
    return median(seconds), max(seconds), max(stalls)


async def time_inspections(trainer_count, element_count, repeat_count):
    ones = dict.fromkeys((f"member-{index:03}" for index in range(trainer_count)), 1)
    parameters = MaskParameters(MaskedRound(1, bytes(32)), {}, ones, ones, element_count, 1.0, 16)
    requests, core_count = [create_request(parameters, member) for member in ones], compute_worker_count(1)
    with start_workers(core_count, int) as workers:
        expander = Expander(workers)

        def inspect(*request):
            return expander.complete_inspection(Inspection(parameters, *request))

        for _ in range(repeat_count):
            half, last, stall = await time_requests(inspect, requests)
            single = (await time_requests(inspect, requests[:1]))[0]
            click.echo(
                f"{core_count} cores: one update {single:.3f} s; burst half {half:.2f} s, "
                f"last {last:.2f} s, stall {1000 * stall:.0f} ms"
            )


@click.command(help=__doc__)
@click.option("--trainers", default=40, show_default=True)
@click.option("--elements", default=15_000_000, show_default=True)
@click.option("--repeats", default=3, show_default=True)
def main(trainers, elements, repeats):
    retain_freed_memory()
    run_event_loop(time_inspections(trainers, elements, repeats))


if __name__ == "__main__":
    main()
