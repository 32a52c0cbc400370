"""The selection of a proxy, and tunnels through tinyproxy and through proxies that misbehave."""

import asyncio
import base64
from contextlib import asynccontextmanager

import pytest

from fedvault.errors import UnavailableError
from fedvault.local_cluster.ports import reserve_ports
from fedvault.network.proxy import MAX_RESPONSE_BYTES, PROXY_VARIABLE, SHARED_PROXY_VARIABLES, find_proxy
from fedvault.runtime.tasks import run_with_timeout
from tests.support.http_proxy import PASSWORD, USER, requires_tinyproxy, run_tinyproxy
from tests.unit.network.body_service import DATA, Service
from tests.unit.network.support import (
    STRIPED_LIMITS,
    Echo,
    Transfer,
    create_endpoint,
    run_async,
    start_pair,
)


@pytest.fixture(autouse=True)
def clear_proxy_variables(monkeypatch):
    for name in (PROXY_VARIABLE, *SHARED_PROXY_VARIABLES, "no_proxy", "NO_PROXY"):
        monkeypatch.delenv(name, raising=False)


@pytest.fixture(scope="module")
def ports():
    """Each test takes another port, because a process logs each warning only once."""
    with reserve_ports(20) as base_port:
        yield iter(range(base_port, base_port + 20))


@pytest.mark.parametrize(
    ("variables", "address", "expected"),
    [
        ({}, "north.example:7400", None),
        ({"HTTPS_PROXY": "http://a:1/"}, "north.example:7400", "a:1"),
        ({"HTTPS_PROXY": " A:1"}, "north.example:7400", "a:1"),
        ({"HTTPS_PROXY": "HTTP://[::1]"}, "north.example:7400", "[::1]:80"),
        ({"HTTPS_PROXY": "a:1", "https_proxy": "b:2"}, "north.example:7400", "b:2"),
        ({"HTTPS_PROXY": "", "ALL_PROXY": "b:2"}, "north.example:7400", "b:2"),
        ({"HTTPS_PROXY": "a:1", "FEDVAULT_PROXY": "None"}, "north.example:7400", None),
        ({"HTTPS_PROXY": "socks5://a:1"}, "127.0.0.9:7400", None),
        ({"HTTPS_PROXY": "a:1"}, "[::1]:7400", None),
        ({"HTTPS_PROXY": "a:1"}, "localhost:7400", None),
        ({"HTTPS_PROXY": "a:1"}, "127.north.example:7400", "a:1"),
        ({"HTTPS_PROXY": "a:1", "FEDVAULT_PROXY": "b:2"}, "127.0.0.1:7400", "b:2"),
    ],
)
def test_environment_selects_the_proxy(monkeypatch, variables, address, expected):
    for name, value in variables.items():
        monkeypatch.setenv(name, value)
    proxy = find_proxy(address)
    assert (proxy and proxy.address) == expected


@pytest.mark.parametrize(
    ("no_proxy", "exempt", "proxied"),
    [
        ("north.example", "fv.North.example:1", "fv.truenorth.example:1"),
        ("a, *.north.example", "fv.north.example:1", "north.example.org:1"),
        (".north.example:7400", "fv.north.example:7400", "fv.north.example:7401"),
        ("192.0.2.0/25", "192.0.2.9:1", "192.0.2.200:1"),
        ("[2001:db8::1]", "[2001:db8::1]:1", "[2001:db8::2]:1"),
    ],
)
def test_no_proxy_exempts_exactly_its_entries(monkeypatch, no_proxy, exempt, proxied):
    monkeypatch.setenv("HTTPS_PROXY", "a:1")
    monkeypatch.setenv("NO_PROXY", no_proxy)
    assert (find_proxy(exempt), find_proxy(proxied).address) == (None, "a:1")


@pytest.mark.parametrize("password", ["12/a#b@c", "12%2Fa%23b%40c"])
def test_password_may_have_reserved_characters(monkeypatch, password):
    monkeypatch.setenv("HTTPS_PROXY", f"http://user:{password}@a:1")
    proxy = find_proxy("north.example:7400")
    assert (proxy.address, base64.b64decode(proxy.authorization)) == ("a:1", b"user:12/a#b@c")
    assert proxy.authorization.decode() not in f"{proxy} {proxy!r}"


@pytest.mark.parametrize(
    "url", ["socks5://u:{}@a:1", "https://u:{}@a:1", "http://u:{}", "u:{}@a:1/path", "u:{}@"]
)
def test_malformed_proxy_is_refused_without_its_password(monkeypatch, caplog, url):
    monkeypatch.setenv("HTTPS_PROXY", url.format(PASSWORD))
    with pytest.raises(OSError, match="HTTPS_PROXY is not of the form") as caught:
        find_proxy("north.example:7400")
    assert PASSWORD not in f"{caught.value} {caught.value.__context__} {caplog.text}"


