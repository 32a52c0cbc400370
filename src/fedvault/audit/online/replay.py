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
from msgspec.structs import replace

from fedvault.adapters.payload import Array, PayloadLayout
from fedvault.aggregation import kernels
from fedvault.aggregation.outcome import Assessment, get_multiplier
from fedvault.aggregation.rules import compute_divisor
from fedvault.audit.chain import EndedRound
from fedvault.audit.checks import Check, CheckError
from fedvault.audit.online.export import write_round_ledger
from fedvault.audit.online.live import LiveCluster
from fedvault.audit.online.readers import Readers
from fedvault.audit.payloads import (
    RANGE_ELEMENTS,
    Computation,
    PayloadFile,
    Workers,
    compute_streamed_fingerprint,
)
from fedvault.audit.reports import ExclusionReport, RoundReport, RoundsReport
from fedvault.audit.retractions import create_rounds_report
from fedvault.audit.rounds import (
    PayloadKey,
    Recomputation,
    is_from_version_1,
    list_payloads,
    verify_initial_model,
    verify_model_layout,
    verify_round,
)
from fedvault.client import blob_reads
from fedvault.errors import IntegrityError, InvalidInputError, UnavailableError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.definitions import Definition
from fedvault.formats.statements import Manifest
from fedvault.runtime.buffers import create_memory_file
from fedvault.runtime.host_resources import read_memory_limit
from fedvault.shards.errors import InvalidBlobError
from fedvault.shards.fingerprints import compute_fingerprint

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


def _map_parent(parent: _SharedArray, layout: PayloadLayout) -> Array:
    """Return the elements of the float32 payload in `parent`."""
    return _map_array(parent, "<f4")[-layout.element_count :]


def _write_payload(shared: _SharedArray, payload: memoryview) -> None:
    with open(shared.path, "r+b") as file:
        file.write(payload)


def _load_model(
    definition: Definition,
    layout: PayloadLayout,
    parent_round: int | None,
    parent: _SharedArray,
    key: PayloadKey,
    payload: memoryview,
) -> bytes:
    """Copy the parent to `parent`. Return the version 2 fingerprint of any other model."""
    verify_model_layout(key, layout.matches(payload))
    if key[0] == 0 and is_from_version_1(definition):
        verify_initial_model(definition, compute_fingerprint(payload, definition.initial_model_size))
    if key[0] != parent_round:
        return compute_fingerprint(payload, layout.shape)
    _write_payload(parent, payload)
    return b""


@dataclass(frozen=True, slots=True)
class _UpdateConsumer:
    """The receiver of one update's slices during a replay.

    Measures an update. It adds it to `sums` if it has a multiplier, and keeps it if it has a copy.
    """

    layout: PayloadLayout
    parent: _SharedArray
    sums: _SharedArray
    multipliers: Mapping[str, float]
    copies: Mapping[str, _SharedArray]

    def __call__(self, key: PayloadKey, payload: memoryview) -> Assessment:
        if not self.layout.matches(payload):
            return Assessment(reason="spec_mismatch")
        member = key[1]
        update = self.layout.get_elements(payload)
        parent = _map_parent(self.parent, self.layout)
        if member in self.copies:
            _write_payload(self.copies[member], payload)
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


def _finalize_mean(
    layout: PayloadLayout, parent: _SharedArray, sums: _SharedArray, divisor: float
) -> Iterator[bytes]:
    """Yield the elements of each slice of the model."""
    parent_elements, sum_elements = _map_parent(parent, layout), _map_array(sums, "<i8")
    for start in range(0, len(sum_elements), step := layout.shape.slice_elements):
        part = slice(start, start + step)
        output = np.empty_like(parent_elements[part])
        # The exclusions are not verified yet, so any value may be non-finite.
        with np.errstate(all="ignore"):
            kernels.finalize_mean(sum_elements[part], parent_elements[part], divisor, output)
        yield output.tobytes()


