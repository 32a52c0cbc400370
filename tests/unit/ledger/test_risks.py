"""A proposal leaves no round unable to finish, and states what it costs in redundancy and privacy."""

import pytest
from msgspec.structs import replace

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats import governance as formats
from fedvault.formats.blobs import Code
from fedvault.ledger.chain import Ledger
from tests.support.consortium import create_member
from tests.support.ledger_scenario import Scenario
from tests.support.memory_store import MemoryStore
from tests.support.repair import create_state_record

WIDE_CODE, NARROW_CODE = Code(4, 2), Code(2, 1)
MODEL_0_RISK = formats.Redundancy(NARROW_CODE, 0, 0, 0)
# These members are alone in their regions, so 4 of the 6 slots remain.
REMOVALS = (formats.SetState("member-04", "removed"), formats.SetState("member-05", "removed"))


@pytest.fixture
def scenario():
    scenario = Scenario()
    scenario.commit_changes(formats.SetParameters(code=WIDE_CODE))
    scenario.run_round()
    return scenario


def assert_next_round_finishes(scenario, ended):
    assert (scenario.state.round.number, scenario.state.round.parent) == (ended.number + 1, ended.parent)
    scenario.run_round()
    assert scenario.state.round.parent.round_number == ended.number + 1


def test_proposal_ends_the_round_whose_min_updates_is_out_of_reach(scenario):
    ended = scenario.state.round
    scenario.commit(scenario.consortium.create_update(scenario.ledger.head, "member-06"))
    suspensions = [formats.SetState(f"member-0{index}", "suspended") for index in (3, 4, 5, 6)]
    scenario.commit_changes(*suspensions[1:], formats.SetParameters(governance_threshold=3, min_updates=3))
    assert scenario.state.round.number == ended.number
    scenario.commit_changes(suspensions[0])
    assert_next_round_finishes(scenario, ended)


@pytest.mark.parametrize("is_closed", [False, True])
def test_smaller_code_ends_the_round_that_lost_nodes_have_halted(scenario, is_closed):
    if is_closed:
        scenario.commit(scenario.consortium.create_close(scenario.ledger.head))
    ended = scenario.state.round
    for node_id in (8, 9):
        scenario.commit(create_state_record(scenario.consortium, scenario.ledger.head, node_id, "lost"))
    scenario.commit_changes(formats.SetParameters(deadline_seconds=5.0))
    assert scenario.state.round.number == ended.number
    change = formats.SetParameters(code=NARROW_CODE)
    scenario.assert_refused(scenario.create_proposal(change), InvalidInputError, r"does not accept .* 2\+1")
    scenario.commit_changes(change, formats.Redundancy(NARROW_CODE, 0, 1, 1))
    assert_next_round_finishes(scenario, ended)


def test_smaller_code_ends_a_decided_round_only_with_a_rollback(scenario):
    consortium, ledger = scenario.consortium, scenario.ledger
    scenario.commit(*(consortium.create_update(ledger.head, member) for member in scenario.config.trainers))
    scenario.commit(consortium.create_close(ledger.head))
    scenario.commit(consortium.create_decision(ledger.head))
    ended, change = scenario.state.round, formats.SetParameters(code=NARROW_CODE)
    for node_id in (8, 9):
        scenario.commit(create_state_record(consortium, ledger.head, node_id, "lost"))
    risk = formats.Redundancy(NARROW_CODE, 0, 1, 1)
    scenario.assert_refused(scenario.create_proposal(change, risk), RefusedError, "rollback to model 1")
    scenario.commit_changes(change, risk, formats.RollBack(1, ended.parent.fingerprint))
    assert_next_round_finishes(scenario, ended)


def test_removal_that_halts_round_0_is_refused():
    scenario = Scenario(8)
    scenario.ledger = Ledger(scenario.consortium.genesis, MemoryStore())
    removals = [formats.SetState(f"member-0{index}", "removed") for index in (2, 3, 4, 5)]
    parameters = formats.SetParameters(governance_threshold=3, min_updates=3, region_cap=2)
    proposal = scenario.create_proposal(*removals, parameters, MODEL_0_RISK)
    scenario.assert_refused(proposal, RefusedError, "model 0")


@pytest.mark.parametrize(
    ("parameters", "expected"),
    [
        ({"code": NARROW_CODE}, (2, 0, 0)),
        ({"member_cap": 2, "region_cap": 2}, (0, 1, 1)),
        ({"member_cap": 2, "region_cap": 3}, (0, 1, 0)),
    ],
)
def test_removal_must_accept_the_exact_redundancy_of_stored_blobs(scenario, parameters, expected):
    ended, changes = scenario.state.round, (*REMOVALS, formats.SetParameters(**parameters), MODEL_0_RISK)
    scenario.assert_refused(scenario.create_proposal(*changes), InvalidInputError, "4\\+2")
    risk = formats.Redundancy(WIDE_CODE, *expected)
    for understated in (replace(risk, member_losses=2), replace(risk, code=NARROW_CODE)):
        scenario.assert_refused(scenario.create_proposal(*changes, understated), InvalidInputError)
    scenario.commit_changes(*changes, risk)
    assert_next_round_finishes(scenario, ended)
    scenario.commit_changes(formats.SetWeight("member-00", 2))


