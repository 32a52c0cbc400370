"""No server gets the fingerprint of a masked adapter, and repeats are refused without it."""

from unittest import mock

import pytest

from fedvault import Client, RefusedError
from fedvault.adapters.reader import build_payload
from fedvault.formats.encoding import encode
from fedvault.network.pool import ConnectionPool
from fedvault.shards.fingerprints import compute_fingerprint
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT, copy_home
from tests.cluster.task_support import create_task
from tests.support.interrupted_submissions import create_near_copy

MEMBER = "member-00"


@pytest.fixture
def cluster(create_cluster, tmp_path):
    cluster = create_cluster(aggregation={"privacy": "masked"})
    cluster.get_client().get_model().save(tmp_path / "model")
    return cluster


def test_no_request_has_the_fingerprint_of_a_masked_adapter(cluster, tmp_path):
    create_task(cluster, "second", model=tmp_path / "model")
    client, update = cluster.get_client(MEMBER, "default"), cluster.create_update(MEMBER, 1)
    parent, requests, call = client.get_model(), [], ConnectionPool.call

    def record_request(pool, endpoint, request, *arguments, **options):
        requests.append(encode(request))
        return call(pool, endpoint, request, *arguments, **options)

    with mock.patch.object(ConnectionPool, "call", record_request):
        certificate = client.submit_update(update, parent=parent, timeout=TIMEOUT)
        cluster.run_round(cluster.members[1:])
        assert client.submit_update(update, parent=parent, timeout=TIMEOUT) == certificate
        second = cluster.get_client(MEMBER, "second")
        for repeated in (update, create_near_copy(update)):
            with pytest.raises(RefusedError, match="became an input"):
                second.submit_update(repeated, parent=second.get_model(), timeout=TIMEOUT)
    assert any(bytes.fromhex(certificate.fingerprint) in item for item in requests)
    fingerprint = compute_fingerprint(build_payload(update, parent.spec))
    assert not any(fingerprint in item for item in requests)


@pytest.mark.parametrize("first_task", ["default", "plain"])
def test_unchecked_copy_of_the_home_repeats_no_adapter_under_the_other_privacy(cluster, tmp_path, first_task):
    create_task(cluster, "plain", "--privacy", "plaintext", model=tmp_path / "model")
    home, update = copy_home(cluster.get_home(MEMBER), tmp_path / "home"), cluster.create_update(MEMBER, 1)
    first = cluster.get_client(MEMBER, first_task)
    first.submit_update(update, parent=first.get_model(), timeout=TIMEOUT)
    if first_task == "plain":
        execute_proposal(cluster, "--task", "plain", "--privacy", "masked")
    execute_proposal(cluster, "--task", first_task, "--rollback", 0)
    cause = "was not masked" if first_task == "plain" else "belongs to the task"
    with Client(home, task="plain") as client, pytest.raises(RefusedError, match=cause):
        client.submit_update(update, parent=client.get_model(), skip_checks=True, timeout=TIMEOUT)
