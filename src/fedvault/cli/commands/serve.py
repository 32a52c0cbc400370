"""`fedvault serve`."""

from pathlib import Path

import click

from fedvault.cli.options import DIRECTORY, format_examples, home_option, json_option


@click.command(
    epilog=format_examples(
        "serve validator --home /etc/fedvault --data-directory /var/lib/fedvault/validator",
        "serve storage-2 --home /etc/fedvault --data-directory /mnt/disk2 --listen 0.0.0.0:7404",
    )
)
@click.argument("role")
@home_option
@click.option("--data-directory", type=DIRECTORY, required=True, help="Used by this process alone.")
@click.option("--listen", metavar="HOST:PORT", help="Default: the process's address on the ledger.")
@click.option(
    "--log-level",
    type=click.Choice(["debug", "info", "warning", "error"]),
    default="info",
    envvar="FEDVAULT_LOG_LEVEL",
    show_default=True,
)
@json_option
def serve(role: str, home: Path, data_directory: Path, listen: str | None, log_level: str) -> None:
    """Run one server until SIGTERM. ROLE is validator, aggregator or storage-N."""
    from fedvault.home.directory import Home
    from fedvault.ledger.config_rules import check_address
    from fedvault.runtime.logs import configure_logging
    from fedvault.services.lifecycle import ServiceOptions
    from fedvault.services.serving import run_service

    if listen is not None:
        check_address(listen, "--listen")
    options = ServiceOptions(Home(home), "storage-0" if role == "storage" else role, data_directory, listen)
    configure_logging(f"{options.home.name}-{options.key_name}", log_level)
    run_service(options)
