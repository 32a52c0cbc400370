"""A client in a process that has threads, exits, or forks, as a trainer with DataLoader workers does."""

import asyncio
import multiprocessing
import os
import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import chdir, suppress

import pytest

from fedvault import Client, InvalidInputError, UnavailableError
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


def test_call_from_the_progress_callback_is_refused(cluster):
    with (
        Client(cluster.get_home(), lambda _: client.get_round()) as client,
        pytest.raises(InvalidInputError, match="on_progress"),
    ):
        client.get_round(timeout=TIMEOUT)


def test_close_ends_running_calls_and_refuses_those_that_start_during_it(cluster):
    is_waiting = threading.Event()
    client = Client(cluster.get_home(), lambda _: is_waiting.set())
    close_session, late_calls = client.session.close, []
    with ThreadPoolExecutor() as executor:

        async def call_and_close_session():
            late_calls.extend(map(executor.submit, (client.get_round, client.close)))
            await asyncio.wait([asyncio.wrap_future(late_calls[0])])
            await close_session()

        client.session.close = call_and_close_session
        running_call = executor.submit(client.wait_for_model, 99)
        assert is_waiting.wait(TIMEOUT)
        client.close()
        assert isinstance(running_call.exception(TIMEOUT), UnavailableError)
        assert isinstance(late_calls[0].exception(), InvalidInputError)
        assert late_calls[1].result(TIMEOUT) is None


def test_thread_submits_after_the_main_thread_has_returned(cluster):
    script = """
import sys, threading
from fedvault import Client

def submit_update():
    threading.main_thread().join()
    print(client.submit_update({name: item + 1 for name, item in model.tensors.items()}, parent=model).member)

client = Client(sys.argv[1])
model = client.get_model()
threading.Thread(target=submit_update).start()
"""
    command = [sys.executable, "-c", script, cluster.get_home("member-00")]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT)
    assert (result.stdout, result.stderr) == ("member-00\n", "")


def test_relative_home_outlasts_a_change_of_directory(cluster, tmp_path):
    with chdir(cluster.directory), Client("members/member-01") as client, chdir(tmp_path):
        assert client.submit_update(cluster.create_update("member-01", 1), 1).member == "member-01"
    assert not list(tmp_path.iterdir())


@pytest.mark.plaintext("only a readable update has tensors")
def test_tensors_that_were_changed_in_place_are_not_saved_as_certified(create_cluster, tmp_path):
    cluster = create_cluster()
    client = cluster.get_client("member-02")
    client.submit_update(cluster.create_update("member-02", 1), 1)
    for result in (client.get_model(0), client.get_update(1, "member-02")):
        next(iter(result.tensors.values())).flat[0] += 1
        with pytest.raises(InvalidInputError, match="changed in place"):
            result.save(tmp_path / "output")
    assert not list(tmp_path.iterdir())
