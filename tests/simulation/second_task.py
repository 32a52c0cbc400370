"""A second task beside `default`: proposals create, pause, resume and finish it, between its rounds."""

from fedvault.consensus.events import RecordSubmitted
from fedvault.formats import governance as formats
from fedvault.formats.config import LEDGER_VERSION
from fedvault.formats.encoding import Tag
from tests.support.governance import build_task_creation, create_approval, create_proposal

TASK = "second"
POLL_MS = 300
LAST_ROUND = 3


class SecondTask:
    """Each poll submits whatever the committed head lacks, so lost records need no other retry."""

    def __init__(self, simulation):
        self._simulation, self._checker, self._consortium = (
            simulation,
            simulation.checker,
            simulation.consortium,
        )
        self._submit, self._proposal = simulation.workload.submit_record, None
        self._was_created = self._was_paused = False
        simulation.schedule_call(0, self._poll)

    @property
    def is_finished(self):
        return self._was_created and TASK not in self._checker.head.state.task_names

    def _propose(self, change):
        head, proposal = self._checker.head, self._proposal
        is_open = proposal and proposal.proposal.compute_digest() in {
            item.digest for item in head.state.proposals
        }
        if not is_open and (not proposal or proposal in self._checker.records):
            proposal = self._proposal = create_proposal(self._consortium, head, change, proposer="member-01")
        if is_open:
            for member in head.config.voters:
                self._send_approval(create_approval(self._consortium, head, proposal, member))
        else:
            self._submit(formats.ProposalRecord(proposal.proposal, self._sign_proposal(proposal.proposal)))

    def _send_approval(self, record):
        """The workload would check the result, which may name the proposal or another member's approval."""
        if nodes := self._simulation.list_responsive_nodes():
            self._simulation.generator.choice(nodes).handle_events((RecordSubmitted(b"client", record),))

    def _sign_proposal(self, proposal):
        """The proposer's admin key may have been rotated since."""
        key = self._checker.head.config.members_by_name[proposal.proposer].admin_key
        return self._consortium.sign(key, Tag.PROPOSAL, proposal)

    def _advance_round(self, head):
        consortium, round_state = self._consortium, head.state.round
        for key in head.config.group_keys:
            if key.needs_rotation:
                self._submit(consortium.create_key_generation(head, key.group))
        if round_state.phase == "closed":
            self._submit(consortium.create_ending_records(head)[0])
            return
        # Odd rounds lack a member, and so end at their deadline.
        for member in list(head.round_config.trainers)[round_state.number % 2 :]:
            if not round_state.find_update(member):
                variant = self._simulation.generator.random() < 0.1
                if variant:
                    self._checker.conflicting_slots.add((round_state.round_id, member))
                self._simulation.workload.submitters[round_state.round_id].add(member)
                self._submit(consortium.create_update(head, member, variant))

    def _poll(self):
        head = self._checker.head.find_task(TASK)
        self._was_created |= head is not None
        if self.is_finished:
            return
        self._simulation.schedule_call(self._simulation.now_ms + POLL_MS, self._poll)
        if head is None:
            if self._checker.head.config.version == LEDGER_VERSION:
                self._propose(build_task_creation(self._checker.head, TASK))
            return
        if head.config.task.state == "paused":
            self._was_paused = True
            self._advance_round(head)
            self._propose(formats.SetTaskState(TASK, "running"))
        elif head.state.round.number > 1 and not self._was_paused:
            self._propose(formats.SetTaskState(TASK, "paused"))
        else:
            self._advance_round(head)
            if head.state.round.number > LAST_ROUND:
                self._propose(formats.SetTaskState(TASK, "finished"))
