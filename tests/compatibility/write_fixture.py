"""`python -m tests.compatibility.write_fixture VERSION` stores a cluster and a chain of this release.

Run it once for each release that changes a stored format, and add the line that it prints to FIXTURE_SHA256.
The other tests find both files by themselves. Never replace the fixture of a published release.
It needs `minio` on the PATH.
"""

import json
import os
import shutil
import socket
import subprocess
import sys
import tarfile
import tempfile
from contextlib import ExitStack, contextmanager
from hashlib import sha256
from pathlib import Path

import pytest

from fedvault import RefusedError
from fedvault.formats.config import LEDGER_VERSION
from fedvault.formats.plans import Plan
from fedvault.founding.settings import convert_settings
from fedvault.home.directory import read_genesis
from fedvault.home.key_files import PASSPHRASE_FILE_VARIABLE
from fedvault.local_cluster.creation import create_cluster
from fedvault.local_cluster.synthetic import load_layout
from fedvault.local_cluster.temporary import guard_cluster
from tests.cluster.governance_support import (
    approve_proposal,
    complete_key_rotation,
    create_newcomer,
    execute_proposal,
    read_head,
)
from tests.cluster.harness import (
    TIMEOUT,
    Cluster,
    run_cli,
    wait_until,
    write_sliced_layout,
    write_small_layout,
)
from tests.cluster.task_support import PARTICIPANT_OPTIONS, PARTICIPANTS
from tests.support.archives import start_nodes
from tests.support.interrupted_submissions import submit_until_uploaded
from tests.support.object_stores import run_minio
from tests.support.storage import list_shard_files, wait_for_full_redundancy

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
CHAIN_DIRECTORY = Path(__file__).parent / "chains"
RELEASES = sorted(path.name.removesuffix(".tar.xz") for path in FIXTURE_DIRECTORY.glob("*.tar.xz"))
MEMBERS = [f"member-{index:02}" for index in range(4)]
SLICED_TASK, ENCRYPTED_MEMBER, INTERRUPTED_MEMBER = "sliced", MEMBERS[3], MEMBERS[2]
ARCHIVED_NODE = f"{MEMBERS[2]}-storage-0"
# The genesis fixes the addresses. No other cluster uses this loopback address, or ports below 10000.
HOST, BASE_PORT = "127.86.0.1", 9400


def _try_bind(reservation):
    try:
        reservation.bind(f"\0fedvault-{HOST}")
    except OSError:
        return False
    return True


@contextmanager
def open_cluster(directory):
    """Yield the cluster once no other fixture uses its addresses. Afterwards, kill and delete it."""
    with socket.socket(socket.AF_UNIX) as reservation, ExitStack() as stack:
        wait_until(lambda: _try_bind(reservation))
        stack.enter_context(guard_cluster(directory))
        cluster = Cluster(directory, read_genesis(directory / "genesis.json"), (), stack)
        stack.callback(cluster.print_problems)
        yield cluster


def run_with_passphrase(cluster, *arguments):
    """Run a command in the home of ENCRYPTED_MEMBER, with the passphrase of its admin key."""
    environment = os.environ | {PASSPHRASE_FILE_VARIABLE: str(cluster.directory.parent / "passphrase")}
    return run_cli(*arguments, "--home", cluster.get_home(ENCRYPTED_MEMBER), "--json", env=environment).json


def _create_history(cluster):
    """Run three rounds, with evidence, a revocation, an epoch change, a new group key and a repair."""
    cluster.run_round()

    client, update = cluster.get_client(MEMBERS[0]), cluster.create_update(MEMBERS[0], 2)
    client.submit_update(update, 2, timeout=TIMEOUT)
    with pytest.raises(RefusedError, match="already has update"):
        other_update = {name: 2 * values for name, values in update.items()}
        client.submit_update(other_update, 2, timeout=TIMEOUT, skip_checks=True)
    client.revoke_update(2, "wrong data set")
    cluster.run_cli("keys", "rotate", "validator", "submit", home=MEMBERS[1])
    execute_proposal(cluster, "--weight", MEMBERS[2], "2", "--rotate-group-key", "models")
    complete_key_rotation(cluster)
    cluster.run_round(MEMBERS[1:])

    cluster.run_cli("node", "declare-lost", f"{MEMBERS[3]}-storage-1", home=MEMBERS[3])
    wait_for_full_redundancy(cluster)
    cluster.run_round()
    assert read_head(cluster).state.epoch == 1


