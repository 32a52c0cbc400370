"""Refuses an update that nearly equals one which this home has submitted.

Two sums with some inputs in common reveal the others by their difference. The ledger refuses only an equal
fingerprint, and repeated training can differ in its last bits or its step size. Two rounds share a parent
after a rollback, after a round without a model, and in two tasks. A lying committee can also certify a model
that almost equals an earlier one.

No adapter is uploaded both masked and in plaintext, from any parent, and no near copy of it either.

A recovery can lose the blocks of a released sum. So a masked adapter also counts as an input if the home may
have requested a certificate for it that the ledger lacks.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable
from typing import TYPE_CHECKING

from fedvault.client.session import Session
from fedvault.client.submitting.masked_updates import PinnedRound
from fedvault.client.submitting.parents import read_parent_payload, view_elements
from fedvault.client.submitting.updates import NewUpdate
from fedvault.errors import RefusedError
from fedvault.formats.requests import FingerprintQuery
from fedvault.formats.round_ids import split_round_id
from fedvault.formats.state import FingerprintEntry
from fedvault.home.privacy_log import MaskedRequest, PrivacyLog
from fedvault.home.sketch_log import SketchEntry, SketchLog
from fedvault.ledger.access.authorization import RETRAINING_ADVICE
from fedvault.runtime.tasks import gather_all

if TYPE_CHECKING:
    from fedvault.adapters.payload import PayloadBytes
    from fedvault.masking.sender import ElementReader

# The radius of a near copy, as a fraction of an update's distance from its parent. The same training on other
# hardware stays far below it.
NEAR_COPY_FRACTION = 0.1
LOCK_POLL_SECONDS = 0.005
_SGD_ADVICE = (
    "SGD with small steps keeps its direction with any seed, so use other data or AdamW for this round"
)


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
            f"{RETRAINING_ADVICE}. {_SGD_ADVICE}",
            "replay",
        )


class NearCopyCheck:
    """The comparison of `update`, for the open round `pinned`, with the home's sketches."""

    def __init__(self, session: Session, pinned: PinnedRound, update: NewUpdate) -> None:
        round_state = pinned.state
        assert round_state.parent is not None
        self._session, self._round_state, self._update = session, round_state, update
        self._recent_log = SketchLog(session.home, None)
        self._privacy_log = PrivacyLog(session.home, "masked" if pinned.masked_round else "plaintext")
        self._context = pinned.context
        self._parent_sketch: bytes | None = None
        self._change_norm: float | None = None
        self._radius_factor: float | None = None
        self._pending_syncs: list[Callable[[], None]] = []

    def _check_privacy(self, fingerprint: bytes, relation: str) -> None:
        if (log := self._privacy_log).has_other_privacy(fingerprint):
            raise RefusedError(
                f"the update {relation} one that this home has uploaded for a {log.other_privacy} round, and "
                f"round {self._round_state.round_id} is {log.privacy}; {RETRAINING_ADVICE}",
                "replay",
            )

    def _list_other_requests(self, fingerprint: bytes) -> list[MaskedRequest]:
        requests = dict.fromkeys(self._privacy_log.list_requests(fingerprint))
        return [item for item in requests if item.context != self._context]

    def _needs_comparison(self, earlier: SketchEntry) -> bool:
        """A round takes one update of the member, so its own sketches matter only if a lost round had its id.

        A comparison reads the parent, which may be unavailable.
        """
        return (
            earlier.round_id != self._round_state.round_id
            or self._privacy_log.has_other_privacy(earlier.fingerprint)
            or bool(self._list_other_requests(earlier.fingerprint))
        )

    async def _check_certificates(self, fingerprint: bytes, relation: str) -> None:
        """Raise RefusedError if the ledger lacks another round's certificate of the adapter `fingerprint`."""
        ledger, member = self._session.ledger, self._session.home.name
        for request in self._list_other_requests(fingerprint):
            head = await ledger.read_barrier()
            if request.context == PinnedRound.from_head(head).context:
                # This check's round has ended, so it takes no update.
                continue
            query = FingerprintQuery(member, request.fingerprint)
            if await ledger.run_query(query, FingerprintEntry | None, head) is None:
                raise RefusedError(
                    f"the update {relation} one that this home has signed for round {request.round_id}. The "
                    "ledger lacks that certificate, so a recovery may have lost a sum that contains it; "
                    f"{RETRAINING_ADVICE}",
                    "replay",
                )

    async def check_before_upload(self) -> None:
        """Raise RefusedError, or record what must precede the update's upload."""
        self._check_privacy(fingerprint := self._update.fingerprint, "equals")
        await self._check_certificates(fingerprint, "equals")
        await self._record_update(skips_checks=False)
        # Of two simultaneous calls, at least one finds the other's record.
        self._check_privacy(fingerprint, "equals")
        if self._privacy_log.privacy == "plaintext":
            await self.record_durably()

    async def _read_parent_elements(self) -> "ElementReader":
        parent = await read_parent_payload(self._session, self._round_state, self._update)
        return self._view_values(parent, "float32")

    def _get_update_elements(self) -> "ElementReader":
        return self._view_values(self._update.payload)

    def _view_values(self, payload: "PayloadBytes", dtype: str | None = None) -> "ElementReader":
        from fedvault.adapters.payload_elements import compute_rescaling, rescale_payload

        if compute_rescaling(spec := self._session.definition.spec):
            return rescale_payload(spec, payload, dtype).elements
        return view_elements(spec, payload, dtype)

    async def _open_parent_log(self) -> SketchLog:
        """Return the log of the parent's values, whatever scales its task gives them."""
        from fedvault.adapters.payload_elements import compute_rescaling, rescale_payload
        from fedvault.adapters.payload_files import read_model_fingerprint

        assert self._round_state.parent is not None
        fingerprint = self._round_state.parent.fingerprint
        if compute_rescaling(spec := self._session.definition.spec):
            parent = await read_parent_payload(self._session, self._round_state, self._update)
            fingerprint = await asyncio.to_thread(
                read_model_fingerprint, rescale_payload(spec, parent, "float32"), spec
            )
        return SketchLog(self._session.home, fingerprint)

    def _compute_sketch(self, elements: "ElementReader") -> bytes:
        """A masked round needs BLAS anyway."""
        from fedvault.client.submitting.sketches import compute_sketch
        from fedvault.runtime.blas import limit_blas_threads

        if self._privacy_log.privacy == "plaintext":
            return compute_sketch(elements)
        with limit_blas_threads():
            return compute_sketch(elements, uses_blas=True)

    async def _is_within_radius(self, distance: float, change_norm: float) -> bool:
        """The factor is at most 1, and takes a pass over the update, so an ordinary update skips it."""
        from fedvault.client.submitting.sketches import compute_radius_factor

        if not distance <= NEAR_COPY_FRACTION * change_norm < math.inf:
            return False
        if self._radius_factor is None:
            elements = self._get_update_elements(), await self._read_parent_elements()
            self._radius_factor = await asyncio.to_thread(compute_radius_factor, *elements)
        return distance <= NEAR_COPY_FRACTION * change_norm * self._radius_factor

    async def _has_same_direction(self, entry: SketchEntry, earlier: SketchEntry) -> bool:
        """For one parent. A multiple of an earlier change cancels in a multiple of the earlier sum."""
        from fedvault.client.submitting.sketches import estimate_sine

        if self._parent_sketch is None:
            self._parent_sketch = await asyncio.to_thread(
                self._compute_sketch, await self._read_parent_elements()
            )
        return await self._is_within_radius(
            estimate_sine(entry.sketch, earlier.sketch, self._parent_sketch), 1
        )

    async def _has_same_values(self, entry: SketchEntry, earlier: SketchEntry) -> bool:
        """For any parents. The aggregators of two plaintext rounds read both updates anyway."""
        from fedvault.client.submitting.sketches import compute_distance, estimate_distance

        if self._privacy_log.privacy == "plaintext" and not self._privacy_log.has_other_privacy(
            earlier.fingerprint
        ):
            return False
        if self._change_norm is None:
            elements = self._get_update_elements(), await self._read_parent_elements()
            self._change_norm = await asyncio.to_thread(compute_distance, *elements)
        return await self._is_within_radius(
            estimate_distance(entry.sketch, earlier.sketch), self._change_norm
        )

    async def _add_entry(
        self,
        log: SketchLog,
        entry: SketchEntry,
        is_near_copy: Callable[[SketchEntry, SketchEntry], Awaitable[bool]] | None,
    ) -> None:
        """Add `entry` to `log`, or raise RefusedError. Only a near copy needs the validators."""
        compared = set[SketchEntry]()
        while True:
            try:
                new = await asyncio.to_thread(log.add_entry, entry, compared if is_near_copy else None)
            except BlockingIOError:
                await asyncio.sleep(LOCK_POLL_SECONDS)
                continue
            if not (new and is_near_copy):
                return
            for earlier in filter(self._needs_comparison, new):
                if await is_near_copy(entry, earlier):
                    self._check_privacy(earlier.fingerprint, "nearly equals")
                    if earlier.round_id != entry.round_id:
                        await _refuse_input(self._session, earlier)
                    await self._check_certificates(earlier.fingerprint, "nearly equals")
            compared.update(new)

    async def _record_update(self, *, skips_checks: bool) -> None:
        from fedvault.adapters.payload import PayloadLayout

        if PayloadLayout(self._session.definition.spec).matches(self._update.payload):
            sketch = await asyncio.to_thread(self._compute_sketch, self._get_update_elements())
            entry = SketchEntry(self._round_state.round_id, self._update.fingerprint, sketch)
            for log, is_near_copy in (
                (await self._open_parent_log(), self._has_same_direction),
                (self._recent_log, self._has_same_values),
            ):
                await self._add_entry(log, entry, None if skips_checks else is_near_copy)
                self._pending_syncs.append(log.sync)
        await asyncio.to_thread(self._privacy_log.add_upload, self._update.fingerprint)
        self._pending_syncs.append(self._privacy_log.sync)

    async def record_durably(self, *, skips_checks: bool = False) -> None:
        """Without `skips_checks`, `check_before_upload` has preceded the call."""
        if skips_checks:
            await self._record_update(skips_checks=True)
        await gather_all(map(asyncio.to_thread, self._pending_syncs))
        self._pending_syncs.clear()
