"""Every frozen parameter comes from the pinned checkpoint, however Transformers converts it on loading."""

import itertools
import json
import shutil
from functools import partial
from types import SimpleNamespace

import pytest

torch = pytest.importorskip("torch")
peft = pytest.importorskip("peft")
transformers = pytest.importorskip("transformers")

from fedvault import InvalidInputError  # noqa: E402
from fedvault.adapters import base_weights  # noqa: E402
from fedvault.adapters.base_config import list_loaded_differences, read_base_config  # noqa: E402
from fedvault.adapters.base_model import get_base_digest, replace_base_digest  # noqa: E402
from fedvault.adapters.base_weights import check_base_model  # noqa: E402
from fedvault.adapters.reader import create_spec  # noqa: E402
from fedvault.cli.model_options import load_pinned_model  # noqa: E402
from fedvault.integrations.local_round import LocalRound, Progress  # noqa: E402
from fedvault.integrations.trained_weights import AdapterWeights  # noqa: E402
from fedvault.integrations.trainer_optimizer import TrainerOptimizer  # noqa: E402

SIZES = {"hidden_size": 16, "intermediate_size": 24, "num_hidden_layers": 2, "num_attention_heads": 2}
DECODER = SIZES | {"vocab_size": 96, "num_key_value_heads": 2, "head_dim": 8}
TOWERS = {"text_config": DECODER, "vision_config": SIZES | {"image_size": 8, "patch_size": 4}}
ARCHITECTURES = {
    "LlamaForCausalLM": DECODER | {"tie_word_embeddings": True},
    "Gemma3ForConditionalGeneration": TOWERS | {"mm_tokens_per_image": 4},
    "LlavaForConditionalGeneration": TOWERS,
    "MixtralForCausalLM": DECODER | {"num_local_experts": 3},
}


@pytest.fixture(autouse=True)
def seed_weights():
    torch.manual_seed(0)


def save_base(directory, class_name, settings):
    model_class = getattr(transformers, class_name)
    settings = {key: dict(value) if isinstance(value, dict) else value for key, value in settings.items()}
    model_class(model_class.config_class(**settings)).save_pretrained(directory / "base")
    return model_class.from_pretrained(directory / "base")


def pin_model(directory, base, **options):
    model = peft.get_peft_model(base, peft.LoraConfig(r=2, **options))
    model.save_pretrained(directory / "model-0", save_embedding_layers=False)
    return model, load_pinned_model(directory / "model-0", None, None)[0]


@pytest.mark.parametrize("class_name", ARCHITECTURES)
def test_change_of_each_frozen_parameter_is_refused(tmp_path, class_name):
    base = save_base(tmp_path, class_name, ARCHITECTURES[class_name])
    parameters = list(base.parameters())
    model, spec = pin_model(tmp_path, base, target_modules=["q_proj"])
    for parameter in parameters:
        original, parameter.data = parameter.data, parameter.data + 0.5
        with pytest.raises(InvalidInputError, match="differs from the pinned checkpoint"):
            check_base_model(model, spec)
        parameter.data = original
    check_base_model(model, spec)


@pytest.mark.parametrize("initializer", [True, "pissa"])
def test_change_of_the_last_element_of_each_frozen_parameter_is_refused(tmp_path, monkeypatch, initializer):
    monkeypatch.setattr(base_weights, "CHUNK_ELEMENT_COUNT", 100)
    base = save_base(tmp_path, "LlamaForCausalLM", DECODER)
    parameters = list(base.parameters())
    model, spec = pin_model(tmp_path, base, target_modules=["up_proj"], init_lora_weights=initializer)
    for parameter in parameters:
        original, parameter.data = parameter.data, parameter.data.clone()
        parameter.data.view(-1)[-1] += 0.5
        with pytest.raises(InvalidInputError, match="differs from the pinned checkpoint"):
            check_base_model(model, spec)
        parameter.data = original
    check_base_model(model, spec)


