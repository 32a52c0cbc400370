"""The deadline of an open round is not one validator's claim."""

import asyncio
import math
from types import SimpleNamespace

import pytest

from fedvault.client.queries import ledger_reads
from fedvault.errors import UnavailableError
from fedvault.formats.requests import Status
from tests.support.consortium import Consortium


@pytest.mark.parametrize(
    ("claims", "expected"),
    [
        ([5.0, 600.0, 600.0, 600.0], 600),
        ([1e300, 600.0, 600.0, None], 600),
        ([math.nan, 600.0, 600.0, 600.0], 600),
        ([5.0, 600.0, None, None], None),
    ],
)
def test_deadline_is_that_of_correct_validators(claims, expected):
    async def get_status(index, *arguments, **options):
        if claims[index] is None:
            raise UnavailableError("cannot connect")
        return Status("ready", 1, 1, 0.0, deadline_at=claims[index])

    validators = SimpleNamespace(endpoints=range(4), honest_count=2, pool=SimpleNamespace(call=get_status))
    ledger, head = SimpleNamespace(validators=validators, task="default"), Consortium().create_ledger().head
    assert asyncio.run(ledger_reads.get_round(ledger, 1, head)).deadline_at == expected
