"""Decides when a validator that has just started may vote. Until then it answers no client.

- With an intact vote log, it sends a fresh nonce, waits for q - 1 replies from validators that have logs, and
  catches up to their highest certificate.
- With an old log it does the same, and discards the log if a reply has a vote of its own that the log lacks.
  An old log that goes undetected counts as one of the f faults until a restart record with the nonce commits.
- The empty log of the founding is valid for one start, which writes to it before it sends a restart record.
  So the validator discards an empty log if the ledger has such a record of its key.
- With a missing or corrupt log, it waits for the finalization of a view u whose chain has its restart record.
  It cannot have voted above u, so it creates a log that permits votes only there.
- With a missing, old or corrupt ledger database, it fetches and verifies the chain, at least up to the last
  commit that its log records.
- With the proof that the epoch of its head has ended, it does not vote in that epoch, whoever replies.

Restart records have the budget RESTARTS. The nonce ends with a sequence number, so that the uncommitted
records of earlier starts together take at most one. With none left, a validator without a log waits for the
next period, or for a rotation of its key.

After the loss of more than f logs, the remaining validators are no quorum. In the operators' recovery, each
validator without a log waits for a reply from every validator that is not absent, adopts the highest
certificate and creates a log. An empty disk names the validators of the genesis, whatever has happened since,
so at height 0 it also waits for a reply from a validator with a log. A finalized block survives if one of its
q finalizers kept its log and is present and honest, or if a present and honest validator has committed it.
The restart records of the validators that have the order, with a log or without, end every masked round; see
`ledger.training.recoveries`.
"""

from collections.abc import Iterator

from fedvault.consensus.context import ReplicaContext
from fedvault.consensus.messages import RestartProbe, RestartReply, Vote
from fedvault.consensus.pool import RecordPool
from fedvault.consensus.simplex import Simplex
from fedvault.consensus.voter import Voter
from fedvault.errors import FedvaultError
from fedvault.formats.config import LEDGER_VERSION
from fedvault.ledger.restarts import (
    convert_to_log_loss,
    create_restart_record,
    get_restart_balance,
    has_restart_record,
)
from fedvault.ledger.transition import DuplicateRecordError

PROBE_INTERVAL_MS = 500
# A validator with a vote log votes without a restart record, and leaves this balance for the loss of its log.
RESERVED_RESTARTS = 32


