"""The validators declare the nodes of three members lost, during the faults of generated scenarios."""

from dataclasses import replace
from unittest import mock

import pytest

from tests.simulation.maintenance import Maintainer
from tests.simulation.scenario import Maintenance, ValidatorChange, generate_scenario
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
        consortium, checker = self.consortium, self.checker
        for node_id in NODE_IDS:
            while checker.head.config.nodes[node_id].state != "lost":
                yield [repair.create_loss_record(consortium, checker.head, node_id)]
        for node_id in NODE_IDS:
            while checker.head.config.nodes[node_id].state != "active":
                yield [repair.create_own_state_record(consortium, checker.head, node_id, "active")]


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
def test_every_node_is_declared_and_returns(seed):
    nodes = run_outage(generate_scenario(7, seed), seed).checker.head.config.nodes
    assert {(nodes[node_id].state, nodes[node_id].reinstatement_count) for node_id in NODE_IDS} == {
        ("active", 1)
    }
