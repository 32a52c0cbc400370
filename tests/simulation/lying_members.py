"""Members whose validators vote correctly, and who misuse records. Each signs only with its own keys."""

from itertools import pairwise

from msgspec.structs import replace

from fedvault.consensus.events import RecordSubmitted
from fedvault.consensus.messages import BlockProposal, Heartbeat, PendingRecords
from fedvault.formats.blobs import Receipt, ReceiptClaim
from fedvault.formats.config import WrappedSecret
from fedvault.formats.encoding import Tag
from fedvault.formats.governance import MAX_CHANGE_COUNT, SetWeight
from fedvault.formats.key_records import KeyGenerationRecord, SecretShare
from fedvault.formats.records import get_record_subject
from fedvault.formats.repair import RelocationRecord
from fedvault.formats.round_records import (
    AttestationEvidenceRecord,
    EvidenceRecord,
    ModelRecord,
    Revocation,
    RevocationRecord,
    UpdateRecord,
)
from fedvault.ledger.restarts import create_restart_record
from tests.simulation.behaviors import Behavior
from tests.simulation.checker import get_certified_blob
from tests.support import governance, repair

FALSE_HEIGHT = 2**40


class LyingMember(Behavior):
    """A member that sends `create_records` with each heartbeat, and `precede_record` before each record."""

    def __init__(self, node):
        super().__init__(node)
        self.consortium = self.simulation.consortium

    def create_records(self, snapshot, member):
        return []

    def precede_record(self, snapshot, member, record):
        return []

    def _precede_records(self, snapshot, records):
        member = snapshot.config.members_by_name[self.node.member]
        return [item for record in records for item in self.precede_record(snapshot, member, record)]

    def _forward_records(self, records):
        if records:
            self.transmit_message(
                self.node.replica.validators.peers, PendingRecords(FALSE_HEIGHT, tuple(records))
            )

    def observe_events(self, events):
        for event in events:
            message = getattr(event, "message", None)
            if isinstance(message, PendingRecords) and message.height != FALSE_HEIGHT:
                self._forward_records(self._precede_records(self.node.replica.ledger.head, message.records))

    def send_message(self, recipients, message):
        ledger = self.node.replica.ledger
        if isinstance(message, Heartbeat):
            member = ledger.head.config.members_by_name[self.node.member]
            records = self.create_records(ledger.head, member)
            self._forward_records(records)
            for record in records:
                sender = self.generator.choice(
                    (member.client_key, member.storage_nodes[1].endpoint.public_key)
                )
                node = self.generator.choice(self.simulation.nodes)
                node.deliver_event(self.simulation.now_ms + 1, RecordSubmitted(sender, record))
        elif isinstance(message, BlockProposal):
            parent, block = self.get_parent(message), message.block
            records = self.select_proposed_records(parent, block.records)
            snapshot = ledger.build_block(parent, block.header.epoch, block.header.view, records)
            if snapshot.block != block:
                return self.transmit_proposal(recipients, message, snapshot)
        self.transmit_message(recipients, message)

    def select_proposed_records(self, parent, records):
        return [*self._precede_records(parent, records), *records]


class Deferring(LyingMember):
    """A validator that forwards invalid round records with a false height, and proposes only updates and
    models.
    """

    def create_records(self, snapshot, member):
        revocation = Revocation(snapshot.state.round.number, member.name, self.generator.randbytes(32), "")
        return [RevocationRecord(revocation, bytes(64))]

    def select_proposed_records(self, parent, records):
        return [record for record in records if get_certified_blob(record)]


class Rewriting(LyingMember):
    """A validator that puts its own storage nodes, which received nothing, among the holders of others'
    updates and models.
    """

    def precede_record(self, snapshot, member, record):
        if not (blob := get_certified_blob(record)):
            return
        node = self.generator.choice(member.storage_nodes)
        for index in range(len(record.receipts)):
            signature = self.consortium.sign(
                node.endpoint.public_key, Tag.RECEIPT, ReceiptClaim(blob, index, 0)
            )
            receipts = list(record.receipts)
            receipts[index] = Receipt(node.node_id, signature)
            yield replace(record, receipts=tuple(receipts))


