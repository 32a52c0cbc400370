"""Finds the round of a named parent, and keeps an update of an abandoned parent out of later rounds.

An adapter does not name its parent, and nothing here infers it: only the callers' statements count.
"""

import asyncio
from collections.abc import Iterable, Mapping
from typing import TYPE_CHECKING

from fedvault.client.blob_reads import read_model
from fedvault.client.session import Session
from fedvault.client.tasks import describe_task_selection
from fedvault.client.updates import NewUpdate, convert_fingerprints
from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.requests import FingerprintQuery, ModelRoundsQuery, RoundQuery
from fedvault.formats.round_ids import RoundId, build_round_id, split_round_id
from fedvault.formats.spec import AdapterSpec
from fedvault.formats.state import FingerprintEntry, RoundState, State
from fedvault.home.signing_log import Reservation
from fedvault.home.training_log import TrainingLog
from fedvault.ledger.authorization import check_unfinished
from fedvault.ledger.retractions import find_rollback_index
from fedvault.remote.ledger_client import Head, LedgerClient

if TYPE_CHECKING:
    from fedvault.adapters.payload import Array

_UNTRAINED_ADVICE = (
    "so it is untrained. PEFT saves an adapter with another name than 'default' in a subdirectory; "
    "pass that one"
)


async def _list_model_rounds(
    ledger: LedgerClient, head: Head, fingerprints: Iterable[bytes]
) -> list[RoundId]:
    queries = map(ModelRoundsQuery, fingerprints)
    return [item for query in queries for item in await ledger.run_query(query, list[RoundId], head)]


def _describe_abandoned_model(state: State, round_ids: Iterable[RoundId]) -> str | None:
    """Name the first of these rounds' models that a rollback has abandoned, if any."""
    for round_id in round_ids:
        task, number = split_round_id(round_id)
        if (index := find_rollback_index(state.list_rollbacks(task), number)) is not None:
            return f"model {round_id}, which the rollback at ledger index {index} abandoned"
    return None


async def find_round_of_parent(session: Session, head: Head, update: NewUpdate) -> int:
    """Return the round of an update that names its parent. Only a read barrier's `head` may refuse it."""
    ledger, current, parents = session.ledger, head.state.round, update.origin.parents
    is_current = update.origin.names_parent_of(current)
    if is_current and (current.phase == "open" or current.find_update(session.home.name)):
        return current.number
    for fingerprint in update.fingerprints:
        query = FingerprintQuery(session.home.name, fingerprint)
        earlier: FingerprintEntry | None = await ledger.run_query(query, FingerprintEntry | None, head)
        if earlier and earlier.task == ledger.task and earlier.parent in parents:
            return earlier.round_number
    if is_current:
        return current.number
    check_unfinished(current)
    round_ids = await _list_model_rounds(ledger, head, parents)
    own_round_ids = [item for item in round_ids if split_round_id(item)[0] == ledger.task]
    if abandoned := _describe_abandoned_model(head.state, own_round_ids):
        cause = f"the parent is {abandoned}"
    elif own_round_ids:
        number = split_round_id(own_round_ids[-1])[1]
        cause = f"round {number + 1}, which started from model {number}, has closed"
    else:
        cause = f"no round starts from model {parents[0].hex()}"
    advice = f"train on the latest model, for round {current.number}{describe_task_selection(head)}"
    raise RefusedError(f"{cause}; {advice}", "round_closed")


def check_reserved_parent(head: Head, reservation: Reservation) -> None:
    """After the ledger is restored from a backup, a round's number can get another parent."""
    parent, stored = head.state.round.parent, reservation.stored
    if parent and stored and stored.statement.parent != parent.fingerprint:
        raise RefusedError(
            f"update {reservation.fingerprint.hex()} was trained from {stored.statement.parent.hex()}, "
            f"but round {stored.statement.round_id} now starts from {parent.fingerprint.hex()}",
            "replay",
        )


def list_16_bit_dtypes(spec: AdapterSpec, payload: memoryview) -> list[str]:
    """Return the spec's dtype if it has 16 bits, and else those that represent all values of `payload`."""
    import numpy as np

    from fedvault.adapters.payload import PayloadLayout

    if spec.dtype != "float32":
        return [spec.dtype]
    arrays = PayloadLayout(spec).get_tensors(payload).values()
    with np.errstate(all="ignore"):
        is_exact = {
            "float16": all((values.astype("<f2") == values).all() for values in arrays),
            # The mask avoids the slow import of that dtype.
            "bfloat16": not any((values.view("<u4") & 0xFFFF).any() for values in arrays),
        }
    return [dtype for dtype in is_exact if is_exact[dtype]]


