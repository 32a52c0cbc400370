"""`python relay.py LOSS_PROBABILITY SEED ADDRESS=SECONDS...` delays and drops the packets of one sender.

Standard output is a TUN device, to which each packet returns after the delay of its destination. Standard
input is a socket: a byte requests the counters since the last request, and its end stops the process.
The relay runs as a script and imports only the standard library, because every host starts one.
"""

import heapq
import os
import random
import select
import struct
import sys
import time
from contextlib import suppress

# The packets received, dropped and released more than LATE_SECONDS after their time.
COUNTERS = struct.Struct("QQQ")
LATE_SECONDS = 0.005
# A wake-up costs more than a packet, so a relay that keeps up wakes at most once in this time (journal/148).
TICK_SECONDS = 0.001
MAX_BATCH_PACKETS = 256
MAX_PACKET_BYTES = 2**16

_CONTROL, _DEVICE = 0, 1
_IPV4_DESTINATION = slice(16, 20)


def relay_packets(delays: dict[bytes, float], loss_probability: float, generator: random.Random) -> None:
    queue: list[tuple[float, int, bytes]] = []
    packet_count = reported_count = dropped_count = late_count = 0
    while True:
        timeout = max(0.0, queue[0][0] - TICK_SECONDS / 2 - time.monotonic()) if queue else None
        readable = select.select([_CONTROL, _DEVICE], [], [], timeout)[0]
        next_tick, has_backlog = time.monotonic() + TICK_SECONDS, _DEVICE in readable
        if _CONTROL in readable:
            if not os.read(_CONTROL, 1):
                return
            os.write(_CONTROL, COUNTERS.pack(packet_count - reported_count, dropped_count, late_count))
            reported_count, dropped_count, late_count = packet_count, 0, 0
        for _ in range(MAX_BATCH_PACKETS if has_backlog else 0):
            try:
                packet = os.read(_DEVICE, MAX_PACKET_BYTES)
            except BlockingIOError:
                has_backlog = False
                break
            if (delay := delays.get(packet[_IPV4_DESTINATION])) is None:
                continue
            packet_count += 1
            if generator.random() < loss_probability:
                dropped_count += 1
            else:
                heapq.heappush(queue, (time.monotonic() + delay, packet_count, packet))
        now = time.monotonic()
        while queue and queue[0][0] <= now + TICK_SECONDS:
            release_at, _, packet = heapq.heappop(queue)
            late_count += now - release_at > LATE_SECONDS
            os.write(_DEVICE, packet)
        if not has_backlog and (idle_seconds := next_tick - time.monotonic()) > 0:
            time.sleep(idle_seconds)


def main() -> None:
    pairs = (argument.split("=") for argument in sys.argv[3:])
    delays = {bytes(map(int, address.split("."))): float(seconds) for address, seconds in pairs}
    with suppress(ConnectionError):
        relay_packets(delays, float(sys.argv[1]), random.Random(sys.argv[2]))


if __name__ == "__main__":
    main()
