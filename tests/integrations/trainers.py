"""A Trainer of the tiny model for the first member of a Task."""

import time

import numpy as np
import pytest
import torch
from transformers import Trainer, TrainerCallback, TrainingArguments

from fedvault.adapters.peft_models import get_adapter_tensors, unwrap_model
from fedvault.integrations.transformers import FedvaultCallback
from tests.cluster.harness import TIMEOUT
from tests.integrations import training


class TinyStream(torch.utils.data.IterableDataset):
    pass_count = 0

    def __iter__(self):
        self.pass_count += 1
        return iter(training.create_tiny_dataset())


class StepActions(TrainerCallback):
    """A callback that calls `actions[n]` before the step that follows n completed ones."""

    def __init__(self, actions):
        self.actions = actions

    def on_step_begin(self, args, state, control, **options):
        if action := self.actions.get(state.global_step):
            action()


class StepRecorder(TrainerCallback):
    """A callback that records the optimizer's first group before each step, and the adapter before each
    forward pass.
    """

    def __init__(self, spec, delay_seconds=0):
        self.spec, self.delay_seconds, self.groups, self.adapters = spec, delay_seconds, [], []

    def on_step_begin(self, args, state, control, model, optimizer, **options):
        self.groups.append(dict(optimizer.param_groups[0]))
        self.adapters.append(copy_adapter(model, self.spec))
        time.sleep(self.delay_seconds)


def copy_adapter(model, spec):
    return {
        name: tensor.float().numpy().copy()
        for name, tensor in get_adapter_tensors(unwrap_model(model), spec).items()
    }


def create_trainer(
    task,
    directory,
    *,
    model=None,
    dataset=None,
    is_added_later=False,
    delay_seconds=0,
    callback=None,
    optimizers=(None, None),
    **arguments,
):
    """Return a Trainer whose own length is 4 steps, and its recorder."""
    defaults = {"per_device_train_batch_size": 2, "num_train_epochs": 1, "save_strategy": "no"}
    callbacks = [
        FedvaultCallback(task.home, task=task.name, timeout=TIMEOUT, **(callback or {})),
        StepRecorder(task.spec, delay_seconds),
    ]
    trainer = Trainer(
        training.load_tiny_model() if model is None else model,
        TrainingArguments(directory, use_cpu=True, disable_tqdm=True, **(defaults | arguments)),
        train_dataset=dataset or training.create_tiny_dataset(),
        eval_dataset=training.create_tiny_dataset()[:6],
        optimizers=optimizers,
        callbacks=[] if is_added_later else callbacks,
    )
    for item in callbacks if is_added_later else ():
        trainer.add_callback(item)
    return trainer, callbacks[1]


def create_compiled_trainer(task, directory, **options):
    model = torch.compile(training.load_tiny_model(), backend="eager")
    return create_trainer(task, directory, model=model, remove_unused_columns=False, **options)[0]


def save_compiled_checkpoint(task, directory):
    """Return the adapter of step 2, at which a Trainer with add_callback saves a checkpoint and crashes."""
    trainer = create_compiled_trainer(
        task, directory, is_added_later=True, save_strategy="steps", save_steps=2
    )
    trainer.add_callback(training.CrashCallback())
    with pytest.raises(training.CrashError):
        trainer.train()
    return copy_adapter(trainer.model, task.spec)


def assert_equal_tensors(actual, expected):
    assert all(np.array_equal(actual[name], values) for name, values in expected.items())
