import pytest

from tests.support.consortium import Consortium


@pytest.fixture
def consortium():
    return Consortium()


@pytest.fixture
def ledger(consortium):
    """A ledger of 4 members with round 1 open."""
    return consortium.create_ledger()


@pytest.fixture
def skip_upgrades(monkeypatch):
    """Let a ledger of an earlier version take records, as it did under its own release."""
    monkeypatch.setattr("fedvault.ledger.chain.check_upgraded", lambda config, record: None)
