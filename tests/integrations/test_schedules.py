"""The learning rate schedule and the length of a Trainer follow the plan and the model's ancestry."""

import pytest

pytest.importorskip("peft")

from torch.optim.lr_scheduler import LinearLR

from fedvault import InvalidInputError
from tests.integrations import training
from tests.integrations.tasks import MEMBER
from tests.integrations.trainers import StepActions, create_trainer

LEARNING_RATE = 1e-3
HYPERPARAMETERS = {"learning_rate": LEARNING_RATE}
# An epoch also has 4 steps.
with_steps_or_epochs = pytest.mark.parametrize("plan", [{"steps": 4}, {}], ids=["steps", "epochs"])


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster()


def list_decay(steps, step_count):
    return [1 - step / step_count for step in steps]


def train_until_crash(task, directory, step):
    trainer, _ = create_trainer(task, directory, save_strategy="steps", save_steps=step)
    trainer.add_callback(training.CrashCallback())
    with task.run_responding_peers(), pytest.raises(training.CrashError):
        trainer.train()


def assert_factors(recorder, expected):
    assert [group["lr"] / LEARNING_RATE for group in recorder.groups] == pytest.approx(expected)


@with_steps_or_epochs
def test_schedule_and_fractional_intervals_have_the_length_of_the_plan(create_task, tmp_path, plan):
    task = create_task(HYPERPARAMETERS | {"warmup_steps": 0.25}, last_round=2, **plan)
    trainer, recorder = create_trainer(task, tmp_path, logging_steps=0.5)
    with task.run_responding_peers():
        trainer.train()
    assert_factors(recorder, [0, 0.5, *list_decay(range(6), 6)])
    assert [entry["step"] for entry in trainer.state.log_history if "loss" in entry] == [4, 8]


@with_steps_or_epochs
def test_running_script_follows_a_last_round_that_is_raised_in_its_last_step(create_task, tmp_path, plan):
    task = create_task(HYPERPARAMETERS, last_round=1, **plan)
    trainer, recorder = create_trainer(task, tmp_path)
    trainer.add_callback(StepActions({3: lambda: task.change_plan({}, last_round=4)}))
    with task.run_responding_peers():
        trainer.train()
    assert_factors(recorder, list_decay(range(4), 4) + list_decay(range(4, 16), 16))
    assert len(task.get_models(MEMBER)) == 5


def test_script_with_its_own_length_fails_if_the_plan_outgrows_it(create_task, tmp_path):
    task = create_task(steps=4, last_round=1)
    trainer, _ = create_trainer(task, tmp_path, is_added_later=True)
    trainer.add_callback(StepActions({3: lambda: task.change_plan({}, last_round=3)}))
    with task.run_responding_peers(), pytest.raises(InvalidInputError, match="max_steps=4, expected 12"):
        trainer.train()
    assert task.client.get_model().round_number == 1


def test_script_keeps_a_deleted_last_round(create_task, tmp_path):
    task = create_task(HYPERPARAMETERS, last_round=2)
    trainer, recorder = create_trainer(task, tmp_path)
    trainer.add_callback(StepActions({3: lambda: task.change_plan({}, last_round=None)}))
    with task.run_responding_peers():
        trainer.train()
    assert_factors(recorder, list_decay(range(8), 8))


@with_steps_or_epochs
def test_rollback_rewinds_the_schedule(create_task, tmp_path, plan):
    task = create_task(HYPERPARAMETERS, last_round=3, **plan)

    def repeat_rounds():
        task.change_plan({}, last_round=5)
        task.roll_back(1)

    trainer, recorder = create_trainer(task, tmp_path)
    trainer.add_callback(StepActions({11: repeat_rounds}))
    with task.run_responding_peers():
        trainer.train()
    assert_factors(recorder, list_decay([*range(12), *range(4, 12)], 12))


@with_steps_or_epochs
@pytest.mark.parametrize(("is_resumed", "first_step"), [(False, 4), (True, 6)])
def test_restarted_script_has_the_learning_rate_of_its_round(
    create_task, tmp_path, plan, is_resumed, first_step
):
    task = create_task(HYPERPARAMETERS, last_round=2, **plan)
    train_until_crash(task, tmp_path, 6)
    restarted, recorder = create_trainer(task, tmp_path)
    with task.run_responding_peers():
        restarted.train(resume_from_checkpoint=is_resumed)
    assert_factors(recorder, list_decay(range(first_step, 8), 8))


def test_resume_after_a_rollback_gives_the_last_round_a_whole_schedule(create_task, tmp_path):
    task = create_task(HYPERPARAMETERS, last_round=3)
    train_until_crash(task, tmp_path, 5)
    resumed, recorder = create_trainer(task, tmp_path)
    with task.run_responding_peers():
        task.roll_back(0)
        resumed.train(resume_from_checkpoint=True)
    assert_factors(recorder, list_decay([*range(3), *range(4)], 4))


def test_scheduler_that_cannot_follow_the_plan_is_refused(create_task, tmp_path):
    trainer, recorder = create_trainer(create_task(last_round=2), tmp_path)
    trainer.lr_scheduler = LinearLR(trainer.create_optimizer())
    with pytest.raises(InvalidInputError, match=r"LinearLR .* cannot follow plan.last_round"):
        trainer.train()
    assert recorder.groups == []
