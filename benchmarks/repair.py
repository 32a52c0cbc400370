"""Times repair on a local cluster: python -m benchmarks.repair --help

`loss` removes 4 shards of every blob of one round, on 14 holders with 4 spare nodes.
`storm` removes the 8 nodes of a region that hurt most, alone and just before rounds, and compares healthy
rounds. It ends with 8 nodes and then a whole region, each followed by the loss of 4 more nodes.
Every rebuilt shard file is compared with the lost one.
"""

import argparse
import asyncio
import os
import random
import shutil
import signal
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from itertools import accumulate
from pathlib import Path

import msgspec
from blake3 import blake3

from fedvault import Client
from fedvault.client import storage_admin
from fedvault.client.queries import storage_status
from fedvault.formats.repair import RelocationRecord
from fedvault.founding.settings import ConsortiumSettings, MemberSettings
from fedvault.local_cluster import control
from fedvault.local_cluster.bench import usage
from fedvault.local_cluster.bench.scenario import run_benchmark_cluster
from fedvault.local_cluster.creation import create_default_settings
from fedvault.runtime.buffers import BufferPool

TIMEOUT = 600
# Above one takeover, so that a slow repair is timed and only a stalled one fails.
STALL_SECONDS = 100
SETTLE_SECONDS = 3.0
# Long enough for every repairer to have reads in flight when the round starts, which is the worst case.
REPAIR_START_SECONDS = 0.4
# CPU seconds per GB with every core busy, from transport.py and roofline.py.
TLS_SECONDS_PER_GB, HASH_SECONDS_PER_GB, REBUILD_SECONDS_PER_GB = 1.09, 0.25, 0.55
DISK_THREAD_COUNT, DISK_SAMPLE_FILE_COUNT = 64, 1024


def print_figures(name, **figures):
    rounded = {key: round(value, 3) if isinstance(value, float) else value for key, value in figures.items()}
    print(name, *(f"{key}={value}" for key, value in rounded.items()), flush=True)


