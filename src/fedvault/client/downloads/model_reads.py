"""Reads of a model together with what a quorum says about it."""

import asyncio
from collections.abc import Awaitable, Callable

from fedvault.client import results
from fedvault.client.downloads.blob_reads import CertifiedModel, read_model, read_new_model
from fedvault.client.session import Session
from fedvault.client.stage_log import result_logger
from fedvault.formats.plans import parse_plan
from fedvault.home.training_log import TrainingLog
from fedvault.ledger.heads import Head
from fedvault.runtime.tasks import run_with_timeout, set_stage, start_tasks

# After a download, a read waits this long for its read barrier.
QUORUM_TIMEOUT_SECONDS = 5.0


async def _read_confirmed_head(session: Session) -> Head:
    """The nested timeout keeps the barrier from replacing the stage of the concurrent download."""
    return await run_with_timeout(session.ledger.read_barrier(), None)


async def _prefetch_status(session: Session, head: Head, round_number: int) -> None:
    """Fill the session's caches during a download, so that `_create_model` needs no request for them."""
    await session.ancestries.refresh(head)
    await session.outcomes.fetch_recent(head, round_number)


async def _read_with_barrier(
    session: Session, round_number: int, download: Callable[[Session, int], Awaitable[CertifiedModel]]
) -> results.Model:
    """Run a read barrier during `download`. Without a quorum, the model's status is unknown."""

    async def prefetch_status() -> None:
        await _prefetch_status(session, await barrier, round_number)

    async with start_tasks(_read_confirmed_head(session)) as (barrier,), start_tasks(prefetch_status()):
        certified = await download(session, round_number)
        if not barrier.done():
            set_stage("waiting for a quorum of validators to confirm the model's status", "no_quorum")
            await asyncio.wait([barrier], timeout=QUORUM_TIMEOUT_SECONDS)
        has_quorum = barrier.done() and barrier.result() is not None
        return await _create_model(session, certified, session.ledger.head, has_quorum=has_quorum)


async def _read_ended_model(session: Session, round_number: int) -> CertifiedModel:
    # The cached head may have outdated addresses of the holders.
    await session.ledger.wait_for_head(session.ledger.head.header.height)
    return await read_model(session, round_number, uses_cache=False)


async def fetch_model(session: Session, round_number: int) -> results.Model:
    """A read by round number also shows that the servers have the model, so it is never a cache hit."""
    return await _read_with_barrier(session, round_number, _read_ended_model)


async def wait_for_model(session: Session, round_number: int) -> results.Model:
    """A barrier before the round's end suffices, because the model is then certified during the call."""
    model = await _read_with_barrier(session, round_number, read_new_model)
    session.prepare_next_submission()
    return model


async def fetch_confirmed_model(session: Session, head: Head, round_number: int) -> results.Model:
    """Return that round's model as of `head`, which a read barrier has returned during this call."""
    async with start_tasks(_prefetch_status(session, head, round_number)):
        return await _create_model(session, await read_model(session, round_number), head, has_quorum=True)


async def fetch_latest_model(session: Session) -> results.Model:
    """Return the model that the current round starts from."""
    head = await session.ledger.read_barrier()
    if (parent := head.state.round.parent) is None:
        return await wait_for_model(session, 0)
    return await fetch_confirmed_model(session, head, parent.round_number)


async def _create_model(
    session: Session, certified: CertifiedModel, head: Head, *, has_quorum: bool
) -> results.Model:
    manifest, header, payload = certified
    assert manifest.model
    ledger, number, parent = session.ledger, manifest.round_number, head.state.round.parent
    state = next_state = head.state
    is_parent = parent is not None and parent.round_number == number
    if (state.round.number, state.round.close_index) != (number + 1, None):
        next_state = (await ledger.get_opening_state(number + 1, header)).for_task(ledger.task)
    next_config = head.round_config if is_parent else await ledger.get_config(next_state.round.config_digest)
    if has_quorum:
        await session.ancestries.refresh(head)
    if session.home.identity.kind == "member":
        TrainingLog(session.home, state.task).record_read(number)
    model = results.Model(
        number,
        manifest.model.fingerprint.hex(),
        state.round.number if is_parent else number + 1,
        results.Manifest.from_certified(manifest),
        payload,
        session.definition.spec,
        plan=parse_plan(next_config.for_task(ledger.task).task.plan),
        is_final=is_parent and state.is_finished,
        closed_at=results.convert_time(next_state.last_close_ms),
        task=ledger.task,
        consortium_name=session.genesis.name,
        consortium_id=session.genesis.consortium_id.hex(),
        ancestry=session.ancestries.get_ancestry(head, number),
        has_quorum=has_quorum,
        outcomes=await session.outcomes.report_outcomes(
            head, manifest, is_latest=is_parent, has_quorum=has_quorum
        ),
        blob_size=manifest.model.blob.header.size,
    )
    # A warning refuses no model, because one lying member or auditor must not stop the training.
    for warning in model.warnings:
        result_logger.warning("model %s: %s", manifest.round_id, warning)
    return model
