"""Finds the round of a named parent, and keeps an update of an abandoned parent out of later rounds.

An adapter does not name its parent, and nothing here infers it: only the callers' statements count.
"""

import asyncio
import logging
from collections.abc import Iterable
from functools import partial
from typing import TYPE_CHECKING

from fedvault.client.downloads.blob_reads import read_model
from fedvault.client.queries.tasks import describe_task_selection
from fedvault.client.session import Session
from fedvault.client.submitting.adapter_tags import list_ledger_keys
from fedvault.client.submitting.updates import NewUpdate, convert_fingerprints
from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.model_formats import get_model_format
from fedvault.formats.requests import FingerprintQuery, ModelRoundsQuery, RoundQuery
from fedvault.formats.round_ids import RoundId, build_round_id, split_round_id
from fedvault.formats.spec import AdapterSpec
from fedvault.formats.state import FingerprintEntry, RoundState, State
from fedvault.home.signing_log import Reservation
from fedvault.home.training_log import TrainingLog
from fedvault.ledger.access.authorization import check_unfinished
from fedvault.ledger.training.retractions import find_rollback_index
from fedvault.remote.ledger_client import Head, LedgerClient
from fedvault.runtime.spools import open_spool

if TYPE_CHECKING:
    from fedvault.adapters.payload import PayloadBytes
    from fedvault.adapters.payload_elements import PayloadElements
    from fedvault.masking.sender import ElementReader

logger = logging.getLogger(__name__)