class Operator:
    """An operator that acts for every member."""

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

    def get_status(self, timeout=TIMEOUT):
        return self.auditor.run(storage_status.get_storage_status(self.auditor.session), timeout)

    def count_shards(self, names):
        """Return the shards that the running nodes hold. `missing_shard_count` after their loss would also
        count those of any node that reports late, and no relocation ever restores these.
        """
        return sum(node.shard_count for node in self.get_status().nodes if node.name in names)

    def wait_until_healthy(self):
        deadline = time.monotonic() + TIMEOUT
        while (status := self.get_status()).degraded_count or status.repair.pending_shard_count:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{status.degraded_count} blobs are degraded after {TIMEOUT} s")
            time.sleep(0.5)
        return status

    def list_files(self, names):
        return [
            path for name in names for path in self.cluster.get_data_directory(name).glob("shards/*/*.shard")
        ]

    def locate_blobs(self, end_round):
        """Return the holders' names by (round number, member), for the rounds in [1, end_round)."""

        def locate_blob(subject):
            locations = self.auditor.run(storage_admin.locate_shards(self.auditor.session, *subject), TIMEOUT)
            return [location.node for location in locations]

        members = ["", *(member.name for member in self.config.members)]
        subjects = [(round_number, member) for round_number in range(1, end_round) for member in members]
        return dict(zip(subjects, self.executor.map(locate_blob, subjects), strict=True))

    def read_blob(self, subject):
        """Raise FedvaultError unless the blob decrypts to its certified fingerprint."""
        round_number, member = subject
        if member:
            self.auditor.get_update(round_number, member, timeout=TIMEOUT)
        else:
            self.auditor.get_model(round_number, timeout=TIMEOUT)

    def read_cpu_seconds(self):
        seconds = defaultdict(float)
        for process in self.cluster.select_processes():
            if pid := self.cluster.get_pid(process.name):
                seconds[process.role] += usage.read_cpu_seconds(pid)
        return seconds

    def hash_files(self, paths):
        return dict(zip(map(get_shard_name, paths), self.executor.map(hash_file, paths), strict=True))

    def wipe_nodes(self, names):
        control.stop_processes(self.cluster, names, grace_seconds=0)
        for directory in map(self.cluster.get_data_directory, names):
            shutil.rmtree(directory)
            directory.mkdir()
        self.cluster.sync_file_system()

    def delete_nodes(self, names):
        """Kill and wipe the nodes; return the hash of each file that they had, by name without generation."""
        control.stop_processes(self.cluster, names, grace_seconds=0)
        hashes = self.hash_files(self.list_files(names))
        self.wipe_nodes(names)
        return hashes

    def check_rebuilt_files(self, hashes):
        paths = [path for path in self.list_files(self.owners) if get_shard_name(path) in hashes]
        wrong = hashes.items() - self.hash_files(paths).items()
        assert not wrong, f"{len(wrong)} lost shards have no file or a different one"

    def restore_nodes(self, names):
        control.start_processes(self.cluster, names, timeout=TIMEOUT)
        self.set_states(names, "active")
        self.wait_until_healthy()
        time.sleep(SETTLE_SECONDS)

    def start_watching(self, move_count, timeout=TIMEOUT):
        """Return a future of (time, moves, blobs) for each block, until `move_count` moves have committed.

        It fails after STALL_SECONDS without a move.
        """
        ledger = self.auditor.session.ledger
        first_height = self.auditor.run(ledger.read_barrier()).header.height + 1

        async def watch_blocks():
            commits, height = [], first_height
            start = time.time()
            while (done_count := sum(commit[1] for commit in commits)) < move_count:
                timeout = (commits[-1][0] if commits else start) + STALL_SECONDS - time.time()
                try:
                    async with asyncio.timeout(timeout):
                        batch = await ledger.fetch_batch(height, hedge_seconds=10)
                except TimeoutError:
                    raise RuntimeError(
                        f"the repair stalled after {done_count} of {move_count} moves"
                    ) from None
                for block in batch.blocks:
                    height += 1
                    records = [record for record in block.records if isinstance(record, RelocationRecord)]
                    moves = [len(item.moves) for record in records for item in record.relocations]
                    commits += [(time.time(), sum(moves), len(moves))] if moves else []
            return commits

        return self.executor.submit(self.auditor.run, watch_blocks(), timeout)


@contextmanager
def open_operator(benchmark):
    """Yield an Operator. A failure or interrupt keeps the cluster's logs and its storage status."""
    with ExitStack() as stack:
        operator = Operator(benchmark, stack)
        try:
            yield operator
        except BaseException:
            directory = Path(tempfile.mkdtemp(prefix="fedvault-repair-logs-"))
            shutil.copytree(operator.cluster.get_log_path("").parent, directory, dirs_exist_ok=True)
            print(f"the logs are in {directory}", flush=True)
            (directory / "status.json").write_bytes(msgspec.json.encode(operator.get_status(30)))
            raise


def hash_file(path):
    return blake3().update_mmap(path).digest()


def get_shard_name(path):
    return path.name.rpartition("-")[0]


