"""Expected failures that need the extras. tests/known_issues has the others."""

import pytest

pytest.importorskip("flwr")
pytest.importorskip("peft")

import transformers

from benchmarks.masked_learning import compute_reference_losses, run_masked_rounds
from benchmarks.topic_classification import TEXT_DIRECTORY, Scenario
from fedvault import InvalidInputError
from fedvault.adapters.reader import create_spec
from fedvault.integrations.flower import resolve_tensor_names
from tests.integrations.trainers import create_compiled_trainer, save_compiled_checkpoint
from tests.known_issues.support import KnownIssueError, known_issue


@known_issue
def test_trainer_of_a_compiled_model_resumes_with_add_callback(create_task, tmp_path):
    task = create_task(steps=4, last_round=1)
    save_compiled_checkpoint(task, tmp_path)
    with task.run_responding_peers():
        try:
            create_compiled_trainer(task, tmp_path, is_added_later=True).train(resume_from_checkpoint=True)
        except ValueError as error:
            assert "checkpoint index" in str(error)
            raise KnownIssueError("the Trainer expects the checkpoint of a whole model") from error


@known_issue
@pytest.mark.skipif(not TEXT_DIRECTORY.is_dir(), reason="needs Debian's fortunes")
def test_short_masked_run_with_a_dominant_member_reaches_the_loss_of_fedavg(tmp_path):
    arguments = Scenario((400, 40, 8, 4)), 1, 4
    expected = compute_reference_losses(*arguments)[-1]
    manifests, losses = zip(*run_masked_rounds(*arguments, tmp_path), strict=True)
    if losses[-1] > 1.002 * expected:
        assert min(item.inputs[0].clip_factor for item in manifests) < 1
        raise KnownIssueError("the largest member is clipped during the warm-up")


@known_issue
@pytest.mark.parametrize("architecture", ["marian", "mixtral"])
def test_flower_accepts_a_checkpoint_with_computed_or_fused_tensors(tmp_path, architecture):
    sizes = {"hidden_size": 32, "num_hidden_layers": 1, "vocab_size": 96, "pad_token_id": 0}
    sizes |= {"intermediate_size": 8} if architecture == "mixtral" else {"decoder_start_token_id": 1}
    model = transformers.AutoModel.from_config(transformers.AutoConfig.for_model(architecture, **sizes))
    if architecture == "marian":
        model = transformers.MarianMTModel(model.config)
    model.save_pretrained(tmp_path)
    try:
        resolve_tensor_names(list(model.state_dict()), create_spec(tmp_path)[0])
    except InvalidInputError as error:
        assert "safetensors.torch.save_model" in str(error)
        raise KnownIssueError("the checkpoint has no array for a name of the state dict") from error
