"""The call with shifted weights checks a Flower client that has used all of its round's time."""

from unittest import mock

import pytest

pytest.importorskip("flwr")
pytest.importorskip("peft")

import numpy as np
import torch
from flwr.client import NumPyClient

from fedvault import InvalidInputError
from fedvault.adapters.peft_models import get_adapter_parameters, load_adapter_tensors
from fedvault.integrations.flower import run_flower_client
from fedvault.integrations.participant import Participant
from tests.cluster.harness import TIMEOUT
from tests.integrations import training
from tests.integrations.tasks import MEMBER
from tests.integrations.trainers import copy_adapter


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster()


class TimedClient(NumPyClient):
    """Uses all of its round's time, and takes no step if `max-seconds` is below `min_seconds`."""

    def __init__(self, min_seconds, keeps_weights):
        self.min_seconds, self.keeps_weights = min_seconds, keeps_weights
        self.weights, self.calls = None, []

    def fit(self, parameters, config):
        self.calls.append((config["server-round"], config["max-seconds"]))
        if config["max-seconds"] < self.min_seconds:
            return parameters, 1, {}
        start = self.weights if self.keeps_weights and self.weights else parameters
        self.weights = [array + np.float32(0.2) for array in start]
        return self.weights, 1, {}

    def run_rounds(self, task):
        def read_training_seconds(participant):
            return 0.0 if task.client.get_round().round_number in dict(self.calls) else 640.0

        names = sorted(task.client.get_model(0).tensors)
        options = {"task": task.name, "allow_unchecked_model": True, "timeout": TIMEOUT}
        with (
            task.run_responding_peers(),
            mock.patch.object(Participant, "read_training_seconds", read_training_seconds),
        ):
            run_flower_client(self, task.home, tensor_names=names, **options)


@pytest.mark.parametrize("min_seconds", [1, 100])
def test_second_call_without_a_step_does_not_pass_the_check(create_task, min_seconds):
    task = create_task(last_round=2)
    with pytest.raises(InvalidInputError, match="does not depend"):
        TimedClient(min_seconds, keeps_weights=True).run_rounds(task)
    current = task.client.get_round()
    assert (current.round_number, current.updates) == (2, [])


@pytest.mark.parametrize(("min_seconds", "expected"), [(1, [640, 20]), (100, [640, 20, 640])])
def test_correct_client_that_uses_all_of_its_time_is_accepted(create_task, min_seconds, expected):
    client = TimedClient(min_seconds, keeps_weights=False)
    client.run_rounds(create_task(last_round=3))
    assert client.calls == [(1, 640), *((2, seconds) for seconds in expected), (3, 640)]


def test_checked_client_whose_second_call_runs_no_model_is_accepted(create_task):
    task, model, limits = create_task(last_round=2), training.load_tiny_model(), []
    names = list(copy_adapter(model, task.spec))

    class HandwrittenClient(NumPyClient):
        def fit(self, parameters, config):
            limits.append(config["max-seconds"])
            load_adapter_tensors(model, dict(zip(names, parameters, strict=True)))
            if config["max-seconds"] >= 100:
                model(input_ids=torch.arange(8)[None])
                for parameter in get_adapter_parameters(model):
                    parameter.detach().add_(0.2)
            return list(copy_adapter(model, task.spec).values()), 1, {}

    with (
        task.run_responding_peers(),
        mock.patch.object(Participant, "read_training_seconds", side_effect=[640.0, 640.0, 0.0]),
    ):
        run_flower_client(HandwrittenClient(), task.home, tensor_names=names, task=task.name, timeout=TIMEOUT)
    assert limits == [640, 640, 20, 640]
    assert len(task.get_models(MEMBER)) == 3
