"""The founding of a consortium on host 0, and the installation of each host's members."""

import base64
import subprocess
import sys
import tempfile
import tomllib
from collections import Counter
from pathlib import Path

import click
import msgspec
from msgspec.structs import replace

from fedvault.founding.settings import convert_settings
from fedvault.home.directory import INITIAL_MODEL_FILE_NAME
from fedvault.local_cluster import creation
from fedvault.local_cluster.directory import ClusterDirectory, Process
from fedvault.local_cluster.synthetic import load_layout

WORKER_PATHS = ("identity.json", "keys/inspector.key")


def assign_members(descriptions, trainer_count):
    """Return the host index of each member by name: one for each host with servers, then the trainers."""
    roles = [description["role"] for description in descriptions]
    indexes = [index for index, role in enumerate(roles) if role in ("member", "aggregator")]
    trainer_hosts = [index for index, role in enumerate(roles) if role == "trainer"]
    extra_count = len(trainer_hosts) if trainer_count is None else trainer_count - len(indexes)
    trainer_hosts = trainer_hosts or [index for index, role in enumerate(roles) if role == "member"]
    indexes += [trainer_hosts[number % len(trainer_hosts)] for number in range(extra_count)]
    return {f"member-{number:02}": index for number, index in enumerate(indexes)}


def assign_inspectors(descriptions):
    """Return the host index of each neutral inspector by name."""
    indexes = [index for index, description in enumerate(descriptions) if description["role"] == "inspector"]
    return {f"inspector-{number}": index for number, index in enumerate(indexes)}


def assign_workers(descriptions, inspector_regions):
    """Return the inspector of each worker host by index: the one of its region with the fewest workers."""
    names = {}
    for index, description in enumerate(descriptions):
        if description["role"] == "inspector-worker":
            counts, region = Counter(names.values()), description["region"]
            names[index] = min(
                inspector_regions, key=lambda name: (inspector_regions[name] != region, counts[name])
            )
    return names


def _create_settings(options, descriptions, member_hosts):
    table = tomllib.loads(options.config.read_text()) if options.config else {}
    server_count = sum(description["role"] in ("member", "aggregator") for description in descriptions)
    members, aggregators = {}, []
    for name, index in member_hosts.items():
        host, has_servers = descriptions[index], len(members) < server_count
        entry = {"name": name, "region": host["region"], "link_mbit": host["link_mbit"]}
        members[name] = entry if has_servers else entry | {"roles": ["trainer"]}
        if has_servers and host["role"] == "aggregator":
            aggregators.append(name)
    for entry in table.get("members", ()):
        if (name := entry.get("name")) not in members:
            raise click.UsageError(f"--config has the member {name!r}, expected one of {', '.join(members)}")
        members[name] |= entry
    if options.all_aggregate or aggregators:
        table.setdefault("aggregation", {})["aggregators"] = (
            "members" if options.all_aggregate else aggregators
        )
    if options.privacy:
        table.setdefault("aggregation", {})["privacy"] = options.privacy
    if (inspectors := assign_inspectors(descriptions)) and table.get("aggregation", {}).get(
        "privacy"
    ) != "plaintext":
        table.setdefault("aggregation", {}).setdefault("inspectors", list(inspectors))
    entries = [{key: value for key, value in entry.items() if value} for entry in members.values()]
    return convert_settings(table | {"members": entries})


