"""The end of every masked round after the operators' recovery, which may have lost a committed decision.

Inspectors may have released seeds for that decision, and a second sum of most of its inputs would reveal the
others. The tolerated liars can claim anything, and ordinary restarts are normal operation. So a round ends
once more than f validators have reported a lost log or a recovery during it, at least one of them a recovery.
The operators order it on a quorum, of which over f are correct (journal/2627). Later rounds must not repeat a
lost round's pair seeds, so their contexts cover `State.log_loss_digest`.
"""

from msgspec.structs import replace

from fedvault.formats.encoding import Tag, compute_digest
from fedvault.formats.round_records import LogLossRecord
from fedvault.formats.state import LogLoss
from fedvault.formats.thresholds import compute_fault_limit
from fedvault.ledger.restarts import apply_restart
from fedvault.ledger.training.adapter_uses import mark_use
from fedvault.ledger.transition import Transition


def apply_log_loss(transition: Transition, record: LogLossRecord) -> None:
    apply_restart(transition, record)
    digest = compute_digest(Tag.LOG_LOSSES, (transition.state.log_loss_digest, record.nonce))
    transition.state = replace(transition.state, log_loss_digest=digest)
    fault_limit = compute_fault_limit(len(transition.config.validators))
    for _ in transition.iterate_tasks():
        state = transition.state
        if state.masked_round is None:
            continue
        if (loss := LogLoss(state.round.round_id, record.member, record.is_recovery)) not in state.log_losses:
            state = transition.state = replace(state, log_losses=(*state.log_losses, loss))
        losses = [item for item in state.log_losses if item.round_id == loss.round_id]
        if len({item.member for item in losses}) > fault_limit and any(item.is_recovery for item in losses):
            for entry in state.round.updates:
                mark_use(transition.tables, entry.member, entry.fingerprint, is_disclosed=True)
            transition.end_round(state.round.parent)
