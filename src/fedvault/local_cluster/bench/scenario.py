"""A benchmark from start to end: a temporary cluster, a warm-up round and the timed rounds."""

import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

import msgspec

from fedvault.aggregation.rules import CLIPPING_RULES
from fedvault.errors import InvalidInputError
from fedvault.formats.config import Config
from fedvault.formats.masking import count_delta_bytes
from fedvault.founding.settings import ConsortiumSettings
from fedvault.local_cluster import control
from fedvault.local_cluster.bench.figures import RoundFigures
from fedvault.local_cluster.bench.floors import compute_floors, find_worst_link_ratios
from fedvault.local_cluster.bench.runner import Benchmark, count_auditors
from fedvault.local_cluster.bench.topology import (
    declare_link_rates,
    draw_consortium_topology,
    get_process_host,
    scale_link_rates,
)
from fedvault.local_cluster.bench.traffic import PLAIN_TRAFFIC, Traffic
from fedvault.local_cluster.creation import count_ports, create_cluster, list_inspector_names
from fedvault.local_cluster.directory import ClusterDirectory
from fedvault.local_cluster.emulation.network import Network, get_host_address, start_network
from fedvault.local_cluster.emulation.profile import Profile, Topology
from fedvault.local_cluster.ports import get_loopback_address, reserve_ports
from fedvault.local_cluster.resources import check_resources
from fedvault.local_cluster.synthetic import load_layout
from fedvault.local_cluster.temporary import create_guarded_directory
from fedvault.runtime.host_resources import count_usable_cores

SETTLE_SECONDS = 3.0


@dataclass(frozen=True)
class Conditions:
    """The load and network of a benchmark: loopback without a `profile`. `scale` divides sizes and rates.

    With `declares_links`, the genesis states the rates of the profile's links.
    """

    traffic: Traffic = PLAIN_TRAFFIC
    profile: Profile | None = None
    scale: int = 1
    declares_links: bool = False


PLAIN_CONDITIONS = Conditions()


def _check_config(config: Config, traffic: Traffic) -> None:
    if config.rule not in CLIPPING_RULES:
        raise InvalidInputError(
            f"aggregation.rule is {config.rule!r}; the benchmark checks only {CLIPPING_RULES}"
        )
    if traffic.revocation_count > (limit := len(config.trainers) - config.rounds.min_updates):
        raise InvalidInputError(
            f"--revocations is {traffic.revocation_count}, expected at most {limit}: "
            f"a model needs rounds.min_updates={config.rounds.min_updates} inputs"
        )
    large_count = round(traffic.clipped_fraction * len(config.trainers))
    if config.is_masked and large_count > limit:
        raise InvalidInputError(
            f"--clipped-fraction gives {large_count} large updates, expected at most {limit}: "
            "the first masked round excludes them"
        )


@contextmanager
def _connect_members(cluster: ClusterDirectory, topology: Topology) -> Iterator[Network]:
    """Yield a test network, on which every later start of one of the cluster's servers takes place."""
    with start_network(topology) as network:
        for process in cluster.read_processes():
            path = cluster.get_namespace_link(process.name)
            path.parent.mkdir(exist_ok=True)
            path.symlink_to(network.get_namespace_path(get_process_host(topology, process)))
        yield network


