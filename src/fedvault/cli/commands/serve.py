"""`fedvault serve`."""

import logging
import re
from pathlib import Path
from typing import TYPE_CHECKING

import click

from fedvault.cli.archive_options import archive_options, format_archive_arguments, list_given_options
from fedvault.cli.options import DIRECTORY, format_examples, home_option, json_option
from fedvault.errors import InvalidInputError

if TYPE_CHECKING:
    from fedvault.home.directory import Home
    from fedvault.services.archive_settings import ArchiveSettings


def _check_local_directory(
    context: click.Context, parameter: click.Parameter, directory: Path | None
) -> Path | None:
    """A Path has already merged the slashes of `s3://bucket`, so the scheme is its first part."""
    if directory and directory.parts and re.fullmatch(r"[A-Za-z][A-Za-z0-9+.-]*:", directory.parts[0]):
        raise click.BadParameter(f"{directory.parts[0]}// is a URL, expected a directory on a mounted disk")
    return directory


def _serve_all(
    home: "Home",
    directory: Path,
    machine: int,
    monitor: str | None,
    options: list[str],
    storage_options: list[str],
) -> None:
    """`options` are passed to every server, and `storage_options` to the storage nodes."""
    from fedvault.formats.config import format_aggregator_process
    from fedvault.runtime.files import create_directory
    from fedvault.runtime.locks import lock_directory
    from fedvault.services.supervisor import Supervisor, list_server_names, select_data_directory

    def list_commands() -> dict[str, list[str]]:
        home_argument, commands = f"--home={home.directory}", {}
        for name in list_server_names(home):
            process = format_aggregator_process(machine) if name == "aggregator" else name
            path = select_data_directory(directory, process)
            commands[process] = ["serve", process, home_argument, f"--data-directory={path}", *options]
            commands[process] += storage_options if name.startswith("storage") else []
        return commands | ({"monitor": ["monitor", home_argument, f"--listen={monitor}"]} if monitor else {})

    if not list_server_names(home):
        raise InvalidInputError(f"{home.key_directory} has no key of a server")
    logging.getLogger(__name__).info("starting", extra={"consortium_id": home.genesis.consortium_id.hex()})
    create_directory(directory, 0o700)
    # The validator may have `directory` itself, and locks it.
    with lock_directory(directory / "supervisor"):
        Supervisor(list_commands).run()


