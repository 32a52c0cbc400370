"""Rules for the records of a round: open, then closed by a close record, then ended by a model record."""

from collections.abc import Sequence

from msgspec.structs import replace

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.blobs import Blob, Receipt, list_holders
from fedvault.formats.config import Config
from fedvault.formats.encoding import Tag, compute_digest
from fedvault.formats.round_ids import RoundId
from fedvault.formats.round_records import (
    CloseRecord,
    ExclusionRecord,
    ModelRecord,
    TimedCloseRecord,
    UpdateRecord,
)
from fedvault.formats.state import BlobEntry, ModelReference, RoundState, State, UpdateEntry
from fedvault.formats.statements import CertificationRequest, PublishedManifest
from fedvault.ledger.access import authorization
from fedvault.ledger.proofs import verify_votes
from fedvault.ledger.tables import Table, build_key
from fedvault.ledger.training import copies
from fedvault.ledger.training.adapter_uses import find_use, put_use
from fedvault.ledger.transition import DuplicateRecordError, Transition


class ConflictError(RefusedError):
    """The refusal of a member's second update for one round.

    The member has another certified update in this round, at `ledger_index`.
    """

    def __init__(self, member: str, round_id: RoundId, ledger_index: int) -> None:
        super().__init__(f"{member!r} already has another certified update in round {round_id}", "conflict")
        self.ledger_index = ledger_index


def _certify_blob(
    transition: Transition, blob: Blob, fingerprint: bytes, receipts: Sequence[Receipt]
) -> None:
    if transition.verify_signatures:
        consortium_id = transition.genesis.consortium_id
        authorization.check_receipts(
            consortium_id, transition.config, transition.round_config, blob, receipts
        )
    holders = list_holders(receipts)
    entry = BlobEntry(transition.ledger_index, fingerprint, blob, holders, (0,) * len(holders))
    transition.tables.put(build_key(Table.BLOB, blob.header.round_id, blob.header.member), entry)


def certify_update(transition: Transition, record: UpdateRecord) -> None:
    statement, tables, round_state = record.signed.statement, transition.tables, transition.state.round
    member, fingerprint = statement.member, statement.fingerprint
    if transition.verify_signatures:
        authorization.check_sender(transition.genesis, transition.config, record.signed)
    if existing := tables.get(build_key(Table.BLOB, statement.round_id, member), BlobEntry):
        if existing.fingerprint == fingerprint:
            raise DuplicateRecordError(existing.ledger_index)
        raise ConflictError(member, statement.round_id, existing.ledger_index)
    authorization.check_statement(transition.genesis, round_state, transition.round_config, statement)
    authorization.check_running(transition.config)
    has_copy_rules = transition.config.version > 2 and not statement.masking
    if earlier := find_use(tables, member, statement.adapter_fingerprint):
        authorization.check_replay(earlier, transition.state, member, statement.adapter_fingerprint)
    if has_copy_rules:
        copies.check_no_copy(tables, round_state, fingerprint)
    use = put_use(tables, statement)
    if has_copy_rules:
        copies.record_use(tables, fingerprint, use)
    _certify_blob(transition, statement.blob, fingerprint, record.receipts)
    entry = UpdateEntry(member, fingerprint, transition.ledger_index)
    transition.put_round(replace(round_state, updates=(*round_state.updates, entry)))


def apply_update(transition: Transition, record: UpdateRecord) -> None:
    """Any node can sign a receipt. Only the sender knows which nodes got a shard."""
    certify_update(transition, record)
    if not isinstance(record.signed, CertificationRequest) or record.signed.holders != list_holders(
        record.receipts
    ):
        raise RefusedError(f"{record.signed.statement.member!r} has not signed the holders of the receipts")


def find_missing_members(round_state: RoundState, round_config: Config, config: Config) -> set[str]:
    """Return the members that can still submit in this round and have no certificate."""
    expected = round_config.trainers.keys() & config.trainers.keys()
    return expected - {entry.member for entry in round_state.updates}


def is_round_complete(round_state: RoundState, round_config: Config, config: Config) -> bool:
    return not find_missing_members(round_state, round_config, config)


def build_close_claim(state: State, round_id: RoundId, is_complete: bool, time_ms: int) -> tuple[object, ...]:
    """Return what a validator signs with tag CLOSE. A vote from before a pause closes no resumed round."""
    claim, resume_count = (state.epoch, round_id, is_complete, time_ms), state.resumed_rounds.count(round_id)
    return (*claim, resume_count) if resume_count else claim


