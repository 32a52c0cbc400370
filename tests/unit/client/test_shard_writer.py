"""An upload to storage nodes that are functions."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedvault.errors import RefusedError, UnavailableError
from fedvault.formats.config import FormerReader
from fedvault.ledger.storage.model_holders import rank_model_nodes
from fedvault.ledger.storage.placement import rank_update_nodes
from fedvault.remote import shard_writer
from tests.support.consortium import Consortium
from tests.support.uploader import Uploader, add_nodes, create_config
from tests.support.virtual_time import read_loop_time, run_in_virtual_time


@pytest.fixture(autouse=True)
def rank_added_nodes_first(monkeypatch):
    """Give an update the worst ranking: it meets every node of a member with many nodes before the others."""

    def rank_by_node_count(config, *arguments):
        owners = config.node_owners
        return sorted(
            rank_update_nodes(config, *arguments), key=lambda node_id: -len(owners[node_id].storage_nodes)
        )

    monkeypatch.setattr(shard_writer, "rank_update_nodes", rank_by_node_count)


def create_transfer(silent_nodes=(), seconds=0.1):
    return lambda node_id: asyncio.Event().wait() if node_id in silent_nodes else asyncio.sleep(seconds)


def create_refusing_transfer(refusing_nodes):
    """A refusal arrives just before a receipt would."""

    async def transfer(node_id):
        await asyncio.sleep(0.6)
        if node_id in refusing_nodes:
            raise RefusedError("a node's refusal", "round_closed")
        await asyncio.sleep(0.1)

    return transfer


def test_next_upload_avoids_the_nodes_that_refused():
    uploader = Uploader()
    refusing = uploader.select_holders()[:5]

    async def upload_twice():
        return [await uploader.upload_blob(create_refusing_transfer(refusing)) for _ in range(2)]

    assert [len(item.keys() & refusing) for item in run_in_virtual_time(upload_twice())[0]] == [5, 0]


def test_former_reader_is_offered_no_shard_of_a_round_whose_key_it_has():
    uploader = Uploader()
    owners = uploader.config.node_owners
    *default_holders, silent_node = uploader.select_holders()
    names = {owners[node_id].name for node_id in default_holders} - {"member-00"}
    uploader.config = replace(uploader.config, former_readers=tuple(FormerReader(name, 1) for name in names))
    start_times, _ = run_in_virtual_time(uploader.upload_blob(create_transfer([silent_node])))
    assert names.isdisjoint(owners[node_id].name for node_id in start_times)


def test_stalling_member_with_many_nodes_costs_one_attempt_if_only_former_readers_can_replace_it():
    uploader = Uploader()
    faulty_nodes = add_nodes(uploader, ["member-01"])
    former_readers = tuple(FormerReader(member.name, 1) for member in uploader.config.members[5:])
    uploader.config = replace(uploader.config, former_readers=former_readers)
    start_times, _ = run_in_virtual_time(uploader.upload_blob(create_transfer(faulty_nodes, 1.0)))
    assert len(faulty_nodes.intersection(start_times)) == 1


def test_few_shards_are_sent_at_a_time_the_nearest_four_and_then_the_most_distant():
    uploader = Uploader()
    start_times, _ = run_in_virtual_time(
        uploader.upload_blob(create_transfer(seconds=0.3), length=60 * 10**6)
    )
    by_distance = sorted(uploader.select_holders())
    assert list(start_times) == [*by_distance[:4], *reversed(by_distance[4:])]
    assert max(Counter(start_times.values()).values()) == 3


def test_parallel_upload_starts_all_large_shards_at_once():
    upload = Uploader().upload_blob(create_transfer(seconds=3), length=672 * 10**6, is_parallel=True)
    assert list(Counter(run_in_virtual_time(upload)[0].values()).values()) == [14]


def test_shards_that_readers_need_end_first_and_the_link_stays_full():
    """The transfers share a link of 50 MB/s, whose queue the sender cannot measure."""
    uploader, sent_bytes, running, end_times = Uploader(), Counter(), set(), []
    uploader.transfers.pool.get_peer = lambda peer: SimpleNamespace(sent_body_bytes=sent_bytes[peer])

    async def transfer(node_id):
        running.add(peer := uploader.config.nodes[node_id].endpoint)
        while sent_bytes[peer] < 6 * 10**6:
            await asyncio.sleep(0.01)
            sent_bytes[peer] += 500_000 // len(running)
        running.remove(peer)
        end_times.append(read_loop_time())

    start_times, _ = run_in_virtual_time(uploader.upload_blob(transfer, length=60 * 10**6))
    seconds = [time - min(start_times.values()) for time in end_times]
    # The link needs 1.32 s for 11 shards, and 1.68 s for all.
    assert seconds[10] < 1.5 and seconds[13] < 1.75, seconds


@pytest.mark.parametrize("suspect_count", [0, 1])
def test_aggregators_ask_each_holder_for_the_same_shard(suspect_count):
    """Otherwise a holder pulls one shard for each aggregator. Their measurements of the nodes differ."""
    first, second = Uploader(), Uploader()
    second.round_trips.update({endpoint: 1 - seconds for endpoint, seconds in first.round_trips.items()})

    async def request_pulls():
        for node_id in (suspects := second.select_holders("")[:suspect_count]):
            second.transfers.record_failure(second.config.nodes[node_id].endpoint)
        await first.upload_blob(create_transfer(), "", uses_own_link=False)
        await second.upload_blob(create_transfer(suspects), "", uses_own_link=False)

    run_in_virtual_time(request_pulls())
    assert len(set(first.receipts) - set(second.receipts)) == suspect_count


@pytest.mark.parametrize(("is_silent", "max_seconds"), [(False, 0.11), (True, 0.56)])
def test_suspect_default_holder_of_a_model_competes_with_its_substitute(is_silent, max_seconds):
    """A default holder has read its shard before the request, and a substitute starts with it."""
    uploader = Uploader()
    suspect, *_ = default_holders = uploader.select_holders("")

    def transfer(node_id):
        return create_transfer([suspect] * is_silent, 0.1 if node_id in default_holders else 0.5)(node_id)

    async def request_pulls():
        uploader.transfers.record_failure(uploader.config.nodes[suspect].endpoint)
        await uploader.upload_blob(transfer, "", uses_own_link=False)

    assert run_in_virtual_time(request_pulls())[1] < max_seconds
    assert (suspect in (receipt.node_id for receipt in uploader.receipts)) != is_silent


@pytest.mark.parametrize("distant_region_count", [1, 2, 4])
@pytest.mark.parametrize("round_trip_count", [8, 15])
def test_distance_alone_moves_no_shard(distant_region_count, round_trip_count):
    """A shard takes `round_trip_count` round trips, of 90 ms to the distant regions and 20 ms to the rest."""
    uploader, start_times, sent_bytes = Uploader(), {}, Counter()
    config, round_trips = uploader.config, uploader.round_trips
    distant_regions = sorted({member.region for member in config.members})[:distant_region_count]
    for node_id, node in config.nodes.items():
        round_trips[node.endpoint] = 0.09 if config.node_owners[node_id].region in distant_regions else 0.02

    def get_peer(endpoint):
        seconds = read_loop_time() - start_times.get(endpoint, read_loop_time())
        fraction = seconds / (round_trip_count * round_trips[endpoint])
        return SimpleNamespace(sent_body_bytes=sent_bytes[endpoint] + int(fraction * 6 * 10**6))

    async def transfer(node_id):
        endpoint = config.nodes[node_id].endpoint
        start_times[endpoint] = read_loop_time()
        await asyncio.sleep(round_trip_count * round_trips[endpoint])
        sent_bytes[endpoint] = get_peer(endpoint).sent_body_bytes
        del start_times[endpoint]

    async def run_rounds():
        for uploader.round_number in range(1, 21):
            recipients = await uploader.upload_blob(transfer, length=60 * 10**6)
            assert sorted(recipients) == sorted(uploader.select_holders())
            await asyncio.sleep(600)

    uploader.transfers.pool.get_peer = get_peer
    run_in_virtual_time(run_rounds())


@pytest.mark.parametrize("is_connected", [True, False])
def test_only_a_node_that_has_authenticated_makes_its_host_slow(is_connected):
    """A liar can register an address on a correct member's host, where nothing answers."""
    uploader = Uploader()
    silent_node = uploader.select_holders()[0]
    endpoint = uploader.config.nodes[silent_node].endpoint
    uploader.round_trips[endpoint] = 0.01 if is_connected else 0.0
    _, seconds = run_in_virtual_time(uploader.upload_blob(create_transfer([silent_node], 0.05)))
    other_process = replace(endpoint, address=f"{endpoint.address}0")
    assert uploader.transfers.health.is_slow(other_process, seconds) == is_connected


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
    assert len(start_times) == 16 and seconds < start_times[14] == start_times[15] < max(
        seconds + 0.7, 1.45 * seconds
    )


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


