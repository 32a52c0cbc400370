"""Retracted training reaches no later update, and a repeated update stalls no round."""

import random
from contextlib import closing
from unittest import mock

import pytest

pytest.importorskip("flwr")
pytest.importorskip("peft")

import numpy as np
import torch
from flwr.app import ConfigRecord
from flwr.client import NumPyClient
from flwr.clientapp import ClientApp
from transformers import set_seed

from fedvault import Client, InvalidInputError, RefusedError
from fedvault.adapters.peft_models import load_adapter_tensors
from fedvault.integrations.deadlines import Deadline
from fedvault.integrations.flower import run_flower_client
from fedvault.integrations.participant import Participant
from fedvault.integrations.transformers import FedvaultCallback
from fedvault.integrations.updates import RepeatedUpdateError
from tests.cluster.harness import TIMEOUT
from tests.integrations import training
from tests.integrations.tasks import MEMBER
from tests.integrations.trainers import StepActions, assert_equal_tensors, copy_adapter, create_trainer

HYPERPARAMETERS = {"learning_rate": 1e-3, "lr_scheduler_type": "constant"}
BAD_ROWS = torch.tensor([[1, 2] * 4])
CLEAN_ROWS = torch.arange(8)[None]


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster()


def disable_dropout(model):
    for module in model.modules():
        if isinstance(module, torch.nn.Dropout):
            module.p = 0.0


def create_poisoned_trainer(task, directory, bad_step_count, **arguments):
    trainer = create_trainer(task, directory, **arguments)[0]
    disable_dropout(trainer.model)

    def collate_rows(rows):
        rows = BAD_ROWS if trainer.state.global_step < bad_step_count else CLEAN_ROWS
        return {"input_ids": rows, "labels": rows}

    trainer.data_collator = collate_rows
    return trainer


def assert_update_of_new_optimizer(task, directory, round_number, parent_round, **arguments):
    trainer = create_poisoned_trainer(task, directory, 0, is_added_later=True, **HYPERPARAMETERS, **arguments)
    trainer.remove_callback(FedvaultCallback)
    load_adapter_tensors(trainer.model, task.client.get_model(parent_round).tensors)
    trainer.train()
    actual = task.client.get_update(round_number, MEMBER).tensors
    assert_equal_tensors(actual, copy_adapter(trainer.model, task.spec))


@pytest.mark.parametrize("optimizer_name", ["adamw_torch", "adagrad", "schedule_free_adamw"])
def test_rollback_clears_the_optimizer_of_a_running_script(create_task, tmp_path, caplog, optimizer_name):
    task = create_task(HYPERPARAMETERS, last_round=3, momentum=0.5)
    trainer = create_poisoned_trainer(task, tmp_path, 4, optim=optimizer_name)
    trainer.add_callback(StepActions({7: lambda: task.roll_back(0)}))
    with task.run_responding_peers():
        trainer.train()
    assert_update_of_new_optimizer(task, tmp_path, 3, 0, optim=optimizer_name)
    assert caplog.text.count("restored model 0, so the optimizer's state is cleared") == 1
    assert "rolled back" in caplog.text


@pytest.mark.parametrize("is_new_process", [True, False])
def test_rollback_clears_the_optimizer_of_a_stopped_script(create_task, tmp_path, is_new_process):
    task = create_task(HYPERPARAMETERS, last_round=3)
    trainer = create_poisoned_trainer(task, tmp_path, 4, save_strategy="epoch")
    trainer.add_callback(training.CrashCallback())
    with task.run_responding_peers():
        with pytest.raises(training.CrashError):
            trainer.train()
        task.roll_back(0)
        resumed = create_poisoned_trainer(task, tmp_path, 0, model=None if is_new_process else trainer.model)
        resumed.optimizer = None if is_new_process else trainer.optimizer
        resumed.train(resume_from_checkpoint=is_new_process)
    assert_update_of_new_optimizer(task, tmp_path, 3, 0)


