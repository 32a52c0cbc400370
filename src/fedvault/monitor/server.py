"""The HTTP server of `fedvault monitor`: the status page, metrics, and health and readiness checks."""

import ipaddress
import json
import logging
import re
import socket
import threading
import time
from collections.abc import Collection, Iterator
from contextlib import contextmanager, suppress
from dataclasses import asdict, dataclass
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from importlib.resources import files
from typing import Any
from urllib.parse import urlsplit

from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4

from fedvault.client.api import Client
from fedvault.errors import FedvaultError, InvalidInputError, RefusedError
from fedvault.formats.round_ids import DEFAULT_TASK, TASK_NAME_PATTERN
from fedvault.monitor.alerts import format_alert_rules
from fedvault.monitor.detection import assess_observation
from fedvault.monitor.metrics import format_metrics
from fedvault.monitor.observer import Observer
from fedvault.monitor.pages import Page, Pages
from fedvault.monitor.round_timer import RoundTimer
from fedvault.network.sockets import parse_address
from fedvault.runtime.tasks import start_background_task

REQUEST_TIMEOUT_SECONDS = 30.0
NUMBER = "[0-9]{1,15}"
STATIC_FILES = {"/style.css": "text/css", "/refresh.js": "text/javascript"}
MAX_CONNECTION_COUNT = 64
RESPONSE_HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; "
    "img-src data:; base-uri 'none'; form-action 'self'; frame-ancestors 'none'",
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
}

logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class HttpResponse:
    body: bytes
    content_type: str = "text/plain; charset=utf-8"
    status: HTTPStatus = HTTPStatus.OK


def _create_json_response(value: object, is_ok: bool) -> HttpResponse:
    status = HTTPStatus.OK if is_ok else HTTPStatus.SERVICE_UNAVAILABLE
    return HttpResponse(json.dumps(value).encode(), "application/json", status)


def _read_number(query: str, name: str) -> int | None:
    match = re.search(rf"(?:^|&){name}=({NUMBER})(?:&|$)", query)
    return int(match[1]) if match else None


class _Routes:
    """The handlers of the monitor's HTTP paths. Runs on the client's event loop."""

    def __init__(self, observer: Observer, timer: RoundTimer) -> None:
        self._observer, self._timer, self._pages = observer, timer, Pages(observer)

    async def _check_health(self, is_readiness: bool, short_name: str | None) -> HttpResponse:
        """Without `short_name`, readiness fails exactly when these conditions would fail `doctor`."""
        observation = await self._observer.get_observation()
        probes = [*observation.own_probes, *(item for item in observation.lost_probes if item.status)]
        if short_name:
            probes = [probe for probe in probes if probe.server.short_name == short_name]
            if not probes and observation.has_quorum:
                raise RefusedError(f"this member has no server {short_name}", "not_found")
        if not is_readiness:
            states = {probe.server.short_name: probe.state for probe in probes}
            return _create_json_response(
                states, "down" not in states.values() and bool(states or not short_name)
            )
        findings = [
            item
            for item in assess_observation(observation).list_findings()
            if item.level in ("error", "unknown")
        ]
        is_ready = True
        if short_name:
            findings = [item for item in findings if item.subject in {probe.server.name for probe in probes}]
            is_ready = [probe.state for probe in probes] == ["ready"]
        return _create_json_response({"findings": [*map(asdict, findings)]}, is_ready and not findings)

    async def _create_page(self, path: str, query: str) -> Page:
        if not (match := re.fullmatch(rf"(?:/tasks/({TASK_NAME_PATTERN}))?(?:/rounds/({NUMBER}))?/?", path)):
            return await self._pages.create_missing_page()
        task, number = match[1], int(match[2]) if match[2] else _read_number(query, "round")
        if number is None:
            return await self._pages.create_task_page(task, _read_number(query, "last"))
        return await self._pages.create_round_page(task or DEFAULT_TASK, number)

    async def respond(self, target: str) -> HttpResponse:
        path, _, query = target.partition("?")
        if match := re.fullmatch(r"/(healthz|readyz)(?:/([a-z0-9-]+))?", path):
            return await self._check_health(match[1] == "readyz", match[2])
        if path == "/metrics":
            observation = await self._observer.get_observation()
            text = format_metrics(observation, self._timer.get_timings(time.monotonic()))
            return HttpResponse(text, CONTENT_TYPE_PLAIN_0_0_4)
        if path == "/alerts.yml":
            return HttpResponse(format_alert_rules().encode())
        if content_type := STATIC_FILES.get(path):
            return HttpResponse(files("fedvault.monitor").joinpath(path[1:]).read_bytes(), content_type)
        page = await self._create_page(path, query)
        return HttpResponse(page.html.encode(), "text/html; charset=utf-8", page.status)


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
            operation = self.server.routes.respond(self.path)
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
    """The HTTP server of the status page, the metrics and the health checks.

    It has no authentication, so it listens on loopback unless the operator chooses otherwise.
    """

    def __init__(self, client: Client, address: str, allowed_hosts: Collection[str]) -> None:
        try:
            host, port = parse_address(address)
        except InvalidInputError:
            raise InvalidInputError(f"--listen is {address!r}, expected HOST:PORT") from None
        self.client, self.timer = client, RoundTimer()
        self.routes = _Routes(Observer(client.session), self.timer)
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
            start_background_task(monitor.timer.follow_ledger(client.session.ledger))

        client.run(start_following(), None)
        yield monitor
