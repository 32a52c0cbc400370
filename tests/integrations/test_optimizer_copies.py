"""An optimizer's copies of the weights follow each parent, wherever they are, or the update is refused."""

from types import SimpleNamespace

import pytest

pytest.importorskip("flwr")
pytest.importorskip("peft")

import numpy as np
import torch
from flwr.client import NumPyClient

from fedvault import InvalidInputError
from fedvault.adapters.peft_models import get_adapter_parameters, load_adapter_tensors
from fedvault.integrations.flower import run_flower_client
from tests.cluster.harness import TIMEOUT
from tests.integrations import training
from tests.integrations.tasks import MEMBER
from tests.integrations.trainers import copy_adapter, create_trainer

LEARNING_RATE, STEP_COUNT = 1e-4, 4
# Adam moves an element by about LEARNING_RATE in each step. The peers move it by about 0.02 in each round.
MAX_DISTANCE = 20 * LEARNING_RATE


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster()


class Wrapper(torch.optim.Optimizer):
    """Averages the weights with a copy after each step. Without Optimizer.__init__, it has no step hooks."""

    def __init__(self, parameters):
        self.inner = torch.optim.AdamW(parameters, LEARNING_RATE)
        self.param_groups, self.defaults, self.state = self.inner.param_groups, self.inner.defaults, {}

    def get_entries(self, parameter):
        return self.state.setdefault(parameter, {})

    def get_copy(self, parameter):
        return self.get_entries(parameter).setdefault("slow", parameter.detach().clone())

    def zero_grad(self, set_to_none=True):
        self.inner.zero_grad()

    def state_dict(self):
        return self.inner.state_dict()

    def load_state_dict(self, state_dict):
        self.inner.load_state_dict(state_dict)
        self.param_groups = self.inner.param_groups

    @torch.no_grad()
    def step(self, closure=None):
        self.inner.step()
        for parameter in self.param_groups[0]["params"]:
            parameter.copy_(self.get_copy(parameter).lerp_(parameter, 0.5))


class InnerStateWrapper(Wrapper):
    def get_entries(self, parameter):
        return self.inner.state[parameter]


class NestedStateWrapper(Wrapper):
    def get_entries(self, parameter):
        return super().get_entries(parameter).setdefault("levels", [{}])[0]


class ConstructorStateWrapper(Wrapper):
    def __init__(self, parameters):
        super().__init__(parameters)
        self.state = {parameter: {"slow": parameter.detach().clone()} for parameter in parameters}

    def get_copy(self, parameter):
        return self.state[parameter]["slow"]


class GroupWrapper(Wrapper):
    def get_entries(self, parameter):
        return self.param_groups[0].setdefault("copies", {}).setdefault(id(parameter), {})


class SharedStateWrapper(Wrapper):
    def get_entries(self, parameter):
        return self.state.setdefault("copies", {}).setdefault(id(parameter), {})


class HiddenOptimizerWrapper(Wrapper):
    def __init__(self, parameters):
        super().__init__(parameters)
        self.parts = SimpleNamespace(optimizer=torch.optim.SGD(parameters))

    def get_entries(self, parameter):
        return self.parts.optimizer.state[parameter]


class PlainWrapper:
    """Not a subclass of Optimizer. It creates its copies in the constructor, outside any state."""

    def __init__(self, parameters):
        self.inner = torch.optim.AdamW(parameters, LEARNING_RATE)
        self.copies = {parameter: parameter.detach().clone() for parameter in parameters}

    def zero_grad(self):
        self.inner.zero_grad()

    @torch.no_grad()
    def step(self):
        self.inner.step()
        for parameter, copy in self.copies.items():
            parameter.copy_(copy.lerp_(parameter, 0.5))