def found_consortium(options, descriptions, member_hosts, auditor_directory):
    """Install the auditor in `auditor_directory`, and return the package that each host installs."""
    spec, model = load_layout(options.layout, options.scale)
    hosts = [options.hosts[index] for index in member_hosts.values()]
    with tempfile.TemporaryDirectory(dir=auditor_directory) as path:
        seed = ClusterDirectory(Path(path) / "seed")
        settings = _create_settings(options, descriptions, member_hosts)
        # Releases before 0.4 have no inspectors.
        names = getattr(creation, "list_inspector_names", lambda settings: ())(settings)
        neutral_hosts = assign_inspectors(descriptions)
        owner_hosts = member_hosts | {
            name: member_hosts.get(name, neutral_hosts.get(name, 0)) for name in names
        }
        arguments = (
            {"inspector_hosts": {name: options.hosts[owner_hosts[name]] for name in names}} if names else {}
        )
        creation.create_cluster(
            seed.directory, settings, spec, model, options.base_port + 1, hosts, **arguments
        )
        all_processes, genesis = seed.read_processes(), seed.genesis_path.read_bytes()

        def pack_file(path):
            """A package omits model 0 and the copies of the genesis, which are large."""
            if path.name == INITIAL_MODEL_FILE_NAME:
                return {"copy": "model"}
            if (content := path.read_bytes()) == genesis and path != seed.genesis_path:
                return {"copy": "genesis"}
            return {"content": base64.b64encode(content).decode()}

        def pack_members(names):
            processes = [process for process in all_processes if process.member in names]
            roots = [
                seed.auditor_home,
                *(path for name in names for path in seed.directory.glob(f"*s/{name}")),
            ]
            roots += [seed.get_data_directory(process.name) for process in processes]
            paths = [seed.genesis_path, *(path for root in roots for path in sorted(root.rglob("*")))]
            files = {
                str(path.relative_to(seed.directory)): pack_file(path) for path in paths if path.is_file()
            }
            return {"members": names, "processes": msgspec.to_builtins(processes), "files": files}

        install_package(pack_members([]), options, ClusterDirectory(auditor_directory))
        packages = [
            pack_members([name for name, host in owner_hosts.items() if host == index])
            for index in range(len(descriptions))
        ]
        regions = {name: descriptions[owner_hosts[name]]["region"] for name in names}
        for index, name in assign_workers(descriptions, regions).items():
            home = next(seed.directory.glob(f"*s/{name}"))
            files = {f"worker/{path}": pack_file(home / path) for path in WORKER_PATHS}
            packages[index]["files"] |= files
            packages[index]["inspector_address"] = next(
                item.address for item in all_processes if (item.role, item.member) == ("inspector", name)
            )
        return packages


def start_worker(stack, package, cluster, host_index):
    """Run this host's inspector worker, if it has one, until `stack` ends. Return a list with its pid."""
    if not (address := package.get("inspector_address")):
        return []
    (path := cluster.get_log_path(f"inspector-worker-{host_index}")).parent.mkdir(exist_ok=True)
    command = ["serve", "inspector-worker", "--home", cluster.directory / "worker", "--inspector", address]
    with open(path, "ab") as log:
        process = stack.enter_context(
            subprocess.Popen([sys.executable, "-m", "fedvault", *command], stderr=log)
        )
    stack.callback(process.terminate)
    return [process.pid]


def install_package(package, options, cluster):
    """Write a cluster directory with this host's members, on which the `fedvault cluster` commands work."""
    for name, entry in package["files"].items():
        if not (path := cluster.directory / name).resolve().is_relative_to(cluster.directory.resolve()):
            raise click.UsageError(f"the package has the path {name!r}, expected one in {cluster.directory}")
        if entry.get("copy") == "model":
            content = load_layout(options.layout, options.scale)[1]
        else:
            content = (
                cluster.genesis_path.read_bytes() if "copy" in entry else base64.b64decode(entry["content"])
            )
        for parent in reversed(path.parents[: len(Path(name).parts) - 1]):
            parent.mkdir(0o700, exist_ok=True)
        path.touch(0o600)
        path.write_bytes(content)
    processes = msgspec.convert(package["processes"], list[Process])
    for process in processes:
        cluster.get_data_directory(process.name).mkdir(0o700, parents=True, exist_ok=True)
    cluster.write_processes(
        [
            replace(item, address=f"{options.listen_host}:{item.address.rpartition(':')[2]}")
            for item in processes
        ]
    )
