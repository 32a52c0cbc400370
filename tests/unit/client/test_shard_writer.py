"""An upload to storage nodes that are functions."""

import asyncio
from collections import Counter

import pytest
from fedvault.remote.hedging import NodeHealth
from msgspec.structs import replace

from fedvault.errors import RefusedError
from fedvault.formats.blobs import Blob, BlobHeader, Code, Receipt, ReceiptClaim
from fedvault.formats.encoding import Tag
from fedvault.ledger.authorization import check_receipts
from fedvault.ledger.placement import rank_nodes, select_nodes
from fedvault.remote import shard_writer
from fedvault.remote.shard_writer import Upload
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


def create_config(consortium, host_of_member=lambda name: "127.0.0.1"):
    """Return the config with 10 + 4 shards, and each member's processes on `host_of_member(name)`."""

    def move(item, name):
        address = item.endpoint.address.replace("127.0.0.1", host_of_member(name))
        return replace(item, endpoint=replace(item.endpoint, address=address))

    config = consortium.genesis.config
    members = tuple(
        replace(
            member,
            storage_nodes=tuple(move(node, member.name) for node in member.storage_nodes),
            aggregator=move(member.aggregator, member.name),
        )
        for member in config.members
    )
    storage = replace(config.storage, code=Code(10, 4), member_cap=1, region_cap=4)
    return replace(config, members=members, storage=storage)


@pytest.mark.parametrize("round_number", range(1, 9))
def test_silent_region_costs_one_hedge_and_none_in_the_next_upload(monkeypatch, round_number):
    monkeypatch.setattr(shard_writer, "HEDGE_SLACK_SECONDS", 0.05)
    consortium, health = Consortium(40), NodeHealth()
    config, consortium_id = create_config(consortium), consortium.consortium_id
    regions = {node.endpoint: config.node_owners[node.node_id].region for node in config.nodes.values()}

    def select_regions(member):
        ranking = rank_nodes(config, consortium_id, round_number, member)
        holders = select_nodes(config, config.storage, (), ranking, 14)
        return Counter(config.node_owners[node_id].region for node_id in holders)

    [(silent_region, expected_count)] = select_regions("member-00").most_common(1)

    def count_silent_sends(member):
        blob, silent_sends = Blob(BlobHeader(round_number, member, 1000, Code(10, 4)), bytes(32)), []

        async def send(endpoint, shard_index):
            if regions[endpoint] == silent_region:
                silent_sends.append(shard_index)
                await asyncio.Event().wait()
            claim = ReceiptClaim(blob, shard_index, 0)
            return Receipt(0, consortium.sign(endpoint.public_key, Tag.RECEIPT, claim))

        receipts = asyncio.run(Upload(consortium_id, blob, config.storage, health, send).complete(config))
        check_receipts(consortium_id, config, config, blob, receipts)
        return len(silent_sends)

    assert count_silent_sends("member-00") == expected_count
    assert count_silent_sends("member-01") == 0


@pytest.mark.parametrize(
    ("member_count", "host_format", "member", "is_avoided"),
    [
        (40, "{}.example", "member-09", True),
        (40, "127.0.0.1{}", "member-09", True),
        (40, "{}.example", "", False),
        (40, "127.0.0.1", "member-09", False),
        (16, "{}.example", "member-09", False),
    ],
)
def test_update_avoids_the_hosts_of_active_aggregators(member_count, host_format, member, is_avoided):
    consortium = Consortium(member_count)
    config = create_config(consortium, lambda name: host_format.format(name.removeprefix("member-")))
    active_names = config.aggregators[: config.aggregator_threshold]
    expected = rank_nodes(config, consortium.consortium_id, 1, member)
    if is_avoided:
        avoided = [node_id for node_id in expected if config.node_owners[node_id].name in active_names]
        expected = [node_id for node_id in expected if node_id not in avoided] + avoided
    assert shard_writer.rank_upload_nodes(config, consortium.consortium_id, 1, member) == expected
