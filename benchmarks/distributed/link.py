"""What a link carries over plain TCP, as the baseline for rounds on separate machines.

receive                      on each host; it listens on every interface and discards what arrives
send MEGABYTES HOST...       to all HOSTS at once, until each has confirmed its last byte
"""

import socket
import socketserver
import time
from concurrent.futures import ThreadPoolExecutor

import click

PORT_OPTION = click.option("--port", default=7399, show_default=True)
BLOCK_BYTES = 10**6


class DiscardHandler(socketserver.BaseRequestHandler):
    def handle(self):
        buffer, byte_count = bytearray(BLOCK_BYTES), 0
        while length := self.request.recv_into(buffer):
            byte_count += length
            if byte_count % BLOCK_BYTES == 0 and buffer[length - 1]:
                self.request.sendall(b"\x01")


@click.group(help=__doc__)
def main():
    pass


@main.command("receive")
@PORT_OPTION
def receive_bytes(port):
    socketserver.ThreadingTCPServer.allow_reuse_address = True
    socketserver.ThreadingTCPServer(("0.0.0.0", port), DiscardHandler).serve_forever()


@main.command("send")
@click.argument("megabytes", type=int)
@click.argument("hosts", nargs=-1, required=True)
@click.option("--repeats", default=3, show_default=True, help="All use the same connections.")
@click.option("--pause-seconds", default=1.0, show_default=True)
@click.option("--congestion-control", help="Default: the kernel's.")
@PORT_OPTION
def send_bytes(megabytes, hosts, repeats, pause_seconds, congestion_control, port):
    payload = bytes(megabytes * BLOCK_BYTES - 1) + b"\x01"
    streams = [socket.create_connection((host, port)) for host in hosts]
    for stream in streams if congestion_control else ():
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, congestion_control.encode())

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


if __name__ == "__main__":
    main()
