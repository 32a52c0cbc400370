"""The time from a round's decision until every member has the model, on stock hosts in virtual time."""

from functools import cache

import pytest

from tests.simulation.links.distribution import Distribution, compute_excess_seconds, list_cases

CASES = list_cases(seed=1)


@cache
def measure_excess_seconds(name):
    """Return the most by which a download exceeds its own link's transfer, in a first or a second round."""
    rounds = Distribution(CASES[name]).run_rounds(2 if name.startswith("13") else 1)
    return max(compute_excess_seconds(CASES[name], seconds) for seconds, _ in rounds)


@pytest.mark.parametrize("name", ["healthy", "all aggregate", "masked", "0.1% loss", "declared links"])
def test_download_takes_at_most_one_second_more_than_the_own_link_needs(name):
    assert measure_excess_seconds(name) <= 1.0


@pytest.mark.parametrize(
    "name", [name for name in CASES if name.startswith("13")] + ["slow aggregator", "undeclared links"]
)
def test_faulty_or_slow_senders_cost_at_most_one_and_a_half_seconds(name):
    assert measure_excess_seconds(name) <= measure_excess_seconds("healthy") + 1.5


def test_paused_region_delays_a_delta_by_at_most_one_and_a_half_seconds():
    assert measure_excess_seconds("masked, region paused") <= measure_excess_seconds("masked") + 1.5
