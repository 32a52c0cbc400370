"""Both integrations follow a task's plan. Each test has its own task, on one cluster."""

import dataclasses
import time

import pytest

pytest.importorskip("flwr")
pytest.importorskip("peft")

import numpy as np
from flwr.app import ArrayRecord, Message, MetricRecord, RecordDict
from flwr.client import NumPyClient
from flwr.client.mod import fixedclipping_mod
from flwr.clientapp import ClientApp
from transformers import Trainer, TrainingArguments

from fedvault import Client, InvalidInputError
from fedvault.adapters.peft_models import load_adapter_tensors
from fedvault.integrations.flower import run_flower_client
from fedvault.integrations.transformers import FedvaultCallback
from tests.cluster.harness import TIMEOUT
from tests.integrations import training
from tests.integrations.tasks import MEMBER
from tests.integrations.trainers import (
    StepActions,
    StepRecorder,
    assert_equal_tensors,
    copy_adapter,
    create_trainer,
)


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster()


def test_callback_applies_the_plan_and_reports_each_global_model(create_task, tmp_path):
    hyperparameters = {"learning_rate": 0.004, "weight_decay": 0.25, "adam_beta2": 0.5, "warmup_steps": 0}
    task = create_task(hyperparameters, steps=3, last_round=3, momentum=0.5)
    trainer, recorder = create_trainer(
        task, tmp_path, warmup_steps=100, callback={"reported_metrics": ["loss"]}
    )
    with task.run_responding_peers():
        trainer.train()

    assert [group["lr"] for group in recorder.groups] == pytest.approx(
        [0.004 * (1 - i / 9) for i in range(9)]
    )
    assert {(group["weight_decay"], group["betas"]) for group in recorder.groups} == {(0.25, (0.9, 0.5))}
    models = task.get_models(MEMBER)
    for index, expected in enumerate(task.compute_starts(models, 0.5)):
        assert_equal_tensors(recorder.adapters[3 * index], expected)
    assert_equal_tensors(copy_adapter(trainer.model, task.spec), models[3].tensors)

    reports = task.client.list_metrics()
    assert [(item.round_number, item.example_count) for item in reports] == [(i, 6) for i in range(4)]
    for report, model in zip(reports, models, strict=True):
        load_adapter_tensors(trainer.model, model.tensors)
        assert report.metrics == pytest.approx({"loss": trainer.evaluate()["eval_loss"]}, rel=1e-6)

    restarted, _ = create_trainer(task, tmp_path)
    restarted.train()
    assert_equal_tensors(copy_adapter(restarted.model, task.spec), models[3].tensors)


def test_resumed_round_applies_momentum_once(create_task, tmp_path):
    task = create_task({"learning_rate": 1e-4}, steps=3, last_round=2, momentum=0.5)
    with task.run_responding_peers():
        crashed, _ = create_trainer(task, tmp_path, save_strategy="steps", save_steps=4)
        crashed.add_callback(training.CrashCallback())
        with pytest.raises(training.CrashError):
            crashed.train()
        resumed, recorder = create_trainer(task, tmp_path)
        resumed.train(resume_from_checkpoint=True)
    assert len(recorder.adapters) == 2
    assert_equal_tensors(recorder.adapters[0], copy_adapter(crashed.model, task.spec))
    start, update = (
        task.compute_starts(task.get_models(MEMBER), 0.5)[1],
        task.client.get_update(2, MEMBER).tensors,
    )
    assert 0 < max(np.abs(update[name] - values).max() for name, values in start.items()) < 1e-3


def test_added_callback_applies_a_changed_plan_and_ends_with_the_task(create_task, tmp_path):
    task = create_task({"learning_rate": 0.004}, steps=2)
    trainer, recorder = create_trainer(
        task, tmp_path, is_added_later=True, max_steps=1000, lr_scheduler_type="constant"
    )

    trainer.add_callback(
        StepActions({0: lambda: task.change_plan({"learning_rate": 0.001}, steps=3, last_round=3)})
    )
    with task.run_responding_peers():
        trainer.train()
    assert [group["lr"] for group in recorder.groups] == pytest.approx([0.004] * 2 + [0.001] * 6)
    assert len(task.get_models(MEMBER)) == 4
    assert task.client.list_metrics() == []


def test_script_that_cannot_follow_the_plan_is_refused(create_task, tmp_path):
    hyperparameters = {"lr_scheduler_type": "cosine", "per_device_train_batch_size": 2, "push_to_hub": False}
    task = create_task(hyperparameters, steps=3, last_round=3)
    for options, message in [
        (
            {
                "is_added_later": True,
                "max_steps": 9,
                "lr_scheduler_type": "reduce_lr_on_plateau",
                "eval_strategy": "epoch",
            },
            "cannot change to the plan's .*cosine",
        ),
        ({"is_added_later": True, "lr_scheduler_type": "cosine"}, "max_steps=4, expected 9"),
        ({"per_device_train_batch_size": 4}, "per_device_train_batch_size differs"),
        ({"callback": {"reported_metrics": ["accuracy"]}}, "reported_metrics is .'accuracy'."),
        ({"model": training.load_tiny_model("llama_f32/trained")}, "differs from the pinned checkpoint"),
    ]:
        if model := options.get("model"):
            model.lm_head.weight.data *= 2
        with pytest.raises(InvalidInputError, match=message):
            create_trainer(task, tmp_path, **options)[0].train()
    assert task.client.get_round().updates == []


