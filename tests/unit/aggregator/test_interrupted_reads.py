"""An aggregator's reads from holders whose connections fail repeatedly. Its workers run in this process."""

import asyncio
import gc
from functools import partial
from unittest.mock import AsyncMock, MagicMock

import pytest

from fedvault.adapters.payload import PayloadLayout
from fedvault.aggregation.partitions import Machine
from fedvault.coordination.inputs import UNREADABLE_SECONDS, Demand, InputTable
from fedvault.coordination.jobs import ReadInput
from fedvault.coordination.timers import Timers
from fedvault.errors import UnavailableError
from fedvault.formats.blobs import Blob, BlobHeader, Code
from fedvault.formats.statements import Statement
from fedvault.remote.transfers import MIN_HOLDER_BYTES_PER_SECOND, Transfers
from fedvault.services.aggregator import input_reader, round_workers, worker_reads
from fedvault.services.aggregator.slice_store import MemoryBudget
from fedvault.services.aggregator.worker_reads import WorkerState
from fedvault.services.aggregator.workspace import Workspace
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.codec import encode_payload
from fedvault.shards.fingerprints import combine_slice_hashes, hash_slices
from fedvault.shards.hashes import compute_shard_root
from tests.support.coordinated_round import Round
from tests.support.pools import UnmeasuredPool
from tests.support.virtual_time import read_loop_time, run_in_virtual_time
from tests.unit.network.support import run_async

MEMBER, SLICES = "member-00", range(12)


class LocalWorker:
    def __init__(self, state):
        self._state = state

    def submit_call(self, function, *arguments):
        result = function(self._state, *arguments)
        return asyncio.ensure_future(result if asyncio.iscoroutine(result) else asyncio.sleep(0, result))