@requires_tinyproxy
@run_async
async def test_calls_pass_through_the_tunnel(monkeypatch, tmp_path, ports):
    with run_tinyproxy(tmp_path, "127.0.0.1", next(ports)) as proxy:
        monkeypatch.setenv(PROXY_VARIABLE, proxy.url)
        async with start_pair() as (pool, endpoint, _):
            assert await pool.call(endpoint, Echo(bytes(10**6)), bytes) == bytes(10**6)
        assert proxy.list_tunnels() == [endpoint.address]


@requires_tinyproxy
@run_async
async def test_large_transfer_takes_no_further_tunnel(monkeypatch, tmp_path, ports):
    service, into = Service(), bytearray(len(DATA))
    with run_tinyproxy(tmp_path, "127.0.0.1", next(ports)) as proxy:
        monkeypatch.setenv(PROXY_VARIABLE, proxy.url)
        async with start_pair(service, STRIPED_LIMITS, **service.options) as (pool, endpoint, _):
            await pool.connect(endpoint, len(DATA))
            assert not pool.get_peer(endpoint).connection.opener.connections
            await pool.call(endpoint, Transfer(), None, body=DATA, into=memoryview(into))
        assert into == DATA
        assert proxy.list_tunnels() == [endpoint.address]


@requires_tinyproxy
@pytest.mark.parametrize(
    ("url", "settings", "expected"),
    [
        ("http://{address}", [], "status 407: it needs valid Basic credentials"),
        (f"http://{USER}:wrong-{PASSWORD}@{{address}}", [], "it needs valid Basic credentials"),
        ("{url}", ["ConnectPort 443"], "status 403: it must allow CONNECT"),
    ],
)
@run_async
async def test_refusal_is_explained_and_nothing_connects_directly(
    monkeypatch, tmp_path, caplog, ports, url, settings, expected
):
    with run_tinyproxy(tmp_path, "127.0.0.1", next(ports), *settings) as proxy:
        monkeypatch.setenv(PROXY_VARIABLE, url.format(address=proxy.address, url=proxy.url))
        async with start_pair() as (pool, endpoint, server):
            for _ in range(3):
                with pytest.raises(UnavailableError, match=expected) as caught:
                    await pool.call(endpoint, Echo(), bytes)
            assert server.connection_count == 0
    assert caplog.text.count(expected) == 1
    assert PASSWORD not in f"{caught.value} {caplog.text}"


@run_async
async def test_timeout_names_the_unreachable_proxy(monkeypatch, ports):
    address = f"127.0.0.1:{next(ports)}"
    monkeypatch.setenv(PROXY_VARIABLE, f"{USER}:{PASSWORD}@{address}")

    async def fail_and_expire(pool, endpoint):
        with pytest.raises(UnavailableError):
            await pool.call(endpoint, Echo(), bytes)
        raise TimeoutError

    async with start_pair() as (pool, endpoint, _):
        with pytest.raises(UnavailableError, match=f"timeout.*; the proxy {address} of .* unreachable"):
            await run_with_timeout(fail_and_expire(pool, endpoint), 100)


@asynccontextmanager
async def start_scripted_proxy(monkeypatch, response):
    """Yield the list of the requests to a proxy that sends `response` and closes the connection."""
    requests = []

    async def answer_request(reader, writer):
        requests.append(await reader.readuntil(b"\r\n\r\n"))
        writer.write(response)
        writer.close()

    async with await asyncio.start_server(answer_request, "127.0.0.1", 0) as listener:
        monkeypatch.setenv(PROXY_VARIABLE, f"127.0.0.1:{listener.sockets[0].getsockname()[1]}")
        yield requests


@pytest.mark.parametrize(
    ("response", "expected"),
    [
        (b"", "no HTTP response"),
        (b"SSH-2.0\r\n\r\n", "no HTTP response"),
        (b"HTTP/1.1 200 OK\r\n".ljust(MAX_RESPONSE_BYTES), "no HTTP response"),
        (b"HTTP/1.1 503 \x1b[2J\r\n\r\n", "no tunnel to north.example:7400: status 503$"),
    ],
    ids=["empty", "other protocol", "too long", "server down"],
)
@run_async
async def test_bad_response_is_named(monkeypatch, response, expected):
    async with start_scripted_proxy(monkeypatch, response) as requests, start_pair() as (pool, *_):
        with pytest.raises(UnavailableError, match=expected):
            await pool.connect(create_endpoint("north.example:7400"))
        with pytest.raises(UnavailableError, match="request line"):
            await pool.connect(create_endpoint("north.example\r\nInjected: header:7400"))
    assert requests == [b"CONNECT north.example:7400 HTTP/1.1\r\nHost: north.example:7400\r\n\r\n"]
