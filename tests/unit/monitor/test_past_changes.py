"""Conditions whose cause the current config or the latest rounds no longer show."""

import pytest
from msgspec.structs import replace

from fedvault.formats.audits import READABLE_EXCLUSION_PREFIX
from fedvault.formats.governance import (
    AddAuditor,
    ApproveAuditors,
    CreateTask,
    SetAddress,
    SetAggregatorMachines,
    SetTaskState,
    SetWeight,
)
from fedvault.ledger.transition import DuplicateRecordError
from fedvault.monitor.conditions import Condition
from fedvault.monitor.detection import assess_observation
from fedvault.monitor.metrics import format_metrics
from fedvault.monitor.observation import Baseline
from tests.support.consortium import get_key
from tests.support.governance import build_key_edit, build_task_creation, create_auditor
from tests.unit.monitor.situations import PEER, VIEWER, Situation


def map_messages(situation, condition):
    """Return the message of each finding of `condition`, by subject."""
    problems = assess_observation(situation.observe()).problems
    return {item.subject: item.message for item in problems if item.condition == condition.label}


def acknowledge_changes(situation):
    situation.baseline = Baseline(situation.state.record_count, situation.config)


def test_new_reader_is_reported_after_its_task_has_finished():
    situation = Situation()
    for name in ("first", "second"):
        creation = build_task_creation(situation.ledger.head, name)
        situation.commit_changes(CreateTask(replace(creation.config, update_readers="members")))
        situation.consortium.run_round(situation.ledger, name)
        readers = map_messages(situation, Condition.NEW_READER)
        situation.commit_changes(SetTaskState(name, "finished"))
        assert readers and map_messages(situation, Condition.NEW_READER) == readers
        acknowledge_changes(situation)
        assert not map_messages(situation, Condition.NEW_READER)


def test_auditor_that_is_approved_for_a_finished_task_is_reported():
    situation, task = Situation(), "first"
    situation.commit_changes(build_task_creation(situation.ledger.head, task))
    participants = tuple(situation.config.for_task(task).weights)
    situation.consortium.run_round(situation.ledger, task)
    situation.commit_changes(SetTaskState(task, "finished"))
    situation.commit_changes(AddAuditor(create_auditor("auditor-1")))
    for expected in (["auditor-1"], []):
        acknowledge_changes(situation)
        situation.commit_changes(ApproveAuditors(task, ("auditor-0", "auditor-1"), participants))
        assert list(map_messages(situation, Condition.NEW_READER)) == expected


def test_moved_aggregator_machine_is_reported():
    situation = Situation()
    situation.commit_changes(SetAggregatorMachines(PEER, added=("127.0.0.1:9001",)))
    acknowledge_changes(situation)
    situation.commit(situation.create_edit(PEER, SetAddress("aggregator-1", "127.0.0.1:9002")))
    assert map_messages(situation, Condition.PEER_KEY_CHANGED) == {
        PEER: f"{PEER} has a new aggregator-1 address"
    }


def test_reverted_key_change_is_reported_beside_another_change():
    situation = Situation()
    for key in (get_key("thief", "submit"), get_key(PEER, "submit")):
        situation.commit(situation.create_edit(PEER, build_key_edit(PEER, "submit", key)))
    situation.commit_changes(SetWeight(PEER, 6))
    assert "has had another key" in map_messages(situation, Condition.PEER_KEY_CHANGED)[PEER]
    acknowledge_changes(situation)
    situation.commit_changes(SetWeight(PEER, 5))
    assert not map_messages(situation, Condition.PEER_KEY_CHANGED)


def test_audit_lags_if_no_round_was_ever_confirmed():
    situation = Situation()
    for _ in range(8):
        situation.run_round()
    assert not map_messages(situation, Condition.AUDIT_LAGGING)
    situation.audit_round("auditor-0", 8, "incomplete")
    assert "no round is confirmed" in map_messages(situation, Condition.AUDIT_LAGGING)["default"]


def test_auditor_without_a_recent_result_is_still_named():
    situation = Situation()
    situation.commit_changes(AddAuditor(create_auditor("auditor-1")), AddAuditor(create_auditor("auditor-2")))
    situation.audit_round("auditor-1", 0, "confirmed")
    for _ in range(5):
        situation.run_round()
    # The result has left the rounds that the monitor reads.
    situation.audits.clear()
    situation.audit_round("auditor-0", 5, "confirmed")
    assert list(map_messages(situation, Condition.AUDIT_LAGGING)) == ["default/auditor-1"]


def test_readable_exclusion_is_reported_after_another_incomplete_result_until_acknowledged():
    situation, detail = Situation(), READABLE_EXCLUSION_PREFIX + PEER
    situation.audit_first_round("incomplete", 1)
    assert not map_messages(situation, Condition.EXCLUSION_UNCONFIRMED)
    situation.audit_round("auditor-0", 1, "incomplete", detail)
    situation.commit_changes(SetTaskState("default", "finished"))
    assert list(map_messages(situation, Condition.EXCLUSION_UNCONFIRMED)) == ["default/auditor-0"]
    acknowledge_changes(situation)
    with pytest.raises(DuplicateRecordError):
        situation.audit_round("auditor-0", 1, "incomplete", detail)
    assert not map_messages(situation, Condition.EXCLUSION_UNCONFIRMED)


def test_finishing_task_keeps_its_alerts_until_its_model_exists():
    situation = Situation()
    situation.close_round(301)
    situation.commit(situation.consortium.create_decision(situation.ledger.head))
    situation.commit_changes(SetTaskState("default", "finished"))
    situation.stop("member-01-aggregator", "member-02-aggregator")
    for condition in (Condition.MODEL_OVERDUE, Condition.TOO_FEW_AGGREGATORS):
        assert list(map_messages(situation, condition)) == ["default"]


def test_round_number_of_a_finished_task_is_its_last_one():
    situation = Situation()
    situation.commit_changes(SetTaskState("default", "finished"))
    lines = format_metrics(situation.observe(), {}).decode().splitlines()
    assert 'fedvault_round_number{task="default"} 1.0' in lines


def test_own_aggregator_without_its_decryption_key_is_named():
    situation, name = Situation(), f"{VIEWER}-aggregator"
    situation.probes[name] = {"state": "recovering", "gauges": {"has_decryption_key": 0}}
    assert "aggregator-decryption key" in map_messages(situation, Condition.SERVER_RECOVERING)[name]
