"""Plausible changes of roles, link rates and aggregators, and the proposals that carry changes."""

from contextlib import suppress

from msgspec.structs import replace

from fedvault.errors import FedvaultError
from fedvault.formats import governance
from fedvault.formats.config import DEFAULT_LINK_MBIT, MAX_AGGREGATOR_MACHINES, MEMBER_ROLES, TaskParticipant
from fedvault.governance.consequences import add_accepted_risks
from fedvault.governance.proposals import add_threshold_changes
from fedvault.ledger.config_rules import list_endpoints
from tests.adversary.mutation import UNSIGNED
from tests.support.governance import build_task_creation

# Below 0.5, so a sweep does not spend time on it.
COMPLETED_PROPOSAL_FRACTION = 0.45


class ChangeTemplates:
    """More `Templates`. A change applies to the config in force."""

    def __init__(self, view, mutator):
        self._view, self._mutator = view, mutator
        self._generator, self._choice = mutator.generator, mutator.generator.choice

    def _select_member(self):
        """`sample` is not enumerated: a sweep would only repeat each change for every member."""
        return self._generator.sample(self._view.config.members, 1)[0]

    def create_proposal(self) -> governance.ProposalRecord:
        """Some proposals get the thresholds and the accepted risks that the command would add."""
        head, nonce = self._view.ledger.head, self._generator.randbytes(32)
        proposal = self._mutator.build_struct(
            governance.Proposal, nonce=nonce, expiry_round=head.state.period + 2
        )
        if self._generator.random() < COMPLETED_PROPOSAL_FRACTION:
            with suppress(FedvaultError):
                changes = add_threshold_changes(head.config, proposal.changes)
                changes = add_accepted_risks(head.config, head.round_config, changes, accepts_risks=True)
                proposal = replace(proposal, changes=tuple(changes))
        return governance.ProposalRecord(proposal, UNSIGNED)

    def create_role_change(self) -> governance.SetRoles:
        member, role = self._select_member(), self._choice(MEMBER_ROLES)
        return governance.SetRoles(member.name, **{"removed" if role in member.roles else "added": (role,)})

    def _select_task(self):
        return self._generator.sample(self._view.config.list_tasks(), 1)[0]

    def create_task_creation(self) -> governance.CreateTask:
        head, name = self._view.ledger.head, f"task-{self._generator.randrange(4)}"
        return build_task_creation(head, name, self._choice((None, [self._view.name])))

    def create_task_state_change(self) -> governance.SetTaskState:
        task = self._select_task().task
        return governance.SetTaskState(
            task.name, self._choice(("paused" if task.state == "running" else "running", "finished"))
        )

    def create_participant_change(self) -> governance.SetParticipants:
        config, name = self._select_task(), self._select_member().name
        if name in config.trainers:
            return governance.SetParticipants(config.task.name, removed=(name,))
        return governance.SetParticipants(config.task.name, (TaskParticipant(name, 1),))

    def create_link_rate_change(self) -> governance.SetLinkRate:
        return governance.SetLinkRate(self._select_member().name, self._choice((DEFAULT_LINK_MBIT, 1, 2**40)))

    def create_plan_change(self) -> governance.SetPlan:
        entry = self._choice((("steps", 10), ("hyperparameters.learning_rate", 0.001), ("last_round", 2**40)))
        return governance.SetPlan(self._view.state.task, (entry,))

    def create_tag(self) -> governance.TagModel:
        state = self._view.state
        return governance.TagModel(
            state.task, "v1", state.round.parent.round_number, state.round.parent.fingerprint
        )

    def create_erasure(self) -> governance.EraseUpdate:
        entry = self._generator.sample(
            self._view.list_entries(self._view.state.round.parent.round_number), 1
        )[0]
        return governance.EraseUpdate(entry.blob, entry.fingerprint)

    def create_annulment(self) -> governance.AnnulRevocation:
        header, fingerprint = (erasure := self.create_erasure()).blob.header, erasure.fingerprint
        return governance.AnnulRevocation(header.round_number, header.member, fingerprint, header.task)

    def create_machine_change(self) -> governance.SetAggregatorMachines:
        member = self._select_member()
        used = {endpoint.address for _, endpoint in list_endpoints(member)}
        unused = [address for address in self._mutator.addresses if address not in used]
        added = unused[: self._choice((1, 0, MAX_AGGREGATOR_MACHINES - 1))]
        return governance.SetAggregatorMachines(member.name, 1, tuple(added))

    def create_aggregator_replacement(self) -> governance.ReplaceAggregators:
        names = tuple(name for name, member in self._view.config.active_members.items() if member.aggregator)
        return governance.ReplaceAggregators(self._choice((None, names, names[1:], (self._view.name,))))
