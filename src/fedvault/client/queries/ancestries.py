"""Reads what the ancestries of models contain. Without a retraction or dispute, that needs no request."""

import asyncio
from bisect import bisect_left, bisect_right
from collections.abc import Callable
from functools import cache

from fedvault.client.queries.ledger_reads import fetch_revocations
from fedvault.client.results import ModelStatus
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.model_formats import get_origin_fingerprint
from fedvault.formats.requests import BlobQuery, InputRoundsQuery, ModelRoundsQuery
from fedvault.formats.round_ids import DEFAULT_TASK, RoundId, build_round_id, split_round_id
from fedvault.formats.state import BlobEntry, RevocationEntry
from fedvault.ledger.training.ancestry import Ancestry, RevokedInput, iterate_revoked_inputs, trace_ancestry
from fedvault.remote.ledger_client import Head, LedgerClient


class AncestryReader:
    """The ancestries of all tasks' models. It keeps the revocations, and fetches only those that are new."""

    def __init__(self, ledger: LedgerClient) -> None:
        self._ledger, self._lock = ledger, asyncio.Lock()
        # The entries are newest first. The input round of each one before `_settled_index` is final.
        self._entries: list[RevocationEntry] = []
        self._input_rounds: dict[tuple[str, bytes], RoundId | None] = {}
        self._revoked_inputs: list[RevokedInput] = []
        self._record_count = self._settled_index = 0
        self.origins: dict[str, RoundId | None] = {DEFAULT_TASK: None}

    async def _fetch_revocations(self, head: Head) -> None:
        state, first_index = head.state, self._settled_index
        if entries := await fetch_revocations(self._ledger, state, first_index):
            rounds: list[RoundId | None] = []
            link = state.last_revocation
            while link and len(rounds) < len(entries):
                query = InputRoundsQuery(link, first_index)
                rounds += await self._ledger.run_query(query, list[RoundId | None], head)
                link = entries[len(rounds) - 1].previous
            updates = ((entry.member, entry.fingerprint) for entry in entries)
            self._input_rounds.update(zip(updates, rounds, strict=True))
            self._entries = entries + [entry for entry in self._entries if entry.ledger_index < first_index]
            self._revoked_inputs = list(iterate_revoked_inputs(self._entries, self._input_rounds))
        # An update that is revoked after its round's close can still become an input.
        current_rounds = state.current_rounds.values()
        self._settled_index = min(item.close_index or state.record_count for item in current_rounds)
        self._record_count = state.record_count

    async def _fetch_saved_origin(self, head: Head, task: str, initial: BlobEntry) -> RoundId | None:
        """Return the earlier model that the spec of `task` names. `initial` is the task's model 0."""
        definition = (await self._ledger.for_task(task).resolve_task()).config.task.definition
        if not (definition and (fingerprint := get_origin_fingerprint(definition.spec))):
            return None
        rounds: list[RoundId] = await self._ledger.run_query(
            ModelRoundsQuery(fingerprint), list[RoundId], head
        )
        if rounds:
            entry: BlobEntry = await self._ledger.run_query(
                BlobQuery(rounds[0], MODEL_MEMBER), BlobEntry, head
            )
            if entry.ledger_index < initial.ledger_index:
                return rounds[0]
        return None

    async def _fetch_origins(self, head: Head) -> None:
        """Find the model of another task that the task's model 0 copies, and likewise for that task."""
        state, task = head.state, head.state.task
        if state.round.parent is None or not (state.last_revocation or state.all_rollbacks or state.disputes):
            return
        origins: dict[str, RoundId | None] = {}
        while task not in self.origins and task not in origins:
            query = BlobQuery(build_round_id(task, 0), MODEL_MEMBER)
            initial: BlobEntry = await self._ledger.run_query(query, BlobEntry, head)
            first, *_ = await self._ledger.run_query(
                ModelRoundsQuery(initial.fingerprint), list[RoundId], head
            )
            origin = first if first != query.round_id else await self._fetch_saved_origin(head, task, initial)
            origins[task] = origin
            task = task if origin is None else split_round_id(origin)[0]
        self.origins |= origins

    async def refresh(self, head: Head) -> None:
        """Fetch what `get_ancestry` needs for the task that `head` selects. This needs f + 1 validators."""
        async with self._lock:
            if head.state.record_count > self._record_count:
                await self._fetch_revocations(head)
            await self._fetch_origins(head)

    def get_ancestry(self, head: Head, round_number: int) -> Ancestry:
        """Return the ancestry of that model at `head`, with the revoked inputs of the latest `refresh`."""
        round_id = build_round_id(head.state.task, round_number)
        return trace_ancestry(head.state, round_id, self._revoked_inputs, self.origins)

    async def fetch_statuses(self, head: Head) -> Callable[[int], ModelStatus]:
        """Return a function from a round of the task to its model's status, for long lists of models."""
        await self.refresh(head)
        task, inherited_count = head.state.task, len(self.get_ancestry(head, 0).revoked_inputs)
        rounds = sorted(item.round_number for item in self._revoked_inputs if item.task == task)

        @cache
        def get_status(round_number: int) -> ModelStatus:
            ancestry = trace_ancestry(head.state, build_round_id(task, round_number), (), self.origins)
            counts = (
                bisect_right(rounds, last) - bisect_left(rounds, first) for first, last in ancestry.rounds
            )
            return ModelStatus(
                rolled_back_index=ancestry.rolled_back_index,
                has_abandoned_origin=bool(ancestry.abandoned_origins),
                revoked_input_count=inherited_count + sum(counts),
                is_disputed=bool(ancestry.disputes),
            )

        return get_status
