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
import tomllib
from pathlib import Path

import click
from msgspec.structs import replace

from fedvault.founding.settings import convert_settings
from fedvault.local_cluster import control
from fedvault.local_cluster.creation import create_cluster
from fedvault.local_cluster.directory import ClusterDirectory
from fedvault.local_cluster.synthetic import load_layout

PATH = click.Path(path_type=Path)


@click.group(help=__doc__)
def main():
    pass


def get_member_name(index):
    return f"member-{index:02}"


@main.command("found")
@click.argument("seed_directory", type=PATH)
@click.argument("hosts", nargs=-1, required=True, metavar="HOST[=REGION]...")
@click.option("--layout", type=PATH, help="Default: the built-in 60 MB layout.")
@click.option("--base-port", default=7400, show_default=True)
@click.option(
    "--config",
    "config_file",
    type=click.File("rb"),
    help="Founding settings (docs/configuration.md). It may omit any member and any key but a member's name.",
)
def found_consortium(seed_directory, hosts, layout, base_port, config_file):
    """Create member-00, member-01, ... for the HOSTS. Members without a REGION rotate through six."""
    hosts, _, regions = zip(*(host.partition("=") for host in hosts), strict=True)
    table = tomllib.load(config_file) if config_file else {}
    members = {get_member_name(index): {"region": region or None} for index, region in enumerate(regions)}
    for entry in table.get("members", ()):
        if (name := entry.get("name")) not in members:
            raise click.UsageError(f"--config has the member {name!r}, expected one of {', '.join(members)}")
        members[name] |= entry
    table["members"] = [entry | {"name": name} for name, entry in members.items()]
    settings = convert_settings(table)
    genesis = create_cluster(seed_directory, settings, *load_layout(layout), base_port, hosts)
    click.echo(f"{len(members)} members, {genesis.config.storage}, aggregators {genesis.config.aggregators}")


@main.command("install")
@click.argument("seed_directory", type=PATH)
@click.argument("index", type=int)
@click.argument("directory", type=PATH)
@click.option("--log-directory", type=PATH, help="Default: DIRECTORY/logs.")
@click.option("--listen-host", default="0.0.0.0", show_default=True)
def install_member(seed_directory, index, directory, log_directory, listen_host):
    """Copy member INDEX's home and first vote log to the new DIRECTORY.

    Never repeat this for a member that has lost its disk: a second first vote log lets it vote twice.
    """
    seed, cluster = ClusterDirectory(seed_directory), ClusterDirectory(directory)
    member = get_member_name(index)
    processes = [process for process in seed.read_processes() if process.member == member]
    directory.mkdir(parents=True)
    shutil.copy(seed.genesis_path, cluster.genesis_path)
    shutil.copytree(seed.auditor_home, cluster.auditor_home)
    shutil.copytree(seed.get_member_home(member), cluster.get_member_home(member))
    for process in processes:
        if (source := seed.get_data_directory(process.name)).exists():
            shutil.copytree(source, cluster.get_data_directory(process.name))
        cluster.get_data_directory(process.name).mkdir(0o700, exist_ok=True)
    cluster.write_processes(
        [replace(item, address=f"{listen_host}:{item.address.rpartition(':')[2]}") for item in processes]
    )
    if log_directory:
        log_directory.mkdir(parents=True, exist_ok=True)
        (directory / "logs").symlink_to(log_directory.absolute())
    os.sync()


@main.command("start")
@click.argument("directory", type=PATH)
@click.option("--wait/--no-wait", default=True, help="Wait until the processes are ready and know model 0.")
def start_member(directory, wait):
    """Start those of the member's processes that are not running."""
    cluster = ClusterDirectory(directory)
    if cluster.read_processes():
        control.start_processes(cluster, wait=wait)


if __name__ == "__main__":
    main()
