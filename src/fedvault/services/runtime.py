"""What every server process is started with."""

from dataclasses import dataclass
from pathlib import Path

from fedvault.disk.home import Home


@dataclass(frozen=True, slots=True)
class ServiceOptions:
    """`key_name` selects the process's key in `home`: validator, storage-N or aggregator.

    `listen_address` defaults to the address that the ledger has for that key. A service is a coroutine
    function of these options. It runs until it is cancelled, and then releases what it holds.
    """

    home: Home
    key_name: str
    data_directory: Path
    listen_address: str | None = None
