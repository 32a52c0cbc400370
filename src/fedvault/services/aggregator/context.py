"""What the parts of an aggregator share. Each task has a copy, whose `ledger` selects that task."""

import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from fedvault.aggregation.partitions import Machine
from fedvault.formats.definitions import Definition
from fedvault.formats.encoding import Tag
from fedvault.formats.signatures import SigningKey
from fedvault.home.directory import Home
from fedvault.ledger.access.authorization import is_signed_by_aggregator
from fedvault.network.pool import ConnectionPool
from fedvault.remote.keyring import Keyring
from fedvault.remote.ledger_client import LedgerClient
from fedvault.remote.transfers import Transfers
from fedvault.services.aggregator.initial_models import InitialModels
from fedvault.services.workers import Worker


@dataclass(frozen=True, slots=True)
class AggregatorContext:
    home: Home
    key: SigningKey
    pool: ConnectionPool
    ledger: LedgerClient
    keyring: Keyring
    downloads: Transfers
    uploads: Transfers
    workers: Sequence[Worker]
    machine: Machine
    data_directory: Path
    initial_models: InitialModels
    # Multiplies the timeouts after which other machines take over. Where aggregators share cores, a takeover
    # slows the machine that it replaces, and so causes further ones. Only the demo raises it (journal/2720).
    timeout_factor: float = 1.0

    def read_round_clock(self) -> float:
        """Return the time for a round's timers, whose unit is `timeout_factor` seconds."""
        return time.monotonic() / self.timeout_factor

    @property
    def definition(self) -> Definition:
        return self.home.genesis.get_definition(self.ledger.head.config)

    def sign(self, tag: Tag, value: object) -> bytes:
        return self.key.sign(tag, self.home.genesis.consortium_id, value)

    def is_signed_by(self, member: str, tag: Tag, value: object, signature: bytes) -> bool:
        """Return whether `member` is a current aggregator and its key signed `value`."""
        config = self.ledger.head.config
        return is_signed_by_aggregator(self.home.genesis, config, member, tag, value, signature)
