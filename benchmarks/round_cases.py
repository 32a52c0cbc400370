"""Times rounds under faults and other load on one cluster: python -m benchmarks.round_cases CASE...

A CASE is a name or a shell pattern, such as 'kill-*@close':

  FAULT@peak, FAULT@close   The fault starts once 3/4, or all, of the updates are in the ledger.
    kill-member, pause-member           every process of a member that does not aggregate
    kill-aggregator, pause-aggregator   every process on the host of the first aggregator's machine 0
    kill-2-aggregators                  every aggregator process of the first two aggregators
    cut-region                          the first aggregator's region loses its route to the others
    stall-holder                        a member's nodes store updates, but serve and relay nothing
  stall-sender   that member's nodes stall, and the last sender announces them as all of its holders
  audit     20 audit reads a second
  repair    the repair of the 8 nodes of a region that hurt most
  start     the first round after every server and member has restarted
  idle      a round after --idle-seconds without requests

All rounds of a repeat have the same arrivals, and a healthy round is the first. The members that any fault
hits submit early, so every model has the same inputs; a case's times leave out those that it hits. A line
has the medians, and the median difference or ratio to the healthy round. Every model is checked.
"""

import argparse
import os
import signal
import time
from collections import defaultdict
from contextlib import ExitStack
from dataclasses import dataclass, replace
from fnmatch import fnmatch
from functools import partial
from pathlib import Path
from statistics import median

from benchmarks.repair import Operator, run_repairing_round
from benchmarks.stalling import create_stalling_group, stall_holder
from fedvault.errors import FedvaultError
from fedvault.local_cluster import control
from fedvault.local_cluster.bench.figures import summarize_times
from fedvault.local_cluster.bench.scenario import SETTLE_SECONDS, Conditions, run_benchmark_cluster
from fedvault.local_cluster.bench.topology import get_process_host, override_aggregators
from fedvault.local_cluster.bench.traffic import Traffic
from fedvault.local_cluster.creation import create_default_settings
from fedvault.local_cluster.directory import AUDITOR_NAME
from fedvault.local_cluster.emulation.profile import load_profile
from tests.support.faulty_servers import FAULT_MESSAGE, spawn_faulty

FAULT_NAMES = (
    "kill-member",
    "pause-member",
    "kill-aggregator",
    "pause-aggregator",
    "kill-2-aggregators",
    "cut-region",
    "stall-holder",
)
SAVED_FRACTIONS = {"peak": 0.75, "close": 1.0}
CASES = [
    *(f"{name}@{moment}" for name in FAULT_NAMES for moment in SAVED_FRACTIONS),
    "stall-sender",
    "audit",
    "repair",
    "start",
    "idle",
]
AUDIT_READS_PER_SECOND = 20
POLL_SECONDS = 0.005


@dataclass(frozen=True)
class Fault:
    """A signal to the servers in `process_names`, or a partition of `hosts`. `members` lose their clients.

    The nodes of `stalling_member` stall, and `stalling_sender` announces them as its holders.
    """

    members: frozenset[str] = frozenset()
    process_names: tuple[str, ...] = ()
    signal_number: int = signal.SIGKILL
    hosts: frozenset[str] = frozenset()
    stalling_member: str = ""
    stalling_sender: str = ""


def plan_faults(benchmark):
    """Return the Fault for each of FAULT_NAMES."""
    config, topology = benchmark.genesis.config, benchmark.network.topology
    processes, members = benchmark.cluster.select_processes(), frozenset(config.members_by_name)
    first = next(item for item in processes if item.name == f"{config.aggregators[0]}-aggregator")
    # The observer polls the first validator without an aggregator, so the last such member is the target.
    member = min(reversed(config.members_by_name), key=lambda name: name in config.aggregators)
    faults = {}
    for label, host in (("member", member), ("aggregator", get_process_host(topology, first))):
        names = tuple(item.name for item in processes if get_process_host(topology, item) == host)
        faults[f"kill-{label}"] = Fault(members & {host}, names)
        faults[f"pause-{label}"] = Fault(members & {host}, names, signal.SIGSTOP)
    machines = [config.members_by_name[name].aggregator_machines for name in config.aggregators[:2]]
    faults["kill-2-aggregators"] = Fault(process_names=tuple(name for item in machines for name in item))
    hosts = {host for host, link in topology.links.items() if link.region == first.region} - {AUDITOR_NAME}
    faults["cut-region"] = Fault(members & hosts, hosts=frozenset(hosts))
    faults["stall-holder"] = Fault(stalling_member=member)
    return faults


