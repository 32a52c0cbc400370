"""Time PCCL's all-reduce of one float32 vector. Run it on every host at once; host 0 prints.

The vector is split into buckets that are reduced concurrently, each on a connection of its own.
Joining, the choice of the ring, one warm-up round and the check of every mean are untimed.
"""

from __future__ import annotations

import os
import socket
import time
from statistics import median
from types import SimpleNamespace
from typing import Any

import click
import numpy as np
from benchmarks.distributed.barrier import BarrierServer, Channel, add_host_options, join_barrier
from benchmarks.peers import common


def coordinate_rounds(barrier: BarrierServer, options: SimpleNamespace) -> None:
    import pccl

    master = pccl.MasterNode(f"{options.listen_host}:{options.base_port + 1}")
    master.run()
    try:
        barrier.release_hosts()
        for round_index in range(options.rounds + 1):
            barrier.start_hosts()
            seconds = barrier.release_hosts()
            barrier.release_hosts()
            name = f"round {round_index}" if round_index else "warm-up"
            click.echo(f"{name}: slowest host {max(seconds):.2f} s, median {median(seconds):.2f} s")
    finally:
        master.interrupt()


def join_ring(options: SimpleNamespace) -> Any:
    import pccl

    address = f"{socket.gethostbyname(options.hosts[0])}:{options.base_port + 1}"
    communicator = pccl.Communicator(address, p2p_connection_pool_size=options.buckets)
    communicator.connect()
    while communicator.get_attribute(pccl.Attribute.GLOBAL_WORLD_SIZE) < len(options.hosts):
        communicator.update_topology()
        time.sleep(0.1)
    if options.optimize_ring:
        communicator.optimize_topology()
    return communicator


def run_rounds(channel: Channel, options: SimpleNamespace) -> None:
    import pccl

    channel.exchange_value(None)
    communicator = join_ring(options)
    vector = common.create_update(0, options.update_bytes)
    for _ in range(options.rounds + 1):
        update, mean = vector * np.float32(1 + options.index), np.zeros_like(vector)
        buckets = zip(
            *(np.array_split(item, options.buckets) for item in (update, mean)), strict=True
        )
        start = channel.exchange_value(None)
        time.sleep(max(0.0, start - time.time()))
        handles = [
            communicator.all_reduce_async(source, target, op=pccl.ReduceOp.AVG, tag=tag)
            for tag, (source, target) in enumerate(buckets)
        ]
        statuses = [handle.wait()[0] for handle in handles]
        channel.exchange_value(time.time() - start)
        common.check_condition(all(statuses), "PCCL reported a failed all-reduce")
        common.check_average(mean / ((1 + len(options.hosts)) / 2), vector)
        channel.exchange_value(None)


@click.command(help=__doc__)
@add_host_options
@click.option("--update-bytes", default=60_000_000, show_default=True)
@click.option("--rounds", default=3, show_default=True, help="After the warm-up.")
@click.option("--buckets", default=8, show_default=True)
@click.option("--optimize-ring", is_flag=True, help="Let PCCL first measure every link.")
def main(hosts: str, **values: Any) -> None:
    options = SimpleNamespace(hosts=hosts.split(","), **values)
    os.environ["PCCL_MAX_CONCURRENT_COLLECTIVE_OPS"] = str(options.buckets)
    with join_barrier(options, None, coordinate_rounds) as channel:
        run_rounds(channel, options)


if __name__ == "__main__":
    main()
