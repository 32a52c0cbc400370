"""The rounds and traffic of `fedvault bench` on separate machines. Run it on every host at once.

It founds a consortium, starts its servers, runs ROUNDS, checks every model, stops, and deletes the data.
Host 0 also runs the auditor and prints the figures. It sends private keys unencrypted: use a private network.

Each of ROUNDS is SPREAD[xCOUNT][@IDLE]: COUNT rounds whose arrivals are spread over SPREAD seconds, each
after IDLE seconds. SPREAD 0 is a burst. Round 1 opens the connections, has plain traffic, and is `cold`.
With PYTHONPATH set to the `src` directory of release 0.2 or later, it measures that release.
"""

import json
import re
import shutil
import time
from contextlib import ExitStack
from dataclasses import asdict
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import click
from blake3 import blake3

import fedvault
from benchmarks.distributed import report
from benchmarks.distributed.barrier import add_host_options, join_barrier
from benchmarks.distributed.consortium import assign_members, found_consortium, install_package, start_worker
from benchmarks.distributed.host import Host, select_traffic
from fedvault.errors import IntegrityError
from fedvault.local_cluster import control
from fedvault.local_cluster.bench import figures
from fedvault.local_cluster.bench.auditor import SimulatedAuditor
from fedvault.local_cluster.bench.checks import fetch_checked_model
from fedvault.local_cluster.bench.member import MemberTimes
from fedvault.local_cluster.bench.observers import LedgerObserver, poll_in_background
from fedvault.local_cluster.bench.traffic import TRAFFIC_PRESETS
from fedvault.local_cluster.bench.workers import WorkerGroup
from fedvault.local_cluster.directory import ClusterDirectory
from fedvault.runtime.host_resources import raise_descriptor_limit

PATH = click.Path(path_type=Path)


def convert_times(values, clock_offset):
    """Return a member's times on host 0's clock."""
    stages = [(at - clock_offset, stage) for at, stage in values["stages"]]
    instants = {key: at - clock_offset for key, at in values.items() if key.endswith("_at")}
    return MemberTimes(**values | instants | {"stages": stages})


class RoundRecorder:
    """The auditor's side of the rounds: their start, the audit reads, the checks and the figures."""

    def __init__(self, stack, barrier, options, home):
        self._barrier, self._options = barrier, options
        self._client = stack.enter_context(fedvault.Client(home))
        config = self.config = self._client.home.genesis.config
        self._readers = WorkerGroup(stack)
        self._readers.start_worker(partial(SimulatedAuditor, home, 0, options.timeout))
        self.model = self._client.get_model(timeout=options.timeout)
        # The observer sees a record soonest at a near validator whose link has little traffic.
        validators = sorted(
            (member for member in config.members if member.validator),
            key=lambda member: (member.region != options.region, member.name in config.aggregators),
        )
        self._ledger = LedgerObserver(self._client, [member.name for member in validators])
        self._readers.receive_results()

    def _time_round(self, traffic):
        """Return the members' times, and the seconds of each audit read or None if it did not start."""
        barrier = self._barrier
        self._ledger.skip_committed(self._options.timeout)
        barrier.release_hosts()
        with poll_in_background(self._ledger.poll_records):
            start = barrier.start_hosts()
            if traffic.audit_reads_per_second:
                self._readers.call_all("start_reads", start, traffic, self.model.round_number)
            times = {
                index: convert_times(values, offset)
                for members, offset in zip(barrier.release_hosts(), barrier.clock_offsets, strict=True)
                for index, values in members
            }
        audit_seconds = self._readers.call_all("stop_reads")[0] if traffic.audit_reads_per_second else []
        return [times[index] for index in sorted(times)], audit_seconds

    def record_round(self, spread_seconds, idle_seconds):
        time.sleep(idle_seconds)
        round_number = self.model.next_round
        traffic = select_traffic(self._options, round_number, self.config)
        times, audit_seconds = self._time_round(traffic)
        hosts = self._barrier.receive_values()
        self.model = fetch_checked_model(self._client, self.model, traffic, self._options.timeout)
        hashes = [value for host in hosts for value in host.pop("model_hashes")]
        if hashes != [blake3(self.model.payload).hexdigest()] * len(self.config.trainers):
            raise IntegrityError(f"a member holds other bytes than the model of round {round_number}")
        for host, offset in zip(hosts, self._barrier.clock_offsets, strict=True):
            host["jobs"] = {name: at - offset for name, at in host["jobs"].items()}
            for interval in host["activity"]:
                interval["at"] -= offset
        summary, commits = figures.summarize_times(round_number, times, {}), self._ledger.commits
        return {
            "round": round_number,
            "spread_seconds": spread_seconds,
            "idle_seconds": idle_seconds,
            "faults": [fault[1:] for fault in self._options.faults if fault[0] == round_number],
            "round_seconds": summary.round_seconds,
            "close_to_model_seconds": summary.close_to_model_seconds,
            "last_submit_to_model_seconds": round(
                max(item.model_at for item in times) - max(item.submitted_at for item in times), 4
            ),
            "saved_seconds": summary.saved_seconds,
            "timeline": report.compute_timeline(times, commits, hosts),
            **figures.describe_round(list(self.config.trainers), times, self.model, audit_seconds, commits),
            "member_times": list(map(asdict, times)),
            "hosts": hosts,
        }


