"""The only place where a replica signs a consensus vote, and the contents of its vote log."""

from collections.abc import Sequence

from fedvault.consensus.context import ReplicaContext
from fedvault.consensus.effects import AppendLog, CreateLog, DiscardLog, Effect
from fedvault.consensus.log_entries import (
    FloorEntry,
    LogEntry,
    Position,
    VoteEntry,
    compact_entries,
    get_entry_position,
    get_floor,
)
from fedvault.consensus.messages import VOTE_TAGS, Vote, VoteKind
from fedvault.formats.signatures import is_signature_valid

_EXCLUDED_KINDS = {
    VoteKind.NOTARIZE: (VoteKind.NOTARIZE,),
    VoteKind.NULLIFY: (VoteKind.NULLIFY, VoteKind.FINALIZE),
    VoteKind.FINALIZE: (VoteKind.NULLIFY, VoteKind.FINALIZE),
}


class Voter:
    """The signer of a replica's votes, which logs each one first.

    `log_entries` is None without a log. The restart rules set `is_enabled`. `is_log_empty` holds for the log
    of the founding, until its first use.
    """

    def __init__(self, context: ReplicaContext, log_entries: Sequence[LogEntry] | None) -> None:
        self._context = context
        self.has_log = log_entries is not None
        self.is_log_empty = self.has_log and not log_entries
        self.is_enabled = False
        self._loaded_entries = compact_entries(log_entries or ())
        self.floor = get_floor(self._loaded_entries)
        self._votes = {
            (entry.vote.epoch, entry.vote.view, entry.vote.kind): entry.vote
            for entry in self._loaded_entries
            if isinstance(entry, VoteEntry)
        }
        # Blocks, certificates and floors are written with the next vote: only a vote needs an fdatasync.
        self._unwritten_entries: list[LogEntry] = []
        self._has_unwritten_vote = False
        self._log_effects: list[Effect] = []

    @property
    def is_voting(self) -> bool:
        context = self._context
        return (
            self.is_enabled and context.validators.own_index is not None and not context.ledger.ending_commit
        )

    def get_loaded_entries(self, epoch: int) -> list[LogEntry]:
        return [entry for entry in self._loaded_entries if get_entry_position(entry)[0] == epoch]

    def get_vote(self, view: int, kind: VoteKind) -> Vote | None:
        return self._votes.get((self._context.validators.epoch, view, kind))

    def can_vote(self, view: int, kind: VoteKind) -> bool:
        """At most one notarize vote in a view, and at most one of nullify and finalize."""
        return (
            self.is_voting
            and (self._context.validators.epoch, view) > self.floor
            and not any(self.get_vote(view, excluded) for excluded in _EXCLUDED_KINDS[kind])
        )

    def sign_vote(self, view: int, kind: VoteKind, digest: bytes) -> Vote:
        """The caller must not use the vote before the effects of this call have been executed."""
        if not self.can_vote(view, kind):
            raise AssertionError(f"a {kind.name} vote is not permitted in view {view}")
        context = self._context
        epoch = context.validators.epoch
        signature = context.signing_key.sign(VOTE_TAGS[kind], context.consortium_id, (epoch, view, digest))
        vote = self._votes[epoch, view, kind] = Vote(kind, epoch, view, digest, signature)
        self._unwritten_entries.append(VoteEntry(vote))
        self._has_unwritten_vote = True
        return vote

    def add_entry(self, entry: LogEntry) -> None:
        self._unwritten_entries.append(entry)

    def raise_floor(self, position: Position) -> None:
        """`position` is committed, so no vote at or below it is needed again."""
        if position > self.floor:
            self.floor = position
            self._votes = {key: vote for key, vote in self._votes.items() if key[:2] > position}
            self._unwritten_entries = compact_entries([*self._unwritten_entries, FloorEntry(*position)])

    def is_vote_forgotten(self, vote: Vote) -> bool:
        """Return whether `vote` has this validator's signature, and the log should hold it but does not."""
        logged = self._votes.get((vote.epoch, vote.view, vote.kind))
        if (vote.epoch, vote.view) <= self.floor or (logged and logged.digest == vote.digest):
            return False
        context, value = self._context, (vote.epoch, vote.view, vote.digest)
        return is_signature_valid(
            context.own_key, VOTE_TAGS[vote.kind], context.consortium_id, value, vote.signature
        )

    def discard_log(self) -> None:
        self.has_log = self.is_log_empty = False
        self._log_effects.append(DiscardLog())

    def create_log(self) -> None:
        """Create a log that permits votes only above `floor`."""
        entries = compact_entries([*self._loaded_entries, *self._unwritten_entries, FloorEntry(*self.floor)])
        self.has_log, self.is_log_empty, self._unwritten_entries = True, False, []
        self._log_effects.append(CreateLog(tuple(entries)))

    def take_log_effects(self) -> list[Effect]:
        effects, self._log_effects = self._log_effects, []
        if self._has_unwritten_vote:
            effects.append(AppendLog(tuple(self._unwritten_entries)))
            self._unwritten_entries, self._has_unwritten_vote = [], False
        return effects
