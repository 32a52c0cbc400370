"""The replay of rounds from a running cluster. No plaintext reaches a file system.

Under the means, each reader adds an update to shared integer sums and discards it, so memory does not grow
with the number of inputs. The trimmed mean needs all inputs at once, and keeps them in shared memory.
"""

import fcntl
import mmap
import os
import secrets
import tempfile
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import lru_cache, partial
from pathlib import Path

import numpy as np
from blake3 import blake3

from fedvault.adapters.payload import Array, PayloadLayout
from fedvault.aggregation import kernels
from fedvault.aggregation.outcome import Assessment, get_multiplier
from fedvault.aggregation.rules import compute_divisor
from fedvault.audit.chain import EndedRound
from fedvault.audit.online.export import write_round_ledger
from fedvault.audit.online.live import LiveCluster
from fedvault.audit.online.readers import PayloadKey, Readers
from fedvault.audit.payloads import RANGE_ELEMENTS, Computation, PayloadFile, Workers
from fedvault.audit.reports import RoundsReport
from fedvault.audit.retractions import create_rounds_report
from fedvault.audit.rounds import list_payloads, verify_model_layout, verify_round
from fedvault.errors import InvalidInputError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.statements import Manifest
from fedvault.runtime.buffers import create_memory_file
from fedvault.runtime.host_resources import read_memory_limit

MAX_MEMORY_FRACTION = 0.5
LOCKED_RANGE_ELEMENTS = 4 * RANGE_ELEMENTS


@dataclass(frozen=True, slots=True)
class _SharedArray:
    """Zeroed memory that other processes open by `path`. `token` differs when a descriptor is reused."""

    path: Path
    token: bytes


@contextmanager
def _create_shared_array(byte_count: int) -> Iterator[_SharedArray]:
    with open(create_memory_file("fedvault-replay"), "r+b") as file:
        file.truncate(byte_count)
        try:
            yield _SharedArray(Path(f"/proc/{os.getpid()}/fd/{file.fileno()}"), secrets.token_bytes(8))
        finally:
            _map_array.cache_clear()


@lru_cache(maxsize=2)
def _map_array(shared: _SharedArray, dtype: str) -> Array:
    with open(shared.path, "r+b") as file:
        return np.frombuffer(mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE), dtype)


def _write_elements(shared: _SharedArray, elements: Array) -> None:
    with open(shared.path, "r+b") as file:
        file.write(elements.view(np.uint8).data)


def _load_model(
    layout: PayloadLayout,
    parent_round: int | None,
    parent: _SharedArray,
    key: PayloadKey,
    payload: memoryview,
) -> None:
    verify_model_layout(key, layout.matches(payload))
    if key[0] == parent_round:
        _write_elements(parent, layout.get_elements(payload))


@dataclass(frozen=True, slots=True)
class _UpdateConsumer:
    """Measures an update. It adds it to `sums` if it has a multiplier, and keeps it if it has a copy."""

    layout: PayloadLayout
    parent: _SharedArray
    sums: _SharedArray
    multipliers: Mapping[str, float]
    copies: Mapping[str, _SharedArray]

    def __call__(self, key: PayloadKey, payload: memoryview) -> Assessment:
        if not self.layout.matches(payload):
            return Assessment(reason="spec_mismatch")
        member, update, parent = key[1], self.layout.get_elements(payload), _map_array(self.parent, "<f4")
        if member in self.copies:
            _write_elements(self.copies[member], update)
        if member not in self.multipliers:
            return Assessment(*kernels.merge_measurements([kernels.measure_update(parent, update)]))
        sums, measurements = _map_array(self.sums, "<i8"), []
        with open(self.sums.path, "r+b") as file:
            for start in range(0, len(sums), LOCKED_RANGE_ELEMENTS):
                part = slice(start, start + LOCKED_RANGE_ELEMENTS)
                fcntl.lockf(file, fcntl.LOCK_EX, 1, start)
                terms = [(update[part], self.multipliers[member])]
                measurements += kernels.accumulate_updates(sums[part], parent[part], terms)
                fcntl.lockf(file, fcntl.LOCK_UN, 1, start)
        return Assessment(*kernels.merge_measurements(measurements))


