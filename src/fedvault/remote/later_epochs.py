"""Asks the storage nodes and aggregators whether the validators' epoch has ended (journal/1560)."""

from contextlib import suppress

from fedvault.errors import FedvaultError
from fedvault.formats.blocks import EpochProof
from fedvault.formats.config import Config, Endpoint
from fedvault.formats.requests import GetEpochProof
from fedvault.ledger.proofs import Verifier
from fedvault.network.pool import ConnectionPool
from fedvault.runtime.tasks import gather_all


async def fetch_epoch_proofs(pool: ConnectionPool, config: Config, verifier: Verifier) -> None:
    """Advance `verifier` if a node or aggregator of `config` proves that its epoch has ended.

    A silent server keeps this from returning, so the caller runs it in the background, and cancels it.
    A member's nodes are asked one at a time, which bounds the calls in progress by the number of members.
    """

    async def ask_servers(endpoints: list[Endpoint]) -> None:
        for endpoint in endpoints:
            with suppress(FedvaultError):
                if proof := await pool.call(endpoint, GetEpochProof(verifier.epoch), EpochProof | None):
                    verifier.advance_epochs([proof])

    groups = [[node.endpoint for node in member.storage_nodes] for member in config.active_members.values()]
    groups += (list(aggregator.endpoints) for aggregator in config.all_aggregators.values())
    await gather_all(map(ask_servers, groups))
