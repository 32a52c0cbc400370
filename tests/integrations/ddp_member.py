"""One rank of a DDP or FSDP training run: ddp_member.py HOME OUTPUT_DIRECTORY SCENARIO."""

import os
import sys
from contextlib import suppress

import pytest
import torch.distributed
from peft import get_peft_model_state_dict
from safetensors.torch import save_file
from transformers import Trainer, TrainingArguments
from transformers.distributed import DistributedConfig

from fedvault import InvalidInputError
from fedvault.adapters.base_weights import check_base_model
from fedvault.cli.model_options import load_pinned_model
from fedvault.integrations import ranks
from fedvault.integrations.transformers import FedvaultCallback
from tests.cluster.harness import SMALL_MODEL
from tests.integrations.training import CrashCallback, CrashError, create_tiny_dataset, load_tiny_model

home, output_directory, scenario = sys.argv[1:]
# Each wait for the consortium then has heartbeats.
ranks.HEARTBEAT_SECONDS = 0.01
# The default rendezvous would listen on every network interface.
torch.distributed.init_process_group(
    "gloo", f"file://{output_directory}/rendezvous", rank=int(os.environ["RANK"]), world_size=2
)
arguments = TrainingArguments(
    output_directory,
    num_train_epochs=3 if scenario == "untrained_epoch" else 2,
    per_device_train_batch_size=2,
    learning_rate=1e-2,
    save_strategy="steps" if scenario == "resume" else "no",
    save_steps=1,
    use_cpu=True,
    ddp_backend="gloo",
)


def create_trainer(*callbacks):
    rank_home, dataset = home if arguments.process_index == 0 else "absent", create_tiny_dataset()
    callback = FedvaultCallback(rank_home, reported_metrics=["loss"], timeout=180)
    sharding = {"distributed_config": DistributedConfig(fsdp_size=2)} if scenario == "fsdp" else {}
    model = load_tiny_model(base_options=sharding)
    return Trainer(
        model, arguments, train_dataset=dataset, eval_dataset=dataset, callbacks=[callback, *callbacks]
    )


if scenario == "resume":
    with suppress(CrashError):
        create_trainer(CrashCallback()).train()
    torch.distributed.barrier()
trainer = create_trainer()
model = trainer.model
if scenario == "untrained_epoch":
    trainer.lr_scheduler = torch.optim.lr_scheduler.LambdaLR(
        trainer.create_optimizer(), lambda step: step >= 2
    )
trainer.train(resume_from_checkpoint=scenario == "resume")
if scenario == "fsdp":
    weight = model.get_base_model().model.layers[0].mlp.up_proj.base_layer.weight
    assert len(weight.to_local()) == len(weight) // 2
    if arguments.process_index == 0:
        spec = load_pinned_model(SMALL_MODEL, None, model.name_or_path)[0]
        check_base_model(model, spec)
        weight.detach().to_local().neg_()
        with pytest.raises(InvalidInputError, match=r"up_proj\.weight differs"):
            check_base_model(model, spec)
else:
    assert type(trainer.model_wrapped).__name__ == "DistributedDataParallel"
save_file(get_peft_model_state_dict(model), f"{output_directory}/rank-{arguments.process_index}.safetensors")