def wait_until(condition, timeout):
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{condition.__name__} is false after {timeout:g} s")
        time.sleep(POLL_SECONDS)


class CaseRunner:
    """A driver that runs one round for each case, and leaves the cluster healthy and warm after it."""

    def __init__(self, benchmark, arguments):
        self._benchmark, self._cluster, self._arguments = benchmark, benchmark.cluster, arguments
        self._faults = plan_faults(benchmark)
        self._names = list(benchmark.genesis.config.trainers)
        self._trigger_path = self._cluster.directory / "stall"
        # Round 1 has plain traffic, so the first healthy round would be the only one with cold auditors.
        self.select_arrivals(0)
        self._warm_up()

    def select_arrivals(self, seed):
        faults = [self._faults[case.partition("@")[0]] for case in self._arguments.cases if "@" in case]
        early_members = {self._names.index(name) for fault in faults for name in fault.members}
        self._benchmark.traffic = Traffic(arrival_seed=seed, early_members=tuple(sorted(early_members)))

    def _summarize_round(self, omitted_members=()):
        members = zip(self._names, self._benchmark.member_times, strict=True)
        figures = summarize_times(0, [times for name, times in members if name not in omitted_members], {})
        return {
            "close": figures.close_to_model_seconds,
            "saved": figures.saved_seconds[-1],
            "round": figures.round_seconds,
        }

    def _warm_up(self):
        self._benchmark.run_round(0.0)
        time.sleep(SETTLE_SECONDS)

    def _find_last_sender(self):
        benchmark = self._benchmark
        schedules = benchmark.traffic.draw_schedules(len(self._names), 1.0, benchmark.next_round)
        return max(zip((item.submit_seconds for item in schedules), self._names, strict=True))[1]

    def _run_stall(self, fault, saved_fraction):
        """The restarted nodes and members are correct again once the trigger file is deleted."""
        cluster = self._cluster
        nodes = self._benchmark.genesis.config.members_by_name[fault.stalling_member].storage_nodes
        names, node_ids = [node.name for node in nodes], [node.node_id for node in nodes]

        def count_stalls():
            return sum(cluster.get_log_path(name).read_text().count(FAULT_MESSAGE) for name in names)

        control.stop_processes(cluster, names)
        spawn_faulty(cluster, stall_holder, names, [self._trigger_path])
        control.start_processes(cluster, timeout=self._arguments.timeout)
        self._benchmark.start_members(partial(create_stalling_group, self._trigger_path, node_ids))
        self._warm_up()
        previous_count = count_stalls()
        return self._run_fault(fault, saved_fraction), {"stalls": count_stalls() - previous_count}

    def _run_fault(self, fault, saved_fraction):
        benchmark, timeout = self._benchmark, self._arguments.timeout

        def is_fault_due():
            saved = benchmark.ledger.saved_members
            return len(saved) >= saved_fraction * len(self._names) and saved >= fault.members

        def is_round_finished():
            return benchmark.list_finished_members() | fault.members == set(self._names)

        def inject_fault(start):
            wait_until(is_fault_due, timeout)
            with ExitStack() as stack:
                stack.callback(control.signal_processes, self._cluster, fault.process_names, signal.SIGCONT)
                control.signal_processes(self._cluster, fault.process_names, fault.signal_number)
                if fault.stalling_member:
                    self._trigger_path.write_text(fault.stalling_sender)
                    stack.callback(self._trigger_path.unlink)
                if fault.hosts:
                    stack.enter_context(benchmark.network.partition_hosts(fault.hosts))
                # A client is only paused, so that its copy of the model is checked afterwards.
                for pid in map(benchmark.get_member_pid, fault.members - fault.hosts):
                    stack.callback(os.kill, pid, signal.SIGCONT)
                    os.kill(pid, signal.SIGSTOP)
                wait_until(is_round_finished, timeout)

        benchmark.run_round(self._arguments.spread_seconds, inject_fault)
        seconds = self._summarize_round(fault.members)
        control.start_processes(self._cluster, timeout=timeout)
        self._warm_up()
        return seconds

    def run_case(self, case):
        """Return the round's times by name, and counts that show the progress of its other load."""
        benchmark, arguments, counts = self._benchmark, self._arguments, {}
        fault_name, _, moment = case.partition("@")
        if case == "stall-sender":
            fault = replace(self._faults["stall-holder"], stalling_sender=self._find_last_sender())
            return self._run_stall(fault, 0.0)
        if fault_name == "stall-holder":
            return self._run_stall(self._faults[fault_name], SAVED_FRACTIONS[moment])
        if moment:
            return self._run_fault(self._faults[fault_name], SAVED_FRACTIONS[moment]), counts
        if case == "repair":
            with ExitStack() as stack:
                _, counts = run_repairing_round(
                    benchmark, Operator(benchmark, stack), arguments.spread_seconds
                )
            seconds = self._summarize_round()
            self._warm_up()
            return seconds, counts
        traffic = benchmark.traffic
        if case == "audit":
            benchmark.traffic = replace(traffic, audit_reads_per_second=AUDIT_READS_PER_SECOND)
        elif case == "start":
            control.stop_processes(self._cluster)
            control.start_processes(self._cluster, timeout=arguments.timeout)
            benchmark.start_members()
        elif case == "idle":
            time.sleep(arguments.idle_seconds)
        details = benchmark.run_round(arguments.spread_seconds).details
        benchmark.traffic = traffic
        if case == "audit":
            counts = {"reads": len(details["audit_read_seconds"]), "requests": details["audit_request_count"]}
        return self._summarize_round(), counts


