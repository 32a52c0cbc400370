"""Whole models as model 0, update and output, checked with the safetensors library alone."""

import base64
import json
import shutil
import tracemalloc
import zlib
from functools import partial
from types import SimpleNamespace

import ml_dtypes
import numpy as np
import pytest
import safetensors
from hypothesis import given, settings
from hypothesis import strategies as st
from safetensors.numpy import save_file

from fedvault.adapters.base_config import read_base_config
from fedvault.adapters.config import check_initial_config
from fedvault.adapters.exports import decode_tensors
from fedvault.adapters.payload import PayloadFile, PayloadLayout
from fedvault.adapters.payload_files import read_model_fingerprint
from fedvault.adapters.reader import build_payload, create_spec, open_initial_model, open_payload
from fedvault.adapters.writer import save_adapter
from fedvault.errors import IntegrityError, InvalidInputError
from fedvault.formats.model_formats import get_model_format
from fedvault.formats.spec import AdapterSpec
from fedvault.founding.ceremony import check_model
from tests.cluster.harness import SMALL_MODEL
from tests.support.state_dicts import CONFIG, create_state, load_state, save_checkpoint

STATE = create_state()


def describe_state(state):
    return {name: (values.dtype, values.shape, values.tobytes()) for name, values in state.items()}


@pytest.fixture
def spec(tmp_path):
    return create_spec(save_checkpoint(tmp_path / "model-0", STATE))[0]


@pytest.mark.parametrize("shard_count", [1, 3])
def test_saved_checkpoint_equals_model_0(tmp_path, shard_count):
    spec, payload = create_spec(save_checkpoint(tmp_path / "model-0", STATE, shard_count))
    (tmp_path / "payload").write_bytes(payload)
    save_checkpoint(tmp_path / "output", create_state(1), 2)
    save_adapter(tmp_path / "output", PayloadFile(tmp_path / "payload"), spec)
    assert sorted(path.name for path in (tmp_path / "output").iterdir()) == [
        "config.json",
        "model.safetensors",
    ]
    assert describe_state(load_state(tmp_path / "output" / "model.safetensors")) == describe_state(STATE)
    assert json.loads((tmp_path / "output" / "config.json").read_text()) == CONFIG
    assert create_spec(tmp_path / "output") == (spec, payload)


@pytest.mark.parametrize(
    ("output", "file"), [("a/b.safetensors", "a/b.safetensors"), ("a", "a/model.safetensors")]
)
def test_saved_state_dict_equals_model_0(tmp_path, output, file):
    save_file(STATE, tmp_path / "state.safetensors")
    spec, payload = create_spec(tmp_path / "state.safetensors")
    save_adapter(tmp_path / output, payload, spec)
    assert describe_state(load_state(tmp_path / file)) == describe_state(STATE)
    assert build_payload(tmp_path / output, spec) == payload


def test_payload_has_each_floating_point_tensor_once_divided_by_its_scale(spec):
    tensors = PayloadLayout(spec).get_tensors(build_payload(STATE, spec))
    scales = {
        "fresh.running_var": 1024,
        "fresh.running_mean": 32,
        "norm.running_var": 4096,
        "norm.running_mean": 64,
    }
    absent = {"lm_head.weight", "norm.num_batches_tracked", "position_ids", "is_visible", "causal_mask"}
    assert tensors.keys() == STATE.keys() - absent
    for name, values in tensors.items():
        assert np.array_equal(values, STATE[name].astype(np.float32) / scales.get(name, 1))
    decoded = decode_tensors(spec, tensors)
    assert decoded.keys() == STATE.keys()
    assert all(np.array_equal(decoded[name], STATE[name]) for name in STATE)