def _finalize_mean(parent: _SharedArray, sums: _SharedArray, divisor: float) -> Iterator[bytes]:
    parent_elements, sum_elements = _map_array(parent, "<f4"), _map_array(sums, "<i8")
    for start in range(0, len(sum_elements), RANGE_ELEMENTS):
        part = slice(start, start + RANGE_ELEMENTS)
        output = np.empty_like(parent_elements[part])
        # The exclusions are not verified yet, so any value may be non-finite.
        with np.errstate(all="ignore"):
            kernels.finalize_mean(sum_elements[part], parent_elements[part], divisor, output)
        yield output.tobytes()


class LiveMeasurer:
    """Like `BundleMeasurer`, from reads that have already verified each fingerprint."""

    def __init__(self, cluster: LiveCluster, readers: Readers) -> None:
        self._cluster, self._readers, self._genesis = cluster, readers, cluster.genesis
        self._update_layout = PayloadLayout(self._genesis.spec)
        self._model_layout = PayloadLayout(self._genesis.spec, "float32")

    def _create_copies(self, stack: ExitStack, manifest: Manifest) -> dict[str, _SharedArray]:
        byte_count = self._update_layout.element_count * self._update_layout.dtype.itemsize
        max_bytes = int(MAX_MEMORY_FRACTION * read_memory_limit())
        if (total_bytes := len(manifest.inputs) * byte_count) > max_bytes:
            raise InvalidInputError(
                f"the trimmed mean of round {manifest.round_number} needs {total_bytes} bytes of memory, "
                f"over the limit of {max_bytes}; use `audit export` and `audit verify`"
            )
        return {
            item.member: stack.enter_context(_create_shared_array(byte_count)) for item in manifest.inputs
        }

    def _compute_trimmed_mean(
        self, parent: _SharedArray, copies: Mapping[str, _SharedArray]
    ) -> Iterator[bytes]:
        computation = Computation(
            element_count=self._model_layout.element_count,
            parent=PayloadFile(parent.path, "float32", 0),
            inputs=[PayloadFile(copy.path, self._genesis.spec.dtype, 0) for copy in copies.values()],
            multipliers=[],
            divisor=None,
            measured_only=[],
            has_model=True,
        )
        with Workers(self._genesis, self._readers.worker_count) as workers:
            yield from (result.model_bytes for result in workers.compute_ranges(computation))

    def measure_updates(self, ended: EndedRound, manifest: Manifest) -> tuple[dict[str, Assessment], bytes]:
        state, payloads = ended.state, list_payloads(self._genesis, ended)
        read_payloads = partial(self._readers.read_payloads, self._cluster)
        element_count, has_model = self._model_layout.element_count, bool(manifest.model and manifest.inputs)
        with ExitStack() as stack:
            parent, sums = (
                stack.enter_context(_create_shared_array(size * element_count)) for size in (4, 8)
            )
            parent_round = state.parent.round_number if state.parent else None
            model_keys = [key for key in payloads if key[1] == MODEL_MEMBER]
            read_payloads(model_keys, partial(_load_model, self._model_layout, parent_round, parent))
            if state.parent is None:
                return {}, payloads[state.number, MODEL_MEMBER]
            multipliers, copies, model_parts = {}, {}, iter(list[bytes]())
            if has_model and manifest.rule == "trimmed_mean":
                copies = self._create_copies(stack, manifest)
                model_parts = self._compute_trimmed_mean(parent, copies)
            elif has_model:
                unclipped = {
                    item.member: get_multiplier(ended.config, item.member) for item in manifest.inputs
                }
                multipliers = {
                    item.member: unclipped[item.member] * item.clip_factor for item in manifest.inputs
                }
                model_parts = _finalize_mean(parent, sums, compute_divisor(unclipped.values()))
            consume = _UpdateConsumer(self._update_layout, parent, sums, multipliers, copies)
            assessments = read_payloads([key for key in payloads if key not in model_keys], consume)
            hasher = blake3(self._model_layout.header)
            for part in model_parts:
                hasher.update(part)
        return {member: assessment for (_, member), assessment in assessments.items()}, hasher.digest()


def replay_rounds(cluster: LiveCluster, readers: Readers, first_round: int, last_round: int) -> RoundsReport:
    """Run every check of a bundle. Only the ledger's blocks pass through a temporary directory."""
    with tempfile.TemporaryDirectory(prefix="fedvault-replay-") as name:
        proof, rounds = write_round_ledger(cluster, Path(name), first_round, last_round)
    measurer = LiveMeasurer(cluster, readers)
    reports = [verify_round(cluster.genesis, ended, measurer.measure_updates) for ended in rounds]
    return create_rounds_report(cluster.genesis, proof, rounds, reports)
