"""Rules for the records between a round's close and its end that version 1 lacks or does not check."""

import dataclasses

from msgspec.structs import replace

from fedvault.aggregation.outcome import is_model_due
from fedvault.aggregation.partitions import Partition, can_committees_grow, plan_partitions
from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.blobs import list_holders
from fedvault.formats.encoding import Tag, compute_digest
from fedvault.formats.round_records import (
    AbsenceRecord,
    DecisionRecord,
    ExclusionRecord,
    ModelRecord,
    OverdueRecord,
)
from fedvault.formats.state import DecisionLink
from fedvault.formats.statements import ApprovedManifest, Manifest, MemberSignatures
from fedvault.ledger.access import authorization
from fedvault.ledger.proofs import verify_quorum
from fedvault.ledger.storage.model_holders import ModelHolders
from fedvault.ledger.training import copies, rounds
from fedvault.ledger.training.adapter_uses import mark_use
from fedvault.ledger.transition import Transition


def _list_partitions(transition: Transition) -> tuple[Partition, ...]:
    state = transition.state
    return plan_partitions(
        transition.genesis, transition.config, state.absent_aggregators, state.overdue_count
    )


def _check_votes(
    transition: Transition, tag: Tag, record: AbsenceRecord | OverdueRecord, subject: str | int
) -> None:
    if transition.verify_signatures:
        keys, value = transition.config.validator_keys, (transition.state.epoch, record.round_id, subject)
        verify_quorum(keys, tag, transition.genesis.consortium_id, value, record.votes)


def check_first_committee(
    transition: Transition, tag: Tag, value: object, signatures: MemberSignatures
) -> None:
    if transition.verify_signatures:
        authorization.check_aggregator_signatures(
            transition.genesis, transition.config, tag, value, signatures
        )
        authorization.check_committee(_list_partitions(transition)[:1], tag, signatures)


def apply_absence(transition: Transition, record: AbsenceRecord) -> None:
    state, config = transition.state, transition.config
    transition.claim_unique(record.round_id, f"absence/{record.member}")
    authorization.check_round_closed(state.round, record.round_number)
    if record.member not in config.active_aggregators:
        raise RefusedError(f"{record.member!r} is not an aggregator", "not_found")
    _check_votes(transition, Tag.ABSENCE, record, record.member)
    transition.state = replace(
        state, absent_aggregators=tuple(sorted((*state.absent_aggregators, record.member)))
    )


def apply_overdue(transition: Transition, record: OverdueRecord) -> None:
    state = transition.state
    transition.claim_unique(record.round_id, f"overdue/{record.count}")
    authorization.check_round_closed(state.round, record.round_number)
    if record.count != state.overdue_count + 1:
        raise InvalidInputError(f"count={record.count}, expected {state.overdue_count + 1}")
    if not can_committees_grow(transition.config, state.overdue_count):
        raise InvalidInputError("every committee already has all aggregators")
    _check_votes(transition, Tag.OVERDUE, record, record.count)
    transition.state = replace(state, overdue_rounds=(*state.overdue_rounds, record.round_id))


def apply_exclusion(transition: Transition, record: ExclusionRecord) -> None:
    """From version 3, an exclusion after the decision ends the round without a model.

    A model of the other inputs would be the round's second, and their difference reveals the input.
    """
    state = transition.state
    try:
        rounds.apply_exclusion(transition, record)
    except RefusedError as error:
        # A correct aggregator's record can arrive just after the decision.
        if not (state.decision and error.code == "unauthorized"):
            raise
        raise RefusedError(f"round {record.round_number} is decided", "round_closed") from error
    if state.decision and transition.config.version < 3:
        raise RefusedError(f"round {record.round_number} is decided", "round_closed")
    authorization.check_committee(_list_partitions(transition), Tag.EXCLUSION, record.signatures)
    if state.decision:
        transition.end_round(state.round.parent)


def mark_disclosed(transition: Transition, manifest: Manifest) -> None:
    """Readers can get the model from the decision on, so not even a rollback releases its inputs."""
    for item in manifest.inputs:
        use = mark_use(transition.tables, item.member, item.fingerprint, is_disclosed=True)
        if use and transition.config.version > 2 and manifest.privacy == "plaintext":
            copies.record_use(transition.tables, item.fingerprint, use)


def apply_decision(transition: Transition, record: DecisionRecord) -> None:
    decision = record.decision
    transition.claim_unique(decision.round_id, "decision")
    authorization.check_decision(transition.state.round, transition.round_config, decision)
    if decision.model is not None:
        raise InvalidInputError("a decision names no model")
    check_first_committee(transition, Tag.DECISION, decision, record.signatures)
    if is_model_due(transition.state.round, transition.round_config, decision.inputs):
        mark_disclosed(transition, decision)
    link = DecisionLink(transition.ledger_index, compute_digest(Tag.DECISION, decision))
    transition.state = replace(transition.state, decision=link)


def _check_holders(transition: Transition, record: ModelRecord) -> None:
    """One aggregator could otherwise give a model's shards to the members that lie with it."""
    attested, round_id = record.attested, record.attested.manifest.round_id
    holders = ModelHolders(
        transition.config, transition.round_config.storage, transition.genesis.consortium_id, round_id
    )
    approvals = attested.approvals if isinstance(attested, ApprovedManifest) else ()
    if (count := holders.count_substitutes(list_holders(record.receipts))) or approvals:
        check_first_committee(transition, Tag.SUBSTITUTE_HOLDERS, (round_id, count), approvals)


def certify_model(transition: Transition, record: ModelRecord) -> None:
    link, partitions, attested = transition.state.decision, _list_partitions(transition), record.attested
    rounds.apply_model(transition, record)
    authorization.check_committee(partitions[:1], Tag.ATTESTATION, attested.attestations)
    if link and link.digest != compute_digest(Tag.DECISION, replace(attested.manifest, model=None)):
        raise InvalidInputError("the manifest differs from the round's decision")


def apply_model(transition: Transition, record: ModelRecord) -> None:
    previous = dataclasses.replace(transition)
    certify_model(transition, record)
    if previous.state.decision is None:
        raise RefusedError(f"round {previous.state.round.number} has no decision yet", "round_not_open")
    if transition.verify_signatures:
        _check_holders(previous, record)
