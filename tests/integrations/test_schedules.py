"""The learning rate schedule and the length of a Trainer follow the plan and the model's ancestry."""

import itertools

import pytest

pytest.importorskip("peft")

import torch
from torch.optim.lr_scheduler import ConstantLR, CyclicLR, LambdaLR, LinearLR, OneCycleLR, SequentialLR
from transformers import TrainerState

from fedvault import InvalidInputError
from tests.integrations import training
from tests.integrations.tasks import MEMBER
from tests.integrations.trainers import StepActions, TinyStream, create_trainer

LEARNING_RATE = 1e-3
HYPERPARAMETERS = {"learning_rate": LEARNING_RATE}
# An epoch also has 4 steps.
with_steps_or_epochs = pytest.mark.parametrize("plan", [{"steps": 4}, {}], ids=["steps", "epochs"])


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster()


def list_decay(steps, step_count):
    return [1 - step / step_count for step in steps]


def train_until_crash(task, directory, step, **arguments):
    trainer, _ = create_trainer(task, directory, save_strategy="steps", save_steps=step, **arguments)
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


@pytest.mark.parametrize(
    ("plan", "expected_line"),
    [({"steps": 4}, "training_steps: 8"), ({}, "num_epochs: 2")],
    ids=["steps", "epochs"],
)
def test_reports_have_the_length_of_the_plan(create_task, tmp_path, plan, expected_line):
    task = create_task(last_round=2, **plan)
    trainer, _ = create_trainer(task, tmp_path, save_strategy="steps", save_steps=3)
    with task.run_responding_peers():
        metrics = trainer.train().metrics
    trainer.create_model_card()
    assert f"- {expected_line}\n" in (tmp_path / "README.md").read_text()
    for report in (metrics, trainer.state.log_history[-1]):
        assert report["train_samples_per_second"] == pytest.approx(
            2 * report["train_steps_per_second"], abs=0.01
        )
    for state in (
        trainer.state,
        TrainerState.load_from_json(tmp_path / "checkpoint-3" / "trainer_state.json"),
    ):
        assert (state.max_steps, state.num_train_epochs) == (8, 2)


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


def test_script_fails_at_the_end_of_its_schedule_if_last_round_is_deleted(create_task, tmp_path):
    task = create_task(HYPERPARAMETERS, last_round=2)
    trainer, recorder = create_trainer(task, tmp_path)
    trainer.add_callback(StepActions({3: lambda: task.change_plan({}, last_round=None)}))
    with task.run_responding_peers(), pytest.raises(InvalidInputError, match="continues with round 3"):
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


def create_trainer_with_scheduler(task, directory, create_scheduler):
    model = training.load_tiny_model()
    optimizer = torch.optim.AdamW([item for item in model.parameters() if item.requires_grad], 0.03)
    return create_trainer(task, directory, model=model, optimizers=(optimizer, create_scheduler(optimizer)))


@pytest.mark.parametrize(
    "create_scheduler",
    [
        lambda optimizer: SequentialLR(optimizer, [LinearLR(optimizer), ConstantLR(optimizer, 1.0)], [2]),
        lambda optimizer: OneCycleLR(optimizer, 0.03, total_steps=10),
        lambda optimizer: CyclicLR(optimizer, 0.003, 0.03, 2),
    ],
    ids=["sequential", "one_cycle", "cyclic"],
)
def test_planned_rate_is_the_peak_of_the_scripts_own_schedule(create_task, tmp_path, create_scheduler):
    task = create_task(HYPERPARAMETERS, steps=4, last_round=1)
    trainer, recorder = create_trainer_with_scheduler(task, tmp_path, create_scheduler)
    with task.run_responding_peers():
        trainer.train()
    assert max(group["lr"] for group in recorder.groups) == pytest.approx(LEARNING_RATE)


@pytest.mark.parametrize(
    ("hyperparameters", "message"),
    [(HYPERPARAMETERS, "at most the plan's 0.001"), ({"warmup_steps": 2}, "ignores the plan's warmup_steps")],
)
def test_own_scheduler_that_ignores_the_plan_is_refused(create_task, tmp_path, hyperparameters, message):
    task = create_task(hyperparameters, steps=4, last_round=1)
    trainer, _ = create_trainer_with_scheduler(task, tmp_path, lambda item: LambdaLR(item, lambda step: 3))
    with task.run_responding_peers(), pytest.raises(InvalidInputError, match=message):
        trainer.train()
    assert task.client.get_round().updates == []


