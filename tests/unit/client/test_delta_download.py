"""The download of a model delta beside its hash table, in virtual time."""

import asyncio
from itertools import permutations
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from fedvault.adapters.payload import PayloadLayout
from fedvault.errors import IntegrityError, UnavailableError
from fedvault.formats.blobs import MODEL_MEMBER, BlobHeader, Code
from fedvault.formats.spec import AdapterSpec, TensorSpec
from fedvault.masking.deltas import apply_delta
from fedvault.remote import model_deltas
from fedvault.remote.model_deltas import DeltaDownload
from fedvault.remote.new_models import SliceReads, fetch_slices
from fedvault.remote.payload_drafts import PayloadDraft
from fedvault.remote.transfers import Transfers
from fedvault.runtime.buffers import BufferPool
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.errors import InvalidBlobError
from fedvault.shards.hashes import verify_table
from fedvault.transfers.model_routes import ModelRoutes
from fedvault.transfers.scheduler import Source
from tests.support.consortium import create_genesis
from tests.support.encoded_blobs import encode_blob
from tests.support.pools import UnmeasuredPool
from tests.support.virtual_time import read_loop_time, run_in_virtual_time

# The last slice ends within a row.
SLICE_ELEMENTS, SLICE_COUNT, ELEMENT_COUNT = 32768, 10, 10 * 32768 - 1000
STEP, REPLY_SECONDS, SLOW_SECONDS = 2.0**-10, 0.05, 3.0