def coordinate_rounds(barrier, options):
    results, started_at = [], time.monotonic()
    with ExitStack() as stack:
        (directory := options.directory / "cluster" / "coordinator").mkdir()
        member_hosts = assign_members(barrier.descriptions, options.trainers)
        barrier.send_values(found_consortium(options, barrier.descriptions, member_hosts, directory))
        founded_at = time.monotonic()
        if options.history[0]:
            barrier.release_hosts()
            votes = barrier.receive_values()
            barrier.send_values([list(filter(None, votes))] * len(votes))
        barrier.release_hosts()
        recorder = RoundRecorder(stack, barrier, options, ClusterDirectory(directory).auditor_home)
        barrier.release_hosts()
        config = recorder.config
        click.echo(
            f"{Path(fedvault.__file__).parent}: {len(config.trainers)} trainers, "
            f"{len(config.validators)} validators, {len(config.aggregators)} aggregators, "
            f"{len(recorder.model.payload) / 1e6:.1f} MB; founded in "
            f"{founded_at - started_at:.0f} s, started in {time.monotonic() - founded_at:.0f} s"
        )
        for spread_seconds, idle_seconds in options.rounds:
            results.append(recorder.record_round(spread_seconds, idle_seconds))
            if options.output_directory:
                with open(options.output_directory / "rounds.jsonl", "a") as results_file:
                    print(json.dumps(results[-1]), file=results_file)
            click.echo("\n".join(report.format_round(results[-1])))
    click.echo("\n".join(report.format_summary(results, options.per_member)))


def parse_rounds(context, parameter, values):
    """Return the spread and the idle seconds of each round."""
    rounds = []
    for value in values:
        if not (match := re.fullmatch(r"(\d+\.?\d*)(?:x(\d+))?(?:@(\d+))?", value)):
            raise click.BadParameter(f"expected SPREAD[xCOUNT][@IDLE], got {value!r}")
        rounds += [(float(match[1]), int(match[3] or 0))] * int(match[2] or 1)
    return rounds


@click.command(help=__doc__)
@click.argument("rounds", nargs=-1, required=True, callback=parse_rounds)
@add_host_options
@click.option("--region", help="This host's. Default: six regions in turn.")
@click.option("--link-mbit", type=click.IntRange(1), help="The rate that this host's members declare.")
@click.option("--directory", type=PATH, required=True, help="The parent of this host's data.")
@click.option("--output-directory", type=PATH, help="Gets the servers' logs, and on host 0 rounds.jsonl.")
@click.option(
    "--trainers",
    type=click.IntRange(4, 1000),
    help="The total. Trainer hosts, or else member hosts, get the others.",
)
@click.option(
    "--privacy",
    type=click.Choice(["masked", "plaintext"]),
    help="Set aggregation.privacy. Each inspector host runs one inspector; without any, host 0 does.",
)
@click.option("--all-aggregate", is_flag=True, help='Set aggregation.aggregators to "members".')
@click.option("--layout", type=PATH, help="Default: the built-in 60 MB layout.")
@click.option("--scale", type=click.IntRange(1), default=1, help="Divide the layout's size.")
@click.option("--config", type=PATH, help="Founding settings, which may omit any member and any key.")
@click.option("--traffic", type=click.Choice(list(TRAFFIC_PRESETS)), default="realistic")
@click.option(
    "--fault",
    "faults",
    type=(int, click.Choice(["KILL", "STOP"]), float, str),
    multiple=True,
    metavar="ROUND KILL|STOP SECONDS PATTERN",
    help="Signal the servers that match, such as 'member-01-*' or 'leader', SECONDS after the round's last "
    "submission starts. They resume or restart after the round.",
)
@click.option("--gateways", is_flag=True, help="A trainer host connects only to two members of its region.")
@click.option(
    "--reset",
    "resets",
    type=(int, float),
    multiple=True,
    metavar="ROUND SECONDS",
    help="Reset every connection of the trainers at this interval. It needs `ss` and CAP_NET_ADMIN.",
)
@click.option(
    "--history",
    type=(int, int),
    default=(0, 0),
    metavar="COUNT DENSE",
    help="First write COUNT past masked rounds, of which DENSE use disk space. See stored_history.py.",
)
@click.option("--per-member", is_flag=True, help="Also print each member's median times.")
@click.option("--keep", is_flag=True, help="Leave the servers running, with their data in DIRECTORY/cluster.")
def main(hosts, **values):
    options = SimpleNamespace(hosts=hosts.split(","), **values)
    raise_descriptor_limit()
    cluster = ClusterDirectory(options.directory / "cluster")
    cluster.directory.mkdir(parents=True)
    if options.output_directory:
        options.output_directory.mkdir(parents=True, exist_ok=True)
        (cluster.directory / "logs").symlink_to(options.output_directory.absolute())
    description = {key: values[key] for key in ("role", "region", "link_mbit")}
    with ExitStack() as cleanup:
        cleanup.callback(shutil.rmtree, cluster.directory)
        with join_barrier(options, description, coordinate_rounds) as channel, ExitStack() as stack:
            package = channel.receive_value()
            install_package(package, options, cluster)
            cleanup.callback(control.stop_processes, cluster, grace_seconds=0)
            host = Host(stack, options, cluster, package["members"])
            if options.history[0]:
                channel.exchange_value(None)
                host.write_history(channel)
            host.worker_pids = start_worker(stack, package, cluster, options.index)
            channel.exchange_value(None)
            host.start_members()
            channel.exchange_value(None)
            for round_number, (spread_seconds, _) in enumerate(options.rounds, options.history[0] + 1):
                host.run_round(channel, round_number, spread_seconds)
        if options.keep:
            cleanup.pop_all()


if __name__ == "__main__":
    main()
