"""A validator as a deterministic state machine: events and the time go in, effects come out."""

from collections import deque
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress

from fedvault.consensus.block_tree import BlockTree
from fedvault.consensus.bursts import LEADER_MARGIN, TIMER_MARGIN, BurstCollector
from fedvault.consensus.closing import TaskClosers
from fedvault.consensus.conflicts import ConflictDetector
from fedvault.consensus.context import ReplicaContext, ValidatorSet
from fedvault.consensus.effects import BarrierReached, BlocksCommitted, Effect
from fedvault.consensus.events import (
    BarrierRequested,
    BatchFetched,
    EpochsOffered,
    Event,
    MessageReceived,
    PeerDisconnected,
    RecordSubmitted,
    RoundReserved,
)
from fedvault.consensus.forwarding import RecordForwarder
from fedvault.consensus.log_entries import LogEntry, Position
from fedvault.consensus.messages import (
    BlockProposal,
    CloseVote,
    Heartbeat,
    Message,
    PendingRecords,
    ProposalOutline,
    RecordOffer,
    RecordRequest,
    RestartProbe,
    RestartReply,
    SyncRequest,
    SyncResponse,
    TickVote,
    Vote,
    VoteCertificate,
    VoteKind,
)
from fedvault.consensus.outlines import BlockAssembler, shorten_proposal
from fedvault.consensus.pool import RecordPool
from fedvault.consensus.restart import RestartProtocol
from fedvault.consensus.settings import CLOCK_JITTER_MS, MAX_NEXT_EPOCH_MESSAGES_PER_SENDER, ReplicaSettings
from fedvault.consensus.simplex import Simplex
from fedvault.consensus.sync import Synchronizer, create_sync_response, is_ahead
from fedvault.consensus.ticks import TickVoter
from fedvault.consensus.voter import Voter
from fedvault.errors import IntegrityError
from fedvault.formats.blocks import MAX_BLOCK_BYTES, BlockBatch, EpochProof
from fedvault.formats.config import Member
from fedvault.formats.encoding import encode
from fedvault.formats.records import Record
from fedvault.formats.signatures import SigningKey
from fedvault.ledger.chain import ConflictingChainError, Ledger
from fedvault.ledger.executor import Snapshot
from fedvault.ledger.tables import Tables
from fedvault.ledger.upgrades import find_next_upgrade


