"""A worker's reads. It receives its slices of each blob on its own connections, into its Workspace."""

import asyncio
import gc
import math
from collections import deque
from collections.abc import Callable, Coroutine, Sequence
from functools import partial
from itertools import groupby
from operator import methodcaller
from pathlib import Path
from typing import Any, NamedTuple

from fedvault.errors import FedvaultError
from fedvault.formats.aggregator_requests import InputMeasurement
from fedvault.formats.blobs import Blob
from fedvault.formats.config import Endpoint
from fedvault.formats.spec import AdapterSpec
from fedvault.network.pool import ConnectionPool
from fedvault.remote.shard_reader import WINDOWS_IN_FLIGHT, BlobSource
from fedvault.remote.transfers import Transfers
from fedvault.runtime.tasks import gather_all
from fedvault.services.aggregator.readers import AttemptReader, Peers, create_reader
from fedvault.services.aggregator.slice_store import MemoryBudget, SliceStore
from fedvault.services.aggregator.slice_sums import UpdateKey
from fedvault.services.aggregator.workspace import Workspace
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.hashes import VerifiedShard, VerifiedTable, select_stripe
from fedvault.transfers.peer_health import PeerHealth
from fedvault.transfers.scheduler import Source

MAX_UNREPORTED_OBSERVATIONS = 1024
# Before the round's tail, nothing waits for one read of an update, and the bytes of a cancelled duplicate
# still fill the link. So its transfers are late this much later (journal/2360).
EARLY_HEDGE_DELAY_SECONDS = 2.0
# A read with more than this fraction of the reading limit has no such delay, because later reads wait for it.
MAX_DELAYED_READ_FRACTION = 1 / 8
# The reading limit bounds the buffers of reads up to this fraction of it. A longer read's workers share
# WINDOWS_IN_FLIGHT.
MAX_UNSHARED_READ_FRACTION = 1 / 2


class ReadRequest(NamedTuple):
    """A read of the update `update`, or else of the parent, from `peers`, or else from the holders."""

    blob: Blob
    cipher: BlobCipher
    update: UpdateKey | None
    peers: Peers | None
    is_retry: bool


class ReadState(NamedTuple):
    """What can change during a read."""

    holders: Sequence[Endpoint | None]
    spare_sources: Sequence[Source]
    first_shard: int
    is_uploading: bool
    priority: int
    avoided_peers: Sequence[Endpoint] = ()


class ReadOutcome(NamedTuple):
    """The measurement of each slice that was read, also before an `error`. Those of the parent are empty.

    Each of `observations` takes a PeerHealth.
    """

    measurements: dict[int, InputMeasurement]
    error: FedvaultError | None
    request_time: float
    observations: list[Callable[[PeerHealth], object]]


class _SpillError(FedvaultError):
    """The wrapper of a SliceStore's OSError. Concurrent windows fail alike, and only the first is awaited."""


class _ReportingHealth(PeerHealth):
    """A worker's table of peer health. The aggregator repeats its `observations`, to choose model holders."""

    def __init__(self) -> None:
        super().__init__()
        self.observations = deque[Callable[[PeerHealth], object]](maxlen=MAX_UNREPORTED_OBSERVATIONS)

    def record_failure(self, peer: Endpoint, now: float) -> None:
        super().record_failure(peer, now)
        self.observations.append(methodcaller("record_failure", peer, now))

    def record_slowness(self, peer: Endpoint, ratio: float, now: float) -> None:
        super().record_slowness(peer, ratio, now)
        self.observations.append(methodcaller("record_slowness", peer, ratio, now))


def split_runs(indexes: Sequence[int]) -> list[range]:
    """Return the ranges of consecutive numbers in the ascending `indexes`."""
    runs = (
        [item[1] for item in run] for _, run in groupby(enumerate(indexes), lambda item: item[1] - item[0])
    )
    return [range(run[0], run[-1] + 1) for run in runs]


class WorkerState:
    """What the rounds of all tasks share in the worker `index`. `workspaces` has one entry for each round."""

    def __init__(
        self, create_pool: Callable[[], ConnectionPool], directory: Path, budget: MemoryBudget, index: int
    ) -> None:
        self.directory, self.budget, self.health = directory, budget, _ReportingHealth()
        budget.worker_index = index
        self.downloads = Transfers(create_pool(), health=self.health)
        # Windows are decoded in the order of their arrival, one slice in each iteration of the event loop.
        self.decoding_lock = asyncio.Lock()
        self.workspaces: dict[int, ReadingWorkspace] = {}

    def open_workspace(
        self,
        workspace_id: int,
        consortium_id: bytes,
        spec: AdapterSpec,
        is_masked: bool,
        max_reading_bytes: int,
        max_memory_bytes: int,
    ) -> None:
        store = SliceStore(self.directory, self.budget, max_memory_bytes)
        self.workspaces[workspace_id] = ReadingWorkspace(
            self, consortium_id, spec, store, is_masked, max_reading_bytes
        )

    def call_workspace(self, workspace_id: int, method: Callable[..., object], *arguments: object) -> object:
        return method(self.workspaces[workspace_id], *arguments)

    def close_workspace(self, workspace_id: int) -> None:
        self.workspaces.pop(workspace_id).close()
        # The tracebacks of failed reads form cycles that reference their buffers.
        gc.collect()


