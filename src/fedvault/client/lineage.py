"""Keeps an update that was trained from an abandoned model out of the rounds after a rollback.

An adapter does not name its parent. The home's training log decides where it can. The tensors decide only the
rest, because new training from the restored model can resemble an abandoned one.
"""

import math
import os
from contextlib import suppress
from dataclasses import dataclass
from itertools import islice
from pathlib import Path

from fedvault.client.blob_reads import read_model
from fedvault.client.ledger_reads import get_round_state
from fedvault.client.session import Session
from fedvault.errors import RefusedError
from fedvault.home.training_log import TrainingLog
from fedvault.ledger.retractions import find_rollback_index
from fedvault.remote.ledger_client import Head
from fedvault.runtime.arguments import Adapter

# A home that reads no models compares its updates for this many rounds after a rollback.
COMPARISON_ROUNDS = 16
MAX_COMPARED_MODELS = 4


@dataclass(frozen=True, slots=True)
class Origin:
    """What the caller knows of an update: whether it named the parent, its file time and its reference."""

    has_known_parent: bool
    modification_time: float
    reference: str = ""


def read_modification_time(adapter: Adapter) -> float:
    """Return when the adapter's tensors were written; infinity if they are in memory."""
    if isinstance(adapter, str | os.PathLike):
        path = Path(adapter).expanduser()
        with suppress(OSError):
            return max(item.stat().st_mtime for item in list(path.glob("*.safetensors")) or [path])
    return math.inf


async def _measure_distance(session: Session, payload: memoryview, round_number: int) -> float:
    from fedvault.adapters.payload import PayloadLayout
    from fedvault.aggregation.kernels import measure_update, merge_measurements

    model = session.model_layout.get_elements((await read_model(session, round_number))[1])
    measurement = measure_update(model, PayloadLayout(session.definition.spec).get_elements(payload))
    norm, exclusion_reason = merge_measurements([measurement])
    return math.inf if exclusion_reason else norm


async def _find_nearer_model(session: Session, head: Head, payload: memoryview) -> int | None:
    """Return the round of an abandoned model that is nearer to `payload` than the current parent is."""
    rollbacks, parent, parent_distance = head.state.rollbacks, head.state.round.parent, None
    assert parent is not None
    numbers = reversed(range(rollbacks[-1].ended_round))
    abandoned = (number for number in numbers if find_rollback_index(rollbacks, number) is not None)
    for number in islice(abandoned, MAX_COMPARED_MODELS):
        if parent_distance is None:
            parent_distance = await _measure_distance(session, payload, parent.round_number)
        # The round may have no model, or one from before this member joined.
        with suppress(RefusedError):
            if await _measure_distance(session, payload, number) < parent_distance:
                return number
    return None


def _create_refusal(cause: str, round_number: int) -> RefusedError:
    return RefusedError(
        f"{cause} model {round_number}, which a rollback abandoned; read the latest model and train from it, "
        "or name the model that the update was trained from with --parent",
        "replay",
    )


async def check_lineage(
    session: Session, head: Head, payload: memoryview, fingerprint: bytes, origin: Origin
) -> None:
    """Raise RefusedError if the update appears to start from a model that a rollback of `head` abandoned."""
    log = TrainingLog(session.home, head.state.task)
    rollbacks, current = head.state.rollbacks, head.state.round.number
    if (attempted := log.read_attempted_round(fingerprint)) is not None and attempted < current:
        parent = (await get_round_state(session.ledger, head, attempted)).parent
        if parent and find_rollback_index(rollbacks, parent.round_number) is not None:
            raise _create_refusal(
                f"the update was first submitted to round {attempted}, on", parent.round_number
            )
    last_read, resume_time = log.read_last_model_round(), log.read_resume_time(rollbacks[-1])
    if last_read is not None and find_rollback_index(rollbacks, last_read) is not None:
        if resume_time is None:
            raise _create_refusal("this home last read", last_read)
    elif resume_time is None:
        if current > rollbacks[-1].ended_round + COMPARISON_ROUNDS:
            return
    elif origin.modification_time >= resume_time:
        return
    if (nearer := await _find_nearer_model(session, head, payload)) is not None:
        raise _create_refusal(f"the update is farther from the parent of round {current} than from", nearer)
