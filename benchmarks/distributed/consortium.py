"""A consortium with one member per host, for measurements and fault tests on separate machines.

    found SEED_DIRECTORY HOST...          once, anywhere; then copy SEED_DIRECTORY to every host
    install SEED_DIRECTORY INDEX DIR      once on host INDEX
    start DIR                             on each host, also after a crash

DIR is a cluster directory with one member, so `fedvault cluster status` and `cluster stop` work on it.
Its homes are DIR/members/member-NN and DIR/auditors/auditor-0. One caller creates every key and each host
gets the auditor's, so a real consortium uses `fedvault found` instead.
"""

import os
import shutil
from pathlib import Path

import click
from msgspec.structs import replace

from fedvault.founding.settings import convert_settings
from fedvault.local_cluster import control
from fedvault.local_cluster.creation import create_cluster
from fedvault.local_cluster.directory import ClusterDirectory
from fedvault.local_cluster.synthetic import load_layout

PATH = click.Path(path_type=Path)
LISTEN_HOST = "0.0.0.0"


@click.group(help=__doc__)
def main():
    pass


@main.command("found")
@click.argument("seed_directory", type=PATH)
@click.argument("hosts", nargs=-1, required=True, metavar="HOST[=REGION]...")
@click.option("--layout", type=PATH, help="Default: the built-in 60 MB layout.")
@click.option("--base-port", default=7400, show_default=True)
@click.option("--storage-nodes", default=4, show_default=True)
@click.option("--deadline-seconds", default=600.0, show_default=True)
@click.option("--grace-seconds", type=float)
def found_consortium(
    seed_directory, hosts, layout, base_port, storage_nodes, deadline_seconds, grace_seconds
):
    """Create member-00, member-01, ... for the HOSTS. Members without a REGION rotate through six."""
    hosts, _, regions = zip(*(host.partition("=") for host in hosts), strict=True)
    members = [
        {"name": f"member-{index:02}", "region": region or None, "storage_nodes": storage_nodes}
        for index, region in enumerate(regions)
    ]
    rounds = {"deadline_seconds": deadline_seconds, "grace_seconds": grace_seconds}
    settings = convert_settings({"members": members, "rounds": rounds})
    genesis = create_cluster(seed_directory, settings, *load_layout(layout), base_port, hosts)
    click.echo(f"{len(members)} members, {genesis.config.storage}, aggregators {genesis.config.aggregators}")


@main.command("install")
@click.argument("seed_directory", type=PATH)
@click.argument("index", type=int)
@click.argument("directory", type=PATH)
@click.option("--log-directory", type=PATH, help="Default: DIRECTORY/logs.")
def install_member(seed_directory, index, directory, log_directory):
    """Copy member INDEX's home and first vote log to the new DIRECTORY.

    Never repeat this for a member that has lost its disk: a second first vote log lets it vote twice.
    """
    seed, cluster = ClusterDirectory(seed_directory), ClusterDirectory(directory)
    member = f"member-{index:02}"
    processes = [process for process in seed.read_processes() if process.member == member]
    directory.mkdir(parents=True)
    shutil.copy(seed.genesis_path, cluster.genesis_path)
    shutil.copytree(seed.auditor_home, cluster.auditor_home)
    shutil.copytree(seed.get_member_home(member), cluster.get_member_home(member))
    validator = f"{member}-validator"
    shutil.copytree(seed.get_data_directory(validator), cluster.get_data_directory(validator))
    for process in processes:
        cluster.get_data_directory(process.name).mkdir(0o700, exist_ok=True)
    cluster.write_processes(
        [replace(item, address=f"{LISTEN_HOST}:{item.address.rpartition(':')[2]}") for item in processes]
    )
    if log_directory:
        log_directory.mkdir(parents=True, exist_ok=True)
        (directory / "logs").symlink_to(log_directory.absolute())
    os.sync()


@main.command("start")
@click.argument("directory", type=PATH)
@click.option("--wait/--no-wait", default=True, help="Wait until the processes are ready and know model 0.")
def start_member(directory, wait):
    """Start those of the member's processes that are not running. They listen on every interface."""
    control.start_processes(ClusterDirectory(directory), wait=wait)


if __name__ == "__main__":
    main()
