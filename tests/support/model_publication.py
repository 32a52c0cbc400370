"""The publisher of an attested model, with storage nodes that are functions."""

import asyncio
from contextlib import suppress
from types import SimpleNamespace

from fedvault.errors import UnavailableError
from fedvault.formats.blobs import Receipt, ReceiptClaim
from fedvault.formats.encoding import Tag
from fedvault.formats.governance import SetLinkRate
from fedvault.remote.transfers import Transfers
from fedvault.runtime.tasks import ConditionWaiters
from fedvault.services.aggregator.publication import ModelPublisher
from fedvault.shards.geometry import Geometry
from tests.support.coordinated_round import Round
from tests.support.governance import commit_changes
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

    async def call(self, endpoint, request, reply_type, timeout):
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


def list_pull_requests(slow_member_count, get_pull_seconds):
    """Certify a model after `slow_member_count` of 5 aggregators have declared 1 Mbit/s.

    Return each request's shard index and timeout. `get_pull_seconds` gets the size of all shards in Mbit.
    Shard 0 takes a tenth of that time, which makes the others late.
    """
    current, requests = Publication(slice_count=200), []
    current.uploads = Transfers(current, read_clock=read_loop_time)
    if names := current.head.config.aggregators[:slow_member_count]:
        commit_changes(current.consortium, current.ledger, *(SetLinkRate(name, 1) for name in names))
        current.coordinators[current.machine].set_head(current.head)
    header, call_node = current.table.attested.manifest.model.blob.header, current.call
    pull_seconds = get_pull_seconds(header.code.shard_count * Geometry(header).shard_bytes * 8 / 10**6)

    async def pull_slowly(endpoint, request, reply_type, timeout):
        requests.append((request.shard_index, timeout))
        seconds = pull_seconds if request.shard_index else pull_seconds / 10
        await asyncio.sleep(min(seconds, timeout))
        if timeout < seconds:
            raise UnavailableError("no reply", "timeout")
        return await call_node(endpoint, request, reply_type, timeout)

    current.call = pull_slowly
    with suppress(UnavailableError):
        current.certify_model()
    return requests
