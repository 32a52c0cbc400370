"""Reads the member's own updates of earlier rounds on the same parent, which a restored home has not seen."""

import logging
from collections.abc import AsyncIterator, Collection
from typing import NamedTuple

from fedvault.client.downloads.blob_reads import fetch_update
from fedvault.client.session import Session
from fedvault.client.task_selection import has_other_tasks
from fedvault.errors import FedvaultError
from fedvault.formats.requests import ModelRoundsQuery, RoundQuery
from fedvault.formats.round_ids import RoundId, build_round_id, split_round_id
from fedvault.formats.round_records import UpdateRecord
from fedvault.formats.spec import AdapterSpec
from fedvault.formats.state import AFTER_LAST_ROUND, RoundState
from fedvault.formats.statements import Statement
from fedvault.ledger.heads import Head

logger = logging.getLogger(__name__)


class EarlierUpdate(NamedTuple):
    """`payload` has `spec` and `dtype`. That of a masked update has its clipped and rounded change."""

    statement: Statement
    spec: AdapterSpec
    dtype: str
    payload: memoryview


async def _iterate_rounds(
    session: Session, head: Head, current: RoundState, known_ids: Collection[RoundId]
) -> AsyncIterator[RoundState]:
    """Yield the rounds with the parent of `current`, except `known_ids`. Mostly, that needs no request."""
    ledger, parent = session.ledger, current.parent
    assert parent is not None
    model_ids = [ledger.get_round_id(parent.round_number)]
    if await has_other_tasks(session, head):
        model_ids = await ledger.run_query(ModelRoundsQuery(parent.fingerprint), list[RoundId], head)
    for task, model_number in map(split_round_id, model_ids):
        latest = head.state.current_rounds.get(task)
        rollbacks = (item for item in head.state.list_rollbacks(task) if item.restored_round == model_number)
        for number in {model_number, *(item.ended_round for item in rollbacks)} - {AFTER_LAST_ROUND}:
            while (number := number + 1) <= (latest.number if latest else AFTER_LAST_ROUND):
                if (round_id := build_round_id(task, number)) not in (current.round_id, *known_ids):
                    state = latest if latest and latest.number == number else None
                    state = state or await ledger.run_query(RoundQuery(round_id), RoundState | None, head)
                    if not (state and state.parent and state.parent.fingerprint == parent.fingerprint):
                        break
                    yield state


async def _read_update(session: Session, statement: Statement) -> EarlierUpdate:
    """A session reads only one task."""
    from fedvault.client.downloads.opened_updates import fetch_opened_update

    task, number = split_round_id(statement.round_id)
    reader = session if task == session.ledger.task else Session(session.home, task, session.gateway)
    try:
        await reader.open_task()
        spec = reader.definition.spec
        if statement.masking:
            opened = await fetch_opened_update(reader, number, statement.member, retries=False)
            return EarlierUpdate(statement, spec, "float32", opened.payload)
        update = await fetch_update(reader, number, statement.member, retries=False)
        return EarlierUpdate(statement, spec, spec.dtype, update.payload)
    finally:
        if reader is not session:
            await reader.close()


async def iterate_earlier_updates(
    session: Session, current: RoundState, known_ids: Collection[RoundId]
) -> AsyncIterator[EarlierUpdate]:
    """An unreadable update is skipped: a round that has lost an input must not stop the next one."""
    async for state in _iterate_rounds(session, session.ledger.head, current, known_ids):
        if entry := state.find_update(session.home.name):
            record = (await session.ledger.get_record(entry.ledger_index)).record
            assert isinstance(record, UpdateRecord)
            try:
                earlier = await _read_update(session, record.signed.statement)
            except FedvaultError as error:
                logger.warning("cannot compare the update with that of round %s: %s", state.round_id, error)
            else:
                yield earlier
