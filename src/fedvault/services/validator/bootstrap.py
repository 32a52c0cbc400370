"""Catch-up for a validator whose view of the membership is too old for the consensus connections.

With an old or empty disk it may know none of its peers' current keys, nor which of its own keys is in force.
It then asks the addresses that it knows, under any server key: a batch of blocks verifies itself.
"""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress
from itertools import count

from fedvault.consensus.events import BatchFetched, Event
from fedvault.consensus.replica import Replica
from fedvault.consensus.settings import MAX_SYNC_BATCH_BYTES
from fedvault.errors import FedvaultError
from fedvault.formats.blocks import BlockBatch
from fedvault.formats.config import Endpoint
from fedvault.formats.requests import GetBlocks
from fedvault.formats.signatures import SigningKey
from fedvault.network.pool import ANY_SERVER_KEY, ConnectionPool

STALL_SECONDS = 2.0
FETCH_TIMEOUT_SECONDS = 5.0
# The next source is asked after this long, because a faulty one can send each block just in time.
MAX_SOURCE_SECONDS = 30.0


async def fetch_blocks_when_stalled(
    replica: Replica, load_keys: Callable[[], Sequence[SigningKey]], add_event: Callable[[Event], None]
) -> None:
    """Run forever. Act only while the head of `replica` does not advance."""
    ledger, loop = replica.ledger, asyncio.get_running_loop()
    for attempt in count(replica.validators.own_index or 0):
        head = ledger.head
        await asyncio.sleep(STALL_SECONDS)
        members = replica.list_bootstrap_sources()
        if not members or ledger.head is not head:
            continue
        source = head.config.validator_endpoints[members[attempt % len(members)].name]
        endpoint, deadline = Endpoint(source.address, ANY_SERVER_KEY), loop.time() + MAX_SOURCE_SECONDS
        for key in reversed(load_keys()):
            request = GetBlocks(head.header.height + 1, ledger.verifier.epoch, max_bytes=MAX_SYNC_BATCH_BYTES)
            pool = ConnectionPool(key)
            try:
                with suppress(FedvaultError):
                    while loop.time() < deadline and (
                        batch := await pool.call(
                            endpoint, request, BlockBatch | None, timeout=FETCH_TIMEOUT_SECONDS
                        )
                    ):
                        add_event(BatchFetched(batch))
                        await asyncio.sleep(0.01)
                        has_blocks = ledger.head.header.height >= request.first_height
                        has_epochs = ledger.verifier.epoch > request.epoch
                        if not (ledger.is_catching_up if has_blocks else has_epochs):
                            break
                        request = GetBlocks(
                            ledger.head.header.height + 1, ledger.verifier.epoch, max_bytes=request.max_bytes
                        )
                    break
            finally:
                await pool.close()
