"""An inspector's further machines."""

import shutil
import signal
import subprocess
import sys
from contextlib import contextmanager

import pytest

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.inspector_requests import ExchangeJob, ExpansionJob
from tests.cluster.harness import TIMEOUT, run_cli, wait_until
from tests.support import faulty_inspectors
from tests.support.faulty_inspectors import call_inspector, request_approval
from tests.support.faulty_rounds import MANUAL_CLOSE
from tests.support.faulty_servers import run_faulty
from tests.support.masked_rounds import INSPECTORS, MASKED, MaskedRound

INSPECTOR = INSPECTORS[0]


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster):
    return create_module_cluster(aggregation=MASKED | {"inspectors": INSPECTORS}, rounds=MANUAL_CLOSE)


@contextmanager
def run_worker(cluster, home, owner=INSPECTOR):
    """Run a worker of INSPECTOR with the key of `owner`. Yield its process, and the path of its log."""
    (home / "keys").mkdir(0o700, parents=True)
    for name in ("identity.json", "keys/inspector.key"):
        shutil.copy(cluster.get_inspector_home(owner) / name, home / name)
    address = cluster.genesis.config.active_inspectors[INSPECTOR].endpoint.address
    arguments = ["serve", "inspector-worker", "--home", home, "--inspector", address]
    with (
        open(home / "log", "wb") as log,
        subprocess.Popen([sys.executable, "-m", "fedvault", *arguments], stderr=log) as process,
    ):
        try:
            yield process, home / "log"
        finally:
            process.kill()


def test_worker_inspects_updates_across_a_restart_of_its_inspector(shared_cluster, tmp_path):
    current = MaskedRound(shared_cluster)
    with run_worker(shared_cluster, tmp_path) as (process, log_path):
        wait_until(lambda: "connected to the inspector" in log_path.read_text())
        with run_faulty(shared_cluster, faulty_inspectors.start_no_local_job, [INSPECTOR]):
            request_approval(update := current.craft_update("member-00"))
            with pytest.raises(InvalidInputError, match="exceeds limit="):
                request_approval(current.craft_update("member-00", current.create_random_words()))
        process.terminate()
        assert process.wait(TIMEOUT) == 0
    seed, log = update.masked.seeds[:32], log_path.read_bytes()
    assert not any(form in log for form in (seed, seed.hex().encode(), repr(seed)[2:-1].encode()))


def test_paused_worker_stops_no_inspection(shared_cluster, tmp_path):
    with (
        run_faulty(shared_cluster, faulty_inspectors.start_no_local_job, [INSPECTOR]),
        run_worker(shared_cluster, tmp_path / "paused") as (process, _),
    ):
        current = MaskedRound(shared_cluster)
        request_approval(current.craft_update("member-01"))
        # Its requests are the oldest, so it gets the next job.
        process.send_signal(signal.SIGSTOP)
        with run_worker(shared_cluster, tmp_path / "running"):
            request_approval(current.craft_update("member-02"))


@pytest.mark.parametrize(
    ("organization", "key_name"),
    [
        (INSPECTORS[1], "inspector"),
        (INSPECTOR, "client"),
        ("member-00", "aggregator"),
        ("auditor-0", "client"),
    ],
)
def test_other_key_gets_no_job(shared_cluster, organization, key_name):
    with pytest.raises(RefusedError, match="does not have the key of this inspector"):
        call_inspector(shared_cluster, organization, key_name, ExchangeJob(None), ExpansionJob | None)


def test_worker_refuses_a_server_with_another_key(shared_cluster, tmp_path):
    with run_worker(shared_cluster, tmp_path, INSPECTORS[1]) as (_, log_path):
        wait_until(lambda: "cannot get jobs" in log_path.read_text())
        assert "connected to the inspector" not in log_path.read_text()


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["inspector-worker"], "needs --inspector"),
        (["inspector-worker", "--inspector", "127.0.0.1:1", "--machine", 0], "no option of a server"),
        (["inspector"], "Missing option '--data-directory'"),
        (["inspector", "--data-directory", "data", "--inspector", "127.0.0.1:1"], "expected the role"),
    ],
)
def test_options_must_fit_the_role(tmp_path, arguments, message):
    assert message in run_cli("serve", *arguments, "--home", tmp_path, expected_status=2, cwd=tmp_path).stderr