def test_random_frozen_layer_is_refused_unless_the_adapter_has_it(tmp_path):
    save_base(tmp_path, "BertForMaskedLM", SIZES | {"vocab_size": 96})
    load_classifier = transformers.AutoModelForSequenceClassification.from_pretrained
    with pytest.raises(
        InvalidInputError, match=r"2 frozen parameters, such as bert\.pooler.*modules_to_save"
    ):
        check_base_model(*pin_model(tmp_path, load_classifier(tmp_path / "base"), task_type="SEQ_CLS"))
    options = {"task_type": "SEQ_CLS", "modules_to_save": ["pooler"]}
    check_base_model(*pin_model(tmp_path, load_classifier(tmp_path / "base"), **options))


@pytest.mark.parametrize(
    ("row_count", "token_indices", "is_accepted"),
    [(90, None, True), (98, [96, 97], True), (98, None, False), (98, [97], False)],
)
def test_added_embedding_rows_must_be_in_the_adapter(tmp_path, row_count, token_indices, is_accepted):
    base = save_base(tmp_path, "LlamaForCausalLM", ARCHITECTURES["LlamaForCausalLM"])
    base.resize_token_embeddings(row_count)
    model, spec = pin_model(tmp_path, base, target_modules=["q_proj"], trainable_token_indices=token_indices)
    if is_accepted:
        check_base_model(model, spec)
    else:
        with pytest.raises(InvalidInputError, match="other random values"):
            check_base_model(model, spec)


def test_local_path_does_not_identify_an_unpinned_base(tmp_path):
    model, _ = pin_model(
        tmp_path, save_base(tmp_path, "LlamaForCausalLM", DECODER), target_modules=["q_proj"]
    )
    spec = create_spec(tmp_path / "model-0")[0]
    with pytest.raises(InvalidInputError, match=r"pins no base model.*base_model_directory"):
        check_base_model(model, spec)
    check_base_model(model, spec, tmp_path / "base")
    save_base(tmp_path / "other", "LlamaForCausalLM", DECODER)
    with pytest.raises(InvalidInputError, match="differs from the named checkpoint"):
        check_base_model(model, spec, tmp_path / "other" / "base")


@pytest.mark.parametrize("is_sharded", [False, True])
def test_checkpoint_of_another_storage_format_is_named(tmp_path, is_sharded):
    base = save_base(tmp_path, "LlamaForCausalLM", DECODER)
    model, spec = pin_model(tmp_path, base, target_modules=["q_proj"])
    (published := tmp_path / "published").mkdir()
    file_name = "pytorch_model-00001-of-00002.bin" if is_sharded else "pytorch_model.bin"
    (published / file_name).touch()
    for item in (spec, create_spec(tmp_path / "model-0")[0]):
        with pytest.raises(
            InvalidInputError, match=rf"no model.safetensors.*only {file_name}.*save_pretrained"
        ):
            check_base_model(model, item, published)


def load_copy(directory, edit_fields):
    """Return model 0 on a copy of the base whose config.json `edit_fields` has changed."""
    path = shutil.copytree(directory / "base", directory / "copy") / "config.json"
    edit_fields(fields := json.loads(path.read_text()))
    path.write_text(json.dumps(fields))
    base = getattr(transformers, fields["architectures"][0]).from_pretrained(path.parent)
    return peft.PeftModel.from_pretrained(base, directory / "model-0")


