"""Live PeftModels against a spec: the base model, and added tokens."""

import pytest

pytest.importorskip("peft")

import torch
from peft import LoraConfig, PeftModel, get_peft_model
from transformers import AutoConfig, AutoModelForCausalLM, AutoModelForSequenceClassification

from fedvault import InvalidInputError
from fedvault.adapters.base_weights import check_base_model
from fedvault.adapters.payload import PayloadLayout
from fedvault.adapters.peft_models import check_model, get_adapter_tensors, load_adapter_tensors
from fedvault.adapters.reader import build_payload, create_spec
from fedvault.cli.model_options import load_pinned_model
from tests.cluster.harness import SMALL_MODEL
from tests.integrations import training

BASE_MODEL = SMALL_MODEL.parent / "base_model"


def load_base_model(**options):
    return AutoModelForCausalLM.from_pretrained(BASE_MODEL, **options)


def create_pinned_spec(directory, base_model, **options):
    config = LoraConfig(r=4, target_modules=["q_proj", "v_proj"], **options)
    get_peft_model(base_model, config).save_pretrained(directory)
    return load_pinned_model(directory, None, None)[0]


@pytest.mark.parametrize("initializer", [True, "pissa", "olora", "mica"])
@pytest.mark.parametrize("dtype", [torch.float32, torch.float16, torch.bfloat16])
def test_pinned_base_is_accepted_in_any_dtype(tmp_path, dtype, initializer):
    spec = create_pinned_spec(tmp_path, load_base_model(), init_lora_weights=initializer)
    model = PeftModel.from_pretrained(load_base_model(dtype=dtype), tmp_path)
    check_base_model(model, spec)
    check_base_model(model.float(), spec)


def test_new_head_and_trained_biases_are_no_difference(tmp_path):
    def load_classifier():
        return AutoModelForSequenceClassification.from_pretrained(BASE_MODEL)

    spec = create_pinned_spec(
        tmp_path, load_classifier(), task_type="SEQ_CLS", modules_to_save=["model.norm"]
    )
    model = PeftModel.from_pretrained(load_classifier(), tmp_path, is_trainable=True)
    for tensor in get_adapter_tensors(model, spec).values():
        tensor += 1
    check_base_model(model, spec)


@pytest.mark.parametrize(
    ("fault", "message"),
    [
        ("random", "differs from the pinned checkpoint"),
        ("merged", "down_proj.weight differs from the pinned checkpoint"),
        ("other_checkpoint", "has the digest"),
        ("unnamed", "pass its directory as base_model_directory"),
    ],
)
def test_other_base_is_refused(tmp_path, fault, message):
    spec = create_pinned_spec(tmp_path, load_base_model())
    base_model = training.load_tiny_model("llama_f32/trained").merge_and_unload()
    if fault == "random":
        base_model = AutoModelForCausalLM.from_config(AutoConfig.from_pretrained(BASE_MODEL))
    elif fault == "other_checkpoint":
        base_model.save_pretrained(tmp_path / "other")
        base_model = AutoModelForCausalLM.from_pretrained(tmp_path / "other")
    elif fault == "unnamed":
        base_model = load_base_model()
        base_model.name_or_path = ""
    model = PeftModel.from_pretrained(base_model, tmp_path)
    with pytest.raises(InvalidInputError, match=message):
        check_base_model(model, spec)
    if fault == "unnamed":
        check_base_model(model, spec, BASE_MODEL)


def test_hub_name_is_found_in_the_cache(tmp_path):
    model = training.create_pretrained_model()
    model.save_pretrained(tmp_path)
    spec = load_pinned_model(tmp_path, None, None)[0]
    check_base_model(model, spec)
    # The checkpoint's names lack the prefix `transformer`.
    model.transformer.h[5].mlp.c_fc.weight.data *= 1.02
    with pytest.raises(InvalidInputError, match=r"h\.5\.mlp\.c_fc\.weight differs"):
        check_base_model(model, spec)


