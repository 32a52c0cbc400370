"""The checks of one ended round against what follows from its payloads."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import TypeAlias

from fedvault.aggregation.outcome import Assessment, decide_outcome
from fedvault.aggregation.rules import CLIPPING_RULES
from fedvault.audit import masked_rounds
from fedvault.audit.chain import EndedRound
from fedvault.audit.checks import Check, CheckError
from fedvault.audit.reports import (
    ErasureReport,
    ExclusionReport,
    InputReport,
    RevocationReport,
    RoundOutcome,
    RoundReport,
)
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.definitions import Definition
from fedvault.formats.genesis import Genesis
from fedvault.formats.state import RevocationEntry
from fedvault.formats.statements import Exclusion, Manifest, ManifestInput
from fedvault.masking.decision import MEASURED_REASONS

# A bundle has no payload for an update with one of these reasons, and without a key nobody can check
# ciphertext.
ATTESTED_REASONS = ("unreadable", "corrupt_payload")

# The key of a payload is its round and its member.
PayloadKey: TypeAlias = tuple[int, str]


def list_payloads(ended: EndedRound) -> dict[PayloadKey, bytes]:
    """Return the fingerprint of each payload that verifying the round needs, by (round, member)."""
    state, manifest = ended.state, ended.decision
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
    model and of the certified model's payload, also in a version 1 round. A masked one also has the sum of
    the squares of its unmasked sum, and the slices in which the two models differ.
    """

    assessments: dict[str, Assessment]
    recomputed: bytes
    certified: bytes
    is_model_unreadable: bool = False
    square_sum: int = 0
    differing_slices: Sequence[int] = ()


def _verify_decision(ended: EndedRound, manifest: Manifest, measured: Mapping[str, Assessment]) -> None:
    claimed = {item.member: item.reason for item in manifest.excluded}
    # An update of the spec's shape lacks a payload only if the manifest attests its exclusion.
    assessments = {
        entry.member: Assessment(
            reason="spec_mismatch" if entry.member in ended.mismatched_members else "corrupt_payload"
        )
        for entry in ended.state.updates
    } | dict(measured)
    for member in ended.withheld_members - ended.mismatched_members:
        # The other reasons of a masked round follow from its statements.
        is_measured = not ended.masked or claimed.get(member) in MEASURED_REASONS
        assessments[member] = Assessment(reason=claimed.get(member) if is_measured else None)
    if ended.masked:
        expected = masked_rounds.recompute_decision(ended, ended.masked, assessments)
        blame = f"; {masked_rounds.describe_decision_signers(ended.masked)}"
    else:
        expected, blame = decide_outcome(ended.state, ended.config, assessments).create_manifest(None), ""
    _verify_exclusions(manifest, expected, blame)
    # Each clip factor of a plaintext round depends on the median of all recomputed norms.
    if ended.masked or not (ended.has_erased_input and manifest.rule in CLIPPING_RULES):
        _verify_clip_factors(manifest, expected, blame)


def _verify_model(genesis: Genesis, ended: EndedRound, manifest: Manifest, result: Recomputation) -> None:
    assert manifest.model
    if result.recomputed != result.certified:
        # An audit record has a short detail, so the names come first.
        blame = (
            f"{masked_rounds.describe_model_committees(genesis, ended.masked, result.differing_slices)}: "
            if ended.masked
            else ""
        )
        raise CheckError(
            Check.MODEL,
            f"{blame}the inputs of round {ended.state.number} give the model {result.recomputed.hex()}, "
            f"but the ledger certified {manifest.model.fingerprint.hex()}",
        )
    if ended.masked:
        masked_rounds.verify_sum_norm(ended.masked, manifest, result.square_sum)


def _get_outcome(ended: EndedRound, is_recomputed: bool) -> RoundOutcome:
    if ended.manifest is None:
        return "failed" if ended.decision else "cancelled"
    if ended.manifest.model is None:
        return "no_model"
    if not is_recomputed:
        return "certified_model"
    return "erased_input" if ended.has_erased_input else "model" if ended.state.parent else "initial_model"


def _describe_exclusions(ended: EndedRound, is_recomputed: bool) -> Iterator[ExclusionReport]:
    unreadable = (Exclusion(member, "unreadable") for member in ended.state.unreadable_members)
    for item in ended.decision.excluded if ended.decision else unreadable:
        if item.member in ended.erasures and not (ended.decision and item.member in ended.mismatched_members):
            yield ExclusionReport(item.member, item.reason, "erased")
        else:
            is_verified = is_recomputed and item.reason not in ATTESTED_REASONS
            yield ExclusionReport(item.member, item.reason, "verified" if is_verified else "attested")


def verify_round(
    genesis: Genesis,
    ended: EndedRound,
    measure_updates: Callable[[EndedRound, Manifest], Recomputation],
) -> RoundReport:
    """Run the checks from the fingerprints to the model."""
    result = Recomputation({}, b"", b"")
    if manifest := ended.decision:
        result = measure_updates(ended, manifest)
        _verify_decision(ended, manifest, result.assessments)
        if ended.is_recomputable:
            _verify_model(genesis, ended, manifest, result)
    return describe_round(ended, result)


