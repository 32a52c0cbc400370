"""The rounds and traffic of `fedvault bench`, on a consortium from consortium.py.

    member DIR INDEX SPREAD...       on every member's host at once: a round for each SPREAD, in seconds
    auditor DIR RESULTS SPREAD...    at the same time and with equal options, on the host --barrier-host
    report RESULTS                   anywhere, afterwards

SPREAD 0 is a burst. A run's first round opens the connections, and is reported as `cold`. Round 1 has plain
traffic. The auditor reads old updates during a round, checks the model after it, and appends its figures to
RESULTS. Its DIR may be the seed directory. Give it a host of its own, so that it uses no member's link.
"""

import json
import os
import re
import time
from collections import defaultdict
from contextlib import ExitStack
from dataclasses import asdict
from datetime import datetime
from functools import partial
from pathlib import Path
from statistics import median

import click
from blake3 import blake3

from benchmarks.distributed.barrier import BarrierServer, connect_barrier
from fedvault import Client
from fedvault.errors import IntegrityError
from fedvault.local_cluster.bench import figures
from fedvault.local_cluster.bench.auditor import SimulatedAuditor
from fedvault.local_cluster.bench.checks import fetch_checked_model
from fedvault.local_cluster.bench.member import MemberTimes, SimulatedMember
from fedvault.local_cluster.bench.observers import LedgerObserver, poll_in_background
from fedvault.local_cluster.bench.traffic import TRAFFIC_PRESETS
from fedvault.local_cluster.bench.workers import WorkerGroup
from fedvault.local_cluster.directory import ClusterDirectory

PATH = click.Path(path_type=Path)
# Longer than the delay from the auditor to any member.
START_DELAY_SECONDS = 0.5


@click.group(help=__doc__)
def main():
    pass


def add_round_parameters(command):
    for add_parameter in (
        click.argument("spreads", nargs=-1, type=click.FloatRange(min=0), required=True),
        click.option("--traffic", "preset", type=click.Choice(list(TRAFFIC_PRESETS)), default="realistic"),
        click.option("--barrier-host", default="127.0.0.1", show_default=True),
        click.option("--barrier-port", default=7398, show_default=True),
        click.option("--timeout", default=200.0, show_default=True, help="Seconds for each step or round."),
    ):
        command = add_parameter(command)
    return command


def select_preset(preset, round_number):
    """Round 1 has no history to audit."""
    return preset if round_number > 1 else "plain"


@main.command("member")
@click.argument("directory", type=PATH)
@click.argument("index", type=int)
@add_round_parameters
def run_member(directory, index, spreads, preset, barrier_host, barrier_port, timeout):
    cluster = ClusterDirectory(directory)
    with Client(cluster.auditor_home) as client:
        members = client.home.genesis.config.members
        # A member without servers can start before model 0 is certified.
        first_round = max(1, client.get_round(timeout=timeout).round_number)
    member = SimulatedMember(cluster.get_member_home(members[index].name), index, timeout)
    barrier = connect_barrier((barrier_host, barrier_port), index, timeout)
    for round_number, spread in enumerate(spreads, first_round):
        traffic = TRAFFIC_PRESETS[select_preset(preset, round_number)]
        schedule = traffic.draw_schedules(len(members), spread, round_number)[index]
        member.prepare_update(traffic.draw_norm_factors(len(members))[index])
        os.sync()
        start = barrier.exchange_value([round_number, spread, preset])
        # The reply follows the slowest member's model, so hashing and generation delay no member.
        barrier.exchange_value(asdict(member.run_round(start, schedule)))
        # The reply follows the check, which needs this host's servers.
        barrier.exchange_value(member.hash_model())


def convert_times(values, clock_offset):
    """Return a member's times on the auditor's clock."""
    stages = [(at - clock_offset, stage) for at, stage in values["stages"]]
    instants = {key: at - clock_offset for key, at in values.items() if key.endswith("_at")}
    return MemberTimes(**values | instants | {"stages": stages})


class RoundRecorder:
    """The auditor's side of the rounds: their start, the audit reads, the checks and the figures."""

    def __init__(self, stack, home, barrier_address, timeout):
        self._client, self._timeout = stack.enter_context(Client(home)), timeout
        config = self._client.home.genesis.config
        self._names = [member.name for member in config.members]
        self._readers = WorkerGroup(stack)
        self._readers.start_worker(partial(SimulatedAuditor, home, 0, timeout))
        self._model = self._client.get_model(timeout=timeout)
        validators = [member.name for member in config.members if member.validator]
        self._ledger = LedgerObserver(self._client, sorted(validators, key=config.aggregators.__contains__))
        self._readers.receive_results()
        self._barrier = BarrierServer(barrier_address, len(self._names), timeout)

    def _time_round(self, traffic):
        """Return the members' times, and the seconds of each audit read or None if it did not start."""
        self._ledger.skip_committed(self._timeout)
        with poll_in_background(self._ledger.poll_records):
            start = time.time() + START_DELAY_SECONDS
            self._barrier.send_time(start)
            if traffic.audit_reads_per_second:
                self._readers.call_all("start_reads", start, traffic, self._model.round_number)
            times = list(map(convert_times, self._barrier.receive_values(), self._barrier.clock_offsets))
        self._barrier.send_time(time.time())
        return times, self._readers.call_all("stop_reads")[0] if traffic.audit_reads_per_second else []

    def record_round(self, spread, preset):
        round_number = self._model.next_round
        expected = [round_number, spread, preset]
        for name, parameters in zip(self._names, self._barrier.receive_values(), strict=True):
            if parameters != expected:
                raise click.UsageError(f"{name} has round, SPREAD, traffic {parameters}, expected {expected}")
        preset = select_preset(preset, round_number)
        times, audit_seconds = self._time_round(TRAFFIC_PRESETS[preset])
        self._model = fetch_checked_model(self._client, self._model, TRAFFIC_PRESETS[preset], self._timeout)
        if set(self._barrier.receive_values()) != {blake3(self._model.payload).hexdigest()}:
            raise IntegrityError(f"a member holds other bytes than the model of round {round_number}")
        self._barrier.send_time(time.time())
        summary = figures.summarize_times(round_number, times, {})
        return {
            "round": round_number,
            "traffic": preset,
            "spread_seconds": spread,
            "round_seconds": summary.round_seconds,
            "close_to_model_seconds": summary.close_to_model_seconds,
            "saved_seconds": summary.saved_seconds,
            "last_saved_at": max(item.saved_at for item in times),
            **figures.describe_round(self._names, times, self._model, audit_seconds, self._ledger.commits),
            "max_clock_offset_seconds": round(max(map(abs, self._barrier.clock_offsets)), 4),
        }


