"""Refuses an update that nearly equals one which this home has submitted from the same parent.

Two models with some inputs in common reveal the others by their difference. The ledger refuses only an equal
fingerprint, and repeated training can differ in its last bits. Two rounds share a parent after a rollback,
after a round without a model, and in two tasks.

No adapter is uploaded both masked and in plaintext, from any parent, and no near copy of it either.
"""

import asyncio
import math
from contextlib import suppress

from fedvault.client.masked_updates import PinnedRound
from fedvault.client.parents import read_parent_payload
from fedvault.client.session import Session
from fedvault.client.updates import NewUpdate
from fedvault.errors import RefusedError
from fedvault.formats.requests import FingerprintQuery
from fedvault.formats.round_ids import split_round_id
from fedvault.formats.state import FingerprintEntry
from fedvault.home.privacy_log import PrivacyLog
from fedvault.home.sketch_log import SketchEntry, SketchLog
from fedvault.ledger.authorization import RETRAINING_ADVICE
from fedvault.runtime.tasks import gather_all

# The radius of a near copy, as a fraction of an earlier update's distance from its parent. The same training
# on other hardware stays far below it.
NEAR_COPY_FRACTION = 0.1
LOCK_POLL_SECONDS = 0.005


async def _refuse_input(session: Session, entry: SketchEntry) -> None:
    """Raise RefusedError if the update of `entry` is an input of a decision, or can still become one."""
    ledger, member = session.ledger, session.home.name
    head = await ledger.read_barrier()
    query = FingerprintQuery(member, entry.fingerprint)
    use: FingerprintEntry | None = await ledger.run_query(query, FingerprintEntry | None, head)
    current, is_pending = head.state.current_rounds.get(split_round_id(entry.round_id)[0]), False
    if current and current.round_id == entry.round_id:
        if (certified := current.find_update(member)) is None:
            is_pending = current.phase == "open"
        elif use and use.round_id == entry.round_id:
            # A proposal can annul a revocation until the round closes.
            is_pending = current.phase == "open" or certified in current.get_input_set()
    if is_pending or (use and use.is_disclosed):
        round_id, verb = (
            (use.round_id, "became") if use and use.is_disclosed else (entry.round_id, "can become")
        )
        raise RefusedError(
            f"the update nearly equals that of round {round_id}, which {verb} an input of a model; "
            f"{RETRAINING_ADVICE}",
            "replay",
        )


class NearCopyCheck:
    """The comparison of `update`, for the open round `pinned`, with the home's sketches."""

    def __init__(self, session: Session, pinned: PinnedRound, update: NewUpdate) -> None:
        round_state = pinned.state
        assert round_state.parent is not None
        self._session, self._round_state, self._update = session, round_state, update
        self._log = SketchLog(session.home, round_state.parent.fingerprint)
        self._privacy_log = PrivacyLog(session.home, "masked" if pinned.masked_round else "plaintext")
        self._parent_sketch: bytes | None = None
        self._is_recorded = self._is_durable = False

    def _check_privacy(self, fingerprint: bytes, relation: str) -> None:
        if (log := self._privacy_log).has_other_privacy(fingerprint):
            raise RefusedError(
                f"the update {relation} one that this home has uploaded for a {log.other_privacy} round, and "
                f"round {self._round_state.round_id} is {log.privacy}; {RETRAINING_ADVICE}",
                "replay",
            )

    async def check_before_upload(self) -> None:
        """Raise RefusedError, or record what must precede the update's upload."""
        fingerprint, is_plaintext = self._update.fingerprint, self._privacy_log.privacy == "plaintext"
        self._check_privacy(fingerprint, "equals")
        # A refusal after a masked upload discloses nothing, but uses up a part of the quota on the nodes.
        if is_plaintext or self.has_candidates():
            await self.record_update()
        await asyncio.to_thread(self._privacy_log.add_upload, fingerprint)
        # Of two simultaneous calls, at least one finds the other's record.
        self._check_privacy(fingerprint, "equals")
        if is_plaintext:
            await self.record_durably()

    def has_candidates(self) -> bool:
        return self._log.has_other_rounds(self._round_state.round_id)

    async def _is_near_copy(self, sketch: bytes, earlier: bytes) -> bool:
        from fedvault.client.sketches import compute_sketch, estimate_distance

        if self._parent_sketch is None:
            parent = await read_parent_payload(self._session, self._round_state, self._update)
            elements = self._session.model_layout.get_elements(parent)
            self._parent_sketch = await asyncio.to_thread(compute_sketch, elements)
        radius = NEAR_COPY_FRACTION * estimate_distance(earlier, self._parent_sketch)
        return estimate_distance(earlier, sketch) <= radius < math.inf

    async def record_update(self, *, skips_checks: bool = False) -> None:
        """Add the update's sketch, or raise RefusedError. Only a near copy needs the validators."""
        from fedvault.adapters.payload import PayloadLayout
        from fedvault.client.sketches import compute_sketch

        layout, update = PayloadLayout(self._session.definition.spec), self._update
        if self._is_recorded or not layout.matches(update.payload):
            return
        sketch = await asyncio.to_thread(compute_sketch, layout.get_elements(update.payload))
        entry, compared = (
            SketchEntry(self._round_state.round_id, update.fingerprint, sketch),
            set[SketchEntry](),
        )
        while not self._is_recorded:
            with suppress(BlockingIOError):
                new = await asyncio.to_thread(self._log.add_entry, entry, None if skips_checks else compared)
                for earlier in new:
                    if await self._is_near_copy(sketch, earlier.sketch):
                        self._check_privacy(earlier.fingerprint, "nearly equals")
                        await _refuse_input(self._session, earlier)
                compared.update(new)
                self._is_recorded = not new
                continue
            await asyncio.sleep(LOCK_POLL_SECONDS)

    async def record_durably(self, *, skips_checks: bool = False) -> None:
        if not self._is_durable:
            await self.record_update(skips_checks=skips_checks)
            await asyncio.to_thread(self._privacy_log.add_upload, self._update.fingerprint)
            syncs = [self._privacy_log.sync, *([self._log.sync] if self._is_recorded else [])]
            await gather_all(map(asyncio.to_thread, syncs))
            self._is_durable = True
