"""One auditor of a benchmark: a client that reads the updates of past rounds while a round runs."""

import random
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from fedvault.client.api import Client
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.local_cluster.bench.traffic import Traffic

MAX_CONCURRENT_READS = 8


class SimulatedAuditor:
    """A Poisson source of reads. A slow read delays no later request, and queueing counts as its latency."""

    def __init__(self, home: Path, auditor_index: int, timeout: float) -> None:
        self._auditor_index, self._timeout = auditor_index, timeout
        self._client = Client(home, task=DEFAULT_TASK)
        self._client.get_round(timeout=timeout)
        self._members = list(self._client.home.genesis.config.trainers)
        self._executor = ThreadPoolExecutor(1 + MAX_CONCURRENT_READS)
        self._stopped = threading.Event()

    def _read_update(self, round_number: int, member: str, requested_at: float) -> float:
        self._client.get_update(round_number, member, timeout=self._timeout)
        return time.time() - requested_at

    def _request_reads(self, start: float, traffic: Traffic, last_round: int) -> list[Future[float]]:
        generator, reads = random.Random(f"{self._auditor_index}/{last_round}"), []
        while True:
            start += generator.expovariate(traffic.audit_reads_per_second)
            if self._stopped.wait(min(start - time.time(), threading.TIMEOUT_MAX)):
                break
            round_number = traffic.draw_audited_round(generator, last_round)
            member = generator.choice(self._members)
            reads.append(self._executor.submit(self._read_update, round_number, member, start))
        return reads

    def start_reads(self, start: float, traffic: Traffic, last_round: int) -> None:
        self._stopped.clear()
        self._reads = self._executor.submit(self._request_reads, start, traffic, last_round)

    def stop_reads(self) -> list[float | None]:
        """Return the seconds of each requested read, or None if it has not started. Raise a read's error."""
        self._stopped.set()
        started = [None if read.cancel() else read for read in self._reads.result()]
        return [read.result() if read else None for read in started]
