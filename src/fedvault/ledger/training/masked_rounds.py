"""Version 4's rules for the records of a round, which may be masked. docs/masking.md specifies them.

A replay without history lacks the senders' claims, and skips the checks that need them.
"""

import dataclasses
from functools import lru_cache
from itertools import pairwise

from msgspec.structs import replace

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.encoding import Tag, encode
from fedvault.formats.masking import MaskedRound
from fedvault.formats.round_records import (
    DecisionRecord,
    FailureRecord,
    MaskedModelRecord,
    MaskedUpdateRecord,
    ModelRecord,
    UpdateRecord,
)
from fedvault.formats.thresholds import compute_majority
from fedvault.ledger.access import authorization
from fedvault.ledger.proposals.task_changes import MAX_TASK_COUNT
from fedvault.ledger.training import decisions, rounds
from fedvault.ledger.training.adapter_uses import mark_plaintext_sender
from fedvault.ledger.training.masked_rows import put_masking, read_maskings
from fedvault.ledger.transition import Transition
from fedvault.masking.decision import MEASURED_REASONS, decide_masked_round, derive_baseline
from fedvault.masking.rounds import MaskParameters
from fedvault.masking.seeds import verify_released_seeds


@lru_cache(maxsize=2 * MAX_TASK_COUNT)
def _get_parameters_entry(masked_round: MaskedRound) -> list[MaskParameters]:
    """Return the mutable cache entry of `masked_round`, whose `context` determines the other parameters."""
    return []


def _get_parameters(transition: Transition) -> MaskParameters:
    masked_round = transition.state.masked_round
    assert masked_round
    if not (entry := _get_parameters_entry(masked_round)):
        entry.append(MaskParameters.from_round(transition.genesis, transition.round_config, masked_round))
    return entry[0]


def _check_approvals(transition: Transition, record: MaskedUpdateRecord) -> None:
    inspectors, approvals = transition.round_config.active_inspectors, record.approvals
    required_count = compute_majority(len(inspectors))
    if len(approvals) < required_count or any(
        left.member >= right.member for left, right in pairwise(approvals)
    ):
        raise RefusedError(f"expected approvals of {required_count} inspectors, sorted by name")
    claim = record.signed.statement.inspection_claim
    for item in approvals:
        if item.member not in inspectors:
            raise RefusedError(f"{item.member!r} is not an inspector of round {claim[0]}")
        key = inspectors[item.member].endpoint.public_key
        transition.check_signature([key], Tag.INSPECTION, claim, item.signature)


def apply_update(transition: Transition, record: UpdateRecord) -> None:
    """`check_statement` ensures that a statement has a Masking exactly if its round is masked."""
    statement = record.signed.statement
    rounds.apply_update(transition, record)
    if not isinstance(record, MaskedUpdateRecord):
        if statement.masking:
            raise RefusedError(f"the masked update of {statement.member!r} lacks the inspectors' approvals")
        return mark_plaintext_sender(transition.tables, statement)
    if statement.masking is None:
        raise InvalidInputError(f"round {statement.round_id} is not masked, so an update has no approvals")
    _get_parameters(transition).check_masking(statement.member, statement.masking)
    _check_approvals(transition, record)
    put_masking(transition.tables, statement.task, statement.member, statement.masking)


def apply_decision(transition: Transition, record: DecisionRecord) -> None:
    """The first committee is trusted only with the reasons that need a masked payload."""
    decisions.apply_decision(transition, record)
    state, decision = transition.state, record.decision
    if state.masked_round is None:
        return
    if (maskings := read_maskings(transition.tables, state.round)) is not None:
        verdicts = {item.member: item.reason for item in decision.excluded if item.reason in MEASURED_REASONS}
        expected = decide_masked_round(
            state.round, transition.round_config, _get_parameters(transition), maskings, verdicts
        )
        # Equality would accept a norm of -0.0 for 0.0, which has another digest.
        if encode(decision) != encode(expected):
            raise InvalidInputError(
                "the decision's exclusions, clip factors or norms do not follow from the round's statements"
            )
    # This round's `min_updates` decides whether its norms are a baseline, since a later one may be lower.
    baseline = derive_baseline(decision, transition.round_config.rounds.min_updates)
    transition.put_masked_round(replace(state.masked_round, decided_norms=baseline))


def apply_model(transition: Transition, record: ModelRecord) -> None:
    previous, manifest = dataclasses.replace(transition), record.attested.manifest
    decisions.apply_model(transition, record)
    if isinstance(record, MaskedModelRecord) != bool(manifest.norms and manifest.model):
        raise InvalidInputError("a model record has seeds exactly if it has the model of a masked round")
    if isinstance(record, MaskedModelRecord) and (
        maskings := read_maskings(transition.tables, previous.state.round)
    ):
        inputs = {item.member: maskings[item.member] for item in manifest.inputs}
        verify_released_seeds(_get_parameters(previous), inputs, record.seeds)


def apply_failure(transition: Transition, record: FailureRecord) -> None:
    """The decision has marked the inputs as disclosed, because their seeds may have been released."""
    state = transition.state
    transition.claim_unique(record.round_id, "failure")
    authorization.check_round_closed(state.round, record.round_number)
    if state.masked_round is None:
        raise InvalidInputError(f"round {record.round_id} is not masked")
    if state.decision is None:
        raise RefusedError(f"round {record.round_number} has no decision yet", "round_not_open")
    value = record.round_id, state.decision.digest, record.reason
    decisions.check_first_committee(transition, Tag.ROUND_FAILURE, value, record.signatures)
    transition.end_round(state.round.parent)
