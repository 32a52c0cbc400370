"""A certification against a ledger in memory, while one member's nodes invalidate their receipts."""

import asyncio

import pytest

from fedvault.errors import RefusedError, UnavailableError
from fedvault.formats.blobs import Receipt, ReceiptClaim
from fedvault.formats.encoding import Tag
from fedvault.ledger.access.authorization import check_receipts
from fedvault.ledger.storage.placement import rank_update_nodes
from fedvault.remote.certification import UPLOAD_STAGE, certify_blob
from fedvault.remote.shard_writer import Upload
from fedvault.remote.transfers import Transfers
from fedvault.runtime.tasks import run_with_timeout, set_stage
from tests.support.consortium import Consortium
from tests.support.governance import create_key_rotation
from tests.support.pools import UnmeasuredPool
from tests.support.repair import create_empty_start_record
from tests.support.virtual_time import run_in_virtual_time

MAX_LOOP_ITERATIONS = 1000


class MemoryLedgerClient:
    """A LedgerClient whose records are the receipts of `blob`. It retries invalid ones, like the real one."""

    def __init__(self, ledger, blob):
        self._ledger, self._blob, self.head = ledger, blob, ledger.head

    async def wait_for_head(self, min_height, **options):
        while self._ledger.head.header.height < min_height:
            await asyncio.sleep(0)
        self.head = self._ledger.head
        return self.head

    async def submit_record(self, receipts):
        config = self._ledger.head.config
        try:
            check_receipts(self._ledger.genesis.consortium_id, config, config, self._blob, receipts)
        except UnavailableError:
            await asyncio.Event().wait()
        return receipts


def test_member_that_invalidates_its_receipt_is_replaced_once_and_without_a_timer():
    consortium, rotated_nodes = Consortium(), []
    ledger, consortium_id = consortium.create_ledger(), consortium.consortium_id
    config, blob = ledger.head.config, consortium.create_blob(ledger.head, "member-00", bytes(32))
    faulty = config.node_owners[rank_update_nodes(config, consortium_id, 1, "member-00")[1]].name

    async def send(node, shard_index):
        identity = ledger.head.config.identities[node.endpoint.public_key]
        if identity.organization == faulty:
            rotated_nodes.append(identity.name.removeprefix(f"{faulty}-"))
            consortium.commit(ledger, create_key_rotation(consortium, ledger.head, faulty, rotated_nodes[-1]))
        claim = ReceiptClaim(blob, shard_index, 0)
        return Receipt(0, consortium.sign(node.endpoint.public_key, Tag.RECEIPT, claim))

    async def certify():
        transfers = Transfers(UnmeasuredPool())
        upload = Upload(consortium_id, blob, config.storage, transfers, send)
        task = asyncio.create_task(certify_blob(MemoryLedgerClient(ledger, blob), upload, tuple))
        for _ in range(MAX_LOOP_ITERATIONS):
            await asyncio.sleep(0)
        assert task.done()
        return task.result()

    assert faulty not in {config.node_owners[receipt.node_id].name for receipt in asyncio.run(certify())}
    assert len(rotated_nodes) == 1


@pytest.mark.parametrize("is_first_receipt_forged", [False, True])
def test_nodes_that_restart_during_an_upload_get_one_shard_each(is_first_receipt_forged):
    consortium, receivers = Consortium(), []
    ledger, consortium_id = consortium.create_ledger(), consortium.consortium_id
    config, blob = ledger.head.config, consortium.create_blob(ledger.head, "member-00", bytes(32))

    async def send(node, shard_index):
        receivers.append(node.node_id)
        if is_first_receipt_forged and len(receivers) == 1:
            return Receipt(0, bytes(64))
        consortium.commit(ledger, create_empty_start_record(consortium, ledger.head, node.node_id))
        value = ReceiptClaim(blob, shard_index, 0).build_signed_value(1)
        return Receipt(0, consortium.sign(node.endpoint.public_key, Tag.RECEIPT, value))

    async def find_confirmed_head():
        return ledger.head

    async def complete_upload():
        transfers = Transfers(UnmeasuredPool())
        upload = Upload(consortium_id, blob, config.storage, transfers, send, read_head=find_confirmed_head)
        return await upload.complete(config)

    receipts = asyncio.run(complete_upload())
    check_receipts(consortium_id, ledger.head.config, config, blob, receipts)
    assert len(receivers) == len(receipts) + is_first_receipt_forged


@pytest.mark.parametrize("renews", [True, False])
def test_holder_that_voids_every_receipt_or_renews_none_is_replaced(renews):
    consortium, renewals = Consortium(), []
    ledger, consortium_id = consortium.create_ledger(), consortium.consortium_id
    config, blob = ledger.head.config, consortium.create_blob(ledger.head, "member-00", bytes(32))
    faulty = rank_update_nodes(config, consortium_id, 1, "member-00")[1]

    async def send(node, shard_index):
        value = ReceiptClaim(blob, shard_index, 0).build_signed_value(node.empty_start_count)
        if node.node_id == faulty:
            consortium.commit(ledger, create_empty_start_record(consortium, ledger.head, faulty))
        return Receipt(0, consortium.sign(node.endpoint.public_key, Tag.RECEIPT, value))

    async def renew(node, shard_index):
        renewals.append(node.node_id)
        return await (send(node, shard_index) if renews else asyncio.Event().wait())

    async def certify():
        upload = Upload(consortium_id, blob, config.storage, Transfers(UnmeasuredPool()), send, renew=renew)
        return await certify_blob(MemoryLedgerClient(ledger, blob), upload, tuple)

    assert faulty not in {receipt.node_id for receipt in run_in_virtual_time(certify())[0]}
    assert renewals == [faulty]


@pytest.mark.parametrize("is_refusal", [False, True], ids=["invalid receipt", "refusal"])
def test_timeout_names_the_upload_after_a_read_barrier_beside_it(is_refusal):
    consortium, receivers, barrier_count = Consortium(), [], 0
    ledger, consortium_id = consortium.create_ledger(), consortium.consortium_id
    config, blob = ledger.head.config, consortium.create_blob(ledger.head, "member-00", bytes(32))

    async def send(node, shard_index):
        receivers.append(node.node_id)
        if len(receivers) > 1:
            await asyncio.Event().wait()
        if is_refusal:
            raise RefusedError("a false refusal")
        return Receipt(0, bytes(64))

    async def read_barrier():
        nonlocal barrier_count
        barrier_count += 1
        set_stage("reading the ledger")
        return ledger.head

    async def certify():
        transfers = Transfers(UnmeasuredPool())
        upload = Upload(
            consortium_id,
            blob,
            config.storage,
            transfers,
            send,
            check_refusal=read_barrier,
            read_head=read_barrier,
        )
        await run_with_timeout(certify_blob(MemoryLedgerClient(ledger, blob), upload, tuple), 1)

    with pytest.raises(UnavailableError, match=f"while {UPLOAD_STAGE}$"):
        run_in_virtual_time(certify())
    assert barrier_count == 1