@contextmanager
def run_benchmark_cluster(
    settings: ConsortiumSettings,
    layout: Path | None,
    directory: Path | None,
    round_count: int,
    timeout: float,
    conditions: Conditions = PLAIN_CONDITIONS,
    on_warm_up: Callable[[RoundFigures], None] = lambda figures: None,
) -> Iterator[Benchmark]:
    """Yield a benchmark on a new cluster with room for `round_count` rounds, after one warm-up round.

    Each member has a host of its own. With a profile, the calling thread leaves the machine's network.
    """
    profile, scale = conditions.profile, conditions.scale
    if profile and conditions.declares_links:
        settings = declare_link_rates(settings, profile)
    if profile and scale > 1:
        settings = scale_link_rates(settings, scale)
    topology = draw_consortium_topology(settings, profile or Profile(), scale)
    get_address = get_host_address if profile else get_loopback_address
    addresses = {host: get_address(index) for index, host in enumerate(topology.links)}
    hosts = [addresses[entry.name] for entry in settings.members]
    aggregator_hosts = {
        name: [addresses[host] for host in machines] for name, machines in topology.aggregator_hosts.items()
    }
    inspector_hosts = {name: addresses[name] for name in list_inspector_names(settings)}
    with create_guarded_directory(directory) as path, ExitStack() as stack:
        cluster, network = ClusterDirectory(path), None
        base_port = stack.enter_context(reserve_ports(count_ports(settings)))
        genesis = create_cluster(
            path, settings, *load_layout(layout, scale), base_port, hosts, aggregator_hosts, inspector_hosts
        )
        _check_config(genesis.config, conditions.traffic)
        worker_count = len(genesis.config.trainers) + 2 * count_auditors(conditions.traffic)
        check_resources(genesis, path, round_count + 1, worker_count)
        if profile:
            network = stack.enter_context(_connect_members(cluster, topology))
        control.start_processes(cluster, timeout=timeout)
        benchmark = Benchmark(stack, cluster, network, conditions.traffic, timeout)
        on_warm_up(benchmark.run_round(0.0))
        # Long-lived clients open their remaining connections after their first round.
        time.sleep(SETTLE_SECONDS)
        yield benchmark


def _describe_network(benchmark: Benchmark) -> dict[str, Any] | None:
    if benchmark.network is None:
        return None
    topology, genesis = benchmark.network.topology, benchmark.genesis
    update_bytes, model_bytes = genesis.update_length, len(benchmark.model.payload)
    if genesis.config.is_masked:
        update_bytes = genesis.masked_shape.length
        model_bytes = count_delta_bytes(genesis.spec.element_count, genesis.config.rounds.delta_bits)
    return {
        "profile": msgspec.to_builtins(msgspec.structs.asdict(topology.profile)),
        "links": {host: asdict(link) for host, link in topology.links.items()},
        "floors": compute_floors(topology, genesis.config, update_bytes, model_bytes),
    }


def run_scenario(
    settings: ConsortiumSettings,
    layout: Path | None,
    directory: Path | None,
    conditions: Conditions,
    spreads: dict[str, float],
    round_count: int,
    timeout: float,
    on_round: Callable[[dict[str, Any]], None],
) -> dict[str, Any]:
    """Alternate between the patterns in `spreads`, `round_count` times each. Return the JSON report."""
    rounds = []

    def record_round(figures: RoundFigures, arrivals: str = "warm-up") -> None:
        entry = {"arrivals": arrivals, "spread_seconds": spreads.get(arrivals, 0.0), **asdict(figures)}
        entry.update(entry.pop("details"))
        rounds.append(entry)
        on_round(entry)

    with run_benchmark_cluster(
        settings, layout, directory, round_count * len(spreads), timeout, conditions, record_round
    ) as benchmark:
        for arrivals, spread_seconds in [*spreads.items()] * round_count:
            record_round(benchmark.run_round(spread_seconds, counts_usage=True), arrivals)
        if network := _describe_network(benchmark):
            for entry in rounds:
                entry["worst_link_ratios"] = find_worst_link_ratios(
                    network["floors"]["members"], entry["members"]
                )
        return {
            "members": len(settings.members),
            "trainers": len(benchmark.genesis.config.trainers),
            "validators": len(benchmark.genesis.config.validators),
            "aggregators": len(benchmark.genesis.config.aggregators),
            "inspectors": len(benchmark.genesis.config.active_inspectors),
            "privacy": benchmark.genesis.config.rounds.privacy,
            "update_bytes": benchmark.genesis.update_length,
            "model_bytes": len(benchmark.model.payload),
            "cores": count_usable_cores(),
            "scale": conditions.scale,
            "traffic": asdict(conditions.traffic),
            "network": network,
            "warm_up": rounds[0],
            "rounds": rounds[1:],
            "peak_memory_bytes": benchmark.read_peak_memory(),
        }