@pytest.mark.parametrize("value", [-1e-30, -3e38, 3e38])
def test_any_finite_payload_gives_finite_tensors_and_nonnegative_variances(tmp_path, spec, value):
    layout = PayloadLayout(spec)
    layout.get_elements(payload := layout.create_buffer())[:] = value
    save_adapter(tmp_path / "output", payload, spec)
    for state in (
        load_state(tmp_path / "output" / "model.safetensors"),
        decode_tensors(spec, layout.get_tensors(payload)),
    ):
        assert all(np.isfinite(state[tensor.name].astype(np.float32)).all() for tensor in spec.tensors)
        assert min(state["norm.running_var"].min(), state["fresh.running_var"].min()) >= 0
        assert (state["norm.running_mean"] < 0).all() == (value < 0)


@settings(max_examples=200, derandomize=True)
@given(st.data())
def test_any_range_equals_that_of_the_whole_payload(tmp_path_factory, data):
    directory = tmp_path_factory.getbasetemp() / "ranges"
    spec, payload = create_spec(directory if directory.exists() else save_checkpoint(directory, STATE, 3))
    strided = {name: values.copy(order="F") for name, values in STATE.items()}
    reader = open_payload(data.draw(st.sampled_from([directory, strided])), spec)
    offsets = slice(*data.draw(st.lists(st.integers(0, len(payload) + 9), min_size=2, max_size=2)))
    assert reader[offsets] == payload[offsets]
    indexes = slice(offsets.start // 4, offsets.stop // 4)
    assert np.array_equal(reader.elements[indexes], reader.layout.get_elements(payload)[indexes])


def remove_tensors(*names):
    return {name: values for name, values in STATE.items() if name not in names}


EQUIVALENT_STATES = {
    "compiled": {f"_orig_mod.{name}": values for name, values in STATE.items()},
    "distributed": {f"module._orig_mod.{name}": values for name, values in STATE.items()},
    "float64": {
        name: item.astype(np.float64) if item.dtype.kind in "fV" else item for name, item in STATE.items()
    },
    "counted": STATE | {"norm.num_batches_tracked": np.array(99)},
    "no_buffers": remove_tensors("position_ids", "norm.num_batches_tracked"),
    "other_counter": STATE | {"step": np.array(7)},
    "no_head": remove_tensors("lm_head.weight"),
    "no_embedding": remove_tensors("embed.weight"),
    "third_name": STATE | {"decoder.weight": STATE["embed.weight"]},
}


@pytest.mark.parametrize("name", EQUIVALENT_STATES)
def test_equivalent_update_has_the_same_payload(tmp_path, spec, name, caplog):
    state, expected = EQUIVALENT_STATES[name], build_payload(STATE, spec)
    assert build_payload(state, spec) == expected
    assert build_payload(save_checkpoint(tmp_path / "update", state, 2), spec) == expected
    assert not caplog.messages


def test_wrapped_model_0_has_the_spec_of_the_unwrapped_one(tmp_path, spec):
    assert create_spec(save_checkpoint(tmp_path / "wrapped", EQUIVALENT_STATES["distributed"]))[0] == spec


def test_submodule_named_module_keeps_its_name(tmp_path):
    state = {"module.weight": np.ones(4, np.float32), "n_averaged": np.array(3)}
    save_file(state, tmp_path / "averaged.safetensors")
    assert [item.name for item in create_spec(tmp_path / "averaged.safetensors")[0].tensors] == [
        "module.weight"
    ]


def test_changed_integer_buffer_is_ignored_with_a_warning(spec, caplog):
    assert build_payload(STATE | {"position_ids": STATE["position_ids"] + 1}, spec) == build_payload(
        STATE, spec
    )
    assert len(caplog.messages) == 1 and "position_ids" in caplog.text


def test_changed_flag_and_range_observer_are_ignored_with_a_warning(tmp_path, caplog):
    scalars = {"is_initialized": np.array(False), "observer.min_val": np.array(np.inf, np.float32)}
    spec, payload = create_spec(save_checkpoint(tmp_path / "scalars", STATE | scalars))
    assert build_payload(STATE | scalars, spec) == payload and not caplog.messages
    scalars = {"is_initialized": np.array(True), "observer.min_val": np.array(-2, np.float32)}
    assert build_payload(STATE | scalars, spec) == payload
    assert "is_initialized" in caplog.text and "observer.min_val" in caplog.text


def test_changed_integer_scalar_is_ignored_with_a_warning_unless_it_counts_batches(tmp_path, caplog):
    state = STATE | {"initialized": np.array(0, np.uint8)}
    spec, payload = create_spec(save_checkpoint(tmp_path / "scalars", state))
    changes = {"initialized": np.array(1, np.uint8), "norm.num_batches_tracked": np.array(7)}
    assert build_payload(state | changes, spec) == payload
    assert "initialized" in caplog.text and "num_batches_tracked" not in caplog.text


def test_equal_tensors_that_may_be_copies_stay_separate(tmp_path):
    names = ["online.embed.weight", "target.embed.weight", "layers.0.weight", "layers.1.weight"]
    save_file({name: STATE["embed.weight"].copy() for name in names}, tmp_path / "copies.safetensors")
    assert len(create_spec(tmp_path / "copies.safetensors")[0].tensors) == 4


def test_tie_in_the_metadata_of_save_model_is_kept(tmp_path):
    save_file(
        remove_tensors("lm_head.weight"), tmp_path / "a.safetensors", {"lm_head.weight": "embed.weight"}
    )
    spec, payload = create_spec(tmp_path / "a.safetensors")
    assert build_payload(remove_tensors("embed.weight"), spec) == payload
    save_adapter(tmp_path / "b.safetensors", payload, spec)
    with safetensors.safe_open(tmp_path / "b.safetensors", "numpy") as file:
        assert file.metadata()["lm_head.weight"] == "embed.weight" and "lm_head.weight" not in set(
            file.keys()
        )


@pytest.mark.parametrize(
    ("state", "message"),
    [
        (
            STATE | {"lm_head.weight": STATE["embed.weight"] * 2},
            "lm_head.weight and embed.weight differ.*tie",
        ),
        (STATE | {"decoder.weight": STATE["embed.weight"] * 2}, "decoder.weight.*untied"),
        (STATE | {"temperature": np.array(0.1)}, "temperature has dtype float64.*lossy"),
        (STATE | {"temperature": np.array(np.nan, ml_dtypes.bfloat16)}, "temperature has the non-finite"),
        (STATE | {"temperature": np.array(1)}, "temperature has dtype I64"),
        (remove_tensors("norm.running_var"), r"1 missing tensor \(norm.running_var"),
    ],
)
def test_bad_update_is_refused(tmp_path, spec, state, message):
    with pytest.raises(InvalidInputError, match=message):
        build_payload(save_checkpoint(tmp_path / "update", state), spec)


@pytest.mark.parametrize(
    ("state", "message"),
    [
        (STATE | {"temperature": np.array(0.5)}, r"1 float64 tensor \(temperature\).*model.float"),
        (STATE | {"temperature": np.array(np.nan, np.float32)}, "temperature has the non-finite"),
        (STATE | {"codes": np.random.default_rng(0).integers(0, 256, 2**20, np.uint8)}, "codes.*quantized"),
        ({"position_ids": STATE["position_ids"]}, "no tensors to train"),
    ],
)
def test_bad_model_0_is_refused(tmp_path, state, message):
    with pytest.raises(InvalidInputError, match=message):
        create_spec(save_checkpoint(tmp_path / "model-0", state))


def test_model_past_the_limit_is_refused_by_its_header(tmp_path):
    header = json.dumps({"weight": {"dtype": "BF16", "shape": [2**36], "data_offsets": [0, 2**37]}}).encode()
    with (tmp_path / "large.safetensors").open("wb") as file:
        file.write(len(header).to_bytes(8, "little") + header)
        file.truncate(file.tell() + 2**37)
    with pytest.raises(InvalidInputError, match=f"{2**36} floating-point values, expected at most {2**30}"):
        open_initial_model(tmp_path / "large.safetensors")


def replace_with_pickle(directory):
    for path in directory.glob("model*"):
        path.unlink()
    (directory / "pytorch_model.bin").write_bytes(b"PK\x03\x04")


def replace_text(path, old, new):
    path.write_text(path.read_text().replace(old, new))


SHARD, INDEX = "model-00002-of-00003.safetensors", "model.safetensors.index.json"


@pytest.mark.parametrize(
    ("damage", "message"),
    [
        (lambda path: (path / SHARD).unlink(), f"{SHARD}: this shard is missing"),
        (
            lambda path: (path / "model-00001-of-00002.safetensors").touch(),
            "of-00002.*does not list this shard",
        ),
        (lambda path: (path / INDEX).unlink(), f"{INDEX} is missing"),
        (lambda path: save_file(STATE, path / SHARD), f"{SHARD}: the shard and {INDEX} disagree"),
        (lambda path: save_file(STATE, path / "model.safetensors"), "both model.safetensors and shards"),
        (lambda path: replace_text(path / INDEX, SHARD, f"../update/{SHARD}"), "expected a file name"),
        (
            lambda path: replace_text(path / "config.json", "gelu", "relu"),
            'activation is "relu", expected "gelu"',
        ),
        (
            lambda path: replace_text(path / "config.json", '"0"', '"2"'),
            "gives 'benign' the index 2, expected 0",
        ),
        (replace_with_pickle, "pytorch_model.bin: this is a pickle file"),
    ],
)
def test_damaged_checkpoint_is_refused(tmp_path, spec, damage, message):
    damage(save_checkpoint(tmp_path / "update", STATE, 3))
    with pytest.raises(InvalidInputError, match=message):
        build_payload(tmp_path / "update", spec)


def test_config_may_differ_in_the_fields_that_do_not_change_the_output(tmp_path, spec):
    config = CONFIG | {"transformers_version": "9.0", "use_cache": False, "new_default": None}
    assert build_payload(save_checkpoint(tmp_path / "update", STATE, config=config), spec) == build_payload(
        STATE, spec
    )


ROPE_CONFIG = CONFIG | {"rope_parameters": {"rope_theta": 5e5}, "decoder": {"model_type": "toy"}}


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"rope_parameters": None}, "rope_parameters is null"),
        ({"rope_parameters": None, "rope_theta": 1e4, "transformers_version": "4.50"}, "rope_theta is 10000"),
        ({"rope_parameters": None, "transformers_version": "4.50"}, "rope_parameters is null"),
        ({"rope_scaling": {"factor": 2}}, "rope_scaling is {"),
        ({"decoder": {"model_type": "toy", "rope_theta": 1e4}}, "nested config has additional fields"),
    ],
)
def test_config_difference_that_transformers_cannot_check_is_refused(tmp_path, fields, message):
    spec, _ = create_spec(save_checkpoint(tmp_path / "rope", STATE, config=ROPE_CONFIG))
    config = {name: value for name, value in (ROPE_CONFIG | fields).items() if value}
    with pytest.raises(InvalidInputError, match=f"{message}.*install a version of Transformers"):
        build_payload(save_checkpoint(tmp_path / "update", STATE, config=config), spec)


