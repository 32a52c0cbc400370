"""The backup procedure of docs/security.md, with a backup that predates a rotation of every key."""

import os
import re
import shutil
import subprocess

import pytest

from fedvault import Client, FedvaultError
from fedvault.home.key_files import PASSPHRASE_FILE_VARIABLE
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import PRIVACIES, TIMEOUT, run_cli, wait_until
from tests.cluster.runbooks import DOCS, open_runbook

MEMBER = "member-01"
SERVER_KEYS = ["validator", "storage-0", "storage-1", "aggregator", "aggregator-decryption"]
ROTATED_KEYS = ["submit", "client", "decryption", *SERVER_KEYS]


def read_commands():
    """Return the manual's shell commands for a backup, and those for a restore."""
    lines = re.findall(r"^.*tar -C .+$", (DOCS / "security.md").read_text(), re.MULTILINE)
    return ["\n".join(["set -e", *(line for line in lines if option in line)]) for option in ("-czf", "-xzf")]


def test_backup_has_the_keys_of_the_home_and_of_the_key_directory(tmp_path):
    names = "home/keys/admin.key", "secrets/validator.key"
    for name in names:
        (path := tmp_path / "old" / name).parent.mkdir(parents=True)
        path.write_text(name)
    for command, root in zip(read_commands(), ("old", "new"), strict=True):
        variables = {"FEDVAULT_HOME": f"{root}/home", "FEDVAULT_KEY_DIRECTORY": f"{root}/secrets"}
        subprocess.run(command, shell=True, check=True, cwd=tmp_path, env=os.environ | variables)
    assert tuple((tmp_path / "new" / name).read_text() for name in names) == names


def test_doctor_tells_a_backup_without_a_genesis_to_copy_one(tmp_path):
    run_cli("found", "auditor", "--home", tmp_path, "--name", "office")
    findings = run_cli("doctor", "--home", tmp_path, "--json", expected_status=1).json["findings"]
    (fix,) = [item["fix"] for item in findings if item["check"] == "genesis"]
    assert fix.startswith("Copy genesis.json") and "first start only" in fix


@pytest.mark.parametrize("privacy", PRIVACIES)
def test_old_backup_restores_a_lost_member(cluster, tmp_path, monkeypatch, privacy):
    home, names = cluster.get_home(MEMBER), cluster.list_names(member=MEMBER)
    (tmp_path / "passphrase").write_text("correct horse")
    monkeypatch.setenv(PASSPHRASE_FILE_VARIABLE, str(tmp_path / "passphrase"))
    backup_command, restore_command = read_commands()

    def run_shell(command):
        subprocess.run(
            command, shell=True, check=True, cwd=tmp_path, env=os.environ | {"FEDVAULT_HOME": str(home)}
        )

    def run_round():
        """The member's client must not outlive its home, in which it writes."""
        with Client(home) as client:
            parent = client.get_model(timeout=TIMEOUT)
            client.submit_update(
                cluster.create_update(MEMBER, parent.next_round), parent=parent, timeout=TIMEOUT
            )
            return cluster.run_round([name for name in cluster.members if name != MEMBER])

    cluster.run_cli("keys", "encrypt", home=MEMBER)
    run_round()
    cluster.stop(*names)
    # The archive must have the keys themselves, also if they are on another volume.
    (home / "keys").symlink_to((home / "keys").rename(tmp_path / "key-volume"))
    run_shell(backup_command)
    assert (tmp_path / "home.tar.gz").stat().st_mode & 0o077 == 0
    for name in names:
        shutil.copytree(cluster.get_data_directory(name), tmp_path / name)
    cluster.start(*names)
    cluster.run_cli("keys", "rotate", *ROTATED_KEYS, home=MEMBER)
    run_round()

    cluster.wipe(*names)
    (home / "keys").unlink()
    (tmp_path / "key-volume").rename(home / "keys")
    home.rename(tmp_path / "lost")
    run_shell(restore_command)
    assert (tmp_path / "lost" / "cache").exists() and not (home / "cache").exists()
    # The validator and one storage node get their old disks, and the others empty ones.
    for name in (f"{MEMBER}-validator", f"{MEMBER}-storage-0"):
        shutil.copytree(tmp_path / name, cluster.get_data_directory(name), dirs_exist_ok=True)
    with open_runbook(cluster, "Restoring a home", home=MEMBER) as runbook:
        outdated = [
            key["name"] for key in runbook.run("keys list") if key["public_key"] and not key["is_in_home"]
        ]
        assert sorted(outdated) == sorted(ROTATED_KEYS)
        runbook.run("keys rotate", {"NAMES": outdated})
        cluster.start(*names)
        wait_until(lambda: runbook.run("doctor", expected_status=None)["ok"])

    if privacy == "masked":
        # The open round pins the decryption key that the backup lacks.
        execute_proposal(cluster, "--rollback", 2)
    # A new aggregator key gets the group keys of the next round. That one needs both restored servers.
    run_round()
    cluster.kill("member-02-validator", "member-02-aggregator")
    assert len(run_round().manifest.inputs) == 4
    assert cluster.get_client().list_evidence() == []
    with Client(home) as client:
        assert client.get_update(1, MEMBER, timeout=TIMEOUT).round_number == 1
        if privacy == "masked":
            # Round 2 has pinned the key from before the rotation.
            assert client.open_update(1, timeout=TIMEOUT).tensors
            assert client.open_update(2, timeout=TIMEOUT).tensors
        else:
            with pytest.raises(FedvaultError, match=r"no secret in .*decryption\.key opens"):
                client.get_update(2, MEMBER, timeout=TIMEOUT)
