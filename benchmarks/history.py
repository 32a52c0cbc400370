"""Measures whether cost grows with history: python -m benchmarks.history SCENARIO DIRECTORY

year:      a synthetic year against an empty cluster: restarts, reads, commands, rounds and relocations
catch-up:  one empty validator fetches the synthetic year from one other, so --members 40 fits on a disk
relocate:  rounds against an empty cluster's while every relocation commits: paced, then without a pause
soak:      latency, CPU time, memory, open files and file sizes over 1,000 small rounds, beside a new cluster
"""

import argparse
import asyncio
import os
import random
import re
import shutil
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from itertools import cycle, islice, repeat
from multiprocessing import get_context
from pathlib import Path
from statistics import mean, median

import msgspec

from benchmarks.repair import print_figures
from benchmarks.synthetic_history import SyntheticHistory
from fedvault import Client
from fedvault.formats.repair import MAX_RECORD_MOVES
from fedvault.formats.requests import SubmitRecord
from fedvault.founding.planning import MAX_DEFAULT_DATA_SHARDS
from fedvault.founding.settings import StorageSettings
from fedvault.local_cluster.bench import usage
from fedvault.runtime.tasks import gather_all
from fedvault.services.validator.data_directory import DATABASE_NAME
from tests.cluster.harness import run_cluster, wait_until
from tests.support.storage import set_node_states

TIMEOUT = 3600
ROUNDS_PER_YEAR = 52_560
MAX_DEFAULT_SHARD_COUNT = MAX_DEFAULT_DATA_SHARDS + StorageSettings().parity_shards
# 1.5 million relocations in 64 minutes, from about 100 repairers at a time.
MOVES_PER_SECOND = 400
MOVES_PER_RECORD = 4
MAX_RECORDS_IN_FLIGHT = 16
MAX_ROUND_PAUSE_SECONDS = 0.5
# Longer than the validators postpone relocations after a round, so that each round meets them in progress.
RELOCATION_ROUND_PAUSE_SECONDS = 6.0
STEP_COUNT = 5
SOAK_WARM_UP_ROUNDS = 10


def time_call(function, *arguments, **options):
    start = time.monotonic()
    function(*arguments, **options)
    return time.monotonic() - start


def describe_process(pid):
    """Return the sums over the process and its children. Resident memory includes shared pages."""
    pids = usage.list_process_tree(pid)
    statuses = "".join(Path(f"/proc/{item}/status").read_text() for item in pids)
    return {
        "cpu_seconds": sum(map(usage.read_cpu_seconds, pids)),
        "resident_mb": sum(map(int, re.findall(r"VmRSS:\s+(\d+)", statuses))) * 1024 / 10**6,
        "peak_mb": sum(map(usage.read_peak_memory, pids)) // 10**6,
        "open_files": sum(len(os.listdir(f"/proc/{item}/fd")) for item in pids),
    }


