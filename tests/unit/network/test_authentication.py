import asyncio
import datetime
import socket
import ssl
from contextlib import AsyncExitStack, suppress
from types import SimpleNamespace

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from fedvault.errors import RefusedError
from fedvault.formats.encoding import encode
from fedvault.network import dispatch, frames, tls
from fedvault.network.certificate import encode_certificate
from fedvault.network.limits import MAX_MESSAGE_BYTES, Limits
from fedvault.network.pool import ANY_SERVER_KEY, ConnectionPool
from fedvault.network.sockets import parse_address
from tests.unit.network.support import (
    CLIENT,
    CLIENT_KEY,
    OTHER_KEY,
    SERVER_KEY,
    Echo,
    Relay,
    create_endpoint,
    expect_error,
    get_raw_connection,
    open_stream,
    run_async,
    start_pair,
    wait_until,
)


@run_async
async def test_client_sends_nothing_to_a_server_with_another_key():
    seen = []
    async with start_pair(find_identity=lambda key: seen.append(key) or CLIENT) as (pool, endpoint, _):
        call = pool.call(create_endpoint(endpoint.address, OTHER_KEY), Echo(), bytes)
        await expect_error(call, "unavailable", f"public_key={SERVER_KEY.public_key.hex()}")
        await expect_error(
            pool.connect(SimpleNamespace(address=endpoint.address, public_key=b"")), "unavailable"
        )
        assert not seen
        unpinned = SimpleNamespace(address=endpoint.address, public_key=ANY_SERVER_KEY)
        assert await pool.call(unpinned, Echo(b"a"), bytes) == b"a"


@run_async
async def test_unauthorized_key_reaches_no_callback():
    seen = []
    async with start_pair(seen.append, allocate_body=lambda *row: seen.append(row)) as (_, endpoint, server):
        outsider = ConnectionPool(OTHER_KEY)
        outsider.notify(endpoint, Echo())
        for body in (b"", bytes(5_000_000)):
            await expect_error(outsider.call(endpoint, Echo(), bytes, body=body), "unauthorized")
        await wait_until(lambda: server.connection_count == 0)
    assert not seen


@pytest.mark.parametrize("side", ["client", "server"])
@run_async
async def test_certificate_without_its_private_key_is_rejected(side):
    """The impostor's context signs with OTHER_KEY, and presents a certificate for the genuine key."""
    seen = []
    async with start_pair(seen.append, find_identity=lambda key: seen.append(key) or CLIENT) as (
        pool,
        peer,
        server,
    ):
        context = next(iter(pool._contexts.values())) if side == "client" else server.context
        other_key = tls._load_private_key(OTHER_KEY)
        certificate = tls._load_certificate(OTHER_KEY)
        assert tls._lib.SSL_CTX_use_certificate(context.handle, certificate) == 1
        assert tls._lib.SSL_CTX_use_PrivateKey(context.handle, other_key) == 1
        genuine_key = tls._load_private_key(CLIENT_KEY if side == "client" else SERVER_KEY)
        assert tls._lib.X509_set_pubkey(certificate, genuine_key) == 1
        assert tls._lib.X509_sign(certificate, other_key, tls._ffi.NULL)
        await expect_error(pool.call(peer, Echo(), None), "unavailable", "bad signature|decrypt error")
    assert not seen


@pytest.mark.parametrize("key", [CLIENT_KEY, SERVER_KEY])
def test_certificate_equals_a_self_signed_one_that_never_expires(key):
    private_key = Ed25519PrivateKey.from_private_bytes(key.seed)
    name = x509.Name.from_rfc4514_string("CN=fedvault")
    validity = datetime.datetime(1970, 1, 1), datetime.datetime.max.replace(microsecond=0)
    expected = x509.CertificateBuilder(name, name, private_key.public_key(), 1, *validity).sign(
        private_key, None
    )
    assert encode_certificate(key) == expected.public_bytes(Encoding.DER)


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
@run_async
async def test_client_without_a_certificate_is_rejected(version):
    seen = []
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode, context.maximum_version = False, ssl.CERT_NONE, version
    context.set_alpn_protocols(["fedvault/4"])
    async with start_pair(find_identity=seen.append) as (_, endpoint, _):
        with pytest.raises(ssl.SSLError, match=r"CERTIFICATE_REQUIRED|PROTOCOL_VERSION"):
            host, port = endpoint.address.split(":")
            reader, _writer = await asyncio.open_connection(host, int(port), ssl=context)
            await reader.read()
    assert not seen


