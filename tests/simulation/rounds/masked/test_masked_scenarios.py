"""Masked rounds on the production driver: generated scenarios, each kind of liar, and planted bugs."""

import random
from dataclasses import replace

import pytest

from fedvault.coordination import board, outbox, unmasking
from fedvault.masking.seeds import compute_challenge
from fedvault.services.aggregator import round_runner, workspace
from tests.simulation.rounds.masked.scenario import (
    AGGREGATOR_KINDS,
    BURST,
    INSPECTOR_KINDS,
    SPREAD,
    TRAINER_KINDS,
    Scenario,
    generate_scenario,
)
from tests.simulation.rounds.masked.simulation import Simulation

GARBAGE = {
    "trainers": {3: "garbage"},
    "inspectors": {0: "approving", 1: "approving"},
    "failure": "oversized_sum",
}
# Only the first committee gets seeds, and another one has none of its machines.
SELECTIVE_RELEASE = Scenario(
    10, 2, 1, inspectors={0: "selective", 1: "selective", 2: "down"}, failure="missing_seed"
)
LOSSY = Scenario(10, 3, 1, report_loss_rate=0.5)


def run_scenario(scenario, seed=0):
    counters = Simulation(scenario, seed).run().counters
    assert counters["FailureRecord" if scenario.failure else "MaskedModelRecord"] == scenario.round_count
    return counters


@pytest.mark.parametrize("seed", range(8))
def test_generated_masked_rounds_are_safe_and_finish(seed):
    run_scenario(generate_scenario(seed), seed)


@pytest.mark.parametrize("seed", range(8))
def test_generated_rounds_finish_with_any_number_of_resigned_aggregators(seed):
    scenario = generate_scenario(seed)
    resigned = random.Random(seed).sample(range(scenario.member_count), 1 + seed % 7)
    run_scenario(replace(scenario, resigned=tuple(resigned)), seed)


@pytest.mark.parametrize("kind", ["down", "false_projections", "wrong_sum"])
def test_resigned_aggregator_works_if_two_others_are_faulty(kind):
    run_scenario(Scenario(5, 1, 1, aggregators={0: kind, 1: kind}, resigned=(2,)))


def test_timeout_factor_delays_a_takeover_and_no_round_without_one():
    def measure_round_seconds(**options):
        """The time is virtual."""
        scenario = Scenario(7, 3, 1, arrival_seconds=BURST, max_delay_seconds=0.01, **options)
        return Simulation(scenario, 0).run().close_to_end_seconds[-1]

    assert measure_round_seconds(timeout_factor=20) < 2 * measure_round_seconds()
    crashes = {"restarts": ((0, "TimedCloseRecord"), (1, "TimedCloseRecord")), "down_seconds": (100, 100)}
    normal, delayed = (measure_round_seconds(timeout_factor=factor, **crashes) for factor in (1, 20))
    assert 10 * normal < delayed <= 20 * normal


@pytest.mark.parametrize("kind", TRAINER_KINDS)
def test_two_lying_trainers_change_only_their_own_inputs(kind):
    run_scenario(Scenario(trainers={1: kind, 4: kind}))


@pytest.mark.parametrize("kind", INSPECTOR_KINDS)
def test_one_faulty_inspector_stops_no_round(kind):
    run_scenario(Scenario(10, 2, 1, trainers={2: "garbage", 5: "absent"}, inspectors={0: kind}))


@pytest.mark.parametrize("kind", AGGREGATOR_KINDS)
@pytest.mark.parametrize("options", [{}, GARBAGE], ids=["valid_sum", "oversized_sum"])
def test_two_lying_aggregators_neither_fail_nor_pass_a_sum(kind, options):
    run_scenario(Scenario(5, 1, 1, aggregators={0: kind, 1: kind}, **options))


