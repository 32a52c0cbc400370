"""A real HTTP proxy, tinyproxy, that a test starts."""

import re
import shutil
import socket
import subprocess
from contextlib import contextmanager

import pytest

from tests.cluster.harness import wait_until

USER, PASSWORD = "trainer", "s3cret-passw0rd"

requires_tinyproxy = pytest.mark.skipif(not shutil.which("tinyproxy"), reason="tinyproxy is not installed")


def is_listening(host, port):
    with socket.socket() as stream:
        return stream.connect_ex((host, port)) == 0


class Tinyproxy:
    def __init__(self, log_path, host, port):
        self.log_path, self.address = log_path, f"{host}:{port}"
        self.url = f"http://{USER}:{PASSWORD}@{self.address}"

    def list_tunnels(self):
        """Return the address of each CONNECT request so far."""
        return re.findall(r"Request \(file descriptor \d+\): CONNECT (\S+)", self.log_path.read_text())


@contextmanager
def run_tinyproxy(directory, host, port, *settings):
    """Yield a proxy that requires USER and PASSWORD. `settings` are further lines of its configuration."""
    proxy, config_path = Tinyproxy(directory / "tinyproxy.log", host, port), directory / "tinyproxy.conf"
    lines = [f"Listen {host}", f"Port {port}", f"BasicAuth {USER} {PASSWORD}", "LogLevel Connect", *settings]
    config_path.write_text("\n".join([*lines, "MaxClients 500", ""]))
    with (
        open(proxy.log_path, "ab") as log,
        subprocess.Popen(["tinyproxy", "-d", "-c", config_path], stdout=log, stderr=log) as process,
    ):
        try:
            wait_until(lambda: process.poll() is not None or is_listening(host, port))
            assert process.poll() is None, proxy.log_path.read_text()
            yield proxy
        finally:
            process.kill()
