"""Recomputation of one ended round from its plaintext payloads."""

from collections.abc import Callable
from pathlib import Path

from blake3 import blake3

from fedvault.adapters.payload import PayloadLayout
from fedvault.aggregation import kernels
from fedvault.aggregation.outcome import Assessment, Outcome, decide_outcome, get_multiplier
from fedvault.aggregation.rules import compute_divisor
from fedvault.audit.bundle import get_payload_name
from fedvault.audit.chain import EndedRound
from fedvault.audit.checks import Check, CheckError
from fedvault.audit.payloads import Computation, FileDigests, PayloadFile, Workers
from fedvault.audit.reports import ExclusionReport, InputReport, RevocationReport, RoundReport
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.genesis import Genesis
from fedvault.formats.statements import Manifest

# A bundle has no plaintext for these, and without a key nobody can check ciphertext.
ATTESTED_REASONS = ("unreadable", "corrupt_payload")


def list_payloads(genesis: Genesis, ended: EndedRound) -> dict[tuple[int, str], bytes]:
    """Return the fingerprint of each payload that verifying the round needs, by (round, member)."""
    state, manifest = ended.state, ended.manifest
    if manifest is None:
        return {}
    payloads = {}
    if state.parent:
        payloads[state.parent.round_number, MODEL_MEMBER] = state.parent.fingerprint
    if manifest.model:
        payloads[state.number, MODEL_MEMBER] = manifest.model.fingerprint
    reasons = {item.member: item.reason for item in manifest.excluded}
    for entry in state.get_input_set():
        # A signed length other than the spec's proves a mismatch without the payload.
        has_spec_length = ended.update_lengths[entry.member] == genesis.update_length
        if has_spec_length and reasons.get(entry.member) not in ATTESTED_REASONS:
            payloads[state.number, entry.member] = entry.fingerprint
    return payloads


class BundleMeasurer:
    """Verifies the fingerprints of the payloads in the bundle `directory`, and computes on them."""

    def __init__(self, genesis: Genesis, directory: Path, workers: Workers) -> None:
        self._genesis, self._directory, self._workers = genesis, directory, workers
        self._update_layout = PayloadLayout(genesis.spec)
        self._model_layout = PayloadLayout(genesis.spec, "float32")

    def _get_path(self, fingerprint: bytes) -> Path:
        return self._directory / get_payload_name(fingerprint)

    def _create_computation(
        self, ended: EndedRound, manifest: Manifest, parent: bytes, files: dict[str, PayloadFile]
    ) -> Computation:
        """Assume the manifest's clip factors and exclusions. The same pass measures what confirms them."""
        inputs = [item for item in manifest.inputs if item.member in files]
        multipliers = [get_multiplier(ended.config, item.member) for item in inputs]
        return Computation(
            element_count=self._model_layout.element_count,
            parent=PayloadFile(self._get_path(parent), "float32", len(self._model_layout.header)),
            inputs=[files[item.member] for item in inputs],
            multipliers=[value * item.clip_factor for value, item in zip(multipliers, inputs, strict=True)],
            divisor=None if manifest.rule == "trimmed_mean" else compute_divisor(multipliers),
            measured_only=list(files.values())[len(inputs) :],
            has_model=bool(manifest.model and inputs),
        )

    def measure_updates(self, ended: EndedRound, manifest: Manifest) -> tuple[dict[str, Assessment], bytes]:
        """Assess each update that has a payload, and return the recomputed model's fingerprint too."""
        state, payloads = ended.state, list_payloads(self._genesis, ended)
        pending_digests = {
            key: self._workers.start_hashing(
                self._get_path(fingerprint),
                self._model_layout if key[1] == MODEL_MEMBER else self._update_layout,
            )
            for key, fingerprint in payloads.items()
        }
        members = [item.member for item in manifest.inputs] + [item.member for item in manifest.excluded]
        files = {
            member: PayloadFile(
                self._get_path(payloads[state.number, member]),
                self._genesis.spec.dtype,
                len(self._update_layout.header),
            )
            for member in members
            if (state.number, member) in payloads
        }
        model_hasher, range_digests, measurements = blake3(self._model_layout.header), [], []
        if state.parent:
            computation = self._create_computation(ended, manifest, state.parent.fingerprint, files)
            for result in self._workers.compute_ranges(computation):
                model_hasher.update(result.model_bytes)
                range_digests.append(result.digests)
                measurements.append(result.measurements)
        digests = {key: get_digests() for key, get_digests in pending_digests.items()}
        for key, fingerprint in payloads.items():
            _verify_fingerprint(key, fingerprint, digests[key])
        if state.parent is None:
            return {}, digests[state.number, MODEL_MEMBER].fingerprint
        keys = [(state.parent.round_number, MODEL_MEMBER), *((state.number, member) for member in files)]
        for key, read_digests in zip(keys, zip(*range_digests, strict=True), strict=True):
            if digests[key].matches_layout and digests[key].range_digests != list(read_digests):
                raise CheckError(Check.FINGERPRINTS, f"{_describe_payload(key)} changed while it was read")
        assessments = {
            member: Assessment(*kernels.merge_measurements(parts))
            if digests[state.number, member].matches_layout
            else Assessment(reason="spec_mismatch")
            for member, parts in zip(files, zip(*measurements, strict=True), strict=True)
        }
        return assessments, model_hasher.digest()