def check_rounded_parent(spec: AdapterSpec, payload: memoryview, parent: Mapping[str, "Array"]) -> None:
    """Raise InvalidInputError if `payload` has the values of `parent`, rounded to 16 bits."""
    import numpy as np

    from fedvault.adapters.payload import PayloadLayout, get_dtype

    tensors = PayloadLayout(spec).get_tensors(payload)
    for dtype in list_16_bit_dtypes(spec, payload):
        with np.errstate(all="ignore"):
            is_equal = all(
                name in parent
                and values.tobytes() == parent[name].astype(get_dtype(dtype)).astype(values.dtype).tobytes()
                for name, values in tensors.items()
            )
        if is_equal:
            raise InvalidInputError(f"the adapter equals its parent in {dtype}, {_UNTRAINED_ADVICE}")


async def read_parent_payload(session: Session, round_state: RoundState, update: NewUpdate) -> memoryview:
    """Return the verified parent of the round: the caller's copy if it has one."""
    assert round_state.parent is not None
    if (payload := update.origin.parent_payload) and update.origin.names_parent_of(round_state):
        return payload
    return (await read_model(session, round_state.parent.round_number)).payload


async def check_trained(session: Session, head: Head, update: NewUpdate) -> None:
    """Raise InvalidInputError if `update` has the values of the open round's parent."""
    parent, spec = head.state.round.parent, session.definition.spec
    assert parent is not None
    if parent.fingerprint in convert_fingerprints(session.genesis, spec, update, "float32"):
        raise InvalidInputError(
            f"the adapter equals its parent, model {parent.round_number}, {_UNTRAINED_ADVICE}"
        )
    if list_16_bit_dtypes(spec, update.payload):
        payload = await read_parent_payload(session, head.state.round, update)
        check_rounded_parent(spec, update.payload, session.model_layout.get_tensors(payload))


def _find_magnitude(elements: "Array") -> float:
    """Compare the values' bits as integers, because numpy reduces 16-bit floats slowly."""
    import numpy as np

    views = (elements.view(f"<{kind}{elements.itemsize}") for kind in "iu")
    extremes = (np.array([view.max(initial=0)]).view(elements.dtype) for view in views)
    return max(abs(float(extreme[0])) for extreme in extremes)


def _check_differences(spec: AdapterSpec, payload: memoryview, parent: memoryview) -> None:
    from fedvault.adapters.payload import PayloadLayout
    from fedvault.aggregation.kernels import DELTA_LIMIT, measure_update

    parent_tensors = PayloadLayout(spec, "float32").get_tensors(parent)
    for name, values in PayloadLayout(spec).get_tensors(payload).items():
        if measure_update(parent_tensors[name].ravel(), values.ravel()).out_of_range:
            raise InvalidInputError(
                f"tensor {name} differs from the parent by {DELTA_LIMIT:g} or more, so the update would be "
                "excluded as out_of_range. The training may have diverged"
            )


async def check_range(session: Session, round_state: RoundState, update: NewUpdate) -> None:
    """Raise InvalidInputError if the aggregators of a plaintext round would exclude `update`.

    Without the caller's copy, the parent is read only for an update with a value of half of DELTA_LIMIT.
    """
    from fedvault.adapters.payload import PayloadLayout
    from fedvault.aggregation.kernels import DELTA_LIMIT

    spec, parent_magnitude = session.definition.spec, DELTA_LIMIT / 2
    if parent := update.origin.parent_payload:
        parent_magnitude = await asyncio.to_thread(_find_magnitude, session.model_layout.get_elements(parent))
    magnitude = await asyncio.to_thread(_find_magnitude, PayloadLayout(spec).get_elements(update.payload))
    if magnitude + parent_magnitude >= DELTA_LIMIT:
        parent = await read_parent_payload(session, round_state, update)
        await asyncio.to_thread(_check_differences, spec, update.payload, parent)


async def check_named_parents(session: Session, head: Head, update: NewUpdate) -> None:
    """Raise RefusedError if an earlier call named a parent for `update` that is abandoned at `head`.

    The number of a round names that round's parent.
    """
    ledger, state = session.ledger, head.state
    assert state.round.parent is not None
    if not state.all_rollbacks:
        return
    named = TrainingLog(session.home).read_named_parents(update.fingerprint)
    for task in {item.task for item in state.all_rollbacks}:
        for number in TrainingLog(session.home, task).read_named_rounds(update.fingerprint):
            ended = await ledger.run_query(RoundQuery(build_round_id(task, number)), RoundState | None, head)
            if ended and ended.parent:
                named.add(ended.parent.fingerprint)
    others = named - {state.round.parent.fingerprint, *update.origin.parents}
    if abandoned := _describe_abandoned_model(state, await _list_model_rounds(ledger, head, others)):
        raise RefusedError(
            f"update {update.fingerprint.hex()} was submitted before as trained from {abandoned}; "
            "train a new adapter from the latest model",
            "replay",
        )