@click.command(
    epilog=format_examples(
        "serve all --home /etc/fedvault --data-directory /var/lib/fedvault",
        "serve all --home /etc/fedvault --data-directory /var/lib/fedvault --listen 0.0.0.0:7400",
        "serve all --data-directory /var/lib/fedvault --archive s3://north/fedvault --archive-after 30d "
        "--archive-endpoint https://s3.north.example",
        "serve validator --home /etc/fedvault --data-directory /var/lib/fedvault/validator",
        "serve storage-2 --home /etc/fedvault --data-directory /mnt/disk2 --listen 0.0.0.0:7400",
        "serve aggregator --machine 2 --home /etc/fedvault --data-directory /var/lib/fedvault/aggregator-2",
        "serve inspector --home /etc/fedvault --data-directory /var/lib/fedvault/inspector",
        "serve inspector-worker --home /etc/fedvault --inspector 10.0.0.5:7400",
    )
)
@click.argument("role")
@home_option
@click.option(
    "--data-directory",
    type=DIRECTORY,
    callback=_check_local_directory,
    help="A server needs one of its own. With `all`, each server has a subdirectory with its name.",
)
@click.option("--inspector", metavar="HOST:PORT", help="The address at which inspector-worker gets its jobs.")
@click.option("--listen", metavar="HOST:PORT", help="Default: the process's address on the ledger.")
@click.option("--machine", type=click.IntRange(0), help="The index of this aggregator machine. Default: 0.")
@click.option("--monitor", metavar="HOST:PORT", help="With `all`, also run `fedvault monitor` there.")
@click.option(
    "--gateway-mbit",
    type=click.IntRange(0, 10**6),
    metavar="MBIT",
    help="The Mbit/s that the port forwards for each member, as a gateway. 0 forwards nothing. Default: 250.",
)
@click.option(
    "--log-level",
    type=click.Choice(["debug", "info", "warning", "error"]),
    default="info",
    envvar="FEDVAULT_LOG_LEVEL",
    show_default=True,
)
@json_option
@archive_options
def serve(
    role: str,
    home: Path,
    data_directory: Path | None,
    inspector: str | None,
    listen: str | None,
    machine: int | None,
    monitor: str | None,
    gateway_mbit: int | None,
    log_level: str,
    archive: "ArchiveSettings | None",
) -> None:
    """Run servers until SIGTERM. ROLE is all, validator, aggregator, inspector or storage-N.

    `all` runs each server whose key the home has, and restarts one that exits.
    The ROLE aggregator-N is short for aggregator --machine N.
    The ROLE inspector-worker lends this machine's cores to your inspector, and has no data directory.
    """
    from fedvault.formats.config import MAX_AGGREGATOR_MACHINES, format_aggregator_process
    from fedvault.home.directory import Home, ServerHome
    from fedvault.ledger.config_rules import check_address
    from fedvault.runtime.logs import configure_logging
    from fedvault.services.gateways import DEFAULT_GATEWAY_MBIT
    from fedvault.services.lifecycle import ServiceOptions
    from fedvault.services.serving import run_service

    if role != "all" and not role.startswith("storage"):
        if names := list_given_options():
            raise click.UsageError(f"--{names[0]} is set for {role}, expected the role all or storage-N")
    elif archive:
        archive.load_credentials()
    if role == "inspector-worker":
        from fedvault.services.inspector.worker_machine import run_worker_machine

        if inspector is None or any(item is not None for item in (data_directory, listen, machine, monitor)):
            raise click.UsageError("inspector-worker needs --inspector, and takes no option of a server")
        check_address(inspector, "--inspector")
        configure_logging(f"{Home(home).name}-{role}", log_level)
        run_worker_machine(ServerHome(home), inspector)
        return
    if data_directory is None:
        raise click.MissingParameter(param_hint="'--data-directory'", param_type="option")
    if inspector is not None:
        raise click.UsageError(f"--inspector is set for {role}, expected the role inspector-worker")
    if listen is not None:
        check_address(listen, "--listen")
    if machine is None and (match := re.fullmatch(r"aggregator-([0-9]{1,9})", role)):
        role, machine = "aggregator", int(match[1])
    if machine is not None and (role not in ("aggregator", "all") or machine >= MAX_AGGREGATOR_MACHINES):
        raise click.UsageError(
            f"--machine is {machine} for {role}, expected the role aggregator and an index below "
            f"{MAX_AGGREGATOR_MACHINES}"
        )
    if monitor is not None and role != "all":
        raise click.UsageError(f"--monitor is set for {role}, expected the role all")
    gateway_mbit = DEFAULT_GATEWAY_MBIT if gateway_mbit is None else gateway_mbit
    if role == "all":
        if monitor is not None:
            check_address(monitor, "--monitor")
        configure_logging(f"{Home(home).name}-supervisor", log_level)
        arguments = [
            f"--log-level={log_level}",
            f"--gateway-mbit={gateway_mbit}",
            *([f"--listen={listen}"] if listen else []),
        ]
        storage_options = format_archive_arguments(archive) if archive else []
        _serve_all(Home(home), data_directory, machine or 0, monitor, arguments, storage_options)
        return
    key_name = "storage-0" if role == "storage" else role
    options = ServiceOptions(
        Home(home), key_name, data_directory, listen, machine or 0, gateway_mbit=gateway_mbit, archive=archive
    )
    process = format_aggregator_process(machine) if machine else key_name
    configure_logging(f"{options.home.name}-{process}", log_level)
    run_service(options)
