"""What can be seen of a round from outside its processes: the ledger's records and the counters."""

import threading
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Any

import numpy as np

from fedvault.client.api import Client
from fedvault.errors import UnavailableError
from fedvault.local_cluster import control
from fedvault.local_cluster.bench.socket_counters import read_socket_bytes, sum_socket_bytes
from fedvault.local_cluster.directory import ClusterDirectory, Process
from fedvault.local_cluster.emulation import counters
from fedvault.local_cluster.emulation.network import Network

POLL_INTERVAL_SECONDS = 0.02
VALIDATOR_TIMEOUT_SECONDS = 1.0


@contextmanager
def poll_in_background(poll: Callable[[], None]) -> Iterator[None]:
    """Call `poll` repeatedly on another thread, and once more when the context ends."""
    stopped = threading.Event()

    def repeat_poll() -> None:
        while not stopped.wait(POLL_INTERVAL_SECONDS):
            poll()

    with ThreadPoolExecutor(1) as executor:
        polling = executor.submit(repeat_poll)
        try:
            yield
        finally:
            stopped.set()
        polling.result()
    poll()


class LedgerObserver:
    """The times at which one of `validators` first lists each record."""

    def __init__(self, client: Client, validators: Iterable[str]) -> None:
        self._client, self._validators = client, deque(validators)
        self._next_index = 0
        self.commits: list[tuple[float, str]] = []
        self.saved_members = frozenset[str | None]()

    def skip_committed(self, timeout: float) -> None:
        """Restart `commits` after the records that the ledger has now."""
        self._next_index += len(self._client.list_records(first_index=self._next_index, timeout=timeout))
        self.commits, self.saved_members = [], frozenset()

    def poll_records(self) -> None:
        try:
            entries = self._client.list_records(
                self._validators[0], first_index=self._next_index, timeout=VALIDATOR_TIMEOUT_SECONDS
            )
        except UnavailableError:
            self._validators.rotate(-1)
            return
        now = time.time()
        self.commits += [(now, entry.kind) for entry in entries]
        self.saved_members |= {entry.member for entry in entries if entry.kind == "update"}
        self._next_index += len(entries)


class UsageObserver:
    """The requests that each role's servers receive from now on, and the bytes of each role's connections."""

    def __init__(self, cluster: ClusterDirectory, network: Network | None) -> None:
        self._cluster, self._network = cluster, network
        self._initial_requests, self._initial_bytes = self._fetch_request_counts(), self._read_socket_bytes()

    def _fetch_request_counts(self) -> dict[Process, Counter[str]]:
        servers = self._cluster.select_processes()
        statuses = zip(servers, control.fetch_statuses(self._cluster, servers), strict=True)
        return {server: Counter(status.request_counts) for server, status in statuses if status}

    def _read_socket_bytes(self) -> dict[int, tuple[int, int]]:
        network, byte_counts = self._network, dict(read_socket_bytes())
        if network:
            for host in network.addresses:
                with network.enter_host(host):
                    byte_counts.update(read_socket_bytes())
        return byte_counts

    def summarize_use(self, processes: Iterable[tuple[str, int]]) -> dict[str, Any]:
        """`processes` has roles and pids. The requests omit a server that gave no status in time."""
        byte_counts = sum_socket_bytes(processes, self._initial_bytes, self._read_socket_bytes())
        requests: dict[str, Counter[str]] = defaultdict(Counter)
        for server, counts in self._fetch_request_counts().items():
            requests[server.role] += counts - self._initial_requests.get(server, counts)
        return {
            "role_bytes": byte_counts,
            "requests": {role: dict(counts.most_common()) for role, counts in requests.items()},
        }


class LinkObserver:
    """Samples of every link's byte counters from now on."""

    def __init__(self, network: Network) -> None:
        self._network = network
        self._initial_drops = counters.read_queue_drops(network)
        self._initial_overflow_count = counters.read_overflow_count()
        network.read_relay_counters()
        self._times: list[float] = []
        self._samples: list[list[tuple[int, int]]] = []
        self.poll_counters()

    def poll_counters(self) -> None:
        self._samples.append(counters.read_link_bytes(self._network))
        self._times.append(time.time())

    def summarize_use(self, start: float, last_saved_at: float, end: float) -> dict[str, Any]:
        """Return each link's use from `start` and from `last_saved_at` to `end`, and the packet counts."""
        packet_count, lost_count, late_count = self._network.read_relay_counters()
        drops = np.subtract(counters.read_queue_drops(self._network), self._initial_drops)
        samples, links = np.array(self._samples), []
        for host_index, (host, link) in enumerate(self._network.topology.links.items()):
            for index, (direction, rate_mbit) in enumerate((("up", link.up_mbit), ("down", link.down_mbit))):
                totals = np.interp([start, last_saved_at, end], self._times, samples[:, host_index, index])
                round_bytes, close_bytes = (float(totals[2] - total) for total in totals[:2])
                byte_rate = rate_mbit * 1e6 / 8
                links.append(
                    {
                        "host": host,
                        "direction": direction,
                        "mbit": rate_mbit,
                        "bytes": round(round_bytes),
                        "utilization": round(round_bytes / byte_rate / (end - start), 4),
                        "close_to_model_bytes": round(close_bytes),
                        "close_to_model_utilization": round(
                            close_bytes / byte_rate / (end - last_saved_at), 4
                        ),
                        "queue_drop_count": int(drops[host_index, index]),
                    }
                )
        packets = {
            "relayed_count": packet_count,
            "lost_count": lost_count,
            "late_count": late_count,
            "overflow_count": counters.read_overflow_count() - self._initial_overflow_count,
        }
        return {"links": links, "packets": packets}
