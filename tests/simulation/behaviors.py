"""Byzantine validators. Each runs the real replica and changes what it sends."""

from contextlib import suppress

from msgspec import msgpack
from msgspec.structs import replace

from fedvault.consensus import messages
from fedvault.consensus.messages import VOTE_TAGS, BlockProposal, Vote, VoteKind
from fedvault.errors import FedvaultError, InvalidInputError
from fedvault.formats.encoding import ZERO_DIGEST, Tag, decode_typed, encode
from fedvault.formats.round_records import CloseRecord
from fedvault.ledger.prover import create_batch
from fedvault.ledger.restarts import create_restart_record
from tests.support.blocks import build_unchecked_block


class Behavior:
    """A behavior that sends what a correct validator would. Twins are two such nodes with one key."""

    # Whether `send_message` gets a whole proposal instead of its outline.
    changes_blocks = True

    def __init__(self, node):
        self.node, self.simulation, self.generator = node, node.simulation, node.simulation.generator

    def attach_replica(self):
        pass

    def observe_events(self, events):
        pass

    def send_message(self, recipients, message):
        self.transmit_message(recipients, message)

    def transmit_message(self, recipients, message):
        self.simulation.network.send_message(self.node, recipients, message)

    def sign_value(self, tag, value):
        return self.node.key.sign(tag, self.simulation.consortium.consortium_id, value)

    def transmit_vote(self, recipients, kind, epoch, view, digest):
        value = (epoch, view, ZERO_DIGEST if kind is VoteKind.NULLIFY else digest)
        # A replica that is still starting would take this vote as proof of an old disk and discard its log.
        if self.node.is_ready:
            self.transmit_message(recipients, Vote(kind, *value, self.sign_value(VOTE_TAGS[kind], value)))

    def transmit_proposal(self, recipients, proposal, snapshot):
        self.transmit_message(recipients, replace(proposal, block=snapshot.block))
        for kind in (VoteKind.NOTARIZE, VoteKind.FINALIZE):
            self.transmit_vote(recipients, kind, snapshot.header.epoch, snapshot.header.view, snapshot.digest)

    def select_recipients(self, recipients):
        return [key for key in recipients if self.generator.random() < 0.5]

    def get_parent(self, proposal):
        return self.node.replica.block_tree.execute_chain(proposal.block.header.parent)


class Equivocating(Behavior):
    """A validator that proposes two blocks, one possibly on an illegal parent, and casts every kind of vote
    for any block.
    """

    def observe_events(self, events):
        for event in events:
            if isinstance(
                message := getattr(event, "message", None), BlockProposal | messages.ProposalOutline
            ):
                header = getattr(message, "block", message).header
                for kind in VoteKind:
                    recipients = self.select_recipients(self.node.replica.validators.peers)
                    self.transmit_vote(recipients, kind, header.epoch, header.view, header.compute_digest())

    def send_message(self, recipients, message):
        if isinstance(message, BlockProposal):
            ledger, header, nonce = (
                self.node.replica.ledger,
                message.block.header,
                self.generator.randbytes(32),
            )
            parent = self.generator.choice((self.get_parent(message), ledger.head))
            record = create_restart_record(
                ledger.genesis.consortium_id,
                ledger.open_tables(parent),
                self.node.member,
                self.node.key,
                nonce,
            )
            deceived = self.select_recipients(recipients)
            self.transmit_proposal(
                deceived, message, ledger.build_block(parent, header.epoch, header.view, [record])
            )
            recipients = [key for key in recipients if key not in deceived]
        self.transmit_message(recipients, message)


class Censoring(Behavior):
    """A validator that votes to close every round at once, and proposes and forwards nothing but close
    records.
    """

    def attach_replica(self):
        ledger = self.node.replica.ledger
        build_block = ledger.build_block

        def build_censored_block(parent, epoch, view, candidates):
            if self.node.behavior:
                candidates = [record for record in candidates if isinstance(record, CloseRecord)]
            return build_block(parent, epoch, view, candidates)

        ledger.build_block = build_censored_block

    def send_message(self, recipients, message):
        if isinstance(message, messages.Heartbeat):
            for is_complete in (False, True):
                value = (message.epoch, self.node.replica.ledger.head.state.round.number, is_complete, 2**53)
                self.transmit_message(
                    recipients, messages.CloseVote(*value, self.sign_value(Tag.CLOSE, value))
                )
        if not isinstance(message, messages.PendingRecords):
            self.transmit_message(recipients, message)


class Forging(Behavior):
    """A validator whose well-formed blocks have a forged record, such as an early close with f votes."""

    def send_message(self, recipients, message):
        if isinstance(message, BlockProposal) and not message.block.header.is_trailer:
            parent, header = self.get_parent(message), message.block.header
            record = self.simulation.workload.forge_record(parent)
            with suppress(FedvaultError):
                snapshot = build_unchecked_block(
                    self.node.replica.ledger, parent, header.epoch, header.view, record
                )
                return self.transmit_proposal(recipients, message, snapshot)
        self.transmit_message(recipients, message)


class Stale(Behavior):
    """A validator that replays its own and others' old messages, and tells restarting validators that nothing
    has happened.
    """

    changes_blocks = False

    def __init__(self, node):
        super().__init__(node)
        self.history = []

    def observe_events(self, events):
        self.history += [event.message for event in events if hasattr(event, "message")]

    def send_message(self, recipients, message):
        self.history.append(message)
        if isinstance(message, messages.RestartReply):
            return self.transmit_message(recipients, replace(message, certificates=(), last_vote=None))
        same_type = [old for old in self.history[-200:] if type(old) is type(message)]
        self.transmit_message(recipients, self.generator.choice(same_type))


