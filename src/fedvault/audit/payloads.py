"""Hashing of payload files and recomputation of a model from them, on several cores in bounded memory.

Threads hash each file from start to end. Meanwhile processes each take one range of elements from all files,
because numpy holds the GIL between its short operations. Both report a digest of every range that they read,
so the arithmetic is known to have run on the bytes that match the fingerprint, even if a file changes.
"""

import multiprocessing
import os
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import BrokenExecutor, ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from types import TracebackType
from typing import Self

import numpy as np
from blake3 import blake3

from fedvault.adapters.payload import PayloadLayout, allocate_buffer, get_dtype
from fedvault.aggregation import kernels
from fedvault.audit.bundle import open_regular_file
from fedvault.audit.checks import Check, CheckError
from fedvault.errors import UnavailableError
from fedvault.formats.genesis import Genesis
from fedvault.runtime.host_resources import count_usable_cores
from fedvault.runtime.worker_processes import initialize_worker

RANGE_ELEMENTS = 4 * kernels.SEGMENT_ELEMENTS
MAX_WORKER_COUNT = 8
# Below this many input bytes, starting a process takes longer than the arithmetic.
MIN_PARALLEL_BYTES = 128 * 2**20


@dataclass(frozen=True, slots=True)
class PayloadFile:
    """A file whose elements, if it matches its layout, have `dtype` and start at `data_offset`."""

    path: Path
    dtype: str
    data_offset: int


@dataclass(frozen=True, slots=True)
class FileDigests:
    fingerprint: bytes
    matches_layout: bool
    range_digests: list[bytes]


@dataclass(frozen=True, slots=True)
class Computation:
    """`inputs` enter the model with `multipliers`; `measured_only` are updates that are claimed invalid.

    `divisor` is None for the trimmed mean. Without `has_model`, the inputs too are only measured.
    """

    element_count: int
    parent: PayloadFile
    inputs: Sequence[PayloadFile]
    multipliers: Sequence[float]
    divisor: float | None
    measured_only: Sequence[PayloadFile]
    has_model: bool

    @property
    def files(self) -> list[PayloadFile]:
        return [self.parent, *self.inputs, *self.measured_only]


@dataclass(frozen=True, slots=True)
class RangeResult:
    """`digests` is in the order of `Computation.files`, and so is `measurements`, without the parent."""

    digests: list[bytes]
    measurements: list[kernels.Measurement]
    model_bytes: bytes


def hash_payload(path: Path, layout: PayloadLayout) -> FileDigests:
    buffer = allocate_buffer(RANGE_ELEMENTS * layout.dtype.itemsize)
    range_digests = []
    with open_regular_file(path) as file:
        header = file.read(len(layout.header))
        hasher, length = blake3(header), len(header)
        while byte_count := file.readinto(buffer):  # type: ignore[attr-defined]
            hasher.update(buffer[:byte_count])
            range_digests.append(blake3(buffer[:byte_count]).digest())
            length += byte_count
    return FileDigests(hasher.digest(), header == layout.header and length == layout.length, range_digests)


_range_buffers: list[memoryview] = []


def _read_range(payload: PayloadFile, start: int, count: int, buffer: memoryview) -> memoryview:
    item_bytes = get_dtype(payload.dtype).itemsize
    data = buffer[: count * item_bytes]
    # A short file leaves arbitrary bytes in `data`. Its fingerprint or its range digest then fails.
    with open(payload.path, "rb", buffering=0) as file:
        os.preadv(file.fileno(), [data], payload.data_offset + start * item_bytes)
    return data


def compute_range(computation: Computation, start: int, buffers: list[memoryview]) -> RangeResult:
    """Process the RANGE_ELEMENTS elements from `start`. `buffers` is scratch space, which this extends."""
    files, count = computation.files, min(RANGE_ELEMENTS, computation.element_count - start)
    buffers += (allocate_buffer(4 * RANGE_ELEMENTS) for _ in range(len(files) - len(buffers)))
    digests, arrays = [], []
    for payload, buffer in zip(files, buffers, strict=False):
        data = _read_range(payload, start, count, buffer)
        digests.append(blake3(data).digest())
        arrays.append(np.frombuffer(data, get_dtype(payload.dtype)))
    parent, *updates = arrays
    inputs, measurements = updates[: len(computation.inputs)], []
    output = np.empty(count if computation.has_model else 0, get_dtype("float32"))
    # Nothing is verified yet, so any value may be non-finite.
    with np.errstate(all="ignore"):
        if computation.has_model and computation.divisor is None:
            kernels.compute_trimmed_mean(parent, inputs, output)
        elif computation.has_model and computation.divisor is not None:
            sums = np.frombuffer(allocate_buffer(8 * count), np.int64)
            sums.fill(0)
            weighted = list(zip(inputs, computation.multipliers, strict=True))
            measurements = kernels.accumulate_updates(sums, parent, weighted)
            kernels.finalize_mean(sums, parent, computation.divisor, output)
        measurements += [kernels.measure_update(parent, update) for update in updates[len(measurements) :]]
    return RangeResult(digests, measurements, output.tobytes())


def _compute_range_in_worker(computation: Computation, start: int) -> RangeResult:
    return compute_range(computation, start, _range_buffers)


def _get_worker_count(requested_count: int | None) -> int:
    return requested_count or min(count_usable_cores(), MAX_WORKER_COUNT)


def start_processes(
    genesis: Genesis, worker_count: int | None, initializer: Callable[[], None]
) -> ProcessPoolExecutor | None:
    """Return None for a single worker, and if the consortium's rounds are too small to need processes."""
    worker_count = _get_worker_count(worker_count)
    if worker_count == 1 or genesis.update_length * len(genesis.config.trainers) < MIN_PARALLEL_BYTES:
        return None
    # A fork saves every worker its imports, but is safe only without other threads.
    context = multiprocessing.get_context("fork" if threading.active_count() == 1 else "spawn")
    processes = ProcessPoolExecutor(worker_count, context, initializer)
    # The first task forks all workers, which must precede the caller's first thread.
    processes.submit(os.getpid)
    return processes


def create_lost_worker_error() -> UnavailableError:
    return UnavailableError("a worker process was killed; retry with fewer workers")


class Workers:
    """The threads and processes of one verification. Small rounds use no processes."""

    def __init__(self, genesis: Genesis, worker_count: int | None = None) -> None:
        self._processes = start_processes(genesis, worker_count, initialize_worker)
        self._threads = ThreadPoolExecutor(_get_worker_count(worker_count))

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, error_type: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        self._threads.shutdown(cancel_futures=True)
        if self._processes:
            self._processes.shutdown(cancel_futures=True)

    def start_hashing(self, path: Path, layout: PayloadLayout) -> Callable[[], FileDigests]:
        """Return a function that waits for the digests."""
        return self._threads.submit(hash_payload, path, layout).result

    def compute_ranges(self, computation: Computation) -> Iterator[RangeResult]:
        """Yield the result of every range, in order."""
        starts = range(0, computation.element_count, RANGE_ELEMENTS)
        try:
            if self._processes:
                yield from self._processes.map(partial(_compute_range_in_worker, computation), starts)
            else:
                yield from map(partial(compute_range, computation, buffers=[]), starts)
        except BrokenExecutor as error:
            raise create_lost_worker_error() from error
        except OSError as error:
            raise CheckError(Check.FINGERPRINTS, f"cannot read a payload: {error}") from error
