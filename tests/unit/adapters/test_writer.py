import errno
import os
import shutil
from pathlib import Path
from unittest import mock

import pytest

from fedvault.adapters import writer
from fedvault.adapters.reader import create_spec
from fedvault.adapters.writer import save_adapter
from fedvault.errors import InvalidInputError, UnavailableError

FAMILY = Path(__file__).parents[2] / "data" / "adapters" / "llama_f32"
SPEC, PAYLOAD = create_spec(FAMILY / "trained")


def read_tree(directory):
    return {
        path.relative_to(directory): path.is_file() and path.read_bytes() for path in directory.rglob("*")
    }


def test_saved_adapter_is_the_payload(tmp_path):
    directory = tmp_path / "new" / "model"
    for spec, payload in (create_spec(FAMILY / "reference"), (SPEC, PAYLOAD)):
        save_adapter(directory, payload, spec)
        assert (directory / "adapter_model.safetensors").read_bytes() == payload
        assert create_spec(directory) == (spec, payload)
        assert len(read_tree(tmp_path)) == 4


def test_other_files_are_kept(tmp_path, monkeypatch):
    shutil.copytree(FAMILY / "r8", tmp_path, dirs_exist_ok=True)
    before = read_tree(tmp_path)
    monkeypatch.chdir(tmp_path)
    save_adapter(".", PAYLOAD, SPEC, "card")
    after = read_tree(tmp_path)
    assert create_spec(tmp_path) == (SPEC, PAYLOAD)
    assert after.keys() == before.keys()
    assert after[Path("README.md")] == before[Path("README.md")]


def test_card_always_describes_the_saved_weights(tmp_path):
    directory = tmp_path / "model"
    for text in ("first card", "second card"):
        save_adapter(directory, PAYLOAD, SPEC, text)
        assert (directory / "README.md").read_text().splitlines()[0] == text
    save_adapter(directory, PAYLOAD, SPEC)
    assert not (directory / "README.md").exists()


def test_existing_file_is_not_replaced(tmp_path):
    (tmp_path / "notes").write_text("notes")
    with pytest.raises(InvalidInputError, match="not a directory"):
        save_adapter(tmp_path / "notes", PAYLOAD, SPEC)
    assert (tmp_path / "notes").read_text() == "notes"


@pytest.mark.parametrize("has_earlier_adapter", [False, True])
def test_full_disk_changes_nothing(tmp_path, monkeypatch, has_earlier_adapter):
    def write_small_file(path, parts):
        if len(data := b"".join(parts)) > 5000:
            raise OSError(errno.ENOSPC, "No space left on device")
        path.write_bytes(data)

    if has_earlier_adapter:
        shutil.copytree(FAMILY / "r8", tmp_path / "model")
    before = read_tree(tmp_path)
    monkeypatch.setattr(writer, "write_file", write_small_file)
    with pytest.raises(InvalidInputError, match="No space left"):
        save_adapter(tmp_path / "model", PAYLOAD, SPEC)
    assert read_tree(tmp_path) == before


def test_directory_that_another_process_creates_meanwhile_gets_the_adapter(tmp_path, monkeypatch):
    directory, write_file = tmp_path / "model", writer.write_file

    def write_after_other_process(path, data):
        shutil.copytree(FAMILY / "r8", directory, dirs_exist_ok=True)
        write_file(path, data)

    monkeypatch.setattr(writer, "write_file", write_after_other_process)
    save_adapter(directory, PAYLOAD, SPEC)
    assert create_spec(directory) == (SPEC, PAYLOAD)


def test_failed_fsync_raises_a_documented_error(tmp_path):
    with (
        mock.patch.object(os, "fsync", side_effect=OSError(errno.ENOSPC, "full")),
        pytest.raises(UnavailableError),
    ):
        save_adapter(tmp_path / "model", PAYLOAD, SPEC)


def test_temporary_directory_of_a_killed_save_is_no_adapter(tmp_path):
    shutil.copytree(FAMILY / "reference", tmp_path / ".model.0123456789abcdef.fedvault.tmp.d")
    with pytest.raises(InvalidInputError, match="there is no adapter_model"):
        create_spec(tmp_path)
    shutil.copytree(FAMILY / "trained", tmp_path / "local")
    assert create_spec(tmp_path) == (SPEC, PAYLOAD)
