"""A validator's vote to end a period that no round has ended, and the tick record that a quorum forms."""

from fedvault.consensus.context import ReplicaContext
from fedvault.consensus.messages import TickVote
from fedvault.consensus.pool import RecordPool
from fedvault.formats.encoding import Tag
from fedvault.formats.round_records import TickRecord
from fedvault.formats.signatures import is_signature_valid
from fedvault.formats.statements import ValidatorSignatures

# The timeout is twice the default deadline, so that the rounds of `default` end the periods while that task
# advances.
PERIOD_TIMEOUT_MS = 20 * 60_000


class TickVoter:
    """A validator's vote to end a period, and the tally of all such votes.

    Votes are repeated with each heartbeat, so one for a later period is simply dropped.
    """

    def __init__(self, context: ReplicaContext, pool: RecordPool) -> None:
        self._context, self._pool = context, pool
        self._epoch = self._period = -1
        self._start_ms = context.now_ms
        self._signatures: dict[int, bytes] = {}
        self.apply_commit()

    def apply_commit(self) -> None:
        state = self._context.ledger.head.state
        if state.period != self._period:
            self._start_ms = self._context.now_ms
        if (state.epoch, state.period) != (self._epoch, self._period):
            self._epoch, self._period, self._signatures = state.epoch, state.period, {}

    def send_due_vote(self) -> None:
        context, value = self._context, (self._epoch, self._period)
        if context.now_ms >= self._start_ms + PERIOD_TIMEOUT_MS and context.validators.own_index is not None:
            vote = TickVote(*value, context.signing_key.sign(Tag.TICK, context.consortium_id, value))
            context.send(context.validators.peers, vote)
            self.receive_vote(context.validators.own_index, vote)

    def receive_vote(self, signer: int, vote: TickVote) -> None:
        context, value = self._context, (self._epoch, self._period)
        if signer in self._signatures or (vote.epoch, vote.period) != value:
            return
        if is_signature_valid(
            context.validators.keys[signer], Tag.TICK, context.consortium_id, value, vote.signature
        ):
            self._signatures[signer] = vote.signature
            if len(self._signatures) == context.validators.quorum:
                self._pool.add_own_record(
                    TickRecord(vote.period, ValidatorSignatures.from_mapping(self._signatures))
                )
