"""Refuses a repeated update before it is signed, so that the member can still submit another.

Two models with some inputs in common reveal the others by their difference.
"""

import asyncio
import math
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import nullcontext
from functools import partial
from typing import TYPE_CHECKING, Any, NamedTuple, TypeVar, get_args

from blake3 import blake3
from msgspec.structs import replace

from fedvault.client.blob_reads import READ_RETRY_SECONDS, CertifiedModel, fetch_update, read_model
from fedvault.client.interrupted_updates import fetch_interrupted_update
from fedvault.client.ledger_reads import get_round_state, iterate_child_rounds
from fedvault.client.session import Session
from fedvault.client.task_selection import has_other_tasks
from fedvault.client.updates import NewUpdate, convert_fingerprints
from fedvault.errors import FedvaultError, IntegrityError, RefusedError, UnavailableError
from fedvault.formats.config import Endpoint
from fedvault.formats.plans import parse_plan
from fedvault.formats.requests import FingerprintQuery, ModelRoundsQuery, RunQuery
from fedvault.formats.round_ids import DEFAULT_TASK, RoundId, split_round_id
from fedvault.formats.spec import Dtype
from fedvault.formats.state import FingerprintEntry, ModelReference, RoundState
from fedvault.home.signing_log import StoredUpdate, lock_reservations, read_reservation
from fedvault.home.training_log import TrainingLog
from fedvault.ledger.authorization import RETRAINING_ADVICE, check_replay
from fedvault.remote.blob_lookup import locate_blob
from fedvault.remote.ledger_client import HEDGE_SECONDS, Head, LedgerClient
from fedvault.remote.stored_shards import is_blob_lost
from fedvault.runtime.tasks import gather_all, set_stage
from fedvault.shards.errors import InvalidBlobError

if TYPE_CHECKING:
    from fedvault.aggregation.kernels import Elements

# The radius of a near copy, as a fraction of an earlier update's distance from its parent. The same training
# on other hardware stays far below it.
NEAR_COPY_FRACTION = 0.1
MOMENTUM_READ_TIMEOUT_SECONDS = 60.0
MAX_CONCURRENT_TASK_QUERIES = 16

T = TypeVar("T")


class ComparisonError(RefusedError):
    """An update that cannot be compared with an earlier one. So is every update from the same parent."""


class Sketch(NamedTuple):
    """What the home has kept of an update or a model."""

    content: bytes


async def _has_certificate(ledger: LedgerClient, head: Head, query: FingerprintQuery) -> bool:
    """Return one validator's answer."""

    async def ask_validator(endpoint: Endpoint, _: int) -> list[Any]:
        request = RunQuery(query, head.state.record_count)
        return [await ledger.validators.call(endpoint, request, FingerprintEntry | None)]

    return await ledger.validators.ask_any(ask_validator, HEDGE_SECONDS) != [None]


async def _has_model(ledger: LedgerClient, head: Head, round_number: int) -> bool:
    """Version 1 has no decisions, and discloses its inputs only by a certified model."""
    successor = (await get_round_state(ledger, head, round_number + 1)).parent
    return successor is not None and successor.round_number == round_number


async def _has_several_tasks(session: Session, head: Head) -> bool:
    return session.ledger.task != DEFAULT_TASK or await has_other_tasks(session, head)


async def _check_other_dtypes(session: Session, head: Head, update: NewUpdate) -> None:
    """In another dtype, the same values have another fingerprint, which the ledger cannot connect."""
    spec, member = session.definition.spec, session.home.name
    for dtype in set(get_args(Dtype)) - {spec.dtype}:
        for fingerprint in convert_fingerprints(session.genesis, spec, update, dtype):
            query = FingerprintQuery(member, fingerprint)
            if earlier := await session.ledger.run_query(query, FingerprintEntry | None, head):
                check_replay(earlier, head.state, member, fingerprint)


async def check_earlier_use(session: Session, head: Head, update: NewUpdate) -> bool:
    """Return whether the member has submitted `update` before; raise RefusedError if it may not repeat it."""
    if await _has_several_tasks(session, head):
        await _check_other_dtypes(session, head, update)
    return await _check_fingerprints(session, head, update, update.fingerprints)


async def check_version_1_use(session: Session, head: Head, update: NewUpdate) -> None:
    """The part of `check_earlier_use` that the ledger cannot repeat."""
    await _check_fingerprints(session, head, update, update.fingerprints[1:])