@run_async
async def test_authorization_is_live():
    authorized, release, started = {}, asyncio.Event(), asyncio.Event()

    async def handle_call(call):
        started.set()
        await release.wait()
        return b"secret"

    async with start_pair(handle_call, find_identity=authorized.get) as (pool, endpoint, _):
        await expect_error(pool.call(endpoint, Echo(), bytes), "unauthorized")
        authorized[CLIENT_KEY.public_key] = CLIENT
        long_poll = asyncio.create_task(pool.call(endpoint, Echo(), bytes))
        await started.wait()
        authorized.clear()
        release.set()
        await expect_error(long_poll, "unauthorized")
        authorized[CLIENT_KEY.public_key] = CLIENT
        assert await pool.call(endpoint, Echo(), bytes) == b"secret"
        authorized.clear()
        started.clear()
        await expect_error(pool.call(endpoint, Echo(), bytes), "unauthorized")
        assert not started.is_set()


@run_async
async def test_call_whose_handler_refuses_a_key_that_was_replaced_meanwhile_is_repeated_with_the_new_one():
    authorized = {CLIENT_KEY.public_key: CLIENT}

    async def handle_call(call):
        if authorized.pop(CLIENT_KEY.public_key, None):
            authorized[OTHER_KEY.public_key] = CLIENT
        if call.peer_key not in authorized:
            raise RefusedError("the sender has no identity")
        return call.peer_key

    async with start_pair(handle_call, find_identity=authorized.get) as (_, endpoint, _):
        pool = ConnectionPool(CLIENT_KEY, load_keys=lambda: [OTHER_KEY, CLIENT_KEY])
        try:
            assert await pool.call(endpoint, Echo(), bytes) == OTHER_KEY.public_key
        finally:
            await pool.close()


@run_async
async def test_unsolicited_reply_before_each_refusal_does_not_repeat_a_call_forever(monkeypatch):
    refuse, refusals = dispatch.ServerConnection.refuse, []

    def reply_and_refuse(connection, error):
        refusals.append(error)
        connection.send_frame(frames.REPLY, 10**6, encode(b""))
        refuse(connection, error)

    monkeypatch.setattr(dispatch.ServerConnection, "refuse", reply_and_refuse)
    async with start_pair(find_identity=lambda key: None) as (_, endpoint, _):
        pool = ConnectionPool(CLIENT_KEY, load_keys=lambda: [OTHER_KEY, CLIENT_KEY])
        try:
            await expect_error(pool.call(endpoint, Echo(), bytes, timeout=10), "unauthorized")
        finally:
            await pool.close()
    assert len(refusals) == 2


@run_async
async def test_modified_ciphertext_closes_the_connection():
    seen = []
    async with start_pair(seen.append) as (pool, endpoint, _), Relay(endpoint.address) as relay:
        await pool.call(relay.endpoint, Echo(), None)
        relay.transform = lambda data: data[:-20] + bytes([data[-20] ^ 1]) + data[-19:]
        await expect_error(pool.call(relay.endpoint, Echo(b"value"), None), "unavailable")
    assert len(seen) == 1


@run_async
async def test_protocol_versions():
    old, new = b"fedvault/3", b"fedvault/4"
    for client, server in [((old,), (new, old)), ((new, old), (old,)), ((new, old), (new, old))]:
        async with start_pair(versions=server) as (_, endpoint, _):
            pool = ConnectionPool(CLIENT_KEY, versions=client)
            connection = await get_raw_connection(pool, endpoint)
            assert connection._tls.get_version() == (new if client == server else old)
            await pool.close()
    async with start_pair() as (_, endpoint, server):
        call = ConnectionPool(CLIENT_KEY, versions=(old,)).call(endpoint, Echo(), bytes)
        await expect_error(call, "invalid_input", "protocol fedvault/4 and this client fedvault/3; install")
        assert not server.get_usage(CLIENT.organization).connections


@run_async
async def test_alert_about_the_protocol_names_the_remedy():
    """A server of release 0.1 sends the alert that this one sends for an unrelated ALPN name."""
    async with start_pair() as (_, endpoint, _):
        connect = ConnectionPool(CLIENT_KEY, versions=(b"h2",)).connect(endpoint)
        await expect_error(connect, "invalid_input", "does not support protocol h2; install the same")


