"""Which relays and aggregators a member asks for each slice of a new model."""

import asyncio
from collections import Counter

import pytest
from msgspec.structs import replace

from fedvault.formats.blobs import MODEL_MEMBER, BlobHeader, Code
from fedvault.formats.spec import AdapterSpec, TensorSpec
from fedvault.remote.new_models import download_model
from fedvault.remote.transfers import Transfers
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.hashes import verify_table
from fedvault.transfers.model_routes import ModelRoutes
from tests.support.consortium import create_genesis
from tests.support.encoded_blobs import encode_blob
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


def test_second_source_is_another_relay_that_serves_the_slice():
    genesis, routes = create_routes(40)
    for (index, first), (_, second) in zip(*(list_choices(genesis, routes, n) for n in (0, 1)), strict=True):
        assert second != first and index in routes.list_relayed_slices(second, as_fallback=True)


def test_relays_spread_their_reads_over_all_aggregators():
    genesis, routes = create_routes(40)
    counts = Counter(
        routes.list_aggregators(index, rotation)[0].peer
        for rotation, relay in enumerate(routes.relays)
        for index in routes.list_relayed_slices(relay)
    )
    assert counts.total() < genesis.model_shape.slice_count + len(routes.relays)
    assert len(counts) == 3 and max(counts.values()) <= 1.25 * min(counts.values())


@pytest.mark.parametrize(("member_count", "length"), [(4, 60 * 10**6), (40, 10**5)])
def test_few_members_or_a_small_model_have_no_relays(member_count, length):
    genesis, routes = create_routes(member_count, length)
    aggregators = {item.endpoint for item in genesis.config.active_aggregators.values()}
    assert routes.relays == [] and {peer for _, peer in list_choices(genesis, routes, 0)} <= aggregators


def count_aggregator_reads(faulty_relays, behavior):
    """Download a model while the relays in the slice `faulty_relays` are `silent` or `wrong`."""
    genesis, routes = create_routes(40, 10**6)
    header, consortium_id = BlobHeader(1, MODEL_MEMBER, genesis.model_shape, Code(2, 1)), bytes(32)
    cipher, expected = BlobCipher(consortium_id, header, bytes(32)), b"\1" * header.length
    (blob, hashes, shards), aggregator_reads = encode_blob(consortium_id, header, expected), []

    class Pool:
        def get_round_trip(self, endpoint):
            return 0.0

        async def call(self, endpoint, request, response_type, *, into, timeout):
            fault = behavior if endpoint in routes.relays[faulty_relays] else None
            aggregator_reads.append(endpoint not in routes.relays)
            await (asyncio.Event().wait() if fault == "silent" else asyncio.sleep(0.01))
            into[:] = b"".join(cipher.geometry.get_chunk(shard, request.slice_index) for shard in shards[:2])
            into[-1] ^= fault == "wrong"

    payload, table = memoryview(bytearray(header.length)), verify_table(consortium_id, blob, hashes)
    transfers = Transfers(Pool(), read_clock=read_loop_time)
    run_in_virtual_time(download_model(transfers, routes, RECEIVER, cipher, table, payload))
    assert payload == expected
    return sum(aggregator_reads) / header.size.slice_count


def test_aggregators_are_not_asked_while_the_relays_answer():
    assert count_aggregator_reads(slice(0), None) == 0


@pytest.mark.parametrize("behavior", ["silent", "wrong"])
def test_second_relay_replaces_a_faulty_one(behavior):
    assert count_aggregator_reads(slice(1, None, 2), behavior) == 0


@pytest.mark.parametrize("behavior", ["silent", "wrong"])
def test_aggregators_replace_relays_that_are_all_faulty(behavior):
    assert count_aggregator_reads(slice(None), behavior) == 1
