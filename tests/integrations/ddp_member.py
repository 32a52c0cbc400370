"""One rank of a DDP training run: ddp_member.py HOME OUTPUT_DIRECTORY SCENARIO."""

import os
import sys
from contextlib import suppress

import torch.distributed
from peft import get_peft_model_state_dict
from safetensors.torch import save_file
from transformers import Trainer, TrainingArguments

from fedvault.integrations.transformers import FedvaultCallback
from tests.integrations.training import CrashCallback, CrashError, create_tiny_dataset, load_tiny_model

home, output_directory, scenario = sys.argv[1:]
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
    callback = FedvaultCallback(home if arguments.process_index == 0 else "absent", timeout=180)
    return Trainer(
        load_tiny_model(), arguments, train_dataset=create_tiny_dataset(), callbacks=[callback, *callbacks]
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
assert type(trainer.model_wrapped).__name__ == "DistributedDataParallel"
save_file(get_peft_model_state_dict(model), f"{output_directory}/rank-{arguments.process_index}.safetensors")
