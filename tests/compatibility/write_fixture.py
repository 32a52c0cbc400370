"""`python -m tests.compatibility.write_fixture VERSION` stores what this release writes.

Run it once for each release that changes a stored format. Never replace the fixture of a published release.
"""

import json
import shutil
import socket
import sys
import tarfile
import tempfile
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from fedvault import RefusedError
from fedvault.founding.settings import convert_settings
from fedvault.home.directory import read_genesis
from fedvault.local_cluster.creation import create_cluster
from fedvault.local_cluster.synthetic import load_layout
from fedvault.local_cluster.temporary import guard_cluster
from tests.cluster.governance_support import complete_key_rotation, execute_proposal, read_head
from tests.cluster.harness import TIMEOUT, Cluster, wait_until, write_small_layout
from tests.support.storage import wait_for_full_redundancy

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
MEMBERS = [f"member-{index:02}" for index in range(4)]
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
    execute_proposal(cluster, "--weight", MEMBERS[2], "3", "--rotate-group-key", "updates")
    complete_key_rotation(cluster)
    cluster.run_round(MEMBERS[1:])

    cluster.run_cli("node", "declare-lost", f"{MEMBERS[3]}-storage-1", home=MEMBERS[3])
    wait_for_full_redundancy(cluster)
    cluster.run_round()
    assert read_head(cluster).state.epoch == 1


def describe_history(cluster, last_round, record_count=None):
    """Read every model and update up to `last_round`, and return what the client verified."""
    client, rounds = cluster.get_client(), range(last_round + 1)
    return {
        "models": [client.get_model(number).manifest.to_json() for number in rounds],
        "updates": [
            client.get_update(number, member).to_json() for number in rounds[1:] for member in MEMBERS
        ],
        "rounds": [client.get_round(number).to_json() for number in rounds],
        "evidence": [item.to_json() for item in client.list_evidence()],
        "records": [item.to_json() for item in client.list_records(limit=record_count)],
    }


def _remove_metadata(entry):
    return entry.replace(uid=0, gid=0, uname="", gname="", mtime=0, deep=False)


def write_fixture(directory, output_path):
    settings = convert_settings({"members": [{"name": name, "storage_nodes": 2} for name in MEMBERS]})
    spec, model = load_layout(write_small_layout(directory))
    create_cluster(directory / "cluster", settings, spec, model, BASE_PORT, [HOST] * len(MEMBERS))
    with open_cluster(directory / "cluster") as cluster:
        cluster.start()
        _create_history(cluster)
        exports = directory / "exports"
        exports.mkdir()
        cluster.run_cli("audit", "export", "--round", 0, "--last-round", 3, "--output", exports / "rounds")
        cluster.run_cli("audit", "export-ledger", "--output", exports / "ledger")
        arguments = ("--round", 2, "--member", MEMBERS[0], "--output", exports / "evidence")
        cluster.run_cli("audit", "export-evidence", *arguments)
        (directory / "expected.json").write_text(json.dumps(describe_history(cluster, 3)))
        # One member's databases keep their write-ahead logs, as after a crash.
        cluster.kill(*cluster.list_names(member=MEMBERS[0]))
        cluster.stop()
        for name in ("logs", "run"):
            shutil.rmtree(cluster.directory / name)
        with tarfile.open(output_path, "x:xz") as archive:
            for name in ("cluster", "exports", "expected.json"):
                archive.add(directory / name, name, filter=_remove_metadata)


if __name__ == "__main__":
    FIXTURE_DIRECTORY.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory() as name:
        write_fixture(Path(name), FIXTURE_DIRECTORY / f"{sys.argv[1]}.tar.xz")
