"""A member's revocation of its own update."""

from fedvault.client import results
from fedvault.client.queries.ledger_reads import fetch_revocations
from fedvault.client.session import Session
from fedvault.client.submitting.signing_keys import check_member_home, load_submit_key
from fedvault.client.submitting.upgraded_updates import find_upgraded_copy
from fedvault.client.task_selection import check_task_named
from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.encoding import Tag, shorten_text
from fedvault.formats.records import Record, get_record_subject
from fedvault.formats.requests import FingerprintQuery
from fedvault.formats.round_records import Revocation, RevocationRecord, UpdateRecord
from fedvault.formats.signatures import SigningKey
from fedvault.formats.state import FingerprintEntry
from fedvault.ledger.training.retractions import find_revocation_index, get_annulment_prefix
from fedvault.remote.blob_lookup import find_certified
from fedvault.remote.ledger_client import Head

MAX_REASON_BYTES = 1000


def _load_revocation_key(session: Session, head: Head) -> SigningKey:
    try:
        return load_submit_key(session, head)
    except (RefusedError, InvalidInputError) as error:
        admin_key = head.config.get_active_member(session.home.name).admin_key
        if not session.home.get_key_path("admin").exists():
            raise RefusedError(f"{error}; revoke the update where the admin key is") from error
        return session.home.load_signing_key("admin", admin_key)


async def _revoke_certificate(session: Session, round_number: int, reason: str) -> results.Revocation:
    member = session.home.name
    located = await find_certified(session.ledger, round_number, member)
    assert isinstance(located.proof.record, UpdateRecord)
    statement = located.proof.record.signed.statement
    # One validator's head could precede an annulment.
    head = await session.ledger.read_barrier()
    if statement.masking:
        # Each round masks an adapter anew, and the ledger revokes its latest certificate first.
        query = FingerprintQuery(member, statement.adapter_fingerprint)
        latest: FingerprintEntry | None = await session.ledger.run_query(query, FingerprintEntry | None, head)
        if latest and latest.task == statement.task and latest.round_number > round_number:
            await _revoke_certificate(session, latest.round_number, reason)
            head = await session.ledger.read_barrier()
    # The record of an earlier revocation may be a proposal's last approval, which by itself proves nothing.
    earlier = await fetch_revocations(session.ledger, head.state, located.proof.ledger_index)
    if (ledger_index := find_revocation_index(earlier, member, statement.fingerprint)) is not None:
        return results.Revocation(round_number, member, ledger_index, statement.task)
    annulled = ("annulment", member, statement.fingerprint)
    annulments = [item for item in earlier if (item.kind, item.member, item.fingerprint) == annulled]
    prefix = get_annulment_prefix(annulments[0].ledger_index) if annulments else ""
    reason = shorten_text(prefix + reason, MAX_REASON_BYTES)
    revocation = Revocation(statement.round_id, member, statement.fingerprint, reason)

    def is_equivalent(submitted: Record, committed: Record) -> bool:
        return (
            isinstance(committed, RevocationRecord)
            and get_record_subject(committed) == get_record_subject(submitted)
            and committed.revocation.reason.startswith(prefix)
        )

    while True:
        key = _load_revocation_key(session, head)
        signature = key.sign(Tag.REVOCATION, session.genesis.consortium_id, revocation)
        try:
            proof = await session.ledger.submit_record(RevocationRecord(revocation, signature), is_equivalent)
            return results.Revocation(round_number, member, proof.ledger_index, statement.task)
        except RefusedError:
            # The key may have been rotated or disabled since `head`.
            head = await session.ledger.read_barrier()
            if _load_revocation_key(session, head).public_key == key.public_key:
                raise


async def revoke_update(session: Session, round_number: int, reason: str) -> results.Revocation:
    """Revoke the member's certified update, with the admin key if the home lacks the submit key in force."""
    check_member_home(session)
    await check_task_named(session)
    revocation = await _revoke_certificate(session, round_number, reason)
    if copy := await find_upgraded_copy(session, round_number, session.home.name):
        await _revoke_certificate(session, copy.round_number, reason)
    return revocation
