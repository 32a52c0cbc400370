"""What a link carries over plain TCP, as the baseline for rounds on separate machines.

receive                      on each host; it listens on every interface and discards what arrives
send MEGABYTES HOST...       to all HOSTS at once, until each has confirmed its last byte
serve                        on each host; it listens on every interface and sends until the peer closes
fetch SECONDS HOST...        from all HOSTS at once; prints the total rate in each second
"""

import socket
import socketserver
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from statistics import mean

import click

PORT_OPTION = click.option("--port", default=7399, show_default=True)
CONGESTION_OPTION = click.option("--congestion-control", help="Default: the kernel's.")
BLOCK_BYTES = 10**6


class DiscardHandler(socketserver.BaseRequestHandler):
    def handle(self):
        buffer, byte_count = bytearray(BLOCK_BYTES), 0
        while length := self.request.recv_into(buffer):
            byte_count += length
            if byte_count % BLOCK_BYTES == 0 and buffer[length - 1]:
                self.request.sendall(b"\x01")


class SourceHandler(socketserver.BaseRequestHandler):
    def handle(self):
        block = bytes(BLOCK_BYTES)
        with suppress(ConnectionError):
            while True:
                self.request.sendall(block)


class Server(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    request_queue_size = 128


def set_congestion_control(stream, name):
    if name:
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, name.encode())


@click.group(help=__doc__)
def main():
    pass


@main.command("receive")
@PORT_OPTION
def receive_bytes(port):
    Server(("0.0.0.0", port), DiscardHandler).serve_forever()


@main.command("send")
@click.argument("megabytes", type=int)
@click.argument("hosts", nargs=-1, required=True)
@click.option("--repeats", default=3, show_default=True, help="All use the same connections.")
@click.option("--pause-seconds", default=1.0, show_default=True)
@CONGESTION_OPTION
@PORT_OPTION
def send_bytes(megabytes, hosts, repeats, pause_seconds, congestion_control, port):
    payload = bytes(megabytes * BLOCK_BYTES - 1) + b"\x01"
    streams = [socket.create_connection((host, port)) for host in hosts]
    for stream in streams:
        set_congestion_control(stream, congestion_control)

    def send_payload(stream):
        stream.sendall(payload)
        assert stream.recv(1) == b"\x01"

    with ThreadPoolExecutor(len(streams)) as executor:
        for _ in range(repeats):
            time.sleep(pause_seconds)
            start = time.monotonic()
            list(executor.map(send_payload, streams))
            seconds = time.monotonic() - start
            rate = 8 * megabytes * len(hosts) / seconds
            click.echo(f"{len(hosts)} x {megabytes} MB: {seconds:.3f} s, {rate:.0f} Mbit/s")


@main.command("serve")
@CONGESTION_OPTION
@PORT_OPTION
def serve_bytes(congestion_control, port):
    server = Server(("0.0.0.0", port), SourceHandler)
    # Accepted sockets inherit the listener's algorithm.
    set_congestion_control(server.socket, congestion_control)
    server.serve_forever()


@main.command("fetch")
@click.argument("seconds", type=click.IntRange(min=1))
@click.argument("hosts", nargs=-1, required=True)
@PORT_OPTION
def fetch_bytes(seconds, hosts, port):
    start = time.monotonic()

    def count_bytes(host):
        buffer, byte_counts = bytearray(BLOCK_BYTES), [0] * seconds
        with socket.create_connection((host, port), seconds) as stream:
            while (length := stream.recv_into(buffer)) and (elapsed := time.monotonic() - start) < seconds:
                byte_counts[int(elapsed)] += length
        return byte_counts

    with ThreadPoolExecutor(len(hosts)) as executor:
        flows = list(executor.map(count_bytes, hosts))
    rates = [round(8 * sum(byte_counts) / 1e6) for byte_counts in zip(*flows, strict=True)]
    click.echo(f"{len(hosts)} flows: {mean(rates[seconds // 2 :]):.0f} Mbit/s in the second half of {rates}")


if __name__ == "__main__":
    main()
