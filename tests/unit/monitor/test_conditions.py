"""Each condition holds exactly in its situation, and no liar or missing value makes a problem look absent."""

import math
import re
from pathlib import Path

import pytest

from fedvault.formats.governance import AddAuditor, SetAggregators, SetState, SetTaskState
from fedvault.ledger.access.refusals import RefusalCause
from fedvault.monitor.conditions import Condition
from fedvault.monitor.detection import DETECTORS, assess_observation
from fedvault.monitor.observation import Baseline, compute_validator_median
from fedvault.monitor.round_timer import RoundTimer
from tests.support.consortium import get_key
from tests.support.governance import build_key_edit, create_auditor
from tests.unit.monitor.situations import PEER, SITUATIONS, VIEWER, Situation, observe_condition


def list_problems(situation):
    return [(item.condition, item.subject) for item in assess_observation(situation.observe()).problems]


def test_healthy_consortium_has_no_finding():
    assert assess_observation(Situation().observe()).list_findings() == []


def test_each_condition_has_one_detector_and_is_documented():
    assert sorted(item.label for conditions in DETECTORS.values() for item in conditions) == sorted(
        item.label for item in Condition
    )
    page = (Path(__file__).parents[3] / "docs" / "operations.md").read_text()
    documented = {
        (label, level)
        for level, labels in re.findall(r"^\| (error|warning|notice) \| ([^|]+) \|", page, re.MULTILINE)
        for label in re.findall(r"`(\w+)`", labels)
    }
    assert documented == {(item.label, item.level) for item in Condition}


@pytest.mark.parametrize("condition", Condition, ids=lambda condition: condition.label)
def test_situation_has_its_condition_with_a_fix(condition):
    _, subject, *implied = SITUATIONS[condition]
    problems = assess_observation(observe_condition(condition)).problems
    assert {item.condition for item in problems} == {item.label for item in (condition, *implied)}
    assert [item.subject for item in problems if item.condition == condition.label] == [subject]
    assert all(item.fix for item in problems)


@pytest.mark.parametrize("cause", RefusalCause)
def test_refused_home_knows_only_the_cause(cause):
    situation = Situation()
    situation.refuse_access(cause)
    assessment = assess_observation(situation.observe())
    assert set(assessment.unknown) == set(Condition) - {Condition.ACCESS_REFUSED}
    assert "serve" not in assessment.problems[0].fix.replace("server", "")


def test_ready_validators_without_a_quorum_are_not_counted_as_too_few():
    situation = Situation()
    situation.lose_quorum()
    situation.fields["probes"] = Situation().observe().probes
    (problem,) = assess_observation(situation.observe()).problems
    assert (
        problem.message
        == "no quorum: 7 validators claim to be ready, but 5 do not confirm the ledger in time"
    )


@pytest.mark.parametrize(
    ("lag", "gauges", "expected"),
    [
        (0, {}, "has the latest block, but is not ready yet"),
        (3, {}, "lacks 3 blocks"),
        (3, {"has_vote_log": 0}, "has no vote log"),
    ],
)
def test_recovering_server_is_reported_with_its_reason(lag, gauges, expected):
    situation, name = Situation(), f"{VIEWER}-validator"
    height = situation.ledger.head.header.height - lag
    situation.probes[name] = {"state": "recovering", "height": height, "gauges": gauges}
    messages = [item.message for item in assess_observation(situation.observe()).problems]
    assert f"{name} is recovering: it {expected}" in messages


def test_without_a_quorum_only_the_probes_are_known():
    unknown = assess_observation(observe_condition(Condition.NO_QUORUM)).unknown
    assert {item.check for item in Condition if item not in unknown} == {
        "archive",
        "membership",
        "ledger",
        "servers",
        "ledger lag",
        "disk",
        "reachability",
    }


@pytest.mark.parametrize("lie", [math.nan, math.inf, -math.inf, 1e9])
def test_f_liars_cannot_move_a_median_out_of_the_correct_range(lie):
    config = Situation().config
    for correct in ([-700.0, -701.0, -702.0], [-700.0] * 5):
        assert -702 <= compute_validator_median(config, [lie, *correct, lie]) <= -700
    assert compute_validator_median(config, [lie, lie, -700.0, -700.0]) is None


