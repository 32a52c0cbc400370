"""Storage nodes of a local cluster that have an archive."""

import os
import signal
import tempfile
from pathlib import Path

from botocore.awsrequest import AWSConnection

from fedvault.formats.requests import GetStatus, Status
from fedvault.local_cluster.archives import create_archive_environment
from fedvault.runtime.buffers import BufferPool
from fedvault.services.storage.archive.index import ArchiveIndex
from fedvault.services.storage.archive.object_store import ObjectStore
from fedvault.services.storage.shard_files import ShardFiles, ShardKey
from fedvault.services.validator import outage_grace
from fedvault.shards.geometry import Geometry
from tests.cluster.harness import wait_until
from tests.support.faulty_servers import record_fault, spawn_faulty, wrap_method
from tests.support.object_stores import ACCESS_KEY, SECRET_KEY
from tests.support.storage import call_node, get_gauge, get_owner, get_shard_root, list_shard_files

DAMAGE_MESSAGE = "a shard is damaged"
# By step of a move: the method, and whether the process stops after its call.
MOVE_STEPS = {
    "before the upload": (ObjectStore, "put_object", False),
    "during the upload": (AWSConnection, "send", True),
    "after the upload": (ObjectStore, "put_object", True),
    "after the read-back": (ObjectStore, "read_range", True),
    "before the deletion": (ShardFiles, "erase_file", False),
    "after the deletion": (ShardFiles, "erase_file", True),
    "after the last record": (ArchiveIndex, "delete_local", True),
}


def start_nodes(cluster, names, settings, **variables):
    cluster.kill(*names)
    cluster.start(*names, environment=create_archive_environment(settings) | variables)


def shorten_grace_period():
    """A behavior: the validator excuses an outage for one `lost_after_seconds`."""
    outage_grace.MAX_ARCHIVE_OUTAGE_PERIODS = 1


def start_with_short_grace(cluster, name, settings):
    """Start a stopped cluster, in which only the node `name` has an archive."""
    spawn_faulty(cluster, shorten_grace_period, cluster.list_names("validator"), [])
    cluster.start(name, wait=False, environment=create_archive_environment(settings))
    cluster.start()


def wait_until_archived(cluster, *names):
    """Wait until the nodes have only the latest model on their disks, which the open round needs."""
    number = cluster.get_client().get_model().round_number
    root = get_shard_root(cluster, number, "")

    def is_archived(name):
        files, status = list_shard_files(cluster, name), cluster.get_status(name)
        return (
            status.round_number > number
            and all(root in path.name for path in files)
            and status.gauges["shard_count"] == status.gauges["archived_shard_count"] + len(files)
        )

    for name in names:
        wait_until(lambda name=name: is_archived(name), interval=0.2)


def run_until_archived(cluster, name):
    """Run rounds until the node has archived a further shard, and then all that are due."""
    count = get_gauge(cluster, name, "archived_shard_count")
    while get_gauge(cluster, name, "archived_shard_count") == count:
        cluster.run_round()
        wait_until_archived(cluster, name)


def verify_object(cluster, name, data):
    """Raise unless `data` is the intact file of the shard `name`, which ends with the file's name."""
    key = ShardKey.from_file_name(name.rpartition("/")[2])
    with tempfile.TemporaryDirectory() as directory:
        files = ShardFiles(Path(directory), cluster.genesis.consortium_id, BufferPool(0))
        files.get_path(key).parent.mkdir()
        files.get_path(key).write_bytes(data)
        blob = files.read_metadata(key)[1]
        files.read(blob, key, Geometry(blob.header).stripes)


def find_archive_problem(cluster, name):
    """Return what `doctor` says about the node's archive, if it finds a fault."""
    findings = cluster.run_cli("doctor", home=get_owner(name), expected_status=None)["findings"]
    problems = (item for item in findings if (item["condition"], item["subject"]) == ("archive_fault", name))
    return next((item["message"] for item in problems), None)


def compute_min_usage(cluster, excluded_names):
    """Return the least part of its room for updates that any other node has in use."""
    caller, request = ("member-00", "validator"), GetStatus(checks_disk=True)
    names = set(cluster.list_names("storage")).difference(excluded_names)
    gauges = [call_node(cluster, caller, request, Status, name).gauges for name in names]
    return min(item["used_bytes"] / (item["used_bytes"] + item["room_bytes"]) for item in gauges)


def list_faults(cluster, name):
    gauges = cluster.get_status(name).gauges
    return {key.removeprefix("is_archive_") for key in gauges if key.startswith("is_archive_")}


def assert_no_credentials(*texts):
    assert texts and not any(key in text for text in texts for key in (ACCESS_KEY, SECRET_KEY))


def stop_at_step(step):
    """A behavior: every thread of the process stops at that step of its first move."""
    owner, name, is_after = MOVE_STEPS[step]

    @wrap_method(owner, name)
    def stop_process(original, instance, subject, *arguments):
        if owner is AWSConnection:
            if not subject.startswith(b"FVSHARD"):
                return original(instance, subject)
            subject = subject[: len(subject) // 2]
        elif subject in ("probe", "absent"):
            return original(instance, subject, *arguments)
        if is_after:
            original(instance, subject, *arguments)
        record_fault()
        signal.raise_signal(signal.SIGSTOP)
        os._exit(1)


def is_stopped(cluster, name):
    return "\nState:\tT" in Path(f"/proc/{cluster.get_pid(name)}/status").read_text()
