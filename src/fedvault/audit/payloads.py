"""Hashing of payload files and recomputation of a model from them, on several cores in bounded memory.

Processes each take one slice of all files, because numpy holds the GIL between its short operations. They
hash the bytes on which they compute, so the result belongs to the fingerprints even if a file changes.
"""

import copy
import logging
import multiprocessing
import os
import sys
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import BrokenExecutor, ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from types import TracebackType
from typing import Any, Self, TypeVar

import numpy as np
from blake3 import blake3

from fedvault.adapters.payload import Array, PayloadLayout, allocate_buffer, get_dtype
from fedvault.aggregation import kernels
from fedvault.aggregation.floors import NO_FLOORS, VarianceFloors
from fedvault.audit.bundle import open_regular_file
from fedvault.errors import UnavailableError
from fedvault.formats.blobs import get_parts
from fedvault.formats.config import Config
from fedvault.formats.definitions import Definition
from fedvault.formats.encoding import Buffer
from fedvault.formats.genesis import Genesis
from fedvault.runtime.host_resources import count_usable_cores
from fedvault.runtime.worker_processes import initialize_worker
from fedvault.shards.fingerprints import combine_slice_hashes, hash_slice

A = TypeVar("A")
T = TypeVar("T")

RANGE_ELEMENTS = 4 * kernels.SEGMENT_ELEMENTS
MAX_WORKER_COUNT = 8
# Below this many input bytes, starting a process takes longer than the arithmetic.
MIN_PARALLEL_BYTES = 128 * 2**20

logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class PayloadFile:
    """A file that is expected to have `layout`."""

    path: Path
    layout: PayloadLayout


@dataclass(frozen=True, slots=True)
class Computation:
    """The arithmetic to run on one round's payload files.

    `inputs` enter the model with `multipliers`; `measured_only` are updates that are claimed invalid.

    `divisor` is None for the trimmed mean. Without `has_model`, the inputs too are only measured.
    The model's elements are written to the existing payload file `output_path`, if any.
    """

    parent: PayloadFile
    inputs: Sequence[PayloadFile] = ()
    multipliers: Sequence[float] = ()
    divisor: float | None = None
    measured_only: Sequence[PayloadFile] = ()
    hashed_only: Sequence[PayloadFile] = ()
    has_model: bool = False
    output_path: Path | None = None
    floors: VarianceFloors = NO_FLOORS

    @property
    def files(self) -> list[PayloadFile]:
        return [self.parent, *self.inputs, *self.measured_only, *self.hashed_only]


@dataclass(frozen=True, slots=True)
class FileResult:
    """What was read of a file. `digest` is the hash of one slice, or the version 2 fingerprint of all."""

    digest: bytes
    matches_header: bool
    measurements: list[kernels.Measurement]


def _get_header_part(layout: PayloadLayout, slice_index: int) -> memoryview:
    return get_parts(layout.header, layout.shape.locate_slice(slice_index))[1]


def _compute_streamed_fingerprint(layout: PayloadLayout, slices: Iterable[Buffer]) -> bytes:
    """Return the version 2 fingerprint of `layout.header` followed by the elements of each of `slices`."""
    slice_hashes = (hash_slice((data, _get_header_part(layout, index))) for index, data in enumerate(slices))
    return combine_slice_hashes(layout.shape, slice_hashes)


def hash_version_1_file(payload: PayloadFile) -> tuple[bytes, bytes | None]:
    """Return the version 1 fingerprint and, if the same bytes have the layout, that of version 2."""
    layout, hasher = payload.layout, blake3()
    buffer = allocate_buffer(layout.shape.slice_elements * layout.shape.element_bytes)

    def read_slices() -> Iterator[memoryview]:
        while byte_count := file.readinto(buffer):  # type: ignore[attr-defined]
            hasher.update(buffer[:byte_count])
            yield buffer[:byte_count]

    with open_regular_file(payload.path) as file:
        hasher.update(header := file.read(len(layout.header)))
        fingerprint = _compute_streamed_fingerprint(layout, read_slices())
        return hasher.digest(), fingerprint if (header, file.tell()) == (
            layout.header,
            layout.length,
        ) else None