def verify_round(
    genesis: Genesis,
    ended: EndedRound,
    measure_updates: Callable[[EndedRound, Manifest], tuple[dict[str, Assessment], bytes]],
) -> RoundReport:
    """Run the checks from the fingerprints to the model."""
    state, manifest = ended.state, ended.manifest
    inputs: list[InputReport] = []
    excluded: list[ExclusionReport] = []
    fingerprint = None
    if manifest:
        measured, recomputed = measure_updates(ended, manifest)
        # An update of the spec's length lacks a payload only if the manifest attests its exclusion.
        assessments = {
            member: Assessment(
                reason="corrupt_payload" if length == genesis.update_length else "spec_mismatch"
            )
            for member, length in ended.update_lengths.items()
        } | measured
        expected = decide_outcome(state, ended.config, assessments)
        excluded = _verify_exclusions(manifest, expected)
        inputs = _verify_clip_factors(manifest, expected, assessments)
        if manifest.model and manifest.model.fingerprint != recomputed:
            raise CheckError(
                Check.MODEL,
                f"the inputs of round {state.number} give the model {recomputed.hex()}, "
                f"but the ledger certified {manifest.model.fingerprint.hex()}",
            )
        fingerprint = recomputed.hex() if manifest.model else None
    input_members = {entry.member for entry in state.get_input_set()}
    return RoundReport(
        round=state.number,
        outcome=(
            ("model" if state.parent else "initial_model")
            if fingerprint
            else ("no_model" if manifest else "rolled_back")
        ),
        fingerprint=fingerprint,
        parent=state.parent.fingerprint.hex() if state.parent else None,
        parent_round=state.parent.round_number if state.parent else None,
        rule=ended.config.rule,
        inputs=inputs,
        excluded=excluded,
        revoked=[
            RevocationReport(entry.member, entry.revoked_index, entry.member not in input_members)
            for entry in state.updates
            if entry.revoked_index is not None
        ],
    )


def _describe_payload(key: tuple[int, str]) -> str:
    round_number, member = key
    if member == MODEL_MEMBER:
        return f"the model of round {round_number}"
    return f"the update of {member!r} in round {round_number}"


def _verify_fingerprint(key: tuple[int, str], fingerprint: bytes, digests: FileDigests) -> None:
    if digests.fingerprint != fingerprint:
        raise CheckError(
            Check.FINGERPRINTS,
            f"{get_payload_name(fingerprint)}, {_describe_payload(key)}, "
            f"has the BLAKE3 {digests.fingerprint.hex()}",
        )
    if key[1] == MODEL_MEMBER:
        verify_model_layout(key, digests.matches_layout)


def verify_model_layout(key: tuple[int, str], matches_layout: bool) -> None:
    if not matches_layout:
        raise CheckError(Check.MODEL, f"{_describe_payload(key)} does not match the adapter spec")


def _verify_exclusions(manifest: Manifest, expected: Outcome) -> list[ExclusionReport]:
    claimed = {item.member: item.reason for item in manifest.excluded}
    recomputed = {item.member: item.reason for item in expected.excluded}
    for member in sorted(claimed.keys() | recomputed.keys()):
        if claimed.get(member) != recomputed.get(member):
            raise CheckError(
                Check.EXCLUSIONS,
                f"{_describe_payload((manifest.round_number, member))} is {recomputed.get(member, 'valid')}, "
                f"but the manifest has it as {claimed.get(member, 'an input')}",
            )
    return [
        ExclusionReport(member, reason, "attested" if reason in ATTESTED_REASONS else "verified")
        for member, reason in recomputed.items()
    ]


def _verify_clip_factors(
    manifest: Manifest, expected: Outcome, assessments: dict[str, Assessment]
) -> list[InputReport]:
    reports = []
    for item, expected_item in zip(manifest.inputs, expected.inputs, strict=True):
        if item != expected_item:
            raise CheckError(
                Check.CLIP_FACTORS,
                f"{_describe_payload((manifest.round_number, item.member))} has the clip factor "
                f"{expected_item.clip_factor!r}, but the manifest has {item.clip_factor!r}",
            )
        norm = assessments[item.member].norm
        reports.append(InputReport(item.member, item.fingerprint.hex(), item.weight, norm, item.clip_factor))
    return reports
