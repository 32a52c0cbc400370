"""Known issues of which claims a command prints."""

import asyncio
from types import SimpleNamespace

from fedvault.client import ledger_reads
from fedvault.formats.requests import Status
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.consortium import Consortium


@known_issue
def test_one_validator_does_not_choose_the_printed_deadline():
    async def get_status(endpoint, *arguments, **options):
        return Status("ready", 1, 1, 0.0, deadline_at=5.0 if endpoint == "liar" else 600.0)

    endpoints, pool = ["liar", "north", "south", "west"], SimpleNamespace(call=get_status)
    validators = SimpleNamespace(endpoints=endpoints, honest_count=2, pool=pool)
    ledger, head = SimpleNamespace(validators=validators, task="default"), Consortium().create_ledger().head
    deadline = asyncio.run(ledger_reads.get_round(ledger, 1, head)).deadline_at
    if deadline == 5:
        raise KnownIssueError("`round show` prints the first validator's claim")
    assert deadline == 600
