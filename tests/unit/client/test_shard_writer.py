"""An upload to storage nodes that are functions."""

import asyncio
from collections import Counter
from itertools import count
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedvault.errors import RefusedError, UnavailableError
from fedvault.formats.blobs import Blob, BlobHeader, Code, PayloadShape, Receipt, ReceiptClaim
from fedvault.formats.config import Endpoint, StorageNode
from fedvault.formats.encoding import Tag
from fedvault.ledger.authorization import check_receipts
from fedvault.ledger.governance_changes import MAX_NODES_PER_MEMBER
from fedvault.ledger.placement import rank_nodes, select_nodes
from fedvault.remote import shard_writer
from fedvault.remote.shard_writer import Upload
from fedvault.remote.transfers import UPLOAD_SLACK_SECONDS, Transfers
from fedvault.transfers.scheduler import MIN_TRANSFER_COUNT
from tests.support.consortium import Consortium
from tests.support.virtual_time import read_loop_time, run_in_virtual_time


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


class Uploader:
    """One client of a consortium of 40 members. The node with id n has a round trip of n ms."""

    def __init__(self, round_number=1):
        self.consortium, self.round_number = Consortium(40), round_number
        self.config = create_config(self.consortium, "{}.example".format)
        self.round_trips = {node.endpoint: node_id / 1000 for node_id, node in self.config.nodes.items()}
        pool = SimpleNamespace(get_round_trip=self.round_trips.get)
        self.transfers = Transfers(pool, UPLOAD_SLACK_SECONDS, read_loop_time)

    def select_holders(self, member="member-00"):
        config, consortium_id = self.config, self.consortium.consortium_id
        ranking = shard_writer.rank_upload_nodes(config, consortium_id, self.round_number, member)
        return select_nodes(config, config.storage, (), ranking, 14)

    async def upload_blob(self, transfer, member="member-00", length=1000, **options):
        """Return the start time of each transfer by node id, in order. A node awaits `transfer(node_id)`."""
        consortium, config, start_times = self.consortium, self.config, {}
        header = BlobHeader(self.round_number, member, PayloadShape(0, length // 4, 4), Code(10, 4))
        blob = Blob(header, bytes(32))

        async def send(node, shard_index):
            start_times[node.node_id] = read_loop_time()
            await transfer(node.node_id)
            claim = ReceiptClaim(blob, shard_index, 0)
            return Receipt(0, consortium.sign(node.endpoint.public_key, Tag.RECEIPT, claim))

        upload = Upload(consortium.consortium_id, blob, config.storage, self.transfers, send, **options)
        self.receipts = await upload.complete(config)
        check_receipts(consortium.consortium_id, config, config, blob, self.receipts)
        return start_times


def create_transfer(silent_nodes=(), seconds=0.1):
    return lambda node_id: asyncio.Event().wait() if node_id in silent_nodes else asyncio.sleep(seconds)


def test_retry_avoids_the_nodes_that_refused():
    """A refusal arrives sooner than a receipt, so a retry in the same order would end the same way."""
    uploader = Uploader()
    refusing = uploader.select_holders()[:5]

    async def transfer(node_id):
        if node_id in refusing:
            raise RefusedError("the round is not open yet", "round_not_open")
        await asyncio.sleep(0.01)

    async def upload_twice():
        with pytest.raises(RefusedError):
            await uploader.upload_blob(transfer)
        return await uploader.upload_blob(transfer)

    assert run_in_virtual_time(upload_twice())[0].keys().isdisjoint(refusing)


def test_few_shards_are_sent_at_a_time_the_nearest_four_and_then_the_most_distant():
    uploader = Uploader()
    start_times, _ = run_in_virtual_time(
        uploader.upload_blob(create_transfer(seconds=0.3), length=60 * 10**6)
    )
    by_distance = sorted(uploader.select_holders())
    assert list(start_times) == [*by_distance[:4], *reversed(by_distance[4:])]
    assert max(Counter(start_times.values()).values()) == MIN_TRANSFER_COUNT <= 7


@pytest.mark.parametrize("suspect_count", [0, 1])
def test_aggregators_ask_each_holder_for_the_same_shard(suspect_count):
    """Otherwise a holder pulls one shard for each aggregator. Their measurements of the nodes differ."""
    first, second = Uploader(), Uploader()
    second.round_trips.update({endpoint: 1 - seconds for endpoint, seconds in first.round_trips.items()})

    async def request_pulls():
        for node_id in second.select_holders("")[:suspect_count]:
            second.transfers.record_failure(second.config.nodes[node_id].endpoint)
        for uploader in (first, second):
            await uploader.upload_blob(create_transfer(), "", uses_own_link=False)

    run_in_virtual_time(request_pulls())
    assert len(set(first.receipts) - set(second.receipts)) == suspect_count


def test_small_shards_are_not_queued():
    start_times, _ = run_in_virtual_time(Uploader().upload_blob(create_transfer()))
    assert list(start_times.values()) == [0.0] * 14


def test_silent_nodes_do_not_block_the_others():
    """The silent nodes are asked first, and outnumber the transfers that run at a time."""
    uploader = Uploader()
    holders = sorted(uploader.select_holders())
    start_times, _ = run_in_virtual_time(
        uploader.upload_blob(create_transfer(holders[3:]), length=60 * 10**6)
    )
    assert len(start_times.keys() - holders[3:]) == 14


@pytest.mark.parametrize("seconds", [0.1, 2.0])
def test_silent_node_is_replaced_after_a_time_that_follows_the_other_transfers(seconds):
    uploader = Uploader()
    transfer = create_transfer(uploader.select_holders()[:2], seconds)
    start_times = list(run_in_virtual_time(uploader.upload_blob(transfer))[0].values())
    assert len(start_times) == 16 and seconds < start_times[14] == start_times[15] < 2 * seconds + 0.6


@pytest.mark.parametrize("round_number", range(1, 9))
def test_silent_region_costs_one_hedge_and_none_in_the_next_upload(round_number):
    uploader = Uploader(round_number)
    regions = {node_id: owner.region for node_id, owner in uploader.config.node_owners.items()}
    [(silent_region, expected_count)] = Counter(map(regions.get, uploader.select_holders())).most_common(1)
    silent_nodes = {node_id for node_id, region in regions.items() if region == silent_region}

    async def count_silent_sends():
        return [
            len(silent_nodes.intersection(await uploader.upload_blob(create_transfer(silent_nodes), member)))
            for member in ("member-00", "member-01")
        ]

    assert run_in_virtual_time(count_silent_sends())[0] == [expected_count, 0]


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
def test_update_avoids_the_hosts_of_aggregators(member_count, host_format, member, is_avoided):
    consortium = Consortium(member_count)
    config = create_config(consortium, lambda name: host_format.format(name.removeprefix("member-")))
    expected = rank_nodes(config, consortium.consortium_id, 1, member)
    if is_avoided:
        avoided = [node_id for node_id in expected if config.node_owners[node_id].name in config.aggregators]
        expected = [node_id for node_id in expected if node_id not in avoided] + avoided
    assert shard_writer.rank_upload_nodes(config, consortium.consortium_id, 1, member) == expected


def add_nodes(uploader, names):
    """Give each of `names` the most nodes that a member can register alone, and return their ids."""
    node_ids, members = count(max(uploader.config.nodes) + 1), []
    for member in uploader.config.members:
        nodes = list(member.storage_nodes)
        while member.name in names and len(nodes) < MAX_NODES_PER_MEMBER:
            node_id = next(node_ids)
            endpoint = Endpoint(f"{member.name}.example:{node_id}", node_id.to_bytes(32))
            nodes.append(StorageNode(node_id, f"{member.name}-storage-{node_id}", endpoint))
            uploader.round_trips[endpoint] = 0.0
        members.append(replace(member, storage_nodes=tuple(nodes)))
    uploader.config = replace(uploader.config, members=tuple(members))
    return {node_id for node_id, owner in uploader.config.node_owners.items() if owner.name in names}


@pytest.mark.parametrize("behavior", ["refuse", "fail", "stall"])
@pytest.mark.parametrize("faulty_count", [1, 4])
@pytest.mark.parametrize("member", ["member-09", ""])
def test_faulty_member_with_many_nodes_costs_one_attempt(member, faulty_count, behavior):
    uploader = Uploader()
    faulty_nodes = add_nodes(uploader, [f"member-{10 + index}" for index in range(faulty_count)])

    async def transfer(node_id):
        await create_transfer(faulty_nodes if behavior == "stall" else ())(node_id)
        if node_id in faulty_nodes:
            raise (RefusedError if behavior == "refuse" else UnavailableError)("a false error")

    start_times, _ = run_in_virtual_time(uploader.upload_blob(transfer, member, uses_own_link=bool(member)))
    assert len(faulty_nodes.intersection(start_times)) == faulty_count


def test_refusals_of_one_member_do_not_end_an_upload():
    """One shard has no correct node, so the upload tries every node of the faulty member."""
    uploader = Uploader()
    faulty_nodes = add_nodes(uploader, ["member-10"])
    correct_nodes = [node_id for node_id in uploader.select_holders() if node_id not in faulty_nodes][:13]

    async def transfer(node_id):
        if node_id not in correct_nodes:
            raise (RefusedError if node_id in faulty_nodes else UnavailableError)("no receipt")

    with pytest.raises(UnavailableError, match="took 13 of the 14 shards"):
        run_in_virtual_time(uploader.upload_blob(transfer))
