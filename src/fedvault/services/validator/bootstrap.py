"""Catch-up for a validator whose view of the membership is too old for the consensus connections.

With an old or empty disk it may know none of its peers' current keys, nor which of its own keys is in force.
It then asks the addresses that it knows, and the bootstrap addresses, under any server key: a batch of blocks
verifies itself.
"""

import asyncio
import logging
from collections.abc import Callable, Sequence
from contextlib import suppress
from itertools import count

from fedvault.consensus.events import BatchFetched, Event
from fedvault.consensus.replica import Replica
from fedvault.consensus.settings import MAX_SYNC_BATCH_BYTES
from fedvault.errors import FedvaultError
from fedvault.formats.blocks import BlockBatch
from fedvault.formats.config import Config, Endpoint, Member
from fedvault.formats.requests import GetBlocks
from fedvault.formats.signatures import SigningKey
from fedvault.network.pool import ANY_SERVER_KEY, ConnectionPool
from fedvault.remote.head_cache import BOOTSTRAP_ADVICE
from fedvault.remote.validators import MIN_REPLY_BYTES_PER_SECOND

STALL_SECONDS = 2.0
FETCH_TIMEOUT_SECONDS = 5.0
# A source's first batch. The size doubles after each reply that takes less than FETCH_TIMEOUT_SECONDS.
FIRST_BATCH_BYTES = 2**16
WARNING_ATTEMPT_COUNT = 15
# The next source is asked after this long, because a faulty one can send each block just in time.
MAX_SOURCE_SECONDS = 30.0

logger = logging.getLogger(__name__)


def _select_address(
    config: Config, members: Sequence[Member], bootstrap_addresses: Sequence[str], attempt: int
) -> str:
    """Alternate between the validators of `members` and the `bootstrap_addresses` that `config` lacks."""
    known = {name: endpoint.address for name, endpoint in config.validator_endpoints.items()}
    groups = [[known[member.name] for member in members]]
    if unknown := [address for address in bootstrap_addresses if address not in known.values()]:
        groups.insert(0, unknown)
    index, group_index = divmod(attempt, len(groups))
    return groups[group_index][index % len(groups[group_index])]


async def _fetch_batches(
    replica: Replica,
    pool: ConnectionPool,
    endpoint: Endpoint,
    deadline: float,
    add_event: Callable[[Event], None],
) -> None:
    """Start no request after `deadline`, and raise TimeoutError FETCH_TIMEOUT_SECONDS after it."""
    ledger, loop, max_bytes = replica.ledger, asyncio.get_running_loop(), FIRST_BATCH_BYTES
    while (start_time := loop.time()) < deadline:
        max_bytes = min(max_bytes, MAX_SYNC_BATCH_BYTES)
        request = GetBlocks(ledger.head.header.height + 1, ledger.verifier.epoch, max_bytes=max_bytes)
        async with asyncio.timeout_at(deadline + FETCH_TIMEOUT_SECONDS):
            batch = await pool.call(
                endpoint,
                request,
                BlockBatch | None,
                timeout=FETCH_TIMEOUT_SECONDS,
                min_message_rate=MIN_REPLY_BYTES_PER_SECOND,
            )
        if not batch:
            return
        if loop.time() < start_time + FETCH_TIMEOUT_SECONDS:
            max_bytes *= 2
        add_event(BatchFetched(batch))
        await asyncio.sleep(0.01)
        has_blocks = ledger.head.header.height >= request.first_height
        has_epochs = ledger.verifier.epoch > request.epoch
        if not (ledger.is_catching_up if has_blocks else has_epochs):
            return


async def fetch_blocks_when_stalled(
    replica: Replica,
    load_keys: Callable[[], Sequence[SigningKey]],
    add_event: Callable[[Event], None],
    list_addresses: Callable[[], Sequence[str]] = tuple,
) -> None:
    """Run forever. While the head of `replica` advances, ask one source in each MAX_SOURCE_SECONDS.

    The only peer that the replica can reach may be faulty, and send each block just in time.
    """
    ledger, loop = replica.ledger, asyncio.get_running_loop()
    failure_count, attempts = 0, count(2 * (replica.validators.own_index or 0))
    deadline = loop.time() + MAX_SOURCE_SECONDS
    while True:
        head = ledger.head
        await asyncio.sleep(STALL_SECONDS)
        members = replica.list_bootstrap_sources()
        failure_count = failure_count + 1 if members and ledger.head is head else 0
        if not members or (ledger.head is not head and loop.time() < deadline):
            continue
        head = ledger.head
        if failure_count == WARNING_ATTEMPT_COUNT and not replica.is_ready:
            logger.warning("still recovering at height %d; %s", head.header.height, BOOTSTRAP_ADVICE)
        address = _select_address(head.config, members, list_addresses(), next(attempts))
        endpoint, deadline = Endpoint(address, ANY_SERVER_KEY), loop.time() + MAX_SOURCE_SECONDS
        for key in reversed(load_keys()):
            pool = ConnectionPool(key)
            try:
                with suppress(FedvaultError, TimeoutError):
                    await _fetch_batches(replica, pool, endpoint, deadline, add_event)
                    break
            finally:
                await pool.close()
