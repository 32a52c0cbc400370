"""Participants of a small task that approve nothing."""

from fedvault.formats import governance as formats
from fedvault.governance.proposals import add_threshold_changes
from fedvault.ledger.approvals import count_approvals
from fedvault.ledger.governance_changes import apply_changes
from fedvault.ledger.risks import list_added_risks
from tests.known_issues.support import KnownIssueError, known_issue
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
