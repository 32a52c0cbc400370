"""Rules for the records between a round's close and its end that only version 2 has or checks."""

from msgspec.structs import replace

from fedvault.aggregation.outcome import is_model_due
from fedvault.aggregation.partitions import Partition, plan_partitions
from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.encoding import Tag, compute_digest
from fedvault.formats.round_records import AbsenceRecord, DecisionRecord, ExclusionRecord, ModelRecord
from fedvault.formats.state import DecisionLink, FingerprintEntry
from fedvault.formats.statements import Manifest
from fedvault.ledger import authorization, rounds
from fedvault.ledger.proofs import verify_quorum
from fedvault.ledger.tables import Table, build_key
from fedvault.ledger.transition import Transition


def _list_partitions(transition: Transition) -> tuple[Partition, ...]:
    return plan_partitions(transition.genesis, transition.config, transition.state.absent_aggregators)


def apply_absence(transition: Transition, record: AbsenceRecord) -> None:
    state, config = transition.state, transition.config
    transition.claim_unique(record.round_id, f"absence/{record.member}")
    authorization.check_round_closed(state.round, record.round_number)
    if record.member not in config.active_aggregators:
        raise RefusedError(f"{record.member!r} is not an aggregator", "not_found")
    if transition.verify_signatures:
        value = (state.epoch, record.round_id, record.member)
        verify_quorum(
            config.validator_keys, Tag.ABSENCE, transition.genesis.consortium_id, value, record.votes
        )
    transition.state = replace(
        state, absent_aggregators=tuple(sorted((*state.absent_aggregators, record.member)))
    )


def apply_exclusion(transition: Transition, record: ExclusionRecord) -> None:
    """An exclusion after the decision would give a second model, and their difference reveals the input."""
    rounds.apply_exclusion(transition, record)
    if transition.state.decision:
        raise RefusedError(f"round {record.round_number} is decided", "round_closed")
    authorization.check_committee(_list_partitions(transition), Tag.EXCLUSION, record.signatures)


def _mark_disclosed(transition: Transition, manifest: Manifest) -> None:
    """Readers can get the model from the decision on, so not even a rollback releases its inputs."""
    for item in manifest.inputs:
        key = build_key(Table.FINGERPRINT, item.fingerprint, item.member)
        if entry := transition.tables.get(key, FingerprintEntry):
            transition.tables.put(key, replace(entry, is_disclosed=True))


def apply_decision(transition: Transition, record: DecisionRecord) -> None:
    decision = record.decision
    transition.claim_unique(decision.round_id, "decision")
    authorization.check_decision(transition.state.round, transition.round_config, decision)
    if decision.model is not None:
        raise InvalidInputError("a decision names no model")
    if transition.verify_signatures:
        authorization.check_aggregator_signatures(
            transition.genesis, transition.config, Tag.DECISION, decision, record.signatures
        )
        authorization.check_committee(_list_partitions(transition)[:1], Tag.DECISION, record.signatures)
    if is_model_due(transition.state.round, transition.round_config, decision.inputs):
        _mark_disclosed(transition, decision)
    link = DecisionLink(transition.ledger_index, compute_digest(Tag.DECISION, decision))
    transition.state = replace(transition.state, decision=link)


def apply_model(transition: Transition, record: ModelRecord) -> None:
    """Without an earlier decision, the record is one itself: it needs the same signers."""
    link, partitions, attested = transition.state.decision, _list_partitions(transition), record.attested
    rounds.apply_model(transition, record)
    authorization.check_committee(partitions[:1], Tag.ATTESTATION, attested.attestations)
    if link and link.digest != compute_digest(Tag.DECISION, replace(attested.manifest, model=None)):
        raise InvalidInputError("the manifest differs from the round's decision")
    if attested.manifest.model and not link:
        _mark_disclosed(transition, attested.manifest)
