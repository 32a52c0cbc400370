"""A short run with the events of lifecycle.py. `python -m tests.history run --lifecycle` is the long one."""

from tests.history.assertions import assert_promises_hold
from tests.history.lifecycle import CHANGE_KINDS, FAILURE_KINDS, FINISHING_TASK
from tests.history.run import Scenario, run_scenario
from tests.support.loop_volumes import use_private_mounts


@use_private_mounts
def test_promises_hold_through_the_lifecycle_of_a_consortium(tmp_path):
    scenario = Scenario(
        seed=5,
        member_count=4,
        storage_node_count=3,
        seconds=90,
        max_fault_seconds=2,
        deadline_seconds=1.5,
        update_megabytes=0.03,
        burst_interval=2,
        has_lifecycle=True,
    )
    run_scenario(tmp_path, scenario)
    assert_promises_hold(tmp_path / f"history-{FINISHING_TASK}")
    events = assert_promises_hold(tmp_path / "history")
    kinds = {event.arguments["kind"] for event in events if event.operation == "change"}
    assert kinds == {*CHANGE_KINDS, *FAILURE_KINDS, "reach_last_rounds"}
    assert any(event.arguments["has_votes"] for event in events if event.operation == "node_loss")