def describe_round(ended: EndedRound, result: Recomputation | None) -> RoundReport:
    """`result` has passed the checks. Without it, the report has only what the ledger states."""
    state, manifest = ended.state, ended.decision
    input_members = {entry.member for entry in state.get_input_set()}
    return RoundReport(
        round=state.number,
        outcome=_get_outcome(ended, result is not None),
        fingerprint=manifest.model.fingerprint.hex() if manifest and manifest.model else None,
        parent=state.parent.fingerprint.hex() if state.parent else None,
        parent_round=state.parent.round_number if state.parent else None,
        rule=ended.config.rule,
        inputs=[_describe_input(ended, item, result) for item in (manifest.inputs if manifest else ())],
        excluded=list(_describe_exclusions(ended, result is not None)),
        revoked=[
            RevocationReport(entry.member, entry.revoked_index, entry.member not in input_members)
            for entry in state.updates
            if entry.revoked_index is not None
        ],
        closed_at=ended.closed_at,
        erased=[_describe_erasure(ended, entry) for _, entry in sorted(ended.erasures.items())],
        events=list(ended.events),
        is_model_unreadable=bool(result and result.is_model_unreadable),
        is_ended_by_exclusion=ended.is_ended_by_exclusion,
        privacy="masked" if ended.masked else "plaintext",
        failure=ended.masked.failure if ended.masked else None,
    )


def _describe_input(ended: EndedRound, item: ManifestInput, result: Recomputation | None) -> InputReport:
    norm = None
    if ended.masked:
        norm = ended.masked.maskings[item.member].norm
    elif result and item.member not in ended.withheld_members:
        norm = result.assessments[item.member].norm
    reference = ended.references.get(item.member, "")
    return InputReport(item.member, item.fingerprint.hex(), item.weight, norm, item.clip_factor, reference)


def _describe_erasure(ended: EndedRound, entry: RevocationEntry) -> ErasureReport:
    manifest, unverified = ended.decision, []
    if manifest and entry.member not in ended.mismatched_members:
        unverified = [
            f"its exclusion as {item.reason}" for item in manifest.excluded if item.member == entry.member
        ]
        if any(item.member == entry.member for item in manifest.inputs):
            unverified = ["the inputs' validity" if len(ended.withheld_members) > 1 else "its validity"]
            unverified += ["the clip factors"] if manifest.rule in CLIPPING_RULES and not ended.masked else []
            unverified += ["the model"] if manifest.model else []
    elif manifest is None and entry.member in ended.state.unreadable_members:
        unverified = ["its exclusion as unreadable"]
    return ErasureReport(entry.member, entry.fingerprint.hex(), entry.ledger_index, entry.reason, unverified)


def describe_payload(key: PayloadKey) -> str:
    round_number, member = key
    if member == MODEL_MEMBER:
        return f"the model of round {round_number}"
    return f"the update of {member!r} in round {round_number}"


def is_from_version_1(definition: Definition) -> bool:
    """Return whether the task may have rounds of version 1."""
    return isinstance(definition.initial_model_size, int)


def verify_initial_model(definition: Definition, fingerprint: bytes) -> None:
    """Check model 0's `fingerprint` in the genesis's version. After an upgrade in round 0, no rule can."""
    if fingerprint != definition.model_fingerprint:
        raise CheckError(Check.MODEL, "the model of round 0 is not the one that the genesis names")


def verify_model_layout(key: PayloadKey, matches_layout: bool) -> None:
    if not matches_layout:
        raise CheckError(Check.MODEL, f"{describe_payload(key)} does not match the adapter spec")


def _verify_exclusions(manifest: Manifest, expected: Manifest, blame: str) -> None:
    claimed = {item.member: item.reason for item in manifest.excluded}
    recomputed = {item.member: item.reason for item in expected.excluded}
    for member in sorted(claimed.keys() | recomputed.keys()):
        if claimed.get(member) != recomputed.get(member):
            raise CheckError(
                Check.EXCLUSIONS,
                f"{describe_payload((manifest.round_number, member))} is {recomputed.get(member, 'valid')}, "
                f"but the manifest has it as {claimed.get(member, 'an input')}{blame}",
            )


def _verify_clip_factors(manifest: Manifest, expected: Manifest, blame: str) -> None:
    for item, expected_item in zip(manifest.inputs, expected.inputs, strict=True):
        if item != expected_item:
            raise CheckError(
                Check.CLIP_FACTORS,
                f"{describe_payload((manifest.round_number, item.member))} has the clip factor "
                f"{expected_item.clip_factor!r}, but the manifest has {item.clip_factor!r}{blame}",
            )
    if manifest.norms != expected.norms:
        raise CheckError(
            Check.CLIP_FACTORS,
            f"the norms of round {manifest.round_number} do not follow from its statements{blame}",
        )
