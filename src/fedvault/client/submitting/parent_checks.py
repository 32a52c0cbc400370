"""Keeps a masked update off a parent that a lying committee has chosen (journal/2620).

On a chosen parent, only one site's records may cause a change, and the next sum is then that site's update.
The trainer recomputes each suspected model, so a false suspicion costs only time.
"""

import asyncio
import logging
from collections import defaultdict
from typing import TYPE_CHECKING

from msgspec.structs import replace

from fedvault.client.queries.audit_results import list_audits
from fedvault.client.queries.ledger_reads import get_round_state
from fedvault.client.session import Session
from fedvault.client.submitting.masked_updates import PinnedRound
from fedvault.client.submitting.parents import read_parent_payload, view_elements
from fedvault.client.submitting.updates import NewUpdate
from fedvault.errors import IntegrityError, RefusedError, UnavailableError
from fedvault.formats.state import ModelReference
from fedvault.home.model_checks import ModelCheckFile, ModelChecks
from fedvault.ledger.heads import Head
from fedvault.ledger.training.audits import list_model_disputes
from fedvault.ledger.training.retractions import list_ancestor_rounds
from fedvault.runtime.tasks import run_without_stage, set_stage

if TYPE_CHECKING:
    from fedvault.adapters.payload import PayloadBytes

# A model is suspected if its change exceeds the largest correct one by this factor, which covers the error of
# the sketches.
MAX_CHANGE_RATIO = 1.5

logger = logging.getLogger(__name__)


class WrongParentError(RefusedError):
    """A refusal that a rollback ends, or the dismissal of one of the disputes at `head`."""

    head: Head


async def wait_for_resolution(session: Session, head: Head) -> None:
    """Return once the round of `head` has ended, or one of its disputes is dismissed."""
    state, disputes = head.state, set(head.state.disputes)
    while head.state.round.number == state.round.number and disputes <= set(head.state.disputes):
        head = await session.ledger.wait_for_head(head.header.height + 1)


async def _list_disputed_rounds(session: Session, head: Head, parent_round: int) -> list[list[int]]:
    """Return each replayer's disputed ancestors, newest first. A model inherits the choice of any."""
    ledger, rounds = session.ledger, defaultdict[str, list[int]](list)
    ancestors = list_ancestor_rounds(head.state.rollbacks, parent_round)
    for dispute in list_model_disputes(head.state, ledger.get_round_id(parent_round)):
        numbers = range(dispute.first_round, dispute.last_round + 1)
        for audit in await list_audits(ledger, head, ledger.task, numbers):
            is_ancestor = any(audit.round_number in item for item in ancestors)
            if is_ancestor and (audit.auditor, audit.result) == (dispute.auditor, "disputed"):
                rounds[audit.auditor].append(audit.round_number)
    return [sorted(item, reverse=True) for item in rounds.values()]


def _compute_sketch(session: Session, payload: "PayloadBytes", key: bytes) -> bytes:
    from fedvault.client.submitting.sketches import compute_sketch
    from fedvault.runtime.blas import limit_blas_threads

    with limit_blas_threads():
        elements = view_elements(session.definition.spec, payload, "float32")
        return compute_sketch(elements, uses_blas=True, key=key)


async def _fetch_parent_sketch(session: Session, head: Head, round_number: int, key: bytes) -> bytes | None:
    """For a round that the home has missed. Return None if the member has no key for its parent."""
    from fedvault.client.submitting.model_replays import read_earlier_model

    parent = (await get_round_state(session.ledger, head, round_number)).parent
    assert parent is not None
    try:
        payload = await read_earlier_model(session, parent.round_number, retries=False)
    except RefusedError as error:
        logger.warning("cannot measure the change of model %d: %s", round_number, error)
        return None
    except (IntegrityError, UnavailableError) as error:
        # The earlier model's holders can collude with the committee that has chosen the next one, so
        # an unreadable model must not skip the check.
        raise UnavailableError(
            f"cannot measure the change of model {round_number}, so no masked update is submitted on it: "
            f"{error}"
        ) from error
    return await asyncio.to_thread(_compute_sketch, session, payload, key)


async def _replay_model(session: Session, head: Head, model: ModelReference) -> bool:
    """Raise WrongParentError if `model` is wrong. Return False if the member lacks its round's keys."""
    from fedvault.client.submitting.model_replays import find_model_fault

    set_stage(f"recomputing model {model.round_number}, which may be wrong", "unavailable")
    try:
        fault = await find_model_fault(session, head, model)
    except RefusedError as error:
        if error.code != "erased":
            # The round dates from before the member joined. Its own trainers check it.
            logger.warning("cannot recompute model %d: %s", model.round_number, error)
            return False
        fault = f"it may be wrong, and cannot be recomputed: {error}"
    if fault:
        refusal = WrongParentError(
            f"no masked update is submitted on model {model.round_number} or a descendant, because {fault}. "
            "A sum on such a parent can reveal one member's update; propose a --rollback to an earlier model",
            "conflict",
        )
        refusal.head = head
        raise refusal
    return True


async def _replay_models(session: Session, head: Head, rounds: list[int], checks: ModelChecks) -> ModelChecks:
    """Return `checks` with the results. One right round proves that the accuser of `rounds` lies."""
    from fedvault.client.submitting.model_replays import is_indisputable

    results = dict(checks.replayed_models)
    right_rounds = {model.round_number for model in results if results[model]}
    for number in sorted(rounds, key=lambda item: item not in right_rounds):
        model = (await get_round_state(session.ledger, head, number + 1)).parent
        if model is None or model.round_number != number:
            continue
        is_right = results.get(model)
        if is_right is None and await _replay_model(session, head, model):
            is_right = await is_indisputable(session, number)
            checks = replace(checks, replayed_models=(*checks.replayed_models, (model, is_right)))
            ModelCheckFile(session.home, session.ledger.task).save_checks(checks)
        if is_right:
            break
    return checks


async def recompute_parent(session: Session, parent: ModelReference) -> None:
    """Raise WrongParentError if `parent`, which is suspected without a dispute, is wrong."""
    await _replay_model(session, session.ledger.head, parent)


async def check_parent(session: Session, pinned: PinnedRound, update: NewUpdate) -> None:
    """Raise RefusedError if the parent of the masked round is wrong. A read barrier has preceded the call."""
    from fedvault.client.submitting.sketches import estimate_distance
    from fedvault.masking.decision import estimate_max_change

    assert pinned.state.parent is not None
    head, parent_round = session.ledger.head, pinned.state.parent.round_number
    checks = (file := ModelCheckFile(session.home, session.ledger.task)).load_checks()
    payload, key = await read_parent_payload(session, pinned.state, update), checks.sketch_key
    sketches = {
        pinned.state.number: (sketch := await asyncio.to_thread(_compute_sketch, session, payload, key))
    }
    suspected_rounds = await _list_disputed_rounds(session, head, parent_round)
    if (max_change := estimate_max_change(pinned.get_mask_parameters(session))) is not None:
        previous = dict(checks.parent_sketches).get(parent_round)
        if previous := previous or await run_without_stage(
            _fetch_parent_sketch(session, head, parent_round, key)
        ):
            sketches[parent_round] = previous
            if not estimate_distance(sketch, previous) <= MAX_CHANGE_RATIO * max_change:
                suspected_rounds.append([parent_round])
    for rounds in suspected_rounds:
        checks = await _replay_models(session, head, rounds, checks)
    await asyncio.to_thread(file.save_checks, replace(checks, parent_sketches=tuple(sketches.items())))
