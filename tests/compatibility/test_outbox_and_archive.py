"""The current code continues with the pending update and the archived shards of each release from 0.4."""

import json
import shutil

import numpy as np
import pytest

from fedvault.services.archive_faults import LOCATION_FILE_NAME
from tests.cluster.harness import TIMEOUT, wait_until
from tests.compatibility.fixture_support import extract_fixture, read_expected
from tests.compatibility.write_fixture import ARCHIVED_NODE, INTERRUPTED_MEMBER, RELEASES, open_cluster
from tests.support.archives import DAMAGE_MESSAGE, list_faults, start_nodes, verify_object
from tests.support.interrupted_submissions import list_outbox_files
from tests.support.object_stores import requires_minio, run_minio
from tests.support.storage import get_gauge, get_owner


@pytest.fixture(params=RELEASES[3:])
def directory(request, tmp_path):
    return extract_fixture(request.param, tmp_path)


def test_pending_update_becomes_an_input_of_the_next_model(directory):
    with open_cluster(directory / "cluster") as cluster:
        cluster.start()
        client = cluster.get_client(INTERRUPTED_MEMBER)
        parent = client.get_model()
        assert parent.fingerprint == read_expected(directory)["tasks"]["default"]["models"][-1]["fingerprint"]
        certificate = client.finish_update(parent, timeout=TIMEOUT)
        assert list_outbox_files(cluster.get_home(INTERRUPTED_MEMBER)) == []
        model = cluster.run_round([name for name in cluster.members if name != INTERRUPTED_MEMBER])
        assert certificate.fingerprint in [item.fingerprint for item in model.manifest.inputs]
        assert client.get_model().payload == model.payload
        opened = client.open_update(model.round_number, INTERRUPTED_MEMBER).tensors
        for name, expected in cluster.create_update(INTERRUPTED_MEMBER, model.round_number, parent).items():
            error, change = opened[name] - expected, expected - parent.tensors[name]
            assert np.linalg.norm(error) < 1e-3 * np.linalg.norm(change)


@requires_minio
def test_archived_shards_are_found_and_a_lost_object_is_rebuilt(directory, tmp_path_factory):
    archive = directory / "archive"
    recorded, objects = json.loads((archive / "bucket.json").read_text()), archive / "objects"
    bucket, keys = (
        recorded["bucket"],
        sorted(str(path.relative_to(objects)) for path in objects.rglob("*.shard")),
    )
    with run_minio(tmp_path_factory.mktemp("minio")) as minio, open_cluster(directory / "cluster") as cluster:
        minio.client.create_bucket(Bucket=bucket)
        for key in keys:
            minio.client.put_object(Bucket=bucket, Key=key, Body=(objects / key).read_bytes())
        shutil.rmtree(data_directory := cluster.get_data_directory(ARCHIVED_NODE))
        location_path = (archive / "data").rename(data_directory) / LOCATION_FILE_NAME
        # This MinIO server has another port.
        location_path.write_text(location_path.read_text().replace(recorded["endpoint"], minio.endpoint))
        cluster.start(*(name for name in cluster.list_names() if name != ARCHIVED_NODE), wait=False)
        start_nodes(cluster, [ARCHIVED_NODE], minio.create_settings(bucket))
        cluster.start()
        scrub_command = ("storage", "scrub", "--node", ARCHIVED_NODE)
        cluster.run_cli(*scrub_command, home=get_owner(ARCHIVED_NODE))
        assert get_gauge(cluster, ARCHIVED_NODE, "archived_shard_count") >= len(keys) > 5
        assert DAMAGE_MESSAGE not in cluster.read_log(ARCHIVED_NODE)
        assert list_faults(cluster, ARCHIVED_NODE) <= {"slow"}

        minio.client.delete_object(Bucket=bucket, Key=keys[0])
        cluster.run_cli(*scrub_command, home=get_owner(ARCHIVED_NODE), expected_status=None)
        wait_until(lambda: keys[0] in minio.list_keys(bucket))
        verify_object(cluster, keys[0], minio.read_object(bucket, keys[0]))
