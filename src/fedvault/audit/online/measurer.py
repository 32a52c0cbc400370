"""The recomputation of models from a running cluster.

Under the means, each reader adds an update to shared integer sums and discards it, so memory does not grow
with the number of inputs. The trimmed mean needs all inputs at once, and keeps them in shared memory.
"""

from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from fedvault.adapters.payload import PayloadLayout, allocate_buffer
from fedvault.aggregation import kernels
from fedvault.aggregation.floors import VarianceFloors
from fedvault.aggregation.outcome import Assessment, get_multiplier
from fedvault.aggregation.rules import compute_divisor
from fedvault.audit import masked_rounds
from fedvault.audit.chain import EndedRound, MaskedEnd
from fedvault.audit.online.ledger_files import fetch_rounds
from fedvault.audit.online.live import LiveCluster
from fedvault.audit.online.masked_sums import MaskedConsumer, unmask_sum
from fedvault.audit.online.readers import Readers, read_payload
from fedvault.audit.online.shared_arrays import (
    SharedArray,
    create_shared_array,
    lock_offset,
    map_array,
    map_elements,
    write_array,
)
from fedvault.audit.payloads import (
    RANGE_ELEMENTS,
    Computation,
    PayloadFile,
    Workers,
)
from fedvault.audit.rounds import (
    PayloadKey,
    Recomputation,
    is_from_version_1,
    list_payloads,
    verify_initial_model,
    verify_model_layout,
)
from fedvault.errors import IntegrityError, InvalidInputError, UnavailableError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.statements import Manifest
from fedvault.runtime.host_resources import read_memory_limit
from fedvault.shards.errors import InvalidBlobError
from fedvault.shards.fingerprints import combine_slice_hashes, compute_fingerprint, hash_slices

MAX_MEMORY_FRACTION = 0.5
LOCKED_RANGE_ELEMENTS = 4 * RANGE_ELEMENTS


@dataclass(frozen=True, slots=True)
class _UpdateConsumer:
    """The receiver of one update's slices during a replay.

    Measures an update. It adds it to `sums` if it has a multiplier, and keeps it if it has a copy.
    """

    layout: PayloadLayout
    parent: SharedArray
    sums: SharedArray
    multipliers: Mapping[str, float]
    copies: Mapping[str, SharedArray]

    def __call__(self, key: PayloadKey, payload: memoryview) -> Assessment:
        if not self.layout.matches(payload):
            return Assessment(reason="spec_mismatch")
        member = key[1]
        update = self.layout.get_elements(payload)
        parent = map_elements(self.parent, self.layout)
        if member in self.copies:
            write_array(self.copies[member], payload)
        if member not in self.multipliers:
            return Assessment(*kernels.merge_measurements([kernels.measure_update(parent, update)]))
        sums, measurements = map_array(self.sums, "<i8"), []
        with open(self.sums.path, "r+b") as file:
            for start in range(0, len(sums), LOCKED_RANGE_ELEMENTS):
                part = slice(start, start + LOCKED_RANGE_ELEMENTS)
                terms = [(update[part], self.multipliers[member])]
                with lock_offset(file, start):
                    measurements += kernels.accumulate_updates(sums[part], parent[part], terms)
        return Assessment(*kernels.merge_measurements(measurements))


def _finalize_mean(
    layout: PayloadLayout, parent: SharedArray, sums: SharedArray, divisor: float, floors: VarianceFloors
) -> memoryview:
    parent_elements, sum_elements = map_elements(parent, layout), map_array(sums, "<i8")
    payload = allocate_buffer(layout.length)
    payload[: len(layout.header)] = layout.header
    output = layout.get_elements(payload)
    for start in range(0, len(output), RANGE_ELEMENTS):
        part = slice(start, start + RANGE_ELEMENTS)
        # The exclusions are not verified yet, so any value may be non-finite.
        with np.errstate(all="ignore"):
            kernels.finalize_mean(sum_elements[part], parent_elements[part], divisor, output[part])
    floors.raise_values(0, parent_elements, output)
    return payload


class _RoundResult(NamedTuple):
    """The assessment of each update that the audit reads, and the model if it is recomputable."""

    assessments: dict[str, Assessment]
    model: memoryview | None = None
    square_sum: int = 0


