"""The scripts of a plaintext task train a masked one, also across a crash, a failed round and a rollback."""

from functools import partial
from unittest import mock

import pytest

pytest.importorskip("flwr")
pytest.importorskip("peft")

import numpy as np
import torch

from fedvault import Client, UnavailableError
from fedvault.integrations.participant import Participant
from fedvault.remote import inspectors
from tests.cluster.harness import TIMEOUT
from tests.integrations import training
from tests.integrations.tasks import MEMBER
from tests.integrations.trainers import assert_equal_tensors, copy_adapter, create_trainer
from tests.integrations.wrapper_client import LEARNING_RATE, MAX_DISTANCE, WrapperClient
from tests.support.faulty_aggregators import shorten_seed_timeout
from tests.support.faulty_servers import run_faulty
from tests.support.masked_rounds import MASKED

HYPERPARAMETERS = {"learning_rate": LEARNING_RATE, "lr_scheduler_type": "constant"}


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(aggregation=MASKED)


def run_callback(task, directory, last_round=None):
    trainer = create_trainer(task, directory, callback={"last_round": last_round})[0]
    trainer.train()
    assert_equal_tensors(copy_adapter(trainer.model, task.spec), task.client.get_model().tensors)


def run_flower(task, directory, last_round=None):
    torch.manual_seed(0)
    WrapperClient(task, partial(torch.optim.AdamW, lr=LEARNING_RATE)).run_rounds(last_round)


with_each_script = pytest.mark.parametrize("run_script", [run_callback, run_flower])


def assert_masked_inputs(task, parent_rounds):
    """Check that each round's model has an update that the member trained from `parent_rounds[round]`."""
    with Client(task.home, task=task.name) as client:
        for number, parent_round in parent_rounds.items():
            manifest, parent = task.client.get_model(number).manifest, task.client.get_model(parent_round)
            assert (manifest.privacy, manifest.parent) == ("masked", parent.fingerprint)
            assert [item.member for item in manifest.inputs] == task.cluster.members
            update = client.open_update(number, timeout=TIMEOUT).tensors
            change = np.concatenate(
                [(update[name] - values).ravel() for name, values in parent.tensors.items()]
            )
            assert 0 < np.sqrt(np.mean(change**2)) < MAX_DISTANCE, number
    assert task.client.list_evidence() == []


def replace_peer_updates(task, round_number, end_round):
    """In that round, `end_round` gets the function that submits the peers' updates."""
    submit = task.submit_peer_updates
    task.submit_peer_updates = lambda: (
        end_round(submit) if task.client.get_round().round_number == round_number else submit()
    )


@with_each_script
def test_script_trains_each_round(create_task, tmp_path, run_script):
    task = create_task(HYPERPARAMETERS, last_round=3)
    with task.run_responding_peers():
        run_script(task, tmp_path)
    assert_masked_inputs(task, {1: 0, 2: 1, 3: 2})


@with_each_script
@pytest.mark.parametrize("is_saved", [False, True])
def test_restarted_script_completes_the_submission_that_a_crash_interrupted(
    create_task, tmp_path, monkeypatch, run_script, is_saved
):
    """Before the update is saved, the inspectors have its seeds, and the home has signed it."""
    task = create_task(HYPERPARAMETERS, last_round=2)
    submit_update, collect_approvals = Client.submit_update, inspectors.collect_approvals

    def crash_after_submission(*arguments, **options):
        submit_update(*arguments, **options)
        raise training.CrashError

    async def crash_after_approvals(*arguments, **options):
        await collect_approvals(*arguments, **options)
        raise training.CrashError

    with monkeypatch.context() as patches, pytest.raises(training.CrashError):
        if is_saved:
            patches.setattr(Client, "submit_update", crash_after_submission)
        else:
            patches.setattr(inspectors, "collect_approvals", crash_after_approvals)
        run_script(task, tmp_path)
    assert len(task.client.get_round(1).updates) == is_saved
    spy = mock.patch.object(
        Participant, "complete_round", autospec=True, side_effect=Participant.complete_round
    )
    with task.run_responding_peers(), spy as complete_round:
        run_script(task, tmp_path)
    assert [call.args[1] for call in complete_round.call_args_list] == [2]
    assert_masked_inputs(task, {1: 0, 2: 1})


@with_each_script
@pytest.mark.parametrize("is_restarted", [False, True])
def test_script_trains_again_from_the_parent_of_a_failed_round(
    cluster, create_task, tmp_path, run_script, is_restarted
):
    task, aggregators = create_task(HYPERPARAMETERS, last_round=3), cluster.list_names("aggregator")

    def withhold_seeds(submit_peer_updates):
        cluster.pause(*aggregators)
        submit_peer_updates()
        cluster.kill(*cluster.list_names("inspector"))
        cluster.resume(*aggregators)
        task.client.wait_for_parent(3, TIMEOUT)
        cluster.start()

    replace_peer_updates(task, 2, withhold_seeds)
    with run_faulty(cluster, shorten_seed_timeout, aggregators), task.run_responding_peers():
        for last_round in (1, 2) if is_restarted else ():
            run_script(task, tmp_path, last_round)
        run_script(task, tmp_path)
    assert MEMBER in [item.member for item in task.client.get_round(2).updates]
    assert_masked_inputs(task, {1: 0, 3: 1})


@with_each_script
@pytest.mark.parametrize("is_restarted", [False, True])
def test_script_trains_again_after_a_rollback(create_task, tmp_path, caplog, run_script, is_restarted):
    task = create_task(HYPERPARAMETERS, last_round=3)
    with task.run_responding_peers():
        if is_restarted:
            run_script(task, tmp_path, 1)
            task.roll_back(0)
        else:
            replace_peer_updates(task, 2, lambda _: task.roll_back(0))
        run_script(task, tmp_path)
    assert_masked_inputs(task, {1: 0, 3: 0})
    assert is_restarted or "so the optimizer's state is cleared" in caplog.text


def test_resume_without_the_previous_model_discards_training_that_has_momentum(
    create_task, tmp_path, monkeypatch
):
    """The client could not find the grid of that training, so the update would lack its noise."""
    task, get_model = (
        create_task({"learning_rate": 1e-4}, steps=3, last_round=2, momentum=0.5),
        Client.get_model,
    )

    def get_later_model(client, round_number=None, **options):
        if round_number == 0:
            raise UnavailableError("an outage")
        return get_model(client, round_number, **options)

    with task.run_responding_peers():
        crashed, _ = create_trainer(task, tmp_path, save_strategy="steps", save_steps=4)
        crashed.add_callback(training.CrashCallback())
        with pytest.raises(training.CrashError):
            crashed.train()
        monkeypatch.setattr(Client, "get_model", get_later_model)
        resumed, recorder = create_trainer(task, tmp_path)
        resumed.train(resume_from_checkpoint=True)
    assert_equal_tensors(recorder.adapters[0], task.client.get_model(1).tensors)
    assert MEMBER in [item.member for item in task.client.get_model(2).manifest.inputs]
