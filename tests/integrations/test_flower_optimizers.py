"""A Flower client's optimizer either cannot return to earlier weights, or is refused."""

import pytest

pytest.importorskip("flwr")
pytest.importorskip("peft")

from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import torch

from fedvault import InvalidInputError
from fedvault.integrations.client_optimizers import observe_optimizers
from tests.integrations.tasks import MEMBER
from tests.integrations.wrapper_client import (
    LEARNING_RATE,
    MAX_DISTANCE,
    DistillingClient,
    MaskedOptimizer,
    StandaloneOptimizer,
    WrapperClient,
)

create_adam = partial(torch.optim.AdamW, lr=LEARNING_RATE)


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster()


class PlainLookahead:
    """A wrapper that averages the weights with a copy. Only the inner optimizer has torch's step hooks."""

    def __init__(self, parameters):
        self.inner = create_adam(parameters)
        self.copies = {parameter: parameter.detach().clone() for parameter in parameters}

    def zero_grad(self, set_to_none=True):
        self.inner.zero_grad()

    @torch.no_grad()
    def step(self):
        self.inner.step()
        for parameter, copy in self.copies.items():
            parameter.copy_(copy.lerp_(parameter, 0.5))


class HookedLookahead(PlainLookahead, torch.optim.Optimizer):
    def __init__(self, parameters):
        torch.optim.Optimizer.__init__(self, parameters, {})
        PlainLookahead.__init__(self, parameters)


class MasterWeights(PlainLookahead):
    """Trains copies of the parameters, as mixed-precision optimizers do."""

    def __init__(self, parameters):
        self.copies = {parameter: parameter.detach().double() for parameter in parameters}
        self.inner = create_adam(self.copies.values())

    @torch.no_grad()
    def step(self):
        for parameter, master in self.copies.items():
            master.grad, parameter.grad = parameter.grad.double(), None
        self.inner.step()
        for parameter, master in self.copies.items():
            parameter.copy_(master)


def assert_trained_from_parents(task, round_numbers):
    for number in round_numbers:
        parent = task.client.get_model(task.client.get_round(number).parent_round).tensors
        update = task.client.get_update(number, MEMBER).tensors
        change = np.concatenate([(update[name] - parent[name]).ravel() for name in parent])
        assert 0 < np.sqrt(np.mean(change**2)) < MAX_DISTANCE, number


@pytest.mark.parametrize("create_optimizer", [PlainLookahead, MasterWeights, StandaloneOptimizer])
def test_change_outside_a_torch_optimizers_step_needs_confirmation(create_task, create_optimizer):
    task = create_task(last_round=2)
    with task.run_responding_peers():
        with pytest.raises(InvalidInputError, match="outside a torch optimizer's step"):
            WrapperClient(task, create_optimizer).run_rounds()
        assert task.client.get_round(1).updates == []
        WrapperClient(task, create_optimizer, is_kept=False).run_rounds(allow_unchecked_model=True)
    assert_trained_from_parents(task, [1, 2])


@pytest.mark.parametrize(
    "create_optimizer", [HookedLookahead, MaskedOptimizer, partial(torch.optim.Adagrad, lr=LEARNING_RATE)]
)
def test_other_optimizer_is_accepted_only_if_each_call_creates_it(create_task, create_optimizer):
    task, options = create_task(last_round=5), {"allow_unchecked_model": create_optimizer is MaskedOptimizer}
    with task.run_responding_peers():
        client = WrapperClient(task, create_optimizer, is_kept=False)
        client.run_rounds(1, **options)
        task.roll_back(0)
        client.run_rounds(3, **options)
        client.create_optimizer = lambda: client.used_optimizers[-1]
        with pytest.raises(InvalidInputError, match="from an earlier training call"):
            client.run_rounds(allow_unchecked_model=True)
    assert_trained_from_parents(task, [1, 3])
    assert task.client.get_round(4).updates == []


def create_restored_lookahead(parameters):
    optimizer = HookedLookahead(parameters)
    optimizer.state |= {parameter: {"slow": torch.ones_like(parameter)} for parameter in parameters}
    return optimizer


@pytest.mark.parametrize("create_optimizer", [create_restored_lookahead, MaskedOptimizer])
def test_other_optimizer_with_state_before_its_first_step_needs_confirmation(create_task, create_optimizer):
    task = create_task(last_round=1)
    with task.run_responding_peers(), pytest.raises(InvalidInputError, match="state before its first step"):
        WrapperClient(task, create_optimizer, is_kept=False).run_rounds()
    assert task.client.get_round(1).updates == []


@pytest.mark.parametrize("module_name", ["torch.optim", "schedulefree", "transformers.optimization"])
def test_every_new_optimizer_of_a_library_is_accepted(module_name):
    module = pytest.importorskip(module_name)
    classes = [item for item in vars(module).values() if isinstance(item, type)]
    classes = [item for item in classes if torch.optim.Optimizer in item.__mro__[1:]]
    assert classes
    for create_optimizer in classes:
        layer = torch.nn.Embedding(8, 8, sparse=create_optimizer is torch.optim.SparseAdam)

        def compute_loss(layer=layer):
            layer.zero_grad()
            with torch.enable_grad():
                (loss := layer(torch.arange(8)).square().sum()).backward()
            return loss.detach()

        with observe_optimizers(clears_state=False):
            optimizer = create_optimizer([layer.weight])
            if hasattr(optimizer, "train"):
                optimizer.train()
            for _ in range(3):
                optimizer.step(compute_loss)


def test_state_is_cleared_only_on_the_calling_thread_and_only_once():
    own, other = (torch.optim.Adam([torch.zeros(2)]) for _ in range(2))
    for optimizer in (own, other):
        optimizer.param_groups[0]["params"][0].grad = torch.ones(2)
        optimizer.step()
    with observe_optimizers(clears_state=True), ThreadPoolExecutor(1) as thread:
        for _ in range(2):
            own.step()
            thread.submit(other.step).result()
    assert [int(next(iter(item.state.values()))["step"]) for item in (own, other)] == [2, 3]


@pytest.mark.parametrize("is_teacher_frozen", [True, False])
def test_student_trains_from_each_parent_if_a_teacher_runs_first(create_task, is_teacher_frozen):
    task = create_task(last_round=2)
    with task.run_responding_peers():
        DistillingClient(task, create_adam, is_teacher_frozen).run_rounds()
    assert_trained_from_parents(task, [1, 2])


@pytest.mark.parametrize("is_teacher_frozen", [True, False])
@pytest.mark.parametrize("message", ["lora_alpha", "not in the adapter"])
def test_teacher_does_not_pass_the_checks_for_a_wrong_student(create_task, message, is_teacher_frozen):
    task = create_task(last_round=1)
    client = DistillingClient(task, list, is_teacher_frozen)
    if message == "lora_alpha":
        client.model.active_peft_config.lora_alpha *= 2
    else:
        client.model.lm_head.requires_grad_(True)
    client.optimizer = torch.optim.AdamW(client.model.parameters())
    with task.run_responding_peers(), pytest.raises(InvalidInputError, match=message):
        client.run_rounds()
    assert task.client.get_round(1).updates == []