class RestartProtocol:
    """The steps between a validator's start and its first vote.

    `offline_members` is None except in the operators' recovery; see Replica.
    """

    def __init__(
        self,
        context: ReplicaContext,
        voter: Voter,
        pool: RecordPool,
        nonce: bytes,
        offline_members: frozenset[str] | None,
    ) -> None:
        self._context, self._voter, self._pool, self._nonce = context, voter, pool, nonce
        self._offline_members = None if voter.has_log else offline_members
        self._is_recovery = self._reports_log_loss = offline_members is not None
        self._is_nonce_committed = False
        self._checked_height: int | None = None
        self.begin_epoch()

    def begin_epoch(self) -> None:
        """Replies count only within one validator set."""
        self._repliers: set[bytes] = set()
        self._has_reply_with_log = False
        self._target_view: int | None = None
        self._next_probe_ms = self._context.now_ms

    @property
    def _is_forced(self) -> bool:
        return self._offline_members is not None and not self._voter.has_log

    @property
    def _is_probing(self) -> bool:
        return not self._voter.is_enabled and (self._voter.has_log or self._is_forced)

    def receive_reply(self, sender: bytes, reply: RestartReply, simplex: Simplex) -> None:
        if reply.nonce != self._nonce or not self._is_probing:
            return
        if self._voter.has_log and any(map(self._voter.is_vote_forgotten, self._extract_own_votes(reply))):
            self._voter.discard_log()
            self.begin_epoch()
            return
        # A reply from a later epoch cannot be verified yet. The probe is repeated after catching up.
        if reply.epoch <= self._context.validators.epoch and (reply.has_log or self._is_forced):
            simplex.receive_certificates(reply.certificates)
            self._repliers.add(sender)
            self._has_reply_with_log |= reply.has_log

    def _extract_own_votes(self, reply: RestartReply) -> Iterator[Vote]:
        if reply.last_vote:
            yield reply.last_vote
        for certificate in reply.certificates:
            quorum = certificate.quorum
            for signer, signature in zip(quorum.votes.signers, quorum.votes.signatures, strict=False):
                if signer == self._context.validators.own_index:
                    yield Vote(certificate.kind, quorum.epoch, quorum.view, quorum.digest, signature)
                    break

    def _has_enough_replies(self) -> bool:
        context, validators = self._context, self._context.validators
        if self._is_forced and not all(
            endpoint.public_key in self._repliers
            or endpoint.public_key == context.own_key
            or name in (self._offline_members or ())
            for name, endpoint in context.ledger.head.config.validator_endpoints.items()
        ):
            return False
        if self._is_forced and context.ledger.head.header.height == 0 and not self._has_reply_with_log:
            # The replies are requested again, because a peer may since have recovered its log.
            self._repliers.clear()
            return False
        return len(self._repliers) + (validators.own_index is not None) >= validators.quorum

    def _has_started_before(self) -> bool:
        context, own_index = self._context, self._context.validators.own_index
        return own_index is not None and has_restart_record(
            context.ledger.tables, context.ledger.head.config.validators[own_index].name, context.own_key
        )

    def apply_rules(self, simplex: Simplex) -> None:
        context, voter, tree = self._context, self._voter, simplex.tree
        if voter.is_log_empty and self._has_started_before():
            voter.discard_log()
            self.begin_epoch()
        self._reports_log_loss |= not voter.has_log
        if self._is_probing and self._target_view is None:
            if self._has_enough_replies():
                self._target_view = tree.finalized_view
            elif context.is_due(self._next_probe_ms):
                peers = tuple(key for key in context.validators.peers if key not in self._repliers)
                context.send(peers, RestartProbe(self._nonce))
                self._next_probe_ms = context.now_ms + PROBE_INTERVAL_MS
                context.set_timer(self._next_probe_ms)
        if not self._is_nonce_committed and (voter.is_enabled or not voter.has_log):
            self._submit_nonce()
        # While the ledger is catching up, its head has no finalization of its own, so a later view may have
        # begun before the crash.
        if (
            voter.is_enabled
            or context.ledger.is_catching_up
            or (tree.epoch, tree.committed_view) < voter.floor
        ):
            return
        if self._is_nonce_committed or (
            self._target_view is not None and tree.committed_view >= self._target_view
        ):
            if not voter.has_log or voter.is_log_empty:
                voter.create_log()
            voter.is_enabled = True
            context.set_timer(context.now_ms)

    def _submit_nonce(self) -> None:
        context, head = self._context, self._context.ledger.head
        own_index = context.validators.own_index
        if own_index is None or self._checked_height == head.header.height:
            return
        self._checked_height = head.header.height
        member, tables = head.config.validators[own_index], context.ledger.tables
        balance = get_restart_balance(tables, head.state.period, member.name, context.own_key)
        record = create_restart_record(
            context.consortium_id, tables, member.name, context.signing_key, self._nonce
        )
        if self._reports_log_loss and head.config.version == LEDGER_VERSION:
            record = convert_to_log_loss(
                context.consortium_id, context.signing_key, record, self._is_recovery
            )
        try:
            context.ledger.check_record(record)
        except DuplicateRecordError:
            self._is_nonce_committed = True
        except FedvaultError as error:
            if balance:
                raise AssertionError(f"the validator's own restart record is invalid: {error}") from error
        else:
            if balance > RESERVED_RESTARTS or self._reports_log_loss:
                self._pool.add_own_record(record)