async def _check_fingerprints(
    session: Session, head: Head, update: NewUpdate, fingerprints: tuple[bytes, ...]
) -> bool:
    ledger, round_id, is_repeated = session.ledger, head.state.round.round_id, False
    for fingerprint in fingerprints:
        query = FingerprintQuery(session.home.name, fingerprint)
        if fingerprint == update.fingerprint:
            # If one validator hides a replay, the ledger still refuses it.
            is_known = await _has_certificate(ledger, head, query)
        else:
            # The ledger cannot connect a version 1 fingerprint with the update (journal/412).
            is_known = await ledger.run_query(query, FingerprintEntry | None, head) is not None
        if is_known:
            is_repeated, latest = True, await ledger.read_barrier()
            earlier = await ledger.run_query(query, FingerprintEntry | None, latest)
            # If the round has ended meanwhile, the upload fails with the better reason.
            if earlier and earlier.round_id != round_id == latest.state.round.round_id:
                if fingerprint != update.fingerprint:
                    first_task = ledger.for_task(earlier.task)
                    is_disclosed = await _has_model(first_task, first_task.head, earlier.round_number)
                    earlier = replace(earlier, is_disclosed=is_disclosed)
                check_replay(earlier, latest.state, query.member, fingerprint)
    return is_repeated


def _compute_distance(first: "Elements", second: "Elements") -> float:
    from fedvault.aggregation.kernels import measure_update, merge_measurements

    norm, exclusion_reason = merge_measurements([measure_update(first, second)])
    return math.inf if exclusion_reason else norm


def _get_update_elements(session: Session, payload: memoryview) -> "Elements":
    from fedvault.adapters.payload import PayloadLayout

    return PayloadLayout(session.definition.spec).get_elements(payload)


def _matches_spec(session: Session, payload: memoryview) -> bool:
    from fedvault.adapters.payload import PayloadLayout

    return PayloadLayout(session.definition.spec).matches(payload)


async def _iterate_disclosed_rounds(
    session: Session, head: Head, parent_round: int
) -> AsyncIterator[tuple[RoundState, bytes]]:
    """Yield the round and the fingerprint of the member's updates from that parent that reach a model.

    An update of the current round counts, because that round can still get its model.
    """
    ledger = session.ledger
    async for state in iterate_child_rounds(ledger, head, parent_round):
        if (entry := state.find_update(session.home.name)) is None:
            continue
        if state.end_index is None:
            if entry in state.get_input_set():
                yield state, entry.fingerprint
        else:
            query = FingerprintQuery(entry.member, entry.fingerprint)
            use: FingerprintEntry = await ledger.run_query(query, FingerprintEntry, head)
            if use.is_disclosed or await _has_model(ledger, head, state.number):
                yield state, entry.fingerprint


def _read_sketch(session: Session, fingerprint: bytes) -> Sketch | None:
    from fedvault.client.sketches import SKETCH_BYTES

    content = TrainingLog(session.home).read_sketch(fingerprint)
    return Sketch(content) if content and len(content) == SKETCH_BYTES else None


async def _fetch_earlier_update(
    session: Session, round_number: int, fingerprint: bytes
) -> memoryview | Sketch | None:
    """Return the payload, or the home's sketch if the update is unreadable.

    Without a sketch, wait for holders that are down. Return None if the update is malformed or lost for good.
    """
    while True:
        try:
            update = await fetch_update(session, round_number, session.home.name, retries=False)
            return update.payload if _matches_spec(session, update.payload) else None
        except InvalidBlobError:
            return None
        except RefusedError as error:
            if error.code == "erased" and (sketch := _read_sketch(session, fingerprint)):
                return sketch
            round_id = session.ledger.get_round_id(round_number)
            message = f"cannot compare the update with that of round {round_id}, which had the same parent"
            raise ComparisonError(f"{message}: {error}", error.code) from error
        except (IntegrityError, UnavailableError) as error:
            if sketch := _read_sketch(session, fingerprint):
                return sketch
            head, entry = await locate_blob(session.ledger, round_number, session.home.name)
            if await is_blob_lost(session.pool, head.config, entry.blob, entry.holders):
                return None
            set_stage(f"waiting to compare the update with an earlier one: {error}", "unavailable")
            await asyncio.sleep(READ_RETRY_SECONDS)