@pytest.mark.parametrize("is_resumed", [False, True])
def test_deleted_hyperparameters_return_to_the_scripts_values(create_task, tmp_path, is_resumed):
    planned = {"learning_rate": 1e-4, "weight_decay": 0.5, "lr_scheduler_type": "linear"}
    task = create_task(planned, steps=4, last_round=2)
    if is_resumed:
        train_until_crash(task, tmp_path, 2, learning_rate=LEARNING_RATE, lr_scheduler_type="constant")
    task.change_plan(dict.fromkeys(planned))
    trainer, recorder = create_trainer(
        task, tmp_path, learning_rate=LEARNING_RATE, lr_scheduler_type="constant"
    )
    with task.run_responding_peers():
        trainer.train(resume_from_checkpoint=is_resumed)
    assert (recorder.groups[-5]["lr"], recorder.groups[-5]["weight_decay"]) == (
        pytest.approx(1e-4 * 5 / 8),
        0.5,
    )
    assert [(group["lr"], group["weight_decay"]) for group in recorder.groups[-4:]] == [
        (pytest.approx(LEARNING_RATE), 0)
    ] * 4


def test_script_that_starts_after_a_change_of_the_schedule_follows_each_rounds_plan(create_task, tmp_path):
    task = create_task(HYPERPARAMETERS | {"warmup_steps": 2}, steps=4, last_round=2)
    task.change_plan({"warmup_steps": 8})
    trainer, recorder = create_trainer(task, tmp_path)
    with task.run_responding_peers():
        trainer.train()
    assert_factors(recorder, [0, 0.5, 1, 5 / 6, *(step / 8 for step in range(4, 8))])


@pytest.mark.parametrize(("plan", "max_steps", "step_count"), [({}, 100, 8), ({"steps": 3}, 1, 6)])
def test_finite_stream_is_repeated_until_the_last_round(create_task, tmp_path, plan, max_steps, step_count):
    task = create_task(last_round=2, **plan)
    trainer, recorder = create_trainer(task, tmp_path, dataset=TinyStream(), max_steps=max_steps)
    # A pass that went on after the stream's end would request batches max_steps times.
    get_batch_samples, request_counts = trainer.get_batch_samples, itertools.count()

    def count_request(*arguments):
        assert next(request_counts) <= 200
        return get_batch_samples(*arguments)

    trainer.get_batch_samples = count_request
    with task.run_responding_peers():
        trainer.train()
    assert (len(task.get_models(MEMBER)), len(recorder.groups)) == (3, step_count)


def test_scheduler_that_returns_rates_instead_of_factors_is_refused(create_task, tmp_path):
    task = create_task(HYPERPARAMETERS, steps=4, last_round=1)
    trainer, _ = create_trainer_with_scheduler(task, tmp_path, lambda item: LambdaLR(item, lambda _: 1e-3))
    with task.run_responding_peers(), pytest.raises(InvalidInputError, match="expected a peak of 1"):
        trainer.train()


def test_round_after_the_deletion_of_steps_has_a_whole_epoch(create_task, tmp_path):
    task = create_task(HYPERPARAMETERS, steps=3, last_round=2)
    trainer, recorder = create_trainer(task, tmp_path)
    task.change_plan({}, steps=None)
    with task.run_responding_peers():
        trainer.train()
    assert len(recorder.groups) == 3 + 4


def test_stream_has_each_rounds_rates_after_the_deletion_of_steps(create_task, tmp_path):
    task = create_task(HYPERPARAMETERS, steps=2, last_round=3)
    trainer, recorder = create_trainer(task, tmp_path, dataset=TinyStream(), max_steps=1)
    task.change_plan({}, steps=None)
    with task.run_responding_peers():
        trainer.train()
    assert len(task.get_models(MEMBER)) == 4
    expected = [LEARNING_RATE * count / 6 for count in (6, 5, 4, 3, 3, 3, 2, 1, 1, 1)]
    assert [group["lr"] for group in recorder.groups] == pytest.approx(expected)


def test_stream_continues_after_last_round_is_raised(create_task, tmp_path):
    task, stream = create_task(steps=1, last_round=1), TinyStream()
    trainer, recorder = create_trainer(task, tmp_path, dataset=stream, max_steps=1)
    trainer.add_callback(StepActions({0: lambda: task.change_plan({}, last_round=3)}))
    with task.run_responding_peers():
        trainer.train()
    assert (len(recorder.groups), stream.pass_count) == (3, 1)
