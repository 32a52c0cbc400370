"""Short seeded runs with every kind of fault. `python -m tests.history run` is the long one."""

from tests.history.assertions import assert_promises_hold
from tests.history.changes import CHANGE_KINDS
from tests.history.faults import FAULT_WEIGHTS
from tests.history.run import Scenario, run_scenario


def test_promises_hold_under_random_faults(tmp_path):
    scenario = Scenario(
        seed=1,
        member_count=4,
        storage_node_count=3,
        seconds=40,
        phase_seconds=20,
        mean_gap_seconds=1.5,
        max_fault_seconds=3,
        deadline_seconds=1.5,
        required_kinds=tuple(FAULT_WEIGHTS),
    )
    run_scenario(tmp_path, scenario)
    events = assert_promises_hold(tmp_path / "history")
    assert {"kill", "kill_all"} <= {event.arguments["kind"] for event in events if event.operation == "fault"}


def test_promises_hold_in_each_of_two_tasks(tmp_path):
    scenario = Scenario(
        seed=3,
        member_count=4,
        storage_node_count=3,
        seconds=15,
        mean_gap_seconds=1.5,
        max_fault_seconds=3,
        deadline_seconds=1.5,
        required_kinds=("lose_nodes", "partition", "kill", "wipe"),
        has_second_task=True,
    )
    run_scenario(tmp_path, scenario)
    for directory in (tmp_path / "history", tmp_path / "history-second"):
        assert_promises_hold(directory)


def test_promises_hold_with_a_lying_member(tmp_path):
    scenario = Scenario(
        seed=2,
        member_count=4,
        storage_node_count=3,
        seconds=15,
        mean_gap_seconds=1.5,
        max_fault_seconds=3,
        deadline_seconds=1.5,
        required_kinds=("lose_nodes", "partition", "change_lies", "kill", "wipe", "pause", "change_lies"),
        lying_member_count=1,
    )
    run_scenario(tmp_path, scenario)
    events = assert_promises_hold(tmp_path / "history")
    assert {event.arguments["kind"] for event in events if event.operation == "change"} == set(CHANGE_KINDS)