@pytest.mark.parametrize(
    ("class_name", "edit_fields", "message"),
    [
        (
            "LlamaForCausalLM",
            lambda fields: fields.pop("rope_parameters"),
            "rope_theta is 10000.0, expected 5",
        ),
        ("LlamaForCausalLM", lambda fields: fields.update(hidden_act="gelu"), 'hidden_act is "gelu"'),
        ("LlamaForCausalLM", lambda fields: fields.update(rms_norm_eps=0.1), "rms_norm_eps is 0.1"),
        ("MixtralForCausalLM", lambda fields: fields.update(sliding_window=2), "sliding_window is 2"),
        ("MixtralForCausalLM", lambda fields: fields.update(num_experts_per_tok=1), "num_experts_per_tok"),
        (
            "Gemma3ForConditionalGeneration",
            lambda fields: fields["text_config"].update(query_pre_attn_scalar=1),
            "text_config.query_pre_attn_scalar is 1",
        ),
    ],
)
def test_pinned_weights_with_another_config_are_refused(tmp_path, caplog, class_name, edit_fields, message):
    rope = {"rope_parameters": {"rope_type": "default", "rope_theta": 5e5}} if "Llama" in class_name else {}
    base = save_base(tmp_path, class_name, ARCHITECTURES[class_name] | rope)
    spec, model = pin_model(tmp_path, base, target_modules=["q_proj"])[1], load_copy(tmp_path, edit_fields)
    with pytest.raises(InvalidInputError, match=message):
        check_base_model(model, spec)
    base_weights.warn_once.cache_clear()
    check_base_model(model, spec, allow_unchecked_model=True)
    assert message in caplog.text


def test_config_of_another_version_with_a_scripts_settings_is_accepted(tmp_path, caplog):
    def edit_fields(fields):
        # Transformers 4 has these names.
        fields |= {
            "rope_theta": fields.pop("rope_parameters")["rope_theta"],
            "torch_dtype": fields.pop("dtype"),
        }
        fields |= {"use_cache": False, "pad_token_id": 3, "attention_dropout": 0.5, "num_labels": 5}

    rope = {"rope_parameters": {"rope_type": "default", "rope_theta": 5e5}}
    base = save_base(tmp_path, "LlamaForCausalLM", DECODER | rope)
    spec = pin_model(tmp_path, base, target_modules=["q_proj"])[1]
    check_base_model(load_copy(tmp_path, edit_fields), spec)
    assert "config differs" not in caplog.text


@pytest.mark.parametrize(
    ("class_name", "settings"),
    [
        ("LongformerModel", SIZES | {"vocab_size": 96, "attention_window": 4}),
        ("Mamba2Model", {"vocab_size": 96, "hidden_size": 16, "num_heads": 4, "head_dim": 8, "n_groups": 1}),
    ],
)
def test_config_with_expanded_or_infinite_values_is_accepted(tmp_path, class_name, settings):
    getattr(transformers, class_name).config_class(**settings).save_pretrained(tmp_path)
    model = transformers.AutoModel.from_config(transformers.AutoConfig.from_pretrained(tmp_path))
    assert list_loaded_differences(model.config, read_base_config(tmp_path)) == []


def test_spec_with_only_a_digest_warns_of_a_config_that_differs_from_its_file(tmp_path, caplog):
    base = save_base(tmp_path, "LlamaForCausalLM", DECODER)
    model, spec = pin_model(tmp_path, base, target_modules=["q_proj"])
    spec = replace_base_digest(spec, get_base_digest(spec))
    check_base_model(model, spec)
    assert "config differs" not in caplog.text
    base.config.rms_norm_eps = 0.1
    check_base_model(model, spec)
    assert "rms_norm_eps is 0.1" in caplog.text


@pytest.mark.parametrize("initializer", ["pissa", "olora"])
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize(
    ("class_name", "settings", "options"),
    [
        ("LlamaForCausalLM", DECODER, {"target_modules": ["q_proj", "up_proj"]}),
        (
            "GPT2LMHeadModel",
            SIZES | {"vocab_size": 96},
            {"target_modules": ["c_attn"], "fan_in_fan_out": True},
        ),
    ],
    ids=["linear", "transposed"],
)
def test_base_that_two_loads_have_rewritten_is_refused(
    tmp_path, class_name, settings, options, dtype, initializer
):
    base = save_base(tmp_path, class_name, settings).to(dtype)
    model, spec = pin_model(tmp_path, base, init_lora_weights=initializer, lora_alpha=3, **options)
    check_base_model(model, spec)
    with pytest.raises(InvalidInputError, match="load it again for each adapter"):
        check_base_model(peft.PeftModel.from_pretrained(model.unload(), tmp_path / "model-0"), spec)