class Silent(Behavior):
    """A validator that sends only heartbeats, so that the others keep waiting for it."""

    def send_message(self, recipients, message):
        if isinstance(message, messages.Heartbeat):
            self.transmit_message(recipients, message)


class Withholding(Behavior):
    """A validator that helps only some validators to complete each certificate."""

    changes_blocks = False

    def send_message(self, recipients, message):
        is_heartbeat = isinstance(message, messages.Heartbeat)
        self.transmit_message(recipients if is_heartbeat else self.select_recipients(recipients), message)


class Hoarding(Behavior):
    """A validator that completes finalizations for itself only, and proves them just to validators that are
    catching up.

    If the validator set is going to change, it behaves correctly until a block ends the epoch.
    """

    def _is_hoarding(self):
        replica = self.node.replica
        headers = [node.block.header for node in replica.block_tree.nodes.values()]
        is_epoch_ending = replica.validators.epoch or any(header.next_validators for header in headers)
        return is_epoch_ending or not self.simulation.has_validator_changes

    def send_message(self, recipients, message):
        if not self._is_hoarding():
            self.transmit_message(recipients, message)
        elif isinstance(message, messages.SyncResponse) and (batch := message.batch):
            ledger = self.node.replica.ledger
            if len(batch.blocks) > 1:
                batch = create_batch(ledger, batch.blocks[0].header.height, 0, max_bytes=1)
                self.transmit_message(recipients, messages.SyncResponse(batch, (), ()))
        elif isinstance(message, BlockProposal):
            self.transmit_message(recipients, replace(message, certificates=()))
        elif getattr(message, "kind", None) is not VoteKind.FINALIZE:
            self.transmit_message(recipients, message)


class Flooding(Behavior):
    """A validator that sends votes for future views, false claims of progress, and certificates and proofs
    that are forged.
    """

    def send_message(self, recipients, message):
        offset = self.generator.choice((1, 5, 31, 10**6))
        match message:
            case messages.Heartbeat(epoch, view, height=height):
                for kind in VoteKind:
                    self.transmit_vote(recipients, kind, epoch, view + offset, self.generator.randbytes(32))
                record = self.simulation.workload.forge_record(self.node.replica.ledger.head)
                self.transmit_message(recipients, messages.PendingRecords(height + offset, (record,)))
                for certificate in self.node.replica.block_tree.get_highest_certificates():
                    forged = replace(certificate.quorum, view=view + offset)
                    self.transmit_message(recipients, replace(certificate, quorum=forged))
                message = replace(message, view=view + offset, height=height + offset)
            case messages.SyncResponse(batch) if batch and batch.anchor.commit.finalization:
                commit = batch.anchor.commit
                commit = replace(commit, finalization=replace(commit.finalization, view=10**6))
                message = replace(message, batch=replace(batch, anchor=replace(batch.anchor, commit=commit)))
            case messages.RestartReply(last_vote=vote) if vote:
                message = replace(message, last_vote=replace(vote, view=vote.view + offset))
            case Vote():
                self.transmit_message(recipients, replace(message, signature=bytes(64)))
        self.transmit_message(recipients, message)


class Padding(Behavior):
    """A validator that proposes an empty block whenever it leads an idle ledger, and votes to nullify every
    other view.
    """

    def send_message(self, recipients, message):
        replica = self.node.replica
        if isinstance(message, messages.Heartbeat):
            epoch, view = replica.validators.epoch, replica.view
            if replica.validators.get_leader(view) != self.node.key.public_key:
                self.transmit_vote(recipients, VoteKind.NULLIFY, epoch, view, ZERO_DIGEST)
            elif parent := replica.block_tree.find_parent():
                snapshot = replica.ledger.build_block(parent, epoch, view, ())
                self.transmit_proposal(recipients, BlockProposal(snapshot.block, ()), snapshot)
        self.transmit_message(recipients, message)


class Fuzzing(Behavior):
    """A validator that sends a copy of each message with one value changed, if that copy still parses."""

    changes_blocks = False

    def send_message(self, recipients, message):
        with suppress(InvalidInputError):
            mutated = encode(self._mutate_value(msgpack.decode(encode(message))))
            self.transmit_message(recipients, decode_typed(mutated, messages.Message))
        self.transmit_message(recipients, message)

    def _mutate_value(self, value):
        choose = self.generator.choice
        match value:
            case [_, *_] if self.generator.random() < 0.9:
                index = self.generator.randrange(len(value))
                return [*value[:index], self._mutate_value(value[index]), *value[index + 1 :]]
            case list():
                return choose((None, [], value[1:], value[:-1], value[::-1], value * 2))
            case bool():
                return not value
            case int():
                return choose((-1, 0, value - 1, value + 1, self.simulation.scenario.validator_count, 2**53))
            case bytes():
                return choose((bytes(len(value)), self.generator.randbytes(len(value))))
        return choose(("", "member-00", bytes(32)))


BEHAVIORS = {
    "twins": Behavior,
    "equivocating": Equivocating,
    "censoring": Censoring,
    "forging": Forging,
    "stale": Stale,
    "silent": Silent,
    "withholding": Withholding,
    "hoarding": Hoarding,
    "flooding": Flooding,
    "padding": Padding,
    "fuzzing": Fuzzing,
}