@pytest.mark.parametrize("round_number", range(1, 9))
def test_liars_that_feign_a_silent_region_do_not_remove_its_correct_nodes(round_number):
    uploader = Uploader(round_number)
    regions = {node_id: owner.region for node_id, owner in uploader.config.node_owners.items()}
    [(region, _)] = Counter(map(regions.get, uploader.select_holders())).most_common(1)
    faulty_nodes = {node_id for node_id in uploader.select_holders() if regions[node_id] == region}

    async def list_suspects():
        await uploader.upload_blob(create_transfer(faulty_nodes))
        await asyncio.sleep(0.2)
        health, nodes = uploader.transfers.health, uploader.config.nodes
        return {key for key, node in nodes.items() if health.is_suspect(node.endpoint, read_loop_time())}

    assert run_in_virtual_time(list_suspects())[0] == faulty_nodes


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
    arguments = config, consortium.consortium_id, 1
    expected = rank_update_nodes(*arguments, member) if member else rank_model_nodes(*arguments)
    if is_avoided:
        avoided = [node_id for node_id in expected if config.node_owners[node_id].name in config.aggregators]
        expected = [node_id for node_id in expected if node_id not in avoided] + avoided
    assert shard_writer.rank_upload_nodes(config, consortium.consortium_id, 1, member) == expected