@main.command("auditor")
@click.argument("directory", type=PATH)
@click.argument("results_file", type=click.File("a"), metavar="RESULTS")
@add_round_parameters
def run_auditor(directory, results_file, spreads, preset, barrier_host, barrier_port, timeout):
    results = []
    with ExitStack() as stack:
        home = ClusterDirectory(directory).auditor_home
        recorder = RoundRecorder(stack, home, (barrier_host, barrier_port), timeout)
        for spread in spreads:
            results.append(recorder.record_round(spread, preset) | {"cold": not results})
            print(json.dumps(results[-1]), file=results_file, flush=True)
            click.echo(describe_round(results[-1]))
    print_summary(results)


def describe_seconds(values):
    return f"p50 {median(values):.2f} max {max(values):.2f}" if values else "none"


def describe_case(result):
    return f"{'cold ' if result['cold'] else ''}{result['traffic']} spread={result['spread_seconds']:g}"


def describe_round(result):
    reads = result["audit_read_seconds"]
    return (
        f"round {result['round']} {describe_case(result)}: "
        f"close-to-model {result['close_to_model_seconds']:.2f}, round {result['round_seconds']:.2f}, "
        f"saved {describe_seconds(result['saved_seconds'])}; "
        f"{result['clipped_count']} clipped, {result['revoked_count']} revoked; "
        f"{len(reads)}/{result['audit_request_count']} reads {describe_seconds(reads)}; model checked"
    )


def print_summary(results):
    cases = defaultdict(list)
    for result in results:
        cases[describe_case(result)].append(result)
    for case, items in cases.items():
        click.echo(
            f"{case} x{len(items)}: "
            f"close-to-model {describe_seconds([item['close_to_model_seconds'] for item in items])}, "
            f"round {describe_seconds([item['round_seconds'] for item in items])}, "
            f"saved {describe_seconds([value for item in items for value in item['saved_seconds']])}"
        )


def print_details(result):
    for key in ("submission_phases", "close_events"):
        click.echo(f"    {key}: " + ", ".join(f"{name} {value:.2f}" for name, value in result[key].items()))
    for key in ("saved_seconds", "close_to_model_seconds"):
        values = " ".join(f"{member[key]:.2f}" for member in result["members"].values())
        click.echo(f"    {key} by member: {values}")


def read_log_events(directory):
    for path in directory.rglob("member-*.log"):
        for entry in (json.loads(line) for line in path.read_text().splitlines() if line.startswith("{")):
            role = entry["process"].split("-")[2]
            yield datetime.fromisoformat(entry["time"]).timestamp(), f"{role} {entry['message']}"


def print_timeline(result, log_events):
    """Print the first, median and last time of each event, in ms since the last `saved`."""
    offsets = defaultdict(list)
    for at, name in log_events:
        if -0.5 <= (seconds := at - result["last_saved_at"]) <= result["close_to_model_seconds"]:
            offsets[re.sub(r"\d+", "N", name)[:50]].append(round(1000 * seconds))
    for name, values in sorted(offsets.items(), key=lambda item: max(item[1])):
        click.echo(f"    {name} x{len(values)}: {min(values)} {median(values):.0f} {max(values)}")


@main.command("report")
@click.argument("results_file", type=click.File(), metavar="RESULTS")
@click.option("--first-round", default=1, show_default=True)
@click.option("--details", is_flag=True, help="Add each round's phases and each member's times.")
@click.option(
    "--log-directory",
    type=PATH,
    help="Add a timeline of the servers' *.log files, on their own clocks. Use FEDVAULT_LOG_LEVEL=debug.",
)
def print_report(results_file, first_round, details, log_directory):
    results = [result for result in map(json.loads, results_file) if result["round"] >= first_round]
    log_events = list(read_log_events(log_directory)) if log_directory else []
    for result in results:
        click.echo(describe_round(result))
        if details:
            print_details(result)
        print_timeline(result, log_events)
    print_summary(results)


if __name__ == "__main__":
    main()
