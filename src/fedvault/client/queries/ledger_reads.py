"""Reads of rounds, evidence and the log. Each reflects everything committed before the call."""

import asyncio
import math
from collections.abc import AsyncIterator
from contextlib import suppress
from dataclasses import replace
from functools import partial
from statistics import median
from typing import Any

from fedvault.audit.record_descriptions import EXECUTION_REMARK, describe_record
from fedvault.client import results
from fedvault.client.queries.audit_results import list_audits
from fedvault.errors import FedvaultError, IntegrityError, InvalidInputError, RefusedError, UnavailableError
from fedvault.formats import requests
from fedvault.formats.blocks import Block, BlockBatch, RecordProof
from fedvault.formats.config import Endpoint
from fedvault.formats.governance import ApprovalRecord, ProposalRecord
from fedvault.formats.records import (
    Record,
    compute_record_digest,
    get_record_kind,
    get_record_round,
    get_record_subject,
)
from fedvault.formats.round_ids import RoundId, build_round_id, split_round_id
from fedvault.formats.round_records import ModelRecord, TimedCloseRecord
from fedvault.formats.state import EvidenceEntry, RevocationEntry, RevocationLink, RoundState, State
from fedvault.ledger.access.authorization import check_unfinished
from fedvault.ledger.access.refusals import UNCONFIRMED_REFUSAL, is_key_refusal
from fedvault.ledger.proofs import Verifier
from fedvault.ledger.training.retractions import (
    find_erasures,
    find_revoked_index,
    find_rollback_index,
    verify_revocations,
)
from fedvault.remote.ledger_client import HEDGE_SECONDS, Head, LedgerClient, fetch_verified
from fedvault.remote.validators import REFUSAL_TYPES
from fedvault.runtime.tasks import start_tasks, wait_at_most

STATUS_TIMEOUT_SECONDS = 1.0
HEAD_TIMEOUT_SECONDS = 5.0


async def read_recent_head(ledger: LedgerClient) -> Head:
    """Return the head after a read barrier or, if no quorum answers in time, that of one validator."""
    return await ledger.find_confirmed_head() or await ledger.wait_for_head(ledger.head.header.height)


async def fetch_revocations(ledger: LedgerClient, state: State, first_index: int) -> list[RevocationEntry]:
    """Return every revocation of `state` from the ledger index `first_index` on, newest first."""

    async def fetch_page(link: RevocationLink, endpoint: Endpoint, _: int) -> list[RevocationEntry] | None:
        request = requests.GetRevocations(link, first_index)
        page: list[RevocationEntry] = await ledger.validators.call(endpoint, request, list[RevocationEntry])
        verify_revocations(link, page, first_index)
        return page or None

    entries: list[RevocationEntry] = []
    link = state.last_revocation
    while link and link.ledger_index >= first_index:
        entries += await ledger.validators.ask_any(partial(fetch_page, link), HEDGE_SECONDS)
        link = entries[-1].previous
    return entries


async def fetch_erasures(
    ledger: LedgerClient, state: State, round_id: RoundId, first_index: int
) -> dict[str, RevocationEntry]:
    """Return the erasures of a round's updates, which were certified from `first_index` on, by member."""
    entries = await fetch_revocations(ledger, state, first_index) if ledger.genesis.allows_erasure else []
    return find_erasures(entries, round_id)


async def get_round_state(ledger: LedgerClient, head: Head, round_number: int) -> RoundState:
    """Return the round as of `head`; raise RefusedError if it has not opened."""
    current = head.state.round
    if round_number > current.number:
        raise RefusedError(
            f"round {round_number} has not opened; the current round is {current.number}", "not_found"
        )
    if round_number == current.number:
        return current
    round_state: RoundState = await ledger.run_query(
        requests.RoundQuery(build_round_id(current.task, round_number)), RoundState, head
    )
    return round_state


