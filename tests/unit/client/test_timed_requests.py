"""How often timers call the validators. tests/cluster/test_round_costs.py disables them."""

import asyncio
import time
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from fedvault.audit.online.ledger_files import fetch_round_end
from fedvault.audit.online.live import LiveCluster
from fedvault.client.queries.ledger_reads import fetch_revocations
from fedvault.client.submitting.replays import has_certificate
from fedvault.formats.blobs import Blob, BlobHeader, Code, ReceiptClaim
from fedvault.formats.repair import EmptyStartRecord
from fedvault.formats.requests import FingerprintQuery
from fedvault.remote.blob_lookup import find_certified
from fedvault.remote.ledger_client import LedgerClient
from fedvault.remote.validators import ValidatorPool
from fedvault.runtime.tasks import start_tasks
from fedvault.services.storage.follower import LedgerFollower
from fedvault.services.storage.freshness import ReplicaFreshness
from fedvault.services.storage.repair.move_admission import MoveAdmission
from tests.support.consortium import create_genesis
from tests.support.pools import UnmeasuredPool
from tests.support.virtual_time import read_loop_time, run_in_virtual_time

GENESIS = create_genesis(7)


def count_unanswered_calls(call_ledger, seconds):
    """Return the number of requests that `call_ledger(ledger)` sends to silent validators in `seconds`."""

    async def stay_silent(*arguments, **options):
        await asyncio.Future()

    pool = UnmeasuredPool(call=AsyncMock(side_effect=stay_silent), is_down=lambda endpoint: False)
    with pytest.raises(TimeoutError):
        run_in_virtual_time(asyncio.wait_for(call_ledger(LedgerClient(GENESIS, pool, "auditor-0")), seconds))
    return pool.call.call_count


async def follow_ledger(ledger, has_waiter):
    follower = LedgerFollower(ledger, ledger.head)
    async with start_tasks(follower.wait_until(lambda: not has_waiter, None)):
        await asyncio.sleep(0)
        await follower.follow_ledger()


async def check_move(ledger):
    node = SimpleNamespace(ledger=ledger, replica=ledger.head, follower=AsyncMock())
    request = SimpleNamespace(
        claim=ReceiptClaim(Blob(BlobHeader(1, "member-00", 192, Code(2, 1)), bytes(32)), 0, 1), min_height=0
    )
    await MoveAdmission(node).check_move(SimpleNamespace(role="storage", organization="another"), request)


def call_live_cluster(ledger, method, *arguments):
    """Return the first call of `ask_any` that `method` would run. The cluster's other reads are stubs."""

    class InterceptedCallError(Exception):
        pass

    def intercept_call(coroutine):
        if coroutine.__name__ == "ask_any":
            raise InterceptedCallError(coroutine)
        coroutine.close()

    cluster = Mock(ledger=ledger, run=intercept_call)
    with pytest.raises(InterceptedCallError) as caught:
        method(cluster, *arguments)
    return caught.value.args[0]


# Every function that calls `ValidatorPool.ask_any`, directly or through `LedgerClient._fetch`.
HEDGED_CALLS = {
    "wait_for_head": lambda ledger: ledger.wait_for_head(),
    "get_config": lambda ledger: ledger.get_config(bytes(32)),
    "find_config": lambda ledger: ledger.find_config(bytes(32)),
    "submit_record": lambda ledger: ledger.submit_record(EmptyStartRecord(0, 0, bytes(64))),
    "find_record": lambda ledger: ledger.find_record(1, "member-00"),
    "get_record": lambda ledger: ledger.get_record(0),
    "get_opening_state": lambda ledger: ledger.get_opening_state(1, ledger.head.header),
    "fetch_batch": lambda ledger: ledger.fetch_batch(1),
    "iterate_blocks": lambda ledger: anext(ledger.iterate_blocks(1, 1)),
    "follow_ledger": lambda ledger: follow_ledger(ledger, has_waiter=True),
    "check_move": check_move,
    "check_fingerprint": lambda ledger: has_certificate(
        ledger, ledger.head, FingerprintQuery("member-00", bytes(32))
    ),
    "fetch_revocations": lambda ledger: fetch_revocations(
        ledger, SimpleNamespace(last_revocation=SimpleNamespace(ledger_index=0)), 0
    ),
    "fetch_round_end": lambda ledger: fetch_round_end(ledger, 1),
    "fetch_opening": lambda ledger: call_live_cluster(ledger, LiveCluster.fetch_opening, ledger.head, 1),
    "fetch_retractions": lambda ledger: call_live_cluster(
        ledger, LiveCluster.fetch_retractions, ledger.head.header, 0
    ),
}


@pytest.mark.parametrize("name", HEDGED_CALLS)
@pytest.mark.parametrize(("seconds", "expected_count"), [(0.7, 1), (3.7, 5)])
def test_unanswered_poll_adds_one_validator_every_750_ms(name, seconds, expected_count):
    assert count_unanswered_calls(HEDGED_CALLS[name], seconds) == expected_count


@pytest.mark.parametrize(("seconds", "expected_count"), [(19.9, 1), (27.9, 2)])
def test_idle_follower_asks_a_second_validator_after_20_seconds(seconds, expected_count):
    call_ledger = partial(follow_ledger, has_waiter=False)
    assert count_unanswered_calls(call_ledger, seconds) == expected_count


@pytest.mark.parametrize(("seconds", "expected_count"), [(3.1, 1), (6.3, 3)])
def test_wait_for_a_blobs_absence_adds_one_validator_every_3_seconds(seconds, expected_count):
    def wait_for_absence(ledger):
        ledger.find_record = lambda *arguments: asyncio.Event().wait()
        return find_certified(ledger, 1, "member-00", wait=True)

    assert count_unanswered_calls(wait_for_absence, seconds) == expected_count


def test_follower_checks_its_lag_at_most_once_a_second():
    """This timer reads the real clock. The bound is a lower one, so load cannot violate it."""
    adopt_head, start_time = AsyncMock(), time.monotonic()

    async def run_checks():
        pool = ValidatorPool(UnmeasuredPool(), "auditor-0", GENESIS.config, adopt_head)
        while adopt_head.await_count < 2:
            pool.check_lag(0)
            await asyncio.sleep(0.01)

    asyncio.run(run_checks())
    assert adopt_head.call_count <= time.monotonic() - start_time


def test_busy_node_runs_one_read_barrier_every_5_seconds():
    ledger = AsyncMock()

    async def run_scenario():
        async with asyncio.TaskGroup() as tasks:
            freshness = ReplicaFreshness(ledger, AsyncMock(), tasks.create_task)
            while read_loop_time() < 59:
                assert await freshness.wait_until_recent()
                await asyncio.sleep(0.01)

    run_in_virtual_time(run_scenario())
    assert ledger.find_confirmed_head.await_count == 12
