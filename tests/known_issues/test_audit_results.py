"""Known issues of what the audit commands report."""

import pytest

from fedvault.runtime.dates import format_time
from tests.known_issues.support import KnownIssueError, known_issue


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster):
    cluster = create_module_cluster()
    cluster.run_round()
    return cluster


@known_issue
def test_printed_close_time_selects_its_round(shared_cluster):
    """The printed time has no fraction of a second, so the test needs a close that has one."""
    cluster, number = shared_cluster, 1
    while (closed_at := cluster.get_client().get_round(number).closed_at) % 1 < 0.01:
        number = cluster.run_round().round_number
    listed = cluster.run_cli("model", "list", "--until", format_time(closed_at))
    if number not in [item["round"] for item in listed]:
        raise KnownIssueError("--until omits the model that is listed with that time")
