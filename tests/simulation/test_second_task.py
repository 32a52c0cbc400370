"""Two tasks on one ledger, under the faults of generated scenarios."""

from dataclasses import replace
from unittest import mock

import pytest

from fedvault.formats.round_ids import TaskRound
from tests.simulation.scenario import MAINTENANCE_SEED_BLOCK, Scenario, ValidatorChange, generate_scenario
from tests.simulation.simulation import Simulation, use_hash_signatures


def run_with_second_task(scenario, seed):
    """A removal could leave the task so few participants that the proposal would have to accept a risk."""
    faults = [
        item
        for item in scenario.faults
        if not (isinstance(item, ValidatorChange) and item.action == "remove")
    ]
    with use_hash_signatures():
        return Simulation(replace(scenario, faults=tuple(faults), has_second_task=True), seed).run()


@pytest.mark.parametrize("seed", [*range(12), *range(MAINTENANCE_SEED_BLOCK, MAINTENANCE_SEED_BLOCK + 12)])
def test_invariants_hold_in_both_tasks(seed):
    checker = run_with_second_task(generate_scenario(4, seed), seed).checker
    assert {TaskRound("second", number) for number in (1, 2, 3)} <= checker.input_sets.keys()


def test_checker_notices_a_censored_update_of_the_second_task():
    """Round 1 lacks member-00, so the claim that every validator has accepted its update must fail."""
    with use_hash_signatures():
        simulation = Simulation(Scenario(has_second_task=True), 0)
        workload, checker = simulation.workload, simulation.checker
        observe_commit = workload.observe_commit

        def add_acceptors(parent, snapshot):
            observe_commit(parent, snapshot)
            if (head := snapshot.find_task("second")) and head.state.round.number == 1:
                update = simulation.consortium.create_update(head, "member-00")
                checker.acceptors[update] = {(node, node.start_count) for node in simulation.nodes}

        workload.observe_commit = add_acceptors
        with pytest.raises(
            AssertionError, match=r"censored record: .* member-00 in round 1 of task 'second'"
        ):
            simulation.run()


def test_checker_notices_a_paused_task_that_advances():
    with (
        mock.patch("fedvault.ledger.access.authorization.check_running"),
        pytest.raises(AssertionError, match="paused task"),
    ):
        run_with_second_task(Scenario(), 0)