def _create_release_history(cluster):
    """Report metrics, tag two models, restart a validator, erase an update and roll back to model 2."""
    for index, member in enumerate(MEMBERS):
        cluster.get_client(member).report_metrics(2, {"loss": 1.5 + index}, 10 + index)
    for name, round_number in (("kept", 2), ("withdrawn", 3)):
        status = cluster.run_cli("model", "tag", name, "--round", round_number, home=MEMBERS[0])
        approve_proposal(cluster, status)
    cluster.wipe(f"{MEMBERS[3]}-validator")
    cluster.start(f"{MEMBERS[3]}-validator")
    execute_proposal(cluster, "--erase", 3, MEMBERS[1], "--rollback", 2, "--set", "plan.steps", 30)
    execute_proposal(cluster, "--add", create_newcomer(cluster, "auditor-1"))
    complete_key_rotation(cluster)
    cluster.run_cli("keys", "sync")
    execute_proposal(cluster, "--investigate", 1, MEMBERS[1], "auditor-0")
    cluster.run_round()


def _create_tasks(cluster, directory):
    """Finish a plaintext task, and leave a masked one, of two slices, with one update in its second round."""
    layout = json.loads(write_sliced_layout(directory, 2).read_text())
    (sliced_path := directory / "sliced.json").write_text(json.dumps(layout | {"dtype": "float16"}))
    # The code 4+2 halves the size of the shards, which do not compress.
    execute_proposal(cluster, "--set", "data_shards", 4, "--set", "parity_shards", 2, "--accept-risks")
    for name, path, settings in (
        ("finished", write_small_layout(directory), ("--privacy", "plaintext")),
        (SLICED_TASK, sliced_path, ("--privacy", "masked", "--set", "delta_bits", 8)),
    ):
        options = ("--layout", path, *settings, "--accept-risks", *PARTICIPANT_OPTIONS)
        execute_proposal(cluster, "--create-task", name, *options)
        cluster.run_round(PARTICIPANTS, name)
    execute_proposal(cluster, "--finish-task", "finished")
    client = cluster.get_client(PARTICIPANTS[0], SLICED_TASK)
    parent = client.wait_for_parent(timeout=TIMEOUT)
    client.submit_update(cluster.create_update(PARTICIPANTS[0], 2, parent), parent=parent, timeout=TIMEOUT)


def _interrupt_submission(cluster):
    """Leave the update that `run_round` would submit in the outbox of INTERRUPTED_MEMBER."""
    client = cluster.get_client(INTERRUPTED_MEMBER)
    parent = client.get_model()
    submit_until_uploaded(client, cluster.create_update(INTERRUPTED_MEMBER, parent.next_round), parent=parent)


def _write_archive(cluster, directory):
    """Save the data directory and the bucket that ARCHIVED_NODE has with an archive.

    The cluster then gets the node's earlier data directory back, so that it runs without MinIO.
    """
    data_directory = cluster.get_data_directory(ARCHIVED_NODE)
    cluster.stop(ARCHIVED_NODE)
    earlier_directory = shutil.copytree(data_directory, directory.with_name("unarchived"))
    directory.mkdir()
    (minio_directory := directory.with_name("minio")).mkdir()
    with run_minio(minio_directory) as minio:
        bucket = minio.create_bucket()
        start_nodes(cluster, [ARCHIVED_NODE], minio.create_settings(bucket))
        # The latest model of each of the 3 tasks, and the sliced task's update, may stay on the disk.
        wait_until(lambda: len(list_shard_files(cluster, ARCHIVED_NODE)) <= 4)
        cluster.stop(ARCHIVED_NODE)
        for key in minio.list_keys(bucket):
            (path := directory / "objects" / key).parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(minio.read_object(bucket, key))
        (directory / "bucket.json").write_text(json.dumps({"bucket": bucket, "endpoint": minio.endpoint}))
    data_directory.rename(directory / "data")
    earlier_directory.rename(data_directory)
    cluster.start(ARCHIVED_NODE)


def _write_exports(cluster, directory):
    directory.mkdir()
    for name, arguments in {
        "rounds": ("export", "--round", 0, "--last-round", 3),
        "ledger": ("export-ledger",),
        "evidence": ("export-evidence", "--round", 2, "--member", MEMBERS[0]),
        "rollback": ("export", "--round", 4, "--last-round", 5),
        "task": ("export", "--task", "finished", "--round", 1),
        "certificate": ("export-certificate", "--round", 3, "--member", MEMBERS[1]),
        "proof": ("export", "--round", 1, "--proof-only"),
        "record": ("export-record", "--index", 0),
    }.items():
        cluster.run_cli("audit", *arguments, "--output", directory / name)


