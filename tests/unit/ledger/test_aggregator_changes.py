"""Who changes the aggregators, their machines and the link rates."""

import pytest
from msgspec.structs import replace

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats import governance as formats
from fedvault.ledger.proposals.governance_checks import prove_possession
from tests.support.consortium import create_member, get_key
from tests.support.ledger_scenario import Scenario

NAMES = tuple(f"member-{index:02}" for index in range(8))
OWNER = NAMES[0]
APPOINT_MEMBERS = (formats.ReplaceAggregators(None), formats.SetParameters(aggregator_threshold=3))


@pytest.fixture
def scenario():
    """Members 0 to 2 of 7 aggregate, and member 0 has 3 machines."""
    scenario = Scenario()
    scenario.commit_changes(formats.SetAggregatorMachines(OWNER, added=("a:1", "b:1")))
    return scenario


def get_other_addresses(scenario):
    return scenario.config.active_aggregators[OWNER].other_addresses


def create_registration(scenario, name, *other_addresses):
    aggregator = replace(create_member(NAMES.index(name)).aggregator, other_addresses=other_addresses)
    proof = prove_possession(get_key(name, "aggregator"), name, "aggregator")
    return scenario.create_edit(name, formats.RegisterAggregator(aggregator, proof))


def test_proposal_changes_machines_and_link_rate_without_a_key_rotation(scenario):
    scenario.commit_changes(
        formats.SetAggregatorMachines(OWNER, 2, ("c:1",)), formats.SetLinkRate(OWNER, 200)
    )
    assert get_other_addresses(scenario) == ("a:1", "c:1")
    assert scenario.config.link_rates[OWNER] == 200 and not scenario.config.awaits_keys


def test_own_edits_move_machines_and_rotate_their_key(scenario):
    scenario.commit(create_registration(scenario, OWNER, "c:1", "d:1"))
    scenario.commit(scenario.create_edit(OWNER, formats.SetAddress("aggregator-2", "e:1")))
    scenario.commit(scenario.create_key_rotation(OWNER, "aggregator"))
    assert get_other_addresses(scenario) == ("c:1", "e:1")


@pytest.mark.parametrize(
    ("name", "addresses"), [(OWNER, []), (OWNER, ["a:1", "b:1", "c:1"]), ("member-05", ["a:1"])]
)
def test_own_registration_keeps_the_machine_count(scenario, name, addresses):
    scenario.assert_refused(
        create_registration(scenario, name, *addresses), InvalidInputError, "only a proposal"
    )


@pytest.mark.parametrize(
    ("process", "address", "error_type", "expected"),
    [
        ("aggregator-3", "c:1", RefusedError, "no process"),
        ("aggregator-2", "A:1", InvalidInputError, "same address"),
        ("aggregator", "b:1", InvalidInputError, "same address"),
        ("aggregator-1", "a", InvalidInputError, "HOST:PORT"),
    ],
)
def test_invalid_machine_address_is_refused(scenario, process, address, error_type, expected):
    scenario.assert_refused(
        scenario.create_edit(OWNER, formats.SetAddress(process, address)), error_type, expected
    )


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ([formats.SetAggregatorMachines(OWNER, 4)], "cannot keep 4"),
        ([formats.SetAggregatorMachines(OWNER, added=tuple(f"c:{n}" for n in range(1, 15)))], "over 16"),
        ([formats.ReplaceAggregators(())], "distinct member names"),
        ([formats.ReplaceAggregators((OWNER, OWNER))], "already an aggregator"),
        ([formats.ReplaceAggregators(None)], "from 3 to 7"),
        ([*APPOINT_MEMBERS, formats.SetAggregators(removed=(OWNER,))], 'aggregators is "members"'),
        # Otherwise its own registration would later make it a reader, without the trainers' approval.
        (
            [*APPOINT_MEMBERS, formats.AddMember(replace(create_member(7), aggregator=None))],
            "registered an aggregator",
        ),
    ],
)
def test_inapplicable_proposal_is_refused(scenario, changes, expected):
    scenario.assert_refused(scenario.create_proposal(*changes), InvalidInputError, expected)


def test_aggregators_follow_the_members_until_a_list_replaces_them(scenario):
    for changes, expected in [
        (APPOINT_MEMBERS, NAMES[:7]),
        ([formats.AddMember(create_member(7))], NAMES),
        ([formats.SetState(OWNER, "suspended")], NAMES[1:]),
        ([formats.SetState(OWNER, "active")], NAMES),
        ([formats.SetState(NAMES[7], "removed")], NAMES[:7]),
        ([formats.ReplaceAggregators(NAMES[2:6]), formats.AddMember(create_member(8))], NAMES[2:6]),
    ]:
        scenario.commit_changes(*changes)
        assert scenario.config.aggregators == expected
        assert scenario.config.get_group_key("updates").needs_rotation
        scenario.run_round()


def test_member_that_only_trains_cannot_appoint_itself(scenario):
    trainer = replace(create_member(7, node_count=0), validator=None, aggregator=None, roles=("trainer",))
    scenario.commit_changes(*APPOINT_MEMBERS, formats.AddMember(trainer))
    scenario.commit(create_registration(scenario, trainer.name))
    assert scenario.config.aggregators == NAMES[:7]
