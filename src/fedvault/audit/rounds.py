"""Recomputation of one ended round from its plaintext payloads."""

from collections.abc import Callable, Collection
from dataclasses import dataclass
from pathlib import Path
from typing import TypeAlias

from fedvault.adapters.payload import PayloadLayout
from fedvault.aggregation import kernels
from fedvault.aggregation.outcome import Assessment, Outcome, decide_outcome, get_multiplier
from fedvault.aggregation.rules import CLIPPING_RULES, compute_divisor
from fedvault.audit.bundle import get_payload_name
from fedvault.audit.chain import EndedRound
from fedvault.audit.checks import Check, CheckError
from fedvault.audit.payloads import Computation, FileResult, PayloadFile, Workers, hash_version_1_file
from fedvault.audit.reports import ErasureReport, ExclusionReport, InputReport, RevocationReport, RoundReport
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.definitions import Definition
from fedvault.formats.genesis import Genesis
from fedvault.formats.state import RevocationEntry
from fedvault.formats.statements import Manifest, ManifestInput

# A bundle has no plaintext for an update with one of these reasons, and without a key nobody can check
# ciphertext.
ATTESTED_REASONS = ("unreadable", "corrupt_payload")

# The key of a payload is its round and its member.
PayloadKey: TypeAlias = tuple[int, str]


def list_payloads(ended: EndedRound) -> dict[PayloadKey, bytes]:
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
        # A signed shape other than the spec's proves a mismatch without the payload.
        is_needed = (
            entry.member not in ended.mismatched_members and entry.member not in ended.withheld_members
        )
        if is_needed and reasons.get(entry.member) not in ATTESTED_REASONS:
            payloads[state.number, entry.member] = entry.fingerprint
    return payloads


@dataclass(frozen=True, slots=True)
class Recomputation:
    """What follows from a round's payloads. `assessments` covers each update that has one.

    In a round with a parent and a model, the other fields are the version 2 fingerprints of the recomputed
    model and of the certified model's payload, also in a version 1 round.
    """

    assessments: dict[str, Assessment]
    recomputed: bytes
    certified: bytes
    is_model_unreadable: bool = False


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
        if (length := file.path.stat().st_size) != file.layout.length:
            raise _create_file_error(key, fingerprint, f"has {length} bytes, expected {file.layout.length}")
        # A bundle need not show in which version its first parent was certified. No payload has the length
        # of the input of a version 2 fingerprint, so a fingerprint fits in only one version.
        if result.digest != fingerprint and is_parent and is_from_version_1(definition):
            return _verify_version_1_file(key, fingerprint, result, hash_version_1_file(file))
        if result.digest != fingerprint:
            raise _create_file_error(key, fingerprint, f"has the fingerprint {result.digest.hex()}")
        if key == (0, MODEL_MEMBER) and is_from_version_1(definition):
            digests = hash_version_1_file(file)
            _verify_same_bytes(key, fingerprint, result, digests[1])
            verify_initial_model(definition, digests[0])
        return result.matches_header

    def measure_updates(self, ended: EndedRound, manifest: Manifest) -> Recomputation:
        state, payloads = ended.state, list_payloads(ended)
        model_key = (state.number, MODEL_MEMBER)
        parent_key = (state.parent.round_number, MODEL_MEMBER) if state.parent else model_key
        members = [item.member for item in manifest.inputs] + [item.member for item in manifest.excluded]
        keys = [parent_key, *((state.number, member) for member in members), model_key]
        files = {key: self._get_file(key, payloads[key]) for key in keys if key in payloads}
        pending = {
            key: self._workers.start_hashing(file) for key, file in files.items() if ended.config.version == 1
        }
        computation = _create_computation(ended, manifest, files)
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
    ended: EndedRound, manifest: Manifest, files: dict[PayloadKey, PayloadFile]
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
    )


