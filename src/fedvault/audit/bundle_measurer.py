"""The fingerprints of a bundle's payloads, and the arithmetic on them."""

from pathlib import Path

from fedvault.adapters.payload import PayloadLayout
from fedvault.aggregation import kernels
from fedvault.aggregation.floors import VarianceFloors
from fedvault.aggregation.outcome import Assessment, get_multiplier
from fedvault.aggregation.rules import compute_divisor
from fedvault.audit import masked_rounds
from fedvault.audit.bundle import get_payload_name
from fedvault.audit.chain import EndedRound, MaskedEnd
from fedvault.audit.checks import Check, CheckError
from fedvault.audit.masked_payloads import (
    MaskedComputation,
    MaskedFile,
    WordFile,
    merge_file_slices,
    run_masked_computation,
)
from fedvault.audit.payloads import Computation, FileResult, PayloadFile, Workers, hash_version_1_file
from fedvault.audit.rounds import (
    PayloadKey,
    Recomputation,
    describe_payload,
    is_from_version_1,
    list_payloads,
    verify_initial_model,
    verify_model_layout,
)
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.definitions import Definition
from fedvault.formats.spec import build_masked_header
from fedvault.formats.statements import Manifest
from fedvault.shards.fingerprints import combine_slice_hashes


class BundleMeasurer:
    """The arithmetic of an offline verification.

    Verifies the fingerprints of the payloads in the bundle `directory`, and computes on them.
    """

    def __init__(self, definition: Definition, directory: Path, workers: Workers) -> None:
        self._definition, self._directory, self._workers = definition, directory, workers
        self._update_layout = PayloadLayout(definition.spec)
        self._model_layout = PayloadLayout(definition.spec, "float32")

    def _get_file(self, key: PayloadKey, fingerprint: bytes) -> PayloadFile:
        layout = self._model_layout if key[1] == MODEL_MEMBER else self._update_layout
        return PayloadFile(self._directory / get_payload_name(fingerprint), layout)

    def _verify_version_2_file(
        self, key: PayloadKey, fingerprint: bytes, result: FileResult, is_parent: bool
    ) -> bool:
        """Check a payload of a version 2 round, and return whether it has the spec's layout."""
        file, definition = self._get_file(key, fingerprint), self._definition
        _verify_length(key, fingerprint, file.path, file.layout.length)
        # A bundle need not show in which version its first parent was certified. No payload has the length
        # of the input of a version 2 fingerprint, so a fingerprint fits in only one version.
        if result.digest != fingerprint and is_parent and is_from_version_1(definition):
            return _verify_version_1_file(key, fingerprint, result, hash_version_1_file(file))
        _verify_fingerprint(key, fingerprint, result)
        if key == (0, MODEL_MEMBER) and is_from_version_1(definition):
            digests = hash_version_1_file(file)
            _verify_same_bytes(key, fingerprint, result, digests[1])
            verify_initial_model(definition, digests[0])
        return result.matches_header

    def _get_word_file(self, key: PayloadKey, fingerprint: bytes) -> WordFile:
        path, shape = self._directory / get_payload_name(fingerprint), self._definition.masked_shape
        if key[1] == MODEL_MEMBER:
            return WordFile(path, self._model_layout.header, self._model_layout.shape)
        return WordFile(path, build_masked_header(shape.element_count), shape)

    def _measure_masked_updates(
        self, ended: EndedRound, masked: MaskedEnd, manifest: Manifest
    ) -> Recomputation:
        """Assume the manifest's inputs. The same pass computes the projections that confirm them."""
        assert ended.state.parent
        payloads, number = list_payloads(ended), ended.state.number
        files = {key: self._get_word_file(key, fingerprint) for key, fingerprint in payloads.items()}
        parent_key, model_key = (ended.state.parent.round_number, MODEL_MEMBER), (number, MODEL_MEMBER)
        members = [member for _, member in files if member != MODEL_MEMBER]
        challenges, inputs = (
            masked_rounds.map_challenges(ended, masked),
            {item.member for item in manifest.inputs},
        )
        computation = MaskedComputation(
            files[parent_key],
            [MaskedFile(files[number, name], challenges[name], name in inputs) for name in members],
            files.get(model_key),
            masked_rounds.create_unmasking(self._definition, ended, masked),
        )
        result = run_masked_computation(self._workers, computation)
        keys = [parent_key, *((number, member) for member in members), model_key]
        projections, assessments = dict(zip(members, result.projections, strict=True)), {}
        for key, slices in zip(keys, result.file_slices, strict=False):
            file_result, member = merge_file_slices(files[key], slices), key[1]
            if member == MODEL_MEMBER:
                is_parent = key == parent_key
                verify_model_layout(
                    key, self._verify_version_2_file(key, payloads[key], file_result, is_parent)
                )
                continue
            _verify_length(key, payloads[key], files[key].path, files[key].shape.length)
            _verify_fingerprint(key, payloads[key], file_result)
            projection = projections[member] if file_result.matches_header else None
            assessments[member] = masked_rounds.assess_projection(masked.maskings[member], projection)
        certified_hashes = [item.digest for item in result.file_slices[-1]]
        return Recomputation(
            assessments,
            combine_slice_hashes(self._model_layout.shape, result.model_hashes),
            payloads.get(model_key, b""),
            square_sum=result.square_sum,
            differing_slices=masked_rounds.list_differing_slices(result.model_hashes, certified_hashes),
        )

    def measure_updates(self, ended: EndedRound, manifest: Manifest) -> Recomputation:
        if ended.masked:
            return self._measure_masked_updates(ended, ended.masked, manifest)
        state, payloads = ended.state, list_payloads(ended)
        model_key = (state.number, MODEL_MEMBER)
        parent_key = (state.parent.round_number, MODEL_MEMBER) if state.parent else model_key
        members = [item.member for item in manifest.inputs] + [item.member for item in manifest.excluded]
        keys = [parent_key, *((state.number, member) for member in members), model_key]
        files = {key: self._get_file(key, payloads[key]) for key in keys if key in payloads}
        pending = {
            key: self._workers.start_hashing(file) for key, file in files.items() if ended.config.version == 1
        }
        computation = _create_computation(
            ended, manifest, files, VarianceFloors.from_spec(self._definition.spec)
        )
        file_results, recomputed = self._workers.run_computation(computation)
        assessments = {}
        for key, result in zip(files, file_results, strict=True):
            if key in pending:
                matches_layout = _verify_version_1_file(key, payloads[key], result, pending[key]())
            else:
                matches_layout = self._verify_version_2_file(
                    key, payloads[key], result, key[0] < state.number
                )
            if key[1] == MODEL_MEMBER:
                verify_model_layout(key, matches_layout)
            elif matches_layout:
                assessments[key[1]] = Assessment(*kernels.merge_measurements(result.measurements))
            else:
                assessments[key[1]] = Assessment(reason="spec_mismatch")
        return Recomputation(assessments, recomputed, file_results[-1].digest)


