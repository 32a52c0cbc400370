"""`fedvault cluster`."""

from contextlib import nullcontext
from pathlib import Path
from typing import TYPE_CHECKING, Literal

import click

from fedvault.cli.archive_options import archive_options, list_given_options
from fedvault.cli.model_options import base_model_option, load_pinned_model, model_options
from fedvault.cli.options import (
    DIRECTORY,
    INPUT_FILE,
    format_examples,
    json_option,
    offline_options,
    timeout_option,
)
from fedvault.cli.output import format_records, print_result, show_progress

if TYPE_CHECKING:
    from fedvault.services.archive_settings import ArchiveSettings

DEFAULT_MEMBER_COUNT = 4


@click.group()
def cluster() -> None:
    """Run a whole consortium on this machine."""


@cluster.command(
    "init",
    epilog=format_examples(
        "cluster init ./cluster --model ./adapter --members 7",
        "cluster init ./cluster --model ./adapter --config consortium.toml",
    ),
)
@click.argument("directory", type=DIRECTORY)
@model_options
@base_model_option
@click.option("--members", type=click.IntRange(4, 1000), help=f"Default: {DEFAULT_MEMBER_COUNT}.")
@click.option("--config", type=INPUT_FILE, help="A TOML file with the members and parameters.")
@click.option(
    "--privacy",
    type=click.Choice(["masked", "plaintext"]),
    help="Default: masked, or as in --config. Masks add neutral inspectors.",
)
@click.option("--base-port", type=click.IntRange(1, 65535), help="Default: a free range below 32000.")
@offline_options
def initialize_cluster(
    directory: Path,
    model: Path | None,
    layout: Path | None,
    base_model: str | None,
    members: int | None,
    config: Path | None,
    privacy: Literal["masked", "plaintext"] | None,
    base_port: int | None,
) -> None:
    """Create the genesis, homes and data directories in DIRECTORY."""
    from fedvault.cli.summary import summarize_genesis
    from fedvault.founding.settings import override_privacy, read_settings
    from fedvault.local_cluster.creation import count_ports, create_cluster, create_default_settings
    from fedvault.local_cluster.ports import reserve_ports

    if members and config:
        raise click.UsageError("expected at most one of --members and --config")
    settings = read_settings(config) if config else create_default_settings(members or DEFAULT_MEMBER_COUNT)
    settings = override_privacy(settings, privacy)
    spec, payload = load_pinned_model(model, layout, base_model)
    with nullcontext(base_port) if base_port else reserve_ports(count_ports(settings)) as first_port:
        genesis = create_cluster(directory, settings, spec, payload, first_port)
    result, lines = summarize_genesis(genesis)
    result |= {"directory": str(directory.absolute()), "base_port": first_port}
    print_result(result, [*lines, "", f"Next: fedvault cluster start {directory}"])


@cluster.command(
    "start", epilog=format_examples("cluster start ./cluster", "cluster start ./cluster member-00-validator")
)
@click.argument("directory", type=DIRECTORY)
@click.argument("names", nargs=-1)
@click.option("--no-wait", is_flag=True, help="Return once the processes are spawned.")
@timeout_option(300)
@json_option
@archive_options
def start_cluster(
    directory: Path, names: tuple[str, ...], no_wait: bool, timeout: float, archive: "ArchiveSettings | None"
) -> None:
    """Start all or the named processes, and wait until they are ready.

    The --archive options apply to the storage nodes that this command starts.
    """
    from fedvault.local_cluster.archives import create_archive_environment
    from fedvault.local_cluster.control import start_processes
    from fedvault.local_cluster.directory import ClusterDirectory
    from fedvault.local_cluster.membership import update_processes

    if archive:
        archive.load_credentials()
    environment = create_archive_environment(archive) if archive else None
    local_cluster = ClusterDirectory(directory)
    update_processes(local_cluster)
    nodes = (item.name for item in local_cluster.select_processes(names) if item.role == "storage")
    if list_given_options() and (running_node := next(filter(local_cluster.get_pid, nodes), None)):
        raise click.UsageError(
            f"{running_node} is running, so --archive would not apply to it; stop it first"
        )
    with show_progress("Ready processes") as report:
        started = start_processes(
            local_cluster,
            names,
            wait=not no_wait,
            timeout=timeout,
            environment=environment,
            report_progress=report,
        )
    running = [item.name for item in local_cluster.select_processes(names) if item.name not in started]
    text = f"{'Started' if no_wait else 'Ready'}: {len(started)} process(es)"
    print_result(
        {"started": started, "already_running": running},
        f"{text}, and {len(running)} already running" if running else text,
    )


@cluster.command(
    "stop", epilog=format_examples("cluster stop ./cluster", "cluster stop ./cluster member-01-storage-0")
)
@click.argument("directory", type=DIRECTORY)
@click.argument("names", nargs=-1)
@timeout_option(20)
@json_option
def stop_cluster(directory: Path, names: tuple[str, ...], timeout: float) -> None:
    """Stop all or the named processes. Any that outlasts the timeout is killed."""
    from fedvault.local_cluster.control import stop_processes
    from fedvault.local_cluster.directory import ClusterDirectory

    stopped = stop_processes(ClusterDirectory(directory), names, timeout)
    print_result({"stopped": stopped}, f"Stopped: {len(stopped)} process(es)")


@cluster.command("status", epilog=format_examples("cluster status ./cluster --json"))
@click.argument("directory", type=DIRECTORY)
@timeout_option(5)
@json_option
def show_cluster_status(directory: Path, timeout: float) -> None:
    """List each process with its state: ready, recovering or down."""
    from fedvault.local_cluster.control import STATUS_TIMEOUT_SECONDS, describe_processes
    from fedvault.local_cluster.directory import ClusterDirectory

    entries = describe_processes(ClusterDirectory(directory), min(timeout, STATUS_TIMEOUT_SECONDS))
    keys = ["name", "region", "state", "pid", "address", "round", "height"]
    print_result({"processes": entries}, format_records(entries, keys))
