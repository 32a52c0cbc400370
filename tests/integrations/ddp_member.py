"""One rank of a DDP training run: ddp_member.py HOME OUTPUT_DIRECTORY."""

import os
import sys

import torch.distributed
from peft import get_peft_model_state_dict
from safetensors.torch import save_file
from transformers import Trainer, TrainingArguments

from fedvault.integrations.transformers import FedvaultCallback
from tests.integrations.training import create_tiny_dataset, load_tiny_model

home, output_directory = sys.argv[1:]
# The default rendezvous would listen on every network interface.
torch.distributed.init_process_group(
    "gloo", f"file://{output_directory}/rendezvous", rank=int(os.environ["RANK"]), world_size=2
)
arguments = TrainingArguments(
    output_directory,
    num_train_epochs=2,
    per_device_train_batch_size=2,
    learning_rate=1e-2,
    save_strategy="no",
    use_cpu=True,
    ddp_backend="gloo",
)
model = load_tiny_model()
trainer = Trainer(model, arguments, train_dataset=create_tiny_dataset())
trainer.add_callback(FedvaultCallback(home if arguments.process_index == 0 else "absent", timeout=180))
trainer.train()
assert type(trainer.model_wrapped).__name__ == "DistributedDataParallel"
save_file(get_peft_model_state_dict(model), f"{output_directory}/rank-{arguments.process_index}.safetensors")
