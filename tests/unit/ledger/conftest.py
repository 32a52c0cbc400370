import pytest

from tests.support.consortium import Consortium


@pytest.fixture
def consortium():
    return Consortium()


@pytest.fixture
def ledger(consortium):
    """A ledger of 4 members with round 1 open."""
    return consortium.create_ledger()
