import dataclasses
import json
import re
import shutil
import sys
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from blake3 import blake3
from msgspec.structs import replace
from safetensors.numpy import load_file, save_file

from fedvault import IntegrityError, InvalidInputError
from fedvault.adapters.base_config import read_base_config
from fedvault.adapters.base_model import (
    compute_base_digest,
    describe_missing_checkpoint,
    get_base_config,
    get_base_digest,
    replace_base_digest,
)
from fedvault.adapters.reader import build_payload, create_spec
from fedvault.adapters.writer import has_saved_config, save_adapter
from fedvault.cli.model_options import load_pinned_model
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


def test_founding_pins_the_config_and_approval_compares_it(tmp_path):
    run_cli("cluster", "init", tmp_path / "c", "--model", SMALL_MODEL, "--base-model", BASE_MODEL)
    genesis, (spec, payload) = read_genesis(tmp_path / "c" / "genesis.json"), create_spec(SMALL_MODEL)
    digest, config = compute_base_digest(BASE_MODEL), read_base_config(BASE_MODEL)
    assert get_base_config(genesis.spec) == config and config["hidden_act"] == "silu"
    check_model(genesis, replace_base_digest(spec, digest, config | {"transformers_version": "9"}), payload)
    with pytest.raises(IntegrityError, match='hidden_act is "gelu", expected "silu"'):
        check_model(genesis, replace_base_digest(spec, digest, config | {"hidden_act": "gelu"}), payload)
    unpinned = replace(genesis, spec=replace_base_digest(spec, digest))
    with pytest.raises(IntegrityError, match="pins no config"):
        check_model(unpinned, genesis.spec, payload)


def test_saved_model_keeps_both_pins_without_the_checkpoint(cluster, tmp_path):
    model = cluster.get_client().get_model()
    spec = replace_base_digest(model.spec, "ab" * 32, {"model_type": "`a|b<\n", "rope_theta": 5e5})
    dataclasses.replace(model, spec=spec).save(tmp_path / "saved")
    assert "base_model_config" not in (tmp_path / "saved" / "adapter_config.json").read_text()
    assert load_pinned_model(tmp_path / "saved", None, None)[0] == spec


@pytest.mark.parametrize(
    ("file_name", "expected"),
    [
        ("pytorch_model.bin", "only pytorch_model.bin. Convert it"),
        ("model.fp16.safetensors", "only model.fp16.safetensors"),
        ("consolidated.safetensors", "only consolidated.safetensors"),
        ("model-q4.gguf", "only model-q4.gguf"),
        ("onnx/model.onnx", "only model.onnx"),
        ("text_encoder/model.safetensors", "subfolder is in .*/text_encoder$"),
    ],
)
def test_missing_checkpoint_names_the_storage_format(tmp_path, file_name, expected):
    (tmp_path / file_name).parent.mkdir(exist_ok=True)
    (tmp_path / file_name).touch()
    assert re.search(expected, describe_missing_checkpoint(tmp_path))
    assert "is a file" in describe_missing_checkpoint(tmp_path / file_name)


def test_missing_checkpoint_names_the_cache_and_its_files(tmp_path, monkeypatch):
    monkeypatch.setitem(sys.modules, "huggingface_hub.constants", None)
    assert "huggingface_hub, which reads the cache, is not installed" in describe_missing_checkpoint("a/b")
    monkeypatch.setitem(sys.modules, "huggingface_hub.constants", SimpleNamespace(HF_HUB_CACHE=str(tmp_path)))
    assert f"cache {tmp_path}, which HF_HOME selects" in describe_missing_checkpoint("a/b")
    (snapshot := tmp_path / "models--a--b" / "snapshots" / "commit").mkdir(parents=True)
    (snapshot / "pytorch_model.bin").touch()
    assert "only pytorch_model.bin" in describe_missing_checkpoint("a/b")


@pytest.mark.parametrize(
    "fields",
    [
        {"r": "4"},
        {"r": 4.0},
        {"r": 0},
        {"r": 5},
        {"lora_alpha": "8"},
        {"lora_dropout": 2},
        {"use_dora": "false"},
        {"bias": "None"},
        {"target_modules": {"q_proj": 1}},
        {"rank_pattern": {"q_proj": "4"}},
        {"modules_to_save": "lm_head"},
    ],
    ids=str,
)
def test_model_0_with_a_config_that_peft_cannot_load_is_refused(tmp_path, fields):
    path = shutil.copytree(SMALL_MODEL, tmp_path / "model") / "adapter_config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | fields))
    with pytest.raises(InvalidInputError, match=f"fields? '{next(iter(fields))}'"):
        create_spec(path.parent)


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
