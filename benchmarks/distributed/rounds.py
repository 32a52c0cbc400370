"""Timed rounds on a consortium from consortium.py. The hosts' clocks must agree.

    run DIR INDEX RESULTS SPREAD...    on every host at once; one round for each SPREAD, in seconds
    check DIR RESULTS                  afterwards, on one host: each model against a float64 computation
    report DIRECTORY                   anywhere, with every host's *.jsonl and *.log under DIRECTORY

The members need no coordinator: each starts a round a fixed pause after it saw the last one certified.
The first round of a run opens the connections, and is reported as `cold`.
`run --traffic realistic` is the traffic of `fedvault bench` without its auditors.
"""

import json
import re
import time
from collections import defaultdict
from dataclasses import asdict
from datetime import datetime
from pathlib import Path
from statistics import median

import click
from blake3 import blake3

from fedvault import Client
from fedvault.local_cluster.bench.checks import fetch_checked_model
from fedvault.local_cluster.bench.figures import summarize_times
from fedvault.local_cluster.bench.member import MemberTimes, SimulatedMember
from fedvault.local_cluster.bench.traffic import TRAFFIC_PRESETS
from fedvault.local_cluster.directory import ClusterDirectory

PATH = click.Path(path_type=Path)
TIMEOUT = 200
MODEL_STAGE = "reading the model"


@click.group(help=__doc__)
def main():
    pass


def read_results(paths):
    return [json.loads(line) for path in paths for line in path.read_text().splitlines()]


@main.command("run")
@click.argument("directory", type=PATH)
@click.argument("index", type=int)
@click.argument("results", type=click.File("a"))
@click.argument("spreads", nargs=-1, type=float, required=True)
@click.option("--pause-seconds", default=6.0, show_default=True)
@click.option("--label", default="default", show_default=True)
@click.option("--traffic", "preset", type=click.Choice(list(TRAFFIC_PRESETS)), default="plain")
def run_rounds(directory, index, results, spreads, pause_seconds, label, preset):
    cluster = ClusterDirectory(directory)
    with Client(cluster.auditor_home) as auditor:
        members, first_round = auditor.home.genesis.config.members, auditor.get_round().round_number
    member = SimulatedMember(cluster.get_member_home(members[index].name), index, TIMEOUT)
    traffic = TRAFFIC_PRESETS[preset]
    norm_factor = traffic.draw_norm_factors(len(members))[index]
    member.prepare_update(norm_factor)
    start = time.time()
    for round_number, spread in enumerate(spreads, first_round):
        times = member.run_round(start, traffic.draw_schedules(len(members), spread, round_number)[index])
        start = pause_seconds + get_stage_time(times, MODEL_STAGE)
        result = {
            "label": "cold" if round_number == first_round else label,
            "round": round_number,
            "spread": spread,
            "member": index,
            "times": asdict(times),
            "traffic": preset,
            "model_hash": member.hash_model(),
        }
        member.prepare_update(norm_factor)
        print(json.dumps(result), file=results, flush=True)


def check_round(auditor, result):
    parent = auditor.get_model(result["round"] - 1)
    model = fetch_checked_model(auditor, parent, TRAFFIC_PRESETS[result["traffic"]], TIMEOUT)
    assert blake3(model.payload).hexdigest() == result["model_hash"], "the member held another model"


@main.command("check")
@click.argument("directory", type=PATH)
@click.argument("results", type=PATH)
@click.option("--first-round", default=1, show_default=True)
def check_models(directory, results, first_round):
    with Client(ClusterDirectory(directory).auditor_home) as auditor:
        for result in read_results([results]):
            if result["round"] >= first_round:
                check_round(auditor, result)
                click.echo(f"round {result['round']} matches")


def get_stage_time(times, prefix):
    """An update that was already certified skips the stages of its submission."""
    return next((at for at, stage in times.stages if stage.startswith(prefix)), times.saved_at)


def describe_stages(times):
    """Return the median durations of a submission's three stages, and the last member's read of the model."""
    rows = [
        (
            item.submitted_at,
            get_stage_time(item, "sending shards"),
            get_stage_time(item, "waiting for the ledger"),
            item.saved_at,
        )
        for item in times
    ]
    prepare, upload, commit = (median(row[i + 1] - row[i] for row in rows) for i in range(3))
    read = max(item.model_at for item in times) - min(get_stage_time(item, MODEL_STAGE) for item in times)
    return f"prepare {prepare:.2f} upload {upload:.2f} commit {commit:.2f}; model read {read:.2f} s"


def read_log_events(directory):
    for path in directory.rglob("*.log"):
        for entry in (json.loads(line) for line in path.read_text().splitlines() if line.startswith("{")):
            role = entry["process"].split("-")[2]
            yield datetime.fromisoformat(entry["time"]).timestamp(), f"{role} {entry['message']}"


def print_timeline(times, log_events):
    """Print the first, median and last time of each event, in ms since the last `saved`."""
    origin, end = max(item.saved_at for item in times), max(item.model_at for item in times)
    events = [*log_events, *((at, f"member {stage}") for item in times for at, stage in item.stages)]
    events += [(item.model_at, "member holds the model") for item in times]
    offsets = defaultdict(list)
    for at, name in events:
        if origin - 0.5 <= at <= end:
            offsets[re.sub(r"\d+", "N", name)[:50]].append(round(1000 * (at - origin)))
    for name, values in sorted(offsets.items(), key=lambda item: max(item[1])):
        click.echo(f"    {name} x{len(values)}: {min(values)} {median(values):.0f} {max(values)}")


@main.command("report")
@click.argument("directory", type=PATH)
@click.option("--first-round", default=1, show_default=True)
@click.option("--timeline", is_flag=True, help="Start the aggregators with FEDVAULT_LOG_LEVEL=debug.")
def print_report(directory, first_round, timeline):
    rounds = defaultdict(list)
    for result in read_results(directory.rglob("*.jsonl")):
        if result["round"] >= first_round:
            rounds[result["round"]].append(result)
    log_events = list(read_log_events(directory)) if timeline else []
    for round_number, results in sorted(rounds.items()):
        assert len({result["model_hash"] for result in results}) == 1, "the members held different models"
        times = [MemberTimes(**result["times"]) for result in results]
        figures = summarize_times(round_number, times, {})
        saved = figures.saved_seconds
        click.echo(
            f"round {round_number} {results[0]['label']} spread={results[0]['spread']:g} n={len(times)}: "
            f"round {figures.round_seconds:.2f} s, close-to-model {figures.close_to_model_seconds:.2f} s, "
            f"saved min {saved[0]:.2f} p50 {median(saved):.2f} max {saved[-1]:.2f} s; "
            + describe_stages(times)
        )
        if timeline:
            print_timeline(times, log_events)


if __name__ == "__main__":
    main()
