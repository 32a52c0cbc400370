"""The seconds from the call of `submit_update` to each of its stages, and the caller's CPU seconds.

The members of a local cluster submit one at a time, after a pause that stands for their training.
"""

import argparse
import time
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path
from statistics import median

from fedvault import Client
from fedvault.local_cluster.bench.scenario import SETTLE_SECONDS, Conditions, run_benchmark_cluster
from fedvault.local_cluster.bench.traffic import PLAIN_TRAFFIC
from fedvault.local_cluster.creation import create_default_settings
from fedvault.local_cluster.emulation.profile import load_profile
from fedvault.local_cluster.synthetic import generate_update


def time_submission(client, index, stage_times):
    model = client.wait_for_parent()
    update = generate_update(model.spec, model.tensors, index, model.next_round)
    time.sleep(SETTLE_SECONDS)
    stage_times.clear()
    start_time, start_cpu_seconds = time.monotonic(), time.process_time()
    client.submit_update(update, parent=model)
    seconds = {stage: at - start_time for stage, at in stage_times.items()}
    return seconds | {"saved": time.monotonic() - start_time, "CPU": time.process_time() - start_cpu_seconds}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--network")
    parser.add_argument("--layout", type=Path)
    parser.add_argument("--members", type=int, default=4)
    parser.add_argument("--rounds", type=int, default=2)
    parser.add_argument("--directory", type=Path)
    options = parser.parse_args()
    conditions = Conditions(PLAIN_TRAFFIC, options.network and load_profile(options.network))
    arguments = create_default_settings(options.members), options.layout, options.directory, options.rounds
    stage_times, samples = {}, defaultdict(list)

    def record_stage(stage):
        stage_times.setdefault(stage.partition(":")[0], time.monotonic())

    with run_benchmark_cluster(*arguments, 120, conditions) as benchmark, ExitStack() as stack:
        clients = []
        for name in benchmark.genesis.config.trainers:
            with ExitStack() as host:
                if benchmark.network:
                    host.enter_context(benchmark.network.enter_host(name))
                clients.append(
                    stack.enter_context(Client(benchmark.cluster.get_member_home(name), record_stage))
                )
        first_number = clients[0].get_model().next_round
        for number in range(first_number, first_number + options.rounds):
            for index, client in enumerate(clients):
                for stage, seconds in time_submission(client, index, stage_times).items():
                    samples[stage].append(seconds)
            clients[0].wait_for_model(number)
    for stage, values in samples.items():
        print(f"{median(values):7.3f} ({min(values):.3f} to {max(values):.3f}, {len(values)} times)  {stage}")


if __name__ == "__main__":
    main()