def test_replicated_layers_are_compared_with_their_sources(tmp_path):
    base = save_base(tmp_path, "LlamaForCausalLM", DECODER)
    model, spec = pin_model(tmp_path, base, target_modules=["q_proj"], layer_replication=[[0, 2], [0, 2]])
    check_base_model(model, spec)
    base.model.layers[3].mlp.up_proj.weight.data += 0.5
    with pytest.raises(InvalidInputError, match="differs from the pinned checkpoint"):
        check_base_model(model, spec)


def test_running_statistics_that_training_changes_are_refused(tmp_path):
    sizes = {"embedding_size": 4, "hidden_sizes": [4], "depths": [1], "layer_type": "basic"}
    base = save_base(tmp_path, "ResNetForImageClassification", sizes)
    model, spec = pin_model(tmp_path, base, target_modules=["convolution"])
    optimizer = TrainerOptimizer(SimpleNamespace(optimizer=torch.optim.SGD(model.parameters())))
    local_round = LocalRound(AdapterWeights(model, spec), optimizer, Progress())
    model.eval()(torch.ones(2, 3, 16, 16))
    local_round.check_gradients()
    check_base_model(model, spec)
    model.train()(torch.ones(2, 3, 16, 16))
    for check in (local_round.check_gradients, lambda: check_base_model(model, spec)):
        with pytest.raises(InvalidInputError, match="Running statistics"):
            check()


def test_float32_base_with_merged_pissa_training_is_refused(tmp_path):
    base = save_base(tmp_path, "LlamaForCausalLM", DECODER)
    model, spec = pin_model(tmp_path, base, init_lora_weights="pissa", target_modules=["q_proj"])
    add_to_adapter(model, 1e-3)
    with pytest.raises(InvalidInputError, match="nor merge an adapter"):
        check_base_model(peft.PeftModel.from_pretrained(model.merge_and_unload(), tmp_path / "model-0"), spec)


def test_pissa_model_that_is_widened_after_its_load_is_accepted(tmp_path):
    base = save_base(tmp_path, "LlamaForCausalLM", DECODER).bfloat16()
    model, spec = pin_model(tmp_path, base, init_lora_weights="pissa", target_modules=["q_proj"])
    check_base_model(model.float(), spec)


@pytest.mark.parametrize("initializer", ["pissa", "olora"])
@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16])
def test_16_bit_base_with_a_small_merged_adapter_is_refused(tmp_path, initializer, dtype):
    base = save_base(tmp_path, "LlamaForCausalLM", DECODER).to(dtype)
    model, spec = pin_model(tmp_path, base, init_lora_weights=initializer, target_modules=["q_proj"])
    check_base_model(model, spec)
    add_to_adapter(model, 1e-3)
    with pytest.raises(InvalidInputError, match="nor merge an adapter"):
        check_base_model(peft.PeftModel.from_pretrained(model.merge_and_unload(), tmp_path / "model-0"), spec)


@pytest.mark.parametrize("initializer", ["pissa", "olora"])
@pytest.mark.parametrize(
    "dtypes", list(itertools.product([torch.float32, torch.bfloat16, torch.float16], repeat=2)), ids=str
)
@pytest.mark.parametrize("is_widened", [False, True])
def test_rewritten_base_is_accepted_after_any_conversion(tmp_path, initializer, dtypes, is_widened):
    load_dtype, training_dtype = dtypes
    base = save_base(tmp_path, "LlamaForCausalLM", DECODER).to(load_dtype)
    if is_widened:
        base.float()
    model, spec = pin_model(tmp_path, base, init_lora_weights=initializer, target_modules="all-linear")
    check_base_model(model.to(training_dtype), spec)


def add_to_adapter(model, value):
    for parameter in model.parameters():
        if parameter.requires_grad:
            parameter.data += value