def test_revocation_before_the_close_clears_the_optimizer(create_task, tmp_path, caplog):
    task = create_task(HYPERPARAMETERS, last_round=2)
    submit_peer_updates = task.submit_peer_updates

    def revoke_first_update():
        if task.client.get_round().round_number == 1:
            with Client(task.home, task=task.name) as client:
                client.revoke_update(1, "wrong data set")
        submit_peer_updates()

    task.submit_peer_updates = revoke_first_update
    with task.run_responding_peers():
        create_poisoned_trainer(task, tmp_path, 4).train()
    assert_update_of_new_optimizer(task, tmp_path, 2, 1)
    assert "round 1 was revoked, so the optimizer's state is cleared" in caplog.text


class StatefulClient(NumPyClient):
    """A client that keeps one optimizer for all rounds."""

    def __init__(self, task, get_rows):
        self.spec, self.get_rows, self.model = task.spec, get_rows, training.load_tiny_model()
        disable_dropout(self.model)
        self.names = list(copy_adapter(self.model, self.spec))
        self.optimizer = torch.optim.AdamW(self.model.parameters())

    def fit(self, parameters, config):
        load_adapter_tensors(self.model, dict(zip(self.names, parameters, strict=True)))
        rows = self.get_rows(config["server-round"])
        self.optimizer.zero_grad()
        self.model(input_ids=rows, labels=rows).loss.backward()
        self.optimizer.step()
        return list(copy_adapter(self.model, self.spec).values()), 1, {}


def test_rollback_clears_the_optimizer_and_the_context_of_a_flower_client(create_task):
    task, states = create_task(last_round=4), []

    def get_rows(round_number):
        if round_number == 2:
            task.roll_back(0)
        return BAD_ROWS if round_number < 3 else CLEAN_ROWS

    def get_client(context):
        states.append(list(context.state))
        context.state["moments"] = ConfigRecord()
        return client.to_client()

    client = StatefulClient(task, get_rows)
    with task.run_responding_peers():
        run_flower_client(
            ClientApp(get_client), task.home, tensor_names=client.names, task=task.name, timeout=TIMEOUT
        )
    assert states == [[], ["moments"], [], ["moments"]]
    parameters = list(map(task.client.get_model(0).tensors.get, client.names))
    expected = StatefulClient(task, get_rows).fit(parameters, {"server-round": 3})[0]
    assert_equal_tensors(
        task.client.get_update(3, MEMBER).tensors, dict(zip(client.names, expected, strict=True))
    )


def run_callback(task, directory):
    """Its training is the same in every round and task."""
    create_poisoned_trainer(task, directory, 0).train()


def run_flower(task, directory):
    client = StatefulClient(task, lambda round_number: CLEAN_ROWS)
    run_flower_client(client, task.home, tensor_names=client.names, task=task.name, timeout=TIMEOUT)


@pytest.mark.parametrize("run_script", [run_callback, run_flower])
def test_repeated_experiment_trains_further_instead_of_waiting(create_task, tmp_path, caplog, run_script):
    first = create_task(last_round=1)
    for task in (first, create_task(last_round=1, model_of=first)):
        with task.run_responding_peers():
            run_script(task, tmp_path)
        assert len(task.get_models(MEMBER)) == 2
        assert caplog.text.count("round 1 needs further training") == (task is not first)


@pytest.mark.parametrize("strategy", ["random", "group_by_length"])
def test_trainer_with_the_same_seed_has_another_data_order_after_a_rollback_and_in_another_task(
    create_task, tmp_path, strategy
):
    def read_order(task):
        trainer, rows = create_trainer(task, tmp_path, train_sampling_strategy=strategy)[0], []
        collate_rows = trainer.data_collator

        def record_rows(batch):
            rows.extend(tuple(row["input_ids"].tolist()) for row in batch)
            return collate_rows(batch)

        trainer.data_collator = record_rows
        trainer.add_callback(StepActions({3: training.raise_crash_error}))
        with pytest.raises(training.CrashError):
            trainer.train()
        return tuple(rows)

    task = create_task()
    first = read_order(task)
    assert read_order(task) == first
    with task.run_responding_peers():
        run_callback(task, tmp_path)
    task.roll_back(0)
    orders = {first, read_order(task), read_order(create_task(model_of=task))}
    assert len(orders) == 3 and len({frozenset(order) for order in orders}) == 1


