"""Rules for revoking an update, for annulling a revocation, and for erasing an update's bytes."""

from contextlib import suppress

from msgspec.structs import replace

from fedvault.errors import RefusedError
from fedvault.formats.encoding import Tag
from fedvault.formats.governance import AnnulRevocation, EraseUpdate
from fedvault.formats.round_ids import RoundId, build_round_id
from fedvault.formats.round_records import Revocation, RevocationRecord
from fedvault.formats.state import BlobEntry, FingerprintEntry, RetractionKind, RoundState, UpdateEntry
from fedvault.ledger.tables import Table, build_key
from fedvault.ledger.training.adapter_uses import find_adapter_fingerprint, find_use, mark_use
from fedvault.ledger.training.retractions import append_revocation, get_annulment_prefix
from fedvault.ledger.transition import DuplicateRecordError, Transition


def _extend_chain(transition: Transition, revocation: Revocation, kind: RetractionKind) -> None:
    state = transition.state
    link = append_revocation(transition.tables, state.last_revocation, state.record_count, revocation, kind)
    transition.state = replace(state, last_revocation=link)


def _get_update(round_state: RoundState | None, revocation: Revocation) -> UpdateEntry:
    entry = round_state.find_update(revocation.member) if round_state else None
    if entry is None or entry.fingerprint != revocation.fingerprint:
        raise RefusedError(
            f"{revocation.member!r} has no such certified update in round {revocation.round_id}", "not_found"
        )
    return entry


def _put_revoked_index(
    transition: Transition, round_state: RoundState, entry: UpdateEntry, ledger_index: int | None
) -> None:
    changed = replace(entry, revoked_index=ledger_index)
    updates = tuple(changed if item == entry else item for item in round_state.updates)
    transition.put_round(replace(round_state, updates=updates))


def _build_usage_key(revocation: Revocation) -> bytes:
    return build_key(Table.FINGERPRINT, revocation.fingerprint, revocation.member)


def _build_annulment_key(revocation: Revocation) -> bytes:
    return build_key(Table.UNIQUE, 0, f"annulment/{revocation.member}/{revocation.fingerprint.hex()}")


def _mark_fingerprint(transition: Transition, revocation: Revocation, *, is_revoked: bool) -> None:
    mark_use(transition.tables, revocation.member, revocation.fingerprint, is_revoked=is_revoked)


def _check_latest_certificate(transition: Transition, revocation: Revocation) -> None:
    """Raise RefusedError if the adapter has a later, unrevoked certificate with another fingerprint.

    Masks give each certificate of an adapter its own fingerprint. A replay without history, and a reader of
    the chain of revocations, can only relate a revocation to the fingerprint that it names.
    """
    tables, member = transition.tables, revocation.member
    use = find_use(tables, member, find_adapter_fingerprint(tables, member, revocation.fingerprint))
    latest = find_blob(transition, use.round_id, member) if use and not use.is_revoked else None
    if latest and latest.fingerprint != revocation.fingerprint:
        raise RefusedError(
            f"{member!r} submitted that adapter again in round {latest.blob.header.round_id}; "
            "revoke the update of that round first",
            "conflict",
        )


def _find_current_round(transition: Transition, revocation: Revocation) -> RoundState | None:
    """Return the current round that has certified the update, which need not be the one that is named."""
    for current in transition.state.current_rounds.values():
        if (entry := current.find_update(revocation.member)) and entry.fingerprint == revocation.fingerprint:
            return current
    return None


def _is_mark_annulled(transition: Transition, round_state: RoundState, revocation: Revocation) -> bool:
    """Return whether the `revoked_index` in an ended round's row has been annulled through another round.

    Without history, an annulment clears no ended round's mark, so every mark that is not final counts.
    """
    usage = transition.tables.get(_build_usage_key(revocation), FingerprintEntry)
    return (
        transition.config.version > 2
        and round_state.end_index is not None
        and not round_state.is_revocation_final(_get_update(round_state, revocation))
        and not (transition.has_history and usage and usage.is_revoked)
    )


def revoke_update(
    transition: Transition, revocation: Revocation, kind: RetractionKind = "revocation"
) -> None:
    """Mark a certified update as revoked. The caller has checked the authority."""
    if transition.config.version > 1:
        # The chain also grows for a proposal that repeats a revocation: without history, a replay could not
        # tell.
        _extend_chain(transition, revocation, kind)
    round_state = transition.find_round(revocation.round_id)
    # The same update may have been certified again after a round without a model.
    for current in transition.state.current_rounds.values():
        entry = current.find_update(revocation.member)
        if entry and (entry.fingerprint, entry.revoked_index) == (revocation.fingerprint, None):
            _put_revoked_index(transition, current, entry, transition.ledger_index)
    if round_state is None and not transition.has_history:
        return
    entry = _get_update(round_state, revocation)
    assert round_state
    if entry.revoked_index is not None and not _is_mark_annulled(transition, round_state, revocation):
        raise DuplicateRecordError(entry.revoked_index)
    if transition.has_history:
        _check_latest_certificate(transition, revocation)
    _put_revoked_index(transition, round_state, entry, transition.ledger_index)
    _mark_fingerprint(transition, revocation, is_revoked=True)


