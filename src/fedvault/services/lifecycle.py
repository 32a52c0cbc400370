"""What every server process is started with."""

from dataclasses import dataclass
from pathlib import Path

from fedvault.home.directory import Home
from fedvault.services.owner_marker import DirectoryOwner

# A server whose key the ledger has replaced reads its key file again at this interval.
KEY_POLL_SECONDS = 1.0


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

    @property
    def directory_owner(self) -> DirectoryOwner:
        return DirectoryOwner(self.home.genesis.consortium_id.hex(), self.home.name, self.key_name)
