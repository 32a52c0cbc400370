"""A fluid model of all members' links, with the TCP connections of model.py, as pools in virtual time."""

import asyncio
from collections import deque
from dataclasses import dataclass, field
from types import SimpleNamespace

import numpy as np

from fedvault.network.body_sender import compute_connection_count
from fedvault.network.limits import DEFAULT_LIMITS
from tests.simulation.links.model import IDLE_SECONDS, INITIAL_WINDOW_BYTES, LOSS_FACTOR, PACKET_BYTES
from tests.support.virtual_time import read_loop_time

STEP_SECONDS, QUEUE_SECONDS, MAX_CONNECTION_COUNT, REGION_COUNT = 0.01, 0.05, 10, 6
PAYLOAD_FRACTION = 1448 / 1514
# The rows of a session's state. Each has a column for each connection.
WINDOW, THRESHOLD, LOSS_TIME = range(3)


@dataclass(eq=False)
class Session:
    """One pool's connections with one server. Hosts are indexes."""

    address: str
    public_key: bytes
    sender: int
    receiver: int
    round_trip: float
    received_body_bytes: float = 0.0
    send_time: float = -np.inf
    connection_count: int = 0
    requested_bytes: int = 0
    # The undelivered bytes of each reply, and its future.
    bodies: deque = field(default_factory=deque)
    state: np.ndarray = field(
        default_factory=lambda: np.tile([[0.0], [np.inf], [-np.inf]], MAX_CONNECTION_COUNT)
    )

    def count_connections(self, body_bytes):
        return compute_connection_count(body_bytes, self.round_trip, DEFAULT_LIMITS)

    def open_connections(self, count):
        self.connection_count = max(self.connection_count, count)
        windows = self.state[WINDOW, : self.connection_count]
        windows[windows == 0] = INITIAL_WINDOW_BYTES

    def deliver_bytes(self, byte_count):
        while self.bodies and byte_count > 0:
            body = self.bodies[0]
            count = min(byte_count, body[0])
            body[0], byte_count = body[0] - count, byte_count - count
            self.received_body_bytes += count
            if not body[0] and not (future := self.bodies.popleft()[1]).done():
                future.set_result(None)


