"""An inspector's work on one masked round: its approvals, and the release of its seeds."""

import asyncio
import logging
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from typing import TypeVar

from fedvault.aggregation.outcome import is_model_due
from fedvault.errors import InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.encoding import Tag, compute_digest
from fedvault.formats.round_records import DecisionRecord, UpdateRecord
from fedvault.formats.statements import Statement
from fedvault.ledger.heads import Head
from fedvault.masking.rounds import MaskParameters
from fedvault.masking.seeds import check_seeds, list_released_seeds, select_seeds
from fedvault.remote.inspectors import list_standbys
from fedvault.runtime.tasks import (
    cancel_tasks,
    start_background_task,
    start_tasks,
    wait_for_first,
    wait_uninterrupted,
)
from fedvault.services.inspector.expansion import Expander, Inspection
from fedvault.services.inspector.ledger_view import RETRY_SECONDS, LedgerView
from fedvault.services.inspector.seed_log import Entry, ReleaseEntry, SeedsEntry, SeedStore, VerdictEntry

T = TypeVar("T")

MAX_CHALLENGE_COUNT = 3

logger = logging.getLogger(__name__)


def compute_claim_digest(statement: Statement) -> bytes:
    return compute_digest(Tag.INSPECTION, statement.inspection_claim)


async def _run_file_operation(function: Callable[..., T], *arguments: object, **options: object) -> T:
    """A cancellation waits for the thread, because the server's next run opens the same file."""
    future = asyncio.ensure_future(asyncio.to_thread(function, *arguments, **options))
    await wait_uninterrupted(future)
    return future.result()


