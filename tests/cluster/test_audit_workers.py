"""Live audits in worker processes, which the commands use for large rounds."""

import multiprocessing
import os
import signal
import threading
from concurrent.futures import ProcessPoolExecutor
from unittest.mock import Mock

import pytest

from fedvault.audit import payloads
from fedvault.audit.checks import Check, CheckError
from fedvault.audit.online import measurer
from fedvault.audit.online.export import export_rounds
from fedvault.audit.online.live import LiveCluster
from fedvault.audit.online.readers import Readers
from fedvault.audit.online.replay import replay_rounds
from fedvault.audit.verify import verify_export
from fedvault.errors import UnavailableError
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import wait_until, write_small_layout
from tests.support import faulty_aggregators
from tests.support.faulty_servers import run_faulty

pytestmark = pytest.mark.plaintext("it replays trimmed_mean and the plaintext clipping")


@pytest.fixture(scope="module")
def cluster(create_module_cluster, tmp_path_factory):
    """A payload has two locked ranges. Round 1 clips an input, round 2 is trimmed, round 3 is wrong."""
    layout = write_small_layout(tmp_path_factory.mktemp("layout"), measurer.LOCKED_RANGE_ELEMENTS // 8 + 5)
    cluster = create_module_cluster(layout=layout)
    execute_proposal(cluster, "--set", "rule", "trimmed_mean")
    scaled = {name: values * 3 for name, values in cluster.create_update("member-00", 1).items()}
    cluster.get_client("member-00").submit_update(scaled, 1)
    cluster.models = [cluster.run_round(cluster.members[1:]), cluster.run_round()]
    with run_faulty(cluster, faulty_aggregators.attest_wrong_model, cluster.list_names("aggregator")):
        cluster.run_round()
    return cluster


@pytest.fixture
def readers(cluster, monkeypatch):
    monkeypatch.setattr(payloads, "MIN_PARALLEL_BYTES", 0)
    with Readers(cluster.get_client().home, 2) as readers:
        yield readers


def test_workers_replay_what_a_bundle_verifies_and_find_a_wrong_model(cluster, readers, tmp_path):
    live = LiveCluster(cluster.get_client())
    rounds = replay_rounds(live, readers, 0, 2).rounds
    assert [item.fingerprint for item in rounds[1:]] == [model.fingerprint for model in cluster.models]
    assert [item.rule for item in rounds[1:]] == ["scaled_clipped_mean", "trimmed_mean"]
    assert rounds[1].inputs[0].clip_factor < 1
    export_rounds(live, readers, 0, 2, tmp_path / "bundle")
    assert verify_export(tmp_path / "bundle", cluster.genesis, 1).rounds == rounds
    with pytest.raises(CheckError) as caught:
        replay_rounds(live, readers, 3, 3)
    assert caught.value.check == Check.MODEL


def test_worker_that_cannot_start_leaves_no_output(cluster, readers, tmp_path, monkeypatch):
    monkeypatch.setattr(ProcessPoolExecutor, "submit", Mock(side_effect=OSError("handle is closed")))
    with pytest.raises(UnavailableError, match="could not start"):
        export_rounds(LiveCluster(cluster.get_client()), readers, 1, 1, tmp_path / "bundle")
    assert (multiprocessing.active_children(), list(tmp_path.iterdir())) == ([], [])


def test_killed_worker_ends_the_others_and_leaves_no_output(cluster, readers, tmp_path):
    def kill_worker():
        wait_until(lambda: list(tmp_path.glob(".*/proof.bin")))
        os.kill(multiprocessing.active_children()[0].pid, signal.SIGKILL)

    storage_nodes, killer = cluster.list_names("storage"), threading.Thread(target=kill_worker)
    cluster.pause(*storage_nodes)
    try:
        killer.start()
        with pytest.raises(UnavailableError, match="worker process was killed"):
            export_rounds(LiveCluster(cluster.get_client()), readers, 1, 1, tmp_path / "bundle")
    finally:
        cluster.resume(*storage_nodes)
        killer.join()
    assert (multiprocessing.active_children(), list(tmp_path.iterdir())) == ([], [])
