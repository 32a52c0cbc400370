"""The rules of Simplex (Chan and Pass, 2023) for one epoch.

A vote signs (epoch, view, header digest). q equal votes form a notarization, nullification or finalization.

1. The leader of view v proposes a block on a notarized parent, with every view in between nullified.
2. A validator votes `notarize` for at most one block in v, after it has checked those certificates and every
   record.
3. On a notarization it enters v + 1 and votes `finalize`, unless it has voted `nullify` in v.
4. It votes `nullify` on timeout, on f + 1 `nullify` votes, for an invalid proposal or for a leader that is
   down, unless it has voted `finalize` in v. On a nullification it enters v + 1.
5. A finalization commits the block and its ancestors.
6. A vote, with the block and certificates that justify it, is durable before it is sent or counted. So is
   the chain of the highest notarized block, without which a validator does not vote: any one log then
   suffices to resume. With each heartbeat a validator repeats its open votes and reports its epoch, view and
   height. It fetches what it lacks.
7. The view timer runs only while a record is pending, a proposal is open or a notarized block is not
   finalized, so an idle ledger makes no blocks. A leader proposes an empty block only if its parent's
   finalization is late.
8. A block that changes the validator keys ends its epoch. Its descendants there are empty, serve only as its
   commit proof and never enter the chain. The next epoch starts at view 1. A validator outside the set does
   not vote.

The paper has one validator set, fixed timeouts and no restarts. Rules 6 to 8, and every cause in rule 4 but
the timeout, are additions. A certificate for any later view moves a validator past that view at once.

Votes go to all. Only the `finalize` votes for a few updates that complete no round go to the leader, which
sends the certificate to all, and to the validators whose clients wait for those updates.

The leader of view v is validator `v * s mod n`, where s is the first number from `round(0.382 n)` that is
coprime to n, so neighbors in the member list do not lead consecutive views. A killed leader costs one
nullified view. A paused one costs the view timeout, or 1.4 times that for a background record. A faulty
validator adds at most one empty block in each view that it leads, and cannot make an idle ledger enter a
further view.
"""

from collections.abc import Callable, Iterable
from typing import TypeAlias

from fedvault.consensus.block_tree import BlockNode, BlockTree
from fedvault.consensus.closing import find_missing_after
from fedvault.consensus.context import ReplicaContext
from fedvault.consensus.log_entries import BlockEntry, CertificateEntry, VoteEntry
from fedvault.consensus.messages import VOTE_TAGS, BlockProposal, Vote, VoteCertificate, VoteKind
from fedvault.consensus.settings import MAX_RELAYED_SHARE, VIEW_WINDOW
from fedvault.consensus.tally import VoteTally
from fedvault.consensus.voter import Voter
from fedvault.errors import FedvaultError
from fedvault.formats.encoding import ZERO_DIGEST
from fedvault.formats.records import Record
from fedvault.formats.round_records import UpdateRecord
from fedvault.ledger.executor import Snapshot
from fedvault.ledger.proofs import verify_certificate

# A CandidateSource returns the records for a block, given the digests of those in its uncommitted ancestors,
# and whether the block is proposed even without any.
CandidateSource: TypeAlias = Callable[[set[bytes], bool], list[Record]]
# A SubmitterSource returns the key of the validator that a record's client waits at, if it is known.
SubmitterSource: TypeAlias = Callable[[bytes], bytes | None]


