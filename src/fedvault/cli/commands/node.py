"""`fedvault node declare-lost`, `drain` and `reinstate`."""

from pathlib import Path
from typing import TYPE_CHECKING

import click

from fedvault.cli.client import open_client
from fedvault.cli.options import client_options, format_examples
from fedvault.cli.output import print_result

if TYPE_CHECKING:
    from fedvault.formats.repair import NodeState


def _set_state(name: str, state: "NodeState", consequence: str, home: Path, timeout: float) -> None:
    from msgspec import to_builtins

    from fedvault.client.storage_admin import set_node_state

    with open_client(home) as client:
        result = client.run(set_node_state(client.session, name, state), timeout)
    print_result(to_builtins(result), f"{name} is {state}. {consequence}")


@click.group()
def node() -> None:
    """Change the state of your own storage nodes."""


@node.command("declare-lost", epilog=format_examples("node declare-lost north-storage-2 --home ~/north"))
@click.argument("name")
@client_options()
def declare_lost(name: str, home: Path, timeout: float) -> None:
    """Rebuild the shards of node NAME on other nodes."""
    _set_state(name, "lost", "`fedvault storage status` shows the repair.", home, timeout)


@node.command("drain", epilog=format_examples("node drain north-storage-2 --home ~/north"))
@click.argument("name")
@client_options()
def drain_node(name: str, home: Path, timeout: float) -> None:
    """Copy the shards of node NAME to other nodes, while it keeps serving them."""
    consequence = "Keep it running until `fedvault storage status` shows that it has no shards."
    _set_state(name, "draining", consequence, home, timeout)


@node.command("reinstate", epilog=format_examples("node reinstate north-storage-2 --home ~/north"))
@click.argument("name")
@client_options()
def reinstate_node(name: str, home: Path, timeout: float) -> None:
    """Make the lost or draining node NAME active again."""
    _set_state(name, "active", "It keeps the shards that have not moved, and takes new ones.", home, timeout)
