"""An in-memory ledger on which one member spends every budget in the most expensive way that is known."""

from contextlib import suppress

from msgspec.structs import replace

from fedvault.errors import RefusedError
from fedvault.formats import governance as formats
from fedvault.formats.blobs import MODEL_MEMBER, Code
from fedvault.formats.config import StorageParameters, WrappedSecret
from fedvault.formats.encoding import Tag, encode
from fedvault.formats.evaluations import MAX_METRIC_COUNT, EvaluationWithdrawalRecord
from fedvault.formats.key_records import SecretShare
from fedvault.formats.round_records import AttestationEvidenceRecord, EvidenceRecord, ExclusionRecord
from fedvault.ledger import budgets
from fedvault.ledger.access.readers import list_entitled_readers, list_readers, list_round_recipients
from fedvault.ledger.proposals.governance import DISABLE_SUBMIT_KEY
from fedvault.ledger.proposals.governance_changes import MAX_NODES_PER_MEMBER
from fedvault.ledger.proposals.governance_checks import MAX_PROPOSAL_BYTES, MAX_REGISTERED_NODES_PER_MEMBER
from fedvault.ledger.restarts import create_restart_record
from fedvault.ledger.storage.repair import MAX_DEPARTURES_PER_SLOT
from tests.adversary.costs import ROUNDS_PER_DAY
from tests.support import governance, repair
from tests.support.consortium import Consortium, create_digest, create_encryption_key, create_member, get_key
from tests.support.memory_store import MemoryStore

MEMBER_COUNT, NODE_COUNT, AGGREGATOR_COUNT, CODE = 40, 4, 5, Code(10, 4)
NAME = "member-00"
# The longest valid address. Nothing resolves it: this ledger has no servers.
LONGEST_ADDRESS = f"{'x' * 243}.localhost:65535"
# The nodes that two days of relocations use up, and one more.
ACTIVE_NODE_COUNT = 2 * (MAX_DEPARTURES_PER_SLOT + 1) + 1
SPENT_BUDGETS = {
    budgets.CONFIG_CHANGES,
    budgets.NODE_CHANGES,
    budgets.EMPTY_STARTS,
    budgets.SHARED_STARTS,
    budgets.KEY_ROTATIONS,
    budgets.GOVERNANCE_BYTES,
    budgets.SHARE_BYTES,
    budgets.SHARD_LOSSES,
    budgets.RESTARTS,
    budgets.VALIDATOR_KEY_CHANGES,
}


class MeasuredStore(MemoryStore):
    """A store that counts the bytes of its blocks, table rows and epoch proofs."""

    byte_count = 0

    def append(self, blocks, writes, epoch_proofs, checkpoint):
        self.byte_count += sum(len(encode(item)) for item in (*blocks, *epoch_proofs))
        for key, value in writes.items():
            self.byte_count += len(value) + (-len(self.values[key]) if key in self.values else len(key))
        super().append(blocks, writes, epoch_proofs, checkpoint)


def _create_consortium():
    consortium = Consortium(MEMBER_COUNT)
    members = tuple(create_member(index, NODE_COUNT) for index in range(MEMBER_COUNT))
    config = replace(
        consortium.genesis.config,
        members=members,
        aggregators=tuple(member.name for member in members[:AGGREGATOR_COUNT]),
        aggregator_threshold=3,
        storage=StorageParameters(CODE, 1, 4, 1800.0),
    )
    consortium.genesis = replace(consortium.genesis, config=config)
    consortium.consortium_id = consortium.genesis.consortium_id
    return consortium


