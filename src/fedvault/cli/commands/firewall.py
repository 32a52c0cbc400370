"""`fedvault firewall`."""

from pathlib import Path

import click

from fedvault.cli.client import open_client
from fedvault.cli.options import client_options, format_examples
from fedvault.cli.output import format_records, print_progress, print_result


@click.command(epilog=format_examples("firewall --home ~/north", "firewall --home ~/north --json"))
@client_options(10)
def firewall(home: Path, timeout: float) -> None:
    """List the TCP addresses to allow: outbound to every server or gateway, and inbound to your own.

    While the validators are unreachable, the list is that of the genesis or of this home's last contact.
    """
    from fedvault.network.sockets import parse_address
    from fedvault.remote.status_probes import fetch_head, list_servers

    with open_client(home) as client:
        head, is_current = client.run(fetch_head(client.session.ledger, timeout * 3 / 4), None)
    servers = list_servers(head.config)
    own_servers = [server for server in servers if server.member == client.home.name]
    gateways = client.session.gateways.addresses if client.session.gateways else ()
    names = {("outbound", address): ["gateway"] for address in gateways}
    # Servers use no gateway.
    targets = servers if own_servers or not gateways else []
    for direction, selected in (("outbound", targets), ("inbound", own_servers)):
        for server in selected:
            names.setdefault((direction, server.endpoint.address), []).append(server.name)
    rules = [
        {"direction": direction, "host": host, "port": port, "server": ",".join(server_names)}
        for (direction, address), server_names in names.items()
        for host, port in [parse_address(address)]
    ]
    if not is_current:
        print_progress("No quorum answered, so the list may be outdated. Allow it, and run this again.")
    print_result(
        {"is_current": is_current, "rules": rules},
        format_records(rules, ["direction", "host", "port", "server"]),
    )
