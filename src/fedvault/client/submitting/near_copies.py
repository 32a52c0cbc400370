"""Refuses an update that nearly equals one which this home has submitted.

Two sums with some inputs in common reveal the others by their difference. The ledger refuses only an equal
fingerprint, and repeated training can differ in its last bits or its step size. Two rounds share a parent
after a rollback, after a round without a model, and in two tasks. An old adapter can also name a new parent.

No adapter is uploaded both masked and in plaintext, from any parent, and no near copy of it either.

A recovery can lose the blocks of a released sum. So a masked adapter also counts as an input if the home may
have requested a certificate for it that the ledger lacks.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Sequence
from itertools import product
from typing import TYPE_CHECKING, TypeAlias

from fedvault.client.session import Session
from fedvault.client.submitting.adapter_tags import list_adapter_tags, list_ledger_keys
from fedvault.client.submitting.earlier_updates import iterate_earlier_updates
from fedvault.client.submitting.masked_updates import PinnedRound
from fedvault.client.submitting.parent_checks import recompute_parent
from fedvault.client.submitting.parents import list_16_bit_dtypes, read_parent_payload, view_compared_elements
from fedvault.client.submitting.updates import NewUpdate
from fedvault.errors import RefusedError
from fedvault.formats.plans import parse_plan
from fedvault.formats.requests import FingerprintQuery
from fedvault.formats.round_ids import RoundId, build_round_id, split_round_id
from fedvault.formats.state import FingerprintEntry
from fedvault.home.privacy_log import MaskedRequest, PrivacyLog
from fedvault.home.sketch_log import SketchEntry, SketchLog
from fedvault.ledger.access.authorization import RETRAINING_ADVICE
from fedvault.ledger.heads import Head
from fedvault.runtime.tasks import gather_all

if TYPE_CHECKING:
    from fedvault.masking.sender import ElementReader

# The radius of a near copy, as a fraction of an update's distance from its parent. The same training on other
# hardware stays far below it.
NEAR_COPY_FRACTION = 0.1
# A model's export in 16 bits is within this fraction of its norm.
EXPORT_FRACTION = 2.0**-8
# A lying committee can certify a parent on which a training repeats. So a parent within this fraction of the
# update's change from an earlier one is recomputed, which costs a download of its inputs.
REPEATED_PARENT_FRACTION = 0.01
LOCK_POLL_SECONDS = 0.005
_SGD_ADVICE = (
    "SGD with small steps keeps its direction with any seed, so use other data or AdamW for this round"
)


class NearCopyError(RefusedError):
    """The refusal of an update that nearly equals an earlier one."""


class ScaledCopyError(NearCopyError):
    """A near copy whose change has another size. Further steps in the same direction are refused too."""


_Comparison: TypeAlias = Callable[[SketchEntry, SketchEntry], Awaitable[type[NearCopyError] | None]]


async def _list_earlier_keys(session: Session, head: Head, fingerprint: bytes) -> list[bytes]:
    """Return the ledger's keys for a recorded adapter. No validator gets a masked one's fingerprint."""
    if PrivacyLog(session.home, "masked").has_other_privacy(fingerprint):
        return [fingerprint]
    if not PrivacyLog(session.home, "plaintext").has_other_privacy(fingerprint):
        # The adapter was refused before its upload, or an earlier release has recorded it.
        return await list_ledger_keys(session, head, [fingerprint])
    requests = PrivacyLog(session.home, "masked").list_requests(fingerprint)
    return [*list_adapter_tags(session.home, fingerprint), *{item.fingerprint for item in requests}]


async def _refuse_input(session: Session, entry: SketchEntry) -> None:
    """Raise RefusedError if the update of `entry` is an input of a decision, or can still become one."""
    ledger, member = session.ledger, session.home.name
    head = await ledger.read_barrier()
    keys = await _list_earlier_keys(session, head, entry.fingerprint)
    queries = (FingerprintQuery(member, key) for key in keys)
    uses = await gather_all(ledger.run_query(query, FingerprintEntry | None, head) for query in queries)
    use: FingerprintEntry | None = max(filter(None, uses), key=lambda item: item.is_disclosed, default=None)
    current, is_pending = head.state.current_rounds.get(split_round_id(entry.round_id)[0]), False
    if current and current.round_id == entry.round_id:
        if (certified := current.find_update(member)) is None:
            is_pending = current.phase == "open"
        elif use and use.round_id == entry.round_id:
            # A proposal can annul a revocation until the close, so a revoked update is still pending.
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
        self._privacy_log = PrivacyLog(session.home, "masked" if pinned.masked_round else "plaintext")
        self._pinned, self._context = pinned, pinned.context
        self._parent_sketch: bytes | None = None
        # A plaintext round does not read its parent for this record, which there only serves momentum.
        self._records_parent = bool(
            pinned.masked_round
            or (update.origin.parent_payload and parse_plan(pinned.config.task.plan).momentum)
        )
        # A recovery can reuse a round's id, so an id can have several parents. The newest is last.
        self._parents: dict[RoundId, list[SketchEntry]] = {}
        self._same_parent_updates: set[tuple[RoundId, bytes]] = set()
        self._radius_factor: float | None = None
        self._suspects_parent = False
        self._public_directions: list[bytes] | None = None
        self._pending_logs: set[SketchLog | PrivacyLog] = set()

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
        if self._suspects_parent and self._round_state.parent:
            await recompute_parent(self._session, self._round_state.parent)
        # Of two simultaneous calls, at least one finds the other's record.
        self._check_privacy(fingerprint, "equals")
        if self._privacy_log.privacy == "plaintext":
            await self.record_durably()

    async def _read_parent_elements(self) -> "ElementReader":
        parent = await read_parent_payload(self._session, self._round_state, self._update)
        return view_compared_elements(self._session.definition.spec, parent, "float32")

    async def _read_start_elements(self) -> "ElementReader | None":
        from fedvault.client.submitting.momentum import read_start_elements

        return await read_start_elements(self._session, self._pinned, await self._read_parent_elements())

    def _get_update_elements(self) -> "ElementReader":
        return view_compared_elements(self._session.definition.spec, self._update.payload)

    async def _identify_parent(self) -> bytes:
        """Return the fingerprint of the parent's values, whatever scales its task gives them."""
        from fedvault.adapters.payload_elements import compute_rescaling, rescale_payload
        from fedvault.adapters.payload_files import read_model_fingerprint

        assert self._round_state.parent is not None
        if not compute_rescaling(spec := self._session.definition.spec):
            return self._round_state.parent.fingerprint
        parent = await read_parent_payload(self._session, self._round_state, self._update)
        return await asyncio.to_thread(read_model_fingerprint, rescale_payload(spec, parent, "float32"), spec)

    def _compute_sketch(self, elements: "ElementReader") -> bytes:
        """A masked round needs BLAS anyway."""
        from fedvault.client.submitting.sketches import compute_sketch
        from fedvault.runtime.blas import limit_blas_threads

        if self._privacy_log.privacy == "plaintext":
            return compute_sketch(elements)
        with limit_blas_threads():
            return compute_sketch(elements, uses_blas=True)

    async def _get_parent_sketch(self) -> bytes:
        if self._parent_sketch is None:
            self._parent_sketch = await asyncio.to_thread(
                self._compute_sketch, await self._read_parent_elements()
            )
        return self._parent_sketch

    async def _is_within_radius(self, fraction: float) -> bool:
        """The factor is at most 1, and takes a pass over the update, so an ordinary update skips it."""
        from fedvault.client.submitting.sketches import compute_radius_factor

        if not fraction <= NEAR_COPY_FRACTION:
            return False
        if self._radius_factor is None:
            elements = self._get_update_elements(), await self._read_parent_elements()
            self._radius_factor = await asyncio.to_thread(compute_radius_factor, *elements)
        return fraction <= NEAR_COPY_FRACTION * self._radius_factor

    def _involves_masks(self, earlier: SketchEntry) -> bool:
        log = self._privacy_log
        return log.privacy == "masked" or log.has_other_privacy(earlier.fingerprint)

    def _list_momentum_directions(self, *round_ids: RoundId) -> list[bytes]:
        """Return the public changes of these rounds' parents, which momentum adds to the training."""
        from fedvault.client.submitting.sketches import subtract_sketches

        directions, parents = {}, {round_id: entries[-1] for round_id, entries in self._parents.items()}
        for round_id in round_ids:
            (task, number), parent = split_round_id(round_id), parents.get(round_id)
            numbers = (
                split_round_id(item.round_id)[1]
                for item in parents.values()
                if parent
                and (split_round_id(item.round_id)[0], item.fingerprint) == (task, parent.fingerprint)
            )
            if parent and (previous := parents.get(build_round_id(task, min(number, *numbers) - 1))):
                directions[previous.fingerprint] = subtract_sketches(parent.sketch, previous.sketch)
        return list(directions.values())

    async def _compute_public_directions(self) -> list[bytes]:
        """Return the parent's rounding to 16 bits, and a masked round's momentum. Either can dominate."""
        from fedvault.client.submitting.sketches import RoundingErrors, subtract_sketches

        dtypes = await asyncio.to_thread(
            list_16_bit_dtypes, self._session.definition.spec, self._update.payload
        )
        parent = await self._read_parent_elements()
        directions = [
            await asyncio.to_thread(self._compute_sketch, RoundingErrors(parent, item)) for item in dtypes
        ]
        if self._pinned.masked_round and (start := await self._read_start_elements()) is not None:
            sketch = await asyncio.to_thread(self._compute_sketch, start)
            directions.append(subtract_sketches(sketch, await self._get_parent_sketch()))
        return directions

    async def _compare_changes(
        self,
        entry: SketchEntry,
        earlier: SketchEntry,
        earlier_parent: bytes | None = None,
        noises: Sequence[bytes] = (),
    ) -> type[NearCopyError] | None:
        """By default, both have one parent. A multiple of a change cancels in a multiple of its sum.

        `noises` are the sketches of further directions that do not count.
        """
        from fedvault.client.submitting.sketches import compare_changes, subtract_sketches

        parent = await self._get_parent_sketch()
        if self._public_directions is None:
            self._public_directions = await self._compute_public_directions()
        momenta = self._list_momentum_directions(entry.round_id, earlier.round_id)
        distance, sine = compare_changes(
            subtract_sketches(entry.sketch, parent),
            subtract_sketches(earlier.sketch, earlier_parent or parent),
            [*momenta, *self._public_directions, *noises],
        )
        if await self._is_within_radius(distance):
            return NearCopyError
        return (
            ScaledCopyError if self._involves_masks(earlier) and await self._is_within_radius(sine) else None
        )

    async def _list_stored_sketches(self, earlier: SketchEntry) -> tuple[list[bytes], list[bytes]]:
        """If `earlier` was unmasked from the store, return sketches of the update as it would be stored.

        They have that round's noise, from each of the home's secrets, and this round's rounding: only the
        errors of equal steps cancel in the difference of two sums. The second list has the sketches of each
        noise that `earlier` can have if the update is a near copy that is on no grid itself.
        """
        requests = self._privacy_log.list_requests(earlier.fingerprint)
        if not (contexts := {item.context for item in requests if item.fingerprint == earlier.fingerprint}):
            return [], []
        from fedvault.adapters.payload_elements import locate_statistics
        from fedvault.client.submitting.sketches import RoundedElements
        from fedvault.masking.dither import dither_update, list_possible_noises
        from fedvault.masking.seeds import derive_dither_key

        session, update = self._session, self._get_update_elements()
        parent, start, sketches = await self._read_parent_elements(), await self._read_start_elements(), []
        noises: list[bytes] = []
        for secret, context in product(session.home.load_secrets("decryption"), contexts):
            arguments = derive_dither_key(secret, context), locate_statistics(session.definition.spec), start
            elements = dithered = await asyncio.to_thread(dither_update, update, parent, *arguments)
            if self._pinned.masked_round:
                multiplier = self._pinned.get_mask_parameters(session).compute_multiplier(
                    session.home.name, 1
                )
                elements = RoundedElements(dithered, parent, multiplier)
            sketches.append(await asyncio.to_thread(self._compute_sketch, elements))
            for noise in await asyncio.to_thread(list_possible_noises, update, parent, *arguments):
                noises.append(await asyncio.to_thread(self._compute_sketch, noise))
        return sketches, noises

    async def _compare_on_parent(
        self, entry: SketchEntry, earlier: SketchEntry
    ) -> type[NearCopyError] | None:
        sketches, noises = await self._list_stored_sketches(earlier)
        for sketch in [entry.sketch, *sketches]:
            if error_type := await self._compare_changes(entry._replace(sketch=sketch), earlier):
                return error_type
        return await self._compare_changes(entry, earlier, noises=noises) if noises else None

    async def _compare_values(self, entry: SketchEntry, earlier: SketchEntry) -> type[NearCopyError] | None:
        """For another parent. The aggregators of two plaintext rounds read both updates anyway."""
        from fedvault.client.submitting.sketches import estimate_distance

        if earlier[:2] in self._same_parent_updates or not self._involves_masks(earlier):
            return None
        parent, candidates = await self._get_parent_sketch(), self._parents.get(earlier.round_id, [])
        # The farthest candidate exempts the fewest updates as continued training.
        other = max(candidates, key=lambda item: estimate_distance(parent, item.sketch), default=None)
        is_same_task = split_round_id(earlier.round_id)[0] == self._session.ledger.task
        parent_distance = estimate_distance(parent, other.sketch) if other else 0.0
        if (
            other
            and not is_same_task
            and parent_distance <= EXPORT_FRACTION * estimate_distance(parent)
            and (error_type := await self._compare_changes(entry, earlier, other.sketch))
        ):
            return error_type
        distance, change_norm = (estimate_distance(entry.sketch, item) for item in (earlier.sketch, parent))
        is_continued = is_same_task and not self._privacy_log.has_other_privacy(earlier.fingerprint)
        # As a model converges, a site's adapters move as little as their parents (journal/2628).
        # Without the earlier parent, that cannot be told from an old adapter under a new parent's name.
        if other and is_continued and not distance <= NEAR_COPY_FRACTION * parent_distance:
            if distance <= NEAR_COPY_FRACTION * change_norm:
                self._suspects_parent |= parent_distance <= REPEATED_PARENT_FRACTION * change_norm
            return None
        fraction = distance / change_norm if change_norm else math.inf
        return NearCopyError if await self._is_within_radius(fraction) else None

    async def _refuse_near_copy(self, earlier: SketchEntry, error_type: type[NearCopyError]) -> None:
        """Return if `earlier` is in no sum, and can enter none."""
        try:
            self._check_privacy(earlier.fingerprint, "nearly equals")
            if earlier.round_id != self._round_state.round_id:
                await _refuse_input(self._session, earlier)
            await self._check_certificates(earlier.fingerprint, "nearly equals")
        except RefusedError as error:
            if error.code != "replay":
                raise
            raise error_type(str(error), error.code) from None

    async def _add_entry(self, log: SketchLog, entry: SketchEntry, compare: _Comparison | None) -> None:
        """Add `entry` to `log`, or raise RefusedError. Only a near copy needs the validators."""
        compared = set[SketchEntry]()
        while True:
            try:
                new = await asyncio.to_thread(log.add_entry, entry, compared if compare else None)
            except BlockingIOError:
                await asyncio.sleep(LOCK_POLL_SECONDS)
                continue
            if not (new and compare):
                self._pending_logs.add(log)
                return
            for earlier in filter(self._needs_comparison, new):
                if error_type := await compare(entry, earlier):
                    await self._refuse_near_copy(earlier, error_type)
            compared.update(new)

    async def _add_earlier_updates(self, parent_log: SketchLog) -> None:
        """Add the certified updates that `parent_log` lacks."""
        from fedvault.adapters.payload import PayloadLayout

        known_ids = {item.round_id for item in await asyncio.to_thread(parent_log.list_entries)}
        async for earlier in iterate_earlier_updates(self._session, self._round_state, known_ids):
            if PayloadLayout(earlier.spec, earlier.dtype).matches(earlier.payload):
                elements = view_compared_elements(earlier.spec, earlier.payload, earlier.dtype)
                sketch = await asyncio.to_thread(self._compute_sketch, elements)
                # The adapter's own fingerprint is unknown if it was masked.
                round_id, fingerprint = earlier.statement.round_id, earlier.statement.fingerprint
                masking = earlier.statement.masking
                (log := PrivacyLog(self._session.home, "masked" if masking else "plaintext")).add_upload(
                    fingerprint
                )
                if masking:
                    log.add_request(fingerprint, MaskedRequest(round_id, masking.context, fingerprint))
                await self._add_entry(parent_log, SketchEntry(round_id, fingerprint, sketch), None)

    async def _record_update(self, *, skips_checks: bool) -> None:
        from fedvault.adapters.payload import PayloadLayout

        home, round_id = self._session.home, self._round_state.round_id
        if PayloadLayout(self._session.definition.spec).matches(self._update.payload):
            sketch = await asyncio.to_thread(self._compute_sketch, self._get_update_elements())
            entry = SketchEntry(round_id, self._update.fingerprint, sketch)
            parent_log, parents_log = (
                SketchLog(home, parent := await self._identify_parent()),
                SketchLog(home, "parents"),
            )
            if self._records_parent:
                await self._add_entry(
                    parents_log, SketchEntry(round_id, parent, await self._get_parent_sketch()), None
                )
            if not skips_checks:
                await self._add_earlier_updates(parent_log)
                self._parents = {}
                for item in await asyncio.to_thread(parents_log.list_entries):
                    self._parents.setdefault(item.round_id, []).append(item)
            await self._add_entry(parent_log, entry, None if skips_checks else self._compare_on_parent)
            self._same_parent_updates = {item[:2] for item in parent_log.list_entries()}
            await self._add_entry(
                SketchLog(home, "recent"), entry, None if skips_checks else self._compare_values
            )
        await asyncio.to_thread(self._privacy_log.add_upload, self._update.fingerprint)
        self._pending_logs.add(self._privacy_log)

    async def record_durably(self, *, skips_checks: bool = False) -> None:
        """Without `skips_checks`, `check_before_upload` has preceded the call."""
        if skips_checks:
            await self._record_update(skips_checks=True)
        await gather_all(asyncio.to_thread(log.sync) for log in self._pending_logs)
        self._pending_logs.clear()
