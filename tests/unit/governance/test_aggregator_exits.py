"""A proposal shows that a member stops being a named aggregator."""

import asyncio
from types import SimpleNamespace

import pytest

from fedvault.formats.governance import SetAggregators, SetState
from fedvault.governance.drafts import Draft, resolve_changes
from tests.support.ledger_scenario import Scenario

EXIT = [SetAggregators(removed=("member-00",)), SetState("member-00", "suspended")]


@pytest.mark.parametrize(
    ("draft", "expected"),
    [
        (Draft(suspended=["member-00"]), EXIT),
        (Draft(suspended=["member-00"], removed_aggregators=["member-00"]), EXIT),
        (Draft(removed=["member-00"]), [EXIT[0], SetState("member-00", "removed")]),
        (Draft(suspended=["member-06"]), [SetState("member-06", "suspended")]),
    ],
)
def test_draft_names_the_aggregator_that_it_drops(draft, expected):
    head = (chain := Scenario().ledger).head

    async def read_barrier():
        return head

    ledger = SimpleNamespace(
        genesis=chain.genesis, task="default", read_barrier=read_barrier, shared=SimpleNamespace(head=head)
    )
    assert asyncio.run(resolve_changes(ledger, draft)) == expected