def run_download(
    computed_seconds,
    table_seconds,
    liar_indexes=(),
    slow_indexes=(),
    dead_indexes=(),
    expected_key=bytes(32),
    create_draft=None,
):
    """Return the seconds, and the time and the member's index of each request that is no probe.

    Liars send another model's delta. Slow machines compute for SLOW_SECONDS more.
    """
    spec = AdapterSpec("float32", (TensorSpec("layer.lora_A.weight", (4, ELEMENT_COUNT // 4)),), "{}")
    genesis = replace(create_genesis(10, aggregator_count=10, privacy="masked"), spec=spec)
    layout, generator, reads = PayloadLayout(spec), np.random.default_rng(0), []
    parent, expected = layout.create_buffer(), layout.create_buffer()
    codes = generator.integers(-30000, 30000, ELEMENT_COUNT).astype("<i2")
    layout.get_elements(parent)[:] = generator.uniform(-1, 1, ELEMENT_COUNT)
    layout.get_elements(expected)[:] = layout.get_elements(parent) + codes * np.float32(STEP)
    header, consortium_id = BlobHeader(1, MODEL_MEMBER, genesis.model_shape, Code(2, 1)), bytes(32)
    cipher = BlobCipher(consortium_id, header, bytes(32))
    table = verify_table(consortium_id, *encode_blob(consortium_id, header, expected)[:2])
    indexes = {member.aggregator.endpoint: index for index, member in enumerate(genesis.config.members)}

    class Pool(UnmeasuredPool):
        async def call(self, endpoint, request, response_type, *, into=None, **options):
            if (index := indexes[endpoint]) in dead_indexes:
                raise UnavailableError("the connection is refused")
            if not request.is_probe:
                reads.append((read_loop_time(), index))
            ready_time = computed_seconds + SLOW_SECONDS * (index in slow_indexes)
            await asyncio.sleep(max(0, ready_time - read_loop_time()) + REPLY_SECONDS)
            if not request.is_probe:
                values = codes[request.slice_index * SLICE_ELEMENTS :][:SLICE_ELEMENTS]
                steps = np.full(-(-len(values) // 256), STEP * (1 + (index in liar_indexes)), "<f4")
                into[:] = cipher.encrypt_delta(request.slice_index, steps.tobytes() + values.tobytes())

    async def fetch_table():
        await asyncio.sleep(table_seconds)
        return cipher, table

    async def fetch_cipher():
        return BlobCipher(consortium_id, header, expected_key)

    download = DeltaDownload(
        genesis.get_definition(genesis.config),
        1,
        16,
        parent,
        BufferPool(0),
        create_draft and create_draft(len(parent)),
    )
    transfers, routes = Transfers(Pool(), read_clock=read_loop_time), ModelRoutes(genesis, genesis.config, ())
    payload, seconds = run_in_virtual_time(
        download.run(transfers, routes, "member-00", fetch_table, fetch_cipher, is_computed=False)
    )
    assert payload == expected
    return seconds, reads


@pytest.mark.parametrize("computed_seconds", [0, 10])
def test_deltas_arrive_before_the_table_and_no_wait_causes_a_duplicate(computed_seconds):
    table_seconds = computed_seconds + 5
    seconds, reads = run_download(computed_seconds, table_seconds)
    assert (seconds, len(reads)) == (pytest.approx(table_seconds), SLICE_COUNT)


@pytest.mark.parametrize(("expected_key", "is_early"), [(bytes(32), True), (bytes(range(32)), False)])
def test_deltas_are_applied_once_and_with_the_expected_key_before_the_table(
    expected_key, is_early, monkeypatch
):
    times = []

    def record_time(*arguments):
        times.append(read_loop_time())
        apply_delta(*arguments)

    monkeypatch.setattr(model_deltas, "apply_delta", record_time)
    assert len(run_download(0, 5, expected_key=expected_key)[1]) == SLICE_COUNT
    assert [time < 5 for time in times] == [is_early] * SLICE_COUNT


def test_reads_avoid_the_machines_that_still_compute():
    seconds, reads = run_download(0, 1, slow_indexes=(3, 6, 9))
    assert seconds == pytest.approx(1) and {index for _, index in reads}.isdisjoint((3, 6, 9))


def test_reads_avoid_the_own_aggregator_while_it_computes():
    seconds, reads = run_download(0, 1, slow_indexes=(0,))
    assert seconds == pytest.approx(1) and 0 not in {index for _, index in reads}


def test_ready_machine_is_read_while_most_others_still_compute():
    reads = run_download(0, 5, slow_indexes=range(3, 10))[1]
    early_indexes = {index for time, index in reads if time < SLOW_SECONDS}
    assert early_indexes and early_indexes <= {0, 1, 2} and len(reads) == SLICE_COUNT


@pytest.mark.parametrize("options", [{"slow_indexes": (0, 3, 6)}, {"dead_indexes": (1, 3, 5, 7, 9)}], ids=str)
def test_reads_wait_neither_for_the_own_aggregator_nor_for_dead_ones(options):
    assert run_download(0, 5, **options)[1][0][0] == pytest.approx(REPLY_SECONDS, abs=0.01)


@pytest.mark.parametrize("table_seconds", [0, 5])
def test_wrong_deltas_are_replaced(table_seconds):
    assert len(run_download(0, table_seconds, liar_indexes=(0, 1))[1]) > SLICE_COUNT


@pytest.mark.parametrize("table_seconds", [0, 5])
def test_download_fails_if_every_delta_is_wrong(table_seconds):
    with pytest.raises(InvalidBlobError):
        run_download(0, table_seconds, liar_indexes=range(10))


def test_slices_that_an_earlier_download_has_verified_for_another_model_are_read():
    def create_draft(length):
        (draft := PayloadDraft(length, BufferPool(0))).verified_slices.update((0, 1))
        return draft

    assert len(run_download(0, 5, create_draft=create_draft)[1]) == SLICE_COUNT


@pytest.mark.parametrize("order", list(permutations(["liar", "table", "duplicate"])), ids="-".join)
def test_wrong_early_body_never_overwrites_a_verified_slice(order):
    """The three replies resume their tasks in one iteration of the event loop."""
    liar, *others = (member.aggregator.endpoint for member in create_genesis(4).config.members[:3])
    output, events = bytearray(5), {name: asyncio.Event() for name in order}

    class Pool(UnmeasuredPool):
        async def call(self, endpoint, request, response_type, *, into, **options):
            if endpoint != liar:
                for name in order:
                    asyncio.get_running_loop().call_soon(events[name].set)
            await events["liar" if endpoint == liar else "duplicate"].wait()
            into[:] = b"wrong" if endpoint == liar else b"right"

    def write_body(index, body):
        output[:] = body

    def accept_body(index, body):
        write_body(index, body)
        if body != b"right":
            raise IntegrityError("the slice has another hash")

    async def receive_table():
        await events["table"].wait()
        reads.has_table.set()

    async def download_slice():
        transfers = Transfers(Pool(), read_clock=read_loop_time)
        await asyncio.gather(receive_table(), fetch_slices(transfers, routes, "a", reads, BufferPool(0)))

    routes = mock.Mock(max_concurrent_reads=1, max_wait_seconds=0, order_slices=lambda receiver: [0])
    routes.list_sources.return_value = [Source(0, peer, 2) for peer in (liar, *others)]
    reads = SliceReads(int, [len(output)], accept_body, asyncio.Event(), prepare=write_body)
    run_in_virtual_time(download_slice())
    assert output == b"right"