def test_paths_of_a_composite_models_parts_are_not_pinned(tmp_path):
    config = CONFIG | {"encoder": {"_name_or_path": "/private-study", "hidden_size": 32}}
    directory = save_checkpoint(tmp_path / "composite", STATE, config=config)
    pinned = get_model_format(create_spec(directory)[0]).configs["config.json"]
    assert pinned["encoder"] == read_base_config(directory)["encoder"] == {"hidden_size": 32}


def test_generation_config_may_select_a_cache(tmp_path):
    directory = save_checkpoint(tmp_path / "gemma", STATE)
    (directory / "generation_config.json").write_text('{"cache_implementation": "hybrid"}')
    assert "hybrid" in create_spec(directory)[0].adapter_config


CODE_FIELDS = [
    {"auto_map": {"AutoModel": "other/repository--model.Model"}},
    {"text_config": {"_attn_implementation_internal": "other/kernel"}},
    {"transformers_weights": "../other.safetensors"},
    {"model_args": {"checkpoint_path": "/other/weights.pt"}},
]


@pytest.mark.parametrize("fields", CODE_FIELDS)
def test_config_that_selects_code_is_refused(tmp_path, fields):
    with pytest.raises(InvalidInputError, match=r"config\.json: field .* selects code"):
        create_spec(save_checkpoint(tmp_path / "model-0", STATE, config=CONFIG | fields))