@run_async
async def test_idle_and_garbage_connections_are_closed():
    async with start_pair(limits=Limits(max_handshakes=3)) as (pool, endpoint, server):
        streams = [await open_stream(endpoint.address) for _ in range(10)]
        assert await streams[6][0].read() == b""
        assert server.connection_count == 3
        assert await pool.call(endpoint, Echo(b"a"), bytes) == b"a"
        streams[9][1].write(b"GET / HTTP/1.1\r\n\r\n")
        with suppress(ConnectionError):
            await streams[9][0].read()
        assert server.connection_count == 2
    async with start_pair(limits=Limits(handshake_timeout=0.05)) as (_, endpoint, _):
        reader, _writer = await open_stream(endpoint.address)
        assert await reader.read() == b""


@run_async
async def test_client_handshake_timeout():
    limits = Limits(handshake_timeout=0.05)
    async with start_pair(client_limits=limits) as (pool, endpoint, _), Relay(endpoint.address) as relay:
        relay.budgets["reply"] = 0
        await expect_error(pool.connect(relay.endpoint), "unavailable", "no TLS handshake")


@run_async
async def test_refused_connections_are_few_and_short_lived():
    limits = Limits(max_refused_connections=2, refusal_timeout=1.0)
    async with start_pair(limits=limits) as (_, endpoint, server):
        for _ in range(6):
            connection = await get_raw_connection(ConnectionPool(OTHER_KEY), endpoint)
            # This client ignores the refusal and keeps its connection open.
            connection.parser.is_stopped = True
            await wait_until(lambda: not server._handshaking)
            assert server.connection_count <= 2
        await wait_until(lambda: server.connection_count == 0)


def create_truncation(byte_count):
    """Return a relay transform that discards all but the first `byte_count` bytes, without stalling TCP."""

    def truncate_stream(data):
        nonlocal byte_count
        data = data[:byte_count]
        byte_count -= len(data)
        return data

    return truncate_stream


@run_async
async def test_incomplete_messages_are_bounded_per_key():
    limits = Limits(max_buffered_bytes_per_organization=2_500_000)
    async with start_pair(limits=limits) as (_, endpoint, _), AsyncExitStack() as relays:
        connections = []
        for _ in range(3):
            relay = await relays.enter_async_context(Relay(endpoint.address))
            connections.append(await get_raw_connection(ConnectionPool(CLIENT_KEY), relay.endpoint))
            relay.transform = create_truncation(1_000_000)
            connections[-1].send_frame(frames.NOTIFICATION, 0, bytes(MAX_MESSAGE_BYTES))
        await wait_until(lambda: any(connection.is_closed for connection in connections))
        assert sum(connection.is_closed for connection in connections) == 1


@run_async
async def test_replies_to_a_client_that_does_not_read_are_bounded():
    limits = Limits(max_buffered_bytes_per_organization=2_000_000)
    seen = []
    async with (
        start_pair(lambda call: seen.append(call) or bytes(1_000_000), limits=limits) as (pool, peer, server),
        Relay(peer.address) as relay,
    ):
        connection = await get_raw_connection(pool, relay.endpoint)
        relay.budgets["reply"] = 0
        for call_id in range(1, 101):
            connection.send_frame(frames.REQUEST, call_id, encode(Echo()))
        await wait_until(lambda: len(seen) == 100)
        assert server.get_usage(CLIENT.organization).buffered_bytes < 3_100_000
        for call_id in range(101, 20_000):
            connection.send_frame(frames.REQUEST, call_id, b"\xc1")
        await wait_until(lambda: server.connection_count == 0)


@run_async
async def test_session_is_never_resumed(tmp_path):
    """A resumed session has no CertificateVerify."""
    key = Ed25519PrivateKey.from_private_bytes(CLIENT_KEY.seed)
    certificate = x509.load_der_x509_certificate(encode_certificate(CLIENT_KEY))
    path = tmp_path / "client.pem"
    path.write_bytes(
        key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
        + certificate.public_bytes(Encoding.PEM)
    )
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols(["fedvault/4"])
    context.load_cert_chain(path)

    def call_server(address, session):
        with context.wrap_socket(socket.create_connection(parse_address(address)), session=session) as stream:
            request = encode(Echo())
            stream.sendall(frames.HEADER.pack(frames.REQUEST, 1, len(request), 0) + request)
            assert stream.recv(1)[0] == frames.REPLY
            return stream.session, stream.session_reused

    async with start_pair() as (_, endpoint, _):
        session, _ = await asyncio.to_thread(call_server, endpoint.address, None)
        assert not (await asyncio.to_thread(call_server, endpoint.address, session))[1]
