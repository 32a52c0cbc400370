"""The connections, keys and buffers that one home's operations share on one event loop."""

from functools import cached_property
from typing import TYPE_CHECKING

from fedvault.client.keyring import Keyring
from fedvault.client.ledger_client import LedgerClient
from fedvault.client.shard_reader import ShardReader
from fedvault.disk.home import Home
from fedvault.disk.shard_buffers import BufferPool
from fedvault.network.pool import ConnectionPool

if TYPE_CHECKING:
    from fedvault.adapters.payload import PayloadLayout

# Enough for a payload, its shards, a model and a read window, so that a round allocates no new memory.
IDLE_BUFFER_PAYLOADS = 5


class Session:
    def __init__(self, home: Home) -> None:
        self.home, self.genesis = home, home.genesis
        self.pool = ConnectionPool(home.load_signing_key("client"))
        self.ledger = LedgerClient(self.genesis, self.pool, home.name, home.directory / "cache" / "head")
        self.buffers = BufferPool(IDLE_BUFFER_PAYLOADS * self.genesis.update_length)
        self.reader = ShardReader(self.pool, self.genesis.consortium_id, self.buffers)
        self.keyring = Keyring(home, "decryption")

    @cached_property
    def model_layout(self) -> "PayloadLayout":
        from fedvault.adapters.payload import PayloadLayout

        return PayloadLayout(self.genesis.spec, "float32")

    async def close(self) -> None:
        await self.pool.close()