def verify_exports(directory):
    """Return the report of `audit verify` for each export of the fixture in `directory`, by name."""
    options = ("--genesis", directory / "cluster" / "genesis.json", "--json")
    paths = sorted((directory / "exports").iterdir())
    return {path.name: run_cli("audit", "verify", path, *options).json for path in paths}


def _describe_task(client):
    rounds = [client.get_round(number) for number in range(client.get_round().round_number + 1)]
    summaries = client.list_models()
    return {
        # The last round may be open, and then its deadline depends on the start of the validators.
        "rounds": [item.to_json() for item in rounds[:-1]],
        "summaries": [item.to_json() for item in summaries],
        "models": [client.get_model(item.round_number).to_json() for item in summaries],
        "updates": [
            client.get_update(item.round_number, update.member).to_json()
            for item in rounds
            for update in item.updates
            if update.erased_index is None
        ],
        "metrics": [item.to_json() for item in client.list_metrics()],
    }


def describe_history(cluster, last_round, record_count=None):
    """Read every model and every update that is not erased, and return what the client verified.

    The keys other than `tasks` are those of release 0.1, and cover `default` up to `last_round`.
    """
    client, rounds = cluster.get_client(), range(last_round + 1)
    tasks = {
        task.name: task.to_json() | _describe_task(cluster.get_client(task=task.name))
        for task in client.list_tasks()
    }
    return {
        "models": [client.get_model(number).manifest.to_json() for number in rounds],
        "updates": [item for item in tasks["default"]["updates"] if item["round"] in rounds],
        "rounds": [client.get_round(number).to_json() for number in rounds],
        "evidence": [item.to_json() for item in client.list_evidence()],
        "records": [item.to_json() for item in client.list_records(limit=record_count)],
        "tasks": tasks,
    }


def _remove_metadata(entry):
    return entry.replace(uid=0, gid=0, uname="", gname="", mtime=0, deep=False)


def write_fixture(directory, output_path):
    members = [{"name": name, "storage_nodes": 2} for name in MEMBERS]
    plan = Plan({"learning_rate": 0.001, "schedule": "cosine"}, steps=20, last_round=100, momentum=0.7)
    settings = convert_settings({"members": members, "allow_erasure": True, "plan": plan.to_json()})
    spec, model = load_layout(write_small_layout(directory))
    create_cluster(directory / "cluster", settings, spec, model, BASE_PORT, [HOST] * len(MEMBERS))
    with open_cluster(directory / "cluster") as cluster:
        cluster.start()
        _create_history(cluster)
        _create_release_history(cluster)
        _create_tasks(cluster, directory)
        # The round with the erased input is incomplete, which gives exit status 4.
        cluster.run_cli("audit", "watch", "--once", expected_status=4)
        (directory / "passphrase").write_text("fixture passphrase")
        run_with_passphrase(cluster, "keys", "encrypt")
        _write_exports(cluster, directory / "exports")
        _write_archive(cluster, directory / "archive")
        _interrupt_submission(cluster)
        expected = describe_history(cluster, 3) | {"exports": verify_exports(directory)}
        (directory / "expected.json").write_text(json.dumps(expected))
        # One member's databases keep their write-ahead logs, as after a crash.
        cluster.kill(*cluster.list_names(member=MEMBERS[0]))
        cluster.stop()
        for name in ("logs", "run"):
            shutil.rmtree(cluster.directory / name)
        with tarfile.open(output_path, "x:xz") as archive:
            for name in ("cluster", "archive", "exports", "expected.json", "passphrase"):
                archive.add(directory / name, name, filter=_remove_metadata)


if __name__ == "__main__":
    release = sys.argv[1]
    with tempfile.TemporaryDirectory() as name:
        write_fixture(Path(name), fixture_path := FIXTURE_DIRECTORY / f"{release}.tar.xz")
    module = f"tests.compatibility.chains.write_version_{LEDGER_VERSION}_chain"
    subprocess.run([sys.executable, "-m", module, CHAIN_DIRECTORY / f"{release}.msgpack.xz"], check=True)
    print(f'    "{release}": "{sha256(fixture_path.read_bytes()).hexdigest()}",')
