"""Times repair on a local cluster: python -m benchmarks.repair --help

`loss` removes 4 shards of every blob of one round, on 14 holders with 4 spare nodes.
`storm` removes the 8 fullest nodes of a region, alone and just before rounds, and compares healthy rounds.
Every rebuilt shard file is compared with the lost one.
"""

import argparse
import os
import shutil
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from blake3 import blake3

from fedvault import Client
from fedvault.cli.bench import usage
from fedvault.cli.bench.scenario import run_benchmark_cluster
from fedvault.client import storage_admin
from fedvault.cluster import control
from fedvault.cluster.creation import create_default_settings
from fedvault.formats.repair import RelocationRecord
from fedvault.founding.settings import MemberSettings, Settings

TIMEOUT = 600
SETTLE_SECONDS = 3.0
# Long enough for every repairer to have reads in flight when the round starts, which is the worst case.
REPAIR_START_SECONDS = 0.4


def print_figures(name, **figures):
    rounded = {key: round(value, 3) if isinstance(value, float) else value for key, value in figures.items()}
    print(name, *(f"{key}={value}" for key, value in rounded.items()), flush=True)


class Operator:
    """Acts for every member."""

    def __init__(self, benchmark, stack):
        self.cluster, self.config = benchmark.cluster, benchmark.genesis.config
        self.owners = {node.name: self.config.node_owners[key] for key, node in self.config.nodes.items()}
        self.auditor = stack.enter_context(Client(self.cluster.auditor_home))
        self.executor = stack.enter_context(ThreadPoolExecutor(32))
        self._stack, self._clients = stack, {}

    def connect_owners(self, names):
        for owner in {self.owners[name].name for name in names} - self._clients.keys():
            client = self._stack.enter_context(Client(self.cluster.get_member_home(owner)))
            client.run(client.session.ledger.read_barrier())
            self._clients[owner] = client

    def set_states(self, names, state):
        def set_member_states(owner):
            client = self._clients[owner]
            for name in (name for name in names if self.owners[name].name == owner):
                client.run(storage_admin.set_node_state(client.session, name, state), TIMEOUT)

        self.connect_owners(names)
        list(self.executor.map(set_member_states, {self.owners[name].name for name in names}))

    def get_status(self):
        return self.auditor.run(storage_admin.get_storage_status(self.auditor.session), TIMEOUT)

    def wait_until_healthy(self):
        while (status := self.get_status()).degraded_count or status.repair.pending_shard_count:
            time.sleep(0.5)
        return status

    def list_files(self, names):
        return [
            path for name in names for path in self.cluster.get_data_directory(name).glob("shards/*/*.shard")
        ]

    def read_cpu_seconds(self):
        seconds = defaultdict(float)
        for process in self.cluster.select_processes():
            if pid := self.cluster.get_pid(process.name):
                seconds[process.role] += usage.read_cpu_seconds(pid)
        return seconds

    def delete_nodes(self, names):
        """Kill and wipe the nodes; return the hash of each file that they had, by name without generation."""
        control.stop_processes(self.cluster, names, grace_seconds=0)
        hashes = {path.name.rpartition("-")[0]: hash_file(path) for path in self.list_files(names)}
        for directory in map(self.cluster.get_data_directory, names):
            shutil.rmtree(directory)
            directory.mkdir()
        os.sync()
        return hashes

    def check_rebuilt_files(self, hashes):
        for path in self.list_files(self.owners):
            if (expected := hashes.pop(path.name.rpartition("-")[0], None)) is not None:
                assert hash_file(path) == expected, f"{path} differs from the lost shard"
        assert not hashes, f"{len(hashes)} lost shards have no file"

    def restore_nodes(self, names):
        control.start_processes(self.cluster, names, timeout=TIMEOUT)
        self.set_states(names, "active")
        self.wait_until_healthy()
        time.sleep(SETTLE_SECONDS)

    def start_watching(self, move_count):
        """Return a future of (time, moves, blobs) for each block, until `move_count` moves have committed."""
        ledger = self.auditor.session.ledger
        first_height = self.auditor.run(ledger.read_barrier()).header.height + 1

        async def watch_blocks():
            commits, height = [], first_height
            while sum(commit[1] for commit in commits) < move_count:
                for block in (await ledger.fetch_batch(height, hedge_seconds=10)).blocks:
                    height += 1
                    records = [record for record in block.records if isinstance(record, RelocationRecord)]
                    moves = [len(item.moves) for record in records for item in record.relocations]
                    commits += [(time.time(), sum(moves), len(moves))] if moves else []
            return commits

        return self.executor.submit(self.auditor.run, watch_blocks(), TIMEOUT)


def hash_file(path):
    return blake3().update_mmap(path).digest()


