"""The end of every masked round after the operators' recovery, which may have lost a committed decision.

Inspectors may have released seeds for that decision, and a second sum of most of its inputs would reveal the
others. The tolerated liars can claim anything, so a round ends once more than f validators have restarted
during it, of which one has run the recovery. A recovery restarts every validator that is not absent. Later
rounds must not repeat a lost round's pair seeds, so their contexts cover `State.log_loss_digest`.
"""

from msgspec.structs import replace

from fedvault.formats.encoding import Tag, compute_digest
from fedvault.formats.round_records import LogLossRecord, RestartRecord
from fedvault.formats.state import LogLoss
from fedvault.formats.thresholds import compute_fault_limit
from fedvault.ledger.restarts import apply_restart
from fedvault.ledger.training.adapter_uses import mark_use
from fedvault.ledger.transition import Transition


def _count_restart(transition: Transition, record: RestartRecord) -> None:
    state, has_lost_log = transition.state, isinstance(record, LogLossRecord)
    loss = LogLoss(
        state.round.round_id, record.member, isinstance(record, LogLossRecord) and record.is_recovery
    )
    losses = [item for item in state.log_losses if item.round_id == loss.round_id]
    members = {item.member for item in losses if not item.is_opening}
    fault_limit = compute_fault_limit(len(transition.config.validators))
    # The remaining restarts of one recovery must not end the next round too.
    if not has_lost_log and (len(members) > fault_limit or any(item.is_opening for item in losses)):
        return
    if loss not in losses:
        transition.state = replace(state, log_losses=(*state.log_losses, loss))
    if len(members | {loss.member}) > fault_limit and any(item.is_recovery for item in (*losses, loss)):
        for entry in state.round.updates:
            mark_use(transition.tables, entry.member, entry.fingerprint, is_disclosed=True)
        transition.end_round(state.round.parent)
        if (state := transition.state).masked_round:
            opening = LogLoss(state.round.round_id, record.member, is_recovery=False, is_opening=True)
            transition.state = replace(state, log_losses=(*state.log_losses, opening))


def apply_counted_restart(transition: Transition, record: RestartRecord) -> None:
    apply_restart(transition, record)
    if isinstance(record, LogLossRecord):
        digest = compute_digest(Tag.LOG_LOSSES, (transition.state.log_loss_digest, record.nonce))
        transition.state = replace(transition.state, log_loss_digest=digest)
    for _ in transition.iterate_tasks():
        if transition.state.masked_round:
            _count_restart(transition, record)
