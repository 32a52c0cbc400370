"""The timeouts of bodies that arrive slowly, in virtual time. The tests deliver a session's frames."""

import asyncio
from types import SimpleNamespace

import pytest

from fedvault.errors import UnavailableError
from fedvault.network.client_connection import ClientConnection
from fedvault.network.pool import ConnectionPool
from fedvault.remote.shard_reader import ShardReader
from fedvault.remote.transfers import MIN_HOLDER_BYTES_PER_SECOND, Transfers
from fedvault.runtime.tasks import start_tasks
from fedvault.services.aggregator.readers import AttemptReader, PeerReader, Peers
from fedvault.transfers.scheduler import Source
from tests.support.virtual_time import read_loop_time, run_in_virtual_time
from tests.unit.network.slow_bodies import BODY_BYTES, HOLDER, TIMEOUT, run_reads, send_replies
from tests.unit.network.support import CLIENT_KEY, Echo


@pytest.fixture(autouse=True)
def disable_sockets(monkeypatch):
    monkeypatch.setattr(ClientConnection, "open_socket", lambda *_: asyncio.Event().wait())


@pytest.mark.parametrize("create_reader", [ShardReader, AttemptReader])
def test_reads_from_a_slow_holder_finish_long_after_their_timeout(create_reader):
    assert run_reads(2 * MIN_HOLDER_BYTES_PER_SECOND, 4, create_reader=create_reader) == [None] * 4


@pytest.mark.parametrize("byte_rate", [0, 1, MIN_HOLDER_BYTES_PER_SECOND - 500])
def test_holder_below_the_minimum_rate_gets_no_extension(byte_rate):
    assert run_reads(byte_rate, 2, max_bytes=100 * byte_rate, other_rates=[BODY_BYTES] * 9) == [TIMEOUT] * 2


def test_holder_that_trickles_gets_no_extension_as_the_only_peer():
    assert run_reads(100) == [TIMEOUT]


@pytest.mark.parametrize(("byte_rate", "other_rates"), [(4500, []), (1000, [1500] * 5 + [BODY_BYTES] * 4)])
def test_read_from_a_holder_below_the_minimum_rate_finishes_if_most_are_as_slow(byte_rate, other_rates):
    """A failed attempt would count towards the update's exclusion."""
    assert run_reads(byte_rate, max_bytes=BODY_BYTES, other_rates=other_rates) == [None]


def test_holder_that_stops_sending_gets_one_extension():
    assert run_reads(BODY_BYTES - 1, max_bytes=1) == [2 * TIMEOUT]


def test_holder_that_serves_only_later_reads_cannot_keep_one_waiting():
    assert run_reads(BODY_BYTES // 4, select_call=max) == [2 * TIMEOUT]


def test_slow_aggregator_gets_no_extension():
    def create_reader(*arguments):
        return PeerReader(*arguments, Peers(1, (HOLDER,)))

    assert run_reads(2 * MIN_HOLDER_BYTES_PER_SECOND, create_reader=create_reader) == [TIMEOUT]


@pytest.mark.parametrize(("byte_rate", "expected_range"), [(10_000, range(120, 141)), (1, range(20, 21))])
def test_request_for_a_table_waits_for_the_bodies_before_it(byte_rate, expected_range):
    async def run():
        pool = ConnectionPool(CLIENT_KEY)
        reader = ShardReader(Transfers(pool), b"")
        reader.wrap_request = lambda *_: Echo()
        reads = [reader.request_shard(Source(0, HOLDER), SimpleNamespace(), size) for size in (BODY_BYTES, 0)]
        async with start_tasks(*reads, send_replies(pool, byte_rate, BODY_BYTES, min)) as tasks:
            with pytest.raises(UnavailableError, match="no reply"):
                await tasks[1]
            return round(read_loop_time())

    assert run_in_virtual_time(run())[0] in expected_range
