"""The checker accepts a round that ends without a manifest only for a documented cause."""

import copy
import re

import pytest

from fedvault.coordination import jobs
from tests.cluster.governance_support import execute_proposal, read_head
from tests.cluster.harness import TIMEOUT, wait_until
from tests.history import payloads, promises
from tests.history.readback import read_back, scan_disks
from tests.history.recorder import Recorder
from tests.history.records import HistoryWriter, read_history
from tests.history.run import write_layout
from tests.support.ended_decisions import SHORT_TIMEOUT_SECONDS, end_round_by_exclusion, restore_shards
from tests.support.faulty_aggregators import hold_jobs
from tests.support.faulty_servers import start_faulty


@pytest.fixture
def decided_cluster(create_cluster, tmp_path):
    """Round 1 is decided, and its only aggregator is killed."""
    aggregation = {"aggregators": ["member-00"], "threshold": 1}
    cluster = create_cluster(layout=write_layout(tmp_path / "layout.json"), aggregation=aggregation)
    parent = cluster.get_client().wait_for_model(0, TIMEOUT)
    (tmp_path / jobs.ComputePartition.__name__).touch()
    start_faulty(cluster, hold_jobs, ["member-00-aggregator"], tmp_path)
    for name in cluster.members:
        recorder = Recorder(cluster.get_client(name), HistoryWriter(tmp_path / "history", name), TIMEOUT)
        recorder.submit_update(payloads.create_update(parent.tensors, name), 1, 0)
    wait_until(lambda: read_head(cluster).state.decision)
    cluster.kill("member-00-aggregator")
    return cluster


def read_final_history(cluster, directory):
    cluster.get_client().wait_for_parent(2, timeout=TIMEOUT)
    read_back(cluster.auditor_home, directory)
    scan_disks(cluster.auditor_home, directory, [cluster.get_data_directory("member-00-storage-0")])
    return read_history(directory), {
        path.name: path.read_bytes() for path in (directory / "payloads").iterdir()
    }


def list_violations(events, store):
    return [text for texts in promises.check_history(events, store).values() for text in texts]


def test_proposal_may_abort_a_round_only_by_replacing_its_aggregators(decided_cluster, tmp_path):
    execute_proposal(decided_cluster, "--aggregators", "member-01")
    decided_cluster.start("member-01-aggregator")
    events, store = read_final_history(decided_cluster, tmp_path / "history")
    assert list_violations(events, store) == []
    assert list_violations([event for event in events if event.operation != "abort"], store)
    for event in (corrupted := copy.deepcopy(events)):
        if event.operation == "abort":
            event.arguments["next_aggregators"].append("member-00")
    expected = "round 1: a proposal ended it, although the aggregators ['member-00'] remain"
    assert list_violations(corrupted, store) == [expected]


def test_exclusion_may_abort_a_round_only_after_the_timeout(decided_cluster, tmp_path, monkeypatch):
    cluster = decided_cluster
    restore_shards(cluster, end_round_by_exclusion(cluster, "member-01", ["member-00-aggregator"]))
    events, store = read_final_history(cluster, tmp_path / "history")
    monkeypatch.setattr(promises, "DECIDED_INPUT_SECONDS", SHORT_TIMEOUT_SECONDS)
    assert list_violations(events, store) == []
    monkeypatch.setattr(promises, "DECIDED_INPUT_SECONDS", 10**6)
    (violation,) = list_violations(events, store)
    assert re.fullmatch("round 1: an exclusion ended it at most .* s after its close", violation)
