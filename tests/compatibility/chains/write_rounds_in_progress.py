"""Writes a cluster that was killed with the rounds of three tasks open, closed and decided, and a lost node.

It runs only in a checkout of release 0.2, commit bc2ea0d: `PYTHONPATH=. python THIS_FILE OUTPUT_FILE`.
"""

import json
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from fedvault.founding.settings import convert_settings
from fedvault.local_cluster.creation import create_cluster
from fedvault.local_cluster.synthetic import load_layout
from tests.cluster.governance_support import execute_proposal, read_head
from tests.cluster.harness import wait_until, write_small_layout
from tests.compatibility.write_fixture import BASE_PORT, HOST, MEMBERS, _remove_metadata, open_cluster


def submit_updates(cluster, task, members):
    parent = cluster.get_client(task=task).get_model()
    updates = {member: cluster.create_update(member, 2 + len(task), parent) for member in members}
    return {
        member: cluster.get_client(member, task).submit_update(update, parent=parent).fingerprint
        for member, update in updates.items()
    }


with tempfile.TemporaryDirectory() as name:
    directory = Path(name)
    settings = convert_settings({"members": [{"name": name, "storage_nodes": 3} for name in MEMBERS]})
    layout = write_small_layout(directory)
    create_cluster(directory / "cluster", settings, *load_layout(layout), BASE_PORT, [HOST] * 4)
    with open_cluster(directory / "cluster") as cluster:
        cluster.start()
        cluster.run_round()
        for task in ("open", "closed"):
            execute_proposal(cluster, "--create-task", task, "--layout", layout)
            cluster.get_client(task=task).get_model()
        cluster.run_cli("node", "declare-lost", "member-03-storage-2", home="member-03")
        aggregators = cluster.list_names("aggregator")
        cluster.stop(*aggregators)
        expected = {"default": submit_updates(cluster, "default", MEMBERS)}
        # The remaining nodes can serve every update, but cannot store a model.
        shard_count = read_head(cluster).config.storage.code.shard_count
        stopped = cluster.list_names("storage")[shard_count - 1 :]
        cluster.stop(*stopped)
        cluster.start(*aggregators)
        wait_until(lambda: read_head(cluster).state.decision)
        cluster.kill(*aggregators)
        cluster.start(*stopped)
        expected["closed"] = submit_updates(cluster, "closed", MEMBERS)
        expected["open"] = submit_updates(cluster, "open", MEMBERS[:2])
        wait_until(lambda: read_head(cluster).state.current_rounds["closed"].phase == "closed")
        assert read_head(cluster).state.decision
        (directory / "expected.json").write_text(json.dumps(expected))
        cluster.kill()
        for name in ("logs", "run"):
            shutil.rmtree(cluster.directory / name)
        with tarfile.open(sys.argv[1], "x:xz") as archive:
            for name in ("cluster", "expected.json"):
                archive.add(directory / name, name, filter=_remove_metadata)