def time_repair(operator, names, update_bytes):
    operator.connect_owners(names)
    hashes = operator.delete_nodes(names)
    status = operator.get_status()
    watcher = operator.start_watching(status.missing_shard_count)
    start_cpu, start = operator.read_cpu_seconds(), time.time()
    operator.set_states(names, "lost")
    declared = time.time()
    commits = watcher.result()
    end, end_cpu = commits[-1][0], operator.read_cpu_seconds()
    lost_bytes = status.missing_shard_count * update_bytes / operator.config.storage.code.data_shards
    read_count = sum(commit[2] for commit in commits)
    print_figures(
        "repair",
        blobs=status.degraded_count,
        blob_reads=read_count,
        shards=status.missing_shard_count,
        seconds=end - start,
        declaration_seconds=declared - start,
        restored_mb_per_second=lost_bytes / (end - start) / 1e6,
        read_mb_per_second=read_count * update_bytes / (end - start) / 1e6,
        storage_cpu_seconds=end_cpu["storage"] - start_cpu["storage"],
        validator_cpu_seconds=end_cpu["validator"] - start_cpu["validator"],
        load=os.getloadavg()[0],
    )
    operator.check_rebuilt_files(hashes)
    operator.restore_nodes(names)


def run_loss(arguments):
    members = (MemberSettings(f"member-{i:02}", storage_nodes=int(i < 18)) for i in range(arguments.members))
    options = (arguments.layout, arguments.directory, 0, TIMEOUT)
    with run_benchmark_cluster(Settings(tuple(members)), *options) as benchmark, ExitStack() as stack:
        operator = Operator(benchmark, stack)
        names = list(operator.owners)
        operator.set_states(names[-4:], "draining")
        operator.wait_until_healthy()
        operator.delete_nodes(names[-4:])
        operator.restore_nodes(names[-4:])
        for _ in range(arguments.repeats):
            time_repair(operator, names[:4], benchmark.genesis.update_length)
            names = names[4:] + names[:4]


def select_fullest_nodes(operator, count=8):
    nodes = sorted(operator.get_status().nodes, key=lambda node: -node.shard_count)
    totals, selected = Counter(), defaultdict(list)
    for node in nodes:
        if len(selected[node.region]) < count:
            selected[node.region].append(node.name)
            totals[node.region] += node.shard_count
    return selected[totals.most_common(1)[0][0]]


def time_round(benchmark, operator, arrivals, spread_seconds, is_repairing):
    names, details = select_fullest_nodes(operator), {}
    if is_repairing:
        operator.connect_owners(names)
        hashes = operator.delete_nodes(names)
        move_count = operator.get_status().missing_shard_count
        watcher = operator.start_watching(move_count)
        operator.set_states(names, "lost")
        time.sleep(REPAIR_START_SECONDS)
    figures = benchmark.run_round(spread_seconds)
    if is_repairing:
        commits = watcher.result()
        for name, offset in (("start", 0.0), ("end", figures.round_seconds)):
            done = sum(commit[1] for commit in commits if commit[0] < figures.started_at + offset)
            details[f"pending_at_{name}"] = move_count - done
        operator.check_rebuilt_files(hashes)
        operator.restore_nodes(names)
    print_figures(
        f"{arrivals} {'repairing' if is_repairing else 'healthy'}",
        round_seconds=figures.round_seconds,
        close_to_model=figures.close_to_model_seconds,
        median_saved=figures.saved_seconds[len(figures.saved_seconds) // 2],
        max_saved=figures.saved_seconds[-1],
        **details,
        load=os.getloadavg()[0],
    )


def run_storm(arguments):
    spreads = {"burst": 0.0, "uneven": arguments.spread}
    round_count = arguments.history_rounds + 2 * len(spreads) * arguments.repeats
    options = (arguments.layout, arguments.directory, round_count, TIMEOUT)
    settings = create_default_settings(arguments.members)
    with run_benchmark_cluster(settings, *options) as benchmark, ExitStack() as stack:
        operator = Operator(benchmark, stack)
        for _ in range(arguments.history_rounds):
            benchmark.run_round(0.0)
        for _ in range(arguments.repeats):
            for arrivals, spread_seconds in spreads.items():
                for is_repairing in (False, True):
                    time_round(benchmark, operator, arrivals, spread_seconds, is_repairing)
            time_repair(operator, select_fullest_nodes(operator), benchmark.genesis.update_length)
        print_figures("peak memory", **benchmark.read_peak_memory())


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", choices=["loss", "storm"])
    parser.add_argument("--members", type=int, default=40)
    parser.add_argument("--layout", type=Path, help="default: the built-in 60 MB layout")
    parser.add_argument("--directory", type=Path, help="a new directory, deleted afterwards")
    parser.add_argument("--repeats", type=int, default=3, help="storm: each adds 4 rounds to the disk")
    parser.add_argument("--history-rounds", type=int, default=4)
    parser.add_argument("--spread", type=float, default=3.0, help="seconds over which uneven updates arrive")
    arguments = parser.parse_args()
    (run_loss if arguments.scenario == "loss" else run_storm)(arguments)


if __name__ == "__main__":
    main()
