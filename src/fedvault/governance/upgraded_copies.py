"""The second certificate of an adapter that was submitted under ledger version 1, and again afterwards.

The two have different fingerprints, so the ledger cannot connect them, and a proposal must name both.
"""

from collections.abc import AsyncIterator, Sequence

from fedvault.client.downloads.blob_reads import fetch_update
from fedvault.client.queries.ledger_reads import get_round_state, iterate_child_rounds
from fedvault.client.session import Session
from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.formats.state import BlobEntry
from fedvault.remote.blob_lookup import locate_blob
from fedvault.remote.ledger_client import LedgerClient
from fedvault.shards.fingerprints import compute_fingerprint


async def _iterate_candidates(
    ledger: LedgerClient, round_number: int, member: str
) -> AsyncIterator[BlobEntry]:
    """Yield the member's stored updates that have the same parent as that round's, but the other format."""
    head, named = await locate_blob(ledger, round_number, member)
    parent = (await get_round_state(ledger, head, round_number)).parent
    assert parent, "a round with an update has a parent"
    async for round_state in iterate_child_rounds(ledger, head, parent.round_number):
        if round_state.find_update(member):
            _, entry = await locate_blob(ledger, round_state.number, member)
            if type(entry.blob.header.size) is not type(named.blob.header.size) and not entry.is_erased:
                yield entry


async def add_upgraded_copies(session: Session, updates: Sequence[tuple[int, str]]) -> list[tuple[int, str]]:
    """Return `updates`, as (round, member), and their copies; raise InvalidInputError if unknown."""
    result = list(updates)
    if session.genesis.version > 1 or session.ledger.task != DEFAULT_TASK:
        return result
    for round_number, member in updates:
        async for entry in _iterate_candidates(session.ledger, round_number, member):
            header = entry.blob.header
            if (header.round_number, member) in result:
                continue
            try:
                payload = (await fetch_update(session, round_number, member)).payload
            except RefusedError as error:
                raise InvalidInputError(
                    f"the updates of {member!r} in rounds {round_number} and {header.round_number} may be "
                    f"one adapter. Name both, or propose in a home that reads them: {error}"
                ) from error
            if (
                len(payload) == header.length
                and compute_fingerprint(payload, header.size) == entry.fingerprint
            ):
                result.append((header.round_number, member))
    return result
