"""`fedvault monitor` and `doctor`."""

from contextlib import suppress
from dataclasses import asdict
from pathlib import Path

import click

from fedvault.cli.client import open_client
from fedvault.cli.options import client_options, format_examples, home_option, json_option
from fedvault.cli.output import print_result

DEFAULT_MONITOR_ADDRESS = "127.0.0.1:7390"


@click.command(
    epilog=format_examples("monitor --home ~/north", "monitor --home ~/north --listen 127.0.0.1:8080")
)
@home_option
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
    from fedvault.monitor.server import open_monitor
    from fedvault.runtime.logs import configure_logging

    with (
        suppress(KeyboardInterrupt),
        open_client(home, shows_stages=False) as client,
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
    help="Also check the free space there. Repeatable.",
)
@client_options(15)
def doctor(data_directories: tuple[Path, ...], home: Path, timeout: float) -> None:
    """Check keys, reachability, clocks, disks and ledger lag.

    Each warning or error comes with its fix. The exit status is 1 if there is an error.
    """
    from fedvault.doctor.checks import diagnose_home

    findings = diagnose_home(home, data_directories, timeout)
    lines = []
    for finding in findings:
        lines.append(f"{finding.level:9}{finding.check:14}{finding.message}")
        if finding.fix:
            lines.append(f"{'':23}Fix: {finding.fix}")
    is_ok = all(finding.level != "error" for finding in findings)
    print_result({"ok": is_ok, "findings": [asdict(finding) for finding in findings]}, lines)
    click.get_current_context().exit(0 if is_ok else 1)