QUANTIZATIONS = {
    "int8": {"load_in_8bit": True},
    "fp4": {"load_in_4bit": True},
    "nested_nf4": {"load_in_4bit": True, "bnb_4bit_quant_type": "nf4", "bnb_4bit_use_double_quant": True},
    "float_storage": {"load_in_4bit": True, "bnb_4bit_quant_storage": torch.bfloat16},
}
QUANTIZED_ARCHITECTURES = {
    "LlamaForCausalLM": DECODER | {"hidden_size": 64, "intermediate_size": 128, "head_dim": 32},
    "GPT2LMHeadModel": {"n_embd": 64, "n_layer": 2, "n_head": 2, "vocab_size": 96},
}


def load_quantized_base(
    directory, quantization, dtype, is_stored_quantized=False, class_name="LlamaForCausalLM"
):
    pytest.importorskip("bitsandbytes")
    save_base(directory, class_name, QUANTIZED_ARCHITECTURES[class_name])
    config = transformers.BitsAndBytesConfig(**QUANTIZATIONS[quantization])
    load_model = partial(transformers.AutoModelForCausalLM.from_pretrained, dtype=dtype, device_map="cpu")
    base = load_model(directory / "base", quantization_config=config)
    if not is_stored_quantized:
        return base
    base.save_pretrained(directory / "quantized")
    return load_model(directory / "quantized")


@pytest.mark.filterwarnings("ignore:Merge lora module", "ignore:MatMul8bitLt")
@pytest.mark.parametrize("is_stored_quantized", [False, True])
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("quantization", QUANTIZATIONS)
def test_quantized_base_is_accepted_until_an_adapter_is_merged(
    tmp_path, quantization, dtype, is_stored_quantized
):
    base = load_quantized_base(tmp_path, quantization, dtype, is_stored_quantized)
    model, spec = pin_model(tmp_path, base, target_modules=["q_proj"])
    check_base_model(model, spec)
    model.train()(torch.arange(8)[None], labels=torch.arange(8)[None]).loss.backward()
    check_base_model(model, spec)
    add_to_adapter(model, 2e-3)
    merged = peft.PeftModel.from_pretrained(model.merge_and_unload(), tmp_path / "model-0")
    with pytest.raises(InvalidInputError, match=r"q_proj\.weight differs from the pinned checkpoint"):
        check_base_model(merged, spec, allow_unchecked_model=True)


@pytest.mark.filterwarnings("ignore:Merge lora module", "ignore:fan_in_fan_out")
@pytest.mark.parametrize("is_stored_quantized", [False, True])
@pytest.mark.parametrize("quantization", QUANTIZATIONS)
def test_quantized_conv1d_is_accepted_until_an_adapter_is_merged(tmp_path, quantization, is_stored_quantized):
    """Transformers transposes the weight of a Conv1D before it quantizes it."""
    base = load_quantized_base(tmp_path, quantization, torch.float32, is_stored_quantized, "GPT2LMHeadModel")
    model, spec = pin_model(tmp_path, base, target_modules=["attn.c_proj"])
    check_base_model(model, spec)
    add_to_adapter(model, 2e-2)
    merged = peft.PeftModel.from_pretrained(model.merge_and_unload(), tmp_path / "model-0")
    with pytest.raises(InvalidInputError, match=r"attn\.c_proj\.weight differs from the pinned checkpoint"):
        check_base_model(merged, spec)


@pytest.mark.parametrize("quantization", ["fp4", "nested_nf4"])
def test_4_bit_base_is_accepted_after_an_inference(tmp_path, quantization):
    """Some CPUs then convert the weights to another layout."""
    base = load_quantized_base(tmp_path, quantization, torch.float32)
    model, spec = pin_model(tmp_path, base, target_modules=["q_proj"])
    with torch.no_grad():
        model.eval()(torch.arange(8)[None])
    check_base_model(model, spec)


def convert_cpu_layout(model, cycle_count):
    """Do what an evaluation and then `state_dict` do on a CPU with AVX512-BF16."""
    from bitsandbytes.functional import _convert_weight_packed_for_cpu

    for _ in range(cycle_count):
        for weight in model.parameters():
            if hasattr(weight, "quant_state"):
                weight.data, _ = _convert_weight_packed_for_cpu(weight.data, weight.quant_state)
        model.state_dict()