class Links:
    """Host `index` is in region `index % REGION_COUNT`, and the regions lie on a line."""

    def __init__(self, rates_mbit, loss_probability, seed):
        self._byte_rates = np.array(rates_mbit) * 1e6 / 8 * PAYLOAD_FRACTION
        self._loss_probability, self._generator = loss_probability, np.random.default_rng(seed)
        self.up_delays, self.down_delays = np.zeros((2, len(rates_mbit)))
        self.sent_bytes, self.sessions = np.zeros(len(rates_mbit)), {}

    def get_round_trip(self, first, second):
        distance = abs(first % REGION_COUNT - second % REGION_COUNT)
        return 0.0025 + 0.0175 * distance

    def get_delay(self, sender, receiver):
        return self.get_round_trip(sender, receiver) / 2 + self.up_delays[sender] + self.down_delays[receiver]

    async def transmit_body(self, session, byte_count):
        body = [byte_count, asyncio.get_running_loop().create_future()]
        if not session.bodies and read_loop_time() > session.send_time + IDLE_SECONDS:
            session.state[WINDOW] = 0
        session.bodies.append(body)
        session.open_connections(1)
        self.sessions[session] = None
        try:
            await body[1]
        finally:
            session.bodies = deque(item for item in session.bodies if item is not body)

    def _pass_links(self, hosts, rates, delays):
        """Update the queues `delays`. Return each session's delivered fraction, and its dropped one."""
        loads = np.bincount(hosts, rates, len(delays)) / self._byte_rates
        unlimited = np.maximum(0.0, delays + STEP_SECONDS * (loads - 1))
        delays[:], loads = np.minimum(unlimited, QUEUE_SECONDS), np.maximum(1.0, loads)
        return 1 / loads[hosts], ((unlimited - delays) / STEP_SECONDS / loads)[hosts]

    def _advance_step(self, now):
        self.sessions = sessions = {item: None for item in self.sessions if item.bodies}
        senders, receivers = (
            np.array([getattr(item, name) for item in sessions], int) for name in ("sender", "receiver")
        )
        state = np.array([item.state for item in sessions]).reshape(-1, 3, MAX_CONNECTION_COUNT)
        round_trips = np.array([item.round_trip for item in sessions])
        round_trips = (round_trips + self.up_delays[senders] + self.down_delays[receivers])[:, None]
        windows, thresholds, loss_times = state.transpose(1, 0, 2)
        sent = windows / round_trips * STEP_SECONDS
        rates = sent.sum(axis=1) / STEP_SECONDS
        up_share, up_drops = self._pass_links(senders, rates, self.up_delays)
        down_share, down_drops = self._pass_links(receivers, rates * up_share, self.down_delays)
        loss = np.minimum(1.0, self._loss_probability + up_drops + down_drops)[:, None]
        is_lost = self._generator.random(sent.shape) >= (1 - loss) ** (sent / PACKET_BYTES)
        is_reduced = is_lost & (now > loss_times + round_trips)
        growth = np.where(windows < thresholds, np.log(2), PACKET_BYTES / 2 / np.maximum(windows, 1))
        windows += ~is_lost * np.minimum(growth * sent, windows)
        windows[is_reduced] = np.maximum(2 * PACKET_BYTES, LOSS_FACTOR * windows[is_reduced])
        thresholds[is_reduced], loss_times[is_reduced] = windows[is_reduced], now
        delivered = rates * STEP_SECONDS * up_share * down_share
        self.sent_bytes += np.bincount(senders, delivered, len(self.sent_bytes))
        for session, session_state, byte_count in zip(sessions, state, delivered.tolist(), strict=True):
            session.state, session.send_time = session_state, now
            session.deliver_bytes(byte_count)

    async def run(self):
        while True:
            await asyncio.sleep(STEP_SECONDS)
            self._advance_step(read_loop_time())


class Pool:
    """A pool on `host`. `await handle_request(endpoint, request)` returns when the reply is ready."""

    def __init__(self, links, host, hosts, handle_request):
        self._links, self._host, self._hosts, self._handle_request = links, host, hosts, handle_request
        self._sessions = {}

    def get_peer(self, endpoint):
        if endpoint not in self._sessions:
            sender = self._hosts[endpoint]
            round_trip = self._links.get_round_trip(sender, self._host)
            self._sessions[endpoint] = Session(
                endpoint.address, endpoint.public_key, sender, self._host, round_trip
            )
        return self._sessions[endpoint]

    def get_round_trip(self, endpoint):
        return self.get_peer(endpoint).round_trip

    def connect_sources(self, body_bytes):
        for endpoint, byte_count in body_bytes.items():
            session = self.get_peer(endpoint)
            session.open_connections(session.count_connections(byte_count))

    def has_tunnels(self):
        return False

    def iterate_quiet_peers(self):
        endpoints = (
            item for item in self._hosts if not (item in self._sessions and self._sessions[item].bodies)
        )
        return (SimpleNamespace(address=item.address, public_key=item.public_key) for item in endpoints)

    async def measure_echo(self, endpoint):
        times, peer = [read_loop_time()], self._hosts[endpoint]
        for hosts in ((self._host, peer), (peer, self._host)):
            await asyncio.sleep(self._links.get_delay(*hosts))
            times.append(read_loop_time())
        return tuple(times)

    async def call(self, endpoint, request, response_type, *, into=b"", **options):
        links, session = self._links, self.get_peer(endpoint)
        session.requested_bytes += len(into)
        if (count := session.count_connections(session.requested_bytes)) > session.connection_count:
            # The handshakes of a further connection take two round trips.
            asyncio.get_running_loop().call_later(2 * session.round_trip, session.open_connections, count)
        try:
            await asyncio.sleep(links.get_delay(self._host, session.sender))
            await self._handle_request(endpoint, request)
            await asyncio.sleep(links.get_delay(session.sender, self._host))
            if into:
                await links.transmit_body(session, len(into))
        finally:
            session.requested_bytes -= len(into)