@pytest.mark.parametrize(
    ("fields", "is_refused"),
    [
        ({"backbone": "other/repository", "backbone_config": None}, True),
        ({"backbone_config": {"model_type": "timm_backbone", "backbone": "local-dir:/other"}}, True),
        ({"vision_config": {"architecture": "hf-hub:other/repository"}}, True),
        ({"backbone": "other/repository", "backbone_config": {"model_type": "resnet"}}, False),
        ({"backbone": "resnet50", "vision_config": {"architecture": "resnet18.a1_in1k"}}, False),
    ],
)
def test_config_may_name_a_backbone_but_not_its_location(tmp_path, fields, is_refused):
    directory = save_checkpoint(tmp_path / "model-0", STATE, config=CONFIG | fields)
    if is_refused:
        with pytest.raises(InvalidInputError, match="would open that path"):
            create_spec(directory)
    else:
        assert get_model_format(create_spec(directory)[0]).configs["config.json"] == CONFIG | fields


def test_other_side_files_stay_out_of_the_spec(tmp_path, spec):
    (save_checkpoint(tmp_path / "other", STATE) / "modeling.py").write_text("raise SystemExit")
    assert create_spec(tmp_path / "other")[0] == spec


def test_config_may_link_only_into_the_hub_cache(tmp_path, spec):
    (tmp_path / "snapshots").mkdir()
    directory = save_checkpoint(tmp_path / "snapshots" / "commit", STATE)
    (tmp_path / "blobs").mkdir()
    (directory / "config.json").rename(tmp_path / "blobs" / "hash")
    (directory / "config.json").symlink_to("../../blobs/hash")
    assert create_spec(directory)[0] == spec
    (tmp_path / "private.json").write_text('{"token": "secret"}')
    (directory / "generation_config.json").symlink_to(tmp_path / "private.json")
    with pytest.raises(InvalidInputError, match=r"generation_config\.json: it links to"):
        create_spec(directory)