class ReadingWorkspace(Workspace):
    """A Workspace that reads its slices. The aggregator names each read by a `read_id`."""

    def __init__(
        self,
        worker: WorkerState,
        consortium_id: bytes,
        spec: AdapterSpec,
        store: SliceStore,
        is_masked: bool,
        max_reading_bytes: int,
    ) -> None:
        super().__init__(spec, store, is_masked)
        self._worker, self._consortium_id, self._max_reading_bytes = worker, consortium_id, max_reading_bytes
        self._reads: dict[int, tuple[AttemptReader, BlobSource]] = {}
        self._hedge_delay = EARLY_HEDGE_DELAY_SECONDS

    def start_tail(self) -> None:
        """From now on, every read is on the round's critical path."""
        self._hedge_delay = 0.0
        for reader, _ in self._reads.values():
            reader.set_hedge_delay(0.0)

    async def connect_nodes(
        self, endpoints: Sequence[Endpoint], request_bytes: int, link_share: float
    ) -> None:
        self._worker.downloads.limit.share = link_share
        await self._worker.downloads.pool.connect_all(endpoints, request_bytes)

    def read_slices(
        self, indexes: Sequence[int], read_id: int, request: ReadRequest, state: ReadState
    ) -> Coroutine[Any, Any, ReadOutcome]:
        """Request the chunks at once. They are verified and decoded only after `set_table`."""
        reader = create_reader(self._worker.downloads, self._consortium_id, request.peers)
        reader.reads_single_stripes |= request.is_retry
        # The read's part of the coordinator's limit, with the equal parts of the other workers.
        share = self._worker.downloads.limit.share
        byte_count = len(indexes) * request.cipher.geometry.plaintext_stripe_bytes
        fraction = byte_count / share / self._max_reading_bytes
        if fraction > MAX_UNSHARED_READ_FRACTION and not reader.reads_single_stripes:
            reader.windows_in_flight = math.ceil(WINDOWS_IN_FLIGHT * share)
        if fraction <= MAX_DELAYED_READ_FRACTION and request.update and not request.is_retry:
            reader.set_hedge_delay(self._hedge_delay)
        self._reads[read_id] = reader, BlobSource(request.blob, ())
        self.set_read_state(read_id, state)
        return self._run_read(indexes, read_id, request)

    def set_read_state(self, read_id: int, state: ReadState) -> None:
        if read_id in self._reads:
            reader, source = self._reads[read_id]
            source.holders, source.spare_sources, source.first_shard, source.is_uploading = state[:4]
            reader.priority, source.avoided_peers = state.priority, state.avoided_peers
            self._worker.downloads.request_poll()

    def set_table(self, read_id: int, table: VerifiedTable) -> None:
        """The caller has checked `table` against the blob's fingerprint."""
        if read_id in self._reads:
            reader, source = self._reads[read_id]
            source.table = table
            reader.has_table.set()

    async def _run_read(self, indexes: Sequence[int], read_id: int, request: ReadRequest) -> ReadOutcome:
        (reader, source), measurements, failure = self._reads[read_id], dict[int, InputMeasurement](), None
        add_window = partial(self._add_window, request, measurements)
        try:
            await gather_all(reader.read_windows(source, run, add_window) for run in split_runs(indexes))
        except _SpillError as error:
            raise OSError(str(error)) from None
        except FedvaultError as error:
            failure = error.with_traceback(None)
        finally:
            del self._reads[read_id]
        observations = list(self._worker.health.observations)
        self._worker.health.observations.clear()
        return ReadOutcome(measurements, failure, reader.request_time, observations)

    async def _add_window(
        self, request: ReadRequest, measurements: dict[int, InputMeasurement], shards: list[VerifiedShard]
    ) -> None:
        """An invalid slice does not end the read, so a peer can repeat all of it from this machine."""
        async with self._worker.decoding_lock:
            for index in shards[0].stripes:
                chunks = [select_stripe(shard, index) for shard in shards]
                try:
                    if request.update:
                        measurements[index] = self.add_update(index, request.update, request.cipher, chunks)
                    else:
                        self.decode_parent(index, request.cipher, chunks)
                        measurements[index] = InputMeasurement(None)
                except OSError as error:
                    raise _SpillError(str(error)) from error
                await asyncio.sleep(0)
