"""Expected failures that need the extras. tests/known_issues has the others."""

import pytest

pytest.importorskip("flwr")
pytest.importorskip("peft")

import torch
from peft import LoraConfig

from fedvault import InvalidInputError
from fedvault.adapters.peft_models import load_adapter_tensors
from tests.cluster.harness import SMALL_MODEL, TIMEOUT
from tests.integrations import training
from tests.integrations.tasks import MEMBER
from tests.integrations.trainers import copy_adapter
from tests.integrations.wrapper_client import LEARNING_RATE, MAX_DISTANCE, WrapperClient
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


class StandaloneOptimizer:
    """Sign descent on its own copy of the weights, without any torch optimizer."""

    def __init__(self, parameters):
        self.parameters, self.copies = parameters, {}

    def zero_grad(self):
        for parameter in self.parameters:
            parameter.grad = None

    @torch.no_grad()
    def step(self):
        for parameter in self.parameters:
            copy = self.copies.setdefault(parameter, parameter.detach().clone())
            parameter.copy_(copy.sub_(LEARNING_RATE * parameter.grad.sign()))


@known_issue
def test_flower_client_that_restores_weights_without_a_torch_optimizer_is_refused(create_task):
    task = create_task(last_round=2)
    with task.run_responding_peers():
        try:
            WrapperClient(task, StandaloneOptimizer).run_rounds()
        except InvalidInputError:
            assert task.client.get_round().round_number == 2
            return
    parent, update = task.client.get_model(1).tensors, task.client.get_update(2, MEMBER).tensors
    if max(abs(update[name] - values).max() for name, values in parent.items()) > MAX_DISTANCE:
        raise KnownIssueError("the certified update did not start from its parent")
