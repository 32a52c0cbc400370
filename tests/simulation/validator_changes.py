"""Governance that changes the validator set, one change at a time, while the faults go on."""

from fedvault.formats.config import LEDGER_VERSION
from fedvault.formats.governance import AddMember, SetState
from tests.simulation.checker import count_tolerated_faults
from tests.support import governance
from tests.support.consortium import create_member, get_key

POLL_INTERVAL_MS = 100


class ValidatorChanger:
    """A new member starts with an empty ledger and its first vote log."""

    def __init__(self, simulation):
        self.simulation, self._target_epoch = simulation, LEDGER_VERSION - simulation.scenario.version

    def begin_change(self, change):
        simulation, head = self.simulation, self.simulation.checker.head
        if head.state.epoch < self._target_epoch:
            return self._schedule_retry(self.begin_change, change)
        consortium, config = simulation.consortium, head.config
        member = config.members[change.index]
        if change.action == "add":
            member = create_member(len(config.members))
            simulation.add_node(len(config.members), member.name, get_key(member.name, "validator"))
            records = governance.create_approved_proposal(consortium, head, AddMember(member))
        elif (
            change.action == "rotate"
            and member.state == "active"
            and change.index not in simulation.scenario.behaviors
        ):
            key = get_key(member.name, f"validator/{member.sequence}")
            nodes = simulation.network.nodes_by_key[member.validator.public_key]
            simulation.network.nodes_by_key[key.public_key], nodes[0].keys[key.public_key] = nodes, key
            records = [governance.create_key_rotation(consortium, head, member.name, "validator")]
        elif change.action == "remove" and self._can_remove_member(config, member):
            records = governance.create_approved_proposal(consortium, head, SetState(member.name, "removed"))
        else:
            return None
        self._target_epoch += 1
        self._submit_after(None, records[0])
        for approval in records[1:]:
            self._submit_after(records[0], approval)

    def _can_remove_member(self, config, member):
        """The fault limit must not fall, or the scenario's faulty validators would exceed it."""
        fault_limit = count_tolerated_faults(self.simulation.scenario.validator_count)
        return (
            member.state == "active"
            and member.name not in config.aggregators
            and count_tolerated_faults(len(config.validators) - 1) >= fault_limit
        )

    def _submit_after(self, prerequisite, record):
        committed = self.simulation.checker.records
        if prerequisite is None or prerequisite in committed:
            self.simulation.workload.submit_until(record, lambda: record in committed)
        else:
            self._schedule_retry(self._submit_after, prerequisite, record)

    def _schedule_retry(self, function, *arguments):
        if not self.simulation.workload.is_stopped:
            self.simulation.schedule_call(self.simulation.now_ms + POLL_INTERVAL_MS, function, *arguments)
