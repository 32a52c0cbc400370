"""A client for one command."""

import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING

from fedvault.cli.output import escape_text

if TYPE_CHECKING:
    from fedvault.client.api import Client


@contextmanager
def open_client(home: Path) -> "Iterator[Client]":
    """Yield the home's client. A terminal on standard error shows the stage that the command is in."""
    from fedvault.client.api import Client

    if not sys.stderr.isatty():
        with Client(home) as client:
            yield client
        return
    from rich.console import Console
    from rich.text import Text

    with (
        Console(stderr=True).status("connecting") as status,
        Client(home, lambda stage: status.update(Text(escape_text(stage)))) as client,
    ):
        yield client