@pytest.mark.parametrize("plan", [{"steps": 10**6}, {}])
def test_callback_submits_its_progress_when_little_time_is_left(create_task, tmp_path, monkeypatch, plan):
    """The round stays open, so that the result does not depend on the host's speed."""
    monkeypatch.setattr(Client, "get_time_left", lambda *arguments, **options: 30.0)
    task = create_task(last_round=2, **plan)
    trainer, _ = create_trainer(task, tmp_path, delay_seconds=0.2)
    trainer.train_dataset *= 10**4
    with task.run_responding_peers():
        trainer.train()
    assert len(task.get_models(MEMBER)) == 3


def test_slow_callback_follows_the_validators_deadline(create_task, tmp_path):
    task = create_task(steps=10**6, last_round=2, settings={"deadline_seconds": 4})
    with task.run_leading_peers():
        create_trainer(task, tmp_path, delay_seconds=0.2)[0].train()
    assert task.client.get_model().is_final


def test_callback_completes_its_steps_while_no_other_member_has_submitted(create_task, tmp_path):
    task = create_task(steps=5, last_round=1, settings={"deadline_seconds": 1, "min_updates": 4})
    trainer, recorder = create_trainer(task, tmp_path, delay_seconds=0.6)
    with task.run_responding_peers():
        trainer.train()
    assert len(recorder.groups) == 5


def test_rounding_of_a_bfloat16_adapter_is_not_submitted(create_task, tmp_path):
    """TRL trains a QLoRA adapter in bfloat16."""
    task = create_task({"learning_rate": 0.01}, steps=2, last_round=1)
    model = training.load_tiny_model()
    for name, parameter in model.named_parameters():
        if "lora_" in name:
            parameter.data = parameter.data.bfloat16()
            parameter.requires_grad_("lora_B" in name)
    with task.run_responding_peers():
        create_trainer(task, tmp_path, model=model)[0].train()
    parent, update = task.client.get_model(0).tensors, task.client.get_update(1, MEMBER).tensors
    assert all(np.array_equal(parent[name], update[name]) == ("lora_A" in name) for name in parent)


class PlanClient(NumPyClient):
    def __init__(self, step_seconds=0):
        self.step_seconds, self.calls = step_seconds, []

    def fit(self, parameters, config):
        self.calls.append((parameters, config))
        time.sleep(self.step_seconds * config["steps"])
        generator = np.random.default_rng(len(self.calls))
        return [item + generator.normal(0, 1e-3, item.shape).astype(np.float32) for item in parameters], 1, {}

    def evaluate(self, parameters, config):
        return float(parameters[0].sum()), 7, {"accuracy": 0.5, "private": 1.0}


def create_message_app(client):
    app = ClientApp()

    @app.train()
    def train(message, context):
        assert context.run_config["train.learning-rate"] == 0.25
        assert (context.run_config["batch-size"], context.run_config["epochs"]) == (8, 2)
        arrays = client.fit(message.content["arrays"].to_numpy_ndarrays(), dict(message.content["config"]))[0]
        return Message(RecordDict({"arrays": ArrayRecord(arrays)}), reply_to=message)

    @app.evaluate()
    def evaluate(message, context):
        loss, count, metrics = client.evaluate(message.content["arrays"].to_numpy_ndarrays(), {})
        record = MetricRecord({"loss": loss, "num-examples": count, **metrics})
        return Message(RecordDict({"metrics": record}), reply_to=message)

    return app


@pytest.mark.parametrize(
    "wrap_client", [lambda client: client, create_message_app], ids=["legacy", "message"]
)
def test_flower_applies_the_plan_and_reports_each_global_model(create_task, tmp_path, wrap_client):
    task, client = (
        create_task({"train_learning_rate": 0.25}, steps=3, last_round=2, momentum=0.5),
        PlanClient(),
    )
    app_config = "[tool.flwr.app.config]\ntrain.learning-rate = 1.0\nbatch-size = 8\nepochs = 1"
    (tmp_path / "pyproject.toml").write_text(app_config)
    names = [tensor.name for tensor in task.spec.tensors]
    with task.run_responding_peers():
        last_model = run_flower_client(
            wrap_client(client),
            task.home,
            tensor_names=names,
            task=task.name,
            reported_metrics=["loss", "accuracy"],
            fit_config=lambda round_number: {"steps": 99},
            app_directory=tmp_path,
            run_config={"epochs": 2},
            allow_unchecked_model=True,
            timeout=TIMEOUT,
        )
    models = task.get_models(MEMBER)
    assert last_model.fingerprint == models[2].fingerprint
    for (parameters, config), expected in zip(client.calls, task.compute_starts(models, 0.5), strict=True):
        assert_equal_tensors(dict(zip(names, parameters, strict=True)), expected)
        assert (config["steps"], config["train_learning_rate"]) == (3, 0.25)
    assert [(item.example_count, item.metrics) for item in task.client.list_metrics()] == [
        (7, {"loss": float(model.tensors[names[0]].sum()), "accuracy": 0.5}) for model in models
    ]


