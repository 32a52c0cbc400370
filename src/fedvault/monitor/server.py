"""The HTTP server of `fedvault monitor`: the status page, metrics, and health and readiness checks."""

import ipaddress
import json
import logging
import re
import socket
import threading
from collections.abc import Collection, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from importlib.resources import files
from typing import Any
from urllib.parse import urlsplit

from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4

from fedvault.client.api import Client
from fedvault.errors import FedvaultError, InvalidInputError, RefusedError
from fedvault.monitor.metrics import collect_metrics
from fedvault.monitor.observer import Observer
from fedvault.monitor.overview import OverviewSource
from fedvault.monitor.rendering import render_page
from fedvault.network.sockets import parse_address
from fedvault.runtime.tasks import start_background_task

REQUEST_TIMEOUT_SECONDS = 20.0
MAX_CONNECTION_COUNT = 64
RESPONSE_HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": "default-src 'none'; style-src 'self'; img-src data:; base-uri 'none'; "
    "form-action 'none'; frame-ancestors 'none'",
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
}

logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class HttpResponse:
    body: bytes
    content_type: str = "text/plain; charset=utf-8"
    status: HTTPStatus = HTTPStatus.OK


class _Routes:
    """Runs on the client's event loop."""

    def __init__(self, observer: Observer) -> None:
        self._observer, self._overviews = observer, OverviewSource(observer)

    async def _check_servers(self, short_name: str | None, accepted_states: Collection[str]) -> HttpResponse:
        probes = await self._observer.probe_own_servers()
        states = {
            item.server.short_name: item.state
            for item in probes
            if short_name in (None, item.server.short_name)
        }
        if short_name and not states:
            raise RefusedError(f"this member has no server {short_name}", "not_found")
        is_accepted = all(state in accepted_states for state in states.values())
        status = HTTPStatus.OK if is_accepted else HTTPStatus.SERVICE_UNAVAILABLE
        return HttpResponse(json.dumps(states).encode(), "application/json", status)

    async def respond(self, path: str) -> HttpResponse:
        if match := re.fullmatch(r"/(?:rounds/([0-9]{1,15}))?", path):
            overview = await self._overviews.get_overview()
            details = await self._overviews.get_details(overview, int(match[1]) if match[1] else None)
            return HttpResponse(render_page(overview, details).encode(), "text/html; charset=utf-8")
        if match := re.fullmatch(r"/(healthz|readyz)(?:/([a-z0-9-]+))?", path):
            return await self._check_servers(
                match[2], ("ready",) if match[1] == "readyz" else ("ready", "recovering")
            )
        if path == "/metrics":
            return HttpResponse(await collect_metrics(self._observer), CONTENT_TYPE_PLAIN_0_0_4)
        if path == "/style.css":
            return HttpResponse(files("fedvault.monitor").joinpath("style.css").read_bytes(), "text/css")
        raise RefusedError("no such page", "not_found")


class _Handler(BaseHTTPRequestHandler):
    server: "Monitor"
    server_version, sys_version = "fedvault", ""
    timeout = 10

    def _is_host_allowed(self) -> bool:
        """Another site can point its own name at our address; a browser then sends that name as the host."""
        try:
            host = urlsplit(f"//{self.headers.get('Host', 'localhost')}").hostname or ""
            return host in self.server.allowed_hosts or ipaddress.ip_address(host) is not None
        except ValueError:
            return False

    def _create_response(self) -> HttpResponse:
        if not self._is_host_allowed():
            return HttpResponse(b"unknown host name: pass it to --allow-host\n", status=HTTPStatus.FORBIDDEN)
        try:
            operation = self.server.routes.respond(self.path.partition("?")[0])
            return self.server.client.run(operation, REQUEST_TIMEOUT_SECONDS)
        except FedvaultError as error:
            status = HTTPStatus.NOT_FOUND if error.code == "not_found" else HTTPStatus.SERVICE_UNAVAILABLE
            return HttpResponse(f"{error}\n".encode(), status=status)

    def do_GET(self) -> None:
        response = self._create_response()
        self.send_response(response.status)
        headers = {"Content-Type": response.content_type, "Content-Length": str(len(response.body))}
        for name, value in (headers | RESPONSE_HEADERS).items():
            self.send_header(name, value)
        with suppress(ConnectionError):
            self.end_headers()
            if self.command == "GET":
                self.wfile.write(response.body)

    def do_HEAD(self) -> None:
        self.do_GET()

    def log_message(self, format: str, *args: Any) -> None:
        logger.debug(format, *args)


class Monitor(ThreadingHTTPServer):
    """It has no authentication, so it listens on loopback unless the operator chooses otherwise."""

    def __init__(self, client: Client, address: str, allowed_hosts: Collection[str]) -> None:
        try:
            host, port = parse_address(address)
        except InvalidInputError:
            raise InvalidInputError(f"--listen is {address!r}, expected HOST:PORT") from None
        self.client, self.observer = client, Observer(client.session)
        self.routes = _Routes(self.observer)
        self.allowed_hosts = {name.lower() for name in ("localhost", host, *allowed_hosts)}
        self.address_family = socket.AF_INET6 if ":" in host else socket.AF_INET
        self._connection_slots = threading.Semaphore(MAX_CONNECTION_COUNT)
        try:
            super().__init__((host, port), _Handler)
        except OSError as error:
            raise InvalidInputError(f"cannot listen on {address}: {error.strerror}") from error
        self.url = f"http://{address.rpartition(':')[0]}:{self.server_port}/"

    def verify_request(self, request: Any, client_address: Any) -> bool:
        return self._connection_slots.acquire(blocking=False)

    def process_request_thread(self, request: Any, client_address: Any) -> None:
        try:
            super().process_request_thread(request, client_address)
        finally:
            self._connection_slots.release()

    def handle_error(self, request: Any, client_address: Any) -> None:
        logger.warning("the request from %s failed", client_address[0], exc_info=True)


@contextmanager
def open_monitor(client: Client, address: str, allowed_hosts: Collection[str] = ()) -> Iterator[Monitor]:
    """Yield a listening server that follows the ledger until `client` closes. Call its `serve_forever`."""
    with Monitor(client, address, allowed_hosts) as monitor:

        async def start_following() -> None:
            start_background_task(monitor.observer.follow_ledger())

        client.run(start_following(), None)
        yield monitor
