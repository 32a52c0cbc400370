"""The checker's copy of the ledger."""

from tests.adversary.checks import Checker
from tests.cluster.harness import run_cluster


def test_checker_copies_a_ledger_whose_last_block_ends_an_epoch(tmp_path):
    with run_cluster(tmp_path / "cluster", 4) as cluster:
        cluster.get_client().get_model()
        cluster.run_cli("keys", "rotate", "validator", home="member-00")
        checker = Checker(cluster, "member-00")
        checker.fetch_blocks()
    assert checker.view.state.epoch == 1
