"""The publisher of an attested model, with storage nodes that are functions."""

import asyncio
import math
from types import SimpleNamespace

from fedvault.formats.blobs import Receipt, ReceiptClaim
from fedvault.formats.encoding import Tag
from fedvault.formats.requests import GetStatus
from fedvault.remote.transfers import Transfers
from fedvault.runtime.tasks import ConditionWaiters
from fedvault.services.aggregator.publication import ModelPublisher
from tests.support.coordinated_round import Round
from tests.support.pools import UnmeasuredPool
from tests.support.virtual_time import read_loop_time, run_in_virtual_time


class Publication(Round, UnmeasuredPool):
    """An attested round. It is also the publisher's ledger client and connection pool."""

    def __init__(self, **options):
        super().__init__(**options)
        self.close()
        self.run()
        self.table, self.refusal, self.uploads = self.tables[0], None, Transfers(self)
        self.machine = next(
            item for item in self.committee if self.coordinators[item].model_table is self.table
        )

    @property
    def head(self):
        return self.ledger.head

    async def find_confirmed_head(self):
        return self.ledger.head

    async def wait_for_head(self, min_height):
        await asyncio.Event().wait()

    async def submit_record(self, record):
        return self.consortium.commit(self.ledger, record)

    async def call(self, endpoint, request, reply_type, timeout, **options):
        await asyncio.sleep(0.01)
        if self.refusal:
            raise self.refusal
        claim = ReceiptClaim(self.table.attested.manifest.model.blob, request.shard_index, 0)
        return Receipt(0, self.consortium.sign(endpoint.public_key, Tag.RECEIPT, claim))

    def create_publisher(self):
        home = SimpleNamespace(name=self.machine.organization, genesis=self.consortium.genesis)
        context = SimpleNamespace(
            home=home, ledger=self, pool=self, uploads=self.uploads, sign=lambda *_: bytes(64)
        )
        return ModelPublisher(context, self.coordinators[self.machine], ConditionWaiters(), lambda: None)

    def certify_model(self):
        run_in_virtual_time(self.create_publisher().certify_model(self.table))


def list_pull_requests(pull_seconds, progress_seconds=math.inf, **options):
    """Certify a model, and return the time and the shard index of each request for a pull.

    The first pull of shard i takes `pull_seconds[i]`, and a later one 1 s. The holders report new bytes until
    `progress_seconds`.
    """
    current, requests = Publication(slice_count=200, **options), []
    current.uploads, call_node = Transfers(current, read_clock=read_loop_time), current.call

    async def pull_slowly(endpoint, request, reply_type, timeout, **options):
        if isinstance(request, GetStatus):
            return SimpleNamespace(gauges={"received_bytes_total": min(read_loop_time(), progress_seconds)})
        is_first = all(index != request.shard_index for _, index in requests)
        requests.append((read_loop_time(), request.shard_index))
        async with asyncio.timeout(timeout):
            await asyncio.sleep(pull_seconds[request.shard_index] if is_first else 1)
        return await call_node(endpoint, request, reply_type, timeout)

    current.call = pull_slowly
    current.certify_model()
    return requests