_range_buffers: list[memoryview] = []


def _read_bytes(path: Path, offset: int, buffer: memoryview) -> memoryview:
    # A short file leaves arbitrary bytes in `buffer`. Its length or its fingerprint then fails.
    with open(path, "rb", buffering=0) as file:
        file.seek(offset)
        file.readinto(buffer)
    return buffer


def _compute_range(
    computation: Computation, arrays: Sequence[Array]
) -> tuple[list[kernels.Measurement], Array]:
    """Return each update's measurement and the model's elements, from one range of `computation.files`."""
    parent, *updates = arrays[: len(arrays) - len(computation.hashed_only)]
    inputs, measurements = updates[: len(computation.inputs)], []
    output = np.empty(len(parent) if computation.has_model else 0, get_dtype("float32"))
    # Nothing is verified yet, so any value may be non-finite.
    with np.errstate(all="ignore"):
        if computation.has_model and computation.divisor is None:
            kernels.compute_trimmed_mean(parent, inputs, output)
        elif computation.has_model and computation.divisor is not None:
            sums = np.frombuffer(allocate_buffer(8 * len(parent)), np.int64)
            sums.fill(0)
            weighted = list(zip(inputs, computation.multipliers, strict=True))
            measurements = kernels.accumulate_updates(sums, parent, weighted)
            kernels.finalize_mean(sums, parent, computation.divisor, output)
        measurements += [kernels.measure_update(parent, update) for update in updates[len(measurements) :]]
    return measurements, output


def compute_slice(
    computation: Computation, slice_index: int, buffers: list[memoryview]
) -> tuple[list[FileResult], bytes]:
    """Return a result for each of `computation.files`, and the hash of the model's slice.

    `buffers` is scratch space, which this extends to RANGE_ELEMENTS elements for each file.
    """
    files, model_layout = computation.files, computation.parent.layout
    buffers += (allocate_buffer(4 * RANGE_ELEMENTS) for _ in range(len(files) - len(buffers)))
    model_hasher, hashers = blake3(), [blake3() for _ in files]
    measurements: list[list[kernels.Measurement]] = [[] for _ in files]
    step = model_layout.shape.slice_elements
    end = min((slice_index + 1) * step, model_layout.element_count)
    for start in range(slice_index * step, end, RANGE_ELEMENTS):
        arrays, count = [], min(RANGE_ELEMENTS, end - start)
        for file, hasher, buffer in zip(files, hashers, buffers, strict=False):
            shape = file.layout.shape
            offset = shape.header_bytes + start * shape.element_bytes
            hasher.update(data := _read_bytes(file.path, offset, buffer[: count * shape.element_bytes]))
            arrays.append(np.frombuffer(data, file.layout.dtype))
        range_measurements, output = _compute_range(computation, arrays)
        computation.floors.raise_values(start, arrays[0][: len(output)], output)
        model_hasher.update(output.view(np.uint8).data)
        if computation.output_path:
            with open(computation.output_path, "r+b") as output_file:
                output_file.seek(model_layout.shape.header_bytes + start * output.itemsize)
                output_file.write(output.data)
        for file_index, measurement in enumerate(range_measurements, 1):
            measurements[file_index].append(measurement)
    results = []
    for file, hasher, parts in zip(files, hashers, measurements, strict=True):
        offsets = file.layout.shape.locate_slice(slice_index)[1]
        hasher.update(data := _read_bytes(file.path, offsets.start, memoryview(bytearray(len(offsets)))))
        results.append(FileResult(hasher.digest(), data == _get_header_part(file.layout, slice_index), parts))
    return results, model_hasher.update(_get_header_part(model_layout, slice_index)).digest()


def _compute_slice_in_worker(computation: Computation, slice_index: int) -> tuple[list[FileResult], bytes]:
    return compute_slice(computation, slice_index, _range_buffers)


def _merge_slices(file: PayloadFile, parts: Sequence[FileResult]) -> FileResult:
    return FileResult(
        combine_slice_hashes(file.layout.shape, (part.digest for part in parts)),
        all(part.matches_header for part in parts),
        [measurement for part in parts for measurement in part.measurements],
    )


