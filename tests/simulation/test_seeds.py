"""A sample of the generated scenarios and the planted bugs."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from fedvault.errors import IntegrityError
from tests.simulation.__main__ import summarize_seed
from tests.simulation.planted_bugs import FOCUSED_SCENARIOS, PLANTED_BUGS, plant_bug
from tests.simulation.scenario import generate_scenario
from tests.simulation.simulation import Simulation, use_hash_signatures

SAMPLE = [
    *((4, first, first + 100) for first in range(0, 600, 100)),
    *((7, first, first + 50) for first in range(0, 150, 50)),
    (5, 0, 50),
    (6, 0, 50),
    (40, 2, 3),
    # With the loss of a vote log before the first commit.
    (4, 600, 700),
    (7, 600, 625),
    # With maintenance and upgrades.
    *((4, first, first + 100) for first in range(10_000, 10_300, 100)),
    (5, 10_000, 10_025),
    (6, 10_000, 10_025),
    (7, 10_000, 10_075),
    # These once failed. Their schedules change with the code, so each bug also has a test of its own.
    (4, 217, 218),
    (4, 2062, 2063),
    (7, 15, 16),
]
MAX_SEARCHED_SEEDS = 1000


@pytest.mark.parametrize(("validator_count", "first_seed", "end_seed"), SAMPLE)
def test_generated_scenarios_are_safe_and_make_progress(validator_count, first_seed, end_seed):
    failures = {seed: summarize_seed(validator_count, seed)[1] for seed in range(first_seed, end_seed)}
    assert {seed: failure for seed, failure in failures.items() if failure} == {}


def find_failure(name, seed):
    scenario = FOCUSED_SCENARIOS.get(name) or generate_scenario(4, seed)
    try:
        with use_hash_signatures():
            Simulation(scenario, seed).run()
    except (AssertionError, IntegrityError) as error:
        return str(error)
    return ""


@pytest.mark.parametrize("name", PLANTED_BUGS)
def test_planted_bug_is_caught(name):
    """The first seed that fails with the bug must pass without it."""
    expected = PLANTED_BUGS[name][0]
    with plant_bug(name):
        seeds = (seed for seed in range(MAX_SEARCHED_SEEDS) if re.search(expected, find_failure(name, seed)))
        seed = next(seeds, None)
    assert seed is not None, f"no seed below {MAX_SEARCHED_SEEDS} fails with {expected!r}"
    assert find_failure(name, seed) == ""


def test_replay_gives_the_same_trace_in_every_process():
    traces = {
        subprocess.check_output(
            [sys.executable, "-m", "tests.simulation", "8", "--trace"],
            env=os.environ | {"PYTHONHASHSEED": hash_seed},
            cwd=Path(__file__).parents[2],
        )
        for hash_seed in ("1", "2", "3")
    }
    assert len(traces) == 1
    assert b"BlocksCommitted" in traces.pop()
