"""A checkpoint's tensor names and config mean what Transformers makes of them at load."""

import json

import pytest

pytest.importorskip("flwr")
pytest.importorskip("transformers")

import safetensors.torch
import torch
import transformers

from fedvault import InvalidInputError
from fedvault.adapters.reader import build_payload, create_spec
from fedvault.integrations.flower import resolve_tensor_names

SIZES = {"hidden_size": 32, "intermediate_size": 48, "num_hidden_layers": 1, "num_attention_heads": 4}
TEXT_SIZES = SIZES | {"vocab_size": 96, "pad_token_id": 0, "bos_token_id": 1, "eos_token_id": 2}
IMAGE_SIZES = {"image_size": 16, "patch_size": 4}
CONFIGS = {
    "ViTForImageClassification": SIZES | IMAGE_SIZES,
    "Dinov2Model": SIZES | IMAGE_SIZES,
    "SwinForImageClassification": IMAGE_SIZES
    | {"embed_dim": 8, "depths": [1], "num_heads": [2], "window_size": 2},
    "GPTNeoXForCausalLM": TEXT_SIZES,
    "GPT2LMHeadModel": TEXT_SIZES,
    "BertForMaskedLM": TEXT_SIZES,
    "DistilBertForMaskedLM": TEXT_SIZES | {"hidden_dim": 48},
    # The table of token types has more rows than the vocabulary.
    "RobertaForMaskedLM": TEXT_SIZES | {"type_vocab_size": 128},
}


def save_model(directory, class_name, **fields):
    """Each parameter gets its own values, so that no wrong mapping gives equal tensors."""
    model_class = getattr(transformers, class_name)
    model = model_class(model_class.config_class(**fields))
    for parameter in model.parameters():
        parameter.detach().normal_()
    model.save_pretrained(directory)
    return model


def check_name_mappings(directory, model):
    spec, payload = create_spec(directory)
    state, stored = model.state_dict(), safetensors.torch.load_file(directory / "model.safetensors")
    generator_state = torch.get_rng_state()
    assert build_payload(state, spec) == build_payload(model, spec) == build_payload(stored, spec) == payload
    assert torch.equal(torch.get_rng_state(), generator_state)
    names = resolve_tensor_names(list(state), spec)
    assert all(torch.equal(stored[names[name]], values) for name, values in state.items())


@pytest.mark.parametrize("class_name", CONFIGS)
def test_state_dict_maps_to_the_checkpoint(tmp_path, class_name):
    model = save_model(tmp_path, class_name, **CONFIGS[class_name])
    check_name_mappings(tmp_path, type(model).from_pretrained(tmp_path))


def test_state_dict_maps_to_a_published_checkpoint_without_the_base_models_prefix(tmp_path):
    model = save_model(tmp_path, "GPT2LMHeadModel", **TEXT_SIZES)
    safetensors.torch.save_file(model.transformer.state_dict(), tmp_path / "model.safetensors")
    check_name_mappings(tmp_path, model)


def test_state_dict_may_have_tensors_that_save_pretrained_leaves_out(tmp_path):
    sizes = {
        "d_model": 16,
        "encoder_layers": 1,
        "decoder_layers": 1,
        "encoder_ffn_dim": 8,
        "decoder_ffn_dim": 8,
    }
    model = save_model(
        tmp_path, "MarianMTModel", vocab_size=96, pad_token_id=0, decoder_start_token_id=1, **sizes
    )
    spec, payload = create_spec(tmp_path)
    assert build_payload(model.state_dict(), spec) == payload


def test_state_dict_with_both_names_of_a_renamed_tensor_is_refused(tmp_path):
    state = save_model(tmp_path, "ViTForImageClassification", **SIZES, **IMAGE_SIZES).state_dict()
    stored = safetensors.torch.load_file(tmp_path / "model.safetensors")
    name = min(stored.keys() - state.keys())
    with pytest.raises(InvalidInputError, match="collide"):
        build_payload(state | {name: stored[name] + 1}, create_spec(tmp_path)[0])


def replace_config_fields(directory, fields):
    config = json.loads((path := directory / "config.json").read_text()) | fields
    path.write_text(json.dumps({name: value for name, value in config.items() if value is not None}))


@pytest.mark.parametrize("architectures", [None, ["MissingModel"], ["pipeline"], "ViT", [7]])
def test_model_0_without_a_known_class_takes_only_the_checkpoints_names(tmp_path, architectures):
    state = save_model(tmp_path, "ViTForImageClassification", **SIZES, **IMAGE_SIZES).state_dict()
    replace_config_fields(tmp_path, {"architectures": architectures})
    spec, payload = create_spec(tmp_path)
    assert build_payload(tmp_path, spec) == payload
    with pytest.raises(InvalidInputError, match="missing"):
        build_payload(state, spec)


VERSION_4_FIELDS = {"transformers_version": "4.50.0", "rope_parameters": None, "head_dim": None}


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        (VERSION_4_FIELDS | {"rope_theta": 5e5}, None),
        ({"transformers_version": "9.0", "new_default": 1}, None),
        (VERSION_4_FIELDS, "rope_theta is 10000.0, expected 500000"),
        (VERSION_4_FIELDS | {"rope_theta": 1e4}, "rope_theta is 10000.0, expected 500000"),
        (
            VERSION_4_FIELDS | {"rope_theta": 5e5, "rope_scaling": {"rope_type": "linear", "factor": 2.0}},
            'rope_type is "linear"',
        ),
        ({"transformers_version": "5.0.0", "hidden_act": None}, 'hidden_act is "silu", expected "gelu"'),
        ({"model_type": "mistral"}, 'model_type is "mistral", expected "llama"'),
    ],
)
def test_config_is_accepted_if_it_loads_like_that_of_model_0(tmp_path, fields, message):
    rope = {"rope_type": "default", "rope_theta": 5e5}
    save_model(tmp_path, "LlamaForCausalLM", rope_parameters=rope, hidden_act="gelu", **TEXT_SIZES)
    spec, payload = create_spec(tmp_path)
    replace_config_fields(tmp_path, fields)
    if message is None:
        assert build_payload(tmp_path, spec) == payload
    else:
        with pytest.raises(InvalidInputError, match=message):
            build_payload(tmp_path, spec)