def get_worker_count(requested_count: int | None) -> int:
    return requested_count or min(count_usable_cores(), MAX_WORKER_COUNT)


def get_stored_length(definition: Definition, config: Config) -> int:
    """Return the length of a certified update."""
    return definition.masked_shape.length if config.is_masked else definition.update_length


def compute_round_bytes(genesis: Genesis, config: Config) -> int:
    return get_stored_length(genesis.get_definition(config), config) * len(config.trainers)


class _ProcessPool(ProcessPoolExecutor):
    """A pool whose `shutdown` leaves no worker. Python 3.11 misses one that starts while another dies."""

    def __init__(self, worker_count: int, start_method: str, initializer: Callable[[], None]) -> None:
        self._children: set[object] = set()
        context: Any = copy.copy(multiprocessing.get_context(start_method))
        context.Process = partial(self._create_child, self._children, context.Process)
        super().__init__(worker_count, context, initializer)

    @staticmethod
    def _create_child(children: set[object], process_type: type, **options: object) -> object:
        children.add(child := process_type(**options))
        return child

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        children = list(filter(self._children.__contains__, multiprocessing.active_children()))
        # The manager thread of a broken pool would wait forever for the worker that it has missed.
        if self._broken:
            for child in children:
                child.kill()
        super().shutdown(wait, cancel_futures=cancel_futures)
        for child in children:
            child.kill()
            child.join()


def start_processes(
    round_bytes: int | None, worker_count: int | None, initializer: Callable[[], None]
) -> ProcessPoolExecutor | None:
    """Return None for one worker, if rounds of `round_bytes` are small, and if the host has no semaphores."""
    worker_count = get_worker_count(worker_count)
    if worker_count == 1 or (round_bytes is not None and round_bytes < MIN_PARALLEL_BYTES):
        return None
    # A fork saves every worker its imports, but is safe only on Linux and without other threads.
    can_fork = sys.platform == "linux" and threading.active_count() == 1
    try:
        processes = _ProcessPool(worker_count, "fork" if can_fork else "spawn", initializer)
    except (OSError, NotImplementedError) as error:
        logger.warning("the audit uses one process, as it cannot create a semaphore in /dev/shm: %s", error)
        return None
    # The first task forks all workers, which must precede the caller's first thread.
    processes.submit(os.getpid)
    return processes


def create_lost_worker_error() -> UnavailableError:
    return UnavailableError("a worker process was killed or could not start; retry with fewer workers")


class Workers:
    """The threads and processes of one verification. Small rounds use no processes."""

    def __init__(self, round_bytes: int, worker_count: int | None = None) -> None:
        self._processes = start_processes(round_bytes, worker_count, initialize_worker)
        self._threads = ThreadPoolExecutor(get_worker_count(worker_count))
        self.process_count = get_worker_count(worker_count) if self._processes else 1

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, error_type: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        self._threads.shutdown(cancel_futures=True)
        if self._processes:
            self._processes.shutdown(cancel_futures=True)

    def start_hashing(self, payload: PayloadFile) -> Callable[[], tuple[bytes, bytes | None]]:
        """Return a function that waits for the result of `hash_version_1_file`."""
        return self._threads.submit(hash_version_1_file, payload).result

    def map_tasks(self, function: Callable[[A], T], arguments: Iterable[A]) -> list[T]:
        """`function` must be picklable."""
        try:
            return list((self._processes.map if self._processes else map)(function, arguments))
        except BrokenExecutor as error:
            raise create_lost_worker_error() from error

    def run_computation(self, computation: Computation) -> tuple[list[FileResult], bytes]:
        """Return a result for each of `computation.files`, and the model's version 2 fingerprint."""
        shape = computation.parent.layout.shape
        function = _compute_slice_in_worker if self._processes else partial(compute_slice, buffers=[])
        slices = self.map_tasks(partial(function, computation), range(shape.slice_count))
        results, model_hashes = zip(*slices, strict=True)
        merged = map(_merge_slices, computation.files, zip(*results, strict=True))
        return list(merged), combine_slice_hashes(shape, model_hashes)
