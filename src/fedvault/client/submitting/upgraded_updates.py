"""An adapter that was certified before and after the upgrade has two fingerprints (journal/191)."""

from typing import NamedTuple

from fedvault.client.downloads.blob_reads import fetch_update
from fedvault.client.queries.ledger_reads import get_round_state
from fedvault.client.session import Session
from fedvault.errors import InvalidInputError
from fedvault.formats.requests import FingerprintQuery
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.formats.state import FingerprintEntry
from fedvault.ledger.training.retractions import find_rollback_index
from fedvault.remote.blob_lookup import locate_blob
from fedvault.shards.errors import InvalidBlobError
from fedvault.shards.fingerprints import compute_fingerprint


class UpgradedCopy(NamedTuple):
    round_number: int
    fingerprint: bytes


async def find_upgraded_copy(session: Session, round_number: int, member: str) -> UpgradedCopy | None:
    """Return the latest version 2 certificate of the payload of a version 1 update, if there is one.

    The ledger cannot connect the two, so this reads the update. That is unnecessary if its round has a model
    that no rollback abandoned, because no later round then has its parent.
    """
    ledger = session.ledger
    if session.genesis.version > 1 or ledger.task != DEFAULT_TASK:
        return None
    head, entry = await locate_blob(ledger, round_number, member)
    if not isinstance(entry.blob.header.size, int) or round_number >= head.state.round.number:
        return None
    parent = (await get_round_state(ledger, head, round_number + 1)).parent
    has_model = parent is not None and parent.round_number == round_number
    if has_model and find_rollback_index(head.state.rollbacks, round_number) is None:
        return None
    try:
        payload = (await fetch_update(session, round_number, member)).payload
    except InvalidBlobError:
        return None
    try:
        fingerprint = compute_fingerprint(payload)
    except InvalidInputError:
        # The sender has certified bytes that are no adapter, so no copy of them can be an input.
        return None
    copy = await ledger.run_query(FingerprintQuery(member, fingerprint), FingerprintEntry | None, head)
    return UpgradedCopy(copy.round_number, fingerprint) if copy and copy.task == DEFAULT_TASK else None