def apply_revocation(transition: Transition, record: RevocationRecord) -> None:
    revocation = record.revocation
    member = transition.config.get_active_member(revocation.member)
    transition.check_signature(
        [member.submit_key, member.admin_key], Tag.REVOCATION, revocation, record.signature
    )
    # Version 2 recorded an annulment only for the round that it named.
    round_key = build_key(Table.UNIQUE, revocation.round_id, f"annulment/{member.name}")
    tables = transition.tables
    index = tables.get(_build_annulment_key(revocation), int) or tables.get(round_key, int)
    if index is not None and not revocation.reason.startswith(get_annulment_prefix(index)):
        raise RefusedError(
            f"the revocation was signed before the annulment at ledger index {index}", "replay"
        )
    revoke_update(transition, revocation)


def find_blob(transition: Transition, round_id: RoundId, member: str) -> BlobEntry | None:
    return transition.tables.get(build_key(Table.BLOB, round_id, member), BlobEntry)


def check_no_later_copy(transition: Transition, revocation: Revocation, proposal_index: int) -> None:
    """Raise RefusedError if the member may have repeated a version 1 update since the proposal to revoke it.

    The copy has another fingerprint, so only a proposer that reads both can compare them.
    """
    entry, current = find_blob(transition, revocation.round_id, revocation.member), transition.state.round
    later, revoked_round = current.find_update(revocation.member), transition.find_round(revocation.round_id)
    if not (entry and revoked_round and later and isinstance(entry.blob.header.size, int)):
        return
    if revoked_round.parent == current.parent and later.ledger_index > proposal_index:
        raise RefusedError(
            f"since the proposal, {revocation.member!r} may have submitted that adapter again in round "
            f"{current.round_id}; withdraw the proposal, and make it again",
            "conflict",
        )


def annul_revocation(transition: Transition, change: AnnulRevocation, reason: str) -> None:
    """A revocation before the close stays, because the round's input set follows from it.

    From version 3 on, the checks apply to the update's latest certificate, as only that can be an input.
    """
    round_id = build_round_id(change.task, change.round_number)
    revocation = Revocation(round_id, change.member, change.fingerprint, reason)
    usage = transition.tables.get(_build_usage_key(revocation), FingerprintEntry)
    _extend_chain(transition, revocation, "annulment")
    _mark_fingerprint(transition, revocation, is_revoked=False)
    transition.put_unique(round_id, f"annulment/{change.member}")
    round_state, is_update_revoked = transition.find_round(round_id), False
    if transition.config.version > 2:
        transition.tables.put(_build_annulment_key(revocation), transition.ledger_index)
        if not transition.has_history:
            if current := _find_current_round(transition, revocation):
                _put_revoked_index(transition, current, _get_update(current, revocation), None)
            return
        _get_update(round_state, revocation)
        assert usage
        round_state, is_update_revoked = transition.find_round(usage.round_id), usage.is_revoked
    if round_state is None and not transition.has_history:
        return
    entry, subject = _get_update(round_state, revocation), f"the update of {change.member!r}"
    assert round_state
    if entry.revoked_index is None and not is_update_revoked:
        raise RefusedError(f"{subject} in round {round_id} is not revoked", "not_found")
    # Before version 4, the end of a round that had not closed made every later revocation final too.
    if (
        round_state if transition.config.version > 3 else replace(round_state, end_index=None)
    ).is_revocation_final(entry):
        raise RefusedError(
            f"{subject} was revoked before round {round_state.round_id} closed, which is final"
        )
    for certified_round in (round_id, round_state.round_id):
        if (blob := find_blob(transition, certified_round, change.member)) and blob.is_erased:
            raise RefusedError(f"{subject} in round {certified_round} is erased, which is final", "erased")
    _put_revoked_index(transition, round_state, entry, None)


def erase_update(transition: Transition, change: EraseUpdate, reason: str) -> None:
    """Revoke the update, and take its holders off the ledger. Its certificate stays."""
    header = change.blob.header
    if not transition.genesis.allows_erasure:
        raise RefusedError("the genesis does not allow erasure, and no proposal can change that")
    if header.is_model:
        raise RefusedError("only an update can be erased, not a model")
    # A decided round would wait for the input forever, and aggregators keep their slices until the end.
    if any(item.round_id == header.round_id for item in transition.state.current_rounds.values()):
        raise RefusedError(
            f"round {header.round_id} has not ended; revoke the update now and erase it afterwards, or "
            "add a rollback, which ends the round"
        )
    with suppress(DuplicateRecordError):
        revocation = Revocation(header.round_id, header.member, change.fingerprint, reason)
        revoke_update(transition, revocation, "erasure")
    if transition.has_history:
        entry = find_blob(transition, header.round_id, header.member)
        if entry is None or entry.blob != change.blob:
            raise RefusedError(f"the blob is not that of the update of {header.member!r}", "not_found")
        erased = replace(entry, holders=(), generations=(), former_holders=())
        transition.tables.put(build_key(Table.BLOB, header.round_id, header.member), erased)
    transition.tables.put(build_key(Table.ERASURE, header.round_id, header.member), change.blob)