def record_sketch(session: Session, update: NewUpdate) -> None:
    """Keep what `check_near_copies` needs of `update` while it is unreadable, or once it is erased."""
    if _matches_spec(session, update.payload):
        from fedvault.client.sketches import compute_sketch

        sketch = compute_sketch(_get_update_elements(session, update.payload))
        TrainingLog(session.home).record_sketch(update.fingerprint, sketch)


async def _measure_distances(
    session: Session,
    earlier: memoryview | Sketch | None,
    elements: "Elements",
    read_parent: Callable[[], Awaitable[CertifiedModel]],
) -> tuple[float, float] | None:
    """Return the distances of the member's `earlier` update from `elements` and from its parent."""
    from fedvault.client.sketches import compute_sketch, estimate_distance

    if earlier is None:
        return None
    parent = session.model_layout.get_elements((await read_parent()).payload)
    if isinstance(earlier, Sketch):
        first, second = (
            estimate_distance(earlier.content, compute_sketch(item)) for item in (elements, parent)
        )
        return first, second
    earlier_elements = _get_update_elements(session, earlier)
    return _compute_distance(earlier_elements, elements), _compute_distance(parent, earlier_elements)


async def _fetch_model_sketch(session: Session, reference: ModelReference) -> bytes | None:
    """If the model is unreadable, return the sketch that an integration has kept in the home, if any."""
    from fedvault.client.sketches import compute_sketch

    try:
        model = await asyncio.wait_for(
            read_model(session, reference.round_number), MOMENTUM_READ_TIMEOUT_SECONDS
        )
    except (FedvaultError, TimeoutError):
        sketch = _read_sketch(session, reference.fingerprint)
        return sketch.content if sketch else None
    return compute_sketch(session.model_layout.get_elements(model.payload))


async def _read_momentum(
    session: Session, head: Head, state: RoundState, model_sketches: dict[RoundId, bytes | None]
) -> tuple[float, bytes] | None:
    """Return the momentum of that round and the sketch of its parent's parent, if it has both.

    `model_sketches` has the results of earlier calls, so that an unreadable model costs one timeout.
    """
    ledger = session.ledger
    config = (await ledger.get_config(state.config_digest)).for_task(ledger.task)
    assert state.parent is not None
    if not (momentum := parse_plan(config.task.plan).momentum):
        return None
    if (previous := (await get_round_state(ledger, head, state.parent.round_number)).parent) is None:
        return None
    if (round_id := ledger.get_round_id(previous.round_number)) not in model_sketches:
        model_sketches[round_id] = await _fetch_model_sketch(session, previous)
    return (momentum, sketch) if (sketch := model_sketches[round_id]) else None


async def _refuse_near_copy(
    session: Session,
    head: Head,
    state: RoundState,
    earlier: memoryview | Sketch | None,
    elements: "Elements",
    read_parent: Callable[[], Awaitable[CertifiedModel]],
    read_current_momentum: Callable[[], Awaitable[tuple[float, bytes] | None]],
    model_sketches: dict[RoundId, bytes | None],
) -> None:
    """Raise RefusedError if `elements` nearly equal `earlier`, the member's update of the round `state`.

    The momentum term is public and can differ between the two rounds, so only the training beyond it counts.
    """
    from fedvault.client.momentum import estimate_relative_difference
    from fedvault.client.sketches import compute_sketch

    distances = await _measure_distances(session, earlier, elements, read_parent)
    if earlier is None or distances is None or not all(map(math.isfinite, distances)):
        return
    found = await _read_momentum(session, head, state, model_sketches)
    if found is None and (current := await read_current_momentum()):
        found = 0.0, current[1]
    if found:
        momentum, previous = found
        parent = compute_sketch(session.model_layout.get_elements((await read_parent()).payload))
        if not isinstance(earlier, Sketch):
            earlier = Sketch(compute_sketch(_get_update_elements(session, earlier)))
        difference = estimate_relative_difference(
            earlier.content, compute_sketch(elements), parent, previous, momentum
        )
        if difference > NEAR_COPY_FRACTION:
            return
    elif distances[0] > NEAR_COPY_FRACTION * distances[1]:
        return
    verb = "can become" if state.number == head.state.round.number else "became"
    raise RefusedError(
        f"the update nearly equals that of round {state.round_id}, which {verb} an input of a model; "
        f"{RETRAINING_ADVICE}",
        "replay",
    )


