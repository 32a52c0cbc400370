"""Time one aggregator, confined to 8 cores, on a whole round that is already stored."""

import argparse
import os
import signal
import time
from contextlib import suppress

from fedvault import Client
from fedvault.aggregation.partitions import plan_partitions
from fedvault.local_cluster import control
from fedvault.local_cluster.bench import usage
from fedvault.local_cluster.bench.scenario import SETTLE_SECONDS, run_benchmark_cluster
from fedvault.local_cluster.creation import create_default_settings

CORE_COUNT = 8


def assign_cores(cluster, aggregator_name):
    """Start the aggregator again on its own cores, and move every other server to the remaining ones."""
    cores = sorted(os.sched_getaffinity(0))
    control.stop_processes(cluster, [aggregator_name])
    for process in cluster.select_processes():
        if process.name != aggregator_name:
            for pid in usage.list_process_tree(cluster.get_pid(process.name)):
                for thread_id in os.listdir(f"/proc/{pid}/task"):
                    with suppress(ProcessLookupError):
                        os.sched_setaffinity(int(thread_id), cores[CORE_COUNT:])
    os.sched_setaffinity(0, cores[:CORE_COUNT])
    control.start_processes(cluster, [aggregator_name])
    os.sched_setaffinity(0, cores)
    time.sleep(SETTLE_SECONDS)


def measure_round(benchmark, auditor):
    cluster, genesis = benchmark.cluster, benchmark.genesis
    names = [f"{member}-aggregator" for member in genesis.config.aggregators]
    log_path, round_number = cluster.get_log_path(names[0]), benchmark.next_round
    # Each default aggregator is in every committee, and reads everything while the others are paused.
    read_count = len(genesis.config.members) * len(plan_partitions(genesis, genesis.config))

    def resume_after_close(_):
        while auditor.get_round(round_number).state == "open":
            time.sleep(0.5)
        with log_path.open() as log:
            log.read()
            start = time.monotonic()
            control.signal_processes(cluster, names[:1], signal.SIGCONT)
            text = ""
            while (text := text + log.read()).count("finished ReadInput") < read_count:
                time.sleep(0.005)
        seconds = time.monotonic() - start
        rate = len(genesis.config.members) * genesis.update_length / seconds / 1e9
        print(f"{seconds:.3f} s, {rate:.2f} GB/s", flush=True)
        control.signal_processes(cluster, names[1:], signal.SIGCONT)

    control.signal_processes(cluster, names, signal.SIGSTOP)
    benchmark.run_round(0.0, resume_after_close)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=40)
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    os.environ["FEDVAULT_LOG_LEVEL"] = "debug"
    settings = create_default_settings(arguments.members)
    with (
        run_benchmark_cluster(settings, None, None, arguments.rounds, 120) as benchmark,
        Client(benchmark.cluster.auditor_home) as auditor,
    ):
        assign_cores(benchmark.cluster, f"{benchmark.genesis.config.aggregators[0]}-aggregator")
        for _ in range(arguments.rounds):
            measure_round(benchmark, auditor)


if __name__ == "__main__":
    main()