class ExpensiveMember:
    """The member NAME, an aggregator. Each record that it signs or provokes gets a block of its own."""

    def __init__(self):
        self._consortium = _create_consortium()
        self.ledger = self._consortium.create_ledger(MeasuredStore())
        self._validator_key, self._byte_count = get_key(NAME, "validator"), 0
        self._shared_slots = set()

    @property
    def _head(self):
        return self.ledger.head

    @property
    def _time_ms(self):
        return self._head.state.round.number * 86_400_000 // ROUNDS_PER_DAY

    def _commit_block(self, *records):
        """Commit one block at the member's expense."""
        previous_count = self.ledger.store.byte_count
        self._consortium.commit(self.ledger, *records)
        self._byte_count += self.ledger.store.byte_count - previous_count

    def _build_and_commit(self, build_record, *arguments, **options):
        record = build_record(self._consortium, self._head, *arguments, **options)
        self._commit_block(record)
        return record

    def get_balance(self, budget, account=NAME):
        return budget.get_balance(self.ledger.tables, self._head.state.round.number, account)

    def _list_node_ids(self, *states):
        nodes = self._head.config.members_by_name[NAME].storage_nodes
        return [node.node_id for node in nodes if node.state in states]

    def _enlarge_config(self):
        """The validators declare each silent node lost, which stores a config and charges no budget."""
        while (count := len(self._list_node_ids("active", "lost"))) < MAX_REGISTERED_NODES_PER_MEMBER:
            end = count + MAX_NODES_PER_MEMBER - len(self._list_node_ids("active"))
            indexes = range(count, min(end, MAX_REGISTERED_NODES_PER_MEMBER))
            additions = governance.list_node_additions(NAME, indexes, LONGEST_ADDRESS)
            processes = ("validator", "aggregator", *(f"storage-{index}" for index in range(NODE_COUNT)))
            addresses = [
                formats.SetAddress(item, LONGEST_ADDRESS[:-1] + str(n)) for n, item in enumerate(processes)
            ]
            additions = [
                replace(
                    item,
                    endpoint=replace(item.endpoint, address=f"{item.node_index:03}{LONGEST_ADDRESS[3:]}"),
                )
                for item in additions
            ]
            self._build_and_commit(governance.create_edit, NAME, *addresses, *additions)
            for node_id in self._list_node_ids("active")[ACTIVE_NODE_COUNT:]:
                self._build_and_commit(repair.create_loss_record, node_id, time_ms=self._time_ms)

    def _spend_config_changes(self):
        """A reinstatement stores two configs. A rotation keeps one charge."""

        def rank_node(node_id):
            node = self._head.config.nodes[node_id]
            return node.loss_history.declaration_count, self.get_balance(budgets.NODE_CHANGES, node.name)

        while self.get_balance(budgets.CONFIG_CHANGES) > min(self.get_balance(budgets.KEY_ROTATIONS), 1):
            node_id = max(self._list_node_ids("lost"), key=rank_node)
            self._build_and_commit(repair.create_state_record, node_id, "active")
            self._build_and_commit(repair.create_loss_record, node_id, time_ms=self._time_ms)

    def _spend_node_changes(self):
        """Each node reinstates itself whenever its budget allows, and the validators declare it again."""
        for node_id in self._list_node_ids("lost"):
            node, time_ms = self._head.config.nodes[node_id], self._time_ms
            is_due = (
                time_ms >= node.loss_history.changed_ms + 1000 * self._head.config.storage.lost_after_seconds
            )
            if is_due and self.get_balance(budgets.NODE_CHANGES, node.name) >= 2:
                self._build_and_commit(repair.create_own_state_record, node_id, "active", time_ms)
                self._build_and_commit(repair.create_loss_record, node_id, time_ms=time_ms)

    def _spend_empty_starts(self):
        for node in self._head.config.members_by_name[NAME].storage_nodes:
            shared_count = self.get_balance(budgets.SHARED_STARTS)
            for _ in range(shared_count + self.get_balance(budgets.EMPTY_STARTS, node.name)):
                self._build_and_commit(repair.create_empty_start_record, node.node_id)

    def _spend_key_rotation(self):
        """One charge starts an epoch and both generations. Disabling the submit key before it is free."""
        if not self.get_balance(budgets.KEY_ROTATIONS):
            return
        self._build_and_commit(governance.create_edit, NAME, *DISABLE_SUBMIT_KEY)
        height = self._head.header.height
        self._validator_key = get_key(NAME, f"validator/{height}")
        edits = [
            governance.build_key_edit(NAME, "validator", self._validator_key),
            governance.build_key_edit(NAME, "submit", get_key(NAME, "submit")),
            formats.SetKey("decryption", create_encryption_key(height, "member")),
            formats.SetKey("aggregator-decryption", create_encryption_key(height, "aggregator")),
        ]
        self._build_and_commit(governance.create_edit, NAME, *edits)

    def _spend_restarts(self):
        with suppress(RefusedError):
            while True:
                arguments = self.ledger.tables, NAME, self._validator_key, create_digest(self._head.digest)
                self._commit_block(create_restart_record(self._consortium.consortium_id, *arguments))

    def _spend_governance_bytes(self):
        """The largest proposal has the least overhead in its charge, and its withdrawal is free."""
        padding = formats.Exposure(("x" * 94,) * (MAX_PROPOSAL_BYTES // 96 - 2), 100)
        while (
            self.get_balance(budgets.GOVERNANCE_BYTES) >= MAX_PROPOSAL_BYTES + budgets.RECORD_OVERHEAD_BYTES
        ):
            record = self._build_and_commit(governance.create_proposal, padding, proposer=NAME)
            self._build_and_commit(governance.create_withdrawal, record)

    def _spend_share_bytes(self):
        """Its two signers fill every free slot. Each honest aggregator shares with its new keys."""
        config, round_config = self._head.config, self._head.round_config
        signers = [NAME, *(f"{name}-aggregator" for name in config.aggregators)]
        key_ids = dict.fromkeys(key.key_id for key in (*config.group_keys, *round_config.group_keys))
        recipients = [
            (key_id, reader, None)
            for key_id in key_ids
            for reader in list_entitled_readers(config, round_config, key_id, is_parent_key=False)
        ]
        recipients += [
            (key_id, reader, self._head.state.round.number)
            for key_id in key_ids
            for reader in list_readers(config, "updates")
            if reader.key in list_round_recipients(config, round_config, key_id)
        ]
        for signer in signers:
            slots = [
                (signer, key_id, reader.key, number)
                for key_id, reader, number in recipients
                if signer.startswith(NAME) or reader.name.startswith(NAME)
            ]
            ciphertext = create_digest(signer) * 4
            if slots := [slot for slot in slots if slot not in self._shared_slots]:
                self._shared_slots.update(slots)
                shares = (
                    SecretShare(key_id, WrappedSecret(key, ciphertext, number))
                    for _, key_id, key, number in slots
                )
                self._build_and_commit(governance.create_shares, signer, *shares)

    def _list_holders(self):
        others = self._head.config.members[1 : CODE.shard_count]
        return [self._list_node_ids("active")[0], *(member.storage_nodes[0].node_id for member in others)]

    def _run_open_round(self):
        """The member's update conflicts with another, is unreadable, and is revoked after the close."""
        consortium, head = self._consortium, self._head
        update, *honest_updates = (
            repair.create_update_on_nodes(consortium, head, name, self._list_holders())
            for name in head.config.active_members
        )
        self._commit_block(update)
        consortium.commit(self.ledger, *honest_updates, consortium.create_close(head))
        conflicting = (
            consortium.sign_statement(
                head, replace(update.signed.statement, fingerprint=digest), (2**53,) * 64
            )
            for digest in map(create_digest, range(2))
        )
        self._commit_block(EvidenceRecord(*conflicting))
        claim = head.state.round.number, NAME
        self._commit_block(
            ExclusionRecord(*claim, consortium.sign_as_aggregators(head, Tag.EXCLUSION, claim))
        )
        record = consortium.create_revocation(head, update)
        revocation = replace(record.revocation, reason="\U0010ffff" * 1000)
        signature = consortium.sign(head.config.members_by_name[NAME].admin_key, Tag.REVOCATION, revocation)
        self._commit_block(replace(record, revocation=revocation, signature=signature))

    def _spend_shard_losses(self):
        """Its node discards shards of the last round, unless `relocate_last_round` has moved them."""
        config, round_number = self._head.config, self._head.state.round.number - 1
        for member in config.active_members if round_number else ():
            entry = repair.get_entry(self.ledger, round_number, member)
            if config.node_owners[entry.holders[0]].name == NAME and self.get_balance(budgets.SHARD_LOSSES):
                self._build_and_commit(repair.create_shard_loss_record, entry, 0)

    def _end_round(self):
        consortium, head = self._consortium, self._head
        record = consortium.create_model(head)
        manifest = record.attested.manifest
        receipts = consortium.create_receipts(head, manifest.model.blob, self._list_holders())
        consortium.commit(self.ledger, consortium.sign_holders(head, replace(record, receipts=receipts)))
        wrong = replace(manifest, parent=bytes(32))
        (attestation,) = consortium.sign_as_aggregators(head, Tag.ATTESTATION, wrong, [NAME])
        self._commit_block(AttestationEvidenceRecord(wrong, attestation))
        metrics = tuple((f"x{index:063}", 0.5) for index in range(MAX_METRIC_COUNT))
        self._commit_block(consortium.create_evaluation(self._head, manifest.round_id, NAME, metrics, 2**40))
        claim = manifest.round_id, NAME
        admin_key = head.config.members_by_name[NAME].admin_key
        signature = consortium.sign(admin_key, Tag.EVALUATION_WITHDRAWAL, claim)
        self._commit_block(EvaluationWithdrawalRecord(*claim, signature))

    def _take_byte_count(self, block_count):
        """Add an empty block for each view that the member led meanwhile, and reset the count."""
        for _ in range(block_count // (MEMBER_COUNT - 1) + 1):
            self._commit_block()
        byte_count, self._byte_count = self._byte_count, 0
        return byte_count

    def run_rounds(self, round_count):
        """Return the bytes that the member adds to the ledger in `round_count` rounds."""
        first_index = self._head.state.record_count
        for _ in range(round_count):
            self._enlarge_config()
            self._spend_shard_losses()
            self._spend_node_changes()
            self._spend_empty_starts()
            self._spend_config_changes()
            # The round awaits these keys, so each generation stores the round's config too.
            for key in self._head.round_config.group_keys:
                if key.needs_rotation:
                    self._commit_block(self._consortium.create_key_generation(self._head, key.group))
            self._run_open_round()
            self._spend_restarts()
            self._spend_key_rotation()
            self._spend_share_bytes()
            self._spend_governance_bytes()
            self._end_round()
        return self._take_byte_count(self._head.state.record_count - first_index)

    def relocate_last_round(self):
        """Return the bytes that moving the last round's shards through the member's nodes adds."""
        first_index, round_number = self._head.state.record_count, self._head.state.round.number - 1
        route = self._list_node_ids("active")[: MAX_DEPARTURES_PER_SLOT + 1]
        honest_node_id = self._head.config.members[CODE.shard_count].storage_nodes[0].node_id
        for source, target in zip(route, [*route[1:], honest_node_id], strict=True):
            # `run_rounds` counts a loss for each config change already.
            self._consortium.commit(
                self.ledger, repair.create_loss_record(self._consortium, self._head, source)
            )
            for member in (MODEL_MEMBER, *self._head.config.active_members):
                entry = repair.get_entry(self.ledger, round_number, member)
                move = repair.create_move(self._consortium, self._head, entry, 0, target)
                self._build_and_commit(repair.create_relocation_record, entry, move)
        return self._take_byte_count(self._head.state.record_count - first_index)