async def _fetch_reserved_update(session: Session, stored: StoredUpdate) -> memoryview | Sketch | None:
    """Like `_fetch_earlier_update`, for an update that the home is submitting."""
    while True:
        try:
            payload = (await fetch_interrupted_update(session, stored)).payload
            return payload if _matches_spec(session, payload) else None
        except InvalidBlobError:
            return None
        except (IntegrityError, UnavailableError) as error:
            head = await session.ledger.read_barrier()
            if await is_blob_lost(session.pool, head.config, stored.statement.blob, stored.holders):
                return None
            if sketch := _read_sketch(session, stored.statement.fingerprint):
                return sketch
            set_stage(f"waiting to compare the update with an earlier one: {error}", "unavailable")
            await asyncio.sleep(READ_RETRY_SECONDS)


async def _fetch_pending_update(session: Session, stored: StoredUpdate) -> memoryview | None:
    """Return None if `stored` is unreadable, because a validator may have named other holders."""
    try:
        payload = (await fetch_interrupted_update(session, stored)).payload
    except (InvalidBlobError, IntegrityError, UnavailableError, RefusedError):
        return None
    return payload if _matches_spec(session, payload) else None


class _Comparison:
    """Compares `payload` with the member's earlier updates from `parent`.

    Each certificate on `parent` makes the member's other submissions repeat their comparison. The session
    therefore keeps which updates differ from its latest payload, so that each of them is read once.
    """

    def __init__(self, session: Session, parent: ModelReference, payload: memoryview) -> None:
        self._elements = _get_update_elements(session, payload)
        # The member may no longer read the models of another task.
        self._read_parent = partial(read_model, session, parent.round_number)
        head = session.ledger.head
        self._model_sketches: dict[RoundId, bytes | None] = {}
        self._read_momentum = partial(_read_momentum, session, head, head.state.round, self._model_sketches)
        key = parent.fingerprint, blake3(payload).digest()
        self._distinct_updates = session.distinct_updates.get(key, set())
        session.distinct_updates = {key: self._distinct_updates}

    async def _compare_update(
        self,
        session: Session,
        head: Head,
        state: RoundState,
        fingerprint: bytes,
        fetch_earlier: Callable[[], Awaitable[memoryview | Sketch | None]],
    ) -> None:
        if (state.round_id, fingerprint) not in self._distinct_updates:
            earlier = await fetch_earlier()
            await _refuse_near_copy(
                session,
                head,
                state,
                earlier,
                self._elements,
                self._read_parent,
                self._read_momentum,
                self._model_sketches,
            )
            if isinstance(earlier, memoryview):
                self._distinct_updates.add((state.round_id, fingerprint))

    async def check_reserved_update(self, session: Session, head: Head) -> None:
        """Compare with the home's update for the session's task that has no certificate yet."""
        current = head.state.round
        if current.phase != "open" or current.find_update(session.home.name):
            return
        reservation = read_reservation(session.home, current.round_id)
        if reservation and (stored := reservation.stored):
            fetch_earlier = partial(_fetch_reserved_update, session, stored)
            await self._compare_update(session, head, current, stored.statement.fingerprint, fetch_earlier)

    async def check_pending_update(self, session: Session, head: Head, stored: StoredUpdate) -> None:
        """Compare with another home's upload for the open round of the session's task."""
        fetch_earlier = partial(_fetch_pending_update, session, stored)
        await self._compare_update(
            session, head, head.state.round, stored.statement.fingerprint, fetch_earlier
        )

    async def check_disclosed_updates(
        self, session: Session, head: Head, updates: list[tuple[RoundState, bytes]]
    ) -> None:
        """`updates` are from `_iterate_disclosed_rounds`, for the session's task."""
        for state, fingerprint in updates:
            fetch_earlier = partial(_fetch_earlier_update, session, state.number, fingerprint)
            await self._compare_update(session, head, state, fingerprint, fetch_earlier)


async def _list_other_task_rounds(session: Session, head: Head, parent: ModelReference) -> list[RoundId]:
    """Return the rounds of other tasks whose model equals `parent`."""
    if not await _has_several_tasks(session, head):
        return []
    round_ids = await session.ledger.run_query(ModelRoundsQuery(parent.fingerprint), list[RoundId], head)
    return [item for item in round_ids if split_round_id(item)[0] != session.ledger.task]


async def _query_tasks(
    session: Session, round_ids: list[RoundId], query: Callable[[Session, Head, int], Awaitable[T]]
) -> list[T]:
    """Call `query` concurrently with the session, the newest head and the round number of each round."""
    semaphore = asyncio.Semaphore(MAX_CONCURRENT_TASK_QUERIES)

    async def query_task(task: str, number: int) -> T:
        async with semaphore:
            other = session.select_task(task)
            return await query(other, await other.ledger.resolve_task(), number)

    return await gather_all(query_task(*split_round_id(item)) for item in round_ids)


