"""Hosts whose name servers do not answer. No query leaves the process."""

import asyncio
import socket
import threading
from collections import Counter
from contextlib import suppress

import pytest

from fedvault.network.limits import Limits
from fedvault.network.pool import ConnectionPool
from fedvault.network.resolver import Resolver
from tests.unit.network.support import (
    CLIENT_KEY,
    Echo,
    create_endpoint,
    create_server,
    expect_error,
    open_stream,
    run_async,
    run_script,
    start_pair,
    wait_until,
)


class MockDns:
    """A lookup function that blocks until the end of the test for a host without an entry in `answers`."""

    def __init__(self):
        self.answers, self.lookup_counts, self.is_released = {}, Counter(), threading.Event()

    def __call__(self, host):
        self.lookup_counts[host] += 1
        if host not in self.answers:
            self.is_released.wait()
        if not self.answers.get(host):
            raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")
        return self.answers[host]


@pytest.fixture
def dns():
    mock = MockDns()
    yield mock
    mock.is_released.set()


def rename_host(endpoint, host):
    return create_endpoint(endpoint.address.replace("127.0.0.1", host))


@pytest.mark.parametrize("name_count", [13, 500])
@run_async
async def test_unanswered_names_delay_no_other_host(dns, name_count):
    dns.answers["north.test"] = ["127.0.0.1"]
    pool = ConnectionPool(CLIENT_KEY, resolver=Resolver(dns))
    async with start_pair() as (_, endpoint, _):
        for index in range(name_count):
            for port in (1, 2):
                pool.notify(create_endpoint(f"dead-{index}.test:{port}"), Echo())
        assert await pool.call(rename_host(endpoint, "north.test"), Echo(b"a"), bytes) == b"a"
        await wait_until(lambda: len(dns.lookup_counts) == name_count + 1)
        assert set(dns.lookup_counts.values()) == {1}
        await pool.close()


@run_async
async def test_unanswered_name_fails_its_call_and_counts_as_down(dns):
    pool = ConnectionPool(CLIENT_KEY, resolver=Resolver(dns, Limits(lookup_timeout=0.05)))
    endpoint = create_endpoint("dead.test:1")
    await expect_error(pool.call(endpoint, Echo(), bytes), "unavailable", "lookup of host=dead.test failed")
    assert pool.is_down(endpoint)
    await pool.close()


@run_async
async def test_changed_record_is_followed_and_the_last_one_outlives_an_outage(dns):
    resolver = Resolver(dns)
    dns.answers["north.test"] = ["127.0.0.1"]
    assert await resolver.resolve_host("north.test") == ["127.0.0.1"]
    dns.answers["north.test"] = ["127.0.0.2"]
    while await resolver.resolve_host("north.test") != ["127.0.0.2"]:
        pass
    dns.answers["north.test"] = []
    assert await resolver.resolve_host("north.test") == ["127.0.0.2"]
    del dns.answers["north.test"]
    assert await resolver.resolve_host("north.test") == ["127.0.0.2"]


@run_async
async def test_member_that_changes_its_name_often_leaves_few_connections():
    resolver = Resolver(lambda host: ["127.0.0.1"])
    pool = ConnectionPool(CLIENT_KEY, limits=Limits(max_endpoints=4), resolver=resolver)
    is_released = asyncio.Event()
    async with start_pair(lambda call: is_released.wait() if call.request.value else None) as started:
        _, endpoint, server = started
        long_poll = asyncio.create_task(pool.call(endpoint, Echo(b"wait"), bool))
        for index in range(20):
            await pool.call(rename_host(endpoint, f"name-{index}.test"), Echo(), None)
        await wait_until(lambda: server.connection_count == 4)
        is_released.set()
        assert await long_poll
        await pool.close()


def test_unanswered_name_does_not_delay_the_exit():
    script = """
import threading
from fedvault.network.resolver import Resolver
from tests.unit.network.support import *
async def main():
    pool = ConnectionPool(CLIENT_KEY, resolver=Resolver(lambda host: threading.Event().wait()))
    await expect_error(pool.call(create_endpoint("dead.test:1"), Echo(), bytes, timeout=0.05), "timeout")
    await pool.close()
run_event_loop(main())
"""
    run_script(script)


@run_async
async def test_server_listens_on_the_new_ip_address_of_its_host_name(dns):
    """As after a new DHCP lease. A failed lookup in between changes nothing."""
    dns.answers["north.test"] = ["127.0.0.2"]
    server = create_server(resolver=Resolver(dns), limits=Limits(own_lookup_interval=0.01))
    await server.start("north.test:0")

    async def wait_for_listener(ip_address):
        while True:
            with suppress(ConnectionRefusedError):
                _, writer = await open_stream(server.address.replace("north.test", ip_address))
                return writer.close()
            await asyncio.sleep(0.01)

    try:
        dns.answers["north.test"], count = [], dns.lookup_counts["north.test"]
        await wait_until(lambda: dns.lookup_counts["north.test"] > count + 2)
        await wait_for_listener("127.0.0.2")
        dns.answers["north.test"] = ["127.0.0.3"]
        await wait_for_listener("127.0.0.3")
    finally:
        await server.close()
