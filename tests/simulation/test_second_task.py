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


def test_checker_notices_a_paused_task_that_advances():
    with (
        mock.patch("fedvault.ledger.authorization.check_running"),
        pytest.raises(AssertionError, match="paused task"),
    ):
        run_with_second_task(Scenario(), 0)
