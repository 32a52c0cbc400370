"""A benchmark from start to end: a temporary cluster, a warm-up round and the timed rounds."""

import os
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import asdict
from pathlib import Path
from statistics import median
from typing import Any

from fedvault.adapters.synthetic import load_layout
from fedvault.cli.bench.runner import Benchmark, RoundFigures, start_benchmark
from fedvault.cli.output import format_bytes, format_table, print_progress
from fedvault.cli.resources import check_resources
from fedvault.cluster import control
from fedvault.cluster.creation import count_ports, create_cluster, create_default_settings
from fedvault.cluster.directory import ClusterDirectory
from fedvault.cluster.ports import reserve_ports
from fedvault.cluster.temporary import create_guarded_directory
from fedvault.founding.settings import Settings

SETTLE_SECONDS = 3.0
ROLES = ("member", "storage", "validator", "aggregator")


@contextmanager
def run_benchmark_cluster(
    settings: Settings, layout: Path | None, directory: Path | None, round_count: int, timeout: float
) -> Iterator[Benchmark]:
    """Yield a benchmark on a new cluster with room for `round_count` rounds, after one warm-up round."""
    with create_guarded_directory(directory) as path:
        with reserve_ports(count_ports(settings)) as base_port:
            genesis = create_cluster(path, settings, *load_layout(layout), base_port)
            check_resources(genesis, path, round_count + 1, len(settings.members))
            control.start_processes(ClusterDirectory(path), timeout=timeout)
        with start_benchmark(ClusterDirectory(path), timeout) as benchmark:
            print_progress(f"warm-up: {describe_round(benchmark.run_round(0.0))}")
            # Long-lived clients open their remaining connections after their first round.
            time.sleep(SETTLE_SECONDS)
            yield benchmark


def describe_round(figures: RoundFigures) -> str:
    return (
        f"round {figures.round_seconds:.3f} s, close-to-model {figures.close_to_model_seconds:.3f} s, "
        f"{sum(figures.cpu_seconds.values()):.1f} CPU s"
    )


def run_scenario(
    member_count: int,
    layout: Path | None,
    directory: Path | None,
    spreads: dict[str, float],
    round_count: int,
    timeout: float,
) -> dict[str, Any]:
    """Alternate between the patterns in `spreads`, `round_count` times each. Return the JSON report."""
    rounds = []
    settings = create_default_settings(member_count)
    with run_benchmark_cluster(settings, layout, directory, round_count * len(spreads), timeout) as benchmark:
        for arrivals, spread_seconds in [*spreads.items()] * round_count:
            figures = benchmark.run_round(spread_seconds)
            print_progress(f"{arrivals}: {describe_round(figures)}")
            rounds.append({"arrivals": arrivals, **asdict(figures)})
        return {
            "members": member_count,
            "update_bytes": benchmark.genesis.update_length,
            "cores": len(os.sched_getaffinity(0)),
            "rounds": rounds,
            "peak_memory_bytes": benchmark.read_peak_memory(),
        }


def _format_values(values: Sequence[float]) -> str:
    return f"median {median(values):.3f} s (" + ", ".join(f"{value:.3f}" for value in values) + ")"


def format_report(report: dict[str, Any]) -> Iterator[str]:
    yield (
        f"{report['members']} members x {format_bytes(report['update_bytes'])} on {report['cores']} cores; "
        "every model matched a float64 computation"
    )
    cpu_rows = []
    for arrivals in dict.fromkeys(item["arrivals"] for item in report["rounds"]):
        rounds = [item for item in report["rounds"] if item["arrivals"] == arrivals]
        saved = [seconds for item in rounds for seconds in item["saved_seconds"]]
        if arrivals == "burst":
            yield f"burst round time: {_format_values([item['round_seconds'] for item in rounds])}"
        close_to_model = [item["close_to_model_seconds"] for item in rounds]
        yield f"{arrivals} close-to-model: {_format_values(close_to_model)}"
        yield f"{arrivals} time to saved: p50 {median(saved):.3f} s, max {max(saved):.3f} s, n={len(saved)}"
        cpu_seconds = (f"{median(item['cpu_seconds'][role] for item in rounds):.2f}" for role in ROLES)
        cpu_rows.append([f"CPU s per {arrivals} round", *cpu_seconds])
    memory_row = ["largest process", *(format_bytes(report["peak_memory_bytes"][role]) for role in ROLES)]
    yield from format_table(["", *ROLES], [*cpu_rows, memory_row])
