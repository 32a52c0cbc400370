"""An optimizer's copies of the weights follow each parent, wherever they are, or the update is refused."""

import gc
from functools import partial
from types import SimpleNamespace
from unittest import mock

import pytest

pytest.importorskip("flwr")
pytest.importorskip("peft")

import numpy as np
import torch
from torch.nn.utils import parameters_to_vector

from fedvault import Client, InvalidInputError
from fedvault.adapters.peft_models import get_adapter_parameters, load_adapter_tensors
from fedvault.integrations.optimizers import find_unmanaged_tensors
from tests.cluster.harness import TIMEOUT
from tests.integrations import training
from tests.integrations.tasks import MEMBER
from tests.integrations.trainers import copy_adapter, create_trainer
from tests.integrations.wrapper_client import (
    LEARNING_RATE,
    MAX_DISTANCE,
    DistillingClient,
    MaskedOptimizer,
    StandaloneOptimizer,
    WrapperClient,
)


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


class HookedWrapper(ConstructorStateWrapper):
    """Has torch's step hooks, unlike the other wrappers."""

    def __init__(self, parameters):
        torch.optim.Optimizer.__init__(self, parameters, {})
        super().__init__(parameters)


class FlatWrapper(Wrapper):
    """Keeps the concatenation of all weights in an attribute."""

    def get_vector(self):
        return vars(self).setdefault("vector", parameters_to_vector(self.param_groups[0]["params"]).detach())

    def get_copy(self, parameter):
        parameters = self.param_groups[0]["params"]
        parts = self.get_vector().split([item.numel() for item in parameters])
        return dict(zip(parameters, parts, strict=True))[parameter].view_as(parameter)


class FlatStateWrapper(FlatWrapper):
    def get_vector(self):
        return self.state.setdefault("vector", parameters_to_vector(self.param_groups[0]["params"]).detach())


class FlatEntryWrapper(Wrapper):
    def get_copy(self, parameter):
        entries = self.get_entries(parameter)
        return entries.setdefault("slow", parameter.detach().flatten().clone()).view_as(parameter)


class MasterWeights:
    """Trains copies of the parameters, as mixed-precision optimizers do."""

    def __init__(self, parameters):
        self.masters = {parameter: parameter.detach().double() for parameter in parameters}
        self.inner = torch.optim.AdamW(self.masters.values(), LEARNING_RATE)

    def zero_grad(self):
        for parameter in self.masters:
            parameter.grad = None

    @torch.no_grad()
    def step(self):
        for parameter, master in self.masters.items():
            master.grad = parameter.grad.double()
        self.inner.step()
        for parameter, master in self.masters.items():
            parameter.copy_(master)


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
@pytest.mark.parametrize(
    "wrapper",
    [
        GroupWrapper,
        SharedStateWrapper,
        HiddenOptimizerWrapper,
        FlatWrapper,
        FlatStateWrapper,
        FlatEntryWrapper,
    ],
)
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


@pytest.mark.parametrize("wrapper", [FlatWrapper, FlatStateWrapper, SharedStateWrapper])
def test_copies_of_an_optimizer_that_each_call_creates_are_accepted(create_task, wrapper):
    task = create_task(last_round=2)
    with task.run_responding_peers():
        WrapperClient(task, wrapper, is_kept=False).run_rounds()
    assert_trained_from_parents(task, [1, 2])


def test_flattened_gradient_history_of_lbfgs_is_accepted():
    model = training.load_tiny_model()
    parameters, rows = get_adapter_parameters(model), torch.arange(8)[None]
    optimizer = torch.optim.LBFGS(parameters, max_iter=3)

    def compute_loss():
        optimizer.zero_grad()
        (loss := model(input_ids=rows, labels=rows).loss).backward()
        return loss

    optimizer.step(compute_loss)
    assert len(optimizer.state[parameters[0]]["d"]) == len(parameters_to_vector(parameters))
    assert list(find_unmanaged_tensors(optimizer, parameters, model.parameters())) == []