async def reserve_without_near_copy(
    session: Session, head: Head, payload: memoryview, reserve: Callable[[], None]
) -> Head:
    """Call `reserve` for the home's reservation, so that of two near copies in two tasks one is refused.

    Return the head of a later read barrier. RefusedError can also follow the call.
    """
    parent = head.state.round.parent
    assert parent is not None
    checked = await _list_other_task_rounds(session, session.ledger.head, parent)
    async with lock_reservations(session.home) if checked else nullcontext():
        await check_other_tasks(session, parent, checked, payload)
        await asyncio.to_thread(reserve)
    # A submission to a task that this barrier lacks starts later, and finds the reservation.
    latest = await session.ledger.read_barrier()
    round_ids = await _list_other_task_rounds(session, latest, parent)
    if unchecked := [item for item in round_ids if item not in checked]:
        async with lock_reservations(session.home):
            await check_other_tasks(session, parent, unchecked, payload)
    return latest


async def find_latest_parent_use(session: Session, parent: ModelReference) -> tuple[int, list[RoundId]]:
    """Return the ledger index of the member's latest update on `parent` in another task, or else -1.

    Also return the rounds of other tasks whose model equals `parent`.
    """
    round_ids = await _list_other_task_rounds(session, await session.ledger.read_barrier(), parent)

    async def find_latest_index(other: Session, head: Head, number: int) -> int:
        states = iterate_child_rounds(other.ledger, head, number)
        entries = [state.find_update(session.home.name) async for state in states]
        return max((entry.ledger_index for entry in entries if entry), default=-1)

    return max(await _query_tasks(session, round_ids, find_latest_index), default=-1), round_ids


async def check_other_tasks(
    session: Session, parent: ModelReference, round_ids: list[RoundId], payload: memoryview
) -> None:
    """`round_ids` has the rounds of all tasks whose model equals `parent`."""
    round_ids = [item for item in round_ids if split_round_id(item)[0] != session.ledger.task]
    if not round_ids:
        return
    comparison, read_lock = _Comparison(session, parent, payload), asyncio.Lock()

    async def check_task(other: Session, head: Head, number: int) -> None:
        updates = [item async for item in _iterate_disclosed_rounds(other, head, number)]
        # Only one earlier update is in memory at a time.
        async with read_lock:
            await comparison.check_disclosed_updates(other, head, updates)
            if head.state.round.parent == ModelReference(number, parent.fingerprint):
                await comparison.check_reserved_update(other, head)

    await session.ledger.read_barrier()
    await _query_tasks(session, round_ids, check_task)


async def check_pending_updates(
    session: Session, head: Head, parent: ModelReference, payload: memoryview, updates: list[StoredUpdate]
) -> None:
    """Compare `payload` with `updates`, which are uploads on `parent` for other tasks' rounds at `head`."""
    comparison = _Comparison(session, parent, payload)
    for stored in updates:
        other = session.select_task(task := stored.statement.task)
        await other.ledger.resolve_task()
        await comparison.check_pending_update(other, head.for_task(task), stored)


async def check_near_copies(session: Session, head: Head, payload: memoryview) -> None:
    """Raise RefusedError if the update nearly equals an input of another model with the same parent.

    The ledger refuses only an equal fingerprint, and repeated training can differ in its last bits. A
    rollback has abandoned that model, or its decided round has ended without it, or it is of another task.
    """
    ledger, parent = session.ledger, head.state.round.parent
    assert parent is not None
    restored = {(item.task, item.restored_round) for item in head.state.all_rollbacks}
    if head.state.round.number > parent.round_number + 1:
        restored.add((ledger.task, parent.round_number))
    round_ids = [ledger.get_round_id(parent.round_number)]
    if await _has_several_tasks(session, head):
        round_ids = await ledger.run_query(ModelRoundsQuery(parent.fingerprint), list[RoundId], head)
    for task, number in map(split_round_id, round_ids):
        if task == ledger.task and (task, number) in restored:
            updates = [item async for item in _iterate_disclosed_rounds(session, head, number)]
            await _Comparison(session, parent, payload).check_disclosed_updates(session, head, updates)
    await check_other_tasks(session, parent, round_ids, payload)
