"""Keeps an update that descends from an abandoned model, or repeats an input of one, out of later rounds.

An adapter does not name its parent. The home's training log decides where it can. The tensors decide only the
rest, because new training from the restored model can resemble an abandoned one.

An update is always refused if it was first submitted on an abandoned model, or if the home last read one and
has not read the latest model since the rollback. The distances decide if it is the first update since the
home read an abandoned model, if its file is older than the home's read of the latest model, if the last read
is an abandoned model again, or if the home has read no model. That can refuse a new update too, as when a
trainer was restarted; naming the parent then submits it.
"""

import math
import os
from collections.abc import AsyncIterator
from contextlib import suppress
from dataclasses import dataclass
from itertools import islice
from pathlib import Path
from typing import TypeGuard

from fedvault.client.blob_reads import fetch_update, read_model
from fedvault.client.ledger_reads import get_round_state
from fedvault.client.session import Session
from fedvault.errors import FedvaultError, RefusedError
from fedvault.formats.encoding import Buffer
from fedvault.formats.requests import FingerprintQuery
from fedvault.formats.state import FingerprintEntry
from fedvault.home.training_log import TrainingLog
from fedvault.ledger.authorization import RETRAINING_ADVICE
from fedvault.ledger.retractions import find_rollback_index
from fedvault.remote.ledger_client import Head

# A home that reads no models compares its updates for this many rounds after a rollback.
COMPARISON_ROUNDS = 16
MAX_COMPARED_MODELS = 4
# The radius of a near copy, as a fraction of an earlier update's distance from its parent. The same training
# on other hardware stays far below it.
NEAR_COPY_FRACTION = 0.1


@dataclass(frozen=True, slots=True)
class Origin:
    """What the caller knows of an update: whether it named the parent, its file time and its reference.

    `has_known_task` is false if neither the caller nor the parent names the task.
    """

    has_known_parent: bool
    modification_time: float
    reference: str = ""
    has_known_task: bool = True


def read_modification_time(adapter: object) -> float:
    """Return when the adapter's tensors were written; infinity if they are in memory."""
    if isinstance(adapter, str | os.PathLike):
        path = Path(adapter).expanduser()
        with suppress(OSError):
            return max(item.stat().st_mtime for item in list(path.glob("*.safetensors")) or [path])
    return math.inf


def _compute_distance(session: Session, payload: Buffer, other: Buffer, *, is_model: bool) -> float:
    from fedvault.adapters.payload import PayloadLayout
    from fedvault.aggregation.kernels import measure_update, merge_measurements

    layout = PayloadLayout(session.definition.spec)
    reference = (session.model_layout if is_model else layout).get_elements(other)
    norm, exclusion_reason = merge_measurements([measure_update(reference, layout.get_elements(payload))])
    return math.inf if exclusion_reason else norm


async def measure_distance(session: Session, payload: Buffer, round_number: int) -> float:
    return _compute_distance(session, payload, (await read_model(session, round_number))[1], is_model=True)


async def _iterate_disclosed_rounds(session: Session, head: Head) -> AsyncIterator[int]:
    """Yield the abandoned rounds in which an update of the member from the current parent reached a model."""
    ledger, parent, current = session.ledger, head.state.round.parent, head.state.round.number
    assert parent is not None
    restored = [
        item.ended_round for item in head.state.rollbacks if item.restored_round == parent.round_number
    ]
    for start in {parent.round_number, *restored} if restored else ():
        for number in range(start + 1, current):
            if (state := await get_round_state(ledger, head, number)).parent != parent:
                break
            if entry := state.find_update(session.home.name):
                query = FingerprintQuery(entry.member, entry.fingerprint)
                use: FingerprintEntry = await ledger.run_query(query, FingerprintEntry, head)
                # Version 1 has no decisions, and discloses only a certified model.
                successor = (await get_round_state(ledger, head, number + 1)).parent
                if use.is_disclosed or (successor and successor.round_number == number):
                    yield number
            if number in restored:
                break


