"""One real Replica, with the test in the role of every other validator."""

from fedvault.consensus import effects, messages
from fedvault.consensus.events import MessageReceived
from fedvault.consensus.messages import VOTE_TAGS, VoteCertificate, VoteKind
from fedvault.consensus.replica import Replica
from fedvault.formats.blocks import Block, QuorumCertificate
from fedvault.formats.encoding import ZERO_DIGEST
from fedvault.formats.records import compute_record_digest
from fedvault.formats.round_records import RestartRecord
from fedvault.ledger.restarts import create_restart_record
from tests.support.consortium import Consortium, create_digest, get_key


def create_restart(ledger, member, nonce, key_name="validator"):
    key = get_key(member, key_name)
    return create_restart_record(ledger.genesis.consortium_id, ledger.tables, member, key, nonce)


def expand_outline(replica, message):
    """Return the whole proposal for the `replica`'s own outline, and any other `message` unchanged."""
    if not isinstance(message, messages.ProposalOutline):
        return message
    node = replica.block_tree.nodes[message.header.compute_digest()]
    return messages.BlockProposal(node.block, message.certificates)


class ReplicaHarness:
    """The replica is validator 0, with round 1 open. `effects` collects what it has returned so far.

    `ledger` is the other validators' chain. Their proposals also commit the replica's restart record.
    """

    def __init__(self, member_count=4, settings=None, **options):
        self.consortium, self.settings = Consortium(member_count, **options), settings
        self.keys = self.consortium.genesis.config.validator_keys
        self.ledger, self.own_ledger = self.consortium.create_ledger(), self.consortium.create_ledger()
        self.now_ms, self.start_count, self.log, self.records = 0, 0, [], {}
        self.start()
        self.answer_probe()
        assert self.replica.is_ready

    def start(self):
        self.start_count += 1
        self.nonce, self.effects = create_digest("nonce", self.start_count), []
        key = get_key("member-00", "validator")
        self.replica = Replica(self.own_ledger, key, self.log, self.nonce, self.now_ms, self.settings)
        self.handle_events()

    def answer_probe(self, senders=None, last_vote=None, has_log=True, certificates=()):
        for sender in senders or range(1, self.replica.validators.quorum):
            self.receive(sender, messages.RestartReply(self.nonce, 0, has_log, certificates, last_vote))

    def handle_events(self, *events):
        for event in events:
            records = getattr(getattr(event, "message", None), "records", ())
            for record in [event.record] if hasattr(event, "record") else records:
                self.records[compute_record_digest(record)] = record
        while True:
            *batch, timer = self.replica.handle_events(events, self.now_ms)
            self.effects += batch
            for effect in batch:
                match effect:
                    case effects.AppendLog(entries):
                        self.log = [*self.log, *entries]
                    case effects.CreateLog(entries):
                        self.log = list(entries)
                    case effects.DiscardLog():
                        self.log = None
            self.timer_ms, events = timer.time_ms, ()
            if self.timer_ms > self.now_ms:
                return

    def receive(self, sender, *received):
        self.handle_events(*(MessageReceived(self.keys[sender], message) for message in received))

    def advance_time(self, duration_ms):
        """The other validators stay audible, so that none is considered down."""
        end_ms, heartbeat = self.now_ms + duration_ms, messages.Heartbeat(0, 0, 0, 0, 0, True)
        while self.now_ms < end_ms:
            self.now_ms = min(self.timer_ms, end_ms)
            self.handle_events(*(MessageReceived(key, heartbeat) for key in self.keys[1:]))

    def get_sends(self, message_type):
        sends = [effect for effect in self.effects if isinstance(effect, effects.Send)]
        return [send for send in sends if isinstance(send.message, message_type)]

    def get_sent(self, message_type):
        return [send.message for send in self.get_sends(message_type)]

    def get_vote_kinds(self, view):
        return {vote.kind for vote in self.get_sent(messages.Vote) if vote.view == view}

    def get_leader(self, view):
        return self.keys.index(self.replica.validators.get_leader(view))

    def become_leader(self):
        while self.get_leader(self.replica.view) != 0:
            self.receive(1, self.create_certificate(VoteKind.NULLIFY, self.replica.view))

    def get_offered_records(self):
        offers = self.get_sent(messages.RecordOffer)
        return [self.records.get(digest) for offer in offers for digest in offer.digests]

    def get_proposed_blocks(self):
        """An outline's digests name records that the replica has received."""
        blocks = []
        for message in self.get_sent(messages.BlockProposal | messages.ProposalOutline):
            if isinstance(message, messages.BlockProposal):
                blocks.append(message.block)
            else:
                records = [self.records[item] if isinstance(item, bytes) else item for item in message.items]
                blocks.append(Block(message.header, tuple(records)))
        return blocks

    def get_proposed_records(self):
        return [record for block in self.get_proposed_blocks() for record in block.records]

    def create_vote(self, signer, kind, view, digest=ZERO_DIGEST):
        signature = self.consortium.sign(self.keys[signer], VOTE_TAGS[kind], (0, view, digest))
        return messages.Vote(kind, 0, view, digest, signature)

    def create_certificate(self, kind, view, digest=ZERO_DIGEST):
        signers = range(1, self.replica.validators.quorum + 1)
        votes = self.consortium.sign_quorum(self.keys, VOTE_TAGS[kind], (0, view, digest), signers)
        return VoteCertificate(kind, QuorumCertificate(0, view, digest, votes))

    def build_block(self, view, *records, parent=None):
        pending = self.get_sent(messages.PendingRecords)
        restarts = [
            item for message in pending for item in message.records if isinstance(item, RestartRecord)
        ]
        return self.ledger.build_block(parent or self.ledger.head, 0, view, [*restarts, *records])

    def propose(self, *records, parent=None):
        """Send a proposal for the replica's view, and return its snapshot."""
        view = self.replica.view
        snapshot = self.build_block(view, *records, parent=parent)
        self.receive(self.get_leader(view), messages.BlockProposal(snapshot.block, ()))
        return snapshot

    def certify(self, kind, snapshot):
        self.receive(1, self.create_certificate(kind, snapshot.header.view, snapshot.digest))

    def commit(self, *records):
        """Commit a block of `records` on both ledgers, in the next view that the replica does not lead."""
        if self.get_leader(self.replica.view) == 0:
            self.receive(1, self.create_certificate(VoteKind.NULLIFY, self.replica.view))
        snapshot = self.propose(*self.consortium.add_decisions(self.ledger.head, *records))
        self.certify(VoteKind.FINALIZE, snapshot)
        self.ledger.commit(snapshot, self.own_ledger.head_commit)
        return snapshot

    def create_update(self, index, variant=0):
        return self.consortium.create_update(self.ledger.head, f"member-{index:02}", variant)
