"""A returned node is reinstated at once, and a submission that needs it waits for that."""

from pathlib import Path
from unittest import mock

import pytest

from fedvault.client.submitting import submission
from fedvault.errors import UnavailableError
from fedvault.services.storage.own_state import OwnStateController
from fedvault.services.storage.quota import DiskQuota
from tests.cluster.harness import TIMEOUT, wait_until
from tests.support.faulty_servers import start_faulty, wrap_method
from tests.support.node_states import read_nodes

MEMBER = "member-00"
WAITING_STAGE = "waiting for the reinstatement of"


def report_full_disk():
    DiskQuota.get_usage = lambda quota: (0, 0)


@pytest.mark.parametrize("is_full", [False, True])
def test_declared_nodes_return_at_once_when_another_node_is_down_or_full(create_cluster, is_full):
    """Each of the four members has two nodes, and a blob needs six."""
    cluster = create_cluster(4, storage={"lost_after_seconds": 8})
    cluster.run_round()
    declared = cluster.list_names("storage", "member-03")
    cluster.stop(*declared)
    wait_until(lambda: all(read_nodes(cluster)[name].state == "lost" for name in declared), interval=0.2)
    cluster.stop(faulty := cluster.list_names("storage", "member-01")[0])
    if is_full:
        start_faulty(cluster, report_full_disk, [faulty])
    cluster.start(*declared)
    assert cluster.run_round().round_number == 2
    assert "active" in {read_nodes(cluster)[name].state for name in declared}


def delay_reinstatement(trigger_path):
    """The node changes its state only once `trigger_path` exists."""

    @wrap_method(OwnStateController, "submit_change")
    async def submit_after_trigger(original, controller, change):
        if Path(trigger_path).exists():
            await original(controller, change)


def report_full_disk_until(trigger_path):
    get_usage = DiskQuota.get_usage
    DiskQuota.get_usage = lambda quota: get_usage(quota) if Path(trigger_path).exists() else (0, 0)


def delay_full_node(trigger_path):
    report_full_disk()
    delay_reinstatement(trigger_path)


def test_submission_waits_only_for_a_reinstatement_that_gives_room(create_cluster, tmp_path):
    """Each of the four members has two nodes, and a blob needs six."""
    cluster, trigger_path = create_cluster(4, storage={"lost_after_seconds": 8}), tmp_path / "trigger"
    parent, stages = cluster.run_round(), []
    declared = cluster.list_names("storage", "member-03")
    cluster.stop(*declared)
    wait_until(lambda: all(read_nodes(cluster)[name].state == "lost" for name in declared), interval=0.2)
    start_faulty(cluster, report_full_disk, cluster.list_names("storage", "member-01")[:1])
    update, set_stage = cluster.create_update(MEMBER, 2, parent), submission.set_stage

    def submit_update(on_wait):
        def record_stage(description, *arguments):
            stages.append(description)
            set_stage(description, *arguments)
            if description.startswith(WAITING_STAGE):
                on_wait()

        with mock.patch.object(submission, "set_stage", record_stage):
            return cluster.get_client(MEMBER).submit_update(update, parent=parent, timeout=TIMEOUT)

    def check_refusal(expected_wait_count):
        stages.clear()
        with pytest.raises(UnavailableError, match=r"^the storage nodes .* 1 are full$") as caught:
            submit_update(lambda: None)
        assert caught.value.code == "no_capacity"
        assert sum(stage.startswith(WAITING_STAGE) for stage in stages) == expected_wait_count

    # The declared nodes are down, then full, and then ready without ever returning.
    check_refusal(0)
    start_faulty(cluster, delay_full_node, declared, trigger_path)
    check_refusal(0)
    start_faulty(cluster, delay_reinstatement, declared, trigger_path)
    with mock.patch.object(submission, "REINSTATEMENT_TIMEOUT_SECONDS", 0.0):
        check_refusal(1)
    assert submit_update(trigger_path.touch).round_number == 2


def test_waiting_submission_uses_room_that_appears_without_a_reinstatement(
    create_cluster, tmp_path, monkeypatch
):
    """The declared nodes never return, and the wait for them never times out."""
    cluster = create_cluster(4, storage={"lost_after_seconds": 8})
    parent, set_stage = cluster.run_round(), submission.set_stage
    declared, full = (
        cluster.list_names("storage", "member-03"),
        cluster.list_names("storage", "member-01")[:1],
    )
    cluster.stop(*declared)
    wait_until(lambda: all(read_nodes(cluster)[name].state == "lost" for name in declared), interval=0.2)
    start_faulty(cluster, report_full_disk_until, full, trigger_path := tmp_path / "trigger")
    start_faulty(cluster, delay_reinstatement, declared, tmp_path / "absent")

    def free_disk_during_wait(description, *arguments):
        set_stage(description, *arguments)
        if description.startswith(WAITING_STAGE):
            trigger_path.touch()

    monkeypatch.setattr(submission, "set_stage", free_disk_during_wait)
    monkeypatch.setattr(submission, "REINSTATEMENT_TIMEOUT_SECONDS", 10 * TIMEOUT)
    update = cluster.create_update(MEMBER, 2, parent)
    assert cluster.get_client(MEMBER).submit_update(update, parent=parent, timeout=TIMEOUT).round_number == 2
    assert trigger_path.exists()
