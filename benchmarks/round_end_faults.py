"""The seconds from a masked round's close or decision to the model, if servers fail at that moment.

python -m benchmarks.round_end_faults none leader inspector holder region [--at decision] [--signal KILL]

The model is small and the cluster is on loopback, so a time above that of `none` is spent in timeouts. STOP
is a silent failure. Each line has the time at which the last remaining process finished each step.
"""

import argparse
import json
import os
import signal
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

from fedvault.consensus.context import ValidatorSet
from fedvault.ledger.storage.model_holders import ModelHolders
from fedvault.local_cluster import control
from tests.cluster.harness import TIMEOUT, run_cluster, write_sliced_layout

INSPECTORS = ["inspector-0", "inspector-1", "inspector-2"]
STEPS = {"finished FetchSeeds": "seeds", "finished DescribeModel": "attested", "round ": "certified"}
SETTLE_SECONDS = 2.0


def select_processes(cluster, fault, head):
    processes, number = cluster.select_processes(), head.state.round.number
    if fault == "leader":
        key = ValidatorSet(0, head.config.validator_keys, b"").get_leader(head.header.view + 1)
        return [item for item in processes if item.name == head.config.identities[key].name]
    if fault == "inspector":
        return [item for item in processes if item.member == INSPECTORS[number % len(INSPECTORS)]]
    if fault == "holder":
        config, consortium_id = head.config, cluster.genesis.consortium_id
        node_id = ModelHolders(
            config, config.storage, consortium_id, head.state.round.round_id
        ).default_node_ids[0]
        return [item for item in processes if item.name == config.nodes[node_id].name]
    regions = sorted({member.region for member in head.config.members})
    return [item for item in processes if fault == "region" and item.region == regions[number % len(regions)]]


def read_step_times(cluster, names, start_time):
    times = {}
    for entry in (json.loads(line) for name in names for line in cluster.read_log(name).splitlines()):
        seconds = datetime.fromisoformat(entry["time"]).timestamp() - start_time
        for prefix, step in STEPS.items():
            if seconds > 0 and entry["level"] != "warning" and entry["message"].startswith(prefix):
                times[step] = max(seconds, times.get(step, 0))
    return times


def run_round(cluster, fault, is_at_decision, signal_number):
    auditor = cluster.get_client()
    parent = auditor.get_model()
    number, ledger = parent.next_round, auditor.session.ledger

    def wait_for_model(member):
        cluster.get_client(member).wait_for_model(number, TIMEOUT)
        return time.time()

    async def wait_for_step():
        head = await ledger.wait_for_head(decided_round=number if is_at_decision else None)
        while head.state.round.number == number and head.state.round.phase == "open":
            head = await ledger.wait_for_head(head.header.height + 1)
        return head

    def send_signal():
        processes = select_processes(cluster, fault, auditor.run(wait_for_step(), TIMEOUT))
        if processes:
            control.signal_processes(cluster, [item.name for item in processes], signal_number)
        return time.time(), processes

    for member in cluster.members:
        cluster.get_client(member).get_model()
    with ThreadPoolExecutor(len(cluster.members) + 1) as executor:
        waits = {member: executor.submit(wait_for_model, member) for member in cluster.members}
        failure = executor.submit(send_signal)
        for member in cluster.members:
            update = cluster.create_update(member, number, parent)
            cluster.get_client(member).submit_update(update, parent=parent, timeout=TIMEOUT)
        start_time, failed = failure.result()
        members = {item.member for item in failed if item.role == "aggregator"}
        seconds = max(item.result() for name, item in waits.items() if name not in members) - start_time
    names = [item.name for item in failed]
    times = read_step_times(cluster, set(cluster.list_names("aggregator")) - set(names), start_time)
    if names:
        (cluster.resume if signal_number == signal.SIGSTOP else cluster.start)(*names)
    time.sleep(SETTLE_SECONDS)
    return times | {"model": seconds}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("faults", nargs="+", choices=["none", "leader", "inspector", "holder", "region"])
    parser.add_argument("--at", choices=["close", "decision"], default="decision")
    parser.add_argument("--signal", choices=["STOP", "KILL"], default="STOP")
    parser.add_argument("--members", type=int, default=12)
    options = parser.parse_args()
    os.environ["FEDVAULT_LOG_LEVEL"] = "debug"
    aggregation = {"privacy": "masked", "inspectors": INSPECTORS}
    with tempfile.TemporaryDirectory() as name:
        layout = write_sliced_layout(Path(name), options.members)
        with run_cluster(
            Path(name, "cluster"), options.members, layout=layout, aggregation=aggregation
        ) as cluster:
            cluster.run_round()
            for fault in options.faults:
                times = run_round(
                    cluster, fault, options.at == "decision", signal.Signals[f"SIG{options.signal}"]
                )
                print(fault, *(f"{step} {seconds:.2f}" for step, seconds in times.items()), flush=True)


if __name__ == "__main__":
    main()
