"""`fedvault serve`."""

import re
from pathlib import Path

import click

from fedvault.cli.options import DIRECTORY, format_examples, home_option, json_option


def _check_local_directory(context: click.Context, parameter: click.Parameter, directory: Path) -> Path:
    """A Path has already merged the slashes of `s3://bucket`, so the scheme is its first part."""
    if directory.parts and re.fullmatch(r"[A-Za-z][A-Za-z0-9+.-]*:", directory.parts[0]):
        raise click.BadParameter(f"{directory.parts[0]}// is a URL, expected a directory on a mounted disk")
    return directory


@click.command(
    epilog=format_examples(
        "serve validator --home /etc/fedvault --data-directory /var/lib/fedvault/validator",
        "serve storage-2 --home /etc/fedvault --data-directory /mnt/disk2 --listen 0.0.0.0:7404",
        "serve aggregator --machine 2 --home /etc/fedvault --data-directory /var/lib/fedvault/aggregator-2",
        "serve inspector --home /etc/fedvault --data-directory /var/lib/fedvault/inspector",
    )
)
@click.argument("role")
@home_option
@click.option(
    "--data-directory",
    type=DIRECTORY,
    required=True,
    callback=_check_local_directory,
    help="Used by this process alone.",
)
@click.option("--listen", metavar="HOST:PORT", help="Default: the process's address on the ledger.")
@click.option("--machine", type=click.IntRange(0), help="The index of this aggregator machine. Default: 0.")
@click.option(
    "--log-level",
    type=click.Choice(["debug", "info", "warning", "error"]),
    default="info",
    envvar="FEDVAULT_LOG_LEVEL",
    show_default=True,
)
@json_option
def serve(
    role: str, home: Path, data_directory: Path, listen: str | None, machine: int | None, log_level: str
) -> None:
    """Run one server until SIGTERM. ROLE is validator, aggregator, inspector or storage-N.

    The ROLE aggregator-N is short for aggregator --machine N.
    """
    from fedvault.formats.config import MAX_AGGREGATOR_MACHINES, format_aggregator_process
    from fedvault.home.directory import Home
    from fedvault.ledger.config_rules import check_address
    from fedvault.runtime.logs import configure_logging
    from fedvault.services.lifecycle import ServiceOptions
    from fedvault.services.serving import run_service

    if listen is not None:
        check_address(listen, "--listen")
    if machine is None and (match := re.fullmatch(r"aggregator-([0-9]{1,9})", role)):
        role, machine = "aggregator", int(match[1])
    if machine is not None and (role != "aggregator" or machine >= MAX_AGGREGATOR_MACHINES):
        raise click.UsageError(
            f"--machine is {machine} for {role}, expected the role aggregator and an index below "
            f"{MAX_AGGREGATOR_MACHINES}"
        )
    key_name = "storage-0" if role == "storage" else role
    options = ServiceOptions(Home(home), key_name, data_directory, listen, machine or 0)
    process = format_aggregator_process(machine) if machine else key_name
    configure_logging(f"{options.home.name}-{process}", log_level)
    run_service(options)