def test_adapter_config_that_trusts_remote_code_is_never_written(tmp_path, spec):
    config = json.dumps({"peft_type": "PROMPT_TUNING", "tokenizer_kwargs": {"trust_remote_code": True}})
    with pytest.raises(InvalidInputError, match="trust_remote_code"):
        save_adapter(
            tmp_path / "output", build_payload(STATE, spec), AdapterSpec("float32", spec.tensors, config)
        )


@pytest.mark.parametrize(
    ("method", "field", "value", "harmless_value"),
    [
        ("MULTITASK_PROMPT_TUNING", "prompt_tuning_init_state_dict_path", "/other/source.pt", None),
        ("XLORA", "adapters", {"0": "/other/lora"}, {}),
        ("SHADOW", "shadow_model", "other/model", "mirror"),
        ("PROMPT_TUNING", "tokenizer_name_or_path", "other/tokenizer", "base"),
    ],
)
def test_adapter_config_that_names_another_file_is_refused(
    tmp_path, spec, method, field, value, harmless_value
):
    config = {"peft_type": method, "base_model_name_or_path": "base", field: value}
    check_initial_config(config | {field: harmless_value})
    with pytest.raises(InvalidInputError, match=f"{field}.* would open that path"):
        check_initial_config(config)
    other_spec = AdapterSpec("float32", spec.tensors, json.dumps(config))
    with pytest.raises(InvalidInputError, match="would open that path"):
        save_adapter(tmp_path / "output", build_payload(STATE, spec), other_spec)


def test_update_may_lack_the_buffers_of_a_published_checkpoint(tmp_path, spec):
    buffers = {
        "h.0.attn.bias": np.tri(9, dtype=np.float32)[None, None],
        "h.0.attn.masked_bias": np.array(-1e4, np.float32),
    }
    published_spec, payload = create_spec(save_checkpoint(tmp_path / "published", STATE | buffers))
    assert build_payload(STATE, published_spec) == payload