class Spamming(LyingMember):
    """A member that sends valid restarts, large proposals, withdrawals, revocations and shares with a random
    ciphertext.
    """

    def create_records(self, snapshot, member):
        consortium, generator, committed = self.consortium, self.generator, self.simulation.checker.records
        tables, nonce = self.node.replica.ledger.tables, generator.randbytes(32)
        changes = [SetWeight(member.name, member.weight)] * generator.choice((1, MAX_CHANGE_COUNT))
        wrapped = WrappedSecret(
            generator.choice(snapshot.config.members).decryption_key, generator.randbytes(80)
        )
        share = SecretShare(snapshot.config.get_group_key("models").key_id, wrapped)
        records = [
            create_restart_record(consortium.consortium_id, tables, member.name, self.node.key, nonce),
            governance.create_proposal(consortium, snapshot, *changes, proposer=member.name),
            *(
                governance.create_withdrawal(consortium, snapshot, committed[entry.ledger_index])
                for entry in snapshot.state.proposals
                if entry.approvers == (member.name,)
            ),
            *(
                consortium.create_revocation(snapshot, record)
                for record in committed[-20:]
                if isinstance(record, UpdateRecord) and get_record_subject(record)[1] == member.name
            ),
        ]
        if member.state == "active":
            records.append(governance.create_shares(consortium, snapshot, member.name, share))
        return records


class FrontRunning(LyingMember):
    """A member that invalidates others' pending records: it changes its decryption key, or drains a node with
    a receipt.
    """

    def create_records(self, snapshot, member):
        node = member.storage_nodes[0]
        if node.state == "active":
            return []
        return [repair.create_state_record(self.consortium, snapshot, node.node_id, "active")]

    def precede_record(self, snapshot, member, record):
        node, receipts = member.storage_nodes[0], getattr(record, "receipts", ())
        if isinstance(record, RelocationRecord):
            receipts = [move.receipt for relocation in record.relocations for move in relocation.moves]
        if isinstance(record, KeyGenerationRecord):
            yield governance.create_key_rotation(self.consortium, snapshot, member.name, "decryption")
        elif node.state == "active" and any(receipt.node_id == node.node_id for receipt in receipts):
            yield repair.create_state_record(self.consortium, snapshot, node.node_id, "draining")


class Accusing(LyingMember):
    """A member that builds evidence from the signatures of honest members and aggregators."""

    def __init__(self, node):
        super().__init__(node)
        self._statements = {}

    def create_records(self, snapshot, member):
        committed = self.simulation.checker.records[-20:]
        updates = [record for record in committed if isinstance(record, UpdateRecord)]
        updates.sort(key=lambda record: record.signed.statement.member)
        records = [EvidenceRecord(first.signed, second.signed) for first, second in pairwise(updates)]
        for signed in (record.signed for record in updates[:2]):
            forged = replace(signed, statement=replace(signed.statement, fingerprint=bytes(32)))
            records += [EvidenceRecord(signed, signed), EvidenceRecord(signed, forged)]
        for attested in (record.attested for record in committed if isinstance(record, ModelRecord)):
            for manifest in (attested.manifest, replace(attested.manifest, parent=bytes(32))):
                records.append(AttestationEvidenceRecord(manifest, attested.attestations[0]))
        return records

    def precede_record(self, snapshot, member, record):
        """An honest member signs its update again when a holder changes."""
        if isinstance(record, UpdateRecord):
            yield EvidenceRecord(
                self._statements.setdefault(get_record_subject(record), record.signed), record.signed
            )


LYING_MEMBERS = {
    "deferring": Deferring,
    "rewriting": Rewriting,
    "spamming": Spamming,
    "front_running": FrontRunning,
    "accusing": Accusing,
}