def test_clipping_mod_reads_its_norm_from_the_plan(create_task):
    task = create_task({"clipping_norm": 0.01}, steps=1, last_round=1)
    app = ClientApp(lambda context: PlanClient().to_client(), [fixedclipping_mod])
    parent = task.client.get_model().tensors
    with task.run_responding_peers():
        run_flower_client(
            app,
            task.home,
            tensor_names=list(parent),
            task=task.name,
            allow_unchecked_model=True,
            timeout=TIMEOUT,
        )
    update = task.client.get_update(1, MEMBER).tensors
    squared_norm = sum(np.square(update[name] - values).sum() for name, values in parent.items())
    assert squared_norm == pytest.approx(0.01**2, rel=1e-3)


def test_slow_flower_client_gets_the_steps_that_fit_the_deadline(create_task):
    task = create_task(steps=10, last_round=2, settings={"deadline_seconds": 2, "min_updates": 4})
    client, names = PlanClient(step_seconds=0.2), [tensor.name for tensor in task.spec.tensors]
    with task.run_responding_peers():
        run_flower_client(
            client, task.home, tensor_names=names, task=task.name, allow_unchecked_model=True, timeout=TIMEOUT
        )
    first_config, second_config = (config for _, config in client.calls)
    assert first_config["steps"] == 10
    assert 1 <= second_config["steps"] <= max(1, second_config["max-seconds"] / 0.2) <= 5
    assert task.client.list_metrics() == []


def create_script_arguments(directory):
    options = {"learning_rate": 1e-4, "max_steps": 4, "lr_scheduler_type": "constant", "save_strategy": "no"}
    return TrainingArguments(directory, use_cpu=True, disable_tqdm=True, **options)


def create_trainer_with_arguments(task, arguments, is_added_later=False):
    options = {"steps_per_round": 2, "reported_metrics": ["loss"], "timeout": TIMEOUT}
    callback, dataset = FedvaultCallback(task.home, task=task.name, **options), training.create_tiny_dataset()
    recorder = StepRecorder(task.spec)
    trainer = Trainer(
        training.load_tiny_model(),
        arguments,
        train_dataset=dataset,
        eval_dataset=dataset,
        callbacks=[recorder] if is_added_later else [recorder, callback],
    )
    if is_added_later:
        trainer.add_callback(callback)
    return trainer, recorder


@pytest.mark.parametrize("is_added_later", [False, True])
def test_plan_does_not_reach_another_trainer_with_the_same_arguments(create_task, tmp_path, is_added_later):
    tasks = create_task({"learning_rate": 0.01, "max_grad_norm": 0.5}, last_round=1), create_task()
    arguments = create_script_arguments(tmp_path)
    expected = dataclasses.asdict(arguments)
    trainers = [create_trainer_with_arguments(task, arguments, is_added_later) for task in tasks]
    for task, (trainer, recorder), rates in zip(tasks, trainers, ([0.01] * 2, [1e-4] * 4), strict=True):
        with task.run_responding_peers():
            trainer.train()
        assert [group["lr"] for group in recorder.groups] == pytest.approx(rates)
        assert dataclasses.asdict(arguments) == expected
    with pytest.raises(InvalidInputError, match="those of an earlier Trainer"):
        create_trainer_with_arguments(tasks[1], trainers[0][0].args)


def test_change_of_the_arguments_after_the_construction_applies(create_task, tmp_path):
    task, arguments = create_task(), create_script_arguments(tmp_path)
    trainer, recorder = create_trainer_with_arguments(task, arguments)
    arguments.learning_rate, arguments.max_steps = 2e-4, 2
    with task.run_responding_peers():
        trainer.train()
    assert [group["lr"] for group in recorder.groups] == pytest.approx([2e-4] * 2)


def test_trainer_that_assigns_the_arguments_again_follows_the_plan(create_task, tmp_path):
    task, arguments = create_task(last_round=3), create_script_arguments(tmp_path)
    trainer, recorder = create_trainer_with_arguments(task, arguments)
    # As the constructor of a subclass does after Trainer.__init__.
    trainer.args = arguments
    with task.run_responding_peers():
        trainer.train()
    assert len(recorder.groups) == 6
    assert arguments.max_steps == 4


def test_change_of_the_output_directory_applies_to_save_model(create_task, tmp_path):
    arguments = create_script_arguments(tmp_path)
    trainer, _ = create_trainer_with_arguments(create_task(), arguments)
    arguments.output_dir = str(tmp_path / "final")
    trainer.save_model()
    assert (tmp_path / "final" / "adapter_config.json").exists()
