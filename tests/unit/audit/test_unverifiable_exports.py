"""A verification passes only what it has checked, and fails only for a fault of the export."""

import errno
import sqlite3

import pytest
from msgspec.structs import replace

from fedvault.audit import chain, payloads, writer
from fedvault.audit.checks import CheckError
from fedvault.audit.verify import verify_export
from fedvault.cli.audit_text import format_report
from tests.support.bundles import AuditedConsortium, read_ledger_files


def test_bundle_does_not_pass_an_exclusion_that_it_cannot_check(tmp_path):
    consortium = AuditedConsortium()
    for index in range(4):
        consortium.submit(index)
    consortium.close()
    consortium.exclude_unreadable("member-03")
    consortium.certify(consortium.aggregate())
    report = verify_export(consortium.export_rounds(tmp_path / "bundle", 1), consortium.genesis)
    assert report.matches is None
    assert list(format_report(report))[-1].startswith("Exclusions leave round(s) 1 partly unverified")


def test_ledger_export_with_added_retractions_fails(tmp_path):
    consortium, other = AuditedConsortium(), AuditedConsortium()
    other.revoke(other.submit(0))
    directory = consortium.export_ledger(tmp_path / "ledger")
    assert verify_export(directory, consortium.genesis).matches
    proof, _ = read_ledger_files(directory)
    writer.write_proof(directory, replace(proof, retractions=other.create_retractions(0)))
    with pytest.raises(CheckError, match="has the field `retractions`"):
        verify_export(directory, consortium.genesis)


def test_full_temporary_disk_fails_no_check(tmp_path, monkeypatch):
    consortium, connect = AuditedConsortium(), sqlite3.connect
    for _ in range(10):
        consortium.finish_round()
    directory = consortium.export_ledger(tmp_path / "ledger")

    def connect_to_full_disk(*arguments, **options):
        database = connect(*arguments, **options)
        database.execute("PRAGMA max_page_count = 4")
        return database

    monkeypatch.setattr(chain.sqlite3, "connect", connect_to_full_disk)
    with pytest.raises(OSError, match="TMPDIR") as caught:
        verify_export(directory, consortium.genesis)
    assert caught.value.errno == errno.ENOSPC


def test_read_error_of_a_payload_fails_no_check(tmp_path, monkeypatch):
    consortium = AuditedConsortium()
    consortium.finish_round()
    directory = consortium.export_rounds(tmp_path / "bundle", 1)

    def fail_read(*arguments, **options):
        raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr(payloads, "compute_slice", fail_read)
    with pytest.raises(OSError, match="Input/output error"):
        verify_export(directory, consortium.genesis)