def record_resumed_rounds(transition: Transition, previous: State, previous_config: Config) -> None:
    """Add each round that the record has resumed, and not ended, to `State.resumed_rounds`."""
    for name, current in transition.state.current_rounds.items():
        if name in previous.current_rounds and previous.current_rounds[name].round_id == current.round_id:
            states = tuple(
                config.for_task(name).task.state for config in (previous_config, transition.config)
            )
            if states == ("paused", "running"):
                resumed_rounds = (*transition.state.resumed_rounds, current.round_id)
                transition.state = replace(transition.state, resumed_rounds=resumed_rounds)


def apply_close(transition: Transition, record: CloseRecord) -> None:
    state = transition.state
    authorization.check_round_open(state.round, record.round_number)
    authorization.check_running(transition.config)
    if record.epoch != state.epoch:
        raise InvalidInputError(f"the close votes are from epoch {record.epoch}, expected {state.epoch}")
    if record.is_complete and not is_round_complete(state.round, transition.round_config, transition.config):
        raise InvalidInputError(f"not every member has a certificate in round {record.round_number}")
    value = (record.epoch, record.round_id, record.is_complete)
    values: list[object] = [value] * len(record.votes.signers)
    if isinstance(record, TimedCloseRecord):
        values = [
            build_close_claim(state, record.round_id, record.is_complete, item) for item in record.times_ms
        ]
    if transition.verify_signatures:
        keys, consortium_id = transition.config.validator_keys, transition.genesis.consortium_id
        verify_votes(keys, Tag.CLOSE, consortium_id, values, record.votes)
    transition.put_round(replace(state.round, phase="closed", close_index=transition.ledger_index))
    if isinstance(record, TimedCloseRecord):
        transition.state = replace(transition.state, last_close_ms=record.time_ms)
        transition.tables.put(build_key(Table.CLOSE_TIME, record.round_id), record.time_ms)


def create_exclusion_claim(state: State, member: str) -> tuple[object, ...]:
    """Return what aggregators sign with tag EXCLUSION. A signature from before the decision ends no round."""
    claim = state.round.round_id, member
    return (*claim, state.decision.digest) if state.decision else claim


def apply_exclusion(transition: Transition, record: ExclusionRecord) -> None:
    round_state = transition.state.round
    transition.claim_unique(record.round_id, f"exclusion/{record.member}")
    authorization.check_round_closed(round_state, record.round_number)
    if record.member not in (entry.member for entry in round_state.get_input_set()):
        raise RefusedError(f"{record.member!r} has no input in round {record.round_number}", "not_found")
    if transition.verify_signatures:
        authorization.check_aggregator_signatures(
            transition.genesis,
            transition.config,
            Tag.EXCLUSION,
            create_exclusion_claim(transition.state, record.member),
            record.signatures,
        )
    members = tuple(sorted((*round_state.unreadable_members, record.member)))
    transition.put_round(replace(round_state, unreadable_members=members))


def certify_model(transition: Transition, record: ModelRecord) -> None:
    manifest, round_state = record.attested.manifest, transition.state.round
    transition.claim_unique(manifest.round_id, "model")
    authorization.check_manifest(transition.genesis, round_state, transition.round_config, manifest)
    if transition.verify_signatures:
        authorization.check_aggregator_signatures(
            transition.genesis, transition.config, Tag.ATTESTATION, manifest, record.attested.attestations
        )
    if manifest.model:
        _certify_blob(transition, manifest.model.blob, manifest.model.fingerprint, record.receipts)
        next_parent = ModelReference(manifest.round_number, manifest.model.fingerprint)
    elif record.receipts or isinstance(record.attested, PublishedManifest) or round_state.parent is None:
        raise InvalidInputError("a record without a model must have a parent, and no receipts or publisher")
    else:
        next_parent = round_state.parent
    summary = (compute_digest(Tag.ATTESTATION, manifest), manifest.unreadable_members)
    transition.tables.put(build_key(Table.MANIFEST, manifest.round_id), summary)
    transition.end_round(next_parent)


def apply_model(transition: Transition, record: ModelRecord) -> None:
    certify_model(transition, record)
    if (model := record.attested.manifest.model) is None:
        return
    publisher = record.attested.publisher if isinstance(record.attested, PublishedManifest) else None
    if publisher is None or publisher.member not in (item.member for item in record.attested.attestations):
        raise RefusedError("no attesting aggregator has signed the holders of the model")
    key = transition.config.active_aggregators[publisher.member].endpoint.public_key
    value = (model.blob, list_holders(record.receipts))
    transition.check_signature([key], Tag.MODEL_HOLDERS, value, publisher.signature)
