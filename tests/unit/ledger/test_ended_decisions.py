"""A decided round that cannot get its model ends without one. Its inputs stay disclosed."""

import pytest

from fedvault.formats.encoding import Tag
from fedvault.formats.governance import SetAggregators
from fedvault.formats.round_records import ExclusionRecord
from fedvault.formats.state import RoundState
from fedvault.ledger.tables import Table, build_key
from tests.support.ledger_scenario import Scenario

MEMBER = "member-06"


def close_round(*, is_decided=True, **options):
    scenario = Scenario(10, aggregator_count=5, **options)
    consortium, ledger = scenario.consortium, scenario.ledger
    scenario.commit(*(consortium.create_update(ledger.head, member) for member in scenario.config.trainers))
    scenario.commit(consortium.create_close(ledger.head))
    if is_decided:
        scenario.commit(consortium.create_decision(ledger.head))
    return scenario


def create_exclusion(scenario, digest, signers=None):
    signatures = scenario.consortium.sign_as_aggregators(
        scenario.ledger.head, Tag.EXCLUSION, (1, MEMBER, digest), signers
    )
    return ExclusionRecord(1, MEMBER, signatures)


def replace_aggregators(scenario, indexes):
    added, removed = (tuple(f"member-0{index + offset}" for index in indexes) for offset in (5, 0))
    scenario.commit_changes(SetAggregators(added, removed))


def test_exclusion_for_the_decision_ends_the_round_and_releases_no_input():
    scenario = close_round()
    previous = scenario.state.round
    scenario.commit(create_exclusion(scenario, scenario.state.decision.digest))
    assert (scenario.state.round.number, scenario.state.round.parent) == (2, previous.parent)
    assert scenario.ledger.tables.get(build_key(Table.ROUND, 1), RoundState).unreadable_members == (MEMBER,)
    for entry in previous.updates:
        update = scenario.consortium.create_update(scenario.ledger.head, entry.member, 0, entry.fingerprint)
        scenario.assert_refused(update, match="became an input of a model")
    scenario.run_round()
    assert scenario.state.round.parent.round_number == 2


def test_exclusion_needs_the_threshold_of_signatures_of_the_decision():
    scenario = close_round()
    digest = scenario.state.decision.digest
    scenario.assert_refused(create_exclusion(scenario, bytes(32)), match="is decided")
    scenario.assert_refused(create_exclusion(scenario, digest, ["member-00", "member-01"]))


def test_version_2_takes_no_exclusion_for_the_decision(monkeypatch):
    monkeypatch.setattr("fedvault.ledger.chain.check_upgraded", lambda config, record: None)
    scenario = close_round(version=2)
    scenario.assert_refused(create_exclusion(scenario, scenario.state.decision.digest), match="is decided")


@pytest.mark.parametrize("is_decided", [False, True])
@pytest.mark.parametrize(("replaced_count", "expected_round"), [(2, 1), (3, 2), (5, 2)])
def test_round_ends_if_all_aggregators_with_its_key_may_fail(is_decided, replaced_count, expected_round):
    scenario = close_round(is_decided=is_decided)
    replace_aggregators(scenario, range(replaced_count))
    assert scenario.state.round.number == expected_round


def test_replacements_in_several_proposals_add_up():
    scenario = close_round()
    for index in range(3):
        assert scenario.state.decision
        replace_aggregators(scenario, [index])
    assert scenario.state.round.number == 2
