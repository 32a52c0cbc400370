"""Every validator is restored from a snapshot, while a home has verified a later head."""

import json
import shutil
from itertools import pairwise

from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import wait_until
from tests.cluster.runbooks import open_runbook

MEMBER = "member-00"


def test_head_that_the_validators_have_lost_is_reported_and_never_confirmed(cluster, tmp_path):
    validators = cluster.list_names("validator")
    cluster.stop(*validators)
    for name in validators:
        shutil.copytree(cluster.get_data_directory(name), tmp_path / name)
    cluster.start(*validators)
    for _ in range(2):
        cluster.run_round()
    execute_proposal(cluster, "--set", "deadline_seconds", 500)
    assert cluster.run_cli("round", "show", home=MEMBER)["round"] == 3

    def exchange_directories():
        cluster.stop()
        for name in validators:
            directory = cluster.get_data_directory(name)
            for target, source in pairwise(
                [tmp_path / "other", directory, tmp_path / name, tmp_path / "other"]
            ):
                shutil.move(source, target)
        cluster.start(*validators)

    exchange_directories()
    assert cluster.run_cli("round", "show", home=MEMBER, expected_status=1)["error"] == "integrity"
    findings = cluster.run_cli("doctor", home=MEMBER, expected_status=1)["findings"]
    (finding,) = [item for item in findings if item["check"] == "ledger"]
    assert finding["level"] == "error"
    assert "have lost committed blocks" in finding["message"]
    with open_runbook(cluster, "The validators have lost committed blocks", home=MEMBER) as runbook:
        exchange_directories()
        assert runbook.run("round show")["round"] == 3


def test_acknowledged_config_that_the_validators_have_lost_can_be_replaced(cluster, tmp_path):
    validators, path = cluster.list_names("validator"), cluster.get_home(MEMBER) / "acknowledged.json"

    def acknowledge_changes():
        findings = cluster.run_cli("doctor", "--acknowledge", home=MEMBER, expected_status=None)["findings"]
        return [item["level"] for item in findings if item["check"] == "acknowledge"] == ["ok"]

    cluster.stop(*validators)
    for name in validators:
        shutil.copytree(cluster.get_data_directory(name), tmp_path / name)
    cluster.start(*validators)
    execute_proposal(cluster, "--set", "deadline_seconds", 500)
    wait_until(acknowledge_changes)
    lost_digest = json.loads(path.read_text())["config_digest"]
    cluster.stop()
    for name in validators:
        shutil.rmtree(cluster.get_data_directory(name))
        shutil.move(tmp_path / name, cluster.get_data_directory(name))
    for cache_path in list(cluster.directory.rglob("head")):
        cache_path.unlink()
    cluster.start()
    wait_until(acknowledge_changes)
    assert json.loads(path.read_text())["config_digest"] != lost_digest
