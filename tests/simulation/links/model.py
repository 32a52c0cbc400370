"""A fluid model of TCP connections that share one host's link, and a production scheduler on that host.

A connection restarts slow start after a pause, and reduces its window after a loss, which is random or an
overflow of the link's queue. With `keeps_window`, it has a large window from the start, as under BBR.
"""

import math
import random
from collections import deque
from dataclasses import dataclass, field

from fedvault.formats.config import Endpoint
from fedvault.transfers.link_limit import TrafficClass
from fedvault.transfers.queue_delay import QueueDelay
from fedvault.transfers.scheduler import DOWNLOAD, Job, Scheduler, Source

STEP_SECONDS, PACKET_BYTES = 0.005, 1448
INITIAL_WINDOW_BYTES, KEPT_WINDOW_BYTES = 10 * PACKET_BYTES, 10**6
IDLE_SECONDS, LOSS_FACTOR = 0.25, 0.7
BYTES_PER_CONNECTION, MAX_CONNECTION_COUNT = 400_000, 8


@dataclass(frozen=True)
class Network:
    link_mbit: float = 1000
    loss_probability: float = 0.0001
    queue_seconds: float = 0.05
    keeps_window: bool = False
    peer_count: int = 160
    seed: int = 0


@dataclass
class Connection:
    window_bytes: float = INITIAL_WINDOW_BYTES
    threshold_bytes: float = math.inf
    send_time: float = -math.inf
    loss_time: float = -math.inf


@dataclass
class Peer:
    endpoint: Endpoint
    round_trip: float
    max_byte_rate: float = math.inf
    body_bytes: float = 0.0
    connections: list = field(default_factory=list)
    # By (job, source): the time of the first byte's arrival, and the undelivered bytes.
    bodies: dict = field(default_factory=dict)


class Process:
    """A scheduler with its own connections."""

    def __init__(self, link, traffic_class=TrafficClass.OWN, create_scheduler=Scheduler):
        self.link, self.completed_bytes, self.pending_jobs = link, 0, set()
        self.peers = {endpoint: Peer(endpoint, seconds) for endpoint, seconds in link.round_trips.items()}
        self.scheduler = create_scheduler(self, DOWNLOAD.slack_seconds, None, traffic_class)
        self._queue_delay, self._echoes, self._deadline = QueueDelay(is_outbound=False), deque(), 0.0
        link.processes.append(self)

    def get_round_trip(self, peer):
        return self.peers[peer].round_trip

    def count_body_bytes(self, peer):
        return int(self.peers[peer].body_bytes)

    def measure_queue_delay(self):
        now = self.link.now
        while self._echoes and self._echoes[0][1][2] <= now:
            self._queue_delay.record_echo(*self._echoes.popleft(), 0.02)
        for peer in self.link.generator.sample(list(self.peers)[:4], 2):
            self._echoes.append((peer, (now, now + 0.01, now + 0.02 + self.link.queue_delay)))
        return self._queue_delay.get_seconds(now)

    def add_job(self, required_count, byte_count, source_count):
        """The job needs `required_count` of `source_count` parts, or one part from any of its sources."""
        peers = self.link.generator.sample(list(self.peers), source_count)
        sources = [Source(index * (required_count > 1), peer) for index, peer in enumerate(peers)]
        self.pending_jobs.add(job := Job(required_count, byte_count, lambda _: sources))
        self.scheduler.add_job(job)
        self._deadline = 0.0

    def poll_scheduler(self):
        if (now := self.link.now) >= self._deadline:
            started, ended, self._deadline = self.scheduler.poll(now)
            self.pending_jobs.difference_update(ended)
            for job, source in started:
                peer = self.peers[source.peer]
                peer.bodies[job, source] = [now + peer.round_trip + self.link.queue_delay, job.byte_count]

    def deliver_bytes(self, peer, byte_count):
        for (job, source), body in list(peer.bodies.items()):
            if body[0] > self.link.now or (job, source) not in peer.bodies:
                continue
            count = min(byte_count, body[1])
            body[1], byte_count, peer.body_bytes = (
                body[1] - count,
                byte_count - count,
                peer.body_bytes + count,
            )
            if not body[1]:
                self.completed_bytes, self._deadline = self.completed_bytes + job.byte_count, 0.0
                for other in [source, *self.scheduler.record_completion(job, source, self.link.now)]:
                    del self.peers[other.peer].bodies[job, other]