@pytest.mark.parametrize(
    ("options", "is_tied"),
    [({"modules_to_save": ["embed_tokens", "lm_head"]}, False), ({"trainable_token_indices": [1, 2]}, True)],
)
def test_added_tokens_are_loaded(tmp_path, options, is_tied):
    config = AutoConfig.from_pretrained(BASE_MODEL, tie_word_embeddings=is_tied)
    AutoModelForCausalLM.from_config(config).save_pretrained(tmp_path / "base")

    def load_resized_model():
        model = AutoModelForCausalLM.from_pretrained(tmp_path / "base")
        model.resize_token_embeddings(config.vocab_size + 2)
        return model

    spec = create_pinned_spec(tmp_path / "initial", load_resized_model(), **options)
    trained, member = (PeftModel.from_pretrained(load_resized_model(), tmp_path / "initial") for _ in "ab")
    check_model(member, spec)
    check_base_model(member, spec)
    for tensor in get_adapter_tensors(trained, spec).values():
        tensor += 0.01 * torch.randn_like(tensor)
    payload = build_payload(get_adapter_tensors(trained, spec), spec)
    load_adapter_tensors(member, PayloadLayout(spec).get_tensors(payload))
    assert build_payload(get_adapter_tensors(member, spec), spec) == payload
    input_ids = torch.tensor([[1, 2, config.vocab_size + 1]])
    assert torch.equal(member(input_ids).logits, trained(input_ids).logits)


def test_tensor_that_the_model_lacks_is_refused():
    spec, payload = create_spec(SMALL_MODEL)
    with pytest.raises(InvalidInputError, match="the model has no tensor"):
        load_adapter_tensors(
            training.load_tiny_model("llama_f32/attention_only"), PayloadLayout(spec).get_tensors(payload)
        )


def test_unpinned_spec_is_checked_by_the_hub_name_of_its_base(tmp_path):
    model = training.create_pretrained_model()
    model.save_pretrained(tmp_path)
    spec = create_spec(tmp_path)[0]
    check_base_model(model, spec)
    with pytest.raises(InvalidInputError, match=r"example-org/tiny-llama.* Hugging Face cache /.*HF_HOME"):
        check_base_model(model, create_spec(SMALL_MODEL)[0])
    model.get_base_model().transformer.ln_f.weight.data = torch.zeros(768)
    with pytest.raises(InvalidInputError, match="differs from the named checkpoint"):
        check_base_model(model, spec)


def test_client_checks_a_submitted_model(cluster):
    client, config = cluster.get_client("member-00"), LoraConfig.from_pretrained(SMALL_MODEL)
    parent = client.get_model()
    config.lora_alpha *= 2
    modified = training.load_tiny_model()
    modified.get_base_model().model.norm.weight.data *= 2
    for model, message in ((training.load_tiny_model(config=config), "lora_alpha"), (modified, "differs")):
        with pytest.raises(InvalidInputError, match=message):
            client.submit_update(model, parent=parent)
    certificate = client.submit_update(training.load_tiny_model("llama_f32/trained"), parent=parent)
    assert client.submit_update(SMALL_MODEL.parent / "trained", parent=parent) == certificate


def test_wrapper_of_opacus_and_its_prefix_are_accepted(tmp_path):
    spec = create_pinned_spec(tmp_path, load_base_model())
    model, wrapper = (
        PeftModel.from_pretrained(load_base_model(), tmp_path, is_trainable=True),
        torch.nn.Module(),
    )
    # GradSampleModule has this attribute, and DDP can be inside or outside it.
    wrapper._module = model
    outer = torch.nn.ModuleDict({"module": wrapper})
    for item in (wrapper, outer):
        parameters = {name: value for name, value in item.named_parameters() if value.requires_grad}
        assert build_payload(item, spec) == build_payload(parameters, spec) == build_payload(tmp_path, spec)
