import json
import os
import shutil
from pathlib import Path

import ml_dtypes
import numpy as np
import pytest
import safetensors.numpy
from hypothesis import given, settings
from hypothesis import strategies as st

from fedvault.adapters.config import check_config
from fedvault.adapters.names import normalize_name
from fedvault.adapters.payload import PayloadLayout, get_dtype
from fedvault.adapters.reader import build_payload, create_spec, open_payload
from fedvault.errors import InvalidInputError
from fedvault.formats.spec import SAFETENSORS_DTYPES, AdapterSpec, TensorSpec

CORPUS = Path(__file__).parents[2] / "data" / "adapters"
TRAINED = CORPUS / "llama_f32" / "trained"
WEIGHTS_FILE, CONFIG_FILE = "adapter_model.safetensors", "adapter_config.json"
SPEC, _ = create_spec(CORPUS / "llama_f32" / "reference")
EXPECTED_PAYLOAD = bytes(build_payload(TRAINED, SPEC))
FIRST_NAME = SPEC.tensors[0].name


@pytest.fixture
def adapter(tmp_path):
    return Path(shutil.copytree(TRAINED, tmp_path / "adapter"))


@pytest.fixture
def tensors():
    return safetensors.numpy.load_file(TRAINED / WEIGHTS_FILE)


def create_vector_spec(dtype):
    return AdapterSpec(dtype, (TensorSpec("x", (2,)),), "{}")


@pytest.mark.parametrize(
    ("key", "expected"),
    [
        ("_orig_mod.module.module.a.lora_A.site-1.weight", "a.lora_A.weight"),
        ("module._orig_mod.a._checkpoint_wrapped_module.module.lora_B.weight", "a.module.lora_B.weight"),
        ("a.lora_A.x._fsdp_wrapped_module.weight", "a.lora_A.weight"),
        ("a.lora_B.weight.bias", "a.lora_B.bias"),
        ("a.lora_embedding_A.default", "a.lora_embedding_A"),
        ("a.lora_magnitude_vector.default", "a.lora_magnitude_vector"),
        ("a.lora_magnitude_vector.weight", "a.lora_magnitude_vector"),
        ("a.lora_magnitude_vector.weight.weight", "a.lora_magnitude_vector"),
        ("head.modules_to_save.default.dense.weight", "head.dense.weight"),
        ("a.token_adapter.trainable_tokens_delta.default", "a.token_adapter.trainable_tokens_delta"),
        ("modules.not_lora_A.default.weight", "modules.not_lora_A.default.weight"),
    ],
)
def test_name_normalization(key, expected):
    assert normalize_name(key) == normalize_name(expected) == expected


@pytest.mark.parametrize(
    "convert",
    [
        np.asfortranarray,
        lambda x: x.astype(">f4"),
        lambda x: x.astype(np.float64),
        lambda x: x[::-1].copy()[::-1],
    ],
)
def test_array_representation_does_not_change_the_payload(tensors, convert):
    assert build_payload({name: convert(x) for name, x in tensors.items()}, SPEC) == EXPECTED_PAYLOAD


def test_payload_is_a_copy_in_the_output_buffer(tensors):
    output = memoryview(bytearray(b"\xff" * len(EXPECTED_PAYLOAD)))
    assert build_payload(tensors, SPEC, output=output) is output
    tensors[FIRST_NAME] += 1
    assert output == EXPECTED_PAYLOAD
    assert build_payload(TRAINED, SPEC, output=output[:-1]) == EXPECTED_PAYLOAD


def test_layout_matches_only_its_own_payloads():
    layout = PayloadLayout(SPEC)
    assert len(layout.header) % 64 == 0
    assert layout.matches(EXPECTED_PAYLOAD)
    for other in (
        EXPECTED_PAYLOAD[:-1],
        EXPECTED_PAYLOAD + b"\0",
        EXPECTED_PAYLOAD.replace(b"F32", b"I32", 1),
    ):
        assert not layout.matches(other)


