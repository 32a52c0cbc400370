"""Finding the record and the holders of a certified blob."""

import asyncio

from fedvault.errors import RefusedError
from fedvault.formats import requests
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.state import BlobEntry
from fedvault.ledger.access.authorization import check_unfinished
from fedvault.remote.ledger_client import Head, LedgerClient
from fedvault.runtime.tasks import set_stage, start_tasks
from fedvault.shards.errors import describe_blob

ABSENCE_CHECK_SECONDS = 0.2
# Only the refusal after a rollback depends on the wait for the round's end.
ABSENCE_HEDGE_SECONDS = 3.0


async def locate_blob(ledger: LedgerClient, round_number: int, member: str) -> tuple[Head, BlobEntry]:
    """Return the blob's entry after a read barrier; raise RefusedError if it is not certified."""
    head = await ledger.read_barrier()
    entry = await ledger.run_query(
        requests.BlobQuery(ledger.get_round_id(round_number), member), BlobEntry | None, head
    )
    if entry is None:
        subject = "model" if member == MODEL_MEMBER else f"certified update of {member!r}"
        message = f"round {ledger.get_round_id(round_number)} has no {subject}"
        current = head.state.round.number
        if round_number >= current:
            check_unfinished(head.state.round)
        if round_number > current:
            message += f": it has not opened, and the current round is {current}"
        elif round_number == current and member == MODEL_MEMBER:
            message += " yet: wait for its end with `model get --wait` or wait_for_model"
        raise RefusedError(message, "not_found")
    return head, entry


def check_stored(entry: BlobEntry) -> None:
    if entry.is_erased:
        raise RefusedError(f"a proposal has erased {describe_blob(entry.blob.header)}", "erased")


async def _raise_if_absent(ledger: LedgerClient, round_number: int, member: str, wait: bool) -> None:
    await asyncio.sleep(ABSENCE_CHECK_SECONDS)
    if wait:
        await ledger.wait_for_head(min_round=round_number + 1, hedge_seconds=ABSENCE_HEDGE_SECONDS)
        await asyncio.sleep(ABSENCE_CHECK_SECONDS)
    await locate_blob(ledger, round_number, member)


async def find_certified(
    ledger: LedgerClient, round_number: int, member: str, wait: bool = False
) -> requests.LocatedRecord:
    """Return the proven record of an update or model, with `wait` as soon as it commits.

    A proof needs no quorum. Without one, a read barrier decides that the record does not exist.
    """
    set_stage(f"waiting for round {round_number} to end" if wait else "reading the ledger")
    async with (
        start_tasks(ledger.find_record(round_number, member)) as (search,),
        start_tasks(_raise_if_absent(ledger, round_number, member, wait)) as (absence,),
    ):
        await asyncio.wait([search, absence], return_when=asyncio.FIRST_COMPLETED)
        if not search.done():
            absence.result()
        return await search
