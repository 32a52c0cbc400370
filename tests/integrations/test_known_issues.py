"""Expected failures that need the extras. tests/known_issues has the others."""

import pytest

pytest.importorskip("flwr")
pytest.importorskip("peft")

import numpy as np
import torch
from flwr.client import NumPyClient
from peft import LoraConfig

from fedvault import InvalidInputError
from fedvault.adapters.peft_models import load_adapter_tensors
from fedvault.integrations.flower import run_flower_client
from tests.cluster.harness import SMALL_MODEL, TIMEOUT
from tests.integrations import training
from tests.integrations.tasks import MEMBER
from tests.integrations.trainers import copy_adapter, create_compiled_trainer, save_compiled_checkpoint
from tests.integrations.wrapper_client import (
    LEARNING_RATE,
    MAX_DISTANCE,
    DistillingClient,
    MaskedOptimizer,
    StandaloneOptimizer,
    WrapperClient,
)
from tests.known_issues.support import KnownIssueError, known_issue


@known_issue
def test_mapping_that_was_trained_elsewhere_with_another_alpha_is_refused(cluster):
    client, config = cluster.get_client("member-00"), LoraConfig.from_pretrained(SMALL_MODEL)
    parent = client.get_model()
    config.lora_alpha *= 8
    model = training.load_tiny_model(config=config)
    load_adapter_tensors(model, {name: values + 0.321 for name, values in parent.tensors.items()})
    tensors = copy_adapter(model, parent.spec)
    # No model of this process has the tensors any longer.
    load_adapter_tensors(model, parent.tensors)
    try:
        client.submit_update(tensors, parent=parent, timeout=TIMEOUT)
    except InvalidInputError:
        return
    raise KnownIssueError("the wrong training is certified")


class PartlyRestoringOptimizer(StandaloneOptimizer):
    """Lookahead: averages the result of each step with a copy of the weights."""

    @torch.no_grad()
    def step(self):
        for parameter in self.parameters:
            copy = self.copies.setdefault(parameter, parameter.detach().clone())
            parameter.copy_(copy.lerp_(parameter - LEARNING_RATE * parameter.grad.sign(), 0.5))


@known_issue
def test_flower_client_that_partly_restores_weights_outside_a_torch_optimizer_is_refused(create_task):
    task = create_task(last_round=2)
    with task.run_responding_peers():
        try:
            WrapperClient(task, PartlyRestoringOptimizer).run_rounds()
        except InvalidInputError:
            assert task.client.get_round().round_number == 2
            return
    parent, update = task.client.get_model(1).tensors, task.client.get_update(2, MEMBER).tensors
    if max(abs(update[name] - values).max() for name, values in parent.items()) > MAX_DISTANCE:
        raise KnownIssueError("the certified update did not start from its parent")


@known_issue
def test_flower_client_without_time_for_two_calls_returns_after_a_missed_round(create_cluster):
    cluster = create_cluster(rounds={"min_updates": 3, "deadline_seconds": 20})
    cluster.run_round(cluster.members[1:])

    class SlowClient(NumPyClient):
        """Its round ends during a second call."""

        call_count = 0

        def fit(self, parameters, config):
            self.call_count += 1
            if self.call_count == 2:
                cluster.run_round(cluster.members[1:])
            return [array + np.float32(0.001) for array in parameters], 1, {}

    names, inputs = sorted(cluster.get_client().get_model().tensors), []
    options = {"tensor_names": names, "allow_unchecked_model": True, "timeout": TIMEOUT}
    with training.run_responding_peers(cluster):
        for number in (2, 3):
            model = run_flower_client(SlowClient(), cluster.get_home(MEMBER), last_round=number, **options)
            inputs += model.manifest.inputs
    if all(item.member != MEMBER for item in inputs):
        raise KnownIssueError("each new process misses its round")


@known_issue
def test_optimizer_whose_constructor_creates_its_state_continues_after_a_rollback(create_task):
    task = create_task(last_round=3)
    client = WrapperClient(task, MaskedOptimizer)
    with task.run_responding_peers():
        client.run_rounds(1)
        task.roll_back(0)
        try:
            client.run_rounds()
        except KeyError as error:
            raise KnownIssueError("the step needs an entry that the rollback deleted") from error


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
def test_wrong_student_of_a_teacher_with_gradients_is_refused(create_task):
    task = create_task(last_round=1)
    client = DistillingClient(task, torch.optim.AdamW, is_teacher_frozen=False)
    client.model.active_peft_config.lora_alpha *= 2
    with task.run_responding_peers():
        try:
            client.run_rounds()
        except InvalidInputError:
            return
    raise KnownIssueError("the training with another lora_alpha is certified")
