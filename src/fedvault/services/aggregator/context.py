"""What the parts of an aggregator share."""

import asyncio
from collections.abc import Callable
from concurrent.futures import Executor
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

from fedvault.aggregation.partitions import Machine
from fedvault.formats.config import Endpoint
from fedvault.formats.encoding import Tag
from fedvault.formats.signatures import SigningKey
from fedvault.home.directory import Home
from fedvault.ledger.authorization import is_signed_by_aggregator
from fedvault.network.pool import ConnectionPool
from fedvault.remote.keyring import Keyring
from fedvault.remote.ledger_client import LedgerClient
from fedvault.remote.transfers import Transfers

T = TypeVar("T")


@dataclass(frozen=True, slots=True)
class AggregatorContext:
    home: Home
    key: SigningKey
    pool: ConnectionPool
    ledger: LedgerClient
    keyring: Keyring
    downloads: Transfers
    uploads: Transfers
    threads: Executor
    machine: Machine
    data_directory: Path
    _step_lock: asyncio.Lock = field(default_factory=asyncio.Lock, init=False)

    def get_peers(self) -> list[Endpoint]:
        aggregators = self.ledger.head.config.active_aggregators
        return [aggregator.endpoint for name, aggregator in aggregators.items() if name != self.home.name]

    async def run_in_thread(self, function: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self.threads, function)

    async def run_on_event_loop(self, function: Callable[[], T]) -> T:
        """Run `function`, after the event loop has polled its sockets since the previous one.

        Beside the reads, a thread costs more in handoffs of the interpreter lock than it gains (journal/204).
        """
        async with self._step_lock:
            await asyncio.sleep(0)
            return function()

    def sign(self, tag: Tag, value: object) -> bytes:
        return self.key.sign(tag, self.home.genesis.consortium_id, value)

    def is_signed_by(self, member: str, tag: Tag, value: object, signature: bytes) -> bool:
        """Return whether `member` is a current aggregator and its key signed `value`."""
        config = self.ledger.head.config
        return is_signed_by_aggregator(self.home.genesis, config, member, tag, value, signature)