async def iterate_child_rounds(
    ledger: LedgerClient, head: Head, parent_round: int
) -> AsyncIterator[RoundState]:
    """Yield each round that has started from the model of `parent_round`, oldest first."""
    rollbacks, number = head.state.rollbacks, 0
    restorations = (item.ended_round for item in rollbacks if item.restored_round == parent_round)
    for preceding in (parent_round, *restorations):
        number = max(number, preceding + 1)
        while number <= head.state.last_opened_round:
            state = await get_round_state(ledger, head, number)
            if state.parent is None or state.parent.round_number != parent_round:
                break
            yield state
            number += 1


async def _get_deadline(ledger: LedgerClient, round_number: int) -> float | None:
    """Return the median of 2f + 1 validators' deadlines, which lies between those of two correct ones."""
    validators, request, deadlines = ledger.validators, requests.GetStatus(task=ledger.task), list[float]()
    calls = (
        validators.pool.call(endpoint, request, requests.Status, timeout=STATUS_TIMEOUT_SECONDS)
        for endpoint in validators.endpoints
    )
    async with start_tasks(*calls) as tasks:
        for reply in asyncio.as_completed(tasks):
            with suppress(FedvaultError):
                status: requests.Status = await reply
                deadline = status.deadline_at
                if status.round_number == round_number and deadline is not None and math.isfinite(deadline):
                    deadlines.append(deadline)
            if len(deadlines) == 2 * validators.honest_count - 1:
                return median(deadlines)
    return None


async def fetch_close_time(ledger: LedgerClient, state: RoundState) -> float | None:
    """Return the round's Unix time; None without a close record, and in version 1."""
    record = None if state.close_index is None else (await ledger.get_record(state.close_index)).record
    return record.time_ms / 1000 if isinstance(record, TimedCloseRecord) else None


async def add_retractions(
    ledger: LedgerClient, head: Head, state: RoundState, updates: list[results.RoundUpdate]
) -> list[results.RoundUpdate]:
    """The row of an ended round lacks each revocation and annulment that named another certificate."""
    if head.config.version == 1 or not updates:
        return updates
    entries = await fetch_revocations(ledger, head.state, state.updates[0].ledger_index)
    erased = {member: item.ledger_index for member, item in find_erasures(entries, state.round_id).items()}
    revoked = {entry.member: find_revoked_index(entries, state, entry) for entry in state.updates}
    return [
        replace(item, revoked_index=revoked[item.member], erased_index=erased.get(item.member))
        for item in updates
    ]


async def get_round(
    ledger: LedgerClient, round_number: int | None, head: Head | None = None
) -> results.Round:
    """Return that round, by default the current one, as of `head`, by default after a read barrier."""
    head = head or await ledger.read_barrier()
    last_round = head.state.last_opened_round
    if round_number is not None and round_number > last_round:
        check_unfinished(head.state.round)
    state = await get_round_state(ledger, head, last_round if round_number is None else round_number)
    deadline_at = await _get_deadline(ledger, state.number) if state.phase == "open" else None
    record = None if state.end_index is None else (await ledger.get_record(state.end_index)).record
    manifest = (
        results.Manifest.from_certified(record.attested.manifest) if isinstance(record, ModelRecord) else None
    )
    result = replace(
        results.Round.from_state(state, deadline_at, manifest),
        closed_at=await fetch_close_time(ledger, state),
    )
    if state.end_index is not None:
        result = replace(
            result,
            updates=await add_retractions(ledger, head, state, result.updates),
            audits=await list_audits(ledger, head, state.task, range(state.number, state.number + 1)),
        )
    if result.model:
        return replace(result, rolled_back_index=find_rollback_index(head.state.rollbacks, state.number))
    return result


async def list_evidence(
    ledger: LedgerClient, first_index: int = 0, head: Head | None = None
) -> list[results.Evidence]:
    """Return the evidence from `first_index` on, as of `head`, by default after a read barrier."""
    head = head or await ledger.read_barrier()
    entries: list[EvidenceEntry] = []
    while page := await ledger.run_query(
        requests.EvidenceQuery(entries[-1].ledger_index + 1 if entries else first_index),
        list[EvidenceEntry],
        head,
    ):
        entries += page
    subjects = ((item, *split_round_id(item.round_id)) for item in entries)
    return [
        results.Evidence(item.kind, item.member, number, item.ledger_index, task)
        for item, task, number in subjects
    ]


