"""`python relay.py LOSS_PROBABILITY SEED ADDRESS=SECONDS...` delays and drops the packets of one sender.

Standard output is a TUN device, to which each packet returns after the delay of its destination. Standard
input is a socket: a byte requests the counters since the last request, and its end stops the process.
The relay runs as a script and imports only the standard library, because every host starts one.

The device has segmentation offload, so one read can return consecutive TCP segments under one header. Each
segment counts as a packet, and is lost independently.
"""

import heapq
import math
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
MAX_READ_BYTES = 2**16 + 64

_CONTROL, _DEVICE = 0, 1
# A frame starts with Linux's `struct virtio_net_hdr`, whose `gso_size` is 0 for a single packet.
_SEGMENT_BYTES = struct.Struct("=4xH4x")
_IPV4, _TCP = _SEGMENT_BYTES.size, _SEGMENT_BYTES.size + 20
_IPV4_DESTINATION = slice(_IPV4 + 16, _IPV4 + 20)
_TCP_FIN_AND_PUSH = 0x09


def _get_payload_offset(frame: bytes) -> int:
    return _TCP + 4 * (frame[_TCP + 12] >> 4)


def _slice_segments(frame: bytes, segment_bytes: int, first_index: int, end_index: int) -> bytes:
    """Return a frame with those segments of `frame`. No device verifies its offloaded TCP checksum."""
    offset = _get_payload_offset(frame)
    header = bytearray(frame[:offset])
    payload = frame[offset + first_index * segment_bytes : offset + end_index * segment_bytes]
    if len(payload) <= segment_bytes:
        header[1:6] = bytes(5)
    if offset + end_index * segment_bytes < len(frame):
        header[_TCP + 13] &= ~_TCP_FIN_AND_PUSH
    sequence_number = struct.unpack_from("!I", header, _TCP + 4)[0] + first_index * segment_bytes
    struct.pack_into("!I", header, _TCP + 4, sequence_number % 2**32)
    struct.pack_into("!H", header, _IPV4 + 2, offset - _IPV4 + len(payload))
    struct.pack_into("!H", header, _IPV4 + 10, 0)
    struct.pack_into("!H", header, _IPV4 + 10, -int.from_bytes(header[_IPV4:_TCP]) % 0xFFFF)
    return bytes(header) + payload


def relay_packets(delays: dict[bytes, float], loss_probability: float, generator: random.Random) -> None:
    def draw_delivered_count() -> float:
        """Return the number of packets before the next loss, which has a geometric distribution."""
        return generator.expovariate(-math.log1p(-loss_probability)) // 1 if loss_probability else math.inf

    queue: list[tuple[float, int, int, bytes]] = []
    packet_count = reported_count = dropped_count = late_count = 0
    next_lost_index = draw_delivered_count()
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
                frame = os.read(_DEVICE, MAX_READ_BYTES)
            except BlockingIOError:
                has_backlog = False
                break
            if (delay := delays.get(frame[_IPV4_DESTINATION])) is None:
                continue
            (size,), release_at = _SEGMENT_BYTES.unpack_from(frame), time.monotonic() + delay
            count = -((_get_payload_offset(frame) - len(frame)) // size) if size else 1
            first_index = 0
            while first_index < count:
                end_index = int(min(count, next_lost_index - packet_count))
                if kept_count := end_index - first_index:
                    part = (
                        frame if kept_count == count else _slice_segments(frame, size, first_index, end_index)
                    )
                    heapq.heappush(queue, (release_at, packet_count + first_index, kept_count, part))
                if end_index < count:
                    dropped_count += 1
                    next_lost_index += 1 + draw_delivered_count()
                first_index = end_index + 1
            packet_count += count
        now = time.monotonic()
        while queue and queue[0][0] <= now + TICK_SECONDS:
            release_at, _, count, frame = heapq.heappop(queue)
            late_count += count * (now - release_at > LATE_SECONDS)
            os.write(_DEVICE, frame)
        if not has_backlog and (idle_seconds := next_tick - time.monotonic()) > 0:
            time.sleep(idle_seconds)


def main() -> None:
    pairs = (argument.split("=") for argument in sys.argv[3:])
    delays = {bytes(map(int, address.split("."))): float(seconds) for address, seconds in pairs}
    with suppress(ConnectionError):
        relay_packets(delays, float(sys.argv[1]), random.Random(sys.argv[2]))


if __name__ == "__main__":
    main()
