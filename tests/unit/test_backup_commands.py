"""The commands in docs/security.md that back up and restore a home."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

PAGE = (Path(__file__).parents[2] / "docs" / "security.md").read_text()


@pytest.mark.parametrize("surviving_keys", [None, "older", "newer", "linked"])
@pytest.mark.parametrize("has_external_keys", [False, True])
def test_documented_backup_restores_the_keys_and_no_outdated_file(
    tmp_path, has_external_keys, surviving_keys
):
    home = tmp_path / "machine" / "home"
    key_directory = home.parent / "secrets" if has_external_keys else home / "keys"
    environment = {"PATH": os.environ["PATH"], "FEDVAULT_HOME": str(home)}
    if has_external_keys:
        environment["FEDVAULT_KEY_DIRECTORY"] = str(key_directory)

    def run_commands(heading):
        block = PAGE.split(f"{heading}\n\n```sh\n")[1].split("```")[0]
        script = "\n".join(line for line in block.splitlines() if not line.startswith("fedvault "))
        subprocess.run(["sh", "-ec", script], cwd=tmp_path, env=environment, check=True)

    expected = {home / "identity.json", key_directory / "decryption.key"}
    for path in (*expected, home / "cache" / "epochs", home / "unused-validator-key"):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.touch()
    key_directory.chmod(0o700)
    run_commands("## Backups")
    shutil.rmtree(home.parent)
    secrets = "" if surviving_keys in (None, "older") else surviving_keys
    if surviving_keys:
        key_directory.mkdir(mode=0o700, parents=True)
        (key_directory / "decryption.key").write_text(surviving_keys)
    if surviving_keys == "linked":
        (link := key_directory / "decryption.key").rename(tmp_path / "volume.key")
        link.symlink_to(tmp_path / "volume.key")
        os.utime(link, (0, 0), follow_symlinks=False)
    if surviving_keys == "older":
        os.utime(key_directory / "decryption.key", (0, 0))
    run_commands("### Restoring a home")
    assert (key_directory / "decryption.key").read_text() == secrets
    assert {path for path in home.parent.rglob("*") if path.is_file()} == expected
    assert key_directory.stat().st_mode & 0o777 == 0o700
