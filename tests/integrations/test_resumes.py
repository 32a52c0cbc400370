"""A Trainer that resumes from a checkpoint submits what an uninterrupted one would."""

import pytest

pytest.importorskip("peft")

import numpy as np
import torch
from safetensors.numpy import load_file, save_file
from transformers import TrainerCallback

from fedvault import InvalidInputError
from fedvault.adapters.peft_models import get_adapter_parameters
from fedvault.integrations.deadlines import Deadline
from tests.integrations import training
from tests.integrations.tasks import MEMBER
from tests.integrations.trainers import (
    StepActions,
    TinyStream,
    assert_equal_tensors,
    copy_adapter,
    create_compiled_trainer,
    create_trainer,
    save_compiled_checkpoint,
)


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster()


def crash_and_resume(task, directory, crash_step, load_model=training.load_tiny_model, **options):
    """Return the recorder of the resumed Trainer."""
    saving = {"save_strategy": "steps", "save_steps": crash_step}
    crashed, _ = create_trainer(task, directory, model=load_model(), **saving, **options)
    crashed.add_callback(training.CrashCallback())
    with task.run_responding_peers():
        with pytest.raises(training.CrashError):
            crashed.train()
        resumed, recorder = create_trainer(task, directory, model=load_model(), **options)
        resumed.train(resume_from_checkpoint=True)
    return recorder


def test_resume_restores_the_frozen_embeddings_that_the_checkpoint_lacks(create_task, tmp_path):
    training.load_tiny_model().save_pretrained(tmp_path / "initial", save_embedding_layers=True)
    task = create_task(adapter=tmp_path / "initial", steps=4, last_round=2)
    assert len(crash_and_resume(task, tmp_path, 6).groups) == 2
    parent, update = task.client.get_model(1).tensors, task.client.get_update(2, MEMBER).tensors
    assert not all(".lora_" in name for name in parent)
    assert all(np.array_equal(parent[name], update[name]) != (".lora_" in name) for name in parent)


def load_bfloat16_model():
    return training.load_tiny_model(dtype=torch.bfloat16, autocast_adapter_dtype=False)


def test_resume_does_not_submit_the_rounding_of_a_16_bit_adapter(create_task, tmp_path):
    """This rate changes no 16-bit weight but the smallest. The rounding of the parent is over 1e-5."""
    task = create_task({"learning_rate": 1e-7}, steps=4, last_round=1)
    crash_and_resume(task, tmp_path, 2, load_bfloat16_model)
    parent, update = task.client.get_model(0).tensors, task.client.get_update(1, MEMBER).tensors
    assert 0 < max(np.abs(update[name] - parent[name]).max() for name in parent) < 1e-6


def test_trainer_of_a_16_bit_task_resumes(create_task, tmp_path):
    load_bfloat16_model().save_pretrained(tmp_path / "initial")
    task = create_task({"learning_rate": 0.01}, adapter=tmp_path / "initial", steps=4, last_round=2)
    assert task.spec.dtype == "bfloat16"
    assert len(crash_and_resume(task, tmp_path, 2, load_bfloat16_model).groups) == 6
    assert len(task.get_models(MEMBER)) == 3


def test_resumed_round_has_a_whole_epoch_after_a_round_that_was_cut_short(create_task, tmp_path, monkeypatch):
    """Round 1 has 1 of an epoch's 4 steps, and the checkpoint is that of round 2's end."""
    answers = iter([True])
    monkeypatch.setattr(Deadline, "is_update_due", lambda deadline: next(answers, False))
    task = create_task(last_round=3)
    crashed, _ = create_trainer(task, tmp_path, save_strategy="epoch")
    crashed.add_callback(StepActions({5: training.raise_crash_error}))
    with task.run_responding_peers():
        with pytest.raises(training.CrashError):
            crashed.train()
        resumed, recorder = create_trainer(task, tmp_path)
        resumed.train(resume_from_checkpoint=True)
    assert len(recorder.groups) >= 4
    assert len(task.get_models(MEMBER)) == 4


