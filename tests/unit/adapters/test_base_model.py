import json
import shutil

import msgspec
import numpy as np
import pytest
from blake3 import blake3
from safetensors.numpy import load_file, save_file

from fedvault import IntegrityError, InvalidInputError
from fedvault.adapters.base_model import compute_base_digest, get_base_digest, replace_base_digest
from fedvault.adapters.reader import build_payload, create_spec
from fedvault.adapters.writer import has_saved_config, save_adapter
from fedvault.founding.ceremony import check_model
from fedvault.home.directory import read_genesis
from tests.cluster.harness import SMALL_MODEL, run_cli

BASE_MODEL = SMALL_MODEL.parent / "base_model"


@pytest.fixture
def tensors():
    return load_file(BASE_MODEL / "model.safetensors")


def test_digest_follows_the_documented_format(tensors):
    entries = [(name, "F32", item.shape, blake3(item.tobytes()).digest()) for name, item in tensors.items()]
    expected = blake3(b"fedvault/2/base-model\0" + msgspec.msgpack.encode(sorted(entries))).hexdigest()
    assert compute_base_digest(BASE_MODEL) == expected


def test_division_into_files_has_no_effect(tensors, tmp_path):
    weight_map = {name: f"{index % 2}.safetensors" for index, name in enumerate(tensors)}
    for file_name in set(weight_map.values()):
        part = {name: values for name, values in tensors.items() if weight_map[name] == file_name}
        save_file(part, tmp_path / file_name, metadata={"part": file_name})
    (tmp_path / "model.safetensors.index.json").write_text(json.dumps({"weight_map": weight_map}))
    assert compute_base_digest(tmp_path) == compute_base_digest(BASE_MODEL)


@pytest.mark.parametrize(
    ("file_name", "content", "message"),
    [
        ("model.safetensors", (BASE_MODEL / "model.safetensors").read_bytes()[:-1], "truncated"),
        ("model.safetensors", b"version https://git-lfs", "Git LFS"),
        ("model.safetensors.index.json", b"[]", "invalid index"),
        ("model.safetensors.index.json", b'{"weight_map": {"a": "absent"}}', "absent: No such file"),
    ],
    ids=["truncated", "pointer", "invalid_index", "missing_file"],
)
def test_damaged_checkpoint_is_refused(tmp_path, file_name, content, message):
    (tmp_path / file_name).write_bytes(content)
    with pytest.raises(InvalidInputError, match=message):
        compute_base_digest(tmp_path)


def test_saved_model_omits_the_digest_and_meets_the_spec(tmp_path):
    spec, payload = create_spec(SMALL_MODEL)
    pinned = replace_base_digest(spec, "ab" * 32)
    save_adapter(tmp_path, payload, pinned)
    assert (tmp_path / "adapter_config.json").read_text() == spec.adapter_config
    assert build_payload(tmp_path, pinned) == payload
    assert has_saved_config(tmp_path, pinned)
    (tmp_path / "adapter_config.json").write_text("{}")
    assert not has_saved_config(tmp_path, pinned)


def test_founding_pins_the_base_and_approval_compares_it(tensors, tmp_path):
    result = run_cli("cluster", "init", tmp_path / "c", "--model", SMALL_MODEL, "--base-model", BASE_MODEL)
    genesis, digest = read_genesis(tmp_path / "c" / "genesis.json"), compute_base_digest(BASE_MODEL)
    assert get_base_digest(genesis.spec) == digest
    assert f"example-org/tiny-llama, digest {digest}" in result.stdout

    spec, payload = create_spec(SMALL_MODEL)
    check_model(genesis, spec, payload)
    check_model(genesis, replace_base_digest(spec, digest), payload)
    values = tensors["model.norm.weight"]
    values[-1] = np.nextafter(values[-1], np.float32(np.inf))
    save_file(tensors, tmp_path / "model.safetensors")
    with pytest.raises(IntegrityError, match=f"base model has the digest .*, expected {digest}"):
        check_model(genesis, replace_base_digest(spec, compute_base_digest(tmp_path)), payload)


def test_local_base_path_is_pinned_with_a_warning(tmp_path):
    config_path = shutil.copytree(SMALL_MODEL, tmp_path / "model") / "adapter_config.json"
    config_path.write_text(config_path.read_text().replace("example-org/tiny-llama", str(BASE_MODEL)))
    result = run_cli("cluster", "init", tmp_path / "c", "--model", tmp_path / "model")
    assert "names the local path" in result.stderr
    assert compute_base_digest(BASE_MODEL) in result.stdout


def test_missing_base_is_reported(tmp_path):
    command = ("cluster", "init", tmp_path / "c", "--model", SMALL_MODEL)
    assert "has no model.safetensors" in run_cli(*command, "--base-model", tmp_path, expected_status=2).stderr
    result = run_cli(*command)
    assert "neither pins nor checks" in result.stderr
    assert "not pinned" in result.stdout


def test_approver_with_the_checkpoint_refuses_an_unpinned_genesis(tmp_path):
    run_cli("cluster", "init", tmp_path / "c", "--model", SMALL_MODEL)
    genesis, (spec, payload) = read_genesis(tmp_path / "c" / "genesis.json"), create_spec(SMALL_MODEL)
    with pytest.raises(IntegrityError, match="pins no base model"):
        check_model(genesis, replace_base_digest(spec, compute_base_digest(BASE_MODEL)), payload)


def test_checkpoint_that_differs_from_the_model_card_is_pinned_only_on_request(tmp_path):
    config_path = shutil.copytree(SMALL_MODEL, tmp_path / "model") / "adapter_config.json"
    config_path.write_text(config_path.read_text().replace("example-org/tiny-llama", str(BASE_MODEL)))
    (tmp_path / "model" / "README.md").write_text(f'| Base model digest | `"{"ab" * 32}"` |\n')
    command = ("cluster", "init", tmp_path / "c", "--model", tmp_path / "model")
    assert f"names {'ab' * 32}" in run_cli(*command, expected_status=2).stderr
    assert compute_base_digest(BASE_MODEL) in run_cli(*command, "--base-model", BASE_MODEL).stdout
