"""Known issues of a round that cannot end after its inputs are decided."""

from fedvault.formats.blobs import Code
from fedvault.formats.governance import SetAggregators, SetParameters
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.ledger_scenario import Scenario
from tests.support.repair import create_loss_record


def close_round(scenario, is_decided):
    consortium, ledger = scenario.consortium, scenario.ledger
    scenario.commit(*(consortium.create_update(ledger.head, member) for member in scenario.config.trainers))
    scenario.commit(consortium.create_close(ledger.head))
    if is_decided:
        scenario.commit(consortium.create_decision(ledger.head))


def replace_every_aggregator(is_decided):
    """Return the current round's number. It was 1, and the new aggregators lack that round's key."""
    scenario = Scenario()
    close_round(scenario, is_decided)
    replaced = tuple(scenario.config.aggregators)
    added = tuple(name for name in scenario.config.trainers if name not in replaced)[:3]
    scenario.commit_changes(SetAggregators(added, replaced))
    assert set(scenario.config.aggregators) == set(added)
    return scenario.state.round.number


@known_issue
def test_decided_round_ends_when_every_aggregator_is_replaced():
    assert replace_every_aggregator(is_decided=False) == 2
    if replace_every_aggregator(is_decided=True) == 1:
        raise KnownIssueError("the round waits for an auditor's keys sync, or for a rollback")


def lose_slot_of_replaced_code(is_decided):
    """Return the current round's code, after one of the 6 slots that 4+2 needs is lost."""
    scenario = Scenario()
    scenario.commit_changes(SetParameters(code=Code(4, 2)))
    scenario.run_round()
    scenario.commit_changes(SetParameters(code=Code(3, 2)))
    close_round(scenario, is_decided)
    # These are the nodes of member-04, which is alone in its region.
    for node_id in (8, 9):
        scenario.commit(create_loss_record(scenario.consortium, scenario.ledger.head, node_id))
    return scenario.ledger.head.round_config.storage.code


@known_issue
def test_decided_round_ends_once_its_replaced_code_does_not_fit():
    assert lose_slot_of_replaced_code(is_decided=False) == Code(3, 2)
    if lose_slot_of_replaced_code(is_decided=True) == Code(4, 2):
        raise KnownIssueError("the round's model needs 6 slots, and 5 remain")
