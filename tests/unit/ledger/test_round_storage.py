"""A change of a node ends the rounds that it would halt, if a proposal has replaced their code."""

import pytest

from fedvault.errors import RefusedError
from fedvault.formats import governance as formats
from fedvault.formats.blobs import Code
from fedvault.formats.round_ids import DEFAULT_TASK
from tests.support.governance import build_task_creation
from tests.support.ledger_scenario import Scenario
from tests.support.repair import create_loss_record, create_state_record

# The nodes of member-04 and member-05, which are alone in their regions.
NODE_IDS = (8, 9, 10, 11)
CHANGES = {
    "validators": create_loss_record,
    "owner": lambda *arguments: create_state_record(*arguments, "lost"),
    "drain": lambda *arguments: create_state_record(*arguments, "draining"),
}


def create_scenario(code):
    """Return a ledger with 6 slots, in which the current rounds of two tasks have `code`."""
    scenario = Scenario()
    scenario.commit_changes(formats.SetParameters(code=code))
    scenario.run_round()
    scenario.commit_changes(build_task_creation(scenario.ledger.head, "second"))
    scenario.consortium.run_round(scenario.ledger, "second")
    return scenario


def change_node(scenario, kind, node_id):
    scenario.commit(CHANGES[kind](scenario.consortium, scenario.ledger.head, node_id))


def decide_round(scenario):
    consortium, ledger = scenario.consortium, scenario.ledger
    scenario.commit(*(consortium.create_update(ledger.head, member) for member in scenario.config.trainers))
    scenario.commit(consortium.create_close(ledger.head))
    scenario.commit(consortium.create_decision(ledger.head))


def map_round_codes(scenario):
    return {task: config.storage.code for task, config in scenario.ledger.head.round_configs.items()}


@pytest.mark.parametrize("kind", CHANGES)
def test_rounds_end_once_their_replaced_code_does_not_fit(kind):
    scenario = create_scenario(Code(4, 2))
    scenario.commit_changes(formats.SetParameters(code=Code(3, 2)))
    assert set(map_round_codes(scenario).values()) == {Code(4, 2)}
    for node_id in NODE_IDS[:2]:
        change_node(scenario, kind, node_id)
    assert map_round_codes(scenario) == {DEFAULT_TASK: Code(3, 2), "second": Code(3, 2)}
    scenario.run_round()
    assert scenario.state.round.parent.round_number == 3


@pytest.mark.parametrize("is_proposal_first", [False, True])
def test_round_ends_if_one_more_dead_member_would_halt_it(is_proposal_first):
    """That member's nodes may be unable to declare themselves lost."""
    scenario = create_scenario(Code(3, 2))
    for is_proposal in (is_proposal_first, not is_proposal_first):
        assert scenario.state.round.number == 2
        if is_proposal:
            scenario.commit_changes(formats.SetParameters(code=Code(2, 2)))
        else:
            for node_id in NODE_IDS[:2]:
                change_node(scenario, "validators", node_id)
    assert set(map_round_codes(scenario).values()) == {Code(2, 2)}


def test_drain_that_would_halt_a_decided_round_is_refused():
    scenario = create_scenario(Code(4, 2))
    consortium, ledger = scenario.consortium, scenario.ledger
    scenario.commit_changes(formats.SetParameters(code=Code(3, 2)))
    decide_round(scenario)
    change_node(scenario, "drain", NODE_IDS[0])
    drain = CHANGES["drain"](consortium, ledger.head, NODE_IDS[1])
    scenario.assert_refused(drain, RefusedError, "model of round 2")
    scenario.commit(consortium.create_model(ledger.head))
    scenario.commit(drain)


@pytest.mark.parametrize("kind", ["validators", "owner"])
def test_decided_round_ends_once_a_loss_leaves_no_room_for_its_replaced_code(kind):
    scenario = create_scenario(Code(4, 2))
    scenario.commit_changes(formats.SetParameters(code=Code(3, 2)))
    decide_round(scenario)
    for node_id in NODE_IDS[:2]:
        change_node(scenario, kind, node_id)
    assert (scenario.state.round.number, map_round_codes(scenario)[DEFAULT_TASK]) == (3, Code(3, 2))
    scenario.run_round()
    assert scenario.state.round.parent.round_number == 3


def test_decided_round_ends_if_its_code_is_replaced_after_a_loss():
    scenario = create_scenario(Code(3, 2))
    decide_round(scenario)
    for node_id in NODE_IDS[:2]:
        change_node(scenario, "validators", node_id)
    assert scenario.state.decision
    scenario.commit_changes(formats.SetParameters(code=Code(2, 2)))
    assert set(map_round_codes(scenario).values()) == {Code(2, 2)}