def test_parameters_that_resemble_buffers_are_trained_unscaled(tmp_path):
    state = {name: np.zeros((1, 1, 4, 4), np.float32) for name in ("attn.bias", "prior.mean", "prior.var")}
    save_file(state, tmp_path / "state.safetensors")
    spec = create_spec(tmp_path / "state.safetensors")[0]
    update = {name: values - 1 for name, values in state.items()}
    tensors = PayloadLayout(spec).get_tensors(build_payload(update, spec))
    np.testing.assert_equal([tensors, decode_tensors(spec, tensors)], [update, update])


def test_founder_compares_the_values_of_constants_whatever_its_zlib_writes(tmp_path, spec, monkeypatch):
    payload = build_payload(STATE, spec)
    fingerprint = read_model_fingerprint(payload, spec)
    genesis = SimpleNamespace(version=4, spec=spec, model_fingerprint=fingerprint, update_length=len(payload))
    monkeypatch.setattr(zlib, "compressobj", partial(lambda create, level: create(1), zlib.compressobj))
    assert create_spec(tmp_path / "model-0")[0] != spec
    check_model(genesis, *create_spec(tmp_path / "model-0"))
    other = save_checkpoint(tmp_path / "other", STATE | {"position_ids": STATE["position_ids"] + 1})
    with pytest.raises(IntegrityError, match="spec in the genesis differs"):
        check_model(genesis, *create_spec(other))


def test_adapter_in_a_subdirectory_of_a_trainer_checkpoint_is_model_0(tmp_path):
    shutil.copytree(SMALL_MODEL, tmp_path / "named")
    (tmp_path / "optimizer.pt").touch()
    assert create_spec(tmp_path) == create_spec(SMALL_MODEL)


def test_memory_is_a_fraction_of_one_tensor_in_both_directions(tmp_path):
    save_file(STATE | {"large": np.ones(2**25, np.float16)}, tmp_path / "large.safetensors")
    tracemalloc.start()
    try:
        spec, payload = open_initial_model(tmp_path / "large.safetensors")
        save_adapter(tmp_path / "output", payload, spec)
        update = open_payload(tmp_path / "output", spec)
        assert read_model_fingerprint(update, spec) == read_model_fingerprint(payload, spec)
        assert tracemalloc.get_traced_memory()[1] < len(payload) / 5
    finally:
        tracemalloc.stop()


def create_constant(**fields):
    return {
        "names": ["c"],
        "dtype": "int8",
        "shape": [2],
        "data": base64.b64encode(zlib.compress(bytes(9))).decode(),
    } | fields


@pytest.mark.parametrize(
    "fields",
    [
        {"configs": {"../escape.json": {}}},
        {"configs": {"modeling.py": {}}},
        *({"configs": {"config.json": fields}} for fields in CODE_FIELDS),
        {"scale_exponents": {"temperature": 4000}},
        {"aliases": {"a": {"target": "absent"}}},
        {"aliases": {"__metadata__": {"target": "temperature", "is_stored": True}}},
        {"aliases": {f"a{index}": {"target": "temperature", "is_stored": True} for index in range(1000)}},
        {"constants": [create_constant()]},
        {"constants": [create_constant(shape=[2**40])]},
        {"constants": [create_constant(dtype="object")]},
    ],
)
def test_spec_of_a_modified_client_writes_no_file(tmp_path, spec, fields):
    payload = build_payload(STATE, spec)
    assert get_model_format(spec).kind == "transformers"
    text = json.dumps({"fedvault_format": json.loads(spec.adapter_config)["fedvault_format"] | fields})
    with pytest.raises(InvalidInputError, match="the spec's"):
        save_adapter(tmp_path / "outputs" / "model", payload, AdapterSpec(spec.dtype, spec.tensors, text))
    assert not list((tmp_path / "outputs").rglob("*"))