@pytest.mark.filterwarnings("ignore:Merge lora module")
@pytest.mark.parametrize("change", ["merge", "scale"])
def test_requantized_scales_are_accepted_until_the_base_changes(tmp_path, change):
    pytest.importorskip("bitsandbytes")
    base = save_base(tmp_path, "LlamaForCausalLM", QUANTIZED_ARCHITECTURES["LlamaForCausalLM"])
    for weight in base.parameters():
        # Trained weights have outliers, which make the nested scales coarse.
        weight.data *= (torch.randn_like(weight) * 1.5).exp()
    base.save_pretrained(tmp_path / "base")
    config = transformers.BitsAndBytesConfig(**QUANTIZATIONS["nested_nf4"])
    base = type(base).from_pretrained(tmp_path / "base", quantization_config=config, device_map="cpu")
    model, spec = pin_model(tmp_path, base, target_modules=["q_proj"])
    for cycle_count in (1, 50):
        convert_cpu_layout(model, cycle_count)
        check_base_model(model, spec)
    if change == "merge":
        add_to_adapter(model, 2e-2)
        model = peft.PeftModel.from_pretrained(model.merge_and_unload(), tmp_path / "model-0")
    else:
        base.model.layers[0].self_attn.q_proj.weight.quant_state.state2.absmax *= 1.5
    convert_cpu_layout(model, 1)
    with pytest.raises(InvalidInputError, match=r"q_proj\.weight differs from the pinned checkpoint"):
        check_base_model(model, spec)


@pytest.mark.parametrize("class_name", QUANTIZED_ARCHITECTURES)
def test_8_bit_layer_with_a_float_weight_is_compared(tmp_path, class_name):
    pytest.importorskip("bitsandbytes")
    base = save_base(tmp_path, class_name, QUANTIZED_ARCHITECTURES[class_name])
    config = transformers.BitsAndBytesConfig(load_in_8bit=True, llm_int8_has_fp16_weight=True)
    base = type(base).from_pretrained(tmp_path / "base", quantization_config=config, device_map="cpu")
    weight = next(item for item in base.parameters() if hasattr(item, "has_fp16_weights"))
    model, spec = pin_model(tmp_path, base, target_modules=["q_proj", "c_attn"])
    check_base_model(model, spec)
    weight.data[-1, -1] += 0.5
    with pytest.raises(InvalidInputError, match="differs from the pinned checkpoint"):
        check_base_model(model, spec)


@pytest.mark.parametrize("dtype", [torch.int64, torch.bool])
def test_index_or_mask_parameter_is_accepted_while_it_equals_the_checkpoint(tmp_path, dtype):
    base = save_base(tmp_path, "LlamaForCausalLM", DECODER)
    base.model.indices = torch.nn.Parameter(torch.arange(4).to(dtype), requires_grad=False)
    base.save_pretrained(tmp_path / "base")
    model, spec = pin_model(tmp_path, base, target_modules=["q_proj"])
    check_base_model(model, spec)
    base.model.indices.data[0] = 1
    with pytest.raises(InvalidInputError, match=r"model\.indices"):
        check_base_model(model, spec)


@pytest.mark.parametrize("is_buffer", [False, True])
def test_unknown_quantization_is_refused_by_default(tmp_path, is_buffer):
    base = save_base(tmp_path, "LlamaForCausalLM", DECODER)
    model, spec = pin_model(tmp_path, base, target_modules=["q_proj"])
    layer = base.model.layers[0].mlp.down_proj
    codes = torch.zeros_like(layer.weight, dtype=torch.int8)
    if is_buffer:
        del layer.weight
        layer.register_buffer("qweight", codes)
    else:
        layer.weight = torch.nn.Parameter(codes, requires_grad=False)
    with pytest.raises(InvalidInputError, match=r"1 quantized base weights.*allow_unchecked_model"):
        check_base_model(model, spec)
    check_base_model(model, spec, allow_unchecked_model=True)
