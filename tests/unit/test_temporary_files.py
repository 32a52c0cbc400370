"""What a killed writer leaves is removed by the next one, and a write never replaces a symbolic link."""

import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from fedvault.home.key_files import KeyFile, write_key_file
from fedvault.runtime.files import stage_directory, write_file

WRITER = """
import os, signal, sys
from pathlib import Path
from fedvault.adapters.writer import save_adapter
from fedvault.audit import writer
from fedvault.formats.spec import AdapterSpec, TensorSpec
from fedvault.runtime.files import write_file

kind, output, data = sys.argv[1], Path(sys.argv[2]), sys.argv[3].encode()

def kill_after_plaintext(descriptor):
    if os.fstat(descriptor).st_size == len(b"plaintext"):
        os.kill(os.getpid(), signal.SIGKILL)

os.fsync = kill_after_plaintext
if kind == "bundle":
    with writer.stage_bundle(output) as directory:
        writer.write_payload(directory, bytes(32), data)
elif kind == "adapter":
    save_adapter(output, data, AdapterSpec("float32", (TensorSpec("a.lora_A.weight", (2, 4)),), "{}"))
else:
    write_file(output, data, mode=0o600, is_private=True)
"""


@pytest.mark.parametrize(
    ("kind", "output_exists", "second_name"),
    [
        ("bundle", False, "first"),
        ("bundle", False, "second"),
        ("bundle", True, "first"),
        ("adapter", False, "second"),
        ("adapter", True, "first"),
        ("file", False, "second"),
    ],
)
def test_next_writer_removes_the_plaintext_of_a_killed_one(tmp_path, kind, output_exists, second_name):
    def run_writer(name, data):
        return subprocess.run([sys.executable, "-c", WRITER, kind, tmp_path / name, data]).returncode

    def read_files():
        return [path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()]

    if output_exists:
        (tmp_path / "first").mkdir()
    assert run_writer("first", "plaintext") == -signal.SIGKILL
    assert b"plaintext" in read_files()
    assert run_writer(second_name, "other") == 0
    assert b"other" in read_files() and b"plaintext" not in read_files()
    assert list(tmp_path.rglob(".*")) == []


def test_running_writers_and_other_programs_keep_their_temporary_files(tmp_path):
    (tmp_path / ".editor.tmp").touch()
    with stage_directory(tmp_path / "staged") as directory, ThreadPoolExecutor(4) as executor:
        write_file(directory / "file", b"staged")
        list(executor.map(lambda index: write_file(tmp_path / "shared", b"%d" % index), range(100)))
    assert (tmp_path / "staged" / "file").read_bytes() == b"staged"
    assert sorted(os.listdir(tmp_path)) == [".editor.tmp", "shared", "staged"]


@pytest.fixture
def key_link(tmp_path):
    (tmp_path / "volume").mkdir()
    (link := tmp_path / "admin.key").symlink_to("volume/admin.key")
    return link


def test_linked_key_file_is_encrypted_on_its_volume(key_link):
    secret = bytes(range(32))
    write_key_file(key_link.resolve(), [secret], None)
    write_key_file(key_link, [secret], b"passphrase")
    assert key_link.is_symlink() and KeyFile(key_link).encrypted_public_keys


@pytest.mark.parametrize("create_target", [lambda path: None, os.mkfifo], ids=["unmounted", "special"])
def test_link_without_a_regular_target_is_refused(key_link, create_target):
    create_target(key_link.resolve())
    with pytest.raises(OSError, match=r"volume/admin\.key"):
        write_file(key_link, b"secret")
    assert key_link.is_symlink() and not key_link.is_file()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a link to another user")
def test_link_of_another_user_does_not_redirect_root(key_link):
    key_link.write_bytes(b"of root")
    os.lchown(key_link, 12345, 12345)
    with pytest.raises(PermissionError, match="uid=12345"):
        write_file(key_link, b"secret")
    assert key_link.read_bytes() == b"of root"


def test_write_does_not_replace_a_fifo(tmp_path):
    os.mkfifo(path := tmp_path / "output")
    with pytest.raises(OSError, match="not a regular file"):
        write_file(path, b"plaintext", is_private=True)
    assert path.is_fifo() and list(tmp_path.iterdir()) == [path]


def test_signals_during_the_cleanup_leave_no_plaintext(tmp_path, monkeypatch):
    remaining_signals = [signal.SIGINT] * 2

    def unlink_or_interrupt(*arguments, unlink=os.unlink, **options):
        if remaining_signals:
            signal.default_int_handler(remaining_signals.pop(), None)
        unlink(*arguments, **options)

    with pytest.raises(KeyboardInterrupt), stage_directory(tmp_path / "bundle") as directory:
        (directory / "update").write_text("plaintext")
        monkeypatch.setattr(os, "unlink", unlink_or_interrupt)
        raise KeyboardInterrupt
    assert (remaining_signals, list(tmp_path.iterdir())) == ([], [])