def test_flower_client_with_the_same_seed_draws_other_numbers_in_another_task(create_task):
    def draw_numbers(task, seed):
        def get_rows(round_number):
            numbers.extend((random.random(), np.random.random(), torch.rand(1).item()))
            raise training.CrashError

        client, numbers = StatefulClient(task, get_rows), []
        set_seed(seed)
        with pytest.raises(training.CrashError):
            run_flower_client(client, task.home, tensor_names=client.names, task=task.name, timeout=TIMEOUT)
        return numbers

    task = create_task()
    first = draw_numbers(task, 0)
    assert draw_numbers(task, 0) == first
    # The numbers still depend on the client's own seed, which may be secret.
    assert len({*first, *draw_numbers(task, 1), *draw_numbers(create_task(), 0)}) == 9


@pytest.mark.parametrize("plan", [{}, {"steps": 4}])
def test_repeated_experiment_without_a_further_interval_fails(create_task, tmp_path, plan):
    first = create_task(**plan)
    with first.run_responding_peers():
        run_callback(first, tmp_path)
    with pytest.raises(RefusedError) as refusal:
        run_callback(create_task(model_of=first, **plan), tmp_path)
    assert refusal.value.code == "replay"


def test_training_that_only_repeats_an_update_is_refused_in_the_end(create_task, tmp_path):
    first = create_task(last_round=1)
    with first.run_responding_peers():
        run_flower(first, tmp_path)
    update, error_types = first.client.get_update(1, MEMBER).tensors, []
    with closing(
        Participant(first.home, task=create_task(model_of=first).name, timeout=TIMEOUT)
    ) as participant:
        participant.join()
        for _ in range(9):
            with pytest.raises(RefusedError) as refusal:
                participant.complete_round(1, update)
            error_types.append(refusal.type)
    assert error_types == [RepeatedUpdateError] * 8 + [RefusedError]


def test_early_updates_that_repeat_another_do_not_end_the_script(create_task, tmp_path, caplog):
    """From its step 200 on, each step of the second run is the last before the deadline."""
    hyperparameters = {"learning_rate": 1e-5, "lr_scheduler_type": "constant"}
    first = create_task(hyperparameters, last_round=1, steps=200)
    with first.run_responding_peers():
        create_poisoned_trainer(first, tmp_path, 0).train()
    second = create_task(hyperparameters, last_round=1, steps=1000, model_of=first)
    trainer = create_poisoned_trainer(second, tmp_path, 0)
    with (
        second.run_responding_peers(),
        mock.patch.object(Deadline, "is_update_due", lambda _: trainer.state.global_step >= 200),
    ):
        trainer.train()
    assert len(second.get_models(MEMBER)) == 2
    assert caplog.text.count("round 1 needs further training") > 9


@pytest.mark.parametrize("run_script", [run_callback, run_flower])
def test_member_of_two_tasks_must_name_one(cluster, create_task, tmp_path, run_script):
    task = create_task()
    task.name = None
    with pytest.raises(InvalidInputError, match="task="):
        run_script(task, tmp_path)
    assert cluster.get_client().get_round().updates == task.client.get_round().updates == []


def test_clipped_member_is_told(create_task, tmp_path, caplog):
    task = create_task({"learning_rate": 0.5}, last_round=1)
    with task.run_responding_peers():
        run_callback(task, tmp_path)
    assert task.get_models(MEMBER)[1].manifest.inputs[0].clip_factor < 1
    assert any("clipped" in record.message and record.levelname == "WARNING" for record in caplog.records)
