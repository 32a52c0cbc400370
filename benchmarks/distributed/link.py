"""The time that plain TCP needs for a round's transfers. Run it on every host at once; host 0 prints.

\b
exchange     every member receives one update's bytes, in equal parts from all others
upload       every member sends 14 shards, of a tenth of an update each, to 14 others
one-upload   the same for one member, which changes with each repeat
reads        every aggregator receives 3/5 of all updates, in equal parts from all other members
last-read    every aggregator receives 3/5 of one update, from 10 members
burst        upload and reads at the same time

A transfer is a queue of pieces, and each of its connections takes one when it has sent the previous one.
Sockets request BBR, as fedvault's do. A pattern's first repeat may start on connections that were never used.
"""

import math
import random
import socket
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import count, product
from statistics import median
from types import SimpleNamespace

import click

from benchmarks.distributed.barrier import add_host_options, join_barrier
from fedvault.runtime.host_resources import raise_descriptor_limit

PATTERNS = ("exchange", "upload", "one-upload", "reads", "last-read", "burst")
PIECE_BYTES = 2**16
DATA_SHARD_COUNT, SHARD_COUNT = 10, 14
AGGREGATOR_COUNT, READ_FRACTION = 5, 3 / 5


def draw_transfers(pattern, roles, update_bytes, repeat_index):
    """Return the number of pieces by (source, target). Every host draws the same."""
    members = [index for index, role in enumerate(roles) if role in ("member", "aggregator")]
    aggregators = [index for index in members if roles[index] == "aggregator"] or members[:AGGREGATOR_COUNT]
    generator, transfers = random.Random(repeat_index), Counter()

    def draw_peers(host, peer_count=None):
        others = [index for index in members if index != host]
        return generator.sample(others, min(peer_count or len(others), len(others)))

    def add_transfers(sources, targets, total_bytes):
        for pair in product(sources, targets):
            transfers[pair] += math.ceil(total_bytes / len(sources) / len(targets) / PIECE_BYTES)

    uploaders = {"upload": members, "burst": members, "one-upload": [generator.choice(members)]}
    for host in uploaders.get(pattern, ()):
        add_transfers([host], draw_peers(host, SHARD_COUNT), update_bytes * SHARD_COUNT / DATA_SHARD_COUNT)
    for host in members if pattern == "exchange" else ():
        add_transfers(draw_peers(host), [host], update_bytes)
    for host in aggregators if pattern in ("reads", "burst") else ():
        add_transfers(draw_peers(host), [host], READ_FRACTION * update_bytes * (len(members) - 1))
    for host in aggregators if pattern == "last-read" else ():
        add_transfers(draw_peers(host, DATA_SHARD_COUNT), [host], READ_FRACTION * update_bytes)
    return transfers


def list_runs(options):
    return product(options.patterns or PATTERNS, options.connection_counts)


def create_socket():
    stream = socket.socket()
    with suppress(OSError):
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, PIECE_BYTES)
    return stream


class Mesh:
    """Connections from this host to every other, and threads that count the pieces that arrive."""

    def __init__(self, channel, options):
        self._index, self._arrivals = options.index, threading.Semaphore(0)
        peers = [index for index in range(len(options.hosts)) if index != options.index]
        targets = peers * max(options.connection_counts)
        listener = socket.create_server(
            (options.listen_host, options.base_port + 1 + options.index), backlog=len(targets)
        )
        self.roles = channel.exchange_value(None)

        def connect_peer(peer):
            stream = create_socket()
            stream.connect((options.hosts[peer], options.base_port + 1 + peer))
            return stream

        self.streams = defaultdict(list)
        with listener, ThreadPoolExecutor(64) as executor:
            for peer, stream in zip(targets, executor.map(connect_peer, targets), strict=True):
                self.streams[peer].append(stream)
            for _ in targets:
                threading.Thread(target=self._receive_pieces, args=listener.accept()[:1], daemon=True).start()

    def _receive_pieces(self, stream):
        buffer = bytearray(PIECE_BYTES)
        with suppress(ConnectionError):
            while stream.recv_into(buffer, PIECE_BYTES, socket.MSG_WAITALL):
                self._arrivals.release()

    def run_transfers(self, channel, transfers, connection_count):
        """Return the seconds until this host has received its last piece, or None if it expects none."""
        piece, started = bytes(PIECE_BYTES), threading.Event()

        def send_pieces(stream, piece_indexes, piece_count):
            started.wait()
            while next(piece_indexes) < piece_count:
                stream.sendall(piece)

        for (source, target), piece_count in transfers.items():
            piece_indexes = count()
            for stream in self.streams[target][:connection_count] if source == self._index else ():
                threading.Thread(
                    target=send_pieces, args=(stream, piece_indexes, piece_count), daemon=True
                ).start()
        start = channel.exchange_value(None)
        time.sleep(max(0.0, start - time.time()))
        started.set()
        expected_count = sum(
            piece_count for (_, target), piece_count in transfers.items() if target == self._index
        )
        for _ in range(expected_count):
            self._arrivals.acquire()
        return time.time() - start if expected_count else None


def coordinate_transfers(barrier, options):
    roles = barrier.descriptions
    barrier.release_hosts(roles)
    click.echo(
        f"congestion control: {', '.join(set(barrier.release_hosts()))}; seconds: slowest (median) receiver"
    )
    for pattern, connection_count in list_runs(options):
        results = []
        for _ in range(options.repeats):
            time.sleep(options.pause_seconds)
            barrier.start_hosts()
            seconds = [value for value in barrier.release_hosts() if value is not None]
            results.append(f"{max(seconds):.2f} ({median(seconds):.2f})")
        click.echo(f"{pattern} x{connection_count}: {', '.join(results)}")


@click.command(help=__doc__)
@click.argument("patterns", nargs=-1, type=click.Choice(PATTERNS))
@add_host_options
@click.option("--megabytes", default=60.0, show_default=True, help="The size of an update.")
@click.option(
    "--connections",
    "connection_counts",
    type=click.IntRange(1, 64),
    multiple=True,
    default=(1, 4),
    show_default=True,
    help="For each pair of hosts.",
)
@click.option("--repeats", default=3, show_default=True)
@click.option("--pause-seconds", default=0.5, show_default=True, help="Before each repeat.")
def main(hosts, **values):
    options = SimpleNamespace(hosts=hosts.split(","), **values)
    raise_descriptor_limit()
    with join_barrier(options, options.role, coordinate_transfers) as channel:
        mesh = Mesh(channel, options)
        algorithm = next(iter(mesh.streams.values()))[0].getsockopt(
            socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16
        )
        channel.exchange_value(algorithm.rstrip(b"\0").decode())
        for (pattern, connection_count), repeat_index in product(list_runs(options), range(options.repeats)):
            transfers = draw_transfers(pattern, mesh.roles, options.megabytes * 1e6, repeat_index)
            channel.exchange_value(mesh.run_transfers(channel, transfers, connection_count))


if __name__ == "__main__":
    main()