class InspectedRound:
    """The current masked round of the task that `head` selects. The caller keeps `head` current."""

    def __init__(self, name: str, head: Head, view: LedgerView, store: SeedStore, expander: Expander) -> None:
        masked_round = head.state.masked_round
        assert masked_round is not None
        self.head, self.round_id = head, masked_round.round_id
        self.parameters = MaskParameters.from_round(view.ledger.genesis, head.round_config, masked_round)
        self.log = store.get_log(self.round_id, masked_round.context)
        self._name, self._view, self._store, self._expander = name, view, store, expander
        self._is_loaded = self._has_ended = False
        # The next four are by claim digest. A claim has durable seeds once it is in `_seeds`.
        self._seeds: dict[bytes, bytes] = {}
        self._writes: dict[bytes, asyncio.Task[None]] = {}
        self._verdicts: dict[bytes, VerdictEntry] = {}
        self._inspections: dict[bytes, Inspection] = {}
        self._verdict_writes: list[asyncio.Task[None]] = []
        self._challenges: defaultdict[str, set[bytes]] = defaultdict(set)
        self._sender_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._logged_decision: bytes | None = None
        # For each input: its claim digest, and the indexes of its released seeds. Or why nothing is released.
        self._release: dict[str, tuple[bytes, list[int]]] | RefusedError | None = None

    @property
    def stored_count(self) -> int:
        return len(self._seeds)

    def count_verdicts(self) -> Counter[bool]:
        """Return the numbers of approved and refused claims, under True and False."""
        return Counter(verdict.refusal is None for verdict in self._verdicts.values())

    def _check_current(self) -> None:
        if self._has_ended:
            raise RefusedError(f"round {self.round_id} has ended", "round_closed")

    async def _write_seeds(self, claim: bytes, member: str, seeds: bytes) -> None:
        try:
            await _run_file_operation(self.log.append_entry, self._store.encrypt_seeds(claim, member, seeds))
            self._seeds[claim] = seeds
        except UnavailableError as error:
            logger.error("%s", error)
        finally:
            del self._writes[claim]
            self._view.changes.notify()

    async def _store_seeds(self, claim: bytes, member: str, seeds: bytes) -> bool:
        """Return whether the seeds are durable. All requests for `claim` share a write, and cancel none."""
        if claim not in self._seeds and claim not in self._writes:
            self._writes[claim] = start_background_task(self._write_seeds(claim, member, seeds))
        await self._view.changes.wait_until(lambda: claim not in self._writes or self._has_ended, None)
        return claim in self._seeds

    async def _write_verdict(self, verdict: VerdictEntry) -> None:
        try:
            await _run_file_operation(self.log.append_entry, verdict, is_synced=False)
        except UnavailableError as error:
            logger.error("%s", error)

    async def _expand_claim(self, claim: bytes, statement: Statement, seeds: bytes) -> None:
        # Each sender has one position in the queue, so its further challenges delay only itself.
        async with self._sender_locks[statement.member]:
            if claim not in self._inspections:
                self._inspections[claim] = Inspection(
                    self.parameters,
                    statement,
                    seeds,
                    is_standby=self._name in list_standbys(self.head.round_config, statement),
                    earlier_count=len(self._challenges[statement.member] & self._inspections.keys()),
                )
            await self._expander.complete_inspection(self._inspections[claim])

    async def _inspect_claim(self, claim: bytes, statement: Statement, seeds: bytes) -> None:
        """Store the seeds while their masks are expanded. Without a verdict afterwards, the disk refused."""
        member, start_time = statement.member, time.monotonic()
        async with start_tasks(self._expand_claim(claim, statement, seeds)) as (expansion,):
            if not await self._store_seeds(claim, member, seeds):
                return
            await expansion
        if claim not in self._verdicts and not self._has_ended:
            self._verdicts[claim] = verdict = VerdictEntry(claim, self._inspections[claim].find_refusal())
            self._verdict_writes.append(start_background_task(self._write_verdict(verdict)))
            self._view.changes.notify()
            fields = {"round": str(self.round_id), "member": member, "refusal": verdict.refusal}
            logger.info("inspected an update", extra=fields | {"seconds": time.monotonic() - start_time})

    async def _admit_claim(self, statement: Statement, seeds: bytes) -> bytes:
        """Return the claim's digest, which counts as one of its sender's challenges from now on."""
        member, masking, claim = statement.member, statement.masking, compute_claim_digest(statement)
        if masking is None:
            raise InvalidInputError(f"round {self.round_id} is masked, and the statement is not")
        self.parameters.check_masking(member, masking)
        check_seeds(member, masking, seeds)
        await self._view.changes.wait_until(lambda: self._is_loaded or self._has_ended, None)
        self._check_current()
        if self._logged_decision and not self.head.state.decision:
            # An inspector that has missed the lost decision would release seeds for a second one.
            raise RefusedError(
                f"it has released seeds for a decision of round {self.round_id} that the ledger has lost; "
                "end the round with `fedvault governance propose --rollback`",
                "round_closed",
            )
        if len(self._challenges[member] | {claim}) > MAX_CHALLENGE_COUNT:
            raise RefusedError(
                f"{member!r} has had {MAX_CHALLENGE_COUNT} other updates inspected in round {self.round_id}; "
                "submit one of those, or wait for the next round",
                "conflict",
            )
        self._challenges[member].add(claim)
        return claim

    async def keep_seeds(self, statement: Statement, seeds: bytes) -> None:
        """Return once the seeds are durable, without an inspection. The sender has been authenticated."""
        if not await self._store_seeds(await self._admit_claim(statement, seeds), statement.member, seeds):
            self._check_current()
            raise UnavailableError("it cannot store the seeds")

    async def approve_update(self, statement: Statement, seeds: bytes) -> None:
        """Return once the update has passed and its seeds are durable. The sender has been authenticated."""
        claim = await self._admit_claim(statement, seeds)
        if claim not in self._verdicts:
            await wait_for_first(
                self._inspect_claim(claim, statement, seeds),
                self._view.changes.wait_until(lambda: claim in self._verdicts or self._has_ended, None),
            )
        if (verdict := self._verdicts.get(claim)) is None:
            self._check_current()
            raise UnavailableError("it cannot store the seeds")
        if verdict.refusal is not None:
            raise InvalidInputError(verdict.refusal)

    async def release_seeds(self, decision: bytes | None) -> dict[str, bytes]:
        """Wait for the round's decision, and return the reply to GetReleasedSeeds."""
        await self._view.changes.wait_until(lambda: self._release is not None or self._has_ended, None)
        self._check_current()
        if isinstance(self._release, RefusedError):
            raise RefusedError(str(self._release), self._release.code)
        assert self._release is not None
        if decision not in (None, self._logged_decision):
            raise RefusedError(f"round {self.round_id} has another decision", "conflict")
        return {
            member: select_seeds(self._seeds[claim], indexes)
            for member, (claim, indexes) in self._release.items()
            if claim in self._seeds
        }

    def _apply_entry(self, entry: Entry) -> None:
        match entry:
            case SeedsEntry(claim, member):
                self._challenges[member].add(claim)
                if seeds := self._store.decrypt_seeds(entry):
                    self._seeds[claim] = seeds
            case VerdictEntry(claim) if claim in self._seeds:
                self._verdicts[claim] = entry
            case ReleaseEntry(decision):
                self._logged_decision = decision

    async def _prefetch_statements(self) -> dict[str, Statement]:
        """Return the certified statements once `head` has the decision, after which none is added."""
        statements: dict[str, Statement] = {}

        def has_work() -> bool:
            return bool(self.head.state.decision) or len(self.head.state.round.updates) > len(statements)

        while True:
            await self._view.changes.wait_until(has_work, None)
            state = self.head.state
            for entry in state.round.updates[len(statements) :]:
                record = await self._view.get_record(entry.ledger_index)
                assert isinstance(record, UpdateRecord)
                statements[entry.member] = record.signed.statement
            if state.decision:
                return statements

    async def _prepare_release(self, statements: dict[str, Statement]) -> None:
        """The head's commit proof covers the link to the decision, and that record has its own proof."""
        head, link = self.head, self.head.state.decision
        assert link is not None
        record = await self._view.get_record(link.ledger_index)
        if (
            not isinstance(record, DecisionRecord)
            or compute_digest(Tag.DECISION, record.decision) != link.digest
            or self._logged_decision not in (None, link.digest)
        ):
            logger.critical("the ledger has forked: round %s has two decisions", self.round_id)
            raise RefusedError(f"it has verified another decision of round {self.round_id}", "conflict")
        if not is_model_due(head.state.round, head.round_config, record.decision.inputs):
            raise RefusedError(f"the decision of round {self.round_id} makes no model", "not_found")
        inputs = {item.member: statements[item.member] for item in record.decision.inputs}
        maskings = {member: item.masking for member, item in inputs.items() if item.masking}
        if self._logged_decision is None:
            await _run_file_operation(self.log.append_entry, ReleaseEntry(link.digest))
            self._logged_decision = link.digest
        self._release = {
            member: (compute_claim_digest(inputs[member]), indexes)
            for member, indexes in list_released_seeds(self.parameters, maskings).items()
        }

    async def _run_until_release(self) -> None:
        if not self._is_loaded:
            for entry in await _run_file_operation(self.log.recover_entries):
                self._apply_entry(entry)
            self._is_loaded = True
            self._view.changes.notify()
        try:
            await self._prepare_release(await self._prefetch_statements())
        except RefusedError as error:
            self._release = error
        self._view.changes.notify()

    def mark_ended(self) -> None:
        """After a round without a model, a release could only disclose a sum that no model has."""
        self._has_ended = True

    async def run(self) -> None:
        """Run until cancelled."""
        try:
            while self._release is None:
                try:
                    await self._run_until_release()
                except UnavailableError as error:
                    logger.error("%s", error)
                    await asyncio.sleep(RETRY_SECONDS)
            await asyncio.Future()
        finally:
            await cancel_tasks([*self._verdict_writes, *self._writes.values()])