class WrapperClient(NumPyClient):
    """With `is_kept`, one optimizer trains all rounds. Otherwise each call creates one, which stays alive."""

    def __init__(self, task, create_optimizer, is_kept=True):
        self.task, self.model = task, training.load_tiny_model()
        self.names = list(copy_adapter(self.model, task.spec))
        self.create_optimizer = lambda: create_optimizer(get_adapter_parameters(self.model))
        self.optimizer, self.used_optimizers = self.create_optimizer() if is_kept else None, []

    def fit(self, parameters, config):
        load_adapter_tensors(self.model, dict(zip(self.names, parameters, strict=True)))
        optimizer = self.optimizer or self.create_optimizer()
        self.used_optimizers.append(optimizer)
        for _ in range(STEP_COUNT):
            rows = torch.randint(8, (2, 8))
            optimizer.zero_grad()
            self.model(input_ids=rows, labels=rows).loss.backward()
            optimizer.step()
        return list(copy_adapter(self.model, self.task.spec).values()), 1, {}

    def run_rounds(self, last_round=None):
        options = {"task": self.task.name, "last_round": last_round, "timeout": TIMEOUT}
        run_flower_client(self, self.task.home, tensor_names=self.names, **options)


def run_flower(task, directory, create_optimizer):
    WrapperClient(task, create_optimizer).run_rounds()


def run_callback(task, directory, create_optimizer):
    model = training.load_tiny_model()
    optimizers = create_optimizer(get_adapter_parameters(model)), None
    create_trainer(task, directory, model=model, optimizers=optimizers, lr_scheduler_type="constant")[
        0
    ].train()


def assert_trained_from_parents(task, round_numbers):
    for number in round_numbers:
        parent = task.client.get_model(task.client.get_round(number).parent_round).tensors
        update = task.client.get_update(number, MEMBER).tensors
        change = np.concatenate([(update[name] - parent[name]).ravel() for name in parent])
        assert 0 < np.sqrt(np.mean(change**2)) < MAX_DISTANCE, number


def roll_back_in_round(task, round_number, restored_round):
    """The rollback replaces the peers' updates of that round."""
    submit_peer_updates = task.submit_peer_updates

    def end_round():
        if task.client.get_round().round_number == round_number:
            task.roll_back(restored_round)
        else:
            submit_peer_updates()

    task.submit_peer_updates = end_round


@pytest.mark.parametrize("run_script", [run_callback, run_flower])
@pytest.mark.parametrize("wrapper", [Wrapper, InnerStateWrapper, NestedStateWrapper, ConstructorStateWrapper])
def test_copies_follow_each_parent_and_a_rollback(create_task, tmp_path, run_script, wrapper):
    task = create_task(last_round=4)
    roll_back_in_round(task, 3, 1)
    with task.run_responding_peers():
        run_script(task, tmp_path, wrapper)
    assert_trained_from_parents(task, [1, 2, 3, 4])


@pytest.mark.parametrize("run_script", [run_callback, run_flower])
def test_new_process_keeps_the_state_of_a_constructor_after_a_rollback(create_task, tmp_path, run_script):
    task = create_task(last_round=3)
    with task.run_responding_peers():
        WrapperClient(task, Wrapper).run_rounds(1)
        task.roll_back(0)
        run_script(task, tmp_path, ConstructorStateWrapper)
    assert_trained_from_parents(task, [3])


@pytest.mark.parametrize("run_script", [run_callback, run_flower])
@pytest.mark.parametrize("wrapper", [GroupWrapper, SharedStateWrapper, HiddenOptimizerWrapper])
def test_copies_that_cannot_follow_are_refused(create_task, tmp_path, run_script, wrapper):
    task = create_task(last_round=2)
    with task.run_responding_peers(), pytest.raises(InvalidInputError, match=r"outside optimizer\.state"):
        run_script(task, tmp_path, wrapper)
    current = task.client.get_round()
    assert current.updates == []
    assert_trained_from_parents(task, range(1, current.round_number))


def test_plain_wrapper_is_accepted_only_if_each_call_creates_it(create_task):
    task = create_task(last_round=3)
    with task.run_responding_peers():
        WrapperClient(task, PlainWrapper, is_kept=False).run_rounds(2)
        with pytest.raises(InvalidInputError, match=r"PlainWrapper\.copies has tensors"):
            WrapperClient(task, PlainWrapper).run_rounds()
    assert_trained_from_parents(task, [1, 2])
    assert task.client.get_round(3).updates == []


def test_distant_copies_that_a_restarted_client_has_loaded_are_cleared(create_task):
    task = create_task(last_round=1)
    client = WrapperClient(task, Wrapper)
    for parameter in get_adapter_parameters(client.model):
        client.optimizer.state[parameter] = {"slow": torch.ones_like(parameter)}
    with task.run_responding_peers():
        client.run_rounds()
    assert_trained_from_parents(task, [1])
