"""The changes that the honest members make during a run with lying members. Each must finish."""

import random

from fedvault.client import storage_admin
from fedvault.errors import RefusedError
from fedvault.formats import governance as formats
from fedvault.formats.config import DEFAULT_TASK, GROUPS
from fedvault.formats.masking import MaskedRound
from fedvault.formats.requests import MaskedRoundQuery
from fedvault.formats.round_ids import build_round_id
from fedvault.governance import own_keys, proposals
from fedvault.governance.incident_drafts import draft_erasures
from fedvault.ledger.proposals.governance import get_open_proposals
from tests.history.inspection import list_opened_rounds, wait_for_rotation
from tests.history.lifecycle import FINISHING_TASK
from tests.history.recovery import RECOVERY_TIMEOUT_SECONDS

MEAN_INTERVAL_SECONDS = 1.5
CHANGE_KINDS = (
    "remove_lying_aggregator",
    "suspend_lying_member",
    "rotate_own_keys",
    "drain_node",
    "rotate_group_keys",
    "reappoint_honest_aggregator",
    "roll_back",
)
KEY_NAMES = ("admin", "client", "decryption", "validator", "storage-0", "aggregator", "aggregator-decryption")


class Changes:
    """A source of honest changes. `lying_keys` maps each lying member to its LyingKeys.

    The kinds come in shuffled cycles, one at a time. No lying member approves a proposal.
    """

    def __init__(self, system, lying_keys):
        self.system, self.cluster, self.writer = system, system.cluster, system.writer
        self.honest_members = [name for name in self.cluster.members if name not in lying_keys]
        self.clients = {name: self.cluster.get_client(name) for name in self.honest_members}
        self.lying_keys, self.generator = lying_keys, random.Random(f"{system.seed}:changes")
        self.pending_kinds, self.cycle_count, self.erased_roots = [], 0, []

    @property
    def auditor(self):
        return self.system.get_auditor()

    def _list_kinds(self):
        kinds = [*CHANGE_KINDS, *["erase_update"] * self.cluster.genesis.allows_erasure]
        return kinds + ["pause_other_task", "roll_back_other_task"] * len(self._list_other_tasks())

    def _list_other_tasks(self):
        return [
            task
            for task in self.system.read_head().config.task_names
            if task not in (DEFAULT_TASK, FINISHING_TASK)
        ]

    def run_changes(self, stop_event):
        """Run until `stop_event` is set and the first cycle is complete, or until a change fails."""
        while not stop_event.wait(self.generator.expovariate(1 / MEAN_INTERVAL_SECONDS)) or (
            self.cycle_count <= bool(self.pending_kinds)
        ):
            if not self.pending_kinds:
                kinds = self._list_kinds()
                self.pending_kinds = self.generator.sample(kinds, len(kinds))
                self.cycle_count += 1
            kind = self.pending_kinds.pop()
            with self.system.governance_lock:
                if self.writer.record_call("change", {"kind": kind}, getattr(self, f"_{kind}"), str)[1]:
                    return

    def _run_as(self, member, function, *arguments, **options):
        client = self.clients[member]
        return client.run(function(client.session, *arguments, **options), RECOVERY_TIMEOUT_SECONDS)

    def _execute_proposal(self, *changes):
        """Return the head after the execution. The checker assumes that `min_updates` never changes."""
        parameters = formats.SetParameters(min_updates=self.cluster.genesis.config.rounds.min_updates)
        pinned = [
            parameters,
            *(
                formats.SetTaskParameters(task, parameters)
                for task in self.system.read_head().config.task_names
                if task != DEFAULT_TASK
            ),
        ]
        members = self.generator.sample(self.honest_members, len(self.honest_members))
        keeps_models = [self._abandons_no_model(change) for change in changes]
        try:
            self._pass_proposal([*changes, *pinned], *members)
        except RefusedError as error:
            if "changed the latest model" not in str(error) or not any(
                has_kept and not self._abandons_no_model(change)
                for change, has_kept in zip(changes, keeps_models, strict=True)
            ):
                raise
            # A new model has outdated a rollback to the latest one. The second draft abandons that model.
            self._withdraw_proposals(members[0])
            self._pass_proposal([*changes, *pinned], *members)
        return self.system.read_head()

    def _abandons_no_model(self, change):
        """Return whether `change` is a rollback to the latest model, or to a later, abandoned one."""
        if not isinstance(change, formats.RollBack):
            return False
        return (
            self.system.read_head().for_task(change.task).state.round.parent.round_number
            <= change.round_number
        )

    def _pass_proposal(self, changes, proposer, *approvers):
        status = self._run_as(proposer, proposals.submit_proposal, changes, "history", accepts_risks=True)
        remaining = list(approvers)
        while status.state != "executed":
            status = self._run_as(remaining.pop(), proposals.approve_proposal, status.number)

    def _withdraw_proposals(self, proposer):
        for entry in get_open_proposals(self.system.read_head().state):
            if entry.approvers[0] == proposer:
                self._run_as(proposer, proposals.withdraw_proposal, entry.ledger_index)

    def _wait_for_rotation(self):
        self.auditor.run(wait_for_rotation(self.auditor.session.ledger), RECOVERY_TIMEOUT_SECONDS)

    def _wait_for_round(self, round_number):
        ledger = self.auditor.session.ledger
        self.auditor.run(ledger.wait_for_head(min_round=round_number), RECOVERY_TIMEOUT_SECONDS)

    def _exclude_reader(self, member, groups, exclusions, readmissions):
        """Exclude `member` until a later round has ended, and record which later rounds its keys open."""
        state = self._execute_proposal(*exclusions).state
        is_rollback = isinstance(exclusions[-1], formats.RollBack)
        first_round = (state.rollbacks[-1].ended_round if is_rollback else state.round.number) + 1
        self._wait_for_round(first_round + 1)
        keys, ledger = self.lying_keys[member], self.auditor.session.ledger
        listing = list_opened_rounds(ledger, keys.client.home, groups, first_round, keys.chosen_keys)
        opened = self.auditor.run(listing, RECOVERY_TIMEOUT_SECONDS)
        self.writer.record_event("open_rounds", {"member": member, "first_round": first_round}, opened)
        self._execute_proposal(*readmissions)
        return member

    def _create_aggregator_changes(self, member):
        """Return the change that removes the aggregator of `member`, and the one that then restores it."""
        config = self.system.read_head().config
        if not config.members_aggregate:
            return formats.SetAggregators(removed=(member,)), formats.SetAggregators((member,))
        others = tuple(name for name in config.aggregators if name != member)
        return formats.ReplaceAggregators(others), formats.ReplaceAggregators(None)

    def _remove_lying_aggregator(self):
        member = self.generator.choice(
            sorted(self.lying_keys.keys() & self.system.read_head().config.aggregators)
        )
        removal, addition = self._create_aggregator_changes(member)
        return self._exclude_reader(member, ["updates"], [removal], [addition])

    def _suspend_lying_member(self, *other_changes):
        member = self.generator.choice(sorted(self.lying_keys))
        changes = [formats.SetState(member, "active")]
        config = self.system.read_head().config
        if member in config.aggregators and not config.members_aggregate:
            changes.append(formats.SetAggregators((member,)))
        exclusions = [formats.SetState(member, "suspended"), *other_changes]
        return self._exclude_reader(member, GROUPS, exclusions, changes)

    def _draw_rollback(self, task):
        """Return the change that restores a random earlier model."""
        manifest, round_count = None, self.system.read_head().for_task(task).state.round.number
        while manifest is None:
            number = self.generator.randrange(round_count)
            client = self.system.get_auditor(task)
            manifest = client.get_round(number, timeout=RECOVERY_TIMEOUT_SECONDS).model
        query = MaskedRoundQuery(build_round_id(task, number))
        request = client.session.ledger.run_query(query, MaskedRound | None, self.system.read_head())
        masked_round = client.run(request, RECOVERY_TIMEOUT_SECONDS)
        norms = masked_round and masked_round.decided_norms
        return formats.RollBack(number, bytes.fromhex(manifest.fingerprint), task, norms)

    def _roll_back(self):
        """Also suspend a lying member, as after a poisoned update."""
        return self._suspend_lying_member(self._draw_rollback(DEFAULT_TASK))

    def _roll_back_other_task(self):
        self._execute_proposal(self._draw_rollback(self.generator.choice(self._list_other_tasks())))

    def _pause_other_task(self):
        """The task `default` must continue meanwhile."""
        task = self.generator.choice(self._list_other_tasks())
        head = self._execute_proposal(formats.SetTaskState(task, "paused"))
        self._wait_for_round(head.state.round.number + 1)
        self._execute_proposal(formats.SetTaskState(task, "running"))

    def _erase_update(self):
        number = self.generator.randrange(self.system.read_head().state.round.number)
        updates = self.auditor.get_round(number, timeout=RECOVERY_TIMEOUT_SECONDS).updates
        if members := [update.member for update in updates if update.erased_index is None]:
            draft = draft_erasures(self.auditor.session.ledger, [(number, self.generator.choice(members))])
            self._execute_proposal(*(changes := self.auditor.run(draft, RECOVERY_TIMEOUT_SECONDS)))
            self.erased_roots += [change.blob.shard_root.hex() for change in changes]

    def _reappoint_honest_aggregator(self):
        """In between, the lying aggregators can stall rounds and rotations, but stay under the threshold."""
        aggregators = self.system.read_head().config.aggregators
        member = self.generator.choice([name for name in aggregators if name in self.honest_members])
        for change in self._create_aggregator_changes(member):
            self._execute_proposal(change)
        self._wait_for_rotation()
        return member

    def _rotate_group_keys(self):
        self._execute_proposal(*map(formats.RotateGroupKey, GROUPS))
        self._wait_for_rotation()

    def _rotate_own_keys(self):
        member, key_names = self.generator.choice(self.honest_members), self.generator.sample(KEY_NAMES, 3)
        self._run_as(member, own_keys.rotate_keys, dict.fromkeys(key_names))
        self._wait_for_rotation()
        # A member replaces its validator key at most once in a round.
        self._wait_for_round(self.system.read_head().state.round.number + 1)
        return member, key_names

    def _drain_node(self):
        """The injector destroys no member's first node, so this one can be reinstated."""
        member = self.generator.choice(self.honest_members)
        try:
            self._run_as(member, storage_admin.set_node_state, f"{member}-storage-0", "draining")
        except RefusedError as error:
            # The node is lost, and must return without a command.
            return error
        self._wait_for_round(self.system.read_head().state.round.number + self.generator.randint(0, 3))
        self._run_as(member, storage_admin.set_node_state, f"{member}-storage-0", "active")
        return member
