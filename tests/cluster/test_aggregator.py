"""Correct aggregators under crashes, unreadable inputs, each rule and each way for a round to end."""

import os
import signal
from pathlib import Path

import pytest
from fedvault.services.aggregator.worker_pool import MIN_BYTES_PER_WORKER

from fedvault import RefusedError
from tests.cluster.harness import TIMEOUT, wait_until, write_small_layout
from tests.support.faulty_aggregators import lose_storage_links
from tests.support.faulty_rounds import MANUAL_CLOSE, ControlledRound
from tests.support.faulty_servers import run_faulty
from tests.support.faulty_storage import discard_shards

# Enough for two workers and several stripes.
COLUMN_COUNT = 2 * MIN_BYTES_PER_WORKER // 32 + 1001


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster, tmp_path_factory):
    layout = write_small_layout(tmp_path_factory.mktemp("layout"), COLUMN_COUNT)
    return create_module_cluster(layout=layout, rounds=MANUAL_CLOSE)


def list_workers(cluster, name):
    pid = cluster.get_pid(name)
    return [int(item) for item in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]


def kill_worker(cluster, name):
    os.kill(list_workers(cluster, name)[-1], signal.SIGKILL)


def restart_aggregator(cluster, name):
    cluster.restart(name)


def wipe_aggregator(cluster, name):
    cluster.wipe(name)
    cluster.start(name)


@pytest.mark.parametrize("interrupt", [kill_worker, restart_aggregator, wipe_aggregator])
def test_interrupted_aggregators_compute_the_same_model(shared_cluster, interrupt):
    cluster, current = shared_cluster, ControlledRound(shared_cluster)
    current.scale_update("member-00", 100)
    current.submit_updates(cluster.members[:3])
    for name in cluster.list_names("aggregator"):
        interrupt(cluster, name)
    current.submit_updates(cluster.members[3:])
    current.close()
    current.check_model()
    assert current.list_evidence() == []
    cluster.start()


@pytest.mark.parametrize("target", ["aggregator", "worker"])
def test_paused_aggregator_delays_no_model_and_rejoins(shared_cluster, target):
    cluster, current = shared_cluster, ControlledRound(shared_cluster)
    paused, other, _ = cluster.list_names("aggregator")
    pid = cluster.get_pid(paused) if target == "aggregator" else list_workers(cluster, paused)[0]
    current.submit_updates(cluster.members[:1])
    os.kill(pid, signal.SIGSTOP)
    try:
        current.submit_updates(cluster.members[1:])
        current.close()
        current.check_model()
    finally:
        os.kill(pid, signal.SIGCONT)
    cluster.kill(other)
    later = ControlledRound(cluster)
    later.submit_updates()
    later.close()
    later.check_model()
    assert current.list_evidence() == later.list_evidence() == []
    cluster.start()


def test_aggregator_without_storage_links_reads_through_another(shared_cluster):
    cluster, current = shared_cluster, ControlledRound(shared_cluster)
    isolated, stopped, _ = cluster.list_names("aggregator")
    cluster.kill(stopped)
    with run_faulty(cluster, lose_storage_links, [isolated], f"127.0.0.1:{cluster.spare_ports[0]}"):
        current.scale_update("member-00", 100)
        current.submit_updates()
        current.close()
        current.check_model()
    cluster.start()


def test_unreadable_input_is_excluded_by_a_ledger_record(cluster):
    with run_faulty(cluster, discard_shards, cluster.list_names("storage"), "member-00"):
        current = ControlledRound(cluster)
        current.submit_updates()
        current.check_model(cluster.members[1:], {"member-00": "unreadable"})
    records = current.auditor.list_records()
    assert [item.member for item in records if item.kind == "exclusion"] == ["member-00"]
    assert current.list_evidence() == []


@pytest.mark.parametrize("rule", ["clipped_mean", "trimmed_mean"])
def test_aggregator_drops_an_input_that_was_lost_after_it_read_it(create_cluster, rule):
    cluster = create_cluster(start=False, aggregation={"rule": rule})
    cluster.start(environment={"FEDVAULT_LOG_LEVEL": "debug"})
    current, nodes = ControlledRound(cluster), cluster.list_names("storage")
    early, late, stopped = cluster.list_names("aggregator")
    cluster.kill(late, stopped)
    current.submit_updates(cluster.members[:1])
    wait_until(lambda: "added an update" in cluster.read_log(early))
    cluster.kill(*nodes)
    for path in list((cluster.directory / "data").rglob("1-*.shard")):
        path.unlink()
    cluster.start(*nodes, late)
    current.submit_updates(cluster.members[1:])
    current.check_model(cluster.members[1:], {"member-00": "unreadable"})
    assert current.list_evidence() == []


@pytest.mark.parametrize("rule", ["mean", "trimmed_mean"])
def test_rule_matches_its_definition(create_cluster, tmp_path, rule):
    layout = write_small_layout(tmp_path, column_count=40_001)  # Three stripes.
    cluster = create_cluster(layout=layout, aggregation={"rule": rule}, rounds=MANUAL_CLOSE)
    for revoked in ([], ["member-03"]):
        current = ControlledRound(cluster)
        current.scale_update("member-00", 100)
        current.submit_updates()
        for member in revoked:
            cluster.get_client(member).revoke_update(current.number, "test")
        current.close()
        model = current.check_model([member for member in cluster.members if member not in revoked])
        assert {item.clip_factor for item in model.manifest.inputs} == {1.0}


def test_round_with_too_few_usable_inputs_has_no_model_and_keeps_the_parent(shared_cluster):
    cluster, current = shared_cluster, ControlledRound(shared_cluster)
    current.scale_update("member-00", 1e9)
    current.submit_updates(cluster.members[:3], skip_checks=True)
    current.close()
    with pytest.raises(RefusedError, match=r"(no|without a) model"):
        current.auditor.wait_for_model(current.number, timeout=TIMEOUT)
    state = current.auditor.get_round(current.number)
    assert (state.state, state.model) == ("ended", None)
    assert [(item.member, item.reason) for item in state.excluded] == [("member-00", "out_of_range")]
    later = ControlledRound(cluster)
    assert (later.number, later.parent.fingerprint) == (current.number + 1, current.parent.fingerprint)
    later.updates["member-01"] = current.updates["member-01"]
    later.submit_updates()
    later.close()
    later.check_model()


def test_round_closes_at_the_deadline_without_the_late_member(create_cluster):
    cluster = create_cluster(rounds={"deadline_seconds": 1, "grace_seconds": 0.2})
    current = ControlledRound(cluster)
    current.submit_updates(cluster.members[:3])
    wait_until(lambda: current.auditor.get_round(1).state != "open")
    with pytest.raises(RefusedError) as caught:
        current.submit_updates(cluster.members[3:])
    assert caught.value.code == "round_closed"
    current.check_model(cluster.members[:3])
