"""Power loss on loop volumes. `python -m tests.history run --power-loss` is the long run."""

import fcntl

import pytest

from tests.cluster.harness import PLAINTEXT, run_cluster
from tests.history.acknowledgements import (
    record_acknowledgements,
    verify_acknowledgements,
)
from tests.history.assertions import assert_promises_hold
from tests.history.faults import ROLES
from tests.history.power_loss import mount_volumes
from tests.history.run import Scenario, run_scenario
from tests.support.faulty_servers import spawn_faulty
from tests.support.loop_volumes import LoopVolume, use_private_mounts


@use_private_mounts
def test_volume_shuts_down_only_the_file_system_of_its_own_image(tmp_path, monkeypatch):
    monkeypatch.setattr(fcntl, "ioctl", lambda *arguments: pytest.fail("the guard permitted the ioctl"))
    volume = LoopVolume(tmp_path / "unmounted.img")
    volume.image_path.touch()
    with LoopVolume(tmp_path / "other.img") as other:
        for directory in (tmp_path, other.directory):
            volume.directory = directory
            with pytest.raises(AssertionError, match="is not on the loop device"):
                volume.cut_power()


@pytest.mark.parametrize(
    ("unsynced_role", "expected_losses"),
    [
        ("validator", {"a sent vote is lost", "committed blocks are lost"}),
        ("storage", {"a shard with a receipt is lost"}),
    ],
)
@use_private_mounts
def test_missing_fsync_is_detected_in_exactly_the_servers_that_have_it(
    tmp_path, unsynced_role, expected_losses
):
    with (
        run_cluster(tmp_path / "cluster", start=False, aggregation=PLAINTEXT) as cluster,
        mount_volumes(cluster) as power_supply,
    ):
        for role in ROLES:
            spawn_faulty(cluster, record_acknowledgements, cluster.list_names(role), (role, unsynced_role))
        cluster.start()
        cluster.run_round()
        power_supply.cut_power(cluster.list_names())
        power_supply.restore_power(cluster.list_names())
        losses = {
            (process.role, text.partition(":")[0])
            for process in cluster.select_processes()
            for text in verify_acknowledgements(cluster, process.name)["losses"]
        }
    assert losses == {(unsynced_role, text) for text in expected_losses}


@use_private_mounts
def test_promises_hold_under_power_loss(tmp_path):
    scenario = Scenario(
        seed=4,
        member_count=4,
        storage_node_count=2,
        seconds=4,
        mean_gap_seconds=1.5,
        max_fault_seconds=2,
        deadline_seconds=1.5,
        required_kinds=("power_loss",),
        storage_directories=(tmp_path / "first", tmp_path / "second"),
        has_power_loss=True,
    )
    run_scenario(tmp_path, scenario)
    events = assert_promises_hold(tmp_path / "history")
    kinds = [event.arguments["kind"] for event in events if event.operation == "fault"]
    assert "power_loss" in kinds and kinds.count("power_loss_all") >= 2

    verified = [event for event in events if event.operation == "verify_acknowledgements"]
    for kind in ("shard", "vote", "height"):
        assert any(event.result["counts"][kind] for event in verified)
