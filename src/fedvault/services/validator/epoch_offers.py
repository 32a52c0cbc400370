"""Sends epoch proofs to the validators that do not vote, and receives them from any sender.

A validator with an old disk refuses the keys of those that joined later, and could form a quorum of its own
epoch with other such validators. So offers use a key that anyone can derive from the consortium id. That key
may send nothing else, learns only the recipient's epoch, and has the limits of one organization.
"""

from collections.abc import Callable, Sequence
from contextlib import suppress

from fedvault.consensus.events import EpochsOffered, Event
from fedvault.consensus.replica import Replica
from fedvault.errors import FedvaultError
from fedvault.formats.blocks import EpochProof
from fedvault.formats.config import Endpoint, Identity
from fedvault.formats.encoding import Signature, Struct, Tag, compute_digest
from fedvault.formats.signatures import SigningKey, is_signature_valid
from fedvault.ledger.config_rules import check_address
from fedvault.ledger.prover import select_epoch_page
from fedvault.network.pool import ANY_SERVER_KEY, ConnectionPool
from fedvault.runtime.tasks import gather_all, sleep_until_tick

OFFER_INTERVAL_SECONDS = 1.0
OFFER_TIMEOUT_SECONDS = 5.0
# No organization can have this name.
OFFER_IDENTITY = Identity("validator", "(epoch offers)", "(epoch offers)")


class OfferEpochs(Struct, frozen=True, tag="offer_epochs"):
    """A page of epoch proofs. Reply: the recipient's epoch before it has verified them.

    `source` is a validator that has the blocks, and `signature` is its VALIDATOR_ADDRESS signature of its
    address. Without it, anyone could direct the recipient's connections.
    """

    proofs: tuple[EpochProof, ...]
    source: Endpoint
    signature: Signature


def derive_offer_key(consortium_id: bytes) -> SigningKey:
    return SigningKey(compute_digest(Tag.EPOCH_OFFER_KEY, consortium_id))


class EpochExchange:
    """Both ends of the offers of the validator with `key`."""

    def __init__(
        self,
        replica: Replica,
        key: SigningKey,
        add_event: Callable[[Event], None],
        bootstrap_addresses: Sequence[str],
    ) -> None:
        self._replica, self._ledger, self._key, self._add_event = replica, replica.ledger, key, add_event
        self._consortium_id = replica.ledger.genesis.consortium_id
        self._bootstrap_addresses = bootstrap_addresses
        self.offer_key = derive_offer_key(self._consortium_id)
        self._source_addresses: dict[bytes, str] = {}

    def list_addresses(self) -> list[str]:
        """Return the addresses that may have later blocks than the validators of the head's config."""
        return list(dict.fromkeys([*self._source_addresses.values(), *self._bootstrap_addresses]))

    def receive_offer(self, offer: OfferEpochs) -> int:
        verifier, address, key = self._ledger.verifier, offer.source.address, offer.source.public_key
        if offer.proofs:
            self._add_event(EpochsOffered(offer.proofs))
        elif key in verifier.validator_keys and is_signature_valid(
            key, Tag.VALIDATOR_ADDRESS, self._consortium_id, address, offer.signature
        ):
            check_address(address)
            self._source_addresses[key] = address
        return verifier.epoch

    async def _send_offers(self, pool: ConnectionPool, address: str, source: Endpoint) -> None:
        """Ask for the recipient's epoch, and send the next page if it lacks one."""
        signature = self._key.sign(Tag.VALIDATOR_ADDRESS, self._consortium_id, source.address)

        async def send_page(proofs: tuple[EpochProof, ...]) -> int:
            offer, endpoint = OfferEpochs(proofs, source, signature), Endpoint(address, ANY_SERVER_KEY)
            return await pool.call(endpoint, offer, int, timeout=OFFER_TIMEOUT_SECONDS)

        with suppress(FedvaultError):
            epoch = max(0, await send_page(()))
            if page := select_epoch_page(self._ledger.verifier.epoch_proofs[epoch:]):
                await send_page(page)

    async def run(self) -> None:
        ledger, pool = self._ledger, ConnectionPool(self.offer_key)
        try:
            while True:
                await sleep_until_tick(OFFER_INTERVAL_SECONDS)
                endpoints, own_key = ledger.head.config.validator_endpoints, self._key.public_key
                source = next((item for item in endpoints.values() if item.public_key == own_key), None)
                if source is None or ledger.verifier.epoch == 0:
                    continue
                addresses = {endpoints[item.name].address for item in self._replica.list_bootstrap_sources()}
                if ledger.ending_commit:
                    addresses.update(self.list_addresses())
                addresses.discard(source.address)
                await gather_all(self._send_offers(pool, address, source) for address in addresses)
        finally:
            await pool.close()
