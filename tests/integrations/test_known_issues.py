"""Expected failures that need the extras. tests/known_issues has the others."""

import pytest

pytest.importorskip("peft")

import torch
from transformers import Trainer, TrainingArguments

from fedvault import InvalidInputError
from fedvault.adapters.peft_models import get_adapter_tensors
from fedvault.adapters.reader import build_payload
from fedvault.cli.model_options import load_pinned_model
from tests.cluster.harness import SMALL_MODEL
from tests.integrations import training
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
def test_mapping_that_was_trained_with_another_alpha_is_refused(spec):
    model = training.load_tiny_model()
    model.active_peft_config.lora_alpha *= 8
    with pytest.raises(InvalidInputError, match="lora_alpha"):
        build_payload(model, spec)
    require_refusal(lambda: build_payload(get_adapter_tensors(model, spec), spec))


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
