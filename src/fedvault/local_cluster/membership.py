"""Keeps a local cluster's list of processes in step with the changes that governance commits."""

from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from fedvault.formats.config import Config
from fedvault.formats.thresholds import compute_quorum
from fedvault.home.directory import Home
from fedvault.ledger.config_rules import list_endpoints
from fedvault.local_cluster.control import create_connection_pool
from fedvault.local_cluster.creation import build_inspector_process, list_processes
from fedvault.local_cluster.directory import ClusterDirectory, Process
from fedvault.network.sockets import parse_address
from fedvault.remote.ledger_client import LedgerClient
from fedvault.remote.status_probes import fetch_head
from fedvault.runtime.loop import run_event_loop

# A server rewrites its cached head whenever it sees a new config, so the latest config is in a recent file.
MAX_CACHE_FILE_COUNT = 8


async def _fetch_config(cluster: ClusterDirectory, processes: Sequence[Process]) -> Config:
    """Ask the validators if a quorum is running. Otherwise return the latest config that was cached."""
    home = Home(cluster.auditor_home)
    pool = create_connection_pool(cluster)
    ledger = LedgerClient(home.genesis, pool, home.name, home.directory / "cache" / "head")
    paths = sorted(cluster.directory.glob("data/*/head"), key=lambda path: -path.stat().st_mtime)
    heads = [LedgerClient(home.genesis, pool, home.name, path).head for path in paths[:MAX_CACHE_FILE_COUNT]]
    running = [item for item in processes if item.role == "validator" and cluster.get_pid(item.name)]
    try:
        if len(running) >= compute_quorum(len(ledger.head.config.validators)):
            await fetch_head(ledger)
    finally:
        await pool.close()
    return max([ledger.head, *heads], key=lambda head: head.header.height).config


def _list_local_processes(cluster: ClusterDirectory, config: Config, hosts: set[str]) -> Iterator[Process]:
    """Yield the processes of `config` that have their key in the cluster and their address on `hosts`."""
    lost_names = {node.name for node in config.nodes.values() if node.state == "lost"}
    endpoints = {
        name: endpoint
        for member in config.members
        for name, endpoint in list_endpoints(member)
        if endpoint.public_key in config.identities
    }
    for member in config.members:
        # From version 4, the servers of one member can share a port.
        own_names = dict(list_endpoints(member)).keys() if config.version > 3 else set()
        used_addresses = {endpoints[name].address for name in endpoints.keys() - lost_names - own_names}
        home_directory = cluster.get_member_home(member.name)
        for process in list_processes(member, is_aggregator=True) if home_directory.is_dir() else ():
            is_replaced = process.name in lost_names and process.address in used_addresses
            has_key = Home(home_directory).get_key_path(process.key_name).exists()
            if has_key and _get_host(process) in hosts:
                yield replace(process, autostart=process.name in endpoints and not is_replaced)
    for inspector in config.tasks.inspectors:
        process, home_directory = build_inspector_process(config, inspector), cluster.get_home(inspector.name)
        has_key = home_directory.is_dir() and Home(home_directory).get_key_path(process.key_name).exists()
        if has_key and _get_host(process) in hosts:
            yield replace(process, autostart=inspector.state == "active")


def _get_host(process: Process) -> str:
    return parse_address(process.address)[0]


def update_processes(cluster: ClusterDirectory) -> None:
    """Register new processes and addresses, and start by default exactly those that the ledger admits."""
    previous = cluster.read_processes()
    config = run_event_loop(_fetch_config(cluster, previous))
    processes = {process.name: replace(process, autostart=False) for process in previous}
    for process in _list_local_processes(cluster, config, set(map(_get_host, previous))):
        if process.name in processes and cluster.get_pid(process.name):
            # The process listens on the address that it was started with.
            process = replace(process, address=processes[process.name].address)
        processes[process.name] = process
    if list(processes.values()) != previous:
        cluster.write_processes(list(processes.values()))
