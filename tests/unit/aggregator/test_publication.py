"""The upload of a model by an aggregator that gets no further report from its peers."""

import asyncio
from types import SimpleNamespace

import pytest

from fedvault.errors import RefusedError, UnavailableError
from fedvault.formats.blobs import Receipt, ReceiptClaim
from fedvault.formats.encoding import Tag
from fedvault.remote.transfers import Transfers
from fedvault.runtime.tasks import ConditionWaiters
from fedvault.services.aggregator.publication import ModelPublisher
from tests.support.coordinated_round import Round
from tests.support.governance import create_key_rotation
from tests.support.pools import UnmeasuredPool
from tests.support.virtual_time import run_in_virtual_time


class Publication(Round, UnmeasuredPool):
    """An attested round. It is also the publisher's ledger client and connection pool."""

    def __init__(self):
        super().__init__()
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


def test_publisher_without_approvals_returns_to_the_default_holders():
    current = Publication()
    config, default_receipts = current.head.config, current.consortium.create_model(current.head).receipts
    for node in config.node_owners[default_receipts[0].node_id].storage_nodes:
        current.uploads.record_failure(node.endpoint)
    current.certify_model()
    assert current.ledger.head.block.records[0].receipts == default_receipts


def test_retry_after_failed_requests_asks_only_the_default_holders():
    """Their pulls are still running, and another node would start a new one."""
    current, endpoints = Publication(), set()
    config, default_receipts = current.head.config, current.consortium.create_model(current.head).receipts
    publisher, call_node = current.create_publisher(), current.call

    async def record_call(endpoint, *arguments, **options):
        endpoints.add(endpoint)
        return await call_node(endpoint, *arguments, **options)

    async def certify_twice():
        current.refusal = UnavailableError("no reply", "timeout")
        with pytest.raises(UnavailableError):
            await publisher.certify_model(current.table)
        current.refusal, current.call = None, record_call
        await publisher.certify_model(current.table)

    current.uploads.health.is_suspect = lambda peer, _: (
        peer == config.nodes[default_receipts[0].node_id].endpoint
    )
    run_in_virtual_time(certify_twice())
    assert endpoints == {config.nodes[receipt.node_id].endpoint for receipt in default_receipts}


def test_refusal_ends_the_upload_once_an_attester_has_replaced_its_key():
    current = Publication()
    attester = min(
        {item.member for item in current.table.attested.attestations} - {current.machine.organization}
    )
    current.commit(create_key_rotation(current.consortium, current.head, attester, "aggregator"))
    current.refusal = RefusedError("a node's refusal")
    with pytest.raises(RefusedError, match=f"ATTESTATION signature of '{attester}'"):
        current.certify_model()