def test_script_that_starts_after_its_last_round_ends_with_the_global_model(create_task, tmp_path):
    """With accumulation, the Trainer begins a step that it never ends."""
    task = create_task(steps=2, momentum=0.8)
    options = {"callback": {"last_round": 1}, "gradient_accumulation_steps": 2}
    with task.run_responding_peers():
        create_trainer(task, tmp_path, **options)[0].train()
    restarted, _ = create_trainer(task, tmp_path, **options)
    restarted.train()
    assert_equal_tensors(copy_adapter(restarted.model, task.spec), task.client.get_model(1).tensors)


def test_checkpoint_of_another_task_gives_neither_its_training_nor_its_optimizer_state(create_task, tmp_path):
    first = create_task(steps=4, last_round=1)
    crashed, _ = create_trainer(first, tmp_path, save_strategy="steps", save_steps=2)
    crashed.add_callback(training.CrashCallback())
    with pytest.raises(training.CrashError):
        crashed.train()
    second, state_sizes = create_task(model_of=first, steps=4, last_round=1), []
    resumed, recorder = create_trainer(second, tmp_path)
    resumed.add_callback(StepActions({2: lambda: state_sizes.append(len(resumed.optimizer.state))}))
    with second.run_responding_peers():
        resumed.train(resume_from_checkpoint=True)
    assert_equal_tensors(recorder.adapters[0], second.client.get_model(0).tensors)
    assert state_sizes == [0]


def test_second_resume_does_not_submit_the_rounding_of_a_16_bit_adapter(create_task, tmp_path):
    task = create_task({"learning_rate": 1e-7}, steps=4, last_round=2)
    with task.run_responding_peers():
        for index, crash_step in enumerate((3, 7)):
            crashed, _ = create_trainer(
                task, tmp_path, model=load_bfloat16_model(), save_strategy="steps", save_steps=2
            )
            crashed.add_callback(StepActions({crash_step: training.raise_crash_error}))
            with pytest.raises(training.CrashError):
                crashed.train(resume_from_checkpoint=bool(index))
        create_trainer(task, tmp_path, model=load_bfloat16_model())[0].train(resume_from_checkpoint=True)
    parent, update = task.client.get_model(1).tensors, task.client.get_update(2, MEMBER).tensors
    assert 0 < max(np.abs(update[name] - parent[name]).max() for name in parent) < 1e-6


def test_trainer_of_a_compiled_model_loads_its_best_checkpoint(create_task, tmp_path):
    task, model = create_task(steps=4, last_round=1), training.load_tiny_model()
    options = {"eval_strategy": "steps", "eval_steps": 2, "save_strategy": "steps", "save_steps": 2}
    options |= {"load_best_model_at_end": True, "label_names": ["labels"], "remove_unused_columns": False}
    trainer, _ = create_trainer(task, tmp_path, model=torch.compile(model, backend="eager"), **options)
    # Equal results make the first checkpoint the best one.
    trainer.args.metric_for_best_model, trainer.compute_metrics = "score", lambda _: {"score": 0}
    with task.run_responding_peers():
        trainer.train()
    expected = load_file(tmp_path / "checkpoint-2" / "adapter_model.safetensors")
    assert_equal_tensors(copy_adapter(model, task.spec), expected)


def test_trainer_of_a_compiled_model_resumes(create_task, tmp_path):
    def load_model():
        return torch.compile(training.load_tiny_model(), backend="eager")

    task = create_task(steps=4, last_round=1)
    recorder = crash_and_resume(task, tmp_path, 2, load_model, remove_unused_columns=False)
    parent = task.get_models(MEMBER)[0].tensors
    assert len(recorder.adapters) == 2
    assert not any(
        np.array_equal(recorder.adapters[0][name], parent[name]) for name in parent if "lora_B" in name
    )


def test_checkpoint_of_a_compiled_model_with_add_callback_has_the_adapter(create_task, tmp_path):
    task = create_task(steps=4, last_round=1)
    expected = save_compiled_checkpoint(task, tmp_path)
    stored = load_file(tmp_path / "checkpoint-2" / "adapter_model.safetensors")
    assert stored.keys() == expected.keys()
    assert_equal_tensors(stored, expected)
    with task.run_responding_peers():
        create_compiled_trainer(task, tmp_path).train(resume_from_checkpoint=True)
    assert len(task.get_models(MEMBER)) == 2


