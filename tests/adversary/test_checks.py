"""The checker's copy of the ledger, and its report of a round that a blocked rotation halts."""

import pytest

from tests.adversary import checks
from tests.adversary.checks import Checker, ViolationError
from tests.adversary.workload import Workload
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import run_cluster


def test_checker_copies_a_ledger_whose_last_block_ends_an_epoch(tmp_path):
    with run_cluster(tmp_path / "cluster", 4) as cluster:
        cluster.get_client().get_model()
        cluster.run_cli("keys", "rotate", "validator", home="member-00")
        checker = Checker(cluster, "member-00")
        checker.fetch_blocks()
    assert checker.view.state.epoch == 1


def test_round_that_awaits_a_blocked_rotation_is_reported_as_a_rotation(tmp_path, monkeypatch):
    monkeypatch.setattr(checks, "AWAITED_KEY_TIMEOUT", 1)
    with run_cluster(tmp_path / "cluster", 4) as cluster:
        cluster.get_client().get_model()
        checker = Checker(cluster, "member-00")
        cluster.kill(*cluster.list_names("aggregator"))
        execute_proposal(cluster, "--suspend", "member-03")
        workload = Workload(cluster, checker)
        # Without aggregators, a trainer would only delay the test's end.
        monkeypatch.setattr(workload, "_run_rounds", workload.stop_event.wait)
        with workload, pytest.raises(ViolationError, match=r"^rotation: round 1 has awaited the successor"):
            workload.wait_for_models(1)
