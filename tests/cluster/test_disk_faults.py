"""Failed writes and killed clients: never a false `saved`, and a retry is never evidence."""

import errno
import os
import re
import resource
import signal
import subprocess
import sys

import numpy as np
import pytest

from fedvault import InvalidInputError, RefusedError, UnavailableError
from tests.cluster.harness import TIMEOUT, wait_until
from tests.support.faulty_rounds import ControlledRound
from tests.support.faulty_servers import run_faulty
from tests.support.faulty_storage import fail_system_call
from tests.support.storage import get_storage_status

SENDER = "member-00"


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster):
    return create_module_cluster()


@pytest.fixture
def current(shared_cluster):
    return ControlledRound(shared_cluster)


def check_retry(current):
    """The retry saves the update with every shard on disk, and leaves no evidence."""
    certificates = current.submit_updates()
    current.check_model()
    assert current.submit_updates() == certificates
    assert current.list_evidence() == []
    assert get_storage_status(current.cluster).degraded_count == 0


def submit_until_stopped(current, names):
    """Submit while the disks of `names` fail, until one of these processes has stopped itself."""

    def has_stopped():
        with pytest.raises(UnavailableError):
            current.submit_updates([SENDER], timeout=2)
        return not all(map(current.cluster.get_pid, names))

    wait_until(has_stopped)


def test_full_storage_disks_give_no_capacity_and_no_certificate(current, tmp_path):
    cluster, trigger = current.cluster, tmp_path / "trigger"
    with run_faulty(cluster, fail_system_call, cluster.list_names("storage")[:3], "write", "ENOSPC", trigger):
        trigger.touch()
        with pytest.raises(UnavailableError) as caught:
            current.submit_updates([SENDER])
        assert caught.value.code == "no_capacity"
        assert current.auditor.get_round().updates == []
        assert current.auditor.get_model().fingerprint == current.parent.fingerprint
        trigger.unlink()
        check_retry(current)


def test_failed_fsync_on_storage_nodes_gives_no_certificate(current, tmp_path):
    cluster, trigger = current.cluster, tmp_path / "trigger"
    names = cluster.list_names("storage")[:3]
    with run_faulty(cluster, fail_system_call, names, "fsync", "EIO", trigger):
        trigger.touch()
        submit_until_stopped(current, names)
        assert current.auditor.get_round().updates == []
        trigger.unlink()
    check_retry(current)


def test_failed_fdatasync_on_validators_gives_no_certificate(current, tmp_path):
    cluster, trigger = current.cluster, tmp_path / "trigger"
    names = cluster.list_names("validator")[:2]
    with run_faulty(cluster, fail_system_call, names, "fdatasync", "EIO", trigger):
        trigger.touch()
        submit_until_stopped(current, names)
        for member in cluster.members[2:]:
            records = current.auditor.list_records(member)
            assert not [
                item for item in records if (item.kind, item.round_number) == ("update", current.number)
            ]
        trigger.unlink()
    check_retry(current)


@pytest.mark.parametrize(("role", "count"), [("validator", 2), ("storage", 3)])
def test_servers_that_cannot_write_any_file_give_no_certificate(current, role, count):
    """The kernel fails every write above a file size limit of 0, also those of SQLite."""
    cluster = current.cluster
    names = cluster.list_names(role)[:count]
    for name in names:
        resource.prlimit(cluster.get_pid(name), resource.RLIMIT_FSIZE, (0, 0))
    with pytest.raises(UnavailableError):
        current.submit_updates([SENDER], timeout=3)
    cluster.restart(*names)
    check_retry(current)


@pytest.mark.parametrize("failing_directory", ["/", "/signed/"])
def test_client_that_cannot_record_the_fingerprint_signs_nothing(current, monkeypatch, failing_directory):
    def fail_link(source, target, link=os.link):
        if failing_directory not in str(target):
            return link(source, target)
        raise OSError(errno.ENOSPC, "No space left on device")

    with monkeypatch.context() as patch, pytest.raises(InvalidInputError, match="was not submitted"):
        patch.setattr(os, "link", fail_link)
        current.submit_updates([SENDER])
    current.scale_update(SENDER, -1)
    check_retry(current)


KILLED_CLIENT_PROGRAM = """
import os, signal, sys
import numpy as np
from fedvault import Client
from fedvault.network.pool import ConnectionPool

home, update_path, round_number, request_name, stage, count = sys.argv[1:]
call, events = ConnectionPool.call, []

def record_event(*event):
    events.append(event)
    if events.count((request_name, stage)) == int(count):
        os.kill(os.getpid(), signal.SIGKILL)

async def call_until_killed(pool, endpoint, request, *arguments, **options):
    record_event(type(request).__name__, "start")
    reply = await call(pool, endpoint, request, *arguments, **options)
    record_event(type(request).__name__, "end")
    return reply

ConnectionPool.call = call_until_killed
Client(home).submit_update(dict(np.load(update_path)), int(round_number))
"""


@pytest.mark.parametrize(
    ("request_name", "stage", "count", "is_saved"),
    [
        ("StoreShard", "start", 1, False),
        ("StoreShard", "end", 1, False),
        ("StoreShard", "end", 6, False),
        ("SubmitRecord", "start", 1, False),
        ("SubmitRecord", "end", 1, True),
    ],
)
def test_killed_client_retries_without_evidence(current, tmp_path, request_name, stage, count, is_saved):
    np.savez(tmp_path / "update.npz", **current.updates[SENDER])
    home = current.cluster.get_home(SENDER)
    arguments = map(str, [home, tmp_path / "update.npz", current.number, request_name, stage, count])
    result = subprocess.run([sys.executable, "-c", KILLED_CLIENT_PROGRAM, *arguments], timeout=TIMEOUT)
    assert result.returncode == -signal.SIGKILL
    assert len(current.auditor.get_round().updates) == is_saved
    is_reserved = any(home.glob(f"signed/*/{current.number}"))
    assert is_reserved == (request_name == "SubmitRecord")
    if is_reserved:
        with pytest.raises(RefusedError, match="already"):
            current.cluster.get_client(SENDER).submit_update(current.updates["member-01"], current.number)
    check_retry(current)
    # One shard root for each update and the model: the retry encrypted the same bytes under the same key.
    paths = (current.cluster.directory / "data").rglob(f"{current.number}-*.shard")
    assert len({re.search("[0-9a-f]{64}", path.name)[0] for path in paths}) == 5
