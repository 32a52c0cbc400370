"""Asks the storage nodes and aggregators whether the validators' epoch has ended (journal/1560)."""

import asyncio
from contextlib import suppress

from fedvault.errors import FedvaultError, IntegrityError
from fedvault.formats.blocks import EpochProof
from fedvault.formats.config import Config, Endpoint
from fedvault.formats.requests import GetEpochProof
from fedvault.ledger.proofs import Verifier
from fedvault.network.pool import ConnectionPool
from fedvault.runtime.tasks import gather_all

# The queries must leave a proxy's tunnels and the process's descriptors to the submission.
MAX_TEMPORARY_CONNECTIONS = 4
# A query that times out gives up its connection, and queues again with twice the timeout.
INITIAL_TIMEOUT_SECONDS = 1.0
# This fits the keys and signatures of 300 validators, and several hundred trailers.
MAX_PROOF_BYTES = 128 << 10


async def fetch_epoch_proofs(pool: ConnectionPool, config: Config, verifier: Verifier) -> None:
    """Advance `verifier` if a node or aggregator of `config` proves that its epoch has ended.

    A silent server keeps this from returning, so the caller runs it in the background, and cancels it.
    A member's nodes are asked one at a time, until one sends an invalid proof. `pool` gains no connection.
    """
    connection_slots = asyncio.Semaphore(MAX_TEMPORARY_CONNECTIONS)

    async def request_proof(source: ConnectionPool, endpoint: Endpoint) -> None:
        request = GetEpochProof(verifier.epoch)
        if proof := await source.call(endpoint, request, EpochProof | None, max_reply_bytes=MAX_PROOF_BYTES):
            verifier.advance_epochs([proof])

    async def ask_server(endpoint: Endpoint) -> None:
        timeout = INITIAL_TIMEOUT_SECONDS
        while not pool.has_connection(endpoint):
            with suppress(TimeoutError):
                async with connection_slots, pool.open_temporary_pool() as source, asyncio.timeout(timeout):
                    return await request_proof(source, endpoint)
            timeout *= 2
        await request_proof(pool, endpoint)

    async def ask_servers(endpoints: list[Endpoint]) -> None:
        for endpoint in endpoints:
            try:
                await ask_server(endpoint)
            except IntegrityError:
                return
            except FedvaultError:
                continue

    groups = [list(aggregator.endpoints) for aggregator in config.all_aggregators.values()]
    groups += ([node.endpoint for node in member.storage_nodes] for member in config.active_members.values())
    await gather_all(map(ask_servers, groups))
