"""A client's cache of revoked inputs, against one validator's answers."""

import asyncio
from types import SimpleNamespace

import pytest

from fedvault.client.queries.ancestries import AncestryReader
from fedvault.formats.requests import RunQuery
from fedvault.services.validator import model_lookup
from fedvault.services.validator.queries import LedgerQueries
from tests.support.consortium import Consortium


class Scenario:
    """A ledger in round 1 with every member's update, and a reader whose `requests` it answers."""

    def __init__(self, data_directory):
        self.consortium, self.requests = Consortium(), []
        self.ledger = self.consortium.create_ledger()
        self.updates = [
            self.consortium.create_update(self.ledger.head, member)
            for member in self.ledger.head.config.trainers
        ]
        self.consortium.commit(self.ledger, *self.updates)
        self._queries = LedgerQueries(self.ledger, data_directory)
        validators = SimpleNamespace(
            ask_any=lambda attempt, _: attempt(None, 0), call=lambda _, request, *types: self._answer(request)
        )
        self._reader = AncestryReader(
            SimpleNamespace(
                validators=validators,
                run_query=lambda query, _, head: self._answer(RunQuery(query, head.state.record_count)),
            )
        )

    def _answer(self, request):
        self.requests.append(request)
        return self._queries.answer(request)

    def commit_record(self, create_record, *arguments):
        self.consortium.commit(self.ledger, create_record(self.consortium, self.ledger.head, *arguments))

    def end_round(self):
        self.commit_record(Consortium.create_decision)
        self.commit_record(Consortium.create_model)

    def list_revoked_members(self):
        head = self.ledger.head
        asyncio.run(self._reader.refresh(head))
        ancestry = self._reader.get_ancestry(head, head.state.round.parent.round_number)
        return sorted(item.member for item in ancestry.revoked_inputs)


@pytest.fixture
def scenario(tmp_path):
    return Scenario(tmp_path)


def test_update_that_is_revoked_between_the_close_and_the_model_becomes_a_revoked_input(scenario):
    scenario.commit_record(Consortium.create_close)
    scenario.commit_record(Consortium.create_revocation, scenario.updates[1])
    assert scenario.list_revoked_members() == []
    scenario.end_round()
    assert scenario.list_revoked_members() == ["member-01"]


def test_revocations_are_fetched_in_pages_and_only_once(scenario, monkeypatch):
    monkeypatch.setattr(model_lookup, "INPUT_ROUNDS_PAGE_SIZE", 3)
    assert (scenario.list_revoked_members(), scenario.requests) == ([], [])
    scenario.commit_record(Consortium.create_revocation, scenario.updates[0])
    scenario.commit_record(Consortium.create_close)
    scenario.end_round()
    for update in scenario.updates[1:]:
        scenario.commit_record(Consortium.create_revocation, update)
    for _ in range(2):
        assert scenario.list_revoked_members() == ["member-01", "member-02", "member-03"]
        assert len(scenario.requests) == 3
        scenario.consortium.run_round(scenario.ledger)