def measure_disk_rates(operator):
    """Return the bytes per second at which the disk reads random shard files, and writes new ones."""
    # The import sets OPENBLAS_NUM_THREADS, which the cluster's aggregators must not inherit.
    from benchmarks import roofline

    paths, buffers = operator.list_files(operator.owners), BufferPool(2**30)
    paths = random.Random(0).sample(paths, min(len(paths), DISK_SAMPLE_FILE_COUNT))

    def read_file(path):
        with open(path, "rb", 0, opener=lambda name, flags: os.open(name, flags | os.O_DIRECT)) as file:
            return file.readinto(buffers.allocate(2**23))

    with ThreadPoolExecutor(DISK_THREAD_COUNT) as executor:
        list(executor.map(read_file, paths[: 4 * DISK_THREAD_COUNT]))
        start = time.perf_counter()
        read_rate = sum(executor.map(read_file, paths)) / (time.perf_counter() - start)
    with tempfile.TemporaryDirectory(dir=paths[0].parents[3]) as directory:
        file_count = min(len(paths) // 8, 2 * DISK_THREAD_COUNT)
        write_seconds = roofline.measure_disk(Path(directory), file_count)
    return read_rate, file_count * roofline.GEOMETRY.shard_bytes / write_seconds


def print_roofline(operator, read_bytes, lost_bytes, seconds):
    """Every blob is read once. A repairer has one of its 10 sources on its own disk."""
    read_rate, write_rate = measure_disk_rates(operator)
    cpu_seconds = (
        (0.9 * read_bytes + lost_bytes) * TLS_SECONDS_PER_GB
        + (read_bytes + lost_bytes) * HASH_SECONDS_PER_GB
        + lost_bytes * REBUILD_SECONDS_PER_GB
    ) / 1e9
    floors = {
        "cpu_floor": cpu_seconds / len(os.sched_getaffinity(0)),
        "disk_floor": read_bytes / read_rate + lost_bytes / write_rate,
    }
    rates = {"disk_read_gb_s": read_rate / 1e9, "disk_write_gb_s": write_rate / 1e9}
    print_figures("roofline", **floors, **rates, fraction=max(floors.values()) / seconds)


def time_repair(operator, names, update_bytes):
    """Leaves the nodes lost."""
    operator.connect_owners(names)
    shard_count = operator.count_shards(names)
    hashes = operator.delete_nodes(names)
    status = operator.get_status()
    watcher = operator.start_watching(shard_count)
    start_cpu, start = operator.read_cpu_seconds(), time.time()
    operator.set_states(names, "lost")
    declared = time.time()
    commits = watcher.result()
    end, end_cpu = commits[-1][0], operator.read_cpu_seconds()
    lost_bytes = shard_count * update_bytes / operator.config.storage.code.data_shards
    progress = zip(
        (commit[0] for commit in commits), accumulate(commit[1] for commit in commits), strict=True
    )
    read_count = sum(commit[2] for commit in commits)
    print_figures(
        "repair",
        nodes=len(names),
        blobs=status.degraded_count,
        blob_reads=read_count,
        shards=shard_count,
        seconds=end - start,
        declared_at=declared - start,
        first_commit_at=commits[0][0] - start,
        ninety_percent_at=next(at for at, count in progress if count >= 0.9 * shard_count) - start,
        restored_mb_s=round(lost_bytes / (end - start) / 1e6),
        storage_cpu=end_cpu["storage"] - start_cpu["storage"],
        validator_cpu=end_cpu["validator"] - start_cpu["validator"],
    )
    operator.check_rebuilt_files(hashes)
    print_roofline(operator, status.degraded_count * update_bytes, lost_bytes, end - start)


def run_loss(arguments):
    members = (MemberSettings(f"member-{i:02}", storage_nodes=int(i < 18)) for i in range(arguments.members))
    options = (arguments.layout, arguments.directory, 0, TIMEOUT)
    settings = ConsortiumSettings(tuple(members))
    with run_benchmark_cluster(settings, *options) as benchmark, open_operator(benchmark) as operator:
        names = list(operator.owners)
        operator.set_states(names[-4:], "draining")
        operator.wait_until_healthy()
        operator.delete_nodes(names[-4:])
        operator.restore_nodes(names[-4:])
        for _ in range(arguments.repeats):
            time_repair(operator, names[:4], benchmark.genesis.update_length)
            operator.restore_nodes(names[:4])
            names = names[4:] + names[:4]


def select_worst_nodes(operator, blobs, count=8):
    """Return `count` nodes of one region: first all of one blob's holders there, as many as any blob has in
    one region, and then the fullest. Among the regions, the choice that loses the most shards wins.
    """
    nodes = sorted(operator.get_status().nodes, key=lambda node: -node.shard_count)
    shard_counts, choices = {node.name: node.shard_count for node in nodes}, []
    for region in {node.region for node in nodes}:
        names = [node.name for node in nodes if node.region == region]
        shared = max((set(holders).intersection(names) for holders in blobs.values()), key=len)
        selected = sorted(names, key=lambda name: name not in shared)[:count]
        choices.append((len(shared), sum(map(shard_counts.get, selected)), selected))
    return max(choices)[2]


def check_further_loss(benchmark, operator, lost_names, blobs):
    """`blobs` has the holders before the repair. Kill 4 surviving holders of the blob that lost most, so
    that its read needs every rebuilt shard, and read each repaired blob that has a shard on them.
    """
    code, lost = operator.config.storage.code, set(lost_names)
    repaired = operator.locate_blobs(benchmark.next_round)
    assert all(len(set(holders) - lost) == code.shard_count for holders in repaired.values())
    worst = max(blobs.values(), key=lambda holders: len(lost.intersection(holders)))
    killed = [name for name in worst if name not in lost][: code.parity_shards]
    control.stop_processes(operator.cluster, killed, grace_seconds=0)
    subjects = [key for key in blobs if lost & set(blobs[key]) and set(killed) & set(repaired[key])]
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(operator.read_blob, subjects))
    figures = {"stored_blobs": len(blobs), "max_lost_shards": len(lost.intersection(worst))}
    print_figures("further loss", **figures, killed=len(killed), blobs_read=len(subjects))
    control.start_processes(operator.cluster, killed, timeout=TIMEOUT)


