"""Serving a round's other aggregators the ciphertext that this machine has read (journal/541)."""

import asyncio
from collections import defaultdict
from collections.abc import Mapping

from fedvault.errors import RefusedError
from fedvault.formats.aggregator_requests import ReadRetainedStripe
from fedvault.network.server import Reply
from fedvault.remote.ledger_client import LedgerClient
from fedvault.services.aggregator.round_runner import RoundRunner
from fedvault.services.aggregator.workspace import Workspace
from fedvault.services.read_limits import ReadLimiter
from fedvault.services.reply_slots import acquire_reply_slot
from fedvault.shards.errors import describe_blob
from fedvault.shards.geometry import Geometry

# The unsent replies to one organization. A further read waits.
MAX_REPLIES_PER_PEER = 8


class StripeServer:
    """The handler of ReadRetainedStripe for one task, whose `runners` are by round."""

    def __init__(self, ledger: LedgerClient, runners: Mapping[int, RoundRunner]) -> None:
        self._ledger, self._runners, self._limiter = ledger, runners, ReadLimiter()
        self._slots: defaultdict[str, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(MAX_REPLIES_PER_PEER)
        )

    async def _read_ciphertext(self, sender: str, request: ReadRetainedStripe) -> tuple[bytes, bytes]:
        """An input was certified at or before `head`, so a stale head gives a former reader no later one."""
        head, blob = self._ledger.head, request.blob
        if sender not in head.config.active_aggregators:
            raise RefusedError(f"{sender} is not an aggregator of the task {request.task!r}")
        is_current = request.round_id == head.state.round.round_id
        runner = self._runners.get(request.round_number) if is_current else None
        if runner is None or (table := runner.find_table(blob)) is None:
            raise RefusedError(f"this aggregator lacks {describe_blob(blob.header)}", "not_found")
        geometry = Geometry(blob.header)
        blob_bytes = geometry.data_shards * geometry.shard_bytes + geometry.table_bytes
        self._limiter.check_limit(sender, blob, blob_bytes)
        value, chunks = table.hashes, b""
        if request.stripe is not None:
            value, chunks = await runner.workspace.call_method(Workspace.read_chunks, request.stripe, blob)
        # A refused read costs nothing, because the sender repeats it until some machine has the stripe.
        self._limiter.record_read(sender, blob, len(value) + len(chunks))
        return value, chunks

    async def read_stripe(self, sender: str, request: ReadRetainedStripe) -> Reply:
        async with acquire_reply_slot(self._slots[sender]) as release:
            return Reply(*await self._read_ciphertext(sender, request), release)
