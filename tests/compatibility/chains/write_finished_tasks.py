"""Writes a cluster whose tasks have all finished, and whose only auditor was replaced afterwards.

It runs only in a checkout of release 0.2, commit bc2ea0d: `PYTHONPATH=.:src python THIS_FILE OUTPUT_FILE`.
"""

import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from fedvault.founding.settings import convert_settings
from fedvault.local_cluster.creation import create_cluster
from fedvault.local_cluster.synthetic import load_layout
from tests.cluster.governance_support import create_newcomer, execute_proposal
from tests.cluster.harness import TIMEOUT, write_small_layout
from tests.cluster.task_support import PARTICIPANT_OPTIONS, PARTICIPANTS
from tests.compatibility.write_fixture import BASE_PORT, HOST, MEMBERS, _remove_metadata, open_cluster

with tempfile.TemporaryDirectory() as name:
    directory = Path(name)
    layout, members = write_small_layout(directory), [{"name": name, "storage_nodes": 2} for name in MEMBERS]
    settings = convert_settings({"members": members, "plan": {"last_round": 1}})
    create_cluster(directory / "cluster", settings, *load_layout(layout), BASE_PORT, [HOST] * 4)
    with open_cluster(directory / "cluster") as cluster:
        cluster.start()
        cluster.run_round()
        for task, participants, options in (
            ("shared", MEMBERS, []),
            ("private", PARTICIPANTS, PARTICIPANT_OPTIONS),
        ):
            execute_proposal(
                cluster, "--create-task", task, "--layout", layout, *options, "--set", "plan.last_round", 1
            )
            cluster.get_client(task=task).wait_for_model(0, TIMEOUT)
            cluster.run_round(participants, task)
        execute_proposal(cluster, "--add", create_newcomer(cluster, "auditor-1"))
        for home in (*MEMBERS, "auditor-0"):
            cluster.run_cli("keys", "sync", home=home)
        execute_proposal(cluster, "--remove", "auditor-0")
        cluster.stop()
        for name in ("logs", "run"):
            shutil.rmtree(cluster.directory / name)
        with tarfile.open(sys.argv[1], "x:xz") as archive:
            archive.add(cluster.directory, "cluster", filter=_remove_metadata)
