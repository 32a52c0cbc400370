"""An upload to storage nodes that are functions."""

import asyncio

import pytest

from fedvault.client.hedging import NodeHealth
from fedvault.client.shard_writer import Upload
from fedvault.errors import RefusedError
from fedvault.formats.blobs import Receipt, ReceiptClaim
from fedvault.formats.encoding import Tag
from fedvault.ledger.authorization import check_receipts
from fedvault.ledger.placement import rank_nodes, select_nodes
from tests.support.consortium import Consortium


def test_retry_avoids_the_nodes_that_refused():
    """A refusal arrives sooner than a receipt, so a retry in the same order would end the same way."""
    consortium = Consortium(40)
    head, consortium_id, health = consortium.create_ledger().head, consortium.consortium_id, NodeHealth()
    config, blob = head.config, consortium.create_blob(head, "member-00", bytes(32))
    ranking = rank_nodes(config, consortium_id, blob.header.round_number, "member-00")
    refusing = select_nodes(config, config.storage, (), ranking, blob.header.code.parity_shards + 1)

    async def send(endpoint, shard_index):
        if endpoint in [config.nodes[node_id].endpoint for node_id in refusing]:
            raise RefusedError("the round is not open yet", "round_not_open")
        await asyncio.sleep(0.01)
        return Receipt(
            0, consortium.sign(endpoint.public_key, Tag.RECEIPT, ReceiptClaim(blob, shard_index, 0))
        )

    def upload_blob():
        return asyncio.run(Upload(consortium_id, blob, config.storage, health, send).complete(config))

    with pytest.raises(RefusedError):
        upload_blob()
    check_receipts(consortium_id, config, config, blob, upload_blob())