def format_case(case, results, healthy_results):
    """Each list has a result of `run_case` for each repeat. `saved` is the slowest member's time to saved."""
    parts = [case]
    for key in results[0][0]:
        pairs = [
            (own[key], healthy[key]) for (own, _), (healthy, _) in zip(results, healthy_results, strict=False)
        ]
        parts.append(f"{key}={median(own for own, _ in pairs):.2f}")
        if "@" in case:
            parts[-1] += f"({median(own - healthy for own, healthy in pairs):+.2f})"
        elif case != "healthy":
            parts[-1] += f"({median(own / healthy for own, healthy in pairs):.2f}x)"
    if len(results) > 1:
        parts.append("closes=" + ",".join(f"{seconds['close']:.1f}" for seconds, _ in results))
    parts += [f"{key}={median(counts[key] for _, counts in results):.0f}" for key in results[0][1]]
    return " ".join(parts)


def run_cases(arguments):
    settings = create_default_settings(arguments.members)
    settings = override_aggregators(settings, arguments.aggregators, arguments.aggregator_machines)
    traffic = (
        Traffic(audit_reads_per_second=AUDIT_READS_PER_SECOND) if "audit" in arguments.cases else Traffic()
    )
    profile = load_profile(arguments.network, seed=arguments.seed)
    conditions = Conditions(traffic, profile, arguments.scale, arguments.declare_links)
    round_count = 1 + arguments.repeats * (1 + 2 * len(arguments.cases))
    options = (arguments.layout, arguments.directory, round_count, arguments.timeout, conditions)
    results = defaultdict(list)
    with run_benchmark_cluster(settings, *options) as benchmark:
        runner = CaseRunner(benchmark, arguments)
        try:
            for seed in range(arguments.repeats):
                runner.select_arrivals(seed)
                for case in ("healthy", *arguments.cases):
                    results[case].append(runner.run_case(case))
        except (FedvaultError, TimeoutError) as error:
            # A traceback would push the other cases' lines out of a short log.
            raise SystemExit(f"{case} failed: {error}") from error
        finally:
            for name, entries in results.items():
                if entries:
                    print(format_case(name, entries, results["healthy"]), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="+", metavar="CASE")
    parser.add_argument("--members", type=int, default=40)
    parser.add_argument("--aggregators", metavar="members|NAME,...")
    parser.add_argument("--aggregator-machines", type=int, choices=range(1, 17), metavar="COUNT")
    parser.add_argument("--network", default="equal", metavar="NAME[+NAME]")
    parser.add_argument("--seed", type=int, help="of the network's slow links and losses")
    parser.add_argument("--declare-links", action="store_true")
    parser.add_argument("--scale", type=int, default=4, help="divides sizes and rates")
    parser.add_argument("--layout", type=Path, help="default: the built-in 60 MB layout")
    parser.add_argument("--directory", type=Path, help="a new directory, deleted afterwards")
    parser.add_argument("--repeats", type=int, default=1, help="each has its own arrivals")
    parser.add_argument("--spread-seconds", type=float, default=30.0, help="0 for a burst")
    parser.add_argument("--idle-seconds", type=float, default=600.0)
    parser.add_argument("--timeout", type=float, default=180.0)
    arguments = parser.parse_args()
    matches = {pattern: [case for case in CASES if fnmatch(case, pattern)] for pattern in arguments.cases}
    if unknown := [pattern for pattern, cases in matches.items() if not cases]:
        parser.error(f"no case matches {unknown[0]!r}, expected one of {', '.join(CASES)}")
    arguments.cases = list(dict.fromkeys(case for cases in matches.values() for case in cases))
    run_cases(arguments)


if __name__ == "__main__":
    main()