def _create_computation(
    ended: EndedRound, manifest: Manifest, files: dict[PayloadKey, PayloadFile], floors: VarianceFloors
) -> Computation:
    """Assume the manifest's clip factors and exclusions. The same pass measures what confirms them.

    `files` is in the order of `Computation.files`.
    """
    inputs = [item for item in manifest.inputs if (manifest.round_number, item.member) in files]
    multipliers = [get_multiplier(ended.config, item.member) for item in inputs]
    parent, *others = files.values()
    update_count = sum(member != MODEL_MEMBER for _, member in files)
    return Computation(
        parent,
        inputs=others[: len(inputs)],
        multipliers=[value * item.clip_factor for value, item in zip(multipliers, inputs, strict=True)],
        divisor=None if manifest.rule == "trimmed_mean" else compute_divisor(multipliers),
        measured_only=others[len(inputs) : update_count],
        hashed_only=others[update_count:],
        has_model=bool(manifest.model and inputs),
        floors=floors,
    )


def _create_file_error(key: PayloadKey, fingerprint: bytes, detail: str) -> CheckError:
    return CheckError(
        Check.FINGERPRINTS, f"{get_payload_name(fingerprint)}, {describe_payload(key)}, {detail}"
    )


def _verify_length(key: PayloadKey, fingerprint: bytes, path: Path, expected: int) -> None:
    if (length := path.stat().st_size) != expected:
        raise _create_file_error(key, fingerprint, f"has {length} bytes, expected {expected}")


def _verify_fingerprint(key: PayloadKey, fingerprint: bytes, result: FileResult) -> None:
    if result.digest != fingerprint:
        raise _create_file_error(key, fingerprint, f"has the fingerprint {result.digest.hex()}")


def _verify_same_bytes(key: PayloadKey, fingerprint: bytes, result: FileResult, reread: bytes | None) -> None:
    """`reread` is the second result of `hash_version_1_file`."""
    if reread != (result.digest if result.matches_header else None):
        raise _create_file_error(key, fingerprint, "changed while it was read")


def _verify_version_1_file(
    key: PayloadKey, fingerprint: bytes, result: FileResult, digests: tuple[bytes, bytes | None]
) -> bool:
    """Check the `digests` from `hash_version_1_file`, and return whether the file has the spec's layout."""
    if digests[0] != fingerprint:
        raise _create_file_error(key, fingerprint, f"has the version 1 fingerprint {digests[0].hex()}")
    if digests[1]:
        _verify_same_bytes(key, fingerprint, result, digests[1])
    return digests[1] is not None
