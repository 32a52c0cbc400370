"""Honest members' key rotations, proposals and repairs. Each must finish, whatever the others send."""

from contextlib import suppress

from msgspec.structs import replace

from fedvault.errors import InvalidInputError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.config import TaskParticipant
from fedvault.formats.encoding import Tag
from fedvault.formats.governance import (
    MAX_CHANGE_COUNT,
    AddAuditor,
    AddMember,
    EditOrganization,
    RotateGroupKey,
    SetParticipants,
    SetState,
    SetWeight,
)
from fedvault.ledger.proposals.key_replacements import list_key_replacements
from fedvault.ledger.storage.placement import rank_nodes
from fedvault.ledger.storage.repair import select_new_holder
from tests.simulation.workload import RETRY_INTERVAL_MS
from tests.support import governance, repair
from tests.support.consortium import create_digest, create_member, get_key

POLL_INTERVAL_MS = 50
INVALID_POLL_COUNT = 20
RESTART_COUNT_PER_NODE = 16
FORCED_MOVE_COUNT = 8
TWIN_TASKS = ("left", "right")


class Maintainer:
    """The runner of the tasks. Each is a generator that yields the records that it needs on the ledger."""

    def __init__(self, simulation):
        self.simulation, self.checker, self.consortium = simulation, simulation.checker, simulation.consortium
        self.task_count = 0

    def begin_task(self, maintenance):
        name = self.checker.head.config.members[maintenance.index].name
        task = {
            "edit": self._rotate_key,
            "proposal": self._execute_proposal,
            "repair": self._repair_node,
            "empty_start": self._replace_disks,
            "reinstatement": self._reinstate_node,
            "restart_loop": self._restart_nodes,
            "forced_moves": self._force_moves,
            "shared_parent": self._submit_on_shared_parent,
            "new_participant": self._add_second_trainer,
            "trainer_key": self._replace_trainer_key,
            "participant_key": self._replace_participant_key,
            "auditor_key": self._replace_suspended_auditor_key,
            "replaced_reader": self._add_participant_with_replaced_key,
        }[maintenance.action](name)
        self.task_count += 1
        self._poll_task(task, name, {})

    def _poll_task(self, task, name, retry_times_ms):
        simulation = self.simulation
        records = next(task, None) if name in self.checker.head.config.active_members else None
        if records is None:
            self.task_count -= 1
            return
        for record in records:
            if retry_times_ms.get(record, 0) <= simulation.now_ms:
                retry_times_ms[record] = simulation.now_ms + RETRY_INTERVAL_MS
                simulation.workload.submit_record(record)
        simulation.schedule_call(
            simulation.now_ms + POLL_INTERVAL_MS, self._poll_task, task, name, retry_times_ms
        )

    def _get_member(self, name):
        return self.checker.head.config.members_by_name[name]

    def _wait_for_generation(self, group):
        """The workload's aggregators submit each generation that is due."""
        while self.checker.head.config.get_group_key(group).needs_rotation:
            yield []

    def _rotate_key(self, name):
        old_key = self._get_member(name).decryption_key
        while self._get_member(name).decryption_key == old_key:
            yield [governance.create_key_rotation(self.consortium, self.checker.head, name, "decryption")]
        yield from self._wait_for_generation("models")

    def _execute_proposal(self, name):
        """The proposal and its approvals exceed the background budget of a block with a round's records."""
        weights = [SetWeight(name, self._get_member(name).weight)] * (MAX_CHANGE_COUNT - 1)
        yield from self._commit_changes(name, *weights, RotateGroupKey("updates"))
        yield from self._wait_for_generation("updates")

    def _commit_changes(self, name, *changes):
        checker = self.checker
        record = governance.create_proposal(self.consortium, checker.head, *changes, proposer=name)
        while record not in checker.records:
            yield [record]
        digest = record.proposal.compute_digest()
        while entry := next((item for item in checker.head.state.proposals if item.digest == digest), None):
            config = checker.head.config
            approvers = [name, *(other for other in config.active_members if other != name)]
            yield [
                governance.create_approval(self.consortium, checker.head, record, approver)
                for approver in approvers[: config.governance_threshold]
                if approver not in entry.approvers
            ]

    def _commit_with_participants(self, change, description, *risks):
        """Of 7 validators, 5 meet the threshold. A sixth completes two thirds of the participants."""
        consortium, checker = self.consortium, self.checker
        proposer, *approvers, last_approver = list(checker.head.config.voters)[:6]
        record = governance.create_proposal(consortium, checker.head, change, *risks, proposer=proposer)
        while record not in checker.records:
            yield [record]
        digest = record.proposal.compute_digest()

        def find_entry():
            return next((item for item in checker.head.state.proposals if item.digest == digest), None)

        while (entry := find_entry()) and (names := [n for n in approvers if n not in entry.approvers]):
            yield [governance.create_approval(consortium, checker.head, record, name) for name in names]
        assert entry, f"missing approvals: the validators alone executed {description}"
        while find_entry():
            yield [governance.create_approval(consortium, checker.head, record, last_approver)]

    def _create_trainer(self, index):
        return replace(
            create_member(index, node_count=0), validator=None, aggregator=None, roles=("trainer",)
        )

    def _add_second_trainer(self, name):
        """With the first trainer, `default` has 8 participants."""
        yield from self._commit_changes(name, AddMember(self._create_trainer(7)))
        yield from self._commit_with_participants(AddMember(self._create_trainer(8)), "an admission")
        assert "member-08" in self.checker.head.config.trainers

    def _replace_client_key(self, name):
        key = get_key(name, "other")
        change = EditOrganization(name, (governance.build_key_edit(name, "client", key),))
        yield from self._commit_with_participants(change, "a key replacement")
        assert self._get_member(name).client_key == key.public_key

    def _replace_trainer_key(self, name):
        yield from self._commit_changes(name, AddMember(self._create_trainer(7)))
        yield from self._replace_client_key("member-07")

    def _replace_participant_key(self, name):
        """Only one of the task's 3 participants is among the first 5 validators."""
        participants = list(self.checker.head.config.voters)[4:]
        creation = governance.build_task_creation(self.checker.head, "private", participants)
        yield from self._commit_changes(name, creation)
        yield from self._replace_client_key(participants[-1])

    def _replace_suspended_auditor_key(self, name):
        auditor, key = governance.create_auditor("auditor-1"), get_key("auditor-1", "other")
        yield from self._commit_changes(name, AddAuditor(auditor), SetState(auditor.name, "suspended"))
        yield from self._commit_changes(name, AddMember(self._create_trainer(7)))
        change = EditOrganization(auditor.name, (governance.build_key_edit(auditor.name, "admin", key),))
        yield from self._commit_with_participants(change, "an auditor's key replacement")
        assert self.checker.head.config.auditors[-1].admin_key == key.public_key

    def _add_participant_with_replaced_key(self, name):
        """Only one of the task's 3 participants is among the first 5 validators."""
        voters = list(self.checker.head.config.voters)
        member = voters[3]
        creation = governance.build_task_creation(self.checker.head, "private", voters[4:])
        yield from self._commit_changes(name, creation)
        edit = governance.build_key_edit(member, "client", get_key(member, "other"))
        yield from self._commit_changes(name, EditOrganization(member, (edit,)))
        while not (ledger := self._find_current_ledger()):
            yield []
        change = SetParticipants("private", added=(TaskParticipant(member, 1),))
        with suppress(InvalidInputError):
            ledger.check_record(
                governance.create_proposal(self.consortium, ledger.head, change, proposer=name)
            )
            raise AssertionError("unstated key replacement: the participants would approve only a name")
        (risk,) = list_key_replacements(ledger.tables, [member])
        yield from self._commit_with_participants(change, "a new participant", risk)
        assert member in self.checker.head.config.for_task("private").trainers

    def _set_node_state(self, node_id, state):
        while self.checker.head.config.nodes[node_id].state != state:
            yield [repair.create_state_record(self.consortium, self.checker.head, node_id, state)]

    def _find_current_ledger(self):
        ledgers = (node.replica.ledger for node in self.simulation.nodes if node.replica)
        return next((item for item in ledgers if item.head.digest == self.checker.head.digest), None)

    def _repair_node(self, name):
        """Lose a node of the member that has had a shard, if it has such a one."""
        holders = {
            item.node_id for record in self.checker.records for item in getattr(record, "receipts", ())
        }
        node_ids = [node.node_id for node in self._get_member(name).storage_nodes]
        node_id = max(node_ids, key=holders.__contains__)
        yield from self._set_node_state(node_id, "lost")
        while True:
            ledger = self._find_current_ledger()
            records = list(self._create_relocations(ledger, node_id)) if ledger else []
            if ledger and not records:
                return
            yield records

    def _replace_disks(self, name):
        """Each node starts on an empty disk twice, while records with its receipts are pending."""
        for node in self._get_member(name).storage_nodes * 2:
            record = repair.create_empty_start_record(self.consortium, self.checker.head, node.node_id)
            while record not in self.checker.records:
                yield [record]

    def _restart_nodes(self, name):
        """The nodes restart as fast as the ledger commits, and more often than their budgets' capacity."""
        while records := [
            repair.create_empty_start_record(self.consortium, self.checker.head, node.node_id)
            for node in self._get_member(name).storage_nodes
            if node.empty_start_count < RESTART_COUNT_PER_NODE
        ]:
            yield records

    def _read_first_model(self):
        """Return the BlobEntry of model 0, once it is certified and a running validator has the head."""
        while not (
            (ledger := self._find_current_ledger()) and (entry := repair.get_entry(ledger, 0, MODEL_MEMBER))
        ):
            yield []
        return entry

    def _force_moves(self, name):
        """Only one member has a slot for shard 0 of model 0, and its two nodes fail in turn."""
        consortium, checker = self.consortium, self.checker
        entry = yield from self._read_first_model()
        owners = checker.head.config.node_owners
        holder_names = [owners[node_id].name for node_id in entry.holders]
        for node_id, owner in owners.items():
            if owner.name not in holder_names:
                yield from self._set_node_state(node_id, "lost")
        for _ in range(FORCED_MOVE_COUNT):
            source = entry.holders[0]
            (target,) = {node.node_id for node in owners[source].storage_nodes} - {source}
            yield from self._set_node_state(target, "active")
            yield from self._set_node_state(source, "lost")
            while (entry := (yield from self._read_first_model())).holders[0] == source:
                move = repair.create_move(consortium, checker.head, entry, 0, target)
                yield [repair.create_relocation_record(consortium, checker.head, entry, move)]

    def _list_twin_heads(self):
        return list(map(self.checker.head.for_task, TWIN_TASKS))

    def _submit_on_shared_parent(self, name):
        """Two tasks have the same model 0, and each member submits to both at once, from two homes."""
        consortium, fingerprint = self.consortium, create_digest("twin")
        for task in TWIN_TASKS:
            change = governance.build_task_creation(self.checker.head, task, model_fingerprint=fingerprint)
            yield from self._commit_changes(name, change)
        while heads := [head for head in self._list_twin_heads() if not head.state.round.number]:
            yield [record for head in heads for record in self._create_task_start(head, fingerprint)]
        while heads := [head for head in self._list_twin_heads() if head.state.round.phase == "open"]:
            records = []
            for head in heads:
                records += self._create_due_generations(head)
                for member in head.round_config.trainers:
                    self.simulation.workload.submitters[head.state.round.round_id].add(member)
                    if not head.state.round.find_update(member):
                        records.append(consortium.create_update(head, member))
            yield records

    def _create_due_generations(self, head):
        keys = (key for key in head.config.group_keys if key.needs_rotation)
        return [self.consortium.create_key_generation(head, key.group) for key in keys]

    def _create_task_start(self, head, fingerprint):
        if generations := self._create_due_generations(head):
            return generations
        manifest = self.consortium.create_manifest(head)
        manifest = replace(manifest, model=replace(manifest.model, fingerprint=fingerprint))
        return self.consortium.create_ending_records(head, manifest)[:1]

    def _create_early_record(self, node_id, tag):
        consortium, head = self.consortium, self.checker.head
        record = repair.create_own_state_record(consortium, head, node_id, "active")
        times_ms = dict.fromkeys(range(len(head.config.validators)), 0)
        votes, _ = repair.sign_timed_votes(consortium, head.config, tag, record.change, times_ms)
        return replace(record, votes=votes, is_early=True)

    def _submit_invalid_records(self, *records):
        self.checker.forged_records.update(records)
        for _ in range(INVALID_POLL_COUNT):
            yield records

    def _reinstate_node(self, name):
        """A node may not declare itself lost, and only ordinary votes reinstate it."""
        consortium, checker = self.consortium, self.checker
        node_id = self._get_member(name).storage_nodes[0].node_id

        def is_lost():
            return checker.head.config.nodes[node_id].state == "lost"

        yield from self._submit_invalid_records(
            repair.create_own_state_record(consortium, checker.head, node_id, "lost")
        )
        while not is_lost():
            yield [repair.create_loss_record(consortium, checker.head, node_id)]
        yield from self._submit_invalid_records(
            self._create_early_record(node_id, Tag.NODE_CHANGE_TIME),
            self._create_early_record(node_id, Tag.EARLY_REINSTATEMENT),
        )
        while is_lost():
            yield [repair.create_own_state_record(consortium, checker.head, node_id, "active")]

    def _create_relocations(self, ledger, node_id):
        consortium, head = self.consortium, ledger.head
        for round_number in range(head.state.round.number + 1):
            for member in (MODEL_MEMBER, *self.checker.certified[round_number]):
                entry = repair.get_entry(ledger, round_number, member)
                if entry and node_id in entry.holders:
                    shard_index = entry.holders.index(node_id)
                    ranking = rank_nodes(head.config, consortium.consortium_id, round_number, member)
                    holder = select_new_holder(head.config, entry.holders, shard_index, ranking)
                    move = repair.create_move(consortium, head, entry, shard_index, holder)
                    yield repair.create_relocation_record(consortium, head, entry, move)
