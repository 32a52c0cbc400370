"""Outgoing connections through the HTTP proxy that the environment names. TLS stays end to end."""

import asyncio
import base64
import ipaddress
import logging
import os
import re
import socket
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from functools import lru_cache
from urllib.parse import unquote_to_bytes, urlsplit

from fedvault.errors import InvalidInputError
from fedvault.network.limits import Limits
from fedvault.network.resolver import Resolver
from fedvault.network.sockets import connect_socket, is_loopback, parse_address
from fedvault.runtime.tasks import set_timeout_cause

# Unlike the shared variables, this one also applies to loopback addresses. DIRECT disables every proxy.
PROXY_VARIABLE = "FEDVAULT_PROXY"
DIRECT = "none"
SHARED_PROXY_VARIABLES = ("https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY")
MAX_RESPONSE_BYTES = 2**16

# The credentials end at the last "@", so a password needs no percent-encoding except of "%".
_PROXY_URL = re.compile(r"(?:http://|(?![a-z0-9]+://))(?:(.*)@)?([^@/]+)/?", re.IGNORECASE)
_STATUS_LINE = re.compile(rb"HTTP/1\.[01] ([0-9]{3})\b")
_ADVICE = {
    **dict.fromkeys((401, 407), "it needs valid Basic credentials, as in http://USER:PASSWORD@HOST:PORT"),
    403: f"it must allow CONNECT to each address of `fedvault firewall`, or set {PROXY_VARIABLE}={DIRECT}",
}

logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class Proxy:
    variable: str
    address: str
    authorization: bytes | None = field(repr=False)

    def __str__(self) -> str:
        return f"the proxy {self.address} of {self.variable}"


@lru_cache(maxsize=16)
def _log_once(message: str) -> None:
    """Every connection is retried, so a call without a timeout would otherwise wait in silence."""
    logger.warning("%s", message)


def _report_misconfiguration(message: str) -> OSError:
    _log_once(message)
    set_timeout_cause(message)
    return OSError(message)


def _encode_credentials(text: str) -> bytes:
    user, _, password = text.partition(":")
    return base64.b64encode(unquote_to_bytes(os.fsencode(f"{user}:{password}")))


def _parse_proxy(variable: str) -> Proxy:
    """No message quotes the value, which may have credentials."""
    match = _PROXY_URL.fullmatch(os.environ[variable].strip())
    with suppress(ValueError):
        if match and (url := urlsplit(f"//{match[2]}")).hostname:
            host = f"[{url.hostname}]" if ":" in url.hostname else url.hostname
            return Proxy(
                variable, f"{host}:{url.port or 80}", _encode_credentials(match[1]) if match[1] else None
            )
    raise _report_misconfiguration(
        f"{variable} is not of the form http://[USER:PASSWORD@]HOST:PORT, and no other kind of proxy is "
        f"supported; {PROXY_VARIABLE}={DIRECT} connects directly"
    )


def _is_exempt(host: str, port: int) -> bool:
    """NO_PROXY lists names, which include their subdomains, addresses and networks, or is `*`."""
    from urllib.request import proxy_bypass_environment  # type: ignore[attr-defined]

    entries = (os.environ.get("no_proxy") or os.environ.get("NO_PROXY", "")).replace(",", " ").split()
    for entry in entries:
        with suppress(ValueError):
            if ipaddress.ip_address(host) in ipaddress.ip_network(entry.strip("[]"), strict=False):
                return True
    names = ",".join(entry.removeprefix("*.") for entry in entries)
    return "*" in entries or bool(proxy_bypass_environment(f"{host}:{port}", {"no": names}))


def find_proxy(address: str) -> Proxy | None:
    """Return the proxy for `address`, or None for a direct connection. Raise OSError if it is malformed."""
    names = (name for name in (PROXY_VARIABLE, *SHARED_PROXY_VARIABLES) if os.environ.get(name, "").strip())
    variable, (host, port) = next(names, None), parse_address(address)
    if variable is None or os.environ[variable].strip().lower() == DIRECT:
        return None
    # A local cluster must work in a shell that has a proxy for other programs.
    if (variable != PROXY_VARIABLE and is_loopback(host)) or _is_exempt(host, port):
        return None
    return _parse_proxy(variable)


async def _request_tunnel(stream: socket.socket, proxy: Proxy, address: str) -> int:
    """Return the status of the response. No TLS byte follows it, because the client speaks first."""
    loop, response = asyncio.get_running_loop(), b""
    lines = [b"CONNECT %s HTTP/1.1" % address.encode(), b"Host: " + address.encode()]
    if proxy.authorization:
        lines.append(b"Proxy-Authorization: Basic " + proxy.authorization)
    await loop.sock_sendall(stream, b"\r\n".join([*lines, b"", b""]))
    while b"\r\n\r\n" not in response and len(response) < MAX_RESPONSE_BYTES:
        if not (data := await loop.sock_recv(stream, MAX_RESPONSE_BYTES)):
            break
        response += data
    if not (b"\r\n\r\n" in response and (match := _STATUS_LINE.match(response))):
        raise OSError("it sent no HTTP response")
    return int(match[1])


async def open_tunnel(proxy: Proxy, address: str, limits: Limits, resolver: Resolver) -> socket.socket:
    """Return a socket whose bytes `proxy` forwards to `address`; raise OSError, and never connect directly.

    The proxy resolves the host name.
    """
    if not re.fullmatch(r"[!-~]+", address):
        raise InvalidInputError(f"address={address!r} has a character that a request line cannot contain")
    with ExitStack() as stack:
        try:
            stream = stack.enter_context(await connect_socket(proxy.address, limits, resolver))
        except OSError as error:
            raise _report_misconfiguration(f"{proxy} is unreachable: {error}") from error
        try:
            async with asyncio.timeout(limits.handshake_timeout):
                status = await _request_tunnel(stream, proxy, address)
            outcome = f"status {status}"
        except OSError as error:
            status, outcome = 0, str(error) or f"no response within {limits.handshake_timeout:g} s"
        if status in _ADVICE:
            raise _report_misconfiguration(f"{proxy} answered with status {status}: {_ADVICE[status]}")
        if status // 100 != 2:
            # The server may merely be down, which is no reason for a warning.
            set_timeout_cause(message := f"{proxy} opened no tunnel to {address}: {outcome}")
            raise OSError(message)
        stack.pop_all()
    return stream
