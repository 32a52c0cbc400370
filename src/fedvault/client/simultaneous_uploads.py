"""Compares an update with those that other copies of the home are submitting to other tasks.

The ledger refuses the later of two near copies only after its reservation, which allows no other update for
that round. This check precedes the reservation. The ledger's rule still covers whatever it misses.
"""

from fedvault.client.disclosure import check_pending_updates
from fedvault.client.reservations import RESERVATION_STAGE, register_at_validators, withdraw_at_validators
from fedvault.client.session import Session
from fedvault.errors import RefusedError
from fedvault.formats.requests import StoredUpload
from fedvault.formats.state import ModelReference
from fedvault.formats.statements import Statement
from fedvault.home.signing_log import StoredUpdate, lock_reservations, read_reservation
from fedvault.ledger.authorization import check_sender
from fedvault.ledger.heads import Head
from fedvault.runtime.tasks import set_stage


def _may_share_parent(head: Head, statement: Statement) -> bool:
    """Return whether another task's round has the parent of `statement`, or still lacks model 0."""
    return any(
        task != statement.task and (item.parent is None or item.parent.fingerprint == statement.parent)
        for task, item in head.state.current_rounds.items()
    )


def _is_pending_upload(session: Session, head: Head, own: Statement, upload: StoredUpload) -> bool:
    """Return whether a validator's `upload` is the member's, and can be certified on the parent of `own`."""
    statement = upload.signed.statement
    current = head.state.current_rounds.get(statement.task)
    if (
        current is None
        or (statement.member, statement.parent) != (own.member, own.parent)
        or statement.task == own.task
        or (current.round_id, current.phase) != (statement.round_id, "open")
        or current.find_update(own.member)
        or len(upload.holders) != statement.blob.header.code.shard_count
    ):
        return False
    try:
        check_sender(session.genesis, head.config.for_task(statement.task), upload.signed)
    except RefusedError:
        return False
    return True


async def check_simultaneous_uploads(
    session: Session, upload: StoredUpload, parent: ModelReference, payload: memoryview
) -> None:
    """Register `upload`, and raise RefusedError if `payload` nearly equals another task's registered update.

    The caller then compares it with the certified updates, which this check skips.
    """
    own = upload.signed.statement
    if not _may_share_parent(session.ledger.head, own):
        return
    set_stage(RESERVATION_STAGE, "no_quorum")
    # Within one home, the lock keeps two near copies from both being refused.
    async with lock_reservations(session.home):
        uploads = await register_at_validators(session.ledger, upload)
    # The comparison has preceded the home's reservation, so a later upload is the one to be refused.
    if not uploads or read_reservation(session.home, own.round_id):
        return
    head = await session.ledger.read_barrier()
    pending = [item for item in uploads if _is_pending_upload(session, head, own, item)]
    stored = [StoredUpdate(item.signed.statement, item.holders, "") for item in pending]
    try:
        await check_pending_updates(session, head, parent, payload, stored)
    except RefusedError:
        # Otherwise two registered near copies would refuse each other at every retry.
        set_stage(RESERVATION_STAGE, "no_quorum")
        await withdraw_at_validators(session.ledger, upload)
        raise
