"""A validator's votes against a storage node that answers no probe."""

import asyncio

from fedvault.errors import UnavailableError
from fedvault.formats.governance import SetParameters
from fedvault.formats.storage_requests import ReportNode
from fedvault.network.pool import ConnectionPool
from fedvault.services.validator.storage_monitor import StorageMonitor
from tests.support.consortium import Consortium, get_key
from tests.support.governance import commit_changes
from tests.support.repair import create_state_record


def test_probes_before_a_reinstatement_give_no_vote_against_the_reinstated_node(monkeypatch):
    async def fail_call(*arguments, **options):
        raise UnavailableError("the node is down")

    monkeypatch.setattr(ConnectionPool, "call", fail_call)
    consortium = Consortium(6)
    ledger = consortium.create_ledger()
    commit_changes(consortium, ledger, SetParameters(lost_after_seconds=1))
    reporter, report = get_key("member-02", "validator").public_key, ReportNode(0, None)

    async def wait_for_vote(monitor):
        while (vote := await monitor.answer(reporter, report)) is None:
            await asyncio.sleep(0.05)
        return vote

    async def run_monitor():
        monitor = StorageMonitor(ledger, None, get_key("member-01", "validator"), None)
        assert (await wait_for_vote(monitor)).claim.sequence == 0
        for state in ("lost", "active"):
            consortium.commit(ledger, create_state_record(consortium, ledger.head, 0, state))
        assert await monitor.answer(reporter, report) is None
        assert (await wait_for_vote(monitor)).claim.sequence == 1
        await monitor.close()

    asyncio.run(run_monitor())
