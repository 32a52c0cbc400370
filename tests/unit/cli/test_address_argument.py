"""The warning about a server's address whose host name does not resolve."""

import socket

import click
import pytest
from click.testing import CliRunner

from fedvault.cli.addresses import address_argument


@pytest.mark.parametrize(
    ("address", "expected"), [("known.example:7400", False), ("typo.example:7400", True), ("no-port", False)]
)
def test_only_a_host_that_does_not_resolve_gets_a_warning(monkeypatch, address, expected):
    def get_address_info(host, _port, *, flags, **_options):
        if host != b"known.example" or flags:
            raise socket.gaierror(socket.EAI_NONAME, "Name or service not known")
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", ("127.0.0.1", 0))]

    @click.command()
    @address_argument
    def print_address(address):
        click.echo(address)

    monkeypatch.setattr(socket, "getaddrinfo", get_address_info)
    result = CliRunner().invoke(print_address, [address])
    assert (result.exit_code, result.stdout) == (0, f"{address}\n")
    assert ("warning: the lookup of host=" in result.stderr) == expected
