"""An admin key under a passphrase."""

import os
import pty
import shutil
import subprocess
import sys
import termios

import pytest

from fedvault.home.directory import Home
from fedvault.home.key_files import PASSPHRASE_FILE_VARIABLE, write_key_file
from tests.cluster.harness import TIMEOUT, copy_home, run_cli, wait_until

PASSPHRASE = "längere Wortfolge "


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster()


def create_environment(directory, passphrase=PASSPHRASE):
    (path := directory / f"passphrase-{len(passphrase)}").write_text(f"{passphrase}\r\n", "utf-8")
    return os.environ | {PASSPHRASE_FILE_VARIABLE: str(path)}


def run_unattended(home, *arguments, **options):
    return run_cli(*arguments, "--home", home, "--json", stdin=subprocess.DEVNULL, **options).json


def run_in_terminal(home, arguments, *answers):
    """Type each of `answers` after a prompt. Return the exit status and all that the terminal showed."""
    controller, terminal = pty.openpty()
    command = [
        sys.executable,
        "-m",
        "fedvault",
        *arguments.split(),
        "--home",
        home,
        "--timeout",
        str(TIMEOUT),
    ]
    streams = dict.fromkeys(("stdin", "stdout", "stderr"), terminal)
    shown, remaining = b"", list(answers)
    with (
        subprocess.Popen(command, start_new_session=True, **streams) as process,
        open(controller, "r+b", 0) as file,
    ):
        os.close(terminal)
        try:
            while data := file.read(4096):
                shown += data
                # The prompt discards what was typed before it has disabled the echo.
                if remaining and shown.rstrip(b" ").endswith(b":"):
                    wait_until(lambda: not termios.tcgetattr(controller)[3] & termios.ECHO)
                    file.write(remaining.pop(0).encode() + b"\n")
                    shown += b"\n"
        except OSError:
            pass
        return process.wait(), shown.decode()


def test_commands_need_the_passphrase_only_to_sign_with_the_admin_key(cluster, tmp_path):
    home, environment = cluster.get_home("member-00"), create_environment(tmp_path)
    path = home / "keys" / "admin.key"
    secret = path.read_text().strip()
    assert PASSPHRASE_FILE_VARIABLE in run_unattended(home, "keys", "encrypt", expected_status=2)["message"]
    run_unattended(home, "keys", "encrypt", env=environment)
    assert secret not in path.read_text() and path.stat().st_mode & 0o777 == 0o600

    cluster.run_round()
    assert all(key["is_in_home"] for key in run_unattended(home, "keys", "list"))
    findings = run_unattended(home, "doctor", "--timeout", TIMEOUT, expected_status=None)["findings"]
    # Another test's rotation adds a notice to the check `keys`.
    findings = [item for item in findings if item.get("condition") != "peer_key_changed"]
    assert {item["level"] for item in findings if item["check"] == "keys"} == {"ok"}

    before = {item: item.read_bytes() for item in path.parent.iterdir()}
    rotate = ["keys", "rotate", "submit", "admin"]
    assert "is encrypted" in run_unattended(home, *rotate, expected_status=2)["message"]
    wrong = create_environment(tmp_path, "wrong")
    assert "passphrase is wrong" in run_unattended(home, *rotate, env=wrong, expected_status=2)["message"]
    assert {item: item.read_bytes() for item in path.parent.iterdir()} == before

    run_unattended(home, *rotate, env=environment)
    assert path.read_text().count("BEGIN OPENSSH PRIVATE KEY") == 2
    run_unattended(
        home, "governance", "propose", "--set", "close_early", "no", "--reason", "a", env=environment
    )
    run_unattended(home, "keys", "decrypt", env=environment)
    assert path.read_text().split()[0] == secret


def test_terminal_asks_for_the_passphrase_and_never_shows_it(cluster, tmp_path):
    home = cluster.get_home("member-01")
    status, shown = run_in_terminal(home, "keys encrypt", PASSPHRASE, PASSPHRASE)
    assert status == 0 and PASSPHRASE not in shown
    backup = copy_home(home, tmp_path / "backup")
    status, shown = run_in_terminal(home, "keys rotate client", "wrong")
    assert status == 2 and "passphrase is wrong" in shown
    assert run_in_terminal(home, "keys rotate client", PASSPHRASE)[0] == 0

    # Once the validators refuse its client key, the backup can connect only with the admin key.
    wait_until(lambda: "is encrypted" in str(run_unattended(backup, "keys", "list", expected_status=None)))
    status, shown = run_in_terminal(backup, "keys list", PASSPHRASE)
    assert status == 0 and "decryption" in shown
    assert run_in_terminal(backup, "keys encrypt", PASSPHRASE, "second", "second")[0] == 0
    run_unattended(backup, "keys", "decrypt", env=create_environment(tmp_path, "second"))


def test_new_home_has_an_encrypted_key_that_openssh_opens(tmp_path):
    home = tmp_path / "home"
    run_unattended(home, "found", "auditor", "--name", "a", "--encrypt", env=create_environment(tmp_path))
    assert "is encrypted" in run_unattended(home, "keys", "decrypt", expected_status=2)["message"]
    if not shutil.which("ssh-keygen"):
        pytest.skip("ssh-keygen is not installed")
    public_keys = Home(home).list_public_keys("admin")
    command = ["ssh-keygen", "-p", "-P", PASSPHRASE, "-N", "second", "-f", home / "keys" / "admin.key"]
    subprocess.run(command, check=True, capture_output=True)
    run_unattended(home, "keys", "decrypt", env=create_environment(tmp_path, "second"))
    assert Home(home).list_public_keys("admin") == public_keys


def test_passphrase_from_a_pipe_opens_every_secret_of_a_key(tmp_path):
    home, environment = tmp_path / "home", create_environment(tmp_path)
    run_unattended(home, "found", "auditor", "--name", "a", "--encrypt", env=environment)
    path = home / "keys" / "admin.key"
    secrets = [bytes([index]) * 32 for index in (1, 2)]
    write_key_file(path, secrets, PASSPHRASE.encode())
    environment[PASSPHRASE_FILE_VARIABLE] = "/dev/stdin"
    run_cli("keys", "decrypt", "--home", home, env=environment, input=f"{PASSPHRASE}\n", encoding="utf-8")
    assert path.read_text().split() == [secret.hex() for secret in secrets]


def test_damaged_key_file_is_named(tmp_path):
    home, environment = tmp_path / "home", create_environment(tmp_path)
    run_unattended(home, "found", "auditor", "--name", "a", "--encrypt", env=environment)
    path = home / "keys" / "admin.key"
    lines = path.read_text().splitlines()
    for damaged in (lines[:-1], [*lines, "00" * 32], [*lines[:-3], lines[-3].swapcase(), *lines[-2:]], []):
        path.write_text("\n".join(damaged))
        result = run_unattended(home, "keys", "decrypt", env=environment, expected_status=2)
        assert str(path) in result["message"] and path.read_text() == "\n".join(damaged)


def test_watch_that_never_reaches_the_ledger_fails(create_cluster):
    result = create_cluster(start=False).run_cli(
        "keys", "sync", "--watch", "--timeout", 0.5, expected_status=4
    )
    assert result["error"] in ("timeout", "no_quorum")


def test_watch_of_a_healthy_cluster_ends_with_status_0(cluster):
    """A slow host may not reach the ledger within the timeout, which is a failure."""
    command = ["keys", "sync", "--watch", "--timeout", 3, "--home", cluster.get_home()]
    wait_until(lambda: run_cli(*command, expected_status=None).exit_status == 0)
