"""Time one aggregator, confined to its own cores, on a whole round that is already stored."""

import argparse
import os
import re
import signal
import time
from contextlib import suppress

from fedvault import Client
from fedvault.aggregation.partitions import Machine, plan_partitions
from fedvault.founding.settings import override_privacy
from fedvault.local_cluster import control
from fedvault.local_cluster.bench import usage
from fedvault.local_cluster.bench.scenario import SETTLE_SECONDS, run_benchmark_cluster
from fedvault.local_cluster.creation import create_default_settings


def assign_cores(cluster, aggregator_name, core_count):
    """Start the aggregator again on its own cores, and move every other server to the remaining ones."""
    cores = sorted(os.sched_getaffinity(0))
    control.stop_processes(cluster, [aggregator_name])
    for process in cluster.select_processes():
        if process.name != aggregator_name:
            for pid in usage.list_process_tree(cluster.get_pid(process.name)):
                for thread_id in os.listdir(f"/proc/{pid}/task"):
                    with suppress(ProcessLookupError):
                        os.sched_setaffinity(int(thread_id), cores[core_count:])
    os.sched_setaffinity(0, cores[:core_count])
    control.start_processes(cluster, [aggregator_name])
    os.sched_setaffinity(0, cores)
    time.sleep(SETTLE_SECONDS)


def measure_round(benchmark, auditor):
    cluster, genesis = benchmark.cluster, benchmark.genesis
    names = [f"{member}-aggregator" for member in genesis.config.aggregators]
    log_path, round_number = cluster.get_log_path(names[0]), benchmark.next_round
    # A standby's reads wait for a timeout, so the measurement ends with the active ones.
    config, machine = genesis.config, Machine(genesis.config.aggregators[0], 0)
    partitions = plan_partitions(genesis, config)
    active = [item.slices for item in partitions if machine in item.committee[: config.aggregator_threshold]]

    def resume_after_close(_):
        while auditor.get_round(round_number).state == "open":
            time.sleep(0.5)
        loop_pid, *worker_pids = usage.list_process_tree(cluster.get_pid(names[0]))
        processes = [("loop", loop_pid), *(("workers", pid) for pid in worker_pids)]
        processes += [
            ("storage", cluster.get_pid(item.name))
            for item in cluster.select_processes()
            if "storage" in item.name
        ]
        with log_path.open() as log, usage.measure_cpu_seconds(processes) as cpu_seconds:
            log.read()
            start = time.monotonic()
            control.signal_processes(cluster, names[:1], signal.SIGCONT)
            text = ""
            while any(text.count(f"finished ReadInput {item}") < len(config.members) for item in active):
                time.sleep(0.005)
                text += log.read()
        seconds = time.monotonic() - start
        reads = re.findall(r"finished ReadInput range\((\d+), (\d+)\)", text)
        slice_count = sum(int(end) - int(first) for first, end in reads)
        gigabytes = slice_count / genesis.update_shape.slice_count * genesis.update_length / 1e9
        costs = ", ".join(f"{role} {total / gigabytes:.2f}" for role, total in cpu_seconds.items())
        print(f"{seconds:.3f} s, {gigabytes / seconds:.2f} GB/s; CPU s/GB: {costs}", flush=True)
        control.signal_processes(cluster, names[1:], signal.SIGCONT)

    control.signal_processes(cluster, names, signal.SIGSTOP)
    benchmark.run_round(0.0, resume_after_close)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=40)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--cores", type=int, default=8)
    arguments = parser.parse_args()
    os.environ["FEDVAULT_LOG_LEVEL"] = "debug"
    settings = override_privacy(create_default_settings(arguments.members), "plaintext")
    with (
        run_benchmark_cluster(settings, None, None, arguments.rounds, 120) as benchmark,
        Client(benchmark.cluster.auditor_home) as auditor,
    ):
        assign_cores(
            benchmark.cluster, f"{benchmark.genesis.config.aggregators[0]}-aggregator", arguments.cores
        )
        for _ in range(arguments.rounds):
            measure_round(benchmark, auditor)


if __name__ == "__main__":
    main()