async def _iterate_own_blocks(
    ledger: LedgerClient, endpoint: Endpoint, first_index: int
) -> AsyncIterator[Block]:
    """Yield the blocks that one validator has, from the one with the record `first_index`.

    The validator may be epochs behind, so it gets its own verifier.
    """
    verifier = Verifier(ledger.genesis)

    async def call(request: object, response_type: Any) -> Any:
        try:
            return await ledger.validators.call_server(endpoint, request, response_type)
        except REFUSAL_TYPES as error:
            # One validator can refuse this home's key, but cannot speak for the ledger.
            is_confirmed = is_key_refusal(error) and UNCONFIRMED_REFUSAL not in str(error)
            if error.code == "unauthorized" and is_confirmed:
                raise
            raise UnavailableError(f"the selected validator refused: {error}") from error

    proof = await fetch_verified(
        verifier,
        lambda: call(requests.GetRecord(first_index, verifier.epoch), RecordProof | None),
        verifier.verify_record,
    )
    if proof is None:
        return
    if proof.ledger_index != first_index:
        raise IntegrityError(f"the proof is for ledger index {proof.ledger_index}, expected {first_index}")
    height = proof.header.height
    while batch := await call(requests.GetBlocks(height, verifier.epoch), BlockBatch | None):
        verifier.verify_batch(batch, height)
        for block in batch.blocks:
            yield block
        height += len(batch.blocks)


async def _find_validator(ledger: LedgerClient, name: str) -> Endpoint:
    """Return the endpoint of the member `name`. Only a refusal needs a quorum."""

    def find_endpoint() -> Endpoint | None:
        member = ledger.head.config.members_by_name.get(name)
        return member.validator if member else None

    for refresh_head in (ledger.wait_for_head, ledger.read_barrier):
        if find_endpoint() is None:
            await refresh_head()
    if (endpoint := find_endpoint()) is None:
        raise InvalidInputError(f"validator={name!r} is not the name of a member with a validator")
    try:
        await ledger.validators.pool.connect(endpoint)
    except UnavailableError:
        # The validator's key or address may have changed.
        await wait_at_most(ledger.wait_for_head(), HEAD_TIMEOUT_SECONDS)
    return find_endpoint() or endpoint


def _create_log_entry(index: int, record: Record) -> results.LogEntry:
    (task, round_number), member = get_record_round(record), get_record_subject(record)[1]
    kind, digest = get_record_kind(record), compute_record_digest(record).hex()
    return results.LogEntry(index, kind, digest, round_number, member, task, describe_record(record))


async def list_records(
    ledger: LedgerClient, validator: str | None, first_index: int = 0, limit: int | None = None
) -> list[results.LogEntry]:
    """Return up to `limit` records from `first_index` on: committed ones, or those that `validator` has."""
    if validator is None:
        head = await ledger.read_barrier()
        if first_index >= head.state.record_count:
            return []
        first_height = (await ledger.get_record(first_index)).header.height
        blocks = ledger.iterate_blocks(first_height, head.header.height)
    else:
        endpoint = await _find_validator(ledger, validator)
        blocks = _iterate_own_blocks(ledger, endpoint, first_index)
    entries: list[results.LogEntry] = []
    proposal_digests: set[bytes] = set()
    async for block in blocks:
        for index, record in enumerate(block.records, block.header.first_index):
            if index >= first_index:
                entries.append(_create_log_entry(index, record))
                if isinstance(record, ProposalRecord | ApprovalRecord):
                    proposal_digests.add(record.proposal.compute_digest())
        if limit is not None and len(entries) >= limit:
            break
    # A record does not show whether it was a proposal's last approval, and one validator cannot prove it.
    if validator is None:
        for query in map(requests.ProposalQuery, proposal_digests):
            index = await ledger.run_query(query, int | None, head)
            if index is not None and 0 <= (offset := index - first_index) < len(entries):
                entries[offset].details.append(EXECUTION_REMARK)
    return entries[:limit]
