"""A repeated check of a pending update's receipts."""

import pytest

from fedvault.errors import UnavailableError
from fedvault.formats.governance import SetRoles
from fedvault.formats.signatures import verify_message
from tests.support.ledger_scenario import Scenario


@pytest.fixture
def scenario():
    return Scenario()


@pytest.fixture
def checked_update(scenario):
    update = scenario.consortium.create_update(scenario.ledger.head, "member-00")
    scenario.ledger.check_record(update)
    return update


def test_receipts_are_verified_once_even_if_the_signature_cache_overflows(scenario, checked_update):
    verify_message.cache_clear()
    scenario.ledger.check_record(checked_update)
    assert verify_message.cache_info().misses == 1


def test_checked_receipt_is_refused_once_its_node_has_another_key(scenario, checked_update):
    node_id = checked_update.receipts[0].node_id
    owner, node = scenario.config.node_owners[node_id].name, scenario.config.nodes[node_id]
    scenario.commit(scenario.create_key_rotation(owner, node.name.removeprefix(f"{owner}-")))
    scenario.assert_refused(checked_update, UnavailableError, "is invalid")


def test_checked_receipt_is_refused_once_its_node_drains(scenario, checked_update):
    owner = scenario.config.node_owners[checked_update.receipts[0].node_id]
    scenario.commit_changes(SetRoles(owner.name, removed=("storage",)))
    scenario.assert_refused(checked_update, UnavailableError, "not active")
