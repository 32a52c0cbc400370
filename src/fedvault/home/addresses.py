"""The check of a server's address as an operator types it. The ledger's own rule checks only its form."""

import ipaddress
import re

from fedvault.errors import InvalidInputError
from fedvault.ledger.config_rules import check_address

# No top-level domain is a number, and resolvers disagree about such hosts: glibc reads 010 as 8.
_NUMERIC_HOST_PATTERN = re.compile(r"\[.*\]|(.*\.)?([0-9]+|0x[0-9a-f]+)\.?", re.IGNORECASE)


def check_server_address(address: str) -> None:
    """Raise InvalidInputError if no peer could ever connect to `address`."""
    check_address(address)
    host = address.rpartition(":")[0]
    if not _NUMERIC_HOST_PATTERN.fullmatch(host):
        return
    try:
        parsed = ipaddress.IPv6Address(host[1:-1]) if host.startswith("[") else ipaddress.IPv4Address(host)
    except ValueError as error:
        raise InvalidInputError(f"address={address!r} has an invalid IP address: {error}") from None
    if parsed.is_unspecified or parsed.is_multicast or host == "255.255.255.255":
        raise InvalidInputError(
            f"address={address!r} names no single host; expected the address to which the other members "
            "connect. To bind another one, use `fedvault serve --listen`"
        )
