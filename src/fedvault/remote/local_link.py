"""What a connection pool measures of the local link, for a transfer scheduler."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from itertools import islice

from fedvault.errors import FedvaultError
from fedvault.formats.config import Endpoint
from fedvault.network.pool import ConnectionPool
from fedvault.transfers.queue_delay import ECHO_PEER_COUNT, QueueDelay

ECHOES_PER_MEASUREMENT = 2
MAX_CANDIDATE_COUNT = 32
# A nearer peer is probably on this side of the link.
MIN_REMOTE_ROUND_TRIP_SECONDS = 0.001


class LocalLink:
    def __init__(self, pool: ConnectionPool, read_clock: Callable[[], float], *, is_outbound: bool) -> None:
        self._pool, self._read_clock, self._is_outbound = pool, read_clock, is_outbound
        self._queue_delay = QueueDelay(is_outbound=is_outbound)
        # The peers for the next echoes.
        self._echo_peers: list[Endpoint] = []
        self._echoes: dict[Endpoint, asyncio.Task[None]] = {}

    def get_round_trip(self, peer: Endpoint) -> float:
        return self._pool.get_round_trip(peer)

    def has_tunnels(self) -> bool:
        return self._pool.has_tunnels()

    def count_body_bytes(self, peer: Endpoint) -> int:
        entry = self._pool.get_peer(peer)
        return entry.sent_body_bytes if self._is_outbound else entry.received_body_bytes

    def _select_echo_peers(self) -> list[Endpoint]:
        """Return the nearest remote peers, whose answers are the most recent, on different hosts."""
        quiet_peers = islice(self._pool.iterate_quiet_peers(), MAX_CANDIDATE_COUNT)
        peers = [Endpoint(peer.address, peer.public_key) for peer in quiet_peers]
        round_trips = {peer: self.get_round_trip(peer) for peer in peers if peer not in self._echoes}
        remote = {
            peer.address.rpartition(":")[0]: peer
            for peer, seconds in round_trips.items()
            if seconds >= MIN_REMOTE_ROUND_TRIP_SECONDS
        }
        return sorted(remote.values() or round_trips, key=round_trips.__getitem__)[:ECHO_PEER_COUNT]

    async def _measure_echo(self, peer: Endpoint) -> None:
        try:
            with suppress(FedvaultError):
                times = await self._pool.measure_echo(peer)
                self._queue_delay.record_echo(peer, times, self.get_round_trip(peer))
        finally:
            del self._echoes[peer]

    def measure_queue_delay(self) -> float:
        self._echo_peers = self._echo_peers or self._select_echo_peers()
        for peer in self._echo_peers[:ECHOES_PER_MEASUREMENT]:
            self._echoes[peer] = asyncio.create_task(self._measure_echo(peer))
        del self._echo_peers[:ECHOES_PER_MEASUREMENT]
        return self._queue_delay.get_seconds(self._read_clock())