class LiveMeasurer:
    """The arithmetic of a replay on a running cluster, and the source of its models.

    Like `BundleMeasurer`, from reads that have already verified each fingerprint.
    """

    def __init__(self, cluster: LiveCluster, readers: Readers) -> None:
        cluster.run(cluster.session.open_task())
        self._cluster, self._readers, self._definition = cluster, readers, cluster.session.definition
        self._update_layout = PayloadLayout(self._definition.spec)
        self._model_layout = PayloadLayout(self._definition.spec, "float32")
        self._floors = VarianceFloors.from_spec(self._definition.spec)
        # The last unreadable model that has been recomputed, by round. It is usually the next parent.
        self._recovered_models: dict[int, memoryview] = {}

    def _read_payload(self, key: PayloadKey, *, retries: bool) -> memoryview:
        return self._cluster.run(read_payload(self._cluster.session, key, retries))[1]

    def _find_model(self, round_number: int) -> memoryview | None:
        """Return None if the model's holders fail."""
        try:
            recovered = self._recovered_models.get(round_number)
            return recovered or self._read_payload((round_number, MODEL_MEMBER), retries=False)
        except InvalidBlobError:
            raise
        except (IntegrityError, UnavailableError):
            if self._cluster.get_timeout() == 0:
                raise
            return None

    def _adopt_model(self, ended: EndedRound, payload: memoryview) -> bool:
        """Keep the recomputed `payload` if it has the round's certified fingerprint, and return whether."""
        assert ended.manifest and ended.manifest.model
        size = len(payload) if ended.config.version == 1 else self._model_layout.shape
        if is_certified := compute_fingerprint(payload, size) == ended.manifest.model.fingerprint:
            self._recovered_models = {ended.state.number: payload}
        return is_certified

    def read_model(self, round_number: int) -> memoryview:
        """Return the certified model. If it is unreadable, recompute it from its last readable ancestor."""
        unreadable_rounds: list[EndedRound] = []
        while (payload := self._find_model(round_number)) is None:
            (ended,) = fetch_rounds(self._cluster, round_number, round_number)[1]
            if not ended.is_recomputable:
                payload = self._read_payload((round_number, MODEL_MEMBER), retries=self._readers.retries)
                break
            assert ended.manifest and ended.state.parent
            # In an outage of the store, this read fails or waits, and the search does not reach model 0.
            self._read_payload((round_number, ended.manifest.inputs[0].member), retries=self._readers.retries)
            unreadable_rounds.append(ended)
            round_number = ended.state.parent.round_number
        for ended in reversed(unreadable_rounds):
            payload = self._recompute_round(ended, payload).model
            if payload is None or not self._adopt_model(ended, payload):
                raise IntegrityError(
                    f"the model of round {ended.state.number} is unreadable, and its inputs give another one"
                )
        return payload

    def _verify_model(self, round_number: int, payload: memoryview) -> None:
        definition = self._definition
        verify_model_layout((round_number, MODEL_MEMBER), self._model_layout.matches(payload))
        if round_number == 0 and is_from_version_1(definition):
            verify_initial_model(definition, compute_fingerprint(payload, definition.initial_model_size))

    @contextmanager
    def share_model(self, round_number: int, payload: memoryview) -> Iterator[SharedArray]:
        """Yield a copy of that round's model for the workers; raise CheckError if it is malformed."""
        self._verify_model(round_number, payload)
        with create_shared_array(len(payload)) as shared:
            write_array(shared, payload)
            yield shared

    def _create_copies(self, stack: ExitStack, manifest: Manifest) -> dict[str, SharedArray]:
        byte_count = self._update_layout.length
        max_bytes = int(MAX_MEMORY_FRACTION * read_memory_limit())
        if (total_bytes := len(manifest.inputs) * byte_count) > max_bytes:
            raise InvalidInputError(
                f"the trimmed mean of round {manifest.round_number} needs {total_bytes} bytes of memory, "
                f"over the limit of {max_bytes}; use `audit export` and `audit verify`"
            )
        return {item.member: stack.enter_context(create_shared_array(byte_count)) for item in manifest.inputs}

    def _compute_trimmed_mean(self, parent: SharedArray, copies: Mapping[str, SharedArray]) -> memoryview:
        layout, inputs = (
            self._model_layout,
            [PayloadFile(copy.path, self._update_layout) for copy in copies.values()],
        )
        with (
            create_shared_array(layout.length) as model,
            Workers(len(inputs) * self._update_layout.length, self._readers.worker_count) as workers,
        ):
            write_array(model, memoryview(layout.header))
            workers.run_computation(
                Computation(
                    PayloadFile(parent.path, layout),
                    inputs,
                    has_model=True,
                    output_path=model.path,
                    floors=self._floors,
                )
            )
            return memoryview(model.path.read_bytes())

    def _recompute_masked_round(
        self, ended: EndedRound, masked: MaskedEnd, parent: memoryview
    ) -> _RoundResult:
        assert ended.decision and ended.state.parent
        self._verify_model(ended.state.parent.round_number, parent)
        shape, unmasking = (
            self._definition.masked_shape,
            masked_rounds.create_unmasking(self._definition, ended, masked),
        )
        inputs = {item.member for item in ended.decision.inputs if unmasking}
        keys = [key for key in list_payloads(ended) if key[1] != MODEL_MEMBER]
        with create_shared_array(4 * shape.element_count) as sums:
            consume = MaskedConsumer(shape, masked_rounds.map_challenges(ended, masked), inputs, sums)
            assessments = {
                member: masked_rounds.assess_projection(masked.maskings[member], projection)
                for (_, member), projection in self._readers.read_payloads(
                    self._cluster, keys, consume
                ).items()
            }
            if unmasking is None:
                return _RoundResult(assessments)
            model, square_sum = unmask_sum(
                unmasking, self._model_layout, parent, sums, self._readers.worker_count
            )
        return _RoundResult(assessments, model, square_sum)

    def _recompute_round(self, ended: EndedRound, parent_payload: memoryview) -> _RoundResult:
        if ended.masked:
            return self._recompute_masked_round(ended, ended.masked, parent_payload)
        assert ended.manifest and ended.state.parent
        manifest, layout, model = ended.manifest, self._model_layout, None
        inputs = manifest.inputs if ended.is_recomputable else ()
        with ExitStack() as stack:
            parent = stack.enter_context(self.share_model(ended.state.parent.round_number, parent_payload))
            sums = stack.enter_context(create_shared_array(8 * layout.element_count))
            copies = (
                self._create_copies(stack, manifest) if inputs and manifest.rule == "trimmed_mean" else {}
            )
            unclipped = {item.member: get_multiplier(ended.config, item.member) for item in inputs}
            multipliers = {item.member: unclipped[item.member] * item.clip_factor for item in inputs}
            consume = _UpdateConsumer(
                self._update_layout, parent, sums, {} if copies else multipliers, copies
            )
            keys = [key for key in list_payloads(ended) if key[1] != MODEL_MEMBER]
            results = self._readers.read_payloads(self._cluster, keys, consume)
            if copies:
                model = self._compute_trimmed_mean(parent, copies)
            elif inputs:
                model = _finalize_mean(
                    layout, parent, sums, compute_divisor(unclipped.values()), self._floors
                )
        return _RoundResult({member: assessment for (_, member), assessment in results.items()}, model)

    def measure_updates(self, ended: EndedRound, manifest: Manifest) -> Recomputation:
        number, parent, shape = ended.state.number, ended.state.parent, self._model_layout.shape
        assessments, model, square_sum = (
            self._recompute_round(ended, self.read_model(parent.round_number)) if parent else _RoundResult({})
        )
        if manifest.model is None:
            return Recomputation(assessments, b"", b"")
        model_hashes = hash_slices(shape, model) if model else []
        recomputed = combine_slice_hashes(shape, model_hashes) if model else b""
        if stored := self._find_model(number) if model else self.read_model(number):
            self._verify_model(number, stored)
            stored_hashes = hash_slices(shape, stored)
            return Recomputation(
                assessments,
                recomputed,
                combine_slice_hashes(shape, stored_hashes),
                square_sum=square_sum,
                differing_slices=masked_rounds.list_differing_slices(model_hashes, stored_hashes),
            )
        certified = recomputed if model and self._adopt_model(ended, model) else b""
        return Recomputation(
            assessments, recomputed, certified, is_model_unreadable=True, square_sum=square_sum
        )
