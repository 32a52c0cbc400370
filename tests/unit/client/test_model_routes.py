"""Which relays and aggregators a member asks for each slice of a new model."""

import asyncio
from collections import Counter
from itertools import zip_longest

import pytest
from msgspec.structs import replace

from fedvault.formats.blobs import MODEL_MEMBER, BlobHeader, Code
from fedvault.formats.spec import AdapterSpec, TensorSpec
from fedvault.remote.new_models import download_model
from fedvault.remote.transfers import Transfers
from fedvault.runtime.buffers import BufferPool
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.hashes import verify_table
from fedvault.transfers.model_routes import ModelRoutes
from tests.support.consortium import create_genesis, create_member
from tests.support.encoded_blobs import encode_blob
from tests.support.pools import UnmeasuredPool
from tests.support.virtual_time import read_loop_time, run_in_virtual_time

RECEIVER = "member-09"


def create_routes(member_count, length=60 * 10**6):
    spec = AdapterSpec("float32", (TensorSpec("layer.lora_A.weight", (4, length // 16)),), "{}")
    genesis = replace(create_genesis(member_count), spec=spec)
    return genesis, ModelRoutes(genesis, genesis.config, ())


def list_choices(genesis, routes, rank):
    """Return the slice index and the source with the `rank`-th lowest cost, for each receiver and slice."""
    return [
        (index, sorted(routes.list_sources(index, name), key=lambda source: source.cost)[rank].peer)
        for name in genesis.config.trainers
        for index in routes.order_slices(name)
    ]


def test_any_ten_consecutive_reads_reach_every_quarter_of_the_relays():
    genesis, routes = create_routes(40)
    for name in genesis.config.trainers:
        peers = [routes.list_sources(index, name)[0].peer for index in routes.order_slices(name)]
        quarters = [4 * routes.relays.index(peer) // len(routes.relays) for peer in peers]
        assert all(len(set(quarters[start : start + 10])) == 4 for start in range(len(peers) - 9))


@pytest.mark.parametrize(
    ("trainer_count", "expected"), [(40, (77, 0)), (300, (26, pytest.approx(1.8, abs=0.01)))]
)
def test_trainers_that_outnumber_the_relays_read_few_slices_at_a_time(trainer_count, expected):
    genesis = create_routes(trainer_count)[0]
    members = genesis.config.members
    members = (*members[:40], *(replace(item, storage_nodes=()) for item in members[40:]))
    routes = ModelRoutes(genesis, replace(genesis.config, members=members), ())
    assert (routes.max_concurrent_reads, routes.max_wait_seconds) == expected


@pytest.mark.parametrize("member_count", [12, 40])
def test_relays_send_every_slice_to_every_receiver_in_equal_shares(member_count):
    genesis, routes = create_routes(member_count)
    config, choices = genesis.config, list_choices(genesis, routes, 0)
    slices = range(genesis.model_shape.slice_count)
    assert Counter(index for index, _ in choices) == dict.fromkeys(slices, member_count)
    assert all(index in routes.list_relayed_slices(relay) for index, relay in choices)
    counts = Counter(config.identities[relay.public_key].organization for _, relay in choices)
    shares = [counts[name] for name in config.trainers if name not in config.aggregators]
    assert max(shares) - min(shares) <= 1
    assert max(counts[name] for name in config.aggregators) < min(shares)


def test_fallbacks_are_relays_of_two_other_members_that_serve_the_slice():
    genesis, routes = create_routes(40)
    for choices in zip(*(list_choices(genesis, routes, rank) for rank in range(3)), strict=True):
        assert len({genesis.config.identities[relay.public_key].organization for _, relay in choices}) == 3
        assert all(
            index in routes.list_relayed_slices(relay, as_fallback=True) for index, relay in choices[1:]
        )


def test_receiver_reads_each_slice_from_another_node_if_the_members_have_enough():
    genesis = create_routes(40)[0]
    members = tuple(create_member(index, node_count=4) for index in range(40))
    routes = ModelRoutes(genesis, replace(genesis.config, members=members), ())
    for name in genesis.config.trainers:
        order = routes.order_slices(name)
        assert len({routes.list_sources(index, name)[0].peer for index in order}) == len(order)


def test_relays_spread_their_reads_over_all_aggregators():
    genesis, routes = create_routes(40)
    counts = Counter(
        routes.list_relay_sources(index, relay)[0].peer
        for relay in routes.relays
        for index in routes.list_relayed_slices(relay)
    )
    assert counts.total() < genesis.model_shape.slice_count + len(genesis.config.members)
    assert len(counts) == 3 and max(counts.values()) <= 1.25 * min(counts.values())


@pytest.mark.parametrize(("member_count", "length"), [(4, 60 * 10**6), (5, 700 * 10**6), (40, 10**5)])
def test_few_members_or_a_small_model_have_no_relays(member_count, length):
    genesis, routes = create_routes(member_count, length)
    aggregators = {item.endpoint for item in genesis.config.active_aggregators.values()}
    assert routes.relays == [] and {peer for _, peer in list_choices(genesis, routes, 0)} <= aggregators


@pytest.mark.parametrize(
    ("member_count", "link_rates"), [(5, []), (40, [100_000]), (12, [100_000, 10_000, 3000])], ids=str
)
def test_relay_share_is_at_most_128_megabytes(member_count, link_rates):
    genesis, _ = create_routes(member_count, 600 * 10**6)
    rates = [None] * len(genesis.config.aggregators) + link_rates
    members = tuple(
        replace(member, link_mbit=rate) for member, rate in zip_longest(genesis.config.members, rates)
    )
    routes = ModelRoutes(genesis, replace(genesis.config, members=members), ())
    choices, identities = list_choices(genesis, routes, 0), genesis.config.identities
    assert {relay for _, relay in choices} <= set(routes.relays)
    counts = Counter(identities[relay.public_key].organization for _, relay in choices)
    assert counts.keys() == {identities[relay.public_key].organization for relay in routes.relays}
    assert 600 * max(counts.values()) / counts.total() == pytest.approx(128, abs=0.5)


def run_downloads(faulty_relays, behavior, download_count=1):
    """Return the last download's requests per slice, by the kind of their source, and the total seconds.

    All relays of the members in the slice `faulty_relays` are `silent` or `wrong`.
    """
    genesis, routes = create_routes(40, 10**6)
    header, consortium_id = BlobHeader(1, MODEL_MEMBER, genesis.model_shape, Code(2, 1)), bytes(32)
    cipher, expected = BlobCipher(consortium_id, header, bytes(32)), b"\1" * header.length
    (blob, hashes, shards), counts = encode_blob(consortium_id, header, expected), Counter()

    faulty = {node.endpoint for item in genesis.config.members[faulty_relays] for node in item.storage_nodes}

    class Pool(UnmeasuredPool):
        async def call(self, endpoint, request, response_type, *, into, timeout, min_byte_rate):
            fault = behavior if endpoint in faulty else None
            counts[fault or ("relay" if endpoint in routes.relays else "aggregator")] += 1
            await (asyncio.Event().wait() if fault == "silent" else asyncio.sleep(0.01))
            into[:] = b"".join(cipher.geometry.get_chunk(shard, request.slice_index) for shard in shards[:2])
            into[-1] ^= fault == "wrong"

    table = verify_table(consortium_id, blob, hashes)
    transfers = Transfers(Pool(), read_clock=read_loop_time)

    async def download_models():
        for _ in range(download_count):
            counts.clear()
            assert await download_model(transfers, routes, RECEIVER, cipher, table, BufferPool(0)) == expected

    seconds = run_in_virtual_time(download_models())[1]
    return Counter({kind: count / header.size.slice_count for kind, count in counts.items()}), seconds


def count_reads(*arguments, **options):
    return run_downloads(*arguments, **options)[0]


def test_aggregators_are_not_asked_while_the_relays_answer():
    assert count_reads(slice(0), None)["aggregator"] == 0


@pytest.mark.parametrize("behavior", ["silent", "wrong"])
def test_second_relay_replaces_a_faulty_one(behavior):
    assert count_reads(slice(1, None, 2), behavior)["aggregator"] == 0


@pytest.mark.parametrize("behavior", ["silent", "wrong"])
def test_aggregators_replace_relays_that_are_all_faulty(behavior):
    counts, seconds = run_downloads(slice(None), behavior)
    assert counts["aggregator"] == 1 and seconds <= 5.5


@pytest.mark.parametrize("behavior", ["silent", "wrong"])
@pytest.mark.parametrize("faulty_relays", [slice(1, None, 2), slice(None)], ids=["half", "all"])
def test_next_download_avoids_the_faulty_relays(faulty_relays, behavior):
    assert count_reads(faulty_relays, behavior)[behavior] > 0
    assert count_reads(faulty_relays, behavior, download_count=2)[behavior] == 0


def test_task_with_too_few_aggregators_has_routes():
    genesis, _ = create_routes(7)
    names = list(genesis.config.active_aggregators)
    members = [
        replace(item, state="suspended") if item.name in names[1:] else item
        for item in genesis.config.members
    ]
    config = replace(genesis.config, members=tuple(members), members_aggregate=True)
    assert len(config.active_aggregators) == 1 < config.aggregator_threshold
    peers = ModelRoutes(genesis, config, ()).plan_member_connections(names[0])
    assert config.active_aggregators[names[0]].endpoint in peers


def create_direct_routes(member_count=40, privacy="masked"):
    genesis = create_genesis(member_count, aggregator_count=member_count, privacy=privacy)
    genesis = replace(genesis, spec=create_routes(member_count)[0].spec)
    return genesis, ModelRoutes(genesis, genesis.config, ())


def test_member_reads_from_its_own_aggregator_the_slices_that_it_computes():
    genesis, routes = create_direct_routes()
    own = genesis.config.active_aggregators[RECEIVER].endpoint
    sources = [routes.list_sources(index, RECEIVER) for index in routes.order_slices(RECEIVER)]
    computed = [items for items in sources if own in [item.peer for item in items[:3]]]
    assert len(computed) >= 5
    assert all(items[0].peer == own and items[0].cost < items[1].cost for items in computed)


@pytest.mark.parametrize(("privacy", "expected_bytes"), [("masked", 30.5e6), ("plaintext", 60e6)])
def test_member_without_relays_connects_only_for_the_bytes_that_it_reads(privacy, expected_bytes):
    routes = create_direct_routes(privacy=privacy)[1]
    assert sum(routes.plan_member_connections(RECEIVER).values()) == pytest.approx(expected_bytes, rel=0.1)


def test_holder_probes_the_active_machines_only_in_a_masked_round():
    genesis, routes = create_direct_routes()
    assert routes.plan_holder_probes().keys() == {
        item.endpoint for item in genesis.config.active_aggregators.values()
    }
    assert create_direct_routes(privacy="plaintext")[1].plan_holder_probes() == {}


def test_holder_prefers_the_nearest_active_machine_that_is_connected():
    routes = create_direct_routes()[1]
    slices, sources = next(iter(routes.list_holder_sources(0).items()))
    round_trips = dict(zip((item.peer for item in sources), (0.09, 0, 0.05, 0.002, 0.002), strict=True))
    preferred = routes.list_holder_sources(0, lambda peer: round_trips.get(peer, 0))[slices]
    assert min(preferred, key=lambda item: item.cost).peer == sources[2].peer
    assert {item.peer for item in preferred} == set(round_trips)