def test_master_weights_are_accepted_only_if_they_begin_as_the_received_weights(create_task):
    task = create_task(last_round=3)
    with task.run_responding_peers():
        WrapperClient(task, MasterWeights, is_kept=False).run_rounds(2)
        with pytest.raises(InvalidInputError, match="AdamW trains master weights"):
            WrapperClient(task, MasterWeights).run_rounds()
    assert_trained_from_parents(task, [1, 2])
    assert task.client.get_round(3).updates == []


def test_copy_outside_the_entries_of_parameters_is_refused_after_a_large_round(create_task):
    task = create_task(last_round=2)
    client = WrapperClient(task, SharedStateWrapper)
    fit = client.fit

    def fit_with_distant_copies(parameters, config):
        for entries in client.optimizer.state.get("copies", {}).values():
            entries["slow"].add_(10)
        return fit(parameters, config)

    client.fit = fit_with_distant_copies
    with task.run_responding_peers(), pytest.raises(InvalidInputError, match=r"SharedStateWrapper\.state"):
        client.run_rounds()
    assert task.client.get_round(2).updates == []


class ConstructingClient(WrapperClient):
    """Constructs its optimizer in each call, with other weights than it then loads."""

    def fit(self, parameters, config):
        for parameter in get_adapter_parameters(self.model):
            torch.nn.init.normal_(parameter)
        self.optimizer = self.create_optimizer()
        return super().fit(parameters, config)


def create_adagrad(parameters):
    return torch.optim.Adagrad(parameters, LEARNING_RATE, initial_accumulator_value=0.1)


@pytest.mark.parametrize("create_optimizer", [ConstructorStateWrapper, HookedWrapper, create_adagrad])
def test_state_of_a_constructor_that_precedes_the_load_is_kept(create_task, caplog, create_optimizer):
    task = create_task(last_round=2)
    with task.run_responding_peers():
        ConstructingClient(task, create_optimizer, is_kept=False).run_rounds()
    assert_trained_from_parents(task, [1, 2])
    assert "state is cleared" not in caplog.text


def test_hooked_wrapper_of_a_new_process_keeps_its_copies_after_a_rollback(create_task):
    task = create_task(last_round=3)
    with task.run_responding_peers():
        WrapperClient(task, Wrapper).run_rounds(1)
        task.roll_back(0)
        ConstructingClient(task, HookedWrapper, is_kept=False).run_rounds()
    assert_trained_from_parents(task, [3])


def test_heap_search_count_does_not_grow_with_the_optimizer_count(create_task):
    def create_layer_optimizers(parameters):
        items = [torch.optim.AdamW([parameter], LEARNING_RATE) for parameter in parameters]
        return SimpleNamespace(
            step=lambda: [item.step() for item in items],
            zero_grad=lambda: [item.zero_grad() for item in items],
        )

    search_counts = []
    for create_optimizer in (partial(torch.optim.AdamW, lr=LEARNING_RATE), create_layer_optimizers):
        task = create_task(last_round=1)
        client = WrapperClient(task, create_optimizer)
        fit = client.fit

        def count_searches(parameters, config, fit=fit):
            with mock.patch.object(gc, "get_referrers", wraps=gc.get_referrers) as search:
                result = fit(parameters, config)
            search_counts.append(search.call_count)
            return result

        client.fit = count_searches
        with task.run_responding_peers():
            client.run_rounds()
        assert_trained_from_parents(task, [1])
    assert search_counts[1] == search_counts[0] > 0


class RescaledMasterWeights(MasterWeights):
    """The parameters never equal the master weights."""

    def step(self):
        super().step()
        for parameter in self.masters:
            parameter.detach().mul_(0.999)


@pytest.mark.parametrize("create_optimizer", [StandaloneOptimizer, RescaledMasterWeights])
def test_flower_client_that_restores_weights_without_a_torch_optimizer_is_refused(
    create_task, create_optimizer
):
    task = create_task(last_round=2)
    with task.run_responding_peers(), pytest.raises(InvalidInputError, match="does not depend"):
        WrapperClient(task, create_optimizer).run_rounds()
    current = task.client.get_round()
    assert (current.round_number, current.updates) == (2, [])


