"""A client in a process that exits, or that forks, as a trainer with DataLoader workers does."""

import multiprocessing
import os
import socket
import subprocess
import sys
from contextlib import suppress

import pytest

from fedvault import Client, InvalidInputError
from tests.cluster.harness import TIMEOUT


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster()


def list_peer_addresses():
    addresses = set()
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError), socket.fromfd(descriptor, socket.AF_INET, socket.SOCK_STREAM) as stream:
            addresses.add(":".join(map(str, stream.getpeername())))
    return addresses


@pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")
def test_forked_child_gets_an_error_and_keeps_no_connection(cluster):
    client = cluster.get_client()
    expected = client.get_model().fingerprint
    validator_addresses = {member.validator.address for member in cluster.genesis.config.members}
    assert list_peer_addresses() & validator_addresses

    def run_child():
        assert not list_peer_addresses() & validator_addresses
        with pytest.raises(InvalidInputError, match="fork"):
            client.get_model()
        client.close()
        with Client(cluster.get_home()) as own_client:
            assert own_client.get_model().fingerprint == expected

    child = multiprocessing.get_context("fork").Process(target=run_child)
    child.start()
    child.join(TIMEOUT)
    child.kill()
    assert child.exitcode == 0
    assert client.get_model().fingerprint == expected


def test_no_event_loop_of_an_unclosed_client_outlives_the_interpreter(cluster):
    # Exit handlers run in reverse order, so this one is the last code before finalization.
    script = """
import atexit, sys, threading
atexit.register(lambda: print(*(thread.name for thread in threading.enumerate())))
from fedvault import Client
Client(sys.argv[1]).get_model()
"""
    command = [sys.executable, "-c", script, cluster.get_home()]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT)
    assert (result.returncode, result.stdout, result.stderr) == (0, "MainThread\n", "")


def test_exit_in_the_progress_callback_reaches_the_caller(cluster):
    with Client(cluster.get_home(), on_progress=sys.exit) as client, pytest.raises(SystemExit):
        client.get_model()
