"""The records of one named validator, which may lag."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from fedvault.client.queries.ledger_reads import list_records
from fedvault.errors import RefusedError, UnavailableError
from fedvault.ledger.access.refusals import UNCONFIRMED_REFUSAL, RefusalCause
from fedvault.runtime.loop import run_event_loop
from tests.support.consortium import create_genesis


@pytest.mark.parametrize(
    ("cause", "expected"), [(UNCONFIRMED_REFUSAL, UnavailableError), (RefusalCause.SUSPENDED, RefusedError)]
)
def test_refusal_of_a_lagging_validator_is_not_final(cause, expected):
    async def refuse(*arguments, **options):
        raise RefusedError(f"public_key=00 is not authorized: {cause}")

    genesis = create_genesis(4)
    ledger = SimpleNamespace(
        genesis=genesis,
        wait_for_head=None,
        read_barrier=None,
        head=SimpleNamespace(config=genesis.config),
        validators=SimpleNamespace(call_server=refuse, pool=SimpleNamespace(connect=AsyncMock())),
    )
    with pytest.raises(expected, match=cause):
        run_event_loop(list_records(ledger, "member-02"))
