"""Loopback TCP proxies that partition a local cluster by member.

A server listens on SERVER_HOST, and a proxy on its advertised address. The auditor is on the majority side.
"""

import asyncio
import json
import os
import resource
import socket
import subprocess
import sys
import threading
from collections import Counter
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import uvloop
from msgspec.structs import replace

from fedvault.local_cluster.ports import reserve_ports

SERVER_HOST = "127.0.0.2"
# Limits a proxy's servers times the cluster's servers, to which its file descriptors are proportional.
SERVER_PAIRS_PER_PROXY = 2000
FIRST_INSPECTOR_INDEX = 200
REPOSITORY = Path(__file__).parents[2]


def get_organization_index(name):
    """Return the last byte of the source address of member-N or inspector-N, less 1."""
    kind, _, number = name.partition("-")
    return int(number) + FIRST_INSPECTOR_INDEX * (kind == "inspector")


class Relay(asyncio.Protocol):
    """One direction of a connection. Its transport reads only while the other one can take the bytes."""

    def __init__(self, proxy, port, other=None):
        self.proxy, self.port, self.other = proxy, port, other
        self.transport, self.is_full, self.is_cut = None, False, False
        self.early_data = b""

    def connection_made(self, transport):
        self.transport = transport
        if self.other is None:
            host = transport.get_extra_info("peername") or ("",)
            self.source = int(host[0].split(".")[3]) - 1 if host[0].startswith("127.0.1.") else None
            self.proxy.relays.add(self)
            self.task = asyncio.create_task(self._connect_server())

    async def _connect_server(self):
        try:
            _, self.other = await asyncio.get_running_loop().create_connection(
                lambda: Relay(self.proxy, self.port, self), SERVER_HOST, self.port
            )
        except OSError:
            self.transport.abort()
            return
        self.apply_partition()

    def apply_partition(self):
        if self.other is None:
            return
        isolated, mode = self.proxy.isolated, self.proxy.mode
        is_target_isolated = self.proxy.owners[self.port] in isolated
        self.is_cut = self.other.is_cut = (self.source in isolated) != is_target_isolated and (
            is_target_isolated or mode != "inbound"
        )
        if self.transport.is_closing() or (self.is_cut and mode == "reset"):
            self.transport.abort()
            self.other.transport.abort()
        self.forward_data()
        self.other.forward_data()

    def forward_data(self):
        if self.transport.is_closing() or (self.other and self.other.transport.is_closing()):
            return
        if self.other is None or self.is_cut or self.other.is_full:
            self.transport.pause_reading()
        else:
            data, self.early_data = self.early_data, b""
            self.transport.resume_reading()
            self.other.transport.write(data)

    def data_received(self, data):
        self.early_data += data
        self.forward_data()

    def pause_writing(self):
        self.is_full = True

    def resume_writing(self):
        self.is_full = False
        self.other.forward_data()

    def connection_lost(self, error):
        self.proxy.relays.discard(self)
        if self.other:
            self.other.transport.close()


class Proxy:
    def __init__(self, owners):
        self.owners, self.relays, self.isolated, self.mode = owners, set(), set(), "stall"
        self._accept_tasks = set()

    def _accept_connections(self, listener, port):
        """Empty the backlog. uvloop's own servers accept one connection per iteration, which under load
        delays the hundreds that a restarted validator receives at once.
        """
        loop = asyncio.get_running_loop()
        with suppress(BlockingIOError):
            while True:
                stream, _ = listener.accept()
                task = loop.create_task(loop.connect_accepted_socket(lambda: Relay(self, port), stream))
                self._accept_tasks.add(task)
                task.add_done_callback(self._accept_tasks.discard)

    async def serve(self):
        for port in self.owners:
            listener = socket.create_server(("127.0.0.1", port), backlog=4096)
            listener.setblocking(False)
            asyncio.get_running_loop().add_reader(listener, self._accept_connections, listener, port)
        print(flush=True)
        while line := await asyncio.to_thread(sys.stdin.readline):
            isolated, self.mode = json.loads(line)
            self.isolated = set(isolated)
            for relay in list(self.relays):
                relay.apply_partition()
            print(flush=True)


def create_environment():
    """Return the variables with which a server or client connects from its member's address."""
    paths = [Path(__file__).parent / "source_binding", REPOSITORY, os.environ.get("PYTHONPATH")]
    return {"PYTHONPATH": os.pathsep.join(map(str, filter(None, paths))), "OPENBLAS_NUM_THREADS": "1"}


class Proxies:
    """The proxy processes of a cluster, which end with `stack`. Threads may share them."""

    def __init__(self, cluster, stack):
        self._cluster, self._stack, self._lock = cluster, stack, threading.RLock()
        self._processes, self._partition = [], ([], "stall")

    def add_servers(self, ports):
        """Start one proxy for `ports`, by server name. Each server listens behind it from its next start."""
        owners = {}
        for process in self._cluster.select_processes(list(ports)):
            owners[ports[process.name]] = get_organization_index(process.member)
            self._cluster.add_processes(replace(process, address=f"{SERVER_HOST}:{ports[process.name]}"))
        command = [sys.executable, __file__, json.dumps(list(owners.items()))]
        with self._lock:
            proxy = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            self._processes.append(self._stack.enter_context(proxy))
            assert proxy.stdout.readline(), "a proxy exited at its start"
            self.set_partition(*self._partition)

    def assign_port(self, name):
        """Give the server a new port, and return the address to advertise."""
        self.add_servers({name: (port := self._stack.enter_context(reserve_ports(1)))})
        return f"127.0.0.1:{port}"

    def set_partition(self, members, mode="stall"):
        """Isolate `members` from the others.

        The mode `stall` holds the bytes until the partition ends, `reset` closes the connections, and
        `inbound` stalls only the connections that others open to `members`.
        """
        with self._lock:
            self._partition = members, mode
            for proxy in self._processes:
                print(json.dumps([list(map(get_organization_index, members)), mode]), file=proxy.stdin)
                proxy.stdin.flush()
                assert proxy.stdout.readline(), "a proxy exited"


@contextmanager
def run_proxies(cluster):
    """Put the servers of a stopped cluster behind proxies, and yield their Proxies."""
    ports = {process.name: int(process.address.rpartition(":")[2]) for process in cluster.read_processes()}
    server_counts = Counter(ports.values())
    with ExitStack() as stack:
        proxies = Proxies(cluster, stack)
        port_count = max(1, SERVER_PAIRS_PER_PROXY // len(ports) // max(server_counts.values()))
        for start in range(0, len(server_counts), port_count):
            selected = list(server_counts)[start : start + port_count]
            proxies.add_servers({name: port for name, port in ports.items() if port in selected})
        yield proxies


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    uvloop.run(Proxy(dict(json.loads(sys.argv[1]))).serve())
