"""Expected failures that need the extras. tests/known_issues has the others."""

import pytest

pytest.importorskip("peft")

import torch
from peft import LoraConfig, PeftModel, get_peft_model
from transformers import AutoModelForCausalLM, Trainer, TrainingArguments

from fedvault import InvalidInputError
from fedvault.adapters.base_weights import check_base_model
from fedvault.adapters.peft_models import get_adapter_parameters, get_adapter_tensors
from fedvault.adapters.reader import build_payload
from fedvault.cli.model_options import load_pinned_model
from fedvault.integrations.local_round import LocalRound, Progress
from tests.cluster.harness import SMALL_MODEL
from tests.integrations import training
from tests.integrations.trainers import copy_adapter
from tests.known_issues.support import KnownIssueError, known_issue


@pytest.fixture
def spec():
    return load_pinned_model(SMALL_MODEL, None, SMALL_MODEL.parent / "base_model")[0]


def require_refusal(function):
    try:
        function()
    except InvalidInputError:
        return
    raise KnownIssueError("the wrong training is accepted")


@known_issue
def test_changed_quantized_base_weight_is_refused(spec):
    model = training.load_tiny_model()
    check_base_model(model, spec)
    layer = model.get_base_model().model.layers[0].mlp.down_proj
    layer = getattr(layer, "base_layer", layer)
    layer.weight = torch.nn.Parameter(torch.zeros_like(layer.weight, dtype=torch.int8), requires_grad=False)
    require_refusal(lambda: check_base_model(model, spec))


@known_issue
def test_16_bit_base_with_merged_pissa_training_is_refused(tmp_path):
    base_directory = SMALL_MODEL.parent / "base_model"
    base = AutoModelForCausalLM.from_pretrained(base_directory).bfloat16()
    model = get_peft_model(base, LoraConfig(r=2, init_lora_weights="pissa", target_modules=["q_proj"]))
    model.save_pretrained(tmp_path, save_embedding_layers=False)
    spec = load_pinned_model(tmp_path, None, base_directory)[0]
    check_base_model(model, spec)
    for parameter in get_adapter_parameters(model):
        parameter.data += 1e-3
    reloaded = PeftModel.from_pretrained(model.merge_and_unload(), tmp_path)
    require_refusal(lambda: check_base_model(reloaded, spec))


@known_issue
def test_mapping_that_was_trained_with_another_alpha_is_refused(spec):
    model = training.load_tiny_model()
    model.active_peft_config.lora_alpha *= 8
    with pytest.raises(InvalidInputError, match="lora_alpha"):
        build_payload(model, spec)
    require_refusal(lambda: build_payload(get_adapter_tensors(model, spec), spec))


@known_issue
def test_optimizer_hook_that_gradually_restores_local_weights_is_refused(spec):
    model = training.load_tiny_model()
    copies = {parameter: parameter.detach().clone() for parameter in get_adapter_parameters(model)}
    optimizer = torch.optim.SGD(list(copies))
    optimizer.register_step_post_hook(
        lambda *_: [item.data.lerp_(copy, 0.1) for item, copy in copies.items()]
    )
    local_round = LocalRound(model, optimizer, Progress())
    parent = {name: values + 1 for name, values in copy_adapter(model, spec).items()}
    local_round.load_parent(1, "", parent)

    def train_round():
        for _ in range(32):
            local_round.begin_step(parent)
            optimizer.step()
            local_round.end_step()
        local_round.prepare_update()

    require_refusal(train_round)


@known_issue
def test_trainer_of_a_compiled_model_resumes(tmp_path):
    def create_trainer(max_steps):
        options = {"max_steps": max_steps, "remove_unused_columns": False, "disable_tqdm": True}
        return Trainer(
            torch.compile(training.load_tiny_model(), backend="eager"),
            TrainingArguments(tmp_path, use_cpu=True, **options),
            train_dataset=training.create_tiny_dataset(),
        )

    create_trainer(1).train()
    try:
        create_trainer(2).train(resume_from_checkpoint=True)
    except ValueError as error:
        assert "Can't find a checkpoint index" in str(error)
        raise KnownIssueError(str(error)) from error