def test_clocks_are_compared_with_the_median():
    situation = Situation()
    situation.probes[f"{PEER}-validator"] = {"clock_offset": math.nan}
    assert list_problems(situation) == []
    situation.probes = {probe.server.name: {"clock_offset": 30.0} for probe in situation.observe().probes}
    assert list_problems(situation) == [("clock_skew", "this machine")]


def test_rounds_within_their_limits_are_no_problem():
    situation = Situation()
    situation.task_fields["remaining_seconds"] = -599.0
    situation.miss_rounds(VIEWER, count=2)
    assert list_problems(situation) == []
    situation.close_round(250)
    assert list_problems(situation) == []


@pytest.mark.parametrize(
    "condition", [Condition.ROUND_OVERDUE, Condition.ROUNDS_MISSED, Condition.TOO_FEW_AGGREGATORS]
)
def test_paused_task_raises_nothing(condition):
    situation = Situation()
    SITUATIONS[condition][0](situation)
    situation.commit_changes(SetTaskState("default", "paused"))
    assert {name for name, _ in list_problems(situation)} <= {"peer_down"}


def test_change_that_is_reverted_before_anybody_looks_is_reported_until_it_is_acknowledged():
    situation = Situation()
    situation.commit_changes(SetAggregators(added=(PEER,), removed=("member-01",)))
    situation.commit_changes(SetAggregators(added=("member-01",), removed=(PEER,)))
    original_key = get_key(VIEWER, "submit")
    situation.rotate_submit_key(VIEWER)
    situation.commit(situation.create_edit(VIEWER, build_key_edit(VIEWER, "submit", original_key)))
    assert list_problems(situation) == [("own_key_changed", VIEWER), ("new_reader", PEER)]
    situation.add_evidence(PEER)
    situation.baseline = Baseline(situation.state.record_count + 1, situation.config)
    assert list_problems(situation) == []


def test_round_timer_reports_only_what_it_saw():
    situation, timer = Situation(), RoundTimer()
    timer.record_round(situation.state.round, 10.0)
    situation.close_round(0)
    timer.record_round(situation.state.round, 20.0)
    assert timer.get_timings(21.0) == {"default": {"age": 11.0}}
    situation.commit(situation.consortium.create_model(situation.ledger.head))
    timer.record_round(situation.state.round, 23.0)
    assert timer.get_timings(24.0) == {"default": {"age": 1.0, "close_to_end": 3.0}}
    situation.run_round()
    timer.record_round(situation.state.round, 30.0)
    assert timer.get_timings(30.0) == {"default": {"age": 0.0}}


@pytest.mark.parametrize(
    ("results", "is_suspended", "is_lagging"),
    [
        ({1: "confirmed"}, False, True),
        ({1: "confirmed", 5: "incomplete"}, False, True),
        ({2: "incomplete", 5: "incomplete"}, False, True),
        ({2: "confirmed"}, False, False),
        ({5: "incomplete"}, False, False),
        ({1: "confirmed"}, True, False),
        ({}, False, False),
    ],
)
def test_one_auditor_does_not_hide_the_lag_of_another(results, is_suspended, is_lagging):
    situation = Situation()
    for _ in range(5):
        situation.run_round()
    situation.commit_changes(AddAuditor(create_auditor("auditor-1")))
    for round_number, result in results.items():
        situation.audit_round("auditor-1", round_number, result)
    situation.audit_round("auditor-0", 5, "confirmed")
    if is_suspended:
        situation.commit_changes(SetState("auditor-1", "suspended"))
    subjects = [subject for condition, subject in list_problems(situation) if condition == "audit_lagging"]
    assert subjects == ["default/auditor-1"] * is_lagging


def test_node_that_cannot_void_its_receipts_is_reported_with_the_cause():
    situation, name = Situation(), f"{VIEWER}-storage-0"
    situation.probes[name] = {"gauges": {"has_stale_receipts": 1}}
    (problem,) = assess_observation(situation.observe()).problems
    assert problem.message.startswith(f"{name} takes no new shards: the ledger refuses to void")
