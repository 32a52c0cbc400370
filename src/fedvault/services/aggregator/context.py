"""What the parts of an aggregator share."""

from dataclasses import dataclass

from fedvault.formats.config import Endpoint
from fedvault.formats.encoding import Tag
from fedvault.formats.signatures import SigningKey, is_signature_valid
from fedvault.home.directory import Home
from fedvault.network.pool import ConnectionPool
from fedvault.remote.hedging import NodeHealth
from fedvault.remote.keyring import Keyring
from fedvault.remote.ledger_client import LedgerClient


@dataclass(frozen=True, slots=True)
class AggregatorContext:
    home: Home
    key: SigningKey
    pool: ConnectionPool
    ledger: LedgerClient
    keyring: Keyring
    health: NodeHealth

    def get_peers(self) -> list[Endpoint]:
        aggregators = self.ledger.head.config.active_aggregators
        return [aggregator.endpoint for name, aggregator in aggregators.items() if name != self.home.name]

    def sign(self, tag: Tag, value: object) -> bytes:
        return self.key.sign(tag, self.home.genesis.consortium_id, value)

    def is_signed_by(self, member: str, tag: Tag, value: object, signature: bytes) -> bool:
        """Return whether `member` is a current aggregator and its key signed `value`."""
        aggregator = self.ledger.head.config.active_aggregators.get(member)
        return aggregator is not None and is_signature_valid(
            aggregator.endpoint.public_key, tag, self.home.genesis.consortium_id, value, signature
        )