async def check_near_copies(session: Session, head: Head, payload: memoryview) -> None:
    """Raise RefusedError if the update nearly equals an input of an abandoned model with the same parent.

    The ledger refuses only an equal fingerprint, and repeated training can differ in its last bits.
    """
    async for number in _iterate_disclosed_rounds(session, head):
        assert head.state.round.parent is not None
        try:
            earlier = (await fetch_update(session, number, session.home.name, retries=False)).payload
            limit = NEAR_COPY_FRACTION * await measure_distance(
                session, earlier, head.state.round.parent.round_number
            )
        except FedvaultError:
            # The update may be erased or malformed, or its loss may have been the reason for the rollback.
            continue
        if _compute_distance(session, payload, earlier, is_model=False) <= limit < math.inf:
            raise RefusedError(
                f"the update nearly equals that of round {number}, which became an input of a model; "
                f"{RETRAINING_ADVICE}",
                "replay",
            )


async def _find_nearer_model(
    session: Session, head: Head, payload: memoryview, round_numbers: list[int]
) -> int | None:
    """Return the first of `round_numbers` whose model is nearer to `payload` than the current parent is."""
    assert head.state.round.parent is not None
    parent_distance = await measure_distance(session, payload, head.state.round.parent.round_number)
    for number in dict.fromkeys(round_numbers):
        # The round may have no model, or one from before this member joined.
        with suppress(RefusedError):
            if await measure_distance(session, payload, number) < parent_distance:
                return number
    return None


async def _find_abandoned_parent(
    session: Session, head: Head, payload: memoryview, fingerprint: bytes, origin: Origin
) -> tuple[str, int] | None:
    """Return why the update appears to start from an abandoned model, and that model's round."""
    log = TrainingLog(session.home, head.state.task)
    rollbacks, current = head.state.rollbacks, head.state.round.number

    def is_abandoned(round_number: int | None) -> TypeGuard[int]:
        return round_number is not None and find_rollback_index(rollbacks, round_number) is not None

    if (attempted := log.read_attempted_round(fingerprint)) is not None and attempted < current:
        parent = (await get_round_state(session.ledger, head, attempted)).parent
        if parent and is_abandoned(parent.round_number):
            return f"the update was first submitted to round {attempted}, on", parent.round_number
    last_read, resume_time = log.read_last_model_round(), log.read_resume_time(rollbacks[-1])
    if resume_time is not None:
        needs_comparison = origin.modification_time < resume_time
    elif is_abandoned(last_read):
        return "this home last read", last_read
    else:
        needs_comparison = current <= rollbacks[-1].ended_round + COMPARISON_ROUNDS
    candidates = list(filter(is_abandoned, (log.read_candidate_parent(fingerprint), last_read)))
    if not (candidates or needs_comparison):
        return None
    candidates += islice(
        filter(is_abandoned, reversed(range(rollbacks[-1].ended_round))), MAX_COMPARED_MODELS
    )
    if candidates and (nearer := await _find_nearer_model(session, head, payload, candidates)) is not None:
        return f"the update is farther from the parent of round {current} than from", nearer
    return None


async def check_lineage(
    session: Session, head: Head, payload: memoryview, fingerprint: bytes, origin: Origin
) -> None:
    """Raise RefusedError if the update appears to start from a model that a rollback of `head` abandoned."""
    if found := await _find_abandoned_parent(session, head, payload, fingerprint, origin):
        cause, round_number = found
        # Otherwise a read of the latest model, or a new file time, would let a retry skip the comparison.
        TrainingLog(session.home, head.state.task).record_candidate_parent(fingerprint, round_number)
        raise RefusedError(
            f"{cause} model {round_number}, which a rollback abandoned; read the latest model and train from "
            "it, or name the model that the update was trained from with --parent",
            "replay",
        )
