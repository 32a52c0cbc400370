"""Waiting for the next round that a member can train for."""

from fedvault.client.downloads.model_reads import fetch_latest_model, wait_for_model
from fedvault.client.queries.progress import find_first_eligible_round, wait_with_progress
from fedvault.client.results import Model
from fedvault.client.session import Session
from fedvault.errors import RefusedError
from fedvault.formats.config import LEDGER_VERSION
from fedvault.remote.ledger_client import Head


def _find_next_round(head: Head, member: str, min_round: int) -> int:
    """Return the first round from `min_round` on that may still take an update of `member`."""
    current = head.state.round
    if head.state.is_finished:
        return current.number
    is_over = current.phase == "closed" or current.find_update(member) is not None
    return max(min_round, current.number + is_over, find_first_eligible_round(head, member) or 0)


def _is_current_parent(head: Head, model: Model) -> bool:
    current = head.state.round
    return current.parent is not None and (model.round_number, model.next_round, model.is_final) == (
        current.parent.round_number,
        current.number,
        head.state.is_finished,
    )


async def wait_for_parent(session: Session, min_round: int) -> Model:
    ledger, model = session.ledger, None
    head = await ledger.wait_for_head()
    while True:
        next_round = _find_next_round(head, session.home.name, min_round)
        if next_round > head.state.round.number:
            try:
                model = await wait_for_model(session, next_round - 1)
            except RefusedError as error:
                # That round had no model, so the next one starts from an earlier model.
                if error.code not in ("not_found", "task_finished"):
                    raise
                await ledger.wait_for_head(min_round=next_round)
        elif head.config.task.state == "paused":
            await wait_with_progress(ledger, "a proposal", ledger.wait_for_head(head.header.height + 1))
            # A pause is the usual time for revocations, which the model must report.
            model = None
        elif model and model.has_quorum and _is_current_parent(head, model):
            # Sharing would wait for the ledger's upgrade.
            if head.config.version == LEDGER_VERSION:
                await session.share_parent_key(head)
            session.prepare_next_submission()
            return model
        else:
            model = await fetch_latest_model(session)
        head = ledger.head
