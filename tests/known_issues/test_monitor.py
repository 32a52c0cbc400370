"""Known issues of the conditions and metrics that `doctor` and the monitor report."""

import shutil

from msgspec.structs import replace

from fedvault.formats.governance import CreateTask, SetAddress, SetAggregatorMachines, SetTaskState, SetWeight
from fedvault.monitor.conditions import Condition
from fedvault.monitor.detection import assess_observation
from fedvault.monitor.metrics import format_metrics
from fedvault.monitor.observation import Baseline
from tests.cluster.governance_support import read_head
from tests.cluster.harness import wait_until
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.consortium import get_key
from tests.support.governance import build_key_edit, build_task_creation
from tests.unit.monitor.situations import PEER, Situation


def has_condition(situation, condition):
    return any(item.condition == condition.label for item in assess_observation(situation.observe()).problems)


@known_issue
def test_new_reader_is_reported_after_its_task_has_finished():
    situation = Situation()
    creation = build_task_creation(situation.ledger.head, "shared")
    situation.commit_changes(CreateTask(replace(creation.config, update_readers="members")))
    for _ in range(2):
        situation.consortium.run_round(situation.ledger, "shared")
    assert has_condition(situation, Condition.NEW_READER)
    situation.commit_changes(SetTaskState("shared", "finished"))
    if not has_condition(situation, Condition.NEW_READER):
        raise KnownIssueError("new_reader ends without an acknowledgement")


@known_issue
def test_audit_lags_if_no_round_was_ever_confirmed():
    situation = Situation()
    for number in range(1, 9):
        situation.run_round()
        situation.audit_round("auditor-0", number, "incomplete")
    if not has_condition(situation, Condition.AUDIT_LAGGING):
        raise KnownIssueError("8 watched rounds are unconfirmed, without audit_lagging")


@known_issue
def test_moved_aggregator_machine_is_reported():
    situation = Situation()
    situation.commit_changes(SetAggregatorMachines(PEER, added=("127.0.0.1:9001",)))
    situation.baseline = Baseline(situation.state.record_count, situation.config)
    situation.commit(situation.create_edit(PEER, SetAddress("aggregator-1", "127.0.0.1:9002")))
    problems = assess_observation(situation.observe()).problems
    if not any(item.subject == PEER and "address" in item.message for item in problems):
        raise KnownIssueError("no finding names the new address")


@known_issue
def test_reverted_key_change_is_reported_beside_another_change():
    situation = Situation()
    for key in (get_key("thief", "submit"), get_key(PEER, "submit")):
        situation.commit(situation.create_edit(PEER, build_key_edit(PEER, "submit", key)))
    assert has_condition(situation, Condition.PEER_KEY_CHANGED)
    situation.commit_changes(SetWeight(PEER, 6))
    if not has_condition(situation, Condition.PEER_KEY_CHANGED):
        raise KnownIssueError("a change of the weight hides that another submit key was in force")


@known_issue
def test_model_stays_overdue_while_its_task_is_finishing():
    situation = Situation()
    situation.close_round(301)
    situation.commit(situation.consortium.create_decision(situation.ledger.head))
    assert has_condition(situation, Condition.MODEL_OVERDUE)
    situation.commit_changes(SetTaskState("default", "finished"))
    assert situation.state.round.phase == "closed"
    if not has_condition(situation, Condition.MODEL_OVERDUE):
        raise KnownIssueError("the task counts as paused, although its round still waits for the model")


@known_issue
def test_aggregator_without_its_decryption_key_is_not_ready(cluster, tmp_path):
    """The server has a copy of its key file from before a rotation, as under systemd."""
    name = "member-00-aggregator"
    key_directory = shutil.copytree(cluster.get_home("member-00") / "keys", tmp_path / "keys")
    cluster.stop(name)
    cluster.start(name, environment={"FEDVAULT_KEY_DIRECTORY": str(key_directory)})
    cluster.run_cli("keys", "rotate", "aggregator-decryption", home="member-00")
    cluster.run_round()
    height = read_head(cluster).header.height
    status = wait_until(lambda: (item := cluster.get_status(name)) and item.height >= height and item)
    if status.state == "ready":
        raise KnownIssueError("the aggregator reports that it is ready")


@known_issue
def test_round_number_of_a_finished_task_is_its_last_one():
    situation = Situation()
    situation.commit_changes(SetTaskState("default", "finished"))
    lines = format_metrics(situation.observe(), {}).decode().splitlines()
    if 'fedvault_round_number{task="default"} 2.0' in lines:
        assert situation.state.last_opened_round == 1
        raise KnownIssueError("the metric has a round that never opened")
