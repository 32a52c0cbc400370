"""No change to an export passes, and the failure names its check."""

import os
import shutil
import stat
import subprocess
import sys

import pytest
from msgspec.structs import replace

from fedvault.audit import bundle, writer
from fedvault.audit.checks import Check, CheckError
from fedvault.audit.verify import verify_export
from fedvault.errors import InvalidInputError
from fedvault.formats.blocks import Anchor
from fedvault.formats.encoding import encode
from fedvault.formats.round_records import RevocationRecord
from fedvault.ledger import proofs
from tests.support.bundles import AuditedConsortium, read_ledger_files, write_ledger_files
from tests.support.repair import get_entry
from tests.support.tampering import assert_every_byte_matters, get_failed_check


@pytest.fixture(scope="module")
def consortium():
    consortium = AuditedConsortium()
    consortium.finish_round()
    consortium.revoke(consortium.submit(0))
    consortium.finish_round()
    consortium.submit(1)
    return consortium


@pytest.fixture
def directory(consortium, tmp_path):
    directory = consortium.export_rounds(tmp_path / "bundle", 2)
    assert verify_export(directory, consortium.genesis).round == 2
    return directory


@pytest.mark.parametrize("name", [bundle.PROOF_FILE_NAME, bundle.BLOCKS_FILE_NAME])
def test_every_byte_of_the_ledger_files_matters(consortium, directory, name):
    assert_every_byte_matters(directory / name, directory, consortium)


def test_every_payload_matters(consortium, directory):
    paths = list((directory / "payloads").iterdir())
    assert len(paths) == 5
    for path in paths:
        assert_every_byte_matters(path, directory, consortium, step=13)
        original = path.read_bytes()
        path.write_bytes(original[:-1] + bytes([original[-1] ^ 1]))
        assert get_failed_check(directory, consortium) == Check.FINGERPRINTS
        path.unlink()
        assert get_failed_check(directory, consortium) == Check.FILES
        path.write_bytes(original)


@pytest.mark.parametrize("member", ["member-00", ""], ids=["update", "model"])
def test_every_byte_of_a_record_file_matters(consortium, tmp_path, member):
    path = consortium.export_record(
        tmp_path / "certificate", get_entry(consortium.ledger, 1, member).ledger_index
    )
    assert_every_byte_matters(path, path, consortium)


def test_every_byte_of_a_ledger_proof_matters(consortium, tmp_path):
    directory = consortium.export_ledger(tmp_path / "ledger")
    assert_every_byte_matters(directory / bundle.PROOF_FILE_NAME, directory, consortium, step=3)


@pytest.mark.parametrize(
    "name",
    ["notes.txt", ".hidden", "payloads/README.md", f"payloads/{'0' * 64}.safetensors", "x/", "README/"],
)
def test_added_entry_fails(consortium, directory, name):
    (directory / name).mkdir() if name.endswith("/") else (directory / name).touch()
    assert get_failed_check(directory, consortium) == Check.FILES


@pytest.mark.parametrize("name", [bundle.PROOF_FILE_NAME, bundle.BLOCKS_FILE_NAME])
def test_missing_or_special_ledger_file_fails(consortium, directory, name):
    (directory / name).unlink()
    assert get_failed_check(directory, consortium) == Check.FORMAT
    os.mkfifo(directory / name)
    assert get_failed_check(directory, consortium) == Check.FORMAT


def test_special_payload_file_fails_without_blocking(consortium, directory):
    path = next((directory / "payloads").iterdir())
    path.unlink()
    os.mkfifo(path)
    assert get_failed_check(directory, consortium) == Check.FILES


def test_readme_is_ignored(consortium, directory):
    (directory / "README.md").write_text("changed")
    assert verify_export(directory, consortium.genesis).matches
    (directory / "README.md").unlink()
    assert verify_export(directory, consortium.genesis).matches


def test_non_canonical_encoding_fails(consortium, directory):
    path = directory / bundle.PROOF_FILE_NAME
    data = path.read_bytes().removeprefix(bundle.BUNDLE_MAGIC)
    assert data[0] == 0x96
    path.write_bytes(bundle.BUNDLE_MAGIC + b"\xdc\x00\x06" + data[1:])
    assert get_failed_check(directory, consortium) == Check.FORMAT


def test_unknown_version_is_named(consortium, directory):
    path = directory / bundle.PROOF_FILE_NAME
    path.write_bytes(path.read_bytes().replace(b"bundle 1", b"bundle 2", 1))
    with pytest.raises(CheckError, match=r"fedvault bundle 2.*expected.*fedvault bundle 1"):
        verify_export(directory, consortium.genesis)


