"""The untimed barrier between rounds, over unauthenticated TCP. It carries one JSON value in each line."""

import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor

CLOCK_SAMPLE_COUNT = 10
CONNECT_INTERVAL_SECONDS = 0.2


class Channel:
    """One end of a connection between a member and the barrier's server."""

    def __init__(self, stream):
        with stream:
            self._file = stream.makefile("rwb")

    def send_value(self, value):
        self._file.write(json.dumps(value).encode() + b"\n")
        self._file.flush()

    def receive_value(self):
        if not (line := self._file.readline()):
            raise ConnectionError("another host closed its barrier connection; its output has the cause")
        return json.loads(line)

    def exchange_value(self, value):
        self.send_value(value)
        return self.receive_value()


def connect_barrier(address, member_index, timeout):
    """Return a channel to the BarrierServer at `address`, once every member has connected."""
    deadline = time.monotonic() + timeout
    while True:
        try:
            channel = Channel(socket.create_connection(address, timeout))
            break
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(CONNECT_INTERVAL_SECONDS)
    channel.send_value(member_index)
    for _ in range(CLOCK_SAMPLE_COUNT):
        channel.receive_value()
        channel.send_value(time.time())
    return channel


def measure_clock_offset(channel):
    """Return the peer's clock minus the local clock, from the sample with the shortest round trip."""
    samples = []
    for _ in range(CLOCK_SAMPLE_COUNT):
        sent_at, peer_time, received_at = time.time(), channel.exchange_value(None), time.time()
        samples.append((received_at - sent_at, peer_time - (sent_at + received_at) / 2))
    return min(samples)[1]


class BarrierServer:
    """The channels of all members and their clock offsets, by member index."""

    def __init__(self, address, member_count, timeout):
        channels = {}
        with socket.create_server(address, backlog=member_count) as listener:
            listener.settimeout(timeout)
            while missing := sorted(set(range(member_count)) - channels.keys()):
                try:
                    stream, _ = listener.accept()
                except TimeoutError:
                    raise TimeoutError(f"members {missing} did not connect in {timeout} s") from None
                stream.settimeout(timeout)
                channel = Channel(stream)
                channels[channel.receive_value()] = channel
        self._channels = [channels[index] for index in range(member_count)]
        with ThreadPoolExecutor(member_count) as executor:
            self.clock_offsets = list(executor.map(measure_clock_offset, self._channels))

    def receive_values(self):
        return [channel.receive_value() for channel in self._channels]

    def send_time(self, unix_time):
        """Send `unix_time` to each member, converted to that member's clock."""
        for channel, offset in zip(self._channels, self.clock_offsets, strict=True):
            channel.send_value(unix_time + offset)