def read_steal_seconds():
    """Return the time for which this virtual machine's cores have waited for the host since its boot."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def print_processes(label, cluster, names):
    for name in names:
        print_figures(f"{label}: {name}", **describe_process(cluster.get_pid(name)))


def print_durations(label, durations):
    milliseconds = [1000 * seconds for seconds in durations]
    figures = {f"{function.__name__}_ms": function(milliseconds) for function in (median, mean, max)}
    print_figures(label, count=len(durations), **figures, load=os.getloadavg()[0])


def time_round(cluster, max_pause_seconds=MAX_ROUND_PAUSE_SECONDS):
    """Return the seconds from the first submission of a burst round of small updates to its model."""
    clients = [cluster.get_client(member) for member in cluster.members]
    model = clients[0].get_model()
    number = model.next_round
    updates = [cluster.create_update(member, number, model) for member in cluster.members]
    time.sleep(random.uniform(0, max_pause_seconds))
    with ThreadPoolExecutor(len(clients)) as executor:
        start = time.monotonic()
        list(executor.map(Client.submit_update, clients, updates, repeat(number)))
        clients[0].wait_for_model(number, TIMEOUT)
        return time.monotonic() - start


def print_pairs(label, pairs):
    for name, durations in zip((label, "  empty cluster"), zip(*pairs, strict=True), strict=True):
        print_durations(name, durations)


def compare_rounds(label, cluster, control, should_continue, pause_seconds=0):
    """Alternate rounds between the clusters while `should_continue(completed_count)`."""
    pairs = []
    while should_continue(len(pairs)):
        time.sleep(pause_seconds)
        pairs.append((time_round(cluster), time_round(control)))
    print_pairs(label, pairs)


def time_command(cluster, *arguments):
    command = [sys.executable, "-m", "fedvault", *map(str, arguments), "--home", cluster.get_home()]
    start, peak_bytes = time.monotonic(), 0
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        while process.poll() is None:
            peak_bytes = max(peak_bytes, usage.read_peak_memory(process.pid))
            time.sleep(0.02)
    figures = {"seconds": time.monotonic() - start, "peak_mb": peak_bytes // 10**6}
    print_figures(" ".join(command[3:-2]), **figures, exit_status=process.returncode)


def submit_relocations(history, first_round, move_count, max_seconds, is_paced):
    """Return the moves committed and the seconds taken. Unlike a repairer, this never yields to a round.

    Paced, it sends MOVES_PER_SECOND once a second as repairers do; otherwise full records without a pause.
    """
    record_size = MOVES_PER_RECORD if is_paced else MAX_RECORD_MOVES
    counts, start = [], time.monotonic()

    async def submit_records(validators, endpoint, records):
        for record in records:
            await validators.call(endpoint, SubmitRecord(record, 0), msgspec.Raw)
            counts.append(len(record.relocations))
            if time.monotonic() - start > max_seconds:
                return

    async def submit_all(validators):
        records = islice(history.iterate_relocations(first_round, record_size), -(-move_count // record_size))
        endpoints = cycle(validators.endpoints)
        if not is_paced:
            selected = islice(endpoints, MAX_RECORDS_IN_FLIGHT)
            await gather_all(submit_records(validators, endpoint, records) for endpoint in selected)
        while is_paced and (burst := list(islice(records, MOVES_PER_SECOND // record_size))):
            await asyncio.sleep(-time.time() % 1)
            await gather_all(submit_records(validators, next(endpoints), [record]) for record in burst)

    with Client(history.cluster.get_member_home(history.member)) as client:
        client.run(submit_all(client.session.ledger.validators), TIMEOUT)
    return sum(counts), time.monotonic() - start


def create_history(cluster, history):
    """Stop the cluster, give its first validator the history and empty the other validators' databases."""
    cluster.stop()
    start = time.monotonic()
    head = history.append_rounds()
    for name in cluster.list_names("validator")[1:]:
        for path in cluster.get_data_directory(name).glob(f"{DATABASE_NAME}*"):
            path.unlink()
    size_mb = history.database_path.stat().st_size // 10**6
    print_figures("history", height=head.header.height, database_mb=size_mb, seconds=time.monotonic() - start)
    return head


def start_validators(cluster, history):
    names = cluster.list_names("validator")
    for name in names[1:]:
        shutil.copy(history.database_path, cluster.get_data_directory(name))
    cluster.sync_file_system()
    cluster.start(*names)


def time_start(cluster, label, name):
    seconds = time_call(cluster.start, name, timeout=TIMEOUT)
    print_figures(f"{label}: {name}", seconds=seconds, **describe_process(cluster.get_pid(name)))


