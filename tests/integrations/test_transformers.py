import os
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest

pytest.importorskip("peft")

import torch
from safetensors.numpy import load_file
from transformers import Trainer, TrainerCallback, TrainingArguments

from fedvault import InvalidInputError
from fedvault.adapters.payload import PayloadLayout
from fedvault.adapters.peft_models import check_model, get_adapter_tensors, load_adapter_tensors
from fedvault.adapters.reader import build_payload, create_spec
from fedvault.integrations.transformers import FedvaultCallback
from tests.cluster.harness import ADAPTERS, TIMEOUT
from tests.integrations import training

MEMBER = "member-00"


def create_trainer(cluster, directory, model, dataset, callback_options=None, **arguments):
    defaults = {"per_device_train_batch_size": 4, "learning_rate": 1e-2, "save_strategy": "no"}
    arguments = TrainingArguments(directory, use_cpu=True, disable_tqdm=True, **(defaults | arguments))
    trainer = Trainer(model, arguments, train_dataset=dataset)
    trainer.add_callback(
        FedvaultCallback(cluster.get_home(MEMBER), timeout=TIMEOUT, **(callback_options or {}))
    )
    return trainer


def assert_holds_model(cluster, peft_model, round_number):
    """Check that `peft_model` is that round's model, which is the latest and has the member's update."""
    expected = cluster.get_client().get_model()
    assert expected.round_number == round_number
    assert MEMBER in [item.member for item in expected.manifest.inputs]
    assert build_payload(get_adapter_tensors(peft_model, expected.spec), expected.spec) == expected.payload
    assert cluster.get_client().get_round().updates == []
    assert cluster.get_client().list_evidence() == []


def test_callback_fine_tunes_distilgpt2(pretrained_cluster, tmp_path):
    cluster, model = pretrained_cluster, training.create_pretrained_model()
    dataset = [{"input_ids": row, "labels": row} for row in training.create_training_rows(0, 12)]
    with training.run_peers(cluster, [1, 2], copy_update=True):
        create_trainer(cluster, tmp_path, model, dataset, num_train_epochs=2).train()
    assert_holds_model(cluster, model, 2)
    client = cluster.get_client()
    losses = [training.compute_held_out_loss(client.get_model(number), tmp_path / "m") for number in range(3)]
    assert losses[0] > losses[1] > losses[2]


def test_compiled_model_with_a_named_adapter_and_a_partial_last_round(cluster, tmp_path):
    model = training.load_tiny_model("llama_f32/trained", adapter_name="site")
    compiled = torch.compile(model, backend="eager")
    dataset = training.create_tiny_dataset()
    options = {"max_steps": 7, "remove_unused_columns": False}
    with training.run_peers(cluster, [1, 2, 3]):
        create_trainer(cluster, tmp_path, compiled, dataset, {"steps_per_round": 3}, **options).train()
    assert_holds_model(cluster, model, 3)


def test_resumed_run_starts_from_the_current_model_and_stops_at_last_round(cluster, tmp_path):
    class CrashCallback(TrainerCallback):
        def on_save(self, args, state, control, **kwargs):
            if state.global_step == 3:
                raise KeyboardInterrupt

    def create_run():
        arguments = {"num_train_epochs": 10, "save_strategy": "steps", "save_steps": 1}
        model, dataset = training.load_tiny_model(), training.create_tiny_dataset()
        return create_trainer(cluster, tmp_path, model, dataset, {"last_round": 3}, **arguments)

    crashed = create_run()
    crashed.add_callback(CrashCallback())
    with training.run_peers(cluster, [1]), pytest.raises(KeyboardInterrupt):
        crashed.train()
    current = cluster.run_round()

    class CheckParentCallback(TrainerCallback):
        def on_train_begin(self, args, state, control, model, **kwargs):
            assert build_payload(get_adapter_tensors(model, current.spec), current.spec) == current.payload

    resumed = create_run()
    resumed.add_callback(CheckParentCallback())
    with training.run_peers(cluster, [3]):
        resumed.train(resume_from_checkpoint=True)
    assert_holds_model(cluster, resumed.model, 3)
    finished = create_run()
    finished.train(resume_from_checkpoint=True)
    assert_holds_model(cluster, finished.model, 3)


@pytest.mark.parametrize("scenario", ["uninterrupted", "resume", "untrained_epoch", "fsdp"])
def test_ddp_submits_from_one_rank_and_loads_on_both(cluster, tmp_path, scenario):
    command = [sys.executable, "-m", "tests.integrations.ddp_member", cluster.get_home(MEMBER), tmp_path]
    command.append(scenario)
    with ExitStack() as stack:
        stack.enter_context(training.run_peers(cluster, [1, 2]))
        environment = os.environ | {
            "WORLD_SIZE": "2",
            "LOCAL_WORLD_SIZE": "2",
            "MASTER_ADDR": "127.0.0.1",
            "GLOO_SOCKET_IFNAME": "lo",
            "OMP_NUM_THREADS": "1",
        }
        ranks = []
        for rank in "01":
            rank_environment = environment | {"RANK": rank, "LOCAL_RANK": rank}
            ranks.append(subprocess.Popen(command, env=rank_environment, cwd=Path(__file__).parents[2]))
            stack.callback(ranks[-1].kill)
        assert [process.wait(2 * TIMEOUT) for process in ranks] == [0, 0]
    assert [item.round_number for item in cluster.get_client().list_metrics()] == [0, 1, 2]
    expected = cluster.get_client().get_model(2)
    for rank in "01":
        assert (
            build_payload(load_file(tmp_path / f"rank-{rank}.safetensors"), expected.spec) == expected.payload
        )


@pytest.mark.parametrize(
    ("adapter", "reference", "message"),
    [
        ("llama_f32/scaling_doubled", "llama_f32/reference", "'lora_alpha' is 16, expected 8"),
        ("llama_f32/attention_only", "llama_f32/reference", "12 missing tensors"),
        ("llama_bf16/reference", "llama_bf16/reference", "autocast_adapter_dtype=False"),
    ],
)
def test_mismatched_model_is_refused_before_training(adapter, reference, message):
    with pytest.raises(InvalidInputError, match=message):
        check_model(training.load_tiny_model(adapter), create_spec(ADAPTERS / reference)[0])


@pytest.mark.parametrize("family", ["llama_f32", "llama_bf16", "llama_dora", "llama_embedding"])
def test_tensors_round_trip_through_a_live_model(family):
    spec, payload = create_spec(ADAPTERS / family / "trained")
    dtype = getattr(torch, spec.dtype)
    model = training.load_tiny_model(f"{family}/reference", dtype, autocast_adapter_dtype=False)
    check_model(model, spec)
    load_adapter_tensors(model, PayloadLayout(spec, "float32").get_tensors(payload))
    expected = build_payload(ADAPTERS / family / "trained", spec)
    assert build_payload(get_adapter_tensors(model, spec), spec) == expected


def test_parameters_that_require_gradients_are_accepted():
    spec, _ = create_spec(ADAPTERS / "llama_f32/reference")
    model = training.load_tiny_model("llama_f32/trained")
    parameters = {name: value for name, value in model.named_parameters() if value.requires_grad}
    assert build_payload(parameters, spec) == build_payload(ADAPTERS / "llama_f32/trained", spec)
    with pytest.raises(InvalidInputError, match="cannot be read"):
        build_payload({name: value.to("meta") for name, value in parameters.items()}, spec)