class LiveMeasurer:
    """The arithmetic of a replay on a running cluster.

    Like `BundleMeasurer`, from reads that have already verified each fingerprint.
    """

    def __init__(self, cluster: LiveCluster, readers: Readers) -> None:
        self._cluster, self._readers, self._definition = cluster, readers, cluster.session.definition
        self._update_layout = PayloadLayout(self._definition.spec)
        self._model_layout = PayloadLayout(self._definition.spec, "float32")

    def _create_copies(self, stack: ExitStack, manifest: Manifest) -> dict[str, _SharedArray]:
        byte_count = self._update_layout.length
        max_bytes = int(MAX_MEMORY_FRACTION * read_memory_limit())
        if (total_bytes := len(manifest.inputs) * byte_count) > max_bytes:
            raise InvalidInputError(
                f"the trimmed mean of round {manifest.round_number} needs {total_bytes} bytes of memory, "
                f"over the limit of {max_bytes}; use `audit export` and `audit verify`"
            )
        return {
            item.member: stack.enter_context(_create_shared_array(byte_count)) for item in manifest.inputs
        }

    def _compute_trimmed_mean(self, parent: _SharedArray, copies: Mapping[str, _SharedArray]) -> bytes:
        inputs = [PayloadFile(copy.path, self._update_layout) for copy in copies.values()]
        computation = Computation(PayloadFile(parent.path, self._model_layout), inputs, has_model=True)
        with Workers(len(inputs) * self._update_layout.length, self._readers.worker_count) as workers:
            return workers.run_computation(computation)[1]

    def measure_updates(self, ended: EndedRound, manifest: Manifest) -> Recomputation:
        state, payloads, layout = ended.state, list_payloads(ended), self._model_layout
        read_payloads = partial(self._readers.read_payloads, self._cluster)
        inputs = manifest.inputs if manifest.model else ()
        with ExitStack() as stack:
            parent = stack.enter_context(_create_shared_array(layout.length))
            sums = stack.enter_context(_create_shared_array(8 * layout.element_count))
            parent_round = state.parent.round_number if state.parent else None
            model_keys = [key for key in payloads if key[1] == MODEL_MEMBER]
            models = read_payloads(
                model_keys, partial(_load_model, self._definition, layout, parent_round, parent)
            )
            copies = (
                self._create_copies(stack, manifest) if inputs and manifest.rule == "trimmed_mean" else {}
            )
            unclipped = {item.member: get_multiplier(ended.config, item.member) for item in inputs}
            multipliers = {item.member: unclipped[item.member] * item.clip_factor for item in inputs}
            consume = _UpdateConsumer(
                self._update_layout, parent, sums, {} if copies else multipliers, copies
            )
            results = read_payloads([key for key in payloads if key not in model_keys], consume)
            recomputed = b""
            if copies:
                recomputed = self._compute_trimmed_mean(parent, copies)
            elif inputs:
                slices = _finalize_mean(layout, parent, sums, compute_divisor(unclipped.values()))
                recomputed = compute_streamed_fingerprint(layout, slices)
        assessments = {member: assessment for (_, member), assessment in results.items()}
        return Recomputation(assessments, recomputed, models.get((state.number, MODEL_MEMBER), b""))


def _test_exclusion(cluster: LiveCluster, round_number: int, exclusion: ExclusionReport) -> ExclusionReport:
    """Read an update whose exclusion a bundle can only attest."""
    if exclusion.status != "attested":
        return exclusion
    try:
        cluster.run(blob_reads.fetch_update(cluster.session, round_number, exclusion.member, retries=False))
    except InvalidBlobError:
        return replace(exclusion, status="verified") if exclusion.reason == "corrupt_payload" else exclusion
    except (IntegrityError, UnavailableError):
        return exclusion
    if exclusion.reason == "unreadable":
        # The update's holders may have been down during the round.
        return replace(exclusion, status="readable")
    raise CheckError(
        Check.EXCLUSIONS,
        f"the update of {exclusion.member!r} in round {round_number} decodes to its fingerprint, "
        f"but the manifest has it as {exclusion.reason}",
    )


def _replay_round(cluster: LiveCluster, measurer: LiveMeasurer, ended: EndedRound) -> RoundReport:
    try:
        report = verify_round(cluster.genesis, ended, measurer.measure_updates)
    except InvalidBlobError as error:
        raise CheckError(
            Check.MODEL, f"the aggregators used or certified an invalid blob: {error}"
        ) from error
    return replace(
        report, excluded=[_test_exclusion(cluster, report.round, item) for item in report.excluded]
    )


def replay_rounds(cluster: LiveCluster, readers: Readers, first_round: int, last_round: int) -> RoundsReport:
    """Run every check of a bundle. Only the ledger's blocks pass through a temporary directory."""
    with tempfile.TemporaryDirectory(prefix="fedvault-replay-") as name:
        proof, rounds = write_round_ledger(cluster, Path(name), first_round, last_round)
    measurer = LiveMeasurer(cluster, readers)
    reports = [_replay_round(cluster, measurer, ended) for ended in rounds]
    return create_rounds_report(cluster.genesis, proof, rounds, reports)