@pytest.mark.parametrize("source_dtype", SAFETENSORS_DTYPES)
@pytest.mark.parametrize("spec_dtype", ["float32", "float16", "bfloat16"])
@pytest.mark.parametrize("value", [1.5, -0.0, 1 + 2**-10, 2.0**20, 2.0**-30, 0.1, 1e300, np.nan, -np.inf])
def test_conversion_is_exact_or_refused(source_dtype, spec_dtype, value):
    with np.errstate(all="ignore"):
        source = np.array([0.0, value]).astype(get_dtype(source_dtype))
        converted = source.astype(np.float64).astype(get_dtype(spec_dtype))
    spec = create_vector_spec(spec_dtype)
    if np.isfinite(float(source[1])) and float(converted[1]) == float(source[1]):
        assert build_payload({"x": source}, spec) == PayloadLayout(spec).header + converted.tobytes()
    else:
        with pytest.raises(
            InvalidInputError, match="lossy" if np.isfinite(float(source[1])) else "non-finite"
        ):
            build_payload({"x": source}, spec)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({FIRST_NAME: [[1.0]]}, "type list"),
        ({FIRST_NAME: np.zeros(3, np.int64)}, "dtype int64"),
        ({FIRST_NAME: np.zeros((3, 3), np.float32)}, r"shape \[3, 3\], expected"),
        ({"module." + FIRST_NAME: np.zeros(3, np.float32)}, "collide"),
        ({7: np.zeros(3, np.float32)}, "name 7 has type int"),
        ({"\x1b[2J": np.zeros(3, np.float32)}, "printable"),
    ],
)
def test_bad_mapping_is_refused(tensors, changes, message):
    with pytest.raises(InvalidInputError, match=message):
        build_payload(tensors | changes, SPEC)


def test_skip_checks_preserves_what_is_there(tensors):
    assert build_payload(TRAINED, SPEC, skip_checks=True) == EXPECTED_PAYLOAD
    tensors[FIRST_NAME][0, 0] = np.nan
    payload = build_payload(tensors, SPEC, skip_checks=True)
    assert PayloadLayout(SPEC).matches(payload)
    assert np.isnan(PayloadLayout(SPEC).get_elements(payload)[0])
    other = {"x": np.array([0.1, 0.2], np.float32), "empty": np.zeros(0, np.float32)}
    for spec in (SPEC, create_vector_spec("bfloat16")):
        loaded = safetensors.numpy.load(bytes(build_payload(other, spec, skip_checks=True)))
        assert {name: x.tolist() for name, x in loaded.items()} == {
            name: x.tolist() for name, x in other.items()
        }


@pytest.mark.parametrize(
    ("expected", "actual", "differing_field"),
    [
        ({}, {"r": 8.0, "use_dora": None, "rank_pattern": [], "layer_replication": {}, "bias": "none"}, None),
        ({"init_lora_weights": "eva"}, {"init_lora_weights": False, "eva_config": {"rho": 2}}, None),
        ({"init_lora_weights": "pissa"}, {"init_lora_weights": "pissa"}, None),
        ({"alpha_pattern": {"q": 4}}, {"alpha_pattern": {"q": 4.0}}, None),
        ({"target_parameters": ["a", "b"]}, {"target_parameters": ["b", "a"]}, None),
        ({"qalora_group_size": 16}, {"qalora_group_size": 32}, None),
        ({"use_qalora": True}, {"use_qalora": True, "qalora_group_size": 32}, "qalora_group_size"),
        ({"init_lora_weights": "pissa"}, {}, "init_lora_weights"),
        ({"lora_alpha": 16}, {}, "lora_alpha"),
        ({}, {"lora_alpha": "8"}, "lora_alpha"),
        ({}, {"alpha_pattern": {"q": 4}}, "alpha_pattern"),
        ({}, {"trainable_token_indices": [0]}, "trainable_token_indices"),
        ({}, {"peft_type": "ADALORA"}, "peft_type"),
        ({"use_new_method": True}, {"use_new_method": True, "new_config": None}, None),
        ({}, {"use_new_method": True}, "use_new_method"),
        ({}, {"new_config": {"size": 2}}, "new_config"),
        ({"use_new_method": True}, {}, "use_new_method"),
        ({"new_size": 2}, {"new_size": 3}, "new_size"),
    ],
)
def test_config_comparison(expected, actual, differing_field, caplog):
    spec = AdapterSpec("float32", (), json.dumps(expected))
    if differing_field is None:
        check_config(actual, spec)
        assert not caplog.records
    else:
        with pytest.raises(InvalidInputError, match=f"field '{differing_field}' is .*, expected"):
            check_config(actual, spec)