def test_resumed_round_has_a_whole_pass_through_its_stream(create_task, tmp_path):
    """A pass has 4 steps, so the checkpoint has the first step of round 2."""
    task = create_task(last_round=2)
    recorder = crash_and_resume(task, tmp_path, 5, dataset=TinyStream(), max_steps=100)
    assert (len(task.get_models(MEMBER)), len(recorder.adapters)) == (3, 4)


def assert_checkpoint_has_adapter(trainer, task, checkpoint):
    assert_equal_tensors(
        load_file(checkpoint / "adapter_model.safetensors"), copy_adapter(trainer.model, task.spec)
    )


def test_compiled_model_of_model_init_is_saved_and_resumed(create_task, tmp_path):
    task = create_task(steps=4, last_round=1)
    crashed, resumed = (
        create_compiled_trainer(task, tmp_path, save_strategy="steps", save_steps=2) for _ in range(2)
    )
    crashed.model_init = resumed.model_init = lambda: torch.compile(
        training.load_tiny_model(), backend="eager"
    )
    crashed.add_callback(training.CrashCallback())
    with pytest.raises(training.CrashError):
        crashed.train()
    assert_checkpoint_has_adapter(crashed, task, tmp_path / "checkpoint-2")
    resumed.add_callback(StepActions({2: training.raise_crash_error}))
    with pytest.raises(training.CrashError):
        resumed.train(resume_from_checkpoint=True)
    assert_checkpoint_has_adapter(resumed, task, tmp_path / "checkpoint-2")


def test_resume_that_restores_no_adapter_trains_from_the_parent(create_task, tmp_path):
    task = create_task(steps=4, last_round=1)
    save_compiled_checkpoint(task, tmp_path)
    save_file({}, tmp_path / "checkpoint-2" / "adapter_model.safetensors")
    resumed, recorder = create_trainer(task, tmp_path)
    with task.run_responding_peers():
        resumed.train(resume_from_checkpoint=True)
    assert_equal_tensors(recorder.adapters[0], task.get_models(MEMBER)[0].tensors)


def get_jit_manager(trainer):
    callbacks = trainer.callback_handler.callbacks
    (manager,) = [item.jit_manager for item in callbacks if hasattr(item, "jit_manager")]
    return manager


@pytest.mark.parametrize("completed_step_count", [0, 1, 3])
def test_preempted_trainer_submits_its_round_after_the_resume(create_task, tmp_path, completed_step_count):
    task = create_task(steps=4, last_round=1)
    preempted, _ = create_trainer(task, tmp_path, enable_jit_checkpoint=True)
    manager = get_jit_manager(preempted)
    preempted.add_callback(StepActions({completed_step_count: manager._enable_checkpoint}))
    with task.run_responding_peers():
        preempted.train()
        current = task.client.get_round(1)
        assert (current.state, current.updates) == ("open", [])
        resumed, recorder = create_trainer(task, tmp_path)
        resumed.train(resume_from_checkpoint=True)
    assert (len(task.get_models(MEMBER)), len(recorder.adapters)) == (2, 4 - completed_step_count)


def test_preemption_does_not_hide_a_callbacks_overwrite(create_task, tmp_path):
    task = create_task(steps=4, last_round=1)
    preempted, _ = create_trainer(task, tmp_path, enable_jit_checkpoint=True)

    class Overwrite(TrainerCallback):
        def on_step_end(self, args, state, control, model, **options):
            if state.global_step == 2:
                for parameter in get_adapter_parameters(model):
                    parameter.detach().fill_(1.0)
                get_jit_manager(preempted)._enable_checkpoint()

    preempted.add_callback(Overwrite())
    with task.run_responding_peers():
        with pytest.raises(InvalidInputError, match="outside the optimizer"):
            preempted.train()
        resumed, recorder = create_trainer(task, tmp_path)
        resumed.train(resume_from_checkpoint=True)
    assert_equal_tensors(recorder.adapters[0], task.get_models(MEMBER)[0].tensors)