def time_catch_up_and_commands(cluster, history, head):
    """The commands run while the measured storage node, without its database, catches up."""
    for name in set(cluster.list_names("storage")) & set(history.running_names) - {history.measured.name}:
        history.advance_storage_node(name, head)
    for path in cluster.get_data_directory(history.measured.name).glob("*.sqlite*"):
        path.unlink()
    start_validators(cluster, history)
    first_round = max(1, head.state.round.number - ROUNDS_PER_YEAR)
    with ThreadPoolExecutor(3) as executor:
        futures = [
            executor.submit(time_start, cluster, "empty database", history.measured.name),
            executor.submit(time_command, cluster, "ledger", "log", "--json"),
            executor.submit(
                time_command, cluster, "audit", "impact", "--round", first_round, "--member", history.member
            ),
        ]
    for future in futures:
        future.result()
    cluster.start(*history.running_names, timeout=TIMEOUT)


def time_relocations(cluster, control, history, head, arguments):
    set_node_states(cluster, [cluster.genesis.config.nodes[history.holders[1]].name], "lost")
    paced_count = min(arguments.rounds * MOVES_PER_SECOND, arguments.relocations // 2)
    phases = [
        (f"{MOVES_PER_SECOND}/s", paced_count, True),
        ("the highest rate", arguments.relocations - paced_count, False),
    ]
    with ProcessPoolExecutor(1, get_context("spawn")) as executor:
        first_round = head.state.round.number
        for label, move_count, is_paced in phases:
            first_round = max(1, first_round - move_count // len(cluster.members) - 1)
            parameters = (history, first_round, move_count, arguments.relocation_seconds, is_paced)
            load = executor.submit(submit_relocations, *parameters)
            compare_rounds(
                f"rounds with relocations at {label}",
                cluster,
                control,
                lambda _, load=load: not load.done(),
                0 if is_paced else RELOCATION_ROUND_PAUSE_SECONDS,
            )
            committed_count, seconds = load.result()
            print_figures("  relocations", count=committed_count, per_second=committed_count / seconds)


def run_year(cluster, control, arguments):
    history = SyntheticHistory(cluster, arguments.certificates, arguments.shard_files)
    names = [cluster.list_names("validator")[0], history.measured.name, cluster.list_names("aggregator")[0]]
    cluster.start(*history.running_names)
    time_round(cluster)
    head = create_history(cluster, history)
    time_catch_up_and_commands(cluster, history, head)
    control.start(*history.running_names)
    time_round(cluster)
    for name in names:
        for label, item in [("restart with history", cluster), ("restart when empty", control)] * 3:
            item.kill(name)
            time_start(item, label, name)
    cluster.sync_file_system()
    time_command(cluster, "storage", "status")
    time_command(cluster, "evidence", "list")
    time_command(cluster, "ledger", "log", "--from-index", head.state.record_count - 1000)
    compare_rounds("warm-up rounds", cluster, control, lambda count: count < 3)
    for _ in range(3):
        compare_rounds("rounds with history", cluster, control, lambda count: count < arguments.rounds)
    print_processes("with history", cluster, names)
    print_processes("empty", control, names)
    auditor = cluster.get_client()
    for number in (1, auditor.get_model().round_number) * 3:
        durations = [time_call(auditor.get_update, number, member) for member in cluster.members * 10]
        print_durations(f"read of round {number}", durations)
    time_relocations(cluster, control, history, head, arguments)
    print_processes("after relocations", cluster, names)
    time_command(cluster, "storage", "status")


def run_catch_up(cluster, arguments):
    history = SyntheticHistory(cluster, arguments.certificates, 0)
    cluster.start(*history.running_names)
    cluster.get_client().get_model()
    height = create_history(cluster, history).header.height
    source, empty = cluster.list_names("validator")[:2]
    cluster.sync_file_system()
    cluster.start(source, empty, wait=False)
    seconds = time_call(
        wait_until, lambda: (status := cluster.get_status(empty)) and status.height >= height, TIMEOUT, 1
    )
    print_figures("empty validator catches up", seconds=seconds, **describe_process(cluster.get_pid(empty)))


def run_relocate(cluster, control, arguments):
    history = SyntheticHistory(cluster, arguments.relocations + 2 * MAX_RECORD_MOVES, 0)
    cluster.start(*history.running_names)
    time_round(cluster)
    head = create_history(cluster, history)
    for name in set(cluster.list_names("storage")) & set(history.running_names):
        history.advance_storage_node(name, head)
    start_validators(cluster, history)
    for item in (cluster, control):
        item.start(*history.running_names, timeout=TIMEOUT)
    compare_rounds("warm-up rounds", cluster, control, lambda count: count < 3)
    names = [cluster.list_names("validator")[0], history.measured.name]
    print_processes("before relocations", cluster, names)
    time_relocations(cluster, control, history, head, arguments)
    print_processes("after relocations", cluster, names)


def run_soak(cluster, control, arguments):
    cluster.start()
    names = [cluster.list_names(role)[0] for role in ("validator", "storage", "aggregator")]
    step_size = arguments.soak_rounds // STEP_COUNT
    for step in range(1, STEP_COUNT + 1):
        start_steal_seconds = read_steal_seconds()
        print_durations(f"rounds to {step * step_size}", [time_round(cluster, 0) for _ in range(step_size)])
        print_figures("  host", steal_seconds=read_steal_seconds() - start_steal_seconds)
        print_processes("  server", cluster, names)
        resident_mb = int(Path("/proc/self/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE") / 10**6
        open_files = len(os.listdir("/proc/self/fd"))
        print_figures(
            "  clients", cpu_seconds=time.process_time(), resident_mb=resident_mb, open_files=open_files
        )
        directory = cluster.get_data_directory(names[0])
        print_figures("  validator files", **{path.name: path.stat().st_size for path in directory.iterdir()})
        # Newly started processes in the same seconds separate the cluster's age from the machine's speed.
        control.start()
        for _ in range(SOAK_WARM_UP_ROUNDS):
            time_round(control, 0)
        pairs = [(time_round(cluster, 0), time_round(control, 0)) for _ in range(arguments.rounds)]
        print_pairs("  alternating rounds", pairs)
        control.stop()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", choices=["year", "catch-up", "relocate", "soak"])
    parser.add_argument("directory", type=Path, help="a new directory, deleted afterwards")
    parser.add_argument("--members", type=int, default=4)
    parser.add_argument("--certificates", type=int, default=2_100_000)
    parser.add_argument("--shard-files", type=int, default=185_000)
    parser.add_argument("--relocations", type=int, default=1_500_000)
    parser.add_argument(
        "--relocation-seconds", type=float, default=TIMEOUT, help="stop relocating after this"
    )
    parser.add_argument("--rounds", type=int, default=25, help="rounds in each comparison")
    parser.add_argument("--soak-rounds", type=int, default=1000)
    arguments = parser.parse_args()
    # A synthetic history starts half of each member's nodes, and those must hold every shard of model 0.
    min_node_count = 2 * -(-MAX_DEFAULT_SHARD_COUNT // arguments.members)
    node_count = {"year": 8, "catch-up": min_node_count, "relocate": 8, "soak": 4}[arguments.scenario]
    options = {"storage_nodes": node_count, "start": False, "storage": {"lost_after_seconds": 10**6}}
    # The synthetic rounds are generated in parallel, and have only the rotations that the ledger requires.
    options["rounds"] = {"key_rotation_rounds": 10**9}
    options["aggregation"] = {"privacy": "plaintext"}
    with run_cluster(arguments.directory, arguments.members, **options) as cluster:
        if arguments.scenario == "catch-up":
            run_catch_up(cluster, arguments)
        else:
            with run_cluster(arguments.directory / "control", arguments.members, **options) as control:
                scenarios = {"year": run_year, "relocate": run_relocate, "soak": run_soak}
                scenarios[arguments.scenario](cluster, control, arguments)


if __name__ == "__main__":
    main()
