"""The validators declare the nodes of three members lost, during the faults of generated scenarios."""

from dataclasses import replace
from unittest import mock

import pytest

from fedvault.ledger import node_states
from tests.simulation.maintenance import Maintainer
from tests.simulation.scenario import Maintenance, Scenario, ValidatorChange, generate_scenario
from tests.simulation.simulation import Simulation, use_hash_signatures
from tests.support import repair

# Of seven members, each of these three is alone in its region. The other three regions just hold a blob.
NODE_IDS = range(2, 8)


class OutageMaintainer(Maintainer):
    def begin_task(self, maintenance):
        if maintenance.action != "outage":
            return super().begin_task(maintenance)
        self.task_count += 1
        return self._poll_task(self._declare_and_reinstate(), self.checker.head.config.members[0].name, {})

    def _declare_and_reinstate(self):
        """The waits never expire. One node returns for the spare slot, and no other."""
        consortium, checker = self.consortium, self.checker
        for node_id in NODE_IDS:
            while checker.head.config.nodes[node_id].state != "lost":
                yield [repair.create_loss_record(consortium, checker.head, node_id)]
        while checker.head.config.nodes[NODE_IDS[0]].state != "active":
            yield [repair.create_own_state_record(consortium, checker.head, NODE_IDS[0], "active")]
        yield from self._submit_invalid_records(
            *(
                repair.create_own_state_record(consortium, checker.head, item, "active")
                for item in NODE_IDS[1:]
            )
        )


def run_outage(scenario, seed):
    """A removal or an admission would change the number of slots."""
    faults = [
        item for item in scenario.faults if not isinstance(item, ValidatorChange) or item.action == "rotate"
    ]
    # A repair declares a node lost, which also does.
    faults = [item for item in faults if not isinstance(item, Maintenance) or item.action != "repair"]
    faults.append(Maintenance(scenario.fault_duration_ms // 2, "outage"))
    with use_hash_signatures(), mock.patch("tests.simulation.simulation.Maintainer", OutageMaintainer):
        return Simulation(replace(scenario, faults=tuple(faults)), seed).run()


@pytest.mark.parametrize("seed", range(12))
def test_every_node_is_declared_and_only_the_spare_slot_returns_without_a_wait(seed):
    nodes = run_outage(generate_scenario(7, seed), seed).checker.head.config.nodes
    assert [nodes[node_id].state for node_id in NODE_IDS] == ["active", *["lost"] * 5]


@pytest.mark.parametrize(
    ("surviving_counts", "expected"),
    [
        (lambda config, storage: [3], "no progress: a key rotation, proposal or repair"),
        (
            lambda config, storage: [-sum(node.state == "lost" for node in config.nodes.values())],
            "forged record: OwnNodeStateRecord",
        ),
    ],
    ids=["no_slot_is_spare", "every_slot_is_spare"],
)
def test_disabled_rule_is_caught(surviving_counts, expected):
    scenario = Scenario(7, 3000, progress_timeout_ms=10_000)
    with (
        mock.patch.object(node_states, "list_surviving_slots", surviving_counts),
        pytest.raises(AssertionError, match=expected),
    ):
        run_outage(scenario, 0)
    run_outage(scenario, 0)