class StoredUpdate:
    """An update and its InputReader. The holders send at most `stripe_limit` stripes in an attempt."""

    def __init__(self, monkeypatch, directory, worker_count=1, memory_bytes=2**30):
        current = Round(slice_count=len(SLICES))
        self.view = view = current.coordinators[current.committee[0]].view
        consortium_id, self._layout = view.genesis.consortium_id, PayloadLayout(view.definition.spec)
        shape, header = self._layout.shape, BlobHeader(1, MEMBER, self._layout.shape, Code(2, 1))
        cipher, payload = (
            BlobCipher(consortium_id, header, bytes(32)),
            self._layout.header.ljust(shape.length, b"<"),
        )
        self.geometry, hashes = cipher.geometry, hash_slices(shape, payload)
        self._shards = [memoryview(bytearray(self.geometry.shard_bytes)) for _ in range(3)]
        self._table = encode_payload(cipher, payload, hashes, self._shards)
        blob = Blob(header, compute_shard_root(consortium_id, header, self._table))
        self.statement = Statement(
            blob, combine_slice_hashes(shape, hashes), bytes(32), bytes(32), 0, bytes(80)
        )
        self.stripe_limit, self.is_table_lost = len(SLICES), False
        self.silent_shard = None
        pool = UnmeasuredPool(call=self._answer_request, connect_all=AsyncMock())
        monkeypatch.setattr(round_workers, "TARGET_REQUEST_BYTES", 1)
        monkeypatch.setattr(input_reader, "update_holders", AsyncMock())
        budget = MemoryBudget(memory_bytes)
        workers = [LocalWorker(WorkerState(lambda: pool, directory, budget, 0)) for _ in range(worker_count)]
        self.workers = round_workers.RoundWorkers(workers, view)
        context = MagicMock(
            home=view, ledger=current.ledger, definition=view.definition, downloads=Transfers(pool)
        )
        context.keyring.wait_for_content_keys = AsyncMock(return_value=[bytes(32)])
        self.holders = list(view.config.nodes)[:3]
        context.machine = Machine(view.config.node_owners[self.holders[0]].name, 0)
        self.context, self.reader = context, input_reader.InputReader(context, self.workers)
        self.reader.set_holders(self.statement, self.holders, is_uploading=False)

    async def _answer_request(self, endpoint, request, reply_type, *, into, timeout, min_byte_rate):
        self.requests.append(request)
        if request.stripe_count and request.shard_index == self.silent_shard:
            await asyncio.Event().wait()
        stripes = range(request.first_stripe, request.first_stripe + request.stripe_count)
        if len(self._sent_stripes.union(stripes)) <= self.stripe_limit:
            self._sent_stripes.update(stripes)
        if self.is_table_lost if request.include_table else not self._sent_stripes.issuperset(stripes):
            # The reset follows the decoding of the earlier replies.
            for _ in range(200):
                await asyncio.sleep(0)
            raise UnavailableError("the connection was reset")
        # Each stripe arrives in another iteration of the event loop.
        for _ in range(request.first_stripe):
            await asyncio.sleep(0)
        into[:] = self._shards[request.shard_index][request.first_stripe * self.geometry.chunk_bytes :][
            : len(into)
        ]
        return self._table if request.include_table else b""

    async def measure_update(self, job):
        """Return the result of one attempt, or None after its failure."""
        self.requests, self._sent_stripes = [], set()
        self.workers.add_slices(SLICES, self.view)
        for index in SLICES:
            parent = memoryview(
                bytes(len(self._layout.shape.locate_slice(index)[0]) * 4 // self._layout.shape.element_bytes)
            )
            await self.workers.call_method(Workspace.set_parent, index, parent)
        try:
            return await self.reader.measure_input(job, self.view)
        except UnavailableError:
            return None

    def create_job(self, is_retry):
        return ReadInput(self.statement, SLICES, 0, is_retry)


@pytest.mark.parametrize("worker_count", [1, 2])
@run_async
async def test_retries_continue_a_read_that_no_attempt_can_finish(monkeypatch, tmp_path, worker_count):
    reference = StoredUpdate(monkeypatch, tmp_path)
    expected = await reference.measure_update(reference.create_job(False))
    assert expected.verdict is None
    update, results = StoredUpdate(monkeypatch, tmp_path, worker_count), []
    update.stripe_limit = 3
    while len(results) <= len(SLICES) and not any(results):
        results.append(await update.measure_update(update.create_job(bool(results))))
    assert results[0] is None and results[-1] == expected


@run_async
async def test_progress_of_an_attempt_is_the_time_of_its_chunks_at_the_minimum_rate(monkeypatch, tmp_path):
    update, values = StoredUpdate(monkeypatch, tmp_path), []
    for update.stripe_limit in (3, 0):
        job = update.create_job(True)
        assert await update.measure_update(job) is None
        values.append(update.reader.compute_progress_seconds(job))
    assert values == [3 * update.geometry.chunk_bytes / MIN_HOLDER_BYTES_PER_SECOND, 0.0]


@run_async
async def test_retry_requests_no_chunk_before_it_has_the_table(monkeypatch, tmp_path):
    update = StoredUpdate(monkeypatch, tmp_path)
    update.is_table_lost = True
    assert await update.measure_update(update.create_job(True)) is None
    assert {request.include_table for request in update.requests} == {True}


@run_async
async def test_failure_of_the_spill_disk_is_raised_once(monkeypatch, tmp_path):
    """Each run of slices fails, and the first failure cancels the others."""
    update, reports = StoredUpdate(monkeypatch, tmp_path / "missing", memory_bytes=0), []
    asyncio.get_running_loop().set_exception_handler(lambda _, context: reports.append(context["message"]))
    monkeypatch.setattr(
        "fedvault.services.aggregator.worker_reads.split_runs", lambda _: [SLICES[i : i + 1] for i in SLICES]
    )
    with pytest.raises(OSError, match="exceed the memory limit"):
        await update.measure_update(update.create_job(True))
    gc.collect()
    assert reports == []


def find_exclusion_time(get_progress_seconds):
    """Each attempt with the holders fails after 8 s, with `get_progress_seconds(now)`."""
    table, start_times = InputTable(1), {}
    table.add_certified(Round().updates[MEMBER].signed.statement)
    table.set_members([MEMBER], False)
    for now in range(1000):
        for job in table.select_reads([Demand(SLICES, None)], Timers(now)):
            if job.uses_peers:
                table.add_read_failure(job, now)
            elif now >= start_times.setdefault(job, now) + 8:
                del start_times[job]
                table.add_read_failure(job, now, 0.0, get_progress_seconds(now))
        if table.list_unreadable(now):
            return now
    return None


def test_update_is_not_excluded_while_its_failing_attempts_read_new_slices():
    assert find_exclusion_time(lambda now: 20.0) is None


def test_earlier_progress_does_not_delay_the_exclusion_of_an_update_that_stops():
    assert 500 < find_exclusion_time(lambda now: 1000.0 * (now < 500)) < 500 + 3 * UNREADABLE_SECONDS


def test_holders_below_the_minimum_rate_cannot_prevent_an_exclusion():
    assert find_exclusion_time(lambda now: 1.0) < 4 * UNREADABLE_SECONDS


@pytest.mark.parametrize(
    ("tail_time", "limit_bytes", "min_seconds", "max_seconds"),
    [(0.0, 10**8, 0.2, 1.0), (1.5, 10**8, 1.5, 1.6), (100.0, 10**8, 2.0, 3.0), (100.0, 10**7, 0.2, 1.0)],
)
def test_silent_holder_of_a_short_read_is_replaced_later_before_the_tail(
    monkeypatch, tmp_path, tail_time, limit_bytes, min_seconds, max_seconds
):
    """The read has 1.4 MB."""
    monkeypatch.setattr("fedvault.coordination.inputs.MAX_READING_BYTES", limit_bytes)
    monkeypatch.setattr(worker_reads, "Transfers", partial(Transfers, read_clock=read_loop_time))

    async def measure_seconds():
        update, start_time = StoredUpdate(monkeypatch, tmp_path), read_loop_time()
        update.silent_shard = 0
        asyncio.get_running_loop().call_later(tail_time, update.workers.start_tail)
        assert (await update.measure_update(update.create_job(False))).verdict is None
        return read_loop_time() - start_time

    assert min_seconds <= run_in_virtual_time(measure_seconds())[0] < max_seconds


@pytest.mark.parametrize(
    ("reader_index", "is_uploading", "expected_shards"),
    [(1, False, {1, 2}), (2, False, {2, 0}), (2, True, {2, 1}), (0, True, {0, 1})],
)
@run_async
async def test_reader_prefers_its_own_shard_and_avoids_that_of_a_sender_that_is_uploading(
    monkeypatch, tmp_path, reader_index, is_uploading, expected_shards
):
    update = StoredUpdate(monkeypatch, tmp_path)
    members = update.view.config.members[:3]
    assert members[0].name == MEMBER
    update.context.machine = Machine(members[reader_index].name, 0)
    holders = [member.storage_nodes[0].node_id for member in members]
    update.reader.set_holders(update.statement, holders, is_uploading=is_uploading)
    assert (await update.measure_update(update.create_job(False))).verdict is None
    assert {item.shard_index for item in update.requests if item.stripe_count} == expected_shards


@pytest.mark.parametrize(("silent_shard", "expected_shards"), [(None, {0, 2}), (2, {0, 1, 2})])
def test_node_of_a_resigned_machine_is_asked_only_in_place_of_another(
    monkeypatch, tmp_path, silent_shard, expected_shards
):
    monkeypatch.setattr(worker_reads, "Transfers", partial(Transfers, read_clock=read_loop_time))

    async def list_requested_shards():
        update = StoredUpdate(monkeypatch, tmp_path)
        members, update.silent_shard = update.view.config.members[:3], silent_shard
        update.reader.avoid_members([Machine(members[1].name, 0)])
        holders = [member.storage_nodes[0].node_id for member in members]
        update.reader.set_holders(update.statement, holders, is_uploading=False)
        assert (await update.measure_update(update.create_job(False))).verdict is None
        return {item.shard_index for item in update.requests if item.stripe_count}

    assert run_in_virtual_time(list_requested_shards())[0] == expected_shards