def verify_round(
    genesis: Genesis,
    ended: EndedRound,
    measure_updates: Callable[[EndedRound, Manifest], Recomputation],
) -> RoundReport:
    """Run the checks from the fingerprints to the model."""
    state, manifest = ended.state, ended.manifest
    inputs: list[InputReport] = []
    excluded: list[ExclusionReport] = []
    fingerprint, is_model_unreadable, has_erased_input = None, False, ended.has_erased_input
    if manifest:
        claimed = {item.member: item.reason for item in manifest.excluded}
        result = measure_updates(ended, manifest)
        # An update of the spec's shape lacks a payload only if the manifest attests its exclusion.
        assessments = {
            entry.member: Assessment(
                reason="spec_mismatch" if entry.member in ended.mismatched_members else "corrupt_payload"
            )
            for entry in state.updates
        } | result.assessments
        for member in ended.withheld_members - ended.mismatched_members:
            assessments[member] = Assessment(reason=claimed.get(member))
        expected = decide_outcome(state, ended.config, assessments)
        excluded = _verify_exclusions(manifest, expected, ended.erasures.keys() - ended.mismatched_members)
        # Each clip factor depends on the median of all norms.
        if not (has_erased_input and manifest.rule in CLIPPING_RULES):
            _verify_clip_factors(manifest, expected)
        inputs = [_describe_input(ended, item, assessments[item.member]) for item in manifest.inputs]
        if manifest.model and state.parent and not has_erased_input and result.recomputed != result.certified:
            raise CheckError(
                Check.MODEL,
                f"the inputs of round {state.number} give the model {result.recomputed.hex()}, "
                f"but the ledger certified {manifest.model.fingerprint.hex()}",
            )
        fingerprint = manifest.model.fingerprint.hex() if manifest.model else None
        is_model_unreadable = result.is_model_unreadable
    else:
        excluded = [
            ExclusionReport(member, "unreadable", "erased" if member in ended.erasures else "attested")
            for member in state.unreadable_members
        ]
    input_members = {entry.member for entry in state.get_input_set()}
    return RoundReport(
        round=state.number,
        outcome=(
            ("erased_input" if has_erased_input else "model" if state.parent else "initial_model")
            if fingerprint
            else ("no_model" if manifest else "cancelled")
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
        closed_at=ended.closed_at,
        erased=[_describe_erasure(ended, entry) for _, entry in sorted(ended.erasures.items())],
        events=list(ended.events),
        is_model_unreadable=is_model_unreadable,
        is_ended_by_exclusion=ended.is_ended_by_exclusion,
    )


def _describe_input(ended: EndedRound, item: ManifestInput, assessment: Assessment) -> InputReport:
    norm = None if item.member in ended.withheld_members else assessment.norm
    reference = ended.references.get(item.member, "")
    return InputReport(item.member, item.fingerprint.hex(), item.weight, norm, item.clip_factor, reference)


def _describe_erasure(ended: EndedRound, entry: RevocationEntry) -> ErasureReport:
    manifest, unverified = ended.manifest, []
    if manifest and entry.member not in ended.mismatched_members:
        unverified = [
            f"its exclusion as {item.reason}" for item in manifest.excluded if item.member == entry.member
        ]
        if any(item.member == entry.member for item in manifest.inputs):
            unverified = ["the inputs' validity" if len(ended.withheld_members) > 1 else "its validity"]
            unverified += ["the clip factors"] if manifest.rule in CLIPPING_RULES else []
            unverified += ["the model"] if manifest.model else []
    elif manifest is None and entry.member in ended.state.unreadable_members:
        unverified = ["its exclusion as unreadable"]
    return ErasureReport(entry.member, entry.fingerprint.hex(), entry.ledger_index, entry.reason, unverified)


def _describe_payload(key: PayloadKey) -> str:
    round_number, member = key
    if member == MODEL_MEMBER:
        return f"the model of round {round_number}"
    return f"the update of {member!r} in round {round_number}"


def _create_file_error(key: PayloadKey, fingerprint: bytes, detail: str) -> CheckError:
    return CheckError(
        Check.FINGERPRINTS, f"{get_payload_name(fingerprint)}, {_describe_payload(key)}, {detail}"
    )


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


def is_from_version_1(definition: Definition) -> bool:
    """Return whether the task may have rounds of version 1."""
    return isinstance(definition.initial_model_size, int)


def verify_initial_model(definition: Definition, fingerprint: bytes) -> None:
    """Check model 0's `fingerprint` in the genesis's version. After an upgrade in round 0, no rule can."""
    if fingerprint != definition.model_fingerprint:
        raise CheckError(Check.MODEL, "the model of round 0 is not the one that the genesis names")


def verify_model_layout(key: PayloadKey, matches_layout: bool) -> None:
    if not matches_layout:
        raise CheckError(Check.MODEL, f"{_describe_payload(key)} does not match the adapter spec")


def _verify_exclusions(
    manifest: Manifest, expected: Outcome, erased_members: Collection[str]
) -> list[ExclusionReport]:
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
        ExclusionReport(
            member,
            reason,
            "erased"
            if member in erased_members
            else "attested"
            if reason in ATTESTED_REASONS
            else "verified",
        )
        for member, reason in recomputed.items()
    ]


def _verify_clip_factors(manifest: Manifest, expected: Outcome) -> None:
    for item, expected_item in zip(manifest.inputs, expected.inputs, strict=True):
        if item != expected_item:
            raise CheckError(
                Check.CLIP_FACTORS,
                f"{_describe_payload((manifest.round_number, item.member))} has the clip factor "
                f"{expected_item.clip_factor!r}, but the manifest has {item.clip_factor!r}",
            )
