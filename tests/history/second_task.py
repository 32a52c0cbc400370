"""A second task under the same load and faults as `default`, with a history of its own."""

import os
import shutil
import subprocess
import sys
from contextlib import contextmanager

from fedvault.local_cluster.directory import AUDITOR_NAME
from tests.cluster.governance_support import execute_proposal
from tests.history.proxy import create_environment
from tests.history.readback import audit_rounds, read_back
from tests.history.recovery import RECOVERY_TIMEOUT_SECONDS, wait_for_new_round

TASK = "second"


def get_history_directory(default_directory):
    return default_directory.with_name(f"history-{TASK}")


@contextmanager
def run_second_task(system, layout):
    """Create the task, and send its load until one more round has ended after the context."""
    cluster, directory = system.cluster, get_history_directory(system.writer.directory)
    execute_proposal(cluster, "--create-task", TASK, "--layout", layout)
    environment, loads = os.environ | create_environment() | {"FEDVAULT_TASK": TASK}, []
    try:
        for name in (*cluster.members, AUDITOR_NAME):
            command = [sys.executable, "-m", "tests.history", "load", "--home", cluster.get_home(name)]
            command += ["--history", directory, "--seed", str(system.seed), "--until-stdin-closes"]
            loads.append(subprocess.Popen(command, stdin=subprocess.PIPE, env=environment))
        yield
        wait_for_new_round(cluster.get_client(task=TASK), system.observe_processes)
        for load in loads:
            load.stdin.close()
        assert [load.wait(RECOVERY_TIMEOUT_SECONDS) for load in loads] == [0] * len(loads)
    finally:
        for load in loads:
            load.kill()
            load.stdin.close()
            load.wait()


def read_second_task(system):
    """Read the task back, and add the events that both tasks share: the faults and the scans of the disks."""
    home, source = system.cluster.auditor_home, system.writer.directory
    directory = get_history_directory(source)
    read_back(home, directory, task=TASK)
    audit_rounds(home, directory, TASK)
    for path in (source / "injector.jsonl", *source.glob("scan-*.jsonl")):
        shutil.copy(path, directory)