class Simplex:
    """A validator's state under the Simplex rules in one epoch.

    The `receive_*` methods only store what is valid; the `apply_*` methods then act on the whole batch.
    """

    def __init__(self, context: ReplicaContext, voter: Voter) -> None:
        self._context, self._voter, self._validators = context, voter, context.validators
        self.tree = BlockTree(context)
        self._tally = VoteTally(context)
        self.proposals: dict[int, BlockNode] = {}
        self._uncounted_votes: list[Vote] = []
        self._relayed_votes: list[tuple[int, Vote]] = []
        self._view = 0
        self._timer_start_ms: int | None = None
        self._finalization_due_ms = context.now_ms + context.timeout.duration_ms // 4
        self._rejected_view = 0
        self._empty_candidates: tuple[bytes, list[Record]] | None = None
        self.prune_committed()
        for entry in voter.get_loaded_entries(self.tree.epoch):
            match entry:
                case VoteEntry(vote):
                    self._uncounted_votes.append(vote)
                case BlockEntry(block) if block.header.view > self.tree.committed_view:
                    self.tree.add_block(block).is_logged = True
                case CertificateEntry(item) if self.tree.is_needed(item.kind, item.quorum.view):
                    self.tree.add_certificate(item)

    def prune_committed(self) -> None:
        """Adopt the ledger's head, which may come from a batch, with the finalization that proves it."""
        tree, finalization = self.tree, self._context.ledger.head_commit.finalization
        if finalization and finalization.epoch == tree.epoch and finalization.view > tree.finalized_view:
            self._add_certificate(VoteCertificate(VoteKind.FINALIZE, finalization))
        tree.prune_committed()
        self.proposals = {view: node for view, node in self.proposals.items() if view > tree.committed_view}
        self._voter.raise_floor((tree.epoch, tree.committed_view))

    def receive_vote(self, signer: int, vote: Vote) -> None:
        # Votes beyond a quorum are dropped here, before their signatures are verified.
        if abs(vote.view - self.tree.view) > VIEW_WINDOW or not self.tree.is_needed(vote.kind, vote.view):
            return
        if certificate := self._tally.add_vote(signer, vote):
            self._add_certificate(certificate)
            context = self._context
            context.detector.expect_votes(context.now_ms, context.timeout.duration_ms // 2)
            if self._is_relayed(vote) and self._validators.get_leader(vote.view) == context.own_key:
                context.send(self._validators.peers, certificate)

    def count_missing_votes(self, vote: Vote) -> int:
        """Return how many more votes like `vote` can complete a certificate; at most a quorum."""
        is_needed = self.tree.is_needed(vote.kind, vote.view)
        return self._validators.quorum - is_needed * self._tally.count_votes(vote.view, vote.kind)

    def receive_certificates(self, certificates: Iterable[VoteCertificate]) -> None:
        """Raise IntegrityError at the first needed certificate that is invalid."""
        for certificate in certificates:
            kind, quorum = certificate.kind, certificate.quorum
            if quorum.epoch == self.tree.epoch and self.tree.is_needed(kind, quorum.view):
                verify_certificate(
                    self._validators.keys, VOTE_TAGS[kind], self._context.consortium_id, quorum
                )
                self._add_certificate(certificate)

    def admit_proposal(self, sender: bytes, view: int, certificates: Iterable[VoteCertificate]) -> bool:
        """Store the leader's `certificates`, and return whether its block for `view` would be stored."""
        if sender != self._validators.get_leader(view) or view in self.proposals:
            return False
        self.receive_certificates(certificates)
        return view > self.tree.committed_view and abs(view - self.tree.view) <= VIEW_WINDOW

    def receive_proposal(self, sender: bytes, proposal: BlockProposal) -> bool:
        """Return whether `proposal` was stored: at most one for each view."""
        view = proposal.block.header.view
        if not self.admit_proposal(sender, view, proposal.certificates):
            return False
        self.proposals[view] = self.tree.add_block(proposal.block)
        self._context.timeout.record_proposal(view)
        return True

    def count_own_votes(self) -> None:
        """Count the votes of the previous call. They are durable now, so a certificate may contain them."""
        votes, self._uncounted_votes = self._uncounted_votes, []
        if self._validators.own_index is not None:
            for vote in votes:
                self.receive_vote(self._validators.own_index, vote)

    def _add_certificate(self, certificate: VoteCertificate) -> None:
        context, view = self._context, certificate.quorum.view
        if certificate.kind is not VoteKind.NULLIFY and view > self.tree.notarized_view:
            elapsed_ms = 0
            if view == self._view and self._timer_start_ms is not None:
                context.timeout.record_notarization(elapsed_ms := context.now_ms - self._timer_start_ms)
            # The second round of votes takes about as long as the first.
            timeout_ms = context.timeout.duration_ms
            wait_ms = min(timeout_ms // 4 + 2 * elapsed_ms, 3 * timeout_ms // 4)
            self._finalization_due_ms = context.now_ms + wait_ms
        self.tree.add_certificate(certificate)
        self._voter.add_entry(CertificateEntry(certificate))

    def _can_vote(self, view: int, kind: VoteKind) -> bool:
        return self._voter.can_vote(view, kind) and self.tree.find_notarized_chain() is not None

    def _log_blocks(self, nodes: Iterable[BlockNode]) -> None:
        for node in nodes:
            if not node.is_logged:
                node.is_logged = True
                self._voter.add_entry(BlockEntry(node.block))

    def apply_voting_rules(self, find_submitter: SubmitterSource) -> None:
        """Rules 2 and 3."""
        tree = self.tree
        if tree.view != self._view:
            self._view, self._timer_start_ms = tree.view, None
            self._tally.drop_views_below(max(tree.finalized_view + 1, tree.view - VIEW_WINDOW))
        view = tree.notarized_view
        if (
            view > tree.finalized_view
            and view not in tree.nullifications
            and self._can_vote(view, VoteKind.FINALIZE)
        ):
            digest = tree.notarizations[view].quorum.digest
            submitters = map(
                find_submitter, tree.nodes[digest].record_digests if digest in tree.nodes else ()
            )
            self._cast_vote(view, VoteKind.FINALIZE, digest, submitters)
        node = self.proposals.get(tree.view)
        if node and self._rejected_view != tree.view and self._can_vote(tree.view, VoteKind.NOTARIZE):
            self._vote_on_proposal(node)

    def _vote_on_proposal(self, node: BlockNode) -> None:
        parent = self.tree.find_parent(node.block.header.parent)
        if parent is None:
            return
        try:
            node.snapshot = self._context.ledger.execute_block(parent, node.block)
        except FedvaultError:
            self._rejected_view = self.tree.view
            return
        self._cast_notarize_vote(node)

    def _cast_notarize_vote(self, node: BlockNode) -> None:
        self._log_blocks([node])
        self._cast_vote(self.tree.view, VoteKind.NOTARIZE, node.digest)
        self._timer_start_ms = self._context.now_ms

    def apply_leader_rule(
        self, get_candidates: CandidateSource, send_proposal: Callable[[BlockProposal], None]
    ) -> None:
        """Rule 1, and the leader's part of rule 7."""
        context, tree = self._context, self.tree
        if self._validators.get_leader(tree.view) != context.own_key:
            return
        if not self._voter.can_vote(tree.view, VoteKind.NOTARIZE) or not (parent := tree.find_parent()):
            return
        # The parent's finalization usually arrives a moment later. An empty block proposed before that would
        # only delay the next record by a view.
        needs_block = tree.notarized_view > tree.finalized_view and (
            tree.notarized_view in tree.nullifications or context.is_due(self._finalization_due_ms)
        )
        candidates = get_candidates(tree.collect_record_digests(parent.digest), needs_block)
        if not needs_block and (not candidates or (parent.digest, candidates) == self._empty_candidates):
            return
        snapshot = context.ledger.build_block(parent, tree.epoch, tree.view, candidates)
        if not needs_block and not snapshot.block.records:
            self._empty_candidates = (parent.digest, candidates)
            return
        # A proposal is not a vote, and a second one after a crash is harmless, so it need not await the log.
        certificates = tree.get_certificates(max(tree.notarized_view, tree.committed_view) + 1, tree.view - 1)
        send_proposal(BlockProposal(snapshot.block, certificates))
        node = self.proposals[tree.view] = tree.add_block(snapshot.block, snapshot)
        self._cast_notarize_vote(node)

    def apply_timeout_rule(self, has_pending_records: bool) -> bool:
        """Rules 4 and 7. Return whether the view timer has just expired."""
        context, tree, view = self._context, self.tree, self.tree.view
        self._broadcast_overdue_votes()
        context.detector.suspect_missing_voters(context.now_ms)
        if not self._can_vote(view, VoteKind.NULLIFY):
            return False
        leader, has_proposal = self._validators.get_leader(view), view in self.proposals
        if (
            self._tally.count_votes(view, VoteKind.NULLIFY) > self._validators.fault_limit
            or self._rejected_view == view
            or (not has_proposal and context.is_down(leader))
        ):
            self._cast_vote(view, VoteKind.NULLIFY, ZERO_DIGEST)
            return False
        if not (has_pending_records or has_proposal or tree.notarized_view > tree.finalized_view):
            self._timer_start_ms = None
            return False
        if self._timer_start_ms is None:
            self._timer_start_ms = context.now_ms
        if not context.is_due(self._timer_start_ms + context.timeout.duration_ms):
            return False
        context.timeout.record_expiry(view, has_proposal, self._validators.fault_limit)
        if not has_proposal:
            context.detector.suspect_peer(leader)
        self._cast_vote(view, VoteKind.NULLIFY, ZERO_DIGEST)
        return True

    def _is_relayed(self, vote: Vote) -> bool:
        if self._context.settings.votes_through_leader:
            return vote.kind is not VoteKind.NULLIFY
        node = self.tree.nodes.get(vote.digest)
        if vote.kind is not VoteKind.FINALIZE or node is None or node.snapshot is None:
            return False
        records = node.block.records
        tasks = {item.signed.statement.task if isinstance(item, UpdateRecord) else None for item in records}
        return 0 < len(records) < MAX_RELAYED_SHARE * len(self._validators.peers) - 1 and all(
            task and find_missing_after(task, node.snapshot) for task in tasks
        )

    def _cast_vote(
        self, view: int, kind: VoteKind, digest: bytes, submitters: Iterable[bytes | None] = ()
    ) -> None:
        context, leader, recipients = self._context, self._validators.get_leader(view), self._validators.peers
        self._log_blocks(self.tree.find_notarized_chain() or ())
        vote = self._voter.sign_vote(view, kind, digest)
        self._uncounted_votes.append(vote)
        context.set_timer(context.now_ms)
        if self._is_relayed(vote) and not context.is_down(leader):
            collectors: set[bytes | None]
            if context.settings.votes_through_leader:
                collectors, due_ms = {leader}, context.now_ms + context.timeout.duration_ms // 4
            else:
                collectors, due_ms = {leader, *submitters}, self._finalization_due_ms
            if None not in collectors:
                self._relayed_votes.append((due_ms, vote))
                recipients = tuple(key for key in recipients if key in collectors)
        context.send_after_log(recipients, vote)

    def _broadcast_overdue_votes(self) -> None:
        """A vote that went to the leader goes to all if the leader's certificate is late."""
        relayed_votes, self._relayed_votes = self._relayed_votes, []
        for deadline_ms, vote in relayed_votes:
            if not self.tree.is_needed(vote.kind, vote.view):
                continue
            if self._context.is_due(deadline_ms):
                self._context.send_after_log(self._validators.peers, vote)
            else:
                self._relayed_votes.append((deadline_ms, vote))

    def resend_votes(self) -> None:
        """Rule 6: repeat the votes that may still complete a certificate."""
        tree = self.tree
        for view, kind in (
            (tree.notarized_view, VoteKind.FINALIZE),
            (tree.view, VoteKind.NOTARIZE),
            (tree.view, VoteKind.NULLIFY),
        ):
            if tree.is_needed(kind, view) and (vote := self._voter.get_vote(view, kind)):
                self._context.send_after_log(self._validators.peers, vote)

    def get_proposed_snapshot(self) -> Snapshot | None:
        node = self.proposals.get(self.tree.view)
        return node.snapshot if node else None

    def collect_proposed_records(self) -> set[bytes]:
        """Return the digests of the records in the current proposal and the highest notarized chain."""
        tree = self.tree
        notarization, node = tree.notarizations.get(tree.notarized_view), self.proposals.get(tree.view)
        digests = tree.collect_record_digests(notarization.quorum.digest) if notarization else set()
        return digests.union(node.record_digests) if node else digests

    def get_next_leaders(self) -> list[bytes]:
        """Return the next two leaders that are up and have yet to propose."""
        context, leaders = self._context, []
        for view in range(self.tree.view, self.tree.view + len(self._validators.keys)):
            leader = self._validators.get_leader(view)
            is_up = self._voter.is_voting if leader == context.own_key else not context.is_down(leader)
            if is_up and view not in self.proposals:
                leaders.append(leader)
                if len(leaders) == 2:
                    break
        return leaders
