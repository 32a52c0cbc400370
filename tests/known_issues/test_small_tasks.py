"""Participants of a small task that approve nothing."""

from msgspec.structs import replace

from fedvault.formats import governance as formats
from fedvault.governance.proposals import add_threshold_changes
from fedvault.ledger.proposals.approvals import count_approvals
from fedvault.ledger.proposals.governance_changes import apply_changes
from fedvault.ledger.proposals.risks import list_added_risks
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.consortium import get_key
from tests.support.governance import build_task_creation
from tests.support.ledger_scenario import Scenario


@known_issue
def test_validators_alone_suspend_a_participant_of_a_task_of_three():
    scenario, names = Scenario(), [f"member-{index:02}" for index in range(4, 7)]
    scenario.commit_changes(build_task_creation(scenario.ledger.head, "small", names))
    config = scenario.config
    changes = [formats.SetState(names[-1], "suspended"), formats.SetTaskState("small", "paused")]
    changes = add_threshold_changes(config, changes)
    changes += list_added_risks(config, config, apply_changes(config, config, changes))
    approvals = count_approvals(config, changes, list(config.voters)[:5])
    assert approvals.validators.is_met
    if not approvals.is_complete:
        assert list(approvals.participants) == ["small"]
        raise KnownIssueError("the suspension needs two of the three participants")


@known_issue
def test_only_aggregator_in_a_task_of_two_replaces_its_lost_admin_key():
    scenario = Scenario()
    name, other_name = scenario.config.aggregators[0], "member-06"
    creation = build_task_creation(scenario.ledger.head, "pair", [name, other_name])
    config = replace(scenario.config.add_task(creation.config), aggregators=(name,), aggregator_threshold=1)
    change = formats.EditOrganization(name, (formats.SetKey("admin", get_key(name, "other").public_key),))
    approvals = count_approvals(config, [change], [item for item in config.voters if item != name])
    assert approvals.validators.is_met
    if not approvals.is_complete:
        assert approvals.participants == {"pair": ([other_name], 2)}
        raise KnownIssueError("the new admin key needs the approval of the lost one")
