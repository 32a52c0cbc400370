"""The CPU time of rounds with tiny updates, and of an idle consortium.

python benchmarks/fixed_costs.py [--members 40] [--privacy plaintext] [--aggregators members]

It also runs with the interpreter of release 0.3. `machine` is the CPU time of all cores by /proc/stat, so it
includes every process and the kernel's threads, and is valid only on a machine that runs nothing else.
"""

import argparse
import json
import os
import statistics
import tempfile
import time
from pathlib import Path

from msgspec.structs import replace

from fedvault.local_cluster.bench import usage
from fedvault.local_cluster.bench.scenario import Conditions, run_benchmark_cluster
from fedvault.local_cluster.bench.topology import override_aggregators
from fedvault.local_cluster.bench.traffic import Traffic
from fedvault.local_cluster.creation import create_default_settings

MODULE = "base_model.model.layers.0.q_proj"
# 2,240 values, the fewest that a masked task accepts.
TINY_TENSORS = [[f"{MODULE}.lora_A.weight", [4, 280]], [f"{MODULE}.lora_B.weight", [280, 4]]]
SPREAD_SECONDS = (10.0, 10.0, 0.0)
IDLE_DELAY_SECONDS, IDLE_SECONDS = 5.0, 10.0


def read_machine_seconds():
    """Return the busy seconds of all cores."""
    fields = Path("/proc/stat").read_text().split()[1:8]
    user, nice, system, _, _, irq, soft_irq = (int(item) / os.sysconf("SC_CLK_TCK") for item in fields)
    return user + nice + system + irq + soft_irq


def format_roles(seconds_by_role, divisor=1.0, digits=1):
    roles = " ".join(f"{role[:3]}={value / divisor:.{digits}f}" for role, value in seconds_by_role.items())
    return f"cpu={sum(seconds_by_role.values()) / divisor:.{digits}f} {roles}"


def measure_idle_cores(benchmark):
    time.sleep(IDLE_DELAY_SECONDS)
    with usage.measure_cpu_seconds(list(benchmark._list_processes())) as seconds_by_role:
        start_seconds = read_machine_seconds()
        time.sleep(IDLE_SECONDS)
        machine_cores = (read_machine_seconds() - start_seconds) / IDLE_SECONDS
    print(f"idle {format_roles(seconds_by_role, IDLE_SECONDS, 2)} machine={machine_cores:.2f}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=40)
    parser.add_argument("--privacy", choices=["masked", "plaintext"])
    parser.add_argument("--aggregators", metavar="members|NAME,...")
    options = parser.parse_args()
    settings = override_aggregators(create_default_settings(options.members), options.aggregators, None)
    if options.privacy:
        settings = replace(settings, aggregation=replace(settings.aggregation, privacy=options.privacy))
    with tempfile.TemporaryDirectory() as directory:
        layout = Path(directory, "layout.json")
        layout.write_text(json.dumps({"dtype": "float32", "tensors": TINY_TENSORS}))
        with run_benchmark_cluster(
            settings, layout, None, len(SPREAD_SECONDS), 600, Conditions(Traffic())
        ) as benchmark:
            for spread_seconds in SPREAD_SECONDS:
                figures = benchmark.run_round(spread_seconds, counts_usage=True)
                print(
                    f"spread={spread_seconds:g} round={figures.round_seconds:.2f} "
                    f"saved={statistics.median(figures.saved_seconds):.2f} "
                    f"close={figures.close_to_model_seconds:.2f} {format_roles(figures.cpu_seconds)}",
                    flush=True,
                )
            measure_idle_cores(benchmark)


if __name__ == "__main__":
    main()