def test_master_weights_are_refused_although_the_client_rescales_its_result(create_task):
    task = create_task(last_round=2)
    client = WrapperClient(task, MasterWeights)
    fit = client.fit

    def fit_and_rescale(parameters, config):
        trained = fit(parameters, config)[0]
        arrays = [(start + result) / 2 for start, result in zip(parameters, trained, strict=True)]
        load_adapter_tensors(client.model, dict(zip(client.names, arrays, strict=True)))
        return arrays, 1, {}

    client.fit = fit_and_rescale
    with task.run_responding_peers(), pytest.raises(InvalidInputError, match="AdamW trains master weights"):
        client.run_rounds()
    current = task.client.get_round()
    assert current.updates == []
    assert_trained_from_parents(task, range(1, current.round_number))


class HandwrittenRuleClient(WrapperClient):
    """Loads and trains only lora_B, and each result is nearer to the previous one than to its parent."""

    call_count = 0

    def fit(self, parameters, config):
        self.call_count += 1
        received = {
            name: array for name, array in zip(self.names, parameters, strict=True) if "lora_B" in name
        }
        load_adapter_tensors(self.model, copy_adapter(self.model, self.task.spec) | received)
        self.model(input_ids=torch.arange(8)[None])
        for name, parameter in self.model.named_parameters():
            if "lora_B" in name:
                parameter.detach().add_(0.05)
        return list(copy_adapter(self.model, self.task.spec).values()), 1, {}


def test_correct_client_without_a_torch_optimizer_is_accepted_after_one_further_call(create_task):
    task = create_task(last_round=3)
    client = HandwrittenRuleClient(task, list)
    load_adapter_tensors(client.model, task.client.get_model(0).tensors)

    def submit_peer_updates():
        parent = task.client.get_model()
        update = {
            name: values - np.float32(0.03 * ("lora_B" in name)) for name, values in parent.tensors.items()
        }
        for member in task.cluster.members[1:]:
            with Client(task.cluster.get_home(member), task=task.name) as peer:
                peer.submit_update(update, parent=parent, timeout=TIMEOUT)

    task.submit_peer_updates = submit_peer_updates
    with task.run_responding_peers():
        client.run_rounds()
    assert client.call_count == 4
    for parent in task.get_models(MEMBER)[:-1]:
        update = task.client.get_update(parent.round_number + 1, MEMBER).tensors
        for name, values in parent.tensors.items():
            assert np.array_equal(update[name], values + np.float32(0.05 * ("lora_B" in name)))


def test_wrapper_is_found_after_gc_freeze(create_task):
    task = create_task(last_round=2)
    client = WrapperClient(task, Wrapper)
    gc.freeze()
    try:
        with task.run_responding_peers():
            client.run_rounds()
    finally:
        gc.unfreeze()
    assert_trained_from_parents(task, [1, 2])


@pytest.mark.parametrize("run_script", [run_callback, run_flower])
def test_new_process_keeps_the_masks_and_counters_of_a_constructor(create_task, tmp_path, run_script):
    task = create_task(last_round=3)
    with task.run_responding_peers():
        WrapperClient(task, Wrapper).run_rounds(1)
        task.roll_back(0)
        run_script(task, tmp_path, MaskedOptimizer)
    assert_trained_from_parents(task, [3])


def test_copies_follow_each_parent_if_a_frozen_teacher_runs_first(create_task):
    task = create_task(last_round=2)
    with task.run_responding_peers():
        DistillingClient(task, Wrapper).run_rounds()
    assert_trained_from_parents(task, [1, 2])


@pytest.mark.parametrize("message", ["lora_alpha", "not in the adapter"])
def test_frozen_teacher_does_not_pass_the_checks_for_a_wrong_student(create_task, message):
    task = create_task(last_round=1)
    client = DistillingClient(task, list)
    if message == "lora_alpha":
        client.model.active_peft_config.lora_alpha *= 2
    else:
        client.model.lm_head.requires_grad_(True)
    client.optimizer = torch.optim.AdamW(client.model.parameters())
    with task.run_responding_peers(), pytest.raises(InvalidInputError, match=message):
        client.run_rounds()
    assert task.client.get_round(1).updates == []
