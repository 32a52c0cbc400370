"""The argument for a server's address."""

from contextlib import suppress

import click

from fedvault.cli.output import print_progress
from fedvault.errors import InvalidInputError


def _warn_of_unresolved_host(_context: click.Context, _parameter: click.Parameter, address: str) -> str:
    """This is no refusal, because the peers may use other DNS servers than the machine with the admin key."""
    import asyncio

    from fedvault.home.addresses import check_server_address
    from fedvault.network.resolver import Resolver
    from fedvault.network.sockets import parse_address

    # The command reports a malformed address.
    with suppress(InvalidInputError):
        check_server_address(address)
        try:
            asyncio.run(Resolver().resolve_host(parse_address(address)[0]))
        except OSError as error:
            print_progress(
                f"warning: {error}. If the other members cannot resolve it either, correct it with "
                "`fedvault governance set-address`"
            )
    return address


address_argument = click.argument("address", callback=_warn_of_unresolved_host)
