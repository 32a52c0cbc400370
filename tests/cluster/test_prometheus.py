"""A real Prometheus, with the shipped configuration and rules, watches a running cluster."""

import shutil

import pytest

from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import wait_until
from tests.cluster.monitoring_support import run_monitor, run_prometheus

pytestmark = pytest.mark.skipif(not shutil.which("prometheus"), reason="needs prometheus on PATH")


def test_failures_raise_alerts_and_a_paused_task_raises_none(create_cluster, tmp_path):
    cluster = create_cluster(rounds={"deadline_seconds": 2})
    with (
        run_monitor(cluster.get_home("member-00")) as url,
        run_prometheus(tmp_path, url, cluster.spare_ports[0]) as query,
    ):

        def wait_for_alerts(*names):
            expected = {f"Fedvault{name}" for name in names}
            wait_until(
                lambda: expected <= {item["alertname"] for item in query('ALERTS{alertstate="firing"}')},
                interval=0.5,
            )

        wait_for_alerts("RoundOverdue")
        execute_proposal(cluster, "--pause-task", "default")
        # One query has both: a scrape in which every condition is known, and no pending or firing alert.
        is_silent = "max(fedvault_condition_unknown) == 0 unless on() (ALERTS or fedvault_problem)"
        wait_until(lambda: query(is_silent), interval=0.5)
        # The paused round is then older than two deadlines, even from the pause on.
        wait_until(
            lambda: query(
                f"({is_silent}) and on() changes(fedvault_ledger_records[15s]) == 0 and on() (up offset 15s)"
            ),
            interval=0.5,
        )

        cluster.kill(*cluster.list_names("storage")[1:])
        wait_for_alerts("BlobsUnreadable", "TooFewNodes", "ServerDown")
        cluster.kill(*cluster.list_names("validator")[2:])
        wait_for_alerts("NoQuorum")
