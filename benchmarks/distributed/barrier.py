"""The untimed barrier between all hosts, over unauthenticated TCP. It carries one JSON value in each line.

Every host runs the same program with the same options. Host 0 also runs its coordinator in a child process.
"""

import json
import multiprocessing
import select
import signal
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import click

CLOCK_SAMPLE_COUNT = 6
CONNECT_INTERVAL_SECONDS = 0.2
# Longer than the delay from host 0 to any host.
START_DELAY_SECONDS = 0.5


def add_host_options(command):
    for add_option in (
        click.option("--hosts", required=True, help="Every host's name or address, separated by commas."),
        click.option("--index", type=click.IntRange(0), required=True, help="This host's index in --hosts."),
        click.option(
            "--role",
            type=click.Choice(
                ["member", "aggregator", "trainer", "auditor", "inspector", "inspector-worker"]
            ),
            default="member",
            help="This host's role. A trainer host has no servers. The last three have no member.",
        ),
        click.option("--listen-host", default="0.0.0.0", show_default=True),
        click.option("--base-port", default=7400, show_default=True, help="The barrier's; others follow it."),
        click.option("--timeout", default=200.0, show_default=True, help="Seconds for each step or round."),
    ):
        command = add_option(command)
    return command


class Channel:
    """One end of a connection between a host and the coordinator."""

    def __init__(self, stream):
        stream.settimeout(None)
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._stream, self._reader = stream, stream.makefile("rb")

    def fileno(self):
        return self._stream.fileno()

    def send_value(self, value):
        self._stream.sendall(json.dumps(value).encode() + b"\n")

    def receive_value(self):
        if not (line := self._reader.readline()):
            raise SystemExit("another host closed its barrier connection; its output has the cause")
        return json.loads(line)

    def exchange_value(self, value):
        self.send_value(value)
        return self.receive_value()


@contextmanager
def exit_on_hangup(channels):
    """Raise SystemExit in the main thread as soon as a peer closes one of `channels`, or on SIGTERM."""
    poller, is_done = select.poll(), threading.Event()
    for channel in channels:
        poller.register(channel, select.POLLRDHUP)

    def watch_channels():
        poller.poll()
        if not is_done.is_set():
            signal.pthread_kill(threading.main_thread().ident, signal.SIGTERM)

    def raise_exit(*_):
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        sys.exit("stopped by SIGTERM, or because another host failed")

    signal.signal(signal.SIGTERM, raise_exit)
    threading.Thread(target=watch_channels, daemon=True).start()
    try:
        yield
    finally:
        is_done.set()


def _connect_channel(address, timeout):
    deadline = time.monotonic() + timeout
    while True:
        try:
            return Channel(socket.create_connection(address, timeout))
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(CONNECT_INTERVAL_SECONDS)


def _measure_clock_offset(channel):
    """Return the peer's clock minus the local clock, from the sample with the shortest round trip."""
    samples = []
    for _ in range(CLOCK_SAMPLE_COUNT):
        sent_at, peer_time, received_at = time.time(), channel.exchange_value(None), time.time()
        samples.append((received_at - sent_at, peer_time - (sent_at + received_at) / 2))
    return min(samples)[1]


class BarrierServer:
    """The channel, description and clock offset of every host, by index."""

    def __init__(self, address, host_count, timeout):
        hosts = {}
        with socket.create_server(address, backlog=host_count) as listener:
            listener.settimeout(timeout)
            while missing := sorted(set(range(host_count)) - hosts.keys()):
                try:
                    channel = Channel(listener.accept()[0])
                except TimeoutError:
                    raise TimeoutError(f"hosts {missing} did not connect in {timeout} s") from None
                index, description = channel.receive_value()
                hosts[index] = channel, description
        self.channels, self.descriptions = zip(*(hosts[index] for index in range(host_count)), strict=True)
        with ThreadPoolExecutor(host_count) as executor:
            self.clock_offsets = list(executor.map(_measure_clock_offset, self.channels))

    def receive_values(self):
        return [channel.receive_value() for channel in self.channels]

    def send_values(self, values):
        with ThreadPoolExecutor(len(self.channels)) as executor:
            list(executor.map(Channel.send_value, self.channels, values))

    def release_hosts(self, value=None):
        """Wait for a value from every host, reply with `value`, and return the hosts' values."""
        values = self.receive_values()
        self.send_values([value] * len(values))
        return values

    def start_hosts(self):
        """Wait for every host, and send each the same start time on its own clock. Return it on ours."""
        self.receive_values()
        start = time.time() + START_DELAY_SECONDS
        self.send_values([start + offset for offset in self.clock_offsets])
        return start


def _run_coordinator(options, coordinate):
    barrier = BarrierServer((options.listen_host, options.base_port), len(options.hosts), options.timeout)
    with exit_on_hangup(barrier.channels):
        coordinate(barrier, options)
    barrier.release_hosts()


@contextmanager
def join_barrier(options, description, coordinate):
    """Yield this host's channel. Host 0 also calls `coordinate` with a BarrierServer and `options`.

    The context ends on every host once it has ended on all, or with SystemExit once any has failed.
    """
    coordinator = multiprocessing.get_context("fork").Process(
        target=_run_coordinator, args=(options, coordinate)
    )
    if options.index == 0:
        coordinator.start()
    try:
        channel = _connect_channel((options.hosts[0], options.base_port), options.timeout)
        channel.send_value([options.index, description])
        for _ in range(CLOCK_SAMPLE_COUNT):
            channel.receive_value()
            channel.send_value(time.time())
        with exit_on_hangup([channel]):
            yield channel
        channel.exchange_value(None)
    except BaseException:
        if coordinator.pid:
            # The coordinator first prints its own error, if it is the cause.
            coordinator.join(1)
            coordinator.terminate()
        raise
    finally:
        if coordinator.pid:
            coordinator.join()
