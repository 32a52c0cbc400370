"""Exports to a mount that has no fsync for directories."""

import errno
import os
import stat
from pathlib import Path

import pytest

from fedvault.adapters.reader import create_spec
from fedvault.adapters.writer import save_adapter
from fedvault.audit import writer
from fedvault.client import results
from fedvault.errors import DurabilityError, UnavailableError
from fedvault.runtime.files import write_file
from fedvault.shards.fingerprints import compute_fingerprint

SPEC, PAYLOAD = create_spec(Path(__file__).parents[1] / "data" / "adapters" / "llama_f32" / "trained")


def fail_directory_sync(monkeypatch, error_number):
    def sync_descriptor(descriptor, original=os.fsync):
        if stat.S_ISDIR(os.fstat(descriptor).st_mode):
            raise OSError(error_number, os.strerror(error_number))
        original(descriptor)

    monkeypatch.setattr(os, "fsync", sync_descriptor)


def test_exports_are_written_and_other_files_still_need_the_fsync(tmp_path, monkeypatch):
    fail_directory_sync(monkeypatch, errno.EINVAL)
    for _ in ("create", "replace"):
        save_adapter(tmp_path / "new" / "model", PAYLOAD, SPEC)
        assert create_spec(tmp_path / "new" / "model") == (SPEC, PAYLOAD)
    results.Update(1, "north", compute_fingerprint(PAYLOAD).hex(), 0, PAYLOAD, SPEC).save(tmp_path / "update")
    writer.write_new_file(tmp_path / "records" / "record", bytes(PAYLOAD))
    with writer.stage_bundle(tmp_path / "bundle") as directory:
        write_file(directory / "payload", PAYLOAD)
    assert {(tmp_path / name).read_bytes() for name in ("update", "records/record", "bundle/payload")} == {
        bytes(PAYLOAD)
    }
    with pytest.raises(DurabilityError):
        write_file(tmp_path / "key", b"secret")


def test_other_failure_of_a_directory_fsync_is_an_error(tmp_path, monkeypatch):
    fail_directory_sync(monkeypatch, errno.EIO)
    with pytest.raises(UnavailableError):
        save_adapter(tmp_path / "model", PAYLOAD, SPEC)