def run_repairing_round(benchmark, operator, spread_seconds):
    """Return the figures of a round during the repair of the worst 8 nodes, and the pending moves."""

    def start_repair():
        operator.set_states(names, "lost")
        time.sleep(REPAIR_START_SECONDS)

    names = select_worst_nodes(operator, operator.locate_blobs(benchmark.next_round))
    operator.connect_owners(names)
    move_count = operator.count_shards(names)
    hashes = operator.delete_nodes(names)
    watcher = operator.start_watching(move_count)
    figures = benchmark.run_round(spread_seconds, before_round=start_repair)
    commits, details = watcher.result(), {}
    for name, offset in (("start", 0.0), ("end", figures.round_seconds)):
        done = sum(commit[1] for commit in commits if commit[0] < figures.started_at + offset)
        details[f"pending_at_{name}"] = move_count - done
    operator.check_rebuilt_files(hashes)
    operator.restore_nodes(names)
    return figures, details


def time_round(benchmark, operator, arrivals, spread_seconds, is_repairing):
    if is_repairing:
        figures, details = run_repairing_round(benchmark, operator, spread_seconds)
    else:
        figures, details = benchmark.run_round(spread_seconds), {}
    print_figures(
        f"{arrivals} {'repairing' if is_repairing else 'healthy'}",
        round_seconds=figures.round_seconds,
        close_to_model=figures.close_to_model_seconds,
        median_saved=figures.saved_seconds[len(figures.saved_seconds) // 2],
        max_saved=figures.saved_seconds[-1],
        **details,
    )


def run_storm(arguments):
    spreads = {"burst": 0.0, "uneven": arguments.spread}
    round_count = arguments.history_rounds + 2 * len(spreads) * arguments.repeats
    options = (arguments.layout, arguments.directory, round_count, TIMEOUT)
    settings = create_default_settings(arguments.members)
    with run_benchmark_cluster(settings, *options) as benchmark, open_operator(benchmark) as operator:
        for _ in range(arguments.history_rounds):
            benchmark.run_round(0.0)
        for _ in range(arguments.repeats):
            for arrivals, spread_seconds in spreads.items():
                for is_repairing in (False, True):
                    time_round(benchmark, operator, arrivals, spread_seconds, is_repairing)
        for count in (8, None):
            blobs = operator.locate_blobs(benchmark.next_round)
            names = select_worst_nodes(operator, blobs, count)
            time_repair(operator, names, benchmark.genesis.update_length)
            check_further_loss(benchmark, operator, names, blobs)
            operator.restore_nodes(names)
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
    # A run that `timeout` ends also keeps its logs.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    (run_loss if arguments.scenario == "loss" else run_storm)(arguments)


if __name__ == "__main__":
    main()
