"""What an aggregator's fault may add to a round with updates of 60 MB, and what standbys may read."""

from dataclasses import replace

import pytest

from fedvault.formats.blobs import Code
from tests.simulation.rounds.fault_costs import create_scenario, measure_costs
from tests.simulation.rounds.scenario import Setting

MEMBER_COUNT = 12
# The time in which a link of 1 Gbit/s carries every update.
ROUND_SECONDS = MEMBER_COUNT * 60 * 8 / 1000
MAX_ADDED_SECONDS = 2.0


@pytest.fixture(scope="module", params=[5, MEMBER_COUNT], ids=["five", "members"])
def setting(request):
    return Setting(MEMBER_COUNT, (1,) * request.param, 15_000_000, Code(3, 2))


@pytest.fixture(scope="module")
def healthy_burst(setting):
    return measure_costs(create_scenario(setting, "healthy", 0), 0)


@pytest.mark.parametrize("added_count", range(3))
def test_standbys_read_only_on_idle_links_in_a_healthy_burst(setting, added_count):
    """A link is idle while its active reads wait for a holder with more shards than the others.

    Each element count gives another consortium id, and so another placement.
    """
    setting = replace(setting, element_count=setting.element_count + added_count)
    read_ratio = measure_costs(create_scenario(setting, "healthy", 0), 0).read_ratio
    assert 1 <= read_ratio < (1.05 if len(setting.machine_counts) == 5 else 1.2)


@pytest.mark.parametrize(
    ("case", "failed_count"), [("kill@peak", 1), ("pause@close", 1), ("kill-2@close", 2)]
)
def test_fault_in_a_burst_adds_little_to_the_reads_that_replace_it(
    setting, healthy_burst, case, failed_count
):
    """A machine takes over one partition for each failed one."""
    unavoidable_seconds = failed_count * ROUND_SECONDS / len(setting.machine_counts)
    seconds = measure_costs(create_scenario(setting, case, 0), 0).model_seconds
    assert seconds < healthy_burst.model_seconds + unavoidable_seconds + MAX_ADDED_SECONDS


def test_aggregator_with_a_twentieth_of_its_declared_link_delays_nobody(setting):
    healthy, slow = (measure_costs(create_scenario(setting, case, 9), 0) for case in ("healthy", "slow"))
    assert slow.model_seconds < healthy.model_seconds + MAX_ADDED_SECONDS
    assert slow.first_read_ratio < 0.25
