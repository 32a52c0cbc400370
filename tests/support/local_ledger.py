"""The reads of a LedgerClient, which a validator's own handler answers from a ledger in memory."""

from fedvault.formats import requests
from fedvault.formats.blocks import BlockBatch
from fedvault.formats.encoding import decode_typed, encode
from fedvault.services.validator.queries import LedgerQueries


class LocalLedgerClient:
    """`reply_sizes` has the bytes of each reply."""

    def __init__(self, ledger, data_directory):
        self._queries, self.reply_sizes = LedgerQueries(ledger, data_directory), []

    @property
    def head(self):
        return self._queries.ledger.head

    async def _call(self, request, reply_type):
        reply = encode(await self._queries.answer(request))
        self.reply_sizes.append(len(reply))
        return decode_typed(reply, reply_type)

    async def run_query(self, query, answer_type, head):
        return await self._call(requests.RunQuery(query, head.state.record_count), answer_type)

    async def fetch_batch(self, first_height, last_height):
        return await self._call(requests.GetBlocks(first_height, 0, 0, last_height), BlockBatch)