def test_another_genesis_fails(consortium, directory):
    other = AuditedConsortium(name="other")
    assert get_failed_check(directory, other) == Check.CONSORTIUM
    proof, blocks = read_ledger_files(directory)
    write_ledger_files(directory, replace(proof, consortium_id=other.consortium_id), blocks)
    assert get_failed_check(directory, other) == Check.FINALIZATION


@pytest.mark.parametrize("signers", [range(2), range(4)], ids=["too_few", "surplus"])
def test_finalization_needs_exactly_a_quorum(consortium, directory, signers):
    proof, blocks = read_ledger_files(directory)
    commit = consortium.create_commit_proof(proof.anchor.commit.header, signers=signers)
    write_ledger_files(directory, replace(proof, anchor=Anchor((), commit)), blocks)
    assert get_failed_check(directory, consortium) == Check.FINALIZATION


@pytest.mark.parametrize("method", ["drop_block", "drop_record", "rewrite_header"])
def test_hidden_revocation_fails(consortium, directory, method):
    proof, blocks = read_ledger_files(directory)
    index = next(i for i, block in enumerate(blocks) if isinstance(block.records[0], RevocationRecord))
    empty_header = replace(blocks[index].header, record_count=0, records_root=proofs.compute_records_root([]))
    blocks[index : index + 1] = {
        "drop_block": [],
        "drop_record": [replace(blocks[index], records=())],
        "rewrite_header": [replace(blocks[index], header=empty_header, records=())],
    }[method]
    write_ledger_files(directory, proof, blocks)
    assert get_failed_check(directory, consortium) == Check.INCLUSION


def test_changed_opening_fails(consortium, directory):
    proof, blocks = read_ledger_files(directory)
    opening = proof.opening
    (config,) = opening.configs
    for changes in (
        {"state": replace(opening.state, record_count=0)},
        {"configs": (config, config)},
        {"configs": ()},
        {"configs": (replace(config, rule="mean"),)},
        {"history_peaks": (opening.header.history_root,)},
    ):
        write_ledger_files(directory, replace(proof, opening=replace(opening, **changes)), blocks)
        assert get_failed_check(directory, consortium) == Check.OPENING


def test_committed_blocks_after_the_last_round_fail(consortium, directory):
    write_ledger_files(directory, *consortium.create_proof("rounds", 2, None))
    assert get_failed_check(directory, consortium) == Check.RULES


def test_ledger_export_must_be_complete(consortium, directory):
    shutil.rmtree(directory / "payloads")
    for first_round, last_height in ((1, None), (0, 3)):
        write_ledger_files(directory, *consortium.create_proof("ledger", first_round, last_height))
        assert get_failed_check(directory, consortium) == Check.INCLUSION


def test_oversized_frame_is_refused_before_it_is_read(consortium, directory):
    (directory / bundle.BLOCKS_FILE_NAME).write_bytes(b"\xff" * 4 + encode(()))
    assert get_failed_check(directory, consortium) == Check.FORMAT


def test_export_is_private(consortium, directory, tmp_path):
    record_file = consortium.export_record(tmp_path / "certificate", 1)
    for path in (directory, *directory.rglob("*"), record_file):
        assert stat.S_IMODE(path.stat().st_mode) == (0o700 if path.is_dir() else 0o600)


def test_failed_export_leaves_nothing(tmp_path):
    with (
        pytest.raises(OSError, match="No space"),
        writer.stage_bundle(tmp_path / "bundle") as staged,
    ):
        writer.write_payload(staged, bytes(32), b"plaintext")
        raise OSError(28, "No space left on device")
    assert list(tmp_path.iterdir()) == []


def test_existing_output_is_kept(consortium, directory):
    with pytest.raises(InvalidInputError, match="not an empty directory"):
        consortium.export_rounds(directory, 1)
    with pytest.raises(InvalidInputError, match="exists"):
        consortium.export_record(directory / bundle.PROOF_FILE_NAME, 1)
    assert verify_export(directory, consortium.genesis).round == 2


def test_verification_imports_no_network_code_and_no_unused_dtype():
    script = "import sys, fedvault.audit.verify; print(*sys.modules)"
    modules = subprocess.run(
        [sys.executable, "-c", script], capture_output=True, check=True, text=True
    ).stdout
    forbidden = (
        "fedvault.network",
        "fedvault.client",
        "fedvault.services",
        "fedvault.shards",
        "ssl",
        "asyncio",
        "ml_dtypes",
    )
    assert "fedvault.ledger.rules" in modules.split()
    allowed = {"fedvault.shards", "fedvault.shards.fingerprints"}
    assert {name for name in modules.split() if name.startswith(forbidden)} == allowed