def _create_untrained_error(spec: AdapterSpec, comparison: str) -> InvalidInputError:
    if get_model_format(spec).kind != "peft":
        return InvalidInputError(
            f"the update equals {comparison}, so it is untrained. Save the model after training it"
        )
    return InvalidInputError(
        f"the adapter equals {comparison}, so it is untrained. PEFT saves an adapter with another name than "
        "'default' in a subdirectory; pass that one"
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
    for fingerprint in await list_ledger_keys(session, head, update.fingerprints):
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


def view_elements(spec: AdapterSpec, payload: "PayloadBytes", dtype: str | None = None) -> "PayloadElements":
    from fedvault.adapters.payload import PayloadLayout
    from fedvault.adapters.payload_elements import PayloadElements

    return PayloadElements(PayloadLayout(spec, dtype), payload)


def view_compared_elements(
    spec: AdapterSpec, payload: "PayloadBytes", dtype: str | None = None
) -> "ElementReader":
    """Return the elements with scales under which running statistics count for almost nothing."""
    from fedvault.adapters.payload_elements import compute_rescaling, rescale_payload

    if compute_rescaling(spec):
        return rescale_payload(spec, payload, dtype).elements
    return view_elements(spec, payload, dtype)


def list_16_bit_dtypes(spec: AdapterSpec, payload: "PayloadBytes") -> list[str]:
    """Return the spec's dtype if it has 16 bits, and else those that represent all values of `payload`."""
    import numpy as np

    if spec.dtype != "float32":
        return [spec.dtype]
    iterate_blocks = view_elements(spec, payload).iterate_blocks
    with np.errstate(all="ignore"):
        is_exact = {
            "float16": all((values.astype("<f2") == values).all() for values in iterate_blocks()),
            # The mask avoids the slow import of that dtype.
            "bfloat16": not any((values.view("<u4") & 0xFFFF).any() for values in iterate_blocks()),
        }
    return [dtype for dtype in is_exact if is_exact[dtype]]


def check_rounded_parent(
    spec: AdapterSpec, payload: "PayloadBytes", parent: "PayloadBytes", dtypes: Iterable[str]
) -> None:
    """Raise InvalidInputError if `payload` has the values of `parent`, rounded to one of `dtypes`."""
    import numpy as np

    from fedvault.adapters.payload import get_dtype

    elements = view_elements(spec, payload), view_elements(spec, parent, "float32")
    for dtype in dtypes:
        with np.errstate(all="ignore"):
            is_equal = all(
                values.tobytes() == expected.astype(get_dtype(dtype)).astype(values.dtype).tobytes()
                for values, expected in zip(*(item.iterate_blocks() for item in elements), strict=True)
            )
        if is_equal:
            raise _create_untrained_error(spec, f"its parent in {dtype}")


async def read_parent_payload(session: Session, round_state: RoundState, update: NewUpdate) -> "PayloadBytes":
    """Return the verified parent of the round: the caller's copy if it has one."""
    parent = round_state.parent
    assert parent is not None
    if (payload := update.origin.parent_payload) and update.origin.names_parent_of(round_state):
        return payload
    async with update.parent_lock:
        if parent.fingerprint not in update.parent_payloads:
            model = await read_model(session, parent.round_number)
            update.parent_payloads[parent.fingerprint] = open_spool(model.payload)
    return update.parent_payloads[parent.fingerprint]


def _are_equal(elements: "PayloadElements", parent: "PayloadElements") -> bool:
    blocks = zip(elements.iterate_blocks(), parent.iterate_blocks(), strict=True)
    return all((block == parent_block).all() for block, parent_block in blocks)


async def _is_parent(session: Session, head: Head, update: NewUpdate) -> bool:
    """A 16-bit update's float32 fingerprint takes a whole pass, and its first block usually differs."""
    state, spec = head.state.round, session.definition.spec
    if spec.dtype != "float32" and (head.state.masked_round or update.origin.parent_payload):
        parent = view_elements(spec, await read_parent_payload(session, state, update), "float32")
        if not await asyncio.to_thread(_are_equal, view_elements(spec, update.payload), parent):
            return False
    fingerprints = await asyncio.to_thread(convert_fingerprints, session.genesis, spec, update, "float32")
    return state.parent is not None and state.parent.fingerprint in fingerprints


async def check_trained(session: Session, head: Head, update: NewUpdate) -> None:
    """Raise InvalidInputError if `update` has the values of the open round's parent, or of its export."""
    from fedvault.adapters.exports import is_saved_parent

    parent, spec = head.state.round.parent, session.definition.spec
    assert parent is not None
    read_parent = partial(read_parent_payload, session, head.state.round, update)
    if await _is_parent(session, head, update):
        raise _create_untrained_error(spec, f"its parent, model {parent.round_number}")
    if not get_model_format(spec).is_payload_saved:
        if await asyncio.to_thread(is_saved_parent, spec, update.payload, await read_parent()):
            raise _create_untrained_error(spec, f"its saved parent, model {parent.round_number}")
    elif dtypes := await asyncio.to_thread(list_16_bit_dtypes, spec, update.payload):
        await asyncio.to_thread(check_rounded_parent, spec, update.payload, await read_parent(), dtypes)


def _find_magnitude(elements: "PayloadElements") -> float:
    """Compare the values' bits as integers, because numpy reduces 16-bit floats slowly."""
    import numpy as np

    views = (block.view(f"<{kind}{block.itemsize}") for block in elements.iterate_blocks() for kind in "iu")
    extremes = (np.array([view.max(initial=0)]).view(elements.layout.dtype) for view in views)
    return max((abs(float(extreme[0])) for extreme in extremes), default=0.0)


def _check_differences(spec: AdapterSpec, elements: "PayloadElements", parent: "PayloadElements") -> None:
    from fedvault.aggregation.kernels import DELTA_LIMIT, measure_update

    for name, _, start, end in elements.layout.ranges:
        blocks = zip(parent.iterate_blocks(start, end), elements.iterate_blocks(start, end), strict=True)
        if any(measure_update(*pair).out_of_range for pair in blocks):
            exponent = get_model_format(spec).scale_exponents.get(name, 0)
            cause = ", or model 0's running statistics are far from those of your data" if exponent else ""
            raise InvalidInputError(
                f"tensor {name} differs from the parent by {DELTA_LIMIT * 2**exponent:g} or more, so the "
                f"update would be excluded as out_of_range. The training may have diverged{cause}"
            )


async def check_range(session: Session, round_state: RoundState, update: NewUpdate) -> None:
    """Raise InvalidInputError if the aggregators of a plaintext round would exclude `update`.

    Without the caller's copy, the parent is read only for an update with a value of half of DELTA_LIMIT.
    """
    from fedvault.aggregation.kernels import DELTA_LIMIT

    spec, parent_magnitude = session.definition.spec, DELTA_LIMIT / 2
    elements = view_elements(spec, update.payload)
    if parent := update.origin.parent_payload:
        parent_magnitude = await asyncio.to_thread(_find_magnitude, view_elements(spec, parent, "float32"))
    if await asyncio.to_thread(_find_magnitude, elements) + parent_magnitude >= DELTA_LIMIT:
        parent = await read_parent_payload(session, round_state, update)
        await asyncio.to_thread(_check_differences, spec, elements, view_elements(spec, parent, "float32"))


async def check_change_count(session: Session, round_state: RoundState, update: NewUpdate) -> None:
    """Raise InvalidInputError if an inspector could solve the masked `update` from its projection."""
    from fedvault.masking.concentration import check_concentration

    spec, parent = session.definition.spec, await read_parent_payload(session, round_state, update)
    elements = view_compared_elements(spec, update.payload), view_compared_elements(spec, parent, "float32")
    if warning := await asyncio.to_thread(check_concentration, *elements):
        logger.warning("%s", warning)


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