@pytest.mark.parametrize("behavior", ["refuse", "fail", "stall"])
@pytest.mark.parametrize("faulty_count", [1, 4])
@pytest.mark.parametrize("member", ["member-09", ""])
def test_faulty_member_with_many_nodes_costs_one_attempt(member, faulty_count, behavior):
    uploader = Uploader()
    names = [f"member-{10 + index}" for index in range(faulty_count)]
    if not member:
        # More nodes do not make a member a model's holder.
        names = [
            uploader.config.node_owners[item].name for item in uploader.select_holders("")[:faulty_count]
        ]
    faulty_nodes = add_nodes(uploader, names)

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


@pytest.mark.parametrize("member", ["member-09", ""])
@pytest.mark.parametrize("check_seconds", [0.1, 3600])
def test_first_attempt_succeeds_although_f_members_refuse_with_all_nodes(member, check_seconds):
    uploader = Uploader()
    transfer = create_refusing_transfer(add_nodes(uploader, [f"member-{10 + index}" for index in range(13)]))

    async def check_refusal():
        await asyncio.sleep(check_seconds)
        assert check_seconds < 3600, "the upload has waited for the ledger"

    run_in_virtual_time(
        uploader.upload_blob(transfer, member, uses_own_link=bool(member), check_refusal=check_refusal)
    )
    assert len(uploader.receipts) == 14


def test_refusal_that_the_ledger_confirms_ends_the_upload_before_further_nodes_refuse():
    uploader, refused_nodes = Uploader(), []

    async def transfer(node_id):
        await asyncio.sleep(0.6)
        refused_nodes.append(node_id)
        raise RefusedError("a node's refusal")

    async def check_refusal():
        await asyncio.sleep(0.1)
        raise RefusedError("the ledger's reason", "round_closed")

    with pytest.raises(RefusedError, match="the ledger's reason"):
        run_in_virtual_time(uploader.upload_blob(transfer, check_refusal=check_refusal))
    assert len(refused_nodes) == 14