class Link:
    def __init__(self, network):
        self.network, self.generator = network, random.Random(network.seed)
        self.byte_rate, self.now, self.queue_delay = network.link_mbit * 1e6 / 8, 0.0, 0.0
        self.round_trips = {
            Endpoint(f"host-{index}:1", bytes(32)): self.generator.uniform(0.02, 0.09)
            for index in range(network.peer_count)
        }
        self.processes, self.queue_delays = [], []

    def _list_busy_connections(self, peer):
        byte_count = sum(count for time, count in peer.bodies.values() if time <= self.now)
        if not byte_count or not peer.max_byte_rate:
            return []
        largest = max(job.byte_count for job, _ in peer.bodies)
        count = min(math.ceil(max(byte_count, largest) / BYTES_PER_CONNECTION), MAX_CONNECTION_COUNT)
        peer.connections += [Connection() for _ in range(count - len(peer.connections))]
        for connection in peer.connections[:count]:
            if self.network.keeps_window:
                connection.window_bytes = KEPT_WINDOW_BYTES / count
            elif self.now > connection.send_time + IDLE_SECONDS:
                connection.window_bytes = INITIAL_WINDOW_BYTES
            connection.send_time = self.now
        return peer.connections[:count]

    def _update_window(self, connection, byte_count, loss_probability, round_trip):
        if self.generator.random() >= (1 - loss_probability) ** (byte_count / PACKET_BYTES):
            if self.now > connection.loss_time + round_trip:
                connection.loss_time = self.now
                connection.window_bytes = max(2 * PACKET_BYTES, LOSS_FACTOR * connection.window_bytes)
                connection.threshold_bytes = connection.window_bytes
        elif connection.window_bytes < connection.threshold_bytes:
            connection.window_bytes += math.log(2) * byte_count
        else:
            connection.window_bytes += PACKET_BYTES / 2 * byte_count / connection.window_bytes

    def advance_step(self):
        flows = []
        for process in self.processes:
            process.poll_scheduler()
            for peer in process.peers.values():
                if peer.bodies and (connections := self._list_busy_connections(peer)):
                    seconds = peer.round_trip + self.queue_delay
                    max_rate = peer.max_byte_rate / len(connections)
                    rates = [min(item.window_bytes / seconds, max_rate) for item in connections]
                    flows.append((process, peer, connections, rates))
        load = sum(sum(flow[3]) for flow in flows) / self.byte_rate
        queue_delay = max(0.0, self.queue_delay + STEP_SECONDS * (load - 1))
        self.queue_delay = min(queue_delay, self.network.queue_seconds)
        drop_fraction = (queue_delay - self.queue_delay) / STEP_SECONDS / max(1.0, load)
        loss_probability = min(1.0, self.network.loss_probability + drop_fraction)
        self.now += STEP_SECONDS
        self.queue_delays.append(self.queue_delay)
        for process, peer, connections, rates in flows:
            for connection, rate in zip(connections, rates, strict=True):
                self._update_window(connection, rate * STEP_SECONDS, loss_probability, peer.round_trip)
            process.deliver_bytes(peer, sum(rates) * STEP_SECONDS / max(1.0, load))

    def run_jobs(self, process, pause_seconds=0.0):
        """Return the seconds until the jobs of `process` have ended."""
        self.now, self.queue_delay = self.now + pause_seconds, 0.0
        start_time = self.now
        while process.pending_jobs:
            self.advance_step()
            assert self.now < start_time + 60, "the jobs have not ended after 60 s"
        return self.now - start_time


def add_model_download(process):
    """77 slices of 780 kB."""
    for _ in range(77):
        process.add_job(1, 780_000, 14)


def add_update_reads(process, update_count):
    """10 of 14 parts of 900 kB, four times for each update."""
    for _ in range(4 * update_count):
        process.add_job(10, 900_000, 14)
