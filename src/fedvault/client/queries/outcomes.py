"""What became of a member's own updates."""

from collections import deque
from itertools import islice

from fedvault.client.queries.ledger_reads import get_round_state
from fedvault.client.results import UpdateOutcome
from fedvault.client.stage_log import result_logger
from fedvault.errors import RefusedError
from fedvault.formats.round_records import ModelRecord
from fedvault.formats.state import RoundState
from fedvault.formats.statements import Manifest
from fedvault.home.directory import Home
from fedvault.home.signing_log import read_reserved_fingerprint
from fedvault.home.training_log import TrainingLog
from fedvault.ledger.heads import Head
from fedvault.ledger.training.retractions import find_rollback_index
from fedvault.remote.ledger_client import LedgerClient
from fedvault.runtime.tasks import gather_all

# One rollback can abandon thousands of a member's updates, and each outcome costs a query.
MAX_ROLLED_BACK_OUTCOMES = 16
MAX_LOGGED_OUTCOMES = 64


def _find_manifest_outcome(head: Head, manifest: Manifest, member: str) -> UpdateOutcome | None:
    task, number = manifest.task, manifest.round_number
    if exclusion := next((item for item in manifest.excluded if item.member == member), None):
        return UpdateOutcome(task, number, "excluded", reason=exclusion.reason)
    if (
        factor := next((item.clip_factor for item in manifest.inputs if item.member == member), None)
    ) is None:
        return None
    if manifest.model is None:
        return UpdateOutcome(task, number, "unused")
    if (index := find_rollback_index(head.state.rollbacks, number)) is not None:
        return UpdateOutcome(task, number, "rolled_back", factor, ledger_index=index)
    return UpdateOutcome(task, number, "included" if factor == 1 else "clipped", factor)


class OutcomeReader:
    """The outcomes of the updates of a home's member, in the task of `ledger`."""

    def __init__(self, ledger: LedgerClient, home: Home) -> None:
        self._ledger, self._home = ledger, home
        # The key is the home's last round and the number of rollbacks, which determine the outcomes.
        self._recent: dict[tuple[int, int], list[UpdateOutcome | None]] = {}
        self._logged = deque[UpdateOutcome](maxlen=MAX_LOGGED_OUTCOMES)
        self._missed_round: RoundState | None = None

    def record_closed_round(self, state: RoundState) -> None:
        """The close fixes the input set. So a member outside it needs no query after the certification."""
        if state.close_index is not None and all(
            item.member != self._home.name for item in state.get_input_set()
        ):
            self._missed_round = state

    async def _fetch_outcome(self, head: Head, round_number: int) -> UpdateOutcome | None:
        """Return None if the member has no update in that round."""
        if (state := self._missed_round) is None or state.number != round_number:
            state = await get_round_state(self._ledger, head, round_number)
        if (entry := state.find_update(self._home.name)) is None:
            return None
        if entry not in state.get_input_set():
            return UpdateOutcome(state.task, round_number, "revoked", ledger_index=entry.revoked_index)
        if state.end_index is None:
            return UpdateOutcome(state.task, round_number, "pending")
        if any(item.ledger_index == state.end_index for item in head.state.rollbacks):
            return UpdateOutcome(state.task, round_number, "rolled_back", ledger_index=state.end_index)
        if isinstance(record := (await self._ledger.get_record(state.end_index)).record, ModelRecord):
            return _find_manifest_outcome(head, record.attested.manifest, entry.member)
        if entry.member in state.unreadable_members:
            return UpdateOutcome(state.task, round_number, "excluded", reason="unreadable")
        return UpdateOutcome(state.task, round_number, "unused")

    async def get_outcome(self, round_number: int) -> UpdateOutcome:
        if outcome := await self._fetch_outcome(await self._ledger.read_barrier(), round_number):
            return outcome
        round_id = self._ledger.get_round_id(round_number)
        raise RefusedError(f"round {round_id} has no certified update of {self._home.name!r}", "not_found")

    async def _find_last_round(self, head: Head) -> int | None:
        """Return the last round in which the ledger has certified an update of the home."""
        log, current = TrainingLog(self._home, head.state.task), head.state.round
        saved_round = log.read_saved_round()
        # The call that began a later upload may have timed out, or have been killed, after the commit.
        for number in range(min(log.read_upload_round() or 0, current.number), saved_round or 0, -1):
            if self._is_reserved(number):
                state = await get_round_state(self._ledger, head, number)
                if state.find_update(self._home.name):
                    log.record_saved_round(number)
                    return number
        return saved_round

    def _is_reserved(self, round_number: int) -> bool:
        return read_reserved_fingerprint(self._home, self._ledger.get_round_id(round_number)) is not None

    async def fetch_recent(self, head: Head, model_round: int) -> list[UpdateOutcome | None]:
        """Return the outcome of the home's last update, and of each one that a rollback has abandoned since.

        The list is empty if the manifest of `model_round` says it all, as it does in an ordinary round.
        """
        rollbacks, last_round = head.state.rollbacks, await self._find_last_round(head)
        if last_round is None or last_round > head.state.round.number:
            return []
        if last_round == head.state.round.number:
            outcome = await self._fetch_outcome(head, last_round)
            return [outcome] if outcome and outcome.state != "pending" else []
        recent = {
            item.ledger_index: item.restored_round for item in rollbacks if item.ended_round >= last_round
        }
        if last_round == model_round and not recent:
            return []
        if (key := (last_round, len(rollbacks))) not in self._recent:
            abandoned = (
                number
                for number in range(last_round, min(recent.values(), default=last_round), -1)
                if find_rollback_index(rollbacks, number) in recent and self._is_reserved(number)
            )
            numbers = {last_round, *islice(abandoned, MAX_ROLLED_BACK_OUTCOMES)}
            self._recent = {key: await gather_all(self._fetch_outcome(head, number) for number in numbers)}
        return self._recent[key]

    async def _fetch_unlisted_outcome(self, head: Head, round_number: int) -> UpdateOutcome | None:
        """A manifest omits an update that was revoked before the close, also by a proposal."""
        if round_number == 0 or self._home.name not in head.config.all_trainers:
            return None
        if head.state.round.number <= round_number:
            head = await self._ledger.wait_for_head(min_round=round_number + 1)
        return await self._fetch_outcome(head, round_number) if head.state.last_revocation else None

    async def report_outcomes(
        self, head: Head, manifest: Manifest, *, is_latest: bool, has_quorum: bool
    ) -> list[UpdateOutcome]:
        """Return the outcome of that round and, for the latest model, the recent ones. Log new warnings."""
        number = manifest.round_number
        recent = await self.fetch_recent(head, number) if is_latest and has_quorum else []
        own = _find_manifest_outcome(head, manifest, self._home.name)
        if own is None and has_quorum:
            own = await self._fetch_unlisted_outcome(head, number)
        found = {*recent, own}
        outcomes = sorted(filter(None, found), key=lambda outcome: outcome.round_number)
        for outcome in outcomes:
            if outcome.state != "included" and outcome not in self._logged:
                self._logged.append(outcome)
                result_logger.warning("%s", outcome)
        return outcomes
