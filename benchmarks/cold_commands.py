"""The seconds of `submit` and `model get` from the command line, and of those calls of a long-lived Client.

One member submits last in every round, with the commands and with its Client in turn.
"""

import argparse
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

from fedvault import Client
from fedvault.adapters.reader import build_payload
from fedvault.adapters.writer import save_adapter
from fedvault.local_cluster.bench.scenario import SETTLE_SECONDS, Conditions, run_benchmark_cluster
from fedvault.local_cluster.bench.traffic import PLAIN_TRAFFIC
from fedvault.local_cluster.creation import create_default_settings
from fedvault.local_cluster.emulation.profile import load_profile
from fedvault.local_cluster.synthetic import generate_update


def list_command_steps(home, adapter, output, round_number):
    def create_step(*arguments):
        command = [sys.executable, "-m", "fedvault", *map(str, arguments), "--home", str(home)]
        return lambda: subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    return {
        "submit": create_step("submit", adapter, "--round", round_number),
        "new model": create_step("model", "get", "--round", round_number, "--wait", "--output", output),
        "latest model": create_step("model", "get", "--output", output),
    }


def list_client_steps(client, adapter, output, round_number):
    return {
        "submit": lambda: client.submit_update(adapter, round_number),
        "new model": lambda: client.wait_for_model(round_number).save(output),
        "latest model": lambda: client.get_model().save(output),
    }


def run_round(benchmark, clients, directory, uses_commands):
    *others, client = clients
    model = client.get_model()
    number, adapter, output = model.next_round, directory / "adapter", directory / "model"
    for index, other in enumerate(others):
        other.submit_update(generate_update(model.spec, model.tensors, index, number), number)
    update = generate_update(model.spec, model.tensors, len(others), number)
    save_adapter(adapter, build_payload(update, model.spec), model.spec)
    time.sleep(SETTLE_SECONDS)
    steps = (
        list_command_steps(client.home.directory, adapter, output, number)
        if uses_commands
        else list_client_steps(client, adapter, output, number)
    )
    results = []
    with benchmark.network.enter_host(client.home.name):
        for name, step in steps.items():
            start_time = time.monotonic()
            step()
            results.append(f"{name} {time.monotonic() - start_time:.2f}")
    print("commands" if uses_commands else "client  ", *results, sep="  ", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--network", default="stock")
    parser.add_argument("--members", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--directory", type=Path)
    options = parser.parse_args()
    settings, conditions = (
        create_default_settings(options.members),
        Conditions(PLAIN_TRAFFIC, load_profile(options.network)),
    )
    with (
        run_benchmark_cluster(
            settings, None, options.directory, 2 * options.repeats, 120, conditions
        ) as benchmark,
        ExitStack() as stack,
    ):
        clients = []
        for name in benchmark.genesis.config.trainers:
            with benchmark.network.enter_host(name):
                clients.append(stack.enter_context(Client(benchmark.cluster.get_member_home(name))))
        for index in range(2 * options.repeats):
            run_round(benchmark, clients, benchmark.cluster.directory, uses_commands=index % 2 == 0)


if __name__ == "__main__":
    main()
