"""`fedvault monitor` and `doctor`."""

from collections.abc import Iterator
from contextlib import suppress
from dataclasses import asdict
from pathlib import Path
from typing import TYPE_CHECKING

import click

from fedvault.cli.client import open_client
from fedvault.cli.options import client_options, format_examples, gateway_option, home_option, json_option
from fedvault.cli.output import print_result
from fedvault.errors import UnavailableError

if TYPE_CHECKING:
    from fedvault.monitor.conditions import Finding

DEFAULT_MONITOR_ADDRESS = "127.0.0.1:7390"


def _format_findings(findings: "list[Finding]") -> Iterator[str]:
    """The problems come last, where a terminal shows them."""
    for finding in sorted(
        findings, key=lambda item: ["ok", "unknown", "notice", "warning", "error"].index(item.level)
    ):
        yield f"{finding.level:9}{finding.check:14}{finding.message}"
        if finding.fix:
            yield f"{'':23}Fix: {finding.fix}"


@click.command(
    epilog=format_examples("monitor --home ~/north", "monitor --home ~/north --listen 127.0.0.1:8080")
)
@home_option
@gateway_option
@click.option(
    "--listen",
    metavar="HOST:PORT",
    default=DEFAULT_MONITOR_ADDRESS,
    show_default=True,
    help="There is no login: whoever reaches this address can read the page. Port 0 picks a free one.",
)
@click.option("--allow-host", multiple=True, metavar="NAME", help="A DNS name of this server. Repeatable.")
@json_option
def monitor(home: Path, listen: str, allow_host: tuple[str, ...]) -> None:
    """Serve the status page, /metrics, /healthz and /readyz."""
    from fedvault.formats.round_ids import DEFAULT_TASK
    from fedvault.monitor.server import open_monitor
    from fedvault.runtime.logs import configure_logging

    with (
        suppress(KeyboardInterrupt),
        open_client(home, shows_stages=False, task=DEFAULT_TASK) as client,
        open_monitor(client, listen, allow_host) as server,
    ):
        configure_logging(f"{client.home.name}-monitor", "info")
        print_result({"url": server.url}, f"The status page is at {server.url}")
        server.serve_forever()


@click.command(
    epilog=format_examples(
        "doctor --home ~/north", "doctor --home /etc/fedvault --data-directory /srv/validator"
    )
)
@click.option(
    "--data-directory",
    "data_directories",
    type=click.Path(path_type=Path, exists=True, file_okay=False),
    multiple=True,
    help="Also check its free space and its owner. Repeatable.",
)
@click.option(
    "--acknowledge",
    is_flag=True,
    help="Confirm that you have reviewed its key changes, readers, lost nodes, exclusions and evidence.",
)
@client_options(30)
def doctor(data_directories: tuple[Path, ...], acknowledge: bool, home: Path, timeout: float) -> None:
    """Check keys, servers, disks, stored blobs and rounds.

    Each problem comes with its fix. The exit status is 1 for an error, or else 4 for an unknown result.
    """
    from fedvault.doctor.checks import diagnose_home

    findings = diagnose_home(home, data_directories, timeout, acknowledges=acknowledge)
    levels = {finding.level for finding in findings}
    exit_status = 1 if "error" in levels else UnavailableError.exit_status if "unknown" in levels else 0
    value = {"ok": not exit_status, "findings": [asdict(finding) for finding in findings]}
    print_result(value, _format_findings(findings))
    click.get_current_context().exit(exit_status)