def test_only_set_unknown_fields_are_reported(caplog):
    build_payload(CORPUS / "llama_f32" / "config_newer_peft", SPEC)
    assert [record.args[0] for record in caplog.records] == ["grouped_update_size"]


@pytest.mark.parametrize(
    ("file_name", "change", "message"),
    [
        (CONFIG_FILE, lambda data: data[:-1], "invalid JSON"),
        (CONFIG_FILE, lambda data: b"[]", "expected a JSON object"),
        (CONFIG_FILE, lambda data: b"[" * 100_000, "invalid JSON"),
        (CONFIG_FILE, lambda data: data + b" " * 2**20, "limit"),
        (WEIGHTS_FILE, lambda data: b"", "empty or truncated"),
        (WEIGHTS_FILE, lambda data: data[:100], "truncated"),
        (WEIGHTS_FILE, lambda data: data + b"\0", "trailing data"),
        (WEIGHTS_FILE, lambda data: b"<!DOCTYPE html>", "not a safetensors file"),
        (WEIGHTS_FILE, lambda data: b"PK\x03\x04" + data, "pickle"),
        (WEIGHTS_FILE, lambda data: data.replace(b"F32", b"I32", 1), "dtype I32"),
        (WEIGHTS_FILE, lambda data: data.replace(b"[0,", b"[4,", 1), "data_offsets"),
    ],
)
def test_damaged_file_is_named(adapter, file_name, change, message):
    path = adapter / file_name
    path.write_bytes(change(path.read_bytes()))
    with pytest.raises(InvalidInputError, match=f"{file_name}: .*{message}"):
        build_payload(adapter, SPEC)


def test_directory_variants(adapter, tmp_path):
    config_path = adapter / CONFIG_FILE
    config_path.write_text(config_path.read_text(), encoding="utf-16")
    shutil.copytree(CORPUS / "llama_f32" / "r8", adapter / "checkpoint-1")
    (adapter / "adapter_model.bin").write_bytes(b"stale")
    for path in (adapter, str(adapter), adapter / WEIGHTS_FILE, tmp_path):
        assert build_payload(path, SPEC) == EXPECTED_PAYLOAD
    config_path.unlink()
    for path, message in [
        (adapter, f"{CONFIG_FILE}: the file is missing"),
        (tmp_path / "x", "no such directory"),
    ]:
        with pytest.raises(InvalidInputError, match=message):
            build_payload(path, SPEC)


def test_file_modified_during_the_read_is_refused(adapter):
    reader = open_payload(adapter, SPEC)
    os.utime(adapter / WEIGHTS_FILE, ns=(1, 1))
    with pytest.raises(InvalidInputError, match="changed"):
        reader.elements[:1]


@settings(max_examples=300)
@given(
    offset=st.integers(0, 3000), value=st.one_of(st.sampled_from(b'0123456789-[]{},"'), st.integers(0, 255))
)
def test_parser_accepts_only_what_the_library_accepts(tmp_path_factory, offset, value):
    data = bytearray(EXPECTED_PAYLOAD)
    data[offset] = value
    directory = tmp_path_factory.getbasetemp() / "mutated"
    directory.mkdir(exist_ok=True)
    (directory / WEIGHTS_FILE).write_bytes(data)
    try:
        payload = build_payload(directory, SPEC, skip_checks=True)
    except InvalidInputError:
        return
    expected = {normalize_name(key): tensor for key, tensor in safetensors.deserialize(bytes(data))}
    assert dict(safetensors.deserialize(bytes(payload))) == expected


