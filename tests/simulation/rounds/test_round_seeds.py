"""A sample of the generated scenarios, the seeds that once failed, and the planted bugs."""

import os
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path
from unittest import mock

import pytest

from tests.simulation.rounds.planted_bugs import PLANTED_BUGS
from tests.simulation.rounds.scenario import generate_coalition_scenario, generate_scenario
from tests.simulation.rounds.simulation import Simulation

SAMPLE_SEEDS = range(8)
# A seed's schedule changes with the code, so each bug also has a test in test_round_scenarios.py.
FAILED_SEEDS = {
    "five": (3, 5, 11, 14, 16, 19, 25, 28, 29, 34, 36, 44, 53, 63, 65, 66, 69, 72, 78, 84, 95, 97),
    "machines": (3, 6, 10, 12, 16, 20, 29, 32, 33, 46, 49, 53, 60, 61, 63, 65, 66, 84, 96),
    "members": (2, 5, 6, 9, 11, 14, 21, 22, 28, 29, 35, 37, 41, 44, 49, 54, 58, 63, 64, 65, 78, 79),
}


@pytest.mark.parametrize(
    ("setting_name", "seed"),
    [(name, seed) for name, seeds in FAILED_SEEDS.items() for seed in sorted({*SAMPLE_SEEDS, *seeds})],
)
def test_generated_round_is_safe_and_finishes(setting_name, seed):
    scenario = generate_scenario(setting_name, seed)
    assert Simulation(scenario, seed).run().ledger.head.state.round.number > scenario.round_count


@pytest.mark.parametrize("seed", SAMPLE_SEEDS)
@pytest.mark.parametrize("setting_name", ["five-small", "members-small"])
def test_generated_round_with_a_coalition_is_safe_and_finishes(setting_name, seed):
    scenario = generate_coalition_scenario(setting_name, seed)
    assert Simulation(scenario, seed).run().ledger.head.state.round.number > scenario.round_count


@pytest.mark.parametrize("name", PLANTED_BUGS)
def test_planted_round_bug_is_caught_under_every_seed(name):
    bug = PLANTED_BUGS[name]
    Simulation(bug.scenario, 0).run()
    with ExitStack() as stack:
        for patch in bug.patches:
            stack.enter_context(mock.patch.object(*patch))
        for seed in range(3):
            with pytest.raises(AssertionError, match=bug.expected):
                Simulation(bug.scenario, seed).run()


def test_round_replay_gives_the_same_trace_in_every_process():
    traces = {
        subprocess.check_output(
            [sys.executable, "-m", "tests.simulation.rounds", "5", "--setting", "members", "--trace"],
            env=os.environ | {"PYTHONHASHSEED": hash_seed},
            cwd=Path(__file__).parents[3],
        )
        for hash_seed in ("1", "2")
    }
    assert len(traces) == 1
    assert b"commits ModelRecord" in traces.pop()