class Replica:
    """One start of a validator. Call `handle_events` once right after construction.

    `log_entries` is the content of the vote log: empty for a new one, None if it is missing or corrupt.
    `nonce` is 32 random bytes that no earlier start has used. `now_ms` is monotonic, with any origin.

    `offline_members` orders the operators' recovery after more than f lost logs: without a log, the
    replica creates one as soon as every validator except those members has told it what it knows. With a
    log, it only reports the recovery in its restart record.
    """

    def __init__(
        self,
        ledger: Ledger,
        signing_key: SigningKey,
        log_entries: Sequence[LogEntry] | None,
        nonce: bytes,
        now_ms: int,
        settings: ReplicaSettings | None = None,
        offline_members: frozenset[str] | None = None,
        is_receiving: Callable[[bytes], bool] = lambda _: False,
    ) -> None:
        self.ledger = ledger
        context = self._context = ReplicaContext(ledger, signing_key, settings or ReplicaSettings(), now_ms)
        self._voter = Voter(context, log_entries)
        self._simplex = Simplex(context, self._voter)
        self._pool = RecordPool(context)
        self._forwarder = RecordForwarder(context, self._pool)
        self._assembler = BlockAssembler(context, self._pool, self._receive_message)
        self._closer, self._ticks = TaskClosers(context, self._pool), TickVoter(context, self._pool)
        self._bursts = BurstCollector(context, self._pool, self._closer)
        self._synchronizer, self._conflicts = Synchronizer(context, is_receiving), ConflictDetector(context)
        self._restart = RestartProtocol(context, self._voter, self._pool, nonce, offline_members)
        self._last_votes: dict[bytes, Vote] = {}
        self._next_epoch_messages: dict[bytes, deque[Message]] = {}
        # The highest barrier id that waits for each position.
        self._barriers: dict[Position, int] = {}
        # A response is expensive, so a call creates only one, for the sender that has waited longest.
        self._sync_requests: dict[bytes, SyncRequest] = {}
        self._next_heartbeat_ms = now_ms
        # The latest heartbeat that went to all, and its Unix time in heartbeat intervals.
        self._last_heartbeat: Heartbeat | None = None
        self._last_heartbeat_index = 0
        self._request_upgrade()

    def _request_upgrade(self) -> None:
        ledger = self.ledger
        if ledger.is_catching_up:
            return
        if record := find_next_upgrade(ledger.head, Tables(ledger.tables.read_value)):
            self._pool.add_own_record(record)

    @property
    def is_voting(self) -> bool:
        return self._voter.is_voting

    @property
    def is_ready(self) -> bool:
        """Whether the validator has caught up and votes. Only then may it answer clients."""
        return self.is_voting and not self.ledger.is_catching_up

    @property
    def barrier_position(self) -> Position:
        """The position whose commit answers a read barrier that arrives now."""
        return self.block_tree.epoch, self.block_tree.notarized_view

    def is_committed(self, position: Position) -> bool:
        return position <= (self.block_tree.epoch, self.block_tree.committed_view)

    @property
    def view_timeout_ms(self) -> int:
        return self._context.timeout.duration_ms

    @property
    def validators(self) -> ValidatorSet:
        return self._context.validators

    @property
    def block_tree(self) -> BlockTree:
        """The current epoch's uncommitted blocks and certificates."""
        return self._simplex.tree

    @property
    def view(self) -> int:
        return self.block_tree.view

    def get_deadline_ms(self, task: str) -> int | None:
        """Return the deadline of the task's open round, on the clock of `now_ms`."""
        return self._closer.closers[task].extended_deadline_ms

    def get_time_left_ms(self, task: str) -> int:
        return self._closer.closers[task].get_time_left_ms()

    def set_unix_offset(self, offset_ms: int) -> None:
        """Set the Unix time minus `now_ms`. Close votes carry that time, and nothing depends on it."""
        self._context.unix_offset_ms = offset_ms

    def list_bootstrap_sources(self) -> list[Member]:
        """Return the validators to ask for blocks under any key, if the head does not advance.

        A ready replica asks those that seem down: their key or its own may have changed in a later block.
        """
        config = self.ledger.head.config
        return [
            member
            for member, key in zip(config.validators, config.validator_keys, strict=True)
            if not self.is_ready or self._context.is_down(key)
        ]

    def may_admit_key(self, key: bytes) -> bool:
        """Return whether a block that is committed elsewhere may have given `key` an identity."""
        tree = self.block_tree
        return (
            not self.is_ready
            or bool(tree.missing_digests)
            or any(key in node.snapshot.config.identities for node in tree.nodes.values() if node.snapshot)
        )

    def get_gauges(self) -> dict[str, float]:
        return {
            "epoch": self.validators.epoch,
            "view": self.view,
            "view_timeout_seconds": self.view_timeout_ms / 1000,
            "slowdown": self._context.slowdown.factor,
            "pending_records": self._pool.record_count,
            "down_validators": sum(map(self._context.is_down, self.validators.peers)),
            "has_vote_log": int(self._voter.has_log),
        }

    def get_batch_size(self, event: Event) -> int:
        """Return how many events, up to `event`, may be collected before `handle_events` is due.

        Most messages are votes that complete no certificate, or heartbeats without news.
        """
        message = event.message if isinstance(event, MessageReceived) and self.is_ready else None
        if isinstance(message, Vote):
            is_counted = message.kind is not VoteKind.NULLIFY and message.epoch == self.block_tree.epoch
            return self._simplex.count_missing_votes(message) if is_counted else 1
        if isinstance(message, Heartbeat) and message.is_voting:
            return 1 if is_ahead(message, self._create_heartbeat()) else len(self.validators.keys)
        return 1

    def handle_events(self, events: Iterable[Event], now_ms: int) -> list[Effect]:
        """Apply `events` and whatever is due at `now_ms`. Invalid messages are ignored."""
        context = self._context
        context.advance_time(now_ms)
        self._simplex.count_own_votes()
        for event in events:
            match event:
                case MessageReceived(sender, message):
                    self._receive_message(sender, message)
                case PeerDisconnected(peer):
                    context.detector.suspect_peer(peer)
                case RecordSubmitted(sender, record):
                    self._pool.add_submitted_record(sender, record)
                case RoundReserved(round_id, member):
                    self._bursts.add_reservation(round_id, member)
                case BarrierRequested(barrier_id):
                    self._begin_barrier(barrier_id)
                case BatchFetched(batch):
                    with suppress(IntegrityError):
                        self._apply_batch(batch)
                case EpochsOffered(proofs):
                    self._adopt_epochs(proofs)
        self._forwarder.answer_requests()
        if conflict := self._conflicts.find_conflict():
            context.effects = [conflict]
            context.set_timer(now_ms + context.detector.heartbeat_interval_ms)
        else:
            self._apply_rules()
        return context.take_effects(self._voter.take_log_effects())

    def _adopt_epochs(self, proofs: Sequence[EpochProof]) -> None:
        ledger, epoch = self.ledger, self.ledger.verifier.epoch
        with suppress(IntegrityError):
            ledger.verifier.advance_epochs(proofs)
        if ledger.verifier.epoch > epoch:
            ledger.trusted_epoch = ledger.verifier.epoch

    def _apply_rules(self) -> None:
        context, voter = self._context, self._voter
        while True:
            if (commit := self.ledger.ending_commit) and commit.finalization:
                # This replica votes no more in the epoch, so peers that lack its end fetch the certificate.
                with suppress(IntegrityError):
                    self._simplex.receive_certificates(
                        [VoteCertificate(VoteKind.FINALIZE, commit.finalization)]
                    )
            tree = self.block_tree
            tree.missing_digests, tree.missing_view = {}, 0
            if not (snapshots := tree.commit_finalized()):
                break
            self._apply_commit(snapshots)
        self._pool.update_postponed_records()
        simplex, was_voting = self._simplex, voter.is_voting
        self._restart.apply_rules(simplex)
        simplex.apply_voting_rules(self._pool.find_submitter)
        if voter.is_voting:
            updates = self._pool.list_only_updates()
            burst = updates if self._bursts.is_burst(updates) else []
            self._closer.cast_due_votes(None, burst)
            simplex.apply_leader_rule(self._get_candidates, self._send_proposal)
            self._closer.cast_due_votes(simplex.get_proposed_snapshot(), burst)
        has_timed_out = simplex.apply_timeout_rule(
            self._pool.has_pending_records and not self._is_collecting(TIMER_MARGIN)
        )
        self._forwarder.forward_new_records(simplex)
        heartbeat = self._create_heartbeat()
        self._synchronizer.request_missing(tree, heartbeat, has_timed_out)
        self._answer_sync_request()
        self._finish_barriers()
        if context.is_due(self._next_heartbeat_ms) or voter.is_voting != was_voting:
            self._send_heartbeat(heartbeat)

    def _send_proposal(self, proposal: BlockProposal) -> None:
        self._context.send(self.validators.peers, shorten_proposal(proposal, self._pool))

    def _answer_sync_request(self) -> None:
        context, requests = self._context, self._sync_requests
        if sender := next(iter(requests), None):
            context.send((sender,), create_sync_response(context, self.block_tree, requests.pop(sender)))
        if requests:
            context.set_timer(context.now_ms)

    def _is_collecting(self, margin: int) -> bool:
        return not self._closer.get_close_records() and self._bursts.is_collecting(
            self._simplex.collect_proposed_records(), margin
        )

    def _get_candidates(self, excluded_digests: set[bytes], needs_block: bool) -> list[Record]:
        if not needs_block and self._is_collecting(LEADER_MARGIN):
            return []
        return self._pool.select_candidates(excluded_digests, self._closer.get_close_records())

    def _apply_commit(self, snapshots: list[Snapshot]) -> None:
        context = self._context
        context.effects.append(BlocksCommitted(tuple(snapshots)))
        buffered_messages: dict[bytes, deque[Message]] = {}
        if self.ledger.head.state.epoch == context.validators.epoch:
            self._simplex.prune_committed()
        else:
            context.load_validators()
            self._simplex = Simplex(context, self._voter)
            self._restart.begin_epoch()
            self._last_votes = {
                key: vote for key, vote in self._last_votes.items() if key in context.validators.indexes
            }
            buffered_messages, self._next_epoch_messages = self._next_epoch_messages, {}
            self._next_heartbeat_ms = context.now_ms
        self._pool.apply_commit(snapshots)
        self._assembler.drop_views_up_to((self.block_tree.epoch, self.block_tree.committed_view))
        self._bursts.apply_commit(snapshots)
        self._closer.apply_commit()
        self._ticks.apply_commit()
        self._request_upgrade()
        for sender, messages in buffered_messages.items():
            for message in messages:
                self._receive_message(sender, message)

    def _create_heartbeat(self) -> Heartbeat:
        tree, head = self.block_tree, self.ledger.head
        views = tree.view, tree.notarized_view, tree.finalized_view
        return Heartbeat(tree.epoch, *views, head.header.height, self.is_voting, head.digest)

    def _is_idle(self, heartbeat: Heartbeat) -> bool:
        """Return whether no peer should need `heartbeat`. One that is down may return, and lack blocks."""
        return (
            heartbeat == self._last_heartbeat
            and heartbeat.notarized_view == heartbeat.finalized_view
            and self.is_ready
            and not self._pool.record_count
            and not any(map(self._context.is_down, self.validators.peers))
        )

    def _send_heartbeat(self, heartbeat: Heartbeat) -> None:
        context = self._context
        context.slowdown.update_factor()
        # All validators send at the same Unix times, so a few wakeups receive every heartbeat (journal/2171).
        interval_ms = context.detector.heartbeat_interval_ms
        index, phase_ms = divmod(context.now_ms + context.unix_offset_ms + CLOCK_JITTER_MS, interval_ms)
        self._next_heartbeat_ms = context.now_ms + CLOCK_JITTER_MS + interval_ms - phase_ms
        context.set_timer(self._next_heartbeat_ms)
        self._forwarder.offer_waiting_records(self._simplex)
        # The index also changes with the clock and the interval, so the previous heartbeat's is compared.
        is_optional = index % 2 == 1 and index == self._last_heartbeat_index + 1
        if not (is_optional and context.detector.tolerates_omitted_heartbeat and self._is_idle(heartbeat)):
            context.send_after_log(context.validators.peers, heartbeat)
            self._last_heartbeat, self._last_heartbeat_index = heartbeat, index
        if self.is_voting:
            self._simplex.resend_votes()
            self._closer.resend_votes()
            self._ticks.send_due_vote()

    def _begin_barrier(self, barrier_id: int) -> None:
        tree, position = self.block_tree, self.barrier_position
        if tree.notarized_view > tree.finalized_view and position not in self._barriers:
            # Validators that lack this notarization would not start the block that commits it.
            self._context.send(self.validators.peers, tree.notarizations[tree.notarized_view])
        self._barriers[position] = barrier_id

    def _finish_barriers(self) -> None:
        for position in list(filter(self.is_committed, self._barriers)):
            self._context.effects.append(BarrierReached(self._barriers.pop(position)))

    def _receive_message(self, sender: bytes, message: Message) -> None:
        context = self._context
        signer = context.validators.indexes.get(sender)
        if signer is not None and isinstance(message, Heartbeat):
            self._conflicts.receive_heartbeat(sender, message)
        if sender not in self._conflicts.peers:
            context.detector.record_message(sender, context.now_ms)
        elif not isinstance(message, SyncRequest):
            return
        # A failed check of a peer's certificate, block or batch has changed nothing that it had not proven.
        with suppress(IntegrityError):
            if isinstance(message, SyncRequest):
                self._sync_requests[sender] = message
            elif signer is not None and sender != context.own_key:
                self._receive_validator_message(sender, signer, message)
            elif isinstance(message, Heartbeat) and message.height < self.ledger.head.header.height:
                context.send((sender,), self._create_heartbeat())

    def _receive_validator_message(self, sender: bytes, signer: int, message: Message) -> None:
        context, simplex = self._context, self._simplex
        match message:
            case Vote():
                context.detector.record_voting(sender, True)
                last_vote = self._last_votes.get(sender)
                if last_vote is None or (message.epoch, message.view) >= (last_vote.epoch, last_vote.view):
                    self._last_votes[sender] = message
                if self._is_current_epoch(sender, message, message.epoch):
                    simplex.receive_vote(signer, message)
            # A proposal is buffered before it is validated, and a message can be much larger than a block.
            case BlockProposal(block) if sum(map(len, map(encode, block.records))) <= MAX_BLOCK_BYTES:
                is_current = self._is_current_epoch(sender, message, block.header.epoch)
                if is_current and simplex.receive_proposal(sender, message):
                    for record in block.records:
                        self._pool.detect_conflict(record)
            case ProposalOutline(header):
                is_current = self._is_current_epoch(sender, message, header.epoch)
                if is_current and simplex.admit_proposal(sender, header.view, message.certificates):
                    self._assembler.add_outline(sender, message)
            case VoteCertificate():
                if self._is_current_epoch(sender, message, message.quorum.epoch):
                    simplex.receive_certificates([message])
            case CloseVote():
                if self._is_current_epoch(sender, message, message.epoch):
                    self._closer.receive_vote(signer, message)
            case TickVote():
                self._ticks.receive_vote(signer, message)
            case PendingRecords(height, records):
                for record in records:
                    self._pool.add_forwarded_record(sender, record, height)
                self._assembler.add_records(records)
            case RecordOffer():
                self._forwarder.receive_offer(sender, message)
            case RecordRequest():
                self._forwarder.receive_request(sender, message)
            case Heartbeat():
                context.detector.record_voting(sender, message.is_voting)
                self._synchronizer.receive_heartbeat(sender, message, self._create_heartbeat())
            case SyncResponse() if self._synchronizer.accept_response(sender):
                self._receive_sync_response(sender, message)
            case RestartProbe(nonce):
                certificates = tuple(simplex.tree.get_highest_certificates())
                last_vote = self._last_votes.get(sender)
                epoch = max(simplex.tree.epoch, self.ledger.trusted_epoch, self._voter.floor[0])
                reply = RestartReply(nonce, epoch, self._voter.has_log, certificates, last_vote)
                context.send_after_log((sender,), self._create_heartbeat())
                context.send_after_log((sender,), reply)
            case RestartReply():
                self._restart.receive_reply(sender, message, simplex)

    def _is_current_epoch(self, sender: bytes, message: Message, epoch: int) -> bool:
        """A message of the next epoch is kept until that begins: its sender may be a moment ahead."""
        if epoch == self.validators.epoch + 1:
            buffer = deque[Message](maxlen=MAX_NEXT_EPOCH_MESSAGES_PER_SENDER)
            self._next_epoch_messages.setdefault(sender, buffer).append(message)
        return epoch == self.validators.epoch

    def _apply_batch(self, batch: BlockBatch, sender: bytes | None = None) -> None:
        epoch = self.ledger.verifier.epoch
        try:
            snapshots = self.ledger.apply_batch(batch)
        except ConflictingChainError:
            self._conflicts.record_conflicting_batch(sender)
            raise
        except IntegrityError:
            if self.ledger.verifier.epoch > epoch:
                # The batch had one page of the missing epoch proofs.
                self._synchronizer.record_progress()
            raise
        if snapshots:
            self._apply_commit(snapshots)
            self._synchronizer.record_progress()

    def _receive_sync_response(self, sender: bytes, response: SyncResponse) -> None:
        if response.batch:
            self._apply_batch(response.batch, sender)
        self._simplex.receive_certificates(response.certificates)
        tree = self.block_tree
        for block in response.blocks:
            header = block.header
            if header.compute_digest() in tree.missing_digests and (
                header.epoch == tree.epoch and header.view > tree.committed_view
            ):
                tree.add_block(block)
                self._synchronizer.record_progress()