@pytest.mark.parametrize(
    "scenario",
    [
        SELECTIVE_RELEASE,
        Scenario(5, 1, 1, inspectors={0: "lost_disk", 1: "lost_disk", 2: "down"}, failure="missing_seed"),
    ],
    ids=["one_committee", "every_machine"],
)
def test_round_fails_after_the_timeout_if_seeds_are_missing(scenario):
    run_scenario(scenario)


@pytest.mark.parametrize(("arrivals", "machine_count"), [(SPREAD, 4), (BURST, 3)])
def test_first_standby_works_only_outside_a_burst_and_the_final_reports_are_short(arrivals, machine_count):
    """Work takes no time here, so the active machines can attest before the standby has the last update."""
    scenario, counts = Scenario(16, 1, 1, max_delay_seconds=0.01, arrival_seconds=arrivals), set()
    for seed in range(4):
        counters = (simulation := Simulation(scenario, seed).run()).counters
        counts.add((counters["read slices"], counters["projected slices"], counters["computed slices"]))
        assert max(simulation.final_report_sizes) < 8 * 1024
    overtaken = {(63, 63, 3)} if machine_count == 4 else set()
    assert counts - overtaken == {(machine_count * 16, machine_count * 16, machine_count)}


def test_partitions_share_their_reads_while_the_parent_is_still_loading():
    """Each of 7 machines is active in one or two of 4 partitions."""
    counters = Simulation(Scenario(7, 4, 1, max_delay_seconds=0.01, arrival_seconds=BURST), 0).run().counters
    assert (counters["read slices"], counters["reads"]) == (7 * 3 * 4, 7 * 7)


@pytest.mark.parametrize("seed", range(4))
def test_standbys_project_soon_after_two_active_machines_stop_at_the_close(seed):
    restarts = (0, "TimedCloseRecord"), (1, "TimedCloseRecord")
    scenario = Scenario(5, 1, 1, {4: "absent"}, restarts=restarts, down_seconds=(1000, 1000))
    assert Simulation(scenario, seed).run().close_to_end_seconds[1] < 2.0


def test_round_survives_the_loss_of_half_of_the_reports():
    run_scenario(LOSSY)


def reuse_first_challenge():
    challenges = {}
    return lambda *arguments: challenges.setdefault(arguments[1], compute_challenge(*arguments))


def abridge_every_report(view, report, previous, receiver, original=outbox.abridge_report):
    return original(view, report, None, receiver)


def add_without_subtracting(sums, terms):
    sums += sum(term.elements for term in terms if term.multiplier > 0)


@pytest.mark.parametrize(
    ("owner", "name", "value", "scenario", "expected"),
    [
        (unmasking.Unmasking, "is_sum_oversized", lambda *_: False, Scenario(**GARBAGE), "must fail"),
        (
            board,
            "assess_masked_input",
            lambda *_: None,
            Scenario(trainers={0: "false_projection"}),
            "wrong decision",
        ),
        (
            round_runner,
            "compute_challenge",
            reuse_first_challenge(),
            Scenario(trainers={0: "false_announcement"}),
            "wrong decision",
        ),
        (
            workspace,
            "add_masked_terms",
            add_without_subtracting,
            Scenario(trainers={0: "revoking"}),
            "false failure",
        ),
        (board.ReportBoard, "has_committee_without_seeds", lambda _: False, SELECTIVE_RELEASE, "no progress"),
        (unmasking, "SEED_TIMEOUT_SECONDS", 200.0, SELECTIVE_RELEASE, "too early"),
        (outbox, "abridge_report", abridge_every_report, LOSSY, "no progress"),
    ],
    ids=[
        "unchecked_sum",
        "unchecked_projection",
        "announced_challenge",
        "no_subtraction",
        "own_seeds_only",
        "short_timeout",
        "abridged_repetition",
    ],
)
def test_planted_masked_bug_is_caught(monkeypatch, owner, name, value, scenario, expected):
    monkeypatch.setattr(owner, name, value)
    with pytest.raises(AssertionError, match=expected):
        Simulation(scenario, 0).run()