def test_spec_of_mixed_dtypes_is_float32(adapter, tensors):
    tensors[FIRST_NAME] = tensors[FIRST_NAME].astype(ml_dtypes.bfloat16)
    safetensors.numpy.save_file(tensors, adapter / WEIGHTS_FILE)
    assert create_spec(adapter)[0].dtype == "float32"


def test_model_of_a_16_bit_spec_is_float32():
    reference = CORPUS / "llama_bf16" / "reference"
    spec, model = create_spec(reference)
    update_elements = PayloadLayout(spec).get_elements(build_payload(reference, spec))
    assert spec.dtype == "bfloat16"
    assert np.array_equal(
        PayloadLayout(spec, "float32").get_elements(model), update_elements.astype(np.float32)
    )


@pytest.mark.parametrize("name", ["diverged", "forty_byte_file", "partitioned_parameters"])
def test_bad_reference_defines_no_spec(name):
    with pytest.raises(InvalidInputError, match=name):
        create_spec(CORPUS / "llama_f32" / name)


def write_config(adapter, **fields):
    path = adapter / CONFIG_FILE
    path.write_text(json.dumps(json.loads(path.read_text()) | fields))


def test_spec_keeps_the_order_of_patterns(adapter):
    """PEFT uses the first pattern that matches a module."""
    write_config(adapter, alpha_pattern={"q_proj": 4, ".*": 32}, rank_pattern={"q_proj": 4, ".*": 4})
    config = json.loads(create_spec(adapter)[0].adapter_config)
    assert list(config["alpha_pattern"]) == list(config["rank_pattern"]) == ["q_proj", ".*"]


def test_order_of_patterns_is_refused_only_if_it_changes_an_alpha(adapter):
    write_config(adapter, alpha_pattern={"q_proj": 4, "v_proj": 2, ".*": 32})
    spec, _ = create_spec(adapter)
    write_config(adapter, alpha_pattern={"v_proj": 2, "q_proj": 4, ".*": 32})
    build_payload(adapter, spec)
    write_config(adapter, alpha_pattern={"v_proj": 2, ".*": 32, "q_proj": 4})
    with pytest.raises(InvalidInputError, match=r"'alpha_pattern' gives \S+q_proj the alpha 32, expected 4"):
        build_payload(adapter, spec)


@pytest.mark.parametrize(
    "initializer",
    ["pissa_niter_4", "corda", "astra", "lora_ga", "loftq", "method_of_a_later_peft", ["pissa"]],
)
def test_model_with_an_irreproducible_initializer_is_refused(adapter, initializer):
    write_config(adapter, init_lora_weights=initializer)
    with pytest.raises(InvalidInputError, match="different base weights"):
        create_spec(adapter)


def test_model_with_kasa_is_refused(adapter):
    write_config(adapter, kasa_config={"beta": 1e-4})
    with pytest.raises(InvalidInputError, match="KaSA changes the base weights"):
        create_spec(adapter)


def test_existing_spec_with_an_irreproducible_initializer_accepts_updates(adapter):
    write_config(adapter, init_lora_weights="lora_ga")
    spec = AdapterSpec(SPEC.dtype, SPEC.tensors, (adapter / CONFIG_FILE).read_text())
    assert build_payload(adapter, spec) == EXPECTED_PAYLOAD


def test_refusal_of_fused_experts_names_the_transformers_version():
    module = "base_model.model.model.layers.0.mlp.experts"
    spec = AdapterSpec("float32", (TensorSpec(f"{module}.0.up_proj.lora_A.weight", (1,)),), "{}")
    with pytest.raises(InvalidInputError, match="Transformers 4 has a LoRA pair for each expert"):
        build_payload({f"{module}.lora_A.weight": np.zeros(1, np.float32)}, spec)
    with pytest.raises(InvalidInputError, match="Transformers 4 has a LoRA pair for each expert"):
        check_config({"target_parameters": ["gate_up_proj"]}, spec)