def test_code_of_earlier_rounds_still_constrains_a_removal(scenario):
    scenario.commit_changes(formats.SetParameters(code=Code(3, 3)))
    scenario.commit_changes(formats.SetParameters(code=NARROW_CODE), formats.Redundancy(NARROW_CODE, 0, 1, 1))
    scenario.run_round()
    scenario.assert_refused(scenario.create_proposal(*REMOVALS), InvalidInputError, "4 of their 6 shards")
    assert scenario.config.earlier_codes == (NARROW_CODE, WIDE_CODE)


def test_drain_before_a_removal_does_not_hide_its_cost(scenario):
    for node_id in range(8, 12):
        scenario.commit(create_state_record(scenario.consortium, scenario.ledger.head, node_id, "draining"))
    scenario.assert_refused(scenario.create_proposal(*REMOVALS), InvalidInputError, "4 of their 6 shards")


def list_weight_changes(*weights):
    return [formats.SetWeight(f"member-0{index}", weight) for index, weight in enumerate(weights)]


@pytest.mark.parametrize(
    "changes",
    [
        list_weight_changes(700, 100, 100, 100),
        list_weight_changes(256, 64, 32, 16),
        list_weight_changes(20, 1, 1, 1),
        list_weight_changes(20, 20, 20, 1),
        [*list_weight_changes(7815, 1, 1, 1), formats.SetParameters(rule="trimmed_mean")],
        [*list_weight_changes(7815, 7000, 6000, 1), formats.SetParameters(min_updates=4)],
    ],
)
def test_ordinary_weights_need_no_acceptance(changes):
    scenario = Scenario(4)
    scenario.commit_changes(*changes)
    assert scenario.config.members[0].weight == changes[0].weight


@pytest.mark.parametrize(
    ("changes", "exposed_indexes", "share_percent"),
    [
        (list_weight_changes(7815, 1, 1, 1), [0], 100),
        (list_weight_changes(40, 1, 1, 1), [0], 96),
        (list_weight_changes(7815, 7000, 6000, 1), [0, 1, 2], 57),
        ([formats.AddMember(replace(create_member(4), weight=5000))], [4], 100),
        ([formats.SetParameters(min_updates=1)], [0, 1, 2, 3], 100),
        ([formats.SetParameters(min_updates=2, rule="trimmed_mean")], [0, 1, 2, 3], 50),
        ([formats.SetState("member-03", "suspended"), formats.SetParameters(min_updates=2)], [0, 1, 2], 75),
    ],
)
def test_proposal_must_accept_every_update_that_it_exposes(changes, exposed_indexes, share_percent):
    scenario = Scenario(4)
    scenario.assert_refused(scenario.create_proposal(*changes), InvalidInputError, "recover the update")
    risk = formats.Exposure(tuple(f"member-0{index}" for index in exposed_indexes), share_percent)
    for fields in ({"members": risk.members[1:]}, {"share_percent": share_percent - 1}):
        proposal = scenario.create_proposal(*changes, replace(risk, **fields))
        scenario.assert_refused(proposal, InvalidInputError)
    scenario.commit_changes(*changes, risk)
    scenario.commit_changes(formats.SetParameters(deadline_seconds=5.0))


def test_last_approval_checks_the_risks_of_concurrent_proposals_together():
    scenario = Scenario(4)
    scenario.commit_changes(formats.SetParameters(rule="trimmed_mean"))
    proposal, *approvals = scenario.create_approved_proposal(formats.SetParameters(rule="mean"))
    scenario.commit(proposal, *approvals[:-1])
    scenario.commit_changes(formats.SetWeight("member-00", 7815))
    scenario.assert_refused(approvals[-1], InvalidInputError, "recover the update of member-00")


def test_higher_caps_are_a_risk_although_lost_nodes_hide_the_decrease():
    scenario = Scenario()
    scenario.commit_changes(formats.SetParameters(code=WIDE_CODE))
    scenario.run_round()
    # The tolerance of model 0, whose code has one parity shard, is given up first.
    scenario.commit_changes(
        formats.SetParameters(member_cap=2, region_cap=2),
        MODEL_0_RISK,
        formats.Redundancy(WIDE_CODE, 0, 1, 1),
    )
    for node_id in range(6, 14):
        scenario.commit(create_state_record(scenario.consortium, scenario.ledger.head, node_id, "lost"))
    scenario.commit(create_state_record(scenario.consortium, scenario.ledger.head, 5, "lost"))
    change = formats.SetParameters(member_cap=3, region_cap=3)
    scenario.assert_refused(scenario.create_proposal(change), InvalidInputError, r"does not accept .* 4\+2")
