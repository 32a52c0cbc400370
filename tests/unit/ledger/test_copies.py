"""A member's exact copy of another member's update. COPIER runs an aggregator, so it has the bytes."""

import pytest

from fedvault.formats.governance import RollBack
from fedvault.formats.v2 import Version3UpgradeRecord
from tests.support.consortium import create_digest
from tests.support.governance import build_task_creation
from tests.support.ledger_scenario import Scenario

AUTHOR, COPIER = "member-06", "member-00"
OTHERS = [f"member-0{index}" for index in range(1, 6)]
FINGERPRINT = create_digest("the update of the author")


def create_update(scenario, member):
    return scenario.consortium.create_update(scenario.ledger.head, member, fingerprint=FINGERPRINT)


def certify_update(scenario, member, *, is_revoked):
    scenario.commit(update := create_update(scenario, member))
    if is_revoked:
        scenario.commit(scenario.consortium.create_revocation(scenario.ledger.head, update))
    return update


def complete_round(scenario):
    """Return the members whose input has FINGERPRINT."""
    consortium, ledger = scenario.consortium, scenario.ledger
    scenario.commit(*(consortium.create_update(ledger.head, member) for member in OTHERS))
    scenario.commit(consortium.create_close(ledger.head))
    scenario.commit(record := consortium.create_model(ledger.head))
    return [item.member for item in record.attested.manifest.inputs if item.fingerprint == FINGERPRINT]


def abandon_next_model(scenario):
    parent = scenario.state.round.parent
    complete_round(scenario)
    scenario.commit_changes(RollBack(parent.round_number, parent.fingerprint))


@pytest.mark.parametrize("is_revoked", [False, True])
def test_copy_is_refused_on_a_later_model(is_revoked):
    scenario = Scenario()
    certify_update(scenario, AUTHOR, is_revoked=is_revoked)
    complete_round(scenario)
    scenario.assert_refused(create_update(scenario, COPIER), match="was submitted in round 1")


def test_copy_of_an_input_is_refused_after_a_rollback():
    scenario = Scenario()
    certify_update(scenario, AUTHOR, is_revoked=False)
    abandon_next_model(scenario)
    scenario.assert_refused(create_update(scenario, COPIER), match="became an input of a model")


@pytest.mark.parametrize("is_revoked", [False, True])
def test_copy_of_an_update_of_version_2_is_refused_after_the_upgrade(monkeypatch, is_revoked):
    monkeypatch.setattr("fedvault.ledger.chain.check_upgraded", lambda config, record: None)
    scenario = Scenario(version=2)
    certify_update(scenario, AUTHOR, is_revoked=is_revoked)
    complete_round(scenario)
    scenario.commit(Version3UpgradeRecord())
    scenario.assert_refused(create_update(scenario, COPIER), match="was submitted in round 1")


def test_update_of_version_2_is_not_copied_once_it_is_revoked(monkeypatch):
    monkeypatch.setattr("fedvault.ledger.chain.check_upgraded", lambda config, record: None)
    scenario = Scenario(version=2)
    update = certify_update(scenario, AUTHOR, is_revoked=False)
    complete_round(scenario)
    scenario.ledger.check_record(create_update(scenario, COPIER))
    scenario.commit(Version3UpgradeRecord())
    scenario.commit(scenario.consortium.create_revocation(scenario.ledger.head, update))
    scenario.assert_refused(create_update(scenario, COPIER), match="is a replay")


@pytest.mark.parametrize("is_revoked", [False, True])
def test_earlier_certificate_of_the_copier_does_not_exclude_the_author(is_revoked):
    scenario = Scenario()
    certify_update(scenario, COPIER, is_revoked=is_revoked)
    certify_update(scenario, AUTHOR, is_revoked=False)
    assert AUTHOR in complete_round(scenario)


@pytest.mark.parametrize("earlier_round_count", [0, 1])
def test_revoked_certificate_of_the_copier_does_not_exclude_the_author_after_a_rollback(earlier_round_count):
    scenario = Scenario()
    parent = scenario.state.round.parent
    for _ in range(earlier_round_count):
        complete_round(scenario)
    certify_update(scenario, COPIER, is_revoked=True)
    complete_round(scenario)
    scenario.commit_changes(RollBack(parent.round_number, parent.fingerprint))
    certify_update(scenario, AUTHOR, is_revoked=False)
    assert complete_round(scenario) == [AUTHOR]


def test_input_of_the_copier_in_another_task_does_not_exclude_the_author():
    scenario = Scenario()
    consortium, ledger = scenario.consortium, scenario.ledger
    scenario.commit_changes(build_task_creation(ledger.head, "second"))
    consortium.run_round(ledger, "second")
    certify_update(scenario, COPIER, is_revoked=False)
    complete_round(scenario)
    scenario.commit(consortium.create_update(ledger.head.for_task("second"), AUTHOR, fingerprint=FINGERPRINT))
