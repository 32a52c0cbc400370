"""Read, verify and add a stored round with an aggregator's work in threads, and in processes (journal/45)."""

import argparse
import multiprocessing
import os
import threading
import time

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import numpy as np

from fedvault import Client
from fedvault.adapters.payload import PayloadLayout
from fedvault.aggregation.kernels import accumulate_updates
from fedvault.founding.settings import override_privacy
from fedvault.local_cluster.bench.scenario import run_benchmark_cluster
from fedvault.local_cluster.creation import create_default_settings

MEMBER_COUNT, ROUND_NUMBER, TIMEOUT_SECONDS = 16, 1, 120
SPAWN = multiprocessing.get_context("spawn")


def add_updates(home, members, barrier, checksums):
    """Add `members` to private sums, between two waits at `barrier`. An untimed update comes first."""
    with Client(home) as client:
        layout = PayloadLayout(client.home.genesis.spec)
        parent = layout.get_elements(client.get_model(ROUND_NUMBER - 1).payload)
        sums = np.zeros(len(parent), np.int64)

        def add_update(member):
            update = layout.get_elements(client.get_update(ROUND_NUMBER, member).payload)
            accumulate_updates(sums, parent, [(update, 2.0**49)])

        add_update(members[0])
        sums.fill(0)
        barrier.wait()
        for member in members:
            add_update(member)
        barrier.wait()
        checksums.put(int(sums.sum()))


def measure_workers(home, members, worker_type, worker_count):
    """Return the seconds for all `members`, and a checksum that does not depend on the workers."""
    barrier, checksums = SPAWN.Barrier(worker_count + 1, timeout=TIMEOUT_SECONDS), SPAWN.SimpleQueue()
    workers = [
        worker_type(target=add_updates, args=(home, members[index::worker_count], barrier, checksums))
        for index in range(worker_count)
    ]
    for worker in workers:
        worker.start()
    barrier.wait()
    start = time.monotonic()
    barrier.wait()
    seconds = time.monotonic() - start
    checksum = sum(checksums.get() for _ in workers) % 2**64
    for worker in workers:
        worker.join()
    return seconds, checksum


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--worker-counts", type=int, nargs="+", default=[1, 2, 8])
    parser.add_argument("--passes", type=int, default=3)
    arguments = parser.parse_args()
    with run_benchmark_cluster(
        override_privacy(create_default_settings(MEMBER_COUNT), "plaintext"), None, None, 0, 120
    ) as benchmark:
        home, genesis, checksums = benchmark.cluster.auditor_home, benchmark.genesis, set()
        members = [member.name for member in genesis.config.members]
        for worker_count in arguments.worker_counts * arguments.passes:
            for name, worker_type in (("threads", threading.Thread), ("processes", SPAWN.Process)):
                seconds, checksum = measure_workers(home, members, worker_type, worker_count)
                checksums.add(checksum)
                assert len(checksums) == 1, f"the sums of {worker_count} {name} differ"
                rate = len(members) * genesis.update_length / seconds / 1e9
                print(f"{worker_count} {name}: {seconds:.2f} s, {rate:.2f} GB/s", flush=True)


if __name__ == "__main__":
    main()
